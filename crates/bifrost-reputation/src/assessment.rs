//! Scores and verdicts, with the paths that explain them.

use std::cmp::Reverse;

use bifrost_record::PeerId;
use serde::{Deserialize, Serialize};

/// An assessment lists at most this many paths in each direction: the ones with the most flow.
pub const MAX_PATH_COUNT: usize = 16;

/// What people see. Nothing in the protocol depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Fair,
    Unfair,
    /// Too little evidence, or evidence that is inconclusive.
    Unknown,
}

/// One contribution to a peer's credit or debit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowPath {
    /// The partner whose report this rests on, or `None` for the viewer's own log.
    pub via: Option<PeerId>,
    /// What `via`, or else the viewer, says it received from the peer (credit) or sent to it (debit).
    pub reported_bytes: u64,
    /// What the viewer received from `via`, which limits the flow. Zero without `via`.
    pub first_hand_bytes: u64,
    /// The amount added to the credit or debit.
    pub flow_bytes: u64,
}

/// The viewer's opinion of one peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assessment {
    /// The evidence of the peer's uploads.
    pub credit_bytes: u64,
    /// The evidence of the peer's downloads.
    pub debit_bytes: u64,
    /// The classic two-hop maxflow to the viewer, for comparison only: a ring can multiply it.
    pub maxflow_bytes: u64,
    /// See [`VerdictRule::compute_score`].
    pub score: f64,
    pub verdict: Verdict,
    /// The number of paths behind `credit_bytes`, listed or not.
    pub credit_path_count: usize,
    /// The number of paths behind `debit_bytes`, listed or not.
    pub debit_path_count: usize,
    /// In descending order of flow.
    pub credit_paths: Vec<FlowPath>,
    /// In descending order of flow.
    pub debit_paths: Vec<FlowPath>,
}

/// The answers of the viewer's neighbors on one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NeighborPoll {
    pub asked_count: usize,
    pub answer_count: usize,
    /// The neighbors in whose own view the peer has credit.
    pub witness_count: usize,
}

/// The thresholds that turn credit and debit into a verdict. `journal/reputation-flow.md` has
/// their calibration.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct VerdictRule {
    /// Evidence well below this many bytes leaves the score near zero. Must be positive.
    pub prior_bytes: u64,
    /// The least credit of a fair peer, and the least corroborated debit of an unfair one.
    pub min_evidence_bytes: u64,
    /// A fair peer scores at least this. An even trader scores 0, so it is slightly negative.
    pub min_fair_score: f64,
    /// An unfair peer scores at most this, even without its largest second-hand debit.
    pub max_unfair_score: f64,
}

impl Default for VerdictRule {
    fn default() -> Self {
        Self {
            prior_bytes: 1000,
            min_evidence_bytes: 1_000_000,
            min_fair_score: -0.2,
            max_unfair_score: -0.6,
        }
    }
}

impl VerdictRule {
    /// Returns `(credit − debit) / (credit + debit + prior)`, strictly between −1 and 1.
    pub fn compute_score(&self, credit_bytes: u64, debit_bytes: u64) -> f64 {
        let (credit, debit) = (credit_bytes as f64, debit_bytes as f64);
        let score = (credit - debit) / (credit + debit + self.prior_bytes as f64);
        // Beside exabytes, the prior is lost to rounding.
        score.clamp((-1.0_f64).next_up(), 1.0_f64.next_down())
    }

    /// Returns the verdict. `largest_accusation_bytes` is the largest part of `debit_bytes` that
    /// rests on one partner's report. It is left out of an `unfair`, since it can be slander.
    pub fn decide_verdict(
        &self,
        credit_bytes: u64,
        debit_bytes: u64,
        largest_accusation_bytes: u64,
    ) -> Verdict {
        let corroborated_debit_bytes = debit_bytes.saturating_sub(largest_accusation_bytes);
        if corroborated_debit_bytes >= self.min_evidence_bytes
            && self.compute_score(credit_bytes, corroborated_debit_bytes) <= self.max_unfair_score
        {
            Verdict::Unfair
        } else if credit_bytes >= self.min_evidence_bytes
            && self.compute_score(credit_bytes, debit_bytes) >= self.min_fair_score
        {
            Verdict::Fair
        } else {
            Verdict::Unknown
        }
    }
}

impl FlowPath {
    /// Returns the path for `bytes` in the viewer's own log, if any.
    pub(crate) fn from_own_log(bytes: u64) -> Option<Self> {
        (bytes > 0).then_some(Self {
            via: None,
            reported_bytes: bytes,
            first_hand_bytes: 0,
            flow_bytes: bytes / 2,
        })
    }

    /// Returns the capacity of the path's narrowest edge.
    fn get_bottleneck_bytes(&self) -> u64 {
        match self.via {
            Some(_) => self.reported_bytes.min(self.first_hand_bytes),
            None => self.reported_bytes,
        }
    }
}

impl Assessment {
    /// Moves a negative score towards 0 for each witness of the peer's uploads, and for each of its
    /// own credit paths. In a large community most negative scores rest on one small debit path.
    ///
    /// Witnesses lie outside the ring bound, so they change no credit, no verdict, and no score
    /// that is positive or backs an `unfair`. False ones give at most the score of a new key.
    pub fn apply_poll(&mut self, poll: NeighborPoll) {
        if self.score < 0.0 && self.verdict != Verdict::Unfair {
            let debit_weight = self.debit_path_count as f64;
            let upload_weight = poll.witness_count as f64 + self.credit_path_count as f64;
            self.score *= debit_weight / (debit_weight + upload_weight);
        }
    }

    pub(crate) fn from_paths(credit_paths: Vec<FlowPath>, debit_paths: Vec<FlowPath>) -> Self {
        let rule = VerdictRule::default();
        let credit_bytes = sum_bytes(&credit_paths, |path| path.flow_bytes);
        let debit_bytes = sum_bytes(&debit_paths, |path| path.flow_bytes);
        let accusations = debit_paths.iter().filter(|path| path.via.is_some());
        let largest_accusation_bytes = accusations.map(|path| path.flow_bytes).max().unwrap_or(0);
        Self {
            credit_bytes,
            debit_bytes,
            // Paths of at most two hops share no edge, so their bottlenecks add up.
            maxflow_bytes: sum_bytes(&credit_paths, FlowPath::get_bottleneck_bytes),
            score: rule.compute_score(credit_bytes, debit_bytes),
            verdict: rule.decide_verdict(credit_bytes, debit_bytes, largest_accusation_bytes),
            credit_path_count: credit_paths.len(),
            debit_path_count: debit_paths.len(),
            credit_paths: keep_largest_paths(credit_paths),
            debit_paths: keep_largest_paths(debit_paths),
        }
    }
}

fn sum_bytes(paths: &[FlowPath], get_bytes: fn(&FlowPath) -> u64) -> u64 {
    paths.iter().map(get_bytes).fold(0, u64::saturating_add)
}

fn keep_largest_paths(mut paths: Vec<FlowPath>) -> Vec<FlowPath> {
    let get_rank = |path: &FlowPath| (Reverse(path.flow_bytes), path.via);
    if paths.len() > MAX_PATH_COUNT {
        paths.select_nth_unstable_by_key(MAX_PATH_COUNT, get_rank);
        paths.truncate(MAX_PATH_COUNT);
    }
    paths.sort_unstable_by_key(get_rank);
    paths
}
