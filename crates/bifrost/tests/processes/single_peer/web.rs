//! The static files, the login and the watchlist, without a browser.

use super::*;

#[test]
fn pages_need_no_token_but_refuse_foreign_sites() {
    let peer = TestPeer::start_founder();
    for path in ["/", "/assets/app.js", "/assets/layout.css"] {
        let reply = peer.send_with_headers("GET", path, &[], b"");
        assert_eq!(reply.status, 200, "{path}");
        let policy = reply.headers["content-security-policy"].to_str().unwrap();
        assert!(policy.starts_with("default-src 'none'"), "{policy}");
        (peer.send_with_headers("GET", path, &[("Host", "example.org")], b""))
            .assert_problem(403, "Host");
    }
    for path in ["/assets/missing.js", "/assets/..%2Feslint.config.js"] {
        (peer.send_with_headers("GET", path, &[], b"")).assert_problem(404, "no asset");
    }
}

#[test]
fn login_code_works_once_and_only_at_its_own_peer() {
    let (peer, other_peer) = (TestPeer::start_founder(), TestPeer::start_founder());
    (peer.send_with_headers("POST", "/v1/login-codes", &[], b"")).assert_problem(401, "token");
    let link = peer.run_json(&["open"]);
    let prefix = format!("{}/#/login/", peer.url);
    let body = json!({ "code": get_text(&link["url"]).strip_prefix(&prefix).unwrap() }).to_string();
    let log_in = |peer: &TestPeer, headers: &[(&str, &str)]| {
        peer.send_with_headers("POST", "/v1/login", headers, body.as_bytes())
    };
    log_in(&other_peer, &[]).assert_problem(401, "login code");
    log_in(&peer, &[("Origin", &other_peer.url)]).assert_problem(403, "Origin");
    assert_eq!(log_in(&peer, &[]).parse_json()["token"], peer.token);
    log_in(&peer, &[]).assert_problem(401, "login code");
}

#[test]
fn open_passes_a_private_file_to_the_browser() {
    use std::os::unix::fs::PermissionsExt;

    let peer = TestPeer::start_founder();
    let output = peer.run_command(&["open", "--browser", "true"]);
    assert!(
        output.status.success() && output.stderr.is_empty(),
        "{output:?}"
    );
    let text = String::from_utf8(output.stdout).unwrap();
    let path = peer.get_path("data/open.html");
    let page = std::fs::read_to_string(&path).unwrap();
    assert!(page.contains(text.lines().last().unwrap()), "{page}");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn watchlist_marks_changes_and_survives_a_restart() {
    let mut peer = TestPeer::start_founder();
    let watch_path = format!("/v1/watchlist/{VIDEO_ID}");
    let get_entries = |peer: &TestPeer| peer.get_json("/v1/watchlist")["entries"].clone();
    peer.send_json("PUT", VIDEO_PATH, json!({ "title": "a" }));
    peer.send("PUT", &watch_path, b"");
    assert_eq!(get_entries(&peer)[0]["changed"], false);
    peer.send_json("PUT", VIDEO_PATH, json!({ "title": "b" }));
    peer.stop();
    peer.start();
    let entry = &get_entries(&peer)[0];
    assert_eq!(entry["changed"], true);
    assert_eq!(entry["winner"]["title"], "b");
    peer.send("PUT", &watch_path, b"");
    assert_eq!(get_entries(&peer)[0]["changed"], false);
    peer.send("DELETE", &watch_path, b"");
    assert_eq!(get_entries(&peer), json!([]));
}
