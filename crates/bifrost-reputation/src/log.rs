//! The first-hand transfer log.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bifrost_record::PeerId;
use serde::{Deserialize, Deserializer, Serialize};

use crate::runs::{Run, RunList, is_log_id, make_log_id, parse_log_id};
use crate::{
    CLIENT_TOTALS_ID, Counters, MAX_PAIRS_PER_DIRECTION, Pair, ReportVersion, TransferReport,
};

/// The limit of each total counter (1 EiB). It keeps every sum of flows within a `u64`.
pub const MAX_TOTAL_BYTES: u64 = 1 << 60;

/// Limit on the runs that a log remembers. Older ones merge with a report by maxima.
const MAX_RUN_COUNT: usize = 64;

/// Limit on the increments of earlier runs (0.9 MB), beyond one for each partner.
const MAX_RUN_PAIR_COUNT: usize = 16_384;

/// An increment of the bytes traded with one partner, as this peer saw them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    /// `null` stands for [`CLIENT_TOTALS_ID`].
    #[serde(deserialize_with = "deserialize_partner")]
    pub partner: PeerId,
    /// Bytes that this peer sent to `partner`.
    #[serde(default)]
    pub uploaded_bytes: u64,
    /// Bytes that this peer received from `partner`.
    #[serde(default)]
    pub downloaded_bytes: u64,
}

fn deserialize_partner<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PeerId, D::Error> {
    Ok(Option::deserialize(deserializer)?.unwrap_or(CLIENT_TOTALS_ID))
}

/// Why a batch of transfers was refused. The log is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error("the partner of transfer {index} is this peer itself")]
    PartnerIsSelf { index: usize },
    #[error("transfer {index} would raise this peer's total above {MAX_TOTAL_BYTES} bytes")]
    TotalTooLarge { index: usize },
    #[error("the partner of transfer {index} is a reserved id, not a peer's key")]
    PartnerIsReserved { index: usize },
}

/// The cumulative bytes that this peer traded with each partner. Nothing is ever pruned from it.
#[derive(Clone, Debug)]
pub struct TransferLog {
    owner: PeerId,
    run_id: u32,
    /// See [`Run::sequence`].
    sequence: u32,
    /// Whether this run has signed a report.
    pub(crate) is_run_published: bool,
    /// Whether no earlier run on this disk has signed one.
    is_disk_unpublished: bool,
    entries: BTreeMap<PeerId, Counters>,
    /// Exceeds the sum of `entries` after recovering a report that did not list every partner.
    totals: Counters,
    client_totals: Counters,
    runs: RunList,
    /// What this run has added to `entries` and `client_totals`.
    current_run: BTreeMap<PeerId, Counters>,
    /// The same for the latest earlier runs on this disk, by run id.
    earlier_runs: BTreeMap<u32, Vec<Pair>>,
}

impl Transfer {
    fn to_counters(self) -> Counters {
        Counters {
            uploaded_bytes: self.uploaded_bytes,
            downloaded_bytes: self.downloaded_bytes,
            spent_bytes: 0,
        }
    }
}

impl TransferLog {
    /// Builds the log of `owner` from its stored `pairs` and `totals`.
    pub fn new(
        owner: PeerId,
        run_id: u32,
        pairs: impl IntoIterator<Item = Pair>,
        totals: Counters,
    ) -> Self {
        let mut log = Self {
            owner,
            run_id,
            sequence: 1,
            is_run_published: false,
            is_disk_unpublished: false,
            entries: BTreeMap::new(),
            totals: Counters::default(),
            client_totals: Counters::default(),
            runs: RunList::default(),
            current_run: BTreeMap::new(),
            earlier_runs: BTreeMap::new(),
        };
        let (log_ids, pairs): (Vec<_>, Vec<_>) =
            pairs.into_iter().partition(|pair| is_log_id(&pair.partner));
        // Releases before 0.5.0 stored their log ids as partners.
        for (run_id, _) in log_ids
            .iter()
            .filter_map(|pair| parse_log_id(&pair.partner))
        {
            log.runs.merge_run(run_id, Run::default());
        }
        log.raise_counters(
            pairs.iter().map(|pair| (pair.partner, pair.counters)),
            totals,
        );
        log
    }

    /// Adds the stored `runs` and their `increments`, by log id and partner, to a new log. Returns
    /// the log ids whose increments are no longer needed.
    pub fn load_runs(
        &mut self,
        runs: &RunList,
        increments: &BTreeMap<PeerId, Vec<Pair>>,
        unix_seconds: u32,
    ) -> Vec<PeerId> {
        self.merge_runs(runs);
        self.merge_increments(increments);
        self.runs.retain_latest(MAX_RUN_COUNT);
        self.sequence = self.runs.get_next_sequence().max(unix_seconds);
        let is_obsolete = |log_id: &PeerId| {
            parse_log_id(log_id).is_none_or(|(run_id, _)| !self.earlier_runs.contains_key(&run_id))
        };
        increments.keys().copied().filter(is_obsolete).collect()
    }

    /// Adds the stored `increments` of earlier runs, and raises each counter to the sum over all
    /// runs. Returns the partners whose counters rose.
    pub(crate) fn merge_increments(
        &mut self,
        increments: &BTreeMap<PeerId, Vec<Pair>>,
    ) -> Vec<PeerId> {
        // A run whose sequence number was raised is stored under several log ids, in ascending order.
        let mut counters_by_run = BTreeMap::<u32, BTreeMap<_, _>>::new();
        for (run_id, pairs) in std::mem::take(&mut self.earlier_runs) {
            counters_by_run.insert(
                run_id,
                pairs
                    .iter()
                    .map(|pair| (pair.partner, pair.counters))
                    .collect(),
            );
        }
        for (log_id, pairs) in increments {
            if let Some((run_id, sequence)) = parse_log_id(log_id)
                && run_id != self.run_id
            {
                let counters = counters_by_run.entry(run_id).or_default();
                counters.extend(pairs.iter().map(|pair| (pair.partner, pair.counters)));
                let byte_count =
                    ReportVersion::from(counters.values().copied().sum::<Counters>()).0;
                self.runs.merge_run(
                    run_id,
                    Run {
                        sequence,
                        byte_count,
                    },
                );
            }
        }
        let (mut pair_count, mut sums) = (0, self.current_run.clone());
        for (&partner, &counters) in counters_by_run.values().flatten() {
            let sum = sums.entry(partner).or_default();
            *sum = sum.saturating_add(counters);
        }
        for (run_id, _) in self.runs.iter_runs().take(MAX_RUN_COUNT) {
            let counters = counters_by_run.remove(&run_id).unwrap_or_default();
            pair_count += counters.len();
            if pair_count <= MAX_RUN_PAIR_COUNT + self.entries.len() {
                let pairs =
                    (counters.into_iter()).map(|(partner, counters)| Pair { partner, counters });
                self.earlier_runs.insert(run_id, pairs.collect());
            }
        }
        self.raise_counters(sums, Counters::default())
    }

    /// Records that no earlier run on this disk has signed a report.
    pub fn set_disk_unpublished(&mut self) {
        self.is_disk_unpublished = true;
    }

    /// Returns the runs to store for [`Self::load_runs`].
    pub fn get_runs(&self) -> &RunList {
        &self.runs
    }

    /// Returns the id under which the increments of the current run are stored.
    pub fn get_log_id(&self) -> PeerId {
        make_log_id(self.run_id, self.sequence)
    }

    /// Returns what the current run has added for `partner`.
    pub fn get_run_increment(&self, partner: &PeerId) -> Option<Counters> {
        self.current_run.get(partner).copied()
    }

    /// Returns the version of [`Self::build_report`].
    pub fn get_version(&self) -> ReportVersion {
        self.totals.saturating_add(self.client_totals).into()
    }

    /// Returns the peer whose log this is.
    pub fn get_owner(&self) -> PeerId {
        self.owner
    }

    /// Returns the counters for `partner`, which are zero for a stranger.
    pub fn get_counters(&self, partner: &PeerId) -> Counters {
        if *partner == CLIENT_TOTALS_ID {
            return self.client_totals;
        }
        self.entries.get(partner).copied().unwrap_or_default()
    }

    /// Returns the totals over all partners.
    pub fn get_totals(&self) -> Counters {
        self.totals
    }

    /// Returns all pairs in ascending order of partner.
    pub fn iter_pairs(&self) -> impl ExactSizeIterator<Item = Pair> {
        self.entries
            .iter()
            .map(|(&partner, &counters)| Pair { partner, counters })
    }

    /// Returns the unsigned report of the current state.
    pub fn build_report(&self) -> TransferReport {
        let mut candidates: Vec<Pair> = self.iter_pairs().collect();
        let mut pairs = Vec::new();
        let directions: [fn(&Counters) -> u64; 2] = [
            |counters| counters.downloaded_bytes,
            |counters| counters.uploaded_bytes,
        ];
        for get_bytes in directions {
            if candidates.len() > MAX_PAIRS_PER_DIRECTION {
                candidates.select_nth_unstable_by_key(MAX_PAIRS_PER_DIRECTION, |pair| {
                    (Reverse(get_bytes(&pair.counters)), pair.partner)
                });
            }
            let largest = candidates.iter().take(MAX_PAIRS_PER_DIRECTION);
            pairs.extend(largest.filter(|pair| get_bytes(&pair.counters) > 0));
        }
        pairs.sort_unstable_by_key(|pair: &Pair| pair.partner);
        pairs.dedup();
        let counters = self.client_totals;
        pairs.extend((counters != Counters::default()).then_some(Pair {
            partner: CLIENT_TOTALS_ID,
            counters,
        }));
        let mut report = TransferReport {
            reporter: self.owner,
            run_id: self.run_id,
            totals: self.get_totals(),
            pairs,
        };
        report.insert_runs(&self.runs);
        report
    }

    /// Adds all of `transfers`, or none.
    pub(crate) fn record(&mut self, transfers: &[Transfer]) -> Result<(), TransferError> {
        let mut sums = [self.get_totals(), self.client_totals];
        for (index, transfer) in transfers.iter().enumerate() {
            if transfer.partner == self.owner {
                return Err(TransferError::PartnerIsSelf { index });
            }
            if is_log_id(&transfer.partner) {
                return Err(TransferError::PartnerIsReserved { index });
            }
            let totals = &mut sums[usize::from(transfer.partner == CLIENT_TOTALS_ID)];
            *totals = totals.saturating_add(transfer.to_counters());
            if totals.uploaded_bytes.max(totals.downloaded_bytes) > MAX_TOTAL_BYTES {
                return Err(TransferError::TotalTooLarge { index });
            }
        }
        for transfer in transfers {
            self.add_increment(transfer.partner, transfer.to_counters());
        }
        Ok(())
    }

    pub(crate) fn spend_bytes(&mut self, partner: &PeerId, price_bytes: u64) -> bool {
        let is_affordable = self.get_counters(partner).get_unspent_bytes() >= price_bytes;
        if is_affordable {
            self.add_increment(
                *partner,
                Counters {
                    spent_bytes: price_bytes,
                    ..Counters::default()
                },
            );
        }
        is_affordable
    }

    /// Raises each counter to that of `report` plus the increments of the runs that it lacks.
    /// Returns the partners whose counters rose.
    pub(crate) fn recover(&mut self, report: &TransferReport) -> Vec<PeerId> {
        if report.reporter != self.owner {
            return Vec::new();
        }
        let reported_runs = report.list_runs();
        if !self.is_run_published && reported_runs.get_run(self.run_id).is_none() {
            // This run is later than those of the report, even if the clock says otherwise.
            self.sequence = self.sequence.max(reported_runs.get_next_sequence());
            self.count_run_bytes(0);
            let local_ids = Vec::from_iter(
                (self.earlier_runs.iter())
                    .filter_map(|(run_id, pairs)| (!pairs.is_empty()).then_some(*run_id)),
            );
            if self.is_disk_unpublished
                && local_ids
                    .iter()
                    .all(|run_id| reported_runs.get_run(*run_id).is_none())
            {
                // So are the earlier runs of this disk.
                for run_id in local_ids {
                    self.runs.merge_run(
                        run_id,
                        Run {
                            sequence: reported_runs.get_next_sequence(),
                            byte_count: 0,
                        },
                    );
                }
            }
        }
        let mut sums: BTreeMap<_, _> = (report.pairs.iter())
            .filter(|pair| !is_log_id(&pair.partner))
            .map(|pair| (pair.partner, pair.counters))
            .collect();
        let mut totals = report.totals;
        for (run_id, run) in self.runs.iter_runs() {
            if reported_runs.lacks_run(run_id, run.sequence) {
                for pair in self.iter_run_increments(run_id) {
                    let sum = sums.entry(pair.partner).or_default();
                    *sum = sum.saturating_add(pair.counters);
                    if pair.partner != CLIENT_TOTALS_ID {
                        totals = totals.saturating_add(pair.counters);
                    }
                }
            }
        }
        self.merge_runs(&reported_runs);
        self.raise_counters(sums, totals)
    }

    /// Returns an upper estimate of the heap size, which allows for half-full tree nodes.
    pub(crate) fn estimate_memory_bytes(&self) -> usize {
        let earlier_count: usize = self.earlier_runs.values().map(Vec::len).sum();
        (2 * (self.entries.len() + self.current_run.len()) + earlier_count) * size_of::<Pair>()
    }

    fn iter_run_increments(&self, run_id: u32) -> impl Iterator<Item = Pair> {
        let current_run = (run_id == self.run_id).then_some(&self.current_run);
        (current_run.into_iter().flatten())
            .map(|(&partner, &counters)| Pair { partner, counters })
            .chain(
                self.earlier_runs
                    .get(&run_id)
                    .into_iter()
                    .flatten()
                    .copied(),
            )
    }

    fn merge_runs(&mut self, runs: &RunList) {
        for (run_id, run) in runs.iter_runs() {
            self.runs.merge_run(run_id, run);
        }
    }

    /// Adds `added_bytes` to the current run, which is listed from its first increment on.
    fn count_run_bytes(&mut self, added_bytes: u64) {
        let known_run = self.runs.get_run(self.run_id).unwrap_or_default();
        let run = Run {
            sequence: self.sequence,
            byte_count: known_run.byte_count.saturating_add(added_bytes),
        };
        if run.byte_count > 0 {
            self.runs.merge_run(self.run_id, run);
        }
    }

    fn add_increment(&mut self, partner: PeerId, increment: Counters) {
        if increment == Counters::default() {
            return;
        }
        let add_to = |counters: &mut Counters| *counters = counters.saturating_add(increment);
        add_to(self.get_or_insert_entry(partner));
        add_to(self.current_run.entry(partner).or_default());
        if partner != CLIENT_TOTALS_ID {
            add_to(&mut self.totals);
        }
        self.count_run_bytes(ReportVersion::from(increment).0);
    }

    fn get_or_insert_entry(&mut self, partner: PeerId) -> &mut Counters {
        match partner {
            CLIENT_TOTALS_ID => &mut self.client_totals,
            _ => self.entries.entry(partner).or_default(),
        }
    }

    /// Returns the partners whose counters rose.
    fn raise_counters(
        &mut self,
        pairs: impl IntoIterator<Item = (PeerId, Counters)>,
        totals: Counters,
    ) -> Vec<PeerId> {
        let mut changed_partners = Vec::new();
        for (partner, minimum) in pairs {
            let counters = self.get_or_insert_entry(partner);
            let merged = counters.merge_maxima(minimum);
            if std::mem::replace(counters, merged) != merged {
                changed_partners.push(partner);
            }
        }
        let listed_totals = self.entries.values().copied().sum();
        self.totals = self.totals.merge_maxima(totals).merge_maxima(listed_totals);
        changed_partners
    }
}
