//! Returns to review the edits whose rejection the owner has rolled back, and reverses that after an undo.

use std::ops::Range;

use bifrost_record::{PeerId, Signed, decode};

use super::{Moderation, ReviewDecision};
use crate::Context;
use crate::decisions::{DECISION_PREFIX, is_decision_revoked, list_rolled_back_periods};
use crate::store::{Table, visit_metadata};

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
        let result = visit_metadata(
            &*context.reader,
            Table::Review,
            &[DECISION_PREFIX],
            |(_, value)| {
                let decision =
                    decode::<Signed<ReviewDecision>>(&value).map(|signed| signed.payload);
                rejections.extend(decision.ok().filter(|decision| {
                    let is_covered = |(key, period_ms): &(PeerId, Range<u64>)| {
                        *key == decision.moderator && period_ms.contains(&decision.timestamp_ms)
                    };
                    decision.accepted_as.is_none()
                        && periods.iter().any(is_covered)
                            != self.applied_periods.iter().any(is_covered)
                }));
            },
        );
        if result.is_ok() {
            self.applied_periods = periods;
        }
        for rejection in rejections {
            let is_revoked = is_decision_revoked(&context.roles, &rejection);
            if !is_revoked {
                self.remove_from_review_queue(context, &rejection.edit);
                self.remove_submission(context, &rejection.edit);
            }
            if let Ok(Some(edit)) = self.read_decided_edit(context, &rejection.edit) {
                if is_revoked {
                    self.submit_for_review(context, &edit);
                }
                self.report_own_decision(context, &edit);
            }
        }
    }
}
