//! Settings of one peer.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::message::broadcast::STRIPE_COUNT;
use crate::overlay::OverlayConfig;
use crate::sync::SyncConfig;

/// Settings of one peer. The defaults suit a home connection.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// The address that tickets list for this peer, until neighbors report the one that they see.
    pub local_address: Option<SocketAddr>,
    /// An address that the operator declares to be this peer's; tickets list it first.
    pub advertised_address: Option<SocketAddr>,
    /// Whether to keep all history. `None` means: if this peer is a moderator.
    pub archive: Option<bool>,
    pub overlay: OverlayConfig,
    pub broadcast: BroadcastConfig,
    pub sync: SyncConfig,
}

/// Settings of the broadcast. `journal/broadcast.md` has the measurements behind the defaults.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BroadcastConfig {
    /// This peer becomes the root only of a stripe with an index below this count.
    pub root_count: usize,
    /// Whether a peer that accepts no inbound links forwards edits.
    pub relay_if_outbound_only: bool,
    /// The batching interval of the first neighbor that announces edits to this peer.
    pub announcement_interval_ms: u16,
    /// The same for the second.
    pub second_announcement_interval_ms: u16,
    /// Whether this peer takes a backup parent in each stripe where packets get lost.
    pub use_backup_parents: bool,
    /// Whether frequent repairs raise an alert.
    pub use_alerts: bool,
    /// The neighbors that a publisher asks for a receipt. With fewer than 2, it asks none.
    pub receipt_count: usize,
    /// The most remote neighbors to which a publisher sends an edit directly.
    pub direct_copy_count: usize,
    /// Above this many forwarded copies of each edit, this peer steeply discourages subscribers.
    pub target_copy_count: f32,
    /// Pushes beyond this rate wait in a priority queue.
    pub push_bytes_per_second: u64,
    /// Whether this peer meters signers, and throttles those that flood. A simulated or hostile ring
    /// turns it off, and so keeps pushing its own edits.
    pub throttle_floods: bool,
}

impl Default for BroadcastConfig {
    fn default() -> Self {
        Self {
            root_count: STRIPE_COUNT,
            relay_if_outbound_only: true,
            announcement_interval_ms: 600,
            second_announcement_interval_ms: 2000,
            use_backup_parents: true,
            use_alerts: true,
            receipt_count: 3,
            direct_copy_count: 8,
            target_copy_count: 12.0,
            push_bytes_per_second: 500_000,
            throttle_floods: true,
        }
    }
}
