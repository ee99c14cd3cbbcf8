#!/usr/bin/env python3
"""Says where the time went in a replay across machines, as tables in Markdown.

    benches/phases.py LOAD RESULT START RECORDS/*.usage

It covers the surge, and leaves out lone alerts and what was never saved or shown. A notification is taken to
have come in the last page of its bucket that was due before it was shown, which is wrong if a page took longer
than the gap between two.
"""

import bisect
import csv
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from typing import Any

Samples = list[dict[str, Any]]
UPLINK_BYTES_A_MS = 1e9 / 8 / 1000


@dataclass(frozen=True)
class Notification:
    organizer: int
    shard: int
    is_live: bool
    sent_ms: int
    first_due_ms: int
    """When the first page after the send was due."""
    due_ms: int
    page: int
    pages_waited: int
    saved_ms: int
    shown_ms: int


def read_notifications(load: Path, result: Path, start_ms: int) -> list[Notification]:
    directory = (load / "stage/directories/1.directory").read_text().partition("\n")[2]
    settings = json.loads(directory)["settings"]
    round_ms, shards = settings["round_ms"], settings["shards"]

    def shard_of(bucket: int) -> int:
        return int(bucket * shards // settings["buckets"])

    dues: dict[int, set[tuple[int, int]]] = defaultdict(set)
    with (result / "pages.csv").open() as file:
        for row in csv.DictReader(file):
            shard = shard_of(int(row["bucket"]))
            due_ms = int(row["round"]) * round_ms + shard * round_ms // shards - start_ms
            dues[shard].add((due_ms, int(row["page"])))
    pages = {shard: sorted(it) for shard, it in dues.items()}
    sends = [json.loads(line) for line in (load / "sends.jsonl").read_text().splitlines()]
    found = []
    with (result / "deliveries.csv").open() as file:
        for row in csv.DictReader(file):
            send = sends[int(row["send"])]
            if len(send["to"]) == 1 or not (row["saved_ms"] and row["shown_ms"]):
                continue
            shard, shown_ms = shard_of(int(row["bucket"])), int(row["shown_ms"])
            first = bisect.bisect(pages[shard], (send["at_ms"], 0))
            hers = max(first, bisect.bisect(pages[shard], (shown_ms, 0)) - 1)
            found.append(
                Notification(
                    send["organizer"],
                    shard,
                    row["live"] == "1",
                    send["at_ms"],
                    pages[shard][first][0],
                    *pages[shard][hers],
                    hers - first + 1,
                    int(row["saved_ms"]),
                    shown_ms,
                )
            )
    return found


def held_ms(relay: Samples) -> dict[tuple[int, int], int]:
    """When it first had each page of each of its shards."""
    held: dict[tuple[int, int], int] = {}
    for sample in relay:
        for shard, following in sample["next_pages"].items():
            held.setdefault((int(shard), following - 1), sample["at_ms"])
    return held


def quantile(values: Iterable[float], part: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(part * len(ordered)))]


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_head(*cells: str) -> None:
    print()
    print_row(*cells)
    print_row(*["---"] * len(cells))


def print_times(name: str, values: Iterable[float], parts: Iterable[float]) -> None:
    listed = list(values)
    print_row(name, *(f"{quantile(listed, part) / 1000:.2f} s" for part in parts))


def grouped(
    surge: list[Notification], key: Callable[[Notification], int]
) -> dict[int, list[Notification]]:
    groups = defaultdict(list)
    for it in surge:
        groups[key(it)].append(it)
    return groups


def print_phases(surge: list[Notification], relays: list[dict[tuple[int, int], int]]) -> None:
    agents = grouped(surge, lambda it: it.organizer).values()
    shards = grouped(surge, lambda it: it.shard)
    last_pages = {(shard, max(it.page for it in its)) for shard, its in shards.items()}
    phases: dict[str, Iterable[float]] = {
        "An agent's first column is due": (min(it.due_ms for it in its) for its in agents),
        "Its last is due": (max(it.due_ms for it in its) for its in agents),
        "A relay holds the last page": (
            max(at_ms for page, at_ms in held.items() if page in last_pages) for held in relays
        ),
        "An agent has its last receipt": (max(it.saved_ms for it in its) for its in agents),
        "A live phone shows the alert": (it.shown_ms for it in surge if it.is_live),
    }
    print_head("Phase", "Half", "90%", "The last")
    for name, times in phases.items():
        print_times(name, times, (0.5, 0.9, 1))


def print_steps(live: list[Notification], relays: list[dict[tuple[int, int], int]]) -> None:
    pages = {(it.shard, it.page) for it in live}
    held = {page: median(it[page] for it in relays if page in it) for page in pages}
    steps: dict[str, Callable[[Notification], float]] = {
        "Until the next page is due": lambda it: it.first_due_ms - it.sent_ms,
        "For a later page": lambda it: it.due_ms - it.first_due_ms,
        "Until half the replicas hold it": lambda it: held[it.shard, it.page] - it.due_ms,
        "Until her phone shows it": lambda it: it.shown_ms - held[it.shard, it.page],
        "In all": lambda it: it.shown_ms - it.sent_ms,
    }
    cut_ms = quantile(map(steps["In all"], live), 0.99)
    slowest = [it for it in live if steps["In all"](it) >= cut_ms]
    print_head("A live phone's wait", "Median", "p99", "Mean for the slowest 1%")
    for name, step in steps.items():
        times = [quantile(map(step, live), part) for part in (0.5, 0.99)]
        print_row(name, *(f"{it / 1000:.2f} s" for it in [*times, mean(map(step, slowest))]))
    print_head("Of", "Came in the nth page", "Commonest organizers", "Commonest shards")
    for name, its in (("All live phones", live), ("The slowest 1%", slowest)):
        keys = ("pages_waited", "organizer", "shard")
        counts = (Counter(getattr(it, key) for it in its).most_common(4) for key in keys)
        shares = (", ".join(f"{key}: {n / len(its):.0%}" for key, n in it) for it in counts)
        print_row(name, *shares)


def print_usage(machines: list[Samples], until_ms: float) -> None:
    roles = defaultdict(list)
    for samples in machines:
        first, *_, last = (it for it in samples if 0 <= it["at_ms"] <= until_ms)
        spent = {key: last[key] - first[key] for key in first if key.endswith(("_ms", "_bytes"))}
        all_ms = spent["at_ms"] * first["cores"]
        roles[first["role"]].append(
            (
                spent["lantern_ms"] / all_ms,
                max(0, spent["busy_ms"] - spent["lantern_ms"] - spent["stolen_ms"]) / all_ms,
                spent["stolen_ms"] / all_ms,
                1 - spent["busy_ms"] / all_ms,
                spent["sent_bytes"] / UPLINK_BYTES_A_MS / spent["at_ms"],
                spent["disk_ms"] / spent["at_ms"],
            )
        )
    head = (
        "Lantern computing",
        "Other computing",
        "Taken by the host",
        "Cores idle",
        "Sending, of 1 Gbit/s",
        "Disk busy",
    )
    print_head(f"In the first {until_ms / 1000:.1f} s: mean (most)", *head)
    for role, each in sorted(roles.items()):
        parts = (f"{mean(it):.0%} ({max(it):.0%})" for it in zip(*each, strict=True))
        print_row(f"{len(each)} for {role}", *parts)


def main(load: Path, result: Path, start: int, usage: list[Path]) -> None:
    surge = read_notifications(load, result, start * 1000)
    machines = [[json.loads(line) for line in it.read_text().splitlines()] for it in usage]
    relays = [held for held in map(held_ms, machines) if held]
    # The last pages may have come after the samples ended.
    sampled = {page for held in relays for page in held}
    live = [it for it in surge if it.is_live and (it.shard, it.page) in sampled]
    print_phases(surge, relays)
    print_steps(live, relays)
    print_usage(machines, quantile((it.shown_ms for it in live), 0.9))


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]), list(map(Path, sys.argv[4:])))
