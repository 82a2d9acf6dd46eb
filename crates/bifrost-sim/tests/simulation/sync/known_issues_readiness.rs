//! Open bugs of readiness.

use super::*;

#[test]
#[should_panic(
    expected = "known issue: a restarted community answers before its newest holder is back"
)]
fn peers_that_restart_before_the_holders_of_an_edit_show_no_outdated_version() {
    let mut config = SimulationConfig::with_members(1, 8).with_catalog(1);
    config.peer_config.sync.disk_marker = Some(1);
    let mut simulation = start_community(config);
    (4..8).for_each(|index| simulation.stop(index));
    let edits = edit_on_active_peers(&simulation, 0..1);
    (0..4).for_each(|index| simulation.stop(index));
    (4..8).for_each(|index| simulation.start(index));
    simulation.run_for(seconds(600));
    assert!(
        !simulation.is_ready(4) || simulation.is_showing(4, &edits[0]),
        "known issue: a restarted community answers before its newest holder is back"
    );
}

#[test]
#[should_panic(expected = "known issue: a peer goes back after an undetected restore")]
fn peer_with_a_restored_block_device_does_not_go_back_in_a_partition() {
    let mut config = SimulationConfig::with_members(2, 8).with_catalog(1);
    config.peer_config.sync.disk_marker = Some(1);
    let mut simulation = start_community(config);
    let snapshot = simulation.take_snapshot(3);
    simulation.partition(&[(0..4).collect(), (4..8).collect()]);
    let edits = sign_successors(&simulation, 0, 0, 0..1);
    (0..4).for_each(|index| write_winners(&simulation, index, &edits));
    assert!(simulation.is_showing(3, &edits[0]));
    simulation.restore(3, &snapshot);
    simulation.partition(&[(0..3).collect(), (3..8).collect()]);
    simulation.start(3);
    simulation.run_for(seconds(300));
    assert!(
        !simulation.is_ready(3) || simulation.is_showing(3, &edits[0]),
        "known issue: a peer goes back after an undetected restore"
    );
}
