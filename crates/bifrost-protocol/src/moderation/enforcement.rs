//! Removes a rejected edit that a member has endorsed before it learned of the rejection.
//!
//! Validity depends only on role records, so a moderator's peer revokes that endorsement.

use std::time::Duration;

use bifrost_record::{EndorsementKind, VerifiedEdit, VideoKey};

use super::decision::read_decided_edit;
use super::{Moderation, ModerationTimer};
use crate::Context;
use crate::events::PeerEvent;
use crate::runtime::Timer;

/// The time in which an acceptance that has replaced the rejection arrives after the edit.
const ENFORCEMENT_DELAY: Duration = Duration::from_secs(3);

/// Returns whether this peer is a moderator, and `winner` was endorsed despite a rejection.
pub(super) fn is_rejected_winner(context: &Context, winner: &VerifiedEdit) -> bool {
    winner.endorsement.is_some()
        && context.roles.is_moderator(&context.peer_id())
        && context.is_rejected(winner)
        && (context.roles.get_provenance(winner).endorsement)
            .is_some_and(|kind| kind != EndorsementKind::Review)
}

impl Moderation {
    pub(super) fn schedule_enforcement(&mut self, context: &mut Context, key: VideoKey) {
        if context.roles.is_moderator(&context.peer_id()) {
            self.rejected_winners.insert(key);
            let timer = Timer::Moderation(ModerationTimer::EnforceRejections);
            context.advance_timer(timer, ENFORCEMENT_DELAY);
        }
    }

    /// Schedules the videos that a stop of this peer has left unchecked.
    pub(super) fn find_rejected_winners(&mut self, context: &mut Context) {
        let (ids, reader) = (self.rejections.list_rejected_ids(), context.reader.clone());
        if ids.is_empty() || !context.roles.is_moderator(&context.peer_id()) {
            return;
        }
        let find_video = move |id| {
            let key = read_decided_edit(&*reader, &id).ok()??.key();
            (reader.get_winner(key).ok()??.get_change_id() == id).then_some(key)
        };
        context.spawn_job(
            move || Vec::from_iter(ids.into_iter().filter_map(find_video)),
            |this: &mut Self, context, keys| {
                for key in keys {
                    this.schedule_enforcement(context, key);
                }
            },
        );
    }

    pub(super) fn enforce_rejections(&mut self, context: &mut Context) {
        for key in std::mem::take(&mut self.rejected_winners) {
            if !context.is_ready() || !context.catalog.is_accepting_writes() {
                self.schedule_enforcement(context, key);
            } else if let Ok(Some(winner)) = context.reader.get_winner(key)
                && is_rejected_winner(context, &winner)
                && context.roles.check_edit(&winner).is_valid_if_stored()
            {
                context.push_event(PeerEvent::RejectedEditShown(winner));
            }
        }
    }
}
