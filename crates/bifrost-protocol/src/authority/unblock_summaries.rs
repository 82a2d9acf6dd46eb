//! Publishes the numbers and masks of suspended unblocks, for the signers that lack those records.

use std::time::Duration;

use bifrost_record::UnblockSummary;

use super::{AuthorityComponent, AuthorityTimer};
use crate::Context;
use crate::runtime::Timer;

/// The time for which a moderator waits for the owner's summaries, or for a busy store.
const SUMMARY_DELAY: Duration = Duration::from_secs(5);
const TIMER: Timer = Timer::Authority(AuthorityTimer::SummarizeUnblocks);

impl AuthorityComponent {
    pub(super) fn schedule_unblock_summaries(&mut self, context: &mut Context) {
        let (roles, peer_id) = (&context.roles, context.peer_id());
        if roles.is_moderator(&peer_id) && !roles.list_missing_unblock_summaries().is_empty() {
            let delay = match peer_id == roles.get_owner() {
                true => Duration::ZERO,
                false => SUMMARY_DELAY,
            };
            context.advance_timer(TIMER, delay);
        }
    }

    pub(super) fn publish_unblock_summaries(&mut self, context: &mut Context) {
        if !context.roles.is_moderator(&context.peer_id()) {
            return;
        } else if !context.catalog.is_accepting_writes() {
            return context.advance_timer(TIMER, SUMMARY_DELAY);
        }
        let mut signer = self.create_record_signer(context, UnblockSummary::REASON);
        for (target, summary) in context.roles.list_missing_unblock_summaries() {
            if let Err(error) = signer.sign_unblock_summary(target, summary) {
                tracing::warn!(%error, %target, "cannot sign an unblock summary");
            }
        }
        self.publish_authority_records(context, signer.records);
    }
}
