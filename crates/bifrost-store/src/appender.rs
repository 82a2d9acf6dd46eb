//! The write side of the log: durable appends, new segments, and recovery from failed writes.
//!
//! Every append ends with an entry in the write-ahead log. So the highest address in that file is
//! the durable end of the log, which tells a torn tail from corruption.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::directory::sync_directory;
use crate::log::{Address, Log, get_segment_path};
use crate::wal::{MAX_PAYLOAD_BYTES, WriteAheadLog};

pub(crate) struct Appender {
    directory: PathBuf,
    segment_bytes: u64,
    file: File,
    wal: WriteAheadLog,
    /// The address after the last durable frame.
    pub end: Address,
    /// Whether the files may differ from what was reported durable, after a failure or a start.
    needs_restore: bool,
}

impl Appender {
    /// Opens the last segment, and restores the bytes that a power loss took from it. `end` is then
    /// the end of the last append that was reported durable; complete frames may follow it.
    ///
    /// Unless there was a power loss this writes nothing, so it works on a full disk.
    pub fn open(log: &Log, last_segment: u64, segment_bytes: u64) -> io::Result<Self> {
        let wal = WriteAheadLog::open(&log.directory, log.checksum_seed)?;
        let mut entries = wal.read_entries()?;
        // No address is used twice, even if the file of the last segment is lost.
        let segments = entries.iter().map(|(address, _)| address.segment);
        let segment = segments.fold(last_segment, u64::max);
        entries.retain(|(address, _)| address.segment == segment);
        let file = open_segment(&log.directory, segment)?;
        let mut end = Address { segment, offset: 0 };
        for (address, payload) in entries {
            let mut stored = vec![0; payload.len()];
            if file.read_exact_at(&mut stored, address.offset).is_err() || stored != payload {
                file.write_all_at(&payload, address.offset)?;
            }
            end = end.max(address.advance(payload.len() as u64));
        }
        // After SIGKILL, frames can be in the page cache only, and readers must not see those.
        sync_file(&file)?;
        Ok(Self {
            directory: log.directory.clone(),
            segment_bytes,
            file,
            wal,
            end,
            needs_restore: true,
        })
    }

    /// Does whatever must precede the next append, and returns its address.
    pub fn prepare_append(&mut self) -> io::Result<Address> {
        if self.needs_restore {
            self.restore_files()?;
        }
        self.needs_restore = true;
        if self.end.offset >= self.segment_bytes {
            self.sync_segment()?;
            let segment = self.end.segment + 1;
            self.file = open_segment(&self.directory, segment)?;
            self.end = Address { segment, offset: 0 };
        } else if self.wal.is_full() {
            self.sync_segment()?;
        }
        self.needs_restore = false;
        Ok(self.end)
    }

    /// Appends `bytes` at the address that [`Self::prepare_append`] returned, and returns once they
    /// are durable. After an error they may or may not survive a crash.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.needs_restore = true;
        let end = self.end.advance(bytes.len() as u64);
        self.file.write_all_at(bytes, self.end.offset)?;
        if bytes.len() <= MAX_PAYLOAD_BYTES {
            self.wal.commit_entry(self.end, bytes)?;
        } else {
            self.sync_segment()?;
            self.wal.commit_entry(end, &[])?;
        }
        self.end = end;
        self.needs_restore = false;
        Ok(())
    }

    fn sync_segment(&mut self) -> io::Result<()> {
        sync_file(&self.file)?;
        self.wal.release_entries();
        Ok(())
    }

    /// Makes the files equal to the durable state.
    ///
    /// When writeback fails, Linux marks the pages clean and reports the error once, so a second
    /// `fdatasync` proves nothing. Everything since the last successful one is written again.
    fn restore_files(&mut self) -> io::Result<()> {
        for (address, payload) in self.wal.read_entries()? {
            if address.segment == self.end.segment && address < self.end {
                self.file.write_all_at(&payload, address.offset)?;
            }
        }
        self.sync_segment()?;
        // The entry of a failed append must be gone before its frames are.
        self.wal.commit_entry(self.end, &[])?;
        self.file.set_len(self.end.offset)?;
        self.sync_segment()
    }
}

fn open_segment(directory: &Path, segment: u64) -> io::Result<File> {
    let file = (File::options().read(true).write(true).create(true))
        .truncate(false)
        .open(get_segment_path(directory, segment))?;
    sync_directory(directory)?;
    Ok(file)
}

/// Calls `fdatasync`, or on macOS `F_FULLFSYNC`.
pub(crate) fn sync_file(file: &File) -> io::Result<()> {
    #[cfg(test)]
    tests::intercept_sync(file)?;
    file.sync_data()
}

#[cfg(test)]
mod tests;
