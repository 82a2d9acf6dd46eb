//! Endorsement of guests' edits, and the review queue.
#![allow(dead_code, unused_imports)] // Not implemented yet.

use bifrost_record::*;
use serde::{Deserialize, Serialize};

use crate::message::Violation;
use crate::store::StoreError;
use crate::{LinkId, Peer};

#[derive(Debug, Serialize, Deserialize)]
pub enum AdmissionMessage {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum AdmissionTimer {}

#[derive(Default)]
pub(crate) struct AdmissionState {}

impl Peer {
    pub(crate) fn start_admission(&mut self) -> Result<(), StoreError> {
        Ok(())
    }
    pub(crate) fn handle_admission_message(
        &mut self,
        _link: LinkId,
        message: AdmissionMessage,
    ) -> Result<(), Violation> {
        match message {}
    }
    pub(crate) fn handle_admission_timer(&mut self, timer: AdmissionTimer) {
        match timer {}
    }

    pub(crate) fn update_admission_link(&mut self, _link: LinkId) {}
    pub(crate) fn remove_admission_link(&mut self, _link: LinkId) {}
    pub(crate) fn resume_admission(&mut self) {}
    pub(crate) fn apply_roles_to_admission(&mut self) {}
    pub(crate) fn note_winner_for_admission(&mut self, _edit: &VerifiedEdit) {}
    /// Seeks an endorsement for an own pending edit, or offers an own proposal for review.
    /// Custody calls this on submission, and after a restart for edits that are still in the outbox.
    pub(crate) fn request_admission(&mut self, _edit: &VerifiedEdit) {}
}
