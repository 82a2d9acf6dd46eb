//! What moderators do to descriptions.
//!
//! All durable state is in [`Table::Review`](crate::store::Table::Review), under these prefixes:
//!
//! | Key | Value |
//! |---|---|
//! | `0`, edit id | an edit in the review queue, and the time of its arrival |
//! | `1`, edit id | the signed decision on that edit and its reapplications |
//! | `2`, sequence number | an entry of this peer's moderation log |
//! | `3` and `5` | unused; stores of release 0.3.0 can have rows there |
//! | `4`, edit id | the time of an own proposal that has no decision |
//! | `6`, Unix time | the start of the absence that ended then |
//! | `7`, edit id | the date of a decision that members replicate, and the id |
//! | `8`, edit id | the id of its reapplication that was rejected from the queue |

mod absence;
mod decision;
mod in_flight;
mod log;
mod rate;
mod rejections;
mod review;
mod rollback;
mod rollback_period;
mod rollback_preview;
mod submission;

use bifrost_record::{Edit, Signed, VerifiedEdit};
use serde::{Deserialize, Serialize};

use crate::Context;
use crate::authority::ShortId;
use crate::message::Violation;
use crate::message::routing::RoutedContent;
use crate::routes::Route;
use crate::store::StoreError;
pub(crate) use decision::read_review_decision;
pub use decision::{MergeInput, ReviewDecision};
pub use log::{LogAction, LogEntry};
pub use rejections::RejectionMessage;
pub use review::{AuthorClass, ReviewFilter, ReviewItem, ReviewPage};
pub use rollback::{MAX_UNCONFIRMED_VIDEO_COUNT, RollbackRequest};
pub use rollback_preview::{InheritedText, PlannedRevert, RollbackPreview};

const QUEUE_PREFIX: u8 = 0;
const DECISION_PREFIX: u8 = 1;
const LOG_PREFIX: u8 = 2;
const PROPOSAL_PREFIX: u8 = 4;
const ABSENCE_PREFIX: u8 = 6;
const REJECTION_PREFIX: u8 = 7;
const REAPPLICATION_PREFIX: u8 = 8;
/// Limit on the ids in one message, which then fits a datagram.
const MAX_OFFER_COUNT: usize = 64;

/// The messages of this module. All travel along routes, and their senders repeat them.
#[derive(Debug, Serialize, Deserialize)]
pub enum ModerationMessage {
    /// The change ids of edits that await review, each with whether its author is a member.
    Offer(Vec<(ShortId, bool)>),
    /// A moderator asks for offered edits.
    Request(Vec<ShortId>),
    Submit(Box<Edit>),
    Decision(Box<Signed<ReviewDecision>>),
    /// Sent only to a neighbor, and reliably.
    Rejections(RejectionMessage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ModerationTimer {
    OfferRound,
}

#[derive(Default)]
pub(crate) struct ModerationState {
    rates: rate::RateState,
    /// How many more revoked winners this peer may offer for review.
    in_flight_limit: usize,
    queue: review::ReviewQueue,
    submissions: submission::SubmissionState,
    decisions: decision::DecisionState,
    rejections: rejections::RejectionSet,
}

fn make_key(prefix: u8, suffix: &[u8]) -> Vec<u8> {
    [&[prefix], suffix].concat()
}

impl Context {
    pub(crate) fn start_moderation(&mut self) -> Result<(), StoreError> {
        self.load_rejections()?;
        self.load_review_queue()?;
        self.load_own_proposals()
    }

    pub(crate) fn handle_moderation_message(
        &mut self,
        route: &Route,
        message: ModerationMessage,
    ) -> Result<(), Violation> {
        let check_count = |count: usize| match count {
            ..=MAX_OFFER_COUNT => Ok(()),
            _ => Err(Violation(format!(
                "a review message has {count} ids; the limit is {MAX_OFFER_COUNT}"
            ))),
        };
        match message {
            ModerationMessage::Offer(items) => {
                check_count(items.len()).map(|()| self.handle_review_offer(route, &items))
            }
            ModerationMessage::Request(ids) => {
                check_count(ids.len()).map(|()| self.handle_review_request(route, &ids))
            }
            ModerationMessage::Submit(edit) => self.handle_review_submission(*edit),
            ModerationMessage::Decision(decision) => {
                self.handle_review_decision(*decision, false).map(drop)
            }
            ModerationMessage::Rejections(message) if route.is_direct() => {
                self.handle_rejection_message(route.link, message)
            }
            ModerationMessage::Rejections(_) => Ok(()),
        }
    }

    pub(crate) fn handle_moderation_timer(&mut self, timer: ModerationTimer) {
        match timer {
            ModerationTimer::OfferRound => self.run_offer_round(),
        }
    }

    pub(crate) fn handle_winner_for_moderation(&mut self, winner: &VerifiedEdit) {
        self.remove_from_review_queue(&winner.get_change_id());
    }

    /// Sends what awaits `peer`, which just became reachable.
    pub(crate) fn send_moderation_backlog(&mut self, peer: &bifrost_record::PeerId) {
        self.send_recent_decisions(peer);
        if self.roles.is_moderator(peer) {
            self.send_review_offer(peer);
        }
    }

    fn send_moderation_message(&mut self, route: &Route, message: ModerationMessage) {
        self.send_routed(route, RoutedContent::Moderation(message));
    }

    /// Calls [`Self::send_moderation_backlog`] for each moderator that is a neighbor, and for each
    /// that a new search finds.
    fn contact_moderators(&mut self, failure_count: u32) {
        let mut moderators = self.roles.list_moderators();
        moderators.push(self.roles.get_owner());
        for moderator in moderators {
            self.remove_route(&moderator);
            if self.find_route(&moderator).is_some() {
                self.send_moderation_backlog(&moderator);
            }
        }
        self.start_search(crate::routing::SearchTarget::Moderators, failure_count);
    }
}
