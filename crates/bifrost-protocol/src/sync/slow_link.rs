//! Longer timeouts while this peer's own access link is the reason for late responses.
//!
//! A late response normally makes another neighbor take over. On a full link that fetches the same
//! edits again, which delays all responses further, until none arrives in time.

use std::time::Duration;

use super::Synchronizer;
use super::requests::PIN_DURATION;
use crate::{Context, Instant, LinkId};

const MAX_TIMEOUT_FACTOR: u32 = 8;
/// The factor while the processor is saturated, which a repeated request would only make worse.
const SATURATED_TIMEOUT_FACTOR: u32 = 4;
/// Timeouts are forgotten once there has been none for this long.
const TIMEOUT_MEMORY: Duration = Duration::from_secs(300);
/// Timeouts that are closer together count as one.
const MIN_TIMEOUT_INTERVAL: Duration = Duration::from_secs(3);
/// A pull that waits this long causes a test of the access link.
const TEST_DELAY: Duration = Duration::from_millis(400);
/// How often a deferred takeover checks for the result of that test.
const TEST_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The recent timeouts of trusted neighbors that were otherwise responsive.
#[derive(Default)]
pub(super) struct TimeoutHistory {
    count: u32,
    expires_at: Instant,
}

impl Synchronizer {
    /// Returns the factor of all timeouts of a pull. Repeated timeouts raise it too, so that a
    /// catch-up ends even if congestion goes undetected.
    pub(super) fn get_timeout_factor(&self, context: &Context) -> u32 {
        let history = &self.timeouts;
        if context.was_recently_congested() {
            MAX_TIMEOUT_FACTOR
        } else if context.is_processor_saturated() && context.now >= history.expires_at {
            SATURATED_TIMEOUT_FACTOR
        } else if context.now < history.expires_at {
            2u32.saturating_pow(history.count / 2)
                .min(MAX_TIMEOUT_FACTOR)
        } else {
            1
        }
    }

    pub(super) fn record_response_timeout(&mut self, context: &Context, link: LinkId) {
        if (context.links.get(&link)).is_some_and(|state| state.is_trusted && state.is_responsive) {
            let history = &mut self.timeouts;
            let remaining = history.expires_at - context.now;
            if remaining > TIMEOUT_MEMORY - MIN_TIMEOUT_INTERVAL {
                return;
            }
            history.count = if remaining.is_zero() {
                1
            } else {
                history.count + 1
            };
            history.expires_at = context.now + TIMEOUT_MEMORY;
        }
    }

    /// Finds out whether a late response is waiting in this peer's own queue.
    pub(super) fn test_access_link_if_stalled(&mut self, context: &mut Context) {
        if !self.list_stalled_links(context).is_empty() {
            context.suspect_congestion();
        }
    }

    /// Keeps the overlay from replacing links whose responses wait in this peer's own queue.
    pub(super) fn pin_stalled_links(&mut self, context: &mut Context) {
        if self.get_timeout_factor(context) > 1 {
            for link in self.list_stalled_links(context) {
                context.pin_link(link, PIN_DURATION);
            }
        }
    }

    /// Returns whether the takeover of a late neighbor's work must wait for the test of the access
    /// link, and if so resumes the pulls later. The response timeout limits the wait.
    pub(super) fn defer_takeover(&mut self, context: &mut Context) -> bool {
        if context.was_recently_congested() || self.list_stalled_links(context).is_empty() {
            return false;
        }
        context.suspect_congestion();
        let is_deferred = context.is_congestion_test_open();
        if is_deferred {
            self.resume_pulls_after(context, TEST_POLL_INTERVAL);
        }
        is_deferred
    }

    /// Lists the links whose oldest request has waited for at least `TEST_DELAY`.
    fn list_stalled_links(&self, context: &Context) -> Vec<LinkId> {
        let stalled_links = self.links.iter().filter(|(_, state)| {
            !state.requests.is_empty() && context.now - state.waiting_since >= TEST_DELAY
        });
        stalled_links.map(|(link, _)| *link).collect()
    }
}
