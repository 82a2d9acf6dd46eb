//! Tells a guest that a moderator has accepted its rejected edit after all.
//!
//! Only members replicate decisions, so a guest keeps offering the ids of its rejected edits to a
//! member neighbor, which answers with the acceptances that it holds.

use std::collections::BTreeSet;

use bifrost_record::{EditId, VerifiedEdit};
use rand::seq::IteratorRandom;

use super::submission::ROUND_BACKOFF;
use super::{MAX_OFFER_COUNT, Moderation, ModerationMessage, ModerationTimer};
use crate::Context;
use crate::decisions::{read_signed_decision, visit_decisions};
use crate::message::{IdPrefix64, shorten_id};
use crate::routes::PeerRoute;
use crate::runtime::Timer;
use crate::scheduler::quotas::{Account, Resource};
use crate::store::StoreError;

#[derive(Default)]
pub(super) struct PollingState {
    /// The change ids of this peer's rejected edits.
    rejected_ids: BTreeSet<EditId>,
    poll_count: u32,
}

impl Moderation {
    pub(super) fn load_own_rejections(&mut self, context: &mut Context) -> Result<(), StoreError> {
        if context.roles.is_member(&context.peer_id()) {
            return Ok(());
        }
        visit_decisions(&*context.reader.clone(), |decision| {
            if let Ok(Some(edit)) = context.reader.get_edit(&decision.edit) {
                self.track_own_rejection(context, &edit);
            }
        })
    }

    /// Polls for `edit` while it is an own edit and rejected.
    pub(super) fn track_own_rejection(&mut self, context: &mut Context, edit: &VerifiedEdit) {
        if edit.author() != context.peer_id() || !context.is_rejected(edit) {
            self.polling.rejected_ids.remove(&edit.get_change_id());
        } else if self.polling.rejected_ids.insert(edit.get_change_id()) {
            self.restart_polling(context);
        }
    }

    pub(super) fn restart_polling(&mut self, context: &mut Context) {
        if !self.polling.rejected_ids.is_empty() {
            self.polling.poll_count = 0;
            let timer = Timer::Moderation(ModerationTimer::PollDecisions);
            context.advance_timer(timer, ROUND_BACKOFF.first_delay);
        }
    }

    pub(super) fn poll_decisions(&mut self, context: &mut Context) {
        let state = &mut self.polling;
        if state.rejected_ids.is_empty() || context.roles.is_member(&context.peer_id()) {
            return;
        }
        state.poll_count = state.poll_count.saturating_add(1);
        let delay = ROUND_BACKOFF.compute_delay(state.poll_count);
        context.set_timer(Timer::Moderation(ModerationTimer::PollDecisions), delay);
        if let Some(link) = context.choose_random_endorser_link() {
            let items = (state.rejected_ids.iter()).map(|id| (shorten_id(id), false));
            let offer = ModerationMessage::Offer(items.sample(&mut context.rng, MAX_OFFER_COUNT));
            self.send_moderation_message(context, &PeerRoute::from_link(link), offer);
        }
    }
}

/// Answers an offer to this peer, which is no moderator.
pub(super) fn answer_poll(context: &mut Context, route: &PeerRoute, items: &[(IdPrefix64, bool)]) {
    for (id, _) in items.iter().filter(|_| route.is_direct()) {
        if let Ok(Some(signed)) = read_signed_decision(&*context.reader, id)
            && signed.payload.accepted_as.is_some()
            && context.try_acquire(Resource::SentReviewEdits, Account::Link(route.link), 1.0)
        {
            context.answer_with_decision(route, id);
        }
    }
}
