#!/bin/bash
# Writes a store whose index was rebuilt after the loss of a log segment, and its community id.
# Usage: create_rebuilt.sh BIFROST OUTPUT_DIRECTORY. Needs jq and IPv6 loopback.
# Never rewrite a directory: later releases must open them all.
set -euo pipefail
bifrost=$(realpath "$1")
mkdir "$2"
output_directory=$(realpath "$2")
cd "$(mktemp -d)"
trap 'jobs -p | xargs -r kill 2>/dev/null || true; wait; rm -r "$PWD"' EXIT

run_command() { "$bifrost" --data-dir owner --json "$@"; }
# Arguments: the repeated byte of the video's id, further options. A single peer saves no edit.
run_edit() {
    run_command edit "$(printf "$1%.0s" {1..20})" "${@:2}" --local --timeout 0 >reply.json || jq -e .edit_id reply.json
}
start_peer() {
    "$bifrost" run --data-dir owner --listen "[::1]:0" --port-mapping false --history-limit 256KiB &
    process_id=$!
    sleep 5
}
# After a clean stop, the 512 KiB `wal` holds only copies.
stop_peer() { kill "$process_id" && wait "$process_id" && rm owner/store/wal; }

run_command init --name "Film Club"
start_peer
run_command status | jq -j .community_id >"$output_directory/community_id"
run_edit 01 --title Lost
while [ ! -e owner/store/log-00000002 ]; do
    run_edit 02 --title Padding --synopsis "$(head -c 1500 /dev/urandom | base64 -w 0)"
done
run_edit 03 --title Kept
stop_peer
rm owner/store/log-00000001
start_peer
stop_peer
cp -r owner/store "$output_directory"
