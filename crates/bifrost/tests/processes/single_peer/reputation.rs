//! Logging transfers, and reading verdicts.

use super::*;

#[test]
fn logged_transfers_add_up_and_are_explained() {
    let mut peer = TestPeer::start_founder();
    let [uploader, free_rider, stranger] = ["aa", "bb", "cc"].map(|digits| digits.repeat(32));
    peer.run_json(&["log-transfer", &uploader, "--downloaded", "3GB"]);
    let transfers = json!([
        { "partner": uploader, "uploaded_bytes": 2, "downloaded_bytes": 1_000_000_000 },
        { "partner": free_rider, "uploaded_bytes": 5_000_000_000_u64, "downloaded_bytes": 0 },
        { "partner": null, "uploaded_bytes": 7 },
    ]);
    assert_eq!(
        peer.send_json("POST", "/v1/transfers", transfers).status,
        200
    );
    peer.stop();
    peer.start();

    let get_summary = |peer_id: &str| {
        let document = peer.run_json(&["reputation", peer_id]);
        json!(
            ["credit_bytes", "debit_bytes", "maxflow_bytes", "verdict"].map(|name| &document[name])
        )
    };
    assert_eq!(
        get_summary(&uploader),
        json!([2_000_000_000_u64, 1, 4_000_000_000_u64, "unknown"])
    );
    assert_eq!(
        get_summary(&free_rider),
        json!([0, 2_500_000_000_u64, 0, "unknown"])
    );
    assert_eq!(get_summary(&stranger), json!([0, 0, 0, "unknown"]));
    let text = String::from_utf8(peer.run_command(&["reputation", &uploader]).stdout).unwrap();
    assert!(
        text.contains("2.0 GB  you received 4.0 GB from it"),
        "{text}"
    );

    assert!(text.contains("has not found a transfer report"), "{text}");
    for command in ["transfers", "guests"] {
        let table = String::from_utf8(peer.run_command(&[command]).stdout).unwrap();
        assert!(
            table.contains("Verdict\n") && table.contains("unknown\n"),
            "{table}"
        );
    }
    let last_page = peer.run_json(&["transfers", "--offset", "1"]);
    assert_eq!(last_page["partners"][0]["partner"], uploader);
    assert_eq!(last_page["client_totals"]["uploaded_bytes"], 7);
    assert_eq!(peer.get_json("/v1/status")["transfer_pair_count"], 2);
    assert_eq!(
        peer.run_json(&["transfers"])["partners"][0]["partner"],
        free_rider
    );
    let guests = peer.run_json(&["guests"])["guests"].clone();
    assert_eq!(guests.as_array().unwrap().len(), 1);
    assert_eq!(
        json!(
            ["peer_id", "credit_bytes", "first_hand_bytes", "verdict"].map(|name| &guests[0][name])
        ),
        json!([uploader, 2_000_000_000_u64, 4_000_000_000_u64, "unknown"])
    );
}

#[test]
fn invalid_batch_is_refused_whole() {
    let peer = TestPeer::start_founder();
    let own_id = peer.get_json("/v1/status")["peer_id"].clone();
    let valid_transfer = json!({ "partner": "aa".repeat(32), "downloaded_bytes": 1 });
    for (transfer, expected_status, expected_text) in [
        (
            json!({ "partner": own_id, "uploaded_bytes": 1 }),
            400,
            "transfer 1 is this peer itself",
        ),
        (
            json!({ "partner": "bb".repeat(32), "uploaded_bytes": u64::MAX }),
            400,
            "transfer 1 would raise",
        ),
        (
            json!({ "partner": "bb".repeat(32), "uploaded_bytes": -1 }),
            422,
            "uploaded_bytes",
        ),
        (
            json!({ "partner": "bb".repeat(32), "uploaded": 1 }),
            422,
            "unknown field",
        ),
        (json!({ "uploaded_bytes": 1 }), 422, "missing field"),
        (json!({ "partner": "bb" }), 422, "64 hex digits"),
    ] {
        let reply = peer.send_json("POST", "/v1/transfers", json!([valid_transfer, transfer]));
        reply.assert_problem(expected_status, expected_text);
    }
    let reply = peer.send_json(
        "POST",
        "/v1/transfers",
        json!(vec![&valid_transfer; 10_001]),
    );
    reply.assert_problem(413, "the limit is 10000");
    peer.send("GET", "/v1/reputation/bb", b"")
        .assert_problem(400, "64 hex digits");
    assert_eq!(peer.get_json("/v1/transfers")["partner_count"], 0);
}

#[test]
fn reserved_partner_is_not_logged_as_the_client_totals() {
    let peer = TestPeer::start_founder();
    let output = peer.run_command(&["log-transfer", &"f".repeat(64), "--uploaded", "1GB"]);
    let totals = &peer.get_json("/v1/transfers")["client_totals"];
    assert_eq!(totals["uploaded_bytes"], 0);
    assert!(String::from_utf8_lossy(&output.stderr).contains("reserved id"));
}
