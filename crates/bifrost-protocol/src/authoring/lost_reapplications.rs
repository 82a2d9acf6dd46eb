//! Finds the reapplication of a proposal or a rejected edit after a disk loss has taken its record.

use bifrost_record::{EditId, RoleTable, VerifiedEdit};

use super::ancestry::{Ancestry, FetchedHistory};
use super::examination::ExaminationError;
use super::own_edit::OwnEdit;
use super::table::State;

/// Without a known fork, no ancestors are requested below a version that is this much older than the edit.
const MAX_CLOCK_SKEW_MS: u64 = 3_600_000;

/// Returns a reapplication of `own` from which `winner` descends, if the entry may omit one on which
/// its state depends. After the rollback of a fix that `own` cites, it ranks below `own`.
/// `is_fork` is whether `winner` is not known to descend from the last examined one.
pub(super) fn find_lost_reapplication(
    own: &OwnEdit,
    roles: &RoleTable,
    (winner, is_fork): (&VerifiedEdit, bool),
    ancestry: &mut Ancestry<'_>,
    fetched: &FetchedHistory,
) -> Result<Option<EditId>, ExaminationError> {
    let was_restored = winner.generation() > own.edit.signed_generation();
    let is_due = match own.check_admission(roles) {
        _ if own.last_reapplication.is_some() => false,
        Some(State::Waiting) => was_restored,
        Some(State::Rejected) => {
            (was_restored || own.merge_record.is_recalled)
                && (is_fork || own.entry.state != State::Rejected)
        }
        _ => false,
    };
    if !is_due {
        return Ok(None);
    }
    let fork_rank = ancestry.find_common_ancestor(own.entry.rank);
    let versions = ancestry.list_ancestors(fork_rank);
    let reapplication = (versions.iter()).find(|node| node.original == Some(own.edit.id()));
    let min_timestamp_ms = (own.entry.rank.timestamp_ms).saturating_sub(MAX_CLOCK_SKEW_MS);
    match (reapplication, fork_rank, versions.last()) {
        (None, None, Some(child))
            if child.rank.timestamp_ms >= min_timestamp_ms && fetched.can_fetch_parent(child) =>
        {
            Err(ExaminationError::MissingAncestors {
                child: Box::new(*child),
                min_rank: Box::new(own.entry.rank),
            })
        }
        _ => Ok(reapplication.map(|node| node.rank.id)),
    }
}
