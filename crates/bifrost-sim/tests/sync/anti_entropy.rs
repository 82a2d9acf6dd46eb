//! How ready peers converge.

use super::*;

#[test]
fn winners_that_were_never_pushed_reach_every_peer() {
    let mut simulation = start_community(Blueprint::with_members(1, 60).with_catalog(1000));
    let edits = sign_successors(&simulation, 7, 7, 900..1100);
    write_winners(&simulation, 7, &edits);
    simulation.wait_until(seconds(120), "the first pull", |simulation| {
        let holders = (0..60).filter(|index| simulation.is_showing(*index, &edits[0]));
        holders.count() > 1
    });
    simulation.wait_until(seconds(10), "convergence", Simulation::is_converged);
}

#[test]
fn both_sides_of_a_long_partition_converge() {
    let mut simulation = start_community(Blueprint::with_members(2, 20).with_catalog(2000));
    simulation.partition(&[(0..10).collect(), (10..20).collect()]);
    simulation.run_for(seconds(900));
    for (side, videos) in [(0..10, 0..1000), (10..20, 500..2500)] {
        let edits = sign_successors(&simulation, side.start, side.start, videos);
        side.for_each(|index| write_winners(&simulation, index, &edits));
    }
    simulation.run_for(seconds(900));
    simulation.heal();
    simulation.wait_until(seconds(60), "convergence", Simulation::is_converged);
}

#[test]
fn newer_winners_of_a_returning_outbound_only_peer_spread() {
    let mut blueprint = Blueprint::with_members(3, 12).with_catalog(500);
    blueprint.peers[11].inbound = false;
    let mut simulation = start_community(blueprint);
    simulation.stop(11);
    let edits = sign_successors(&simulation, 11, 11, 0..3);
    write_winners(&simulation, 11, &edits);
    simulation.start(11);
    simulation.wait_until(seconds(5), "convergence", Simulation::is_converged);
    assert!(simulation.is_showing(0, &edits[0]));
}

#[test]
fn neighbor_with_ten_thousand_refused_edits_costs_idle_traffic() {
    let mut simulation = start_community(Blueprint::with_roles(4, 1, 3, 1));
    let unendorsed_edits = sign_successors(&simulation, 4, 4, 0..10_000);
    write_winners(&simulation, 4, &unendorsed_edits);
    simulation.run_for(seconds(600));
    let initial_bytes = get_sync_bytes(&simulation, 1);
    simulation.run_for(seconds(1200));
    assert!(get_sync_bytes(&simulation, 1) - initial_bytes < 1200 * 50);
    assert_eq!(simulation.get_store(1).get_fingerprint(0, 0).count, 0);

    simulation.stop(1);
    simulation.start(1);
    assert_current_when_ready(&mut simulation, 1, seconds(3), &[]);
}

#[test]
fn neighbor_that_serves_a_forged_edit_is_disconnected() {
    let mut simulation = start_community(Blueprint::with_members(5, 4));
    let edit = corrupt_signature(&simulation, &sign_successors(&simulation, 0, 0, 0..1)[0]);
    write_winners(&simulation, 3, &[edit]);
    simulation.wait_until(seconds(600), "the disconnection", |simulation| {
        simulation.list_neighbors(3).is_empty()
    });
    for index in 0..3 {
        assert_eq!(simulation.get_store(index).get_fingerprint(0, 0).count, 0);
    }
}
