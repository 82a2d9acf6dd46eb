//! Versions that reach an archive peer although no push or pull carries them.

use super::*;

#[test]
fn archive_gets_the_loser_of_a_partition_that_closed_no_link() {
    let mut simulation = start_simulation(SimulationConfig::with_members(1, 8));
    simulation.set_filter(|envelope, message| {
        (envelope.source < 4) == (envelope.destination < 4)
            || matches!(message, Message::Membership(_))
    });
    let loser = submit_edit(&mut simulation, 4, 0);
    wait_until_saved(&mut simulation, Duration::from_secs(10), 4, &loser);
    submit_edit(&mut simulation, 1, 0);
    // Only custody can carry the loser to the archive.
    simulation.set_filter(|envelope, message| {
        envelope.source < 4
            || envelope.destination >= 4
            || matches!(message, Message::Membership(_) | Message::Custody(_))
    });
    assert!(get_status(&simulation, 0, &loser).is_none());
    simulation.kill(4);
    simulation.wait_until(Duration::from_secs(30), "the deposit", |s| {
        get_status(s, 0, &loser).is_some()
    });
}

#[test]
fn returning_archive_fetches_the_versions_that_it_missed() {
    let mut simulation = start_simulation(SimulationConfig::with_members(2, 3).with_catalog(40));
    simulation.stop(0);
    // No holder offers anything, as in a large community.
    simulation.set_filter(|_, message| !matches!(message, Message::Custody(_)));
    let mut edits = Vec::new();
    for number in 0..280 {
        let request = create_request(number % 40, &format!("version {number}"));
        edits.push(
            simulation
                .call(1, |peer| peer.submit_edit(request))
                .unwrap(),
        );
        simulation.run_for(Duration::from_millis(100));
    }
    simulation.start(0);
    simulation.wait_until_ready();
    // The position in the list of changes survives a restart.
    simulation.kill(0);
    simulation.start(0);
    simulation.run_for(Duration::from_secs(30));
    assert!(
        edits
            .iter()
            .all(|edit| simulation.get_store(0).has_durable_edit(edit))
    );
    assert_eq!(
        simulation.get_counter(0, "archived_versions", "backfilled"),
        240
    );
}

#[test]
fn archive_gets_a_losing_edit_that_no_neighbor_offers() {
    let mut simulation = start_simulation(SimulationConfig::with_members(3, 8));
    simulation.partition(&[vec![0, 1, 2, 3], vec![4, 5, 6, 7]]);
    let request = create_request(0, "loser");
    let loser = (simulation.call(4, |peer| peer.submit_edit(request))).unwrap();
    wait_until_saved(&mut simulation, Duration::from_secs(60), 4, &loser);
    let winner = submit_edit(&mut simulation, 1, 0);
    simulation.run_for(Duration::from_secs(1));
    simulation.stop(0);
    simulation.heal();
    simulation.wait_until_shown(Duration::from_secs(300), &winner);
    simulation.run_for(Duration::from_secs(5));
    // Custody messages pass only between neighbors, which few holders are in a large community.
    simulation.set_filter(|_, message| !matches!(message, Message::Custody(_)));
    simulation.kill(4);
    simulation.start(0);
    simulation.run_for(Duration::from_secs(60));
    assert!(!simulation.get_store(0).has_durable_edit(&loser));
    simulation.start(4);
    simulation.wait_until(Duration::from_secs(120), "the deposit", |simulation| {
        simulation.get_store(0).has_durable_edit(&loser)
    });
}
