//! The `edit_number` of edits that are signed during a flood.

use super::*;

#[test]
fn edit_of_a_deferring_guest_is_endorsed_by_a_member_that_missed_the_flood() {
    const GUEST: usize = ONLINE_HONEST_COUNT - 1;
    let mut config = describe_small_ring();
    config.peers[GUEST].role = Role::Guest;
    let mut simulation = start_with_config(config);
    simulation.partition(&[(0..GUEST).collect(), (GUEST..INVITED.end).collect()]);
    simulation.run_for(Duration::from_secs(30));
    run_flood(&mut simulation, 30);
    SMALL_RING.for_each(|index| simulation.kill(index));
    let edit = submit_text(&mut simulation, GUEST, 2999, 1);
    assert!(edit.rank().edit_number > 1 << 16);
    simulation.run_for(Duration::from_secs(60));
    simulation.heal();
    simulation.wait_until_shown(Duration::from_secs(200), &edit);
}
