//! The times at which this peer's wall clock was set back.
//!
//! The arrival times from before such a step can be too late by its size.

use std::ops::ControlFlow;

use bifrost_record::{decode, encode};
use serde::{Deserialize, Serialize};

use crate::Context;
use crate::decisions::make_review_key;
use crate::store::{StoreError, Table, visit_metadata};

const CLOCK_STEP_PREFIX: u8 = 11;
/// A smaller step is not recorded.
const MIN_STEP_MS: u64 = 5_000;

/// The readings of the clock before and after a step, in Unix milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockStep {
    pub from_ms: u64,
    pub to_ms: u64,
}

impl Context {
    /// Records a step if the clock is behind `expected_ms`.
    pub(crate) fn detect_clock_step(&mut self, expected_ms: u64) {
        if expected_ms.saturating_sub(self.unix_ms) < MIN_STEP_MS {
            return;
        }
        let key = make_review_key(CLOCK_STEP_PREFIX, &expected_ms.to_be_bytes());
        if self.reader.get_metadata(Table::Review, &key) == Ok(None) {
            let step = ClockStep {
                from_ms: expected_ms,
                to_ms: self.unix_ms,
            };
            self.write_metadata(Table::Review, &key, Some(encode(&step)));
        }
    }

    /// Records a step if the clock is behind the arrival of the last winner. Call it at the start.
    pub(crate) fn detect_offline_clock_step(&mut self) {
        let position = self.reader.get_last_position().saturating_sub(1);
        let mut stored_at_ms = 0;
        for change in self.reader.list_changes(position, 1).unwrap_or_default() {
            // An unreadable winner gives no evidence.
            let _ = self
                .reader
                .visit_versions(change.winner.key, &mut |version| {
                    stored_at_ms = version.stored_at_ms;
                    ControlFlow::Break(())
                });
        }
        self.detect_clock_step(stored_at_ms);
    }

    /// Lists the steps before which the clock had reached `unix_ms`.
    pub(crate) fn list_clock_steps(&self, unix_ms: u64) -> Result<Vec<ClockStep>, StoreError> {
        let mut steps = Vec::new();
        visit_metadata(
            &*self.reader,
            Table::Review,
            &[CLOCK_STEP_PREFIX],
            |(_, value)| {
                let step = decode::<ClockStep>(&value).ok();
                steps.extend(step.filter(|step| step.from_ms >= unix_ms));
            },
        )?;
        Ok(steps)
    }
}
