//! Guests that ignore refusals, and the reports that members gossip about them.

use std::ops::Range;

use bifrost_protocol::Channel;
use bifrost_protocol::broadcast::BroadcastMessage;
use bifrost_protocol::custody::{BatchContent, CustodyMessage, SaveState};
use bifrost_protocol::overlay::{OverlayMessage, SuspectReport};
use bifrost_protocol::packing::AddressedEdit;

use crate::allowance::{PRICE_BYTES, count_shown, record_upload, submit_steadily};
use crate::*;

const MEMBER_COUNT: usize = 20;

/// Starts the members, and `guest_count` guests that accept no inbound link.
fn start_with_guests(seed: u64, guest_count: usize) -> Simulation {
    let mut blueprint = Blueprint::with_roles(seed, 1, MEMBER_COUNT - 1, guest_count);
    for spec in &mut blueprint.peers[MEMBER_COUNT..] {
        spec.inbound = false;
    }
    start_community(blueprint)
}

fn sign_spam(simulation: &Simulation, author: usize) -> Edit {
    let basis = Basis::Ordinary {
        anchor: None,
        edit_number: 1,
    };
    let video_number = simulation.get_time().as_micros() as u64 + author as u64;
    sign_with_basis(simulation, author, video_number, basis, None, "Spam")
}

/// Has `source` tell all its neighbors that `suspects` broke a rule.
fn send_reports(simulation: &mut Simulation, source: usize, suspects: Range<usize>) {
    let community = simulation.get_community();
    let reports: Vec<_> = suspects
        .map(|index| SuspectReport::from_address(&community, simulation.get_address(index)))
        .collect();
    for neighbor in simulation.list_neighbors(source) {
        let message = OverlayMessage::SuspectReports(reports.clone());
        simulation.inject_message(source, neighbor, Channel::Control, message);
    }
    simulation.run_for(seconds(5));
}

fn count_links(simulation: &Simulation, index: usize, peers: &Range<usize>) -> usize {
    let neighbors = simulation.list_neighbors(index).into_iter();
    neighbors.filter(|index| peers.contains(index)).count()
}

fn restart_peer(simulation: &mut Simulation, index: usize) {
    simulation.stop(index);
    simulation.run_for(seconds(1));
    simulation.start(index);
}

#[test]
fn ring_that_ignores_pauses_loses_its_links_and_gets_few_new_ones() {
    let (honest_guest, ring) = (MEMBER_COUNT, MEMBER_COUNT + 1..MEMBER_COUNT + 61);
    let mut simulation = start_with_guests(1, 61);
    submit_steadily(&mut simulation, ring.clone(), 5000, seconds(15), "Spam");
    let run_ring = |simulation: &mut Simulation, round_count| {
        for _ in 0..round_count {
            for author in ring.clone() {
                let edit = sign_spam(simulation, author);
                for custodian in simulation.list_neighbors(author) {
                    let content = BatchContent::Whole(vec![edit.clone()]);
                    let batch = u64::MAX;
                    let request = CustodyMessage::Request { batch, content };
                    simulation.inject_message(author, custodian, Channel::Datagram, request);
                }
            }
            simulation.run_for(seconds(5));
        }
    };
    run_ring(&mut simulation, 12);
    // A member that was offline learns the suspects from its first neighbors.
    restart_peer(&mut simulation, 5);
    simulation.run_for(seconds(5));
    assert_eq!(
        simulation.get_counter(5, "suspects", "recorded"),
        ring.len() as u64
    );
    let opened_before = sum_counter(&simulation, "links", "opened");
    run_ring(&mut simulation, 36);
    // Both ends count a link. Each member admits one suspect a minute, and replaces a few links.
    let opened_count = (sum_counter(&simulation, "links", "opened") - opened_before) / 2;
    assert!(
        opened_count <= 5 * MEMBER_COUNT as u64,
        "{opened_count} links opened in 3 minutes"
    );
    let link_count: usize = (0..MEMBER_COUNT)
        .map(|member| count_links(&simulation, member, &ring))
        .sum();
    assert!(
        link_count <= MEMBER_COUNT,
        "the ring keeps {link_count} links"
    );
    let edit = submit_edit(&mut simulation, honest_guest, 0, "By a guest");
    simulation.wait_until(seconds(1), "the guest's edit", |simulation| {
        (0..MEMBER_COUNT).all(|index| simulation.is_showing(index, &edit))
    });
}

#[test]
fn unendorsed_push_closes_the_link_only_during_an_attack() {
    let (guest, ring) = (MEMBER_COUNT, MEMBER_COUNT + 1..MEMBER_COUNT + 31);
    let mut simulation = start_with_guests(2, 31);
    let push_spam = |simulation: &mut Simulation| {
        let edit = AddressedEdit::pack_whole(&sign_spam(simulation, guest));
        let member = simulation.list_neighbors(guest).into_iter().min().unwrap();
        let message = BroadcastMessage::Flood(edit);
        simulation.inject_message(guest, member, Channel::Datagram, message);
        simulation.run_for(seconds(1));
        sum_counter(simulation, "links", "unendorsed_push")
    };
    assert_eq!(push_spam(&mut simulation), 0);
    submit_steadily(&mut simulation, ring, 5000, seconds(15), "Spam");
    assert_eq!(push_spam(&mut simulation), 1);
}

#[test]
fn guests_that_obey_refusals_become_no_suspects_despite_loss_and_delay() {
    let guests = MEMBER_COUNT..MEMBER_COUNT + 40;
    let mut simulation = start_with_guests(3, guests.len());
    guests
        .clone()
        .for_each(|index| simulation.set_loss(index, 0.05));
    submit_steadily(&mut simulation, guests.clone(), 3000, seconds(60), "Spam");
    simulation.set_jitter(Duration::from_millis(1500));
    submit_steadily(&mut simulation, guests, 3000, seconds(150), "Spam");
    assert!(sum_counter(&simulation, "custody_edits", "refused") > 100);
    assert_eq!(sum_counter(&simulation, "suspects", "recorded"), 0);
}

#[test]
fn falsely_reported_guest_still_catches_up_and_saves_its_edit() {
    let guest = MEMBER_COUNT;
    let mut simulation = start_with_guests(4, 2);
    send_reports(&mut simulation, guest + 1, guest..guest + 1);
    assert_eq!(sum_counter(&simulation, "suspects", "recorded"), 0);
    let neighbors = simulation.list_neighbors(guest);
    send_reports(&mut simulation, 1, guest..guest + 1);
    assert_eq!(
        sum_counter(&simulation, "suspects", "recorded"),
        MEMBER_COUNT as u64 - 1
    );
    assert_eq!(simulation.list_neighbors(guest), neighbors);
    restart_peer(&mut simulation, guest);
    assert!(simulation.wait_until_ready() < seconds(2));
    let edit = submit_edit(&mut simulation, guest, 0, "By a guest");
    simulation.run_for(seconds(60));
    assert_eq!(count_shown(&simulation, "By a guest"), 0);
    let status = simulation.get_peer(guest).get_custody_status(&edit.id());
    assert_eq!(status.unwrap().state, SaveState::Saved);
}

#[test]
fn member_and_uploader_at_suspect_addresses_link_while_a_ring_takes_the_shared_rate() {
    let (member, uploader, recipient) = (7, MEMBER_COUNT, 3);
    let mut simulation = start_with_guests(5, 101);
    record_upload(&mut simulation, uploader, recipient, 2 * PRICE_BYTES);
    send_reports(&mut simulation, 1, 0..MEMBER_COUNT + 101);
    for index in uploader + 1..uploader + 101 {
        simulation.stop(index);
        simulation.start(index);
    }
    simulation.run_for(seconds(20));
    assert!(sum_counter(&simulation, "suspects", "challenged") > 0);
    restart_peer(&mut simulation, member);
    restart_peer(&mut simulation, uploader);
    simulation.wait_until(seconds(10), "links of trusted keys", |simulation| {
        count_links(simulation, member, &(0..MEMBER_COUNT)) >= 8
            && simulation.list_neighbors(uploader).contains(&recipient)
            && simulation.is_ready(uploader)
    });
    submit_edit(&mut simulation, uploader, 0, "Paid");
    simulation.run_for(seconds(2));
    assert_eq!(count_shown(&simulation, "Paid"), 1);
}

#[test]
fn falsely_reported_guest_returns_to_its_neighbors_while_a_ring_takes_the_shared_rate() {
    let (guest, ring) = (MEMBER_COUNT, MEMBER_COUNT + 1..MEMBER_COUNT + 101);
    let mut simulation = start_with_guests(6, 101);
    send_reports(&mut simulation, 1, guest..ring.end);
    ring.clone().for_each(|index| simulation.stop(index));
    ring.for_each(|index| simulation.start(index));
    simulation.run_for(seconds(130));
    assert!(sum_counter(&simulation, "suspects", "challenged") > 0);
    restart_peer(&mut simulation, guest);
    simulation.wait_until(seconds(5), "the guest's catch-up", |simulation| {
        simulation.is_ready(guest) && count_links(simulation, guest, &(0..MEMBER_COUNT)) >= 6
    });
}
