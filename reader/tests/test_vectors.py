"""The worked examples that docs/notifications.md and docs/older-formats.md link to."""

import json
from dataclasses import asdict, replace
from operator import itemgetter
from pathlib import Path
from typing import Any

import pytest

from lantern_reader import member, text
from lantern_reader.enrolment import Era, accept, seal
from lantern_reader.old import bundles

FOLDER = Path(__file__).parents[2] / "crates/notification"
FILES = {
    1: "old-vectors/format-1.json",
    2: "old-vectors/format-2.json",
    3: "old-vectors/format-3.json",
    4: "vectors-format-4.json",
}


class Example:
    def __init__(self, record_format: int) -> None:
        self.record_format = record_format
        self.vectors = json.loads((FOLDER / FILES[record_format]).read_text())
        pages = self.vectors.get("pages") or [self.vectors["columns"]]
        self.pages = [list(map(bytes.fromhex, page)) for page in pages]
        self.columns = [column for page in self.pages for column in page]
        enrolment = self.vectors["enrolment"]
        self.device = bytes.fromhex(enrolment["device_key"])
        secrets = enrolment["member_secret"], enrolment["member_one_time_secret"]
        self.pair, self.reply = accept(enrolment["invitation"], *map(bytes.fromhex, secrets))

    def page(self, columns: list[bytes]) -> member.Readable:
        time_ms = self.vectors["page_time_ms"]
        era = Era(1, 0, 0) if self.record_format == 4 else Era()
        return member.Readable(columns, time_ms, self.record_format, self.device, era)

    def shown(self) -> list[dict[str, Any]]:
        alerts = member.alerts(self.pair, list(map(self.page, self.pages)))
        return sorted(map(as_in_vectors, alerts), key=itemgetter("id"))


def as_in_vectors(alert: text.Alert) -> dict[str, Any]:
    return {name: it for name, it in asdict(alert).items() if name != "passing" or it}


def test_marked_and_passed_on_alerts_match() -> None:
    for vector in json.loads((FOLDER / "vectors-passing.json").read_text()):
        alert = text.parse(bytes.fromhex(vector["message"]), b"", 4)
        assert as_in_vectors(alert) == vector["shown"]


def test_the_keys_of_eras_match() -> None:
    vectors = json.loads((FOLDER / "vectors-eras.json").read_text())
    enrolment = vectors["enrolment"]
    secrets = enrolment["member_secret"], enrolment["member_one_time_secret"]
    pair, _ = accept(enrolment["invitation"], *map(bytes.fromhex, secrets))
    device = bytes.fromhex(enrolment["device_key"])
    for it in vectors["eras"]:
        era = Era(it["number"], it["first_day"], it["horizon"])
        assert pair.day_key(device, era, vectors["page_time_ms"]).hex() == it["day_key"]


@pytest.mark.parametrize("record_format", FILES)
def test_the_reply_and_the_alerts_match(record_format: int) -> None:
    example = Example(record_format)
    assert example.reply == example.vectors["enrolment"]["reply"]
    assert example.shown() == sorted(example.vectors["shown"], key=itemgetter("id"))


@pytest.mark.parametrize("record_format", FILES)
def test_no_flipped_bit_proves_another_message(record_format: int) -> None:
    example = Example(record_format)

    def proved(column: bytes) -> set[tuple[bytes, bytes]]:
        return set(member.messages(example.pair, [], [example.page([column])], 0))

    column = next(column for column in example.columns if proved(column))
    flipped = [column[:i] + bytes([column[i] ^ 1]) + column[i + 1 :] for i in range(len(column))]
    outcomes = [proved(altered) for altered in flipped]
    assert all(outcome <= proved(column) for outcome in outcomes)
    assert any(outcome < proved(column) for outcome in outcomes)


def test_a_bundle_shows_nothing_once_a_byte_of_it_changes_or_in_format_2() -> None:
    example = Example(3)
    own = example.pair.day_key(example.device, Era(), example.vectors["page_time_ms"])
    page = example.page(example.columns)
    found = [it.data for it in page.short_columns() if list(bundles.opened(it, own))]
    assert len(found) >= 2
    others = example.page([column for column in example.columns if column not in found])

    def proved(page: member.Readable) -> list[tuple[bytes, bytes]]:
        return list(member.messages(example.pair, [], [others, page], 1))

    for column in found:
        assert proved(example.page([column]))
        assert not proved(replace(example.page([column]), record_format=2))
        for i in range(len(column)):
            assert not proved(example.page([column[:i] + bytes([column[i] ^ 1]) + column[i + 1 :]]))


def test_codes_are_sealed_to_the_key_on_the_slip() -> None:
    vectors = json.loads((FOLDER / "vectors-drop.json").read_text())
    device, secret = map(bytes.fromhex, itemgetter("device", "one_time_secret")(vectors))
    assert accept(vectors["invitation"], secret, secret)[0].key_for_replies == device
    sealed = [seal(it["code"], device, secret).hex() for it in vectors["codes"]]
    assert len(sealed) == 2
    assert sealed == [it["sealed"] for it in vectors["codes"]]
