//! Anti-entropy, catch-up and the `syncing` state.
#![allow(dead_code, unused_imports)] // Not implemented yet.

use bifrost_record::*;
use serde::{Deserialize, Serialize};

use crate::message::Violation;
use crate::store::StoreError;
use crate::{LinkId, Peer};

#[derive(Debug, Serialize, Deserialize)]
pub enum SyncMessage {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SyncTimer {}

#[derive(Default)]
pub(crate) struct SyncState {}

impl Peer {
    pub(crate) fn start_sync(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
    pub(crate) fn handle_sync_message(
        &mut self,
        _link: LinkId,
        message: SyncMessage,
    ) -> Result<(), Violation> {
        match message {}
    }
    pub(crate) fn handle_sync_timer(&mut self, timer: SyncTimer) {
        match timer {}
    }

    /// Returns whether the peer has left the `syncing` state.
    pub fn is_ready(&self) -> bool {
        true
    }
    pub(crate) fn stop_sync(&mut self) {}
    pub(crate) fn add_sync_link(&mut self, _link: LinkId) {}
    pub(crate) fn update_sync_link(&mut self, _link: LinkId) {}
    pub(crate) fn remove_sync_link(&mut self, _link: LinkId) {}
    pub(crate) fn apply_roles_to_sync(&mut self) {}
    /// This peer has winners that it did not push (an import, or pushes dropped under overload): neighbors should pull.
    pub(crate) fn advertise_unpushed_winners(&mut self) {}
    /// The neighbor on `link` has winners that this peer could not take by push.
    pub(crate) fn request_pull(&mut self, _link: LinkId) {}
}
