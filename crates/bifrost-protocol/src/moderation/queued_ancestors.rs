//! Hides the revoked edits in the queue on which the winner builds through versions that this peer lacks.
//!
//! Revoked edits do not spread, so only a fetch shows that descent. A hidden edit stays in the queue,
//! and is listed again as soon as the winner is not known to build on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bifrost_record::{EditId, Rank, VerifiedEdit, VideoKey};

use super::{Moderation, ModerationTimer};
use crate::Context;
use crate::events::PeerEvent;
use crate::message::sync::MAX_REQUESTED_COUNT;
use crate::runtime::{Callback, Timer};
use crate::store::StoreReader;

/// The time in which the ancestors of a new winner usually arrive.
const CHECK_DELAY: Duration = Duration::from_secs(5);
/// The failed fetches of one video after which its edits stay listed. They span a minute or more.
const MAX_FAILURE_COUNT: u32 = 12;
/// Limit on the ancestors that one check follows.
const MAX_ANCESTOR_COUNT: usize = 4096;
const TIMER: Timer = Timer::Moderation(ModerationTimer::CheckQueuedAncestors);

#[derive(Default)]
pub(super) struct QueuedAncestors {
    videos: BTreeMap<VideoKey, QueuedVideo>,
    /// The videos to check, each with the number of its failed fetches.
    unchecked_keys: BTreeMap<VideoKey, u32>,
    /// The videos that are checked one after another before the timer is set again.
    due_keys: BTreeMap<VideoKey, u32>,
    is_checking: bool,
}

#[derive(Default)]
struct QueuedVideo {
    /// Those of the revoked edits in the queue.
    ranks: BTreeMap<EditId, Rank>,
    /// A winner that builds on each of `hidden_ids`.
    checked_id: Option<EditId>,
    hidden_ids: BTreeSet<EditId>,
}

/// The progress along the parents of a winner.
struct AncestorWalk {
    key: VideoKey,
    winner_id: EditId,
    failure_count: u32,
    /// The lowest rank of a queued edit.
    min_rank: Rank,
    ancestor_ids: BTreeSet<EditId>,
    /// The rank of the oldest version that was read, and its parent.
    gap: Option<(Rank, EditId)>,
}

impl AncestorWalk {
    fn add_version(&mut self, version: &VerifiedEdit) {
        self.ancestor_ids.extend(version.parent());
        self.gap = (version.parent().map(|id| (*version.rank(), id))).filter(|(rank, id)| {
            *rank > self.min_rank
                && *id != self.min_rank.id
                && self.ancestor_ids.len() < MAX_ANCESTOR_COUNT
        });
    }

    /// Follows the parents until one is neither stored nor in `fetched`.
    fn follow_parents(mut self, reader: &dyn StoreReader, fetched: &[VerifiedEdit]) -> Self {
        while let Some((child_rank, id)) = self.gap
            && let Some(parent) = (fetched.iter().find(|edit| edit.id() == id).cloned())
                .or_else(|| reader.get_edit(&id).ok()?)
        {
            // An author can name any parent, but builds only on a lower one.
            match *parent.rank() < child_rank {
                true => self.add_version(&parent),
                false => {
                    self.ancestor_ids.remove(&id);
                    self.gap = None;
                }
            }
        }
        self
    }
}

impl QueuedAncestors {
    /// A video that has lost its last winner hides nothing.
    pub fn is_hidden(&self, context: &Context, key: VideoKey, id: &EditId) -> bool {
        (self.videos.get(&key)).is_some_and(|video| video.hidden_ids.contains(id))
            && (context.reader.get_winner_version(key)).is_ok_and(|version| version.rank.is_some())
    }

    /// Checks the queued `edit`, which is revoked.
    pub fn add_edit(&mut self, context: &mut Context, edit: &VerifiedEdit) {
        let video = self.videos.entry(edit.key()).or_default();
        if video.ranks.insert(edit.id(), *edit.rank()).is_none() {
            self.schedule_check(context, edit.key(), 0);
        }
    }

    pub fn remove_edit(&mut self, key: VideoKey, id: &EditId) {
        if let Some(video) = self.videos.get_mut(&key) {
            video.ranks.remove(id);
            video.hidden_ids.remove(id);
            if video.ranks.is_empty() {
                self.videos.remove(&key);
            }
        }
    }

    pub fn handle_winner(&mut self, context: &mut Context, winner: &VerifiedEdit) {
        let key = winner.key();
        let Some(video) = self.videos.get_mut(&key) else {
            return;
        };
        video.checked_id = (video.checked_id)
            .filter(|id| winner.id() == *id || winner.parent() == Some(*id))
            .map(|_| winner.id());
        if video.checked_id.is_none() {
            video.hidden_ids.clear();
            self.schedule_check(context, key, 0);
        }
    }

    fn schedule_check(&mut self, context: &mut Context, key: VideoKey, failure_count: u32) {
        self.unchecked_keys.entry(key).or_insert(failure_count);
        context.advance_timer(TIMER, CHECK_DELAY);
    }
}

impl Moderation {
    pub(super) fn check_queued_ancestors(&mut self, context: &mut Context) {
        let state = &mut self.queue.ancestors;
        if state.is_checking || !context.is_ready() {
            return context.advance_timer(TIMER, CHECK_DELAY);
        }
        state.due_keys = std::mem::take(&mut state.unchecked_keys);
        self.start_ancestor_walk(context);
    }

    /// Starts the check of the next due video that has a winner above a queued edit.
    fn start_ancestor_walk(&mut self, context: &mut Context) {
        let state = &mut self.queue.ancestors;
        state.is_checking = false;
        while let Some((key, failure_count)) = state.due_keys.pop_first() {
            if let Some(video) = state.videos.get(&key)
                && let Some(&min_rank) = video.ranks.values().min()
                && let Ok(Some(winner)) = context.reader.get_winner(key)
                && *winner.rank() > min_rank
            {
                let mut walk = AncestorWalk {
                    key,
                    winner_id: winner.id(),
                    failure_count,
                    min_rank,
                    ancestor_ids: BTreeSet::new(),
                    gap: None,
                };
                walk.add_version(&winner);
                state.is_checking = true;
                return Self::continue_ancestor_walk(context, walk, Vec::new());
            }
        }
    }

    fn continue_ancestor_walk(
        context: &mut Context,
        walk: AncestorWalk,
        fetched: Vec<VerifiedEdit>,
    ) {
        let reader = context.reader.clone();
        context.spawn_job(
            move || walk.follow_parents(&*reader, &fetched),
            |this: &mut Self, context, walk| {
                let Some((child_rank, required_id)) = walk.gap else {
                    return this.finish_ancestor_walk(context, walk);
                };
                let key = walk.key;
                let callback = Callback::new(move |this: &mut Self, context, result| {
                    let versions: Vec<VerifiedEdit> = Result::unwrap_or_default(result);
                    match versions.iter().any(|edit| edit.id() == required_id) {
                        true => Self::continue_ancestor_walk(context, walk, versions),
                        false => this.finish_ancestor_walk(context, walk),
                    }
                });
                context.push_event(PeerEvent::AncestorsNeeded {
                    key,
                    before: Box::new(child_rank),
                    limit: MAX_REQUESTED_COUNT,
                    required_id,
                    callback,
                });
            },
        );
    }

    fn finish_ancestor_walk(&mut self, context: &mut Context, walk: AncestorWalk) {
        let state = &mut self.queue.ancestors;
        let is_current = (context.reader.get_winner(walk.key))
            .is_ok_and(|winner| winner.is_some_and(|winner| winner.id() == walk.winner_id));
        if is_current && let Some(video) = state.videos.get_mut(&walk.key) {
            video.checked_id = Some(walk.winner_id);
            let ids = video
                .ranks
                .keys()
                .filter(|id| walk.ancestor_ids.contains(id));
            video.hidden_ids.extend(ids);
        }
        let failure_count = walk.failure_count + 1;
        if (!is_current || walk.gap.is_some()) && failure_count < MAX_FAILURE_COUNT {
            state.schedule_check(context, walk.key, failure_count);
        }
        self.start_ancestor_walk(context);
    }
}
