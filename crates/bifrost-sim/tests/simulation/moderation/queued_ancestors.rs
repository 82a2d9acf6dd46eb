//! A revoked edit is listed for review only while the winner does not build on it.

use super::dependent_edits::block_below_a_removal;
use super::review::{list_queue, wait_until_queued};
use super::revocations::roll_back_key;
use super::*;

#[track_caller]
fn assert_queue_stays_empty(simulation: &mut Simulation) {
    simulation.run_for(seconds(30));
    for _ in 0..900 {
        simulation.run_for(seconds(1));
        assert!(list_queue(simulation, 0).is_empty());
    }
}

#[test]
fn revoked_ancestor_of_the_winner_is_not_listed_for_review() {
    let (mut simulation, [addition, ..]) = block_below_a_removal();
    wait_until_queued(&mut simulation, seconds(600), &[0], &[&addition]);
    assert_queue_stays_empty(&mut simulation);
    super::merging::add_tag(&mut simulation, 5, "noir");
    assert!(list_queue(&simulation, 0).is_empty());
    simulation.kill(0);
    simulation.start(0);
    assert_queue_stays_empty(&mut simulation);
}

#[test]
fn revoked_ancestor_is_listed_again_without_its_holders_once_the_winner_is_rolled_back() {
    let (mut simulation, [addition, ..]) = block_below_a_removal();
    wait_until_queued(&mut simulation, seconds(600), &[0], &[&addition]);
    assert_queue_stays_empty(&mut simulation);
    (2..9).for_each(|index| simulation.stop(index));
    roll_back_key(&mut simulation, 3, false);
    wait_until_queued(&mut simulation, seconds(60), &[0], &[&addition]);
}
