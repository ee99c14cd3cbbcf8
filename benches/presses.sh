#!/usr/bin/env bash
# Plays four of the `passed-on` rows of targets.sh in one replay, so that they share a warm-up, and prints each one's waits.
#
#     benches/presses.sh LANTERN [options of `replay`]
#
# SLICE is as in targets.sh. A tenth of the relays fall silent, rounded up.
set -euo pipefail

lantern=$1 slice=${SLICE:-1}
shift
relays=$((48 / slice > 8 ? 48 / slice : 8))
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT

# The second of each press, and the options of `workload`.
presses=(
    "0 --text-bytes 140"
    "28 --text-bytes 280"
    "56 --text-bytes 140 --kill-agents-percent 10 --faults-at 62 --restart-after 5"
    "92 --text-bytes 140 --kill $(((relays + 9) / 10)) --silent --faults-at 93 --restart-after 35"
)
recipe=(workload passed-on --overlap 1.5 --members $((2000000 / slice)) --relays "$relays" --out "$folder/load")
for press in "${presses[@]}"; do
    read -ra options <<<"$press"
    # In English, which takes more of a column than as many bytes of Russian or Hindi.
    "$lantern" "${recipe[@]}" --languages 1 --after "${options[@]}" >/dev/null
    for file in sends faults; do cat "$folder/load/$file.jsonl" >>"$folder/$file.jsonl"; done
done
"$lantern" "${recipe[@]}" >/dev/null
mv "$folder"/*.jsonl "$folder/load"

status=0
"$lantern" replay "$folder/load" --out "$folder/result" --relays $relays --buckets $((256 / slice)) \
    --peak $((600000 / slice)) --phones 4000 "$@" || status=1
python3 - "$folder/result/deliveries.csv" "${presses[@]}" <<'PYTHON'
import collections, math, sys

presses, waits = sys.argv[2:], collections.defaultdict(list)
rows = open(sys.argv[1])
next(rows)
for send, _, _, _, shown_ms, _, live, _ in (row.split(",", 7) for row in rows):
    for whom in ["all", "live"][: 1 + (live == "1")] if send else []:
        waits[int(send), whom].append(int(shown_ms) if shown_ms else math.inf)
for (send, whom), times in sorted(waits.items()):
    times.sort()
    second = int(presses[send].split()[0])
    p50, p99, most = (times[math.ceil(len(times) * it) - 1] / 1000 - second for it in (0.5, 0.99, 1))
    print(f"at {second} s, {whom}: p50 {p50:.2f}, p99 {p99:.2f}, max {most:.2f} s, of {len(times)}")
PYTHON
exit $status
