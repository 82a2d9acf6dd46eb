//! Open bugs of readiness and catch-up.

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

#[test]
#[should_panic(expected = "known issue: packet loss limits a catch-up far below the link's rate")]
fn catch_up_of_one_minute_ends_within_ten_despite_two_percent_loss() {
    let mut config = SimulationConfig::with_members(3, 2);
    config.peers[1].site = 4;
    // 100 MB of text that does not compress below 3/4.
    config.catalog = Vec::from_iter((0..8400u64).map(|number| {
        let mut bytes = vec![0; 16_000];
        blake3::Hasher::new()
            .update(&number.to_le_bytes())
            .finalize_xof()
            .fill(&mut bytes);
        let mut body = make_body("Video");
        body.synopsis = bytes
            .into_iter()
            .map(|byte| char::from(b'0' + byte % 64))
            .collect();
        (make_video(number), body)
    }));
    let mut simulation = start_community(config);
    simulation.wipe(1);
    simulation.set_bandwidth(0, 20_000_000);
    simulation.set_loss(0, 0.02);
    simulation.start(1);
    let is_converged = simulation.run_until(seconds(600), Simulation::is_converged);
    assert!(simulation.get_store(1).get_fingerprint(0, 0).count > 1000);
    assert!(
        is_converged,
        "known issue: packet loss limits a catch-up far below the link's rate"
    );
}
