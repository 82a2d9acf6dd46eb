//! The overlay: which peers are neighbors, and whether they are alive.
//!
//! A peer dials a few near neighbors and a few random ones from a bounded address book, which
//! its neighbors' samples refill. It prefers members and peers with credit, so identities that cost
//! nothing cannot take its outbound links.

mod address_book;
mod capacity;
mod congestion;
mod discovery;
mod lifecycle;
mod liveness;
mod loss;
mod nat;
mod pauses;
mod probing;
mod puzzle;
mod puzzle_solver;
mod root_links;
mod round_trip;
mod scheduling;
mod selection;
mod shortcuts;
mod surplus;
mod suspect_links;
mod suspects;
mod uplink;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bifrost_record::PeerId;
use serde::{Deserialize, Serialize};

pub(crate) use self::suspects::compute_address_digest;
use crate::message::Violation;
pub use crate::message::overlay::RequestKind;
use crate::runtime::Timer;
use crate::store::StoreError;
use crate::{Channel, Context, Instant, LinkId};
use address_book::AddressBook;
pub use capacity::Capacity;
pub use discovery::{PeerLoad, Probe};
pub(crate) use liveness::{HeartbeatModes, PendingPing};
pub(crate) use loss::LossEstimator;
pub(crate) use pauses::Pauses;
pub use puzzle::{Puzzle, Solution};
pub(crate) use round_trip::RoundTripTest;
pub(crate) use selection::LinkPurpose;
pub use suspect_links::AddressProof;
pub(crate) use suspects::LinkSuspicion;
pub use suspects::SuspectReport;
pub(crate) use uplink::TrainReceiver;

/// Settings of the overlay. `journal/overlay.md` has the measurements behind the defaults.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OverlayConfig {
    /// Outbound links to the nearest peers, for a peer that accepts inbound links.
    pub near_link_count: usize,
    /// The same, for a peer that accepts none.
    pub outbound_only_near_link_count: usize,
    /// Outbound links to random peers, for a peer that accepts inbound links.
    pub random_link_count: usize,
    /// The same, for a peer that accepts none.
    pub outbound_only_random_link_count: usize,
    /// The same, for the root of a stripe, whose links begin every path.
    pub root_random_link_count: usize,
    /// A root's further links into regions that have a root but none of its neighbors.
    pub shortcut_link_count: usize,
    /// How many inbound links of a candidate for a random link are outweighed by 100 ms of round
    /// trip. The farthest regions have no time for a detour, so they need the most direct links.
    pub far_preference_percent: i32,
    /// Inbound links beyond this count are closed after a few seconds.
    pub max_inbound_link_count: usize,
    /// The longest silence towards a neighbor that takes edits or announcements from this peer. All
    /// peers of a community need the same value.
    pub heartbeat_interval_ms: u64,
    /// Whether neighbors are asked for addresses. A NAT test turns it off on one peer, which then
    /// probes another only when a common neighbor tells it to.
    pub use_samples: bool,
    /// A batch of a suspect's proof of work has 2 to this power of hashes. All peers of a community
    /// need the same value. The simulator lowers it, because its hashes cost real time.
    pub puzzle_batch_size_bits: u8,
    /// The least time between two batches of this peer. With `None` it solves no puzzle.
    pub puzzle_batch_interval_ms: Option<u64>,
}

impl Default for OverlayConfig {
    fn default() -> Self {
        Self {
            near_link_count: 8,
            outbound_only_near_link_count: 6,
            random_link_count: 6,
            outbound_only_random_link_count: 3,
            root_random_link_count: 24,
            shortcut_link_count: 24,
            far_preference_percent: 50,
            max_inbound_link_count: 112,
            heartbeat_interval_ms: 6000,
            use_samples: true,
            puzzle_batch_size_bits: 19,
            puzzle_batch_interval_ms: Some(100),
        }
    }
}

/// What a peer says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub is_ready: bool,
    pub accepts_inbound: bool,
    pub is_archive: bool,
    pub capacity: Capacity,
}

/// The overlay's messages.
#[derive(Debug, Serialize, Deserialize)]
pub enum OverlayMessage {
    Heartbeat,
    /// Asks for a `Pong` at once.
    Ping,
    Pong,
    /// Asks for an `EchoReply` with the same number at once, to measure the round trip.
    EchoRequest(u8),
    EchoReply(u8),
    Status(Status),
    /// The receiver's address, as the sender sees it.
    ObservedAddress(SocketAddr),
    SampleRequest,
    /// Addresses of some of the sender's neighbors.
    Sample(Vec<SocketAddr>),
    /// Asks the receiver to have a third peer probe the sender.
    ReachabilityRequest,
    /// Asks the receiver to probe a neighbor of the sender.
    ProbeRequest(SocketAddr),
    /// The neighbor with this key prefix stopped answering the sender.
    FailureHint([u8; 4]),
    /// The sender closes this link soon; routes should move off it.
    Closing,
    /// Asks the receiver to have its neighbor at this address probe the sender.
    PunchRequest(SocketAddr),
    /// The sender accepts links on this port of the IP address that the receiver sees.
    ForwardedPort(u16),
    /// A member says that untrusted neighbors at these addresses broke a rule. Members gossip it.
    SuspectReports(Vec<SuspectReport>),
    /// Asks for a `SuspectList`, which is sent only if it is not empty.
    SuspectListRequest,
    SuspectList(Vec<SuspectReport>),
    /// The receiver must send no request of `kind` for `pause_ms`, and confirms that.
    Pause {
        kind: RequestKind,
        pause_ms: u32,
    },
    PauseConfirmation(RequestKind),
    /// A datagram from the receiver did not arrive.
    Loss,
    /// Begins a packet train, with which the sender measures its uplink.
    TrainStart,
    /// A full packet of a train. The last one asks for a `TrainReport`.
    TrainPacket {
        is_last: bool,
        padding: Vec<u8>,
    },
    /// The full packets of the receiver's train that arrived, and the time since its start.
    TrainReport {
        packet_count: u8,
        duration_us: u32,
    },
    /// A heartbeat after which further ones are rare, until the next `Heartbeat` or `Pong`.
    IdleHeartbeat,
    /// Asks for `Shortcuts`.
    ShortcutRequest {
        stripe: u8,
    },
    /// Addresses of neighbors that are nearer to the root of `stripe` than the sender, nearest first.
    Shortcuts {
        stripe: u8,
        addresses: Vec<SocketAddr>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum OverlayTimer {
    CongestionRound,
    Liveness,
    Selection,
    Sampling,
    Reachability,
    SaveAddressBook,
    SuspectGossip,
    Puzzle,
    Train,
    Shortcuts,
}

#[derive(Default)]
pub(crate) struct OverlayState {
    budgets: selection::SearchBudgets,
    book: AddressBook,
    dials: BTreeMap<SocketAddr, selection::Dial>,
    banned_until: BTreeMap<PeerId, Instant>,
    discovery: discovery::DiscoveryState,
    nat: nat::NatState,
    shortcuts: shortcuts::ShortcutState,
    suspects: suspects::SuspectState,
    suspect_links: suspect_links::SuspectLinkState,
    puzzle_solver: puzzle_solver::PuzzleSolver,
    congestion: congestion::CongestionState,
    capacity: capacity::CapacityState,
    access_link_loss: LossEstimator,
    scheduling: scheduling::SchedulingDelay,
    /// When a random link is next replaced.
    rotation_at: Instant,
    old_address_probe_at: Instant,
    has_had_neighbor: bool,
    sent_status: Option<Status>,
}

impl Context {
    /// Returns whether this peer has ever had an address or a neighbor.
    pub(crate) fn has_known_peers(&self) -> bool {
        self.overlay.has_had_neighbor || !self.overlay.book.is_empty()
    }

    pub(crate) fn start_overlay(&mut self) -> Result<(), StoreError> {
        self.load_address_book();
        self.start_discovery();
        self.start_selection();
        Ok(())
    }

    /// Tells all neighbors this peer's status, if it changed.
    pub(crate) fn send_status_to_all(&mut self) {
        let status = self.get_own_status();
        if self.overlay.sent_status.replace(status) != Some(status) {
            tracing::debug!(?status, link_count = self.links.len(), "status changed");
            for link in self.list_link_ids() {
                self.send(link, Channel::Control, OverlayMessage::Status(status));
            }
        }
    }

    fn get_own_status(&self) -> Status {
        Status {
            is_ready: self.is_ready(),
            accepts_inbound: self.accepts_inbound(),
            is_archive: self.is_archive(),
            capacity: self.get_capacity(),
        }
    }

    pub(crate) fn handle_overlay_message(
        &mut self,
        link: LinkId,
        message: OverlayMessage,
    ) -> Result<(), Violation> {
        match message {
            OverlayMessage::Heartbeat | OverlayMessage::Pong => self.handle_heartbeat(link, false),
            OverlayMessage::IdleHeartbeat => self.handle_heartbeat(link, true),
            OverlayMessage::Ping => self.handle_ping(link),
            OverlayMessage::ShortcutRequest { stripe } => {
                self.handle_shortcut_request(link, stripe)
            }
            OverlayMessage::Shortcuts { stripe, addresses } => {
                self.handle_shortcuts(link, stripe, addresses)
            }
            OverlayMessage::EchoRequest(number) => {
                self.send(link, Channel::Datagram, OverlayMessage::EchoReply(number))
            }
            OverlayMessage::EchoReply(number) => self.handle_echo_reply(link, number),
            OverlayMessage::Status(status) => self.handle_status(link, status),
            OverlayMessage::ObservedAddress(address) => self.handle_observed_address(link, address),
            OverlayMessage::SampleRequest => self.send_sample(link),
            OverlayMessage::Sample(addresses) => return self.handle_sample(link, addresses),
            OverlayMessage::ReachabilityRequest => self.handle_reachability_request(link),
            OverlayMessage::ProbeRequest(address) => self.handle_probe_request(link, address),
            OverlayMessage::FailureHint(key_prefix) => self.handle_failure_hint(link, key_prefix),
            OverlayMessage::Closing => self.mark_closing(link),
            OverlayMessage::Loss => self.record_loss(link),
            OverlayMessage::TrainStart => self.handle_train_start(link),
            OverlayMessage::TrainPacket { is_last, .. } => self.handle_train_packet(link, is_last),
            OverlayMessage::TrainReport {
                packet_count,
                duration_us,
            } => self.handle_train_report(link, packet_count, duration_us),
            OverlayMessage::PunchRequest(address) => self.handle_punch_request(link, address),
            OverlayMessage::ForwardedPort(port) => self.handle_forwarded_port(link, port),
            OverlayMessage::SuspectReports(reports) => self.handle_suspect_reports(link, reports),
            OverlayMessage::Pause { kind, pause_ms } => self.handle_pause(link, kind, pause_ms),
            OverlayMessage::PauseConfirmation(kind) => self.handle_pause_confirmation(link, kind),
            OverlayMessage::SuspectListRequest => self.send_suspect_list(link),
            OverlayMessage::SuspectList(reports) => self.handle_suspect_list(link, reports),
        }
        Ok(())
    }

    pub(crate) fn handle_overlay_timer(&mut self, timer: OverlayTimer) {
        match timer {
            OverlayTimer::CongestionRound => self.end_congestion_round(),
            OverlayTimer::Liveness => self.check_liveness(),
            OverlayTimer::Selection => self.select_neighbors(),
            OverlayTimer::Sampling => self.request_sample(),
            OverlayTimer::Reachability => self.check_reachability(),
            OverlayTimer::SaveAddressBook => self.save_address_book(),
            OverlayTimer::SuspectGossip => self.send_suspect_reports(),
            OverlayTimer::Train => self.measure_uplink(),
            OverlayTimer::Shortcuts => self.seek_shortcuts(),
            OverlayTimer::Puzzle => self.continue_puzzle(),
        }
    }

    fn advance_overlay_timer(&mut self, timer: OverlayTimer, delay: std::time::Duration) {
        self.advance_timer(Timer::Overlay(timer), delay);
    }

    /// Replaces the outbound links to neighbors that have just lost their trust.
    pub(crate) fn replace_distrusted_neighbors(&mut self) {
        self.advance_overlay_timer(OverlayTimer::Selection, std::time::Duration::ZERO);
    }
}
