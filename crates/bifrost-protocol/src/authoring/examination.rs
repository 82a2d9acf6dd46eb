//! Decides, in a job, what became of the own edits of one video.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use bifrost_record::{
    Authority, Body, EditId, Field, MAX_COMPARED_VERSION_COUNT, PeerId, Rank, RoleTable, Validity,
    VerifiedEdit, VideoKey, is_addition_removed, is_change_included, is_change_inherited,
    is_change_redundant, is_change_shared, merge_bodies, remove_undone_changes,
};

use super::ancestry::{
    Ancestry, Descent, FetchedHistory, MAX_ANCESTOR_COUNT, MissingVersion, Node,
};
use super::lost_reapplications::find_lost_reapplication;
use super::own_edit::{OwnEdit, check_own_headers};
use super::rebase::{Plan, Rebase, RemainingChange};
use super::reverts::{
    MissingText, RevertFinder, TEXT_FIELDS, extract_field, list_wrongly_reverted_fields,
    remove_merged_changes,
};
use super::table::{Entry, MergeRecord, State, make_fetched_parent_write, read_examined_rank};
use crate::errors::ConflictCause;
use crate::message::admission::RETRY_PERIOD;
use crate::store::{StoreError, StoreReader, Write};

/// The newest conflicts and other unsettled edits that are examined again with each winner.
const MAX_REEXAMINED_COUNT: usize = 16;
/// The same after a revocation has lowered the winner.
const MAX_RESTORED_REEXAMINED_COUNT: usize = 1024;
/// Limit on the ancestors of a reapplied edit that are searched for others that lost with it.
pub(super) const MAX_LOST_ANCESTOR_COUNT: usize = 16;
/// An overlap is merged again with each of this many later versions.
const EAGER_RETRY_COUNT: u64 = 16;
/// A video with only imported edits gets a record once its examination reads this many versions.
const MAX_UNRECORDED_DEPTH: usize = 8;

/// The inputs of an examination.
pub(super) struct Examiner<'a> {
    pub reader: &'a dyn StoreReader,
    pub roles: &'a RoleTable,
    pub author: PeerId,
    pub unix_ms: u64,
    pub has_imports: bool,
    pub key: VideoKey,
    pub fetched: &'a FetchedHistory,
}

/// The result of an examination, which holds while the video's winner and entries stay the same.
#[derive(Default)]
pub(super) struct Examination {
    /// The changed entries, each with its stored state.
    pub updates: Vec<(Entry, Option<State>)>,
    /// The new value of the video's record.
    pub examined_rank: Option<Rank>,
    /// The own edits that became, or ceased to be, the winner, and the superseded or restored ones without an entry.
    pub visibility_changes: Vec<EditId>,
    /// The winner that was examined before.
    pub previous_id: Option<EditId>,
    pub merge_writes: Vec<Write>,
    /// The own edits that only an endorsement or a review can publish.
    pub pending_attempts: Vec<VerifiedEdit>,
    /// The time after which a state changes even if nothing else does.
    pub repeat_delay: Option<Duration>,
    pub plan: Option<Plan>,
}

/// The reason why an examination has no result yet.
#[derive(Debug)]
pub(super) enum ExaminationError {
    /// The ancestors of `child` are needed, down to `min_rank`.
    MissingAncestors {
        child: Box<Node>,
        min_rank: Box<Rank>,
    },
    /// This parent of an own edit, or this edit that accepted one, is needed.
    MissingBase(EditId),
    Store(StoreError),
}

/// The relation between the winner and the one that was examined before it.
struct Transition<'a> {
    winner: &'a VerifiedEdit,
    previous: Option<&'a VerifiedEdit>,
    common_ancestor: Option<Rank>,
    ancestry: Ancestry<'a>,
    rebase: Rebase<'a>,
    reverts: RevertFinder<'a>,
}

impl From<StoreError> for ExaminationError {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

impl Examiner<'_> {
    pub fn examine_video(&self) -> Result<Examination, ExaminationError> {
        let record = read_examined_rank(self.reader, self.key)?;
        let examined_rank = record.flatten();
        let winner = (self.reader.get_winner(self.key)?)
            .filter(|winner| self.roles.check_edit(winner).is_valid_if_stored());
        let previous = examined_rank.and_then(|rank| self.reader.get_edit(&rank.id).ok()?);
        let mut transition = (winner.as_ref())
            .map(|winner| self.create_transition(winner, previous.as_ref(), examined_rank));
        let common_ancestor =
            (transition.as_ref()).and_then(|transition| transition.common_ancestor);
        let is_fork = common_ancestor.is_none() || common_ancestor != examined_rank;
        let max_reexamined_count = match winner.as_ref().map(|edit| *edit.rank()) < examined_rank {
            true => MAX_RESTORED_REEXAMINED_COUNT,
            false => MAX_REEXAMINED_COUNT,
        };
        let mut edits = self.load_edits(common_ancestor, is_fork, max_reexamined_count)?;
        if let Some(transition) = &mut transition {
            recover_reapplications(&mut edits, &mut transition.ancestry);
            for own in &mut edits {
                // The revocation of a reapplication does not apply once a later one is recovered.
                if let Some(id) = own.entry.reapplications.last()
                    && own.get_last_attempt().id() != *id
                    && own.check_admission(self.roles) == Some(State::Revoked)
                {
                    own.last_reapplication = self.reader.get_edit(id).ok().flatten();
                }
                let (winner, ancestry) = ((transition.winner, is_fork), &mut transition.ancestry);
                let id = find_lost_reapplication(own, self.roles, winner, ancestry, self.fetched)?;
                let reapplications = &mut own.entry.reapplications;
                reapplications.extend(id.filter(|id| !reapplications.contains(id)));
            }
        }

        let mut examination = Examination::default();
        for (index, own) in edits.iter().enumerate() {
            let state = match (own.check_admission(self.roles), &mut transition) {
                // A rollback that revoked only the reapplication can restore the edit itself.
                (Some(State::Revoked), Some(transition))
                    if self.roles.check_edit(&own.edit).is_valid_if_stored() =>
                {
                    let rank = own.entry.rank;
                    match transition
                        .ancestry
                        .find_ancestor(&rank, |node| node.rank == rank)
                    {
                        Descent::Found(_) => State::Applied {
                            witness: rank,
                            is_concurrent: false,
                        },
                        _ => State::Revoked,
                    }
                }
                (Some(state @ (State::Rejected | State::Waiting)), Some(transition)) => {
                    self.resolve_reviewed_state(own, state, is_fork, transition)?
                }
                (Some(state), _) => state,
                (None, Some(transition)) => {
                    self.resolve_state(own, &edits[index + 1..], transition)?
                }
                (None, None) => self.resolve_absent_state(own)?,
            };
            let state = self.track_pending_attempt(own, state, winner.as_ref(), &mut examination);
            let merge_writes = (transition.as_mut()).map_or_else(Vec::new, |transition| {
                std::mem::take(&mut transition.rebase.merge_writes)
            });
            let entry = Entry {
                state,
                ..own.entry.clone()
            };
            let needs_write = match &own.stored_entry {
                Some(stored_entry) => *stored_entry != entry,
                // An undo makes a revoked import the winner again, unless a higher edit exists or a
                // fix that it cites is revoked too.
                None if entry.state == State::Revoked => {
                    winner.as_ref().map(VerifiedEdit::rank) > Some(&entry.rank)
                        || !own.edit.carried.is_empty()
                }
                // Without an entry, only a valid edit counts as applied.
                None => {
                    !entry.state.is_settled()
                        || !merge_writes.is_empty()
                        || !self.roles.check_edit(&own.edit).is_valid_if_stored()
                }
            };
            examination.merge_writes.extend(merge_writes);
            if needs_write {
                let stored_state = own.stored_entry.as_ref().map(|entry| entry.state.clone());
                examination.updates.push((entry, stored_state));
            } else if own.stored_entry.is_none()
                && winner.as_ref().is_none_or(|winner| {
                    winner.id() != entry.rank.id
                        || winner.generation() != winner.signed_generation()
                })
            {
                examination.visibility_changes.push(entry.rank.id);
            }
        }
        (examination.merge_writes).extend(self.list_fetched_parent_writes(&edits)?);
        let Some(transition) = transition else {
            return Ok(examination);
        };
        let needs_record = record.is_some()
            || !examination.updates.is_empty()
            || !self.fetched.nodes.is_empty()
            || transition.ancestry.count_nodes() > MAX_UNRECORDED_DEPTH
            || transition.winner.rank().edit_number > MAX_UNRECORDED_DEPTH as u64;
        if needs_record && examined_rank != Some(*transition.winner.rank()) {
            examination.examined_rank = Some(*transition.winner.rank());
            examination.previous_id = examined_rank.map(|rank| rank.id);
            let versions = previous.iter().chain(&winner);
            let own_versions = versions.filter(|edit| edit.author() == self.author);
            (examination.visibility_changes).extend(own_versions.map(VerifiedEdit::id));
        }
        examination.plan = transition.rebase.into_plan();
        Ok(examination)
    }

    /// Lists the writes that store the fetched parents of own edits. After a later fetch has
    /// shown the descent of the winner, `edits` can lack the one that needed its parent.
    fn list_fetched_parent_writes(&self, edits: &[OwnEdit]) -> Result<Vec<Write>, StoreError> {
        if self.fetched.bases.is_empty() {
            return Ok(Vec::new());
        }
        let mut parent_ids = BTreeSet::from_iter(edits.iter().filter_map(|own| own.edit.parent()));
        for entry in Entry::list_all(self.reader, self.key)? {
            let edit = self.reader.get_edit(&entry.rank.id).ok().flatten();
            parent_ids.extend(edit.and_then(|edit| edit.parent()));
        }
        let parents = parent_ids
            .iter()
            .filter_map(|id| self.fetched.bases.get(id));
        Ok(parents.map(make_fetched_parent_write).collect())
    }

    /// Returns the state of `own`, which is rejected or whose last attempt is a proposal. It is applied
    /// if the winner descends from a valid attempt, and has `imposed_state` otherwise.
    fn resolve_reviewed_state(
        &self,
        own: &OwnEdit,
        imposed_state: State,
        is_fork: bool,
        transition: &mut Transition<'_>,
    ) -> Result<State, ExaminationError> {
        let mut gap = None;
        let mut ranks = own.list_valid_attempts(self.reader, self.roles);
        // A recovered reapplication can be known only as a fetched ancestor.
        let nodes =
            (own.get_complete_reapplications().iter()).filter_map(|id| self.fetched.nodes.get(id));
        ranks.extend(
            nodes
                .map(|node| node.rank)
                .filter(|rank| !self.is_stored(&rank.id)),
        );
        // A proposal that builds on an attempt repeats what a late merge has undone.
        let base_id = (own.last_reapplication.as_ref())
            .filter(|_| imposed_state == State::Waiting)
            .and_then(VerifiedEdit::parent);
        for rank in ranks {
            let is_witness =
                matches!(own.entry.state, State::Applied { witness, .. } if witness == rank);
            match transition.ancestry.find_ancestor(&rank, |node| {
                node.rank == rank || Some(node.rank.id) == base_id
            }) {
                Descent::NotFound => continue,
                Descent::Found(node) if node.rank != rank => continue,
                Descent::Unknown(child)
                    if !is_witness || Some(rank) > transition.common_ancestor =>
                {
                    gap = Some((child, rank));
                    continue;
                }
                _ => {}
            }
            return Ok(State::Applied {
                witness: rank,
                is_concurrent: false,
            });
        }
        // Otherwise an earlier examination has seen all below the gap, and had the same valid attempts.
        let is_due = || {
            is_fork
                || own.entry.state != imposed_state
                || self.roles.list_revocations().any(|status| {
                    (self.roles.list_target_keys(status.revocation.target)).contains(&self.author)
                })
        };
        match gap.filter(|(child, _)| self.fetched.can_fetch_parent(child) && is_due()) {
            Some((child, rank)) => Err(ExaminationError::MissingAncestors {
                child: Box::new(child),
                min_rank: Box::new(rank),
            }),
            None => Ok(imposed_state),
        }
    }

    /// Returns `state`, unless `own` waits for an endorsement that nothing requests any more.
    fn track_pending_attempt(
        &self,
        own: &OwnEdit,
        state: State,
        winner: Option<&VerifiedEdit>,
        examination: &mut Examination,
    ) -> State {
        let attempt = own.get_last_attempt();
        if state == State::Waiting
            && own.entry.state != state
            && self.roles.check_edit(attempt) == Validity::Proposal
        {
            examination.pending_attempts.push(attempt.clone());
        }
        if state != State::Waiting
            || own.get_accepting_id().is_some()
            || self.roles.check_edit(attempt) != Validity::Pending
            || Some(attempt.rank()) <= winner.map(VerifiedEdit::rank)
        {
            return state;
        } else if own.entry.state == State::Conflict(ConflictCause::Attack) {
            return own.entry.state.clone();
        }
        // Moderators decide on each change only once, so no review follows the last request.
        if let Some(decision) = &own.decision {
            let since_ms = decision.timestamp_ms.max(attempt.rank().timestamp_ms);
            let delay =
                RETRY_PERIOD.saturating_sub(Duration::from_millis(self.unix_ms.abs_diff(since_ms)));
            if delay.is_zero() {
                return State::Conflict(ConflictCause::Unauthorized);
            }
            examination.repeat_delay = Some(delay);
        }
        examination.pending_attempts.push(attempt.clone());
        state
    }

    fn create_transition<'a>(
        &'a self,
        winner: &'a VerifiedEdit,
        previous: Option<&'a VerifiedEdit>,
        examined_rank: Option<Rank>,
    ) -> Transition<'a> {
        let mut ancestry = Ancestry::new(self.reader, self.fetched, winner.into());
        let common_ancestor = examined_rank.and_then(|rank| ancestry.find_common_ancestor(rank));
        let previous = previous.filter(|edit| self.roles.check_edit(edit).is_valid_if_stored());
        Transition {
            winner,
            previous,
            common_ancestor,
            ancestry,
            rebase: Rebase::new(self.reader, self.roles, winner),
            reverts: RevertFinder::new(winner),
        }
    }

    /// Loads the own edits whose state may have changed, in ascending rank.
    fn load_edits(
        &self,
        common_ancestor: Option<Rank>,
        is_fork: bool,
        max_reexamined_count: usize,
    ) -> Result<Vec<OwnEdit>, StoreError> {
        let mut entries = Entry::list(self.reader, self.key, false)?;
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.rank));
        let mut reexamined_count = 0;
        entries.retain(|entry| match entry.state {
            State::Waiting | State::Revoked => true,
            State::Applied { witness, .. } if Some(witness) > common_ancestor => true,
            _ => {
                reexamined_count += 1;
                reexamined_count <= max_reexamined_count
            }
        });
        if is_fork {
            let is_affected = |entry: &Entry| matches!(entry.state, State::Applied { witness, .. } if Some(witness) > common_ancestor);
            entries.extend(
                (Entry::list(self.reader, self.key, true)?.into_iter()).filter(is_affected),
            );
        }
        for (id, record) in MergeRecord::list(self.reader, self.key)? {
            if record.has_revoked_successor(self.reader, self.roles) {
                let entry = Entry::read(self.reader, self.key, &id)?;
                entries.extend(entry.filter(|entry| matches!(entry.state, State::Applied { witness, .. } if witness != entry.rank)));
            }
        }
        // Of two copies of an entry, the unsettled one counts, as in `Entry::read`.
        let mut entries: BTreeMap<_, _> = (entries.into_iter().rev())
            .map(|entry| (entry.rank, Some(entry)))
            .collect();
        for rank in self.list_own_versions(common_ancestor, is_fork)? {
            if Entry::read(self.reader, self.key, &rank.id)?.is_none() {
                entries.insert(rank, None);
            }
        }
        let mut edits = Vec::new();
        for (rank, entry) in entries {
            // Edits of record format 1 were signed when a loss was final.
            let edit = (self.reader.get_edit(&rank.id).ok().flatten()).filter(|edit| {
                edit.original().is_none() && edit.header.payload.authority != Authority::Unnamed
            });
            if let Some(edit) = edit {
                let mut own = OwnEdit::load(self.reader, self.roles, edit, entry)?;
                let fetched_base = own.edit.parent().and_then(|id| self.fetched.bases.get(&id));
                own.parent = own.parent.or(fetched_base.cloned());
                edits.push(own);
            }
        }
        Ok(edits)
    }

    /// Lists the own versions above `min_rank` in the history, if any may lack an entry.
    fn list_own_versions(
        &self,
        min_rank: Option<Rank>,
        is_fork: bool,
    ) -> Result<Vec<Rank>, StoreError> {
        let (mut ranks, mut visited_count) = (Vec::new(), 0);
        if self.has_imports {
            // A restoration or a backfill stores an edit after its successors.
            let is_ordered = !is_fork && self.reader.get_winner_version(self.key)?.generation == 0;
            self.reader.visit_versions(self.key, &mut |summary| {
                if Some(summary.rank) > min_rank && summary.header.payload.author == self.author {
                    ranks.push(summary.rank);
                }
                visited_count += 1;
                match Some(summary.rank) == min_rank && is_ordered
                    || visited_count >= MAX_ANCESTOR_COUNT
                {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            })?;
        }
        Ok(ranks)
    }

    fn resolve_state(
        &self,
        own: &OwnEdit,
        later_edits: &[OwnEdit],
        transition: &mut Transition<'_>,
    ) -> Result<State, ExaminationError> {
        let Entry { rank, state, .. } = &own.entry;
        let reapplications = own.get_complete_reapplications();
        // After the undo of a successor's revocation, an earlier reapplication is complete again.
        let may_be_complete = !own.merge_record.undoing_ids.is_empty() && !own.is_merge_outdated;
        if is_unsignable(own, transition) && !may_be_complete {
            return Ok(state.clone());
        }
        // The outcome of a recovered edit needs its parent, even if the winner descends from it.
        if let Some(id) = own.edit.parent().filter(|_| own.parent.is_none())
            && own
                .stored_entry
                .as_ref()
                .is_some_and(|entry| matches!(entry.state, State::Waiting | State::Revoked))
            // The fruitless requests can all have been for other versions.
            && !(self.fetched.is_exhausted && self.fetched.requested_ids.contains(&id))
        {
            return Err(ExaminationError::MissingBase(id));
        }
        let make_applied = |witness| State::Applied {
            witness,
            is_concurrent: false,
        };
        let previous = (transition.previous)
            .filter(|_| matches!(state, State::Applied { .. }) && !own.is_merge_outdated);
        let winner = transition.winner;
        // A reapplication can reverse the part of a change that the readers have left.
        let was_changed = || {
            previous.is_some_and(|previous| match own.is_text_change() {
                true => own.is_remainder_included(previous, winner),
                false => !own.is_included_in(previous),
            })
        };
        let witness = match *state {
            _ if own.is_merge_outdated => None,
            State::Applied {
                witness,
                is_concurrent,
            } => {
                let may_be_undone = is_concurrent && self.may_reapply_ancestor(own, transition)?;
                if may_be_undone {
                    self.request_accepted_edits(transition)?;
                }
                // The text that the edit changed can itself descend from a lower witness.
                let is_doubtful = is_concurrent && witness < *rank || may_be_undone;
                // A reapplication can also bring the text that the edit had replaced.
                let is_reversed = || {
                    previous.is_some_and(|previous| {
                        has_replaced_text(own, previous, winner)
                            || self.iter_ancestors(own).skip(1).any(|ancestor| {
                                has_restored_text(&ancestor.body, own, previous, winner)
                            })
                    }) && may_be_undone
                };
                (!is_doubtful || was_changed() && !is_reversed()).then_some(witness)
            }
            _ => None,
        };
        if witness.is_some() && witness <= transition.common_ancestor {
            return Ok(state.clone());
        }
        let accepting_id = own.get_accepting_id();
        // After the rollback of a fix that the edit cites, its change returns with a lower rank.
        let min_rank = (reapplications.iter().chain(&accepting_id))
            .filter_map(|id| Some(*self.reader.get_edit(id).ok()??.rank()))
            .fold(*rank, Rank::min);
        // This peer may lack the decision, or have that of another moderator whose fix lost.
        let is_accepting = |node: &Node| {
            node.accepted_id == Some(rank.id)
                && !own.is_merge_outdated
                && own.merge_record.incomplete_count == 0
        };
        let descent = transition.ancestry.find_ancestor(&min_rank, |node| {
            node.rank == *rank
                || Some(node.rank) == witness
                || reapplications.contains(&node.rank.id)
                || is_accepting(node)
                || accepting_id.is_some_and(|id| node.rank.id == id || node.original == Some(id))
        });
        if let Descent::Found(node) = descent {
            return Ok(match Some(node.rank) == witness {
                true => state.clone(),
                false if node.rank == *rank => make_applied(node.rank),
                false if self.lacks_shared_change(own, &node, transition)? => {
                    State::Conflict(ConflictCause::Unauthorized)
                }
                false
                    if !reapplications.contains(&node.rank.id)
                        && !is_accepting(&node)
                        && !self.has_accepted_change(own, &node, transition) =>
                {
                    State::Conflict(ConflictCause::Unauthorized)
                }
                false => self.resolve_reapplied_state(own, node.rank, later_edits, transition)?,
            });
        }
        if is_unsignable(own, transition) {
            return Ok(state.clone());
        } else if let State::Conflict(ConflictCause::Overlap(fields)) = state
            && accepting_id.is_none()
            && !self.is_merge_due(rank, transition)
            && !may_have_equal_change(own, fields, transition)
        {
            return Ok(state.clone());
        }
        let attempt = own.get_last_attempt();
        if let (Some(id), Descent::NotFound) = (accepting_id, descent) {
            return match find_shared_reapplication(own, &mut transition.ancestry) {
                Some(witness) => {
                    self.resolve_reapplied_state(own, witness, later_edits, transition)
                }
                None => self.resolve_lost_acceptance(own, id, transition.winner),
            };
        } else if attempt.rank() > transition.winner.rank()
            && self.roles.check_edit(attempt) >= Validity::Pending
        {
            transition.rebase.postpone_plan();
            return Ok(State::Waiting);
        }
        let is_untracked = own.stored_entry.is_none();
        let error = match (own.edit.parent().filter(|_| own.parent.is_none()), descent) {
            (Some(id), _) => ExaminationError::MissingBase(id),
            // The text decides the usual case after an absence, which then needs no request. An
            // imported correction gets an entry only if it lost, which takes the history to know.
            (None, Descent::Unknown(_))
                if !(is_untracked && own.parent.is_some() && !self.fetched.is_exhausted)
                    && own.is_redundant_in(transition.winner) =>
            {
                return Ok(State::Applied {
                    witness: *transition.winner.rank(),
                    is_concurrent: !is_untracked || own.parent.is_some(),
                });
            }
            (None, Descent::Unknown(child)) => ExaminationError::MissingAncestors {
                child: Box::new(child),
                min_rank: Box::new(previous.map_or(*rank, |previous| *previous.rank())),
            },
            (None, _) => return self.rebase_edit(own, previous, later_edits, &[], transition),
        };
        if !self.fetched.is_exhausted {
            Err(error)
        } else if previous.is_some_and(|previous| {
            own.is_remainder_included(previous, transition.winner)
                && !has_replaced_text(own, previous, transition.winner)
        }) {
            Ok(make_applied(*transition.winner.rank()))
        } else {
            Ok(State::Conflict(ConflictCause::MissingHistory))
        }
    }

    /// Fails if a request may still bring an edit that a version since the last examination accepts.
    fn request_accepted_edits(
        &self,
        transition: &mut Transition<'_>,
    ) -> Result<(), ExaminationError> {
        let (Some(rank), ancestry) = (transition.common_ancestor, &mut transition.ancestry) else {
            return Ok(());
        };
        let mut ids =
            (ancestry.list_ancestors(Some(rank)).into_iter()).filter_map(|node| node.accepted_id);
        match ids.find(|id| !self.fetched.is_exhausted && ancestry.read_merged_node(id).is_none()) {
            Some(id) => Err(ExaminationError::MissingBase(id)),
            None => Ok(()),
        }
    }

    /// Fails if a request may still bring `version`, which the examination of `own` needs.
    fn request_version(
        &self,
        own: &OwnEdit,
        version: MissingVersion,
    ) -> Result<(), ExaminationError> {
        match version {
            MissingVersion::Edit(id) if !self.fetched.is_exhausted => {
                Err(ExaminationError::MissingBase(id))
            }
            MissingVersion::Parent(child) if self.fetched.can_fetch_parent(&child) => {
                Err(ExaminationError::MissingAncestors {
                    child,
                    min_rank: Box::new(own.entry.rank),
                })
            }
            _ => Ok(()),
        }
    }

    /// Returns whether a version since the last examination may reapply or accept a lost ancestor of `own`.
    /// That could replace the change, although no person has seen it.
    fn may_reapply_ancestor(
        &self,
        own: &OwnEdit,
        transition: &mut Transition<'_>,
    ) -> Result<bool, ExaminationError> {
        let (Some(rank), ancestry) = (transition.common_ancestor, &mut transition.ancestry) else {
            return Ok(true);
        };
        let mut reapplications = ancestry.list_ancestors(Some(rank));
        ancestry.add_nested_acceptances(&mut reapplications);
        // The author of an accepted edit that builds on the witness has seen the change.
        let seen_ids = match own.entry.state {
            State::Applied { witness, .. } => {
                let versions = ancestry.list_ancestors(Some(witness)).into_iter();
                Vec::from_iter(versions.map(|node| node.rank.id).chain([witness.id]))
            }
            _ => Vec::new(),
        };
        let is_above_witness =
            |accepted: Node| accepted.parent.is_some_and(|id| seen_ids.contains(&id));
        reapplications.retain(|node| {
            node.original.is_some()
                || (node.accepted_id)
                    .is_some_and(|id| !ancestry.read_merged_node(&id).is_some_and(is_above_witness))
        });
        if reapplications.is_empty() {
            return Ok(false);
        }
        let Some(fork_rank) = ancestry.find_common_ancestor(own.entry.rank) else {
            return Ok(true);
        };
        // A merge of a successor can contain an ancestor of `own` only together with `own`.
        let is_successor = |id: &EditId| {
            ancestry.read_merged_node(id).is_some_and(|node| {
                (ancestry.list_branch_changes(node, Some(fork_rank)).iter())
                    .any(|ancestor| ancestor.rank == own.entry.rank)
            })
        };
        reapplications
            .retain(|node| !(node.original.iter().chain(&node.accepted_id)).all(is_successor));
        for edit in self.iter_ancestors(own) {
            if *edit.rank() == fork_rank {
                return Ok(false);
            }
            for node in &reapplications {
                if !ancestry.may_merge_edit_of(node, edit.author()) {
                    continue;
                }
                // A shared reapplication names only the last edit of its series.
                for id in node.original.into_iter().chain(node.accepted_id) {
                    match ancestry.is_same_series([id, edit.get_change_id()]) {
                        Ok(false) => continue,
                        Err(version) if !own.is_included_in(transition.winner) => {
                            self.request_version(own, version)?
                        }
                        _ => {}
                    }
                    return Ok(true);
                }
            }
        }
        Ok(true)
    }

    /// Returns the state of `own`, whose reapplication or accepting edit `witness` is an ancestor of
    /// the winner. An edit that `own` corrected can be reapplied after `witness`, by an author that
    /// has not seen the correction.
    fn resolve_reapplied_state(
        &self,
        own: &OwnEdit,
        witness: Rank,
        later_edits: &[OwnEdit],
        transition: &mut Transition<'_>,
    ) -> Result<State, ExaminationError> {
        let is_foreign = |edit: &VerifiedEdit| edit.author() != self.author;
        let lost_ids = self.list_lost_ancestors(own, &mut transition.ancestry, is_foreign);
        let mut is_concurrent = false;
        for id in &lost_ids {
            let is_match = |node: &Node| node.is_merge_of(&[*id]);
            let Descent::Found(node) = transition.ancestry.find_ancestor(&witness, is_match) else {
                is_concurrent = true;
                continue;
            };
            if own.is_included_in(transition.winner) {
                continue;
            }
            let read_body = |id: EditId| transition.ancestry.read_body(&id);
            let Some(body) = read_body(node.rank.id) else {
                return Ok(State::Conflict(ConflictCause::MissingHistory));
            };
            // Whatever its parent already lacked, the reapplication has not removed.
            let is_intact = own.compare_text(&body, is_change_included)
                || (node.parent.and_then(read_body)).is_some_and(|parent| {
                    !own.compare_text(&parent, is_change_included)
                        && own.has_remainder(&parent, &body)
                });
            if !is_intact && !own.has_remainder(&body, &transition.winner.body) {
                // A reader has since changed another part, which a merge would bring back.
                let fields = list_missing_fields(own, &transition.winner.body);
                return Ok(State::Conflict(ConflictCause::Overlap(fields)));
            } else if !is_intact {
                return self.rebase_edit(own, None, later_edits, &lost_ids, transition);
            }
        }
        let has_gap = self.lacks_lost_ancestor(own, &mut transition.ancestry);
        is_concurrent |= has_gap;
        if is_concurrent
            && !own.is_included_in(transition.winner)
            && self.is_undone_by_unnamed_ancestor(
                own,
                witness,
                &lost_ids,
                &mut transition.ancestry,
            )?
        {
            return Ok(State::Conflict(match has_gap {
                true => ConflictCause::MissingHistory,
                false => ConflictCause::Overlap(list_missing_fields(own, &transition.winner.body)),
            }));
        }
        Ok(State::Applied {
            witness,
            is_concurrent,
        })
    }

    /// Returns whether the stored ancestors of `own` end before one of the winner.
    fn lacks_lost_ancestor(&self, own: &OwnEdit, ancestry: &mut Ancestry<'_>) -> bool {
        let lost_count = self.list_lost_ancestors(own, ancestry, |_| true).len();
        (self.iter_ancestors(own).take(lost_count).last())
            .and_then(|edit| edit.parent())
            .is_some_and(|id| !self.is_stored(&id))
    }

    /// Returns whether a version above `witness` has undone a part of `own`, and may merge a lost
    /// ancestor of `own` without naming one of `lost_ids`. This peer can lack that ancestor, and a
    /// shared reapplication names only the last of its author's edits.
    fn is_undone_by_unnamed_ancestor(
        &self,
        own: &OwnEdit,
        witness: Rank,
        lost_ids: &[EditId],
        ancestry: &mut Ancestry<'_>,
    ) -> Result<bool, ExaminationError> {
        let mut merges = ancestry.list_ancestors(Some(witness));
        merges.retain(|node| {
            (node.get_merged_id())
                .is_some_and(|id| node.author != self.author || !self.is_stored(&id))
                && !node.is_merge_of(lost_ids)
                && (node.parent.and_then(|id| ancestry.read_body(&id)))
                    .zip(ancestry.read_body(&node.rank.id))
                    .is_some_and(|(parent, body)| !own.has_remainder(&parent, &body))
        });
        if merges.is_empty() {
            return Ok(false);
        }
        ancestry.add_nested_acceptances(&mut merges);
        if let Some(fork_rank) = self.find_fork(own, ancestry)? {
            let versions = ancestry.list_ancestors(Some(fork_rank));
            let lost_nodes = ancestry.list_branch_changes((&own.edit).into(), Some(fork_rank));
            merges.retain(|node| {
                lost_nodes.iter().any(|lost| {
                    let ids = [lost.original.unwrap_or(lost.rank.id)];
                    node.is_merge_of(&ids)
                        || ancestry.may_merge_edit_of(node, lost.author)
                            && !versions.iter().any(|version| version.is_merge_of(&ids))
                })
            });
        }
        // The author of an edit that builds on the change or on its merge has seen it.
        let mut successor_ids = own.entry.reapplications.clone();
        successor_ids.extend([own.edit.id(), witness.id]);
        for id in merges.iter().filter_map(Node::get_merged_id) {
            let merged = ancestry.read_merged_node(&id);
            let Some(merged) = merged else {
                return match self.fetched.is_exhausted {
                    true => Ok(true),
                    false => Err(ExaminationError::MissingBase(id)),
                };
            };
            let branch = ancestry.list_branch_changes(merged, Some(own.entry.rank));
            let first = branch.last().unwrap_or(&merged);
            match first.parent {
                Some(id) if successor_ids.contains(&id) => {}
                Some(id)
                    if first.rank > own.entry.rank
                        && ancestry.read_node(&id).is_none()
                        && self.fetched.can_fetch_parent(first) =>
                {
                    return Err(ExaminationError::MissingAncestors {
                        child: Box::new(*first),
                        min_rank: Box::new(own.entry.rank),
                    });
                }
                _ if branch
                    .iter()
                    .any(|node| successor_ids.contains(&node.rank.id)) => {}
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Returns the common ancestor of `own` and the winner, or `None` if no request can show one.
    fn find_fork(
        &self,
        own: &OwnEdit,
        ancestry: &mut Ancestry<'_>,
    ) -> Result<Option<Rank>, ExaminationError> {
        let fork_rank = ancestry.find_common_ancestor(own.entry.rank);
        if fork_rank.is_none() {
            self.request_fork(own, ancestry)?;
        }
        Ok(fork_rank)
    }

    /// Fails if a request may still bring the unknown common ancestor of `own` and the winner.
    fn request_fork(&self, own: &OwnEdit, ancestry: &Ancestry<'_>) -> Result<(), ExaminationError> {
        // The fork is below the higher of the gaps in the two histories.
        let gaps = [own.edit.id(), ancestry.get_winner_id()].map(|id| ancestry.find_gap(&id));
        let child = gaps.into_iter().flatten().max_by_key(|node| node.rank);
        match child.filter(|child| self.fetched.can_fetch_parent(child)) {
            Some(child) => Err(ExaminationError::MissingAncestors {
                child: Box::new(child),
                min_rank: Box::new(child.rank),
            }),
            None => Ok(()),
        }
    }

    fn is_stored(&self, id: &EditId) -> bool {
        matches!(self.reader.get_edit(id), Ok(Some(_)))
    }

    /// Calls [`Rebase::add_edit`], and reports an overlap with each revert that `own` is concurrent to.
    fn rebase_edit(
        &self,
        own: &OwnEdit,
        successor: Option<&VerifiedEdit>,
        later_edits: &[OwnEdit],
        lost_ids: &[EditId],
        transition: &mut Transition<'_>,
    ) -> Result<State, ExaminationError> {
        if is_unsignable(own, transition) {
            return Ok(own.entry.state.clone());
        }
        let Transition {
            winner,
            ancestry,
            rebase,
            reverts,
            ..
        } = transition;
        let fork_rank = ancestry.find_common_ancestor(own.entry.rank);
        if own.merge_record.is_recalled
            && !own.is_protection_missing(winner)
            && let Some(witness) = find_equal_change(own, fork_rank, ancestry)
        {
            // That can be its resolution, of which the lost disk had the only other record.
            return Ok(State::Applied {
                witness,
                is_concurrent: false,
            });
        }
        let state = rebase.add_edit(
            own,
            successor,
            later_edits,
            lost_ids,
            |change, current, merged| {
                if fork_rank.is_none() {
                    self.request_fork(own, ancestry)?;
                }
                let fields = self.list_dependent_fields(own, fork_rank, ancestry, current);
                if !fields.is_empty() {
                    return Ok(Some(ConflictCause::Overlap(fields)));
                }
                let known_ids = self.list_lost_ancestors(own, ancestry, |_| true);
                let mut versions = ancestry.list_ancestors(fork_rank);
                let fields =
                    list_overridden_fields(own, change, &versions, ancestry, [current, merged]);
                if !fields.is_empty() {
                    return Ok(Some(ConflictCause::Overlap(fields)));
                }
                if let Some(fork) = fork_rank.and_then(|rank| ancestry.read_body(&rank.id)) {
                    let lost_ancestors =
                        Vec::from_iter(self.iter_ancestors(own).take(known_ids.len()));
                    let mut missing_version = None;
                    let fields =
                        list_shared_revert_fields(own, change, &fork, &lost_ancestors, || {
                            remove_merged_changes(
                                &winner.body,
                                ancestry,
                                &versions,
                                [&lost_ancestors, &change.successors],
                                &mut missing_version,
                            )
                        });
                    if let Some(version) = missing_version {
                        self.request_version(own, version)?;
                    }
                    if !fields.is_empty() {
                        return Ok(Some(ConflictCause::Overlap(fields)));
                    }
                    let fields = list_duplicating_fields(change, &fork, &lost_ancestors, current);
                    if !fields.is_empty() {
                        return Ok(Some(ConflictCause::Overlap(fields)));
                    }
                }
                // In a version that is no merge, a reader can have reverted the merge of a lost ancestor.
                let mut is_below_reader = false;
                versions.retain(|node| {
                    is_below_reader = is_below_reader
                        || node.get_merged_id().is_none()
                            && may_change_same_field(node, ancestry, [current, merged]);
                    (is_below_reader || !node.is_merge_of(&known_ids))
                        && !own.get_complete_reapplications().contains(&node.rank.id)
                });
                match reverts.find_overlaps(ancestry, &versions, current, merged) {
                    Ok(fields) => {
                        Ok((!fields.is_empty()).then_some(ConflictCause::Overlap(fields)))
                    }
                    Err(MissingText::Parent(child)) if self.fetched.can_fetch_parent(&child) => {
                        let min_rank = Box::new(fork_rank.unwrap_or(own.entry.rank));
                        Err(ExaminationError::MissingAncestors { child, min_rank })
                    }
                    Err(_) => Ok(Some(ConflictCause::MissingHistory)),
                }
            },
        )?;
        Ok(match state {
            State::Conflict(ConflictCause::Overlap(_))
                if self.undoes_only_lost_text(own, fork_rank, ancestry, winner)
                    || is_equal_change_kept(own, fork_rank, ancestry, winner) =>
            {
                State::Applied {
                    witness: *winner.rank(),
                    is_concurrent: true,
                }
            }
            state => state,
        })
    }

    /// Returns whether `own` only undoes lost changes that the winner's branch does not share.
    /// Whatever the winner has at that position is then another author's change.
    fn undoes_only_lost_text(
        &self,
        own: &OwnEdit,
        fork_rank: Option<Rank>,
        ancestry: &mut Ancestry<'_>,
        winner: &VerifiedEdit,
    ) -> bool {
        let Some((base, fork)) = own
            .get_base()
            .zip(fork_rank.and_then(|rank| ancestry.read_body(&rank.id)))
        else {
            return false;
        };
        let lost_nodes = ancestry.list_branch_changes((&own.edit).into(), fork_rank);
        let mut repetitions = ancestry.list_ancestors(fork_rank);
        repetitions.retain(|node| {
            (lost_nodes.iter())
                .any(|lost| node.may_repeat_change(lost) || lost.may_repeat_change(node))
        });
        let is_void = |field| {
            let [base, own, fork, winner] = [&*base, &own.edit.body, &fork, &winner.body]
                .map(|body| extract_field(body, field));
            if is_change_redundant(&base, &own, &winner) {
                return true;
            }
            let is_undo = own == fork
                || remove_undone_changes(&fork, &base, &own) == own
                    && is_change_included(&base, &own, &winner);
            if !is_undo || is_change_shared(&own, &base, &winner) {
                return false;
            }
            // Applies the lost changes that `own` has kept.
            let add_kept_changes = |body: &Body| {
                Some(merge_bodies(&fork, &own, body))
                    .filter(|merge| merge.conflicts.is_empty())
                    .map(|merge| merge.body)
            };
            let read_field = |id: EditId| Some(extract_field(&ancestry.read_body(&id)?, field));
            let shares_earlier_change = (lost_nodes.iter().take(MAX_LOST_ANCESTOR_COUNT).skip(1))
                .filter_map(|node| read_field(node.rank.id))
                .map(|lost| add_kept_changes(&remove_undone_changes(&fork, &lost, &base)))
                .any(|lost| {
                    lost.is_none_or(|lost| lost != own && is_change_shared(&own, &lost, &winner))
                });
            !shares_earlier_change
                && repetitions.iter().all(|node| {
                    (read_field(node.rank.id).zip(node.parent.and_then(read_field))).is_some_and(
                        |(after, before)| {
                            after == before
                                || add_kept_changes(&before).is_some_and(|expected| {
                                    is_change_redundant(&before, &after, &expected)
                                })
                        },
                    )
                })
        };
        own.is_text_change()
            && !winner.body.deleted
            && [Field::Title, Field::Tags, Field::Synopsis]
                .into_iter()
                .all(is_void)
    }

    /// Lists the fields in which `own` changes the words of an ancestor since `fork_rank` that
    /// `current` lacks. A merge could apply that change to similar words of another author.
    fn list_dependent_fields(
        &self,
        own: &OwnEdit,
        fork_rank: Option<Rank>,
        ancestry: &Ancestry<'_>,
        current: &Body,
    ) -> Vec<Field> {
        let lost_ancestors =
            (self.iter_ancestors(own)).take_while(|edit| Some(*edit.rank()) > fork_rank);
        let mut bodies = Vec::from_iter(lost_ancestors.map(|edit| edit.body.clone()));
        bodies.push((fork_rank.and_then(|rank| ancestry.read_body(&rank.id))).unwrap_or_default());
        let mut fields = TEXT_FIELDS.to_vec();
        fields.retain(|field| {
            let [base, changed, current] =
                [&bodies[0], &own.edit.body, current].map(|body| extract_field(body, *field));
            base != changed
                && base != current
                && bodies.windows(2).any(|pair| {
                    let [after, before] =
                        [&pair[0], &pair[1]].map(|body| extract_field(body, *field));
                    let without_ancestor = merge_bodies(&after, &before, &base).body;
                    // The ancestor's reapplication leaves out the part that `own` undid.
                    let has_remainder = || {
                        let remainder = remove_undone_changes(&without_ancestor, &base, &changed);
                        remainder != without_ancestor
                            && is_change_redundant(&base, &remainder, &current)
                            && is_change_included(&without_ancestor, &remainder, &current)
                    };
                    !merge_bodies(&base, &changed, &without_ancestor)
                        .conflicts
                        .is_empty()
                        && !is_change_included(&without_ancestor, &base, &current)
                        && !has_remainder()
                })
        });
        fields
    }

    /// Iterates over the nearest stored ancestors of `own`, its parent first.
    fn iter_ancestors(&self, own: &OwnEdit) -> impl Iterator<Item = VerifiedEdit> {
        let read_parent = |edit: &VerifiedEdit| self.reader.get_edit(&edit.parent()?).ok()?;
        std::iter::successors(own.parent.clone(), read_parent).take(MAX_LOST_ANCESTOR_COUNT)
    }

    /// Lists the change ids of the selected ancestors of `own` that are none of the winner.
    fn list_lost_ancestors(
        &self,
        own: &OwnEdit,
        ancestry: &mut Ancestry<'_>,
        is_selected: impl Fn(&VerifiedEdit) -> bool,
    ) -> Vec<EditId> {
        self.iter_ancestors(own)
            .take_while(|edit| !ancestry.is_known_ancestor(edit.rank()))
            .filter(is_selected)
            .map(|edit| edit.get_change_id())
            .collect()
    }

    /// Returns whether the overlapping edit with `rank` is merged again. Each merge compares whole
    /// texts, so an old overlap is retried only when its age in versions has doubled, when the
    /// winner is no plain successor, or when its author has edited the video again.
    fn is_merge_due(&self, rank: &Rank, transition: &Transition<'_>) -> bool {
        let Transition {
            winner,
            previous,
            common_ancestor,
            ..
        } = transition;
        let get_age = |version: &VerifiedEdit| match version.rank().get_last_fix_id()
            == rank.get_last_fix_id()
        {
            true => version.rank().edit_number.saturating_sub(rank.edit_number),
            false => version.rank().edit_number,
        };
        previous.is_none_or(|previous| {
            *common_ancestor != Some(*previous.rank())
                || winner.author() == self.author
                || is_retry_age(get_age(previous), get_age(winner))
        })
    }

    /// Returns the state of `own` while `winner` does not descend from the edit `accepting_id`. That
    /// edit may be in flight, may have lost, or may be gone with the moderator's disk.
    fn resolve_lost_acceptance(
        &self,
        own: &OwnEdit,
        accepting_id: EditId,
        winner: &VerifiedEdit,
    ) -> Result<State, ExaminationError> {
        let accepting_edit = (self.reader.get_edit(&accepting_id).ok().flatten())
            .or_else(|| self.fetched.bases.get(&accepting_id).cloned());
        if winner.id() == accepting_id || own.is_redundant_in(winner) {
            return Ok(State::Applied {
                witness: *winner.rank(),
                is_concurrent: winner.id() != accepting_id,
            });
        }
        let conflict = State::Conflict(ConflictCause::Unauthorized);
        Ok(match accepting_edit {
            Some(edit) if self.roles.check_edit(&edit) == Validity::Revoked => {
                match self.is_acceptance_revoked(own, &edit) {
                    true => State::Revoked,
                    false => conflict,
                }
            }
            _ if own.get_last_attempt().parent() != Some(winner.id()) => conflict,
            Some(edit) if edit.rank() > winner.rank() => State::Waiting,
            None if !self.fetched.is_exhausted => {
                return Err(ExaminationError::MissingBase(accepting_id));
            }
            _ => conflict,
        })
    }

    /// Returns the state of `own` while its video has no valid winner. If the edit that accepted it is
    /// revoked, no further review publishes it.
    fn resolve_absent_state(&self, own: &OwnEdit) -> Result<State, ExaminationError> {
        // A moderator can also have accepted the last attempt itself.
        let attempt_id = own.decision.as_ref().map(|_| own.get_last_attempt().id());
        let Some(id) = own.get_accepting_id().or(attempt_id) else {
            return Ok(State::Waiting);
        };
        let accepting_edit = (self.reader.get_edit(&id).ok().flatten())
            .or_else(|| self.fetched.bases.get(&id).cloned());
        Ok(match accepting_edit {
            // A restoration is about to replace the stored winner.
            _ if self.reader.get_winner(self.key)?.is_some() => State::Waiting,
            Some(edit) if self.roles.check_edit(&edit) != Validity::Revoked => State::Waiting,
            Some(edit) if self.is_acceptance_revoked(own, &edit) => State::Revoked,
            None if !self.fetched.is_exhausted => return Err(ExaminationError::MissingBase(id)),
            _ => State::Conflict(ConflictCause::Overlap(vec![Field::Deleted])),
        })
    }

    /// Returns whether `accepting_edit` is a fix of the moderator that accepted `own`, and is itself
    /// revoked. If the winner already had the change, the decision names that edit of another author.
    fn is_acceptance_revoked(&self, own: &OwnEdit, accepting_edit: &VerifiedEdit) -> bool {
        let moderator = own.decision.as_ref().map(|decision| decision.moderator);
        accepting_edit.is_fix()
            && Some(accepting_edit.author()) == moderator
            && check_own_headers(self.roles, accepting_edit) == Validity::Revoked
    }

    /// Returns whether `merge` and the winner lack a part of `own` that a reapplication left out, because
    /// its parent had the same change. That parent is revoked, or `merge` is an acceptance that does
    /// not build on it, or that follows a merge of a lost ancestor of `own`.
    fn lacks_shared_change(
        &self,
        own: &OwnEdit,
        merge: &Node,
        transition: &mut Transition<'_>,
    ) -> Result<bool, ExaminationError> {
        let ancestry = &mut transition.ancestry;
        let is_acceptance = !own.entry.reapplications.contains(&merge.rank.id);
        // A revocation can arrive after the acceptance, and a moderator can hold an earlier attempt.
        for id in own.entry.reapplications.iter().rev() {
            let read_edit = |id: EditId| self.reader.get_edit(&id).ok()?;
            let Some(parent) = read_edit(*id).and_then(|attempt| read_edit(attempt.parent()?))
            else {
                continue;
            };
            let is_revoked = own.entry.reapplications.last() == Some(id)
                && self.roles.check_edit(&parent) == Validity::Revoked;
            let lacks_part = |body: Body| {
                !own.compare_text(&body, is_change_included)
                    && !own.has_remainder(&parent.body, &body)
                    && !own.is_included_in(transition.winner)
            };
            if !((is_revoked || is_acceptance)
                && ancestry.read_body(&merge.rank.id).is_some_and(lacks_part))
            {
                continue;
            }
            let rank = *parent.rank();
            match ancestry.find_ancestor(&rank, |node| node.rank == rank) {
                _ if is_revoked => return Ok(true),
                Descent::Found(_) => {}
                Descent::Unknown(child) if self.fetched.can_fetch_parent(&child) => {
                    return Err(ExaminationError::MissingAncestors {
                        child: Box::new(child),
                        min_rank: Box::new(rank),
                    });
                }
                _ => return Ok(true),
            }
            let lost_ids = self.list_lost_ancestors(own, ancestry, |_| true);
            // The reapplication has also left out the parts that a successor undid.
            if !own.merge_record.undoing_ids.is_empty()
                && !own.is_merge_outdated
                && let (Some(base), Some(body)) =
                    (own.get_base(), ancestry.read_body(&merge.rank.id))
            {
                let (change, _) =
                    (transition.rebase).compute_remaining_change(own, &base, None, &[], &lost_ids);
                if is_change_included(&base, &change.body, &body) {
                    continue;
                }
            }
            let mut versions = ancestry.list_ancestors(Some(rank));
            versions.retain(|node| node.rank < merge.rank);
            if self.iter_ancestors(own).take(lost_ids.len()).any(|lost| {
                versions.iter().any(|node| {
                    ancestry.may_merge_edit_of(node, lost.author())
                        && (node.original.iter().chain(&node.accepted_id)).any(|id| {
                            (ancestry.is_same_series([*id, lost.get_change_id()])).unwrap_or(true)
                        })
                })
            }) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the accepting edit `node` has the change of `own`. A decision on the last
    /// edit of a shared reapplication may have been about that edit alone.
    fn has_accepted_change(&self, own: &OwnEdit, node: &Node, transition: &Transition<'_>) -> bool {
        let Some(decision) = own.decision.as_ref().filter(|_| !own.is_merge_outdated) else {
            return false;
        };
        // If the winner already had the change, the decision names it. Its reapplication has only its own change.
        if let Some(id) = node.original.filter(|id| decision.accepted_as == Some(*id))
            && !matches!(
                [id, node.rank.id].map(|id| transition.ancestry.read_body(&id)),
                [Some(accepting), Some(reapplied)] if own.has_remainder(&accepting, &reapplied)
            )
            && !own.is_included_in(transition.winner)
        {
            return false;
        }
        decision.edit == own.edit.id()
            || match [decision.edit, node.rank.id].map(|id| transition.ancestry.read_body(&id)) {
                [Some(decided), Some(accepted)] => own.has_remainder(&decided, &accepted),
                _ => own.is_included_in(transition.winner),
            }
    }
}

/// Returns whether a reapplication of `own` has already failed on the same winner.
fn is_unsignable(own: &OwnEdit, transition: &Transition<'_>) -> bool {
    matches!(
        own.entry.state,
        State::Conflict(ConflictCause::Contention | ConflictCause::Unauthorized)
    ) && transition.common_ancestor == Some(*transition.winner.rank())
}

/// Returns whether the winner has changed one of the overlapping `fields`, and has the words of `own`.
fn may_have_equal_change(own: &OwnEdit, fields: &[Field], transition: &Transition<'_>) -> bool {
    let winner = transition.winner;
    transition.previous.is_some_and(|previous| {
        previous.body.deleted != winner.body.deleted
            || (fields.iter()).any(|field| {
                extract_field(&previous.body, *field) != extract_field(&winner.body, *field)
            })
    }) && own.is_included_in(winner)
}

/// Lists the fields in which `own`, or a successor that replaced its `change`, undoes a change of
/// `lost_ancestors` that another author has made too. The first of them is the parent of `own`.
fn list_shared_revert_fields(
    own: &OwnEdit,
    change: &RemainingChange,
    fork: &Body,
    lost_ancestors: &[VerifiedEdit],
    remove_lost_changes: impl FnOnce() -> Body,
) -> Vec<Field> {
    let Some(base) = lost_ancestors.first().map(|parent| &parent.body) else {
        return Vec::new();
    };
    let other = LazyCell::new(remove_lost_changes);
    let mut fields = Vec::new();
    for ancestor in lost_ancestors {
        let lost = remove_undone_changes(fork, &ancestor.body, base);
        let reverted = list_wrongly_reverted_fields([fork, &lost, &own.edit.body], &other);
        fields.extend(reverted.into_iter().filter(|field| {
            *field == Field::Deleted
                || extract_field(base, *field) != extract_field(&own.edit.body, *field)
        }));
    }
    for tip in &change.tips {
        let reverted = list_wrongly_reverted_fields([fork, base, tip], &other);
        fields.extend(reverted.into_iter().filter(|field| {
            let [base, own, tip] =
                [base, &change.body, tip].map(|body| extract_field(body, *field));
            !is_change_included(&base, &own, &tip)
        }));
    }
    let all_fields = [Field::Title, Field::Tags, Field::Synopsis, Field::Deleted];
    Vec::from_iter(
        all_fields
            .into_iter()
            .filter(|field| fields.contains(field)),
    )
}

/// Lists the fields in which `merged` lacks words of `current` that a successor of `own` added. If one
/// of `versions` has merged that successor before `own`, its author does not add them again.
fn list_overridden_fields(
    own: &OwnEdit,
    change: &RemainingChange,
    versions: &[Node],
    ancestry: &Ancestry<'_>,
    [current, merged]: [&Body; 2],
) -> Vec<Field> {
    let merged_successors = Vec::from_iter(
        change
            .successors
            .iter()
            .filter(|successor| (versions.iter()).any(|node| node.is_merge_of(&[successor.id()]))),
    );
    let mut fields = TEXT_FIELDS.to_vec();
    fields.retain(|field| {
        let is_overridden = |base: &Body, successor: &VerifiedEdit| {
            let [base, successor, current, merged] =
                [base, &successor.body, current, merged].map(|body| extract_field(body, *field));
            is_addition_removed(&base, &successor, &current, &merged)
        };
        // A successor can also have inherited the words from a revoked one.
        (merged_successors.iter()).any(|successor| is_overridden(&own.edit.body, successor))
            && change.successors.iter().any(|successor| {
                (successor.parent().and_then(|id| ancestry.read_body(&id)))
                    .is_none_or(|parent| is_overridden(&parent, successor))
            })
    });
    fields
}

/// Lists the fields in which `change` restores text that one of `lost_ancestors` removed, and that
/// `current` still has. The first of them is the parent of the edit.
fn list_duplicating_fields(
    change: &RemainingChange,
    fork: &Body,
    lost_ancestors: &[VerifiedEdit],
    current: &Body,
) -> Vec<Field> {
    let Some((parent, ancestors)) = lost_ancestors.split_first() else {
        return Vec::new();
    };
    let mut fields = TEXT_FIELDS.to_vec();
    fields.retain(|field| {
        let [base, own, current] =
            [&parent.body, &change.body, current].map(|body| extract_field(body, *field));
        base != own
            && (ancestors.iter().map(|edit| &edit.body).chain([fork])).any(|earlier| {
                let earlier = extract_field(earlier, *field);
                remove_undone_changes(&earlier, &base, &own)
                    .is_duplicate_restoration(&base, &current)
                    || own.repeats_removed_words([&earlier, &base], &current)
            })
    });
    fields
}

/// Returns the oldest reapplication below the winner that has the change of `own`. One that repeats
/// an accepting fix together with later fixes names only the last of them.
fn find_shared_reapplication(own: &OwnEdit, ancestry: &mut Ancestry<'_>) -> Option<Rank> {
    let versions = ancestry.list_ancestors(Some(own.entry.rank));
    let reapplications = versions.iter().rev().filter(|node| node.original.is_some());
    find_redundant_version(own, reapplications.take(MAX_LOST_ANCESTOR_COUNT), ancestry)
}

/// Returns the first of `versions` in which the change of `own` is redundant.
fn find_redundant_version<'a>(
    own: &OwnEdit,
    versions: impl Iterator<Item = &'a Node>,
    ancestry: &Ancestry<'_>,
) -> Option<Rank> {
    versions.map(|node| node.rank).find(|rank| {
        (ancestry.read_body(&rank.id))
            .is_some_and(|body| own.compare_text(&body, is_change_redundant))
    })
}

/// Lists the winner and its ancestors since the fork, or nothing unless the fork is known to lack the
/// change of `own`.
fn list_possible_equal_changes(
    own: &OwnEdit,
    fork_rank: Option<Rank>,
    ancestry: &mut Ancestry<'_>,
) -> Vec<Node> {
    match fork_rank.and_then(|rank| ancestry.read_body(&rank.id)) {
        Some(fork) if !own.compare_text(&fork, is_change_redundant) => {
            ancestry.list_ancestors(fork_rank)
        }
        _ => Vec::new(),
    }
}

/// Returns whether `node` can have changed a field in which `current` and `merged` differ.
fn may_change_same_field(
    node: &Node,
    ancestry: &Ancestry<'_>,
    [current, merged]: [&Body; 2],
) -> bool {
    let [Some(parent), Some(body)] =
        [node.parent, Some(node.rank.id)].map(|id| ancestry.read_body(&id?))
    else {
        return true;
    };
    parent.deleted != body.deleted
        || current.deleted != merged.deleted
        || parent.title != body.title && current.title != merged.title
        || parent.tags != body.tags && current.tags != merged.tags
        || parent.synopsis != body.synopsis && current.synopsis != merged.synopsis
}

/// Returns the oldest own version since the fork that made the same change of the text as `own`.
fn find_equal_change(
    own: &OwnEdit,
    fork_rank: Option<Rank>,
    ancestry: &mut Ancestry<'_>,
) -> Option<Rank> {
    let mut versions = list_possible_equal_changes(own, fork_rank, ancestry);
    versions.retain(|node| node.author == own.edit.author());
    find_redundant_version(
        own,
        versions.iter().rev().take(MAX_COMPARED_VERSION_COUNT),
        ancestry,
    )
}

/// Returns whether a version since the fork made the same change as `own`, which `winner` still has.
fn is_equal_change_kept(
    own: &OwnEdit,
    fork_rank: Option<Rank>,
    ancestry: &mut Ancestry<'_>,
    winner: &VerifiedEdit,
) -> bool {
    let Some(base) = own.get_base().filter(|_| own.is_included_in(winner)) else {
        return false;
    };
    let versions = list_possible_equal_changes(own, fork_rank, ancestry);
    let bodies = versions
        .iter()
        .map_while(|node| ancestry.read_body(&node.rank.id));
    is_change_inherited(&base, &own.edit.body, bodies)
}

/// Returns whether `winner` has text that `own` replaced, and that `previous` had not restored.
fn has_replaced_text(own: &OwnEdit, previous: &VerifiedEdit, winner: &VerifiedEdit) -> bool {
    (own.get_base()).is_none_or(|base| has_restored_text(&base, own, previous, winner))
}

/// Like [`has_replaced_text`], for the text `base` of any ancestor of `own`.
fn has_restored_text(
    base: &Body,
    own: &OwnEdit,
    previous: &VerifiedEdit,
    winner: &VerifiedEdit,
) -> bool {
    let remaining = remove_undone_changes(base, &own.edit.body, &previous.body);
    remove_undone_changes(base, &remaining, &winner.body) != remaining
}

/// Lists the fields in which `body` lacks the change of `own`.
fn list_missing_fields(own: &OwnEdit, body: &Body) -> Vec<Field> {
    let Some(base) = own
        .get_base()
        .filter(|_| own.is_text_change() && !body.deleted)
    else {
        return vec![Field::Deleted];
    };
    let is_missing = |field: &Field| {
        let [base, own, body] =
            [&*base, &own.edit.body, body].map(|body| extract_field(body, *field));
        !is_change_included(&base, &own, &body)
    };
    Vec::from_iter(
        [Field::Title, Field::Tags, Field::Synopsis]
            .into_iter()
            .filter(is_missing),
    )
}

fn is_retry_age(previous_age: u64, age: u64) -> bool {
    age <= EAGER_RETRY_COUNT || age.checked_ilog2() != previous_age.checked_ilog2()
}

/// Adds the reapplications that a restored backup does not list. One that names an edit also
/// repeats the changes of the own edits on which that edit directly builds, unless its text lacks them.
fn recover_reapplications(edits: &mut [OwnEdit], ancestry: &mut Ancestry<'_>) {
    let mut inherited_ids = BTreeMap::new();
    for own in edits.iter_mut().rev() {
        let (id, entry) = (own.edit.id(), &own.entry);
        let reapplication =
            match ancestry.find_ancestor(&entry.rank, |node| node.original == Some(id)) {
                Descent::Found(node) => Some((node.rank.id, id)),
                _ if matches!(entry.state, State::Conflict(_)) => None,
                _ => (inherited_ids.remove(&Some(id))).and_then(|(reapplication, original_id)| {
                    let [original, body] =
                        [original_id, reapplication].map(|id| ancestry.read_body(&id));
                    (original.zip(body).filter(|_| own.get_base().is_some()))
                        .is_none_or(|(original, body)| own.has_remainder(&original, &body))
                        .then_some((reapplication, original_id))
                }),
            };
        if let Some(ids) = reapplication.filter(|(id, _)| !entry.reapplications.contains(id)) {
            own.entry.reapplications.push(ids.0);
            inherited_ids.insert(own.edit.parent(), ids);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlap_is_merged_22_times_in_1024_versions() {
        let retry_count = (1..=1024).filter(|age| is_retry_age(age - 1, *age)).count();
        assert_eq!(retry_count, 22);
        assert!(is_retry_age(100, 300) && !is_retry_age(100, 100));
    }
}
