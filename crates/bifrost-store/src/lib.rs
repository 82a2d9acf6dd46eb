//! The durable state of a peer: winners, history, retained edits and the protocol's metadata.
//!
//! [`open`] returns three views of one store. [`DiskStore`] goes to the protocol, which also reads
//! its own staged writes. [`CatalogReader`] serves users, and sees durable state only.
//! [`StoreHandle`] flushes and closes.
//!
//! Every record is a frame in an append-only log, which is the only source of truth. An LSM tree
//! indexes the log, and can be rebuilt from it. `docs/internals/storage.md` describes the files.

mod appender;
mod catalog_reader;
mod cleaner;
mod codec;
mod corrupt_winners;
mod database;
mod directory;
mod disk_limit;
mod disk_marker;
mod engine;
mod error;
mod frame;
mod history;
mod id_prefix;
mod index;
mod log;
mod maintenance;
mod migration;
mod pack;
mod pack_cache;
mod positions;
mod principals;
mod read_filter;
mod recovery;
mod scrub;
mod search;
mod segment_lengths;
mod short_version;
mod staged_reader;
mod staging;
mod totals;
mod transaction;
mod version_scan;
mod wal;
mod winner_scan;
mod writer;

use std::path::Path;
use std::sync::Arc;

use bifrost_catalog::store::WriteSequence;
use bifrost_record::CommunityId;

pub use catalog_reader::{CatalogReader, CatalogSummary, RemovalPage, StoreMetrics, StoredEdit};
pub use disk_limit::DiskUsage;
pub use disk_marker::{has_lost_frames, read_disk_marker, rotate_sentinel};
pub use error::{FlushError, OpenError};
pub use id_prefix::{IdPrefix, InvalidIdPrefix};
pub use search::{
    IndexProgress, MAX_QUERY_BYTES, MAX_SEARCH_RESULT_COUNT, SearchCursor, SearchError, SearchPage,
    SearchRequest, matches_query,
};
pub use version_scan::{VersionFilter, VersionScanner};
pub use writer::{CommitTrigger, DiskStore, StoreHandle};

/// The version of the disk format. A store of a later version is refused, and left unchanged.
pub const STORE_FORMAT_VERSION: u32 = 6;

/// The budgets of a store.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Limit on the disk space of superseded versions and other obsolete records. The most
    /// recently superseded eighth of it is never deleted.
    pub history_budget_bytes: u64,
    /// Limit on the size of the store's directory. History shrinks to meet it, and the search index
    /// is built only if it fits. Winners and retained edits are kept even beyond it.
    pub disk_limit_bytes: Option<u64>,
    /// The memory for writes that are not yet durable, above which new edits are refused.
    pub staged_budget_bytes: usize,
    /// The number of videos at which the store trains its compression dictionary.
    pub dictionary_video_count: u64,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            // About two days of edits at 300 a minute.
            history_budget_bytes: 1 << 30,
            disk_limit_bytes: None,
            // Three commits of a first download: one written, one compressed and one filling.
            staged_budget_bytes: 18 << 20,
            // Training takes 0.3 s and 12 MiB, which a smaller catalog does not repay.
            dictionary_video_count: 50_000,
        }
    }
}

/// The three views of an open store.
pub struct OpenedStore {
    /// The write side, for `PeerSetup::store`.
    pub store: DiskStore,
    /// Durable state, for users.
    pub reader: CatalogReader,
    /// Flushes and closes the store. Dropping it closes the store too.
    pub handle: StoreHandle,
}

/// Opens the store in `directory`, and creates it if there is none.
///
/// The writer thread calls `on_durable` once all writes up to a sequence number are on disk and
/// visible to [`CatalogReader`]. The callback must not block.
pub fn open(
    directory: &Path,
    community: CommunityId,
    options: StoreOptions,
    on_durable: impl FnMut(WriteSequence) + Send + 'static,
) -> Result<OpenedStore, OpenError> {
    let lock_file = directory::lock_directory(directory)?;
    let format = directory::load_format(directory, community)?;
    let dictionary = directory::load_dictionary(directory, format)?;
    let shared = Arc::new(recovery::recover_store(directory, format, options)?);
    shared.database.codec.set_dictionary(&dictionary);
    if shared.engine.lock().outdated_format.take().is_some() {
        match migration::migrate_store(&shared.database, format) {
            // On a full disk, such a store can be read as it is.
            Err(_) if format.has_principals() => {
                shared.engine.lock().outdated_format = Some(format)
            }
            result => result?,
        }
    }
    if let Err(error) = disk_marker::finish_format_replacement(directory) {
        tracing::warn!(%error, "the upgrade file is not updated; the next start retries");
    }
    let handle = writer::start_threads(&shared, lock_file, Box::new(on_durable))
        .map_err(|source| OpenError::from_io(directory, source))?;
    search::resume_indexing(&shared);
    Ok(OpenedStore {
        store: DiskStore::new(&shared),
        reader: CatalogReader::new(shared),
        handle,
    })
}
