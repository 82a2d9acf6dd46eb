//! The client commands.

use std::fs;

use super::*;

const SAMPLE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/samples/descriptions.jsonl");

fn list_counts(report: &Value) -> Value {
    json!(
        [
            "created_count",
            "updated_count",
            "unchanged_count",
            "failed_count"
        ]
        .map(|name| &report[name])
    )
}

#[test]
fn ticket_without_a_public_address_comes_with_a_note() {
    let output = TestPeer::start_founder().run_command(&["invite"]);
    let ticket = String::from_utf8_lossy(&output.stdout);
    assert!(
        ticket.trim().parse::<bifrost_record::Ticket>().is_ok(),
        "{ticket}"
    );
    assert!(String::from_utf8_lossy(&output.stderr).contains("--advertise"));
}

#[test]
fn edit_fix_delete_and_history_work_together() {
    let peer = TestPeer::start_founder();
    let magnet = format!("magnet:?xt=urn:btih:{VIDEO_ID}&dn=name");
    peer.assert_command_fails(&["show", VIDEO_ID], 4, "no description");
    peer.assert_command_fails(&["show", "missing.torrent"], 2, "torrent");
    let first_edit = peer.run_edit(&["edit", &magnet, "--title", "a", "--tags", "x, y"]);
    peer.run_edit(&[
        "fix",
        VIDEO_ID,
        "--add-tag",
        "z",
        "--remove-tag",
        "x",
        "-m",
        "reason",
    ]);
    let winner = peer.run_json(&["show", &magnet]);
    assert_eq!(
        json!([winner["title"], winner["tags"], winner["protected"]]),
        json!(["a", ["y", "z"], true])
    );
    let first_id = get_text(&first_edit["edit_id"]);
    peer.assert_command_fails(
        &["edit", VIDEO_ID, "--title", "b", "--parent", first_id],
        5,
        "no longer",
    );
    peer.run_edit(&["delete", VIDEO_ID]);
    peer.assert_command_fails(&["show", VIDEO_ID], 4, "deleted");
    let versions = &peer.run_json(&["history", VIDEO_ID])["versions"];
    assert_eq!(
        json!([
            versions[0]["deleted"],
            versions[1]["summary"],
            versions[2]["edit_id"]
        ]),
        json!([true, "reason", first_id])
    );
    assert_eq!(peer.run_json(&["status"])["video_count"], 0);
}

#[test]
fn terminal_escapes_stay_text() {
    let peer = TestPeer::start_founder();
    let text = "\u{1b}]0;title\u{7}\u{9b}2J\r";
    peer.run_edit(&[
        "edit",
        VIDEO_ID,
        "--title",
        text,
        "--add-tag",
        text,
        "--synopsis",
        text,
        "-m",
        text,
    ]);
    for command in ["show", "history"] {
        for arguments in [&[command, VIDEO_ID][..], &[command, VIDEO_ID, "--json"]] {
            let output = String::from_utf8(peer.run_command(arguments).stdout).unwrap();
            assert!(output.contains("\\u001b]0;title"), "{output}");
            assert!(
                !output.contains(|c: char| c.is_control() && c != '\n'),
                "{output:?}"
            );
        }
    }
}

#[test]
fn importing_a_file_or_an_export_again_adds_nothing() {
    let peer = TestPeer::start_founder();
    assert_eq!(
        list_counts(&peer.run_json(&["import", SAMPLE_PATH])),
        json!([12, 0, 0, 0])
    );
    peer.run_edit(&[
        "edit",
        VIDEO_ID,
        "--title",
        "=1+1",
        "--add-tag",
        "a,b",
        "--synopsis",
        "@x\r\n",
    ]);
    let digest = peer.get_digest();
    assert_eq!(
        list_counts(&peer.run_json(&["import", SAMPLE_PATH])),
        json!([0, 0, 12, 0])
    );
    for name in ["all.csv", "all.jsonl"] {
        assert!(peer.run_command(&["export", name]).status.success());
        peer.assert_command_fails(&["export", name], 5, "--force");
        assert!(
            peer.run_command(&["export", name, "--force"])
                .status
                .success()
        );
        assert_eq!(
            list_counts(&peer.run_json(&["import", name])),
            json!([0, 0, 13, 0])
        );
    }
    assert!(
        fs::read_to_string(peer.get_path("all.csv"))
            .unwrap()
            .contains("\"'=1+1\"")
    );
    assert_eq!(peer.get_digest(), digest);
}

#[test]
fn import_reports_bad_lines_and_takes_the_others() {
    let peer = TestPeer::start_founder();
    peer.run_edit(&["fix", VIDEO_ID, "--title", "protected"]);
    let mut rows: Vec<_> = (0..2000)
        .map(|number| format!("{number:040x},video {number}"))
        .collect();
    rows[500] = "1.23E+39,mangled by a spreadsheet".to_owned();
    rows[900] = format!("{:040x},{}", 900, "a".repeat(501));
    rows[1300] = format!("{:040x},a second title", 3);
    rows[1700] = format!("{VIDEO_ID},an override");
    fs::write(
        peer.get_path("rows.csv"),
        format!("video_id,title\n{}", rows.join("\n")),
    )
    .unwrap();
    for expected_counts in [json!([1996, 0, 0, 4]), json!([0, 0, 1996, 4])] {
        let output = peer.run_command(&["import", "rows.csv", "--json"]);
        assert_eq!(output.status.code(), Some(2));
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(list_counts(&report), expected_counts);
        let expected_errors = [
            (502, "not a video id"),
            (902, "501"),
            (1302, "line 5"),
            (1702, "protected"),
        ];
        for (index, (line, text)) in expected_errors.into_iter().enumerate() {
            let error = &report["errors"][index];
            assert!(
                error["line"] == line && get_text(&error["message"]).contains(text),
                "{error}"
            );
        }
    }
    assert_eq!(peer.run_json(&["status"])["video_count"], 1997);
    fs::write(
        peer.get_path("blank.csv"),
        format!("video_id,title\n{:040x},", 1),
    )
    .unwrap();
    peer.assert_command_fails(&["import", "blank.csv"], 2, "1 of the rows");
    assert_eq!(
        peer.run_json(&["show", &format!("{:040x}", 1)])["title"],
        "video 1"
    );
}

#[test]
fn key_backup_and_a_ticket_rebuild_a_peer_with_its_role() {
    let founder = TestPeer::start_founder();
    let backup_path = founder.get_path("backup.key");
    let backup_path = backup_path.to_str().unwrap();
    let mut member = TestPeer::create();
    let peer_id =
        member.run_json(&["join", get_text(&founder.run_json(&["invite"])["ticket"])])["peer_id"]
            .clone();
    member.run_json(&["key", "backup", backup_path]);
    founder.assert_command_fails(&["key", "backup", backup_path], 5, "exists");
    founder.assert_command_fails(&["key", "restore", backup_path], 5, "exists");
    member.start();
    wait_until("membership", || {
        member.get_json("/v1/status")["role"] == "member"
    });
    drop(member);

    let mut rebuilt = TestPeer::create();
    rebuilt.assert_command_fails(&["key", "restore", SAMPLE_PATH], 2, "not a valid key file");
    rebuilt.run_json(&["key", "restore", backup_path]);
    let invite = founder.run_json(&["invite", "--role", "guest"]);
    assert_eq!(
        rebuilt.run_json(&["join", get_text(&invite["ticket"])])["peer_id"],
        peer_id
    );
    rebuilt.start();
    wait_until("the restored role", || {
        rebuilt.get_json("/v1/status")["role"] == "member"
    });
}

#[test]
fn config_file_applies_and_options_override_it() {
    let peer = TestPeer::create();
    peer.run_json(&["init", "--name", "Test"]);
    let config =
        "listen = '127.0.0.1:0'\napi = '0.0.0.0:0'\nhistory_limit = '10 MB'\nlog_format = 'json'";
    fs::write(peer.get_path("data/config.toml"), config).unwrap();
    let mut command = peer.build_command(&["run", "--api", "127.0.0.1:0", "--stop-on-stdin-close"]);
    let mut process = command
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut log_records = (BufReader::new(process.stderr.take().unwrap()).lines())
        .map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let record = log_records
        .find(|record| record["message"] == "the peer is running")
        .unwrap();
    let status = peer.run_json(&["status"]);
    assert_eq!(record["peer_id"], status["peer_id"]);
    assert_eq!(status["is_archive"], false);
    assert!(process.wait().unwrap().success());
}

#[test]
fn completions_name_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        let output = TestPeer::create().run_command(&["completions", shell]);
        assert!(
            String::from_utf8(output.stdout)
                .unwrap()
                .contains("remove-tag")
        );
    }
}
