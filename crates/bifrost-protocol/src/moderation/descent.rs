//! Keeps an acceptance from repeating a change on which the winner already builds.
//!
//! Revoked and pending edits do not spread, so a queue can have one that is an ancestor of the winner.
//! Its merge would restore the words that a later edit has removed.

use std::collections::BTreeMap;

use bifrost_record::{Body, EditId, Field, Rank, Validity, VerifiedEdit};

use super::Moderation;
use crate::Context;
use crate::errors::{CommandError, ConflictCause};

/// Limit on the ancestors that the event loop reads for one acceptance.
const MAX_ANCESTOR_COUNT: usize = 4096;

/// Whether a winner builds on a reviewed edit.
enum Descent {
    Found,
    NotFound,
    /// The ancestor with this rank names this parent or original, which is missing.
    Gap(Rank, EditId),
    TooDeep,
}

impl Moderation {
    fn find_descent(
        &self,
        context: &Context,
        edit: &VerifiedEdit,
        winner: &VerifiedEdit,
        ancestors: &[VerifiedEdit],
    ) -> Descent {
        // No valid edit builds on a proposal.
        if context.roles.check_edit(edit) == Validity::Proposal {
            return Descent::NotFound;
        }
        let fetched = BTreeMap::from_iter(ancestors.iter().map(|edit| (edit.id(), edit)));
        // Each has whether a reapplication repeats it. That also repeats the edits of its author on
        // which its original directly builds.
        let mut versions = vec![(winner.clone(), false)];
        let mut result = Descent::NotFound;
        for _ in 0..MAX_ANCESTOR_COUNT {
            let Some((child, is_repeated)) = versions.pop() else {
                return result;
            };
            let is_same_author = child.author() == edit.author();
            let can_repeat = is_same_author && child.is_protected() == edit.is_protected();
            if is_repeated && !can_repeat {
                continue;
            } else if child.get_change_id() == edit.get_change_id()
                || child.parent() == Some(edit.id())
            {
                return Descent::Found;
            } else if child.rank() <= edit.rank() {
                continue;
            }
            let parent_id = child.parent().filter(|id| Some(*id) != edit.parent());
            let original_id = child.original().filter(|_| can_repeat);
            for (id, is_repeated) in [(parent_id, is_repeated), (original_id, true)] {
                let Some(id) = id else { continue };
                let version = (fetched.get(&id).map(|edit| (*edit).clone()))
                    .or_else(|| self.read_held_edit(context, &id));
                match version {
                    Some(version) => versions.push((version, is_repeated)),
                    None => result = Descent::Gap(*child.rank(), id),
                }
            }
        }
        Descent::TooDeep
    }

    /// Returns the edit `id` from the store or the review queue.
    pub(super) fn read_held_edit(&self, context: &Context, id: &EditId) -> Option<VerifiedEdit> {
        (context.reader.get_edit(id).ok().flatten())
            .or_else(|| (self.get_reviewed_edit(context, id).ok()).filter(|edit| edit.id() == *id))
    }

    pub(crate) fn find_acceptance_gap(
        &self,
        context: &Context,
        edit: &VerifiedEdit,
        ancestors: &[VerifiedEdit],
    ) -> Option<(Rank, EditId)> {
        let winner = context.reader.get_winner(edit.key()).ok()??;
        match self.find_descent(context, edit, &winner, ancestors) {
            Descent::Gap(rank, id) => Some((rank, id)),
            _ => None,
        }
    }

    /// Refuses `merged`, the merge of `edit` into `winner`, if it may undo a successor of `edit`.
    pub(super) fn check_unapplied(
        &self,
        context: &Context,
        edit: &VerifiedEdit,
        merged: &Body,
        winner: Option<&VerifiedEdit>,
        ancestors: &[VerifiedEdit],
    ) -> Result<(), CommandError> {
        let Some(winner) = winner.filter(|winner| !winner.body.has_equal_text(merged)) else {
            return Ok(());
        };
        let cause = match self.find_descent(context, edit, winner, ancestors) {
            Descent::Found => ConflictCause::Overlap(list_differing_fields(merged, &winner.body)),
            // Other authors build only on an edit that was valid once.
            Descent::Gap(..) | Descent::TooDeep
                if context.roles.check_edit(edit) == Validity::Revoked =>
            {
                ConflictCause::MissingHistory
            }
            _ => return Ok(()),
        };
        Err(CommandError::Merge(cause))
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
