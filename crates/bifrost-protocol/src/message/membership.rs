//! The messages of the `membership` component.

use std::net::SocketAddr;

use bifrost_record::{Payload, PeerId, RecordKind, Signed};
use serde::{Deserialize, Serialize};

use super::transfers::{ConnectionProbe, ReporterKey};

/// With 4 parts, a solution takes over 4 times its mean in 1 of 10,000 cases; with 1, in 1 of 55.
pub(crate) const SOLUTION_PART_COUNT: usize = 4;

/// The kinds of request that have separate pauses.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum RequestKind {
    /// Any custody request.
    Custody,
    /// A custody request for an edit without an endorsement.
    UnendorsedCustody,
    Endorsement,
    /// Any pushed edit.
    Push,
}

/// The overlay's messages.
#[derive(Debug, Serialize, Deserialize)]
pub enum MembershipMessage {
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

/// What a peer says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub is_ready: bool,
    pub accepts_inbound: bool,
    pub is_archive: bool,
    pub capacity: Capacity,
}

/// What a peer says of its access link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// The measured rate in kilobits per second, or zero if it is unknown.
    pub uplink_kbps: u16,
    /// Whether all packets are waiting in a queue at present.
    pub is_congested: bool,
}

/// One suspect, as members gossip it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SuspectReport {
    pub digest: AddressDigest,
    pub remaining_minutes: u8,
}

/// A hash of a socket address and the community id.
pub type AddressDigest = [u8; 6];

/// A connectionless packet. No answer is longer than a ping, so a ping cannot amplify traffic.
#[derive(Debug, Serialize, Deserialize)]
pub enum Probe {
    Ping {
        nonce: [u8; 4],
        community_prefix: [u8; 7],
    },
    Pong {
        nonce: [u8; 4],
        load: PeerLoad,
    },
    /// Replaces the pong for a suspect address. `key_prefix` is of the sender's key.
    Challenge {
        nonce: [u8; 4],
        key_prefix: [u8; 2],
        cookie: [u8; 4],
    },
    /// Answers a challenge, and gets a pong if the receiver trusts the signer.
    Proof {
        nonce: [u8; 4],
        proof: Signed<AddressProof>,
    },
    /// Answers a challenge, and gets a pong if it shows as much work as the receiver requires.
    Solution {
        nonce: [u8; 4],
        solution: Solution,
    },
    /// Is answered only towards a host that the torrent client trades with.
    Connection(ReporterKey, ConnectionProbe),
}

/// What a pong says of its sender. Nothing authenticates it; it only orders the candidates.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PeerLoad {
    pub is_member: bool,
    pub is_root: bool,
    pub inbound_count: u8,
    pub trusted_inbound_count: u8,
    /// The delay that the sender's uplink adds to a route.
    pub relay_delay_ms: u8,
    /// Seconds since the start, little-endian, saturating.
    pub uptime_seconds: [u8; 2],
}

/// The answer to [`Probe::Challenge`]: `peer` receives packets at the address that `cookie` is for.
#[derive(Debug, Serialize, Deserialize)]
pub struct AddressProof {
    pub peer: PeerId,
    pub cookie: [u8; 4],
}

impl Payload for AddressProof {
    const KIND: RecordKind = RecordKind::AddressProof;
    const NAME: &'static str = "address proof";

    fn get_signer(&self) -> PeerId {
        self.peer
    }
}

/// Distinct counters, the one with the lowest hash first.
pub type Solution = [u64; SOLUTION_PART_COUNT];
