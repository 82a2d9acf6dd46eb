//! The recovery of the transfer log after a lost or restored disk.

use std::time::Duration;

use bifrost_protocol::message::Message;
use bifrost_protocol::transfers::{ReportMessage, TransfersMessage};
use bifrost_sim::Simulation;

use super::{GIGABYTE, SOURCE, record_download, start_cluster};

const PEER_COUNT: usize = 9;
const REPORTER: usize = 1;
const HOLDERS: [usize; 3] = [6, 7, 8];
const OTHERS: [usize; 5] = [0, 2, 3, 4, 5];

fn get_logged_bytes(simulation: &Simulation) -> u64 {
    let log = simulation.get_peer(REPORTER).get_reputation().get_log();
    assert_eq!(log.get_totals(), log.get_counters(&SOURCE));
    log.get_totals().downloaded_bytes
}

fn log_gigabytes(simulation: &mut Simulation, gigabyte_count: u64) {
    record_download(simulation, REPORTER, SOURCE, gigabyte_count * GIGABYTE);
    simulation.run_for(Duration::from_secs(45));
}

fn isolate_reporter(simulation: &mut Simulation) {
    simulation.partition(&[vec![REPORTER], [&HOLDERS[..], &OTHERS].concat()]);
}

fn restart_peer(simulation: &mut Simulation, index: usize) {
    simulation.stop(index);
    simulation.start(index);
}

#[test]
fn restarts_between_a_restore_and_its_recovery_lose_no_transfer() {
    for restart_count in [1, 20] {
        let mut simulation = start_cluster(restart_count, PEER_COUNT);
        log_gigabytes(&mut simulation, 100);
        let snapshot = simulation.take_snapshot(REPORTER);
        log_gigabytes(&mut simulation, 9);
        simulation.restore(REPORTER, &snapshot);
        isolate_reporter(&mut simulation);
        simulation.start(REPORTER);
        for _ in 0..restart_count {
            log_gigabytes(&mut simulation, 1);
            restart_peer(&mut simulation, REPORTER);
        }
        simulation.heal();
        simulation.run_for(Duration::from_secs(90));
        let expected_bytes = (109 + restart_count) * GIGABYTE;
        assert_eq!(get_logged_bytes(&simulation), expected_bytes);
    }
}

/// Only [`HOLDERS`], which subscribe to the report, get its last 3 GB of 4 GB. They are stopped
/// while the reporter returns to a backup with 1 GB, and publishes `new_gigabyte_count` more.
fn publish_without_missed_report(new_gigabyte_count: u64) -> Simulation {
    let mut simulation = start_cluster(1, PEER_COUNT);
    log_gigabytes(&mut simulation, 1);
    let snapshot = simulation.take_snapshot(REPORTER);
    OTHERS.into_iter().for_each(|index| simulation.stop(index));
    let reporter_id = simulation.get_peer_id(REPORTER);
    for holder in HOLDERS {
        record_download(&mut simulation, holder, reporter_id, GIGABYTE);
    }
    log_gigabytes(&mut simulation, 3);
    simulation.restore(REPORTER, &snapshot);
    HOLDERS.into_iter().for_each(|index| simulation.stop(index));
    OTHERS.into_iter().for_each(|index| simulation.start(index));
    simulation.start(REPORTER);
    log_gigabytes(&mut simulation, new_gigabyte_count);
    let expected_bytes = (1 + new_gigabyte_count) * GIGABYTE;
    assert_eq!(get_logged_bytes(&simulation), expected_bytes);
    simulation
}

fn start_holders(simulation: &mut Simulation) {
    for holder in HOLDERS {
        simulation.start(holder);
    }
    simulation.run_for(Duration::from_secs(60));
}

#[test]
fn subscribers_return_a_missed_report_with_a_higher_or_lower_version() {
    for new_gigabyte_count in [2, 10] {
        let mut simulation = publish_without_missed_report(new_gigabyte_count);
        start_holders(&mut simulation);
        let expected_bytes = (4 + new_gigabyte_count) * GIGABYTE;
        assert_eq!(get_logged_bytes(&simulation), expected_bytes);
    }
}

#[test]
fn displaced_report_survives_a_lost_message_and_a_restart_of_its_holders() {
    let mut simulation = publish_without_missed_report(10);
    simulation.set_filter(|_, message| {
        !matches!(message, Message::Transfers(TransfersMessage::Routed(routed))
            if matches!(routed.content, ReportMessage::Displaced(_)))
    });
    start_holders(&mut simulation);
    assert_eq!(get_logged_bytes(&simulation), 11 * GIGABYTE);
    HOLDERS.into_iter().for_each(|index| simulation.stop(index));
    simulation.set_filter(|_, _| true);
    start_holders(&mut simulation);
    assert_eq!(get_logged_bytes(&simulation), 14 * GIGABYTE);
}

#[test]
fn guest_recovers_the_largest_report_after_each_of_three_disk_losses() {
    const GUEST: usize = 8;
    let mut simulation = Simulation::new(bifrost_sim::SimulationConfig::with_roles(
        1,
        1,
        GUEST - 1,
        1,
    ));
    simulation.wait_until_ready();
    let transfers = Vec::from_iter((0..2048_u64).map(|index| bifrost_reputation::Transfer {
        partner: bifrost_record::PeerId(blake3::hash(&index.to_le_bytes()).into()),
        uploaded_bytes: index % 2 * GIGABYTE,
        downloaded_bytes: (1 - index % 2) * GIGABYTE,
    }));
    for disk_count in 1..=3 {
        (simulation.call(GUEST, |peer| peer.record_transfers(&transfers))).unwrap();
        // The relays' budget for guests carries about one such report an hour.
        simulation.run_for(Duration::from_secs(3600));
        simulation.wipe(GUEST);
        simulation.start(GUEST);
        simulation.run_for(Duration::from_secs(60));
        let log = simulation.get_peer(GUEST).get_reputation().get_log();
        assert_eq!(log.iter_pairs().len(), transfers.len());
        for pair in log.iter_pairs() {
            assert_eq!(pair.counters.sum_bytes(), disk_count * GIGABYTE);
        }
    }
}
