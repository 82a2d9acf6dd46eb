//! An event model of the guest allowance, with the production meter and simpler rules beside it.
//!
//! All members share one view, which lags each endorsement and each demand sample by 100 ms. There
//! are no retries. `cargo run --release` prints the admitted edits, lowest to highest of 3 seeds.

#[allow(dead_code)]
#[path = "../../../crates/bifrost-protocol/src/trust/allowance_meter.rs"]
mod allowance;

use std::collections::VecDeque;

use allowance::{AllowanceMeter, Applicant};
use bifrost_protocol::{Instant, message};
use bifrost_record::Policy;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const BROADCAST_US: u64 = 100_000;
const LOTTERY_INTERVAL_US: u64 = 10_000_000;

/// Each rule from `SharedBucket` on adds one mechanism to the rule before it.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Rule {
    /// Each member has its share of the allowance, and a burst of at least one.
    LocalBuckets,
    SharedBucket,
    ReservesAndPause,
    DemandSamples,
    DesignatedMembers,
}

#[derive(Clone, Copy, Debug)]
enum Load {
    /// Requests to random members: the number per minute, and the minutes.
    Steady(u32, u32),
    /// One request to every member in the same instant, once a minute for 20 minutes.
    AllAtOnce,
}

/// Returns the time and the member of each request.
fn generate_requests(load: Load, member_count: usize, rng: &mut ChaCha8Rng) -> Vec<(u64, usize)> {
    match load {
        Load::Steady(per_minute, minutes) => {
            let make_request = |_| {
                (
                    rng.random_range(0..u64::from(minutes) * 60_000_000),
                    rng.random_range(0..member_count),
                )
            };
            let mut requests: Vec<_> = (0..per_minute * minutes).map(make_request).collect();
            requests.sort_unstable();
            requests
        }
        Load::AllAtOnce => (0..20)
            .flat_map(|minute| (0..member_count).map(move |member| (minute * 60_000_000, member)))
            .collect(),
    }
}

fn count_admitted(rule: Rule, load: Load, member_count: usize, seed: u64) -> usize {
    let rate = Policy::default().guest_allowance;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut meter = AllowanceMeter::default();
    // An endorsement is `None`. A sample says whether its sender saw an attack.
    let mut in_transit = VecDeque::<(u64, Option<bool>)>::new();
    let mut next_endorsement_us = vec![0; member_count];
    let mut lotteries = vec![(0.0, 0); member_count];
    let mut admitted_count = 0;
    for (time_us, mut member) in generate_requests(load, member_count, &mut rng) {
        while let Some((arrival_us, message)) =
            in_transit.pop_front_if(|(arrival_us, _)| *arrival_us <= time_us)
        {
            meter.advance_clock(Instant(arrival_us), rate);
            match message {
                None => meter.record_endorsement(),
                Some(was_under_attack) => drop(meter.record_sample(was_under_attack)),
            }
        }
        meter.advance_clock(Instant(time_us), rate);
        // Requests travel on to a designated member, and those have the lowest lottery values.
        let mut lottery_scale = 1.0;
        if rule == Rule::DesignatedMembers && member_count > 500 {
            member %= rate.burst as usize;
            lottery_scale = f64::from(rate.burst) / member_count as f64;
        }
        if lotteries[member].1 <= time_us {
            lotteries[member] = (
                rng.random::<f64>() * lottery_scale,
                time_us + LOTTERY_INTERVAL_US,
            );
        }
        let applicant = Applicant {
            is_from_attack: meter.is_under_attack(),
            ..Applicant::default()
        };
        let has_token = match rule {
            Rule::LocalBuckets => true,
            Rule::SharedBucket => meter.get_available_tokens() >= 1.0,
            _ => meter.compute_wait(applicant, lotteries[member].0).is_zero(),
        };
        if has_token && next_endorsement_us[member] <= time_us {
            admitted_count += 1;
            lotteries[member].1 = time_us;
            in_transit.push_back((time_us + BROADCAST_US, None));
            next_endorsement_us[member] = time_us
                + match rule {
                    Rule::LocalBuckets => {
                        60_000_000 * member_count as u64 / u64::from(rate.per_minute)
                    }
                    _ => BROADCAST_US,
                };
        } else if rule >= Rule::DemandSamples && rng.random_bool(meter.get_sample_probability()) {
            in_transit.push_back((time_us + BROADCAST_US, Some(meter.is_under_attack())));
        }
    }
    admitted_count
}

fn main() {
    let loads = [
        Load::Steady(57, 20),
        Load::Steady(5000, 2),
        Load::Steady(5000, 20),
        Load::AllAtOnce,
    ];
    println!(
        "| Rule | Members | {} |",
        loads.map(|load| format!("{load:?}")).join(" | ")
    );
    for rule in [
        Rule::LocalBuckets,
        Rule::SharedBucket,
        Rule::ReservesAndPause,
        Rule::DemandSamples,
        Rule::DesignatedMembers,
    ] {
        for member_count in [400, 16_000] {
            let cells = loads.map(|load| {
                let mut counts =
                    [1, 2, 3].map(|seed| count_admitted(rule, load, member_count, seed));
                counts.sort_unstable();
                format!("{}–{}", counts[0], counts[2])
            });
            println!("| {rule:?} | {member_count} | {} |", cells.join(" | "));
        }
    }
}
