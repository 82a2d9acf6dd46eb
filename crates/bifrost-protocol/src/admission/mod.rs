//! Endorsement of guests' edits: the guest's side (`applicant`, `payment`), the member's side (`endorser`),
//! and the community-wide guest allowance (`allowance`, `delegation`), with its order of service during an
//! attack (`priority`, `author_quota`, `refusals`).

mod allowance;
mod applicant;
mod author_quota;
mod delegation;
mod endorser;
mod payment;
mod priority;
mod refusals;

use bifrost_record::{Endorsement, Signed, encode};
use serde::{Deserialize, Serialize};

use crate::message::routing::RoutedContent;
use crate::message::{ShortId, Violation};
use crate::packing::AddressedEdit;
use crate::routes::Route;
use crate::{Channel, Context, LinkId};
pub use allowance::AllowanceUsage;
pub(crate) use applicant::RETRY_PERIOD;
pub use author_quota::QuotaEntry;
pub use endorser::AllowanceStatus;
pub(crate) use endorser::is_plausible_successor;

/// The messages between neighbors.
#[derive(Debug, Serialize, Deserialize)]
pub enum AdmissionMessage {
    Endorsement(EndorsementMessage),
    /// The guest has a new edit, and withholds it because it was told to wait.
    Demand,
    /// Asks whether a request would succeed now.
    Poll {
        is_from_attack: bool,
    },
    /// The answer to [`Self::Poll`]; a `wait_ms` of 0 invites a request.
    PollAnswer(Wait),
    /// Stands for a fixed number of requests that members refused. Members flood it.
    DemandSample {
        nonce: [u8; 4],
        is_under_attack: bool,
    },
    /// A member's estimate, for a neighbor that has just started.
    Usage(AllowanceUsage),
    /// A member tells a guest that the allowance is under attack.
    AttackNotice,
    /// The sender's distance to the nearest designated member, if it knows one.
    DesignatedDistance(Option<u8>),
    /// A guest's edit that a member found acceptable, on its way to a designated member.
    Delegated {
        edit: Box<AddressedEdit>,
        hop_count: u8,
    },
    /// A member asks for [`Self::Quotas`]. It is answered once per link.
    QuotaRequest,
    Quotas(Vec<QuotaEntry>),
}

/// The messages about one edit. They also travel along routes, where only paid endorsement applies.
#[derive(Debug, Serialize, Deserialize)]
pub enum EndorsementMessage {
    Request {
        id: ShortId,
        edit: Box<AddressedEdit>,
        /// Whether the edit was first refused during an attack. It then competes only for the
        /// reduced allowance, so that the backlog of an attack is not admitted afterwards.
        is_from_attack: bool,
    },
    Answer(ShortId, Answer),
}

/// A member's decision.
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The member endorsed and published the edit, or passed it to a designated member.
    Published,
    /// The member already shows the edit with this endorsement.
    AlreadyEndorsed(Box<Signed<Endorsement>>),
    /// The author has no unspent bytes at the member, and the allowance has no token.
    Wait(Wait),
    /// The author has no unspent bytes at the member, which was reached along a route.
    Unpaid,
    /// The member is syncing or busy, or does not find the edit acceptable. Another one may.
    Declined,
    /// The member lacks the version that the edit was packed against.
    Unresolved,
}

/// The time before which the guest should not ask for the allowance again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub wait_ms: u32,
    pub is_under_attack: bool,
}

/// The requests per second of one guest that the allowance serves or counts as demand, so that one
/// guest's import does not look like an attack. Guests keep to it, and members enforce it per link.
const GUEST_REQUESTS_PER_SECOND: f64 = 8.0;
const GUEST_REQUEST_BURST: f64 = 12.0;

/// Limit on a packed edit that the reduced allowance of an attack pays for. Each such edit goes to
/// every peer, and so does the edit that undoes it: at 12 whole rewrites a minute, that would be a
/// third of all traffic. Over 90% of honest edits are below the limit.
const MAX_ATTACK_EDIT_BYTES: usize = 512;

pub(crate) fn exceeds_attack_limit(edit: &AddressedEdit) -> bool {
    encode(edit).len() > MAX_ATTACK_EDIT_BYTES
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum AdmissionTimer {
    SendRequests,
    PreparePayment,
}

#[derive(Default)]
pub(crate) struct AdmissionState {
    applicant: applicant::ApplicantState,
    endorser: endorser::EndorserState,
    payment: payment::PaymentState,
    priority: priority::PriorityState,
    delegation: delegation::DelegationState,
}

impl Context {
    pub(crate) fn handle_admission_message(
        &mut self,
        link: LinkId,
        message: AdmissionMessage,
    ) -> Result<(), Violation> {
        match message {
            AdmissionMessage::Endorsement(message) => {
                self.handle_endorsement_message(&Route::from_link(link), message)?
            }
            AdmissionMessage::AttackNotice => self.handle_attack_notice(link),
            AdmissionMessage::Demand => self.record_refused_demand(link),
            AdmissionMessage::Poll { is_from_attack } => {
                self.answer_allowance_poll(link, is_from_attack)
            }
            AdmissionMessage::PollAnswer(wait) => self.handle_poll_answer(link, wait),
            AdmissionMessage::DemandSample {
                nonce,
                is_under_attack,
            } => {
                self.handle_demand_sample(Some(link), nonce, is_under_attack);
            }
            AdmissionMessage::Usage(usage) => self.handle_allowance_usage(link, usage),
            AdmissionMessage::QuotaRequest => self.send_quotas(link),
            AdmissionMessage::Quotas(entries) => self.handle_quotas(link, &entries),
            AdmissionMessage::DesignatedDistance(distance) => {
                self.handle_designated_distance(link, distance)
            }
            AdmissionMessage::Delegated { edit, hop_count } => {
                self.handle_delegated_edit(link, &edit, hop_count)?
            }
        }
        Ok(())
    }

    pub(crate) fn handle_endorsement_message(
        &mut self,
        route: &Route,
        message: EndorsementMessage,
    ) -> Result<(), Violation> {
        match message {
            EndorsementMessage::Request {
                id,
                edit,
                is_from_attack,
            } => self.handle_endorsement_request(route, id, &edit, is_from_attack),
            EndorsementMessage::Answer(id, answer) => {
                self.handle_endorsement_answer(route, id, answer)
            }
        }
    }

    pub(crate) fn handle_admission_timer(&mut self, timer: AdmissionTimer) {
        match timer {
            AdmissionTimer::SendRequests => self.send_endorsement_requests(),
            AdmissionTimer::PreparePayment => self.prepare_payment(),
        }
    }

    pub(crate) fn update_admission_link(&mut self, link: LinkId) {
        self.send_allowance_usage(link);
        self.link_payable_member();
        self.send_designated_distance();
        self.send_endorsement_requests();
    }

    pub(crate) fn remove_admission_link(&mut self, link: LinkId) {
        self.remove_endorser_link(link);
        self.remove_priority_link(link);
        self.remove_delegation_link(link);
        self.remove_applicant_link(link);
    }

    pub(crate) fn resume_admission(&mut self) {
        self.send_designated_distance();
        self.send_endorsement_requests();
    }

    fn send_endorsement_message(&mut self, route: &Route, message: EndorsementMessage) {
        if route.is_direct() {
            self.send(
                route.link,
                Channel::Datagram,
                AdmissionMessage::Endorsement(message),
            );
        } else {
            self.send_routed(route, RoutedContent::Endorsement(message));
        }
    }
}
