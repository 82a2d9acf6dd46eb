//! Properties over random histories with lying reporters, stale reports and pruning.

use std::collections::BTreeMap;

use bifrost_reputation::{Counters, FAIR_BACKING_BYTES, Reputation, TransferReport, Verdict};
use petgraph::algo::ford_fulkerson;
use petgraph::graph::{DiGraph, NodeIndex};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::{
    GIGABYTE, VIEWER, count_fair_peers, judge_peer, make_peer_id, make_report, make_view,
    record_transfer, sum_credits,
};

const PEER_COUNT: usize = 24;

/// Peers from this index on lie.
const FIRST_RING_INDEX: usize = 14;

#[derive(Clone, Debug)]
enum Step {
    /// Bytes really move.
    Upload {
        sender: usize,
        receiver: usize,
        bytes: u64,
    },
    /// A peer signs a report of its real transfers.
    SignTruth { reporter: usize, is_delivered: bool },
    /// A ring member signs arbitrary pairs, with arbitrary totals, and the viewer receives them.
    SignLie {
        reporter: usize,
        pairs: BTreeMap<usize, (u64, u64)>,
        totals: Option<(u64, u64)>,
    },
    /// Any earlier report reaches the viewer, late or again.
    Replay(Index),
}

/// Generates byte counts of every magnitude below `2^max_bits`.
fn generate_bytes(max_bits: u32) -> impl Strategy<Value = u64> {
    (any::<u64>(), 64 - max_bits..64).prop_map(|(bits, shift)| bits >> shift)
}

fn generate_steps() -> impl Strategy<Value = Vec<Step>> {
    generate_steps_below(40)
}

/// Each real upload is below `2^max_upload_bits` bytes.
fn generate_steps_below(max_upload_bits: u32) -> impl Strategy<Value = Vec<Step>> {
    let receiver = prop_oneof![Just(VIEWER), 0..PEER_COUNT, 0..PEER_COUNT];
    let lie = || {
        prop_oneof![
            (generate_bytes(64), generate_bytes(64)),
            (generate_bytes(40), generate_bytes(40))
        ]
    };
    let pairs = proptest::collection::btree_map(0..PEER_COUNT, lie(), 0..PEER_COUNT);
    let step = prop_oneof![
        8 => (1..PEER_COUNT, receiver, generate_bytes(max_upload_bits))
            .prop_map(|(sender, receiver, bytes)| Step::Upload { sender, receiver, bytes }),
        1 => (1..PEER_COUNT, generate_bytes(max_upload_bits))
            .prop_map(|(receiver, bytes)| Step::Upload { sender: VIEWER, receiver, bytes }),
        3 => (1..PEER_COUNT, any::<bool>())
            .prop_map(|(reporter, is_delivered)| Step::SignTruth { reporter, is_delivered }),
        1 => (FIRST_RING_INDEX..PEER_COUNT, pairs, proptest::option::of(lie()))
            .prop_map(|(reporter, pairs, totals)| Step::SignLie { reporter, pairs, totals }),
        2 => any::<Index>().prop_map(Step::Replay),
    ];
    vec(step, 1..300)
}

/// The real transfers, and the viewer's view of them with and without pruning.
struct Network {
    /// Indexed by sender, then receiver.
    real_bytes: [[u64; PEER_COUNT]; PEER_COUNT],
    signed_reports: Vec<(usize, TransferReport)>,
    accepted_reports: BTreeMap<usize, TransferReport>,
    full_view: Reputation,
    pruned_view: Reputation,
}

impl Network {
    fn new(memory_budget_bytes: usize) -> Self {
        Self {
            real_bytes: [[0; PEER_COUNT]; PEER_COUNT],
            signed_reports: Vec::new(),
            accepted_reports: BTreeMap::new(),
            full_view: make_view(1, usize::MAX),
            pruned_view: make_view(1, memory_budget_bytes),
        }
    }

    fn apply_step(&mut self, step: Step) {
        match step {
            Step::Upload {
                sender, receiver, ..
            } if sender == receiver => {}
            Step::Upload {
                sender,
                receiver,
                bytes,
            } => {
                self.real_bytes[sender][receiver] += bytes;
                for view in [&mut self.full_view, &mut self.pruned_view] {
                    if receiver == VIEWER {
                        record_transfer(view, sender, 0, bytes);
                    } else if sender == VIEWER {
                        record_transfer(view, receiver, bytes, 0);
                    }
                }
            }
            Step::SignTruth {
                reporter,
                is_delivered,
            } => {
                let partners = (0..PEER_COUNT).filter(|&partner| partner != reporter);
                let pairs = partners.map(|partner| {
                    (
                        partner,
                        self.real_bytes[reporter][partner],
                        self.real_bytes[partner][reporter],
                    )
                });
                self.signed_reports
                    .push((reporter, make_report(reporter, pairs)));
                if is_delivered {
                    self.deliver_report(self.signed_reports.len() - 1);
                }
            }
            Step::SignLie {
                reporter,
                mut pairs,
                totals,
            } => {
                pairs.remove(&reporter);
                let pairs = pairs
                    .into_iter()
                    .map(|(partner, (sent, received))| (partner, sent, received));
                let mut report = make_report(reporter, pairs);
                if let Some((uploaded_bytes, downloaded_bytes)) = totals {
                    report.totals = Counters {
                        uploaded_bytes,
                        downloaded_bytes,
                        spent_bytes: 0,
                    };
                }
                self.signed_reports.push((reporter, report));
                self.deliver_report(self.signed_reports.len() - 1);
            }
            Step::Replay(_) if self.signed_reports.is_empty() => {}
            Step::Replay(index) => self.deliver_report(index.index(self.signed_reports.len())),
        }
    }

    fn deliver_report(&mut self, index: usize) {
        let (reporter, report) = &self.signed_reports[index];
        let is_newer = self
            .accepted_reports
            .get(reporter)
            .is_none_or(|held| held.get_version() < report.get_version());
        let is_expected = is_newer && self.real_bytes[*reporter][VIEWER] > 0;
        assert_eq!(self.full_view.insert_report(report), is_expected);
        assert_eq!(self.pruned_view.insert_report(report), is_expected);
        if is_expected {
            self.accepted_reports.insert(*reporter, report.clone());
        }
    }

    /// Returns the bytes that the viewer and its honest uploaders really received from the ring.
    fn compute_ring_bound(&self) -> u64 {
        let receivers = (0..FIRST_RING_INDEX)
            .filter(|&peer| peer == VIEWER || self.real_bytes[peer][VIEWER] > 0);
        receivers
            .flat_map(|receiver| {
                (FIRST_RING_INDEX..PEER_COUNT).map(move |sender| self.real_bytes[sender][receiver])
            })
            .sum()
    }

    /// Evaluates the formula from scratch. `select_bytes` picks credit or debit.
    fn compute_expected_flow(&self, peer: usize, select_bytes: fn(&Counters) -> u64) -> u64 {
        let own_counters = Counters {
            uploaded_bytes: self.real_bytes[VIEWER][peer],
            downloaded_bytes: self.real_bytes[peer][VIEWER],
            spent_bytes: 0,
        };
        let flows = self.accepted_reports.iter().map(|(&reporter, report)| {
            let listed: u128 = report
                .pairs
                .iter()
                .map(|pair| u128::from(select_bytes(&pair.counters)))
                .sum();
            let total = listed.max(select_bytes(&report.totals).into()).max(1);
            let capacity = u128::from(self.real_bytes[reporter][VIEWER] / 2).min(total);
            (u128::from(select_bytes(&find_counters(report, peer))) * capacity / total) as u64
        });
        select_bytes(&own_counters) / 2 + flows.sum::<u64>()
    }

    /// Runs a general maxflow algorithm on the paths of at most two hops from `source`.
    fn compute_library_maxflow(&self, source: usize) -> u64 {
        let mut graph = DiGraph::<(), u64>::new();
        let nodes: Vec<NodeIndex> = (0..PEER_COUNT).map(|_| graph.add_node(())).collect();
        for uploader in 1..PEER_COUNT {
            graph.add_edge(
                nodes[uploader],
                nodes[VIEWER],
                self.real_bytes[uploader][VIEWER],
            );
        }
        for (&reporter, report) in &self.accepted_reports {
            graph.add_edge(
                nodes[source],
                nodes[reporter],
                find_counters(report, source).downloaded_bytes,
            );
        }
        ford_fulkerson(&graph, nodes[source], nodes[VIEWER]).0
    }
}

fn find_counters(report: &TransferReport, partner: usize) -> Counters {
    let pair = report
        .pairs
        .iter()
        .find(|pair| pair.partner == make_peer_id(partner));
    pair.map(|pair| pair.counters).unwrap_or_default()
}

fn replay_steps(steps: Vec<Step>, memory_budget_bytes: usize) -> Network {
    let mut network = Network::new(memory_budget_bytes);
    steps.into_iter().for_each(|step| network.apply_step(step));
    network
}

proptest! {
    #[test]
    fn ring_credit_never_exceeds_what_the_viewer_and_its_honest_partners_received(
        steps in generate_steps(),
        memory_budget_bytes in 0..20_000_usize,
    ) {
        let mut network = Network::new(memory_budget_bytes);
        for step in steps {
            network.apply_step(step);
            for view in [&network.full_view, &network.pruned_view] {
                prop_assert!(sum_credits(view, FIRST_RING_INDEX..PEER_COUNT) <= network.compute_ring_bound());
            }
        }
    }

    #[test]
    fn each_fair_key_of_a_ring_costs_50_megabytes_of_real_uploads(
        steps in generate_steps_below(27),
        memory_budget_bytes in 0..20_000_usize,
    ) {
        let mut network = Network::new(memory_budget_bytes);
        for step in steps {
            network.apply_step(step);
            let max_fair_count = network.compute_ring_bound() / FAIR_BACKING_BYTES;
            prop_assert!(count_fair_peers(&network.full_view, FIRST_RING_INDEX..PEER_COUNT) <= max_fair_count);
            prop_assert!(count_fair_peers(&network.pruned_view, FIRST_RING_INDEX..PEER_COUNT) <= max_fair_count);
        }
    }

    /// Each gateway uploads its share to the viewer or to one of its 3 honest uploaders.
    #[test]
    fn one_gigabyte_makes_at_most_20_keys_fair(
        gateways in vec((1..100_u64, 0..4_usize, generate_bytes(60)), 1..40),
    ) {
        const RING: std::ops::Range<usize> = 10..110;
        let mut view = make_view(1, usize::MAX);
        let weight_sum: u64 = gateways.iter().map(|gateway| gateway.0).sum();
        let mut honest_pairs = [const { Vec::new() }; 4];
        for (gateway, (weight, receiver, claimed_bytes)) in RING.zip(gateways) {
            let bytes = GIGABYTE * weight / weight_sum;
            match receiver {
                VIEWER => record_transfer(&mut view, gateway, 0, bytes),
                _ => honest_pairs[receiver].push((gateway, 0, bytes)),
            }
            let fakes = RING.filter(|&fake| fake != gateway);
            view.insert_report(&make_report(gateway, fakes.map(|fake| (fake, 0, claimed_bytes))));
        }
        for (uploader, pairs) in honest_pairs.into_iter().enumerate().skip(1) {
            record_transfer(&mut view, uploader, 0, 100 * GIGABYTE);
            view.insert_report(&make_report(uploader, pairs));
        }
        prop_assert!(count_fair_peers(&view, RING) <= 20);
    }

    #[test]
    fn no_report_or_answer_of_another_peer_decides_an_unfair(
        steps in generate_steps(),
        totals in proptest::option::of((generate_bytes(45), generate_bytes(45))),
        answer in (generate_bytes(64), generate_bytes(64)),
    ) {
        let view = replay_steps(steps, 0).full_view;
        let first_hand_view = Reputation::new(view.get_log().clone(), usize::MAX);
        for peer in 1..PEER_COUNT {
            let judgement = judge_peer(&view, peer, totals, answer);
            let expected = judge_peer(&first_hand_view, peer, totals, (0, 0));
            prop_assert_eq!(judgement.verdict == Verdict::Unfair, expected.verdict == Verdict::Unfair);
            prop_assert_eq!(judgement.score.min(0.0), expected.score.min(0.0));
            prop_assert!(totals.is_some() || judgement.verdict == Verdict::Unknown);
            prop_assert!(judgement.score.abs() < 1.0);
            prop_assert_eq!(judgement.score > 0.0, judgement.verdict == Verdict::Fair);
        }
    }

    #[test]
    fn pruning_never_raises_a_credit_and_keeps_the_log(
        steps in generate_steps(),
        memory_budget_bytes in 0..20_000_usize,
    ) {
        let Network { full_view, pruned_view, .. } = replay_steps(steps, memory_budget_bytes);
        prop_assert!(pruned_view.get_log().iter_pairs().eq(full_view.get_log().iter_pairs()));
        let has_second_hand_pairs = pruned_view.get_pair_count() > pruned_view.get_log().iter_pairs().len();
        prop_assert!(!has_second_hand_pairs || pruned_view.get_memory_bytes() <= memory_budget_bytes);
        for peer in (0..PEER_COUNT).map(make_peer_id) {
            prop_assert!(pruned_view.get_credit_bytes(&peer) <= full_view.get_credit_bytes(&peer));
            prop_assert_eq!(pruned_view.get_credit_bytes(&peer), pruned_view.assess_peer(&peer).credit_bytes);
        }
    }

    #[test]
    fn incremental_credit_and_debit_equal_the_formula(steps in generate_steps()) {
        let network = replay_steps(steps, 0);
        let ranking = network.full_view.rank_by_credit(PEER_COUNT, |_| true);
        prop_assert!(ranking.is_sorted_by(|left, right| left.1 >= right.1));
        for peer in 1..PEER_COUNT {
            let peer_id = make_peer_id(peer);
            let assessment = network.full_view.assess_peer(&peer_id);
            let expected_credit = network.compute_expected_flow(peer, |counters| counters.downloaded_bytes);
            let expected_debit = network.compute_expected_flow(peer, |counters| counters.uploaded_bytes);
            prop_assert_eq!(network.full_view.get_credit_bytes(&peer_id), expected_credit);
            prop_assert_eq!((assessment.credit_bytes, assessment.debit_bytes), (expected_credit, expected_debit));
            prop_assert_eq!(ranking.contains(&(peer_id, expected_credit)), expected_credit > 0);
        }
    }

    #[test]
    fn classic_maxflow_equals_ford_fulkerson_on_the_two_hop_graph(steps in generate_steps()) {
        let network = replay_steps(steps, 0);
        for peer in 1..PEER_COUNT {
            let assessment = network.full_view.assess_peer(&make_peer_id(peer));
            prop_assert_eq!(assessment.maxflow_bytes, network.compute_library_maxflow(peer));
        }
    }
}
