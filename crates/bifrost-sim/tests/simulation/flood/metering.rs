//! Edits count towards rates by whichever path they arrive.

use super::*;

#[test]
fn custodian_that_gets_no_push_names_the_flooding_invite() {
    let mut config = describe_small_ring();
    // The owner is then a neighbor, and a custodian, of every author.
    config.lists_owner_in_tickets = true;
    for (index, spec) in config.peers.iter_mut().enumerate().skip(3) {
        spec.inbound = false;
        spec.online = INVITED.contains(&index);
    }
    let mut simulation = start_with_config(config);
    simulation.set_filter(|envelope, message| {
        envelope.destination != 0 || !matches!(message, Message::Broadcast(_) | Message::Sync(_))
    });
    for number in 0..2000 {
        submit_text(
            &mut simulation,
            INVITED.start + number % INVITED.len(),
            number as u64,
            1,
        );
        simulation.run_for(EDIT_INTERVAL * 5 / 4);
    }
    let retained_count = simulation.get_counter(0, "custody_edits", "retained");
    assert!(retained_count > 1000, "{retained_count}");
    assert_eq!(simulation.get_peer(0).list_flooding_invites().len(), 1);
}

#[test]
fn endorsement_is_charged_once_whether_it_is_pushed_or_pulled() {
    const OBSERVER: usize = 1;
    let available_token_counts = [true, false].map(|is_pushed| {
        let mut simulation =
            start_with_config(SimulationConfig::with_roles(1, 1, 5, 10).with_catalog(100));
        simulation.set_filter(move |envelope, message| {
            envelope.destination != OBSERVER
                || is_pushed
                || matches!(message, Message::Sync(_) | Message::Membership(_))
        });
        for number in 0..100 {
            submit_text(&mut simulation, 6 + number % 10, number as u64, 1);
            let advertisement = bifrost_protocol::sync::SyncMessage::Advertise {
                after_position: None,
            };
            simulation.inject_message(
                0,
                OBSERVER,
                bifrost_protocol::Channel::Control,
                advertisement,
            );
            simulation.run_for(Duration::from_millis(125));
        }
        simulation.call(OBSERVER, |peer| {
            peer.get_allowance_status().available_tokens
        })
    });
    let [pushed_count, pulled_count] = available_token_counts;
    assert!(
        (200..260).contains(&pushed_count),
        "{available_token_counts:?}"
    );
    assert!(
        pulled_count.abs_diff(pushed_count) < 15,
        "{available_token_counts:?}"
    );
}

#[test]
fn moderator_that_was_paused_during_a_flood_of_few_videos_names_the_invite() {
    let mut simulation = start_with_config(describe_small_ring());
    simulation.partition(&[vec![0], INVITED.collect()]);
    simulation.pause(0);
    for number in 0..1200 {
        submit_text(
            &mut simulation,
            SMALL_RING.start + number % SMALL_RING.len(),
            number as u64 % 20,
            1,
        );
        simulation.run_for(Duration::from_secs(1) / 30);
    }
    simulation.resume(0);
    simulation.wait_until(
        Duration::from_secs(60),
        "the moderator to name the invite",
        |simulation| simulation.get_peer(0).list_flooding_invites().len() == 1,
    );
}

#[test]
fn sample_keeps_a_flood_deferred_at_peers_that_are_not_its_custodians() {
    let mut simulation = start_with_config(describe_small_ring());
    let observers = 4..ONLINE_HONEST_COUNT;
    let filtered_peers = observers.clone();
    simulation.set_filter(move |envelope, message| {
        !filtered_peers.contains(&envelope.destination) || !matches!(message, Message::Custody(_))
    });
    let [early_count, late_count] = [0..1000, 1000..3000].map(|numbers| {
        for number in numbers {
            submit_text(
                &mut simulation,
                SMALL_RING.start + number % SMALL_RING.len(),
                number as u64,
                1,
            );
            simulation.run_for(Duration::from_secs(1) / 30);
        }
        observers
            .clone()
            .map(|index| simulation.get_counter(index, "pulled_edits", "won"))
            .sum::<u64>()
    });
    assert!(
        late_count - early_count < 500,
        "{early_count} and then {late_count}"
    );
}

#[test]
fn moderator_that_joined_by_the_flooding_invite_names_it() {
    let moderator = INVITED.end - 1;
    let mut simulation = start_with_config(describe_small_ring());
    let key = simulation.get_peer_id(moderator);
    simulation
        .call(0, |peer| {
            peer.set_role(key, bifrost_record::Role::Moderator)
        })
        .unwrap();
    simulation.configure(moderator, |config, _| {
        config.broadcast.throttle_floods = true
    });
    simulation.start(moderator);
    simulation.wait_until_ready();
    run_flood(&mut simulation, 30);
    assert!(
        simulation
            .get_peer(moderator)
            .get_roles()
            .is_moderator(&key)
    );
    assert_eq!(simulation.get_peer(1).list_flooding_invites().len(), 1);
    assert!(
        !simulation
            .get_peer(moderator)
            .list_flooding_invites()
            .is_empty(),
        "a moderator does not name its own invite"
    );
}

/// Pauses the owner of a community with too few other members for the limit on the number of edits,
/// during 30 edits a second. `describe_edit` maps the number of an edit to its video and the hashes in
/// its synopsis. Returns how many invites an online peer and the owner then name.
fn count_invites_named_after_pause(describe_edit: fn(u64) -> (u64, usize)) -> [usize; 2] {
    let mut config = describe_small_ring();
    for spec in &mut config.peers[INVITED.end..] {
        spec.role = Role::Sybil;
    }
    let mut simulation = start_with_config(config);
    simulation.partition(&[vec![0], INVITED.collect()]);
    simulation.pause(0);
    for number in 0..450 {
        let author = SMALL_RING.start + number % SMALL_RING.len();
        let (video, hash_count) = describe_edit(number as u64);
        submit_text(&mut simulation, author, video, hash_count);
        simulation.run_for(Duration::from_secs(1) / 30);
    }
    simulation.run_for(Duration::from_secs(90));
    let online_count = simulation.get_peer(1).list_flooding_invites().len();
    simulation.resume(0);
    simulation.run_for(Duration::from_secs(60));
    [
        online_count,
        simulation.get_peer(0).list_flooding_invites().len(),
    ]
}

#[test]
fn returning_moderator_of_a_small_community_names_a_flood_of_large_edits() {
    assert_eq!(
        count_invites_named_after_pause(|number| (number % 20, 32)),
        [1, 1]
    );
}

#[test]
fn returning_moderator_of_a_small_community_names_no_invite_for_many_small_edits() {
    assert_eq!(
        count_invites_named_after_pause(|number| (number % 20, 1)),
        [0, 0]
    );
}

#[test]
fn returning_moderator_of_a_small_community_names_a_flood_of_new_descriptions() {
    assert_eq!(
        count_invites_named_after_pause(|number| (FIRST_NEW_VIDEO + number, 32)),
        [1, 1]
    );
}

#[test]
fn returning_moderator_of_a_small_community_names_no_invite_for_a_few_large_rewrites() {
    let describe_edit = |number| match number % 20 {
        0 => (0, 32),
        _ => (FIRST_NEW_VIDEO + number, 1),
    };
    assert_eq!(count_invites_named_after_pause(describe_edit), [0, 0]);
}
