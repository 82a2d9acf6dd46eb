//! Authenticated links between peers, on one UDP socket.
//!
//! A link is a QUIC connection that both ends authenticate with raw Ed25519 keys. It has three
//! [`Channel`]s: two reliable streams inside QUIC, and unacknowledged datagrams beside it. Probes
//! need no link. `docs/internals/transport.md` has the packet formats.
//!
//! [`Transport`] starts no thread and never blocks. Its owner runs this loop, and can drive any
//! number of transports from one [`mio::Poll`]:
//!
//! 1. Wait until the socket is ready or [`Transport::poll_timeout`] has passed.
//! 2. Call [`Transport::receive`] if the socket is ready, and [`Transport::handle_timeout`].
//! 3. Drain [`Transport::poll_event`], and send, connect or close in response.
//! 4. Call [`Transport::flush`].

mod config;
mod congestion;
mod datagram;
mod fingerprint;
mod handshake_filter;
#[cfg_attr(not(target_os = "linux"), path = "icmp_unsupported.rs")]
mod icmp;
mod link;
mod quic;
mod socket;
mod stream;
mod transport;
mod types;
mod upload_limit;

pub use config::{
    Config, HANDSHAKE_TIMEOUT, MAX_DATAGRAM_BYTES, MAX_FRAME_BYTES, MAX_PROBE_BYTES,
    MIN_UPLOAD_BYTES_PER_SECOND,
};
pub use datagram::DATAGRAM_OVERHEAD_BYTES;
pub use transport::Transport;
pub use types::{
    Channel, CloseReason, ConnectError, Direction, Event, LinkId, Metrics, PublicKey, SendError,
    Traffic,
};
