#!/bin/sh
# Usage: footprint.sh CORPUS
#
# Measures a peer with the full catalog, and prints JSON Lines. TMPDIR needs 10 GB on a disk, because
# tmpfs counts no written bytes.
set -eu
corpus=$(realpath "${1:?usage: footprint.sh CORPUS}")
cd "$(dirname "$0")/.."
cargo bench --profile dist -p bifrost --bench footprint -- --corpus "$corpus"

# Those minutes include no compaction and no cleaning. This commits a day of edits, one at a time, to a
# store whose history is at its limit.
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
run_store_benchmark() {
    cargo run --profile dist -p bifrost-store --example store_benchmark -- --directory "$directory" "$@"
}
run_store_benchmark ingest --corpus "$corpus"
run_store_benchmark edit --warm-up-count 1296000
