//! The unblocks that a signer repeats in its authority.
//!
//! An undo can put a suspended unblock in force again, also for the records that are signed
//! meanwhile. Peers do not replicate suspended records, so moderators publish the number and the mask
//! in a *summary record*: a [`Reinstatement`] whose id names a target and no revocation.

use std::collections::BTreeMap;

use super::RoleTable;
use crate::{AuthorityRecord, RecordId, Reinstatement, Target, encode};

/// Limit on the time by which a suspended unblock advances a signer's dates. A rolled-back moderator
/// must not be able to date the records of other keys far ahead.
const MAX_SKIPPED_MS: u64 = 3_600_000;

/// The highest number and the union of the masks of a set of unblocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UnblockSummary {
    pub number: u32,
    pub mask: u32,
    /// The latest end of an interval among the suspended ones, or 0.
    pub until_ms: u64,
}

impl UnblockSummary {
    /// The [`Reinstatement::reason`] of a summary record.
    pub const REASON: &str = "unblock summary";

    /// Returns the [`Reinstatement::revocation`] of the summary records of `target`.
    pub fn compute_subject_id(target: Target) -> RecordId {
        RecordId(blake3::derive_key(
            "bifrost unblock summary",
            &encode(&target),
        ))
    }

    fn add_unblock(self, unblock: &Reinstatement) -> Self {
        Self {
            number: self.number.max(unblock.unblock_number),
            mask: self.mask | unblock.unblock_mask,
            until_ms: self.until_ms.max(unblock.until_ms.unwrap_or(0)),
        }
    }

    /// Returns the first date from `now_ms` that an undo does not revoke, or `now_ms` if that is too far ahead.
    pub(super) fn skip_suspended_dates(self, now_ms: u64) -> u64 {
        match self.until_ms.checked_sub(now_ms) {
            Some(..=MAX_SKIPPED_MS) => self.until_ms,
            _ => now_ms,
        }
    }
}

impl RoleTable {
    /// Lists the targets whose suspended unblocks need a summary record, each with its content.
    pub fn list_missing_unblock_summaries(&self) -> BTreeMap<Target, UnblockSummary> {
        let mut summaries = BTreeMap::new();
        for (target, unblock) in self.list_suspended_unblocks() {
            let (_, summary) = summaries.entry(target).or_insert_with(|| {
                let replicated = self.summarize_replicated_unblocks(&[Some(target)]);
                (replicated, replicated)
            });
            *summary = summary.add_unblock(unblock);
        }
        (summaries.into_iter())
            .filter(|(_, (replicated, summary))| replicated != summary)
            .map(|(target, (_, summary))| (target, summary))
            .collect()
    }

    /// Returns whether `record` is a summary record, which changes the validity of nothing.
    pub fn is_unblock_summary(&self, record: &AuthorityRecord) -> bool {
        matches!(record, AuthorityRecord::Reinstatement(signed)
            if signed.payload.reason == UnblockSummary::REASON
                && self.find_any_record(signed.payload.revocation.into()).is_none())
    }

    /// Summarizes all stored unblocks of `targets`.
    pub(super) fn summarize_unblocks(&self, targets: &[Option<Target>]) -> UnblockSummary {
        let suspended = (self.list_suspended_unblocks().into_iter())
            .filter(|(target, _)| targets.contains(&Some(*target)))
            .map(|(_, unblock)| unblock);
        suspended.fold(
            self.summarize_replicated_unblocks(targets),
            UnblockSummary::add_unblock,
        )
    }

    /// This includes summary records, and the unblocks of revocations whose pages have not all arrived.
    fn summarize_replicated_unblocks(&self, targets: &[Option<Target>]) -> UnblockSummary {
        let in_force = (targets.iter().flatten())
            .flat_map(|target| self.revocations.list_ids(*target))
            .flat_map(|id| self.list_reinstatements(id))
            .fold(UnblockSummary::default(), UnblockSummary::add_unblock);
        (targets.iter().flatten())
            .flat_map(|target| {
                self.list_reinstatements(UnblockSummary::compute_subject_id(*target))
            })
            .fold(
                UnblockSummary {
                    until_ms: 0,
                    ..in_force
                },
                UnblockSummary::add_unblock,
            )
    }

    /// Lists the reinstatements that are suspended, or whose revocation is, each with its target.
    fn list_suspended_unblocks(&self) -> Vec<(Target, &Reinstatement)> {
        let mut unblocks = Vec::new();
        for record in self.list_suspended_records() {
            if let Some(revocation) = record.as_revocation() {
                let reinstatements = self.list_reinstatements(record.id());
                unblocks.extend(reinstatements.map(|unblock| (revocation.target, unblock)));
            } else if let AuthorityRecord::Reinstatement(signed) = &**record
                && let Some(subject) = self.find_any_record(signed.payload.revocation.into())
                && let Some(revocation) = subject.as_revocation()
            {
                unblocks.push((revocation.target, &signed.payload));
            }
        }
        unblocks
    }
}
