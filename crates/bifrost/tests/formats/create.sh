#!/bin/bash
# Writes a data directory, records, a ticket and the expected API replies in the current formats.
# Usage: create.sh BIFROST OUTPUT_DIRECTORY. Needs curl, jq and IPv6 loopback.
# Add a directory when a format changes, and never rewrite one: later releases must open them all.
set -euo pipefail
bifrost=$(realpath "$1")
mkdir "$2"
output_directory=$(realpath "$2")
work_directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -r "$work_directory"' EXIT
cd "$work_directory"

run_command() { "$bifrost" --data-dir "$1" --json "${@:2}"; }
get_path() { curl -fsS -H "Authorization: Bearer $(jq -r .token 0/api.json)" "$(jq -r .url 0/api.json)$1"; }
# The test listens on IPv4, so it cannot send packets to the addresses that the store remembers.
start_peer() { "$bifrost" run --data-dir "$1" --listen '[::1]:0' & }
# Arguments: the record's name, the peer, the command.
save_record() {
    edit_id=$(run_command "${@:2}" | jq -r .edit_id)
    sleep 1
    get_path "/v1/edits/$edit_id/record?local=true" >"$output_directory/$1.record"
    paths+=("/v1/edits/$edit_id?local=true")
}

run_command 0 init --name "Film Club"
start_peer 0
owner_process_id=$!
run_command 0 invite --uses 2 | jq -r .ticket >"$output_directory/member.ticket"
run_command 1 join "$(cat "$output_directory/member.ticket")"
run_command 2 join "$(cat "$output_directory/member.ticket")"
run_command 3 join "$(run_command 0 invite --role guest | jq -r .ticket)"
for peer in 1 2 3; do start_peer $peer; done
sleep 5
for peer in 1 2 3; do peer_ids[peer]=$(run_command $peer status | jq -r .peer_id); done

first_video=0123456789abcdef0123456789abcdef01234567
second_video=$(printf 'ab%.0s' {1..32})
paths=("/v1/videos/$first_video?local=true" "/v1/videos/$first_video/history?local=true")
save_record edit 0 edit $first_video --title "Tide Pools" --tags nature,海 --synopsis "Crabs at dusk."
save_record endorsed-edit 3 edit $first_video --add-tag macro
save_record fix 0 fix $first_video --title "Tide Pools at Midnight"
# With four peers, peer 0 is a custodian of every other peer's edit.
save_record proposal 1 edit $first_video --title "Tide Pools by Night"
save_record second-edit 2 edit "$second_video" --title "Прилив"
save_record deletion 2 delete "$second_video"
run_command 1 log-transfer "${peer_ids[3]}" --downloaded 300MB
run_command 0 log-transfer "${peer_ids[1]}" --downloaded 700MB --uploaded 20MB
run_command 0 role "${peer_ids[2]}" moderator
run_command 0 role "${peer_ids[2]}" member
run_command 0 block "${peer_ids[3]}" -m spam
sleep 5

paths+=(/v1/roles /v1/blocks /v1/invites /v1/transfers "/v1/reputation/${peer_ids[3]}")
for path in "${paths[@]}"; do get_path "$path" | jq --arg path "$path" '{($path): .}'; done >replies
get_path /v1/status | jq '{"/v1/status": {peer_id, role, community_id, video_count, catalog_digest}}' >>replies
# Before version 1.7, jq prints 0.0 as 0.
jq -s add replies | sed -E 's/("score": -?[01])(,?)$/\1.0\2/' >"$output_directory/expected.json"
kill $owner_process_id
wait $owner_process_id
# After a clean stop, the 512 KiB `wal` holds only copies.
rm 0/store/wal 0/.api.json.spare
cp -r 0 "$output_directory/data"
