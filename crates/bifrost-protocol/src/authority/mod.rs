//! Replication of the records that assign roles.
#![allow(dead_code, unused_imports)] // Not implemented yet.

use bifrost_record::*;
use serde::{Deserialize, Serialize};

use crate::message::Violation;
use crate::store::StoreError;
use crate::{LinkId, Peer};

#[derive(Debug, Serialize, Deserialize)]
pub enum AuthorityMessage {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum AuthorityTimer {}

#[derive(Default)]
pub(crate) struct AuthorityState {}

/// Builds the role table from the stored authority records.
pub fn load_role_table(
    _reader: &dyn crate::store::StoreReader,
    charter: &Verified<Charter>,
) -> Result<RoleTable, StoreError> {
    Ok(RoleTable::new(charter.owner))
}

impl Peer {
    pub(crate) fn start_authority(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
    pub(crate) fn handle_authority_message(
        &mut self,
        _link: LinkId,
        message: AuthorityMessage,
    ) -> Result<(), Violation> {
        match message {}
    }
    pub(crate) fn handle_authority_timer(&mut self, timer: AuthorityTimer) {
        match timer {}
    }

    pub(crate) fn add_authority_link(&mut self, _link: LinkId) {}
    pub(crate) fn remove_authority_link(&mut self, _link: LinkId) {}
    /// Returns whether this peer has fetched the authority records that the neighbor had when `link` opened.
    /// The module calls `update_sync_link` when this becomes true.
    pub(crate) fn are_roles_reconciled(&self, _link: LinkId) -> bool {
        true
    }
    /// The neighbor sent an edit that is not valid here, so the role tables may differ. Rate-limited.
    pub(crate) fn request_role_reconciliation(&mut self, _link: LinkId) {}
}
