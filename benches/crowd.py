#!/usr/bin/env python3
"""Plays a `crowd-` row of targets.sh, and says what the crowd's return and its pages cost.

    benches/crowd.py LANTERN ROW [-- options of `replay`]

It needs about 32 cores and 16 GiB. PHONES changes the 96,000 live phones. Connections are counted for
the whole network namespace, so run nothing else there.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from bisect import bisect_left
from pathlib import Path

PAGE_S = 4
# A return is charged with what the first of two such times takes more than the second.
SPAN_S = 4 * PAGE_S
ROLES = {"relays": b"\0relay\0run\0", "phones": b"\0replay\0phones\0"}


def family(pid: int) -> list[int]:
    try:
        lists = [it.read_text() for it in Path(f"/proc/{pid}").glob("task/*/children")]
    except OSError:
        return []
    return [pid] + [each for child in " ".join(lists).split() for each in family(int(child))]


def accepted() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (it.split() for it in lines if it.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def watch(replay: subprocess.Popen[str], samples: list[dict[str, float]]) -> None:
    """Processor seconds are totals, which keep those of processes that have ended."""
    began, used = time.monotonic(), {role: dict[int, float]() for role in ROLES}
    while replay.poll() is None:
        sample = {"at": time.monotonic() - began, "accepted": accepted(), "phone_kib": 0}
        for pid in family(replay.pid):
            try:
                command = Path(f"/proc/{pid}/cmdline").read_bytes()
                stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            except OSError:
                continue
            for role in (role for role, words in ROLES.items() if words in command):
                used[role][pid] = (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
                if role == "phones":
                    sample["phone_kib"] += int(stat[21]) * os.sysconf("SC_PAGE_SIZE") / 1024
        samples.append(sample | {role: sum(it.values()) for role, it in used.items()})
        time.sleep(0.25)


def report(folder: Path, phones: int, samples: list[dict[str, float]]) -> None:
    def at(name: str, second: float) -> float:
        return samples[bisect_left(samples, second, key=lambda it: it["at"]) - 1][name]

    def within(name: str, start: float, length: float = SPAN_S) -> float:
        return at(name, start + length) - at(name, start)

    files = [folder / f"{it}.jsonl" for it in ("phones", "faults")]
    lines = [line for it in files if it.exists() for line in it.read_text().splitlines()]
    event = max(map(json.loads, lines), key=lambda it: it["at_ms"])
    back, returning = event["at_ms"] / 1000, min(phones, len(event.get("members", range(phones))))
    for role in ROLES:
        cores = " ".join(f"{within(role, back + it, 2) / 2:.1f}" for it in range(-2, SPAN_S, 2))
        calm = within(role, back + SPAN_S)
        print(f"{role}: cores {cores}, then {calm / SPAN_S:.2f}", end="")
        print(f"; a return {(within(role, back) - calm) / returning * 1e3:.2f} ms", end="")
        # Only when all were away does the time before show what the rest costs.
        away = within(role, back - 3 * PAGE_S - 0.5, 3 * PAGE_S) / 3
        is_all = "members" in event and returning == phones
        print(f"; a page {(calm / 4 - away) / phones * 1e6:.0f} us" if is_all else "")
    connections = within("accepted", back - 0.5, 2 * SPAN_S) / returning
    memory = at("phone_kib", back + 2 * SPAN_S) / phones
    print(f"{returning} returned, with {connections:.2f} connections each", end="")
    print(f"; a phone takes {memory:.0f} KiB")


def main() -> int:
    with tempfile.TemporaryDirectory() as scratch:
        usual = {"SLICE": "8", "RELAYS": "6", "PHONES": "96000", "KEEP": scratch}
        settings = usual | dict(os.environ)
        command = [Path(__file__).with_name("targets.sh"), *sys.argv[1:]]
        replay = subprocess.Popen(command, env=settings, stderr=subprocess.PIPE, text=True)
        samples: list[dict[str, float]] = []
        for line in replay.stderr or ():
            sys.stderr.write(line)
            if "playing the workload" in line:
                threading.Thread(target=watch, args=(replay, samples), daemon=True).start()
        status = replay.wait()
        if samples:
            report(Path(settings["KEEP"], sys.argv[2]), int(settings["PHONES"]), samples)
        return status


if __name__ == "__main__":
    sys.exit(main())
