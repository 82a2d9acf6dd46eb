//! Returns to review the edits whose rejection the owner has rolled back, and reverses that after an undo.

use std::collections::BTreeSet;
use std::ops::Range;

use bifrost_record::PeerId;

use super::Moderation;
use super::decision::read_decided_edit;
use crate::Context;
use crate::decisions::{is_decision_revoked, list_rolled_back_periods, visit_decisions};

/// The result of [`list_rolled_back_periods`] that the queue and the offers reflect.
pub(super) type AppliedPeriods = Vec<(PeerId, Range<u64>)>;

impl Moderation {
    /// Reads the stored decisions only if the owner has changed the periods.
    pub(super) fn apply_rolled_back_periods(&mut self, context: &mut Context) {
        let periods = Vec::from_iter(list_rolled_back_periods(&context.roles));
        if periods == self.applied_periods {
            return;
        }
        let mut rejections = Vec::new();
        let changed_keys = BTreeSet::from_iter(
            (periods.iter().chain(&self.applied_periods))
                .filter(|period| periods.contains(period) != self.applied_periods.contains(period))
                .map(|(key, _)| *key),
        );
        let result = visit_decisions(&*context.reader, |decision| {
            if decision.accepted_as.is_none() && changed_keys.contains(&decision.moderator) {
                rejections.push(decision);
            }
        });
        if result.is_ok() {
            self.applied_periods = periods;
        }
        for rejection in rejections {
            let is_revoked = is_decision_revoked(&context.roles, &rejection);
            if !is_revoked {
                self.remove_from_review_queue(context, &rejection.edit);
                self.remove_submission(context, &rejection.edit);
            }
            if let Ok(Some(edit)) = read_decided_edit(&*context.reader, &rejection.edit) {
                if is_revoked {
                    self.submit_for_review(context, &edit);
                }
                self.report_own_decision(context, &edit);
            }
        }
    }
}
