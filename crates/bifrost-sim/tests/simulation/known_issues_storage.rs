//! Known issues of storage and restores. Each test fails once its issue is gone.

use std::time::Duration;

use bifrost_sim::{Simulation, SimulationConfig};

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
