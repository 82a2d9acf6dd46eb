//! Tests of the moderation bugs that are still open. Each is expected to fail.

use bifrost_record::Target;

use super::decision_replication::{
    reject_after_removal, replace_online_peers, set_allowance_blocked, start_with_pending_edit,
};
use super::revocations::wait_until_titles;
use super::rollback::{make_rollback, start_rollback, start_rollback_at, submit_chain};
use super::rollback_period::{begin_period, roll_back_unreceived_edit};
use super::*;

#[test]
#[should_panic(
    expected = "known issue: a rollback without a block misses an unreceived backdated edit"
)]
fn rollback_covers_an_unreceived_backdated_edit_of_an_older_member() {
    assert_eq!(
        roll_back_unreceived_edit(false),
        "Video 0",
        "known issue: a rollback without a block misses an unreceived backdated edit"
    );
}

#[test]
#[should_panic(
    expected = "known issue: a rolled-back edit that the moderator lacked is endorsed again"
)]
fn rolled_back_edit_that_the_moderator_lacked_is_not_endorsed_again() {
    let (mut simulation, _) = start_with_pending_edit(1, seconds(0));
    simulation.partition(&[vec![1], vec![0, 2, 3, 4]]);
    set_allowance_blocked(&mut simulation, false);
    simulation.run_for(seconds(120));
    assert_eq!(get_title(&simulation, 0, 0), "Spam");
    let request = make_rollback(Target::GuestAllowance, false);
    start_rollback_at(&mut simulation, 1, &request).unwrap();
    simulation.heal();
    wait_until_titles(&mut simulation, &["Video 0"]);
    replace_online_peers(&mut simulation);
    assert_eq!(
        get_title(&simulation, 5, 0),
        "Video 0",
        "known issue: a rolled-back edit that the moderator lacked is endorsed again"
    );
}

#[test]
#[should_panic(expected = "known issue: a clock correction during a long stop is not detected")]
fn rollback_keeps_an_earlier_edit_after_a_clock_correction_during_a_long_stop() {
    let mut simulation = start_community(SimulationConfig::with_members(2, 5).with_catalog(1));
    simulation.set_clock_offset(0, 600_000);
    submit_chain(&mut simulation, 0, &[(2, "Earlier")]);
    simulation.run_for(seconds(60));
    simulation.stop(0);
    simulation.set_clock_offset(0, 0);
    simulation.run_for(seconds(120));
    let mut request = begin_period(&simulation, 2);
    request.trusts_timestamps = true;
    simulation.run_for(seconds(900));
    simulation.start(0);
    simulation.run_for(seconds(30));
    start_rollback(&mut simulation, &request).unwrap();
    simulation.run_for(seconds(10));
    assert_eq!(
        get_title(&simulation, 1, 0),
        "Earlier",
        "known issue: a clock correction during a long stop is not detected"
    );
}

#[test]
#[should_panic(expected = "known issue: a reappointment reinstates a revoked rejection")]
fn revoked_rejection_stays_revoked_after_a_reappointment() {
    let (mut simulation, proposal) = reject_after_removal();
    set_role(&mut simulation, 0, 1, Role::Moderator);
    simulation.run_for(seconds(120));
    let decision = simulation.get_peer(2).get_review_decision(&proposal.id());
    assert!(
        decision.unwrap().is_none(),
        "known issue: a reappointment reinstates a revoked rejection"
    );
}
