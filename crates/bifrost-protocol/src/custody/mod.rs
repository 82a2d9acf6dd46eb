//! Publishing this peer's edits, and keeping those of others.
//!
//! An edit is *saved* once it is on its author's disk and [`REQUIRED_ACKNOWLEDGEMENTS`] other
//! peers, its *custodians*, have each signed that it is on theirs. The unit of this exchange is a
//! *batch*: one interactive edit, or many imported ones that share a signature per custodian.

mod archive;
mod custodian;
mod guest_limit;
mod import;
mod import_plan;
mod outbox;
mod quota;
mod retained;
mod selection;
mod signing_debt;
mod status;
mod submit;
mod text_rules;
mod throttle;
mod waiting;

use std::collections::BTreeMap;

use bifrost_record::{Edit, EditId, Payload, PeerId, RecordKind, Signature, VerifiedEdit};
use serde::{Deserialize, Serialize};

pub use crate::errors::SubmitError;
use crate::message::Violation;
use crate::packing::AddressedEdit;
use crate::store::StoreError;
use crate::{Context, LinkId};
pub(crate) use guest_limit::get_subscriber_address;
pub use import_plan::{ImportOptions, ImportOutcome, ImportRow};
pub use status::{CustodyStatus, EditStatus, SaveState, Visibility};
pub use submit::{Change, EditRequest};
pub use text_rules::{BLANK_TITLE_MESSAGE, deduplicate_tags, is_blank};

/// The number of other peers that must hold an edit before it is saved.
pub const REQUIRED_ACKNOWLEDGEMENTS: usize = 3;
/// Limit on the edits in a batch; verifying that many takes a few milliseconds.
pub const MAX_BATCH_EDITS: usize = 256;
/// A batch ends with the edit that reaches this size, so it always fits a frame.
const MAX_BATCH_BYTES: usize = 512 * 1024;

/// The number that an author gives to a batch. It has no meaning to other peers.
pub type BatchNumber = u64;

/// The messages of this module.
#[derive(Debug, Serialize, Deserialize)]
pub enum CustodyMessage {
    /// Asks the receiver to keep edits of the sender for good.
    Request {
        batch: BatchNumber,
        content: BatchContent,
    },
    /// The batch is on the sender's disk. `signature` covers an [`Acknowledgement`].
    Acknowledge {
        batch: BatchNumber,
        signature: Signature,
    },
    /// The sender cannot resolve an abbreviated [`BatchContent`], and needs the next fuller form.
    Resend { batch: BatchNumber },
    /// The sender takes no batch from the receiver for `retry_after_ms`.
    Refuse {
        batch: BatchNumber,
        retry_after_ms: u32,
    },
    /// Asks an archive peer which of these retained edits it lacks.
    Offer { ids: Vec<EditId> },
    /// The indexes, in the last `Offer`, of the edits that are not on the sender's disk.
    Missing { indexes: Vec<u16> },
    /// The edits that an archive peer reported as `Missing`.
    Deposit { edits: Vec<Edit> },
    /// The sender expects to get the batch's edits by anti-entropy, and needs the ids again later.
    Defer { batch: BatchNumber },
    /// The batch exceeds the sender's totals, so the receiver should ask another peer.
    Full { batch: BatchNumber },
    /// Asks the receiver to keep a pending edit or a proposal of any author, which has waited for
    /// `age_ms`, and whose endorsement the sender has requested `request_count` times.
    Renew {
        edit: Box<Edit>,
        age_ms: u64,
        request_count: u8,
    },
    /// The edit of a `Renew` is on the sender's disk.
    Renewed { id: EditId },
}

/// The edits of a batch.
#[derive(Debug, Serialize, Deserialize)]
pub enum BatchContent {
    Whole(Vec<Edit>),
    /// Imported edits, which the receiver gets by anti-entropy, compressed and only once.
    Ids(Vec<EditId>),
    /// One edit, as a delta against its parent.
    Packed(Box<AddressedEdit>),
}

/// A custodian's statement that it has a batch on disk, and keeps it for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub custodian: PeerId,
    /// The result of [`compute_batch_digest`].
    pub batch_digest: [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CustodyTimer {
    /// Sends the requests that are due.
    Dispatch,
    /// Examines the next retained edits that are not in the catalog.
    Review,
    /// Checks that the push has delivered the winners that came with custody requests.
    PushCheck,
    /// Checks the next pending edits and proposals.
    Waiting,
    /// Offers recently retained edits to neighboring archive peers.
    ArchiveOffer,
}

#[derive(Default)]
pub(crate) struct CustodyState {
    author: submit::AuthorState,
    outbox: outbox::Outbox,
    member_absence: selection::MemberAbsence,
    custodian: custodian::CustodianState,
    review: retained::ReviewState,
    waiting: waiting::WaitingSchedule,
    /// Winners that came with a custody request, until the next `PushCheck`.
    unpushed_signatures: Vec<bifrost_record::Signature>,
    links: BTreeMap<LinkId, LinkState>,
}

/// This module's state for one neighbor.
#[derive(Default)]
struct LinkState {
    outbound: selection::CandidateState,
    inbound: custodian::RequesterState,
    archive: archive::ArchiveState,
    /// The neighbor's key, which is needed after the link has closed.
    peer: Option<PeerId>,
    /// Whether the neighbor, which lost its disk, has been sent the waiting edits.
    has_replaced_copies: bool,
}

impl Payload for Acknowledgement {
    const KIND: RecordKind = RecordKind::Acknowledgement;
    const NAME: &'static str = "acknowledgement";

    fn get_signer(&self) -> PeerId {
        self.custodian
    }
}

/// Returns the hash of a batch's edit ids, in order.
pub fn compute_batch_digest(ids: &[EditId]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    for id in ids {
        hasher.update(&id.0);
    }
    hasher.finalize().into()
}

fn list_ids(edits: &[VerifiedEdit]) -> Vec<EditId> {
    edits.iter().map(VerifiedEdit::id).collect()
}

fn check_batch_length(edit_count: usize) -> Result<(), Violation> {
    if !(1..=MAX_BATCH_EDITS).contains(&edit_count) {
        return Err(Violation(format!(
            "a custody batch has {edit_count} edits; expected 1 to {MAX_BATCH_EDITS}"
        )));
    }
    Ok(())
}

impl Context {
    pub(crate) fn start_custody(&mut self) -> Result<(), StoreError> {
        self.load_signing_debt();
        self.start_outbox()
    }

    pub(crate) fn handle_custody_message(
        &mut self,
        link: LinkId,
        message: CustodyMessage,
    ) -> Result<(), Violation> {
        match message {
            CustodyMessage::Request { batch, content } => {
                self.handle_custody_request(link, batch, content)?;
            }
            CustodyMessage::Acknowledge { batch, signature } => {
                self.handle_acknowledgement(link, batch, signature)?;
            }
            CustodyMessage::Resend { batch } => self.resend_batch(link, batch),
            CustodyMessage::Refuse {
                batch,
                retry_after_ms,
            } => self.handle_custody_refusal(link, batch, retry_after_ms),
            CustodyMessage::Defer { batch } => self.handle_custody_deferral(link, batch),
            CustodyMessage::Full { batch } => self.handle_full_custodian(link, batch),
            CustodyMessage::Renew {
                edit,
                age_ms,
                request_count,
            } => self.handle_renewal(link, *edit, age_ms, request_count)?,
            CustodyMessage::Renewed { id } => self.handle_renewal_confirmation(link, id),
            CustodyMessage::Offer { ids } => self.handle_archive_offer(link, ids)?,
            CustodyMessage::Missing { indexes } => self.handle_archive_reply(link, &indexes),
            CustodyMessage::Deposit { edits } => self.handle_archive_deposit(link, edits)?,
        }
        Ok(())
    }

    pub(crate) fn handle_custody_timer(&mut self, timer: CustodyTimer) {
        match timer {
            CustodyTimer::Dispatch => self.dispatch_outbox(),
            CustodyTimer::Review => self.review_retained_page(),
            CustodyTimer::ArchiveOffer => self.repeat_archive_offers(),
            CustodyTimer::Waiting => self.run_waiting_round(),
            CustodyTimer::PushCheck => self.advertise_if_unpushed(),
        }
    }

    pub(crate) fn update_custody_link(&mut self, link: LinkId) {
        self.check_member_absence();
        self.schedule_dispatch();
        self.start_archive_offers(link);
        self.replace_lost_copies(link);
        if let Some(neighbor) = self.links.get(&link) {
            self.custody.links.entry(link).or_default().peer = Some(neighbor.peer);
        }
    }

    pub(crate) fn remove_custody_link(&mut self, link: LinkId) {
        if let Some(author) = (self.custody.links.remove(&link)).and_then(|state| state.peer) {
            self.handle_author_departure(&author);
        }
        self.custody.outbox.remove_requests(link);
        self.schedule_dispatch();
    }

    pub(crate) fn resume_custody(&mut self) {
        self.schedule_dispatch();
        self.schedule_retained_review();
        for link in self.links.keys().copied().collect::<Vec<_>>() {
            self.start_archive_offers(link);
        }
    }

    pub(crate) fn apply_roles_to_custody(&mut self) {
        self.schedule_dispatch();
        self.schedule_retained_review();
    }

    pub(crate) fn handle_winner_for_custody(&mut self, edit: &VerifiedEdit) {
        if edit.endorsement.is_some() && edit.author() == self.peer_id() {
            self.record_own_endorsement(&edit.id());
        }
    }

    /// Returns `None` if `link` is closed.
    fn get_custody_link(&mut self, link: LinkId) -> Option<&mut LinkState> {
        self.links
            .contains_key(&link)
            .then(|| self.custody.links.entry(link).or_default())
    }
}
