//! Offers a revoked edit for review once the winner no longer builds on it.
//!
//! While the winner builds on such an edit, its change is shown and needs no review. That winner can
//! still lose to a concurrent edit, and its reapplication repeats only its own change.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bifrost_record::{EditId, Rank, Validity, VerifiedEdit, VideoKey, decode, encode};
use serde::{Deserialize, Serialize};

use super::submission::OFFER_LIFETIME_MS;
use super::{APPLIED_PREFIX, Moderation, ModerationTimer};
use crate::catalog::in_flight::{UnjudgedEdits, find_unjudged_edits};
use crate::decisions::make_review_key;
use crate::events::PeerEvent;
use crate::message::sync::MAX_REQUESTED_COUNT;
use crate::runtime::{Callback, Timer};
use crate::store::{StoreError, Table, VersionKind, VersionSummary, visit_metadata};
use crate::{Context, Instant};

/// The time in which the ancestors and the reapplications of a new winner usually arrive.
const CHECK_DELAY: Duration = Duration::from_secs(5);
/// Limit on the ancestors that one check fetches. Beyond it, the edits go to review.
const MAX_FETCHED_COUNT: usize = 4096;
/// How long failed fetches are repeated, for all videos together. It exceeds the lifetime of a silent link.
const RETRY_DURATION: Duration = Duration::from_secs(60);
const TIMER: Timer = Timer::Moderation(ModerationTimer::CheckAppliedEdits);

#[derive(Default)]
pub(super) struct AppliedEdits {
    videos: BTreeMap<VideoKey, TrackedVideo>,
    /// Those of `videos` whose winner may not descend from [`TrackedVideo::checked_id`].
    unchecked_keys: BTreeSet<VideoKey>,
    is_checking: bool,
    /// The first failed fetch since this peer last had no video to check, or no link.
    failing_since: Option<Instant>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct TrackedVideo {
    key: VideoKey,
    since_ms: u64,
    /// A version that builds on each unjudged edit of the video that has not been offered.
    checked_id: Option<EditId>,
}

fn make_row_key(key: VideoKey) -> Vec<u8> {
    make_review_key(APPLIED_PREFIX, &key.0.to_be_bytes())
}

impl AppliedEdits {
    fn write_video(&mut self, context: &mut Context, video: TrackedVideo) {
        if context.unix_ms.abs_diff(video.since_ms) >= OFFER_LIFETIME_MS {
            return self.remove_video(context, video.key);
        }
        self.videos.insert(video.key, video);
        let value = Some(encode(&video));
        context.write_metadata(Table::Review, &make_row_key(video.key), value);
    }

    fn remove_video(&mut self, context: &mut Context, key: VideoKey) {
        self.videos.remove(&key);
        context.write_metadata(Table::Review, &make_row_key(key), None);
    }

    fn schedule_check(&mut self, context: &mut Context, key: VideoKey) {
        self.unchecked_keys.insert(key);
        context.advance_timer(TIMER, CHECK_DELAY);
    }
}

impl Moderation {
    pub(super) fn load_applied_edits(&mut self, context: &mut Context) -> Result<(), StoreError> {
        let (reader, state) = (context.reader.clone(), &mut self.applied_edits);
        visit_metadata(&*reader, Table::Review, &[APPLIED_PREFIX], |(_, value)| {
            if let Ok(video) = decode::<TrackedVideo>(&value) {
                state.videos.insert(video.key, video);
                state.schedule_check(context, video.key);
            }
        })
    }

    /// Checks each later winner of `key`, whose current one builds on an unjudged edit.
    pub(crate) fn track_applied_edits(&mut self, context: &mut Context, key: VideoKey) {
        let video = TrackedVideo {
            key,
            since_ms: context.unix_ms,
            checked_id: None,
        };
        self.applied_edits.write_video(context, video);
        self.applied_edits.schedule_check(context, key);
    }

    /// Calls [`Self::track_applied_edits`] if the stored `edit` is unjudged, and the winner builds on it.
    pub(super) fn track_if_applied(&mut self, context: &mut Context, edit: &VerifiedEdit) {
        if context.roles.check_edit(edit) == Validity::Revoked
            && context.roles.is_reviewable(edit)
            && context.is_change_applied(edit)
        {
            self.track_applied_edits(context, edit.key());
        }
    }

    pub(super) fn handle_winner_for_applied_edits(
        &mut self,
        context: &mut Context,
        winner: &VerifiedEdit,
    ) {
        let state = &mut self.applied_edits;
        match state.videos.get(&winner.key()).copied() {
            Some(video) if video.checked_id.is_some() && video.checked_id == winner.parent() => {
                let checked_id = Some(winner.id());
                state.write_video(
                    context,
                    TrackedVideo {
                        checked_id,
                        ..video
                    },
                );
            }
            Some(video) => state.schedule_check(context, video.key),
            None => {}
        }
    }

    /// Starts the check of the next video. One runs at a time.
    pub(super) fn check_applied_edits(&mut self, context: &mut Context) {
        let state = &mut self.applied_edits;
        if state.is_checking {
            return;
        } else if state.unchecked_keys.is_empty() {
            state.failing_since = None;
            return;
        } else if !context.is_ready() || !context.catalog.is_accepting_writes() {
            state.failing_since = None;
            return context.advance_timer(TIMER, CHECK_DELAY);
        }
        if let Some(key) = state.unchecked_keys.pop_first() {
            state.is_checking = true;
            self.start_applied_check(context, key, Vec::new());
        }
    }

    fn start_applied_check(
        &mut self,
        context: &mut Context,
        key: VideoKey,
        fetched: Vec<VersionSummary>,
    ) {
        let (reader, roles) = (context.reader.clone(), context.roles.clone());
        context.spawn_job(
            move || {
                (
                    find_unjudged_edits(&*reader, &roles, key, &fetched),
                    fetched,
                )
            },
            move |this: &mut Self, context, (result, fetched)| {
                let Ok(mut unjudged) = result else {
                    // The repair of a corrupt winner schedules another check.
                    let is_temporary = !matches!(result, Err(StoreError::Corrupt(_)));
                    return this.end_applied_check(context, key, is_temporary);
                };
                let video = this.applied_edits.videos.get(&key);
                if (video.and_then(|video| video.checked_id))
                    .is_some_and(|id| unjudged.ancestor_ids.contains(&id))
                {
                    (unjudged.edits, unjudged.gap) = (Vec::new(), None);
                    unjudged.has_applied_edit = true;
                }
                match unjudged.gap.filter(|_| fetched.len() < MAX_FETCHED_COUNT) {
                    Some(gap) => this.fetch_applied_gap(context, key, gap, unjudged, fetched),
                    None => this.finish_applied_check(context, key, unjudged),
                }
            },
        );
    }

    /// Fetches `parent_id` and its ancestors, which anti-entropy has skipped. If no peer supplies
    /// it, a moderator decides.
    fn fetch_applied_gap(
        &mut self,
        context: &mut Context,
        key: VideoKey,
        (child_rank, parent_id): (Rank, EditId),
        unjudged: UnjudgedEdits,
        mut fetched: Vec<VersionSummary>,
    ) {
        let callback = Callback::new(move |this: &mut Self, context, result| {
            let Ok::<Vec<VerifiedEdit>, _>(versions) = result else {
                return this.end_applied_check(context, key, true);
            };
            let failing_since = &mut this.applied_edits.failing_since;
            let is_missing = versions.iter().all(|edit| edit.id() != parent_id);
            // A success resets nothing, because each retry fetches the reachable ancestors again.
            if context.links.is_empty() {
                *failing_since = None;
            }
            if is_missing {
                return match context.now - *failing_since.get_or_insert(context.now)
                    < RETRY_DURATION
                {
                    true => this.end_applied_check(context, key, true),
                    false => this.finish_applied_check(context, key, unjudged),
                };
            }
            let summarize = |edit| VersionSummary::from_edit(edit, VersionKind::History, 0);
            fetched.extend(versions.iter().map(summarize));
            this.start_applied_check(context, key, fetched);
        });
        context.push_event(PeerEvent::AncestorsNeeded {
            key,
            before: Box::new(child_rank),
            limit: MAX_REQUESTED_COUNT,
            required_id: parent_id,
            callback,
        });
    }

    fn finish_applied_check(
        &mut self,
        context: &mut Context,
        key: VideoKey,
        unjudged: UnjudgedEdits,
    ) {
        for edit in &unjudged.edits {
            self.submit_for_review(context, edit);
        }
        let state = &mut self.applied_edits;
        // Otherwise the result is outdated, and another check follows.
        if !state.unchecked_keys.contains(&key) {
            match state.videos.get(&key).copied() {
                Some(video) if unjudged.has_applied_edit => {
                    let checked_id = unjudged.ancestor_ids.first().copied();
                    state.write_video(
                        context,
                        TrackedVideo {
                            checked_id,
                            ..video
                        },
                    );
                }
                _ => state.remove_video(context, key),
            }
        }
        self.end_applied_check(context, key, false);
    }

    fn end_applied_check(&mut self, context: &mut Context, key: VideoKey, needs_retry: bool) {
        let state = &mut self.applied_edits;
        state.is_checking = false;
        if needs_retry || state.unchecked_keys.contains(&key) {
            state.schedule_check(context, key);
        } else {
            self.check_applied_edits(context);
        }
    }
}
