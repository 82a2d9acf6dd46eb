//! Collecting the evidence for a verdict that a user requests.

use std::time::Duration;

use bifrost_record::{PeerId, Role};
use bifrost_reputation::{Judgement, NeighborPoll};

use super::ReporterKey;
use crate::Peer;

/// For this long after a request, new versions of the subject's report are accepted.
const REQUEST_LIFETIME: Duration = Duration::from_secs(300);

/// Limit on the requested reports. Further subjects have no report until others expire.
const MAX_REQUEST_COUNT: usize = 512;

/// How long a caller should wait for a missing report.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

impl Peer {
    /// Returns the verdict on `subject`, from the stored reports and `poll`.
    pub fn judge_peer(&self, subject: &PeerId, poll: &NeighborPoll) -> Judgement {
        let stated_totals = (self.transfers.storage.reports.get(&subject.into()))
            .filter(|stored| stored.reporter == *subject)
            .map(|stored| stored.stated_totals);
        let is_blocked = self.roles.get_role(subject) == Role::Blocked;
        (self.get_reputation()).judge_peer(subject, stated_totals, is_blocked, poll)
    }

    /// Looks up the report of `subject`, unless that is an uploader, whose report is followed anyway.
    pub fn request_subject_report(&mut self, subject: &PeerId) {
        let key = ReporterKey::from(subject);
        self.remove_expired_report_requests();
        if !self.is_report_needed(key) && self.transfers.requested_at.len() < MAX_REQUEST_COUNT {
            self.transfers.requested_at.insert(key, self.now);
            self.schedule_lookup(*subject, true);
        }
    }

    /// Returns whether votes on `subject`, or its first report, are likely to arrive shortly.
    pub fn is_evidence_pending(&self, subject: &PeerId) -> bool {
        self.transfers.polls.is_pending(subject, self.now)
            || !self.links.is_empty()
                && self.get_stored_reporter(subject.into()).is_none()
                && (self.get_lookup_age(subject)).is_some_and(|age| age < REPORT_TIMEOUT)
    }

    pub(super) fn remove_expired_report_requests(&mut self) {
        (self.transfers.requested_at).retain(|_, time| self.now - *time < REQUEST_LIFETIME);
    }

    /// Stops the flows through blocked uploaders, and restores those through unblocked ones.
    pub(crate) fn apply_roles_to_transfers(&mut self) {
        for uploader in self
            .transfers
            .uploaders
            .values()
            .copied()
            .collect::<Vec<_>>()
        {
            self.apply_role_to_uploader(&uploader);
        }
    }

    pub(super) fn apply_role_to_uploader(&mut self, uploader: &PeerId) {
        let is_blocked = self.roles.get_role(uploader) == Role::Blocked;
        (self.transfers.reputation).set_report_excluded(uploader, is_blocked);
    }
}
