//! The effects of accepting and rejecting an edit.

use bifrost_protocol::authoring::{ConflictCause, Outcome};
use bifrost_protocol::authority::CommandError;
use bifrost_record::{Field, Target};

use super::merging::{add_tag, get_body, get_outcome, set_title};
use super::rollback::{make_rollback, start_rollback};
use super::*;

pub(super) fn decide_review(
    simulation: &mut Simulation,
    index: usize,
    edit: &VerifiedEdit,
    is_accepted: bool,
) -> Result<(), CommandError> {
    let result = simulation.call(index, |peer| {
        peer.decide_review(&edit.id(), is_accepted, "")
    });
    simulation.run_for(seconds(10));
    result.map(drop)
}

#[test]
fn members_that_were_offline_obey_a_rejection_without_any_moderator() {
    let (guest, returning_members) = (8, [4, 5, 6, 7]);
    let mut simulation = start_community(SimulationConfig::with_roles(1, 1, 7, 4).with_catalog(1));
    returning_members
        .into_iter()
        .for_each(|index| simulation.stop(index));
    (simulation.call(0, |peer| peer.block_target(Target::GuestAllowance, ""))).unwrap();
    simulation.run_for(seconds(2));
    let edit = set_title(&mut simulation, guest, "Rejected");
    simulation.run_for(seconds(30));
    (guest..12).for_each(|index| simulation.stop(index));
    decide_review(&mut simulation, 0, &edit, false).unwrap();
    (simulation.call(0, |peer| peer.unblock_target(Target::GuestAllowance, ""))).unwrap();
    simulation.run_for(seconds(2));
    simulation.stop(0);
    returning_members
        .into_iter()
        .for_each(|index| simulation.start(index));
    simulation.run_for(seconds(20));
    (1..4).for_each(|index| simulation.stop(index));
    // The custodians return first, and then the author, whose edit is outranked by then.
    (9..12).for_each(|index| simulation.start(index));
    simulation.run_for(seconds(120));
    add_tag(&mut simulation, 4, "noir");
    simulation.start(guest);
    simulation.run_for(seconds(600));
    assert!(list_shown(&simulation).all(|(_, shown)| shown.body.title != "Rejected"));
    assert_eq!(get_outcome(&simulation, &edit), Outcome::Rejected);
}

#[test]
fn another_moderator_accepts_a_rejected_proposal() {
    let mut simulation = start_community(SimulationConfig::with_roles(2, 2, 6, 0).with_catalog(1));
    set_title(&mut simulation, 0, "Protected");
    let proposal = add_tag(&mut simulation, 2, "noir");
    simulation.run_for(seconds(20));
    decide_review(&mut simulation, 0, &proposal, false).unwrap();
    assert_eq!(get_outcome(&simulation, &proposal), Outcome::Rejected);
    simulation.stop(2);
    set_title(&mut simulation, 0, "Later fix");
    decide_review(&mut simulation, 1, &proposal, true).unwrap();
    simulation.start(2);
    simulation.run_for(seconds(30));
    let body = get_body(&simulation, 2);
    assert_eq!(
        (&*body.title, &body.tags),
        ("Later fix", &proposal.body.tags)
    );
    assert_eq!(get_outcome(&simulation, &proposal), Outcome::Included);
    for index in 0..3 {
        let decision = simulation
            .get_peer(index)
            .get_review_decision(&proposal.id());
        assert!(decision.unwrap().unwrap().accepted_as.is_some());
    }
    for is_accepted in [false, true] {
        let result = decide_review(&mut simulation, 0, &proposal, is_accepted);
        assert!(matches!(result, Err(CommandError::NotFound(_))));
    }
}

#[test]
fn accepting_merges_and_refuses_an_overlap() {
    let mut simulation = start_community(SimulationConfig::with_roles(3, 1, 6, 0).with_catalog(1));
    set_title(&mut simulation, 0, "Wrong title");
    let tag_proposals = [
        add_tag(&mut simulation, 1, "noir"),
        add_tag(&mut simulation, 2, "1940s"),
    ];
    let title_proposal = set_title(&mut simulation, 3, "Proposed title");
    set_title(&mut simulation, 0, "Corrected title");
    for proposal in &tag_proposals {
        decide_review(&mut simulation, 0, proposal, true).unwrap();
    }
    let expected_error = CommandError::Merge(ConflictCause::Overlap(vec![Field::Title]));
    assert_eq!(
        decide_review(&mut simulation, 0, &title_proposal, true),
        Err(expected_error)
    );
    let body = get_body(&simulation, 5);
    assert_eq!(
        (&*body.title, body.tags[2..].join(" ")),
        ("Corrected title", "noir 1940s".to_owned())
    );
    assert_eq!(get_outcome(&simulation, &title_proposal), Outcome::Waiting);
}

#[test]
fn accepting_without_the_base_version_is_refused() {
    let mut simulation = start_community(SimulationConfig::with_roles(4, 2, 4, 0).with_catalog(1));
    simulation.stop(1);
    set_title(&mut simulation, 0, "Wrong title");
    let proposal = add_tag(&mut simulation, 2, "noir");
    set_title(&mut simulation, 0, "Corrected title");
    // New links confirm that an archive has the first fix, so that nobody deposits it again.
    for index in [2, 3, 4, 5] {
        simulation.stop(index);
        simulation.start(index);
        simulation.run_for(seconds(30));
    }
    simulation.stop(0);
    // An archive would download the skipped version.
    simulation.configure(1, |config, _| config.archive = Some(false));
    simulation.start(1);
    simulation.run_for(seconds(300));
    let expected_error = CommandError::Merge(ConflictCause::MissingHistory);
    assert_eq!(
        decide_review(&mut simulation, 1, &proposal, true),
        Err(expected_error)
    );
}

#[test]
fn rollback_of_a_moderator_returns_its_rejections_to_review_until_it_is_undone() {
    let mut simulation = start_community(SimulationConfig::with_roles(5, 3, 6, 0).with_catalog(1));
    set_title(&mut simulation, 0, "Protected");
    let [earlier, later] =
        [(3, "noir"), (4, "1940s")].map(|(index, tag)| add_tag(&mut simulation, index, tag));
    simulation.run_for(seconds(20));
    decide_review(&mut simulation, 1, &earlier, false).unwrap();
    let since_ms = bifrost_sim::START_UNIX_MS + simulation.get_time().as_millis() as u64;
    decide_review(&mut simulation, 1, &later, false).unwrap();
    let assert_state = |simulation: &mut Simulation, is_waiting: bool| {
        simulation.run_for(seconds(30));
        assert_eq!(get_outcome(simulation, &earlier), Outcome::Rejected);
        assert_eq!(
            get_outcome(simulation, &later) == Outcome::Waiting,
            is_waiting
        );
        for index in simulation.list_active_peers() {
            let peer = simulation.get_peer(index);
            assert_eq!(
                peer.get_review_decision(&later.id()).unwrap().is_none(),
                is_waiting
            );
            if index < 3 {
                let page = peer.list_review_queue(Default::default(), 0, 10).unwrap();
                assert_eq!(page.total_count, usize::from(is_waiting));
            }
        }
    };
    assert_state(&mut simulation, false);
    simulation.kill(2);
    let mut request = make_rollback(Target::Key(simulation.get_peer_id(1)), false);
    request.since_ms = since_ms;
    let id = start_rollback(&mut simulation, &request).unwrap();
    simulation.start(2);
    assert_state(&mut simulation, true);
    (simulation.call(0, |peer| peer.undo_revocation(&id, ""))).unwrap();
    assert_state(&mut simulation, false);
}

#[test]
fn block_sends_at_most_200_edits_in_flight_to_review() {
    let mut simulation =
        start_community(SimulationConfig::with_roles(6, 1, 8, 0).with_catalog(240));
    // The two holders offer different subsets.
    for (holder, numbers) in [(6, 0..120), (7, 120..240)] {
        simulation.partition(&[vec![0, 1, 2, 3, 4, 8], vec![5, holder], vec![13 - holder]]);
        for number in numbers {
            submit_edit(&mut simulation, 5, number, "In flight");
            simulation.run_for(seconds(3));
        }
    }
    simulation.stop(5);
    let target = Target::Key(simulation.get_peer_id(5));
    (simulation.call(0, |peer| peer.block_target(target, ""))).unwrap();
    simulation.run_for(seconds(2));
    simulation.heal();
    let list_queue = |simulation: &mut Simulation| {
        simulation.run_for(seconds(1800));
        (simulation
            .get_peer(0)
            .list_review_queue(Default::default(), 0, 1))
        .unwrap()
    };
    let page = list_queue(&mut simulation);
    assert_eq!(page.total_count, 200);
    let edit = &page.items[0].edit;
    decide_review(&mut simulation, 0, edit, true).unwrap();
    assert_eq!(
        simulation.get_shown(7, edit.video()).unwrap().body.title,
        "In flight"
    );
    simulation.kill(0);
    simulation.start(0);
    assert_eq!(list_queue(&mut simulation).total_count, 199);
}
