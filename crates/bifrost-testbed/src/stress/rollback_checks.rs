//! Judges the text that remains after the rollback of a leaked invite.

use std::collections::HashMap;

use super::checks::{StressReport, list_kept_edits, list_shown_versions};
use super::history::{Entry, Fact, Version};

pub(super) fn check_rollback(entries: &[Entry], report: &mut StressReport) {
    let rollback = entries.iter().find_map(|entry| match &entry.fact {
        Fact::Rollback {
            members,
            guests,
            spared_winners,
        } => Some((entry.sent_us, members, guests, spared_winners)),
        _ => None,
    });
    let catalog = entries.iter().find_map(|entry| match &entry.fact {
        Fact::FinalCatalog(versions) => Some(versions),
        _ => None,
    });
    let (Some((started_us, members, guests, spared_winners)), Some(catalog)) = (rollback, catalog)
    else {
        return;
    };
    // By text hash: the submitter, and the lowest version with that text, since a revert repeats it.
    let (mut submitters, mut first_versions) = (HashMap::new(), HashMap::new());
    for entry in entries {
        let versions = match &entry.fact {
            Fact::Submit { text_hash, .. } => {
                submitters.insert(*text_hash, entry.peer);
                continue;
            }
            Fact::Status { version, .. } => std::slice::from_ref(version),
            Fact::Rollback { spared_winners, .. } => spared_winners,
            _ => list_shown_versions(entry),
        };
        for Version {
            version, text_hash, ..
        } in versions
        {
            let first_version = first_versions.entry(*text_hash).or_insert(version);
            *first_version = version.min(first_version);
        }
    }
    let winners: HashMap<_, _> = (catalog.iter().map(|winner| (&winner.video, winner))).collect();
    for winner in catalog {
        let submitter = winner.text_hash.and_then(|hash| submitters.get(&hash));
        let is_honest =
            submitter.is_none_or(|peer| members.contains(peer) || guests.contains(peer));
        report.apply_rule("vandalism_remains", is_honest, || {
            format!("{winner:?} has the text of peer {submitter:?}")
        });
    }
    let mut require_text_of = |rule, edit: &Version| {
        let text_hash = winners.get(&edit.video).and_then(|winner| winner.text_hash);
        let source = text_hash.map(|_| first_versions[&text_hash]);
        let is_kept = text_hash == edit.text_hash || source > Some(&edit.version);
        report.apply_rule(rule, is_kept, || {
            format!("the final text is that of version {source:?}, which is lower than {edit:?}")
        });
    };
    for winner in spared_winners {
        require_text_of("honest_winner_reverted", winner);
    }
    // The endorser of a guest's edit is unknown, and may belong to the invite.
    for (entry, edit) in list_kept_edits(entries) {
        if members.contains(&entry.peer) && entry.sent_us < started_us {
            require_text_of("older_text_restored", edit);
        }
    }
    // A revert is a fix, so it outranks an edit that is concurrent with it.
    let earlier_entries = entries
        .iter()
        .filter(|entry| entry.received_us < started_us);
    let mut original_videos = HashMap::new();
    for version in earlier_entries.flat_map(list_shown_versions) {
        let submitter = version.text_hash.and_then(|hash| submitters.get(&hash));
        if submitter.is_some_and(|peer| members.contains(peer)) {
            original_videos.entry(&version.video).or_insert(version);
        }
    }
    for (video, version) in original_videos {
        let is_present = winners
            .get(video)
            .is_some_and(|winner| winner.text_hash.is_some());
        report.apply_rule("description_deleted", is_present, || {
            format!("no description remains of {version:?}")
        });
    }
}
