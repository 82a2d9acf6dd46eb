//! The durable state of a peer: winners, history, retained edits and the protocol's metadata.
//!
//! [`open`] returns three views of one store. [`DiskStore`] goes to the protocol, which also reads
//! its own staged writes. [`CatalogReader`] serves users, and sees durable state only.
//! [`StoreHandle`] flushes and closes.

mod catalog_reader;
mod database;
mod error;
mod staged_reader;
mod staging;
mod writer;

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::sync::Arc;

use bifrost_protocol::store::WriteSequence;
use bifrost_record::CommunityId;

pub use catalog_reader::{CatalogReader, CatalogSummary, StoreMetrics, StoredEdit};
pub use error::{FlushError, OpenError};
pub use writer::{DiskStore, StoreHandle};

/// The version of the disk format. A store of another version is refused, and left unchanged.
pub const STORE_FORMAT_VERSION: u32 = 1;

/// The budgets of a store.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Limit on the stored size of superseded versions. The oldest are deleted first.
    pub history_budget_bytes: u64,
    /// The memory for writes that are not yet durable, above which new edits are refused.
    pub staged_budget_bytes: usize,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            // About two days of edits at 300 a minute.
            history_budget_bytes: 1 << 30,
            // About 0.2 s of a first download at 50,000 records a second.
            staged_budget_bytes: 24 << 20,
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
    let lock_file = lock_directory(directory)?;
    let (database, database_writer) = database::open_database(directory, community, &options)?;
    let shared = Arc::new(staging::Shared::new(database, &database_writer, options)?);
    let handle = writer::start_writer(&shared, database_writer, lock_file, Box::new(on_durable))
        .map_err(|source| OpenError::from_io(directory, source))?;
    Ok(OpenedStore {
        store: DiskStore::new(&shared),
        reader: CatalogReader::new(shared),
        handle,
    })
}

/// Creates `directory`, and takes the lock that the operating system releases on process exit.
fn lock_directory(directory: &Path) -> Result<File, OpenError> {
    let convert_error = |source| OpenError::from_io(directory, source);
    handle_file_size_signal().map_err(convert_error)?;
    fs::create_dir_all(directory).map_err(convert_error)?;
    // A new directory survives a power loss only once its parent is synchronized.
    File::open(directory.join(".."))
        .and_then(|parent| parent.sync_all())
        .map_err(convert_error)?;
    let lock_file = File::options()
        .create(true)
        .append(true)
        .open(directory.join("lock"))
        .map_err(convert_error)?;
    match lock_file.try_lock() {
        Ok(()) => Ok(lock_file),
        Err(TryLockError::WouldBlock) => Err(OpenError::Locked(directory.to_owned())),
        Err(TryLockError::Error(source)) => Err(convert_error(source)),
    }
}

/// Makes a write past `RLIMIT_FSIZE` fail with `EFBIG`. By default `SIGXFSZ` ends the process.
fn handle_file_size_signal() -> std::io::Result<()> {
    #[cfg(unix)]
    {
        use std::sync::atomic::{AtomicBool, Ordering};
        static IS_REGISTERED: AtomicBool = AtomicBool::new(false);
        if !IS_REGISTERED.swap(true, Ordering::SeqCst) {
            signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default())?;
        }
    }
    Ok(())
}
