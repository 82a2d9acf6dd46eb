//! The commands and queries of the `membership` component.

use std::net::SocketAddr;

use crate::Peer;

impl Peer {
    /// Replaces [`crate::Config::local_address`], because the host's address can change.
    pub fn set_local_address(&mut self, address: SocketAddr) {
        self.membership
            .set_local_address(&mut self.context, address);
    }

    /// Sets the public address that the router forwards to this peer, or clears it.
    pub fn set_mapped_address(&mut self, address: Option<SocketAddr>) {
        self.membership
            .set_mapped_address(&mut self.context, address);
        self.route_events();
    }
}
