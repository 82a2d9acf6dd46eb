//! An archive peer's download of the versions that anti-entropy skipped.
//!
//! A pull transfers only winners. So an archive follows its own list of changes, and asks its
//! neighbors for each missing ancestor of a new winner.

use std::time::Duration;

use bifrost_record::{EditId, decode, encode};

use super::{SyncTimer, Timer};
use crate::store::{StoreError, StoreReader, Table};
use crate::{Acceptance, Context, LinkId};

const CURSOR_KEY: &[u8] = b"backfill_cursor";
/// The winners that one job examines, and so the limit on requests in progress.
const PAGE_LENGTH: usize = 16;
/// The pause after a full page, which bounds the rate, and after the last one.
const PAGE_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_INTERVAL: Duration = Duration::from_secs(10);
/// The stored ancestors of a winner behind which a gap is still found.
const MAX_STORED_DEPTH: usize = 4;
/// Limit on the consecutive versions that are fetched for one winner.
const MAX_GAP_LENGTH: usize = 1024;
/// Limit on the neighbors that are asked for one version.
const MAX_SOURCE_COUNT: usize = 6;

#[derive(Default)]
pub(super) struct Backfill {
    /// The position after the page in progress, and the number of its unfinished gaps.
    page: Option<(u64, usize)>,
}

/// Returns the position of the last change of the next page, and its missing versions.
fn find_gaps(
    reader: &dyn StoreReader,
    cursor: u64,
) -> Result<Option<(u64, Vec<EditId>)>, StoreError> {
    let changes = reader.list_changes(cursor, PAGE_LENGTH)?;
    let find_gap = |key| {
        let mut id = reader.get_winner(key).ok()??.parent()?;
        for _ in 0..MAX_STORED_DEPTH {
            match reader.get_edit(&id).ok()? {
                Some(edit) => id = edit.parent()?,
                None => return Some(id),
            }
        }
        None
    };
    let ids = changes
        .iter()
        .filter_map(|change| find_gap(change.winner.key));
    Ok(changes.last().map(|last| (last.position, ids.collect())))
}

impl Context {
    /// Skips the winners that the peer had when it became an archive, such as a first download,
    /// because few neighbors have their ancestors.
    pub(super) fn start_backfill(&mut self) {
        if !self.is_archive() || !self.is_ready() {
            return;
        }
        if self.read_backfill_cursor().is_none() {
            self.write_backfill_cursor(self.reader.get_last_position());
        }
        self.advance_timer(Timer::Sync(SyncTimer::Backfill), IDLE_INTERVAL);
    }

    pub(super) fn backfill_next_page(&mut self) {
        if !self.is_archive() {
            return;
        }
        self.set_timer(Timer::Sync(SyncTimer::Backfill), IDLE_INTERVAL);
        let cursor = self.read_backfill_cursor().unwrap_or(0);
        if cursor >= self.reader.get_last_position()
            || self.sync.backfill.page.is_some()
            || !self.is_ready()
            || self.is_flood_spreading()
            || !self.sync.downloader.pacer.get_delay(self.now).is_zero()
            || !self.store.is_accepting_writes()
            || self.list_backfill_sources().is_empty()
        {
            return;
        }
        self.sync.backfill.page = Some((cursor, 1));
        let reader = self.reader.clone();
        self.run_job(
            move || find_gaps(&*reader, cursor),
            |peer, page| {
                peer.sync.backfill.page = None;
                let Ok(Some((position, ids))) = page else {
                    return;
                };
                peer.sync.backfill.page = Some((position, ids.len() + 1));
                for id in ids {
                    peer.fetch_ancestor(id, peer.list_backfill_sources(), MAX_GAP_LENGTH);
                }
                peer.finish_gap();
            },
        );
    }

    /// Lists ready, trusted neighbors, the best one last.
    fn list_backfill_sources(&self) -> Vec<LinkId> {
        let mut sources = self.list_version_sources();
        sources.retain(|link| self.rank_partner(*link) == (true, true));
        sources.truncate(MAX_SOURCE_COUNT);
        sources.reverse();
        sources
    }

    /// Asks `sources` in turn for `id`, and then for its missing ancestors, `max_count` in all.
    fn fetch_ancestor(&mut self, id: EditId, mut sources: Vec<LinkId>, max_count: usize) {
        let is_needed = max_count > 0 && self.reader.get_edit(&id) == Ok(None);
        let Some(link) = sources.pop().filter(|_| is_needed) else {
            return self.finish_gap();
        };
        self.request_version(link, id, move |peer, edit| {
            let Some(edit) = edit else {
                return peer.fetch_ancestor(id, sources, max_count);
            };
            if matches!(peer.accept_edit(&edit), Acceptance::Superseded { .. }) {
                peer.metrics.add("archived_versions", "backfilled", 1);
            }
            match edit.parent() {
                Some(parent) => {
                    peer.fetch_ancestor(parent, peer.list_backfill_sources(), max_count - 1)
                }
                None => peer.finish_gap(),
            }
        });
    }

    fn finish_gap(&mut self) {
        match self.sync.backfill.page.take() {
            Some((position, 1)) => {
                self.write_backfill_cursor(position);
                self.set_timer(Timer::Sync(SyncTimer::Backfill), PAGE_INTERVAL);
            }
            page => self.sync.backfill.page = page.map(|(position, count)| (position, count - 1)),
        }
    }

    fn read_backfill_cursor(&self) -> Option<u64> {
        decode(&self.reader.get_metadata(Table::Sync, CURSOR_KEY).ok()??).ok()
    }

    fn write_backfill_cursor(&mut self, position: u64) {
        self.write_metadata(Table::Sync, CURSOR_KEY, Some(encode(&position)));
    }
}
