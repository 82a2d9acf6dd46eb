//! How a guest saves unendorsed edits during an attack on the guest allowance.
//!
//! A refused request has already cost its bytes. So once a member refuses because of an attack,
//! a guest that endorsers keep refusing asks no neighbor for a while, and then offers one edit at a
//! time, by id. Any other guest asks its next neighbor.

use std::time::Duration;

use crate::Instant;
use crate::message::custody::BatchNumber;

/// The pause that a custodian demands for an unendorsed edit during an attack. A refusal with at
/// least this pause starts the throttle.
pub(super) const ATTACK_PAUSE: Duration = Duration::from_secs(60);
/// How long the throttle lasts after the last such refusal.
const THROTTLE_DURATION: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Throttle {
    refused_at: Option<Instant>,
    /// The one unendorsed batch that may be offered.
    pub admitted_batch: Option<BatchNumber>,
}

impl Throttle {
    pub fn record_refusal(&mut self, now: Instant) {
        self.refused_at = Some(now);
    }

    pub fn is_active(&self, now: Instant) -> bool {
        self.refused_at
            .is_some_and(|time| now - time < THROTTLE_DURATION)
    }

    pub fn get_pause_end(&self) -> Option<Instant> {
        self.refused_at.map(|time| time + ATTACK_PAUSE)
    }

    /// Returns whether the unendorsed batch `number` may be offered while the throttle is active.
    pub fn is_permitted(&self, number: BatchNumber, now: Instant) -> bool {
        self.admitted_batch == Some(number) && self.get_pause_end() <= Some(now)
    }
}
