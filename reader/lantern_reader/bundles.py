"""Columns of records that wait for a voucher (docs/notifications.md, "Bundles")."""

from collections.abc import Iterator
from dataclasses import dataclass

from .columns import SALT, Column
from .primitives import h, stream, xor

RECORD = 15
CHECK = 4
TRAILER = 2 + CHECK


@dataclass(frozen=True)
class Bundle:
    """What a bundle gives to one member. None of it is proved until `key` opens a voucher."""

    key: bytes
    fields: bytes


def opened(column: Column, day_key: bytes) -> Iterator[Bundle]:
    data, salt = column.data, column.salt
    records, shape, check = data[:-TRAILER], data[-TRAILER:-CHECK], data[-CHECK:]
    for j in column.tagged_slots(h("tags", day_key, 16)) if column.has_bundles else []:
        place = day_key + salt + bytes([j])
        record = (records + bytes(RECORD))[len(records) - RECORD * j :][:RECORD]
        secret = xor(h("bundle record", place, RECORD), record)
        if check != h("bundle check", secret + records + shape, CHECK):
            continue
        count, size = xor(shape, h("bundle shape", secret + salt, 2))
        start = SALT + 2 * count
        if j < count and start + count * size <= len(records) - RECORD * (count - 1):
            mask = stream(h("fields", place, 16), salt, size)
            yield Bundle(h("bundle", secret + data), xor(data[start + j * size :][:size], mask))
