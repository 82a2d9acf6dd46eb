//! How long ago the catalog was last known to be current.

use std::time::Duration;

use crate::{Context, Instant};

/// A ready peer whose checkpoint is older than this has missed a periodic pull.
const STALE_AGE: Duration = Duration::from_secs(45);

/// A time at which this peer had all winners of a ready neighbor.
#[derive(Clone, Copy)]
pub(crate) struct SyncCheckpoint {
    /// The age at `measured_at`. The monotonic clock does not reach back before the start.
    pub age: Duration,
    pub measured_at: Instant,
    /// The store's last position when the checkpoint was last written.
    pub written_position: Option<u64>,
}

impl Context {
    pub(crate) fn get_checkpoint_age(&self) -> Option<Duration> {
        let checkpoint = self.checkpoint?;
        Some(checkpoint.age + (self.now - checkpoint.measured_at))
    }

    /// Returns whether the peer has been asleep or cut off.
    pub(crate) fn is_stale(&self) -> bool {
        self.get_checkpoint_age().is_none_or(|age| age > STALE_AGE)
    }
}
