//! The choice of neighbors.
use crate::message::Violation;
use crate::store::StoreError;
use crate::{LinkId, Peer};
use bifrost_record::*;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;
#[derive(Debug, Serialize, Deserialize)]
pub enum OverlayMessage {}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum OverlayTimer {}
#[derive(Default)]
pub(crate) struct OverlayState {}
#[derive(Clone, Debug, Default)]
pub struct OverlayConfig {}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub is_ready: bool,
    pub accepts_inbound: bool,
    pub is_archive: bool,
}
impl Peer {
    pub(crate) fn start_overlay(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
    pub(crate) fn handle_overlay_message(
        &mut self,
        _link: LinkId,
        message: OverlayMessage,
    ) -> Result<(), Violation> {
        match message {}
    }
    pub(crate) fn handle_overlay_timer(&mut self, timer: OverlayTimer) {
        match timer {}
    }
    pub(crate) fn open_link(&mut self, _: LinkId, _: PeerId, _: SocketAddr, _: bool, _: Duration) {}
    pub(crate) fn remove_link(&mut self, _: LinkId) {}
    pub(crate) fn record_activity(&mut self, _: LinkId) {}
    pub(crate) fn ban_neighbor(&mut self, _: LinkId, _: &Violation) {}
    pub(crate) fn handle_dial_failure(&mut self, _: SocketAddr) {}
    pub(crate) fn handle_probe(&mut self, _: SocketAddr, _: &[u8]) {}
    pub(crate) fn save_address_book(&mut self) {}
    pub(crate) fn send_status_to_all(&mut self) {}
    /// Opens a link to `address` unless one is open or being opened. Use `pin_link` to keep it.
    pub(crate) fn dial(&mut self, _address: SocketAddr) {}
    /// Returns whether this peer has ever had an address or a neighbor.
    pub(crate) fn has_known_peers(&self) -> bool {
        false
    }
    /// Returns whether every known address has been tried since the start, and no dial is in progress.
    pub(crate) fn has_tried_all_addresses(&self) -> bool {
        true
    }
    /// Returns whether `peer` is a member or has credit.
    pub(crate) fn is_trusted(&self, _peer: &PeerId) -> bool {
        true
    }
    /// Returns whether this peer keeps all history.
    pub fn is_archive(&self) -> bool {
        false
    }
    /// Lists addresses for a new ticket: this peer's own, then those of neighbors that accept inbound links.
    pub fn list_ticket_addresses(&self) -> Vec<SocketAddr> {
        Vec::new()
    }
}
