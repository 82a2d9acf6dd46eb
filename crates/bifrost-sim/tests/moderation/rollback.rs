//! Bulk rollback.

use std::sync::mpsc;

use bifrost_protocol::moderation::{RollbackPreview, RollbackRequest};
use bifrost_record::{BlockTarget, Role};
use bifrost_sim::{Blueprint, START_UNIX_MS, Simulation, make_video};

use crate::invites::{create_invite, join_with_ticket, start_without_newcomers};
use crate::*;

fn make_rollback(target: BlockTarget, is_blocking: bool) -> RollbackRequest {
    RollbackRequest {
        targets: vec![target],
        since_ms: 0,
        reason: "spam".to_owned(),
        is_blocking,
    }
}

fn get_preview(simulation: &mut Simulation, request: &RollbackRequest) -> RollbackPreview {
    let (sender, receiver) = mpsc::channel();
    simulation.call(0, |peer| {
        peer.preview_rollback(request, 10, move |preview| sender.send(preview).unwrap())
    });
    simulation.run_for(seconds(1));
    receiver.try_recv().unwrap().unwrap()
}

fn wait_until_restored(simulation: &mut Simulation, video_numbers: std::ops::Range<u64>) {
    simulation.wait_until(seconds(300), "restored titles", |simulation| {
        simulation.is_converged()
            && video_numbers
                .clone()
                .all(|number| get_title(simulation, 0, number) == format!("Video {number}"))
    });
}

#[test]
fn one_command_blocks_a_leaked_invite_and_restores_every_description() {
    let mut simulation = start_without_newcomers(1, 12, 20, true);
    let ticket = create_invite(&mut simulation, 0, 1000);
    for index in 13..33 {
        join_with_ticket(&mut simulation, index, &ticket);
        wait_until_role(&mut simulation, seconds(5), index, Role::Member);
    }
    simulation.wait_until_ready();
    for number in 0..600 {
        submit_edit(
            &mut simulation,
            13 + number as usize % 20,
            number % 280,
            "Spam",
        );
        simulation.run_for(Duration::from_millis(12));
    }
    submit_edit(&mut simulation, 13, 5000, "Spam");
    wait_until_converged(&mut simulation);
    let good_edit = submit_edit(&mut simulation, 3, 279, "Repaired by a member");
    simulation.wait_until_shown(seconds(2), &good_edit);

    // These peers see further spam, and the block only much later.
    let isolated_peers = vec![11, 12, 32];
    simulation.partition(&[isolated_peers, (0..11).chain(13..32).collect()]);
    simulation.run_for(seconds(40));
    for number in 270..300 {
        submit_edit(
            &mut simulation,
            32,
            number + u64::from(number == 279),
            "Spam",
        );
    }

    let request = make_rollback(
        BlockTarget::Invite(ticket.invite.unwrap().compute_id()),
        true,
    );
    let preview = get_preview(&mut simulation, &request);
    assert_eq!((preview.total_count, preview.reverts.len()), (280, 10));
    assert_eq!(get_title(&simulation, 0, 0), "Spam");
    simulation
        .call(0, |peer| peer.start_rollback(&request))
        .unwrap();
    simulation.run_for(Duration::from_millis(500));
    simulation.kill(0);
    simulation.start(0);
    simulation.run_for(seconds(60));
    simulation.heal();
    wait_until_restored(&mut simulation, 280..300);
    wait_until_restored(&mut simulation, 0..279);
    assert!(
        simulation
            .get_shown(5, make_video(5000))
            .unwrap()
            .body
            .deleted
    );
    simulation.wait_until_shown(seconds(0), &good_edit);
    wait_until_role(&mut simulation, seconds(0), 32, Role::Blocked);
    assert_no_version_decreased(&simulation);
}

#[test]
fn rollback_fetches_the_versions_that_the_moderator_skipped() {
    let mut simulation = start_community(Blueprint::with_members(2, 8).with_catalog(1));
    simulation.stop(0);
    for (index, title) in [(1, "Improved"), (2, "Spam"), (2, "More spam")] {
        let edit = submit_edit(&mut simulation, index, 0, title);
        simulation.wait_until_shown(seconds(2), &edit);
    }
    simulation.set_filter(|_, message| message.get_kind() != "custody");
    simulation.start(0);
    wait_until_converged(&mut simulation);
    let request = make_rollback(BlockTarget::Key(simulation.get_peer_id(2)), true);
    simulation
        .call(0, |peer| peer.start_rollback(&request))
        .unwrap();
    simulation.run_for(seconds(5));
    assert_eq!(get_title(&simulation, 5, 0), "Improved");
}

/// Returns a community whose isolated owner has deleted video 0, because it lacks the history.
fn roll_back_without_history() -> Simulation {
    let mut simulation = start_community(Blueprint::with_members(5, 8).with_catalog(1));
    simulation.wipe(0);
    for (index, title) in [(1, "Improved"), (2, "Spam"), (2, "More spam")] {
        let edit = submit_edit(&mut simulation, index, 0, title);
        simulation.wait_until_shown(seconds(10), &edit);
    }
    simulation.set_filter(|_, message| message.get_kind() != "custody");
    simulation.start(0);
    wait_until_converged(&mut simulation);
    simulation.partition(&[vec![0], (1..8).collect()]);
    let request = make_rollback(BlockTarget::Key(simulation.get_peer_id(2)), true);
    simulation
        .call(0, |peer| peer.start_rollback(&request))
        .unwrap();
    simulation.run_for(seconds(60));
    let winner = simulation.get_shown(0, make_video(0));
    assert!(winner.is_none_or(|winner| winner.body.deleted));
    simulation
}

#[test]
fn description_that_a_rollback_deleted_for_lack_of_history_is_restored_after_the_partition() {
    let mut simulation = roll_back_without_history();
    simulation.heal();
    simulation.run_for(seconds(180));
    assert_eq!(get_title(&simulation, 5, 0), "Improved");
}

#[test]
fn description_that_a_rollback_deleted_is_restored_after_a_restart_of_the_moderator() {
    let mut simulation = roll_back_without_history();
    simulation.kill(0);
    simulation.heal();
    simulation.run_for(seconds(60));
    simulation.start(0);
    simulation.run_for(seconds(180));
    assert_eq!(get_title(&simulation, 5, 0), "Improved");
}

#[test]
fn rollback_without_a_block_spares_earlier_and_later_edits() {
    let mut simulation = start_community(Blueprint::with_members(3, 6).with_catalog(3));
    submit_edit(&mut simulation, 2, 0, "Earlier");
    submit_edit(&mut simulation, 2, 1, "Earlier");
    simulation.run_for(seconds(60));
    let since_ms = START_UNIX_MS + simulation.get_time().as_millis() as u64;
    submit_edit(&mut simulation, 2, 1, "Mistake");
    simulation.run_for(seconds(5));
    let request = RollbackRequest {
        since_ms,
        ..make_rollback(BlockTarget::Key(simulation.get_peer_id(2)), false)
    };
    simulation
        .call(0, |peer| peer.start_rollback(&request))
        .unwrap();
    simulation.run_for(seconds(5));
    submit_edit(&mut simulation, 2, 2, "Later");
    simulation.run_for(seconds(5));
    assert_eq!(
        [0, 1, 2].map(|number| get_title(&simulation, 4, number)),
        ["Earlier", "Earlier", "Later"]
    );
    assert_eq!(simulation.get_peer(0).list_rollbacks()[0].reverted_count, 1);
}

#[test]
fn closing_the_allowance_reverts_what_it_admitted() {
    let mut simulation = start_community(Blueprint::with_roles(4, 1, 5, 3).with_catalog(4));
    for number in 0..3 {
        let edit = submit_edit(&mut simulation, 6 + number as usize, number, "By a guest");
        simulation.wait_until_shown(seconds(2), &edit);
    }
    let member_edit = submit_edit(&mut simulation, 2, 3, "By a member");
    simulation
        .call(0, |peer| {
            peer.start_rollback(&make_rollback(BlockTarget::GuestAllowance, true))
        })
        .unwrap();
    wait_until_restored(&mut simulation, 0..3);
    let edit = submit_edit(&mut simulation, 6, 0, "While closed");
    simulation.run_for(seconds(60));
    assert_eq!(get_title(&simulation, 6, 0), "Video 0");
    simulation
        .call(0, |peer| peer.unblock_target(BlockTarget::GuestAllowance))
        .unwrap();
    simulation.wait_until_shown(seconds(60), &edit);
    simulation.wait_until_shown(seconds(0), &member_edit);
}
