#!/usr/bin/env bash
# One machine's part in a replay across machines, on full uplinks. Needs root, iproute2 and Python 3.
#
#     benches/machine.sh LANTERN WORKLOAD STAGE SCRATCH RECORDS START DURATION relay INDEX DEVICE
#     benches/machine.sh LANTERN WORKLOAD STAGE SCRATCH RECORDS START DURATION organizers|phones INDEX COUNT
#
# STAGE is from `lantern replay prepare --full-uplinks`, and START is in Unix seconds. A relay shapes
# DEVICE to its uplink, plays the workload's `silence`, `kill` and `restart` faults on itself, and
# notes its metrics in RECORDS every 2 s. After the duration it stops once no phone has asked for
# anything for a minute and a half, which outlasts a dozing phone's sleep.
set -euo pipefail

lantern=$1 workload=$2 stage=$3 scratch=$4 records=$5 start=$6 duration=$7 role=$8 index=$9
mkdir -p "$scratch" "$records"
cp -R "$stage" "$scratch/stage"
sysctl -qw net.ipv4.tcp_congestion_control=cubic

if [[ $role != relay ]]; then
    exec "$lantern" replay "$role" "$workload" --stage "$scratch/stage" --part "$index/${10}" \
        --start "$start" --duration "$duration" --out "$records/$role-$index.record"
fi

device=${10} admin=127.0.0.1:7402
kbit=$(tail -n +2 "$stage/directories/1.directory" |
    python3 -c "import json, sys; print(json.load(sys.stdin)['relays'][$index]['uplink_kbit'])")
faults=$(python3 -c "
import json, sys
for fault in map(json.loads, sys.stdin):
    if $index in fault['relays']:
        print(fault['at_ms'] // 1000, fault['fault'])" <"$workload/faults.jsonl")

sleep_until() { sleep "$(python3 -c "import time; print(max(0, $start + $1 - time.time()))")"; }

start_relay() {
    tc qdisc replace dev "$device" root tbf rate "${kbit}kbit" burst 256kb latency 100ms
    "$lantern" relay run --dir "$scratch/stage/relay-$index" --admin-listen $admin \
        --max-phones $(($(ulimit -Hn) - 700)) >>"$records/relay-$index.log" 2>&1 &
    relay=$!
}

note_metrics() {
    while sleep 2; do
        curl -s -m 1 $admin/metrics | awk -v at=$(($(date +%s) - start)) \
            '/^lantern_(phones|uplink|backlog|handshakes|pace|mesh|served|rounds_lost)/ { line = line " " substr($1, 9) "=" $2 }
            END { if (line) print at line }' || true
    done
}

"$lantern" relay found --dir "$scratch/stage/relay-$index" >/dev/null
start_relay
note_metrics >"$records/relay-$index.metrics" &
trap 'kill $(jobs -p); tc qdisc delete dev "$device" root' EXIT
while read -r at fault; do
    sleep_until "${at:-0}"
    case $fault in
    silence) tc qdisc replace dev "$device" root pfifo limit 0 && kill -KILL "$relay" ;;
    kill) kill -KILL "$relay" ;;
    restart) start_relay ;;
    esac
done <<<"$faults"
sleep_until "$duration"
tc -s qdisc show dev "$device"
ps -o cputimes=,etimes=,rss= -p "$relay" | awk '{ print $1 / $2 " cores, " $3 / 1024 " MiB" }'
served() { curl -s -m 5 $admin/metrics | grep '^lantern_served_bytes' || true; }
while before=$(served) && sleep 90 && [[ $(served) != "$before" ]]; do :; done
