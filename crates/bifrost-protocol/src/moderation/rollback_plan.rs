//! Which winners a rollback reverts, and to which versions. Everything here only reads.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use bifrost_record::{
    CommunityId, EditId, EndorsementKind, Rank, Target, Validity, VerifiedEdit, VideoKey,
};
use serde::{Deserialize, Serialize};

use super::Rollback;
use super::absence::Absence;
use super::rollback_history::{HistorySearch, VersionFilter, search_history};
use crate::store::{Signers, StoreError, StoreReader, VersionSummary};

/// The positions of the backlog, and of the late arrivals, that one page covers.
const PAGE_POSITION_COUNT: u64 = 1 << 16;
/// The winners that are listed at once.
const LISTING_LENGTH: usize = 4096;

/// One description that a rollback changes.
#[derive(Clone, Debug)]
pub struct PlannedRevert {
    pub winner: VerifiedEdit,
    /// The highest known version that the rollback does not cover. With none, the description is
    /// deleted.
    pub restored: Option<VerifiedEdit>,
    /// A version between the two that this peer lacks; the rollback asks the network for it.
    pub missing_parent: Option<EditId>,
    /// Whether the versions that this peer lacks can precede the period, so that their timestamps
    /// decide.
    pub(super) uses_timestamps: bool,
}

/// What a rollback would do now.
#[derive(Clone, Debug, Default)]
pub struct RollbackPreview {
    /// The newest of the reverts.
    pub reverts: Vec<PlannedRevert>,
    pub total_count: usize,
    /// The descriptions for which the result depends on a timestamp that can be false.
    pub(super) unconfirmed_count: usize,
}

/// The part of the stream of winners that a rollback has yet to examine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// The positions above the first and up to the second precede the rollback. They are examined
    /// from the newest, where the damage usually is.
    pub backlog: (u64, u64),
    /// The positions above this one are late arrivals.
    pub late_position: u64,
}

/// A video whose winner, or its republished text, a target may have signed.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    key: VideoKey,
    is_late: bool,
}

/// A rollback with all that is needed to plan it on another thread.
pub(super) struct Planner {
    pub reader: Arc<dyn StoreReader>,
    pub community: CommunityId,
    pub filter: VersionFilter,
    pub rollback: Rollback,
    /// The absence in which the period begins. What arrived by its end can precede the period.
    pub absence: Option<Absence>,
}

impl Planner {
    pub fn compute_preview(&self, limit: usize) -> Result<RollbackPreview, StoreError> {
        let mut preview = RollbackPreview::default();
        let mut newest_keys = VecDeque::new();
        self.visit_candidates(self.rollback.cursor.backlog, false, |candidate| {
            let Some(winner) = self.find_covered_winner(candidate)? else {
                return Ok(());
            };
            // A winner that is dated before the period is spared, but that date can be false too.
            let is_unconfirmed = self.absence.is_some()
                && (self.depends_on_timestamp(&winner)
                    || self.is_history_unconfirmed(candidate.key, &winner)?);
            preview.unconfirmed_count += usize::from(is_unconfirmed);
            if self.is_in_period(&winner) {
                preview.total_count += 1;
                newest_keys.push_front(candidate);
                newest_keys.truncate(limit);
            }
            Ok(())
        })?;
        preview.reverts = self.plan_reverts(newest_keys.make_contiguous())?;
        Ok(preview)
    }

    /// Examines the next part of the backlog and of the late arrivals. Returns the candidates, the
    /// newest last, and the rollback's cursor once they are reverted.
    pub fn list_candidates(&self) -> Result<(Vec<Candidate>, Cursor), StoreError> {
        let Cursor {
            backlog: (start, end),
            late_position,
        } = self.rollback.cursor;
        let page_start = end.saturating_sub(PAGE_POSITION_COUNT).max(start);
        let late_end = (self.reader.get_last_position())
            .clamp(late_position, late_position + PAGE_POSITION_COUNT);
        let mut candidates = Vec::new();
        for (positions, is_late) in [
            ((page_start, end), false),
            ((late_position, late_end), true),
        ] {
            self.visit_candidates(positions, is_late, |candidate| {
                if self.find_covered_winner(candidate)?.is_some() {
                    candidates.push(candidate);
                }
                Ok(())
            })?;
        }
        let cursor = Cursor {
            backlog: (start, page_start),
            late_position: late_end,
        };
        Ok((candidates, cursor))
    }

    /// Plans the reverts of those `candidates` that need one, from this peer's history.
    pub fn plan_reverts(&self, candidates: &[Candidate]) -> Result<Vec<PlannedRevert>, StoreError> {
        let mut reverts = Vec::new();
        for candidate in candidates {
            if let Some(summary) = self.find_covered_winner(*candidate)?
                && self.is_in_period(&summary)
                && let Some(winner) = self.reader.get_winner(candidate.key)?
                && winner.id() == summary.version.id
            {
                reverts.push(self.plan_revert(winner)?);
            }
        }
        Ok(reverts)
    }

    /// Plans the revert of `winner`, which may have been superseded since.
    pub fn plan_revert(&self, winner: VerifiedEdit) -> Result<PlannedRevert, StoreError> {
        let search = self.search_own_history(winner.key(), winner.rank())?;
        let restored = match search.restored {
            Some(summary) => Some(self.reader.get_edit(&summary.version.id)?.ok_or_else(|| {
                StoreError::Io(format!("version {} was evicted", summary.version.id))
            })?),
            None => None,
        };
        Ok(PlannedRevert {
            winner,
            restored,
            missing_parent: search.get_missing_parent(),
            uses_timestamps: search
                .reverted
                .iter()
                .any(|summary| self.arrived_in_absence(summary)),
        })
    }

    /// Makes `edit`, which came from the network, the version that `revert` restores, if it is a
    /// better one. Returns whether it is.
    pub fn add_candidate(&self, revert: &mut PlannedRevert, edit: VerifiedEdit) -> bool {
        let summary = VersionSummary {
            signers: self.filter.resolve_signers(&edit),
            ..VersionSummary::from_edit(&edit, 0)
        };
        let is_better = revert.is_between(&edit)
            && self.filter.is_restorable(&summary, revert.uses_timestamps)
            && (self.filter.is_suspect(Signers::from_edit(&edit))
                || self.filter.roles.check_edit(&edit) == Validity::Valid);
        if is_better {
            revert.restored = Some(edit);
        }
        is_better
    }

    /// Updates `revert` with its `missing_parent`.
    pub fn add_fetched_parent(&self, revert: &mut PlannedRevert, parent: VerifiedEdit) {
        let next_parent = parent.parent().filter(|_| {
            revert.is_between(&parent)
                && self.filter.is_suspect(self.filter.resolve_signers(&parent))
        });
        let is_restored = self.add_candidate(revert, parent);
        revert.missing_parent = next_parent.filter(|_| !is_restored);
    }

    /// Visits the candidates above the first position and up to the second, the oldest first.
    fn visit_candidates(
        &self,
        (mut position, end): (u64, u64),
        is_late: bool,
        mut visit: impl FnMut(Candidate) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        while position < end {
            let limit = (end - position).min(LISTING_LENGTH as u64) as usize;
            let mut changes = self.reader.list_changes(position, limit)?;
            position = changes.last().map_or(end, |change| change.position);
            changes.retain(|change| change.position <= end);
            let is_candidate = |signers, parent| {
                self.is_covered(signers, is_late, 0)
                    || self.filter.can_be_republication(signers, parent)
            };
            let keys = self.reader.filter_winners(&changes, &is_candidate);
            keys.into_iter()
                .try_for_each(|key| visit(Candidate { key, is_late }))?;
        }
        Ok(())
    }

    fn find_covered_winner(
        &self,
        candidate: Candidate,
    ) -> Result<Option<VersionSummary>, StoreError> {
        let mut winner = None;
        self.reader.visit_versions(candidate.key, &mut |summary| {
            winner = Some(summary);
            ControlFlow::Break(())
        })?;
        let winner = winner.map(|winner| self.filter.resolve_summary(&*self.reader, winner));
        Ok(winner.transpose()?.filter(|winner| {
            self.is_covered(
                winner.signers,
                candidate.is_late,
                winner.version.timestamp_ms,
            )
        }))
    }

    fn search_own_history(
        &self,
        key: VideoKey,
        winner: &Rank,
    ) -> Result<HistorySearch, StoreError> {
        search_history(&*self.reader, &self.filter, key, winner, |summary| {
            !self.filter.is_suspect(summary.signers) || !self.is_in_period(summary)
        })
    }

    /// Returns whether a version was published within the period. Its arrival tells that, unless
    /// this peer was not current when the period began; then the dates decide.
    fn is_in_period(&self, summary: &VersionSummary) -> bool {
        summary.stored_at_ms >= self.filter.since_ms && !self.depends_on_timestamp(summary)
    }

    /// Returns whether only its author's timestamp puts a version before the period.
    fn depends_on_timestamp(&self, summary: &VersionSummary) -> bool {
        self.arrived_in_absence(summary) && self.filter.is_dated_before_period(summary)
    }

    fn arrived_in_absence(&self, summary: &VersionSummary) -> bool {
        self.absence.is_some_and(|absence| {
            (self.filter.since_ms..=absence.end_ms).contains(&summary.stored_at_ms)
        })
    }

    /// Returns whether a timestamp decides, or can decide, which version replaces `winner`.
    fn is_history_unconfirmed(
        &self,
        key: VideoKey,
        winner: &VersionSummary,
    ) -> Result<bool, StoreError> {
        let search = self.search_own_history(key, &winner.version)?;
        let is_restored_by_date = search.restored.is_some_and(|restored| {
            self.filter.is_suspect(restored.signers) && self.depends_on_timestamp(&restored)
        });
        let has_undated_parent = search.orphan.is_some()
            && search.reverted.iter().any(|summary| {
                self.arrived_in_absence(summary) && self.filter.can_precede_period(summary.signers)
            });
        Ok(is_restored_by_date || has_undated_parent)
    }

    fn is_covered(&self, signers: Signers, is_late: bool, timestamp_ms: u64) -> bool {
        let VersionFilter { roles, targets, .. } = &self.filter;
        // A target that is not blocked may go on editing.
        let is_exempt = is_late && timestamp_ms > self.rollback.created_at_ms;
        let mut matches = self.filter.list_matches(signers);
        // A relay endorsement replaces that of the blocked member who admitted a guest.
        let is_relayed_guest = || {
            matches!(signers.endorsement, Some((_, EndorsementKind::Relay)))
                && !roles.was_ever_member(&signers.author)
                && (targets.iter())
                    .any(|target| *target != Target::GuestAllowance && roles.is_blocked(*target))
        };
        matches.any(|target| !is_exempt || roles.is_blocked(target))
            || is_late && is_relayed_guest()
    }
}

impl PlannedRevert {
    /// A vandal chooses its parent freely, and can serve it too.
    fn is_between(&self, edit: &VerifiedEdit) -> bool {
        edit.key() == self.winner.key()
            && edit.rank() < self.winner.rank()
            && Some(edit.rank()) > self.restored.as_ref().map(VerifiedEdit::rank)
    }
}
