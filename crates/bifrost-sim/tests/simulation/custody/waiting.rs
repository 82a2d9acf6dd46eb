//! What holders do for pending edits and proposals.

use super::*;

fn count_holders(simulation: &Simulation, edit: &VerifiedEdit) -> usize {
    (0..simulation.count_peers())
        .filter(|index| simulation.get_store(*index).has_durable_edit(edit))
        .count()
}

/// Saves a proposal of peer 1 while the only moderator is offline, and returns it with its custodians.
fn save_proposal(peer_count: usize) -> (Simulation, VerifiedEdit, Vec<usize>) {
    let mut config = SimulationConfig::with_members(1, peer_count).with_catalog(1);
    config.peer_config.sync.disk_marker = Some(1);
    let mut simulation = start_simulation(config);
    let fix = submit_edit(&mut simulation, 0, 0);
    simulation.wait_until_shown(SHORT_TIMEOUT, &fix);
    simulation.stop(0);
    simulation.run_for(SHORT_TIMEOUT);
    let proposal = submit_edit(&mut simulation, 1, 0);
    let custodians = wait_until_saved(&mut simulation, SHORT_TIMEOUT, 1, &proposal);
    (simulation, proposal, custodians)
}

fn wait_until_in_review(simulation: &mut Simulation, edit: &VerifiedEdit) {
    simulation.start(0);
    simulation.wait_until(Duration::from_secs(660), "the review queue", |s| {
        let page = s.get_peer(0).list_review_queue(Default::default(), 0, 10);
        page.is_ok_and(|page| page.items.iter().any(|item| item.edit.id() == edit.id()))
    });
}

#[test]
fn custodians_deliver_the_proposal_of_an_offline_author() {
    let (mut simulation, proposal, _) = save_proposal(5);
    simulation.stop(1);
    wait_until_in_review(&mut simulation, &proposal);
}

#[test]
fn proposal_survives_the_loss_of_all_four_disks_in_turn() {
    let (mut simulation, proposal, custodians) = save_proposal(7);
    simulation.wipe(1);
    for index in custodians {
        simulation.wipe(index);
        simulation.start(index);
        simulation.wait_until_ready();
        simulation.run_for(SHORT_TIMEOUT);
        assert_eq!(count_holders(&simulation, &proposal), 3);
    }
    wait_until_in_review(&mut simulation, &proposal);
}

#[test]
fn holders_add_a_bounded_number_of_copies_as_a_proposal_ages() {
    let (mut simulation, proposal, _) = save_proposal(24);
    let mut count_holders_at = |age_hours: i64| {
        for index in 0..24 {
            simulation.set_clock_offset(index, age_hours * 3_600_000);
        }
        simulation.run_for(Duration::from_secs(320));
        count_holders(&simulation, &proposal)
    };
    assert_eq!(count_holders_at(23), 4);
    let holder_count = count_holders_at(25);
    assert!((5..=8).contains(&holder_count), "{holder_count}");
    assert_eq!(count_holders_at(95), holder_count);
    assert!(count_holders_at(97) > holder_count);
}

#[test]
fn guest_custodian_gets_the_edit_of_an_offline_author_endorsed() {
    let mut simulation = start_simulation(SimulationConfig::with_roles(2, 1, 3, 4));
    (0..4).for_each(|index| simulation.stop(index));
    let edit = submit_edit(&mut simulation, 4, 0);
    wait_until_saved(&mut simulation, LONG_TIMEOUT, 4, &edit);
    (4..8).for_each(|index| simulation.stop(index));
    [1, 2, 3, 5]
        .into_iter()
        .for_each(|index| simulation.start(index));
    simulation.wait_until_shown(Duration::from_secs(45), &edit);
}

#[test]
fn member_custodian_gets_an_edit_endorsed_only_from_the_allowance() {
    for burst in [0, 300] {
        let mut config = SimulationConfig::with_roles(3, 1, 4, 1);
        config.policy.guest_allowance = Rate {
            per_minute: burst,
            burst,
        };
        let mut simulation = start_simulation(config);
        block_spreading(&mut simulation);
        let edit = submit_edit(&mut simulation, 5, 0);
        wait_until_saved(&mut simulation, SHORT_TIMEOUT, 5, &edit);
        simulation.kill(5);
        simulation.clear_filter();
        simulation.run_for(LONG_TIMEOUT);
        assert_eq!(simulation.is_showing(1, &edit), burst > 0);
    }
}
