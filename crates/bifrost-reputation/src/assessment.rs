//! Credit and debit, with the paths that explain them.

use std::cmp::Reverse;

use bifrost_record::PeerId;
use serde::{Deserialize, Serialize};

/// An assessment lists at most this many paths in each direction: the ones with the most flow.
pub const MAX_PATH_COUNT: usize = 16;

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

/// The flows between the viewer and one peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assessment {
    /// The evidence of the peer's uploads.
    pub credit_bytes: u64,
    /// What others say of the peer's downloads. It can be slander, so nothing depends on it.
    pub debit_bytes: u64,
    /// The classic two-hop maxflow to the viewer, for comparison only: a ring can multiply it.
    pub maxflow_bytes: u64,
    /// The number of paths behind `credit_bytes`, listed or not.
    pub credit_path_count: usize,
    /// The number of paths behind `debit_bytes`, listed or not.
    pub debit_path_count: usize,
    /// In descending order of flow.
    pub credit_paths: Vec<FlowPath>,
    /// In descending order of flow.
    pub debit_paths: Vec<FlowPath>,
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
    pub(crate) fn from_paths(credit_paths: Vec<FlowPath>, debit_paths: Vec<FlowPath>) -> Self {
        let credit_bytes = sum_bytes(&credit_paths, |path| path.flow_bytes);
        let debit_bytes = sum_bytes(&debit_paths, |path| path.flow_bytes);
        Self {
            credit_bytes,
            debit_bytes,
            // Paths of at most two hops share no edge, so their bottlenecks add up.
            maxflow_bytes: sum_bytes(&credit_paths, FlowPath::get_bottleneck_bytes),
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
