//! The limits on what a custodian keeps, and on what a member signs across restarts.

use bifrost_record::encode;

use super::*;

const SPAMMER: usize = 4;
const HONEST_GUEST: usize = 5;

/// Submits edits of 16 KB, two a second.
fn submit_large_edits(
    simulation: &mut Simulation,
    author: usize,
    numbers: std::ops::Range<u64>,
) -> Vec<VerifiedEdit> {
    let submit = |number| {
        let change = Change::Replace {
            title: "spam".to_owned(),
            tags: Vec::new(),
            synopsis: "x".repeat(16_000),
        };
        let request = EditRequest::new(make_video(number), change);
        simulation.run_for(Duration::from_millis(500));
        (simulation.call(author, |peer| peer.submit_edit(request))).unwrap()
    };
    numbers.map(submit).collect()
}

fn count_retained_bytes(simulation: &Simulation, index: usize, edits: &[VerifiedEdit]) -> usize {
    (edits.iter())
        .filter(|edit| simulation.get_store(index).has_durable_edit(edit))
        .map(|edit| encode::<Edit>(edit).len())
        .sum()
}

#[test]
fn guest_cannot_fill_a_disk_by_custody() {
    const CUSTODIAN: usize = 1;
    let mut config = SimulationConfig::with_roles(1, 1, 3, 2);
    config.policy.guest_allowance = Rate {
        per_minute: 0,
        burst: 0,
    };
    let mut simulation = start_simulation(config);
    let mut edits = Vec::new();
    for number in 0..240 {
        edits.extend(submit_large_edits(
            &mut simulation,
            SPAMMER,
            number..number + 1,
        ));
        // The spammer also asks directly, and ignores every refusal.
        let content = BatchContent::Whole(vec![Edit::clone(&edits[number as usize])]);
        let request = CustodyMessage::Request {
            batch: 1000 + number,
            content,
        };
        simulation.inject_message(SPAMMER, CUSTODIAN, Channel::Control, request);
        // A restart ends the ban of the spammer, and must not reset its total.
        if number == 80 {
            simulation.stop(CUSTODIAN);
            simulation.start(CUSTODIAN);
        }
    }
    assert!(simulation.get_counter(CUSTODIAN, "custody_edits", "over_total") > 0);
    let byte_count = count_retained_bytes(&simulation, CUSTODIAN, &edits);
    assert!((400_000..=512 << 10).contains(&byte_count), "{byte_count}");
    for author in [HONEST_GUEST, 2] {
        let edit = submit_edit(&mut simulation, author, 1000 + author as u64);
        wait_until_saved(&mut simulation, SHORT_TIMEOUT, author, &edit);
    }
}

#[test]
fn endorsed_edits_do_not_use_up_the_total_for_unendorsed_ones() {
    let mut simulation = start_simulation(SimulationConfig::with_roles(2, 1, 2, 1));
    let edits = submit_large_edits(&mut simulation, 3, 0..60);
    wait_for_empty_outbox(&mut simulation, 3);
    assert!(count_retained_bytes(&simulation, 1, &edits) > 900_000);
    simulation.run_for(LONG_TIMEOUT);
    let fix = submit_edit(&mut simulation, 0, 0);
    simulation.wait_until_shown(SHORT_TIMEOUT, &fix);
    let proposal = submit_large_edits(&mut simulation, 3, 0..1).remove(0);
    wait_until_saved(&mut simulation, SHORT_TIMEOUT, 3, &proposal);
}

#[test]
fn endorsed_edit_is_saved_after_a_restart_behind_edits_that_no_custodian_has_room_for() {
    for is_accepted_before_restart in [true, false] {
        let mut config = SimulationConfig::with_roles(1, 1, 3, 1);
        config.policy.guest_allowance = Rate {
            per_minute: 0,
            burst: 0,
        };
        let mut simulation = start_simulation(config);
        let edits = submit_large_edits(&mut simulation, SPAMMER, 0..130);
        simulation.run_for(5 * LONG_TIMEOUT);
        let queued = Vec::from_iter(
            edits
                .iter()
                .filter(|edit| !is_saved(&simulation, SPAMMER, edit)),
        );
        assert!(queued.len() > 65, "{}", queued.len());
        let edit = queued[queued.len() - 1];
        let accept_edit = |simulation: &mut Simulation| {
            let endorsed = simulation.get_identity(0).endorse_edit(
                &simulation.get_community(),
                edit,
                bifrost_record::EndorsementKind::Review,
                simulation.get_signing_context(0, edit.header.payload.timestamp_ms),
            );
            crate::sync::write_winners(simulation, 0, &[endorsed.unwrap()]);
            simulation.wait_until_shown(5 * LONG_TIMEOUT, edit);
        };
        if is_accepted_before_restart {
            simulation.set_filter(|_, message| !matches!(message, Message::Custody(_)));
            accept_edit(&mut simulation);
            assert!(!is_saved(&simulation, SPAMMER, edit));
        }
        simulation.stop(SPAMMER);
        simulation.clear_filter();
        simulation.start(SPAMMER);
        simulation.wait_until_ready();
        if !is_accepted_before_restart {
            accept_edit(&mut simulation);
        }
        wait_until_saved(&mut simulation, LONG_TIMEOUT, SPAMMER, edit);
    }
}

#[test]
fn restart_does_not_refill_the_burst_of_a_member() {
    let mut config = SimulationConfig::with_members(3, 4);
    config.policy.member_rate = Rate {
        per_minute: 1,
        burst: 5,
    };
    let mut simulation = start_simulation(config);
    (0..5).for_each(|number| drop(submit_edit(&mut simulation, 1, number)));
    simulation.stop(1);
    simulation.run_for(Duration::from_secs(60));
    simulation.start(1);
    simulation.wait_until_ready();
    submit_edit(&mut simulation, 1, 5);
    let result = simulation.call(1, |peer| peer.submit_edit(create_request(6, "a")));
    assert!(matches!(result, Err(SubmitError::RateLimited(_))));
}
