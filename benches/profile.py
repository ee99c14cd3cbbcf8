#!/usr/bin/env python3
"""Runs a replay, and says where the processor time of its surge goes. Needs `perf`, and programs with symbols.

    benches/profile.py LANTERN replay WORKLOAD --out RESULT [options]

It samples for 20 s, from 10 s after the clock starts. A line gives one kind of thread: its cores, its
sleeps a second, and the libraries that took its time. `lantern` is the relays' main threads.
"""

import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

AFTER_S, SAMPLED_S = 10, 20
LIBRARIES = {
    "quinn": "quinn",
    "link": "lantern_link",
    "signatures": "25519|sha512",
    "tls": "aws_lc|rustls",
    "tokio": "tokio|mio::",
    "lantern": "lantern|raft",
    "malloc": "malloc|alloc$|free|_int_|unlink_chunk|^_?mi_",
}


def family(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}").glob("task/*/children")
    return [pid] + [
        each for it in lists for child in it.read_text().split() for each in family(int(child))
    ]


def kind(thread: str) -> str:
    return re.sub(r"-\d+$", "", thread)


def sleeps(pids: list[int]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for status in (it for pid in pids for it in Path(f"/proc/{pid}").glob("task/*/status")):
        try:
            fields = dict(line.split(":", 1) for line in status.read_text().splitlines())
        except OSError:
            continue
        counts[kind(fields["Name"].strip())] += int(fields["voluntary_ctxt_switches"])
    return counts


def sample(pids: list[int], data: str) -> Counter[str]:
    before = sleeps(pids)
    record = [
        "perf",
        "record",
        "-q",
        "-e",
        "cpu-clock",
        "-F",
        "199",
        "-o",
        data,
        "-p",
        ",".join(map(str, pids)),
    ]
    subprocess.run([*record, "--", "sleep", str(SAMPLED_S)], check=True)
    return sleeps(pids) - before


def report(data: str, slept: Counter[str]) -> None:
    script = subprocess.check_output(
        ["perf", "script", "-i", data, "-F", "comm,period,ip,sym,dso"], text=True
    )
    cores: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for thread, period_ns, symbol, file in re.findall(
        r"^ *(\S+) +(\d+) +\w+ (.*) \((.*)\)$", script, re.MULTILINE
    ):
        library = next((name for name, it in LIBRARIES.items() if re.search(it, symbol)), "other")
        cores[kind(thread)]["kernel" if "kernel" in file else library] += (
            int(period_ns) / 1e9 / SAMPLED_S
        )
    print(f"{sum(it.total() for it in cores.values()):.2f} cores")
    for thread, parts in sorted(cores.items(), key=lambda it: -it[1].total())[:8]:
        shares = " ".join(
            f"{name} {100 * it / parts.total():.0f}%" for name, it in parts.most_common(6)
        )
        print(f"{thread} {parts.total():.3f}, {slept[thread] // SAMPLED_S}/s: {shares}")


def main() -> int:
    replay = subprocess.Popen(sys.argv[1:], stderr=subprocess.PIPE, text=True)
    with tempfile.NamedTemporaryFile() as data:
        if any("playing the workload" in line for line in replay.stderr):
            time.sleep(AFTER_S)
            slept = sample(family(replay.pid), data.name)
            sys.stderr.writelines(replay.stderr)
            report(data.name, slept)
    return replay.wait()


if __name__ == "__main__":
    sys.exit(main())
