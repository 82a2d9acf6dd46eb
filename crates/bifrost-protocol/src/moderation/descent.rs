//! Keeps an acceptance from repeating a change on which the winner already builds.
//!
//! Revoked and pending edits do not spread, so a queue can have one that is an ancestor of the winner.
//! Its merge would restore the words that a later edit has removed.

use std::collections::BTreeMap;

use bifrost_record::{Body, EditId, Field, Rank, Validity, VerifiedEdit};

use super::Moderation;
use crate::Context;
use crate::catalog::in_flight::{is_change_omitted, list_base_ids};
use crate::errors::{CommandError, ConflictCause};

/// Limit on the ancestors that the event loop reads in one call.
const MAX_ANCESTOR_COUNT: usize = 4096;
/// Limit on the versions that one search visits below originals. Their paths can join, so crafted
/// reapplications could make their number exponential.
const MAX_REPEATED_COUNT: usize = 65_536;

/// The progress of the search for a reviewed edit among the ancestors of a winner.
#[derive(Clone, Debug, Default)]
pub struct DescentSearch {
    /// The winner at which the search began.
    winner_id: Option<EditId>,
    is_found: bool,
    repeated_count: usize,
    unread: Vec<Reference>,
    /// The references to versions that were neither held nor fetched.
    missing: Vec<Reference>,
}

/// A version that an ancestor of the winner names as its parent or original.
#[derive(Clone, Debug)]
struct Reference {
    id: EditId,
    child_rank: Rank,
    /// The reapplication that can repeat the version. Besides its original, it can repeat the edits
    /// of its author on which that directly builds.
    reapplication: Option<VerifiedEdit>,
}

impl DescentSearch {
    /// Returns whether another call can advance the search without further versions.
    pub fn has_unread_versions(&self) -> bool {
        !self.has_ended() && !self.unread.is_empty()
    }

    /// Returns the rank and the missing parent or original of a version that can build on the edit.
    pub fn get_gap(&self) -> Option<(Rank, EditId)> {
        let reference = self.missing.last().filter(|_| !self.has_ended())?;
        Some((reference.child_rank, reference.id))
    }

    fn has_ended(&self) -> bool {
        self.is_found || self.repeated_count >= MAX_REPEATED_COUNT
    }
}

impl Moderation {
    /// Searches the ancestors of `winner` for `edit`, and continues `earlier` once it reaches the
    /// winner of that search. Without `winner`, it only continues `earlier`.
    fn search_descent(
        &self,
        context: &Context,
        edit: &VerifiedEdit,
        winner: Option<&VerifiedEdit>,
        earlier: DescentSearch,
        ancestors: &[VerifiedEdit],
    ) -> DescentSearch {
        // No valid edit builds on a proposal, but one can build on the original of a reapplication.
        // For any other proposal, only a held ancestor that accepts it counts.
        let is_plain_proposal =
            context.roles.check_edit(edit) == Validity::Proposal && edit.original().is_none();
        let fetched = BTreeMap::from_iter(
            (ancestors.iter().chain(winner).chain([edit])).map(|edit| (edit.id(), edit)),
        );
        let read_edit = |id: &EditId| {
            (fetched.get(id).map(|edit| (*edit).clone()))
                .or_else(|| self.read_held_edit(context, id))
        };
        let original = edit.original().and_then(|id| read_edit(&id));
        let base_ids = list_base_ids(&context.roles, edit, read_edit);
        let min_rank =
            (original.as_ref()).map_or(edit.rank(), |other| edit.rank().min(other.rank()));
        // After a rollback, a reapplication can rank below its original, but signs a higher generation.
        let min_generation = (original.iter().map(VerifiedEdit::signed_generation))
            .fold(edit.signed_generation(), u64::min);
        let mut search = DescentSearch {
            winner_id: winner.map(VerifiedEdit::id).or(earlier.winner_id),
            ..DescentSearch::default()
        };
        search.unread.extend(search.winner_id.map(|id| Reference {
            id,
            child_rank: *edit.rank(),
            reapplication: None,
        }));
        let mut earlier = Some(earlier);
        for _ in 0..MAX_ANCESTOR_COUNT {
            let has_ended = search.has_ended();
            let Some(reference) = search.unread.pop_if(|_| !has_ended) else {
                break;
            };
            let reapplication = reference.reapplication.as_ref();
            search.repeated_count += usize::from(reapplication.is_some());
            if let Some(earlier) = earlier.take_if(|earlier| {
                earlier.winner_id == Some(reference.id) && reapplication.is_none()
            }) {
                search.is_found = earlier.is_found;
                search.repeated_count += earlier.repeated_count;
                search.unread.extend(earlier.unread);
                for reference in earlier.missing {
                    match fetched.contains_key(&reference.id) {
                        true => search.unread.push(reference),
                        false => search.missing.push(reference),
                    }
                }
                continue;
            }
            if Some(reference.id) == edit.parent() || base_ids.contains(&reference.id) {
                continue;
            }
            let Some(child) = read_edit(&reference.id) else {
                search
                    .missing
                    .extend((!is_plain_proposal).then_some(reference));
                continue;
            };
            // The owner can roll back the decision of an acceptance on which the winner builds.
            if reapplication.is_none() && child.get_accepted_id() == Some(edit.get_change_id()) {
                search.is_found = true;
                continue;
            }
            let is_same_author = child.author() == edit.author();
            let can_repeat =
                !is_plain_proposal && is_same_author && child.is_protected() == edit.is_protected();
            let found_id = match child.get_change_id() == edit.get_change_id() {
                true => Some(child.id()),
                false => {
                    (child.parent()).filter(|id| [edit.id(), edit.get_change_id()].contains(id))
                }
            };
            if reapplication.is_some() && !can_repeat {
                continue;
            } else if let Some(id) = found_id.filter(|_| !is_plain_proposal) {
                search.is_found = !reapplication.is_some_and(|reapplication| {
                    read_edit(&id)
                        .is_some_and(|found| is_change_omitted(&found, reapplication, read_edit))
                });
                continue;
            } else if child.rank() <= min_rank && child.signed_generation() <= min_generation {
                continue;
            }
            let original_id = child.original().filter(|_| can_repeat);
            // Below an original, only the reapplication that was reached first is a known ancestor.
            for (id, reapplication) in [
                (child.parent(), reapplication),
                (original_id, reapplication.or(Some(&child))),
            ] {
                search.unread.extend(id.map(|id| Reference {
                    id,
                    child_rank: *child.rank(),
                    reapplication: reapplication.cloned(),
                }));
            }
        }
        search
    }

    /// Returns the edit `id` from the store or the review queue.
    pub(super) fn read_held_edit(&self, context: &Context, id: &EditId) -> Option<VerifiedEdit> {
        (context.reader.get_edit(id).ok().flatten())
            .or_else(|| (self.get_reviewed_edit(context, id).ok()).filter(|edit| edit.id() == *id))
    }

    pub(crate) fn advance_descent_search(
        &self,
        context: &Context,
        edit: &VerifiedEdit,
        search: DescentSearch,
        ancestors: &[VerifiedEdit],
    ) -> DescentSearch {
        let winner = match search.winner_id {
            Some(_) => None,
            None => context.reader.get_winner(edit.key()).ok().flatten(),
        };
        self.search_descent(context, edit, winner.as_ref(), search, ancestors)
    }

    /// Refuses `merged`, the merge of `edit` into `winner`, if it may undo a successor of `edit`.
    pub(super) fn check_unapplied(
        &self,
        context: &Context,
        edit: &VerifiedEdit,
        merged: &Body,
        winner: Option<&VerifiedEdit>,
        earlier: DescentSearch,
        ancestors: &[VerifiedEdit],
    ) -> Result<(), CommandError> {
        let Some(winner) = winner.filter(|winner| !winner.body.has_equal_text(merged)) else {
            return Ok(());
        };
        let search = self.search_descent(context, edit, Some(winner), earlier, ancestors);
        if search.is_found {
            let fields = list_differing_fields(merged, &winner.body);
            Err(CommandError::Merge(ConflictCause::Overlap(fields)))
        } else if context.roles.check_edit(edit) != Validity::Revoked {
            // Other authors build only on an edit that was valid once.
            Ok(())
        } else if !search.unread.is_empty() {
            Err(CommandError::Conflict(format!(
                "the current version has over {MAX_ANCESTOR_COUNT} ancestors, and some are not yet compared with the edit; repeat the command, or pass --overwrite (API: resolution)"
            )))
        } else if !search.missing.is_empty() {
            Err(CommandError::Merge(ConflictCause::MissingHistory))
        } else {
            Ok(())
        }
    }
}

fn list_differing_fields(body: &Body, other: &Body) -> Vec<Field> {
    if body.deleted != other.deleted {
        return vec![Field::Deleted];
    }
    let fields = [
        (body.title != other.title).then_some(Field::Title),
        (body.tags != other.tags).then_some(Field::Tags),
        (body.synopsis != other.synopsis).then_some(Field::Synopsis),
    ];
    fields.into_iter().flatten().collect()
}
