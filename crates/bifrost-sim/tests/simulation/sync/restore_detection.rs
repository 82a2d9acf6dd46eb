//! What a peer with a lost or restored disk learns from outdated neighbors.

use bifrost_protocol::sync::{DiskState, SyncingCause};
use bifrost_record::Role;

use super::*;

fn start_members() -> Simulation {
    let mut config = SimulationConfig::with_members(2, 5).with_catalog(1);
    config.peer_config.sync.disk_marker = Some(1);
    start_community(config)
}

#[test]
fn outdated_neighbor_reveals_a_restored_block_device() {
    for is_restarted_after_snapshot in [false, true] {
        let mut simulation = start_members();
        let snapshot = simulation.take_snapshot(3);
        if is_restarted_after_snapshot {
            simulation.stop(3);
            simulation.start(3);
        } else {
            edit_on_active_peers(&simulation, 0..1);
        }
        simulation.run_for(seconds(65));
        simulation.kill(4);
        let edits = edit_on_active_peers(&simulation, 0..1);
        simulation.restore(3, &snapshot);
        simulation.partition(&[vec![0, 1, 2], vec![3, 4]]);
        (3..5).for_each(|index| simulation.start(index));
        simulation.run_for(seconds(60));
        // The detection must outlast a restart.
        simulation.kill(3);
        simulation.start(3);
        assert_eq!(
            simulation.get_peer(3).get_sync_progress().disk,
            DiskState::Replaced
        );
        simulation.run_for(seconds(600));
        assert_eq!(
            simulation.get_peer(3).get_syncing_cause(),
            Some(SyncingCause::ReplacedDisk)
        );
        simulation.heal();
        assert_current_when_ready(&mut simulation, 3, seconds(120), &edits);
    }
}

#[test]
fn crash_or_completed_recovery_is_not_taken_for_a_restore() {
    let mut simulation = start_members();
    let snapshot = simulation.take_snapshot(3);
    for delay_ms in (0..3000).step_by(37) {
        simulation.kill(3);
        simulation.start(3);
        simulation.run_for(Duration::from_millis(delay_ms));
        assert_eq!(
            simulation.get_peer(3).get_sync_progress().disk,
            DiskState::Intact
        );
    }
    simulation.stop(4);
    simulation.restore(3, &snapshot);
    simulation.start(3);
    simulation.run_for(seconds(60));
    simulation.kill(3);
    simulation.partition(&[vec![0, 1, 2], vec![3, 4]]);
    (3..5).for_each(|index| simulation.start(index));
    assert_current_when_ready(&mut simulation, 3, seconds(60), &[]);
}

#[test]
fn owner_that_lost_its_disk_waits_for_members_that_a_stale_guest_does_not_know() {
    let mut config = SimulationConfig::with_roles(1, 1, 0, 2);
    config.peer_config.sync.disk_marker = Some(1);
    let mut simulation = Simulation::new(config.with_catalog(1));
    simulation.wait_until_ready();
    simulation.run_for(Duration::from_secs(10));
    simulation.stop(1);
    let key = simulation.get_peer_id(2);
    (simulation.call(0, |peer| peer.set_role(key, Role::Member))).unwrap();
    simulation.run_for(Duration::from_secs(10));
    simulation.stop(2);
    simulation.wipe(0);
    simulation.start(0);
    simulation.start(1);
    simulation.run_for(Duration::from_secs(120));
    assert!(
        !simulation.is_ready(0),
        "an owner that lost its disk trusts a stale guest"
    );
}

#[test]
fn second_restore_of_one_snapshot_is_detected() {
    let mut simulation = start_members();
    let snapshot = simulation.take_snapshot(3);
    let [is_first_detected, is_second_detected] = [(); 2].map(|()| {
        edit_on_active_peers(&simulation, 0..1);
        simulation.run_for(seconds(120));
        simulation.restore(3, &snapshot);
        is_restore_detected(&mut simulation)
    });
    assert!(is_first_detected);
    assert!(
        is_second_detected,
        "a second restore of one snapshot is undetected"
    );
}

#[test]
fn current_peer_becomes_ready_on_a_full_disk() {
    let mut simulation = start_members();
    simulation.run_for(seconds(65));
    simulation.stop(3);
    simulation.set_disk_full(3, true);
    simulation.start(3);
    simulation.run_for(seconds(120));
    assert!(
        simulation.is_ready(3),
        "unwritten stamps keep a peer with a full disk syncing"
    );
}

/// Starts peer 3, and returns whether it takes its disk for replaced.
fn is_restore_detected(simulation: &mut Simulation) -> bool {
    simulation.start(3);
    let mut is_detected = false;
    for _ in 0..300 {
        simulation.run_for(seconds(1) / 10);
        is_detected |= simulation.get_peer(3).get_sync_progress().disk == DiskState::Replaced;
    }
    is_detected
}

#[test]
fn restore_is_detected_after_a_role_change() {
    let mut simulation = start_members();
    let (snapshot, key) = (simulation.take_snapshot(3), simulation.get_peer_id(3));
    edit_on_active_peers(&simulation, 0..1);
    simulation.run_for(seconds(120));
    simulation.restore(3, &snapshot);
    simulation.run_for(seconds(60));
    (simulation.call(0, |peer| peer.set_role(key, bifrost_record::Role::Guest))).unwrap();
    simulation.run_for(seconds(10));
    assert!(
        is_restore_detected(&mut simulation),
        "a role change hides a restore"
    );
}

#[test]
fn restore_of_a_snapshot_from_before_a_disk_loss_is_detected() {
    let mut simulation = start_members();
    let snapshot = simulation.take_snapshot(3);
    simulation.wipe(3);
    assert!(is_restore_detected(&mut simulation));
    simulation.restore(3, &snapshot);
    assert!(is_restore_detected(&mut simulation));
}

#[test]
fn restore_of_a_snapshot_from_before_the_first_start_is_detected() {
    let mut simulation = start_members();
    simulation.wipe(3);
    simulation.configure(3, |config, _| config.sync.is_new_identity = true);
    assert!(is_restore_detected(&mut simulation));
}

#[test]
fn stamp_from_before_a_recovery_is_not_taken_for_a_restore() {
    for clock_offset_ms in [0, -86_400_000] {
        let mut simulation = start_members();
        // Peer 4 alone has the last stamp.
        simulation.partition(&[vec![0, 1, 2], vec![3, 4]]);
        write_winners(&simulation, 3, &sign_successors(&simulation, 0, 3, 0..1));
        simulation.run_for(seconds(65));
        simulation.stop(4);
        simulation.wipe(3);
        simulation.heal();
        simulation.set_clock_offset(3, clock_offset_ms);
        simulation.start(3);
        simulation.run_for(seconds(60));
        assert!(simulation.is_ready(3));
        simulation.stop(3);
        simulation.start(4);
        assert!(!is_restore_detected(&mut simulation));
    }
}

#[test]
fn restore_of_a_guest_is_detected_after_a_short_session() {
    let mut config = SimulationConfig::with_roles(1, 1, 2, 1).with_catalog(1);
    config.peer_config.sync.disk_marker = Some(1);
    let mut simulation = start_community(config);
    simulation.run_for(seconds(65));
    simulation.stop(3);
    let snapshot = simulation.take_snapshot(3);
    simulation.start(3);
    assert_current_when_ready(&mut simulation, 3, seconds(30), &[]);
    simulation.run_for(seconds(1) / 2);
    simulation.stop(3);
    simulation.run_for(seconds(65));
    (0..3).for_each(|index| simulation.kill(index));
    (0..3).for_each(|index| simulation.start(index));
    simulation.restore(3, &snapshot);
    assert!(is_restore_detected(&mut simulation));
}

#[test]
fn current_peer_becomes_ready_after_a_pause_on_a_full_disk() {
    let mut simulation = start_members();
    simulation.set_disk_full(3, true);
    simulation.stop(4);
    simulation.start(4);
    simulation.run_for(seconds(65));
    simulation.pause(3);
    simulation.run_for(seconds(60));
    simulation.resume(3);
    simulation.run_for(seconds(60));
    assert!(simulation.is_ready(3));
}

#[test]
fn peer_with_a_full_disk_that_missed_a_role_change_stays_syncing() {
    let mut simulation = start_members();
    simulation.stop(3);
    let key = simulation.get_peer_id(4);
    (simulation.call(0, |peer| peer.set_role(key, Role::Guest))).unwrap();
    simulation.set_disk_full(3, true);
    simulation.start(3);
    simulation.run_for(seconds(120));
    assert!(!simulation.is_ready(3));
    simulation.set_disk_full(3, false);
    assert_current_when_ready(&mut simulation, 3, seconds(10), &[]);
}

#[test]
fn unreadable_sequence_is_not_taken_for_a_restore() {
    let mut simulation = start_members();
    simulation.stop(3);
    let table = bifrost_protocol::store::Table::Sync;
    (simulation.get_store(3)).corrupt_metadata(table, b"store_sequence");
    assert!(!is_restore_detected(&mut simulation));
    simulation.stop(3);
    assert!(!is_restore_detected(&mut simulation));
}
