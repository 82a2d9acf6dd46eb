//! The thread that keeps the search index current. It exists only on a peer whose user searches.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use super::SearchError;
use super::disk::DiskIndex;
use super::view::{MAX_RECENT_COUNT, View};
use crate::disk_limit::check_search_space;
use crate::staging::Shared;

/// How often recent winners are analyzed, so that a search has few left to do.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The delay after a failure, such as a full disk.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The winners that are listed and prefetched at a time.
const PAGE_LENGTH: usize = 1024;
/// The winners in the first commit of a long update. Each commit is as long as all before it, so
/// searches get their first partial results early.
const MIN_COMMIT_LENGTH: u64 = 8 * PAGE_LENGTH as u64;
/// Limit on the winners per commit, which is the most that a restart repeats.
const MAX_COMMIT_LENGTH: u64 = 256 * PAGE_LENGTH as u64;
/// Limit on the indexing threads of a long update, by their memory. One more thread merges.
const MAX_BULK_THREAD_COUNT: usize = 3;
/// The nice value of a long update: gossip and catch-up get three quarters of a contested core.
#[cfg(target_os = "linux")]
const BULK_NICE_VALUE: i32 = 5;
const INDEX_DIRECTORY_NAME: &str = "search";

struct Updater<'a> {
    shared: &'a Arc<Shared>,
    path: PathBuf,
    disk: Option<DiskIndex>,
}

pub(crate) fn get_index_path(directory: &Path) -> PathBuf {
    directory.join(INDEX_DIRECTORY_NAME)
}

/// Runs until the store closes. Does nothing for `delay`, unless a search is waiting.
pub(super) fn run_updater(shared: &Arc<Shared>, mut delay: Duration) {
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
        let shared = self.shared;
        if !self.path.exists() {
            check_search_space(shared)?;
        }
        let position = self.open_disk_index()?.progress.position;
        let changes = (shared.database).list_changes(position, MAX_RECENT_COUNT + 1)?;
        if changes.len() <= MAX_RECENT_COUNT {
            return self.index_changes(1);
        }
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        // A thread cannot raise its priority again, so a long update has its own.
        thread::scope(|scope| {
            let thread = thread::Builder::new().spawn_scoped(scope, || {
                lower_thread_priority();
                self.index_changes(core_count.min(MAX_BULK_THREAD_COUNT))
            });
            let result = thread.map_err(tantivy::TantivyError::from)?.join();
            result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    fn index_changes(&mut self, thread_count: usize) -> Result<(), SearchError> {
        let (shared, last_position) = (self.shared, self.get_last_position());
        let disk = self.open_disk_index()?;
        let mut position = disk.progress.position;
        let mut writer = disk.create_writer(shared, thread_count)?;
        let (mut committed_count, mut queued_count) = (0u64, 0);
        while position < last_position {
            if self.is_closing() {
                return Ok(());
            }
            let mut changes = shared.database.list_changes(position, PAGE_LENGTH)?;
            changes.retain(|change| change.position <= last_position);
            writer.delete_replaced(&changes)?;
            let keys = Vec::from_iter(changes.iter().map(|change| change.winner.key));
            shared.database.prefetch_winners(&keys);
            keys.iter().try_for_each(|key| writer.add_winner(*key))?;
            position = changes
                .last()
                .map_or(last_position, |change| change.position);
            queued_count += keys.len() as u64;
            let commit_length = committed_count.clamp(MIN_COMMIT_LENGTH, MAX_COMMIT_LENGTH);
            if queued_count - committed_count >= commit_length || position == last_position {
                self.open_disk_index()?.progress = writer.commit_winners(position)?;
                committed_count = queued_count;
                self.publish_view()?;
            }
        }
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

/// On Linux the nice value belongs to the calling thread, and the threads that it starts inherit it.
fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(None, BULK_NICE_VALUE);
}
