#!/usr/bin/env bash
# Counts the IP bytes of two agents of a city: one with the most lanes, and one with
# the fewest. It runs 48 relays, which need about four cores. Needs root and iproute2.
#
# Other organizers add nothing to an agent's traffic unless they are absent, which costs her a bit each in a receipt.
# Relays that are short of processor time skip rounds, which lowers the figures, so use a quiet machine.
#
#     benches/agent-traffic.sh LANTERN [OPTION OF `replay prepare`]...
#
# Give `--pace-for whole` for the whole pace.
#
# SECONDS_TO_RUN   How long it counts.
set -euo pipefail

lantern=$(realpath "$1")
shift
duration=${SECONDS_TO_RUN:-40} scratch=$(mktemp -d)
# shellcheck source=benches/namespaces.sh
source "$(dirname "$0")/namespaces.sh"

mkdir "$scratch/load"
{
    seq -f "0,%.0f" 1000 2999
    echo 1,1
} >"$scratch/load/roster.csv"
echo '{"at_ms":0,"organizer":1,"to":[1],"kind":"safety","urgent":true,"text":"The water is off."}' \
    >"$scratch/load/sends.jsonl"

found_relays "$lantern" "$scratch" "$@"
start=$(($(date +%s) + 25))
for who in 0 1; do
    new_host "o$who"
    plug "o$who" street "10.1.1.$((who + 1))"
    # Or a run of packets would be counted as one, with one header.
    inside "o$who" ip link set street gso_max_segs 1
    inside hub ip link set "o$who-street" gso_max_segs 1
    inside "o$who" setsid -f "$lantern" replay organizers "$scratch/load" --stage "$scratch/stage" \
        --part "$who/2" --start "$start" --duration "$((duration + 30))" \
        --out "$scratch/record-$who" >"$scratch/agent-$who.log" 2>&1
done

# The time, bytes and packets up and then down, and the processor's ticks.
counters() {
    date +%s.%N
    inside "o$1" cat /sys/class/net/street/statistics/{tx,rx}_{bytes,packets}
    for pid in $(ip netns pids "$prefix-o$1"); do cat "/proc/$pid/stat"; done |
        awk '{ ticks += $14 + $15 } END { print ticks }'
}
sleep $((start + 5 - $(date +%s)))
for who in 0 1; do before[who]=$(counters "$who"); done
sleep "$duration"
for who in 0 1; do
    echo "${before[who]} $(counters "$who")" | xargs | awk -v who="$who" -v tick="$(getconf CLK_TCK)" '{
        s = $7 - $1
        printf "%s lanes:", who ? "Fewest" : "Most"
        for (at = 2; at <= 4; at += 2) {
            packets = ($(at + 7) - $(at + 1)) / s
            bytes = ($(at + 6) - $at) / s - 14 * packets
            printf " %s %.3f Mbit/s, %.2f GB a day, %.0f B/s in %.1f packets;",
                at == 2 ? "up" : "down", bytes * 8e-6, bytes * 86400e-9, bytes, packets
        }
        printf " %.4f cores\n", ($12 - $6) / tick / s
    }'
done
