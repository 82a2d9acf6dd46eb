//! No change disappears silently under random faults.

use bifrost_protocol::authoring::{EditFilter, Outcome};
use bifrost_protocol::store::StoreReader;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::merging::{get_body, get_report, list_own_ids};
use super::*;

const PEER_COUNT: usize = 10;
const STEP_COUNT: usize = 60;

/// Members and guests each add a distinct tag. Returns the edits that reached their author's disk.
fn run_schedule(simulation: &mut Simulation, seed: u64) -> Vec<(usize, VerifiedEdit)> {
    let (mut rng, mut edits) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
    for step in 0..STEP_COUNT {
        let index = rng.random_range(1..PEER_COUNT);
        match rng.random_range(0..10) {
            _ if !simulation.is_running(index) => simulation.start(index),
            0 => simulation.kill(index),
            1 => {
                let (left, right) = (0..PEER_COUNT).partition(|_| rng.random());
                simulation.partition(&[left, right]);
            }
            2 => simulation.heal(),
            _ => {
                let winner = simulation
                    .get_store(index)
                    .get_winner(make_video(0).compute_key());
                let mut body = winner.unwrap().unwrap().body.clone();
                body.tags.push(format!("tag {step}"));
                let request = EditRequest {
                    allow_while_syncing: true,
                    ..EditRequest::new(make_video(0), body.into())
                };
                let edit = simulation.call(index, |peer| peer.submit_edit(request));
                edits.extend(edit.map(|edit| (index, edit)));
            }
        }
        simulation.run_for(Duration::from_millis(1 << rng.random_range(0..16)));
    }
    simulation.heal();
    for index in 0..PEER_COUNT {
        if !simulation.is_running(index) {
            simulation.start(index);
        }
    }
    simulation.run_for(seconds(400));
    // Acknowledgements are stored after the edit, and apart from the list of own edits.
    edits.retain(|(index, edit)| {
        let status = simulation.get_peer(*index).get_custody_status(&edit.id());
        !status.unwrap().acknowledged_by.is_empty()
    });
    edits
}

#[test]
fn each_change_is_shown_or_listed_after_random_faults() {
    let mut counts = BTreeMap::<String, usize>::new();
    for seed in (0..10).chain([95, 1511]) {
        let mut simulation =
            start_community(SimulationConfig::with_roles(seed, 1, 7, 2).with_catalog(1));
        let edits = run_schedule(&mut simulation, seed);
        assert!(simulation.is_converged(), "seed {seed}");
        let tags = get_body(&simulation, 0).tags;
        for (index, edit) in edits {
            let report = get_report(&simulation, &edit);
            let is_listed = |filter| list_own_ids(&simulation, index, filter).contains(&edit.id());
            let is_correct = match (
                tags.contains(edit.body.tags.last().unwrap()),
                report.outcome,
            ) {
                (true, Outcome::Included | Outcome::Reapplied) => true,
                (false, Outcome::Conflict) => is_listed(EditFilter::Conflict),
                (false, Outcome::Waiting) => index >= 8 && is_listed(EditFilter::Waiting),
                _ => false,
            };
            *counts
                .entry(format!("{:?} {:?}", report.outcome, report.conflict))
                .or_default() += 1;
            assert!(is_correct, "seed {seed}, peer {index}: {report:?}");
        }
    }
    println!("{counts:?}");
}
