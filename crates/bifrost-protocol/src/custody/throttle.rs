//! How a guest saves unendorsed edits during an attack on the guest allowance.
//!
//! A refused request has already cost its bytes. So once a member refuses because of an attack,
//! a guest that endorsers keep refusing asks no neighbor for a while, and then offers one edit at a
//! time, by id. Any other guest asks its next neighbor.
//!
//! The batches that wait are *throttled*. They are also paced after the attack, or else the backlog
//! of a ring would take all of each custodian's rate for guests, which exceeds its other traffic.

use std::time::Duration;

use crate::Instant;
use crate::message::custody::BatchNumber;

/// The pause that a custodian demands for an unendorsed edit during an attack. A refusal with at
/// least this pause starts the throttle.
pub(super) const ATTACK_PAUSE: Duration = Duration::from_secs(60);
/// How long the throttle lasts after the last such refusal.
const THROTTLE_DURATION: Duration = Duration::from_secs(300);
/// The least time between two throttled batches.
const BATCH_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Throttle {
    refused_at: Option<Instant>,
    /// The one throttled batch that may be offered.
    admitted_batch: Option<BatchNumber>,
    pause_end: Option<Instant>,
}

impl Throttle {
    pub fn record_refusal(&mut self, now: Instant) {
        self.refused_at = Some(now);
        self.pause_end = Some(now + ATTACK_PAUSE);
    }

    /// Sets the oldest throttled batch, and starts a pause if it follows another.
    pub fn admit_batch(&mut self, number: Option<BatchNumber>, now: Instant) {
        let previous = std::mem::replace(&mut self.admitted_batch, number);
        if previous.is_some() && number > previous {
            self.pause_end = self.pause_end.max(Some(now + BATCH_INTERVAL));
        }
    }

    pub fn is_active(&self, now: Instant) -> bool {
        self.refused_at
            .is_some_and(|time| now - time < THROTTLE_DURATION)
    }

    pub fn get_pause_end(&self) -> Option<Instant> {
        self.pause_end
    }

    /// Returns whether the throttled batch `number` may be offered.
    pub fn is_permitted(&self, number: BatchNumber, now: Instant) -> bool {
        self.admitted_batch == Some(number) && self.get_pause_end() <= Some(now)
    }
}
