//! A value that changes when the store is copied or restored file by file.
//!
//! It derives from inode change times, which no copy preserves. A restore in place skips files that
//! never change, so a sentinel file is replaced regularly: restoring an earlier state recreates it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::directory::{
    FORMAT_FILE_NAME, Format, LOCK_FILE_NAME, decode_copies, list_numbered_entries, sync_directory,
    write_copies,
};

/// Holds the format file's original change time and its present one. While an upgrade replaces
/// that file, the change time of the lock file follows.
const UPGRADE_FILE_NAME: &str = "upgrade";
/// Holds a random number that is replaced whenever a rebuild of the index finds frames missing.
const LOSS_FILE_NAME: &str = "loss";
/// Exists once the cleaner has discarded corrupt frames, of which only the index then knows.
const DISCARD_FILE_NAME: &str = "discarded";
const MARKER_FILE_NAME: &str = "marker";
const SENTINEL_PREFIX: &str = "sentinel-";

/// The contents of the marker file.
#[derive(Serialize, Deserialize)]
struct Sentinel {
    number: u64,
    change_time: u64,
    /// What the restores before this sentinel have added to the disk marker.
    marker_offset: u64,
}

/// Returns a value that changes when the store in `directory` is copied, has lost frames, or is
/// restored to a state from before the last call of [`rotate_sentinel`].
pub fn read_disk_marker(directory: &Path) -> Option<u64> {
    let loss_offset: u64 = read_copies(directory, LOSS_FILE_NAME).unwrap_or(0);
    let offset = compute_marker_offset(directory).wrapping_add(loss_offset);
    Some(read_original_change_time(directory)?.wrapping_add(offset))
}

/// Returns whether the store in `directory` has ever found frames missing.
pub fn has_lost_frames(directory: &Path) -> bool {
    directory.join(LOSS_FILE_NAME).exists()
}

/// Changes the disk marker, because the store may no longer know a version that it has shown.
pub(crate) fn record_data_loss(directory: &Path) -> io::Result<()> {
    write_copies(directory, LOSS_FILE_NAME, &rand::random::<u64>())
}

/// Records that the log is about to lose corrupt frames without a trace.
pub(crate) fn record_discarded_frames(directory: &Path) -> io::Result<()> {
    File::create(directory.join(DISCARD_FILE_NAME))?;
    sync_directory(directory)
}

/// Returns whether [`record_discarded_frames`] was ever called.
pub(crate) fn has_discarded_frames(directory: &Path) -> bool {
    directory.join(DISCARD_FILE_NAME).exists()
}

/// Makes every existing backup of `directory` detectable. The disk marker stays the same, also after
/// a crash or an error. The caller must have the store open, and must not overlap two calls.
pub fn rotate_sentinel(directory: &Path) -> io::Result<()> {
    let marker_offset = compute_marker_offset(directory);
    let previous: Option<Sentinel> = read_copies(directory, MARKER_FILE_NAME);
    let number = previous.map_or(0, |sentinel| sentinel.number + 1);
    let path = get_sentinel_path(directory, number);
    File::create(&path)?.sync_all()?;
    sync_directory(directory)?;
    let sentinel = Sentinel {
        number,
        change_time: read_change_time(&path)?,
        marker_offset,
    };
    write_copies(directory, MARKER_FILE_NAME, &sentinel)?;
    (list_numbered_entries(directory, SENTINEL_PREFIX)?.into_iter())
        .filter(|other_number| *other_number != number)
        .try_for_each(|other_number| fs::remove_file(get_sentinel_path(directory, other_number)))
}

/// Replaces the format file with `format`. The disk marker stays the same, also after a crash or an
/// error. The caller then calls [`finish_format_replacement`].
pub(crate) fn replace_format_file(directory: &Path, format: &Format) -> io::Result<()> {
    let times = (
        read_original_change_time(directory),
        read_change_time(&directory.join(FORMAT_FILE_NAME)).ok(),
        read_change_time(&directory.join(LOCK_FILE_NAME))?,
    );
    write_copies(directory, UPGRADE_FILE_NAME, &times)?;
    write_copies(directory, FORMAT_FILE_NAME, format)
}

/// Records the change time of a format file that was replaced, unless that is already done.
pub(crate) fn finish_format_replacement(directory: &Path) -> io::Result<()> {
    if !is_replacement_unfinished(directory) {
        return Ok(());
    }
    let upgrade_time = read_change_time(&directory.join(FORMAT_FILE_NAME)).ok();
    write_copies(
        directory,
        UPGRADE_FILE_NAME,
        &(read_original_change_time(directory), upgrade_time),
    )
}

/// The lock file never changes, so its change time tells this directory from a copy.
fn is_replacement_unfinished(directory: &Path) -> bool {
    let lock_time = read_change_time(&directory.join(LOCK_FILE_NAME)).ok();
    read_copies::<(Option<u64>, Option<u64>, u64)>(directory, UPGRADE_FILE_NAME)
        .is_some_and(|(.., stored_time)| Some(stored_time) == lock_time)
        && read_copies::<Format>(directory, FORMAT_FILE_NAME)
            .is_some_and(|format| !format.is_outdated())
}

fn read_original_change_time(directory: &Path) -> Option<u64> {
    let change_time = read_change_time(&directory.join(FORMAT_FILE_NAME)).ok();
    match read_copies::<(Option<u64>, Option<u64>)>(directory, UPGRADE_FILE_NAME) {
        Some((original_time, upgrade_time))
            if upgrade_time == change_time || is_replacement_unfinished(directory) =>
        {
            original_time
        }
        _ => change_time,
    }
}

fn compute_marker_offset(directory: &Path) -> u64 {
    let Some(sentinel) = read_copies::<Sentinel>(directory, MARKER_FILE_NAME) else {
        return 0;
    };
    match read_change_time(&get_sentinel_path(directory, sentinel.number)) {
        Ok(change_time) if change_time == sentinel.change_time => sentinel.marker_offset,
        result => (sentinel.marker_offset).wrapping_add(result.unwrap_or(sentinel.change_time)),
    }
}

fn get_sentinel_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{SENTINEL_PREFIX}{number}"))
}

fn read_copies<T: DeserializeOwned>(directory: &Path, name: &str) -> Option<T> {
    decode_copies(&fs::read(directory.join(name)).ok()?)
}

fn read_change_time(path: &Path) -> io::Result<u64> {
    let metadata = fs::metadata(path)?;
    Ok((metadata.ctime() as u64) << 30 | metadata.ctime_nsec() as u64)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn create_store_directory() -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(FORMAT_FILE_NAME), []).unwrap();
        directory
    }

    #[test]
    fn restore_that_skips_unchanged_files_changes_the_marker() {
        let directory = create_store_directory();
        let path = directory.path();
        let original_marker = read_disk_marker(path);
        rotate_sentinel(path).unwrap();
        let backup = fs::read(path.join(MARKER_FILE_NAME)).unwrap();
        rotate_sentinel(path).unwrap();
        assert_eq!(read_disk_marker(path), original_marker);
        assert!(!get_sentinel_path(path, 0).exists());

        // Change times have the resolution of a kernel tick.
        std::thread::sleep(Duration::from_millis(20));
        fs::write(path.join(MARKER_FILE_NAME), backup).unwrap();
        assert_ne!(read_disk_marker(path), original_marker);
        fs::write(get_sentinel_path(path, 0), []).unwrap();
        let restored_marker = read_disk_marker(path);
        assert_ne!(restored_marker, original_marker);
        rotate_sentinel(path).unwrap();
        assert_eq!(read_disk_marker(path), restored_marker);
    }

    #[test]
    fn upgrade_that_fails_at_any_file_keeps_the_marker() {
        for blocked_name in ["upgrade.tmp", "format.tmp", "unused.tmp"] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path();
            let open_store = || crate::open(path, Default::default(), Default::default(), |_| {});
            drop(open_store().unwrap());
            let format: Format = read_copies(path, FORMAT_FILE_NAME).unwrap();
            let expected = read_disk_marker(path);
            std::thread::sleep(Duration::from_millis(20));
            fs::create_dir(path.join(blocked_name)).unwrap();
            let _ = replace_format_file(path, &format);
            assert_eq!(read_disk_marker(path), expected, "{blocked_name}");
            fs::remove_dir(path.join(blocked_name)).unwrap();
            drop(open_store().unwrap());
            assert_eq!(read_disk_marker(path), expected, "{blocked_name}");

            std::thread::sleep(Duration::from_millis(20));
            write_copies(path, FORMAT_FILE_NAME, &format).unwrap();
            assert_ne!(read_disk_marker(path), expected, "{blocked_name}");
        }
    }

    #[test]
    fn interrupted_rotation_keeps_the_marker() {
        let directory = create_store_directory();
        let path = directory.path();
        rotate_sentinel(path).unwrap();
        let expected = read_disk_marker(path);
        fs::create_dir(path.join("marker.tmp")).unwrap();
        assert!(rotate_sentinel(path).is_err());
        assert_eq!(read_disk_marker(path), expected);
        fs::remove_dir(path.join("marker.tmp")).unwrap();
        rotate_sentinel(path).unwrap();
        assert_eq!(read_disk_marker(path), expected);
        assert_eq!(list_numbered_entries(path, SENTINEL_PREFIX).unwrap(), [1]);
    }
}
