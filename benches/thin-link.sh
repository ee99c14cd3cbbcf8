#!/usr/bin/env bash
# Plays 41 lone alerts from each of several organizers, each behind a thin link of her own, to one
# federation of the city's size at the light pace, which asks the most of a link.
# Prints how many were saved, and how soon. Needs root, iproute2 and nftables.
#
#     benches/thin-link.sh LANTERN CASE...
#
# A CASE is KBIT:TROUBLE:ROSTER, and :LANTERN after it gives that organizer another build. The roster,
# of 41 or more, sets her lanes. The link has that rate each way, packet headers included, and no delay.
# Alerts go every 1.5 s, and the trouble starts 10 s after the first:
#
#     N       Nothing answers for N seconds. 0 is no trouble.
#     sleep   The same for 30 s, in which her agent is stopped too.
#     move    She gets another address.
#     udp     Half of her UDP is lost each way, from then on.
#     mtu     Packets of over 1,100 bytes of UDP vanish, from then on.
#
# LOSS_PERCENT     Of her packets each way, at random.
# PAUSE_S          Puts off the alerts from the eighth on, for an outage that would outlast them.
# QUEUE_MS         What a link queues before it drops packets.
# SECONDS_TO_RUN   From the first alert to the end.
# KEEP             A folder for the agents' logs and the result.
set -euo pipefail

lantern=$(realpath "$1")
shift
cases=("$@") count=$# pause=${PAUSE_S:-0} duration=$((${SECONDS_TO_RUN:-100} + ${PAUSE_S:-0}))
scratch=$(mktemp -d)
# shellcheck source=benches/namespaces.sh
source "$(dirname "$0")/namespaces.sh"

mkdir "$scratch/load"
for who in "${!cases[@]}"; do
    IFS=: read -r _ _ roster _ <<<"${cases[who]}"
    seq -f "$who,%.0f" $((1000000 * who)) $((1000000 * who + roster - 1)) >>"$scratch/load/roster.csv"
    for nth in $(seq 0 40); do
        member=$((1000000 * who + nth))
        printf '{"at_ms":%d,"organizer":%d,"to":[%d],"kind":"safety","urgent":true,"text":"%s"}\n' \
            $((1500 * nth + (nth > 6) * 1000 * pause)) "$who" "$member" "The water is off on floor $nth." >>"$scratch/load/sends.jsonl"
    done
done

found_relays "$lantern" "$scratch"

# lose WHO CONDITION: drops the packets that meet it, as they arrive at either end of her link.
lose() {
    local chain='add table ip loss; add chain ip loss in { type filter hook input priority 0; }'
    inside "o$1" nft "$chain; add rule ip loss in $2 drop"
    inside hub nft "$chain; add rule ip loss in ip saddr & 255.255.0.255 == 10.1.0.$(($1 + 2)) $2 drop"
}

# cut_off WHO SECONDS
cut_off() {
    inside hub ip link set "o$1-street" nomaster
    sleep "$2"
    inside hub ip link set "o$1-street" master street
    inside hub ip link set "o$1-street" type bridge_slave flood off
}

# trouble WHO TROUBLE
trouble() {
    sleep $((start + 10 - $(date +%s)))
    case $2 in
    0) ;;
    sleep)
        ip netns pids "$prefix-o$1" | xargs kill -STOP
        cut_off "$1" 30
        ip netns pids "$prefix-o$1" | xargs kill -CONT
        ;;
    move)
        inside "o$1" ip address flush dev street
        inside "o$1" ip address add "10.1.2.$(($1 + 2))/16" dev street
        ;;
    udp) lose "$1" "meta l4proto udp numgen random mod 2 == 0" ;;
    mtu) lose "$1" "udp length > 1100" ;;
    *) cut_off "$1" "$2" ;;
    esac
}

start=$(($(date +%s) + 45))
clients=()
for who in "${!cases[@]}"; do
    IFS=: read -r kbit kind _ build <<<"${cases[who]}"
    new_host "o$who"
    plug "o$who" street "10.1.1.$((who + 2))"
    # Each packet must meet its own fate, and not that of a batch.
    inside "o$who" ip link set street gso_max_segs 1
    inside hub ip link set "o$who-street" gso_max_segs 1
    [[ -z ${LOSS_PERCENT:-} ]] || lose "$who" "numgen random mod 100 < $LOSS_PERCENT"
    # What is sent to a host that is cut off must not fill the others' links.
    inside hub ip link set "o$who-street" type bridge_slave flood off
    shape=(root tbf rate "${kbit}kbit" burst 4kb latency "${QUEUE_MS:-200}ms")
    inside "o$who" tc qdisc add dev street "${shape[@]}"
    inside hub tc qdisc add dev "o$who-street" "${shape[@]}"
    inside "o$who" "${build:-$lantern}" replay organizers "$scratch/load" --stage "$scratch/stage" \
        --part "$who/$count" --start "$start" --duration "$duration" \
        --out "$scratch/record-$who" >"$scratch/agent-$who.log" 2>&1 &
    clients+=($!)
    trouble "$who" "$kind" &
done
inside hub "$lantern" replay phones "$scratch/load" --stage "$scratch/stage" --start "$start" \
    --duration "$duration" --out "$scratch/record-phones" >"$scratch/phones.log" 2>&1 &
clients+=($!)

# Every 10 s: the kbit/s that each link carried down and up, and the packets that it dropped.
sent() { inside "$1" tc -s qdisc show dev "$2" | awk '/Sent/ { print $2, $7 + 0 }'; }
while (($(date +%s) < start + duration)); do
    for who in "${!cases[@]}"; do
        echo "$(($(date +%s) - start)) $who $(sent hub "o$who-street") $(sent "o$who" street)"
    done
    sleep 10
done | awk '{
    if ($2 in at) {
        kbit = 0.008 / ($1 - at[$2])
        printf "%s%5d %4d /%5d %4d |", $2 ? "" : sprintf("\n%4d s |", $1),
            ($3 - down[$2]) * kbit, $4 - lost_down[$2], ($5 - up[$2]) * kbit, $6 - lost_up[$2]
        fflush()
    }
    at[$2] = $1; down[$2] = $3; lost_down[$2] = $4; up[$2] = $5; lost_up[$2] = $6
} END { print "" }'

for client in "${clients[@]}"; do wait "$client"; done
"$lantern" replay merge "$scratch/load" --stage "$scratch/stage" --out "$scratch/result" \
    "$scratch"/record-* >"$scratch/merge.log"
echo "Lanes: $(tr -d ' \n' <"$scratch/result/summary.json" | grep -o '"lanes":{[^}]*}' | cut -d: -f2-)"
if [[ -n ${KEEP:-} ]]; then mkdir -p "$KEEP" && cp -R "$scratch"/{*.log,result} "$KEEP"; fi
for who in "${!cases[@]}"; do
    IFS=: read -r _ kind _ <<<"${cases[who]}"
    back=$((10 + $(sed 's/sleep/30/; s/^[a-z]*$/0/' <<<"$kind")))
    awk -F, -v who="$who" -v pause="$pause" 'NR > 1 && int($1 / 41) == who && $3 == "saved" {
        sent = 1.5 * ($1 % 41) + ($1 % 41 > 6) * pause
        print $4 / 1000 - sent, sent
    }' "$scratch/result/deliveries.csv" | sort -n | awk -v name="${cases[who]}" -v back="$back" '
        { wait[NR] = $1; if ($2 >= back) { since = $1; count++ } }
        END { printf "%s: %d of 41 saved; waits: median %.1f s, longest %.1f s; of the %d sent once she is back, %.1f s\n",
            name, NR, wait[int((NR + 1) / 2)], wait[NR], count, since }'
done
