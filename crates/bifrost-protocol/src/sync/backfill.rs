//! An archive peer's download of the versions that anti-entropy skipped.
//!
//! A pull transfers only winners. So an archive follows its own list of changes, and asks its
//! neighbors for each missing ancestor of a new winner.

use std::time::Duration;

use bifrost_record::EditId;

use super::{SyncTimer, Synchronizer, Timer};
use crate::runtime::MetadataTable;
use crate::store::{StoreError, StoreReader, Table};
use crate::{Acceptance, Context, LinkId};

const CURSORS: MetadataTable<u64> = MetadataTable::new(Table::Sync);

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

impl Synchronizer {
    /// Skips the winners that the peer had when it became an archive, such as a first download,
    /// because few neighbors have their ancestors.
    pub(super) fn start_backfill(&mut self, context: &mut Context) {
        if !context.is_archive() || !context.is_ready() {
            return;
        }
        if self.read_backfill_cursor(context).is_none() {
            self.write_backfill_cursor(context, context.reader.get_last_position());
        }
        context.advance_timer(Timer::Sync(SyncTimer::Backfill), IDLE_INTERVAL);
    }

    pub(super) fn backfill_next_page(&mut self, context: &mut Context) {
        if !context.is_archive() {
            return;
        }
        context.set_timer(Timer::Sync(SyncTimer::Backfill), IDLE_INTERVAL);
        let cursor = self.read_backfill_cursor(context).unwrap_or(0);
        if cursor >= context.reader.get_last_position()
            || self.backfill.page.is_some()
            || !context.is_ready()
            || context.is_flood_spreading()
            || !self.downloader.pacer.get_delay(context.now).is_zero()
            || !context.catalog.is_accepting_writes()
            || self.list_backfill_sources(context).is_empty()
        {
            return;
        }
        self.backfill.page = Some((cursor, 1));
        let reader = context.reader.clone();
        context.spawn_job(
            move || find_gaps(&*reader, cursor),
            |this: &mut Self, context, page| {
                this.backfill.page = None;
                let Ok(Some((position, ids))) = page else {
                    return;
                };
                this.backfill.page = Some((position, ids.len() + 1));
                for id in ids {
                    this.fetch_ancestor(
                        context,
                        id,
                        this.list_backfill_sources(context),
                        MAX_GAP_LENGTH,
                    );
                }
                this.finish_gap(context);
            },
        );
    }

    /// Lists ready, trusted neighbors, the best one last.
    fn list_backfill_sources(&self, context: &Context) -> Vec<LinkId> {
        let mut sources = self.list_version_sources(context);
        sources.retain(|link| self.rank_partner(context, *link) == (true, true));
        sources.truncate(MAX_SOURCE_COUNT);
        sources.reverse();
        sources
    }

    /// Asks `sources` in turn for `id`, and then for its missing ancestors, `max_count` in all.
    fn fetch_ancestor(
        &mut self,
        context: &mut Context,
        id: EditId,
        mut sources: Vec<LinkId>,
        max_count: usize,
    ) {
        let is_needed = max_count > 0 && context.reader.get_edit(&id) == Ok(None);
        let Some(link) = sources.pop().filter(|_| is_needed) else {
            return self.finish_gap(context);
        };
        self.request_version(context, link, id, move |this: &mut Self, context, edit| {
            let Some(edit) = edit else {
                return this.fetch_ancestor(context, id, sources, max_count);
            };
            if matches!(context.accept_edit(&edit), Acceptance::Superseded { .. }) {
                context.metrics.add("archived_versions", "backfilled", 1);
            }
            match edit.parent() {
                Some(parent) => this.fetch_ancestor(
                    context,
                    parent,
                    this.list_backfill_sources(context),
                    max_count - 1,
                ),
                None => this.finish_gap(context),
            }
        });
    }

    fn finish_gap(&mut self, context: &mut Context) {
        match self.backfill.page.take() {
            Some((position, 1)) => {
                self.write_backfill_cursor(context, position);
                context.set_timer(Timer::Sync(SyncTimer::Backfill), PAGE_INTERVAL);
            }
            page => self.backfill.page = page.map(|(position, count)| (position, count - 1)),
        }
    }

    fn read_backfill_cursor(&self, context: &Context) -> Option<u64> {
        CURSORS.read_value(&*context.reader, CURSOR_KEY).ok()?
    }

    fn write_backfill_cursor(&mut self, context: &mut Context, position: u64) {
        CURSORS.write_value(context, CURSOR_KEY, &position);
    }
}
