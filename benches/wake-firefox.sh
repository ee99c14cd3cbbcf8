#!/usr/bin/env bash
# Wake-ups in a real Firefox, from the real host, through a push service of its own. See crates/app/README.md.
# It needs firefox-esr, xvfb, dbus and dunst, and keeps to a network namespace that has only loopback.
set -euo pipefail
trial=$(realpath "$(dirname "$0")/../crates/app/browser/wake-firefox.js")
exec unshare --map-root-user --net bash -c 'ip link set lo up && exec xvfb-run -a dbus-run-session node "$0"' "$trial"
