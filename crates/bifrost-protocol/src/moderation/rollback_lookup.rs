//! Asks neighbors for the versions to restore, for many videos at once.
//!
//! A pull skips superseded versions, so a moderator that was offline lacks some. A neighbor searches
//! its own history, which takes one round trip however long the vandal's chain is.

use std::sync::Arc;

use bifrost_record::{Edit, Rank, RoleTable, Target, VideoKey, verify_edits};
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
pub(super) const MAX_SOURCE_COUNT: usize = 12;
/// Limit on the untrusted ones among them while a batch of reverts waits. Each can take a timeout.
pub(super) const MAX_BLOCKING_UNTRUSTED_COUNT: usize = 2;

/// A moderator's question: which versions would a rollback of `targets` restore?
#[derive(Debug, Serialize, Deserialize)]
pub struct HistoryRequest {
    targets: Vec<Target>,
    since_ms: u64,
    items: Vec<HistoryItem>,
}

#[derive(Debug, Serialize, Deserialize)]
struct HistoryItem {
    key: VideoKey,
    winner: Rank,
    /// The moderator's own choice. Only a higher version is sent.
    restored: Option<Rank>,
    uses_timestamps: bool,
}

/// The answer to one [`HistoryItem`]. A response covers all items, or the initial ones that
/// fill `RESPONSE_TARGET_BYTES`.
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
    /// For each of `reverts`, whether a trusted neighbor has answered.
    has_trusted_answer: Vec<bool>,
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
            byte_count += answer.count_bytes();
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
        let search = search_history(reader, filter, self.key, &self.winner, |summary| {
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

/// Refuses a response that ends early, with which a neighbor could take one timeout per item.
fn check_answer_count(answers: &[HistoryAnswer], item_count: usize) -> Result<(), Violation> {
    let answer_count = answers.len();
    let byte_count: usize = answers.iter().map(HistoryAnswer::count_bytes).sum();
    if answer_count == item_count
        || answer_count < item_count && byte_count >= RESPONSE_TARGET_BYTES
    {
        return Ok(());
    }
    Err(Violation(format!(
        "a history response has {answer_count} answers in {byte_count} bytes; expected \
         {item_count}, or fewer in at least {RESPONSE_TARGET_BYTES} bytes"
    )))
}

impl HistoryAnswer {
    fn count_bytes(&self) -> usize {
        serialized_size(self).unwrap_or(0)
    }
}

impl HistoryLookup {
    fn make_request(&self) -> HistoryRequest {
        let make_item = |index: &usize| {
            let revert = &self.reverts[*index];
            HistoryItem {
                key: revert.winner.key(),
                winner: *revert.winner.rank(),
                restored: revert.restored.as_ref().map(|edit| *edit.rank()),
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
        check_answer_count(&answers, self.open_indexes.len())?;
        let answer_count = answers.len();
        let (mut indexes, mut edits) = (Vec::new(), Vec::new());
        let mut is_complete = vec![false; self.reverts.len()];
        for (index, answer) in self.open_indexes.drain(..answer_count).zip(&mut answers) {
            self.has_trusted_answer[index] |= is_trusted;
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

    /// Goes on to the next neighbor, with the videos that lack a parent or a trusted answer.
    fn advance_source(&mut self) {
        self.sources.pop();
        self.open_indexes = (0..self.reverts.len())
            .filter(|index| {
                !self.has_trusted_answer[*index] || self.reverts[*index].missing_parent.is_some()
            })
            .collect();
    }
}

impl Peer {
    /// Improves `reverts` with the histories of neighbors. Each video is asked about until a trusted
    /// one answers, because a vandal can hide a version by citing an older parent. `finish` may run
    /// within this call.
    pub(super) fn complete_reverts(
        &mut self,
        planner: Arc<Planner>,
        reverts: Vec<PlannedRevert>,
        max_untrusted_count: usize,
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
        let trusted_count = sources.partition_point(|link| self.links[link].is_trusted);
        sources.truncate(MAX_SOURCE_COUNT.min(trusted_count + max_untrusted_count));
        sources.reverse();
        self.advance_history_lookup(HistoryLookup {
            planner,
            open_indexes: (0..reverts.len()).collect(),
            has_trusted_answer: vec![false; reverts.len()],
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
                lookup.advance_source();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn response_may_end_early_only_at_the_target_size() {
        let make_answers = |count| {
            let make_answer = |_| HistoryAnswer {
                restored: None,
                is_complete: true,
            };
            Vec::from_iter((0..count).map(make_answer))
        };
        assert!(check_answer_count(&make_answers(128), 128).is_ok());
        for answer_count in [0, 1, 127, 129] {
            assert!(check_answer_count(&make_answers(answer_count), 128).is_err());
        }
        let full_count = RESPONSE_TARGET_BYTES / make_answers(1)[0].count_bytes();
        assert!(check_answer_count(&make_answers(full_count), full_count + 1).is_ok());
        assert!(check_answer_count(&make_answers(full_count - 1), full_count + 1).is_err());
    }
}
