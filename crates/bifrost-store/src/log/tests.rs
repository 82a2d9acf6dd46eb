//! An unreadable sector in the log.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use bifrost_catalog::store::{Store, Table, Write};
use parking_lot::Mutex;

use super::*;
use crate::StoreOptions;

const UNREADABLE_OFFSET: u64 = 5000;
/// The file in which scans cannot read [`UNREADABLE_OFFSET`]. It stays open, so its inode is not reused.
static DAMAGED_FILE: Mutex<Option<File>> = Mutex::new(None);

pub(super) fn intercept_read(file: &File, offset: u64, length: usize) -> io::Result<()> {
    if let Some(damaged_file) = &*DAMAGED_FILE.lock()
        && damaged_file.metadata()?.ino() == file.metadata()?.ino()
        && (offset..offset + length as u64).contains(&UNREADABLE_OFFSET)
    {
        return Err(rustix::io::Errno::IO.into());
    }
    Ok(())
}

#[test]
fn unreadable_sector_stops_no_write_and_its_segment_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let options = StoreOptions {
        history_budget_bytes: 256 << 10,
        ..StoreOptions::default()
    };
    let mut opened = crate::open(directory.path(), Default::default(), options, |_| {}).unwrap();
    *DAMAGED_FILE.lock() = Some(File::open(get_segment_path(directory.path(), 1)).unwrap());
    opened.store.write(Write::SetArchive(false));
    let (table, value) = (Table::Sync, Some(vec![7; 1000]));
    for number in 0..1000 {
        // Only the value in the unreadable block is never overwritten.
        let key = vec![u8::from(number == 5)];
        opened.store.write(Write::Metadata {
            table,
            key,
            value: value.clone(),
        });
        opened.handle.flush(Duration::from_secs(60)).unwrap();
    }
    assert!(opened.reader.get_metrics().cleaned_segment_count > 0);
    // This read is not intercepted, as if the error had been temporary.
    assert_eq!(
        opened.store.get_reader().get_metadata(table, &[1]),
        Ok(value)
    );
}
