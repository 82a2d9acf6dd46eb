//! The use of the allowance outlasts a restart of all peers.

use bifrost_record::{PolicyFields, Rate};

use super::*;

const GUEST: usize = 4;

/// Returns the number of a guest's edits that are shown after it has used the whole burst of 20,
/// and all peers have been stopped by `stop_peer` for `downtime`.
fn count_edits_after_restart(stop_peer: fn(&mut Simulation, usize), downtime: Duration) -> usize {
    let mut simulation = start_community(SimulationConfig::with_roles(1, 1, GUEST - 1, 1));
    let fields = PolicyFields {
        guest_allowance: Some(Rate {
            per_minute: 1,
            burst: 20,
        }),
        ..PolicyFields::default()
    };
    (simulation.call(0, |peer| peer.set_policy(fields, ""))).unwrap();
    simulation.run_for(seconds(2));
    submit_steadily(&mut simulation, GUEST..GUEST + 1, 120, seconds(10), "First");
    simulation.run_for(seconds(60));
    assert_eq!(count_shown(&simulation, "First"), 20);
    (0..=GUEST).for_each(|index| stop_peer(&mut simulation, index));
    simulation.run_for(downtime);
    (0..=GUEST).for_each(|index| simulation.start(index));
    simulation.wait_until_ready();
    submit_steadily(&mut simulation, GUEST..GUEST + 1, 120, seconds(5), "Second");
    simulation.run_for(seconds(10));
    count_shown(&simulation, "Second")
}

#[test]
fn restart_of_all_peers_does_not_refill_the_allowance() {
    for stop_peer in [Simulation::stop, Simulation::kill] {
        let shown_count = count_edits_after_restart(stop_peer, seconds(1));
        assert!(shown_count <= 2, "{shown_count} edits are shown");
    }
}

#[test]
fn allowance_refills_while_all_peers_are_stopped() {
    assert_eq!(
        count_edits_after_restart(Simulation::stop, seconds(1200)),
        10
    );
}
