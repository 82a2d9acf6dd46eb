//! The signed summary of one peer's transfer log.

use bifrost_record::{Payload, PeerId, RecordError, RecordKind};
use serde::{Deserialize, Serialize};

use crate::Counters;
use crate::branches::{HEADER_ID, MAX_SUBTOTAL_COUNT, TOTALS_ID, parse_subtotal_id};
use crate::runs::{MAX_LOG_ID_COUNT, Run, RunList, is_log_id, make_log_id, parse_log_id};

/// A report lists this many of the largest uploaders, and as many of the largest downloaders.
pub const MAX_PAIRS_PER_DIRECTION: usize = 1024;

/// Limit on the partners of a report. Further pairs have reserved ids.
pub(crate) const MAX_PAIR_COUNT: usize = 2 * MAX_PAIRS_PER_DIRECTION;

/// The partner under which a log and a report count all bytes of the torrent client, attributed or
/// not. It is no valid key. These bytes carry no flow, and are no part of the totals over partners.
pub const CLIENT_TOTALS_ID: PeerId = PeerId([u8::MAX; 32]);

/// Returns whether a pair with the partner `id` describes the log, and has no transfers of its own.
pub(crate) fn is_reserved_id(id: &PeerId) -> bool {
    is_log_id(id) || parse_subtotal_id(id).is_some() || [HEADER_ID, TOTALS_ID].contains(id)
}

/// The counters for one partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pair {
    pub partner: PeerId,
    pub counters: Counters,
}

/// The order of one reporter's reports: the sum of its totals, its client totals, and a small
/// offset for each branch.
///
/// Counters only grow, so this needs neither a clock nor a stored sequence number, and the almost
/// empty report of a peer that lost its disk cannot replace the report that it has to recover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReportVersion(pub u64);

/// A peer's totals and its largest pairs. It names no videos and no addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferReport {
    pub reporter: PeerId,
    /// A random number that differs for each start of the reporter. See
    /// [`crate::Reputation::recover_log`].
    pub run_id: u32,
    /// The totals over all partners, unlisted ones included.
    pub totals: Counters,
    /// In strictly ascending order of `partner`.
    pub pairs: Vec<Pair>,
}

impl TransferReport {
    /// Returns the version. A report with a higher version replaces this one whole.
    pub fn get_version(&self) -> ReportVersion {
        ReportVersion(self.sum_bytes().saturating_add(self.get_version_offset()))
    }

    /// Returns the pairs of real partners.
    pub fn iter_partner_pairs(&self) -> impl Iterator<Item = Pair> {
        (self.pairs.iter().copied())
            .filter(|pair| pair.partner != CLIENT_TOTALS_ID && !is_reserved_id(&pair.partner))
    }

    /// Returns all that the reporter says it traded, with known partners or not.
    pub fn get_stated_totals(&self) -> Counters {
        self.totals.merge_maxima(self.get_client_totals())
    }

    /// Returns whether all transfers of `earlier` are included, as holds unless a log was lost.
    pub fn is_successor_of(&self, earlier: &Self) -> bool {
        let is_truncated = self.iter_partner_pairs().count() >= MAX_PAIRS_PER_DIRECTION;
        self.totals.is_at_least(earlier.totals)
            && self
                .get_client_totals()
                .is_at_least(earlier.get_client_totals())
            && self.includes_branches_of(earlier)
            && self.includes_runs_of(earlier)
            && earlier.iter_partner_pairs().all(|pair| {
                (self.find_counters(&pair.partner))
                    .map_or(is_truncated, |counters| counters.is_at_least(pair.counters))
            })
    }

    /// Returns the latest runs whose bytes the counters include.
    pub(crate) fn list_runs(&self) -> RunList {
        let mut runs = RunList::default();
        for pair in &self.pairs {
            if let Some((run_id, sequence)) = parse_log_id(&pair.partner) {
                let byte_count =
                    self.convert_run_bytes(run_id, sequence, pair.counters.spent_bytes);
                runs.merge_run(
                    run_id,
                    Run {
                        sequence,
                        byte_count,
                    },
                );
            }
        }
        runs
    }

    /// Lists the latest of `runs` as pairs. Only their `spent_bytes` are set, which carry no flow.
    pub(crate) fn insert_runs(&mut self, runs: &RunList) {
        // The conversion searches `pairs`, which must stay sorted until it is done.
        let mut run_pairs = Vec::new();
        for (run_id, run) in runs.iter_runs().take(MAX_LOG_ID_COUNT) {
            run_pairs.push(Pair {
                partner: make_log_id(run_id, run.sequence),
                counters: Counters {
                    spent_bytes: self.convert_run_bytes(run_id, run.sequence, run.byte_count),
                    ..Counters::default()
                },
            });
        }
        self.pairs.extend(run_pairs);
        self.pairs.sort_by_key(|pair| pair.partner);
    }

    /// Converts the bytes of a run to the value of its pair, and back. The signing run lists the
    /// rest of the bytes instead, which is constant and so stays out of deltas.
    fn convert_run_bytes(&self, run_id: u32, sequence: u32, value: u64) -> u64 {
        match run_id == self.run_id && sequence > 0 {
            true => self.sum_bytes().saturating_sub(value),
            false => value,
        }
    }

    fn includes_runs_of(&self, earlier: &Self) -> bool {
        let (runs, earlier_runs) = (self.list_runs(), earlier.list_runs());
        if earlier_runs.iter_runs().all(|(_, run)| run.sequence == 0) {
            // `earlier` is from a release before 0.5.0, which did not count the bytes of its runs.
            let later_bytes = (runs.iter_runs())
                .filter(|(run_id, run)| earlier_runs.lacks_run(*run_id, run.sequence))
                .fold(0, |sum, (_, run)| run.byte_count.saturating_add(sum));
            return self.sum_bytes().saturating_sub(later_bytes) >= earlier.sum_bytes();
        }
        let mut omitted_bytes = earlier.count_unlisted_bytes();
        for (run_id, earlier_run) in earlier_runs.iter_runs() {
            match runs.get_run(run_id) {
                Some(run) if run.byte_count >= earlier_run.byte_count => {}
                None if runs.may_omit_run(earlier_run.sequence) => {
                    omitted_bytes = omitted_bytes.saturating_add(earlier_run.byte_count);
                }
                _ => return false,
            }
        }
        self.count_unlisted_bytes() >= omitted_bytes
    }

    /// Returns the bytes that belong to no listed run.
    fn count_unlisted_bytes(&self) -> u64 {
        (self.list_runs().iter_runs()).fold(self.sum_bytes(), |rest, (_, run)| {
            rest.saturating_sub(run.byte_count)
        })
    }

    fn sum_bytes(&self) -> u64 {
        self.totals
            .saturating_add(self.get_client_totals())
            .sum_bytes()
    }

    fn count_ids(&self, is_counted: fn(&PeerId) -> bool) -> usize {
        let partners = self.pairs.iter().map(|pair| pair.partner);
        partners.filter(is_counted).count()
    }

    pub(crate) fn get_client_totals(&self) -> Counters {
        self.find_counters(&CLIENT_TOTALS_ID).unwrap_or_default()
    }

    pub(crate) fn find_counters(&self, partner: &PeerId) -> Option<Counters> {
        let index = self
            .pairs
            .binary_search_by(|pair| pair.partner.cmp(partner));
        Some(self.pairs[index.ok()?].counters)
    }
}

impl Payload for TransferReport {
    const KIND: RecordKind = RecordKind::TransferReport;
    const NAME: &'static str = "transfer report";

    fn get_signer(&self) -> PeerId {
        self.reporter
    }

    fn check_structure(&self) -> Result<(), RecordError> {
        let reason = if self.iter_partner_pairs().count() > MAX_PAIR_COUNT {
            "a transfer report lists more than 2048 pairs"
        } else if self.count_ids(|id| parse_subtotal_id(id).is_some()) > MAX_SUBTOTAL_COUNT {
            "a transfer report lists more than 2560 subtotals"
        } else if self.count_ids(is_log_id) > MAX_LOG_ID_COUNT {
            "a transfer report lists more than 16 log ids"
        } else if !self
            .pairs
            .is_sorted_by(|left, right| left.partner < right.partner)
        {
            "the partners of a transfer report are not in strictly ascending order"
        } else if self.find_counters(&self.reporter).is_some() {
            "a transfer report lists its reporter as a partner"
        } else {
            return Ok(());
        };
        Err(RecordError::Inconsistent(reason))
    }
}
