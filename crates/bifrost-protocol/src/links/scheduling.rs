//! How long this process waits for a processor, as the lateness of its timers shows it.
//!
//! Timeouts of a few milliseconds would otherwise expire all the time on a busy machine, and the
//! repairs that they start would make it busier.

use std::time::Duration;

use crate::{Context, Instant};

/// A longer delay is a pause of the process, not a wait for a processor.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(1);
/// What a pause dropped shows as gaps within this time, which exceeds that between idle heartbeats.
const PAUSE_MEMORY: Duration = Duration::from_secs(20);
/// The estimate approaches delays that add up to this time, so a single one moves it little.
const RISE_TIME: Duration = MIN_PAUSE_DURATION;
const DECAY_TIME: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct SchedulingDelay {
    estimate: Duration,
    /// Rises by 2 with each late timer, and falls by 1 with each other one.
    lateness_score: u8,
    updated_at: Instant,
    pause_remembered_until: Instant,
}

impl SchedulingDelay {
    fn record_sample(&mut self, now: Instant, delay: Duration) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.estimate -= self
            .estimate
            .mul_f64(elapsed.div_duration_f64(DECAY_TIME).min(0.5));
        self.lateness_score = match delay >= SATURATED_SCHEDULING_DELAY / 2 {
            true => (self.lateness_score + 2).min(4 * SATURATED_LATENESS_SCORE),
            false => self.lateness_score.saturating_sub(1),
        };
        if delay >= MIN_PAUSE_DURATION {
            self.pause_remembered_until = now + PAUSE_MEMORY;
        } else {
            let weight = delay.min(elapsed).div_duration_f64(RISE_TIME);
            self.estimate += delay.saturating_sub(self.estimate).mul_f64(weight);
        }
    }

    fn is_saturated(&self) -> bool {
        self.estimate >= SATURATED_SCHEDULING_DELAY
            && self.lateness_score >= SATURATED_LATENESS_SCORE
    }

    pub fn was_recently_paused(&self, now: Instant) -> bool {
        now < self.pause_remembered_until
    }
}

/// Timers are this late only if several threads wait for each core.
const SATURATED_SCHEDULING_DELAY: Duration = Duration::from_millis(20);
/// A few long delays, as at a start with cold caches, stay below this.
const SATURATED_LATENESS_SCORE: u8 = 12;

impl Context {
    /// Returns whether CPU time is scarcer than bytes, so that the text model should not be used.
    pub(crate) fn is_processor_saturated(&self) -> bool {
        self.scheduling_delay.is_saturated()
    }

    /// The earliest timer is late by `delay`.
    pub(crate) fn record_scheduling_delay(&mut self, delay: Duration) {
        self.scheduling_delay.record_sample(self.now, delay);
    }

    pub(crate) fn get_scheduling_delay(&self) -> Duration {
        self.scheduling_delay.estimate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_delay_is_no_saturation() {
        let mut delay = SchedulingDelay::default();
        delay.record_sample(Instant(1_000_000), Duration::from_millis(400));
        assert!(!delay.is_saturated());
        for number in 11..20 {
            delay.record_sample(Instant(number * 100_000), Duration::from_millis(50));
        }
        assert!(delay.is_saturated());
    }

    #[test]
    fn only_repeated_delays_raise_the_estimate_much() {
        let estimates_ms = [1, 50].map(|sample_count| {
            let mut delay = SchedulingDelay::default();
            for number in 1..=sample_count {
                delay.record_sample(Instant(number * 100_000), Duration::from_millis(100));
            }
            delay.estimate.as_millis()
        });
        assert!(
            estimates_ms[0] <= 10 && estimates_ms[1] > 80,
            "{estimates_ms:?}"
        );
    }
}
