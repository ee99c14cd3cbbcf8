# shellcheck shell=bash
# Hosts in network namespaces, plugged into bridges in the one called "hub". On exit their processes
# are killed, and they and the caller's $scratch are removed.

prefix=lantern$$
spaces=()

clean_up() {
    for space in "${spaces[@]}"; do
        ip netns pids "$space" | xargs -r kill -KILL
        ip netns delete "$space"
    done
    rm -rf "$scratch"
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
