//! Offering pending edits and proposals to the moderators.
//!
//! Authors, custodians and moderators all offer what they hold, in rounds at growing intervals. A
//! moderator answers an offer with a request or with its decision, so the same rounds fill every
//! moderator's queue and bring decisions to an author that was offline.

use std::collections::VecDeque;
use std::time::Duration;

use bifrost_record::{
    Edit, EditId, PeerId, Rank, RecordId, Validity, VerifiedEdit, VideoKey, decode, encode,
};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::{MAX_OFFER_COUNT, Moderation, ModerationTimer, PROPOSAL_PREFIX};
use crate::collections::push_bounded;
use crate::decisions::{make_review_key, read_review_decision};
use crate::message::moderation::ModerationMessage;
use crate::message::{IdPrefix64, shorten_id};
use crate::requests::Backoff;
use crate::routes::PeerRoute;
use crate::runtime::Timer;
use crate::scheduler::quotas::{Account, Resource};
use crate::store::{StoreError, Table, visit_metadata};
use crate::{Context, Instant};

/// Limit on the offered edits. Older ones stay saved, and are offered again after a restart.
const MAX_SUBMISSION_COUNT: usize = 256;
/// An own proposal older than this is not offered after a restart.
const PROPOSAL_LIFETIME_MS: u64 = 30 * 86_400_000;
/// The time before the first round. Most pending edits are endorsed within it.
const PENDING_DELAY: Duration = Duration::from_secs(10);
const PROPOSAL_DELAY: Duration = Duration::from_millis(100);
/// The interval between rounds triples from the first value to the second.
const ROUND_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(3), Duration::from_secs(600)).with_factor(3);
/// The rounds after which the interval is at its maximum.
const BACKOFF_ROUND_COUNT: u32 = 5;
/// A holder of this many edits, after one by a member, is in a burst. A moderator that has used up
/// its request rate is as silent as one that has every edit, so silence must not lengthen the interval.
const MIN_BURST_COUNT: usize = 16;
const BURST_DURATION: Duration = Duration::from_secs(600);
/// Limits the interval in a burst to 27 s, while a moderator is reachable.
const MAX_BURST_ROUND_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct SubmissionState {
    submissions: VecDeque<Submission>,
    round_count: u32,
    /// The consecutive rounds that reached no moderator.
    failure_count: u32,
    burst_ends_at: Instant,
}

struct Submission {
    key: VideoKey,
    rank: Rank,
    change_id: EditId,
    has_member_author: bool,
    /// A proposal is offered even once it is outranked, because accepting it merges.
    is_proposal: bool,
    was_requested: bool,
}

impl Moderation {
    /// Offers `edit`, which this peer retains, for review until it is decided or outranked.
    pub(crate) fn submit_for_review(&mut self, context: &mut Context, edit: &VerifiedEdit) {
        let validity = context.roles.check_edit(edit);
        if !context.roles.is_reviewable(edit)
            || (self.find_submission(&edit.get_change_id()))
                .is_some_and(|rank| rank >= *edit.rank())
            || matches!(
                read_review_decision(&*context.reader, &context.roles, &edit.get_change_id()),
                Ok(Some(_))
            )
        {
            return;
        }
        if context.roles.is_moderator(&context.peer_id()) {
            return self.add_to_review_queue(context, edit);
        }
        self.remove_submission(context, &edit.get_change_id());
        let submission = Submission {
            key: edit.key(),
            rank: *edit.rank(),
            change_id: edit.get_change_id(),
            has_member_author: context.roles.is_member(&edit.author()),
            is_proposal: validity == Validity::Proposal,
            was_requested: false,
        };
        let key = make_review_key(PROPOSAL_PREFIX, &edit.id().0);
        if submission.is_proposal
            && edit.author() == context.peer_id()
            && context.reader.get_metadata(Table::Review, &key) == Ok(None)
        {
            context.write_metadata(Table::Review, &key, Some(encode(&context.unix_ms)));
        }
        // A guest with many refused edits keeps its interval, which bounds the cost of an attack.
        let is_urgent = submission.has_member_author || self.submissions.submissions.is_empty();
        let state = &mut self.submissions;
        if submission.has_member_author && state.submissions.len() >= MIN_BURST_COUNT {
            state.burst_ends_at = context.now + BURST_DURATION;
        }
        push_bounded(&mut state.submissions, submission, MAX_SUBMISSION_COUNT);
        if is_urgent {
            self.restart_offer_rounds(
                context,
                if validity == Validity::Proposal {
                    PROPOSAL_DELAY
                } else {
                    PENDING_DELAY
                },
            );
        }
    }

    pub(super) fn load_own_proposals(&mut self, context: &mut Context) -> Result<(), StoreError> {
        let reader = context.reader.clone();
        visit_metadata(
            &*reader,
            Table::Review,
            &[PROPOSAL_PREFIX],
            |(key, value)| {
                let age_ms = decode(&value).map(|unix_ms| context.unix_ms.abs_diff(unix_ms));
                let id = key[1..]
                    .try_into()
                    .ok()
                    .filter(|_| age_ms.is_ok_and(|age_ms| age_ms < PROPOSAL_LIFETIME_MS));
                match id.map(|id| reader.get_edit(&RecordId(id))) {
                    Some(Ok(Some(edit))) => self.submit_for_review(context, &edit),
                    Some(Err(_)) => {}
                    _ => context.write_metadata(Table::Review, &key, None),
                }
            },
        )
    }

    pub(super) fn restart_offer_rounds(&mut self, context: &mut Context, delay: Duration) {
        self.submissions.round_count = 0;
        context.advance_timer(Timer::Moderation(ModerationTimer::OfferRound), delay);
    }

    /// Returns the rank of the offered edit with this change id.
    pub(super) fn find_submission(&self, change_id: &EditId) -> Option<Rank> {
        let mut submissions = self.submissions.submissions.iter();
        Some(
            submissions
                .find(|submission| submission.change_id == *change_id)?
                .rank,
        )
    }

    pub(super) fn remove_submission(&mut self, context: &mut Context, change_id: &EditId) {
        if let Some(rank) = self.find_submission(change_id) {
            context.write_metadata(
                Table::Review,
                &make_review_key(PROPOSAL_PREFIX, &rank.id.0),
                None,
            );
            let submissions = &mut self.submissions.submissions;
            submissions.retain(|submission| submission.change_id != *change_id);
        }
    }

    pub(super) fn run_offer_round(&mut self, context: &mut Context) {
        let is_throttled = context.is_attack_reported();
        let state = &mut self.submissions;
        state.submissions.retain(|submission| {
            let winner = context.reader.get_winner(submission.key).ok().flatten();
            submission.is_proposal || winner.is_none_or(|winner| *winner.rank() < submission.rank)
        });
        if state.submissions.is_empty() && self.queue.is_empty() {
            return;
        }
        // During an attack, hundreds of guests have pending edits. Their rounds are spread out.
        if is_throttled && state.round_count < BACKOFF_ROUND_COUNT {
            state.round_count = BACKOFF_ROUND_COUNT;
            let delay = ROUND_BACKOFF.max_delay.mul_f64(context.rng.random());
            return context.set_timer(Timer::Moderation(ModerationTimer::OfferRound), delay);
        }
        if context.now < state.burst_ends_at && state.failure_count == 0 && !is_throttled {
            state.round_count = state.round_count.min(MAX_BURST_ROUND_COUNT);
        }
        let interval = ROUND_BACKOFF.compute_delay(state.round_count);
        let failure_count = state.failure_count;
        state.round_count = state.round_count.saturating_add(1);
        state.failure_count = failure_count.saturating_add(1);
        let delay = interval.mul_f64(context.rng.random_range(0.75..1.25));
        context.set_timer(Timer::Moderation(ModerationTimer::OfferRound), delay);
        self.contact_moderators(context, failure_count);
    }

    pub(super) fn send_review_offer(&mut self, context: &mut Context, moderator: &PeerId) {
        let state = &mut self.submissions;
        state.failure_count = 0;
        let submissions = state.submissions.iter();
        // In a burst of members' edits, samples would miss a few until the interval is long.
        let is_burst = (submissions.clone())
            .any(|submission| submission.was_requested && submission.has_member_author);
        let item_count = if is_burst {
            MAX_SUBMISSION_COUNT
        } else {
            MAX_OFFER_COUNT
        };
        let items = submissions.map(|submission| {
            (
                shorten_id(&submission.change_id),
                submission.has_member_author,
            )
        });
        let items = items
            .chain(self.queue.list_offers())
            .sample(&mut context.rng, item_count);
        if let Some(route) = context.find_route(moderator).filter(|_| !items.is_empty()) {
            for chunk in items.chunks(MAX_OFFER_COUNT) {
                self.send_moderation_message(
                    context,
                    &route,
                    ModerationMessage::Offer(chunk.to_vec()),
                );
            }
        }
    }

    pub(super) fn handle_review_request(
        &mut self,
        context: &mut Context,
        route: &PeerRoute,
        ids: &[IdPrefix64],
    ) {
        for id in ids {
            let state = &mut self.submissions;
            if !context.try_acquire(Resource::SentReviewEdits, Account::Everyone, 1.0) {
                return;
            }
            let submission = state
                .submissions
                .iter_mut()
                .find(|submission| shorten_id(&submission.change_id) == *id);
            let edit = match submission {
                Some(submission) => {
                    let is_first_request = !std::mem::replace(&mut submission.was_requested, true);
                    let edit = context.reader.get_edit(&submission.rank.id);
                    // The moderator may have left other edits for later. Repeated requests, as for
                    // an author whose share of the queue is full, do not stop the backoff.
                    if is_first_request
                        && submission.has_member_author
                        && state.submissions.len() > 1
                    {
                        self.restart_offer_rounds(context, ROUND_BACKOFF.first_delay);
                    }
                    edit
                }
                None => self.read_queued_edit(context, id),
            };
            if let Ok(Some(edit)) = edit {
                self.send_moderation_message(
                    context,
                    route,
                    ModerationMessage::Submit(Box::new(Edit::clone(&edit))),
                );
            }
        }
    }
}
