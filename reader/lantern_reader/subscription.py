"""Fetching one channel through a front (docs/subscriptions.md)."""

import time
from collections.abc import Callable
from socket import socket

from . import Invalid, pages
from .directory import Directory, verify
from .primitives import Fields
from .sharing import Sharing, seal

KEYS, SUBSCRIBE, FETCH, END = 1, 2, 6, 7
RUN, FETCHED, TROUBLE = 3, 5, 7
OTHER_LAYOUT = 6
FETCH_PAGES = 128


class Subscriber:
    """One connection to a front. `channel` gives the wanted column under a version."""

    ANSWER = RUN

    def __init__(
        self,
        front: tuple[int, socket],
        versions: list[Directory],
        bucket: int,
        channel: Callable[[Directory], int | None],
    ) -> None:
        (self.front, self.socket), self.versions = front, versions
        self.bucket, self.channel, self.number = bucket, channel, 0
        self.socket.sendall(
            b"GET /v1/buckets/%d/subscription HTTP/1.1\r\nHost: relay\r\n"
            b"Connection: upgrade\r\nUpgrade: lantern-subscription\r\n\r\n" % bucket
        )
        self.input = self.socket.makefile("rb")
        if not self.input.readline(1024).startswith(b"HTTP/1.1 101"):
            raise Invalid("the relay takes no subscription")
        while self.input.readline(1024).strip():
            pass

    def send(self, kind: int, body: bytes = b"") -> None:
        self.socket.sendall(bytes([kind]) + len(body).to_bytes(3) + body)

    def receive(self) -> tuple[int, Fields]:
        start = Fields(self.input.read(4))
        return start.number(1), Fields(self.input.read(start.number(3)))

    def in_force(self) -> Directory:
        now_ms = time.time() * 1000
        started = (it for it in self.versions if it.activation * it.settings["round_ms"] <= now_ms)
        return max(started, key=lambda it: it.version)

    def keys(self, least: int) -> dict[int, bytes]:
        """The key messages of replicas in different cooperatives, with the front's first."""
        directory = self.in_force()
        replicas, found = directory.replicas(self.bucket), {}
        self.send(KEYS)
        while (frame := self.receive())[0] != KEYS:
            pass
        body = frame[1]
        body.take(21)
        for _ in range(body.number(1)):
            relay, key, expires_ms = body.number(2), body.take(32), body.number(8)
            message = directory.federation + relay.to_bytes(2) + expires_ms.to_bytes(8) + key
            verify(replicas[relay].key, "lantern sealing key", message, body.take(64))
            found[relay] = message
        chosen: dict[str, int] = {}
        for relay in [self.front, *found]:
            chosen.setdefault(replicas[relay].cooperative, relay)
        if len(chosen) < least:
            raise Invalid("the front reaches too few partners")
        return {relay: found[relay] for relay in chosen.values()}

    def subscribe(self, directory: Directory) -> None:
        shares = max(2, len(self.in_force().replicas(self.bucket)) // 2 + 1)
        self.sharing = Sharing(directory, self.channel(directory), shares)
        terms = self.bucket.to_bytes(2) + self.sharing.layout
        own, *partners = (
            relay.to_bytes(2) + seal(share, key, terms + self.front.to_bytes(2))
            for share, (relay, key) in zip(
                self.sharing.shares, self.keys(shares).items(), strict=False
            )
        )
        fields = [bytes([self.number]), terms, b"\1", own, bytes([len(partners)]), *partners]
        self.send(SUBSCRIBE, b"".join(fields))

    def extend(self, log: list[pages.Page], directory: Directory, end: int) -> Directory:
        """Reads up to page `end`, or to one with another layout, whose version it then returns."""
        self.number, layout = (self.number + 1) % 256, directory.layout_id()
        self.subscribe(directory)
        while len(log) < end and directory.layout_id() == layout:
            first, stop = len(log), min(end, (len(log) // FETCH_PAGES + 1) * FETCH_PAGES)
            self.send(FETCH, bytes([self.number]) + first.to_bytes(8) + stop.to_bytes(8))
            while (frame := self.receive())[0] != FETCHED:
                kind, body = frame
                if kind == self.ANSWER:
                    self.take_run(body, log)
                elif kind == TROUBLE:
                    directory = self.other_layout(body)
            if len(log) == first and directory.layout_id() == layout:
                raise Invalid("the front withholds pages")
        self.send(END, bytes([self.number]))
        return directory

    def other_layout(self, trouble: Fields) -> Directory:
        _, relay, _ = trouble.take(1), trouble.number(2), trouble.take(8 * trouble.number(1))
        code, _, version = trouble.number(1), trouble.take(8), trouble.number(4)
        if code != OTHER_LAYOUT:
            raise Invalid(f"relay {relay} gives no answer (code {code})")
        return pages.named(self.versions, version)

    def page_after(
        self, before: pages.Page | None, directory: Directory, round_: int, body_hash: bytes
    ) -> pages.Page:
        """With its head, and no columns yet."""
        width, count = directory.settings["column_bytes"], directory.settings["pace"]
        number, previous = (before.number + 1, before.head) if before else (0, bytes(32))
        signed = b"\2" + self.bucket.to_bytes(2) + number.to_bytes(8) + width.to_bytes(2) + previous
        signed += b"\0" + round_.to_bytes(8) + directory.version.to_bytes(4) + count.to_bytes(2)
        page = pages.admit(signed, self.versions, self.bucket, before)
        page.head = pages.placed_head(directory, signed, body_hash)
        return page

    def take_run(self, body: Fields, log: list[pages.Page]) -> None:
        """Heads are worked out from where `log` ends, so a page from elsewhere fails its check."""
        _, round_, version, _ = body.take(12), body.number(8), body.number(4), body.take(32)
        directory, sharing = pages.named(self.versions, version), self.sharing
        for _ in range(body.number(1)):
            round_ += body.number(1)
            page = self.page_after(log[-1] if log else None, directory, round_, body.take(20))
            page.columns = {sharing.channels[0]: sharing.open(page.head, page.number, body)}
            log.append(page)
