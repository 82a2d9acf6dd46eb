//! The commands and queries of the `membership` component.

use std::net::SocketAddr;

use crate::Peer;

impl Peer {
    /// Sets the public address that the router forwards to this peer, or clears it.
    pub fn set_mapped_address(&mut self, address: Option<SocketAddr>) {
        self.membership
            .set_mapped_address(&mut self.context, address);
        self.route_events();
    }
}
