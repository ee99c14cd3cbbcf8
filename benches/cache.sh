#!/usr/bin/env bash
# Real phones poll one relay of the demo through a plain nginx, with its cache off and then on.
#
#     benches/cache.sh LANTERN [PHONES]
#
# Prints the pages that the phones verified, the phones that showed an alert, and the bytes that the
# relay sent. The phones are copies of one member's, so they read one bucket.
set -euo pipefail

lantern=$1
phones=${2:-100}
scratch=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$scratch"' EXIT

TMPDIR=$scratch "$lantern" demo --pace-for whole >"$scratch/demo.log" &
until grep -q "stays up" "$scratch/demo.log"; do kill -0 $!; sleep 1; done
demo=$(echo "$scratch"/lantern-demo-*)

invitation=$("$lantern" org invite --dir "$demo/organizer" cached)
reply=$("$lantern" member join --dir "$scratch/phone" --federation "$demo/directories" "$invitation")
"$lantern" org accept --dir "$demo/organizer" "$reply" >/dev/null
"$lantern" member run --dir "$scratch/phone" --once >/dev/null
read -r relay port < <("$lantern" member status --dir "$scratch/phone" --json | python3 -c '
import json, socket, sys
directory = json.loads(open(sys.argv[1]).readlines()[1])
settings = directory["settings"]
shard = json.load(sys.stdin)["bucket"] * settings["shards"] // settings["buckets"]
relay = directory["relays"][directory["shards"][shard][0]]
print(relay["public_address"], socket.create_server(("127.0.0.1", 0)).getsockname()[1])
' "$demo/directories/1.directory")

for cache in off pages; do
    run=$scratch/$cache
    mkdir "$run"
    cat >"$run/nginx.conf" <<CONF
daemon off; master_process off; pid nginx.pid; error_log stderr;
events { worker_connections $((4 * phones)); }
http {
    client_body_temp_path temp; proxy_temp_path temp;
    fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    log_format bytes '\$bytes_sent \$upstream_bytes_received';
    access_log bytes.log bytes;
    proxy_cache_path pages keys_zone=pages:10m inactive=10m;
    server {
        listen 127.0.0.1:$port;
        location /v1/ {
            proxy_pass https://$relay;
            proxy_ssl_protocols TLSv1.3;
            proxy_http_version 1.1;
            proxy_cache $cache;
            proxy_cache_lock on;
        }
    }
}
CONF
    nginx -p "$run" -c nginx.conf &
    started=($!)
    "$lantern" member run --dir "$scratch/phone" --once >/dev/null
    for phone in $(seq "$phones"); do
        cp -R "$scratch/phone" "$run/$phone"
        "$lantern" member run --dir "$run/$phone" --json --cache "http://127.0.0.1:$port" \
            >"$run/$phone.events" &
        started+=($!)
    done
    sleep 15
    "$lantern" org send --dir "$demo/organizer" --to cached "Cache $cache" >/dev/null
    sleep 15
    kill "${started[@]}"
    wait "${started[@]}" 2>/dev/null || true
    echo "cache $cache: $(cat "$run"/*.events | grep -c '"event":"page"') pages verified," \
        "$(grep -l "Cache $cache" "$run"/*.events | wc -l) of $phones phones showed the alert"
    awk '{ sent += $1; fetched += $2 } END { print "  " sent " bytes to phones, " fetched " from the relay" }' \
        "$run/bytes.log"
done
