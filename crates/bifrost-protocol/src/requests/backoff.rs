//! The one formula for delays that grow with the number of attempts.

use std::time::Duration;

/// An exponential backoff. Callers keep their own attempt count, and add their own jitter.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backoff {
    pub first_delay: Duration,
    pub max_delay: Duration,
    factor: u32,
}

impl Backoff {
    /// Returns a backoff that doubles.
    pub const fn new(first_delay: Duration, max_delay: Duration) -> Self {
        Self {
            first_delay,
            max_delay,
            factor: 2,
        }
    }

    pub const fn with_factor(self, factor: u32) -> Self {
        Self { factor, ..self }
    }

    /// Returns the delay after `attempt_count` earlier attempts.
    pub fn compute_delay(self, attempt_count: u32) -> Duration {
        let multiplier = self.factor.saturating_pow(attempt_count);
        self.first_delay
            .saturating_mul(multiplier)
            .min(self.max_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_grows_to_its_limit_without_overflow() {
        let backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(30)).with_factor(3);
        let delays = [0, 1, 2, 3, u32::MAX].map(|count| backoff.compute_delay(count).as_secs());
        assert_eq!(delays, [2, 6, 18, 30, 30]);
    }
}
