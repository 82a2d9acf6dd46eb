//! The limit on the store's whole directory, which is met by lowering the history budget.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use bifrost_catalog::store::DiskLimitState;

use crate::SearchError;
use crate::search::get_index_path;
use crate::staging::Shared;

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// One part in this many of the limit stays free for cleaning, compactions and merges.
const RESERVE_DIVISOR: u64 = 10;
/// History keeps one part in this many of the other data, even beyond the limit. With less, the
/// cleaner would copy ever more bytes for each that it frees.
const MIN_HISTORY_DIVISOR: u64 = 16;
/// The size of the search index, as a percentage of that of the catalog.
const SEARCH_INDEX_PERCENT: u64 = 90;

/// The size of a store's files, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct DiskUsage {
    pub total_bytes: u64,
    /// The part of the total that is superseded versions and other obsolete records.
    pub history_bytes: u64,
    /// The part of the total that is the search index.
    pub search_bytes: u64,
    pub limit_bytes: Option<u64>,
}

/// The maintenance thread's state for [`crate::StoreOptions::disk_limit_bytes`].
#[derive(Default)]
pub(crate) struct DiskLimit {
    measured_at: Option<Instant>,
    has_warned: bool,
}

impl DiskLimit {
    /// Gives history the space that all other files leave. Does nothing without a limit.
    pub fn update_history_budget(&mut self, shared: &Shared) {
        let is_due = (self.measured_at).is_none_or(|time| time.elapsed() >= MEASUREMENT_INTERVAL);
        let Some(limit_bytes) = shared.options.disk_limit_bytes.filter(|_| is_due) else {
            return;
        };
        self.measured_at = Some(Instant::now());
        let required_bytes = measure_disk_usage(shared).get_required_bytes();
        let free_bytes = compute_free_bytes(limit_bytes, required_bytes);
        shared.engine.lock().max_history_bytes =
            free_bytes.max(required_bytes / MIN_HISTORY_DIVISOR);
        shared.state.lock().is_disk_limit_reached = free_bytes == 0;
        if required_bytes > limit_bytes && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                required_bytes,
                limit_bytes,
                "the store exceeds disk_limit even without history; no description is dropped"
            );
        }
    }
}

impl DiskUsage {
    fn get_required_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.history_bytes)
    }
}

pub(crate) fn get_limit_state(shared: &Shared) -> Option<DiskLimitState> {
    Some(DiskLimitState {
        bytes: shared.options.disk_limit_bytes?,
        is_reached: shared.state.lock().is_disk_limit_reached,
    })
}

pub(crate) fn measure_disk_usage(shared: &Shared) -> DiskUsage {
    let directory = &shared.database.log.directory;
    DiskUsage {
        total_bytes: sum_file_bytes(directory),
        history_bytes: shared.state.lock().metrics.history_bytes,
        search_bytes: sum_file_bytes(&get_index_path(directory)),
        limit_bytes: shared.options.disk_limit_bytes,
    }
}

/// Returns whether the search index takes space that the data which must be kept needs.
pub(crate) fn is_search_space_exceeded(shared: &Shared) -> bool {
    get_limit_state(shared).is_some_and(|limit| {
        limit.is_reached
            && compute_free_bytes(limit.bytes, measure_disk_usage(shared).get_required_bytes()) == 0
    })
}

/// Returns whether the file system has no room for a further search index of `index_bytes`.
pub(crate) fn is_file_system_full(shared: &Shared, index_bytes: u64) -> bool {
    measure_available_bytes(shared) < index_bytes
}

fn measure_available_bytes(shared: &Shared) -> u64 {
    rustix::fs::statvfs(&shared.database.log.directory).map_or(u64::MAX, |statistics| {
        statistics.f_bavail.saturating_mul(statistics.f_frsize)
    })
}

/// Returns an error if a new search index, of at least `min_bytes`, would not fit within the limit
/// and half of the file system's free space. Merges need the other half.
pub(crate) fn check_search_space(shared: &Shared, min_bytes: u64) -> Result<(), SearchError> {
    let limit_bytes = shared.options.disk_limit_bytes.unwrap_or(u64::MAX);
    let catalog_bytes = measure_disk_usage(shared).get_required_bytes();
    let required_bytes = min_bytes.max(catalog_bytes * SEARCH_INDEX_PERCENT / 100);
    let available_bytes =
        compute_free_bytes(limit_bytes, catalog_bytes).min(measure_available_bytes(shared) / 2);
    if required_bytes > available_bytes {
        return Err(SearchError::DiskLimit {
            required_bytes,
            available_bytes,
        });
    }
    Ok(())
}

fn compute_free_bytes(limit_bytes: u64, used_bytes: u64) -> u64 {
    (limit_bytes - limit_bytes / RESERVE_DIVISOR).saturating_sub(used_bytes)
}

/// A file that is deleted during the listing counts as empty.
pub(crate) fn sum_file_bytes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let sizes = entries.map(|entry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => sum_file_bytes(&entry.path()),
        Ok(metadata) => metadata.len(),
        Err(_) => 0,
    });
    sizes.sum()
}
