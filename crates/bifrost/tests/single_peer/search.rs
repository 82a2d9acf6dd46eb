//! `bifrost search` and `GET /v1/search`.

use super::*;

const OTHER_VIDEO_ID: &str = "89abcdef0123456789abcdef0123456789abcdef";

fn list_titles(page: &Value) -> Vec<&str> {
    let results = page["results"].as_array().unwrap();
    results
        .iter()
        .map(|result| get_text(&result["title"]))
        .collect()
}

#[test]
fn search_ranks_pages_and_follows_edits() {
    let peer = TestPeer::start_founder();
    peer.run_edit(&[
        "edit",
        VIDEO_ID,
        "--title",
        "Harbor",
        "--synopsis",
        "Salt & Café 東京タワー",
    ]);
    peer.run_edit(&["edit", OTHER_VIDEO_ID, "--title", "Cafe \u{1b}[2J salt"]);

    let first_page = peer.run_json(&["search", "CAFÉ", "&", "salt", "--limit", "1"]);
    assert_eq!(
        (list_titles(&first_page), &first_page["next_offset"]),
        (vec!["Cafe \u{1b}[2J salt"], &json!(1))
    );
    let second_page = peer.get_json("/v1/search?q=cafe+salt&limit=1&offset=1");
    assert_eq!(
        (list_titles(&second_page), &second_page["next_offset"]),
        (vec!["Harbor"], &Value::Null)
    );
    let text = String::from_utf8(peer.run_command(&["search", "salt"]).stdout).unwrap();
    assert!(
        text.contains(OTHER_VIDEO_ID) && !text.contains('\u{1b}'),
        "{text}"
    );

    let magnet = format!("magnet:?xt=urn:btih:{VIDEO_ID}&dn=name");
    for query in ["東京", &magnet, &VIDEO_ID.to_uppercase()] {
        assert_eq!(list_titles(&peer.run_json(&["search", query])), ["Harbor"]);
    }
    peer.run_edit(&["delete", VIDEO_ID]);
    for query in ["東京", VIDEO_ID] {
        assert_eq!(peer.run_json(&["search", query])["results"], json!([]));
    }
}

#[test]
fn invalid_search_is_refused() {
    let peer = TestPeer::start_founder();
    let long_path = format!("/v1/search?q={}", "z".repeat(501));
    for (path, expected_text) in [
        ("/v1/search", "q"),
        (&long_path, "501 bytes"),
        ("/v1/search?q=a&offset=1000", "1020"),
    ] {
        peer.send("GET", path, b"")
            .assert_problem(400, expected_text);
    }
}
