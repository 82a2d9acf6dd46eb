//! Nicknames, labels, id prefixes and `changes` on the command line.

use super::*;

fn run_text(peer: &TestPeer, arguments: &[&str]) -> String {
    let output = peer.run_command(arguments);
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn names_follow_ids_in_text_output_and_survive_a_restart() {
    let mut peer = TestPeer::start_founder();
    let edit = peer.run_edit(&["edit", VIDEO_ID, "--title", "a"]);
    let (key, invite) = (get_text(&edit["author"]), peer.run_json(&["invite"]));
    peer.run_json(&["nickname", " Bianca  R. "]);
    peer.run_json(&["label", &get_text(&invite["invite_id"])[..8], "film club"]);
    peer.assert_command_fails(&["nickname", "a, b"], 2, "contains ','");
    peer.assert_command_fails(&["nickname", &"a".repeat(49)], 2, "limit of 48");
    peer.assert_command_fails(&["label", key, &"a".repeat(101)], 2, "limit is 100");
    peer.stop();
    peer.start();
    for arguments in [
        &["show", VIDEO_ID][..],
        &["history", VIDEO_ID],
        &["changes"],
        &["roles"],
        &["status"],
    ] {
        let text = run_text(&peer, arguments);
        assert!(text.contains(" (~Bianca R., moderator)"), "{text}");
    }
    for command in ["invites", "label"] {
        assert!(run_text(&peer, &[command]).contains(" (film club)"));
    }
    peer.run_json(&["nickname", ""]);
    assert_eq!(
        run_text(&peer, &["nickname"]),
        format!("{key} (moderator)\n")
    );
}

#[test]
fn unique_prefixes_work_and_other_ids_are_refused() {
    let peer = TestPeer::start_founder();
    let edit = peer.run_edit(&["edit", VIDEO_ID, "--title", "a"]);
    let (edit_id, key) = (get_text(&edit["edit_id"]), get_text(&edit["author"]));
    peer.run_edit(&[
        "edit",
        &VIDEO_ID[..5],
        "--title",
        "b",
        "--parent",
        &edit_id[..12],
    ]);
    assert_eq!(
        peer.run_json(&["show", "0123", "--edit", &edit_id[..7].to_uppercase()])["title"],
        "a"
    );
    assert_eq!(peer.run_json(&["role", &key[..8]])["peer_id"], key);

    let other_video = format!("01234{}", "f".repeat(35));
    peer.run_edit(&["edit", &other_video, "--title", "c"]);
    peer.assert_command_fails(&["show", "01234"], 5, &format!("{VIDEO_ID}, {other_video}"));
    assert_eq!(peer.run_json(&["show", "01234f"])["title"], "c");
    peer.assert_command_fails(&["show", "012"], 2, "at least 4 hex digits");
    peer.assert_command_fails(
        &["edit", "abcdef", "--title", "d", "--force"],
        4,
        "knows no video",
    );

    for command in ["block", "rollback", "role", "label", "reputation"] {
        peer.assert_command_fails(&[command, edit_id], 4, &format!("whose author is {key}"));
    }
    let stranger = bifrost_record::Identity::from_seed([1; 32])
        .peer_id()
        .to_string();
    peer.assert_command_fails(&["block", &stranger], 4, "--force");
    assert_eq!(peer.get_json("/v1/blocks")["total_count"], 0);
    peer.run_json(&["block", &stranger, "--force"]);
    assert_eq!(peer.run_json(&["role", &stranger[..8]])["role"], "blocked");
}

#[test]
fn changes_lists_superseded_edits_by_author_and_period_with_diffs() {
    let peer = TestPeer::start_founder();
    let edits = ["Red Boat", "Blue Boat", "Blue Ship"]
        .map(|title| peer.run_edit(&["edit", VIDEO_ID, "--title", title]));
    let list_titles = |arguments: &[&str]| {
        let document = peer.run_json(&[&["changes"], arguments].concat());
        Vec::from_iter(
            document["changes"]
                .as_array()
                .unwrap()
                .iter()
                .map(|change| change["title"].clone()),
        )
    };
    let author = &get_text(&edits[0]["author"])[..8];
    assert_eq!(
        list_titles(&["--author", author, "--since", "1h"]),
        ["Blue Ship", "Blue Boat", "Red Boat"]
    );
    assert!(list_titles(&["--author", &"a".repeat(64), "--force"]).is_empty());
    let time = jiff::Timestamp::from_millisecond(edits[1]["timestamp_ms"].as_i64().unwrap())
        .unwrap()
        .to_string();
    assert_eq!(list_titles(&["--since", &time]), ["Blue Ship", "Blue Boat"]);
    assert_eq!(
        list_titles(&["--until", &time, "--by-arrival"]),
        ["Red Boat"]
    );
    let position = peer.run_json(&["changes", "--limit", "2"])["next_before"].to_string();
    assert_eq!(list_titles(&["--before", &position]), ["Red Boat"]);
    peer.assert_command_fails(
        &["changes", "--since", "1h", "--until", "2h"],
        2,
        "starts after its end",
    );

    let text = run_text(&peer, &["changes", "--diff"]);
    for expected_line in [
        "Blue [-Boat-]{+Ship+}",
        "[-Red-]{+Blue+} Boat",
        "{+Red Boat+}",
    ] {
        assert!(
            text.contains(&format!("title: {expected_line}\n")),
            "{text}"
        );
    }
    assert_eq!(text.matches("superseded").count(), 2, "{text}");
    assert_eq!(
        peer.get_json("/v1/changes?since_ms=1")["changes"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
}

#[test]
fn login_refuses_a_proof_without_the_session_key() {
    let peer = TestPeer::start_founder();
    peer.send_with_headers("GET", "/v1/session-key", &[], b"")
        .assert_problem(401, "token");
    let challenge = peer
        .send_with_headers("GET", "/v1/login", &[], b"")
        .parse_json()["challenge"]
        .take();
    for proof in [json!(""), challenge] {
        let body = json!({ "proof": proof }).to_string();
        peer.send_with_headers("POST", "/v1/login", &[], body.as_bytes())
            .assert_problem(401, "bifrost open");
    }
}
