//! The history of a replay: what the clients sent and got back, as JSON Lines.

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bifrost_trace::measure::LatencySummary;
use bifrost_trace::network::{NetworkKind, NetworkModel};
use bifrost_trace::{Description, Header};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::check::Finding;
use crate::client::{EditStatus, VideoVersion};
use crate::clock_offsets::{CLOCK_WINDOW_MS, estimate_clock_offsets_us, interpolate_offset_us};
use crate::cluster::ProcessUsage;
use crate::emulator::{EmulatorStatistics, assign_shards};

/// How often the history is synced, which bounds what a power loss takes from it.
const SYNC_INTERVAL: Duration = Duration::from_millis(200);
/// Entries that may wait for the writer thread before callers block.
const MAX_QUEUED_ENTRY_COUNT: usize = 1 << 18;

/// A short name of a [`VideoVersion`], equal in all shards; see [`Record::Version`].
pub type VersionKey = u64;

/// One line of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Microseconds since time 0 of the trace; negative during the warm-up.
    pub t_us: i64,
    #[serde(flatten)]
    pub record: Record,
}

/// The constants of one shard's run. It is written again when a shard restarts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunInfo {
    pub header: Header,
    pub peer_ids: Vec<String>,
    pub time_scale: f64,
    #[serde(default)]
    pub network: NetworkKind,
    pub shard_index: usize,
    pub shard_count: usize,
    /// How many of the shards run only sybils.
    #[serde(default)]
    pub sybil_shard_count: usize,
}

impl RunInfo {
    /// Returns the network that the run emulated.
    pub fn generate_network(&self) -> NetworkModel {
        NetworkModel::generate(self.network, self.header.seed, &self.header.peers)
    }
}

/// The periods after the trace in which the peers must converge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Edits have stopped and all faults are undone.
    Quiet,
    /// Every peer that was ever online has returned.
    Returned,
    /// Peer 0 has rolled back a leaked invite. Other runs lack this phase.
    RolledBack,
}

/// Why a description was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadPurpose {
    /// A random read during the trace.
    Sample,
    /// Finds what the peer received before its last [`Record::Ready`].
    Scan,
    /// Finds the descriptions that are the ring's at peer 0, before it rolls back a leaked invite.
    BeforeRollback,
    /// The final comparison of whole catalogs.
    Audit,
}

/// What a read returned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadResult {
    pub key: VersionKey,
    /// See [`compute_fingerprint`].
    pub fingerprint: u64,
    /// The author's peer number; `None` for an id that belongs to no peer.
    pub author: Option<usize>,
    /// The edit that this one reapplies.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original: Option<String>,
}

/// What happened. A `peer` is a peer number of the trace.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Record {
    Run(Box<RunInfo>),
    /// A description of the initial catalog that is edited or audited.
    Seed {
        video: String,
        fingerprint: u64,
    },
    /// Defines `key`, before its first use.
    Version {
        key: VersionKey,
        id: Box<VideoVersion>,
    },
    Start {
        peer: usize,
    },
    Resume {
        peer: usize,
    },
    /// The peer is `ready`, and its event stream is open. Repeated after a gap in the stream.
    Ready {
        peer: usize,
        /// The peers that it reconciled with while it was syncing.
        #[serde(default)]
        partners: Vec<usize>,
    },
    Stop {
        peer: usize,
    },
    Pause {
        peer: usize,
    },
    /// The process ended by itself, or failed to start or to stop cleanly.
    Crash {
        peer: usize,
        reason: String,
    },
    /// The disk was wiped or restored from a snapshot.
    DiskLoss {
        peer: usize,
    },
    Partition,
    Heal,
    /// Written before the request is sent.
    Transfer {
        peer: usize,
        partner: usize,
        downloaded_bytes: u64,
    },
    /// Written before the request is sent. `request` is the index of the trace event.
    Submit {
        peer: usize,
        request: usize,
        video: String,
        fingerprint: u64,
        protect: Option<bool>,
    },
    /// The reply to a submission, or a later status of it from the same peer.
    Reply {
        request: usize,
        status: Box<EditStatus>,
    },
    /// An external hostile process signed the submission `request` as `edit_id`.
    SpamSent {
        request: usize,
        edit_id: String,
    },
    /// Written before peer 0 runs `bifrost rollback INVITE_ID --block`.
    RollbackStart,
    /// Peer 0 reports that rollback as complete, unless there is an `error`.
    Rollback {
        error: Option<String>,
    },
    /// A `shown` event.
    Shown {
        peer: usize,
        key: VersionKey,
    },
    /// `GET /v1/videos/{video}`, sent at `sent_us`; `result` is `None` for 404.
    Read {
        peer: usize,
        video: String,
        sent_us: i64,
        purpose: ReadPurpose,
        result: Option<ReadResult>,
    },
    /// The deleting version behind a 404 of the final audit.
    Deletion {
        peer: usize,
        video: String,
        version: String,
        author: Option<usize>,
        is_fix: bool,
    },
    /// What became of an edit, according to the final history of its video.
    Finding {
        edit_id: String,
        finding: Finding,
    },
    /// Whether the peer stores the edit at the end.
    Holding {
        peer: usize,
        edit_id: String,
        is_stored: bool,
    },
    /// `POST /v1/records` with a real record after `alteration`; `None` is the control.
    Probe {
        peer: usize,
        edit_id: String,
        alteration: Option<String>,
        status: u16,
    },
    /// The sum of the credits of all sybil peers in the view of `peer`.
    RingCredit {
        peer: usize,
        credit_bytes: u64,
    },
    /// The online honest peers by `catalog_digest`; the key is empty for those not ready.
    Digests {
        phase: Phase,
        round: u64,
        peers_by_digest: BTreeMap<String, Vec<usize>>,
    },
    /// Ends the measurement of staleness and catch-up.
    MeasurementEnd,
    /// IP bytes since the previous such record.
    Bytes {
        peer: usize,
        received: u64,
        sent: u64,
    },
    /// Usage in the `elapsed_us` since the previous such record.
    Usage {
        peer: usize,
        elapsed_us: u64,
        usage: ProcessUsage,
    },
    /// Increments of the `/metrics` counters, summed over honest peers.
    Counters {
        increments: BTreeMap<String, f64>,
    },
    Emulator {
        lag: Box<LatencySummary>,
        overflow_count: u64,
        oversize_count: u64,
        min_transit_us: Vec<Option<i64>>,
    },
    /// A call or a trace event failed. That alone violates no promise.
    Failure {
        peer: usize,
        operation: String,
        error: String,
    },
    /// The shard finished.
    End,
}

impl From<EmulatorStatistics> for Record {
    fn from(statistics: EmulatorStatistics) -> Self {
        Self::Emulator {
            lag: Box::new(statistics.lag.summarize()),
            overflow_count: statistics.overflow_count,
            oversize_count: statistics.oversize_count,
            min_transit_us: statistics.min_transit_us,
        }
    }
}

/// Returns the key of `id`: 48 bits, which JSON tools read exactly.
pub fn compute_version_key(id: &VideoVersion) -> VersionKey {
    hash_text(&format!("{} {} {}", id.video_id, id.edit_id, id.version))
}

/// Hashes the letters and digits of a description. A peer may normalize text before it signs, so
/// case, spacing, Unicode form and the order of tags are ignored.
pub fn compute_fingerprint(description: &Description) -> u64 {
    let normalize_text = |text: &String| -> String {
        text.nfkd()
            .flat_map(char::to_lowercase)
            .filter(|character| character.is_alphanumeric())
            .collect()
    };
    let mut tags: Vec<_> = description
        .tags
        .iter()
        .map(normalize_text)
        .filter(|tag| !tag.is_empty())
        .collect();
    tags.sort_unstable();
    tags.dedup();
    hash_text(
        &[
            normalize_text(&description.title),
            tags.join(" "),
            normalize_text(&description.synopsis),
        ]
        .join("\n"),
    )
}

fn hash_text(text: &str) -> u64 {
    u64::from_le_bytes(blake3::hash(text.as_bytes()).as_bytes().as_chunks().0[0]) >> 16
}

/// Appends entries to a file from its own thread.
pub struct HistoryWriter {
    sender: mpsc::SyncSender<Entry>,
    thread: parking_lot::Mutex<Option<JoinHandle<io::Result<()>>>>,
}

impl HistoryWriter {
    /// Creates the file at `path`, or with `is_restart` continues it.
    pub fn open(path: &Path, is_restart: bool) -> Result<Self> {
        let file = (OpenOptions::new()
            .create(true)
            .write(true)
            .append(is_restart)
            .truncate(!is_restart)
            .open(path))
        .with_context(|| format!("cannot open the history {}", path.display()))?;
        let (sender, receiver) = mpsc::sync_channel::<Entry>(MAX_QUEUED_ENTRY_COUNT);
        let write_entries = move || {
            let mut writer = BufWriter::new(file);
            let mut synced_at = Instant::now();
            if is_restart {
                // Ends a line that the interruption cut short.
                writer.write_all(b"\n")?;
            }
            while let Ok(first_entry) = receiver.recv() {
                for entry in std::iter::once(first_entry).chain(receiver.try_iter()) {
                    serde_json::to_writer(&mut writer, &entry)?;
                    writer.write_all(b"\n")?;
                    if matches!(entry.record, Record::End) {
                        return writer.into_inner()?.sync_data();
                    }
                }
                writer.flush()?;
                if synced_at.elapsed() >= SYNC_INTERVAL {
                    writer.get_ref().sync_data()?;
                    synced_at = Instant::now();
                }
            }
            Ok(())
        };
        Ok(Self {
            sender,
            thread: Some(std::thread::spawn(write_entries)).into(),
        })
    }

    /// Queues `entry`. A write error is reported by [`Self::finish`].
    pub fn append_entry(&self, entry: Entry) {
        let _ = self.sender.send(entry);
    }

    /// Writes [`Record::End`] and syncs the file. Later entries are dropped.
    pub fn finish(&self, t_us: i64) -> Result<()> {
        self.append_entry(Entry {
            t_us,
            record: Record::End,
        });
        let thread = self
            .thread
            .lock()
            .take()
            .context("the history is already finished")?;
        thread
            .join()
            .map_err(|_| anyhow!("the history writer panicked"))?
            .context("cannot write the history")
    }
}

/// The merged history of all shards of one run.
#[derive(Debug)]
pub struct History {
    pub run: RunInfo,
    /// In time order, on the clock of shard 0.
    pub entries: Vec<Entry>,
    /// Number of times that a shard was interrupted and restarted.
    pub restart_count: usize,
    /// How far each shard's clock was ahead of shard 0's at the start.
    pub clock_offsets_us: Vec<i64>,
}

impl History {
    /// Reads and merges the files of all shards.
    pub fn read_files(paths: &[impl AsRef<Path>]) -> Result<Self> {
        let read_file = |path: &Path| {
            read_entries(path)
                .with_context(|| format!("cannot read the history {}", path.display()))
        };
        Self::merge_shards(
            paths
                .iter()
                .map(|path| read_file(path.as_ref()))
                .collect::<Result<_>>()?,
        )
    }

    /// Merges the entries of all shards, each list in file order.
    pub fn merge_shards(shards: Vec<Vec<Entry>>) -> Result<Self> {
        let mut runs = Vec::new();
        for entries in shards {
            let Some(Record::Run(run)) = entries.first().map(|entry| entry.record.clone()) else {
                bail!("a history does not start with the op \"run\"");
            };
            let is_complete = entries
                .last()
                .is_some_and(|entry| matches!(entry.record, Record::End));
            ensure!(
                is_complete,
                "the history of shard {} is incomplete: its replay did not finish",
                run.shard_index
            );
            runs.push((*run, entries));
        }
        runs.sort_by_key(|(run, _)| run.shard_index);
        let run = runs.first().context("no history was given")?.0.clone();
        let indices: Vec<_> = runs.iter().map(|(run, _)| run.shard_index).collect();
        ensure!(
            indices.iter().copied().eq(0..run.shard_count),
            "expected {} shards, found {indices:?}",
            run.shard_count
        );
        ensure!(
            runs.iter()
                .all(|(other, _)| other.peer_ids[0] == run.peer_ids[0]),
            "the histories are of different runs"
        );

        let scale_time = |t_ms: u64| (t_ms as f64 * 1000.0 * run.time_scale) as i64;
        let mut offset_samples = vec![Vec::new(); run.shard_count];
        for start_ms in (0..run.header.duration_ms).step_by(CLOCK_WINDOW_MS as usize) {
            let end_ms = run.header.duration_ms.min(start_ms + CLOCK_WINDOW_MS);
            let middle_us = scale_time(start_ms.midpoint(end_ms));
            // Each shard records its minima at about the end of the window.
            let record_times_us = middle_us..scale_time(end_ms + CLOCK_WINDOW_MS / 2);
            let min_transit_us: Vec<_> = (runs.iter())
                .map(|(_, entries)| list_min_transit_us(entries, &record_times_us, run.shard_count))
                .collect();
            for (samples, offset_us) in offset_samples
                .iter_mut()
                .zip(estimate_clock_offsets_us(&min_transit_us))
            {
                samples.extend(offset_us.map(|offset_us| (middle_us, offset_us)));
            }
        }
        let clock_offsets_us = (offset_samples.iter())
            .map(|samples| interpolate_offset_us(samples, 0))
            .collect();
        let mut history = Self {
            run,
            entries: Vec::new(),
            restart_count: 0,
            clock_offsets_us,
        };
        for (shard_run, entries) in runs {
            history.append_shard(&shard_run, entries, &offset_samples[shard_run.shard_index]);
        }
        history.entries.sort_by_key(|entry| entry.t_us);
        Ok(history)
    }

    /// Returns true unless `peer` is a sybil.
    pub fn is_honest(&self, peer: usize) -> bool {
        self.run.header.peers[peer].role.is_honest()
    }

    fn append_shard(&mut self, run: &RunInfo, entries: Vec<Entry>, offset_samples: &[(i64, i64)]) {
        let shard_by_peer =
            assign_shards(&run.header.peers, run.shard_count, run.sybil_shard_count);
        let peers = (0..run.peer_ids.len()).filter(|&peer| shard_by_peer[peer] == run.shard_index);
        for peer in peers.clone() {
            // Only its own shard knows the id of an external sybil.
            self.run.peer_ids[peer].clone_from(&run.peer_ids[peer]);
        }
        let mut previous_us = None;
        for mut entry in entries {
            entry.t_us -= interpolate_offset_us(offset_samples, entry.t_us);
            match (&mut entry.record, previous_us) {
                (Record::Read { sent_us, .. }, _) => {
                    *sent_us -= interpolate_offset_us(offset_samples, *sent_us)
                }
                (Record::Run(_), Some(t_us)) => {
                    self.restart_count += 1;
                    self.entries.extend(peers.clone().map(|peer| Entry {
                        t_us,
                        record: Record::Stop { peer },
                    }));
                }
                _ => {}
            }
            previous_us = previous_us.max(Some(entry.t_us));
            self.entries.push(entry);
        }
    }
}

/// Returns the least transit time that the `entries` in `times_us` record from each shard.
fn list_min_transit_us(
    entries: &[Entry],
    times_us: &Range<i64>,
    shard_count: usize,
) -> Vec<Option<i64>> {
    let mut minima = vec![None; shard_count];
    for entry in entries
        .iter()
        .filter(|entry| times_us.contains(&entry.t_us))
    {
        if let Record::Emulator { min_transit_us, .. } = &entry.record {
            for (minimum, transit_us) in minima.iter_mut().zip(min_transit_us) {
                *minimum = transit_us.iter().chain(&*minimum).min().copied();
            }
        }
    }
    minima
}

/// Returns the well-formed entries of an interrupted history.
pub(crate) fn recover_entries(path: &Path) -> Vec<Entry> {
    let bytes = std::fs::read(path).unwrap_or_default();
    bytes
        .split(|&byte| byte == b'\n')
        .filter_map(|line| serde_json::from_slice(line).ok())
        .collect()
}

/// A malformed line is an error, unless a restart follows it: then a power loss cut it short.
fn read_entries(path: &Path) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    let mut pending_error = None;
    for (index, line) in BufReader::new(File::open(path)?).split(b'\n').enumerate() {
        let line = line?;
        match serde_json::from_slice::<Entry>(&line) {
            _ if line.is_empty() => {}
            Ok(entry) if pending_error.is_none() || matches!(entry.record, Record::Run(_)) => {
                pending_error = None;
                entries.push(entry);
            }
            Ok(_) => break,
            Err(error) => drop(pending_error.get_or_insert(anyhow!("line {}: {error}", index + 1))),
        }
    }
    pending_error.map_or(Ok(entries), Err)
}
