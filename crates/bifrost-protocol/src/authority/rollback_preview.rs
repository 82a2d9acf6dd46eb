//! What a rollback would change: its unpublished revocations, applied to a copy of the role table.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bifrost_catalog::principal_scan::{list_affected_videos, read_in_parallel};
use bifrost_catalog::remaining::{find_remaining_edit, is_revoked, read_version};
use bifrost_record::{Body, Insertion, RoleTable, VerifiedAuthority, VerifiedEdit, VideoKey};

use crate::store::{Principal, StoreError, StoreReader, VersionSummary};

/// Limit on the ancestors of a remaining edit that are searched for revoked text.
const MAX_ANCESTOR_COUNT: usize = 64;

/// The effect of a rollback on this peer's catalog.
#[derive(Clone, Debug, Default)]
pub struct RollbackPreview {
    /// The descriptions that change.
    pub total_count: usize,
    /// Those of them for which this peer holds no other version.
    pub removed_count: usize,
    /// The grants, revocations and reinstatements of a moderator that lose their force.
    pub role_record_count: usize,
    /// The first of the changes.
    pub reverts: Vec<PlannedRevert>,
    /// The descriptions in which revoked text remains.
    pub inherited_count: usize,
    /// The first of those.
    pub inherited: Vec<InheritedText>,
}

/// One description that a rollback changes.
#[derive(Clone, Debug)]
pub struct PlannedRevert {
    pub winner: VerifiedEdit,
    pub restored: Option<VerifiedEdit>,
    /// Whether a neighbor may hold a higher valid edit than `restored`.
    pub is_history_incomplete: bool,
}

/// An edit that stays valid, and has kept a change of a revoked ancestor.
#[derive(Clone, Debug)]
pub struct InheritedText {
    pub remaining: VerifiedEdit,
    pub revoked: VerifiedEdit,
}

pub(super) struct RollbackEffect {
    pub preview: RollbackPreview,
    /// The role table with the rollback.
    pub roles: RoleTable,
    /// The start of the earliest revoked interval.
    pub from_ms: u64,
    /// The videos with [`PlannedRevert::is_history_incomplete`].
    pub uncertain_keys: Vec<VideoKey>,
}

impl RollbackEffect {
    /// Lists up to `limit` descriptions of each type. With a `limit` of 0 it reads no body, and so
    /// finds no inherited text.
    pub fn compute(
        reader: &dyn StoreReader,
        current_roles: &RoleTable,
        records: Vec<VerifiedAuthority>,
        limit: usize,
    ) -> Result<Self, StoreError> {
        let revocations = records.iter().filter_map(|record| record.as_revocation());
        let from_ms = revocations.map(|revocation| revocation.from_ms).min();
        let mut roles = current_roles.clone();
        let (mut keys, mut principals) = (BTreeSet::new(), Vec::new());
        for record in records {
            if let Insertion::Added(change) = roles.insert(record) {
                keys.extend(change.keys);
                principals.extend(change.affects_allowance.then_some(Principal::Allowance));
            }
        }
        principals.dedup();
        principals.extend(keys.iter().copied().map(Principal::Key));
        let mut preview = RollbackPreview {
            role_record_count: (keys.into_iter())
                .flat_map(|key| current_roles.list_moderator_records(key))
                .filter(|record| !roles.get_records().contains_key(&record.id()))
                .count(),
            ..RollbackPreview::default()
        };
        let mut uncertain_keys = Vec::new();
        let keys = list_affected_videos(reader, principals)?;
        let find_remaining = |key| find_remaining_edit(reader, &roles, key, &|_| false);
        read_in_parallel(reader, &keys, find_remaining, |key, remaining| {
            if remaining.revoked_winner.is_some() {
                preview.total_count += 1;
                preview.removed_count += usize::from(remaining.best.is_none());
                uncertain_keys.extend((!remaining.is_certain).then_some(key));
            }
            if limit > 0 {
                let is_revert = remaining.revoked_winner.is_some();
                let revert = is_revert.then_some((key, remaining.is_certain));
                preview.add_details(reader, &roles, remaining.best, revert, limit)?;
            }
            Ok(())
        })?;
        preview.truncate_reverts(limit);
        Ok(Self {
            preview,
            roles,
            from_ms: from_ms.unwrap_or(0),
            uncertain_keys,
        })
    }
}

impl RollbackPreview {
    /// `revert` is the video and the completeness of its history, if its winner is revoked.
    fn add_details(
        &mut self,
        reader: &dyn StoreReader,
        roles: &RoleTable,
        best: Option<VersionSummary>,
        revert: Option<(VideoKey, bool)>,
        limit: usize,
    ) -> Result<(), StoreError> {
        let restored = best.map(|best| read_version(reader, &best)).transpose()?;
        if let Some(remaining) = restored.clone()
            && let Some(revoked) = find_inherited_edit(reader, roles, &remaining)?
        {
            self.inherited_count += 1;
            if self.inherited.len() < limit {
                self.inherited.push(InheritedText { remaining, revoked });
            }
        }
        if let Some((key, is_certain)) = revert
            && let Some(winner) = reader.get_winner(key)?
        {
            self.reverts.push(PlannedRevert {
                winner,
                restored,
                is_history_incomplete: !is_certain,
            });
            if self.reverts.len() > 2 * limit {
                self.truncate_reverts(limit);
            }
        }
        Ok(())
    }

    /// Keeps the `limit` reverts with the latest winners.
    fn truncate_reverts(&mut self, limit: usize) {
        (self.reverts).sort_by_key(|revert| Reverse(revert.winner.rank().timestamp_ms));
        self.reverts.truncate(limit);
    }
}

/// Returns the latest revoked ancestor of `edit` whose change `edit` has kept.
fn find_inherited_edit(
    reader: &dyn StoreReader,
    roles: &RoleTable,
    edit: &VerifiedEdit,
) -> Result<Option<VerifiedEdit>, StoreError> {
    let read_parent =
        |edit: &VerifiedEdit| edit.parent().map_or(Ok(None), |id| reader.get_edit(&id));
    let mut next_ancestor = read_parent(edit)?;
    for _ in 0..MAX_ANCESTOR_COUNT {
        let Some(ancestor) = next_ancestor else { break };
        next_ancestor = read_parent(&ancestor)?;
        let base = next_ancestor.as_ref().map(|base| &base.body);
        if is_revoked(roles, ancestor.get_headers())
            && keeps_change(&edit.body, base, &ancestor.body)
        {
            return Ok(Some(ancestor));
        }
    }
    Ok(None)
}

/// Returns whether `current` has a word that `changed` added to `base`. If it added none, returns
/// whether `current` lacks a word that it removed.
fn keeps_change(current: &Body, base: Option<&Body>, changed: &Body) -> bool {
    let base = base.map(list_words).unwrap_or_default();
    let (current, changed) = (list_words(current), list_words(changed));
    match changed.is_subset(&base) {
        true => base
            .difference(&changed)
            .any(|word| !current.contains(word)),
        false => changed.difference(&base).any(|word| current.contains(word)),
    }
}

/// Returns each word with the index of its field.
fn list_words(body: &Body) -> BTreeSet<(u8, &str)> {
    let tags = body.tags.iter().map(|tag| (2, tag));
    ([(0, &body.title), (1, &body.synopsis)]
        .into_iter()
        .chain(tags))
    .flat_map(|(field, text)| text.split_whitespace().map(move |word| (field, word)))
    .collect()
}
