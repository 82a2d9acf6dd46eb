//! Relates the versions of a history to the winner, one page at a time.

use bifrost_record::{Body, EditId, VerifiedEdit, is_change_included, is_change_redundant};
use serde::{Deserialize, Serialize};

/// Limit on the reapplied edits, and on the parents, that a cursor carries to the next page.
const MAX_CARRIED_ID_COUNT: usize = 8;
/// Limit on the ancestors that are searched for the change of one losing version.
const MAX_COMPARED_ANCESTOR_COUNT: usize = 256;

/// How a version relates to the winner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Relation {
    Current,
    Ancestor,
    /// It lost to a concurrent edit, and its change was merged.
    Concurrent,
    /// It lost to a concurrent edit, and its change is not in the winner.
    Conflict,
    Revoked,
    /// No reachable peer has the versions between it and the winner.
    Unknown,
}

/// What the higher pages say about the lower ones.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lineage {
    next_ancestor: Option<EditId>,
    /// Edits that an ancestor may reapply, each with that ancestor.
    reapplied_ids: Vec<(EditId, EditId)>,
    /// The parents that are not listed yet, each with the generation on which its child builds.
    missing_parents: Vec<(EditId, u64)>,
}

fn pair_with_original(edit: &VerifiedEdit) -> Option<(EditId, EditId)> {
    Some((edit.original()?, edit.id()))
}

/// Returns `base`, with the fields that `edit` changed as they are in `latest`.
fn select_changed_fields(base: &Body, edit: &Body, latest: &Body) -> Body {
    let select_source = |is_changed| if is_changed { latest } else { base };
    Body {
        title: select_source(edit.title != base.title).title.clone(),
        tags: select_source(edit.tags != base.tags).tags.clone(),
        synopsis: select_source(edit.synopsis != base.synopsis)
            .synopsis
            .clone(),
        deleted: select_source(edit.deleted != base.deleted).deleted,
        summary: String::new(),
    }
}

impl Lineage {
    pub fn new(winner: Option<&VerifiedEdit>) -> Self {
        Self {
            next_ancestor: winner.and_then(VerifiedEdit::parent),
            reapplied_ids: Vec::from_iter(winner.and_then(pair_with_original)),
            missing_parents: Vec::new(),
        }
    }

    /// Lists the versions that belong on the next pages even if they are revoked.
    pub fn list_required_ids(&self) -> Vec<EditId> {
        let parent_ids = self.missing_parents.iter().rev().map(|(id, _)| *id);
        self.next_ancestor.into_iter().chain(parent_ids).collect()
    }

    /// Returns the parents of `versions` and those that the higher pages lacked, as in `missing_parents`.
    pub fn collect_parents(&mut self, versions: &[VerifiedEdit]) -> Vec<(EditId, u64)> {
        let mut parents = std::mem::take(&mut self.missing_parents);
        parents.extend(
            (versions.iter())
                .filter_map(|version| Some((version.parent()?, version.signed_generation()))),
        );
        let is_missing =
            |(id, _): &&(EditId, u64)| versions.iter().all(|version| version.id() != *id);
        self.missing_parents
            .extend((parents.iter().rev().filter(is_missing)).take(MAX_CARRIED_ID_COUNT));
        self.missing_parents.reverse();
        parents
    }

    /// Returns the first ancestor that `versions` lack, if any of them are below its child.
    pub fn find_missing_ancestor(&self, versions: &[VerifiedEdit]) -> Option<EditId> {
        let follow_parent = |id, version: &VerifiedEdit| match id == Some(version.id()) {
            true => version.parent(),
            false => id,
        };
        let (last_version, versions) = versions.split_last()?;
        (versions.iter().fold(self.next_ancestor, follow_parent))
            .filter(|id| *id != last_version.id())
    }

    /// Returns the relation of each of `versions`, the next page in descending rank.
    /// `missing_ancestor` is the edit of [`Self::find_missing_ancestor`], if it is available.
    pub fn classify_versions(
        &mut self,
        versions: &[VerifiedEdit],
        winner: Option<&VerifiedEdit>,
        missing_ancestor: Option<&VerifiedEdit>,
        read_edit: impl Fn(EditId) -> Option<VerifiedEdit>,
    ) -> Vec<Relation> {
        let find_version =
            |id| (versions.iter().chain(missing_ancestor)).find(|edit| edit.id() == id);
        let classify_version = |version: &VerifiedEdit| {
            let Some(winner) = winner.filter(|winner| winner.id() != version.id()) else {
                return Relation::Ancestor;
            };
            if self.next_ancestor == Some(version.id()) {
                self.next_ancestor = version.parent();
                self.reapplied_ids.extend(pair_with_original(version));
                return Relation::Ancestor;
            }
            let get_edit = |id| find_version(id).cloned().or_else(|| read_edit(id));
            let parent = version.parent().map(get_edit);
            let compare_text =
                |other: &VerifiedEdit, has_change: fn(&Body, &Body, &Body) -> bool| match &parent {
                    Some(Some(parent)) => has_change(&parent.body, &version.body, &other.body),
                    Some(None) => false,
                    None => has_change(&Body::absent(), &version.body, &other.body),
                };
            let is_included = |other: &VerifiedEdit| compare_text(other, is_change_included);
            let is_merged = match self
                .reapplied_ids
                .iter()
                .position(|(id, _)| *id == version.id())
            {
                Some(index) => {
                    // One reapplication covers a chain of edits by its author, except the conflicts.
                    let (_, reapplication_id) = self.reapplied_ids.remove(index);
                    let own_parent = (parent.iter().flatten())
                        .filter(|parent| parent.author() == version.author());
                    (self.reapplied_ids)
                        .extend(own_parent.map(|parent| (parent.id(), reapplication_id)));
                    get_edit(reapplication_id).is_none_or(|reapplication| {
                        let chain_end = (reapplication.original()).filter(|id| *id != version.id());
                        is_included(&reapplication)
                            || match (&parent, chain_end.and_then(get_edit)) {
                                (Some(Some(parent)), Some(end)) => {
                                    let own = select_changed_fields(
                                        &parent.body,
                                        &version.body,
                                        &end.body,
                                    );
                                    is_change_included(&parent.body, &own, &reapplication.body)
                                }
                                (_, end) => end.is_none_or(|end| !is_included(&end)),
                            }
                    })
                }
                None if self
                    .next_ancestor
                    .is_some_and(|id| find_version(id).is_none()) =>
                {
                    return Relation::Unknown;
                }
                None => version.original().is_some(),
            };
            // A concurrent edit can have made the same change, which later ones extended.
            let mut ancestors =
                std::iter::successors(Some(winner.clone()), |child| get_edit(child.parent()?))
                    .take_while(|ancestor| {
                        ancestor.id() == winner.id() || ancestor.rank() > version.rank()
                    })
                    .take(MAX_COMPARED_ANCESTOR_COUNT);
            match is_merged
                || is_included(winner)
                    && ancestors.any(|ancestor| compare_text(&ancestor, is_change_redundant))
            {
                true => Relation::Concurrent,
                false => Relation::Conflict,
            }
        };
        let relations = versions.iter().map(classify_version).collect();
        let excess_count = self
            .reapplied_ids
            .len()
            .saturating_sub(MAX_CARRIED_ID_COUNT);
        self.reapplied_ids.drain(..excess_count);
        relations
    }
}
