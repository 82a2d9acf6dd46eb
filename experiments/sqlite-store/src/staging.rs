//! Writes that are not yet durable, indexed for the protocol's reads.

use std::collections::{BTreeMap, HashMap, VecDeque};

use bifrost_protocol::store::{Fingerprint, StoreError, Table, Write, WriteSequence};
use bifrost_record::{EditId, VerifiedEdit, VideoKey};
use parking_lot::{Condvar, Mutex};

use crate::database::{Database, DatabaseWriter};
use crate::{CatalogSummary, StoreMetrics, StoreOptions};

/// The memory that a staged write takes beside its text: the header and the index entries.
const STAGED_OVERHEAD_BYTES: usize = 800;

type MetadataKey = (Table, Vec<u8>);

/// What the writer thread, the protocol and the readers share.
pub(crate) struct Shared {
    pub database: Database,
    pub options: StoreOptions,
    pub state: Mutex<State>,
    pub write_staged: Condvar,
    pub write_finished: Condvar,
}

#[derive(Clone)]
pub(crate) struct StagedWrite {
    pub position: u64,
    pub write: Write,
}

/// Each index entry has the position of the write that made it.
pub(crate) struct State {
    pub queue: VecDeque<StagedWrite>,
    pub winners: BTreeMap<VideoKey, (u64, VerifiedEdit)>,
    pub edits: HashMap<EditId, (u64, VerifiedEdit)>,
    pub metadata: BTreeMap<MetadataKey, (u64, Option<Vec<u8>>)>,
    pub fingerprints: BTreeMap<u16, Fingerprint>,
    pub catalog_fingerprint: Fingerprint,
    pub next_position: u64,
    pub last_winner_position: u64,
    pub staged_bytes: usize,
    pub staged_sequence: WriteSequence,
    pub durable_sequence: WriteSequence,
    pub is_closing: bool,
    pub summary: CatalogSummary,
    pub metrics: StoreMetrics,
}

impl Shared {
    pub fn new(
        database: Database,
        writer: &DatabaseWriter,
        options: StoreOptions,
    ) -> Result<Self, StoreError> {
        let fingerprints = database.load_fingerprints()?;
        let summary = writer.totals.get_summary();
        let state = State {
            queue: VecDeque::new(),
            winners: BTreeMap::new(),
            edits: HashMap::new(),
            metadata: BTreeMap::new(),
            catalog_fingerprint: (fingerprints.values().copied())
                .fold(Fingerprint::default(), Fingerprint::merge),
            fingerprints,
            next_position: writer.totals.last_position + 1,
            last_winner_position: summary.last_position,
            staged_bytes: 0,
            staged_sequence: WriteSequence(0),
            durable_sequence: WriteSequence(0),
            is_closing: false,
            summary,
            metrics: StoreMetrics::default(),
        };
        Ok(Self {
            database,
            options,
            state: Mutex::new(state),
            write_staged: Condvar::new(),
            write_finished: Condvar::new(),
        })
    }
}

impl State {
    pub fn stage_write(&mut self, write: Write) -> WriteSequence {
        let position = self.next_position;
        self.next_position += 1;
        if let Write::Winner { edit, .. } = &write {
            self.winners.insert(edit.key(), (position, edit.clone()));
            self.last_winner_position = position;
        }
        if let Some(edit) = get_written_edit(&write) {
            self.edits.insert(edit.id(), (position, edit.clone()));
        }
        if let Write::Metadata { table, key, value } = &write {
            (self.metadata).insert((*table, key.clone()), (position, value.clone()));
        }
        self.staged_bytes += estimate_staged_bytes(&write);
        self.queue.push_back(StagedWrite { position, write });
        self.staged_sequence.0 += 1;
        self.staged_sequence
    }

    /// Removes the first `write_count` writes, which the database now holds.
    pub fn release_writes(&mut self, write_count: usize) {
        for StagedWrite { position, write } in self.queue.drain(..write_count) {
            self.staged_bytes -= estimate_staged_bytes(&write);
            if let Some(edit) = get_written_edit(&write) {
                if (self.winners.get(&edit.key())).is_some_and(|entry| entry.0 == position) {
                    self.winners.remove(&edit.key());
                }
                if (self.edits.get(&edit.id())).is_some_and(|entry| entry.0 == position) {
                    self.edits.remove(&edit.id());
                }
            } else if let Write::Metadata { table, key, .. } = write {
                let key = (table, key);
                if (self.metadata.get(&key)).is_some_and(|entry| entry.0 == position) {
                    self.metadata.remove(&key);
                }
            }
        }
        self.durable_sequence.0 += write_count as u64;
    }
}

fn get_written_edit(write: &Write) -> Option<&VerifiedEdit> {
    match write {
        Write::Winner { edit, .. } | Write::History { edit, .. } | Write::Retain { edit } => {
            Some(edit)
        }
        Write::Metadata { .. } | Write::SetArchive(_) => None,
    }
}

fn estimate_staged_bytes(write: &Write) -> usize {
    let content_bytes = match (write, get_written_edit(write)) {
        (_, Some(edit)) => {
            let tag_bytes: usize = edit.body.tags.iter().map(|tag| tag.len() + 32).sum();
            edit.body.title.len() + edit.body.synopsis.len() + tag_bytes
        }
        (Write::Metadata { key, value, .. }, _) => {
            2 * (key.len() + value.as_ref().map_or(0, Vec::len))
        }
        _ => 0,
    };
    content_bytes + STAGED_OVERHEAD_BYTES
}
