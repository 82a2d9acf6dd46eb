//! The second-hand pairs: what each uploader of the viewer reports, within a memory budget.

use std::collections::{BTreeMap, BTreeSet};

use bifrost_record::PeerId;

use crate::peer_table::{BYTES_PER_PEER, PeerTable, push_with_small_reserve};
use crate::report::MAX_PAIR_COUNT;
use crate::row::{INDEX_LIMIT, Row, SEARCH_LANE_COUNT};
use crate::row_filter::RowFilter;
use crate::{Counters, FlowPath, ReportVersion, TransferReport};

/// An upper estimate of one reporter's tree entries, which allows for half-full nodes.
const TREE_BYTES_PER_REPORTER: usize = 2 * (size_of::<(PeerId, u32)>() + 2 * size_of::<RowRank>());

/// The peer table may take half of the budget: about 110,000 peers by default.
const PEER_TABLE_SHARE_DIVISOR: usize = 2;

/// The direction of a reporter's pairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Direction {
    /// What the reporter received: the source of credit.
    Received,
    /// What the reporter sent: the source of debit.
    Sent,
}

impl Direction {
    const ALL: [Self; 2] = [Self::Received, Self::Sent];

    fn select_bytes(self, counters: &Counters) -> u64 {
        match self {
            Self::Received => counters.downloaded_bytes,
            Self::Sent => counters.uploaded_bytes,
        }
    }
}

#[derive(Clone, Debug, Default)]
struct Reporter {
    id: PeerId,
    version: ReportVersion,
    /// `c(reporter→viewer)`, or zero if the report is excluded.
    first_hand_bytes: u64,
    /// Indexed by [`Direction`].
    rows: [Row; 2],
}

/// The order of pruning: exact rows first, because rounding frees two thirds of a row for about
/// 0.14% of its flow, and then the row whose smallest pair carries the least flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct RowRank {
    is_rounded: bool,
    smallest_flow_bytes: u64,
    reporter_index: u32,
    direction: Direction,
}

/// Every change costs time in proportion to one report, and a credit lookup is one hash probe.
#[derive(Clone, Debug, Default)]
pub(crate) struct Graph {
    /// An uploader never stops being one, so entries are only appended.
    reporters: Vec<Reporter>,
    reporter_indexes: BTreeMap<PeerId, u32>,
    peers: PeerTable,
    /// Indexed by [`Direction`]; a row's index is that of its reporter.
    filters: [RowFilter; 2],
    /// One entry for each row that has pairs.
    pruning_order: BTreeSet<RowRank>,
    pair_count: usize,
    row_memory_bytes: usize,
}

impl Graph {
    pub fn get_pair_count(&self) -> usize {
        self.pair_count
    }

    /// Returns the heap size that counts against `budget_bytes`. The peer table cannot shrink, and
    /// it briefly holds the ids of one report beyond its share. That spare capacity, at most
    /// 150 kB, is left out: dropping pairs would not free it.
    pub fn get_memory_bytes(&self, budget_bytes: usize) -> usize {
        self.row_memory_bytes
            + self
                .peers
                .get_memory_bytes()
                .min(budget_bytes / PEER_TABLE_SHARE_DIVISOR)
            + self
                .filters
                .iter()
                .map(RowFilter::get_memory_bytes)
                .sum::<usize>()
            + self.reporters.capacity() * size_of::<Reporter>()
            + self.reporters.len() * TREE_BYTES_PER_REPORTER
    }

    pub fn get_version(&self, reporter: &PeerId) -> Option<ReportVersion> {
        self.reporter_indexes
            .get(reporter)
            .map(|&index| self.reporters[index as usize].version)
    }

    pub fn get_credit_bytes(&self, peer: &PeerId) -> u64 {
        self.peers.get_credit_bytes(peer)
    }

    pub fn iter_credits(&self) -> impl Iterator<Item = (PeerId, u64)> {
        self.peers.iter_credits()
    }

    /// Returns the paths between the viewer and `peer` through each reporter that lists it.
    pub fn find_paths(&self, peer: &PeerId, direction: Direction) -> Vec<FlowPath> {
        let Some(peer_index) = self.peers.find_index(peer) else {
            return Vec::new();
        };
        let mut paths = Vec::new();
        let filter = &self.filters[direction as usize];
        let candidates = filter.list_candidates(peer_index, self.reporters.len());
        for indexes in candidates.chunks(SEARCH_LANE_COUNT) {
            let reporters = indexes.iter().map(|&index| &self.reporters[index]);
            let rows = reporters
                .clone()
                .map(|reporter| &reporter.rows[direction as usize]);
            for (reporter, amount) in reporters.zip(Row::find_amounts(rows, peer_index)) {
                let row = &reporter.rows[direction as usize];
                let amount = amount.filter(|_| reporter.first_hand_bytes > 0);
                paths.extend(amount.map(|amount| FlowPath {
                    via: Some(reporter.id),
                    reported_bytes: amount,
                    first_hand_bytes: reporter.first_hand_bytes,
                    flow_bytes: row.compute_flow(amount, reporter.first_hand_bytes / 2),
                }));
            }
        }
        paths
    }

    /// Returns the peers that `reporter` says it received from, with the bytes.
    pub fn iter_uploaders(&self, reporter: &PeerId) -> impl Iterator<Item = (PeerId, u64)> {
        let index = self.reporter_indexes.get(reporter);
        let row =
            index.map(|&index| &self.reporters[index as usize].rows[Direction::Received as usize]);
        (row.into_iter().flat_map(Row::iter_pairs))
            .filter_map(|(peer_index, amount)| Some((self.peers.get_peer(peer_index)?, amount)))
    }

    /// Replaces all pairs of `report.reporter`. Pairs with `viewer` count in the reporter's totals,
    /// but are not stored, because the viewer's own log is the only source for those.
    pub fn replace_report(
        &mut self,
        viewer: &PeerId,
        report: &TransferReport,
        first_hand_bytes: u64,
    ) {
        let rows = Direction::ALL.map(|direction| {
            let mut listed_bytes = 0;
            let mut pairs = Vec::new();
            for pair in report.iter_partner_pairs().take(MAX_PAIR_COUNT) {
                let amount = direction.select_bytes(&pair.counters);
                listed_bytes += u128::from(amount);
                if amount > 0 && pair.partner != *viewer {
                    pairs.push((self.peers.acquire(pair.partner), amount));
                }
            }
            Row::new(
                listed_bytes.max(direction.select_bytes(&report.totals).into()),
                pairs,
            )
        });
        let index = *self
            .reporter_indexes
            .entry(report.reporter)
            .or_insert_with(|| push_with_small_reserve(&mut self.reporters, Reporter::default()));
        self.update_reporter(index, &Direction::ALL, |entry, peers| {
            for peer_index in entry.rows.iter().flat_map(Row::iter_peer_indexes) {
                peers.release(peer_index);
            }
            *entry = Reporter {
                id: report.reporter,
                version: report.get_version(),
                first_hand_bytes,
                rows,
            };
        });
    }

    /// Rescales the flows through `reporter` after it uploaded more to the viewer.
    pub fn set_first_hand_bytes(&mut self, reporter: &PeerId, first_hand_bytes: u64) {
        if let Some(&index) = self.reporter_indexes.get(reporter)
            && self.reporters[index as usize].first_hand_bytes != first_hand_bytes
        {
            self.update_reporter(index, &Direction::ALL, |entry, _| {
                entry.first_hand_bytes = first_hand_bytes;
            });
        }
    }

    /// Rounds rows, then drops the pairs that carry the least flow, until the graph fits in
    /// `budget_bytes` or has no pairs.
    pub fn prune(&mut self, budget_bytes: usize) {
        let max_peer_count = (budget_bytes / PEER_TABLE_SHARE_DIVISOR / BYTES_PER_PEER)
            .min(INDEX_LIMIT - MAX_PAIR_COUNT);
        while self.get_memory_bytes(budget_bytes) > budget_bytes
            || self.peers.get_peer_count() > max_peer_count
        {
            let Some(&rank) = self.pruning_order.first() else {
                return;
            };
            self.update_reporter(rank.reporter_index, &[rank.direction], |entry, peers| {
                entry.rows[rank.direction as usize].shrink(|peer_index| peers.release(peer_index));
            });
        }
    }

    /// Applies `update`, which may change only the rows of `directions`, and keeps the credits,
    /// the counts and the pruning order in step.
    fn update_reporter(
        &mut self,
        reporter_index: u32,
        directions: &[Direction],
        update: impl FnOnce(&mut Reporter, &mut PeerTable),
    ) {
        let mut entry = std::mem::take(&mut self.reporters[reporter_index as usize]);
        for &direction in directions {
            self.detach_row(reporter_index, direction, &entry);
        }
        update(&mut entry, &mut self.peers);
        for &direction in directions {
            self.attach_row(reporter_index, direction, &entry);
        }
        self.reporters[reporter_index as usize] = entry;
    }

    fn attach_row(&mut self, reporter_index: u32, direction: Direction, entry: &Reporter) {
        let row = &entry.rows[direction as usize];
        self.filters[direction as usize].set_row(
            reporter_index as usize,
            row.iter_peer_indexes(),
            true,
        );
        self.pair_count += row.get_pair_count();
        self.row_memory_bytes += row.get_memory_bytes();
        self.pruning_order
            .extend(entry.rank_row(reporter_index, direction));
        for (peer_index, flow_bytes) in entry.iter_credit_flows(direction) {
            self.peers.replace_flow(peer_index, 0, flow_bytes);
        }
    }

    fn detach_row(&mut self, reporter_index: u32, direction: Direction, entry: &Reporter) {
        let row = &entry.rows[direction as usize];
        self.filters[direction as usize].set_row(
            reporter_index as usize,
            row.iter_peer_indexes(),
            false,
        );
        self.pair_count -= row.get_pair_count();
        self.row_memory_bytes -= row.get_memory_bytes();
        if let Some(rank) = entry.rank_row(reporter_index, direction) {
            self.pruning_order.remove(&rank);
        }
        for (peer_index, flow_bytes) in entry.iter_credit_flows(direction) {
            self.peers.replace_flow(peer_index, flow_bytes, 0);
        }
    }
}

impl Reporter {
    fn rank_row(&self, reporter_index: u32, direction: Direction) -> Option<RowRank> {
        let row = &self.rows[direction as usize];
        (row.get_pair_count() > 0).then(|| RowRank {
            is_rounded: row.is_rounded(),
            smallest_flow_bytes: row
                .compute_flow(row.get_smallest_amount(), self.first_hand_bytes / 2),
            reporter_index,
            direction,
        })
    }

    /// Returns the `(peer index, flow)` pairs that the row adds to credits. Debit is only
    /// displayed, so it is summed on demand.
    fn iter_credit_flows(&self, direction: Direction) -> impl Iterator<Item = (u32, u64)> {
        let row = &self.rows[direction as usize];
        let pairs = row
            .iter_pairs()
            .take_while(move |_| direction == Direction::Received);
        pairs.map(|(index, amount)| (index, row.compute_flow(amount, self.first_hand_bytes / 2)))
    }
}
