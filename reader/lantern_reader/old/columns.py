"""Finding, verifying and joining segments of formats 2 and 3 (docs/older-formats.md)."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import ClassVar

from .. import Invalid
from ..primitives import Fields, commitment, h, stream, xor

SALT = 8
COHORT_MEMBERS = 64


@dataclass(frozen=True)
class Segment:
    slots: range
    cohorts: int
    linked: bool
    link: bytes
    fields: list[bytes]
    data: bytes
    rest: bytes  # Of the commitment, if the segment leads.
    body: bytes
    response: bytes


@dataclass(frozen=True)
class Opened:
    """A segment whose proof holds, and what its `index`-th record gives to its holder."""

    segment: Segment
    index: int
    fields: bytes


@dataclass(frozen=True)
class Column:
    """A column in format 3, and the organizer's device on its page."""

    data: bytes
    device: bytes
    has_leaders: ClassVar[bool] = True
    has_bundles: ClassVar[bool] = True

    @property
    def salt(self) -> bytes:
        return self.data[:SALT]

    def digest(self) -> bytes:
        return self.data[: 6 + 3 * min(16, (len(self.data) + 16) // 33)]

    def slot_count(self) -> int:
        return (len(self.digest()) - SALT) // 2

    def record_offset(self, j: int) -> int:
        return len(self.data) - 16 * j

    def record(self, j: int) -> bytes:
        return (self.data + bytes(16))[self.record_offset(j) :][:16]

    def tagged_slots(self, key: bytes) -> list[int]:
        size = 2 * self.slot_count()
        plain = xor(self.data[SALT : SALT + size], stream(key, self.salt, size))
        return [j for j in range(size // 2) if plain[2 * j : 2 * j + 2] == b"\0\0"]

    def unmask(self, key: bytes) -> bytes:
        return self.salt + xor(self.data[SALT:], stream(key, self.salt, len(self.data) - SALT))


def read_segment(column: Column, plain: bytes, offset: int) -> Segment:
    zero, first, header = Fields(plain[offset:]).take(3)
    count, linked = header >> 3, bool(header & 4)
    room = plain[offset : max(column.record_offset(first + count - 1), 0)]
    fields = Fields(room[3:])
    extra = fields.number(1) if header & 1 else None
    length = fields.number(1) if header & 2 else None
    cohorts = extra if extra and extra <= 31 else 0
    if zero or 0 in (extra, length) or cohorts > count:
        raise Invalid("this is no segment")
    if not count and (first or extra or not length):
        raise Invalid("this is no tail")
    link = fields.take(16) if linked or not count else b""
    each = [fields.take(max((extra or 0) - 31, 0)) for _ in range(count)]
    data = fields.take(length or 0)
    rest = fields.take(8 if column.has_leaders and count and not first else 0)
    body, response = room[: len(room) - len(fields.rest)], fields.take(32 if count else 0)
    slots = range(first, first + count)
    return Segment(slots, cohorts, linked, link, each, data, rest, body, response)


def is_proved(column: Column, segment: Segment, name: bytes) -> bool:
    salt, device = column.salt, column.device
    pads = [xor(column.record(j), name) for j in segment.slots]
    statement = salt + segment.body + b"".join(pads)
    blinds = b"".join(
        stream(h("blinds", pad, 16), salt, 32 * (COHORT_MEMBERS if i < segment.cohorts else 1))
        for i, pad in enumerate(pads)
    )
    challenge = h("leading segment", device + statement, 16) if segment.rest else name
    point = commitment(device, blinds, challenge, segment.response)
    if segment.rest:
        return salt + segment.rest == h("commitment", device + point, 16)
    return name == h("segment", device + point + statement, 16)


def opened(column: Column, day_key: bytes, of_cohort: bool) -> Iterator[Opened]:
    """Each record in the column that the organizer made for the holder of `day_key`."""
    salt = column.salt
    for j in column.tagged_slots(h("tags", day_key, 16)):
        place = day_key + salt + bytes([j])
        name = xor(column.record(j), h("record", place, 16))
        plain = column.unmask(name)
        for offset in range(SALT + 2 * j + 2, len(plain)):
            with suppress(Invalid):
                segment = read_segment(column, plain, offset)
                index = j - segment.slots.start
                is_ours = j in segment.slots and (index < segment.cohorts) == of_cohort
                if is_ours and is_proved(column, segment, name):
                    fields = segment.fields[index]
                    mask = stream(h("fields", place, 16), salt, len(fields))
                    yield Opened(segment, index, xor(fields, mask))


def linked_segment(link: bytes, key: bytes, columns: Iterable[Column]) -> Segment:
    for column in columns:
        for j in column.tagged_slots(key):
            with suppress(Invalid):
                found = read_segment(column, column.unmask(key), SALT + 2 * j)
                if not found.slots:
                    if link == h("tail", bytes([found.linked]) + found.link + found.data, 16):
                        return found
                elif found.data and link == key and is_proved(column, found, link):
                    return found
    raise Invalid("a segment is not published yet")


def message(segment: Segment, columns: list[Column]) -> bytes:
    """Follows the links through `columns`."""
    joined, key = segment.data, segment.link
    while segment.linked:
        key = segment.link if segment.slots else key
        segment = linked_segment(segment.link, key, columns)
        joined += segment.data
    return joined
