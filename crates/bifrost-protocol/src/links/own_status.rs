//! What this peer tells others about itself.

use std::net::SocketAddr;

use bifrost_record::MAX_TICKET_ADDRESSES;

use crate::message::membership::{MembershipMessage, Status};
use crate::{Channel, Context};

impl Context {
    /// Tells all neighbors this peer's status, if it changed.
    pub(crate) fn send_status_to_all(&mut self) {
        let status = self.get_own_status();
        if self.sent_status.replace(status) != Some(status) {
            tracing::debug!(?status, link_count = self.links.len(), "status changed");
            for link in self.list_link_ids() {
                self.send(link, Channel::Control, MembershipMessage::Status(status));
            }
        }
    }

    pub(crate) fn get_own_status(&self) -> Status {
        Status {
            is_ready: self.is_ready(),
            accepts_inbound: self.accepts_inbound(),
            is_archive: self.is_archive(),
            capacity: self.get_capacity(),
        }
    }

    pub(crate) fn accepts_inbound(&self) -> bool {
        self.status.reached_at.is_some()
    }

    /// Returns the address at which strangers can reach this peer, if they can.
    pub(crate) fn get_public_address(&self) -> Option<SocketAddr> {
        (self.config.advertised_address)
            .or(self.status.mapped_address)
            .or(self.status.observed_address)
            .filter(|_| self.accepts_inbound())
    }

    pub(crate) fn list_ticket_addresses(&self) -> Vec<SocketAddr> {
        let own_addresses = match self.config.advertised_address {
            Some(address) => [Some(address), None, None],
            None => [
                self.status.mapped_address,
                self.config.local_address,
                self.status.observed_address,
            ],
        };
        let mut addresses: Vec<_> = own_addresses
            .into_iter()
            .flatten()
            .filter(|address| !address.ip().is_unspecified())
            .collect();
        addresses.dedup();
        let mut neighbors: Vec<_> = self
            .links
            .values()
            .filter(|link| link.is_usable())
            .collect();
        neighbors.sort_by_key(|link| (!link.accepts_inbound(), !link.is_trusted, link.opened_at));
        addresses.extend(neighbors.iter().map(|link| link.address));
        addresses.truncate(MAX_TICKET_ADDRESSES / 2);
        addresses
    }
}
