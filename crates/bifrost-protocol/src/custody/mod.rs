//! Publishing this peer's edits, and keeping those of others.
#![allow(dead_code, unused_imports)] // Not implemented yet.

use bifrost_record::*;
use serde::{Deserialize, Serialize};

use crate::message::Violation;
use crate::store::StoreError;
use crate::{LinkId, Peer};

#[derive(Debug, Serialize, Deserialize)]
pub enum CustodyMessage {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CustodyTimer {}

#[derive(Default)]
pub(crate) struct CustodyState {}

impl Peer {
    pub(crate) fn start_custody(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
    pub(crate) fn handle_custody_message(
        &mut self,
        _link: LinkId,
        message: CustodyMessage,
    ) -> Result<(), Violation> {
        match message {}
    }
    pub(crate) fn handle_custody_timer(&mut self, timer: CustodyTimer) {
        match timer {}
    }

    pub(crate) fn update_custody_link(&mut self, _link: LinkId) {}
    pub(crate) fn remove_custody_link(&mut self, _link: LinkId) {}
    pub(crate) fn resume_custody(&mut self) {}
    pub(crate) fn apply_roles_to_custody(&mut self) {}
    pub(crate) fn note_winner_for_custody(&mut self, _edit: &VerifiedEdit) {}
}
