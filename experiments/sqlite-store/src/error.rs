//! The error types of this crate. Read errors are the protocol's [`StoreError`].

use std::io;
use std::path::{Path, PathBuf};

use bifrost_protocol::store::StoreError;
use bifrost_record::CommunityId;

/// The reason why a store was not opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the store in {0} is in use by another process")]
    Locked(PathBuf),
    #[error("the store has format version {found}; this release reads version {supported}")]
    UnsupportedVersion { found: u32, supported: u32 },
    #[error("the store belongs to community {found}, not to {expected}")]
    OtherCommunity {
        found: CommunityId,
        expected: CommunityId,
    },
    #[error("cannot open the store in {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    #[error(transparent)]
    Read(#[from] StoreError),
}

/// Staged writes did not become durable within the timeout.
#[derive(Debug, thiserror::Error)]
#[error("{pending_write_count} writes are not on disk: {cause}")]
pub struct FlushError {
    pub pending_write_count: u64,
    pub cause: String,
}

impl OpenError {
    pub(crate) fn from_io(path: &Path, source: io::Error) -> Self {
        Self::Io {
            path: path.to_owned(),
            source,
        }
    }
}

impl From<rusqlite::Error> for OpenError {
    fn from(error: rusqlite::Error) -> Self {
        Self::Read(convert_sqlite_error(error))
    }
}

/// Classifies `error` as corruption or as an I/O failure.
pub(crate) fn convert_sqlite_error(error: rusqlite::Error) -> StoreError {
    use rusqlite::ErrorCode::{DatabaseCorrupt, NotADatabase};
    match error.sqlite_error_code() {
        // An error without a code is a column of an unexpected type or size.
        Some(DatabaseCorrupt | NotADatabase) | None => StoreError::Corrupt(error.to_string()),
        Some(_) => StoreError::Io(error.to_string()),
    }
}
