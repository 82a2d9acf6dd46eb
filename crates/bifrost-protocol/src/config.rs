//! Settings of one peer.

use std::net::SocketAddr;

use crate::broadcast::BroadcastConfig;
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
