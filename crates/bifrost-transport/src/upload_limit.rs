//! The upload cap: a token bucket whose upper half alone is open to `Bulk` data.

use std::time::{Duration, Instant};

/// The bucket holds the bytes of this much time at the cap.
const BURST_SECONDS: f64 = 0.5;

/// Holds a few handshakes at the lowest cap.
const MIN_BURST_BYTES: f64 = 16_000.0;

/// What is about to be sent.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// Datagrams, probes and every packet that QUIC has ready.
    Urgent,
    /// More `Bulk` data for QUIC to send.
    Bulk,
}

pub(crate) struct UploadLimit {
    bytes_per_second: f64,
    burst_bytes: f64,
    /// The balance at `update_time`. It can be negative by one packet.
    tokens: f64,
    update_time: Instant,
}

impl UploadLimit {
    pub fn new(bytes_per_second: u64, now: Instant) -> Self {
        let bytes_per_second = bytes_per_second as f64;
        let burst_bytes = (bytes_per_second * BURST_SECONDS).max(MIN_BURST_BYTES);
        Self {
            bytes_per_second,
            burst_bytes,
            tokens: burst_bytes / 2.0,
            update_time: now,
        }
    }

    /// Returns when traffic of `priority` may be sent, or `None` if it may be sent at `now`.
    pub fn get_blocked_until(&self, now: Instant, priority: Priority) -> Option<Instant> {
        let required_tokens = match priority {
            Priority::Urgent => 0.0,
            Priority::Bulk => self.burst_bytes / 2.0,
        };
        let wait_seconds = (required_tokens - self.tokens).max(0.0) / self.bytes_per_second;
        let time = self.update_time + Duration::from_secs_f64(wait_seconds);
        (wait_seconds > 0.0 && time > now).then_some(time)
    }

    pub fn consume(&mut self, now: Instant, byte_count: u64) {
        let refill = now
            .saturating_duration_since(self.update_time)
            .as_secs_f64()
            * self.bytes_per_second;
        self.tokens = (self.tokens + refill).min(self.burst_bytes) - byte_count as f64;
        self.update_time = self.update_time.max(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_bulk_stays_at_the_cap_and_never_blocks_urgent_packets() {
        let start = Instant::now();
        let mut limit = UploadLimit::new(100_000, start);
        let mut sent_bytes = 0;
        for millisecond in 0..=10_000 {
            let now = start + Duration::from_millis(millisecond);
            while limit.get_blocked_until(now, Priority::Bulk).is_none() {
                limit.consume(now, 1400);
                sent_bytes += 1400;
            }
            if millisecond % 10 == 0 {
                assert_eq!(limit.get_blocked_until(now, Priority::Urgent), None);
                limit.consume(now, 500);
                sent_bytes += 500;
            }
        }
        assert!(
            (1_000_000..1_002_000).contains(&sent_bytes),
            "sent_bytes {sent_bytes}"
        );
    }
}
