//! The exponentially weighted rates of one flow or signer, by the time at which its edits were signed.

use std::time::Duration;

use crate::Instant;

/// An edit that is this old has a weight of 5% in the long window.
pub(crate) const MAX_METERED_AGE: Duration = Duration::from_secs(180);
/// A flow above this rate is served last. It is four times that of a whole community at the
/// expected workload.
pub(crate) const BUSY_EDITS_PER_SECOND: f64 = 20.0;
/// The time for which a flow stays throttled after its rate was last too high.
const THROTTLE_DURATION: Duration = Duration::from_secs(20);
/// The time after that in which some peer may still lack the flow's edits.
const SPREAD_DURATION: Duration = Duration::from_secs(30);

/// What the rate of its flow means for an edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FlowLoad {
    Normal,
    /// The edit is pushed after all others.
    Busy,
    /// The edit is not pushed.
    Throttled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Window {
    /// Detects a flood within seconds.
    Short,
    /// Detects a flood in what a peer fetches after its start, before it has chosen its parents.
    Long,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Mean {
    pub bytes_per_second: f64,
    pub edits_per_second: f64,
}

/// An edit of `bytes` that arrives at `now`, and was signed `age` earlier.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub now: Instant,
    pub age: Duration,
    pub bytes: f64,
    /// The number of edits that this one stands for.
    pub weight: f64,
}

#[derive(Default)]
pub(crate) struct FlowRate {
    /// Indexed by [`Window`].
    means: [Mean; 2],
    updated_at: Instant,
    busy_until: Instant,
    throttled_until: Option<Instant>,
}

impl Window {
    fn get_duration(self) -> Duration {
        Duration::from_secs(match self {
            Self::Short => 10,
            Self::Long => 60,
        })
    }

    fn compute_weight(self, age: Duration) -> f64 {
        (-age.div_duration_f64(self.get_duration())).exp()
    }
}

impl Mean {
    pub fn scale(self, factor: f64) -> Self {
        Self {
            bytes_per_second: self.bytes_per_second * factor,
            edits_per_second: self.edits_per_second * factor,
        }
    }
}

impl FlowRate {
    pub fn get_mean(&self, window: Window, now: Instant) -> Mean {
        self.means[window as usize].scale(window.compute_weight(now - self.updated_at))
    }

    pub fn add_sample(&mut self, window: Window, sample: Sample) {
        self.means = [Window::Short, Window::Long].map(|window| self.get_mean(window, sample.now));
        self.updated_at = sample.now;
        let edit_rate =
            sample.weight * window.compute_weight(sample.age) / window.get_duration().as_secs_f64();
        let mean = &mut self.means[window as usize];
        mean.bytes_per_second += edit_rate * sample.bytes;
        mean.edits_per_second += edit_rate;
        if window == Window::Short && mean.edits_per_second > BUSY_EDITS_PER_SECOND {
            self.busy_until = sample.now + window.get_duration();
        }
    }

    pub fn throttle(&mut self, now: Instant) {
        self.throttled_until = Some(now + THROTTLE_DURATION);
    }

    pub fn is_throttled(&self, now: Instant) -> bool {
        self.throttled_until.is_some_and(|time| now < time)
    }

    pub fn is_spreading(&self, now: Instant) -> bool {
        self.was_throttled_within(now, SPREAD_DURATION)
    }

    pub fn was_throttled_within(&self, now: Instant, duration: Duration) -> bool {
        (self.throttled_until).is_some_and(|time| now < time + duration)
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.updated_at > Window::Long.get_duration()
    }

    pub fn get_load(&self, now: Instant) -> FlowLoad {
        match self.is_throttled(now) {
            true => FlowLoad::Throttled,
            false if now < self.busy_until => FlowLoad::Busy,
            false => FlowLoad::Normal,
        }
    }
}
