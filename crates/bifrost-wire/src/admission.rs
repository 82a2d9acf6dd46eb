//! The messages of the `admission` component.

use std::time::Duration;

use bifrost_catalog::packing::AddressedEdit;
use bifrost_record::{Endorsement, Signed, encode};
use serde::{Deserialize, Serialize};

use super::IdPrefix64;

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
        id: IdPrefix64,
        edit: Box<AddressedEdit>,
        /// Whether the edit was first refused during an attack. It then competes only for the
        /// reduced allowance, so that the backlog of an attack is not admitted afterwards.
        is_from_attack: bool,
    },
    Answer(IdPrefix64, Answer),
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
    /// Like `Published`, but the author's uploads paid, so it says nothing about the allowance.
    Paid,
}

/// The time before which the guest should not ask for the allowance again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub wait_ms: u32,
    pub is_under_attack: bool,
}

/// The first bytes of an author's key, and its quota.
pub type QuotaEntry = ([u8; 8], u16);

/// Limit on a packed edit that the reduced allowance of an attack pays for. Each such edit goes to
/// every peer, and so does the edit that undoes it: at 12 whole rewrites a minute, that would be a
/// third of all traffic. Over 90% of honest edits are below the limit.
pub const MAX_ATTACK_EDIT_BYTES: usize = 512;

pub fn exceeds_attack_limit(edit: &AddressedEdit) -> bool {
    encode(edit).len() > MAX_ATTACK_EDIT_BYTES
}

/// Automatic retries end this long after the first refusal.
pub const RETRY_PERIOD: Duration = Duration::from_secs(300);

/// The amounts that decay with time. All zero means an unused allowance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AllowanceUsage {
    /// The tokens missing from the full bucket.
    pub spent_tokens: f64,
    /// The tokens missing from the smaller bucket that also applies during an attack.
    pub spent_attack_tokens: f64,
    /// The same for the bucket of all authors without a quota.
    pub spent_newcomer_tokens: f64,
    /// The demand above the attack threshold, in seconds at that threshold.
    pub excess_demand_seconds: f64,
}
