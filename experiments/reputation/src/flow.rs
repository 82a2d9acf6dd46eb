//! The flow formulas. `Shared` calls the production code; the others are the options that lost.

use std::collections::BTreeSet;

use bifrost_reputation::{DEFAULT_MEMORY_BUDGET_BYTES, MAX_PAIRS_PER_DIRECTION};

use crate::graph::{Edges, Graph, make_peer_id, sum_bytes};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Method {
    /// BarterCast: two-hop maxflow to the viewer minus that from the viewer, for each peer alone.
    Classic,
    /// One two-hop flow shared by all sources.
    Shared,
    /// The same, with this many pairs in each direction of a report.
    SharedWithPairLimit(usize),
    /// The same, but second-hand peers in turn keep half of their flow and pass on half.
    ThreeHop,
    /// The same as `Shared`, but partners that only downloaded from the viewer pass on flow too.
    AllPartners,
    /// Counts the two-hop paths and ignores their bytes. It shows how much the same reports can tell
    /// when the ring promise is dropped.
    PathCount,
    /// Ranks each combination of path counts by its true share of fair peers in that same view. No
    /// formula over the path counts of two hops can do better.
    PathCountOracle,
    /// `Shared`, with a negative score moved towards 0 by each path of the given kind. A ring can
    /// reach no more than the score of a new key.
    Offset(OffsetPaths),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OffsetPaths {
    /// The peer's own paths of credit, which need no further report.
    TwoHop,
    /// Also those through partners that only downloaded from the viewer.
    AllPartners,
    /// Also each uploader of the viewer in whose own view the peer has credit.
    ThreeHop,
}

#[derive(Clone, Copy, Default)]
pub struct Evidence {
    pub credit: f64,
    pub debit: f64,
    /// Only `Offset` sets it.
    pub offset_path_count: f64,
    /// Only `Offset` sets it.
    pub debit_path_count: f64,
}

impl Evidence {
    pub fn is_present(&self) -> bool {
        self.credit + self.debit >= 1.0
    }
}

impl Method {
    pub fn compute_score(self, evidence: &Evidence) -> f64 {
        match self {
            Self::Classic => evidence.credit - evidence.debit,
            Self::Offset(_) => {
                let score = Self::Shared.compute_score(evidence);
                let weight = evidence.debit_path_count
                    / (evidence.debit_path_count + 1.0 + 4.0 * evidence.offset_path_count);
                if score < 0.0 { score * weight } else { score }
            }
            Self::PathCount | Self::PathCountOracle => {
                (evidence.credit + 0.5) / (evidence.debit + 5.0)
            }
            _ => (evidence.credit - evidence.debit) / (evidence.credit + evidence.debit + 1000.0),
        }
    }

    /// Returns the viewer's evidence on every peer.
    pub fn compute_evidence(self, graph: &Graph, viewer: usize) -> Vec<Evidence> {
        let mut evidence = match self {
            Self::Classic => compute_classic(graph, viewer),
            Self::Shared => compute_production(graph, viewer),
            Self::PathCount | Self::PathCountOracle => count_paths(graph, viewer),
            Self::Offset(paths) => compute_offset(graph, viewer, paths),
            _ => compute_variant(graph, viewer, self),
        };
        evidence[viewer] = Evidence::default();
        evidence
    }
}

fn list_reported_edges(edges: &Edges, limit: usize) -> impl Iterator<Item = (usize, f64)> {
    edges
        .iter()
        .take(limit)
        .map(|&(partner, bytes)| (partner, bytes as f64))
}

fn compute_classic(graph: &Graph, viewer: usize) -> Vec<Evidence> {
    let [credits, debits] = [&graph.received, &graph.sent].map(|edges| {
        let mut flows = vec![0.0; edges.len()];
        for (partner, first_hand_bytes) in list_reported_edges(&edges[viewer], usize::MAX) {
            flows[partner] += first_hand_bytes;
            for (peer, bytes) in list_reported_edges(&edges[partner], MAX_PAIRS_PER_DIRECTION) {
                flows[peer] += bytes.min(first_hand_bytes);
            }
        }
        flows
    });
    credits
        .into_iter()
        .zip(debits)
        .map(|(credit, debit)| Evidence {
            credit,
            debit,
            ..Evidence::default()
        })
        .collect()
}

fn count_paths(graph: &Graph, viewer: usize) -> Vec<Evidence> {
    let mut evidence = vec![Evidence::default(); graph.received.len()];
    for reporter in graph.received[viewer]
        .iter()
        .map(|&(uploader, _)| uploader)
        .chain([viewer])
    {
        list_reported_edges(&graph.received[reporter], MAX_PAIRS_PER_DIRECTION)
            .for_each(|(peer, _)| evidence[peer].credit += 1.0);
        list_reported_edges(&graph.sent[reporter], MAX_PAIRS_PER_DIRECTION)
            .for_each(|(peer, _)| evidence[peer].debit += 1.0);
    }
    evidence
}

fn compute_offset(graph: &Graph, viewer: usize, paths: OffsetPaths) -> Vec<Evidence> {
    let mut evidence = compute_production(graph, viewer);
    for (entry, counts) in evidence.iter_mut().zip(count_paths(graph, viewer)) {
        (entry.offset_path_count, entry.debit_path_count) = (counts.credit, counts.debit);
    }
    let list_uploaders = |peer: usize| {
        list_reported_edges(&graph.received[peer], MAX_PAIRS_PER_DIRECTION).map(|(peer, _)| peer)
    };
    let mut add_path = |peer: usize| evidence[peer].offset_path_count += 1.0;
    match paths {
        OffsetPaths::TwoHop => {}
        OffsetPaths::AllPartners => (graph.sent[viewer].iter())
            .flat_map(|&(downloader, _)| list_uploaders(downloader))
            .for_each(add_path),
        OffsetPaths::ThreeHop => {
            for uploader in list_uploaders(viewer) {
                let credited: BTreeSet<_> =
                    list_uploaders(uploader).flat_map(list_uploaders).collect();
                credited.into_iter().for_each(&mut add_path);
            }
        }
    }
    evidence
}

fn compute_production(graph: &Graph, viewer: usize) -> Vec<Evidence> {
    let mut view = graph.build_first_hand_view(viewer, DEFAULT_MEMORY_BUDGET_BYTES);
    for &(uploader, _) in &graph.received[viewer] {
        view.insert_report(&graph.build_report(uploader));
    }
    let assess_peer = |peer| {
        let assessment = view.assess_peer(&make_peer_id(peer));
        Evidence {
            credit: assessment.credit_bytes as f64,
            debit: assessment.debit_bytes as f64,
            ..Evidence::default()
        }
    };
    (0..graph.received.len()).map(assess_peer).collect()
}

fn compute_variant(graph: &Graph, viewer: usize, method: Method) -> Vec<Evidence> {
    let pair_limit = match method {
        Method::SharedWithPairLimit(limit) => limit,
        _ => MAX_PAIRS_PER_DIRECTION,
    };
    // Spreads each peer's capacity over the pairs of its report.
    let spread_flow = |capacities: &[f64], edges: &[Edges]| {
        let mut flows = vec![0.0; edges.len()];
        for (reporter, capacity) in capacities
            .iter()
            .enumerate()
            .filter(|(_, capacity)| **capacity > 0.0)
        {
            let scale = (capacity / sum_bytes(&edges[reporter]) as f64).min(1.0);
            list_reported_edges(&edges[reporter], pair_limit)
                .for_each(|(peer, bytes)| flows[peer] += bytes * scale);
        }
        flows[viewer] = 0.0;
        flows
    };
    let mut evidence = vec![Evidence::default(); graph.received.len()];
    let mut capacities = vec![0.0; evidence.len()];
    for (partner, bytes) in list_reported_edges(&graph.received[viewer], usize::MAX) {
        evidence[partner].credit = bytes / 2.0;
        capacities[partner] = bytes / 2.0;
    }
    for (partner, bytes) in list_reported_edges(&graph.sent[viewer], usize::MAX) {
        evidence[partner].debit = bytes / 2.0;
        capacities[partner] += if method == Method::AllPartners {
            bytes / 2.0
        } else {
            0.0
        };
    }
    let hop_weights: &[f64] = if method == Method::ThreeHop {
        &[0.5, 1.0]
    } else {
        &[1.0]
    };
    for weight in hop_weights {
        let (credits, debits) = (
            spread_flow(&capacities, &graph.received),
            spread_flow(&capacities, &graph.sent),
        );
        for (peer, entry) in evidence.iter_mut().enumerate() {
            entry.credit += weight * credits[peer];
            entry.debit += weight * debits[peer];
            capacities[peer] = (1.0 - weight) * credits[peer];
        }
    }
    evidence
}
