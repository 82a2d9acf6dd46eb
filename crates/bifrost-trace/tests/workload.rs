use std::collections::HashMap;

use bifrost_trace::workload::{WorkloadOptions, generate_trace};
use bifrost_trace::{Action, Role, read_trace, write_trace};

fn create_faulty_options() -> WorkloadOptions {
    WorkloadOptions {
        catalog_size: 50,
        duration_s: 300,
        churn_multiplier: 20.0,
        faults_per_minute: 60.0,
        transfers_per_minute: 30.0,
        sybil_count: 5,
        ring_upload_bytes: 1_000_000,
        ..Default::default()
    }
}

#[test]
fn generation_is_deterministic_and_survives_a_round_trip() {
    let trace = generate_trace(&create_faulty_options()).unwrap();
    assert!(trace == generate_trace(&create_faulty_options()).unwrap());
    let mut bytes = Vec::new();
    write_trace(&mut bytes, &trace).unwrap();
    assert!(read_trace(bytes.as_slice()).unwrap() == trace);
}

#[test]
fn events_match_the_state_of_their_peer() {
    let trace = generate_trace(&create_faulty_options()).unwrap();
    let get_initial_state = |online| if online { "running" } else { "stopped" };
    let mut states: Vec<_> = trace
        .header
        .peers
        .iter()
        .map(|peer| get_initial_state(peer.online))
        .collect();
    for event in trace.events.iter().filter(|event| event.t_ms > 0) {
        let (peer, expected_state, next_state) = match event.action {
            Action::Start { peer } => (peer, "stopped", "running"),
            Action::Stop { peer, .. } => (peer, "running", "stopped"),
            Action::Pause { peer } => (peer, "running", "paused"),
            Action::Resume { peer } => (peer, "paused", "running"),
            Action::Edit { peer, .. } | Action::Transfer { peer, .. } => {
                (peer, "running", "running")
            }
            Action::Snapshot { peer } | Action::Restore { peer } => (peer, "stopped", "stopped"),
            _ => continue,
        };
        assert_eq!(states[peer], expected_state, "{event:?}");
        states[peer] = next_state;
    }
}

#[test]
fn public_workload_has_the_documented_distributions() {
    let options = WorkloadOptions {
        peer_count: 4000,
        duration_s: 1800,
        ..Default::default()
    };
    let trace = generate_trace(&options).unwrap();
    let mut sizes: HashMap<_, _> = trace
        .seeds
        .iter()
        .map(|seed| (&seed.video, seed.description.count_bytes()))
        .collect();
    let mean_size = sizes.values().sum::<usize>() / sizes.len();
    assert!((1800..2300).contains(&mean_size), "mean_size {mean_size}");

    let (mut size_changes, mut guest_edit_count) = (Vec::new(), 0);
    let (mut online_count, mut arrival_count) = (1600, 0);
    for event in &trace.events {
        match &event.action {
            Action::Edit {
                peer,
                video,
                description,
                ..
            } => {
                guest_edit_count += usize::from(trace.header.peers[*peer].role == Role::Guest);
                let old_size = sizes.insert(video, description.count_bytes()).unwrap_or(0);
                size_changes.push(old_size.abs_diff(description.count_bytes()));
            }
            Action::Start { .. } | Action::Resume { .. } => {
                online_count += 1;
                arrival_count += 1;
            }
            Action::Stop { .. } | Action::Pause { .. } => online_count -= 1,
            _ => {}
        }
    }
    size_changes.sort_unstable();
    let edit_count = size_changes.len();
    assert!(
        (8700..9300).contains(&edit_count),
        "edit_count {edit_count}"
    );
    assert!((17..=21).contains(&(100 * guest_edit_count / edit_count)));
    assert!(
        (15..26).contains(&size_changes[edit_count / 2]),
        "{}",
        size_changes[edit_count / 2]
    );
    assert!(
        (1500..1700).contains(&online_count),
        "online_count {online_count}"
    );
    // In steady state, 1,600 online peers are replaced once in 40 minutes.
    assert!(
        (1050..1350).contains(&arrival_count),
        "arrival_count {arrival_count}"
    );
}

#[test]
fn invalid_line_is_reported_with_its_number_and_cause() {
    let header =
        r#"{"op":"header","duration_ms":1,"peers":[{"role":"moderator","site":0,"online":true}]}"#;
    for (line, expected_cause) in [
        (
            r#"{"t_ms":1,"op":"start","peer":1}"#,
            "peer 1 is out of range",
        ),
        (
            r#"{"t_ms":1,"op":"reboot","peer":0}"#,
            "unknown variant `reboot`",
        ),
        (
            r#"{"op":"seed","video":"abc","title":"t"}"#,
            "40 or 64 hex digits",
        ),
        (r#"{"op":"heal"}"#, "missing field `t_ms`"),
        (
            r#"{"t_ms":1,"op":"partition","sides":[[0],[0]]}"#,
            "listed twice",
        ),
    ] {
        let message = read_trace(format!("{header}\n\n{line}").as_bytes())
            .unwrap_err()
            .to_string();
        assert!(
            message.starts_with("line 3: ") && message.contains(expected_cause),
            "{message}"
        );
    }
}

#[test]
fn frozen_peers_stop_editing_and_the_burst_lasts_until_the_end() {
    let options = WorkloadOptions {
        online_share: 1.0,
        burst_multiplier: 10.0,
        burst_at_s: Some(40),
        freeze_at_s: Some(50),
        ..WorkloadOptions::default()
    };
    let (mut frozen_peers, mut late_edit_count) = (Vec::new(), 0);
    for event in generate_trace(&options).unwrap().events {
        match event.action {
            Action::Pause { peer } if event.t_ms == 50_000 => frozen_peers.push(peer),
            Action::Edit { peer, .. } if event.t_ms > 50_000 => {
                assert!(!frozen_peers.contains(&peer));
                late_edit_count += 1;
            }
            _ => {}
        }
    }
    assert_eq!(frozen_peers.len(), 30);
    assert!((400..600).contains(&late_edit_count), "{late_edit_count}");
}
