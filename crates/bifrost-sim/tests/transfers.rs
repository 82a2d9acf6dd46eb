//! The transfer log and the gossip of transfer reports.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bifrost_protocol::Channel;
use bifrost_protocol::message::Message;
use bifrost_protocol::store::Table;
use bifrost_protocol::transfers::{HostIdentity, Offer, ReporterKey, TransfersMessage};
use bifrost_record::PeerId;
use bifrost_reputation::{Counters, Pair, ReportVersion, Transfer, TransferReport};
use bifrost_sim::{Blueprint, Simulation};

const GIGABYTE: u64 = 1_000_000_000;
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
const SEEDS: std::ops::Range<u64> = 0..8;

/// A peer that has uploaded to the reporter, and is not part of the simulation.
const SOURCE: PeerId = PeerId([9; 32]);

const VIEWER: usize = 1;

/// Starts `peer_count` members, of which two thirds accept no inbound connection.
fn start_cluster(seed: u64, peer_count: usize) -> Simulation {
    let mut blueprint = Blueprint::with_members(seed, peer_count);
    for (index, peer) in blueprint.peers.iter_mut().enumerate() {
        peer.inbound = index % 3 == 0;
    }
    let mut simulation = Simulation::new(blueprint);
    simulation.wait_until_ready();
    simulation.run_for(Duration::from_secs(20));
    simulation
}

fn find_non_neighbor(simulation: &Simulation, index: usize) -> usize {
    let neighbors = simulation.list_neighbors(index);
    (2..simulation.count_peers())
        .rfind(|other| !neighbors.contains(other))
        .unwrap()
}

fn record_download(
    simulation: &mut Simulation,
    index: usize,
    partner: PeerId,
    downloaded_bytes: u64,
) {
    let transfer = Transfer {
        partner,
        uploaded_bytes: 0,
        downloaded_bytes,
    };
    simulation
        .call(index, |peer| peer.record_transfers(&[transfer]))
        .unwrap();
}

/// Lets the viewer receive so much from `reporter` that it credits all the reporter's downloads.
fn record_viewer_download(simulation: &mut Simulation, reporter: usize) {
    let reporter_id = simulation.get_peer_id(reporter);
    record_download(simulation, VIEWER, reporter_id, 1000 * GIGABYTE);
}

fn get_credit(simulation: &Simulation, index: usize, peer: &PeerId) -> u64 {
    simulation
        .get_peer(index)
        .get_reputation()
        .get_credit_bytes(peer)
}

fn wait_until_credited(simulation: &mut Simulation, expected_bytes: u64) {
    simulation.wait_until(DELIVERY_TIMEOUT, "the second-hand credit", |simulation| {
        get_credit(simulation, VIEWER, &SOURCE) == expected_bytes
    });
}

fn wait_until_downloaded(simulation: &mut Simulation, index: usize, expected_bytes: u64) {
    simulation.wait_until(DELIVERY_TIMEOUT, "the recovered log", |simulation| {
        let log = simulation.get_peer(index).get_reputation().get_log();
        log.get_counters(&SOURCE).downloaded_bytes == expected_bytes
    });
}

#[test]
fn report_and_its_updates_reach_a_viewer_that_is_not_a_neighbor() {
    for seed in SEEDS {
        let mut simulation = start_cluster(seed, 50);
        let reporter = find_non_neighbor(&simulation, VIEWER);
        record_viewer_download(&mut simulation, reporter);
        simulation.run_for(Duration::from_secs(seed * 5));
        for update_count in 1..=4 {
            record_download(&mut simulation, reporter, SOURCE, GIGABYTE);
            wait_until_credited(&mut simulation, update_count * GIGABYTE);
            simulation.run_for(Duration::from_secs(30));
        }
    }
}

#[test]
fn report_reaches_the_viewer_after_its_reporter_has_left() {
    for seed in SEEDS {
        let mut simulation = start_cluster(seed, 50);
        let reporter = find_non_neighbor(&simulation, VIEWER);
        record_download(&mut simulation, reporter, SOURCE, GIGABYTE);
        simulation.run_for(Duration::from_secs(1));
        simulation.kill(reporter);
        simulation.run_for(Duration::from_secs(60));
        record_viewer_download(&mut simulation, reporter);
        wait_until_credited(&mut simulation, GIGABYTE);
    }
}

#[test]
fn returning_viewer_keeps_its_view_and_gets_the_version_that_it_missed() {
    for seed in SEEDS {
        let mut simulation = start_cluster(seed, 50);
        let reporter = find_non_neighbor(&simulation, VIEWER);
        record_download(&mut simulation, reporter, SOURCE, GIGABYTE);
        record_viewer_download(&mut simulation, reporter);
        wait_until_credited(&mut simulation, GIGABYTE);
        simulation.stop(VIEWER);
        record_download(&mut simulation, reporter, SOURCE, GIGABYTE);
        simulation.run_for(Duration::from_secs(1));
        simulation.stop(reporter);
        simulation.start(VIEWER);
        assert_eq!(get_credit(&simulation, VIEWER, &SOURCE), GIGABYTE);
        wait_until_credited(&mut simulation, 2 * GIGABYTE);
    }
}

#[test]
fn transfer_is_confirmed_and_reported_only_once_durable() {
    let mut simulation = start_cluster(1, 4);
    record_viewer_download(&mut simulation, 2);
    simulation.set_disk_full(2, true);
    record_download(&mut simulation, 2, SOURCE, GIGABYTE);
    let is_confirmed = Arc::new(AtomicBool::new(false));
    let flag = is_confirmed.clone();
    simulation.call(2, |peer| {
        peer.run_when_durable(move |_| flag.store(true, Ordering::Relaxed))
    });
    simulation.run_for(DELIVERY_TIMEOUT);
    assert!(!is_confirmed.load(Ordering::Relaxed));
    assert_eq!(get_credit(&simulation, VIEWER, &SOURCE), 0);

    simulation.set_disk_full(2, false);
    simulation.wait_until(DELIVERY_TIMEOUT, "the confirmation", |_| {
        is_confirmed.load(Ordering::Relaxed)
    });
    simulation.kill_keeping_writes(2, 0);
    simulation.start(2);
    assert_eq!(get_credit(&simulation, 2, &SOURCE), GIGABYTE / 2);
    wait_until_credited(&mut simulation, GIGABYTE);
}

#[test]
fn wiped_peer_recovers_its_log_beneath_newer_transfers() {
    for seed in SEEDS {
        let mut simulation = start_cluster(seed, 30);
        record_download(&mut simulation, VIEWER, SOURCE, 2 * GIGABYTE);
        simulation.run_for(Duration::from_secs(2));
        simulation.wipe(VIEWER);
        simulation.start(VIEWER);
        record_download(&mut simulation, VIEWER, SOURCE, GIGABYTE);
        wait_until_downloaded(&mut simulation, VIEWER, 3 * GIGABYTE);
        simulation.run_for(Duration::from_secs(60));
        simulation.stop(VIEWER);
        simulation.start(VIEWER);
        simulation.run_for(Duration::from_secs(60));
        assert_eq!(get_credit(&simulation, VIEWER, &SOURCE), 3 * GIGABYTE / 2);
    }
}

#[test]
fn restored_peer_recovers_its_log_and_then_the_reports_of_its_uploaders() {
    for seed in SEEDS {
        let mut simulation = start_cluster(seed, 30);
        let reporter = find_non_neighbor(&simulation, VIEWER);
        record_download(&mut simulation, VIEWER, PeerId([8; 32]), 5);
        simulation.run_for(Duration::from_secs(2));
        let snapshot = simulation.take_snapshot(VIEWER);
        record_download(&mut simulation, reporter, SOURCE, GIGABYTE);
        record_viewer_download(&mut simulation, reporter);
        simulation.run_for(Duration::from_secs(2));
        simulation.restore(VIEWER, &snapshot);
        simulation.start(VIEWER);
        assert_eq!(get_credit(&simulation, VIEWER, &SOURCE), 0);
        wait_until_credited(&mut simulation, GIGABYTE);
    }
}

#[test]
fn update_of_a_large_report_travels_as_a_delta() {
    let mut simulation = start_cluster(1, 20);
    let reporter = find_non_neighbor(&simulation, VIEWER);
    for index in 0..=u8::MAX {
        record_download(&mut simulation, reporter, PeerId([index; 32]), GIGABYTE);
    }
    record_viewer_download(&mut simulation, reporter);
    wait_until_credited(&mut simulation, GIGABYTE);
    let get_received_bytes = |simulation: &Simulation| {
        simulation.get_counter(VIEWER, "received_message_bytes", "transfers")
    };
    simulation.run_for(DELIVERY_TIMEOUT);
    let first_bytes = get_received_bytes(&simulation);
    assert!(
        (9_000..18_000).contains(&first_bytes),
        "one copy of the report, not {first_bytes} bytes"
    );

    record_download(&mut simulation, reporter, SOURCE, GIGABYTE);
    wait_until_credited(&mut simulation, 2 * GIGABYTE);
    assert!(get_received_bytes(&simulation) - first_bytes < 500);
}

#[test]
fn report_that_nobody_needs_stays_with_its_replicas() {
    let mut simulation = start_cluster(1, 30);
    record_download(&mut simulation, VIEWER, SOURCE, GIGABYTE);
    simulation.run_for(Duration::from_secs(600));
    let holders = (0..30).filter(|&index| {
        let reader = bifrost_protocol::store::Store::get_reader(simulation.get_store(index));
        !reader
            .list_metadata(Table::TransferReports, &[], 1)
            .unwrap()
            .is_empty()
    });
    assert_eq!(holders.count(), 4);
}

/// Lets peer 2 offer the highest possible version of peer 3's report to the viewer, and returns
/// once the viewer has asked for it.
fn make_false_offer(simulation: &mut Simulation) {
    let fetch_count = Arc::new(AtomicUsize::new(0));
    let counter = fetch_count.clone();
    simulation.set_filter(move |envelope, message| {
        let is_withheld = envelope.destination == 2
            && matches!(message, Message::Transfers(TransfersMessage::Fetch { .. }));
        counter.fetch_add(usize::from(is_withheld), Ordering::Relaxed);
        !is_withheld
    });
    record_viewer_download(simulation, 3);
    simulation.run_for(Duration::from_secs(10));
    fetch_count.store(0, Ordering::Relaxed);
    let key = ReporterKey::from(&simulation.get_peer_id(3));
    let offer = TransfersMessage::Offer {
        key,
        offer: Offer {
            version: ReportVersion(u64::MAX),
            relay_count: 0,
        },
    };
    assert!(simulation.inject_message(2, VIEWER, Channel::Control, offer));
    simulation.wait_until(DELIVERY_TIMEOUT, "the fetch", |_| {
        fetch_count.load(Ordering::Relaxed) > 0
    });
}

fn start_full_mesh() -> Simulation {
    let mut simulation = Simulation::new(Blueprint::with_members(1, 5));
    simulation.wait_until(Duration::from_secs(60), "a full mesh", |simulation| {
        (0..5).all(|index| simulation.list_neighbors(index).len() == 4)
    });
    simulation
}

#[test]
fn withheld_offer_does_not_block_the_real_report() {
    let mut simulation = start_full_mesh();
    make_false_offer(&mut simulation);
    record_download(&mut simulation, 3, SOURCE, GIGABYTE);
    wait_until_credited(&mut simulation, GIGABYTE);
}

#[test]
fn forged_report_is_rejected_and_its_sender_disconnected() {
    let mut simulation = start_full_mesh();
    make_false_offer(&mut simulation);
    let counters = Counters {
        downloaded_bytes: GIGABYTE,
        ..Counters::default()
    };
    let pairs = vec![Pair {
        partner: SOURCE,
        counters,
    }];
    let report = TransferReport {
        reporter: simulation.get_peer_id(2),
        run_id: 0,
        totals: counters,
        pairs,
    };
    let mut forgery = simulation
        .get_identity(2)
        .sign(&simulation.get_community(), report)
        .unwrap()
        .into_signed();
    forgery.payload.reporter = simulation.get_peer_id(3);
    assert!(simulation.inject_message(
        2,
        VIEWER,
        Channel::Bulk,
        TransfersMessage::Report(forgery.into())
    ));
    simulation.wait_until(DELIVERY_TIMEOUT, "the disconnection", |simulation| {
        !simulation.list_neighbors(VIEWER).contains(&2)
    });
    assert_eq!(get_credit(&simulation, VIEWER, &SOURCE), 0);
}

#[test]
fn host_is_identified_only_through_a_link_and_the_binding_expires() {
    let mut simulation = start_cluster(1, 100);
    let neighbors = simulation.list_neighbors(VIEWER);
    let host = (0..100)
        .step_by(3)
        .find(|index| !neighbors.contains(index))
        .unwrap();
    let address = simulation.get_address(host);
    let identify_host = |simulation: &mut Simulation| {
        simulation.call(VIEWER, |peer| {
            peer.identify_hosts(&[address.ip()], &[address.port()])
        })[0]
    };
    assert_eq!(identify_host(&mut simulation), HostIdentity::Unknown);
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(
        identify_host(&mut simulation),
        HostIdentity::Peer(simulation.get_peer_id(host))
    );
    simulation.stop(host);
    simulation.run_for(Duration::from_secs(600));
    identify_host(&mut simulation);
    simulation.run_for(Duration::from_secs(400));
    assert_eq!(identify_host(&mut simulation), HostIdentity::Unknown);
}
