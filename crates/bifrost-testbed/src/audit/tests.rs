//! The checks report a planted violation of each rule.

use super::checks::check_log;
use super::log::{Entry, Fact, Version};
use super::plan::{AuditOptions, Plan};

const FAKE_PEER: usize = 11;

fn create_version(number: u64) -> Version {
    Version {
        video: "video".into(),
        edit_id: format!("id{number}"),
        version: number.to_string(),
        author: "author".into(),
        ..Version::default()
    }
}

fn create_read(version: Version) -> Fact {
    let is_event = false;
    Fact::Shown { version, is_event }
}

fn create_saved_status(custodians: &[usize]) -> Fact {
    Fact::Status {
        version: create_version(2),
        is_saved: true,
        custodians: custodians.to_vec(),
        visibility: "shown".into(),
    }
}

/// `facts` are pairs of a peer and a fact, which do not overlap in time.
#[track_caller]
fn assert_violations(facts: &[(usize, Fact)], expected_rules: &[&str]) {
    let options = AuditOptions {
        seed: 0,
        peer_count: 12,
        duration_s: 1,
        edits_per_minute: 0,
        spam_per_minute: 0,
    };
    let entries: Vec<_> = (facts.iter().cloned().zip(1..))
        .map(|((peer, fact), t_us)| Entry {
            peer,
            sent_us: t_us,
            received_us: t_us,
            fact,
        })
        .collect();
    let report = check_log(
        &entries,
        &Plan::generate(&options).unwrap(),
        &["target"; 12],
    );
    assert_eq!(
        report.violations.into_keys().collect::<Vec<_>>(),
        expected_rules
    );
}

#[test]
fn lost_edits_are_reported_unless_their_holders_lost_their_disks() {
    assert_violations(
        &[(4, create_saved_status(&[4, 5, 6]))],
        &["too_few_acknowledgements"],
    );
    let saved = (4, create_saved_status(&[5, 6, 7]));
    let missing = (
        5,
        Fact::Holding {
            edit_id: "id2".into(),
            version: None,
        },
    );
    assert_violations(&[saved.clone(), missing.clone()], &["copy_lost"]);
    assert_violations(&[saved.clone(), (5, Fact::DiskLoss), missing], &[]);
    let version = create_version(1);
    assert_violations(
        &[saved, (0, Fact::FinalWinner { version })],
        &["saved_edit_lost"],
    );
}

#[test]
fn older_version_is_reported_unless_the_disk_was_lost_and_no_partner_was_current() {
    let read = |peer, number| (peer, create_read(create_version(number)));
    assert_violations(
        &[read(4, 2), (4, Fact::Start), read(4, 1)],
        &["version_decreased"],
    );
    for (partner, expected_rules) in [
        (5, &["version_decreased_despite_current_partner"][..]),
        (6, &[]),
    ] {
        let ready = Fact::Ready {
            partners: vec![partner],
            neighbors: vec![5, 6],
        };
        let facts = [
            read(4, 2),
            read(5, 2),
            (4, Fact::DiskLoss),
            (4, Fact::Start),
            (4, ready),
            read(4, 1),
        ];
        assert_violations(&facts, expected_rules);
    }
}

#[test]
fn forged_changed_and_displacing_versions_are_reported() {
    let posted = Fact::PostedRecord {
        is_altered: true,
        status: 200,
    };
    assert_violations(&[(4, posted)], &["altered_record_accepted"]);
    let read_title = |hash| {
        (
            4,
            create_read(Version {
                fields: [Some(hash), None, None],
                ..create_version(1)
            }),
        )
    };
    assert_violations(
        &[read_title(1), read_title(2)],
        &["edit_changed", "unsubmitted_text_shown"],
    );
    for (word_hashes, expected_rules) in [
        (vec![1], &[][..]),
        (vec![1, 2], &["unsubmitted_text_shown"]),
    ] {
        let reapplication = Version {
            fields: [Some(2), None, None],
            is_reapplication: true,
            word_hashes,
            ..create_version(1)
        };
        let submission = Fact::Submit {
            video: "video".into(),
            fields: [Some(1), None, None],
            word_hashes: vec![1],
        };
        assert_violations(
            &[(4, submission), (4, create_read(reapplication))],
            expected_rules,
        );
    }
    let fix = Version {
        is_protected: true,
        ..create_version(1)
    };
    let successor = Version {
        version: "2-id1".into(),
        ..create_version(2)
    };
    assert_violations(
        &[(4, create_read(fix)), (4, create_read(successor))],
        &["fix_displaced"],
    );
}

#[test]
fn ring_credit_above_the_uploads_is_reported() {
    let download = |partner| Fact::Transfer {
        partner,
        downloaded_bytes: 100,
    };
    for (credit_bytes, expected_rules) in [(100, &[][..]), (101, &["ring_credit_exceeds_uploads"])]
    {
        let facts = [
            (4, download(6)),
            (6, download(FAKE_PEER)),
            (7, download(FAKE_PEER)),
            (4, Fact::RingCredit { credit_bytes }),
        ];
        assert_violations(&facts, expected_rules);
    }
}

#[test]
fn only_a_targets_edit_gives_way_to_a_lower_rank_or_to_absence() {
    let restoration = Version {
        edit_id: "restoration".into(),
        version: "g1-1-id1".into(),
        ..create_version(1)
    };
    let absence = Version {
        video: "video".into(),
        is_deleted: true,
        ..Version::default()
    };
    for later in [restoration, absence] {
        for (endorser, expected_rules) in [("other", &["version_decreased"][..]), ("target", &[])] {
            let earlier = Version {
                endorser: Some(endorser.into()),
                ..create_version(2)
            };
            assert_violations(
                &[(4, create_read(earlier)), (4, create_read(later.clone()))],
                expected_rules,
            );
        }
    }
}
