#!/usr/bin/env bash
# Builds the library and its Python bindings, and tests them against `lantern demo`.
set -euo pipefail
cd "$(dirname "$0")/../.."
built="${CARGO_TARGET_DIR:-$PWD/target}/debug"
bindings="$built/bindings"

# With the whole workspace, dependencies have the features that `.ci/run` tested them with.
cargo build --locked --workspace --features slow,lantern-ffi/bindgen \
    --lib --bins --example bindgen
"$built/examples/bindgen" generate --language python --no-format --out-dir "$bindings" \
    "$built/liblantern_ffi.so"
cp "$built/liblantern_ffi.so" "$bindings"
LANTERN="$built/lantern" PYTHONPATH="$bindings" python3 -B crates/ffi/python/test_phone.py
