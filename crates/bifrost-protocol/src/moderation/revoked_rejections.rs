//! Returns to review the edits whose decision the owner has revoked, and reverses that after an undo.

use std::collections::BTreeSet;
use std::ops::Range;

use bifrost_record::PeerId;

use super::Moderation;
use super::decision::read_decided_edit;
use crate::Context;
use crate::decisions::{
    is_decision_revoked, list_removed_moderators, list_rolled_back_periods, visit_decisions,
};

/// The results of [`list_rolled_back_periods`] and [`list_removed_moderators`] that the queue and the
/// offers reflect.
pub(super) type AppliedPeriods = Vec<(PeerId, Range<u64>)>;

impl Moderation {
    /// Reads the stored decisions only if the owner has changed the periods.
    pub(super) fn apply_rolled_back_periods(&mut self, context: &mut Context) {
        let removals = list_removed_moderators(&context.roles);
        let periods = Vec::from_iter(list_rolled_back_periods(&context.roles).chain(removals));
        if periods == self.applied_periods {
            return;
        }
        let mut decisions = Vec::new();
        let changed_keys = BTreeSet::from_iter(
            (periods.iter().chain(&self.applied_periods))
                .filter(|period| periods.contains(period) != self.applied_periods.contains(period))
                .map(|(key, _)| *key),
        );
        let result = visit_decisions(&*context.reader, |decision| {
            if changed_keys.contains(&decision.moderator) {
                decisions.push(decision);
            }
        });
        if result.is_ok() {
            self.applied_periods = periods;
        }
        for decision in decisions {
            let is_revoked = is_decision_revoked(&context.roles, &decision);
            if !is_revoked {
                self.remove_from_review_queue(context, &decision.edit);
                self.remove_submission(context, &decision.edit);
            }
            if let Ok(Some(edit)) = read_decided_edit(&*context.reader, &decision.edit) {
                if is_revoked {
                    self.submit_for_review(context, &edit);
                }
                self.report_own_decision(context, &edit);
            }
        }
    }
}
