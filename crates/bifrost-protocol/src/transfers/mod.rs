//! The transfer log, and the gossip of transfer reports.
#![allow(dead_code, unused_imports)] // Not implemented yet.

use bifrost_record::*;
use serde::{Deserialize, Serialize};

use crate::message::Violation;
use crate::store::StoreError;
use crate::{LinkId, Peer};

#[derive(Debug, Serialize, Deserialize)]
pub enum TransfersMessage {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TransfersTimer {}

#[derive(Default)]
pub(crate) struct TransfersState {}

impl Peer {
    pub(crate) fn start_transfers(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
    pub(crate) fn handle_transfers_message(
        &mut self,
        _link: LinkId,
        message: TransfersMessage,
    ) -> Result<(), Violation> {
        match message {}
    }
    pub(crate) fn handle_transfers_timer(&mut self, timer: TransfersTimer) {
        match timer {}
    }

    pub(crate) fn add_transfers_link(&mut self, _link: LinkId) {}
    pub(crate) fn remove_transfers_link(&mut self, _link: LinkId) {}
    /// Returns the credit of `peer` in bytes. This is on the path of every edit.
    pub(crate) fn get_credit(&self, _peer: &PeerId) -> u64 {
        0
    }
    /// Stages the spending of `price_bytes` of what this peer itself received from `author`, if that much is unspent.
    pub(crate) fn try_spend_received_bytes(&mut self, _author: &PeerId, _price_bytes: u64) -> bool {
        false
    }
    /// Lists up to `limit` partners that this peer uploaded to, the largest amount first.
    pub(crate) fn list_upload_recipients(&self, _limit: usize) -> Vec<PeerId> {
        Vec::new()
    }
}
