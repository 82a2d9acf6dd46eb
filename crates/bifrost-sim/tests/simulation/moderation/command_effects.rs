//! The lists, previews and replies of commands agree with their effects.

use std::sync::mpsc;

use bifrost_protocol::authoring::Outcome;
use bifrost_protocol::authority::{CommandError, RoleCommand};
use bifrost_record::{EditKind, Validity};

use super::invites::{create_invite, join_with_ticket, start_without_newcomers};
use super::merging::{add_tag, get_outcome, set_title};
use super::review::wait_until_queued;
use super::revocations::{get_target, roll_back_key, wait_until_titles};
use super::rollback::{get_preview, make_rollback, start_rollback_at, submit_chain};
use super::*;

#[test]
fn commands_list_the_edits_that_are_stored_while_their_jobs_run() {
    for is_rollback in [true, false] {
        let mut config = SimulationConfig::with_members(1, 4).with_catalog(40);
        config.timing.job = Duration::from_millis(200);
        let mut simulation = start_community(config);
        for number in 0..40 {
            submit_chain(&mut simulation, number, &[(1, "Second")]);
        }
        let (target, (sender, receiver)) = (get_target(&simulation, 2), mpsc::channel());
        let report = move |is_ok| sender.send(is_ok).unwrap();
        simulation.call(0, |peer| match is_rollback {
            true => peer.start_rollback(make_rollback(target, false), move |id| report(id.is_ok())),
            false => peer.start_role_command(
                RoleCommand::Block(target),
                String::new(),
                move |_, result| report(result.is_ok()),
            ),
        });
        // Each edit is future-dated, and is stored as history.
        let mut edits = Vec::new();
        while receiver.try_recv() != Ok(true) {
            let edit = simulation.get_identity(2).sign_edit(
                &simulation.get_community(),
                make_video(edits.len() as u64),
                None,
                EditKind::Ordinary,
                make_body("Spam"),
                simulation.get_signing_context(2, YEAR_2099_MS),
            );
            let edit = Edit::clone(&edit.unwrap());
            edits.push((simulation.call(0, |peer| peer.submit_foreign_edit(edit))).unwrap());
            simulation.run_for(Duration::from_millis(20));
        }
        for edit in edits {
            let validity = simulation.get_peer(0).get_roles().check_edit(&edit);
            assert_eq!(validity == Validity::Revoked, is_rollback);
        }
    }
}

#[test]
fn undo_of_a_rollback_returns_the_grants_of_a_moderator_that_was_removed_since() {
    let mut simulation = start_community(SimulationConfig::with_roles(2, 2, 3, 1).with_catalog(1));
    set_role(&mut simulation, 1, 5, Role::Member);
    submit_chain(&mut simulation, 0, &[(5, "Honest")]);
    let id = roll_back_key(&mut simulation, 1, false);
    set_role(&mut simulation, 0, 1, Role::Member);
    wait_until_titles(&mut simulation, &["Video 0"]);
    (simulation.call(0, |peer| peer.undo_revocation(&id, ""))).unwrap();
    wait_until_role(&mut simulation, seconds(60), 5, Role::Member);
    wait_until_titles(&mut simulation, &["Honest"]);
}

#[test]
fn invite_stays_used_after_the_rollback_of_its_grant() {
    let mut simulation = start_without_newcomers(3, 4, 2, true);
    set_role(&mut simulation, 0, 1, Role::Moderator);
    let ticket = create_invite(&mut simulation, 1, 1);
    join_with_ticket(&mut simulation, 5, &ticket);
    wait_until_role(&mut simulation, seconds(30), 5, Role::Member);
    simulation.run_for(seconds(5));
    roll_back_key(&mut simulation, 1, false);
    simulation.run_for(seconds(5));
    simulation.wipe(5);
    simulation.start(5);
    join_with_ticket(&mut simulation, 6, &ticket);
    simulation.run_for(seconds(60));
    for index in [5, 6] {
        wait_until_role(&mut simulation, seconds(0), index, Role::Guest);
    }
}

#[test]
fn preview_lists_repeated_and_reordered_words_but_no_text_of_other_authors() {
    let mut simulation = start_community(SimulationConfig::with_members(4, 5));
    let chains = [
        (2, "is not long and not dull", "It is not long and not dull"),
        (2, "is dull and not long", "It is dull and not long"),
        (2, "is not long and not dull", "It is long and not dull"),
        (
            4,
            "is long and not dull casino",
            "It is long and not dull casino",
        ),
    ];
    for (number, (vandal, spam, later)) in (0..).zip(chains) {
        let edits = [(1, "is long and not dull"), (vandal, spam), (3, later)];
        submit_chain(&mut simulation, number, &edits);
    }
    submit_chain(&mut simulation, 3, &[(2, "Spam")]);
    roll_back_key(&mut simulation, 4, false);
    let request = make_rollback(get_target(&simulation, 2), false);
    let preview = get_preview(&mut simulation, &request).unwrap();
    let is_listed = |number| {
        (preview.inherited.iter()).any(|text| text.remaining.video() == make_video(number))
    };
    assert_eq!([0, 1, 2, 3].map(is_listed), [true, true, false, false]);
}

#[test]
fn preview_of_a_moderators_rollback_lists_the_edits_that_return() {
    let mut simulation = start_community(SimulationConfig::with_roles(5, 2, 3, 0).with_catalog(2));
    for number in 0..3 {
        submit_chain(&mut simulation, number, &[(2, "Spam")]);
    }
    let request = make_rollback(get_target(&simulation, 2), true);
    start_rollback_at(&mut simulation, 1, &request).unwrap();
    wait_until_titles(&mut simulation, &["Video 0", "Video 1"]);
    let request = make_rollback(get_target(&simulation, 1), false);
    let preview = get_preview(&mut simulation, &request).unwrap();
    assert_eq!((preview.total_count, preview.removed_count), (3, 0));
    let restored = preview.reverts.iter().flat_map(|revert| &revert.restored);
    assert!(restored.map(|edit| &edit.body.title).eq(["Spam"; 3]));
}

#[test]
fn only_the_owner_undoes_its_rollback_of_a_former_moderator() {
    let mut simulation = start_community(SimulationConfig::with_roles(6, 3, 2, 0).with_catalog(1));
    set_title(&mut simulation, 1, "Fixed");
    set_role(&mut simulation, 0, 1, Role::Member);
    let id = roll_back_key(&mut simulation, 1, false);
    wait_until_titles(&mut simulation, &["Video 0"]);
    let result = simulation.call(2, |peer| peer.undo_revocation(&id, ""));
    assert_eq!(result, Err(CommandError::NotOwner));
}

#[test]
fn undo_cancels_one_of_two_rollbacks_by_a_rolled_back_moderator_with_a_slow_clock() {
    let mut simulation = start_community(SimulationConfig::with_roles(7, 2, 3, 0).with_catalog(2));
    submit_chain(&mut simulation, 0, &[(2, "Honest")]);
    submit_chain(&mut simulation, 1, &[(3, "Spam")]);
    simulation.set_clock_offset(1, -110_000);
    roll_back_key(&mut simulation, 1, false);
    let ids = [2, 3].map(|index| {
        simulation.run_for(seconds(2));
        simulation.stop(1);
        simulation.start(1);
        simulation.wait_until_ready();
        let request = make_rollback(get_target(&simulation, index), false);
        start_rollback_at(&mut simulation, 1, &request).unwrap()
    });
    (simulation.call(1, |peer| peer.undo_revocation(&ids[0], ""))).unwrap();
    simulation.run_for(seconds(30));
    wait_until_titles(&mut simulation, &["Honest", "Video 1"]);
}

#[test]
fn block_keeps_a_proposal_that_only_the_review_queue_holds() {
    let mut simulation = start_community(SimulationConfig::with_members(8, 6).with_catalog(1));
    set_title(&mut simulation, 0, "Protected");
    simulation.stop(0);
    let proposal = add_tag(&mut simulation, 2, "noir");
    simulation.run_for(seconds(10));
    simulation.start(0);
    wait_until_queued(&mut simulation, seconds(120), &[0], &[&proposal]);
    set_role(&mut simulation, 0, 2, Role::Blocked);
    set_role(&mut simulation, 0, 2, Role::Member);
    assert_eq!(get_outcome(&simulation, &proposal), Outcome::Waiting);
}

#[test]
fn block_of_the_allowance_under_a_slow_clock_keeps_the_shown_edits() {
    let mut simulation = start_community(SimulationConfig::with_roles(9, 1, 3, 1).with_catalog(1));
    submit_chain(&mut simulation, 0, &[(4, "By a guest")]);
    simulation.set_clock_offset(0, -90_000);
    let command = RoleCommand::Block(bifrost_record::Target::GuestAllowance);
    simulation.call(0, |peer| {
        peer.start_role_command(command, String::new(), |_, result| result.unwrap())
    });
    simulation.run_for(seconds(30));
    assert_eq!(get_title(&simulation, 2, 0), "By a guest");
}

#[test]
fn commands_that_the_owner_has_repeated_outlast_the_rollback_of_a_moderator() {
    let mut simulation = start_community(SimulationConfig::with_roles(10, 2, 4, 1).with_catalog(1));
    submit_chain(&mut simulation, 0, &[(5, "Honest")]);
    set_role(&mut simulation, 0, 4, Role::Blocked);
    let id = roll_back_key(&mut simulation, 5, false);
    let roles = [
        (2, Role::Blocked),
        (3, Role::Guest),
        (4, Role::Member),
        (6, Role::Member),
    ];
    for issuer in [1, 0] {
        simulation.run_for(seconds(5));
        (simulation.call(issuer, |peer| peer.undo_revocation(&id, ""))).unwrap();
        for (index, role) in roles {
            set_role(&mut simulation, issuer, index, role);
        }
    }
    roll_back_key(&mut simulation, 1, false);
    simulation.run_for(seconds(10));
    for (index, role) in roles {
        wait_until_role(&mut simulation, seconds(0), index, role);
    }
    wait_until_titles(&mut simulation, &["Honest"]);
}

#[test]
fn block_outlasts_the_undo_of_an_earlier_blocking_rollback() {
    let mut simulation = start_community(SimulationConfig::with_members(11, 4).with_catalog(1));
    submit_chain(&mut simulation, 0, &[(2, "Honest")]);
    let id = roll_back_key(&mut simulation, 2, true);
    set_role(&mut simulation, 0, 2, Role::Blocked);
    (simulation.call(0, |peer| peer.undo_revocation(&id, ""))).unwrap();
    simulation.run_for(seconds(10));
    wait_until_role(&mut simulation, seconds(0), 2, Role::Blocked);
    wait_until_titles(&mut simulation, &["Honest"]);
}

#[test]
fn unblock_of_a_member_does_not_return_its_former_appointment() {
    let mut simulation = start_community(SimulationConfig::with_roles(12, 3, 1, 0));
    let target = get_target(&simulation, 2);
    roll_back_key(&mut simulation, 2, true);
    wait_until_role(&mut simulation, seconds(5), 2, Role::Blocked);
    (simulation.call(1, |peer| peer.unblock_target(target, ""))).unwrap();
    (simulation.call(1, |peer| peer.block_target(target, ""))).unwrap();
    simulation.run_for(seconds(5));
    (simulation.call(0, |peer| peer.unblock_target(target, ""))).unwrap();
    wait_until_role(&mut simulation, seconds(5), 2, Role::Member);
    set_role(&mut simulation, 0, 2, Role::Moderator);
}

#[test]
fn undo_sends_to_review_what_a_later_block_revoked_for_lack_of_it() {
    let mut simulation = start_community(SimulationConfig::with_roles(13, 2, 4, 0));
    simulation.stop(1);
    let edit = submit_edit(&mut simulation, 2, 0, "Honest");
    simulation.run_for(seconds(5));
    let id = roll_back_key(&mut simulation, 2, false);
    simulation.run_for(seconds(5));
    simulation.start(1);
    simulation.run_for(seconds(30));
    set_role(&mut simulation, 1, 2, Role::Blocked);
    set_role(&mut simulation, 1, 2, Role::Member);
    simulation.run_for(seconds(30));
    wait_until_queued(&mut simulation, seconds(0), &[0, 1], &[]);
    (simulation.call(0, |peer| peer.undo_revocation(&id, ""))).unwrap();
    wait_until_queued(&mut simulation, seconds(120), &[0, 1], &[&edit]);
}

#[test]
fn edits_that_an_undo_reinstates_do_not_count_against_the_rate_of_their_author() {
    let mut config = SimulationConfig::with_members(14, 5);
    config.policy.member_rate.burst = 10;
    let mut simulation = start_community(config);
    simulation.partition(&[vec![0, 1, 3, 4], vec![2]]);
    for number in 0..250 {
        submit_edit(&mut simulation, 2, number, "Honest");
        simulation.run_for(Duration::from_millis(120));
    }
    let id = roll_back_key(&mut simulation, 2, false);
    simulation.run_for(seconds(5));
    simulation.stop(0);
    simulation.heal();
    simulation.run_for(seconds(180));
    simulation.start(0);
    simulation.run_for(seconds(30));
    (simulation.call(0, |peer| peer.undo_revocation(&id, ""))).unwrap();
    simulation.run_for(seconds(60));
    wait_until_role(&mut simulation, seconds(0), 2, Role::Member);
    wait_until_titles(&mut simulation, &["Honest"; 250]);
}

#[test]
fn undo_returns_the_grants_that_the_owner_lost_with_its_disk_before_the_removal() {
    let mut simulation = start_community(SimulationConfig::with_roles(1, 2, 4, 1).with_catalog(1));
    set_role(&mut simulation, 1, 6, Role::Member);
    let edit = submit_edit(&mut simulation, 6, 0, "Saved");
    simulation.wait_until_shown(seconds(5), &edit);
    let request = make_rollback(get_target(&simulation, 1), false);
    let id = start_rollback_at(&mut simulation, 0, &request).unwrap();
    wait_until_role(&mut simulation, seconds(5), 6, Role::Guest);
    simulation.wipe(0);
    simulation.start(0);
    simulation.run_for(seconds(60));
    set_role(&mut simulation, 0, 1, Role::Member);
    (simulation.call(0, |peer| peer.undo_revocation(&id, ""))).unwrap();
    wait_until_role(&mut simulation, seconds(120), 6, Role::Member);
    wait_until_converged(&mut simulation);
    assert_eq!(get_title(&simulation, 0, 0), "Saved");
}
