//! The index of the log: one LSM tree, its key layout, and its upkeep.
//!
//! The tree has no write-ahead log of its own. What a crash takes from its memtables is replayed
//! from the log.

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bifrost_catalog::store::StoreError;
use bifrost_record::VideoKey;
use lsm_tree::compaction::PullDown;
use lsm_tree::config::PinningPolicy;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, Guard, SeqNo, SequenceNumberCounter,
    Slice, Table,
};
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::directory::list_numbered_entries;
use crate::disk_limit::sum_file_bytes;
use crate::engine::MAX_MEMTABLE_BYTES;
use crate::error::{convert_decode_error, convert_io_error, convert_read_error};
use crate::frame::IdPrefix128;
use crate::log::{Address, Location, prefetch_range};
use crate::principals::PrincipalTag;

const DIRECTORY_PREFIX: &str = "index-";
/// The cache of blocks. A miss usually hits the page cache, and costs about 2 µs.
const CACHE_BYTES: u64 = 2 << 20;
/// The same for a partitioned index, whose filters pass through the cache.
const PARTITIONED_CACHE_BYTES: u64 = 12 << 20;
/// An index that is this large, as only an archive's is, partitions the filters and
/// block indexes of new tables. That bounds its memory, but would double a first download's time.
const MIN_PARTITIONED_BYTES: u64 = if cfg!(test) { 1 << 17 } else { 1 << 30 };
/// Limit on open table files. The full catalog has about 40.
const MAX_OPEN_TABLE_COUNT: usize = 128;
/// The size of a table file in the last level.
const TABLE_BYTES: u64 = 8 << 20;
/// The number of flushed memtables that starts a compaction.
const LEVEL_0_RUN_COUNT: usize = 7;
/// All levels are merged once the last one is at most this many times the size of the others.
const LAST_LEVEL_RATIO: u64 = 2;
/// A level `n` larger than this times 4^n moves down, so that level 0 never merges into a large one.
const LEVEL_BASE_BYTES: u64 = 32 << 20;
/// Limits the disk reads that neighbors can cause with prefetches of the index.
const MIN_PREFETCH_INTERVAL: Duration = Duration::from_secs(60);
/// Linux reads at most its readahead window for one call, which has at least this size by default.
const PREFETCH_CHUNK_BYTES: u32 = 128 << 10;
/// Reads see the newest value of each key, so compaction may drop all others.
const NEWEST: SeqNo = SeqNo::MAX;

/// The keys of the index. Each variant's comment names the type of its value.
#[derive(Clone, Copy)]
pub(crate) enum Key<'a> {
    /// [`ChangeEntry`] of the current winner that was stored at a position.
    Change(u64),
    /// [`Location`] of a winner or of a version in the history, by its edit id or restoration id.
    Edit(IdPrefix128),
    /// [`HistoryEntry`] of the version that was stored at a position.
    History(VideoKey, u64),
    /// [`Address`] up to which the index had the log at the last checkpoint. Format 4 lacks it.
    LogEnd,
    /// [`Location`] of a table's value.
    Metadata(u8, &'a [u8]),
    /// [`HistoryEntry`] of the pack that ends at a position. It sorts among the `History` keys.
    Pack(VideoKey, u64),
    /// No value. The last field is the low half of the copy's position, or 0 for retained edits.
    Principal(PrincipalTag, VideoKey, u32),
    /// [`Location`] of a retained edit, or of its pin.
    Retained(IdPrefix128),
    /// No value. It sorts between the video's `History` keys of the positions 0 and 1.
    RetainedByVideo(VideoKey, IdPrefix128),
    /// [`crate::frame::WinnerEntry`].
    Winner(VideoKey),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ChangeEntry {
    pub key: VideoKey,
    /// The id of the version, or zeros for an absence.
    pub id: IdPrefix128,
    pub stored_at_seconds: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct HistoryEntry {
    pub location: Location,
    /// The history epoch in which the version was superseded.
    pub epoch: u64,
}

/// A key, and the location of its frame if a scan has supplied it.
pub(crate) type LocatedKey = (Key<'static>, Option<Location>);

/// A key, and its new value or `None` to delete it.
pub(crate) type Mutation = (Slice, Option<Slice>);

pub(crate) struct Index {
    /// Distinguishes the directory of a rebuilt index from that of the one it replaces.
    pub generation: u64,
    path: PathBuf,
    tree: AnyTree,
    sequence: SequenceNumberCounter,
    is_corrupt: AtomicBool,
    is_partitioned: bool,
    /// Shared while table files are written, and exclusive while incomplete ones are deleted.
    table_lock: RwLock<()>,
    prefetched_at: Mutex<Option<Instant>>,
}

impl Key<'_> {
    pub fn encode(self) -> Slice {
        let join = |parts: &[&[u8]]| Slice::from(parts.concat());
        match self {
            Self::Change(position) => join(&[b"c", &position.to_be_bytes()]),
            Self::Edit(id) => join(&[b"e", &id]),
            Self::History(key, position) => {
                join(&[b"h", &key.0.to_be_bytes(), &position.to_be_bytes()])
            }
            Self::LogEnd => join(&[b"l"]),
            Self::Metadata(table, key) => join(&[b"m", &[table], key]),
            Self::Pack(key, position) => join(&[&Self::History(key, position).encode(), &[0]]),
            Self::Principal(tag, key, copy) => {
                join(&[b"p", &tag, &key.0.to_be_bytes(), &copy.to_be_bytes()])
            }
            Self::Retained(id) => join(&[b"r", &id]),
            Self::RetainedByVideo(key, id) => join(&[&Self::History(key, 0).encode(), &id]),
            Self::Winner(key) => join(&[b"w", &key.0.to_be_bytes()]),
        }
    }
}

/// Returns the position in a change or history key, or the video key in a winner key.
pub(crate) fn get_key_suffix<const LENGTH: usize>(key: &[u8]) -> [u8; LENGTH] {
    key.last_chunk().copied().unwrap_or([0; LENGTH])
}

impl Index {
    /// Opens the existing index of `generation`.
    pub fn open(directory: &Path, generation: u64) -> Result<Self, StoreError> {
        verify_manifest(&get_index_path(directory, generation))?;
        let disk_bytes = sum_file_bytes(&get_index_path(directory, generation));
        Self::open_tree(directory, generation, disk_bytes >= MIN_PARTITIONED_BYTES)
    }

    /// Creates an empty index, in place of any incomplete one of `generation`.
    pub fn create(directory: &Path, generation: u64) -> Result<Self, StoreError> {
        let path = get_index_path(directory, generation);
        if path.exists() {
            fs::remove_dir_all(path).map_err(convert_io_error)?;
        }
        Self::open_tree(directory, generation, false)
    }

    fn open_tree(
        directory: &Path,
        generation: u64,
        is_partitioned: bool,
    ) -> Result<Self, StoreError> {
        let path = get_index_path(directory, generation);
        let sequence = SequenceNumberCounter::default();
        let cache_bytes = match is_partitioned {
            true => PARTITIONED_CACHE_BYTES,
            false => CACHE_BYTES,
        };
        // With filters and block indexes in memory, a hit reads one block and a miss reads none.
        // Pinning has no effect on partitioned tables.
        let tree = Config::new(&path, sequence.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(cache_bytes)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_TABLE_COUNT))))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::new([false, is_partitioned]))
            .index_block_partitioning_policy(PinningPolicy::new([false, is_partitioned]))
            .open()
            .map_err(|error| convert_tree_error(error, convert_read_error))?;
        sequence.set(tree.get_highest_persisted_seqno().unwrap_or(0) + 1);
        Ok(Self {
            generation,
            path,
            tree,
            sequence,
            is_corrupt: AtomicBool::new(false),
            is_partitioned,
            table_lock: RwLock::default(),
            prefetched_at: Mutex::default(),
        })
    }

    /// Deletes the directories of all other generations.
    pub fn delete_other_generations(&self, directory: &Path) -> Result<(), StoreError> {
        let generations = list_numbered_entries(directory, DIRECTORY_PREFIX);
        for generation in generations.map_err(convert_io_error)? {
            if generation != self.generation {
                fs::remove_dir_all(get_index_path(directory, generation))
                    .map_err(convert_io_error)?;
            }
        }
        Ok(())
    }

    pub fn get_entry<T: DeserializeOwned>(&self, key: Key) -> Result<Option<T>, StoreError> {
        let value = self.check_result(self.tree.get(key.encode(), NEWEST))?;
        value.map(|value| decode_value(&value)).transpose()
    }

    /// Iterates over the encoded keys and the values in `keys`, which must not be empty.
    pub fn scan_entries<T: DeserializeOwned>(
        &self,
        keys: RangeInclusive<Key>,
    ) -> impl DoubleEndedIterator<Item = Result<(Slice, T), StoreError>> {
        let keys = keys.start().encode()..=keys.end().encode();
        self.tree.range(keys, NEWEST, None).map(|guard| {
            let (key, value) = self.check_result(guard.into_inner())?;
            Ok((key, decode_value(&value)?))
        })
    }

    /// Returns a video in `keys` that has or had a winner. Unlike a scan, which reads a block of every
    /// run, this stops at the first table with one, and starts with the oldest.
    pub fn find_flushed_video(
        &self,
        keys: &RangeInclusive<VideoKey>,
    ) -> Result<Option<VideoKey>, StoreError> {
        let keys = Key::Winner(*keys.start()).encode()..=Key::Winner(*keys.end()).encode();
        for table in self.list_tables(&keys).iter().rev() {
            if let Some(entry) = table.range(keys.clone()).next() {
                let key = self.check_result(entry)?.key.user_key;
                return Ok(Some(VideoKey(u128::from_be_bytes(get_key_suffix(&key)))));
            }
        }
        Ok(None)
    }

    /// Reads the tables with winners into the page cache, in the background.
    pub fn prefetch_winner_tables(&self) {
        let mut prefetched_at = self.prefetched_at.lock();
        if prefetched_at.is_some_and(|time| time.elapsed() < MIN_PREFETCH_INTERVAL) {
            return;
        }
        *prefetched_at = Some(Instant::now());
        let keys = Key::Winner(VideoKey(0)).encode()..=Key::Winner(VideoKey(u128::MAX)).encode();
        let paths = Vec::from_iter(
            self.list_tables(&keys)
                .iter()
                .rev()
                .map(|table| table.path.clone()),
        );
        // After any failure, later reads are merely slower.
        let _ = std::thread::Builder::new()
            .spawn(move || paths.iter().for_each(|path| drop(prefetch_file(path))));
    }

    /// Lists the tables that overlap `keys`, newest first.
    fn list_tables(&self, keys: &RangeInclusive<Slice>) -> Vec<Table> {
        let is_overlapping = |table: &&Table| {
            let range = &table.metadata.key_range;
            range.min() <= keys.end() && keys.start() <= range.max()
        };
        self.tree
            .current_version()
            .iter_tables()
            .filter(is_overlapping)
            .cloned()
            .collect()
    }

    /// Iterates over the `History` and `Pack` keys of `video`, newest first, and then over the
    /// `Retained` keys of its retained edits. The former come with the location of their frame.
    pub fn scan_history(
        &self,
        video: VideoKey,
    ) -> impl Iterator<Item = Result<LocatedKey, StoreError>> {
        let prefix_length = Key::History(video, 0).encode().len();
        let keys = Key::History(video, 0).encode()..=Key::History(video, u64::MAX).encode();
        self.tree.range(keys, NEWEST, None).rev().map(move |guard| {
            let (encoded_key, value) = self.check_result(guard.into_inner())?;
            let (prefix, suffix) = encoded_key.split_at(prefix_length);
            let position = u64::from_be_bytes(get_key_suffix(prefix));
            Ok(match suffix {
                [] => (Key::History(video, position), Some(decode_value(&value)?)),
                [_] => (Key::Pack(video, position), Some(decode_value(&value)?)),
                id => (Key::Retained(get_key_suffix(id)), None),
            })
        })
    }

    /// Applies `mutations` in order. Readers see each one at once.
    pub fn apply_mutations(&self, mutations: Vec<Mutation>) {
        for (key, value) in mutations {
            match value {
                Some(value) => self.tree.insert(key, value, self.sequence.next()),
                None => self.tree.remove(key, self.sequence.next()),
            };
        }
    }

    #[cfg(test)]
    pub fn mark_corrupt(&self) {
        self.is_corrupt.store(true, Ordering::Relaxed);
    }

    /// Returns whether a read has found corruption, so that the index must be rebuilt.
    pub fn is_corrupt(&self) -> bool {
        self.is_corrupt.load(Ordering::Relaxed)
    }

    /// Returns whether the index has grown so large that opening it again would partition it.
    pub fn needs_partitioning(&self) -> bool {
        !self.is_partitioned && self.get_disk_bytes() >= MIN_PARTITIONED_BYTES
    }

    pub fn get_memtable_bytes(&self) -> u64 {
        self.tree.active_memtable().size()
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.tree.disk_space()
    }

    /// Selects the mutations so far for the next [`Self::flush_memtables`].
    pub fn seal_memtable(&self) {
        self.tree.rotate_memtable();
    }

    /// Like [`Self::seal_memtable`], and records that the mutations cover the log up to `log_end`.
    pub fn seal_checkpoint(&self, log_end: Address) {
        let value = bifrost_record::encode(&log_end);
        self.apply_mutations(vec![(Key::LogEnd.encode(), Some(value.into()))]);
        self.seal_memtable();
    }

    /// Makes the sealed memtables durable.
    pub fn flush_memtables(&self) -> Result<(), StoreError> {
        self.write_tables(|| {
            self.tree
                .flush(&self.tree.get_flush_lock(), NEWEST)
                .map(drop)
        })
    }

    /// Bounds the memory of a bulk load, during which no maintenance thread runs.
    pub fn flush_if_large(&self) -> Result<(), StoreError> {
        if self.get_memtable_bytes() > 4 * MAX_MEMTABLE_BYTES {
            self.seal_memtable();
            self.flush_memtables()?;
            while self.compact_tables()? {}
        }
        Ok(())
    }

    /// Runs one compaction, and returns whether there was any to run.
    ///
    /// Compaction is tiered: level 0 moves to an empty level, which is not rewritten until all
    /// levels are merged into the last. That halves the writes of leveled compaction; see
    /// journal/storage-engine.md.
    pub fn compact_tables(&self) -> Result<bool, StoreError> {
        if self.tree.l0_run_count() < LEVEL_0_RUN_COUNT {
            return Ok(false);
        }
        let version = self.tree.current_version();
        let mut level_sizes: Vec<_> = version.iter_levels().map(|level| level.size()).collect();
        // A version keeps its files on disk.
        drop(version);
        let last_level_bytes = level_sizes.pop().unwrap_or(0);
        if level_sizes.iter().sum::<u64>() * LAST_LEVEL_RATIO >= last_level_bytes {
            self.merge_all_tables()?;
        } else if let Some(level) = (1..level_sizes.len() - 1)
            .rfind(|level| level_sizes[*level] > LEVEL_BASE_BYTES << (2 * level))
        {
            let strategy = PullDown(level as u8, level as u8 + 1);
            self.write_tables(|| self.tree.compact(Arc::new(strategy), NEWEST))?;
        } else {
            // Newer entries must stay above older ones.
            let empty_level_count = level_sizes[1..]
                .iter()
                .take_while(|size| **size == 0)
                .count();
            let strategy = PullDown(0, empty_level_count.max(1) as u8);
            self.write_tables(|| self.tree.compact(Arc::new(strategy), NEWEST))?;
        }
        Ok(true)
    }

    /// Rewrites the whole index as its last level.
    pub fn merge_all_tables(&self) -> Result<(), StoreError> {
        self.write_tables(|| self.tree.major_compact(TABLE_BYTES, NEWEST))
    }

    /// The library deletes incomplete tables only on opening, so retries would fill the disk.
    fn write_tables(&self, write: impl FnOnce() -> lsm_tree::Result<()>) -> Result<(), StoreError> {
        let first_id = self.tree.next_table_id();
        let shared_lock = self.table_lock.read();
        let result = write();
        drop(shared_lock);
        if result.is_err() {
            let _exclusive_lock = self.table_lock.write();
            let version = self.tree.current_version();
            for id in first_id..self.tree.next_table_id() {
                if version.iter_tables().all(|table| table.id() != id) {
                    let _ = fs::remove_file(self.path.join("tables").join(id.to_string()));
                }
            }
        }
        result.map_err(|error| self.record_error(convert_tree_error(error, convert_io_error)))
    }

    fn check_result<T>(&self, result: lsm_tree::Result<T>) -> Result<T, StoreError> {
        result.map_err(|error| self.record_error(convert_tree_error(error, convert_read_error)))
    }

    fn record_error(&self, error: StoreError) -> StoreError {
        if matches!(error, StoreError::Corrupt(_)) {
            self.is_corrupt.store(true, Ordering::Relaxed);
        }
        error
    }
}

pub(crate) fn decode_value<T: DeserializeOwned>(value: &[u8]) -> Result<T, StoreError> {
    postcard::from_bytes(value).map_err(convert_decode_error)
}

fn prefetch_file(path: &Path) -> std::io::Result<()> {
    let file = fs::File::open(path)?;
    for offset in (0..file.metadata()?.len()).step_by(PREFETCH_CHUNK_BYTES as usize) {
        prefetch_range(&file, offset, PREFETCH_CHUNK_BYTES.into());
    }
    Ok(())
}

fn get_index_path(directory: &Path, generation: u64) -> PathBuf {
    directory.join(format!("{DIRECTORY_PREFIX}{generation}"))
}

fn convert_tree_error(
    error: lsm_tree::Error,
    convert_io: fn(std::io::Error) -> StoreError,
) -> StoreError {
    match error {
        lsm_tree::Error::Io(error) => convert_io(error),
        error => StoreError::Corrupt(format!("invalid index: {error}")),
    }
}

/// lsm-tree 3.1 writes the number and the XXH3 hash of its list of tables to the file `current`,
/// but does not compare that hash on opening.
fn verify_manifest(path: &Path) -> Result<(), StoreError> {
    let current = fs::read(path.join("current")).map_err(convert_read_error)?;
    if let Some((number, rest)) = current.split_first_chunk() {
        let manifest = fs::read(path.join(format!("v{}", u64::from_le_bytes(*number))));
        let hash = xxhash_rust::xxh3::xxh3_128(&manifest.map_err(convert_read_error)?);
        if rest.starts_with(&hash.to_le_bytes()) {
            return Ok(());
        }
    }
    Err(StoreError::Corrupt("invalid index manifest".into()))
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use bifrost_record::encode;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn newest_mutation_wins_through_every_level_and_after_reopening() {
        const KEY_COUNT: u64 = 10_000;
        let directory = tempfile::tempdir().unwrap();
        let mut index = Index::create(directory.path(), 0).unwrap();
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (mut expected, mut level_counts) = (BTreeMap::new(), BTreeSet::new());
        for round in 0..150u64 {
            for _ in 0..if round < 7 { KEY_COUNT / 4 } else { 50 } {
                let position = rng.random_range(0..KEY_COUNT);
                let value = rng.random_ratio(3, 4).then_some(round);
                let encoded = value.map(|value| encode(&value).into());
                index.apply_mutations(vec![(Key::Change(position).encode(), encoded)]);
                expected.insert(position, value);
            }
            index.seal_memtable();
            index.flush_memtables().unwrap();
            if !index.compact_tables().unwrap() {
                continue;
            }
            drop(index);
            index = Index::open_tree(directory.path(), 0, round % 2 == 0).unwrap();
            let version = index.tree.current_version();
            level_counts.insert(
                version
                    .iter_levels()
                    .filter(|level| !level.is_empty())
                    .count(),
            );
            for (position, value) in &expected {
                assert_eq!(index.get_entry(Key::Change(*position)), Ok(*value));
            }
            let entries = index.scan_entries::<u64>(Key::Change(0)..=Key::Change(KEY_COUNT));
            let values = entries.map(|entry| entry.unwrap().1);
            assert!(values.eq(expected.values().flatten().copied()));
        }
        assert_eq!(level_counts, BTreeSet::from_iter(1..=6));
    }

    #[test]
    fn growing_index_is_partitioned_while_the_store_is_open() {
        use bifrost_catalog::store::{Store, Table, Write};
        let directory = tempfile::tempdir().unwrap();
        let open_store = || {
            crate::open(
                directory.path(),
                Default::default(),
                Default::default(),
                |_| {},
            )
            .unwrap()
        };
        let (mut opened, table, mut key_count) = (open_store(), Table::Sync, 0);
        while !opened.reader.shared.database.get_index().is_partitioned {
            assert!(key_count < 1_000_000, "the index was not partitioned");
            for _ in 0..1000 {
                let (key, value) = (encode(&key_count), Some(Vec::new()));
                opened.store.write(Write::Metadata { table, key, value });
                key_count += 1;
            }
            opened.handle.flush(Duration::from_secs(120)).unwrap();
        }
        for _ in 0..2 {
            let entries = opened.reader.list_metadata(table, &[], usize::MAX);
            assert_eq!(entries.unwrap().len(), key_count);
            drop(opened);
            opened = open_store();
        }
    }

    #[test]
    #[ignore = "prints the memory of an index with $KEY_COUNT keys, of 30 bytes each on disk"]
    fn measure_memory_of_a_large_index() {
        let key_count: u64 = std::env::var("KEY_COUNT").unwrap().parse().unwrap();
        let directory = tempfile::tempdir().unwrap();
        let index = Index::open_tree(directory.path(), 0, true).unwrap();
        let make_key = |number: u64| {
            Key::Edit(xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes()).to_le_bytes())
        };
        for number in 1..=key_count {
            index.apply_mutations(vec![(
                make_key(number).encode(),
                Some(encode(&number).into()),
            )]);
            if index.get_memtable_bytes() > MAX_MEMTABLE_BYTES {
                index.seal_memtable();
                index.flush_memtables().unwrap();
                while index.compact_tables().unwrap() {}
            }
            if number % (key_count / 10) == 0 {
                for earlier in (1..number).step_by(number as usize / 10_000 + 1) {
                    assert_eq!(index.get_entry(make_key(earlier)), Ok(Some(earlier)));
                }
                let status = fs::read_to_string("/proc/self/status").unwrap();
                let peak = status.lines().find(|line| line.starts_with("VmHWM"));
                println!("{number} keys, {} bytes, {peak:?}", index.get_disk_bytes());
            }
        }
    }
}
