//! What a returning or new peer fetches, and at what cost.

use std::sync::mpsc;

use super::*;

#[test]
fn killed_wiped_and_restored_peers_are_current_when_ready() {
    let mut simulation = start_community(Blueprint::with_members(1, 8).with_catalog(2000));
    let snapshot = simulation.take_snapshot(7);
    let mut edits = edit_on_active_peers(&simulation, 0..500);
    simulation.kill(5);
    simulation.wipe(6);
    simulation.restore(7, &snapshot);
    edits.extend(edit_on_active_peers(&simulation, 1500..3000));
    for index in 5..8 {
        simulation.start(index);
        assert_current_when_ready(&mut simulation, index, seconds(10), &edits);
    }
    assert!(simulation.is_converged());
}

#[test]
fn cost_follows_the_difference_and_not_the_catalog() {
    let mut simulation = start_community(Blueprint::with_members(2, 5).with_catalog(20_000));
    simulation.stop(4);
    let edits = edit_on_active_peers(&simulation, 0..20);
    simulation.start(4);
    assert_current_when_ready(&mut simulation, 4, seconds(5), &edits);
    assert!(get_sync_bytes(&simulation, 4) < 20 * 1000);
}

#[test]
fn interrupted_download_resumes() {
    let mut simulation = start_community(Blueprint::with_members(3, 5).with_catalog(10_000));
    simulation.wipe(4);
    simulation.set_bandwidth(4, 4_000_000);
    simulation.start(4);
    simulation.wait_until(seconds(60), "half of the catalog", |simulation| {
        simulation.get_store(4).get_fingerprint(0, 0).count >= 5000
    });
    simulation.kill(4);
    let stored_count = simulation.get_store(4).get_fingerprint(0, 0).count;
    simulation.start(4);
    simulation.wait_until(seconds(60), "convergence", Simulation::is_converged);
    let won_count = simulation.get_counter(4, "pulled_edits", "won");
    assert_eq!(won_count, 10_000 - stored_count);
    assert!(simulation.get_counter(4, "pulled_edits", "duplicate") < 500);
}

#[test]
fn download_continues_after_its_partners_crash() {
    let mut simulation = start_community(Blueprint::with_members(4, 6).with_catalog(10_000));
    simulation.wipe(5);
    simulation.set_bandwidth(5, 4_000_000);
    simulation.start(5);
    simulation.wait_until(seconds(10), "a fifth of the catalog", |simulation| {
        simulation.get_store(5).get_fingerprint(0, 0).count >= 2000
    });
    assert!(!simulation.is_ready(5));
    let busiest = (0..5).max_by_key(|index| simulation.get_traffic(*index).sent_bytes);
    simulation.kill(busiest.unwrap());
    simulation.wait_until(seconds(40), "convergence", Simulation::is_converged);
}

#[test]
fn requested_video_is_fetched_ahead_of_the_download() {
    let mut simulation = start_community(Blueprint::with_members(5, 5).with_catalog(10_000));
    simulation.wipe(4);
    simulation.set_bandwidth(4, 1_000_000);
    simulation.start(4);
    simulation.run_for(seconds(3));
    let mut keys = (0..10_000).map(|number| make_video(number).compute_key());
    let is_absent = |key: &_| simulation.get_store(4).get_winner(*key) == Ok(None);
    let key = keys.find(is_absent).unwrap();
    let (sender, receiver) = mpsc::channel();
    simulation.call(4, |peer| {
        peer.fetch_video(key, move |_, is_current| sender.send(is_current).unwrap());
    });
    simulation.run_for(seconds(4));
    assert_eq!(receiver.try_recv(), Ok(true));
    assert!(simulation.get_store(4).get_durable_winner(key).is_some());
    let progress = simulation.get_peer(4).get_sync_progress();
    assert!(!progress.is_ready && progress.fetched_count > 0 && progress.remaining_count > 0);
}

#[test]
fn old_version_is_fetched_from_the_one_neighbor_that_has_it() {
    let mut simulation = start_community(Blueprint::with_members(6, 6));
    let old_edits = sign_successors(&simulation, 1, 1, 0..2);
    write_winners(&simulation, 3, &old_edits[..1]);
    let new_edits = sign_successors(&simulation, 1, 3, 0..1);
    (0..6).for_each(|index| write_winners(&simulation, index, &new_edits));
    let (sender, receiver) = mpsc::channel();
    for (edit, expected) in [(&old_edits[0], Some(&old_edits[0])), (&old_edits[1], None)] {
        let sender = sender.clone();
        simulation.call(5, |peer| {
            peer.fetch_version(edit.id(), move |_, edit| sender.send(edit).unwrap());
        });
        simulation.run_for(seconds(5));
        assert_eq!(receiver.try_recv().unwrap().as_ref(), expected);
    }
}
