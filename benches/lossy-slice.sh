#!/usr/bin/env bash
# Plays an eighth of the citywide alert, with all 300 agents, at 40 to 80 ms and 1% loss.
# A shard's round is as large as in the whole city, and it takes about three cores. Fails if over 1% of rounds
# are lost, or a notification is left pending.
#
#     benches/lossy-slice.sh TESTBED LANTERN RESULT [options of `replay`]
set -euo pipefail

testbed=$1 lantern=$2 result=$3
shift 3
workload=$(mktemp -d)
trap 'rm -r "$workload"' EXIT

"$lantern" workload citywide --members 250000 --probes 25 --out "$workload"
"$testbed" lossy -- "$lantern" replay "$workload" --out "$result" --relays 6 --shards 6 --buckets 32 \
    --peak 75000 --phones 200 --bystanders 1000 --duration 60 --idle-timeout 10 "$@"
python3 - "$result/summary.json" <<'PYTHON'
import json, sys

summary = json.load(open(sys.argv[1]))
sys.exit(100 * summary["lost_rounds"] > summary["rounds"] or summary["pending"] > 0)
PYTHON
