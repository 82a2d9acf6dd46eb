//! The first-hand transfer log.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bifrost_record::PeerId;
use serde::{Deserialize, Deserializer, Serialize};

use crate::report::{MAX_LOG_ID_COUNT, is_log_id};
use crate::{
    CLIENT_TOTALS_ID, Counters, MAX_PAIRS_PER_DIRECTION, Pair, ReportVersion, TransferReport,
};

/// The limit of each total counter (1 EiB). It keeps every sum of flows within a `u64`.
pub const MAX_TOTAL_BYTES: u64 = 1 << 60;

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
    /// Whether a report of another run has raised this log.
    has_recovered: bool,
    entries: BTreeMap<PeerId, Entry>,
    /// Exceeds the sum of `entries` after recovering a report that did not list every partner.
    totals: Entry,
    client_totals: Entry,
    /// The logs whose bytes this one includes. See [`crate::make_log_id`].
    log_ids: BTreeSet<PeerId>,
    /// The log that [`Entry::unpublished`] belongs to.
    unpublished_id: Option<PeerId>,
}

/// Counters, split at the start of this process so that recovery counts no byte twice.
#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    earlier_runs: Counters,
    /// Stored bytes that no report includes, unless the store is a restored backup.
    unpublished: Counters,
    current_run: Counters,
}

impl Entry {
    fn get_counters(&self) -> Counters {
        (self.earlier_runs.saturating_add(self.unpublished)).saturating_add(self.current_run)
    }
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
            has_recovered: false,
            entries: BTreeMap::new(),
            totals: Entry::default(),
            client_totals: Entry::default(),
            log_ids: BTreeSet::new(),
            unpublished_id: None,
        };
        log.merge_earlier_run(pairs, totals);
        log
    }

    /// Builds the log `log_id` from `pairs` that were stored before its first report. They stay on
    /// top of a recovered report, unless that lists `log_id`.
    pub fn from_unpublished(owner: PeerId, run_id: u32, log_id: PeerId, pairs: Vec<Pair>) -> Self {
        let mut log = Self::new(owner, run_id, pairs, Counters::default());
        for entry in log.iter_entries_mut() {
            entry.unpublished = std::mem::take(&mut entry.earlier_runs);
        }
        log.insert_log_id(log_id);
        log.unpublished_id = Some(log_id);
        log
    }

    /// Returns the version of [`Self::build_report`].
    pub fn get_version(&self) -> ReportVersion {
        (self
            .get_totals()
            .saturating_add(self.client_totals.get_counters()))
        .into()
    }

    /// Returns the peer whose log this is.
    pub fn get_owner(&self) -> PeerId {
        self.owner
    }

    /// Returns the counters for `partner`, which are zero for a stranger.
    pub fn get_counters(&self, partner: &PeerId) -> Counters {
        if *partner == CLIENT_TOTALS_ID {
            return self.client_totals.get_counters();
        }
        self.entries
            .get(partner)
            .map(Entry::get_counters)
            .unwrap_or_default()
    }

    /// Returns the totals over all partners.
    pub fn get_totals(&self) -> Counters {
        self.totals.get_counters()
    }

    /// Returns all pairs in ascending order of partner.
    pub fn iter_pairs(&self) -> impl ExactSizeIterator<Item = Pair> {
        self.entries.iter().map(|(&partner, entry)| Pair {
            partner,
            counters: entry.get_counters(),
        })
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
        pairs.extend(self.log_ids.iter().map(|&partner| Pair {
            partner,
            counters: Counters::default(),
        }));
        pairs.sort_unstable_by_key(|pair: &Pair| pair.partner);
        pairs.dedup();
        let counters = self.client_totals.get_counters();
        pairs.extend((counters != Counters::default()).then_some(Pair {
            partner: CLIENT_TOTALS_ID,
            counters,
        }));
        TransferReport {
            reporter: self.owner,
            run_id: self.run_id,
            totals: self.get_totals(),
            pairs,
        }
    }

    /// Adds all of `transfers`, or none.
    pub(crate) fn record(&mut self, transfers: &[Transfer]) -> Result<(), TransferError> {
        let mut sums = [self.get_totals(), self.client_totals.get_counters()];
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

    /// Returns the new log ids, and then the partners whose counters rose. Stored in this order,
    /// no bytes survive a crash without their log id.
    pub(crate) fn recover(&mut self, report: &TransferReport) -> Vec<PeerId> {
        if report.reporter != self.owner || report.run_id == self.run_id {
            return Vec::new();
        }
        if self.has_recovered {
            // The other run may be a second machine with the same key, whose report includes this
            // run's increments. Adding them on top each time would grow both logs without end.
            for entry in self.iter_entries_mut() {
                *entry = Entry {
                    earlier_runs: entry.get_counters(),
                    ..Entry::default()
                };
            }
        } else if (self.unpublished_id).is_some_and(|id| report.may_include_log(&id)) {
            for entry in self.iter_entries_mut() {
                let published = std::mem::take(&mut entry.unpublished);
                entry.earlier_runs = entry.earlier_runs.saturating_add(published);
            }
        }
        let old_version = self.get_version();
        let mut changed_partners =
            self.merge_earlier_run(report.pairs.iter().copied(), report.totals);
        changed_partners.sort_by_key(|partner| !is_log_id(partner));
        self.has_recovered |= self.get_version() != old_version;
        changed_partners
    }

    /// Returns an upper estimate of the heap size, which allows for half-full tree nodes.
    pub(crate) fn estimate_memory_bytes(&self) -> usize {
        self.entries.len() * 2 * size_of::<(PeerId, Entry)>()
    }

    fn add_increment(&mut self, partner: PeerId, increment: Counters) {
        if increment == Counters::default() {
            return;
        }
        let entry = self.get_or_insert_entry(partner);
        entry.current_run = entry.current_run.saturating_add(increment);
        if partner != CLIENT_TOTALS_ID {
            self.totals.current_run = self.totals.current_run.saturating_add(increment);
        }
    }

    /// Returns whether `log_id` was added.
    fn insert_log_id(&mut self, log_id: PeerId) -> bool {
        self.log_ids.len() < MAX_LOG_ID_COUNT && self.log_ids.insert(log_id)
    }

    fn iter_entries_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        (self.entries.values_mut()).chain([&mut self.totals, &mut self.client_totals])
    }

    fn get_or_insert_entry(&mut self, partner: PeerId) -> &mut Entry {
        match partner {
            CLIENT_TOTALS_ID => &mut self.client_totals,
            _ => self.entries.entry(partner).or_default(),
        }
    }

    fn merge_earlier_run(
        &mut self,
        pairs: impl IntoIterator<Item = Pair>,
        totals: Counters,
    ) -> Vec<PeerId> {
        let mut changed_partners = Vec::new();
        for pair in pairs {
            if is_log_id(&pair.partner) {
                changed_partners.extend(self.insert_log_id(pair.partner).then_some(pair.partner));
                continue;
            }
            let counters = &mut self.get_or_insert_entry(pair.partner).earlier_runs;
            let merged = counters.merge_maxima(pair.counters);
            if std::mem::replace(counters, merged) != merged {
                changed_partners.push(pair.partner);
            }
        }
        let listed_totals = self.entries.values().map(|entry| entry.earlier_runs).sum();
        self.totals.earlier_runs = self
            .totals
            .earlier_runs
            .merge_maxima(totals)
            .merge_maxima(listed_totals);
        changed_partners
    }
}
