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
