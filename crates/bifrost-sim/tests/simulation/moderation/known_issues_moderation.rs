//! Tests of the moderation bugs that are still open. Each is expected to fail.

use super::merging::{add_tag, change_body, set_title};
use super::rejected_edits::{OwnerState, undo_removal_after_rejection};
use super::review::list_queue;
use super::rollback_period::roll_back_unreceived_edit;
use super::supplements::{roll_back_unreceived_endorsement, start_absent_peers};
use super::unblocks::{edit_while_a_block_is_suspended, unblock_on_both_sides};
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
#[should_panic(expected = "known issue: an unreported rolled-back edit is endorsed again")]
fn rolled_back_edit_is_not_endorsed_while_its_holders_are_unreachable() {
    let (mut simulation, _) = roll_back_unreceived_endorsement(seconds(0));
    start_absent_peers(&mut simulation);
    assert_eq!(
        get_title(&simulation, 5, 0),
        "Video 0",
        "known issue: an unreported rolled-back edit is endorsed again"
    );
}

#[test]
#[should_panic(expected = "known issue: a full mask leaves the order of unblocks to clocks")]
fn unblock_outranks_60_unknown_unblocks_under_a_fast_clock() {
    assert_eq!(
        unblock_on_both_sides(3_600_000, 60, false),
        "Video 0",
        "known issue: a full mask leaves the order of unblocks to clocks"
    );
}

#[test]
#[should_panic(expected = "known issue: an undo publishes a future-dated rejected fix")]
fn undo_of_a_removal_does_not_publish_a_future_dated_fix_whose_rejection_the_owner_lacked() {
    let (simulation, _) = undo_removal_after_rejection(OwnerState::LacksRejection, 3_600_000);
    assert_eq!(
        get_title(&simulation, 3, 0),
        "Video 0",
        "known issue: an undo publishes a future-dated rejected fix"
    );
}

#[test]
#[should_panic(
    expected = "known issue: an undo revokes the edit of a signer that lacked a suspended unblock"
)]
fn undo_of_a_moderators_rollback_keeps_the_edits_of_a_wiped_member_that_it_had_blocked() {
    assert_eq!(
        edit_while_a_block_is_suspended(1, Simulation::wipe),
        "Honest",
        "known issue: an undo revokes the edit of a signer that lacked a suspended unblock"
    );
}

#[test]
#[should_panic(expected = "known issue: a revoked edit misses review if its successor loses later")]
fn demoted_members_edit_reaches_review_once_its_successor_is_outranked() {
    const RIVAL: usize = 1;
    let mut simulation = start_community(SimulationConfig::with_members(1, 7).with_catalog(1));
    simulation.partition(&[vec![0], vec![RIVAL], (2..7).collect()]);
    let edit = change_body(&mut simulation, 2, |body| body.synopsis += " More.");
    let successor = add_tag(&mut simulation, 3, "noir");
    for title in ["First", "Second", "Third"] {
        set_title(&mut simulation, RIVAL, title);
    }
    (simulation.call(0, |peer| peer.set_role(edit.author(), Role::Guest))).unwrap();
    simulation.partition(&[vec![RIVAL], [0].into_iter().chain(2..7).collect()]);
    simulation.wait_until(seconds(300), "the successor", |simulation| {
        simulation.is_showing(0, &successor)
    });
    simulation.run_for(seconds(30));
    simulation.heal();
    simulation.run_for(seconds(900));
    let winner = simulation.get_shown(0, edit.video()).unwrap();
    assert_eq!(winner.body.title, "Third");
    assert!(
        winner.body.synopsis == edit.body.synopsis
            || (list_queue(&simulation, 0).iter()).any(|item| item.edit.id() == edit.id()),
        "known issue: a revoked edit misses review if its successor loses later"
    );
}
