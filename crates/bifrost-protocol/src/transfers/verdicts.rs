//! Collecting the evidence for a verdict that a user requests.

use std::time::Duration;

use bifrost_record::{PeerId, Role};
use bifrost_reputation::{Judgement, NeighborPoll};

use super::Transfers;
use crate::Context;
use crate::message::transfers::ReporterKey;

/// For this long after a request, new versions of the subject's report are accepted.
const REQUEST_LIFETIME: Duration = Duration::from_secs(300);

/// Limit on the requested reports. Further subjects have no report until others expire.
const MAX_REQUEST_COUNT: usize = 512;

/// How long a caller should wait for a missing report.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

impl Transfers {
    pub(crate) fn judge_peer(
        &self,
        context: &Context,
        subject: &PeerId,
        poll: &NeighborPoll,
    ) -> Judgement {
        let stated_totals = (self.storage.reports.get(&subject.into()))
            .filter(|stored| stored.reporter == *subject)
            .map(|stored| stored.stated_totals);
        let is_blocked = context.roles.get_role(subject) == Role::Blocked;
        context
            .reputation
            .judge_peer(subject, stated_totals, is_blocked, poll)
    }

    pub(crate) fn request_subject_report(&mut self, context: &mut Context, subject: &PeerId) {
        let key = ReporterKey::from(subject);
        self.remove_expired_report_requests(context);
        if !self.is_report_needed(context, key) && self.requested_at.len() < MAX_REQUEST_COUNT {
            self.requested_at.insert(key, context.now);
            self.schedule_lookup(context, *subject, true);
        }
    }

    pub(crate) fn is_evidence_pending(&self, context: &Context, subject: &PeerId) -> bool {
        self.polls.is_pending(subject, context.now)
            || !context.links.is_empty()
                && self.get_stored_reporter(subject.into()).is_none()
                && (self.get_lookup_age(context, subject)).is_some_and(|age| age < REPORT_TIMEOUT)
    }

    pub(super) fn remove_expired_report_requests(&mut self, context: &Context) {
        (self.requested_at).retain(|_, time| context.now - *time < REQUEST_LIFETIME);
    }

    /// Stops the flows through blocked uploaders, and restores those through unblocked ones.
    pub(super) fn apply_roles_to_transfers(&mut self, context: &mut Context) {
        for uploader in self.uploaders.values().copied().collect::<Vec<_>>() {
            self.apply_role_to_uploader(context, &uploader);
        }
    }

    pub(super) fn apply_role_to_uploader(&mut self, context: &mut Context, uploader: &PeerId) {
        let is_blocked = context.roles.get_role(uploader) == Role::Blocked;
        (context.reputation).set_report_excluded(uploader, is_blocked);
    }
}
