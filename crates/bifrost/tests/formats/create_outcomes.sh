#!/bin/bash
# Writes the data directory of a member with a revoked, a waiting, a conflicting and a reapplied edit,
# and its list of these edits. Usage: create_outcomes.sh BIFROST OUTPUT_DIRECTORY.
# Needs jq and IPv6 loopback. Never rewrite a directory: later releases must open them all.
set -euo pipefail
bifrost=$(realpath "$1")
mkdir "$2"
output_directory=$(realpath "$2")
cd "$(mktemp -d)"
trap 'jobs -p | xargs -r kill 2>/dev/null || true; wait; rm -r "$PWD"' EXIT

declare -A process_ids
run_command() { "$bifrost" --data-dir "$1" --json "${@:2}"; }
# Arguments: the peer, the command, the video's number, further options. Two peers save no edit.
run_edit() {
    run_command "$1" "$2" "$(printf %040x "$3")" "${@:4}" --local --timeout 0 >reply.json || jq -e .edit_id reply.json
    sleep 1
}
# The test listens on IPv4, so it cannot send packets to the addresses that the store remembers.
start_peer() {
    "$bifrost" run --data-dir "$1" --listen "[::1]:$2" --port-mapping false &
    process_ids[$1]=$!
    sleep 5
}
stop_peer() { kill "${process_ids[$1]}" && wait "${process_ids[$1]}"; }

run_command owner init --name "Film Club"
start_peer owner 47401
run_command member join "$(run_command owner invite | jq -r .ticket)"
start_peer member 47402
run_edit member edit 1 --title Revoked
run_command owner rollback "$(run_command member status | jq -r .peer_id)" --since all
run_edit owner edit 2 --title Film
run_edit owner fix 2 --title Protected
run_edit member edit 2 --title Waiting
run_edit member edit 3 --title Film
stop_peer owner
run_edit member edit 3 --title Conflicting
run_edit member edit 3 --add-tag reapplied
stop_peer member
start_peer owner 47401
run_edit owner fix 3 --title Winning
run_edit owner unprotect 3
start_peer member 47402
sleep 20

run_command member edits | jq '[.edits[] | {edit_id, title, outcome, reapplied_as}]' >"$output_directory/edits.json"
stop_peer member
# After a clean stop, the 512 KiB `wal` holds only copies.
rm member/store/wal member/.api.json.spare
cp -r member "$output_directory"
