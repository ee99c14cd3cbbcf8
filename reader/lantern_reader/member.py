"""What one member sees in a bucket's pages (docs/notifications.md)."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import takewhile

from . import Invalid, streams, text
from .enrolment import DAY_MS, Era, Pair
from .old import bundles, columns, format_1, format_2
from .old.columns import Column
from .primitives import h

LOOKBACK_PAGES = 128
KEY_DAYS = 32
SHORT_FORMATS = {2: format_2.Column, 3: Column}
STREAMS = 4


@dataclass(frozen=True)
class Readable:
    """A page, with what the directory that it names says about reading it."""

    columns: list[bytes]
    time_ms: int
    record_format: int
    device: bytes | None
    era: Era

    @property
    def day(self) -> int:
        return self.time_ms // DAY_MS

    def short_columns(self) -> list[Column]:
        """Its columns, if it is in format 2 or 3 and the organizer had a device."""
        if self.record_format in (1, STREAMS) or self.device is None:
            return []
        if self.record_format not in SHORT_FORMATS:
            raise Invalid(f"this reader does not know record format {self.record_format}")
        return [SHORT_FORMATS[self.record_format](data, self.device) for data in self.columns]


@dataclass(frozen=True)
class CohortKey:
    day: int
    chain: bytes

    def day_key(self, device: bytes, day: int) -> bytes:
        chain = self.chain
        for _ in range(day - self.day):
            chain = h("cohort ratchet", chain, 16)
        return h("cohort day", chain + device)


def alerts(pair: Pair, log: list[Readable]) -> Iterator[text.Alert]:
    """Each alert and notice once, in the order of their first records."""
    shown: set[str] = set()
    cohorts: list[CohortKey] = []
    for index in range(len(log)):
        for message, fields in messages(pair, cohorts, log, index):
            with suppress(Invalid):
                alert = text.parse(message, fields, log[index].record_format)
                if alert.id not in shown:
                    shown.add(alert.id)
                    yield alert


def nearby(log: list[Readable], index: int, day: int) -> Iterator[tuple[int, Readable]]:
    """The numbered pages to search for what was learnt of in page `index`, by a record of `day`."""
    start = max(index - LOOKBACK_PAGES, 0)
    return takewhile(lambda it: it[1].day <= day + 1, enumerate(log[start:], start))


def whole(segment: columns.Segment, log: list[Readable], index: int, day: int) -> bytes:
    others = [column for _, page in nearby(log, index, day) for column in page.short_columns()]
    return columns.message(segment, others)


def vouched(key: bytes, log: list[Readable], index: int) -> Iterator[bytes]:
    """The message of each voucher for the bundle in page `index` that has `key`."""
    day = log[index].day
    for number, page in nearby(log, index, day):
        for column in page.short_columns():
            for found in columns.opened(column, key, True) if column.has_bundles else []:
                with suppress(Invalid):
                    yield whole(found.segment, log, max(index, number), day)


def messages(
    pair: Pair, cohorts: list[CohortKey], log: list[Readable], index: int
) -> Iterator[tuple[bytes, bytes]]:
    """The message and fields of each of her records in a page. Keys are added to `cohorts`."""
    page = log[index]
    device, day = page.device, page.day
    if device is None:
        return
    own = pair.day_key(device, page.era, page.time_ms)
    for data in page.columns if page.record_format == 1 else []:
        for group, head in format_1.proved_segments(data, own, device):
            pages = (it for _, it in nearby(log, index, day) if it.record_format == 1)
            with suppress(Invalid):
                yield format_1.message(head, group, (c for it in pages for c in it.columns)), b""
    for column in page.short_columns():
        for bundle in bundles.opened(column, own):
            yield from ((message, bundle.fields) for message in vouched(bundle.key, log, index))
    for message, fields in opened(log, index, own, False):
        if len(message) == 20 and message[0] == 0xFF:
            cohorts.append(CohortKey(day, message[4:]))
        else:
            yield message, fields
    for cohort in cohorts:
        if day <= cohort.day + KEY_DAYS:
            yield from opened(log, index, cohort.day_key(device, day), True)


def opened(
    log: list[Readable], index: int, key: bytes, of_cohort: bool
) -> Iterator[tuple[bytes, bytes]]:
    """The same for the records under one day key."""
    for column in log[index].short_columns():
        for found in columns.opened(column, key, of_cohort):
            with suppress(Invalid):
                yield whole(found.segment, log, index, log[index].day), found.fields
    for it in stream_of(log, index, index):
        for name, spot in streams.names(it, key):
            around = stream_of(log, index - streams.MOST_PAGES, len(log))
            yield from streams.opened(around, it, streams.Record(name, spot, key, of_cohort))


def stream_of(log: list[Readable], first: int, last: int) -> list[streams.Column]:
    return [
        streams.Column(data, number, page.day, page.device)
        for number, page in enumerate(log[max(first, 0) : last + 1], max(first, 0))
        if page.record_format == STREAMS and page.device
        for data in page.columns
    ]
