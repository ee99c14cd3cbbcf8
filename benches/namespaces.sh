#!/usr/bin/env bash
# Hosts in network namespaces, plugged into bridges in the one called "hub". On exit their processes
# are killed, and they and the caller's $scratch are removed.

prefix=lantern$$
spaces=()

clean_up() {
    for space in "${spaces[@]}"; do
        ip netns pids "$space" | xargs -r kill -KILL
        ip netns delete "$space"
    done
    rm -rf "${scratch:?}"
}
trap clean_up EXIT

inside() { ip netns exec "$prefix-$1" "${@:2}"; }

new_host() {
    ip netns add "$prefix-$1"
    spaces+=("$prefix-$1")
    inside "$1" ip link set lo up
}

# plug HOST BRIDGE ADDRESS
plug() {
    inside hub ip link add "$1-$2" type veth peer name "$2" netns "$prefix-$1"
    inside hub ip link set "$1-$2" master "$2" up
    inside "$1" ip address add "$3/16" dev "$2"
    inside "$1" ip link set "$2" up
}

# found_relays LANTERN FOLDER [OPTION]...: runs 48 relays in the hub, on its bridge "street", for the
# workload in FOLDER/load. Their stage is FOLDER/stage.
found_relays() {
    new_host hub
    # A bridge with no address of its own would change it when a port leaves.
    inside hub ip link add street up address 02:00:00:00:00:01 type bridge
    inside hub ip address add 10.1.0.1/16 dev street
    local hosts relay
    hosts=$(for relay in $(seq 0 47); do echo "10.1.0.1:$((7000 + relay)):$((8000 + relay))"; done)
    "$1" replay prepare "$2/load" --stage "$2/stage" --cold --buckets 256 \
        --phones 0 --bystanders 0 --hosts "$(paste -sd, <<<"$hosts")" "${@:3}"
    for relay in $(seq 0 47); do
        "$1" relay found --dir "$2/stage/relay-$relay" >/dev/null
        inside hub setsid -f "$1" relay run --dir "$2/stage/relay-$relay" >/dev/null 2>&1
    done
}
