//! What a ring of 500 identities gains under each formula.

use crate::flow::Method;
use crate::graph::{Graph, Model, PEER_COUNT};

const RING_SIZE: usize = 500;
const VIEWER: usize = 0;
const GIGABYTE: u64 = 1_000_000_000;

/// The one identity that trades with honest peers. It claims 1 TB from each of the others.
const FRONT: usize = PEER_COUNT;

/// A description, the bound that the promise sets in GB, and the real transfers of 1 GB.
type Attack = (&'static str, u64, Vec<(usize, usize)>);

fn list_attacks(graph: &Graph) -> [Attack; 4] {
    let partner = graph.received[VIEWER][0].0;
    let is_stranger = |peer: &usize| {
        *peer != VIEWER
            && graph.received[VIEWER]
                .iter()
                .chain(&graph.sent[VIEWER])
                .all(|(other, _)| other != peer)
    };
    let strangers = graph.received[partner]
        .iter()
        .map(|(peer, _)| *peer)
        .filter(is_stranger);
    [
        ("uploads 1 GB to the viewer", 1, vec![(FRONT, VIEWER)]),
        (
            "uploads 1 GB to the viewer's largest uploader",
            1,
            vec![(FRONT, partner)],
        ),
        (
            "uploads 1 GB each to 10 uploaders of that one",
            0,
            strangers.take(10).map(|peer| (FRONT, peer)).collect(),
        ),
        ("downloads 1 GB from the viewer", 0, vec![(VIEWER, FRONT)]),
    ]
}

pub fn print_ring_gain(model: Model, methods: &[Method], seed: u64) {
    println!(
        "\n{}: the summed credit of the ring, in MB\n\n| The ring | Bound | {} |",
        model.name,
        methods
            .iter()
            .map(|method| format!("{method:?}"))
            .collect::<Vec<_>>()
            .join(" | ")
    );
    println!("|---|---|{}", "---|".repeat(methods.len()));
    for (description, bound_gigabytes, transfers) in list_attacks(&Graph::generate(model, seed)) {
        let mut graph = Graph::generate(model, seed);
        graph.received.resize(PEER_COUNT + RING_SIZE, Vec::new());
        graph.sent.resize(PEER_COUNT + RING_SIZE, Vec::new());
        (FRONT + 1..FRONT + RING_SIZE)
            .for_each(|fake| graph.insert_edge(fake, FRONT, 1000 * GIGABYTE));
        transfers
            .into_iter()
            .for_each(|(sender, receiver)| graph.insert_edge(sender, receiver, GIGABYTE));
        print!("| {description} | {} |", bound_gigabytes * 1000);
        for method in methods {
            let credit: f64 = method.compute_evidence(&graph, VIEWER)[FRONT..]
                .iter()
                .map(|evidence| evidence.credit)
                .sum();
            print!(" {:.1} |", credit / 1e6);
        }
        println!();
    }
}
