//! Which edits the audit's moderation commands can have revoked. Only those may give way to a lower
//! rank, or to an absent description.

use std::collections::{BTreeSet, HashSet};

use super::log::{Entry, Fact, Version};
use super::plan::{Plan, REMOVED_MODERATOR, REMOVED_MODERATORS_GRANTEE, VANDAL};

/// The signed ids of the edits that a revoked key signed, and of those that carry their headers.
pub(super) struct RevocableEdits<'a>(HashSet<&'a str>);

impl<'a> RevocableEdits<'a> {
    pub fn from_entries(entries: &'a [Entry], plan: &Plan, peer_ids: &[&str]) -> Self {
        let targets = [VANDAL, REMOVED_MODERATOR, REMOVED_MODERATORS_GRANTEE];
        let peers = plan.list_peers(false).into_iter().chain(targets);
        let keys: Vec<_> = peers.map(|peer| peer_ids[peer]).collect();
        let mut ids = HashSet::new();
        loop {
            let previous_count = ids.len();
            for version in entries.iter().filter_map(get_version) {
                let mut carried_ids = (version.get_rank().split('-'))
                    .chain(version.reapplied_ids.iter().map(String::as_str));
                if keys.contains(&&*version.author)
                    || (version.endorser.as_deref()).is_some_and(|key| keys.contains(&key))
                    || carried_ids.any(|id| ids.contains(id))
                {
                    ids.insert(version.get_signed_id());
                }
            }
            if ids.len() == previous_count {
                return Self(ids);
            }
        }
    }

    pub fn contains(&self, version: &Version) -> bool {
        self.0.contains(version.get_signed_id())
    }

    /// Returns whether a peer that has shown `earlier` may not show `later`.
    pub fn is_regression(&self, earlier: &Version, later: &Version) -> bool {
        match self.contains(earlier) || earlier.get_rank().is_empty() {
            true => !later.version.is_empty() && later.version < earlier.version,
            false => later.version < earlier.version || later.get_rank() < earlier.get_rank(),
        }
    }
}

fn get_version(entry: &Entry) -> Option<&Version> {
    match &entry.fact {
        Fact::Status { version, .. } | Fact::Shown { version, .. } => Some(version),
        Fact::Holding { version, .. } => version.as_ref(),
        _ => None,
    }
}

/// Lists the id and the video of each edit that `peer` showed. An event names no signers, so the
/// audit reads these at its end.
pub(super) fn list_shown_edits(entries: &[Entry], peer: usize) -> BTreeSet<(String, String)> {
    (entries.iter())
        .filter(|entry| {
            entry.peer == peer && matches!(entry.fact, Fact::Shown { is_event: true, .. })
        })
        .filter_map(get_version)
        .map(|version| (version.get_signed_id().to_owned(), version.video.clone()))
        .collect()
}
