//! Longer timeouts while this peer's own access link is the reason for late responses.
//!
//! A late response normally makes another neighbor take over. On a full link that fetches the same
//! edits again, which delays all responses further, until none arrives in time.

use std::time::Duration;

use crate::{Instant, LinkId, Peer};

const MAX_TIMEOUT_FACTOR: u32 = 8;
/// Timeouts are forgotten once there has been none for this long.
const TIMEOUT_MEMORY: Duration = Duration::from_secs(300);
/// Timeouts that are closer together count as one.
const MIN_TIMEOUT_INTERVAL: Duration = Duration::from_secs(3);
/// A pull that waits this long causes a test of the access link.
const TEST_DELAY: Duration = Duration::from_millis(400);

/// The recent timeouts of trusted neighbors that were otherwise responsive.
#[derive(Default)]
pub(super) struct TimeoutHistory {
    count: u32,
    expires_at: Instant,
}

impl Peer {
    /// Returns the factor of all timeouts of a pull. Repeated timeouts raise it too, so that a
    /// catch-up ends even if congestion goes undetected.
    pub(super) fn get_timeout_factor(&self) -> u32 {
        let history = &self.sync.timeouts;
        if self.was_recently_congested() {
            MAX_TIMEOUT_FACTOR
        } else if self.now < history.expires_at {
            2u32.saturating_pow(history.count / 2)
                .min(MAX_TIMEOUT_FACTOR)
        } else {
            1
        }
    }

    pub(super) fn record_response_timeout(&mut self, link: LinkId) {
        if (self.links.get(&link)).is_some_and(|state| state.is_trusted && state.is_responsive) {
            let history = &mut self.sync.timeouts;
            let remaining = history.expires_at - self.now;
            if remaining > TIMEOUT_MEMORY - MIN_TIMEOUT_INTERVAL {
                return;
            }
            history.count = if remaining.is_zero() {
                1
            } else {
                history.count + 1
            };
            history.expires_at = self.now + TIMEOUT_MEMORY;
        }
    }

    /// Finds out whether a late response is waiting in this peer's own queue.
    pub(super) fn test_access_link_if_stalled(&mut self) {
        let mut links = self.sync.links.values();
        if links
            .any(|state| !state.requests.is_empty() && self.now - state.waiting_since >= TEST_DELAY)
        {
            self.suspect_congestion();
        }
    }
}
