//! The thread that keeps the search index current. It exists only on a peer whose user searches.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::disk::DiskIndex;
use super::view::{MAX_RECENT_COUNT, View};
use super::{SearchError, analyze_changes};
use crate::staging::Shared;

/// How often recent winners are analyzed, so that a search has few left to do.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The delay after a failure, such as a full disk.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The winners that are read and analyzed at a time.
const PAGE_LENGTH: usize = 1024;
/// The winners per commit of a long update, which is the most that a restart repeats.
const COMMIT_LENGTH: usize = 256 * PAGE_LENGTH;
/// Indexing threads of a long update. Analysis on the updater thread keeps this many busy.
const BULK_THREAD_COUNT: usize = 2;
const INDEX_DIRECTORY_NAME: &str = "search";

struct Updater<'a> {
    shared: &'a Shared,
    path: PathBuf,
    disk: Option<DiskIndex>,
}

pub(super) fn get_index_path(directory: &Path) -> PathBuf {
    directory.join(INDEX_DIRECTORY_NAME)
}

/// Runs until the store closes. Does nothing for `delay`, unless a search is waiting.
pub(super) fn run_updater(shared: &Shared, mut delay: Duration) {
    let path = get_index_path(&shared.database.log.directory);
    let mut updater = Updater {
        shared,
        path,
        disk: None,
    };
    let search = &shared.search;
    loop {
        let mut state = search.state.lock();
        let has_failed = state.error.is_some();
        search.update_requested.wait_while_for(
            &mut state,
            |state| has_failed || !state.is_update_due,
            delay,
        );
        state.is_update_due = false;
        drop(state);
        if updater.is_closing() {
            return;
        }
        let error = updater.update_view().err();
        if let Some(error) = error.as_ref().filter(|_| !has_failed) {
            tracing::warn!(%error, "cannot update the search index; retrying");
        }
        delay = if error.is_some() {
            RETRY_INTERVAL
        } else {
            UPDATE_INTERVAL
        };
        search.state.lock().error = error;
        search.view_updated.notify_all();
    }
}

impl Updater<'_> {
    fn is_closing(&self) -> bool {
        self.shared.state.lock().is_closing
    }

    fn get_last_position(&self) -> u64 {
        self.shared.state.lock().durable_winner_position
    }

    fn update_view(&mut self) -> Result<(), SearchError> {
        let search = &self.shared.search;
        if search.state.lock().view.is_none() {
            if self.path.exists() {
                self.open_disk_index()?;
            }
            self.publish_view()?;
        }
        let last_position = self.get_last_position();
        if let Some(view) = &mut search.state.lock().view
            && view.catch_up(&self.shared.database, last_position)?
            // The other half holds what arrives during the update of the disk index.
            && view.count_recent_winners() < MAX_RECENT_COUNT / 2
        {
            return Ok(());
        }
        self.update_disk_index()
    }

    fn open_disk_index(&mut self) -> Result<&mut DiskIndex, SearchError> {
        let last_position = self.get_last_position();
        let disk = match self
            .disk
            .take()
            .map_or_else(|| DiskIndex::open(&self.path, last_position), Ok)
        {
            Ok(disk) => disk,
            Err(error) => {
                tracing::warn!(%error, "building the search index again");
                fs::remove_dir_all(&self.path).map_err(tantivy::TantivyError::from)?;
                DiskIndex::open(&self.path, last_position)?
            }
        };
        Ok(self.disk.insert(disk))
    }

    fn update_disk_index(&mut self) -> Result<(), SearchError> {
        let (shared, last_position) = (self.shared, self.get_last_position());
        let disk = self.open_disk_index()?;
        let mut position = disk.progress.position;
        let is_bulk = shared
            .database
            .list_changes(position, 2 * MAX_RECENT_COUNT)?
            .len()
            > MAX_RECENT_COUNT;
        let mut writer = disk.create_writer(if is_bulk { BULK_THREAD_COUNT } else { 1 })?;
        shared.search.state.lock().indexed_count = 0;
        let mut uncommitted_count = 0;
        while position < last_position {
            if shared.state.lock().is_closing {
                return Ok(());
            }
            let mut changes = shared.database.list_changes(position, PAGE_LENGTH)?;
            changes.retain(|change| change.position <= last_position);
            writer.delete_replaced(&changes)?;
            for result in analyze_changes(&shared.database, &changes) {
                let (change, analysis) = result?;
                writer.add_winner(change.winner.key, &analysis)?;
            }
            position = changes
                .last()
                .map_or(last_position, |change| change.position);
            shared.search.state.lock().indexed_count += changes.len() as u64;
            uncommitted_count += changes.len();
            if uncommitted_count >= COMMIT_LENGTH || position == last_position {
                disk.progress = writer.commit_winners(position)?;
                uncommitted_count = 0;
            }
        }
        self.publish_view()?;
        writer.finish_merges()?;
        // The new view releases the files that were merged.
        self.publish_view()
    }

    fn publish_view(&self) -> Result<(), SearchError> {
        let mut view = match self.disk.as_ref().filter(|disk| disk.progress.position > 0) {
            Some(disk) => View::from_searcher(disk.create_searcher()?, disk.progress.position),
            None => View::default(),
        };
        view.catch_up(&self.shared.database, self.get_last_position())?;
        self.shared.search.state.lock().view = Some(view);
        self.shared.search.view_updated.notify_all();
        Ok(())
    }
}
