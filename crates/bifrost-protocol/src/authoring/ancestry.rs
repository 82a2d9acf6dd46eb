//! The chain of parents below a winner, read as far as each question needs.

use std::collections::BTreeMap;

use bifrost_record::{Body, EditId, PeerId, Rank, VerifiedEdit};

use crate::store::StoreReader;

/// Limit on the ancestors that are read or fetched for one video: about 5 MB of [`Node`]s.
pub(super) const MAX_ANCESTOR_COUNT: usize = 16_384;
/// Limit on the text of the ancestors that is fetched or compared for one video.
pub(super) const MAX_TEXT_BYTES: usize = 1 << 20;
/// Limit on the acceptances that are followed from one accepting fix.
const MAX_NESTED_ACCEPTANCE_COUNT: usize = 16;

/// The part of an edit that decides descent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Node {
    pub rank: Rank,
    pub parent: Option<EditId>,
    pub original: Option<EditId>,
    pub accepted_id: Option<EditId>,
    pub author: PeerId,
}

/// Versions that other peers supplied. They are not stored, so they never count as arrivals.
#[derive(Clone, Default)]
pub(super) struct FetchedHistory {
    pub nodes: BTreeMap<EditId, Node>,
    /// The bodies of the first `nodes` to arrive, and their size, up to [`MAX_TEXT_BYTES`].
    bodies: BTreeMap<EditId, Body>,
    text_bytes: usize,
    /// The parents of own edits, with their text.
    pub bases: BTreeMap<EditId, VerifiedEdit>,
    /// The ids that were requested for `bases`, with or without success.
    pub requested_ids: std::collections::BTreeSet<EditId>,
    /// Whether further requests are pointless for now.
    pub is_exhausted: bool,
}

/// The result of [`Ancestry::find_ancestor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Descent {
    Found(Node),
    NotFound,
    /// The parent of this ancestor is missing.
    Unknown(Node),
}

/// The reason why [`Ancestry::is_same_series`] has no result.
pub(super) enum MissingVersion {
    Edit(EditId),
    /// The parent of this version.
    Parent(Box<Node>),
}

pub(super) struct Ancestry<'a> {
    reader: &'a dyn StoreReader,
    fetched: &'a FetchedHistory,
    /// The winner, then its ancestors, in descending rank.
    chain: Vec<Node>,
    is_parent_missing: bool,
}

impl From<&VerifiedEdit> for Node {
    fn from(edit: &VerifiedEdit) -> Self {
        Self {
            rank: *edit.rank(),
            parent: edit.parent(),
            original: edit.original(),
            accepted_id: edit.get_accepted_id(),
            author: edit.author(),
        }
    }
}

impl Node {
    /// Returns the edit that this version reapplies or accepts.
    pub fn get_merged_id(&self) -> Option<EditId> {
        self.original.or(self.accepted_id)
    }

    /// Returns whether this version reapplies or accepts one of `change_ids`.
    pub fn is_merge_of(&self, change_ids: &[EditId]) -> bool {
        (self.original.iter().chain(&self.accepted_id)).any(|id| change_ids.contains(id))
    }

    /// Returns whether this version may repeat the change of `other`. A shared reapplication names
    /// only the last of its author's edits.
    pub fn may_repeat_change(&self, other: &Node) -> bool {
        self.is_merge_of(&[other.get_merged_id().unwrap_or(other.rank.id)])
            || self.original.is_some() && self.author == other.author
    }
}

impl FetchedHistory {
    /// Returns whether a request may still bring the parent of `child`.
    pub fn can_fetch_parent(&self, child: &Node) -> bool {
        !self.is_exhausted && child.parent.is_some_and(|id| !self.nodes.contains_key(&id))
    }

    pub fn add_versions(&mut self, versions: &[VerifiedEdit]) {
        if self.nodes.len() >= MAX_ANCESTOR_COUNT {
            return;
        }
        for edit in versions {
            if self.nodes.insert(edit.id(), edit.into()).is_none()
                && self.text_bytes < MAX_TEXT_BYTES
            {
                self.text_bytes += count_text_bytes(&edit.body);
                self.bodies.insert(edit.id(), edit.body.clone());
            }
        }
    }
}

pub(super) fn count_text_bytes(body: &Body) -> usize {
    let texts = body.tags.iter().chain([&body.title, &body.synopsis]);
    texts.map(String::len).sum()
}

impl<'a> Ancestry<'a> {
    pub fn new(reader: &'a dyn StoreReader, fetched: &'a FetchedHistory, winner: Node) -> Self {
        Self {
            reader,
            fetched,
            chain: vec![winner],
            is_parent_missing: false,
        }
    }

    pub fn get_winner_id(&self) -> EditId {
        self.chain[0].rank.id
    }

    /// Returns whether `version` reapplies or accepts an edit that can be by `author`.
    pub fn may_merge_edit_of(&self, version: &Node, author: PeerId) -> bool {
        version.original.is_some() && version.author == author
            || (version.accepted_id).is_some_and(|id| {
                self.read_merged_node(&id)
                    .is_none_or(|node| node.author == author)
            })
    }

    /// Appends a copy of each of `versions` for each edit that it accepts indirectly, as when it
    /// accepts an accepting fix that lost.
    pub fn add_nested_acceptances(&self, versions: &mut Vec<Node>) {
        let read_accepted_id = |id: &EditId| self.read_merged_node(id)?.accepted_id;
        for version in versions.clone() {
            let ids = std::iter::successors(version.accepted_id, read_accepted_id);
            versions.extend(
                ids.skip(1)
                    .take(MAX_NESTED_ACCEPTANCE_COUNT)
                    .map(|id| Node {
                        original: None,
                        accepted_id: Some(id),
                        ..version
                    }),
            );
        }
    }

    pub fn count_nodes(&self) -> usize {
        self.chain.len()
    }

    /// Searches the winner and those of its ancestors whose rank is at least `min_rank`.
    pub fn find_ancestor(&mut self, min_rank: &Rank, is_match: impl Fn(&Node) -> bool) -> Descent {
        let mut index = 0;
        while let Some(node) = self.get_ancestor(index) {
            if node.rank >= *min_rank && is_match(&node) {
                return Descent::Found(node);
            } else if node.rank <= *min_rank {
                return Descent::NotFound;
            }
            index += 1;
        }
        match self.is_parent_missing {
            true => Descent::Unknown(self.chain[index - 1]),
            false => Descent::NotFound,
        }
    }

    /// Returns the highest version that is known to be both `other` or its ancestor, and the winner
    /// or its ancestor.
    pub fn find_common_ancestor(&mut self, mut other: Rank) -> Option<Rank> {
        let mut index = 0;
        for _ in 0..MAX_ANCESTOR_COUNT {
            let node = self.get_ancestor(index)?;
            if node.rank == other || node.parent == Some(other.id) && node.rank > other {
                return Some(other);
            } else if node.rank > other {
                index += 1;
            } else {
                let parent = self.read_node(&self.read_node(&other.id)?.parent?)?;
                other = Some(parent.rank).filter(|rank| *rank < other)?;
            }
        }
        None
    }

    /// Returns the oldest known ancestor of the version `id`, or that version, if its parent is missing.
    pub fn find_gap(&self, id: &EditId) -> Option<Node> {
        let mut node = self.read_node(id)?;
        for _ in 0..MAX_ANCESTOR_COUNT {
            match self.read_node(&node.parent?) {
                Some(parent) => node = Some(parent).filter(|parent| parent.rank < node.rank)?,
                None => return Some(node),
            }
        }
        None
    }

    /// Lists the winner and its known ancestors that outrank `min_rank`, in descending rank.
    pub fn list_ancestors(&mut self, min_rank: Option<Rank>) -> Vec<Node> {
        let nodes = (0..).map_while(|index| self.get_ancestor(index));
        nodes
            .take_while(|node| Some(node.rank) > min_rank)
            .collect()
    }

    /// Lists the known ancestors of `child` that outrank `fork_rank`.
    pub fn list_branch_changes(&self, child: Node, fork_rank: Option<Rank>) -> Vec<Node> {
        let read_parent = |child: &Node| {
            self.read_node(&child.parent?)
                .filter(|parent| parent.rank < child.rank)
        };
        std::iter::successors(read_parent(&child), read_parent)
            .take_while(|node| Some(node.rank) > fork_rank)
            .take(MAX_ANCESTOR_COUNT)
            .collect()
    }

    /// Returns whether both edits belong to one series of consecutive losing edits of one author.
    /// Only then can a merge that names one of them contain the other.
    pub fn is_same_series(&mut self, ids: [EditId; 2]) -> Result<bool, MissingVersion> {
        Ok(
            ids[0] == ids[1]
                || self.find_series_start(ids[0])? == self.find_series_start(ids[1])?,
        )
    }

    fn find_series_start(&mut self, id: EditId) -> Result<EditId, MissingVersion> {
        let mut child = (self.read_merged_node(&id)).ok_or(MissingVersion::Edit(id))?;
        for _ in 0..MAX_ANCESTOR_COUNT {
            let Some(id) = child.parent else { break };
            let parent = (self.read_merged_node(&id))
                .ok_or_else(|| MissingVersion::Parent(Box::new(child)))?;
            if (parent.author, parent.original) != (child.author, None)
                || parent.rank >= child.rank
                || self.is_known_ancestor(&parent.rank)
            {
                break;
            }
            child = parent;
        }
        Ok(child.rank.id)
    }

    /// Returns whether the version with `rank` is known to be the winner or its ancestor.
    pub fn is_known_ancestor(&mut self, rank: &Rank) -> bool {
        let descent = self.find_ancestor(rank, |node| node.rank == *rank);
        matches!(descent, Descent::Found(_))
    }

    pub fn read_body(&self, id: &EditId) -> Option<Body> {
        let fetched_base = self.fetched.bases.get(id).map(|edit| &edit.body);
        (self.fetched.bodies.get(id).or(fetched_base).cloned())
            .or_else(|| Some(self.reader.get_edit(id).ok()??.body.clone()))
    }

    fn get_ancestor(&mut self, index: usize) -> Option<Node> {
        if index == self.chain.len() && !self.is_parent_missing {
            let child = self.chain[index - 1];
            match (self.read_node(&child.parent?)).filter(|_| index < MAX_ANCESTOR_COUNT) {
                Some(parent) if parent.rank < child.rank => self.chain.push(parent),
                // An author can name any parent, but builds only on a lower one.
                Some(_) => self.chain[index - 1].parent = None,
                None => self.is_parent_missing = true,
            }
        }
        self.chain.get(index).copied()
    }

    /// Like [`Self::read_node`], for an edit that can also have been fetched by its id.
    pub fn read_merged_node(&self, id: &EditId) -> Option<Node> {
        (self.read_node(id)).or_else(|| self.fetched.bases.get(id).map(Node::from))
    }

    /// A corrupt version counts as missing, so that it is fetched.
    pub fn read_node(&self, id: &EditId) -> Option<Node> {
        let read_stored_node = || self.reader.get_edit(id).ok()?.as_ref().map(Node::from);
        (self.fetched.nodes.get(id).copied()).or_else(read_stored_node)
    }
}
