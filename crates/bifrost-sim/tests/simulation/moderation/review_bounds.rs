//! The limits of the review queue and of the offers delay edits, and drop none.

use std::collections::BTreeSet;

use bifrost_protocol::authority::RollbackRequest;

use bifrost_record::{Rate, Target};

use super::merging::{add_tag, set_title};
use super::review::{list_queue, wait_until_queued};
use super::revocations::get_target;
use super::rollback::{make_rollback, start_rollback};
use super::*;

#[test]
fn all_of_400_proposals_reach_a_moderator_that_keeps_deciding() {
    let mut simulation = start_community(SimulationConfig::with_members(1, 5).with_catalog(1));
    set_title(&mut simulation, 0, "Protected");
    simulation.stop(0);
    let mut remaining_ids = BTreeSet::new();
    for number in 0..400 {
        remaining_ids.insert(submit_edit(&mut simulation, 1, 0, &format!("Draft {number}")).id());
        simulation.run_for(Duration::from_millis(20));
    }
    simulation.start(0);
    for _ in 0..120 {
        simulation.run_for(seconds(5));
        for item in list_queue(&simulation, 0) {
            let id = item.edit.id();
            (simulation.call(0, |peer| peer.decide_review(&id, false, ""))).unwrap();
            remaining_ids.remove(&id);
        }
    }
    assert_eq!(remaining_ids.len(), 0);
}

#[test]
fn proposals_of_blocked_or_rolled_back_members_leave_room_for_a_guest() {
    for is_rollback in [true, false] {
        let config = SimulationConfig::with_roles(2, 1, 10, 1);
        let mut simulation = start_community(config);
        for number in 0..200 {
            submit_fix(&mut simulation, 0, number, "Protected", true);
        }
        simulation.run_for(seconds(30));
        for number in 0..2000 {
            submit_edit(
                &mut simulation,
                1 + number as usize % 10,
                number / 10,
                "Spam",
            );
            simulation.run_for(Duration::from_millis(10));
        }
        simulation.run_for(seconds(400));
        assert_eq!(list_queue(&simulation, 0).len(), 2000);
        let targets = Vec::from_iter((1..=10).map(|index| get_target(&simulation, index)));
        if is_rollback {
            let request = make_rollback(targets[0], false);
            start_rollback(&mut simulation, &RollbackRequest { targets, ..request }).unwrap();
        } else {
            for target in targets {
                (simulation.call(0, |peer| peer.block_target(target, ""))).unwrap();
            }
        }
        simulation.run_for(seconds(10));
        let proposal = set_title(&mut simulation, 11, "Corrected");
        wait_until_queued(&mut simulation, seconds(600), &[0], &[&proposal]);
    }
}

/// Returns a community in which guest 5 has saved `count` pending edits.
fn start_with_pending_edits(seed: u64, count: u64) -> Simulation {
    let mut simulation =
        start_community(SimulationConfig::with_roles(seed, 2, 3, 1).with_catalog(1));
    (simulation.call(0, |peer| peer.block_target(Target::GuestAllowance, ""))).unwrap();
    simulation.run_for(seconds(2));
    for number in 0..count {
        submit_edit(&mut simulation, 5, number, "By a guest");
        simulation.run_for(Duration::from_millis(500));
    }
    simulation.run_for(seconds(30));
    simulation
}

fn count_shown_edits(simulation: &Simulation, video_count: u64) -> usize {
    let winners = (0..video_count).filter_map(|number| simulation.get_shown(0, make_video(number)));
    winners
        .filter(|winner| winner.body.title == "By a guest")
        .count()
}

#[test]
fn all_of_a_guests_280_pending_edits_reach_a_moderator_that_keeps_deciding() {
    let mut simulation = start_with_pending_edits(3, 280);
    for _ in 0..600 {
        simulation.run_for(seconds(1));
        for item in list_queue(&simulation, 0) {
            (simulation.call(0, |peer| peer.decide_review(&item.edit.id(), true, ""))).unwrap();
        }
    }
    assert_eq!(count_shown_edits(&simulation, 280), 280);
}

#[test]
fn promoted_guest_endorses_its_pending_edits_at_its_rate() {
    let mut simulation = start_with_pending_edits(4, 150);
    let (key, rate) = (
        simulation.get_peer_id(5),
        Rate {
            per_minute: 60,
            burst: 20,
        },
    );
    (simulation.call(0, |peer| peer.set_member_rate(key, rate))).unwrap();
    simulation.run_for(seconds(150));
    wait_until_role(&mut simulation, seconds(0), 5, Role::Member);
    assert_eq!(count_shown_edits(&simulation, 150), 150);
}

#[test]
fn edit_that_was_endorsed_and_superseded_leaves_a_returning_moderators_queue() {
    for successor_count in [1, 3] {
        let mut simulation = start_with_pending_edits(5, 1);
        assert_eq!(list_queue(&simulation, 1).len(), 1);
        simulation.stop(1);
        (simulation.call(0, |peer| peer.unblock_target(Target::GuestAllowance, ""))).unwrap();
        simulation.run_for(seconds(60));
        for number in 0..successor_count {
            add_tag(&mut simulation, 2, &format!("tag {number}"));
        }
        assert_eq!(count_shown_edits(&simulation, 1), 1);
        simulation.start(1);
        wait_until_queued(&mut simulation, seconds(60), &[1], &[]);
    }
}
