"""The p99 wait of each load on streams, by the column's width, the header and the rule for shares."""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache

BUCKETS, ORGANIZERS, SURGE = 256, 300, 600_000
PAGE_BYTES, PAGE_S, LIGHT_PAGE_S, TRANSIT_S = 4284, 2, 4, 1.2
SALT, RECORD, RUN = 9, 15, 55
# Every tenth of the workload's 280-byte texts, coded, and the longest.
TEXTS = [50, 68, 78, 84, 87, 91, 95, 100, 106, 114, 120]

Load = tuple[tuple[int, float], ...]


def of_release_5(roster: int) -> int:
    return max(2, math.ceil(roster / 2611))


def by_roster(roster: int) -> int:
    return 4 + round(roster / 1664)


def by_two_lines(roster: int) -> int:
    return round(max(8000 + roster / 2, roster) / 1664)


def fitted(roster: int) -> int:
    return 4 + round(roster * min(1, max(0.4, roster / SURGE)) / 1664)


@dataclass(frozen=True)
class Design:
    width: int = 204
    header: int = 20
    lanes: Callable[[int], int] = fitted


def zipf(total: int, first: int = 1) -> list[int]:
    ranks = range(first, ORGANIZERS + 1)
    return [round(total / rank / sum(1 / it for it in ranks)) for rank in ranks]


def lists(members: int, notifications: int = SURGE) -> Load:
    """Each organizer's roster and recipients."""
    return tuple((it, it * notifications / members) for it in zipf(members))


def one(members: int) -> Load:
    return ((SURGE, SURGE), *((it, 0) for it in zipf(members - SURGE, 2)))


@cache
def columns(mean: float, width: int, header: int, cohort: int) -> list[tuple[int, float]]:
    """The part of a channel's recipients whose run takes each number of columns."""
    parts: dict[int, float] = defaultdict(float)
    spread = 5 * math.sqrt(mean) + 5
    for others in range(max(0, int(mean - spread)), int(mean + spread)):
        chance = math.exp(others * math.log(mean) - mean - math.lgamma(others + 1))
        records = others // cohort + 1
        for text in TEXTS:
            size = math.ceil(records / 512) * (RUN + header + text - RECORD) + RECORD * records
            parts[math.ceil(size / (width - SALT))] += chance / len(TEXTS)
    return list(parts.items())


def p99(turns: list[tuple[int, float, float]]) -> float:
    """Of notifications that wait for so many turns, so far apart, from a random moment."""
    low, high, total = 0.0, 1000.0, sum(it[2] for it in turns)
    while high - low > 0.1:
        wait = (low + high) / 2
        late = sum(count * min(1, max(0, needed - wait / gap)) for needed, gap, count in turns)
        low, high = (wait, high) if late > total / 100 else (low, wait)
    return high + TRANSIT_S


def gaps(design: Design, load: Load) -> list[float]:
    """Seconds between each organizer's turns."""
    total = sum(design.lanes(roster) for roster, _ in load)
    return [total / design.lanes(it) / (PAGE_BYTES // design.width) * PAGE_S for it, _ in load]


def whole(design: Design, load: Load, cohort: int = 1) -> float:
    return p99(
        [
            (needed, gap, part * sent)
            for (_, sent), gap in zip(load, gaps(design, load), strict=True)
            if sent
            for needed, part in columns(sent / BUCKETS, design.width, design.header, cohort)
        ]
    )


def light(design: Design, load: Load, members: int) -> tuple[float, int]:
    """The wait, and a page's columns, with a channel for every so many members of a bucket."""
    channels = [math.ceil(roster / BUCKETS / members) for roster, _ in load]
    return p99(
        [
            (needed, LIGHT_PAGE_S, part * sent)
            for (_, sent), hers in zip(load, channels, strict=True)
            if sent
            for needed, part in columns(sent / BUCKETS / hers, design.width, design.header, 1)
        ]
    ) - TRANSIT_S / 2, sum(channels)


PLAIN, CITY, EVERYONE = lists(2_000_000), lists(3_000_000), lists(3_000_000, 3_000_000)
ONE, CITY_ONE = one(2_000_000), one(3_000_000)
THIRD = tuple((it, it * (rank == 2)) for rank, (it, _) in enumerate(PLAIN))


def waits(it: Design) -> list[float]:
    lone = max(gaps(it, PLAIN)) * math.ceil((RUN + it.header + TEXTS[-1]) / (it.width - SALT))
    others = (whole(it, load) for load in (ONE, CITY, CITY_ONE, EVERYONE, THIRD))
    return [whole(it, PLAIN), whole(it, PLAIN, 64), lone + TRANSIT_S, *others]


def main() -> None:
    print("lists, groups, lone, one-cold, city-lists, city-one, city-everyone, the third alone")
    for it in [
        *(Design(lanes=rule) for rule in (of_release_5, by_roster, by_two_lines, fitted)),
        *(Design(header=header) for header in (22, 14, 6)),
        *(Design(width=width) for width in (114, 129, 264)),
    ]:
        print(it.lanes.__name__, it.width, it.header, *(f"{wait:.0f}" for wait in waits(it)))
    print("At the light pace: city-lists, city-one, city-everyone (and a page's columns)")
    for members in (32, 28, 24, 20):
        results = (light(Design(), load, members) for load in (CITY, CITY_ONE, EVERYONE))
        print(members, *(f"{wait:.1f} ({size})" for wait, size in results))


if __name__ == "__main__":
    main()
