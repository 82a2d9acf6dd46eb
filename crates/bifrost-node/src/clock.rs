//! The clocks that the protocol sees.

use std::time::{Duration, SystemTime};

use bifrost_protocol::{Clock, Instant};
use rustix::time::{ClockId, clock_gettime};

use crate::NodeError;

/// An environment variable that shifts the wall clock, for tests of clock skew.
pub const CLOCK_OFFSET_VARIABLE: &str = "BIFROST_CLOCK_OFFSET_MS";

/// A monotonic clock that keeps counting during system sleep, which `std::time::Instant` does not.
/// After a wake, the protocol's timeouts have thus expired, and it dials again at once.
#[cfg(target_os = "linux")]
const MONOTONIC_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const MONOTONIC_CLOCK: ClockId = ClockId::Monotonic;

/// Returns the time on the protocol's monotonic clock.
pub fn read_monotonic_clock() -> Instant {
    Instant(0) + Duration::try_from(clock_gettime(MONOTONIC_CLOCK)).unwrap_or_default()
}

pub(crate) struct SystemClock {
    offset_ms: i64,
}

impl SystemClock {
    pub fn from_environment() -> Result<Self, NodeError> {
        let Some(value) = std::env::var_os(CLOCK_OFFSET_VARIABLE) else {
            return Ok(Self { offset_ms: 0 });
        };
        let value = value.to_string_lossy().into_owned();
        match value.parse() {
            Ok(offset_ms) => Ok(Self { offset_ms }),
            Err(_) => Err(NodeError::InvalidClockOffset {
                name: CLOCK_OFFSET_VARIABLE,
                value,
            }),
        }
    }

    pub fn read(&self) -> Clock {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Clock {
            now: read_monotonic_clock(),
            unix_ms: (unix_time.as_millis() as u64).saturating_add_signed(self.offset_ms),
        }
    }
}
