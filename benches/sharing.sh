#!/usr/bin/env bash
# What links that always have more to send leave to one CUBIC flow, through a router's 10 Mbit/s.
# The cases run side by side, for 75 s. Needs root and iproute2.
#
#     cargo bench -p lantern-link --bench sharing --no-run     # prints PROGRAM
#     benches/sharing.sh PROGRAM
set -euo pipefail

program=$(realpath "$1")
scratch=$(mktemp -d)
# shellcheck source=benches/namespaces.sh
source "$(dirname "$0")/namespaces.sh"

new_host hub
inside hub sysctl -qw net.ipv4.ip_forward=1

# host NAME SUBNET
host() {
    new_host "$1"
    inside hub ip link add "s$2" up type bridge
    inside hub ip address add "10.$2.0.1/16" dev "s$2"
    plug "$1" "s$2" "10.$2.0.2"
    inside "$1" ip route add default via "10.$2.0.1"
}

subnet=0 receivers=()
for queue_ms in 20 100 400; do
    for case in "relay 1 1000000" "relay 1 25000" "agent 48 25000"; do
        read -r kind links bytes <<<"$case"
        near=$((++subnet)) far=$((++subnet))
        host "h$near" "$near"
        host "h$far" "$far"
        inside hub tc qdisc add dev "h$far-s$far" root tbf rate 10mbit burst 4kb latency "${queue_ms}ms"
        inside "h$far" "$program" receive "$kind" 60 |
            sed "s/^/queue $queue_ms ms, $links $kind links, messages of $bytes bytes: /" >"$scratch/$near" &
        receivers+=($!)
        sleep 0.5
        inside "h$near" setsid -f "$program" send "$kind" "10.$far.0.2" "$links" "$bytes"
    done
done
wait "${receivers[@]}"
sort -n -k2 "$scratch"/*
