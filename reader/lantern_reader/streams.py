"""Finding, gathering and verifying a member's runs (docs/notifications.md, "Streams")."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from . import Invalid
from .primitives import Fields, block_cipher, commitment, h, stream, xor

SALT = 9
CELL = 15
START = 3
PRIME = 2**120 - 119
COHORT_MEMBERS = 64
MOST_PSEUDONYMS = 2048
MOST_COLUMNS = 64
MOST_PAGES = 128
MAX_MESSAGE = 4679


@dataclass(frozen=True)
class Column:
    """A column of the stream, with its page's number and day, and the organizer's device there."""

    data: bytes
    page: int
    day: int
    device: bytes

    @property
    def salt(self) -> bytes:
        return self.data[:SALT]

    def cells(self) -> list[bytes]:
        return [self.data[at : at + CELL] for at in range(SALT, len(self.data) - CELL + 1, CELL)]

    def spot(self, j: int, record: bytes) -> bytes:
        return self.salt + bytes([j]) + record

    def signs(self, name: bytes) -> bytes:
        return aes(block(self.salt[:7], 0), block(name, 0))

    def goes_on(self, name: bytes) -> bool:
        return self.salt[7:] == self.signs(name)[:2]

    def starts(self, name: bytes) -> list[int]:
        start = self.signs(name)[2 : 2 + START]
        return [j for j, cell in enumerate(self.cells()) if cell.startswith(start)]

    def unmasked(self, name: bytes) -> bytes:
        cipher = Cipher(algorithms.AES(block(name, 0)), modes.CTR(block(self.salt, 0)))
        return cipher.encryptor().update(self.data[SALT:])

    def follows(self, earlier: "Column", name: bytes) -> bool:
        back = self.salt[:5]
        nonce = xor(self.salt[5:7], h("nonce", name + back, 2))
        return aes(block(name, 1), h("column", earlier.data, 14) + nonce).startswith(back)


@dataclass(frozen=True)
class Record:
    """What a day key found in a cell. None of it is proved yet."""

    name: bytes
    spot: bytes
    day_key: bytes
    of_cohort: bool


@dataclass(frozen=True)
class Run:
    """A run whose proof holds."""

    spots: list[bytes]
    cohorts: int
    fields: list[bytes]
    message: bytes
    rest_bytes: int
    rest_hash: bytes


def block(start: bytes, last: int) -> bytes:
    return start.ljust(15, b"\0") + bytes([last])


def aes(key: bytes, data: bytes) -> bytes:
    return block_cipher(key).encryptor().update(data)


def names(column: Column, day_key: bytes) -> Iterator[tuple[bytes, bytes]]:
    """The name and the spot of each record that may be for the holder of `day_key`."""
    keys = h("records", day_key, 31)
    inverse = pow(int.from_bytes(keys[16:]), -1, PRIME)
    for j, cell in enumerate(column.cells()):
        pad = aes(keys[:16], block(column.salt, j))[:CELL]
        if j in column.starts(pad):
            yield pad, column.spot(j, bytes(CELL))
        name = xor(pad, (int.from_bytes(cell) * inverse % PRIME).to_bytes(CELL))
        if column.goes_on(name) or any(start < j for start in column.starts(name)):
            yield name, column.spot(j, cell)


def proved(name: bytes, columns: list[Column], start: int) -> Run:
    """The run that starts at that cell of the first column, and ends its proof in the last."""
    plain = b""
    cells: list[tuple[int, bytes]] = []
    for column in columns:
        numbered = enumerate(column.cells())
        cells += [(len(plain) + CELL * (j + 1), column.spot(j, it)) for j, it in numbered]
        plain += column.unmasked(name)
    first = plain[CELL * start + START : CELL * (start + 1)]
    shape = int.from_bytes(first[:4])
    records, length, count = (shape >> 23) + 1, shape >> 10 & 0x1FFF, shape & 0xFF
    field_bytes, cohorts = (count, 0) if shape >> 8 & 1 else (0, count)
    pseudonyms = records + (COHORT_MEMBERS - 1) * cohorts
    cells = cells[start : start + records]
    if len(cells) < records or cohorts > records or pseudonyms > MOST_PSEUDONYMS:
        raise Invalid("this is no run")
    spots = [columns[0].spot(start, bytes(CELL)), *(spot for _, spot in cells[1:])]

    data = first + plain[cells[-1][0] :]
    body = Fields(data[4:])
    fields, message = [body.take(field_bytes) for _ in spots], body.take(length)
    rest = (body.number(2), body.take(16)) if shape >> 9 & 1 else (0, b"")
    size = max(len(data) - len(body.rest), len(first))
    proof = Fields(data[size:])
    in_salt = columns[0].salt if start == 0 and records <= len(columns[0].cells()) else b""
    response, hashed = proof.take(32), proof.take(16 - len(in_salt)) + in_salt
    if len(proof.rest) >= len(columns[-1].data) - SALT:
        raise Invalid("the proof ends in an earlier column")

    device = columns[-1].device
    statement = h("run", device + name + data[:size] + b"".join(spots))
    blinds = stream(h("run blinds", statement, 16), bytes(8), 32 * pseudonyms)
    challenge = h("run challenge", statement + hashed, 16)
    if hashed != h("run commitment", commitment(device, blinds, challenge, response), 16):
        raise Invalid("the proof fails")
    return Run(spots, cohorts, fields, message, *rest)


def ending_at(last: int, name: bytes, columns: list[Column]) -> Iterator[Run]:
    gathered = [columns[last]]
    earlier = (it for it in reversed(columns[:last]) if it.page >= columns[last].page - MOST_PAGES)
    while len(gathered) <= MOST_COLUMNS:
        for start in gathered[0].starts(name):
            with suppress(Invalid):
                yield proved(name, gathered, start)
        if not gathered[0].goes_on(name):
            return
        previous = next((it for it in earlier if gathered[0].follows(it, name)), None)
        if previous is None:
            return
        gathered.insert(0, previous)


def with_rest(run: Run, name: bytes, later: Iterator[Column]) -> bytes:
    message, left, expected = run.message, run.rest_bytes, run.rest_hash
    for column in later if left else []:
        piece = column.unmasked(name)[:left]
        if not column.goes_on(name) or h("rest", piece, 16) != expected:
            continue
        if len(piece) < left:
            expected, piece = piece[:16], piece[16:]
        message, left = message + piece, left - len(piece)
    if left or len(message) > MAX_MESSAGE:
        raise Invalid("the text is not published yet, or too long")
    return message


def opened(columns: list[Column], column: Column, record: Record) -> Iterator[tuple[bytes, bytes]]:
    """The message and her fields, if the organizer made that record in that column."""
    for last in range(columns.index(column), len(columns)):
        if columns[last].page > column.page + MOST_PAGES:
            return
        for run in ending_at(last, record.name, columns):
            place = next((k for k, it in enumerate(run.spots) if it == record.spot), None)
            if place is None or (place < run.cohorts) != record.of_cohort:
                continue
            fields, key = run.fields[place], h("run fields", record.day_key + record.name, 16)
            fields = xor(fields, stream(key, place.to_bytes(8), len(fields)))
            later = (it for it in columns[last + 1 :] if it.day <= column.day + 1)
            with suppress(Invalid):
                yield with_rest(run, record.name, later), fields
