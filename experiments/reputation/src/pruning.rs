//! Pruning a view of 3 million pairs: the production code, and other rules at equal pair counts.

use std::hint::black_box;
use std::time::Instant;

use bifrost_reputation::{
    Counters, DEFAULT_MEMORY_BUDGET_BYTES, Pair, Reputation, Transfer, TransferLog, TransferReport,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::LogNormal;

use crate::ALLOCATOR;
use crate::accuracy::compute_quantile;
use crate::graph::{Graph, Model, PEER_COUNT, make_peer_id};

const VIEW_PAIR_COUNT: usize = 3_000_000;

/// In the attack, this many fakes each upload 1 MB to the viewer and report 2,048 pairs of 1 TB.
const FAKE_COUNT: usize = 150;

/// An uploader's report, and the bytes that the viewer received from it.
type Source = (TransferReport, u64);

fn count_pairs(report: &TransferReport) -> usize {
    report
        .pairs
        .iter()
        .map(|pair| {
            usize::from(pair.counters.uploaded_bytes > 0)
                + usize::from(pair.counters.downloaded_bytes > 0)
        })
        .sum()
}

/// Draws uploaders in proportion to their activity until their reports have enough pairs.
fn draw_sources(graph: &Graph, rng: &mut ChaCha8Rng) -> Vec<Source> {
    let mut uploaders = std::collections::BTreeSet::new();
    let (mut sources, mut pair_count) = (Vec::new(), 0);
    let sizes = LogNormal::new(100e6_f64.ln(), 1.2).expect("sigma is finite");
    while pair_count < VIEW_PAIR_COUNT {
        let edges = &graph.received[rng.random_range(0..PEER_COUNT)];
        let uploader = edges[rng.random_range(0..edges.len())].0;
        if uploaders.insert(uploader) {
            let report = graph.build_report(uploader);
            pair_count += count_pairs(&report);
            sources.push((report, rng.sample(sizes) as u64));
        }
    }
    sources
}

fn make_fake_source(index: usize) -> Source {
    let counters = Counters {
        uploaded_bytes: 1 << 40,
        downloaded_bytes: 1 << 40,
        spent_bytes: 0,
    };
    let first_id = 1_000_000 + index * 4096;
    let pairs = (1..=2048)
        .map(|offset| Pair {
            partner: make_peer_id(first_id + offset),
            counters,
        })
        .collect();
    (
        TransferReport {
            reporter: make_peer_id(first_id),
            run_id: 0,
            totals: counters,
            pairs,
        },
        1_000_000,
    )
}

fn time_microseconds<T>(function: impl FnOnce() -> T) -> f64 {
    let started_at = Instant::now();
    black_box(function());
    started_at.elapsed().as_secs_f64() * 1e6
}

/// Returns the view, and the time that each report took to insert.
fn build_view(sources: &[Source], memory_budget_bytes: usize) -> (Reputation, Vec<f64>) {
    let log = TransferLog::new(make_peer_id(usize::MAX), 0, [], Counters::default());
    let mut view = Reputation::new(log, memory_budget_bytes);
    let insert_source = |(report, downloaded_bytes): &Source| {
        let transfer = Transfer {
            partner: report.reporter,
            uploaded_bytes: 0,
            downloaded_bytes: *downloaded_bytes,
        };
        view.record_transfers(&[transfer])
            .expect("the transfer is valid");
        time_microseconds(|| view.insert_report(report))
    };
    let durations = sources.iter().map(insert_source).collect();
    (view, durations)
}

/// Returns the second-hand credit of all honest peers. Debit is pruned by the same order.
fn sum_second_hand_flow(view: &Reputation) -> f64 {
    let get_flow =
        |peer| (view.get_credit_bytes(&peer) - view.get_first_hand_bytes(&peer) / 2) as f64;
    (0..PEER_COUNT).map(make_peer_id).map(get_flow).sum()
}

fn print_production_rows(sources: &[Source], attacked_sources: &[Source]) {
    let full_flow = sum_second_hand_flow(&build_view(sources, usize::MAX).0);
    println!(
        "| Budget | Heap | Pairs | Flow kept | Under attack | Credit p99 | Verdict p50 / p99 | Insertion p50 / p99 / max |\n|---|---|---|---|---|---|---|---|"
    );
    for budget_bytes in [
        64_000_000, 16_000_000, 12_000_000, 10_000_000, 8_000_000, 4_000_000,
    ] {
        let heap_before = ALLOCATOR.allocated();
        let (view, insertions) = build_view(sources, budget_bytes);
        let heap_bytes =
            ALLOCATOR.allocated() - heap_before - insertions.capacity() * size_of::<f64>();
        let peers = || (0..PEER_COUNT).step_by(37).map(make_peer_id);
        let credits: Vec<_> = peers()
            .map(|peer| time_microseconds(|| view.get_credit_bytes(&peer)))
            .collect();
        let verdicts: Vec<_> = peers()
            .map(|peer| time_microseconds(|| view.assess_peer(&peer)))
            .collect();
        let get_quantile =
            |values: &[f64], quantile| compute_quantile(values.iter().copied(), quantile);
        println!(
            "| {} MB | {:.2} MB | {} | {:.2}% | {:.2}% | {:.1} µs | {:.0} / {:.0} µs | {:.0} / {:.0} / {:.0} µs |",
            budget_bytes / 1_000_000,
            heap_bytes as f64 / 1e6,
            view.get_pair_count(),
            100.0 * sum_second_hand_flow(&view) / full_flow,
            100.0 * sum_second_hand_flow(&build_view(attacked_sources, budget_bytes).0) / full_flow,
            get_quantile(&credits, 0.99),
            get_quantile(&verdicts, 0.5),
            get_quantile(&verdicts, 0.99),
            get_quantile(&insertions, 0.5),
            get_quantile(&insertions, 0.99),
            get_quantile(&insertions, 1.0),
        );
    }
}

/// One second-hand pair, with all that any rule ranks it by.
struct Candidate {
    flow: f64,
    bytes: f64,
    first_hand_bytes: f64,
    arrival_index: f64,
    random: f64,
    is_honest: bool,
}

fn list_candidates(
    sources: &[Source],
    honest_count: usize,
    rng: &mut ChaCha8Rng,
) -> Vec<Candidate> {
    let directions: [fn(&Counters) -> u64; 2] = [
        |counters| counters.uploaded_bytes,
        |counters| counters.downloaded_bytes,
    ];
    let mut candidates = Vec::new();
    for (index, (report, first_hand_bytes)) in sources.iter().enumerate() {
        for get_bytes in directions {
            let amounts = || {
                report
                    .pairs
                    .iter()
                    .map(|pair| get_bytes(&pair.counters))
                    .filter(|bytes| *bytes > 0)
            };
            let total = amounts().sum::<u64>().max(get_bytes(&report.totals));
            let scale = (*first_hand_bytes as f64 / 2.0 / total as f64).min(1.0);
            candidates.extend(amounts().map(|bytes| Candidate {
                flow: bytes as f64 * scale,
                bytes: bytes as f64,
                first_hand_bytes: *first_hand_bytes as f64,
                arrival_index: index as f64,
                random: rng.random(),
                is_honest: index < honest_count,
            }));
        }
    }
    candidates
}

fn print_rule_rows(sources: &[Source], attacked_sources: &[Source], rng: &mut ChaCha8Rng) {
    type Rule = (&'static str, fn(&Candidate) -> f64);
    let rules: [Rule; 5] = [
        ("least flow", |candidate| candidate.flow),
        ("fewest bytes", |candidate| candidate.bytes),
        ("whole reports of the smallest uploaders", |candidate| {
            candidate.first_hand_bytes
        }),
        ("whole reports, oldest first", |candidate| {
            candidate.arrival_index
        }),
        ("random", |candidate| candidate.random),
    ];
    println!(
        "\n| Drop | Flow in 1.5 million pairs | In 600,000 | In 1.5 million, attacked | In 600,000, attacked |\n|---|---|---|---|---|"
    );
    let mut views =
        [sources, attacked_sources].map(|view| list_candidates(view, sources.len(), rng));
    let sum_flow = |candidates: &[Candidate]| {
        candidates
            .iter()
            .filter(|candidate| candidate.is_honest)
            .map(|candidate| candidate.flow)
            .sum::<f64>()
    };
    for (name, get_rank) in rules {
        print!("| {name} |");
        for candidates in &mut views {
            candidates.sort_by(|left, right| {
                get_rank(right)
                    .total_cmp(&get_rank(left))
                    .then(left.random.total_cmp(&right.random))
            });
            for kept_count in [1_500_000, 600_000] {
                print!(
                    " {:.1}% |",
                    100.0 * sum_flow(&candidates[..kept_count]).abs() / sum_flow(candidates)
                );
            }
        }
        println!();
    }
}

pub fn print_pruning(model: Model, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut attacked_sources = draw_sources(&Graph::generate(model, seed), &mut rng);
    let honest_count = attacked_sources.len();
    attacked_sources.extend((0..FAKE_COUNT).map(make_fake_source));
    let sources = &attacked_sources[..honest_count];
    println!("\n{}: a viewer with {honest_count} uploaders\n", model.name);
    print_production_rows(sources, &attacked_sources);
    print_rule_rows(sources, &attacked_sources, &mut rng);
}

/// Times verdicts in the view pruned to the default budget: in a loop, and as single requests that
/// find none of the view in the processor's caches.
pub fn print_latency(model: Model, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let sources = draw_sources(&Graph::generate(model, seed), &mut rng);
    let (view, _) = build_view(&sources, DEFAULT_MEMORY_BUDGET_BYTES);
    let mut eviction_buffer = vec![0_u8; 512 << 20];
    for (label, stride, evicted_bytes) in [("warm", 7, 0), ("cold", 97, eviction_buffer.len())] {
        let time_verdict = |peer| {
            let cache_lines = eviction_buffer[..evicted_bytes].iter_mut().step_by(64);
            cache_lines.for_each(|byte| *byte = black_box(*byte).wrapping_add(1));
            time_microseconds(|| view.assess_peer(&make_peer_id(peer)))
        };
        let durations: Vec<_> = (0..PEER_COUNT).step_by(stride).map(time_verdict).collect();
        let [p50, p99] = [0.5, 0.99].map(|rank| compute_quantile(durations.iter().copied(), rank));
        println!(
            "{} uploaders, {label}: verdict p50 {p50:.0} µs, p99 {p99:.0} µs",
            sources.len()
        );
    }
}
