//! The edits that are stored while jobs read the store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};

use bifrost_record::VideoKey;

use super::Catalog;
use crate::store::{Principal, Write, list_dated_principals};

/// The videos of the edits that have been stored since [`Catalog::open_arrival_log`].
#[derive(Default)]
pub(crate) struct ArrivalLog(Mutex<BTreeMap<Principal, BTreeSet<VideoKey>>>);

impl ArrivalLog {
    /// Removes and returns the videos of `principals`, in order.
    pub fn take_videos(&self, principals: impl IntoIterator<Item = Principal>) -> Vec<VideoKey> {
        let mut videos = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let keys = (principals.into_iter()).filter_map(|principal| videos.remove(&principal));
        Vec::from_iter(BTreeSet::from_iter(keys.flatten()))
    }

    /// Returns the videos of all principals.
    pub fn list_videos(&self) -> BTreeSet<VideoKey> {
        let videos = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        videos.values().flatten().copied().collect()
    }
}

impl Catalog {
    /// Returns a log that grows until it is dropped.
    pub fn open_arrival_log(&mut self) -> Arc<ArrivalLog> {
        let log = Arc::default();
        self.arrival_logs.push(Arc::downgrade(&log));
        log
    }

    pub(super) fn log_arrival(&mut self, write: &Write) {
        let (Write::Winner { edit, .. } | Write::History { edit, .. } | Write::Retain { edit }) =
            write
        else {
            return;
        };
        self.arrival_logs.retain(|log| {
            let Some(log) = log.upgrade() else {
                return false;
            };
            let mut videos = log.0.lock().unwrap_or_else(PoisonError::into_inner);
            for (principal, _) in list_dated_principals(edit.get_headers()) {
                videos.entry(principal).or_default().insert(edit.key());
            }
            true
        });
    }
}
