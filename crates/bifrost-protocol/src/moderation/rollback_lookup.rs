//! Asks neighbors for the versions to restore, for many videos at once.
//!
//! A pull skips superseded versions, so a moderator that was offline lacks some. A neighbor searches
//! its own history, which takes one round trip however long the vandal's chain is.

use std::sync::Arc;

use bifrost_record::{BlockTarget, Edit, RoleTable, Version, VideoKey, verify_edits};
use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};

use super::rollback_history::{VersionFilter, search_history};
use super::rollback_plan::{PlannedRevert, Planner};
use crate::message::Violation;
use crate::store::{Signers, StoreError, StoreReader};
use crate::sync::message::{RESPONSE_TARGET_BYTES, compress_page, decompress_page};
use crate::{LinkId, Peer};

/// Limit on the videos in one request.
pub(super) const MAX_LOOKUP_LENGTH: usize = 128;
/// Limit on the neighbors that are asked for one video.
const MAX_SOURCE_COUNT: usize = 12;

/// A moderator's question: which versions would a rollback of `targets` restore?
#[derive(Debug, Serialize, Deserialize)]
pub struct HistoryRequest {
    targets: Vec<BlockTarget>,
    since_ms: u64,
    items: Vec<HistoryItem>,
}

#[derive(Debug, Serialize, Deserialize)]
struct HistoryItem {
    key: VideoKey,
    winner: Version,
    /// The moderator's own choice. Only a higher version is sent.
    restored: Option<Version>,
    uses_timestamps: bool,
}

/// The answer to one [`HistoryItem`]. A response covers a non-empty initial part of the items.
#[derive(Serialize, Deserialize)]
struct HistoryAnswer {
    restored: Option<Edit>,
    /// Whether the neighbor has the winner, and the parent of each version that it would revert.
    is_complete: bool,
}

type Callback = Box<dyn FnOnce(&mut Peer, Vec<PlannedRevert>) + Send>;

/// The progress of [`Peer::complete_reverts`].
struct HistoryLookup {
    planner: Arc<Planner>,
    reverts: Vec<PlannedRevert>,
    /// The neighbors that remain, the current one last.
    sources: Vec<LinkId>,
    /// The indexes in `reverts` that the current neighbor has yet to answer.
    open_indexes: Vec<usize>,
    finish: Callback,
}

impl HistoryRequest {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.items.len() <= MAX_LOOKUP_LENGTH
            && self.targets.len() <= super::rollback::MAX_TARGET_COUNT
    }

    /// Returns the payload of the response.
    pub(crate) fn compute_response(
        &self,
        reader: &dyn StoreReader,
        roles: &Arc<RoleTable>,
    ) -> Vec<u8> {
        let filter = VersionFilter {
            roles: roles.clone(),
            targets: self.targets.iter().copied().collect(),
            since_ms: self.since_ms,
        };
        let (mut answers, mut byte_count) = (Vec::new(), 0);
        for item in &self.items {
            let answer = item.find_answer(reader, &filter).unwrap_or(HistoryAnswer {
                restored: None,
                is_complete: false,
            });
            byte_count += serialized_size(&answer).unwrap_or(0);
            answers.push(answer);
            if byte_count >= RESPONSE_TARGET_BYTES {
                break;
            }
        }
        compress_page(&answers)
    }
}

impl HistoryItem {
    fn find_answer(
        &self,
        reader: &dyn StoreReader,
        filter: &VersionFilter,
    ) -> Result<HistoryAnswer, StoreError> {
        let search = search_history(reader, self.key, &self.winner, |summary| {
            Some(summary.version) <= self.restored
                || filter.is_restorable(summary, self.uses_timestamps)
        })?;
        let restored = match search.restored {
            Some(summary) if Some(summary.version) > self.restored => {
                reader.get_edit(&summary.version.id)?
            }
            _ => None,
        };
        let has_winner = search.reverted.first().map(|first| first.version) == Some(self.winner);
        Ok(HistoryAnswer {
            restored: restored.as_deref().cloned(),
            is_complete: has_winner && search.orphan.is_none(),
        })
    }
}

impl HistoryLookup {
    fn make_request(&self) -> HistoryRequest {
        let make_item = |index: &usize| {
            let revert = &self.reverts[*index];
            HistoryItem {
                key: revert.winner.key(),
                winner: *revert.winner.version(),
                restored: revert.restored.as_ref().map(|edit| *edit.version()),
                uses_timestamps: revert.uses_timestamps,
            }
        };
        HistoryRequest {
            targets: self.planner.rollback.targets.clone(),
            since_ms: self.planner.rollback.since_ms,
            items: self.open_indexes.iter().map(make_item).collect(),
        }
    }

    /// Only a trusted neighbor's word ends the search for a video.
    fn apply_response(&mut self, payload: &[u8], is_trusted: bool) -> Result<(), Violation> {
        let mut answers: Vec<HistoryAnswer> = decompress_page(payload)?;
        let (answer_count, item_count) = (answers.len(), self.open_indexes.len());
        if !(1..=item_count).contains(&answer_count) {
            return Err(Violation(format!(
                "a history response has {answer_count} answers; expected 1 to {item_count}"
            )));
        }
        let (mut indexes, mut edits) = (Vec::new(), Vec::new());
        let mut is_complete = vec![false; self.reverts.len()];
        for (index, answer) in self.open_indexes.drain(..answer_count).zip(&mut answers) {
            is_complete[index] = answer.is_complete && is_trusted;
            if let Some(edit) = answer.restored.take() {
                indexes.push(index);
                edits.push(edit);
            }
        }
        let edits = verify_edits(&self.planner.community, edits);
        for (index, edit) in indexes.into_iter().zip(edits) {
            // A neighbor with other roles can choose a version that this peer must not restore.
            is_complete[index] &= self.planner.add_candidate(&mut self.reverts[index], edit?);
        }
        for (revert, is_complete) in self.reverts.iter_mut().zip(is_complete) {
            revert.missing_parent.take_if(|_| is_complete);
        }
        Ok(())
    }

    /// Goes on to the next neighbor, with the videos whose history is still incomplete.
    fn advance_source(&mut self) {
        self.sources.pop();
        self.open_indexes = (0..self.reverts.len())
            .filter(|index| self.reverts[*index].missing_parent.is_some())
            .collect();
    }
}

impl Peer {
    /// Improves `reverts` with the histories of neighbors. One is asked for every video, because a
    /// vandal can hide a version by citing an older parent. `finish` may run within this call.
    pub(super) fn complete_reverts(
        &mut self,
        planner: Arc<Planner>,
        reverts: Vec<PlannedRevert>,
        finish: impl FnOnce(&mut Self, Vec<PlannedRevert>) + Send + 'static,
    ) {
        let mut sources = self.list_version_sources();
        // A target that claimed a complete history would end the search.
        sources.retain(|link| {
            !planner.filter.is_suspect(Signers {
                author: self.links[link].peer,
                endorsement: None,
            })
        });
        sources.truncate(MAX_SOURCE_COUNT);
        sources.reverse();
        self.advance_history_lookup(HistoryLookup {
            planner,
            open_indexes: (0..reverts.len()).collect(),
            reverts,
            sources,
            finish: Box::new(finish),
        });
    }

    fn advance_history_lookup(&mut self, mut lookup: HistoryLookup) {
        if lookup.open_indexes.is_empty() {
            lookup.advance_source();
        }
        let Some(&link) = (lookup.sources.last()).filter(|_| !lookup.open_indexes.is_empty())
        else {
            return (lookup.finish)(self, lookup.reverts);
        };
        let is_trusted = self.links.get(&link).is_some_and(|state| state.is_trusted);
        self.request_history(link, lookup.make_request(), move |peer, payload| {
            let Some(payload) = payload else {
                lookup.sources.pop();
                return peer.advance_history_lookup(lookup);
            };
            peer.run_job(
                move || (lookup.apply_response(&payload, is_trusted), lookup),
                move |peer, (result, mut lookup)| {
                    if let Err(violation) = result {
                        peer.ban_neighbor(link, &violation);
                        lookup.advance_source();
                    }
                    peer.advance_history_lookup(lookup);
                },
            );
        });
    }
}
