#!/usr/bin/env bash
# How long the member's app takes to read a night of light pages on 10 Mbit/s. See crates/app/README.md.
# Pages come five times a second, so 7,200 take 24 minutes.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
LANTERN=${LANTERN:-$repository/target/debug/lantern}
export PORT=${PORT:-25000} LANTERN_PASSPHRASE="a passphrase for a bench" CHROMIUM=${CHROMIUM:-$(command -v chromium)}
pages=${PAGES:-7200} alerts=12 organizers=(0 1 2)
cd "$(mktemp -d)"
trap 'jobs -p | xargs -r kill; wait; rm -r "$PWD"' EXIT

browser() { node "$repository/crates/app/browser/night.js" "$@"; }
org() { "$LANTERN" org "${@:2}" --dir "o$1"; }

openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=bench \
    -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE -out chain.pem -keyout key.pem 2>/dev/null
TRUSTED_KEY=$(openssl pkey -in key.pem -pubout -outform der | openssl sha256 -binary | base64)
export TRUSTED_KEY
{
    "$LANTERN" fed init
    addresses=(--app-address "http://127.0.0.1:$((PORT + 30))")
    for i in {0..5}; do
        "$LANTERN" relay init --dir "r$i" --cooperative "Cooperative $i" \
            --mesh-address "127.0.0.1:$((PORT + i))" --public-address "127.0.0.1:$((PORT + 10 + i))"
        addresses+=(--web-address "$i=https://127.0.0.1:$((PORT + 20 + i))")
    done
    for i in "${organizers[@]}"; do org "$i" init --name "Organizer $i" --roster 300; done
    "$LANTERN" fed found --name Night --round-ms 200 --pace-for light --page-seconds 0.2 --retention-days 1 \
        "${addresses[@]}" r?/request.json o?/request.json
    for i in {0..5}; do
        cp -R federation/directories "r$i"
        "$LANTERN" relay found --dir "r$i"
        "$LANTERN" relay run --dir "r$i" --web-certificate chain.pem --web-key key.pem 2>"r$i.log" &
    done
    cp -R "$repository/dist/app" www
    cp -R federation/directories www
    python3 -m http.server -b 127.0.0.1 -d www $((PORT + 30)) 2>/dev/null &
    for i in "${organizers[@]}"; do
        org "$i" join federation/directories
        "$LANTERN" org run --dir "o$i" --listen "127.0.0.1:$((PORT + 40 + i))" 2>"o$i.log" &
        until org "$i" people 2>/dev/null; do sleep 0.2; done
    done
} >setup.log

mapfile -t links < <(for i in "${organizers[@]}"; do org "$i" invite her; done)
browser join evening "${links[@]}" | for i in "${organizers[@]}"; do
    read -r code
    org "$i" accept "$code" </dev/null
done
morning=$((SECONDS + pages / 5))
for ((left = alerts; left > 0; left--)); do
    org $((left % ${#organizers[@]})) send --to her "Alert $left before morning." >/dev/null
    sleep $((morning > SECONDS ? (morning - SECONDS) / left : 0))
done
for run in 1 2 3; do
    cp -R evening "morning$run"
    browser open "morning$run" $alerts
done
