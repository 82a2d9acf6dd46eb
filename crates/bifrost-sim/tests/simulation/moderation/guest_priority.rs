//! Which guests the allowance serves during an attack, and how it follows honest demand.

use std::ops::Range;

use bifrost_protocol::Channel;
use bifrost_protocol::admission::{AdmissionMessage, EndorsementMessage};
use bifrost_protocol::custody::SaveState;
use bifrost_protocol::packing::AddressedEdit;

use super::allowance::{count_shown, submit_large_edit, submit_steadily};
use super::*;

const MEMBER_COUNT: usize = 10;
const GUEST: usize = MEMBER_COUNT;
const RING: Range<usize> = GUEST + 1..GUEST + 21;

/// Starts the members, the guest, the ring, and `extra_count` further guests.
fn start_with_ring(seed: u64, extra_count: usize) -> Simulation {
    start_community(SimulationConfig::with_roles(
        seed,
        1,
        MEMBER_COUNT - 1,
        1 + RING.len() + extra_count,
    ))
}

fn run_attack(simulation: &mut Simulation, duration: Duration) {
    submit_steadily(simulation, RING, 3000, duration, "Spam");
}

fn start_attack(simulation: &mut Simulation) {
    run_attack(simulation, seconds(40));
    assert!(simulation.call(0, |peer| peer.get_allowance_status().is_under_attack));
}

/// Sends a request for a new edit past the author's own limits, as a modified peer would.
fn inject_request(simulation: &mut Simulation, author: usize, title: &str) {
    let basis = Basis::Ordinary {
        anchor: None,
        edit_number: 1,
    };
    let video_number = u64::MAX - simulation.get_time().as_micros() as u64 - author as u64;
    let edit = sign_with_basis(simulation, author, video_number, basis, None, title);
    let request = EndorsementMessage::Request {
        id: [0; 8],
        edit: Box::new(AddressedEdit::pack_whole(&edit)),
        is_from_attack: false,
    };
    let member = simulation.list_neighbors(author).into_iter().min().unwrap();
    simulation.inject_message(
        author,
        member,
        Channel::Datagram,
        AdmissionMessage::Endorsement(request),
    );
}

#[test]
fn guest_that_edited_before_an_attack_keeps_its_rate_and_its_large_edits() {
    let mut simulation = start_with_ring(1, 0);
    submit_steadily(&mut simulation, GUEST..GUEST + 1, 60, seconds(30), "Before");
    start_attack(&mut simulation);
    for number in 100..160 {
        let edit = match number {
            159 => submit_large_edit(&mut simulation, GUEST, "Honest"),
            _ => submit_edit(&mut simulation, GUEST, number, "Honest"),
        };
        run_attack(&mut simulation, seconds(1));
        assert!(
            simulation.is_showing(0, &edit),
            "edit {number} is not shown"
        );
    }
}

#[test]
fn newcomer_is_served_during_an_attack_while_its_large_edit_is_pending() {
    let mut simulation = start_with_ring(2, 0);
    start_attack(&mut simulation);
    submit_large_edit(&mut simulation, GUEST, "Large");
    for number in 100..105 {
        run_attack(&mut simulation, seconds(5));
        let edit = submit_edit(&mut simulation, GUEST, number, "Small");
        simulation.wait_until_shown(seconds(1), &edit);
    }
    assert_eq!(count_shown(&simulation, "Large"), 0);
}

#[test]
fn members_that_restart_during_an_attack_recover_the_quotas() {
    let mut simulation = start_with_ring(3, 0);
    submit_edit(&mut simulation, GUEST, 0, "Before");
    simulation.run_for(seconds(20));
    start_attack(&mut simulation);
    for member in 0..MEMBER_COUNT {
        simulation.stop(member);
        simulation.start(member);
        run_attack(&mut simulation, seconds(8));
    }
    let edit = submit_large_edit(&mut simulation, GUEST, "Large");
    simulation.wait_until_shown(seconds(1), &edit);
}

#[test]
fn new_keys_at_new_addresses_get_only_the_share_of_newcomers() {
    let mut simulation = start_with_ring(4, 80);
    start_attack(&mut simulation);
    for author in RING.end..RING.end + 80 {
        inject_request(&mut simulation, author, "Rotated");
        run_attack(&mut simulation, Duration::from_millis(500));
    }
    // The burst is 15, and 40 s add 24.
    let shown_count = count_shown(&simulation, "Rotated");
    assert!((15..=15 + 24).contains(&shown_count), "{shown_count} shown");
}

#[test]
fn heavy_requesters_that_declare_their_edits_new_leave_the_share_of_newcomers() {
    let mut simulation = start_with_ring(5, 0);
    start_attack(&mut simulation);
    for author in RING {
        inject_request(&mut simulation, author, "Injected");
        run_attack(&mut simulation, Duration::from_millis(200));
    }
    let shown_count = count_shown(&simulation, "Injected");
    assert!(shown_count <= 3, "{shown_count} shown");
    let edit = submit_edit(&mut simulation, GUEST, 0, "By a newcomer");
    simulation.wait_until_shown(seconds(1), &edit);
}

#[test]
fn endorsed_edits_leave_the_custody_rate_to_pending_ones() {
    let mut simulation = start_with_ring(6, 0);
    start_attack(&mut simulation);
    for number in 100..140 {
        submit_edit(&mut simulation, GUEST, number, "Small");
        run_attack(&mut simulation, seconds(2));
    }
    for number in 0..4 {
        let edit = submit_large_edit(&mut simulation, GUEST, &format!("Large {number}"));
        run_attack(&mut simulation, seconds(2));
        let status = simulation.get_peer(GUEST).get_custody_status(&edit.id());
        assert_eq!(status.unwrap().state, SaveState::Saved, "edit {number}");
        assert!(!simulation.is_showing(0, &edit));
    }
}

#[test]
fn allowance_follows_three_times_the_usual_demand() {
    let mut simulation = start_with_ring(7, 0);
    let mut edit_count = 0;
    // The policy's rate alone would exhaust the burst in the sixth minute.
    for _ in 0..10 {
        edit_count += submit_steadily(&mut simulation, RING, 171, seconds(60), "Honest");
        assert_eq!(count_shown(&simulation, "Honest"), edit_count);
    }
}

#[test]
fn backlog_of_a_heavy_requester_delays_no_new_edit() {
    let mut simulation = start_with_ring(8, 0);
    start_attack(&mut simulation);
    simulation.run_for(seconds(600));
    let edit = submit_edit(&mut simulation, RING.start, 0, "After the attack");
    simulation.run_for(seconds(1));
    let author = simulation.get_peer(RING.start);
    let status = author.get_custody_status(&edit.id());
    assert_eq!(status.unwrap().state, SaveState::Saved);
}
