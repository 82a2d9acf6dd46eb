//! Two processes that run with one key.

use std::time::{Duration, Instant};

use super::TestPeer;

#[test]
fn status_warns_of_a_second_peer_with_the_same_key() {
    let founder = TestPeer::start_founder();
    let invite = founder.run_json(&["invite"]);
    let mut peers = [TestPeer::create(), TestPeer::create()];
    for peer in &peers {
        peer.run_json(&["join", invite["ticket"].as_str().unwrap()]);
    }
    let [original, copy] = peers
        .each_ref()
        .map(|peer| peer.get_path("data/identity.key"));
    std::fs::copy(original, copy).unwrap();
    peers.iter_mut().for_each(TestPeer::start);
    let has_warning = |peer: &TestPeer| {
        String::from_utf8_lossy(&peer.run_command(&["status"]).stdout).contains("has the same key")
    };
    let deadline = Instant::now() + Duration::from_secs(120);
    while !peers.iter().any(has_warning) {
        assert!(Instant::now() < deadline, "neither peer warns");
        std::thread::sleep(Duration::from_millis(100));
    }
    assert_eq!(
        founder.get_json("/v1/status")["warnings"],
        serde_json::json!([])
    );
}
