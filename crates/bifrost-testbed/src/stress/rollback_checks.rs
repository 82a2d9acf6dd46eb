//! Judges the text that remains after a rollback.

use std::collections::{HashMap, HashSet};

use super::checks::{StressReport, list_kept_edits, list_shown_versions};
use super::history::{Entry, Fact, Version};
use crate::check::get_rank;

/// What a history shows about the edits that its rollback covers.
#[derive(Default)]
pub(super) struct RollbackScope<'a> {
    /// `None` without a rollback.
    started_us: Option<u64>,
    members: &'a [usize],
    /// By video and rank: whether a target answers for the edit. Other edits are unknown.
    verdicts: HashMap<(&'a str, &'a str), bool>,
}

impl<'a> RollbackScope<'a> {
    pub fn collect_from(entries: &'a [Entry]) -> Self {
        let (mut scope, mut guests) = (Self::default(), &[][..]);
        let (mut submitters, mut endorsers) = (HashMap::new(), HashMap::<_, HashSet<_>>::new());
        for entry in entries {
            match &entry.fact {
                Fact::Rollback {
                    members,
                    guests: others,
                    ..
                } => {
                    (scope.started_us, scope.members, guests) =
                        (Some(entry.sent_us), members, others);
                }
                Fact::Submit { text_hash, .. } => {
                    submitters.insert(Some(*text_hash), entry.peer);
                }
                Fact::Endorsement { edit_id, endorser } => {
                    endorsers.entry(edit_id).or_default().insert(endorser);
                }
                _ => {}
            }
        }
        let versions = entries.iter().flat_map(|entry| match &entry.fact {
            Fact::Status { version, .. } => std::slice::from_ref(version),
            _ => list_shown_versions(entry),
        });
        // A reapplication is revoked with its parent, which is unknown.
        for version in versions.filter(|version| version.original.is_none()) {
            let is_target = |peer: &usize| !scope.members.contains(peer);
            let verdict = match submitters.get(&version.text_hash) {
                // Beside an honest endorsement, some peer can hold only a target's.
                Some(author) if guests.contains(author) => (endorsers.get(&version.edit_id))
                    .is_some_and(|endorsers| endorsers.iter().all(|peer| is_target(peer)))
                    .then_some(true),
                author => author.map(is_target),
            };
            let key = (version.video.as_str(), get_rank(&version.version));
            scope.verdicts.extend(verdict.map(|verdict| (key, verdict)));
        }
        scope
    }

    pub fn has_started(&self, time_us: u64) -> bool {
        self.started_us
            .is_some_and(|started_us| started_us <= time_us)
    }

    /// Returns whether the edit of `version` is revoked at `time_us`, or `None` if that is unknown.
    pub fn is_revoked(&self, video: &str, version: &str, time_us: u64) -> Option<bool> {
        match self.has_started(time_us) {
            true => self.verdicts.get(&(video, get_rank(version))).copied(),
            false => Some(false),
        }
    }

    /// Returns whether a target can answer for an edit of `author`.
    pub fn can_affect_author(&self, author: usize) -> bool {
        self.started_us.is_some() && !self.members.contains(&author)
    }
}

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
    // By text hash: the submitter, and the lowest rank with that text.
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
            let first_version = first_versions
                .entry(*text_hash)
                .or_insert(get_rank(version));
            *first_version = get_rank(version).min(first_version);
        }
    }
    let winners: HashMap<_, _> = (catalog.iter().map(|winner| (&winner.video, winner))).collect();
    let merge_sources = entries.iter().filter_map(|entry| match &entry.fact {
        Fact::MergeSource(version) => Some(version),
        _ => None,
    });
    for winner in catalog.iter().chain(merge_sources) {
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
        let is_kept = text_hash == edit.text_hash || source > Some(get_rank(&edit.version));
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
    let mut original_videos = HashMap::new();
    for version in entries.iter().flat_map(list_shown_versions) {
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
