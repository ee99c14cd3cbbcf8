"""A message's fields, and the codings of its text (docs/notifications.md)."""

import re
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from importlib.resources import files
from itertools import accumulate
from typing import Any

from . import Invalid
from .primitives import Fields

EPOCH_MS = 1_700_000_000_000
MAX_TEXT = 4096
ORDER = 4
WINDOW = 15
TOTAL = 65536
CLASSES = re.compile(rb"( )|([0-9])|([a-f])|([g-z])|([A-Z])|([.,:])|([-+/_=])|([!-~\n])")
PRIMER = files(__package__).joinpath("primer.txt").read_bytes()
MORE = files(__package__).joinpath("more.txt").read_bytes()
WORDS = files(__package__).joinpath("words.txt").read_bytes()
FIRST_PLACEHOLDER = 0xF5
NOTICES = [None, "enrolled", "removed", "replaced", "renewed"]
KINDS = ("vote", "eviction", "safety")
MARKED_CODINGS = {5: 0, 6: 2, 7: 4}

Context = bytes | int
Contexts = Callable[[bytes], list[Context]]


@dataclass(frozen=True, order=True)
class Serial:
    restored_ms: int
    changed_ms: int


@dataclass(frozen=True)
class Standing:
    person: list[int]
    serial: Serial
    mark_key: list[int] | None


@dataclass(frozen=True)
class Alert:
    kind: str
    urgent: bool
    notice: str | None
    standing: Standing | None
    outranks: list[int]
    id: str
    sent_ms: int
    revision: int | None
    expires_ms: int | None
    corrects: str | None
    text: str
    # "marked" with its other texts, or "passed_on" with the writer, whom nothing proves.
    passing: dict[str, Any] | None


def parse(message: bytes, padded_values: bytes, record_format: int) -> Alert:
    fields = Fields(message)
    flags = fields.number(1)
    more = fields.number(1) if flags & 3 == 3 else flags & 3
    notice, kind = divmod(more & 31, 4)
    if kind >= len(KINDS) or notice >= len(NOTICES):
        raise Invalid("the message has unknown flags")
    standing = None
    if more >> 7:
        person, serial = list(fields.take(8)), Serial(fields.number(6), fields.number(6))
        standing = Standing(person, serial, list(fields.take(16)) if more & 32 else None)
    outranks = [fields.number(2) for _ in range(fields.number(1) if more & 160 == 32 else 0)]
    alert_id = fields.take(8).hex()
    revision: int | None
    if record_format >= 4 and flags & 3 != 3:
        revision, sent_ms = fields.number(6), EPOCH_MS + fields.number(5)
        expires_ms = EPOCH_MS + fields.number(5) if flags & 4 else None
        corrects = fields.take(2).hex() + alert_id[4:] if flags & 8 else None
    else:
        sent_ms, revision = fields.number(6), fields.number(6) if more & 64 else None
        expires_ms = fields.number(6) if flags & 4 else None
        corrects = fields.take(8).hex() if flags & 8 else None
    passing: dict[str, Any] | None = None
    if len(outranks) >= 3 and outranks[0] == int(alert_id[:4], 16):
        (_, writer, number), outranks = outranks[:3], outranks[3:]
        passing = {"passed_on": {"writer": writer, "serial": number}}
    coding = flags >> 4 & 7
    text = decode(MARKED_CODINGS.get(coding, coding), bytes(fields.rest))
    if coding in MARKED_CODINGS and (passing or notice or padded_values):
        raise Invalid("this kind of message cannot be marked")
    if padded_values:
        text = merge(text, Fields(padded_values.lstrip(b"\0")))
    if len(text) > MAX_TEXT:
        raise Invalid("the text is too long")
    try:
        if coding in MARKED_CODINGS:
            text, *others = text.split(b"\xff")
            passing = {"marked": languages(others)}
        rest = alert_id, sent_ms, revision, expires_ms, corrects, text.decode(), passing
    except UnicodeDecodeError as error:
        raise Invalid("the text is malformed") from error
    return Alert(KINDS[kind], bool(flags >> 7), NOTICES[notice], standing, outranks, *rest)


def languages(parts: list[bytes]) -> dict[str, Any]:
    if parts and (len(parts) < 3 or len(parts) % 2 == 0):
        raise Invalid("a language lacks its text")
    variants = [
        {"values": [it.decode() for it in values.split(b"\xfe")], "text": text.decode()}
        for values, text in zip(parts[1::2], parts[2::2], strict=True)
    ]
    return {"field": b"".join(parts[:1]).decode(), "variants": variants}


def merge(template: bytes, coded: Fields) -> bytes:
    values = decode(coded.number(1) - 1, bytes(coded.rest)).split(b"\n")
    if max(template, default=0) >= FIRST_PLACEHOLDER + len(values):
        raise Invalid("a field is missing")
    return re.sub(rb"[\xf5-\xff]", lambda it: values[it[0][0] - FIRST_PLACEHOLDER], template)


def decode(coding: int, coded: bytes) -> bytes:
    match coding:
        case 0:
            return coded
        case 1:
            return unprime(coded, PRIMER, b"", by_byte, 2)
        case 2:
            return unflatten(coded)
        case 3:
            return unprime(coded, PRIMER + MORE, b"", by_byte, 3)
        case 4:
            return unprime(coded, PRIMER + MORE, WORDS, by_character, 3)
    raise Invalid("the text has an unknown coding")


def by_byte(history: bytes) -> list[Context]:
    return [history[-ORDER:][start:] for start in range(min(len(history), ORDER) + 1)]


def by_character(history: bytes) -> list[Context]:
    window = history[-WINDOW:]
    endings = [window[at:] for at, byte in enumerate(window) if byte >> 6 != 2][-5:]
    lead = endings[-1][0] if endings else 0
    if not 0xC0 <= lead < FIRST_PLACEHOLDER:
        return [*endings, b""]
    is_whole = len(endings[-1]) >= 2 + (lead >= 0xE0) + (lead >= 0xF0)
    return [*endings, min(lead, 0xE3), b""] if is_whole else [*endings, 0]


def unprime(coded: bytes, primer: bytes, words: bytes, contexts: Contexts, bits: int) -> bytes:
    counts: defaultdict[Context, Counter[int]] = defaultdict(Counter)

    def learn(text: bytes, index: int, weight: int) -> None:
        for context in contexts(text[max(index - WINDOW, 0) : index]):
            seen = counts[context]
            seen[text[index]] += weight
            if seen[text[index]] > weight:
                break

    for index in range(len(primer)):
        learn(primer, index, 1)
    for word in words.split():
        space = b" " * (word[0] < 0xE2)
        for index in range(len(space), len(word) + 2 * len(space)):
            learn(space + word + space, index, 1)

    def predict(text: bytes) -> list[int]:
        if text:
            learn(text, len(text) - 1, 2)
        frequencies, left = [0] * 256, TOTAL - 256
        for seen in filter(None, (counts[context] for context in contexts(text))):
            unit = (left << 16 - bits) // seen.total()
            for byte, count in seen.items():
                taken = unit * ((count - 1 << bits) + 1) >> 16
                frequencies[byte] += taken
                left -= taken
        return [frequency + 1 + left // 256 for frequency in frequencies]

    return unmodel(coded, predict)


def unflatten(coded: bytes) -> bytes:
    classes = Fields(coded).number(1)
    matches = (CLASSES.match(bytes([byte])) for byte in range(256))
    present = [classes >> ((match.lastindex or 0) - 1) & 1 if match else 0 for match in matches]
    frequencies = [each * ((TOTAL - 1) // max(sum(present), 1)) for each in present]
    return unmodel(coded[1:], lambda _: frequencies)


def unmodel(coded: bytes, frequencies: Callable[[bytes], list[int]]) -> bytes:
    state, text, fields = 0, b"", Fields(coded)
    while len(text) <= MAX_TEXT:
        while state < 1 << 24 and fields.rest:
            state = state << 8 | fields.number(1)
        if state == TOTAL:
            return text
        starts = list(accumulate(frequencies(text), initial=0))
        byte = bisect_right(starts, state % TOTAL) - 1
        if state < TOTAL or byte > 255:
            break
        state = state // TOTAL * (starts[byte + 1] - starts[byte]) + state % TOTAL - starts[byte]
        text += bytes([byte])
    raise Invalid("the text is malformed")
