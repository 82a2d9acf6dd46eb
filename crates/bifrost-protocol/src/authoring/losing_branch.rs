//! Limits a resolution by the other edits on the losing branch of a conflict.
//!
//! The author's words prevail only over the concurrent edits that the conflict is about. They neither
//! override a successor, nor take unrelated text for a lost addition that the edit removed again.

use bifrost_record::{
    Body, EditId, Field, VerifiedEdit, is_addition_removed, is_change_included, merge_bodies,
    remove_undone_changes,
};

use super::OutcomeReader;
use super::ancestry::{Ancestry, FetchedHistory};
use super::own_edit::OwnEdit;
use super::rebase::{Rebase, RemainingChange};
use super::resolution::Resolution;
use super::reverts::{TEXT_FIELDS, copy_field, extract_field};
use crate::store::StoreError;

/// The change of one edit, with its branch since the fork.
pub(super) struct LosingBranch {
    /// The text of the fork, if it is known.
    fork: Option<Body>,
    base: Body,
    change: RemainingChange,
    edit: VerifiedEdit,
    /// The successors that undid a part of the change.
    undoing_ids: Vec<EditId>,
    /// Each successor with the text of its parent, in ascending rank.
    successors: Vec<(VerifiedEdit, Body)>,
}

impl OutcomeReader {
    /// Reads the branch of `own` from the store and from `versions`.
    pub(super) fn read_losing_branch(
        &self,
        own: &OwnEdit,
        base: &Body,
        own_edits: &[OwnEdit],
        versions: &[VerifiedEdit],
    ) -> Result<LosingBranch, StoreError> {
        let reader = &*self.reader;
        let winner = (reader.get_winner(own.edit.key())?).unwrap_or_else(|| own.edit.clone());
        let mut fetched = FetchedHistory::default();
        fetched.add_versions(versions);
        let mut ancestry = Ancestry::new(reader, &fetched, (&winner).into());
        let fork_rank = ancestry.find_common_ancestor(*own.edit.rank());
        let lost_nodes = ancestry.list_branch_changes((&own.edit).into(), fork_rank);
        let lost_ids =
            Vec::from_iter((lost_nodes.iter()).map(|node| node.original.unwrap_or(node.rank.id)));
        let (change, undoing_ids) = Rebase::new(reader, &self.roles, &winner)
            .with_fetched_versions(versions)
            .compute_remaining_change(own, base, None, own_edits, &lost_ids);
        let successors = (change.successors.iter())
            .filter_map(|edit| Some((edit.clone(), ancestry.read_body(&edit.parent()?)?)))
            .collect();
        let fork = match fork_rank {
            _ if own.edit.parent().is_none() => Some(base.clone()),
            Some(rank) if rank == *own.edit.rank() => Some(base.clone()),
            rank => rank.and_then(|rank| ancestry.read_body(&rank.id)),
        };
        Ok(LosingBranch {
            fork,
            base: base.clone(),
            change,
            edit: own.edit.clone(),
            undoing_ids,
            successors,
        })
    }
}

fn has_conflict(base: &Body, own: &Body, other: &Body) -> bool {
    !merge_bodies(base, own, other).conflicts.is_empty()
}

impl LosingBranch {
    /// Applies the change without the parts that successors undid, and that `descendant` lacks.
    pub fn apply_change(&self, descendant: Option<&Body>, resolution: &mut Resolution) {
        let mut base = self.base.clone();
        let own = descendant.map_or(self.change.body.clone(), |body| {
            remove_undone_changes(&base, &self.change.body, body)
        });
        if !(base.deleted || own.deleted || resolution.merge.body.deleted) {
            for field in TEXT_FIELDS {
                match self.find_field_base(field, &own, &resolution.merge.body) {
                    Some(field_base) => copy_field(field, &field_base, &mut base),
                    None => resolution.add_ambiguous_field(field),
                }
            }
        }
        resolution.apply_change(&base, &own);
        for (successor, _) in &self.successors {
            if self.undoing_ids.contains(&successor.id()) {
                self.record_undoing_successor(successor, resolution);
            }
        }
    }

    fn record_undoing_successor(&self, successor: &VerifiedEdit, resolution: &mut Resolution) {
        let successors = resolution
            .undoing_successors
            .entry(self.edit.id())
            .or_default();
        if successor.author() != self.edit.author() && !successors.contains(successor) {
            successors.push(successor.clone());
        }
    }

    /// Returns `field` of the base, without the lost changes that `own` undid and `current` lacks.
    /// Returns `None` if `current` may have unrelated text at the position of lost text that `own` removed.
    fn find_field_base(&self, field: Field, own: &Body, current: &Body) -> Option<Body> {
        let [mut base, own, current] =
            [&self.base, own, current].map(|body| extract_field(body, field));
        let fork = self.fork.as_ref().map(|fork| extract_field(fork, field));
        if fork.as_ref() == Some(&base) {
            return Some(base);
        }
        if let Some(kept) = (fork.as_ref()).map(|fork| remove_undone_changes(fork, &base, &own))
            && (has_conflict(&base, &kept, &current)
                || kept.is_duplicate_restoration(&base, &current))
        {
            base = is_change_included(&base, &kept, &current).then_some(kept)?;
        }
        if fork.is_some_and(|fork| own.repeats_removed_words([&fork, &base], &current)) {
            return None;
        }
        (!has_conflict(&base, &own, &current) || !is_change_included(&base, &own, &current))
            .then_some(base)
    }

    /// Repeats the changes of successors that `current` has and `resolution` lacks, and
    /// marks the fields in which `resolution` still overrides one of them.
    pub fn keep_successors(&self, current: &Body, resolution: &mut Resolution) {
        if resolution.merge.body.deleted {
            return;
        }
        for field in TEXT_FIELDS {
            let extract = |body: &Body| extract_field(body, field);
            let [base, own, current, mut result] = [
                &self.base,
                &self.change.body,
                current,
                &resolution.merge.body,
            ]
            .map(extract);
            let mut changes = Vec::from_iter(
                (self.successors.iter())
                    .filter(|(edit, parent)| !edit.body.deleted && !parent.deleted)
                    .map(|(edit, parent)| (edit, extract(parent), extract(&edit.body))),
            );
            changes.retain(|(_, before, after)| before != after);
            if changes.is_empty() || result == current {
                continue;
            }
            let tips = self.change.tips.iter().filter(|tip| !tip.deleted);
            let tips = Vec::from_iter(tips.map(extract));
            let mut is_ambiguous = false;
            for (successor, before, after) in &changes {
                let is_included = |body: &Body| is_change_included(before, after, body);
                if is_included(&current) && !is_included(&result) && tips.iter().any(is_included) {
                    let merge = merge_bodies(before, after, &result);
                    if !merge.conflicts.is_empty() {
                        is_ambiguous = true;
                        continue;
                    }
                    if is_change_included(&base, &own, before)
                        && !is_change_included(&base, &own, after)
                    {
                        self.record_undoing_successor(successor, resolution);
                    }
                    result = merge.body;
                } else if is_included(&current) && is_included(&result) {
                    // `current` can lack lost text by chance, so `result` may repeat an undone undo.
                    is_ambiguous |= !tips.iter().any(is_included)
                        && (tips.iter()).any(|tip| is_change_included(after, before, tip));
                }
            }
            // An unmerged correction of the same author is a conflict that this user can resolve next.
            let has_foreign_change =
                (changes.iter()).any(|(edit, ..)| edit.author() != self.edit.author());
            // Without its undone parts, a rewritten sentence can be a text that nobody wrote.
            let is_partly_undone = own != extract(&self.edit.body);
            let is_overridden = |tip: &Body| {
                (has_foreign_change || is_partly_undone)
                    && !is_change_included(&base, &own, tip)
                    && !is_change_included(&own, tip, &result)
                    || (changes.iter()).any(|(_, before, after)| {
                        [after, tip]
                            .into_iter()
                            .all(|body| is_addition_removed(before, body, &current, &result))
                    })
            };
            // A successor that only deleted text has no words that could replace the added ones.
            let has_deleted_addition = |tip: &Body| {
                is_addition_removed(&current, &own, &result, tip)
                    && is_addition_removed(&base, &own, &result, tip)
                    && !is_addition_removed(&own, tip, tip, &Body::default())
            };
            if is_ambiguous
                || (tips.iter()).any(|tip| is_overridden(tip) || has_deleted_addition(tip))
            {
                resolution.add_ambiguous_field(field);
            }
            copy_field(field, &result, &mut resolution.merge.body);
        }
    }
}
