//! Detects most wiped and restored disks, so that the peer consults more partners after one.
//!
//! The marker is a value that changes when the store's files are copied. A restored block device
//! keeps it, so the ordinary rule of `readiness` still applies after every start.

use std::time::Duration;

use bifrost_record::{decode, encode};

use super::prefix::Prefix;
use crate::Peer;
use crate::store::Table;

const MARKER_KEY: &[u8] = b"disk_marker";
/// Limit on the time that pulls from further neighbors add to `syncing`.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);

impl Peer {
    pub(super) fn check_disk_marker(&mut self) {
        let Some(marker) = self.config.sync.disk_marker else {
            return;
        };
        let value = self.reader.get_metadata(Table::Sync, MARKER_KEY);
        let stored_marker = value.ok().flatten().and_then(|bytes| decode(&bytes).ok());
        self.sync.is_disk_replaced = match stored_marker {
            Some(stored_marker) => marker != stored_marker,
            None => Prefix::ROOT.get_fingerprint(&*self.reader).count == 0,
        };
        if stored_marker.is_none() {
            // A wrong marker makes a start after an interrupted download detect the loss again.
            self.write_disk_marker(marker ^ u64::from(self.sync.is_disk_replaced));
        }
    }

    /// Records that the peer became ready on this disk.
    pub(super) fn confirm_disk_marker(&mut self) {
        if let Some(marker) = self.config.sync.disk_marker
            && std::mem::take(&mut self.sync.is_disk_replaced)
        {
            self.write_disk_marker(marker);
        }
    }

    /// Returns whether a peer with a replaced disk, which has enough partners, still awaits a pull
    /// from another ready neighbor. Just after a partition, few of them may be current.
    pub(super) fn is_surveying_neighbors(&mut self) -> bool {
        if !self.sync.is_disk_replaced {
            return false;
        }
        let started_at = *self.sync.survey_started_at.get_or_insert(self.now);
        let partners = self.list_sync_partners();
        let is_any_awaited = (self.links.values())
            .filter(|link| link.is_ready() || link.status.is_none())
            .any(|link| !partners.contains(&link.peer));
        self.now - started_at < SURVEY_TIMEOUT
            && (is_any_awaited || !self.has_tried_all_addresses())
    }

    fn write_disk_marker(&mut self, marker: u64) {
        self.write_metadata(Table::Sync, MARKER_KEY, Some(encode(&marker)));
    }
}
