//! Detects most wiped and restored disks, so that the peer consults more partners after one.
//!
//! The marker is a value that changes when the store's files are copied. A restored block device
//! keeps it, so the ordinary rule of `readiness` still applies after every start.

use std::time::Duration;

use bifrost_record::{decode, encode};

use super::prefix::Prefix;
use crate::context::DiskState;
use crate::store::Table;
use crate::{Context, Instant};

const MARKER_KEY: &[u8] = b"disk_marker";
/// Limit on the time that pulls from further neighbors add to `syncing`.
const EXTENDED_SYNC_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a peer that lost its disk follows ready neighbors before it shows anything. Just after
/// a partition all of them can lack a version, and most have it by then. See `journal/disk-loss.md`.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(4);

impl Context {
    pub(super) fn check_disk_marker(&mut self) {
        let Some(marker) = self.config.sync.disk_marker else {
            return;
        };
        let value = self.reader.get_metadata(Table::Sync, MARKER_KEY);
        let stored_marker: Option<u64> = value.ok().flatten().and_then(|bytes| decode(&bytes).ok());
        self.sync.disk = match stored_marker {
            Some(stored_marker) if marker == stored_marker => DiskState::Intact,
            Some(stored_marker) if !marker == stored_marker => DiskState::New,
            None if Prefix::ROOT.get_fingerprint(&*self.reader).count > 0 => DiskState::Intact,
            _ if self.config.sync.is_new_identity => DiskState::New,
            _ => DiskState::Replaced,
        };
        if stored_marker.is_none() {
            // A start after an interrupted download must find the same state.
            self.write_disk_marker(match self.sync.disk {
                DiskState::Intact => marker,
                DiskState::New => !marker,
                DiskState::Replaced => marker ^ 1,
            });
        }
    }

    /// Records that the peer became ready on this disk.
    pub(super) fn confirm_disk_marker(&mut self) {
        if let Some(marker) = self.config.sync.disk_marker
            && std::mem::take(&mut self.sync.disk) != DiskState::Intact
        {
            self.write_disk_marker(marker);
        }
    }

    /// Returns whether a peer with a replaced disk, which has enough partners, still awaits a pull
    /// from another ready neighbor. Just after a partition, few of them may be current.
    pub(super) fn is_extended_sync_running(&mut self) -> bool {
        if self.sync.disk == DiskState::Intact {
            return false;
        }
        let started_at = *self.sync.extended_sync_started_at.get_or_insert(self.now);
        // Without any ready neighbor, the period begins now.
        self.sync.observing_since.get_or_insert(self.now);
        let partners = self.list_sync_partners();
        let is_any_awaited = (self.links.iter())
            .filter(|(_, link)| link.is_ready() || link.status.is_none())
            .any(|(id, link)| !partners.contains(&link.peer) || self.is_pull_pending(*id));
        let observed_at = self.get_observation_end().unwrap_or(started_at);
        self.now < observed_at
            || (self.now < started_at.max(observed_at) + EXTENDED_SYNC_TIMEOUT
                && (is_any_awaited || !self.has_tried_all_addresses()))
    }

    /// Starts the observation period at the first ready neighbor.
    pub(super) fn update_observation_period(&mut self) {
        if self.links.values().any(|link| link.is_ready()) {
            self.sync.observing_since.get_or_insert(self.now);
        }
    }

    /// Returns whether a lost disk requires this peer to wait before it shows anything.
    pub(super) fn is_observing_neighbors(&self) -> bool {
        self.get_observation_end()
            .is_some_and(|time| self.now < time)
    }

    /// Returns `None` if the peer needs no observation period. A new key has shown nothing.
    fn get_observation_end(&self) -> Option<Instant> {
        (self.sync.disk == DiskState::Replaced)
            .then(|| self.sync.observing_since.unwrap_or(self.now) + OBSERVATION_PERIOD)
    }

    fn write_disk_marker(&mut self, marker: u64) {
        self.write_metadata(Table::Sync, MARKER_KEY, Some(encode(&marker)));
    }
}
