//! Which edits count as older than the period of a rollback.

use bifrost_protocol::authority::{CommandError, RollbackRequest};

use super::revocations::{get_target, wait_until_titles};
use super::rollback::{
    get_unix_ms, make_rollback, miss_start_of_period, start_rollback, start_rollback_at,
    submit_chain,
};
use super::*;

const HOUR_MS: i64 = 3_600_000;

/// Returns a rollback of peer `index` whose period begins now.
fn begin_period(simulation: &Simulation, index: usize) -> RollbackRequest {
    RollbackRequest {
        since_ms: get_unix_ms(simulation),
        ..make_rollback(get_target(simulation, index), false)
    }
}

#[test]
fn absence_that_begins_with_an_empty_catalog_makes_the_period_ambiguous() {
    let mut simulation = start_community(SimulationConfig::with_roles(1, 2, 4, 0));
    simulation.run_for(seconds(60));
    simulation.stop(1);
    submit_chain(&mut simulation, 0, &[(2, "Earlier")]);
    simulation.run_for(seconds(60));
    let request = begin_period(&simulation, 2);
    submit_chain(&mut simulation, 1, &[(2, "Spam")]);
    // The first start ends before any neighbor answers.
    simulation.partition(&[vec![1], vec![0, 2, 3, 4, 5]]);
    simulation.start(1);
    simulation.run_for(seconds(2));
    simulation.stop(1);
    simulation.heal();
    simulation.start(1);
    simulation.run_for(seconds(60));
    let result = start_rollback_at(&mut simulation, 1, &request);
    assert!(
        matches!(result, Err(CommandError::Conflict(_))),
        "{result:?}"
    );
}

#[test]
fn repeated_rollback_keeps_the_edit_that_the_first_one_restored() {
    let (mut simulation, mut request) = miss_start_of_period(Simulation::stop);
    request.trusts_timestamps = true;
    simulation.set_filter(|_, message| message.get_kind() != "custody");
    simulation.run_for(seconds(1));
    for is_blocking in [false, true] {
        request.is_blocking = is_blocking;
        start_rollback(&mut simulation, &request).unwrap();
        simulation.run_for(seconds(10));
        assert_eq!(get_title(&simulation, 4, 1), "Earlier");
    }
}

#[test]
fn arrival_under_a_fast_clock_does_not_put_an_edit_in_the_period() {
    // The wrong arrival time is after the rollback, or within its period.
    for (offset_ms, is_restarted) in [(HOUR_MS, false), (600_000, false), (600_000, true)] {
        let mut simulation = start_community(SimulationConfig::with_members(2, 5).with_catalog(2));
        simulation.set_clock_offset(0, offset_ms);
        submit_chain(&mut simulation, 0, &[(2, "Earlier")]);
        if is_restarted {
            simulation.stop(0);
        }
        simulation.set_clock_offset(0, 0);
        if is_restarted {
            simulation.start(0);
        }
        simulation.run_for(seconds(120));
        let mut request = begin_period(&simulation, 2);
        submit_chain(&mut simulation, 1, &[(2, "Spam")]);
        simulation.run_for(seconds(900));
        let error = start_rollback(&mut simulation, &request).unwrap_err();
        assert!(error.to_string().contains("clock"), "{error}");
        request.trusts_timestamps = true;
        start_rollback(&mut simulation, &request).unwrap();
        wait_until_titles(&mut simulation, &["Earlier", "Video 1"]);
    }
}

/// Returns the title after a rollback whose issuer lacks a backdated edit of peer `vandal`.
pub(super) fn roll_back_unreceived_edit(is_granted_in_period: bool) -> String {
    let mut simulation = start_community(SimulationConfig::with_roles(3, 1, 4, 1).with_catalog(1));
    let vandal = if is_granted_in_period { 5 } else { 4 };
    let request = begin_period(&simulation, vandal);
    set_role(&mut simulation, 0, vandal, Role::Member);
    simulation.set_clock_offset(vandal, -48 * HOUR_MS);
    simulation.partition(&[vec![0], (1..6).collect()]);
    submit_edit(&mut simulation, vandal, 0, "Spam");
    simulation.run_for(seconds(30));
    assert_eq!(get_title(&simulation, 1, 0), "Spam");
    start_rollback(&mut simulation, &request).unwrap();
    simulation.heal();
    wait_until_converged(&mut simulation);
    submit_chain(&mut simulation, 1, &[(vandal, "Later")]);
    get_title(&simulation, 1, 0)
}

#[test]
fn rollback_covers_an_unreceived_backdated_edit_under_a_grant_from_the_period() {
    assert_eq!(roll_back_unreceived_edit(true), "Video 0");
}
