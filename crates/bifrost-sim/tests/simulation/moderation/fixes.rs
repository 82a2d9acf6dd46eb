//! Fixes, anchors and counters under vandalism, and the removal of moderators.

use bifrost_protocol::custody::{SubmitError, Visibility};

use bifrost_record::{Basis, EndorsementKind, RecordError, Role, Target, Validity};
use bifrost_sim::{Simulation, SimulationConfig};

use super::rollback::{make_rollback, start_rollback_at};
use super::*;

fn submit_record(
    simulation: &mut Simulation,
    index: usize,
    edit: Edit,
) -> Result<VerifiedEdit, SubmitError> {
    simulation.call(index, |peer| peer.submit_foreign_edit(edit))
}

#[test]
fn fix_and_rollback_outrank_the_largest_counters() {
    let mut simulation = start_community(SimulationConfig::with_roles(1, 2, 8, 0).with_catalog(2));
    for video_number in 0..2 {
        let basis = Basis::Ordinary {
            anchor: None,
            edit_number: u64::MAX,
        };
        let edit = sign_with_basis(&simulation, 5, video_number, basis, None, "Defaced");
        let edit = submit_record(&mut simulation, 5, edit).unwrap();
        simulation.wait_until_shown(seconds(2), &edit);
    }
    let result = simulation.call(6, |peer| peer.submit_edit(make_request(1, "Too late")));
    assert_eq!(
        result,
        Err(RecordError::CounterExhausted("edit_number").into())
    );

    let fix = submit_edit(&mut simulation, 1, 0, "Fixed");
    simulation.wait_until_shown(seconds(2), &fix);
    let request = make_rollback(Target::Key(simulation.get_peer_id(5)), true);
    start_rollback_at(&mut simulation, 1, &request).unwrap();
    simulation.run_for(seconds(2));
    assert_eq!(get_title(&simulation, 6, 1), "Video 1");
    let edit = submit_edit(&mut simulation, 6, 1, "Edited again");
    simulation.wait_until_shown(seconds(2), &edit);
    simulation.wait_until_shown(seconds(0), &fix);
    assert_no_version_decreased(&simulation);
}

#[test]
fn edit_on_the_losing_concurrent_fix_does_not_displace_the_winning_one() {
    let mut simulation = start_community(SimulationConfig::with_roles(2, 2, 8, 0).with_catalog(1));
    let protected_fix = submit_fix(&mut simulation, 0, 0, "Protected", true);
    let unprotected_fix = submit_fix(&mut simulation, 1, 0, "Unprotected", false);
    let basis = Basis::Ordinary {
        anchor: Some(unprotected_fix.id()),
        edit_number: u64::MAX,
    };
    let edit = sign_with_basis(&simulation, 5, 0, basis, Some(&unprotected_fix), "Defaced");
    submit_record(&mut simulation, 5, edit.clone()).unwrap();
    simulation.wait_until_shown(seconds(2), &protected_fix);
    submit_record(&mut simulation, 6, edit).unwrap();
    simulation.run_for(seconds(120));
    simulation.wait_until_shown(seconds(0), &protected_fix);
    assert_no_version_decreased(&simulation);
}

#[test]
fn anchor_of_another_video_is_rejected() {
    let mut simulation = start_community(SimulationConfig::with_roles(3, 1, 5, 0).with_catalog(2));
    let fix = submit_fix(&mut simulation, 0, 0, "Protected", true);
    submit_fix(&mut simulation, 0, 1, "First", false);
    let other_fix = submit_fix(&mut simulation, 0, 1, "Second", false);
    let basis = Basis::Ordinary {
        anchor: Some(other_fix.id()),
        edit_number: 1,
    };
    let edit = sign_with_basis(&simulation, 3, 0, basis, Some(&other_fix), "Defaced");
    let expected_error = RecordError::Inconsistent("a carried header belongs to another video");
    assert_eq!(
        submit_record(&mut simulation, 4, edit),
        Err(expected_error.into())
    );
    simulation.wait_until_shown(seconds(2), &fix);
}

#[test]
fn removed_moderator_keeps_its_earlier_records_and_signs_no_new_fix() {
    let mut config = SimulationConfig::with_roles(4, 2, 6, 3).with_catalog(3);
    config.peers[10].online = false;
    let mut simulation = start_community(config);
    set_role(&mut simulation, 1, 9, Role::Member);
    let fix = submit_fix(&mut simulation, 1, 0, "Protected", true);
    let open_fix = submit_fix(&mut simulation, 1, 1, "Unprotected", false);
    let creation = submit_edit(&mut simulation, 1, 50, "Created by the moderator");
    simulation.wait_until_shown(seconds(2), &open_fix);
    let member_edit = submit_edit(&mut simulation, 9, 1, "On the unprotected fix");
    simulation.wait_until_shown(seconds(2), &member_edit);
    set_role(&mut simulation, 0, 1, Role::Guest);
    simulation.stop(0);
    simulation.stop(1);

    let community = simulation.get_community();
    let basis = Basis::Fix {
        anchor: None,
        fix_number: 9,
        protected: false,
    };
    let late_fix = sign_with_basis(&simulation, 1, 0, basis, None, "Late fix")
        .verify(&community)
        .unwrap();
    let basis = Basis::Ordinary {
        anchor: Some(late_fix.id()),
        edit_number: 1,
    };
    let by_member = sign_with_basis(&simulation, 3, 0, basis, Some(&late_fix), "By a member");
    let by_guest = sign_with_basis(&simulation, 8, 0, basis, Some(&late_fix), "By a guest")
        .verify(&community)
        .unwrap();
    let by_guest = simulation
        .get_identity(3)
        .endorse_edit(
            &community,
            &by_guest,
            EndorsementKind::Paid,
            simulation.get_signing_context(3, 0),
        )
        .unwrap();
    for edit in [Edit::clone(&late_fix), by_member, Edit::clone(&by_guest)] {
        assert_eq!(
            submit_record(&mut simulation, 4, edit),
            Err(SubmitError::Invalid(Validity::Revoked))
        );
    }

    simulation.wipe(10);
    let addresses = vec![simulation.get_address(4)];
    simulation.configure(10, |_, ticket| ticket.addresses = addresses);
    simulation.start(10);
    wait_until_converged(&mut simulation);
    for edit in [&fix, &member_edit, &creation] {
        simulation.wait_until_shown(seconds(0), edit);
    }
    assert_eq!(
        simulation
            .get_shown(10, creation.video())
            .unwrap()
            .endorsement,
        None
    );
    wait_until_role(&mut simulation, seconds(0), 9, Role::Member);
}

#[test]
fn returning_peer_with_old_roles_changes_no_role_or_protection() {
    let mut simulation = start_community(SimulationConfig::with_roles(5, 2, 8, 0).with_catalog(2));
    let stale_peers = vec![1, 8, 9];
    simulation.partition(&[stale_peers.clone(), vec![0, 2, 3, 4, 5, 6, 7]]);
    let key = simulation.get_peer_id(1);
    simulation
        .call(0, |peer| peer.set_role(key, Role::Member))
        .unwrap();
    let fix = submit_fix(&mut simulation, 0, 0, "Protected in the new term", true);
    simulation.run_for(seconds(600));
    for title in ["Old term", "Old term again"] {
        submit_fix(&mut simulation, 1, 0, title, false);
    }
    simulation.run_for(seconds(20));
    submit_edit(&mut simulation, 8, 0, "On the old term's fix");
    simulation.heal();
    wait_until_converged(&mut simulation);
    simulation.wait_until_shown(seconds(0), &fix);
    wait_until_role(&mut simulation, seconds(0), 1, Role::Member);
    assert_no_version_decreased(&simulation);
}

#[test]
fn endorsers_refuse_a_counter_that_jumps() {
    use bifrost_protocol::admission::{AdmissionMessage, EndorsementMessage};
    use bifrost_protocol::packing::AddressedEdit;

    let mut simulation = start_community(SimulationConfig::with_roles(6, 1, 4, 1).with_catalog(1));
    let member = simulation.list_neighbors(5)[0];
    for (edit_number, expected_title) in
        [(u64::MAX, "Video 0"), (1000, "Video 0"), (2, "By a guest")]
    {
        let edit = sign_with_basis(
            &simulation,
            5,
            0,
            Basis::Ordinary {
                anchor: None,
                edit_number,
            },
            None,
            "By a guest",
        );
        let request = EndorsementMessage::Request {
            id: [0; 8],
            edit: Box::new(AddressedEdit::pack_whole(&edit)),
            is_from_attack: false,
        };
        assert!(simulation.inject_message(
            5,
            member,
            bifrost_protocol::Channel::Control,
            AdmissionMessage::Endorsement(request)
        ));
        simulation.run_for(seconds(1));
        assert_eq!(get_title(&simulation, member, 0), expected_title);
    }
}

#[test]
fn edit_of_a_protected_description_is_a_proposal() {
    let mut simulation = start_community(SimulationConfig::with_roles(7, 1, 4, 1).with_catalog(1));
    let fix = submit_edit(&mut simulation, 0, 0, "Fixed");
    simulation.wait_until_shown(seconds(2), &fix);
    for index in [2, 5] {
        let proposal = submit_edit(&mut simulation, index, 0, "Proposed");
        simulation.run_for(seconds(10));
        let status = simulation
            .get_peer(index)
            .get_edit_status(&proposal.id())
            .unwrap()
            .unwrap();
        assert_eq!(status.visibility, Visibility::Proposal);
        simulation.wait_until_shown(seconds(0), &fix);
    }
}
