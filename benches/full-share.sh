#!/usr/bin/env bash
# The CPU and memory that serving takes as a relay's phones grow. Needs 20,000 open files.
#
# First each phone gets a 6,000-byte page every 2 s. Then 17,000 phones get pages faster, to make up
# the page rate of a full load (41,667 phones) and of a double one.
set -euo pipefail
cd "$(dirname "$0")/.."

measure() {
    cargo bench -q -p lantern-serve --bench against_nginx -- \
        --only lantern-streamed --runs "${RUNS:-3}" --pages 10 --phones "$1" --rate "$2"
}

for phones in 2500 5000 10000 17000; do
    measure $phones $((phones / 2))
done
measure 17000 20834
measure 17000 41667
