//! Merges the changes of own edits that lost into the winner's text.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use bifrost_record::{
    Body, EditId, EditKind, Field, MAX_COMPARED_VERSION_COUNT, RoleTable, Target, Validity,
    VerifiedEdit, is_change_included, is_change_redundant, merge_bodies, remove_undone_changes,
};

use super::ancestry::Node;
use super::examination::ExaminationError;
use super::own_edit::{OwnEdit, check_own_headers};
use super::reverts::{TEXT_FIELDS, copy_field, extract_field};
use super::table::State;
use crate::errors::ConflictCause;
use crate::store::{StoreReader, Write};

/// Limit on the reapplications of one edit.
const MAX_REAPPLICATION_COUNT: usize = 10;
/// The most recently stored versions that are searched for successors of an edit that lost.
const RECENT_VERSION_COUNT: usize = 64;
/// Limit on the later own edits of the same parent that are tested for an overlap.
const MAX_SIBLING_COUNT: usize = 8;
/// Limit on the branches of successors that can undo parts of an edit.
const MAX_BRANCH_COUNT: usize = 8;

/// The next reapplication of one video.
pub(super) struct Plan {
    pub winner: VerifiedEdit,
    /// The edits whose changes `body` has. Each builds directly on the previous one, so the last
    /// one, `original`, already had the text of all.
    pub ids: Vec<EditId>,
    pub original: VerifiedEdit,
    pub kind: EditKind,
    pub body: Body,
    /// The greatest number of earlier reapplications of any of `ids`.
    pub attempt_count: usize,
    /// The records of what `body` leaves out, which hold once it is signed.
    pub merge_writes: Vec<Write>,
}

/// What the successors of an edit have left of its change.
pub(super) struct RemainingChange {
    /// The text of the edit without the parts that they undid.
    pub body: Body,
    /// The last text of each branch of successors.
    pub tips: Vec<Body>,
    /// The valid successors, each after its parent.
    pub successors: Vec<VerifiedEdit>,
}

/// Takes the edits that lost in ascending rank, and collects a [`Plan`].
pub(super) struct Rebase<'a> {
    reader: &'a dyn StoreReader,
    roles: &'a RoleTable,
    winner: &'a VerifiedEdit,
    /// Those whose own headers are valid or revoked, in ascending rank.
    recent_versions: OnceCell<Vec<VerifiedEdit>>,
    /// Further candidates for `recent_versions`.
    fetched_versions: &'a [VerifiedEdit],
    plan: Option<Plan>,
    /// The last edit of the chain of own edits that `plan` started.
    chain_end: Option<EditId>,
    is_postponed: bool,
    /// The records of the merges that needed no reapplication.
    pub merge_writes: Vec<Write>,
}

/// Returns `own` without the parts of its change that a version of `branch` undid, and that no later
/// one made again. `branch` lists consecutive successors, the last one first. That one alone does not
/// suffice: after a change of the adjacent word, it has a replacement at the position of an undone part.
fn remove_undone_parts(base: &Body, own: Body, branch: &[&Body]) -> Body {
    let mut body = remove_undone_changes(base, &own, branch[0]);
    if body.deleted || is_change_included(base, &body, branch[0]) {
        return body;
    }
    for field in TEXT_FIELDS {
        let [base, mut own] = [base, &body].map(|body| extract_field(body, field));
        let texts = Vec::from_iter(branch.iter().map(|body| extract_field(body, field)));
        for (index, text) in texts.iter().enumerate().skip(1) {
            let remainder = remove_undone_changes(&base, &own, text);
            // A restoration can also correct some of the words.
            let is_made_again = |later: &Body| {
                is_change_included(&remainder, &own, later)
                    || later.has_most_of_change(&remainder, &own)
            };
            if !branch[index].deleted && !texts[..index].iter().any(is_made_again) {
                own = remainder;
            }
        }
        copy_field(field, &own, &mut body);
    }
    body
}

impl<'a> Rebase<'a> {
    pub fn new(
        reader: &'a dyn StoreReader,
        roles: &'a RoleTable,
        winner: &'a VerifiedEdit,
    ) -> Self {
        Self {
            reader,
            roles,
            winner,
            recent_versions: OnceCell::new(),
            fetched_versions: &[],
            plan: None,
            chain_end: None,
            is_postponed: false,
            merge_writes: Vec::new(),
        }
    }

    pub fn with_fetched_versions(self, fetched_versions: &'a [VerifiedEdit]) -> Self {
        Self {
            fetched_versions,
            ..self
        }
    }

    /// Withholds the plan, which would compete with an own edit that awaits its endorsement.
    pub fn postpone_plan(&mut self) {
        self.is_postponed = true;
    }

    pub fn into_plan(self) -> Option<Plan> {
        self.plan.filter(|_| !self.is_postponed)
    }

    /// Returns the state of `own`, from which the winner does not descend. `successor` is a version
    /// that had its change. Reapplications of its ancestors `lost_ids` count as no successors.
    /// `check_reverts` gets the change, and the body before and after a merge without conflicts.
    pub fn add_edit(
        &mut self,
        own: &OwnEdit,
        successor: Option<&VerifiedEdit>,
        later_edits: &[OwnEdit],
        lost_ids: &[EditId],
        check_reverts: impl FnOnce(
            &RemainingChange,
            &Body,
            &Body,
        ) -> Result<Option<ConflictCause>, ExaminationError>,
    ) -> Result<State, ExaminationError> {
        let edit = &own.edit;
        let is_chained = self.chain_end.is_some() && edit.parent() == self.chain_end;
        if is_chained {
            self.chain_end = Some(edit.id());
        }
        let Some(base) = own.get_base() else {
            return Ok(State::Conflict(ConflictCause::MissingHistory));
        };
        if own.is_protection_missing(self.winner) {
            return Ok(State::Conflict(ConflictCause::Protection));
        }
        let is_missing = |id| !matches!(self.reader.get_edit(id), Ok(Some(_)));
        if own.is_merge_outdated && own.merge_record.undoing_ids.iter().any(is_missing) {
            return Ok(State::Conflict(ConflictCause::MissingHistory));
        }
        let (change, undoing_ids) =
            self.compute_remaining_change(own, &base, successor, later_edits, lost_ids);
        let body = &change.body;
        let current = (self.plan.as_ref()).map_or(&self.winner.body, |plan| &plan.body);
        let is_included = is_change_redundant(&base, body, current);
        let merge_write = own.make_merge_write(undoing_ids);
        if is_included && self.plan.is_none() {
            self.merge_writes.extend(merge_write);
            return Ok(State::Applied {
                witness: *self.winner.rank(),
                is_concurrent: !body.has_equal_text(&base),
            });
        }
        let merge = merge_bodies(&base, body, current);
        let attempt_count = own.entry.reapplications.len();
        let kind = match edit.is_protected() && edit.is_fix() {
            true => EditKind::ReappliedFix,
            false => EditKind::Ordinary,
        };
        let is_allowance_closed = !self.roles.is_member(&edit.author())
            && (self.roles.is_blocked(Target::GuestAllowance)
                || self.roles.get_policy().guest_allowance.per_minute == 0);
        // Members endorse no change that was accepted as another edit.
        let is_unendorsable = !self.roles.is_member(&edit.author())
            && own.get_accepting_id().is_some()
            && (own.decision.as_ref()).is_some_and(|decision| decision.edit == edit.id());
        let needs_review = self.winner.is_protected() || is_allowance_closed || is_unendorsable;
        if !is_included && !merge.conflicts.is_empty() {
            return Ok(State::Conflict(ConflictCause::Overlap(merge.conflicts)));
        } else if !is_included
            && let Some(fields) = self.find_own_overlap(own, &base, body, later_edits)
        {
            return Ok(State::Conflict(ConflictCause::Overlap(fields)));
        } else if kind == EditKind::ReappliedFix && !self.winner.is_protected() {
            return Ok(State::Conflict(ConflictCause::Protection));
        } else if own.decision.is_some() && needs_review {
            // Moderators decide on each change only once.
            return Ok(State::Conflict(ConflictCause::Unauthorized));
        } else if own.entry.state == State::Conflict(ConflictCause::Attack) {
            return Ok(own.entry.state.clone());
        } else if own.merge_record.is_recalled {
            return Ok(State::Conflict(ConflictCause::MissingHistory));
        } else if attempt_count >= MAX_REAPPLICATION_COUNT {
            return Ok(State::Conflict(ConflictCause::Contention));
        } else if !is_included && let Some(cause) = check_reverts(&change, current, &merge.body)? {
            return Ok(State::Conflict(cause));
        }
        // A reapplication is reviewed under the id of its last edit. If moderators may already have
        // another text under that id, they would never see the earlier changes.
        let may_be_in_review =
            own.decision.is_some() || self.roles.is_reviewable(own.get_last_attempt());
        match &mut self.plan {
            Some(_) if is_chained && may_be_in_review => self.chain_end = None,
            Some(plan) if is_chained && plan.kind == kind => {
                plan.merge_writes.extend(merge_write);
                if !is_included {
                    plan.body = merge.body;
                }
                plan.ids.push(edit.id());
                plan.original = edit.clone();
                plan.attempt_count = plan.attempt_count.max(attempt_count);
            }
            Some(_) => {}
            None => {
                self.chain_end = Some(edit.id());
                self.plan = Some(Plan {
                    winner: self.winner.clone(),
                    ids: vec![edit.id()],
                    original: edit.clone(),
                    kind,
                    body: merge.body,
                    attempt_count,
                    merge_writes: Vec::from_iter(merge_write),
                });
            }
        }
        // Only the summary of the last edit remains, and no other field names an accepted edit.
        if edit.get_accepted_id().is_some() && self.chain_end == Some(edit.id()) {
            self.chain_end = None;
        }
        Ok(State::Waiting)
    }

    /// Returns the change of `own` without the parts that successors undid, and those successors.
    pub fn compute_remaining_change(
        &self,
        own: &OwnEdit,
        base: &Body,
        successor: Option<&VerifiedEdit>,
        later_edits: &[OwnEdit],
        lost_ids: &[EditId],
    ) -> (RemainingChange, Vec<EditId>) {
        let (edit, recorded_versions) = (&own.edit, self.list_recorded_successors(own));
        let mut versions =
            Vec::from_iter(self.list_recent_versions().iter().chain(&recorded_versions));
        versions.sort_by_key(|version| *version.rank());
        // A guest's own successor counts although it has no endorsement.
        let own_successors = (later_edits.iter())
            .filter(|later| later.edit.parent() == Some(edit.id()))
            .filter(|later| later.check_admission(self.roles).is_none());
        let candidates = (own_successors.map(|later| &later.edit)).chain(versions.iter().copied());
        // The text that each descendant would have without its revoked ancestors, if that differs.
        let mut descendants = BTreeMap::<EditId, Option<(&Body, Body)>>::from_iter(
            (own.get_complete_reapplications().iter().chain([&edit.id()])).map(|id| (*id, None)),
        );
        let mut successors =
            Vec::from_iter(successor.map(|version| (version, version.body.clone())));
        for version in candidates {
            let Some(parent_id) = version.parent() else {
                continue;
            };
            let Some(inherited) = descendants.get(&parent_id) else {
                continue;
            };
            if Node::from(version).is_merge_of(lost_ids)
                || lost_ids.contains(&version.id())
                || descendants.contains_key(&version.id())
            {
                continue;
            }
            let is_revoked = check_own_headers(self.roles, version) == Validity::Revoked;
            let body = match (inherited, is_revoked) {
                (None, false) => version.body.clone(),
                (None, true) => match (self.reader.get_edit(&parent_id).ok().flatten().as_ref())
                    .or_else(|| (versions.iter().copied()).find(|other| other.id() == parent_id))
                {
                    Some(parent) => parent.body.clone(),
                    None => continue,
                },
                (Some((_, body)), true) => body.clone(),
                (Some((parent, body)), false) => {
                    let merge = merge_bodies(parent, &version.body, body);
                    if merge.conflicts.is_empty() {
                        merge.body
                    } else {
                        body.clone()
                    }
                }
            };
            descendants.insert(
                version.id(),
                (body != version.body).then(|| (&version.body, body.clone())),
            );
            successors.extend((!is_revoked).then_some((version, body)));
        }
        // Each branch of successors can have undone another part.
        let parent_ids = BTreeSet::from_iter(
            successors
                .iter()
                .filter_map(|(version, _)| version.parent()),
        );
        let mut tips = Vec::from_iter(
            successors
                .iter()
                .filter(|(version, _)| !parent_ids.contains(&version.id())),
        );
        tips.sort_by_key(|(version, _)| std::cmp::Reverse(*version.rank()));
        tips.truncate(MAX_BRANCH_COUNT);
        let body = tips.iter().fold(edit.body.clone(), |body, tip| {
            let branch = std::iter::successors(Some(*tip), |(child, _)| {
                (successors.iter()).find(|(version, _)| Some(version.id()) == child.parent())
            });
            remove_undone_parts(base, body, &Vec::from_iter(branch.map(|(_, body)| body)))
        });
        let tips = Vec::from_iter(tips.iter().map(|(_, tip)| tip.clone()));
        let all_successors =
            Vec::from_iter(successors.iter().map(|(version, _)| (*version).clone()));
        successors.retain(|(_, other)| {
            body != edit.body && remove_undone_changes(base, &edit.body, other) != edit.body
        });
        (
            RemainingChange {
                body,
                tips,
                successors: all_successors,
            },
            Vec::from_iter(successors.iter().map(|(version, _)| version.id())),
        )
    }

    /// Returns the fields in which the author of `own` has overridden the change from `base` to
    /// `body` without building on it, as a guest does while its first edit is pending.
    fn find_own_overlap(
        &self,
        own: &OwnEdit,
        base: &Body,
        body: &Body,
        later_edits: &[OwnEdit],
    ) -> Option<Vec<Field>> {
        let edit = &own.edit;
        let admissible_edits = (later_edits.iter())
            .filter(|later| later.edit.parent() == edit.parent())
            .filter(|later| later.check_admission(self.roles).is_none());
        let siblings = (admissible_edits.map(|later| &later.edit))
            .chain(self.list_recent_versions())
            .filter(|other| {
                (other.author(), other.parent(), other.original())
                    == (edit.author(), edit.parent(), None)
                    && other.rank() > edit.rank()
                    && check_own_headers(self.roles, other) != Validity::Revoked
            });
        let overlaps = (siblings.take(MAX_SIBLING_COUNT))
            .map(|sibling| merge_bodies(base, &sibling.body, body).conflicts);
        std::iter::once(own.merge_record.withdrawn_fields.clone())
            .chain(overlaps)
            .find(|fields| !fields.is_empty())
    }

    /// Lists the successors that limited the last merge of `own`, with their ancestors above it.
    /// They need not be recent any more.
    fn list_recorded_successors(&self, own: &OwnEdit) -> Vec<VerifiedEdit> {
        let mut versions = BTreeMap::new();
        for id in &own.merge_record.undoing_ids {
            let mut next_id = Some(*id);
            for _ in 0..MAX_COMPARED_VERSION_COUNT {
                let Some(version) = (next_id.filter(|id| !versions.contains_key(id)))
                    .and_then(|id| self.reader.get_edit(&id).ok()?)
                    .filter(|version| version.rank() > own.edit.rank())
                else {
                    break;
                };
                next_id = version.parent();
                versions.insert(version.id(), version);
            }
        }
        Vec::from_iter((versions.into_values()).filter(|version| self.is_valid_or_revoked(version)))
    }

    fn is_valid_or_revoked(&self, version: &VerifiedEdit) -> bool {
        let validity = check_own_headers(self.roles, version);
        validity.is_valid_if_stored() || validity == Validity::Revoked
    }

    fn list_recent_versions(&self) -> &[VerifiedEdit] {
        self.recent_versions.get_or_init(|| {
            let versions = (self.reader).list_versions(self.winner.key(), RECENT_VERSION_COUNT);
            let mut versions = versions.unwrap_or_default();
            versions.extend_from_slice(self.fetched_versions);
            versions.retain(|version| self.is_valid_or_revoked(version));
            versions.sort_by_key(|version| *version.rank());
            versions.dedup_by_key(|version| version.id());
            versions
        })
    }
}
