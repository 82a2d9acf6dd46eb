//! The checker accepts a correct history, and reports a planted violation of each rule.

use super::history::{Entry, Fact, Version};
use super::{UNKNOWN_PEER, check_history};
use crate::check::{Finding, Relation};

const AUTHOR: usize = 0;
const CUSTODIANS: [usize; 3] = [1, 2, 3];

fn build_version(number: u64) -> Version {
    Version {
        video: "video".into(),
        edit_id: format!("edit {number}"),
        version: format!("{number:04}"),
        text_hash: Some(number),
        original: None,
    }
}

fn build_status(number: u64, custodians: &[usize]) -> Fact {
    Fact::Status {
        version: build_version(number),
        is_saved: true,
        custodians: custodians.to_vec(),
        visibility: "superseded".into(),
    }
}

/// Returns the rules that fail once `planted_facts` follow a history in which version 2 is saved
/// and shown everywhere, and versions 1 and 3 were submitted.
fn list_violated_rules(planted_facts: Vec<(usize, Fact)>) -> Vec<String> {
    let submit = |text_hash| {
        (
            AUTHOR,
            Fact::Submit {
                video: "video".into(),
                text_hash,
            },
        )
    };
    let mut facts = vec![
        submit(1),
        submit(2),
        submit(3),
        (AUTHOR, build_status(2, &CUSTODIANS)),
    ];
    for peer in 0..4 {
        let version = build_version(2);
        facts.push((peer, Fact::FinalCatalog(vec![version.clone()])));
        facts.push((
            peer,
            Fact::Copy {
                edit_id: version.edit_id.clone(),
                version: Some(version),
            },
        ));
    }
    check_facts(facts.into_iter().chain(planted_facts))
}

/// Returns the rules that `facts` violate, each of which is complete before the next begins.
fn check_facts(facts: impl Iterator<Item = (usize, Fact)>) -> Vec<String> {
    let timed_facts = facts.zip((0..).step_by(2));
    let entries: Vec<_> = timed_facts
        .map(|((peer, fact), sent_us)| Entry {
            peer,
            sent_us,
            received_us: sent_us + 1,
            fact,
        })
        .collect();
    check_history(&entries).violations.into_keys().collect()
}

#[test]
fn permitted_histories_have_no_violation() {
    assert!(list_violated_rules(Vec::new()).is_empty());
    let regression_after_disk_loss = vec![
        (1, Fact::DiskLoss),
        (1, Fact::Ready { partners: vec![7] }),
        (1, Fact::Shown(build_version(1))),
    ];
    assert!(list_violated_rules(regression_after_disk_loss).is_empty());
}

#[test]
fn each_planted_violation_is_reported() {
    let show_text = |text_hash| {
        Fact::Shown(Version {
            text_hash: Some(text_hash),
            ..build_version(2)
        })
    };
    let comparison = Fact::Comparison {
        rule: "wrong_search_results".into(),
        subject: "a query".into(),
        expected: ["video"].into(),
        actual: Vec::<String>::new().into(),
    };
    let cases = [
        (
            "version_decreased",
            vec![(1, Fact::Shown(build_version(1)))],
        ),
        (
            "regression_despite_partner",
            vec![
                (1, Fact::DiskLoss),
                (1, Fact::Ready { partners: vec![2] }),
                (1, Fact::Shown(build_version(1))),
            ],
        ),
        ("unsubmitted_text", vec![(1, Fact::Shown(build_version(9)))]),
        (
            "unsubmitted_text",
            vec![(
                1,
                Fact::Shown(Version {
                    original: Some("edit 8".into()),
                    video: "other".into(),
                    ..build_version(9)
                }),
            )],
        ),
        ("edit_changed", vec![(1, show_text(3))]),
        (
            "too_few_custodians",
            vec![(AUTHOR, build_status(2, &[AUTHOR, 1, 1, 2]))],
        ),
        (
            "saved_by_ring_alone",
            vec![(AUTHOR, build_status(2, &[UNKNOWN_PEER; 3]))],
        ),
        ("copy_lost", vec![(AUTHOR, build_status(1, &CUSTODIANS))]),
        (
            "saved_edit_lost",
            vec![(AUTHOR, build_status(3, &CUSTODIANS))],
        ),
        ("winners_differ", vec![(4, Fact::FinalCatalog(Vec::new()))]),
        ("wrong_search_results", vec![(1, comparison)]),
    ];
    for (rule, facts) in cases {
        let rules = list_violated_rules(facts);
        assert!(
            rules.iter().any(|other| other == rule),
            "expected {rule} in {rules:?}"
        );
    }
}

/// Returns the rules that fail if a rollback ends with the text of version `restored_number`. A
/// member saved versions 1 and 2, and the ring wrote version 3. The moderator shows `spared_number`.
fn check_restoration(restored_number: Option<u64>, spared_number: Option<u64>) -> Vec<String> {
    let mut facts = Vec::new();
    for (peer, text_hash) in [(AUTHOR, 1), (AUTHOR, 2), (UNKNOWN_PEER, 3)] {
        let video = "video".into();
        facts.push((peer, Fact::Submit { video, text_hash }));
    }
    for version in [1, 2, 3].map(build_version) {
        facts.push((AUTHOR, Fact::Shown(version)));
    }
    facts.push((AUTHOR, build_status(2, &CUSTODIANS)));
    let rollback = Fact::Rollback {
        members: vec![AUTHOR],
        guests: CUSTODIANS.to_vec(),
        spared_winners: Vec::from_iter(spared_number.map(build_version)),
    };
    facts.push((AUTHOR, rollback));
    for peer in 0..4 {
        let revert = Version {
            text_hash: restored_number,
            ..build_version(4)
        };
        let version = build_version(2);
        let (edit_id, version) = (version.edit_id.clone(), Some(version));
        facts.push((peer, Fact::FinalCatalog(vec![revert])));
        facts.push((peer, Fact::Copy { edit_id, version }));
    }
    check_facts(facts.into_iter())
}

#[test]
fn rollback_must_restore_the_highest_honest_text() {
    assert!(check_restoration(Some(2), Some(2)).is_empty());
    assert_eq!(check_restoration(Some(3), None), ["vandalism_remains"]);
    assert_eq!(check_restoration(Some(1), None), ["older_text_restored"]);
    assert_eq!(
        check_restoration(Some(1), Some(2)),
        ["honest_winner_reverted", "older_text_restored"]
    );
    assert_eq!(
        check_restoration(None, None),
        ["description_deleted", "older_text_restored"]
    );
}

/// A member creates a video after the rollback began. The ring never edits it, and it ends deleted.
#[test]
fn deletion_of_an_unrelated_video_is_reported() {
    let mut facts = vec![
        (AUTHOR, build_rollback()),
        (
            AUTHOR,
            Fact::Submit {
                video: "video".into(),
                text_hash: 2,
            },
        ),
        (AUTHOR, Fact::Shown(build_version(2))),
        (AUTHOR, build_status(2, &CUSTODIANS)),
    ];
    for peer in 0..4 {
        let deletion = Version {
            text_hash: None,
            ..build_version(4)
        };
        let version = build_version(2);
        facts.push((peer, Fact::FinalCatalog(vec![deletion])));
        facts.push((
            peer,
            Fact::Copy {
                edit_id: version.edit_id.clone(),
                version: Some(version),
            },
        ));
    }
    assert_eq!(check_facts(facts.into_iter()), ["description_deleted"]);
}

fn build_rollback() -> Fact {
    Fact::Rollback {
        members: vec![AUTHOR],
        guests: CUSTODIANS.to_vec(),
        spared_winners: Vec::new(),
    }
}

/// Returns the rules that fail if the saved version 2 of `author` yields to a restoration of version 1.
fn check_lower_rank(author: usize, endorser: Option<usize>, has_rollback: bool) -> Vec<String> {
    let submit = |text_hash| Fact::Submit {
        video: "video".into(),
        text_hash,
    };
    let custodians = Vec::from_iter((0..4).filter(|peer| *peer != author));
    let (version, edit_id) = (build_version(2), build_version(2).edit_id);
    let mut facts = vec![
        (AUTHOR, submit(1)),
        (author, submit(2)),
        (author, build_status(2, &custodians)),
        (AUTHOR, Fact::Shown(version.clone())),
    ];
    facts.extend(has_rollback.then(|| (AUTHOR, build_rollback())));
    let restoration = Version {
        edit_id: "restoration".into(),
        version: "g01-0001".into(),
        ..build_version(1)
    };
    for peer in 0..4 {
        facts.push((peer, Fact::FinalCatalog(vec![restoration.clone()])));
        facts.push((
            peer,
            Fact::Copy {
                edit_id: edit_id.clone(),
                version: Some(version.clone()),
            },
        ));
    }
    facts.extend(endorser.map(|endorser| (author, Fact::Endorsement { edit_id, endorser })));
    check_facts(facts.into_iter())
}

#[test]
fn generation_may_lower_the_rank_only_below_a_revoked_edit() {
    let guest = CUSTODIANS[0];
    assert!(check_lower_rank(guest, Some(UNKNOWN_PEER), true).is_empty());
    assert_eq!(
        check_lower_rank(guest, Some(AUTHOR), true),
        ["saved_edit_lost"]
    );
    for (author, endorser, has_rollback) in [
        (guest, Some(UNKNOWN_PEER), false),
        (AUTHOR, Some(UNKNOWN_PEER), true),
        (AUTHOR, None, false),
    ] {
        let mut rules = check_lower_rank(author, endorser, has_rollback);
        rules.retain(|rule| rule != "older_text_restored");
        assert_eq!(rules, ["rank_decreased", "saved_edit_lost"]);
    }
}

#[test]
fn vanished_change_and_invented_text_are_reported() {
    let (outcome, foreign_word) = (Some("changed".into()), Some("spam".into()));
    for (rule, finding) in [
        (
            "saved_change_vanished",
            Finding::Change {
                outcome,
                relation: Relation::Lost,
            },
        ),
        (
            "reapplication_invents_text",
            Finding::Reapplication { foreign_word },
        ),
    ] {
        let edit_id = "edit 2".into();
        assert_eq!(
            list_violated_rules(vec![(AUTHOR, Fact::Finding { edit_id, finding })]),
            [rule]
        );
    }
}

#[test]
fn merged_text_of_the_ring_or_of_nobody_is_reported() {
    for (text_hash, expected_rule) in [(8, "vandalism_remains"), (9, "unsubmitted_text")] {
        let rollback = Fact::Rollback {
            members: vec![AUTHOR],
            guests: Vec::new(),
            spared_winners: Vec::new(),
        };
        let facts = vec![
            (
                UNKNOWN_PEER,
                Fact::Submit {
                    video: "video".into(),
                    text_hash,
                },
            ),
            (AUTHOR, rollback),
            (AUTHOR, Fact::MergeSource(build_version(8))),
        ];
        assert_eq!(list_violated_rules(facts), [expected_rule]);
    }
}
