//! Members that open links, and answer no request.

use super::*;

#[test]
fn silent_members_do_not_keep_a_wiped_peer_from_its_honest_neighbors() {
    const WIPED_MEMBER: usize = 4;
    const RING: Range<usize> = 5..45;
    let mut config = SimulationConfig::with_members(1, RING.end).with_catalog(500);
    config.peer_config.overlay.outbound_only_random_link_count = 20;
    config.peer_config.sync.disk_marker = Some(1);
    config.peers[RING]
        .iter_mut()
        .for_each(|spec| spec.inbound = false);
    let mut simulation = start_community(config);
    simulation.run_for(seconds(60));
    simulation.wipe(WIPED_MEMBER);
    simulation.set_filter(|envelope, message| {
        !RING.contains(&envelope.source)
            || envelope.destination != WIPED_MEMBER
            || !matches!(message, Message::Sync(SyncMessage::Response { .. }))
    });
    // The ring's links open first.
    simulation.partition(&[
        (WIPED_MEMBER..RING.end).collect(),
        (0..WIPED_MEMBER).collect(),
    ]);
    simulation.start(WIPED_MEMBER);
    simulation.run_for(seconds(200));
    assert!(
        simulation.list_neighbors(WIPED_MEMBER).len() > 16,
        "{:?}",
        simulation.list_neighbors(WIPED_MEMBER)
    );
    simulation.heal();
    simulation.wait_until(seconds(120), "readiness", |simulation| {
        simulation.is_ready(WIPED_MEMBER)
    });
}

#[test]
fn silent_members_do_not_stall_each_pull_of_a_wiped_peer_during_a_flood() {
    let durations_s = [1, 2, 3, 4].map(measure_recovery_during_flood);
    assert!(durations_s.iter().sum::<u64>() < 170, "{durations_s:?}");
}

/// Returns the seconds from the end of a partition until the wiped peer is ready, up to 300.
fn measure_recovery_during_flood(seed: u64) -> u64 {
    const WIPED_MEMBER: usize = 16;
    const RING: Range<usize> = 17..37;
    let mut config = SimulationConfig::with_members(seed, RING.end).with_catalog(3000);
    config.peer_config.overlay.outbound_only_random_link_count = 20;
    config.peer_config.sync.disk_marker = Some(1);
    (config.peers[RING].iter_mut()).for_each(|spec| spec.inbound = false);
    let mut simulation = start_community(config);
    simulation.wipe(WIPED_MEMBER);
    simulation.set_filter(|envelope, message| {
        !(RING.contains(&envelope.source) || RING.contains(&envelope.destination))
            || !matches!(message, Message::Sync(SyncMessage::Response { .. }))
    });
    // Unanswered requests raise all timeouts of the wiped peer.
    simulation.partition(&[
        (WIPED_MEMBER..RING.end).collect(),
        (0..WIPED_MEMBER).collect(),
    ]);
    simulation.start(WIPED_MEMBER);
    simulation.run_for(seconds(200));
    simulation.heal();
    for second in 0..300 {
        if simulation.is_ready(WIPED_MEMBER) {
            return second;
        }
        edit_on_active_peers(&simulation, second % 30 * 100..(second % 30 + 1) * 100);
        simulation.run_for(seconds(1));
    }
    300
}
