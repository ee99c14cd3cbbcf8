#!/usr/bin/env bash
# One machine's part in a replay across machines. All get the same command but for INDEX. Needs curl and Python 3.
#
#     benches/machine.sh LANTERN LOAD RECORDS START DURATION INDEX AGENT_MACHINES PHONE_MACHINES
#
# LOAD is a workload with its stage in LOAD/stage, as `HOSTS=... benches/targets.sh` leaves it. START is in Unix seconds.
# Machines count from 0: first one for each relay, then those for agents, and then those for phones.
# RECORDS gets the logs, the records for `lantern replay merge`, each machine's usage for benches/phases.py,
# and a relay's metrics for every 2 s.
# A relay plays the workload's `silence`, `kill` and `restart` faults on itself.
#
# DEVICE   The network device, on which a relay shapes its uplink and falls silent. It needs root and iproute2,
#          and sets the machine's TCP to CUBIC.
# LINGER   After the duration a relay stops once phones have left it alone for this long. 90 s outlasts a dozing phone's sleep.
# STAGGER  Seconds between a machine's processes of phones, so that their questions do not all share its link at once.
# TMPDIR   Where relays and agents keep their files.
set -euo pipefail

lantern=$1 load=$2 records=$3 start=$4 duration=$5 index=$6 agent_machines=$7 phone_machines=$8
device=${DEVICE:-} scratch=$(mktemp -d)
# Agents in one process queue for its signers. A process may have only 20,000 open files, and a phone in trouble opens several.
agents_in_a_process=50 phones_in_a_process=2500

clean_up() {
    jobs -pr | xargs -r kill || true
    wait
    [[ -z ${is_shaped:-} ]] || tc qdisc delete dev "$device" root
    rm -rf "$scratch"
}
trap clean_up EXIT

fail() {
    echo "$1" >&2
    exit 2
}

# A Python expression of the JSON `it` on standard input.
json() { python3 -c "import json, sys; it = json.load(sys.stdin); print($1)"; }
listed() { tail -n +2 "$load/stage/directories/1.directory" | json "$1"; }

# note_usage ROLE [ADMIN]
note_usage() { exec "$(dirname "$0")/usage.py" "$start" "$duration" "$@" >"$records/$index.usage"; }

# play ROLE MACHINE MACHINES PLAYERS PLAYERS_IN_A_PROCESS
play() {
    local each=$((($4 - 1) / ($3 * $5) + 1)) parts=() part status=0
    note_usage "$1" &
    cp -R "$load/stage/stage.json" "$load/stage/directories" "$scratch"
    for part in $(seq "$2" "$3" $((each * $3 - 1))); do
        "$lantern" replay "$1" "$load" --stage "$scratch" --part "$part/$((each * $3))" --start "$start" \
            --duration "$duration" --out "$records/$1-$part.record" >"$records/$1-$part.log" 2>&1 &
        parts[part]=$!
        [[ $1 != phones ]] || sleep "${STAGGER:-0}"
    done
    for part in "${!parts[@]}"; do
        wait "${parts[part]}" || status=1
        grep -H -e 'past the start' -e 'not everyone is ready' "$records/$1-$part.log" || true
        tail -n 1 "$records/$1-$part.log"
    done
    return $status
}

sleep_until() { sleep "$(python3 -c "import time; print(max(0, $start + $1 - time.time()))")"; }

queue() {
    is_shaped=1
    tc qdisc replace dev "$device" root "$@"
}

start_relay() {
    [[ -z $device ]] || queue tbf rate "${kbit}kbit" burst 256kb latency 100ms
    "$lantern" relay run --dir "$scratch/relay" --admin-listen "$admin" \
        --max-phones $(($(ulimit -Hn) - 700)) >>"$records/relay-$index.log" 2>&1 &
    relay=$!
}

metrics() { curl -s -m "$2" "$admin/metrics" | sed -nE "s/^lantern_(($1)[^ ]*) /\1=/p" | xargs || true; }

note_metrics() {
    while sleep 2; do
        echo "$(($(date +%s) - start))" \
            "$(metrics 'phones|agents|uplink|backlog|handshakes|pace|mesh|served|rounds_lost|subscription|partner' 1)"
    done
}

run_relay() {
    local faults='' at fault before
    kbit=$(listed "it['relays'][$index].get('uplink_kbit') or 1000 * it['settings']['uplink_mbit']")
    admin=127.0.0.1:$(listed "int(it['relays'][$index]['public_address'].rpartition(':')[2]) + 1")
    [[ ! -e $load/faults.jsonl ]] || faults=$(python3 -c "
import json, sys
for fault in map(json.loads, sys.stdin):
    if $index in fault.get('relays', []):
        print(fault['at_ms'] / 1000, fault['fault'])" <"$load/faults.jsonl")
    ! grep -vE '^$| (silence|kill|restart)$' <<<"$faults" >&2 || fail "these faults cannot be played here"
    [[ -n $device || $faults != *silence* ]] || fail "a silence needs DEVICE"

    cp -R "$load/stage/relay-$index" "$scratch/relay"
    "$lantern" relay found --dir "$scratch/relay" >/dev/null
    start_relay
    note_metrics >"$records/relay-$index.metrics" &
    note_usage relays "$admin" &
    while read -r at fault; do
        sleep_until "${at:-0}"
        case $fault in
        silence) queue pfifo limit 0 && kill -KILL "$relay" ;;
        kill) kill -KILL "$relay" ;;
        restart) start_relay ;;
        esac
    done <<<"$faults"
    sleep_until "$duration"
    [[ -z $device ]] || tc -s qdisc show dev "$device"
    ps -o cputimes=,etimes=,rss= -p "$relay" | awk '{ print $1 / $2 " cores, " $3 / 1024 " MiB" }' || true
    served() { metrics 'served_bytes|subscriptions' 5; }
    while before=$(served) && sleep "${LINGER:-90}" && [[ $(served) != "$before" || $before =~ subscriptions=[1-9] ]]; do :; done
}

mkdir -p "$records"
[[ -z $device ]] || sysctl -qw net.ipv4.tcp_congestion_control=cubic || echo "TCP keeps its congestion control" >&2
after_relays=$((index - $(listed "len(it['relays'])")))
after_agents=$((after_relays - agent_machines))
if ((after_relays < 0)); then
    run_relay
elif ((after_agents < 0)); then
    play organizers $after_relays "$agent_machines" "$(listed "len(it['organizers'])")" $agents_in_a_process
elif ((after_agents < phone_machines)); then
    play phones $after_agents "$phone_machines" "$(json "it['shared']['phones']" <"$load/stage/stage.json")" $phones_in_a_process
else
    fail "machine $index has no part"
fi
