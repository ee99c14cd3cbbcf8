#!/usr/bin/env python3
"""Replays a slice of the city, and gives its relays a share of the processor time that they need.

    benches/starved.py LANTERN 85 68 50 [-- options of `replay`]

It measures what each relay takes with no limit. Then, for each percentage, it sets a quota for
STARVE seconds, and lifts it for RELIEF. The quota is a cgroup's, as a container has: so much time in
each 100 ms, whichever threads take it. That needs the right to make cgroups under CGROUP.
Relays have the first RELAY_CORES of the cores, one each in turn, and agents and phones the rest.

ONLY=0,1 starves only those relays. QUOTA_OF=0.1 takes the shares of that many cores instead.
PHONES and MEMBERS size the load. KEEP names a folder for the result and the relays' logs.
"""

import csv
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from profile import family

RELAYS, BUCKETS, ROUND_S, PAGE_S, PERIOD_US = 6, 32, 2, 4, 100_000
SETTLE_S, MEASURE_S = 4, 16
STARVE_S, RELIEF_S = int(os.getenv("STARVE", "48")), int(os.getenv("RELIEF", "24"))
HIERARCHY = Path("/sys/fs/cgroup/cpu")
CGROUP = Path(os.getenv("CGROUP", HIERARCHY if HIERARCHY.exists() else HIERARCHY.parent))


class Relay:
    def __init__(self, pid: int, words: str) -> None:
        self.pid, self.metrics = pid, ""
        self.admin = re.search(r"--admin-listen=(\S+)", words)[1]
        self.folder = Path(re.search(r"--dir (\S+)", words)[1])
        self.group = CGROUP / f"lantern-starved-{pid}"
        self.group.mkdir()
        (self.group / "cgroup.procs").write_text(str(pid))

    def seconds(self) -> float:
        # The number of a process's own clock, as clock_getcpuclockid gives it.
        return time.clock_gettime(~self.pid << 3 | 2)

    def limit(self, cores: float | None) -> None:
        quota = cores and max(1000, round(cores * PERIOD_US))
        if (self.group / "cpu.max").exists():
            (self.group / "cpu.max").write_text(f"{quota or 'max'} {PERIOD_US}")
        else:
            (self.group / "cpu.cfs_quota_us").write_text(str(quota or -1))

    def watch(self, leads: list[tuple[float, str, int]]) -> None:
        """Notes which shards it leads, each second. A leader who lasts for less may go uncounted."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while Path(f"/proc/{self.pid}").exists():
            with suppress(OSError):
                text = opener.open(f"http://{self.admin}/metrics", timeout=10).read().decode()
                shards = re.findall(r'shard_leader\{shard="(\d+)"\} 1', text)
                leads.extend((time.time(), shard, self.pid) for shard in shards)
                self.metrics = text
            time.sleep(1)


def pin(pid: int, cores: list[int]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            os.sched_setaffinity(int(task.name), cores)


def find_relays(replay: int) -> list[Relay]:
    cores, relays = sorted(os.sched_getaffinity(0)), []
    theirs = int(os.getenv("RELAY_CORES", "2"))
    for pid in family(replay):
        words = Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
        if " relay run " in words:
            pin(pid, [cores[len(relays) % theirs]])
            relays.append(Relay(pid, words))
        else:
            pin(pid, cores[theirs:])
    return sorted(relays, key=lambda it: it.folder)


def use(relays: list[Relay], seconds: float) -> list[float]:
    before = [it.seconds() for it in relays]
    time.sleep(seconds)
    return [(it.seconds() - then) / seconds for it, then in zip(relays, before, strict=True)]


def starve(relays: list[Relay], shares: list[int]) -> list[tuple[int, float]]:
    """Returns when each share began."""
    time.sleep(SETTLE_S)
    needs, began = use(relays, MEASURE_S), []
    print("cores needed:", *(f"{it:.3f}" for it in needs), flush=True)
    only = [int(it) for it in os.getenv("ONLY", "").split(",") if it] or range(RELAYS)
    for share in shares:
        began.append((share, time.time()))
        for nth in only:
            relays[nth].limit(float(os.getenv("QUOTA_OF", needs[nth])) * share / 100)
        print(f"cores at {share}%:", *(f"{it:.3f}" for it in use(relays, STARVE_S)), flush=True)
        for relay in relays:
            relay.limit(None)
        time.sleep(RELIEF_S)
    return began


def report(result: Path, start: float, began: list[tuple[int, float]], leads: list) -> None:
    pages = defaultdict(set)
    for row in csv.DictReader((result / "pages.csv").open()):
        pages[row["bucket"]].add(int(row["round"]) * ROUND_S)
    gap_s = ROUND_S if "whole" in sys.argv else PAGE_S
    rows = list(csv.DictReader((result / "deliveries.csv").open()))
    leaders, changes = {}, []
    for at, shard, pid in sorted(leads):
        changes += [at] * (leaders.setdefault(shard, pid) != pid)
        leaders[shard] = pid
    for share, since in began:
        relief, end = since + STARVE_S, since + STARVE_S + RELIEF_S
        made = sum(since <= at < relief for times in pages.values() for at in times)
        late = [
            after - relief
            for times in pages.values()
            for before, after in pairwise([*sorted(times), end])
            if after - before > gap_s and before + gap_s < end - ROUND_S and after > relief
        ]
        saved = [it for it in rows if since <= start + int(it["saved_ms"] or -1e9) / 1000 < end]
        shown = [int(it["shown_ms"] or 1e9) - int(it["saved_ms"]) for it in saved]
        print(
            f"{share}%: {100 * made * gap_s / STARVE_S / len(pages):.0f}% of pages,"
            f" {sum(since <= at < end for at in changes)} new leaders,"
            f" the full pace {max(late, default=0):.0f} s after relief;"
            f" {len(saved)} alerts saved, {sum(it > 10_000 for it in shown)} of them shown late,"
            f" the worst after {max(shown, default=0) / 1000:.1f} s"
        )
    summary = json.loads((result / "summary.json").read_text())
    names = [
        "missing",
        "doubled",
        "wrong_text",
        "unasked",
        "conflicting_pages",
        "pending",
        "lost_rounds",
    ]
    print(*(f"{name} {summary[name]}" for name in names), sep=", ")


def main(folder: Path) -> int:
    lantern, *words = sys.argv[1:]
    split = words.index("--") if "--" in words else len(words)
    shares = [int(it) for it in words[:split]]
    seconds = SETTLE_S + MEASURE_S + len(shares) * (STARVE_S + RELIEF_S)
    load = f"silence --overlap 1.5 --probes {4 * seconds} --probes-over {seconds - RELIEF_S // 2}"
    load += f" --members {os.getenv('MEMBERS', '250000')} --relays {RELAYS} --out {folder}"
    subprocess.run([lantern, "workload", *load.split()], check=True, stdout=subprocess.DEVNULL)
    options = f"replay {folder} --out {folder}/result --relays {RELAYS} --buckets {BUCKETS}"
    options += f" --peak 75000 --phones {os.getenv('PHONES', '3000')} --bystanders 0 --cold"
    options += f" --duration {seconds + 1} --patience 60"
    command = [lantern, *options.split(), *words[split + 1 :]]
    replay = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    relays, leads = [], []
    try:
        if not any("playing the workload" in line for line in replay.stderr):
            return replay.wait()
        start, relays = time.time(), find_relays(replay.pid)
        threading.Thread(target=sys.stderr.writelines, args=[replay.stderr]).start()
        for relay in relays:
            threading.Thread(target=relay.watch, args=[leads], daemon=True).start()
        began = starve(relays, shares)
        for nth, relay in enumerate(relays):
            log = Path(f"/proc/{relay.pid}/fd/2").read_text()
            (folder / f"relay-{nth}.log").write_text(log + relay.metrics)
        replay.wait()
        report(folder / "result", start, began, leads)
    finally:
        replay.terminate()
        replay.wait()
        for relay in relays:
            relay.group.rmdir()
    return replay.returncode


if __name__ == "__main__":
    kept = Path(os.getenv("KEEP") or tempfile.mkdtemp())
    try:
        sys.exit(main(kept))
    finally:
        if not os.getenv("KEEP"):
            shutil.rmtree(kept)
