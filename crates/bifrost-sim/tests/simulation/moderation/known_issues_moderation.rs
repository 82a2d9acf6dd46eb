//! Tests of the moderation bugs that are still open. Each is expected to fail.

use bifrost_protocol::store::{Store, Table, Write};
use bifrost_record::{
    Authority, Revocation, RevocationCommand, Target, UNBOUNDED_MS, VerifiedAuthority, encode,
};

use super::decision_replication::{
    reject_after_removal, replace_online_peers, set_allowance_blocked, start_with_pending_edit,
};
use super::decisions::decide_review;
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

#[test]
#[should_panic(expected = "known issue: a removal by release 0.4.0 keeps no rejection")]
fn absent_member_obeys_the_rejection_of_a_moderator_that_release_0_4_0_removed() {
    let (mut simulation, edit) = start_with_pending_edit(2, seconds(30));
    decide_review(&mut simulation, 1, &edit, false).unwrap();
    let decision = (simulation.get_peer(0).get_review_decision(&edit.id()))
        .unwrap()
        .unwrap();
    let roles = simulation.get_peer(0).get_roles().clone();
    let removal = Revocation {
        issuer: simulation.get_peer_id(0),
        authority: Authority::Charter,
        target: Target::Appointment(roles.list_appointments(&decision.moderator).next().unwrap()),
        from_ms: 0,
        until_ms: UNBOUNDED_MS,
        kept_pages: Vec::new(),
        revoked_pages: Vec::new(),
        command: RevocationCommand::Demotion,
        reason: String::new(),
        timestamp_ms: decision.timestamp_ms + 1,
    };
    let signed = (simulation.get_identity(0)).sign(&simulation.get_community(), removal);
    let record = VerifiedAuthority::from(signed.unwrap());
    simulation.stop(0);
    let mut store = simulation.get_store(0).clone();
    store.write(Write::Metadata {
        table: Table::Authority,
        key: record.id().0.to_vec(),
        value: Some(encode(&*record)),
    });
    store.close(usize::MAX);
    simulation.start(0);
    simulation.run_for(seconds(60));
    simulation.wipe(5);
    simulation.start(5);
    simulation.run_for(seconds(300));
    let peer = simulation.get_peer(5);
    assert!(!peer.get_roles().is_moderator(&decision.moderator));
    assert!(
        peer.get_review_decision(&edit.id()).unwrap().is_some(),
        "known issue: a removal by release 0.4.0 keeps no rejection"
    );
}

/// `GET /v1/moderation-log` lists the result of `RoleTable::get_records`.
#[test]
#[should_panic(expected = "known issue: the log omits the records of a rolled-back moderator")]
fn log_records_include_the_block_of_a_rolled_back_moderator() {
    let mut simulation = start_community(SimulationConfig::with_roles(3, 2, 4, 0).with_catalog(1));
    let moderator = simulation.get_peer_id(1);
    let is_listed = |simulation: &Simulation| {
        (simulation.get_peer(0).get_roles().get_records().values())
            .any(|record| record.get_signer() == Some(moderator))
    };
    set_role(&mut simulation, 1, 2, Role::Blocked);
    assert!(is_listed(&simulation));
    start_rollback(
        &mut simulation,
        &make_rollback(Target::Key(moderator), false),
    )
    .unwrap();
    simulation.run_for(seconds(30));
    assert!(
        is_listed(&simulation),
        "known issue: the log omits the records of a rolled-back moderator"
    );
}
