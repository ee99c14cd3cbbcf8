#!/usr/bin/env bash
# Usage: benches/merged.sh [PEOPLE]
#
# What a merged alert to 600,000 costs the agent in time, peak memory and disk. Three agents run side by side, on cores
# 0-3, 4-7 and 8-11: one sends a plain alert, one merges a name, and one merges an address and then imports a new one
# for everyone. It takes two minutes or more on 32 cores. Build first:
#
#     cargo build --release && cargo bench -p lantern-agent --bench surge --no-run
set -euo pipefail
surge=$(cargo bench -p lantern-agent --bench surge --no-run --message-format json 2>/dev/null |
    jq -r 'select(.target.name == "surge") | .executable // empty')
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
loads=(shared merged kept)
runs=()
for n in 0 1 2; do
    "$surge" "$PWD/target/release/lantern" --load "${loads[n]}" --people "${1:-600000}" --alone \
        --cores $((4 * n))-$((4 * n + 3)) >"$out/${loads[n]}" &
    runs+=($!)
done
for run in "${runs[@]}"; do wait "$run"; done
for load in "${loads[@]}"; do
    grep -E '^(handed in|all saved|store):' "$out/$load" | sed "s/^/$load: /"
done
