#!/usr/bin/env python3
"""Notes what this machine does, ten times a second, as lines of JSON for benches/phases.py.

    benches/usage.py START DURATION ROLE [ADMIN]

START is in Unix seconds, and times are milliseconds from it. ADMIN is a relay's admin address, which
is asked for each shard's next page.
"""

import json
import os
import re
import sys
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

EVERY_S, BEFORE_S = 0.1, 5
TICK_MS = 1000 / os.sysconf("SC_CLK_TCK")
DISKS = [it / "stat" for it in Path("/sys/block").iterdir() if (it / "device").exists()]
DEVICES = [it for it in Path("/sys/class/net").iterdir() if (it / "device").exists()]


def lantern_processes() -> list[Path]:
    found = []
    for name in Path("/proc").glob("[0-9]*/comm"):
        with suppress(OSError):
            if name.read_text().startswith("lantern"):
                found.append(name.parent)
    return found


def processor_ms(processes: list[Path]) -> float:
    ticks = 0
    for process in processes:
        with suppress(OSError):
            ticks += sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13]))
    return ticks * TICK_MS


def next_pages(admin: str) -> dict[str, int]:
    """Empty while the relay is down."""
    with suppress(OSError), urllib.request.urlopen(f"http://{admin}/metrics", timeout=1) as reply:
        found = re.findall(r'shard_next_page\{shard="(\d+)"\} (\d+)', reply.read().decode())
        return {shard: int(page) for shard, page in found}
    return {}


def main(start: float, duration: float, role: str, admin: str | None) -> None:
    time.sleep(max(0, start - BEFORE_S - time.time()))
    processes = lantern_processes()
    while time.time() < start + duration:
        pages = next_pages(admin) if admin else {}
        ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
        sample = {
            "role": role,
            "cores": os.cpu_count(),
            "at_ms": round((time.time() - start) * 1000),
            "lantern_ms": processor_ms(processes),
            "busy_ms": (sum(ticks) - ticks[3] - ticks[4]) * TICK_MS,
            "stolen_ms": ticks[7] * TICK_MS,
            "disk_ms": sum(int(it.read_text().split()[9]) for it in DISKS),
            "sent_bytes": sum(int((it / "statistics/tx_bytes").read_text()) for it in DEVICES),
            "next_pages": pages,
        }
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(EVERY_S - time.time() % EVERY_S)


if __name__ == "__main__":
    main(float(sys.argv[1]), float(sys.argv[2]), sys.argv[3], next(iter(sys.argv[4:]), None))
