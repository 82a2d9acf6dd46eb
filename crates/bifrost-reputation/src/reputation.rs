//! One peer's view: its own log, and the reports of its uploaders.

use std::cmp::Reverse;

use bifrost_record::PeerId;

use crate::graph::{Direction, Graph};
use crate::{
    Assessment, FlowPath, ReportVersion, Transfer, TransferError, TransferLog, TransferReport,
    VerdictRule,
};

/// The default limit on the heap size of a [`Reputation`]. It holds close to 3 million pairs among
/// 40,000 peers.
pub const DEFAULT_MEMORY_BUDGET_BYTES: usize = 16_000_000;

/// The viewer's subjective reputation of all other peers. It allocates nothing while empty.
#[derive(Clone, Debug)]
pub struct Reputation {
    log: TransferLog,
    graph: Graph,
    memory_budget_bytes: usize,
}

impl Reputation {
    /// Creates the view of `log`'s owner. Past `memory_budget_bytes`, second-hand pairs are pruned.
    pub fn new(log: TransferLog, memory_budget_bytes: usize) -> Self {
        Self {
            log,
            graph: Graph::default(),
            memory_budget_bytes,
        }
    }

    /// Returns the first-hand log.
    pub fn get_log(&self) -> &TransferLog {
        &self.log
    }

    /// Returns the credit of `peer`, with one tree lookup and one hash lookup.
    pub fn get_credit_bytes(&self, peer: &PeerId) -> u64 {
        (self.get_first_hand_bytes(peer) / 2).saturating_add(self.graph.get_credit_bytes(peer))
    }

    /// Returns whether `peer` has enough credit for this view to count in a [`crate::NeighborPoll`].
    pub fn is_witness_for(&self, peer: &PeerId) -> bool {
        self.get_credit_bytes(peer) >= VerdictRule::default().prior_bytes
    }

    /// Returns the bytes that the viewer itself received from `peer`.
    pub fn get_first_hand_bytes(&self, peer: &PeerId) -> u64 {
        self.log.get_counters(peer).downloaded_bytes
    }

    /// Returns the credit, debit and verdict of `peer`, with one binary search for each row that
    /// passes a Bloom filter.
    pub fn assess_peer(&self, peer: &PeerId) -> Assessment {
        let counters = self.log.get_counters(peer);
        let mut credit_paths = self.graph.find_paths(peer, Direction::Received);
        credit_paths.extend(FlowPath::from_own_log(counters.downloaded_bytes));
        let mut debit_paths = self.graph.find_paths(peer, Direction::Sent);
        debit_paths.extend(FlowPath::from_own_log(counters.uploaded_bytes));
        Assessment::from_paths(credit_paths, debit_paths)
    }

    /// Returns the `limit` peers with the most credit among those that `is_included` accepts,
    /// highest first. Peers without credit are left out.
    pub fn rank_by_credit(
        &self,
        limit: usize,
        mut is_included: impl FnMut(&PeerId) -> bool,
    ) -> Vec<(PeerId, u64)> {
        let uploaders = self
            .log
            .iter_pairs()
            .filter(|pair| pair.counters.downloaded_bytes > 0);
        let others = self
            .graph
            .iter_credits()
            .filter(|(peer, _)| self.get_first_hand_bytes(peer) == 0);
        let mut credits: Vec<_> = uploaders
            .map(|pair| (pair.partner, self.get_credit_bytes(&pair.partner)))
            .chain(others)
            .filter(|(peer, credit_bytes)| *credit_bytes > 0 && is_included(peer))
            .collect();
        let get_rank = |&(peer, credit_bytes): &(PeerId, u64)| (Reverse(credit_bytes), peer);
        if credits.len() > limit {
            credits.select_nth_unstable_by_key(limit, get_rank);
            credits.truncate(limit);
        }
        credits.sort_unstable_by_key(get_rank);
        credits
    }

    /// Returns the number of first-hand partners plus the number of second-hand pairs, which are
    /// counted once for each direction in which bytes moved.
    pub fn get_pair_count(&self) -> usize {
        self.log.iter_pairs().len() + self.graph.get_pair_count()
    }

    /// Returns an estimate of the heap size, which is at most 150 kB too low.
    pub fn get_memory_bytes(&self) -> usize {
        self.log.estimate_memory_bytes()
            + self.graph.get_memory_bytes(self.get_graph_budget_bytes())
    }

    /// Returns the version of the report of `reporter` that is in the graph.
    pub fn get_report_version(&self, reporter: &PeerId) -> Option<ReportVersion> {
        self.graph.get_version(reporter)
    }

    /// Adds all of `transfers` to the log, or none.
    pub fn record_transfers(&mut self, transfers: &[Transfer]) -> Result<(), TransferError> {
        self.log.record(transfers)?;
        self.rescale_flows(transfers.iter().map(|transfer| &transfer.partner));
        Ok(())
    }

    /// Marks `price_bytes` of what the viewer received from `partner` as spent. Returns `false`,
    /// and changes nothing, if fewer bytes are unspent. Spending does not lower the credit.
    pub fn spend_bytes(&mut self, partner: &PeerId, price_bytes: u64) -> bool {
        self.log.spend_bytes(partner, price_bytes)
    }

    /// Raises the log to what the viewer's own verified `report` from an earlier run states, after
    /// its disk was lost or restored. Increments of the current run stay on top of the first such
    /// report. Later ones only raise each counter to their own value, and a report of the current
    /// run is ignored, so no byte counts twice. Returns the partners that changed.
    pub fn recover_log(&mut self, report: &TransferReport) -> Vec<PeerId> {
        let changed_partners = self.log.recover(report);
        self.rescale_flows(changed_partners.iter());
        changed_partners
    }

    /// Replaces the pairs of the verified `report`'s reporter. Returns `false`, and changes nothing,
    /// if the reporter never uploaded to the viewer or the report is not newer than the one held.
    pub fn insert_report(&mut self, report: &TransferReport) -> bool {
        let first_hand_bytes = self.get_first_hand_bytes(&report.reporter);
        if first_hand_bytes == 0
            || self.get_report_version(&report.reporter) >= Some(report.get_version())
        {
            return false;
        }
        self.graph
            .replace_report(&self.log.get_owner(), report, first_hand_bytes);
        self.graph.prune(self.get_graph_budget_bytes());
        true
    }

    fn rescale_flows<'a>(&mut self, partners: impl Iterator<Item = &'a PeerId>) {
        for partner in partners {
            self.graph
                .set_first_hand_bytes(partner, self.get_first_hand_bytes(partner));
        }
        self.graph.prune(self.get_graph_budget_bytes());
    }

    fn get_graph_budget_bytes(&self) -> usize {
        self.memory_budget_bytes
            .saturating_sub(self.log.estimate_memory_bytes())
    }
}
