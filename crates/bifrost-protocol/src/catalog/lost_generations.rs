//! The generations of removed descriptions that were lost with a disk.
//!
//! A pull transfers only winners, so it does not bring them back. None exceeds the epoch at the
//! time of the recovery, so the peer signs that as the generation of a video without a winner.

use crate::Context;
use crate::runtime::MetadataTable;
use crate::store::{Table, WinnerVersion};

const EPOCHS: MetadataTable<u64> = MetadataTable::new(Table::Sync);
const RECOVERY_EPOCH_KEY: &[u8] = b"recovery_epoch";

/// Returns the generation that the successor of `version` signs.
pub(crate) fn choose_generation(version: &WinnerVersion, recovery_epoch: u64) -> u64 {
    match version.rank {
        Some(_) => version.generation,
        None => version.generation.max(recovery_epoch),
    }
}

impl Context {
    /// This peer has become ready on a replaced disk.
    pub(crate) fn record_recovery_epoch(&mut self) {
        let epoch = self.roles.get_epoch();
        EPOCHS.write_value(self, RECOVERY_EPOCH_KEY, &epoch);
    }

    /// Returns 0 if this peer has never lost its disk.
    pub(crate) fn read_recovery_epoch(&self) -> u64 {
        let epoch = self.roles.get_epoch();
        let value = EPOCHS.read_value(&*self.reader, RECOVERY_EPOCH_KEY);
        value.map_or(epoch, |value| value.unwrap_or(0).min(epoch))
    }
}
