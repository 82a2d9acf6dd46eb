//! The download limit. A receiver cannot slow a sender down, so the peer delays its own requests.

use std::time::Duration;

use super::pull::PullId;
use super::turn::MAX_WASTED_BYTES;
use super::{SyncTimer, Timer};
use crate::Context;

/// IP bytes per 100 bytes of a response, with headers and the acknowledgements of the requests.
const IP_BYTES_PERCENT: u64 = 106;
/// A request waits while the responses so far are ahead of the limit by more than this.
const BURST_DURATION: Duration = Duration::from_millis(250);
/// A paced pull has one request or job in progress for each this many bytes per second. With pages
/// of about 120 KB, that is half a second of data.
const BYTES_PER_SECOND_PER_STEP: u64 = 240_000;
/// A pull that only compares fingerprints stays below this, and does not wait for another's data.
const UNPACED_BYTES: usize = 4096;
/// Shorter than a turn, which each check renews.
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl Context {
    /// Counts a response of `byte_count` bytes against the download limit.
    pub(super) fn charge_download(&mut self, byte_count: usize) {
        if let Some(bytes_per_second) = self.config.sync.download_bytes_per_second {
            let microseconds =
                byte_count as u64 * IP_BYTES_PERCENT * 10_000 / bytes_per_second.max(1);
            self.sync.download_ends_at =
                self.sync.download_ends_at.max(self.now) + Duration::from_micros(microseconds);
        }
    }

    /// Returns whether the pull `id` must start no step now. If so, it is resumed later.
    pub(super) fn pace_pull(&mut self, id: PullId) -> bool {
        let bytes_per_second = self.config.sync.download_bytes_per_second;
        let Some((bytes_per_second, pull)) = bytes_per_second.zip(self.sync.pulls.get_mut(&id))
        else {
            return false;
        };
        pull.is_paced = false;
        if pull.received_bytes <= UNPACED_BYTES && !pull.has_backlog() {
            return false;
        }
        let resumes_at = self.sync.download_ends_at;
        let max_step_count = (bytes_per_second / BYTES_PER_SECOND_PER_STEP).max(1);
        if resumes_at <= self.now + BURST_DURATION {
            // Without a free step, the pull only waits, or takes work back from slow sources.
            return pull.step_count as u64 >= max_step_count && !self.abandon_slow_sources(id);
        }
        pull.is_paced = true;
        if pull.get_wasted_bytes() <= MAX_WASTED_BYTES {
            self.renew_turn(id);
        }
        let delay = (resumes_at - self.now - BURST_DURATION).min(MAX_CHECK_INTERVAL);
        self.advance_timer(Timer::Sync(SyncTimer::Resume), delay);
        true
    }
}
