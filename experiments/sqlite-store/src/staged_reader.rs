//! The protocol's view: staged writes on top of the database.
//!
//! A write leaves the staging area only after its commit, so each method reads the staging area
//! first and the database second, and holds no lock during disk reads.

use std::collections::{BTreeMap, HashSet};
use std::ops::RangeInclusive;

use bifrost_protocol::store::{
    CatalogChecksum, Change, Fingerprint, MAX_FINGERPRINT_PREFIX_BITS, MetadataEntry, StoreError, StoreReader,
    Table, WinnerSummary, Write,
};
use bifrost_record::{EditId, VerifiedEdit, VideoKey};

use crate::staging::Shared;

impl StoreReader for Shared {
    fn get_winner(&self, key: VideoKey) -> Result<Option<VerifiedEdit>, StoreError> {
        if let Some((_, edit)) = self.state.lock().winners.get(&key) {
            return Ok(Some(edit.clone()));
        }
        Ok(self.database.get_winner(key)?.map(|stored| stored.edit))
    }

    fn get_edit(&self, id: &EditId) -> Result<Option<VerifiedEdit>, StoreError> {
        if let Some((_, edit)) = self.state.lock().edits.get(id) {
            return Ok(Some(edit.clone()));
        }
        self.database.get_edit(id)
    }

    fn list_versions(&self, key: VideoKey, limit: usize) -> Result<Vec<VerifiedEdit>, StoreError> {
        let mut versions: Vec<_> = (self.state.lock().queue.iter().rev())
            .filter_map(|staged| match &staged.write {
                Write::Winner { edit, .. } | Write::History { edit, .. } if edit.key() == key => {
                    Some(edit.clone())
                }
                _ => None,
            })
            .collect();
        let stored_versions = self.database.list_versions(key, limit)?;
        versions.extend(stored_versions.into_iter().map(|stored| stored.edit));
        versions.splice(..0, self.get_winner(key)?);
        let mut listed_ids = HashSet::new();
        versions.retain(|edit| listed_ids.insert(edit.id()));
        versions.truncate(limit);
        Ok(versions)
    }

    fn list_winners(
        &self,
        keys: RangeInclusive<VideoKey>,
        limit: usize,
    ) -> Result<Vec<WinnerSummary>, StoreError> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let staged: Vec<_> = (self.state.lock().winners.range(keys.clone()).take(limit))
            .map(|(_, (_, edit))| WinnerSummary::from_edit(edit))
            .collect();
        let stored = self.database.list_winners(keys, limit)?;
        let merged: BTreeMap<_, _> = (stored.into_iter().chain(staged))
            .map(|winner| (winner.key, winner))
            .collect();
        Ok(merged.into_values().take(limit).collect())
    }

    fn list_changes(&self, after_position: u64, limit: usize) -> Result<Vec<Change>, StoreError> {
        let staged: BTreeMap<_, _> = (self.state.lock().winners.iter())
            .map(|(key, (position, edit))| {
                let (position, winner) = (*position, WinnerSummary::from_edit(edit));
                (*key, Change { position, winner })
            })
            .collect();
        let stored_limit = limit.saturating_add(staged.len());
        let mut changes = self.database.list_changes(after_position, stored_limit)?;
        changes.retain(|change| {
            (staged.get(&change.winner.key)).is_none_or(|newer| newer.position < change.position)
        });
        changes.extend((staged.into_values()).filter(|change| change.position > after_position));
        changes.sort_unstable_by_key(|change| change.position);
        changes.truncate(limit);
        Ok(changes)
    }

    fn get_last_position(&self) -> u64 {
        self.state.lock().last_winner_position
    }

    fn find_position(&self, unix_ms: u64) -> Result<u64, StoreError> {
        let staged_position = {
            let state = self.state.lock();
            let is_recent = |write: &Write| matches!(write, Write::Winner { unix_ms: written_ms, .. } if *written_ms >= unix_ms);
            let first_recent = state.queue.iter().find(|staged| is_recent(&staged.write));
            first_recent.map_or(state.last_winner_position, |staged| staged.position - 1)
        };
        let stored_position = self.database.find_position(unix_ms)?;
        Ok(stored_position.map_or(staged_position, |position| position.min(staged_position)))
    }

    fn get_fingerprint(&self, prefix_bits: u32, prefix: u32) -> Fingerprint {
        let state = self.state.lock();
        if prefix_bits == 0 {
            return state.catalog_fingerprint;
        }
        let shift = MAX_FINGERPRINT_PREFIX_BITS.saturating_sub(prefix_bits);
        let Ok(first_bucket) = u16::try_from(u64::from(prefix) << shift) else {
            return Fingerprint::default();
        };
        (state.fingerprints)
            .range(first_bucket..=first_bucket | ((1 << shift) - 1))
            .fold(Fingerprint::default(), |sum, (_, part)| sum.merge(*part))
    }

    /// This store keeps no checksum, so it reads all winners.
    fn get_checksum(&self) -> (Fingerprint, CatalogChecksum) {
        let winners = self.list_winners(VideoKey(0)..=VideoKey(u128::MAX), usize::MAX);
        let short_ids = winners.iter().flatten().map(|winner| winner.short_id);
        (self.get_fingerprint(0, 0), short_ids.collect())
    }

    fn get_metadata(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        if let Some((_, value)) = self.state.lock().metadata.get(&(table, key.to_vec())) {
            return Ok(value.clone());
        }
        self.database.get_metadata(table, key)
    }

    fn list_metadata(
        &self,
        table: Table,
        first_key: &[u8],
        limit: usize,
    ) -> Result<Vec<MetadataEntry>, StoreError> {
        let staged: Vec<_> = (self.state.lock().metadata)
            .range((table, first_key.to_vec())..)
            .take_while(|((entry_table, _), _)| *entry_table == table)
            .map(|((_, key), (_, value))| (key.clone(), value.clone()))
            .collect();
        let stored_limit = limit.saturating_add(staged.len());
        let stored = self
            .database
            .list_metadata(table, first_key, stored_limit)?;
        let merged: BTreeMap<_, _> = (stored.into_iter())
            .map(|(key, value)| (key, Some(value)))
            .chain(staged)
            .collect();
        let entries = (merged.into_iter()).filter_map(|(key, value)| Some((key, value?)));
        Ok(entries.take(limit).collect())
    }
}
