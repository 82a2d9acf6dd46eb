//! What moderators do to descriptions, and what keeps the catalog convergent after a block.

mod rate;

use bifrost_record::{EndorsementKind, PeerId, Validity, VerifiedEdit};
use serde::{Deserialize, Serialize};

use crate::Peer;
use crate::message::Violation;
use crate::routing::Route;
use crate::store::StoreError;

#[derive(Debug, Serialize, Deserialize)]
pub enum ModerationMessage {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ModerationTimer {}

#[derive(Default)]
pub(crate) struct ModerationState {
    rates: rate::RateState,
}

impl Peer {
    pub(crate) fn start_moderation(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
    pub(crate) fn handle_moderation_message(
        &mut self,
        _route: &Route,
        message: ModerationMessage,
    ) -> Result<(), Violation> {
        match message {}
    }
    pub(crate) fn handle_moderation_timer(&mut self, timer: ModerationTimer) {
        match timer {}
    }
    pub(crate) fn resume_moderation(&mut self) {}
    pub(crate) fn note_winner_for_moderation(&mut self, _edit: &VerifiedEdit) {}
    pub(crate) fn submit_for_review(&mut self, _edit: &VerifiedEdit) {}
    pub(crate) fn offer_review_items_to(&mut self, _peer: &PeerId) {}
    fn record_republication(&mut self, _edit: &VerifiedEdit) {}

    /// Returns a valid form of `winner`, which is no longer valid under the current roles.
    pub(crate) fn repair_winner(&mut self, winner: &VerifiedEdit) -> Option<VerifiedEdit> {
        (self.roles.check_edit(winner) == Validity::Pending
            && self.roles.is_member(&self.peer_id()))
        .then(|| {
            self.identity
                .endorse_edit(&self.community, winner, EndorsementKind::Relay)
        })
    }
}
