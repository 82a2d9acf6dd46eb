//! Compares rules for walks towards a key, on the relays of a community of 40,000 peers.
//!
//! A report is replicated once. Then the online relays and their links are redrawn, and a viewer
//! looks the report up. `journal/report-gossip.md` has the results.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A third of 40,000 peers accept inbound links, and four fifths of those are members.
const RELAY_COUNT: usize = 10_667;
const SITE_COUNT: usize = 8;
const NEAR_LINK_COUNT: usize = 8;
const RANDOM_LINK_COUNT: usize = 6;
const MAX_STEP_COUNT: usize = 40;
const TRIAL_COUNT: usize = 3000;

#[derive(Clone, Copy, Debug)]
struct Rule {
    /// The relays at three links that each neighbor announces, chosen near the receiver's key.
    hint_count: usize,
    replica_count: usize,
    lookup_target_count: usize,
}

struct Graph {
    online: Vec<usize>,
    /// For each relay: each neighbor, with the relays that it announced.
    tables: Vec<Vec<(usize, Vec<usize>)>>,
}

fn draw_graph(keys: &[u32], hint_count: usize, rng: &mut ChaCha8Rng) -> Graph {
    let online: Vec<_> = (0..RELAY_COUNT).filter(|_| rng.random_bool(0.4)).collect();
    let mut links = vec![Vec::new(); RELAY_COUNT];
    for &relay in &online {
        for index in 0..NEAR_LINK_COUNT + RANDOM_LINK_COUNT {
            let other = std::iter::repeat_with(|| *online.choose(rng).expect("some are online"))
                .find(|other| index >= NEAR_LINK_COUNT || other % SITE_COUNT == relay % SITE_COUNT)
                .expect("the iterator is infinite");
            links[relay].push(other);
            links[other].push(relay);
        }
    }
    let build_table = |relay: usize, neighbor: usize| {
        let mut hints: Vec<_> = (links[neighbor].iter())
            .flat_map(|&other| links[other].iter().copied())
            .filter(|&other| other != relay)
            .collect();
        hints.select_nth_unstable_by_key(hint_count, |&other| keys[other] ^ keys[relay]);
        (neighbor, [&links[neighbor], &hints[..hint_count]].concat())
    };
    let tables = (0..RELAY_COUNT).map(|relay| {
        let neighbors = links[relay].iter();
        neighbors.map(|&other| build_table(relay, other)).collect()
    });
    let tables = tables.collect();
    Graph { online, tables }
}

/// Returns the visited relays and the targets of a walk from a random relay, which is a target.
fn run_walk(
    graph: &Graph,
    get_distance: impl Fn(usize) -> u32,
    target_count: usize,
    rng: &mut ChaCha8Rng,
) -> (Vec<usize>, Vec<usize>) {
    let mut current = *graph.online.choose(rng).expect("some are online");
    let (mut visited, mut targets) = (vec![current], vec![current]);
    while targets.len() < target_count && visited.len() < MAX_STEP_COUNT {
        let is_new = |relay: &usize| !visited.contains(relay);
        let rank_neighbor = |(neighbor, table): &(usize, Vec<usize>)| {
            let known = table.iter().chain([neighbor]).copied().filter(is_new);
            let best_distance = known.map(&get_distance).min();
            (best_distance, get_distance(*neighbor), *neighbor)
        };
        let neighbors = graph.tables[current]
            .iter()
            .filter(|entry| is_new(&entry.0));
        let Some((best_distance, distance, next)) = neighbors.map(rank_neighbor).min() else {
            break;
        };
        current = next;
        visited.push(next);
        targets.extend((best_distance == Some(distance)).then_some(next));
    }
    (visited, targets)
}

fn print_rule(rule: Rule) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let keys: Vec<u32> = (0..RELAY_COUNT).map(|_| rng.random()).collect();
    let [old_graph, new_graph] = [(); 2].map(|()| draw_graph(&keys, rule.hint_count, &mut rng));
    let (mut found_counts, mut step_count, mut steps_to_holder) = ([0; 4], 0, 0);
    for _ in 0..TRIAL_COUNT {
        let key: u32 = rng.random();
        let get_distance = |relay: usize| keys[relay] ^ key;
        let (visited, holders) = run_walk(&old_graph, get_distance, rule.replica_count, &mut rng);
        step_count += visited.len();
        for attempt in 0..found_counts.len() {
            let (visited, _) =
                run_walk(&new_graph, get_distance, rule.lookup_target_count, &mut rng);
            if let Some(index) = visited.iter().position(|relay| holders.contains(relay)) {
                steps_to_holder += index + 1;
                (found_counts[attempt..].iter_mut()).for_each(|count| *count += 1);
                break;
            }
        }
    }
    let [first, .., last] = found_counts.map(|count| 100.0 * count as f64 / TRIAL_COUNT as f64);
    println!(
        "| {} | {} | {} | {first:.1}% | {last:.1}% | {:.1} | {:.1} |",
        rule.hint_count,
        rule.replica_count,
        rule.lookup_target_count,
        step_count as f64 / TRIAL_COUNT as f64,
        steps_to_holder as f64 / found_counts[3] as f64,
    );
}

fn main() {
    println!(
        "| Hints | Replicas | Lookup targets | Found at once | In 4 attempts | Steps of a replication | Steps to a holder |"
    );
    println!("|---|---|---|---|---|---|---|");
    for hint_count in [0, 2, 4] {
        for (replica_count, lookup_target_count) in [(10, 10), (10, 16), (13, 13), (16, 16)] {
            print_rule(Rule {
                hint_count,
                replica_count,
                lookup_target_count,
            });
        }
    }
}
