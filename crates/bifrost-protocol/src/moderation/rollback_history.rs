//! The search of one video's history for the version to restore. A moderator's peer and the
//! neighbors that it asks run the same code.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use bifrost_record::{
    EditId, EndorsementKind, PeerId, Rank, Role, RoleTable, Target, VerifiedEdit, VideoKey,
};

use super::republication::get_original_signers;
use crate::store::{Signers, StoreError, StoreReader, VersionSummary};

/// The targets and the period of a rollback, under one role table.
#[derive(Clone)]
pub(super) struct VersionFilter {
    pub roles: Arc<RoleTable>,
    pub targets: BTreeSet<Target>,
    pub since_ms: u64,
}

/// The result of [`search_history`].
pub(super) struct HistorySearch {
    /// The highest restorable version below the winner.
    pub restored: Option<VersionSummary>,
    /// The stored versions above `restored` and up to the winner, the highest first.
    pub reverted: Vec<VersionSummary>,
    /// The first of `reverted` whose parent is not stored.
    pub orphan: Option<VersionSummary>,
}

impl VersionFilter {
    /// Returns the signers that decide about `edit`: for a republication, those of its text.
    pub fn resolve_signers(&self, edit: &VerifiedEdit) -> Signers {
        let signers = Signers::from_edit(edit);
        // A vandal must not escape by naming other signers.
        let original_signers = get_original_signers(edit).filter(|original_signers| {
            self.can_be_republication(signers, edit.parent())
                && (!self.is_suspect(signers) || self.has_match(*original_signers))
        });
        original_signers.unwrap_or(signers)
    }

    /// Returns `summary` with the result of [`Self::resolve_signers`]. It reads the body only if
    /// the header does not decide.
    pub fn resolve_summary(
        &self,
        reader: &dyn StoreReader,
        mut summary: VersionSummary,
    ) -> Result<VersionSummary, StoreError> {
        if self.can_be_republication(summary.signers, summary.parent)
            && let Some(edit) = reader.get_edit(&summary.version.id)?
            && get_original_signers(&edit).is_some()
        {
            summary.signers = self.resolve_signers(&edit);
        }
        Ok(summary)
    }

    /// Returns whether a version can be a republication, and no target signed it.
    pub fn can_be_republication(&self, signers: Signers, parent: Option<EditId>) -> bool {
        let is_member_key =
            |key: &PeerId| self.roles.is_member(key) || self.roles.was_ever_member(key);
        parent.is_some() && is_member_key(&signers.author) && !self.has_match(signers)
    }

    fn has_match(&self, signers: Signers) -> bool {
        self.list_matches(signers).next().is_some()
    }

    /// Lists the targets that wrote or endorsed a version.
    pub fn list_matches(&self, signers: Signers) -> impl Iterator<Item = Target> {
        let is_allowance = matches!(signers.endorsement, Some((_, EndorsementKind::Allowance)));
        let keys = [Some(signers.author), get_admitting_endorser(signers)];
        (keys.into_iter().flatten())
            .filter(|key| !self.roles.is_moderator(key))
            .flat_map(|key| {
                let invites = (self.roles.list_grants(&key)).filter_map(|(_, grant)| grant.invite);
                invites.map(Target::Invite).chain([Target::Key(key)])
            })
            .chain(is_allowance.then_some(Target::GuestAllowance))
            .filter(move |target| {
                self.targets.contains(target) && !self.roles.is_moderator(&signers.author)
            })
    }

    /// Returns whether restoring a version would bring back this or another vandal's text.
    pub fn is_suspect(&self, signers: Signers) -> bool {
        let is_blocked = |key: PeerId| self.roles.get_role(&key) == Role::Blocked;
        is_blocked(signers.author)
            || signers.endorsement.is_some_and(|(key, _)| is_blocked(key))
            || self.has_match(signers)
    }

    /// Returns whether a version can have been valid before the period. The dates of grants are a
    /// moderator's, so they hold against a key that backdates its edits.
    pub fn can_precede_period(&self, signers: Signers) -> bool {
        let was_member = |key: PeerId| {
            let grants = self.roles.list_grants(&key).map(|(_, grant)| grant);
            let dates: Vec<_> = grants.map(|grant| grant.timestamp_ms).collect();
            dates.is_empty()
                || dates.iter().any(|unix_ms| *unix_ms < self.since_ms)
                || dates.len() < self.roles.list_all_grant_ids(&key).count()
                || self.roles.get_last_moderator_term(&key).is_some()
                || self.roles.find_suspended_grant(&key).is_some()
        };
        was_member(get_admitting_endorser(signers).unwrap_or(signers.author))
    }

    /// Returns whether its author's timestamp puts `summary` before the period, and can be true.
    pub fn is_dated_before_period(&self, summary: &VersionSummary) -> bool {
        summary.version.timestamp_ms < self.since_ms && self.can_precede_period(summary.signers)
    }

    /// Returns whether a version that the moderator's peer never stored may be restored.
    pub fn is_restorable(&self, summary: &VersionSummary, uses_timestamps: bool) -> bool {
        !self.is_suspect(summary.signers) || uses_timestamps && self.is_dated_before_period(summary)
    }
}

impl HistorySearch {
    /// Returns a version between the winner and `restored` that the store may lack.
    pub fn get_missing_parent(&self) -> Option<EditId> {
        self.orphan.as_ref()?.parent
    }
}

/// A relay endorsement only passes on what was valid before.
fn get_admitting_endorser(signers: Signers) -> Option<PeerId> {
    let (endorser, kind) = signers.endorsement?;
    (kind != EndorsementKind::Relay).then_some(endorser)
}

/// Finds the highest stored version of `key` below `winner` for which `is_restorable` holds. It
/// reads no further back than that version. All summaries have their resolved signers.
pub(super) fn search_history(
    reader: &dyn StoreReader,
    filter: &VersionFilter,
    key: VideoKey,
    winner: &Rank,
    is_restorable: impl Fn(&VersionSummary) -> bool,
) -> Result<HistorySearch, StoreError> {
    let (mut restored, mut reverted) = (None::<VersionSummary>, Vec::new());
    let mut stored_ids = BTreeSet::new();
    let mut read_error = None;
    reader.visit_versions(key, &mut |summary| {
        stored_ids.insert(summary.version.id);
        let floor = restored.map(|restored| restored.version);
        if summary.version <= *winner && Some(summary.version) > floor {
            let summary = match filter.resolve_summary(reader, summary) {
                Ok(summary) => summary,
                Err(error) => {
                    read_error = Some(error);
                    return ControlFlow::Break(());
                }
            };
            match summary.version < *winner && is_restorable(&summary) {
                true => restored = Some(summary),
                false => reverted.push(summary),
            }
        }
        match restored {
            Some(restored) if summary.is_highest_so_far && summary.version <= restored.version => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        }
    })?;
    read_error.map_or(Ok(()), Err)?;
    reverted.retain(|summary| Some(summary.version) > restored.map(|restored| restored.version));
    reverted.sort_by_key(|summary| std::cmp::Reverse(summary.version));
    let is_missing = |id: EditId| {
        let is_version =
            |edit: VerifiedEdit| Some(*edit.rank()) <= restored.map(|restored| restored.version);
        // The visit stops above lower versions. A higher one that it skipped is only retained.
        !stored_ids.contains(&id) && !reader.get_edit(&id).ok().flatten().is_some_and(is_version)
    };
    let orphan = (reverted.iter().copied()).find(|summary| summary.parent.is_some_and(is_missing));
    Ok(HistorySearch {
        restored,
        reverted,
        orphan,
    })
}
