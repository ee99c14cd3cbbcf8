"""The reader as a member of a running `lantern demo`. LANTERN names the binary."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from lantern_reader import Invalid, pages, pull
from lantern_reader.directory import Directory, Relay
from lantern_reader.encrypted import VOUCHED, EncryptedSubscriber
from lantern_reader.primitives import Fields
from lantern_reader.subscription import RUN, Subscriber

LANTERN = os.environ.get("LANTERN", str(Path(__file__).parents[2] / "target/debug/lantern"))
TEXTS = [
    "ok",
    "The vote is on Tuesday at the library, not on Monday. Голосование во вторник.",
    "ᚠᚢᚦ " * 300,
    os.urandom(900).hex(),
]


def run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def founded(demo: Path) -> Directory:
    file = (demo / "directories/1.directory").read_bytes()
    return Directory(file, bytes.fromhex(json.loads(file.partition(b"\n")[2])["federation"]))


@pytest.fixture(scope="module", params=["whole", "light"])
def demo(request: pytest.FixtureRequest) -> Iterator[Path]:
    """The demo's folder, which it names once it is ready for a user's own commands."""
    with subprocess.Popen(
        [LANTERN, "demo", "--pace-for", request.param], stdout=subprocess.PIPE, text=True
    ) as process:
        assert process.stdout
        try:
            hints = (re.search(r"org send --dir (\S+)/organizer", line) for line in process.stdout)
            yield Path(next(filter(None, hints))[1])
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()


def test_it_enrols_and_reads_exactly_its_own_alerts(demo: Path, tmp_path: Path) -> None:
    def organizer(*arguments: str) -> str:
        return run(LANTERN, "org", *arguments, "--dir", demo / "organizer")

    def reader(*arguments: str | Path) -> str:
        return run(sys.executable, "-m", "lantern_reader", tmp_path / "state", *arguments)

    organizer("accept", reader("--join", organizer("invite", "python")))
    organizer("send", "--to", "ada", "Not for the reader")
    for text in TEXTS:
        organizer("send", "--to", "ada", "--to", "python", text)
    expected = {("enrolled", ""), *((None, text) for text in TEXTS)}
    shown: list[tuple[str | None, str]] = []
    deadline = time.monotonic() + 90
    while len(shown) < len(expected) and time.monotonic() < deadline:
        time.sleep(1)
        lines = reader("--light", "--read", demo / "directories/1.directory").splitlines()
        shown = [(it["notice"], it["text"]) for it in map(json.loads, lines)]
    assert len(shown) == len(expected) and set(shown) == expected
    assert reader("--read", demo / "directories/1.directory").splitlines() == lines
    assert reader("--encrypted", "--read", demo / "directories/1.directory").splitlines() == lines


def test_it_refuses_an_altered_answer(demo: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def altered(subscriber: Subscriber) -> tuple[int, Fields]:
        kind, body = receive(subscriber)
        data = bytes(body.rest)
        return kind, Fields(
            data[:-20] + bytes([data[-20] ^ 1]) + data[-19:]
        ) if kind == RUN else body

    directory, receive = founded(demo), Subscriber.receive
    if directory.layout is None:
        pytest.skip("the whole pace has no subscriptions")
    front = next(iter(directory.replicas(0)))
    whole, light = (pull.pull(front, directory, 0, it)[0] for it in (None, lambda _: 0))
    assert (light.head, light.columns) == (whole.head, {0: whole.columns[0]})
    monkeypatch.setattr(Subscriber, "receive", altered)
    with pytest.raises(Invalid, match="fails its check"):
        pull.pull(front, directory, 0, lambda _: 0)


def test_it_reads_any_channel_encrypted_and_refuses_a_change_to_any_part_of_the_answer(
    demo: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def altered(subscriber: Subscriber) -> tuple[int, Fields]:
        kind, body = receive(subscriber)
        data = bytearray(body.rest)
        if kind == VOUCHED:
            certificate = 49 + 28 * data[48] + 4
            voucher = certificate + int.from_bytes(data[certificate - 4 : certificate])
            data[[57, certificate + 9, voucher, voucher + 20, -1][part]] ^= 1
        return kind, Fields(bytes(data))

    directory, receive = founded(demo), Subscriber.receive
    if directory.layout is None:
        pytest.skip("the whole pace has no subscriptions")
    front, last = next(iter(directory.replicas(0))), directory.settings["pace"] - 1
    log = pull.pull(front, directory, 0, lambda _: last, EncryptedSubscriber)
    whole = pull.pull(front, directory, 0, None)[: len(log)]
    assert log and [(it.head, it.columns) for it in log] == [
        (it.head, {last: it.columns[last]}) for it in whole
    ]
    monkeypatch.setattr(Subscriber, "receive", altered)
    for part in range(5):
        with pytest.raises(Invalid, match="signature" if part < 2 else "fails its check"):
            pull.pull(front, directory, 0, lambda _: last, EncryptedSubscriber)


def test_it_refuses_an_altered_page_and_another_relay(demo: Path) -> None:
    directory = founded(demo)
    relay, other, *_ = directory.replicas(0).values()
    page = pull.get(pull.connect(relay), "buckets/0/pages/0")
    assert pages.take(Fields(page), [directory], 0, None).number == 0
    for i in range(len(page)):
        with pytest.raises(Invalid):
            pages.take(
                Fields(page[:i] + bytes([page[i] ^ 1]) + page[i + 1 :]), [directory], 0, None
            )
    with pytest.raises(Invalid):
        pull.connect(Relay(other.key, relay.address, relay.cooperative))
