//! Real `ENOSPC`, on a small tmpfs in a private mount namespace. Skipped where there is none.

use std::process::{Command, Output};

use tempfile::TempDir;

use crate::skip::{check_programs, report_skip};

const MOUNT_SCRIPT: &str = "mount -t tmpfs -o size=4m none disk";

/// Imports the samples, then restarts on a full disk after SIGKILL and after SIGTERM.
const RESTART_SCRIPT: &str = r#"
trap 'kill -KILL $(jobs -p) 2>/dev/null || true' EXIT
start_peer() {
    "$BIFROST" run --listen 127.0.0.1:0 &
    peer_pid=$!
    until "$BIFROST" status >/dev/null 2>&1; do kill -0 $peer_pid; sleep 0.1; done
}
"$BIFROST" init --name Test
start_peer
"$BIFROST" import "$SAMPLES"
"$BIFROST" export >expected.jsonl
test -s expected.jsonl
for signal in KILL TERM; do
    kill -$signal $peer_pid
    wait $peer_pid || true
    cat /dev/zero >>disk/padding || true
    test "$(stat -f -c %a disk)" = 0
    start_peer
    test "$(stat -c %a "$BIFROST_DATA_DIR/api.json")" = 600
    "$BIFROST" export | cmp - expected.jsonl
done
"#;

fn run_in_namespace(script: &str) -> Output {
    let directory = TempDir::new().unwrap();
    std::fs::create_dir(directory.path().join("disk")).unwrap();
    let samples_path = concat!(env!("CARGO_MANIFEST_DIR"), "/samples/descriptions.jsonl");
    Command::new("timeout")
        .args(["120", "unshare", "--user", "--map-root-user", "--mount"])
        .args(["bash", "-euo", "pipefail", "-c", script])
        .env("BIFROST", env!("CARGO_BIN_EXE_bifrost"))
        .env("BIFROST_DATA_DIR", "disk/data")
        .env("SAMPLES", samples_path)
        .current_dir(directory.path())
        .output()
        .unwrap()
}

/// Returns whether [`MOUNT_SCRIPT`] works here, and otherwise reports a skip.
fn can_mount_tmpfs() -> bool {
    if !check_programs(&["unshare", "mount"]) {
        return false;
    }
    let is_mounted = run_in_namespace(MOUNT_SCRIPT).status.success();
    if !is_mounted {
        report_skip("the kernel refuses a tmpfs in a user namespace");
    }
    is_mounted
}

#[test]
fn peer_restarts_and_serves_reads_on_a_full_disk() {
    if !can_mount_tmpfs() {
        return;
    }
    let output = run_in_namespace(&format!("{MOUNT_SCRIPT}{RESTART_SCRIPT}"));
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{}: {log}", output.status);
}

#[test]
fn hybrid_torrent_file_is_looked_up_on_a_full_disk() {
    const SCRIPT: &str = r#"
trap 'kill -KILL $(jobs -p) 2>/dev/null || true' EXIT
info='d9:file treed1:xd0:d6:lengthi0eeee6:lengthi0e12:meta versioni2e4:name1:x12:piece lengthi16384e6:pieces0:e'
printf %s "d4:info${info}e" >film.torrent
"$BIFROST" init --name Test
"$BIFROST" run --listen 127.0.0.1:0 &
until "$BIFROST" status >/dev/null 2>&1; do sleep 0.1; done
import_row() { echo "{\"video_id\": \"$1\", \"title\": \"Tide\", \"synopsis\": \"$(head -c 9000 /dev/urandom | base64 -w0)\"}" | "$BIFROST" import -; }
import_row "$(printf %s "$info" | sha1sum | cut -c -40)"
cat /dev/zero >>disk/padding || true
for number in $(seq 1000); do import_row "$(printf %040d "$number")" || break; done
"$BIFROST" show film.torrent | grep Tide
"#;
    if !can_mount_tmpfs() {
        return;
    }
    let output = run_in_namespace(&format!("{MOUNT_SCRIPT}{SCRIPT}"));
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
}
