//! The runs whose transfers a log or a report includes. A run is one start of the peer's process.
//!
//! A report lists its latest runs. The bytes of a run that it certainly lacks can be added to its
//! counters. That separates the two continuations of a branch after an undetected restore.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bifrost_record::PeerId;
use serde::{Deserialize, Serialize};

/// Limit on the runs that a report lists.
pub(crate) const MAX_LOG_ID_COUNT: usize = 16;

/// The id of a run without bytes. It stands for all unknown runs up to its sequence number.
const UNKNOWN_RUNS_ID: u32 = 0;

const LOG_ID_PREFIX: [u8; 24] = *b"bifrost transfer log id:";

/// Returns the reserved partner under which a report lists the run `run_id`.
pub(crate) fn make_log_id(run_id: u32, sequence: u32) -> PeerId {
    let mut id = [0; 32];
    id[..24].copy_from_slice(&LOG_ID_PREFIX);
    id[24..28].copy_from_slice(&sequence.to_be_bytes());
    id[28..].copy_from_slice(&run_id.to_be_bytes());
    PeerId(id)
}

/// Returns the run id and the sequence number, if `partner` is a log id.
pub(crate) fn parse_log_id(partner: &PeerId) -> Option<(u32, u32)> {
    let suffix = partner.0.strip_prefix(&LOG_ID_PREFIX)?;
    let value = u64::from_be_bytes(suffix.try_into().ok()?);
    Some((value as u32, (value >> 32) as u32))
}

pub(crate) fn is_log_id(partner: &PeerId) -> bool {
    parse_log_id(partner).is_some()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    /// Orders the runs: the Unix time of the start in seconds, but above that of all runs known
    /// then. Releases before 0.5.0 listed only runs that followed a disk loss, with the value 0.
    pub sequence: u32,
    /// The sum of the run's increments that are included.
    pub byte_count: u64,
}

/// The latest runs that have added to a log, by their random id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunList(BTreeMap<u32, Run>);

impl RunList {
    pub(crate) fn get_run(&self, run_id: u32) -> Option<Run> {
        self.0.get(&run_id).copied()
    }

    /// Raises both fields of the run `run_id` to those of `run`.
    pub(crate) fn merge_run(&mut self, run_id: u32, run: Run) {
        let known = self.0.entry(run_id).or_default();
        known.sequence = known.sequence.max(run.sequence);
        known.byte_count = known.byte_count.max(run.byte_count);
    }

    /// Returns the runs with their ids, the latest first.
    pub(crate) fn iter_runs(&self) -> impl Iterator<Item = (u32, Run)> + use<> {
        let mut runs = Vec::from_iter(self.0.clone());
        runs.sort_by_key(|(_, run)| Reverse(run.sequence));
        runs.into_iter()
    }

    pub(crate) fn retain_latest(&mut self, run_count: usize) {
        self.0 = self.iter_runs().take(run_count).collect();
    }

    pub(crate) fn get_next_sequence(&self) -> u32 {
        let sequences = self.0.values().map(|run| run.sequence);
        sequences.max().unwrap_or(0).saturating_add(1)
    }

    /// Records that the log may include runs up to `sequence` that this list lacks.
    pub(crate) fn mark_incomplete(&mut self, sequence: u32) {
        let run = Run {
            sequence,
            byte_count: 0,
        };
        self.merge_run(UNKNOWN_RUNS_ID, run);
    }

    /// Returns whether a report with this list may include a run at `sequence` without listing it.
    pub(crate) fn may_omit_run(&self, sequence: u32) -> bool {
        self.0.len() >= MAX_LOG_ID_COUNT && self.0.values().all(|run| run.sequence >= sequence)
            || (self.get_run(UNKNOWN_RUNS_ID)).is_some_and(|run| run.sequence >= sequence)
    }

    /// Returns whether a report with this list includes no byte of the run `run_id`.
    pub(crate) fn lacks_run(&self, run_id: u32, sequence: u32) -> bool {
        !self.0.contains_key(&run_id) && !self.may_omit_run(sequence)
    }
}
