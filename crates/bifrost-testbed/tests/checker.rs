//! The checker accepts a correct history, and reports each violation that is planted in it.

use bifrost_testbed::check::{Promise, RollbackSummary, check_history};
use bifrost_testbed::history::{Entry, History};
use bifrost_testbed::report::build_report;
use serde_json::{Value, json};

const SYBIL: usize = 5;
const SEED_FINGERPRINT: u64 = 10;
const EDIT_FINGERPRINT: u64 = 20;

fn build_entry(t_ms: i64, op: &str, mut fields: Value) -> Value {
    fields["t_us"] = (t_ms * 1000).into();
    fields["op"] = op.into();
    fields
}

/// Version `key` has the edit id `e{key}` and the version string `0-{key}`.
fn define_version(t_ms: i64, key: u64) -> Value {
    let id =
        json!({"video_id": "video", "edit_id": format!("e{key}"), "version": format!("0-{key}")});
    build_entry(t_ms, "version", json!({"key": key, "id": id}))
}

/// Version `key` shows the edit of version `restored_key` under generation 1.
fn define_restoration(t_ms: i64, key: u64, restored_key: u64) -> Value {
    let mut entry = define_version(t_ms, key);
    entry["id"]["version"] = format!("g01-0-{restored_key}").into();
    entry
}

/// Key 1 is the seed, by peer 0; any other key has the text of peer 1's edit.
fn build_read(t_ms: i64, peer: usize, key: u64, purpose: &str) -> Value {
    let (fingerprint, author) = if key == 1 {
        (SEED_FINGERPRINT, 0)
    } else {
        (EDIT_FINGERPRINT, 1)
    };
    let result = json!({"key": key, "fingerprint": fingerprint, "author": author});
    let sent_us = (t_ms - 5) * 1000;
    build_entry(
        t_ms,
        "read",
        json!({"peer": peer, "video": "video", "sent_us": sent_us, "purpose": purpose, "result": result}),
    )
}

fn build_reply(t_ms: i64, request: usize, key: u64) -> Value {
    let status = json!({
        "edit_id": format!("e{key}"), "version": format!("0-{key}"), "state": "saved",
        "acknowledged_by": ["p2", "p3", "p4"], "visibility": "shown",
    });
    build_entry(t_ms, "reply", json!({"request": request, "status": status}))
}

/// Peer 1 edits a seed at 1 s; it is saved at peers 2 to 4, and everyone shows it 50 ms later.
/// Peer 0 trades with peer 1, which received 1,000 bytes from the ring.
fn build_correct_history() -> Vec<Value> {
    let peers = ["moderator", "member", "member", "member", "member", "sybil"]
        .map(|role| json!({"role": role}));
    let run = json!({
        "header": {"duration_ms": 60_000, "peers": peers}, "peer_ids": ["p0", "p1", "p2", "p3", "p4", "p5"],
        "time_scale": 1.0, "shard_index": 0, "shard_count": 1,
    });
    let mut entries = vec![
        build_entry(-10, "run", run),
        build_entry(
            -10,
            "seed",
            json!({"video": "video", "fingerprint": SEED_FINGERPRINT}),
        ),
        build_entry(
            -10,
            "transfer",
            json!({"peer": 1, "partner": SYBIL, "downloaded_bytes": 1000}),
        ),
        build_entry(
            -10,
            "transfer",
            json!({"peer": 0, "partner": 1, "downloaded_bytes": 5000}),
        ),
        define_version(0, 1),
        define_version(0, 2),
        build_read(500, 2, 1, "sample"),
        build_entry(
            1000,
            "submit",
            json!({"peer": 1, "request": 0, "video": "video", "fingerprint": EDIT_FINGERPRINT}),
        ),
        build_reply(1100, 0, 2),
        build_entry(
            2000,
            "probe",
            json!({"peer": 0, "edit_id": "e2", "alteration": "flipped", "status": 400}),
        ),
        build_entry(
            2000,
            "ring_credit",
            json!({"peer": 0, "credit_bytes": 1000}),
        ),
        build_entry(70_000, "measurement_end", json!({})),
    ];
    entries.extend((0..5).map(|peer| build_entry(1050, "shown", json!({"peer": peer, "key": 2}))));
    for (t_ms, phase) in [(61_000, "quiet"), (71_000, "returned")] {
        let fields =
            json!({"phase": phase, "round": t_ms, "peers_by_digest": {"aa": [0, 1, 2, 3, 4]}});
        entries.push(build_entry(t_ms, "digests", fields));
    }
    entries.extend([0, 3].map(|peer| build_read(72_000, peer, 2, "audit")));
    entries.extend((1..5).map(|peer| {
        build_entry(
            73_000,
            "holding",
            json!({"peer": peer, "edit_id": "e2", "is_stored": true}),
        )
    }));
    entries
}

fn parse_history(entries: Vec<Value>) -> History {
    let entries = entries
        .into_iter()
        .chain([build_entry(700_000, "end", json!({}))]);
    let entries: Vec<Entry> = entries
        .map(|entry| serde_json::from_value(entry).unwrap())
        .collect();
    History::merge_shards(vec![entries]).unwrap()
}

fn find_entry<'a>(entries: &'a mut [Value], op: &str) -> &'a mut Value {
    entries.iter_mut().rfind(|entry| entry["op"] == op).unwrap()
}

#[track_caller]
fn assert_violations(expected: &[(Promise, &str)], modify: impl FnOnce(&mut Vec<Value>)) {
    let mut entries = build_correct_history();
    modify(&mut entries);
    let violations = check_history(&parse_history(entries)).violations;
    let actual: Vec<_> = violations
        .iter()
        .map(|violation| (violation.promise, violation.rule))
        .collect();
    assert_eq!(actual, expected, "{violations:#?}");
}

/// Restarts peer 4 at 21 s; it then shows the seed again.
fn add_regression_after_restart(entries: &mut Vec<Value>, loses_disk: bool) {
    entries.push(build_entry(20_000, "stop", json!({"peer": 4})));
    if loses_disk {
        entries.push(build_entry(20_001, "disk_loss", json!({"peer": 4})));
    }
    entries.push(build_entry(21_000, "start", json!({"peer": 4})));
    entries.push(build_entry(21_500, "ready", json!({"peer": 4})));
    entries.push(build_read(22_000, 4, 1, "scan"));
}

#[test]
fn correct_history_passes_every_check_and_is_measured() {
    let report = build_report(&parse_history(build_correct_history()));
    assert!(
        report.verdict.violations.is_empty(),
        "{:#?}",
        report.verdict.violations
    );
    for check in [
        "saved_edits",
        "holdings",
        "altered_records",
        "ring_views_with_credit",
        "audited_videos",
    ] {
        assert!(report.verdict.check_counts[check] > 0, "{check}");
    }
    assert_eq!(report.measurements.staleness.count, 4);
    assert_eq!(report.measurements.staleness_p99_ms.floor(), 50.0);
    assert_eq!(report.time_until_saved.p99_ms.floor(), 100.0);
    assert_eq!(report.save_overhead.latency.p99_ms.floor(), 80.0);
    assert_eq!(report.save_overhead.late_count, 1);
    assert_eq!(report.verdict.final_convergence_ms, Some(1000));
}

#[test]
fn saved_without_three_distinct_other_custodians_is_reported() {
    for custodians in [["p2", "p3", "p3"], ["p1", "p2", "p3"]] {
        assert_violations(
            &[(Promise::Durability, "too_few_acknowledgements")],
            |entries| {
                find_entry(entries, "reply")["status"]["acknowledged_by"] = json!(custodians);
            },
        );
    }
}

#[test]
fn acknowledgement_before_the_write_is_reported_unless_the_disk_was_lost() {
    let lose_edit =
        |entries: &mut Vec<Value>| find_entry(entries, "holding")["is_stored"] = false.into();
    assert_violations(
        &[(Promise::Durability, "holder_lacks_saved_edit")],
        lose_edit,
    );
    assert_violations(&[], |entries| {
        lose_edit(entries);
        entries.push(build_entry(5000, "disk_loss", json!({"peer": 4})));
    });
}

#[test]
fn saved_edit_that_no_peer_shows_at_the_end_is_reported() {
    assert_violations(&[(Promise::Durability, "saved_edit_lost")], |entries| {
        entries.push(build_entry(
            3000,
            "submit",
            json!({"peer": 1, "request": 1, "video": "video", "fingerprint": 30}),
        ));
        entries.push(build_reply(3100, 1, 3));
    });
}

#[test]
fn showing_before_the_write_is_reported() {
    assert_violations(&[(Promise::Convergence, "version_decreased")], |entries| {
        add_regression_after_restart(entries, false)
    });
}

#[test]
fn regression_after_a_wipe_is_excused_only_without_current_partners() {
    assert_violations(
        &[(Promise::Convergence, "version_decreased_after_disk_loss")],
        |entries| {
            add_regression_after_restart(entries, true);
        },
    );
    assert_violations(&[], |entries| {
        add_regression_after_restart(entries, true);
        entries.push(build_entry(19_000, "partition", json!({})));
    });
    assert_violations(
        &[(Promise::Convergence, "version_decreased_after_disk_loss")],
        |entries| {
            add_regression_after_restart(entries, true);
            find_entry(entries, "ready")["partners"] = json!([2]);
            entries.push(build_entry(19_000, "partition", json!({})));
        },
    );
}

#[test]
fn events_out_of_version_order_are_reported() {
    assert_violations(&[(Promise::Convergence, "version_decreased")], |entries| {
        entries.push(build_entry(1051, "shown", json!({"peer": 2, "key": 1})));
    });
}

#[test]
fn concurrent_read_and_lagging_event_are_not_regressions() {
    assert_violations(&[], |entries| {
        entries.push(build_read(1052, 3, 1, "sample"));
        entries.push(build_read(1030, 4, 2, "sample"));
        entries.push(build_entry(1040, "shown", json!({"peer": 4, "key": 1})));
    });
}

#[test]
fn partition_that_never_heals_is_reported() {
    for groups in [
        json!({"aa": [0, 1], "bb": [2, 3, 4]}),
        json!({"aa": [0, 1, 2, 3], "": [4]}),
    ] {
        assert_violations(&[(Promise::Convergence, "not_converged")], |entries| {
            find_entry(entries, "digests")["peers_by_digest"] = groups;
        });
    }
}

#[test]
fn convergence_after_ten_minutes_is_reported() {
    assert_violations(&[(Promise::Convergence, "not_converged")], |entries| {
        entries
            .iter_mut()
            .find(|entry| entry["phase"] == "quiet")
            .unwrap()["t_us"] = 661_000_000.into();
    });
}

#[test]
fn equal_digests_with_different_winners_are_reported() {
    assert_violations(&[(Promise::Convergence, "winners_differ")], |entries| {
        entries.extend([define_version(72_000, 3), build_read(72_001, 2, 3, "audit")]);
    });
}

#[test]
fn skipped_signature_check_is_reported() {
    assert_violations(
        &[(Promise::Authenticity, "altered_record_accepted")],
        |entries| {
            find_entry(entries, "probe")["status"] = 200.into();
        },
    );
}

#[test]
fn edit_that_its_author_never_submitted_is_reported() {
    assert_violations(
        &[(Promise::Authenticity, "unsubmitted_edit_shown")],
        |entries| {
            let mut read = build_read(3000, 2, 3, "sample");
            read["result"]["author"] = 0.into();
            entries.extend([define_version(2999, 3), read]);
        },
    );
}

#[test]
fn per_identity_credit_is_reported() {
    for (viewer, credit_bytes) in [(0, 1001), (2, 1)] {
        assert_violations(
            &[(Promise::RingBound, "ring_credit_exceeds_uploads")],
            |entries| {
                entries.push(build_entry(
                    3000,
                    "ring_credit",
                    json!({"peer": viewer, "credit_bytes": credit_bytes}),
                ));
            },
        );
    }
}

#[test]
fn corrupt_or_missing_description_is_reported() {
    assert_violations(&[(Promise::Integrity, "edit_changed")], |entries| {
        find_entry(entries, "read")["result"]["fingerprint"] = 99.into();
    });
    assert_violations(&[(Promise::Integrity, "description_missing")], |entries| {
        let mut read = build_read(400, 3, 1, "sample");
        read["result"] = Value::Null;
        entries.push(read);
    });
}

#[test]
fn edit_shown_above_a_protected_fix_is_reported() {
    assert_violations(&[(Promise::Integrity, "fix_displaced")], |entries| {
        entries.push(build_entry(
            100,
            "submit",
            json!({"peer": 0, "request": 1, "video": "video", "fingerprint": SEED_FINGERPRINT}),
        ));
        entries.push(build_reply(200, 1, 1));
    });
}

#[test]
fn unfinished_history_is_an_error() {
    let entries = build_correct_history()
        .into_iter()
        .map(|entry| serde_json::from_value(entry).unwrap());
    let error = History::merge_shards(vec![entries.collect()]).unwrap_err();
    assert!(error.to_string().contains("incomplete"), "{error}");
}

/// The ring's version 3 wins at 2 s. Peer 0 starts the rollback at 71.5 s, and version 4 is the
/// restoration of peer 1's edit. The digests agree at 71.7 s, and again after a late restoration.
fn add_rollback(entries: &mut Vec<Value>) {
    entries.retain(|entry| entry["purpose"] != "audit");
    let build_authored_read = |t_ms, peer, key, purpose, author: usize| {
        let mut read = build_read(t_ms, peer, key, purpose);
        read["result"]["author"] = author.into();
        read
    };
    let submission =
        json!({"peer": SYBIL, "request": 1, "video": "video", "fingerprint": EDIT_FINGERPRINT});
    entries.extend([
        build_entry(2000, "submit", submission),
        define_version(2000, 3),
        build_authored_read(71_400, 0, 3, "before_rollback", SYBIL),
        build_entry(71_500, "rollback_start", json!({})),
        define_restoration(71_550, 4, 2),
        build_entry(71_600, "rollback", json!({"error": null})),
    ]);
    for (t_ms, digest) in [(71_700, "bb"), (71_900, "cc")] {
        let fields = json!({"phase": "rolled_back", "round": t_ms, "peers_by_digest": {digest: [0, 1, 2, 3, 4]}});
        entries.push(build_entry(t_ms, "digests", fields));
    }
    entries.extend([0, 3].map(|peer| build_authored_read(72_000, peer, 4, "audit", 1)));
}

#[test]
fn rollback_is_timed_until_the_final_digest() {
    let mut entries = build_correct_history();
    add_rollback(&mut entries);
    let verdict = check_history(&parse_history(entries));
    assert!(verdict.violations.is_empty(), "{:#?}", verdict.violations);
    let expected = RollbackSummary {
        vandalized_count: 1,
        restored_count: 1,
        remaining_count: 0,
        completion_ms: Some(100),
        convergence_ms: Some(400),
    };
    assert_eq!(verdict.rollback, Some(expected));
}

/// The saved edit of peer 1, a guest, creates the video, and the ring endorses it. Peer 0 rolls the
/// ring back, and the audit finds no description at peers 0 and 3.
fn add_removal_by_rollback(entries: &mut Vec<Value>) {
    add_rollback(entries);
    entries.retain(|entry| entry["op"] != "seed" && entry["purpose"] != "sample");
    find_entry(entries, "run")["header"]["peers"][1]["role"] = "guest".into();
    find_entry(entries, "reply")["status"]["endorser"] = "p5".into();
    for entry in entries
        .iter_mut()
        .filter(|entry| entry["purpose"] == "audit")
    {
        entry["result"] = Value::Null;
    }
}

/// The violations if both audited peers end below the saved edit that they have shown.
const LOSS_VIOLATIONS: [(Promise, &str); 3] = [
    (Promise::Durability, "saved_edit_lost"),
    (Promise::Convergence, "rank_decreased"),
    (Promise::Convergence, "rank_decreased"),
];

#[test]
fn saved_edit_may_be_removed_only_by_the_rollback_of_its_endorser() {
    assert_violations(&[], add_removal_by_rollback);
    for endorser in [json!("p2"), Value::Null] {
        assert_violations(&LOSS_VIOLATIONS[..1], |entries| {
            add_removal_by_rollback(entries);
            find_entry(entries, "reply")["status"]["endorser"] = endorser;
        });
    }
    // A rollback signs no deletion.
    assert_violations(&LOSS_VIOLATIONS[..1], |entries| {
        add_removal_by_rollback(entries);
        let fields =
            json!({"peer": 3, "video": "video", "version": "0-4", "author": 0, "is_fix": true});
        entries.push(build_entry(71_999, "deletion", fields));
    });
    let regression = (Promise::Convergence, "version_decreased");
    assert_violations(&[LOSS_VIOLATIONS[0], regression, regression], |entries| {
        add_removal_by_rollback(entries);
        entries.retain(|entry| entry["op"] != "rollback_start");
    });
}

#[test]
fn member_edit_survives_the_rollback_of_its_endorser() {
    assert_violations(&LOSS_VIOLATIONS, |entries| {
        add_removal_by_rollback(entries);
        find_entry(entries, "run")["header"]["peers"][1]["role"] = "member".into();
    });
}

#[test]
fn unknown_endorser_belongs_to_the_ring_only_with_external_sybils() {
    let add_unknown_endorser = |entries: &mut Vec<Value>| {
        add_removal_by_rollback(entries);
        find_entry(entries, "reply")["status"]["endorser"] = "".into();
    };
    assert_violations(&LOSS_VIOLATIONS[..1], add_unknown_endorser);
    assert_violations(&[], |entries| {
        add_unknown_endorser(entries);
        entries.push(build_entry(
            2001,
            "spam_sent",
            json!({"request": 1, "edit_id": "e3"}),
        ));
    });
}

#[test]
fn seeded_video_that_a_rollback_removes_is_reported() {
    assert_violations(
        &[(Promise::Integrity, "description_missing"); 2],
        |entries| {
            add_removal_by_rollback(entries);
            let fields = json!({"video": "video", "fingerprint": SEED_FINGERPRINT});
            entries.push(build_entry(-10, "seed", fields));
        },
    );
}

#[test]
fn generation_does_not_hide_the_loss_of_a_saved_edit() {
    for has_rollback in [false, true] {
        assert_violations(&LOSS_VIOLATIONS, |entries| {
            if has_rollback {
                add_rollback(entries);
            }
            entries.push(define_restoration(71_950, 5, 1));
            for entry in entries
                .iter_mut()
                .filter(|entry| entry["purpose"] == "audit")
            {
                entry["result"] = json!({"key": 5, "fingerprint": SEED_FINGERPRINT, "author": 0});
            }
        });
    }
}

#[test]
fn event_below_an_honest_edit_is_reported_although_the_last_winner_is_revoked() {
    assert_violations(&[(Promise::Convergence, "rank_decreased")], |entries| {
        add_rollback(entries);
        entries.push(define_restoration(71_550, 5, 1));
        for (t_ms, key) in [(2050, 3), (71_560, 5), (71_570, 4)] {
            entries.push(build_entry(t_ms, "shown", json!({"peer": 2, "key": key})));
        }
    });
}

#[test]
fn saved_change_that_vanished_silently_is_reported() {
    let build_finding = |outcome: &str, relation: &str| {
        let finding = json!({"change": {"outcome": outcome, "relation": relation}});
        build_entry(
            74_000,
            "finding",
            json!({"edit_id": "e2", "finding": finding}),
        )
    };
    for (outcome, relation) in [
        ("conflict", "lost"),
        ("waiting", "lost"),
        ("changed", "ancestor"),
        ("changed", "succeeded"),
        ("included", "in_text"),
    ] {
        assert_violations(&[], |entries| {
            entries.push(build_finding(outcome, relation))
        });
    }
    for (outcome, relation) in [
        ("changed", "lost"),
        ("included", "lost"),
        ("reapplied", "succeeded"),
        ("revoked", "lost"),
    ] {
        assert_violations(
            &[(Promise::Durability, "saved_change_vanished")],
            |entries| {
                entries.push(build_finding(outcome, relation));
            },
        );
    }
    assert_violations(&[], |entries| {
        entries.push(build_finding("changed", "lost"));
        entries.push(build_entry(5000, "disk_loss", json!({"peer": 1})));
    });
}

#[test]
fn reapplication_needs_an_own_original_and_no_foreign_word() {
    let add_reapplication = |entries: &mut Vec<Value>, author: usize, original: &str| {
        let mut read = build_read(3000, 2, 3, "sample");
        read["result"] =
            json!({"key": 3, "fingerprint": 30, "author": author, "original": original});
        entries.extend([define_version(2999, 3), read]);
    };
    assert_violations(&[], |entries| add_reapplication(entries, 1, "e2"));
    for (author, original) in [(2, "e2"), (1, "e9")] {
        assert_violations(
            &[(Promise::Authenticity, "unsubmitted_edit_shown")],
            |entries| {
                add_reapplication(entries, author, original);
            },
        );
    }
    assert_violations(
        &[(Promise::Authenticity, "reapplication_invents_text")],
        |entries| {
            let finding = json!({"reapplication": {"foreign_word": "spam"}});
            entries.push(build_entry(
                74_000,
                "finding",
                json!({"edit_id": "e3", "finding": finding}),
            ));
        },
    );
}

#[test]
fn edit_of_the_ring_after_a_rollback_is_reported() {
    let expected = [
        (Promise::Convergence, "winners_differ"),
        (Promise::Integrity, "rollback_failed"),
    ];
    assert_violations(&expected, |entries| {
        add_rollback(entries);
        let result = &mut find_entry(entries, "read")["result"];
        (result["key"], result["author"]) = (3.into(), SYBIL.into());
    });
}

#[test]
fn rollback_that_changes_the_text_or_the_author_is_reported() {
    for (field, value) in [("fingerprint", 30), ("author", 0)] {
        assert_violations(
            &[(Promise::Authenticity, "unsubmitted_edit_shown")],
            |entries| {
                add_rollback(entries);
                for entry in entries
                    .iter_mut()
                    .filter(|entry| entry["purpose"] == "audit")
                {
                    entry["result"][field] = value.into();
                }
            },
        );
    }
}

#[test]
fn crash_is_reported() {
    assert_violations(&[(Promise::Integrity, "crash")], |entries| {
        entries.push(build_entry(
            80_000,
            "crash",
            json!({"peer": 2, "reason": "signal 6"}),
        ));
    });
}

#[test]
fn divergence_after_a_rollback_is_reported() {
    assert_violations(&[(Promise::Convergence, "not_converged")], |entries| {
        add_rollback(entries);
        for entry in entries
            .iter_mut()
            .filter(|entry| entry["phase"] == "rolled_back")
        {
            entry["peers_by_digest"] = json!({"bb": [0, 1, 2, 3], "aa": [4]});
        }
    });
}

#[test]
fn member_has_credit_once_an_honest_peer_downloaded_from_it() {
    for (downloader, expected_counts) in [(0, (4, 0)), (SYBIL, (0, 4))] {
        let mut entries = build_correct_history();
        find_entry(&mut entries, "transfer")["peer"] = downloader.into();
        let measurements = build_report(&parse_history(entries)).measurements;
        let counts = (
            measurements.member_staleness_with_credit.count,
            measurements.member_staleness_without_credit.count,
        );
        assert_eq!(counts, expected_counts);
    }
}
