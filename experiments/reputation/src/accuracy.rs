//! Coverage and accuracy of each formula.

use std::collections::BTreeMap;

use crate::flow::{Evidence, Method};
use crate::graph::{Graph, Model, PEER_COUNT, sum_bytes};

/// Peers are exchangeable, so every 661st is a random sample.
const VIEWER_STRIDE: usize = 661;

/// Real upload ratios. Peers in between count only in the AUC over all peers.
const MAX_FREE_RIDER_RATIO: f64 = 0.2;
const MIN_FAIR_RATIO: f64 = 0.8;

/// The line that splits all peers in two.
const SPLIT_RATIO: f64 = 0.4;

fn list_viewers() -> impl Iterator<Item = usize> {
    (0..PEER_COUNT).step_by(VIEWER_STRIDE)
}

pub fn compute_upload_ratios(graph: &Graph) -> Vec<f64> {
    (graph.sent.iter().zip(&graph.received))
        .map(|(sent, received)| sum_bytes(sent) as f64 / sum_bytes(received).max(1) as f64)
        .collect()
}

/// Returns whether a peer with this ratio is clearly fair, or `None` if it is neither.
pub fn classify_ratio(ratio: f64) -> Option<bool> {
    (!(MAX_FREE_RIDER_RATIO..MIN_FAIR_RATIO).contains(&ratio)).then_some(ratio >= MIN_FAIR_RATIO)
}

/// Returns the probability that a positive sample outscores a negative one; a tie counts half.
fn compute_auc(samples: impl Iterator<Item = (f64, bool)>) -> f64 {
    let mut samples: Vec<_> = samples.collect();
    samples.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
    let (mut positive_count, mut negative_count, mut win_count) = (0.0, 0.0, 0.0);
    for ties in samples.chunk_by(|left, right| left.0 == right.0) {
        let positives = ties.iter().filter(|sample| sample.1).count() as f64;
        let negatives = ties.len() as f64 - positives;
        win_count += positives * (negative_count + negatives / 2.0);
        positive_count += positives;
        negative_count += negatives;
    }
    win_count / (positive_count * negative_count)
}

/// Returns the quantile of the values that are not NaN.
pub fn compute_quantile(values: impl IntoIterator<Item = f64>, quantile: f64) -> f64 {
    let mut values: Vec<_> = values.into_iter().filter(|value| !value.is_nan()).collect();
    values.sort_unstable_by(f64::total_cmp);
    values[((values.len() - 1) as f64 * quantile).round() as usize]
}

/// Returns, for each peer, the share of fair peers among those with the same path counts.
fn compute_oracle_scores(evidence: &[Evidence], ratios: &[f64]) -> Vec<f64> {
    let get_counts = |entry: &Evidence| (entry.credit as u64, entry.debit as u64);
    let mut classes: BTreeMap<_, [f64; 2]> = BTreeMap::new();
    for (entry, &ratio) in evidence.iter().zip(ratios) {
        let sizes = classes.entry(get_counts(entry)).or_default();
        if let Some(is_fair) = classify_ratio(ratio) {
            sizes[usize::from(is_fair)] += 1.0;
        }
    }
    let get_fair_share = |entry| {
        let [free_rider_count, fair_count] = classes[&get_counts(entry)];
        fair_count / (free_rider_count + fair_count).max(1.0)
    };
    evidence.iter().map(get_fair_share).collect()
}

pub fn print_comparison(model: Model, methods: &[Method], seed: u64) {
    let graph = Graph::generate(model, seed);
    let ratios = compute_upload_ratios(&graph);
    let uploads: Vec<f64> = graph
        .sent
        .iter()
        .map(|edges| sum_bytes(edges) as f64)
        .collect();
    let top_upload = compute_quantile(uploads.iter().copied(), 0.9);
    let top_peers: Vec<_> = (0..PEER_COUNT)
        .filter(|&peer| uploads[peer] >= top_upload)
        .collect();
    println!(
        "\n{}: {} pairs; medians over {} viewers\n",
        model.name,
        graph.count_pairs(),
        list_viewers().count()
    );
    println!(
        "| Method | Evidence, all | Evidence, top tenth (p10) | AUC with evidence | AUC, no evidence as 0 | AUC, split at 0.4 |\n|---|---|---|---|---|---|"
    );
    for &method in methods {
        let measure_viewer = |viewer| {
            let evidence = method.compute_evidence(&graph, viewer);
            let scores = match method {
                Method::PathCountOracle => compute_oracle_scores(&evidence, &ratios),
                _ => (evidence.iter().map(|entry| method.compute_score(entry))).collect(),
            };
            let get_score = |peer: usize| scores[peer];
            let label_peer = |peer: usize| Some((get_score(peer), classify_ratio(ratios[peer])?));
            let known_peers = || (0..PEER_COUNT).filter(|&peer| evidence[peer].is_present());
            [
                100.0 * known_peers().count() as f64 / PEER_COUNT as f64,
                100.0
                    * top_peers
                        .iter()
                        .filter(|&&peer| evidence[peer].is_present())
                        .count() as f64
                    / top_peers.len() as f64,
                compute_auc(known_peers().filter_map(label_peer)),
                compute_auc((0..PEER_COUNT).filter_map(label_peer)),
                compute_auc(
                    known_peers().map(|peer| (get_score(peer), ratios[peer] >= SPLIT_RATIO)),
                ),
            ]
        };
        let rows: Vec<_> = list_viewers().map(measure_viewer).collect();
        let get_column = |column: usize, quantile| {
            compute_quantile(rows.iter().map(|row| row[column]), quantile)
        };
        let [all, top, auc, auc_all, auc_split] =
            [0, 1, 2, 3, 4].map(|column| get_column(column, 0.5));
        println!(
            "| {method:?} | {all:.0}% | {top:.0}% ({:.0}%) | {auc:.3} | {auc_all:.3} | {auc_split:.3} |",
            get_column(1, 0.1)
        );
    }
}
