//! Known issues of storage and restores. Each test fails once its issue is gone.

use std::time::Duration;

use bifrost_protocol::authoring::EditRequest;
use bifrost_sim::{Simulation, SimulationConfig, make_body, make_video};

#[test]
#[should_panic(expected = "known issue: an outdated peer with a full disk stays syncing")]
fn peer_that_restarts_on_a_full_disk_serves_all_reads() {
    let mut simulation = Simulation::new(SimulationConfig::with_members(1, 5).with_catalog(2));
    simulation.wait_until_ready();
    simulation.stop(4);
    let edits = crate::sync::sign_successors(&simulation, 0, 0, 0..1);
    (0..4).for_each(|index| crate::sync::write_winners(&simulation, index, &edits));
    simulation.set_disk_full(4, true);
    simulation.start(4);
    simulation.run_for(Duration::from_secs(120));
    assert!(
        simulation.is_ready(4),
        "known issue: an outdated peer with a full disk stays syncing"
    );
}

#[test]
#[should_panic(expected = "known issue: winners outlive a grant that every peer has lost")]
fn community_that_lost_a_grant_and_kept_later_winners_converges() {
    const NEWCOMER: usize = 3;
    let mut config = SimulationConfig::with_roles(1, 1, 2, 1).with_catalog(1);
    config.peer_config.sync.disk_marker = Some(1);
    let mut simulation = Simulation::new(config);
    simulation.wait_until_ready();
    let snapshots = [0, 1, 2].map(|index| simulation.take_snapshot(index));
    let key = simulation.get_peer_id(NEWCOMER);
    (simulation.call(0, |peer| peer.set_role(key, bifrost_record::Role::Member))).unwrap();
    simulation.run_for(Duration::from_secs(10));
    let edits = [0, 1].map(|number| {
        let request = EditRequest::new(make_video(number), make_body("Later").into());
        (simulation.call(NEWCOMER, |peer| peer.submit_edit(request))).unwrap()
    });
    simulation.wait_until_shown(Duration::from_secs(10), &edits[1]);
    simulation.stop(NEWCOMER);
    for (index, snapshot) in snapshots.iter().enumerate() {
        simulation.restore(index, snapshot);
        // A restore in place leaves the later log segments, which begin at other edits on each peer.
        crate::sync::write_winners(&simulation, index, &edits[index..]);
        simulation.configure(index, |config, _| config.sync.disk_marker = Some(20));
    }
    (0..3).for_each(|index| simulation.start(index));
    simulation.run_for(Duration::from_secs(10));
    simulation.call(0, |peer| peer.assume_current());
    simulation.run_for(Duration::from_secs(600));
    assert!((0..3).all(|index| simulation.is_ready(index)));
    let is_converged = simulation.is_converged();
    simulation.start(NEWCOMER);
    simulation.run_for(Duration::from_secs(600));
    assert!(simulation.is_converged());
    assert!(
        is_converged,
        "known issue: winners outlive a grant that every peer has lost"
    );
}
