//! Failures of clocks, networks and disks that users of similar systems have reported.

use std::time::Duration;

use bifrost_protocol::Event;
use bifrost_protocol::authoring::{Change, EditRequest};
use bifrost_protocol::custody::{EditStatus, SaveState, Visibility};
use bifrost_protocol::store::StoreReader;
use bifrost_record::{Role, VerifiedEdit};
use bifrost_sim::{Simulation, SimulationConfig, make_video};

const DAY_MS: i64 = 86_400_000;
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

fn start_community(config: SimulationConfig) -> Simulation {
    let mut simulation = Simulation::new(config.with_catalog(50));
    simulation.wait_until_ready();
    simulation.run_for(Duration::from_secs(60));
    simulation
}

fn submit_patch(
    simulation: &mut Simulation,
    author: usize,
    video_number: u64,
    title: Option<&str>,
    tags: Option<Vec<String>>,
) -> VerifiedEdit {
    let change = Change::Patch {
        title: title.map(str::to_owned),
        tags,
        synopsis: None,
    };
    let request = EditRequest::new(make_video(video_number), change);
    simulation
        .call(author, |peer| peer.submit_edit(request))
        .unwrap()
}

fn submit_title(
    simulation: &mut Simulation,
    author: usize,
    video_number: u64,
    title: &str,
) -> VerifiedEdit {
    submit_patch(simulation, author, video_number, Some(title), None)
}

fn get_status(simulation: &Simulation, index: usize, edit: &VerifiedEdit) -> EditStatus {
    simulation
        .get_peer(index)
        .get_edit_status(&edit.id())
        .unwrap()
        .unwrap()
}

fn wait_until_saved(simulation: &mut Simulation, author: usize, edit: &VerifiedEdit) {
    simulation.wait_until(RECOVERY_TIMEOUT, "the edit to be saved", |simulation| {
        get_status(simulation, author, edit).custody.state == SaveState::Saved
    });
}

#[test]
fn peer_with_a_clock_four_months_off_receives_and_spreads_edits() {
    for offset_ms in [120 * DAY_MS, -120 * DAY_MS] {
        let mut simulation = start_community(SimulationConfig::with_members(1, 12));
        for (phase, offset_ms) in [offset_ms, 0].into_iter().enumerate() {
            simulation.set_clock_offset(5, offset_ms);
            for author in [5, 6, 5] {
                let edit =
                    submit_title(&mut simulation, author, 0, &format!("{phase} by {author}"));
                simulation.wait_until_shown(DELIVERY_TIMEOUT, &edit);
                wait_until_saved(&mut simulation, author, &edit);
            }
            // Catch-up must not depend on the clock either.
            simulation.stop(5);
            let missed_edit = submit_title(&mut simulation, 7, 1, &format!("Missed in {phase}"));
            simulation.run_for(Duration::from_secs(300));
            simulation.start(5);
            simulation.wait_until_ready();
            assert!(simulation.is_showing(5, &missed_edit));
        }
    }
}

#[test]
fn twenty_peers_converge_after_a_partition_that_outlasts_every_timeout() {
    for (seed, duration_s, is_one_way) in [(1, 1800, false), (2, 1800, true), (3, 12 * 3600, false)]
    {
        let mut config = SimulationConfig::with_members(seed, 20);
        for spec in config.peers.iter_mut().skip(6) {
            spec.inbound = false;
        }
        let mut simulation = start_community(config);
        let sides = [0, 1].map(|first| (first..20).step_by(2).collect::<Vec<_>>());
        match is_one_way {
            true => simulation.partition_one_way(&sides),
            false => simulation.partition(&sides),
        }
        simulation.run_for(Duration::from_secs(duration_s));
        let own_edits =
            [10, 11].map(|author| submit_title(&mut simulation, author, author as u64, "Own"));
        let rivals = [12, 13].map(|author| submit_title(&mut simulation, author, 0, "Rival"));
        simulation.run_for(Duration::from_secs(60));
        assert!(!simulation.is_converged());

        simulation.heal();
        simulation.wait_until(RECOVERY_TIMEOUT, "convergence", Simulation::is_converged);
        let winner = rivals.iter().max_by_key(|edit| edit.rank());
        for edit in own_edits.iter().chain(winner) {
            assert!((0..20).all(|index| simulation.is_showing(index, edit)));
        }
    }
}

#[test]
fn outbound_only_peer_redials_within_seconds_of_waking_on_a_new_address() {
    let mut config = SimulationConfig::with_members(1, 12);
    config.peers[11].inbound = false;
    let mut simulation = start_community(config);
    simulation.pause(11);
    let missed_edit = submit_title(&mut simulation, 3, 0, "While asleep");
    simulation.run_for(Duration::from_secs(1800));
    simulation.change_address(11);
    simulation.resume(11);
    let own_edit = submit_title(&mut simulation, 11, 1, "On waking");
    simulation.wait_until(DELIVERY_TIMEOUT, "both edits to be shown", |simulation| {
        simulation.is_showing(11, &missed_edit) && simulation.is_showing(3, &own_edit)
    });
    wait_until_saved(&mut simulation, 11, &own_edit);
}

#[test]
fn newcomer_joins_through_another_address_while_the_issuer_is_offline() {
    let mut config = SimulationConfig::with_roles(1, 1, 5, 2);
    (config.peers[6].online, config.peers[7].online) = (false, false);
    let mut simulation = start_community(config);
    let invitation = simulation
        .call(0, |peer| peer.create_invite(Role::Member, 1))
        .unwrap();
    simulation.run_for(Duration::from_secs(1));
    simulation.stop(0);
    let issuer_address = simulation.get_address(0);
    simulation.configure(6, |_, ticket| *ticket = invitation);
    simulation.configure(7, |_, ticket| ticket.addresses = vec![issuer_address]);
    for index in [6, 7] {
        simulation.wipe(index);
        simulation.start(index);
    }
    simulation.wait_until(RECOVERY_TIMEOUT, "the newcomer to be ready", |simulation| {
        simulation.is_ready(6)
    });
    let edit = submit_title(&mut simulation, 6, 0, "By a working guest");
    simulation.wait_until(DELIVERY_TIMEOUT, "the edit to be shown", |simulation| {
        simulation.is_showing(1, &edit)
    });
    simulation.run_for(Duration::from_secs(600));
    assert!(!simulation.is_ready(7) && simulation.list_neighbors(7).is_empty());

    simulation.start(0);
    let newcomer = simulation.get_peer_id(6);
    simulation.wait_until(
        Duration::from_secs(600),
        "the invite to be redeemed",
        |simulation| {
            simulation.get_peer(1).get_roles().is_member(&newcomer) && simulation.is_ready(7)
        },
    );
}

#[test]
fn edit_spreads_a_day_after_its_author_died_before_sending_the_body() {
    let mut simulation = start_community(SimulationConfig::with_members(1, 8));
    // Announcements are shorter than a signature, and any form of the edit is longer.
    simulation.set_filter(|envelope, _| envelope.source != 3 || envelope.size_bytes < 64);
    let edit = submit_title(&mut simulation, 3, 0, "Announced only");
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(
        get_status(&simulation, 3, &edit).custody.state,
        SaveState::Queued
    );
    simulation.kill(3);
    simulation.clear_filter();
    simulation.run_for(Duration::from_secs(86_400));
    assert!((0..8).all(|index| !simulation.is_showing(index, &edit)));

    simulation.start(3);
    simulation.wait_until_shown(RECOVERY_TIMEOUT, &edit);
    wait_until_saved(&mut simulation, 3, &edit);
}

#[test]
fn founder_and_member_with_a_deleted_store_refill_before_they_show_anything() {
    let mut simulation = start_community(SimulationConfig::with_members(1, 8));
    for index in [0, 4] {
        let own_edit = submit_title(&mut simulation, index, index as u64, "Before the loss");
        simulation.wait_until_shown(DELIVERY_TIMEOUT, &own_edit);
        let expected_fingerprint = simulation.get_store(index).get_fingerprint(0, 0);
        simulation.wipe(index);
        simulation.start(index);
        assert!(!simulation.is_ready(index));
        simulation.wait_until_ready();
        assert_eq!(
            simulation.get_store(index).get_fingerprint(0, 0),
            expected_fingerprint
        );
        let next_edit = submit_title(&mut simulation, index, index as u64, "After the loss");
        assert_eq!(next_edit.parent(), Some(own_edit.id()));
        simulation.wait_until_shown(DELIVERY_TIMEOUT, &next_edit);
    }
}

#[test]
fn author_of_a_losing_concurrent_edit_is_told_and_can_reapply_it() {
    let mut simulation = start_community(SimulationConfig::with_members(1, 8));
    simulation.partition(&[vec![2], vec![0, 1, 3, 4, 5, 6, 7]]);
    let tags = vec!["restored".to_owned()];
    let tag_edit = submit_patch(&mut simulation, 2, 0, None, Some(tags.clone()));
    simulation.run_for(Duration::from_secs(60));
    let title_edit = submit_title(&mut simulation, 1, 0, "Corrected");
    simulation.run_for(Duration::from_secs(60));
    simulation.take_observations();

    simulation.heal();
    simulation.wait_until_shown(RECOVERY_TIMEOUT, &title_edit);
    wait_until_saved(&mut simulation, 2, &tag_edit);
    assert_eq!(
        get_status(&simulation, 2, &tag_edit).visibility,
        Visibility::Superseded
    );
    assert!(
        (simulation.list_events(2)).any(
            |(_, event)| matches!(event, Event::EditStatusChanged(id) if *id == tag_edit.id())
        )
    );

    let merged_edit = submit_patch(&mut simulation, 2, 0, None, Some(tags.clone()));
    simulation.wait_until_shown(DELIVERY_TIMEOUT, &merged_edit);
    assert_eq!(
        (merged_edit.body.title.as_str(), &merged_edit.body.tags),
        ("Corrected", &tags)
    );
}

#[test]
fn peer_with_a_full_disk_acknowledges_nothing_and_resumes_unaided() {
    let mut simulation = start_community(SimulationConfig::with_members(1, 4));
    simulation.set_disk_full(3, true);
    let edit = submit_title(&mut simulation, 1, 0, "While the disk is full");
    simulation.run_for(Duration::from_secs(120));
    simulation.stop(3);
    simulation.start(3);
    simulation.run_for(Duration::from_secs(120));
    let custody = get_status(&simulation, 1, &edit).custody;
    assert_eq!(
        (custody.state, custody.acknowledged_by.len()),
        (SaveState::Queued, 2)
    );
    assert!(!simulation.is_showing(3, &edit));

    simulation.set_disk_full(3, false);
    simulation.wait_until_shown(RECOVERY_TIMEOUT, &edit);
    wait_until_saved(&mut simulation, 1, &edit);
}
