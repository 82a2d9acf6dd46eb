//! The push of new edits.
use crate::message::Violation;
use crate::{Acceptance, LinkId, Peer};
use bifrost_record::*;
use serde::{Deserialize, Serialize};
#[derive(Debug, Serialize, Deserialize)]
pub enum BroadcastMessage {}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum BroadcastTimer {}
pub(crate) struct BroadcastState {}
impl BroadcastState {
    pub fn new(_: &BroadcastConfig) -> Self {
        Self {}
    }
}
#[derive(Clone, Debug, Default)]
pub struct BroadcastConfig {}
impl Peer {
    pub(crate) fn start_broadcast(&mut self) {}
    pub(crate) fn handle_broadcast_message(
        &mut self,
        _link: LinkId,
        message: BroadcastMessage,
    ) -> Result<(), Violation> {
        match message {}
    }
    pub(crate) fn handle_broadcast_timer(&mut self, timer: BroadcastTimer) {
        match timer {}
    }
    pub(crate) fn add_broadcast_link(&mut self, _: LinkId) {}
    pub(crate) fn update_broadcast_link(&mut self, _: LinkId) {}
    pub(crate) fn remove_broadcast_link(&mut self, _: LinkId) {}
    /// Offers `edit` to the catalog and, if it wins, pushes it to the whole network from here.
    pub(crate) fn publish_edit(&mut self, edit: &VerifiedEdit) -> Acceptance {
        self.accept_edit(edit)
    }
}
