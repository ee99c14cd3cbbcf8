"""Notifications in older pages (docs/older-formats.md)."""

import hashlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from nacl import bindings as sodium

from .. import Invalid
from ..primitives import ORDER, block_cipher, h, scalar, stream, xor

SALT = 8


@dataclass(frozen=True)
class Segment:
    slots: range
    response: bytes
    next_link: bytes
    data: bytes
    link: bytes


def slot_count(column: bytes) -> int:
    return (len(column) - 46) // 34 + 2


def slot(column: bytes, j: int) -> bytes:
    return column[SALT + 2 * j : SALT + 2 * j + 2]


def record(column: bytes, j: int) -> bytes:
    return column[len(column) - 32 * (j + 1) :][:32]


def place(column: bytes, j: int) -> bytes:
    return column[:SALT] + bytes([j])


def segments(column: bytes, group: bytes) -> Iterator[Segment]:
    plain = xor(column, stream(group, column[:SALT], len(column)))
    for j in range(slot_count(column) - 1):
        if slot(plain, j) != b"\0\0":
            continue
        first, offset = divmod(int.from_bytes(slot(plain, j + 1)), 1 << 11)
        header = int.from_bytes(plain[offset : offset + 2])
        records, linked, length = header >> 11, header >> 10 & 1, header & 0x3FF
        link_at = offset + 2 + (32 if records else 0)
        data_at = link_at + 16 * linked
        if data_at + length > len(column) or 32 * (first + records) > len(column):
            continue
        next_link, data = plain[link_at:data_at], plain[data_at : data_at + length]
        link = h("part", group + bytes([linked]) + next_link + data, 16)
        response = plain[offset + 2 : link_at]
        yield Segment(range(first, first + records), response, next_link, data, link)


def is_proved(column: bytes, segment: Segment, group: bytes, challenge: bytes) -> bool:
    def pseudonym(j: int) -> bytes:
        wrapped = block_cipher(h("wrap", place(column, j), 16)).encryptor().update(group)
        padded = xor(challenge, h("pad", group + place(column, j), 16))
        return xor(record(column, j), wrapped + padded)

    pseudonyms = [pseudonym(j) for j in segment.slots]
    c, s = int.from_bytes(challenge, "little"), int.from_bytes(segment.response, "little")
    if not (
        c and 0 < s < ORDER and all(map(sodium.crypto_core_ed25519_is_valid_point, pseudonyms))
    ):
        return False
    commitment = sodium.crypto_scalarmult_ed25519_base_noclamp(segment.response)
    for power, point in enumerate(pseudonyms, start=1):
        term = sodium.crypto_scalarmult_ed25519_noclamp(scalar(pow(c, power, ORDER)), point)
        commitment = sodium.crypto_core_ed25519_sub(commitment, term)
    return challenge == h("proof", segment.link + commitment + b"".join(pseudonyms), 16)


def proved_segments(
    column: bytes, day_key: bytes, device: bytes
) -> Iterator[tuple[bytes, Segment]]:
    """The group key and the segment of each record in the column that `device` made for us."""
    salt = column[:SALT]
    tags = salt + stream(h("tags", day_key, 16), salt, 2 * slot_count(column))
    for j in range(min(slot_count(column), len(column) // 32)):
        if slot(column, j) != slot(tags, j):
            continue
        blind = hashlib.sha512(h("blind", day_key + place(column, j)) + b"\0").digest()[:32]
        factor = scalar(int.from_bytes(blind, "little"))
        mask = xor(record(column, j), sodium.crypto_scalarmult_ed25519_noclamp(factor, device))
        group = block_cipher(h("wrap", place(column, j), 16)).decryptor().update(mask[:16])
        challenge = xor(mask[16:], h("pad", group + place(column, j), 16))
        for segment in segments(column, group):
            if j in segment.slots and is_proved(column, segment, group, challenge):
                yield group, segment


def message(head: Segment, group: bytes, columns: Iterable[bytes]) -> bytes:
    """Follows the chain through `columns`."""
    joined, wanted = head.data, head.next_link
    candidates = (part for column in columns for part in segments(column, group))
    parts: dict[bytes, Segment] = {}
    while wanted:
        while wanted not in parts:
            if (part := next(candidates, None)) is None:
                raise Invalid("a part is not published yet")
            parts[part.link] = part
        joined, wanted = joined + parts[wanted].data, parts[wanted].next_link
    return joined
