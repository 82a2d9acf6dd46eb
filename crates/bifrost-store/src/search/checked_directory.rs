//! Adds a checksum to the files of a search index that have none: its metadata.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tantivy::directory::error::{DeleteError, LockError, OpenReadError, OpenWriteError};
use tantivy::directory::{
    Directory, DirectoryLock, FileHandle, Lock, MmapDirectory, WatchCallback, WatchHandle, WritePtr,
};

#[derive(Clone, Debug)]
pub(super) struct CheckedDirectory {
    pub inner: MmapDirectory,
    /// The seed of the checksums. A restored store uses the positions of an index again, so another
    /// disk marker makes the index invalid.
    pub disk_marker: u64,
}

const CHECKSUM_DIGIT_COUNT: usize = 16;

impl CheckedDirectory {
    fn format_checksum(&self, content: &[u8]) -> Vec<u8> {
        let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(content, self.disk_marker);
        format!("{checksum:0CHECKSUM_DIGIT_COUNT$x}").into_bytes()
    }
}

impl Directory for CheckedDirectory {
    fn atomic_read(&self, path: &Path) -> Result<Vec<u8>, OpenReadError> {
        let mut content = self.inner.atomic_read(path)?;
        let checksum = content.split_off(content.len().saturating_sub(CHECKSUM_DIGIT_COUNT));
        if checksum != self.format_checksum(&content) {
            let error = io::Error::new(
                io::ErrorKind::InvalidData,
                "the file is corrupt, or belongs to another store or release",
            );
            return Err(OpenReadError::wrap_io_error(error, path.to_owned()));
        }
        Ok(content)
    }

    fn atomic_write(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        (self.inner).atomic_write(path, &[content, &self.format_checksum(content)].concat())
    }

    fn get_file_handle(&self, path: &Path) -> Result<Arc<dyn FileHandle>, OpenReadError> {
        self.inner.get_file_handle(path)
    }

    fn delete(&self, path: &Path) -> Result<(), DeleteError> {
        self.inner.delete(path)
    }

    fn exists(&self, path: &Path) -> Result<bool, OpenReadError> {
        self.inner.exists(path)
    }

    fn open_write(&self, path: &Path) -> Result<WritePtr, OpenWriteError> {
        self.inner.open_write(path)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }

    fn acquire_lock(&self, lock: &Lock) -> Result<DirectoryLock, LockError> {
        self.inner.acquire_lock(lock)
    }

    fn watch(&self, callback: WatchCallback) -> tantivy::Result<WatchHandle> {
        self.inner.watch(callback)
    }
}
