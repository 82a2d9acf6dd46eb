//! Compares flow formulas and pruning rules on synthetic graphs of 40,000 peers.
//!
//! Usage: `cargo run --release -- accuracy|limit|verdicts|ring|pruning|latency [SEED]`. It prints Markdown tables.

mod accuracy;
mod flow;
mod graph;
mod pruning;
mod ring;
mod verdicts;

use std::alloc::System;

use flow::{Method, OffsetPaths};
use graph::Model;

#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, usize::MAX);

const fn make_model(
    name: &'static str,
    mean_uploader_count: f64,
    demand_sigma: f64,
    clustered_ratio: f64,
) -> Model {
    Model {
        name,
        mean_uploader_count,
        demand_sigma,
        clustered_ratio,
    }
}

const SPARSE: Model = make_model("30 uploaders on average", 30.0, 1.0, 0.0);
const EVEN: Model = make_model("exactly 100 uploaders each", 100.0, 0.0, 0.0);
const SKEWED: Model = make_model("100 uploaders on average", 100.0, 1.0, 0.0);
const CLUSTERED: Model = make_model(
    "100 uploaders on average, half within a cluster of 500",
    100.0,
    1.0,
    0.5,
);
const DENSE: Model = make_model("250 uploaders on average", 250.0, 1.0, 0.0);

const METHODS: [Method; 4] = [
    Method::Classic,
    Method::Shared,
    Method::ThreeHop,
    Method::AllPartners,
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let seed = std::env::args().nth(2).map_or(Ok(1), |text| text.parse())?;
    match std::env::args().nth(1).as_deref() {
        Some("accuracy") => {
            for model in [SPARSE, EVEN, SKEWED, CLUSTERED, DENSE] {
                accuracy::print_comparison(
                    model,
                    &[&METHODS[..], &[Method::PathCount]].concat(),
                    seed,
                );
            }
            accuracy::print_comparison(
                SKEWED,
                &[10, 256, 1024, 4096].map(Method::SharedWithPairLimit),
                seed,
            );
        }
        Some("limit") => {
            let offsets = [
                OffsetPaths::TwoHop,
                OffsetPaths::AllPartners,
                OffsetPaths::ThreeHop,
            ];
            let methods = [Method::Shared, Method::PathCountOracle].into_iter();
            let methods: Vec<_> = methods.chain(offsets.map(Method::Offset)).collect();
            for model in [EVEN, SKEWED, CLUSTERED] {
                accuracy::print_comparison(model, &methods, seed);
            }
        }
        Some("verdicts") => {
            verdicts::print_heading();
            for model in [SKEWED, CLUSTERED, SPARSE] {
                for attributed_share in [1.0, 1.0 / 3.0] {
                    verdicts::print_accuracy(model, attributed_share, seed);
                }
            }
        }
        Some("ring") => ring::print_ring_gain(SKEWED, &METHODS, seed),
        Some("pruning") => [SKEWED, DENSE]
            .into_iter()
            .for_each(|model| pruning::print_pruning(model, seed)),
        Some("latency") => [SKEWED, DENSE]
            .into_iter()
            .for_each(|model| pruning::print_latency(model, seed)),
        _ => {
            return Err(
                "usage: reputation-study accuracy|limit|verdicts|ring|pruning|latency [SEED]"
                    .into(),
            );
        }
    }
    Ok(())
}
