#!/usr/bin/env bash
# Replays the loads behind the figures in docs/performance.md, one after another.
#
#     benches/targets.sh LANTERN ROW... [-- options of `replay`]
#
# With no row it lists them.
# The `city-` rows have rosters that overlap. They play the defaults: the light pace and
# encrypted reads. Add `-- --reads light` or `-- --pace-for whole` for the others.
# The `country-` rows have 5,000,000 members, 2,000 organizers and 120 relays.
# ORGANIZERS changes their number, and BUCKETS the 256 buckets of any row.
# In the `passed-on` rows one desk's alert reaches all 3,000,000 enrolments through 300 agents.
# PRESS is the second in which she sends it. A page's first round begins at second 0.
# The `peak-` rows fail during a surge. Two make an hour of pages first, or PAST seconds: 150 GB, over SLICE.
# The `crowd-` rows are for six relays with 16,000 live phones each. benches/crowd.py plays them so.
# SLICE=8 plays an eighth of the buckets and relays, with the same load in each bucket.
# RELAYS sets the relays, of which a slice has at least 8.
# Five dead of its 8 relays leave no majority, so those rows need the whole city, or fewer in DEAD.
# PHONES sets the live phones. The rows on full uplinks need enough to outweigh MESH_MBIT.
# KEEP names a folder for the workloads and results.
# HOSTS=a,b,... plays nothing, and prepares KEEP/ROW for benches/machine.sh, with a relay on each host.
# The `machines-` rows are for that. Delay and loss are then the network's.
set -euo pipefail

slice=${SLICE:-1}
all_buckets=${BUCKETS:-256}
buckets=$((all_buckets / slice))
sliced_relays() { echo "${RELAYS:-$(($1 / slice > 8 ? $1 / slice : 8))}"; }
relays=$(sliced_relays 48)
groups="citywide --groups --probes 100"
one="citywide --senders one --busy-members 0 --probes 100"
full="--lossy --full-uplinks --mesh-mbit ${MESH_MBIT:-30}"
silent="--kill ${DEAD:-5} --silent --restart-after 35"
returning="--after 40 --reconnect-percent 33 --offline-for 60 --faults-at 59 --kill 1 --silent --restart-after 35"
# Lone alerts of one column and of two.
city="--overlap 1.5 --probes $((400 / slice)) --probe-bytes 160-560"
country="--overlap 1.5 --probes $((slice > 8 ? 50 : 400)) --probe-bytes 160-560 --organizers ${ORGANIZERS:-2000}"
lone_sender="--senders one --busy-members 0 --probes-by-first"
# The first two replicas of the first shard.
two_silent="--kill-relays 0,$((relays / 6)) --silent --faults-at 5 --restart-after 35"
surge="citywide $city --probes-over 24"
# A phone with three organizers takes two connections, and a relay that may open 20,000 files has 17,500.
crowd="--overlap 1.2 --probes 50 --probe-bytes 160-560 --probes-over 40"
whole="--pace-for whole"
press=${PRESS:-0}
passed="passed-on --overlap 1.5 --after $press"
tenth_silent="--kill ${DEAD:-$(((relays + 9) / 10))} --silent"
# A name, the options of `workload`, and those of `replay`.
rows=(
    "city-groups     | citywide $city --probes-over 16 --groups |"
    "city-lists      | citywide $city --probes-over 16 | --cold"
    "city-one        | citywide $city --probes-over 20 $lone_sender | --cold"
    "city-merged     | citywide $city --probes-over 24 --merge | --cold"
    "city-languages  | citywide $city --probes-over 120 --over 120 --languages 8 | --cold"
    "city-everyone   | everyone $city --probes-over 24 | --cold"
    "city-quiet      | silence $city --probes-over 60 | --cold"
    "city-silent     | citywide $city --probes-over 48 $two_silent | --cold"
    "city-slow-pages | citywide $city --probes-over 48 | --cold --page-seconds 12"
    "passed-on       | $passed --text-bytes 140 |"
    "passed-on-280   | $passed --text-bytes 280 |"
    "passed-on-languages | $passed --text-bytes 140 --languages 8 |"
    "passed-on-silent | $passed --text-bytes 140 $tenth_silent --faults-at $((press + 1)) --restart-after 35 |"
    "passed-on-killed | $passed --text-bytes 140 --kill-agents-percent 10 --faults-at $((press + 6)) --restart-after 5 |"
    "country-everyone | everyone $country --probes-over 24 | --cold"
    "country-groups  | everyone $country --probes-over 16 |"
    "country-lists   | citywide $country --probes-over 16 | --cold"
    "country-quiet   | silence $country --probes-over 24 | --cold"
    "peak            | $surge | --cold --lossy"
    "peak-silent     | $surge --kill ${DEAD:-$(((relays + 9) / 10))} --silent --faults-at 3 --restart-after 35 | --cold --lossy"
    "peak-minute     | $surge --after 52 --reconnect-percent 33 --offline-for 60 --faults-at 59 | --cold $full"
    "peak-hour       | $surge --away-percent 33 --second-wave 30 | --cold $full --past ${PAST:-3600}"
    "peak-restart    | $surge --kill $relays --silent --faults-at 3 --restart-after 10 | --cold --lossy"
    "peak-waves      | $surge --kill $relays --faults-at 3 --restart-after 4 --waves 4 | --cold --lossy"
    "peak-power      | $surge --kill-relays 0,$((relays / 6)) --power-loss --faults-at 4 --restart-after 15 | --cold --lossy"
    "peak-wiped      | $surge --kill-relays 0 --wipe --faults-at 1 --restart-after 1 | --cold --lossy --past ${PAST:-3600} --patience 300"
    "peak-agent      | $surge $lone_sender --kill-agent --faults-at 8 --restart-after 6 | --cold --lossy"
    "crowd-restart   | citywide $crowd --kill $relays --faults-at 3 --restart-after 10 | --cold --duration 46"
    # 43% of the recipients are a third of the live phones.
    "crowd-minute    | citywide $crowd --after 52 --reconnect-percent 43 --offline-for 60 --faults-at 59 | --cold --duration 93"
    "crowd-all       | everyone $crowd --reconnect-percent 100 --offline-for 16 --faults-at 43 | --cold --duration 77"
    "machines-city   | citywide $city --probes-over 48 --kill ${DEAD:-$(((relays + 9) / 10))} --silent --faults-at 3 --restart-after 35 | --cold --full-uplinks"
    "machines-restart | citywide $city --probes-over 48 --kill $relays --silent --faults-at 3 --restart-after 10 | --cold --full-uplinks"
    "machines-return | citywide $city --probes-over 70 --kill $relays --faults-at 40 --restart-after 10 | --cold"
    "machines-country | everyone $country --probes-over 48 | --cold --drops"
    "groups          | $groups | $whole"
    "lists           | citywide --probes 100 | --cold $whole"
    "two-groups      | $groups --two-groups-less 3 | $whole"
    "two-groups-cold | $groups --two-groups-less 3 | --cold $whole"
    "languages       | $groups --translated-percent 30 --probes-over 90 | $whole"
    "languages-cold  | $groups --translated-percent 30 --probes-over 90 | --cold $whole"
    "one             | $one | $whole"
    "one-cold        | $one | --cold $whole"
    "merged          | citywide --merge --probes 100 --probes-over 120 | --cold $whole"
    "spread          | $groups --over 120 --probes-over 120 | $whole"
    "long-texts      | $groups --text-bytes 60-3000 --probe-bytes 280 | $whole"
    "incompressible  | $groups --texts incompressible | $whole"
    "personal        | personal --probes 100 | --cold $whole"
    "trickle         | trickle --probes 100 --probes-over 120 | --cold $whole"
    "churn-0.1       | $groups --churn-percent 0.1 | $whole"
    "churn-1         | $groups --churn-percent 1 | $whole"
    "restarted       | $groups | --restart-agents $whole"
    "away            | $groups --away-percent 33 | $whole"
    "second-wave     | $groups --second-wave 60 --probes-over 120 | $whole"
    "correction      | $groups --correction 10 | $whole"
    "lone-at-start   | $groups --probes-over 2 | $whole"
    "outage          | silence --probes 100 --probes-over 1 --after 1 --faults-at 0 --kill $relays --restart-after 121 | --cold $whole"
    "silence         | silence --probes 300 | --cold $whole"
    "silent-groups   | citywide --groups --probes 300 $silent | $whole"
    "five-dead       | citywide --probes 300 --kill 5 | --cold $whole"
    "600-organizers  | citywide --organizers 600 --probes 100 | --cold $whole"
    "lossy           | citywide --probes 300 | --cold --lossy $whole"
    "lossy-groups    | $groups | --lossy $whole"
    "lossy-silence   | silence --probes 300 | --cold --lossy $whole"
    "lossy-five-dead | citywide --probes 300 --kill 5 | --cold --lossy $whole"
    "full            | citywide --probes 300 | --cold $full $whole"
    "full-groups     | $groups | $full $whole"
    "full-silent     | citywide --probes 300 $silent | --cold $full $whole"
    "full-silent-groups | $groups $silent | $full $whole"
    "full-return     | citywide --probes 300 $returning | --cold $full $whole"
    "full-uneven     | citywide --probes 300 | --cold $full --uneven-uplinks $whole"
    "full-budget     | citywide --probes 300 $silent | --cold $full --epsilon 1 $whole"
    "fit-400         | $groups | --fit-mbit 400 $whole"
    "fit-400-lists   | citywide --probes 100 | --cold --fit-mbit 400 $whole"
    "light           | $groups | --reads light"
    "light-lists     | citywide --probes 100 | --cold --reads light"
    "light-five-dead | $groups --kill 5 | --reads light"
    "light-silent    | citywide --probes 300 $silent | --cold --reads light"
    "light-silent-groups | $groups $silent | --reads light"
    "doze            | $groups | --reads light-doze"
    "doze-lists      | citywide --probes 100 | --cold --reads light-doze"
    "budget          | $groups | --epsilon 1 $whole"
    "budget-lists    | citywide --probes 100 | --cold --epsilon 1 $whole"
    "budget-quiet    | day --over 600 --notifications 700 --probes 60 --probes-over 600 | --cold --epsilon 1 $whole"
)

lantern=$1 names=()
shift
while [[ $# -gt 0 && $1 != -- ]]; do
    names+=("$1")
    shift
done
[[ $# -eq 0 ]] || shift
if [[ ${#names[@]} -eq 0 ]]; then
    printf '%s\n' "${rows[@]}"
    exit
fi

[[ -z ${HOSTS:-} ]] || : "${KEEP:?HOSTS needs a folder}"
folder=${KEEP:-$(mktemp -d)}
[[ -n ${KEEP:-} ]] || trap 'rm -rf "$folder"' EXIT

status=0 figures=()
for name in "${names[@]}"; do
    row=$(printf '%s\n' "${rows[@]}" | awk -v name="$name" '$1 == name')
    IFS='|' read -r _ load options <<<"${row:?there is no row $name}"
    read -ra load <<<"$load"
    read -ra options <<<"$options"
    members=2000000 relays=$(sliced_relays 48)
    [[ $name != *country* ]] || members=5000000 relays=$(sliced_relays 120)
    "$lantern" workload "${load[@]}" --members $((members * buckets / all_buckets)) --relays "$relays" \
        --out "$folder/$name" >/dev/null
    # These keep enough live phones beside their lone alerts.
    [[ $name == city-* || $name == country-* || $name == peak* || $name == passed-on* ]] && phones=4000 || phones=$((2000 / slice))
    echo "== $name"
    options+=("$@" --relays "$relays" --buckets "$buckets" --peak $((600000 / slice))
        --phones "${PHONES:-$phones}" --bystanders $((50000 / slice)))
    if [[ -n ${HOSTS:-} ]]; then
        "$lantern" replay prepare "$folder/$name" --stage "$folder/$name/stage" --hosts "$HOSTS" "${options[@]}"
        figures+=("$name: prepared")
        continue
    fi
    "$lantern" replay "$folder/$name" --out "$folder/$name/result" "${options[@]}" |
        tee "$folder/$name/printed" || status=1
    figures+=("$name: $(tail -n 1 "$folder/$name/printed" | grep . || echo failed)")
done
printf '%s\n' "== figures" "${figures[@]}"
exit $status
