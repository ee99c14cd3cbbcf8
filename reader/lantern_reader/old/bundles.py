"""Columns of records that wait for a voucher (docs/older-formats.md, "Bundles")."""

from collections.abc import Iterator
from dataclasses import dataclass

from ..primitives import h, stream, xor
from .columns import Column

RECORD = 15
CHECK = 4
NONCE = 6
TRAILER = 4 + CHECK
MODULUS = 0x1009


@dataclass(frozen=True)
class Bundle:
    """What a bundle gives to one member. None of it is proved until `key` opens a voucher."""

    key: bytes
    fields: bytes


def elements(data: bytes) -> list[int]:
    digits = data.hex()
    return [int(digits[at : at + 3], 16) for at in range(0, len(digits), 3)]


def multiply(a: int, b: int) -> int:
    product = 0
    for bit in reversed(range(12)):
        product = product << 1 ^ (product >> 11) * MODULUS ^ (b >> bit & 1) * a
    return product


def possible_slots(digest: bytes, tag_key: bytes) -> range:
    """All of them if the polynomial passes through the key's point, and otherwise none."""
    x, y = elements(stream(tag_key, digest[:NONCE] + bytes(2), 3))
    coefficients, value = elements(digest[NONCE:]), 0
    for coefficient in reversed(coefficients):
        value = multiply(value, x) ^ coefficient
    return range(len(coefficients) if value == y else 0)


def opened(column: Column, day_key: bytes) -> Iterator[Bundle]:
    data = column.data
    records, trailer = data[:-TRAILER], data[-TRAILER:]
    salt, shape, check = data[:NONCE] + trailer[:2], trailer[2:-CHECK], trailer[-CHECK:]
    for j in possible_slots(column.digest(), h("tags", day_key, 16)) if column.has_bundles else []:
        place = day_key + salt + bytes([j])
        record = (records + bytes(RECORD))[len(records) - RECORD * j :][:RECORD]
        secret = xor(h("bundle record", place, RECORD), record)
        if check != h("bundle check", secret + data[:-CHECK], CHECK):
            continue
        count, size = xor(shape, h("bundle shape", secret + salt, 2))
        start = NONCE + (3 * count + 1) // 2
        if j < count and start + count * size <= len(records) - RECORD * (count - 1):
            mask = stream(h("fields", place, 16), salt, size)
            yield Bundle(h("bundle", secret + data), xor(data[start + j * size :][:size], mask))
