//! The evidence that a peer collects when its user requests a verdict.

use std::time::Duration;

use bifrost_record::PeerId;
use bifrost_reputation::{NeighborPoll, Transfer, Verdict};
use bifrost_sim::Simulation;

use super::{GIGABYTE, SOURCE, record_download, start_cluster};

const PEER_COUNT: usize = 20;
const VIEWER: usize = 1;
const SUBJECT: usize = 2;

/// Requests the report of the subject, and waits for it as the API does.
fn request_verdict(simulation: &mut Simulation) -> Verdict {
    let subject_id = simulation.get_peer_id(SUBJECT);
    simulation.call(VIEWER, |peer| peer.request_subject_report(&subject_id));
    simulation.wait_until(Duration::from_secs(3), "the evidence", |simulation| {
        !simulation.get_peer(VIEWER).is_evidence_pending(&subject_id)
    });
    let viewer = simulation.get_peer(VIEWER);
    (viewer.judge_peer(&subject_id, &NeighborPoll::default())).verdict
}

fn download_from_other_peers(simulation: &mut Simulation) {
    for uploader in SUBJECT + 1..PEER_COUNT {
        let uploader_id = simulation.get_peer_id(uploader);
        record_download(simulation, uploader, SOURCE, GIGABYTE);
        record_download(simulation, VIEWER, uploader_id, 100 * GIGABYTE);
    }
    simulation.run_for(Duration::from_secs(20));
}

/// The subject has downloaded 2 GB, and has uploaded `first_hand_bytes` to the viewer.
fn start_with_unfair_subject(first_hand_bytes: u64) -> Simulation {
    let mut simulation = start_cluster(1, PEER_COUNT);
    let subject_id = simulation.get_peer_id(SUBJECT);
    record_download(&mut simulation, SUBJECT, SOURCE, 2 * GIGABYTE);
    record_download(&mut simulation, VIEWER, subject_id, first_hand_bytes);
    download_from_other_peers(&mut simulation);
    assert_eq!(request_verdict(&mut simulation), Verdict::Unfair);
    simulation
}

fn publish_upload_and_stop_subject(simulation: &mut Simulation) {
    let transfer = Transfer {
        partner: SOURCE,
        uploaded_bytes: 20 * GIGABYTE,
        downloaded_bytes: 0,
    };
    (simulation.call(SUBJECT, |peer| peer.record_transfers(&[transfer]))).unwrap();
    simulation.run_for(Duration::from_secs(5));
    simulation.stop(SUBJECT);
}

#[test]
fn request_refreshes_the_report_of_a_small_uploader() {
    let mut simulation = start_with_unfair_subject(1000);
    simulation.stop(VIEWER);
    publish_upload_and_stop_subject(&mut simulation);
    simulation.start(VIEWER);
    simulation.run_for(Duration::from_secs(20));
    assert_ne!(request_verdict(&mut simulation), Verdict::Unfair);
}

#[test]
fn request_refreshes_a_report_after_downloads_exhausted_the_lookup_budget() {
    let mut simulation = start_with_unfair_subject(0);
    simulation.stop(VIEWER);
    publish_upload_and_stop_subject(&mut simulation);
    simulation.start(VIEWER);
    download_from_other_peers(&mut simulation);
    assert_ne!(request_verdict(&mut simulation), Verdict::Unfair);
}

#[test]
fn repeated_request_refreshes_an_unfair_report_whose_offers_were_lost() {
    let mut simulation = start_with_unfair_subject(0);
    simulation.pause(VIEWER);
    publish_upload_and_stop_subject(&mut simulation);
    simulation.resume(VIEWER);
    simulation.run_for(Duration::from_secs(20));
    assert_ne!(request_verdict(&mut simulation), Verdict::Unfair);
}

#[test]
fn concurrent_polls_on_many_subjects_keep_their_answers() {
    let mut simulation = start_cluster(1, 4);
    let subjects: Vec<_> = (0..400_u32)
        .map(|index| PeerId(blake3::hash(&index.to_le_bytes()).into()))
        .collect();
    for subject in &subjects {
        simulation.call(VIEWER, |peer| peer.poll_neighbors(subject));
        simulation.run_for(Duration::from_millis(1));
    }
    simulation.run_for(Duration::from_secs(1));
    for subject in &subjects {
        let poll = simulation.call(VIEWER, |peer| peer.poll_neighbors(subject));
        assert!(poll.answer_count > 0, "the poll was started again");
    }
}
