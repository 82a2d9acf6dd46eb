//! An author with an upload cap and a backlog of own edits.

use std::time::Duration;

use bifrost_protocol::authoring::EditRequest;
use bifrost_sim::{Simulation, SimulationConfig, make_body, make_video};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const AUTHOR: usize = 6;
const UPLOAD_BYTES_PER_SECOND: u64 = 8000;

/// Returns how many of 50 missed descriptions the author shows 600 s after a partition, in which
/// it has signed `backlog_count` edits of 2 KB.
fn count_fetched_descriptions(backlog_count: u64) -> usize {
    let mut simulation = Simulation::new(SimulationConfig::with_members(1, 7));
    simulation.wait_until_ready();
    simulation.partition(&[(0..AUTHOR).collect(), vec![AUTHOR]]);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut submit_edit = |index, video_number| {
        let mut body = make_body("Title");
        body.synopsis = Vec::from_iter((0..250).map(|_| format!("{:x}", rng.next_u32()))).join(" ");
        if index != AUTHOR {
            body.synopsis.truncate(8);
        }
        let request = EditRequest::new(make_video(video_number), body.into());
        simulation.run_for(Duration::from_millis(10));
        (simulation.call(index, |peer| peer.submit_edit(request))).unwrap()
    };
    for video_number in 0..backlog_count {
        submit_edit(AUTHOR, video_number);
    }
    let missed_edits = Vec::from_iter((9000..9050).map(|number| submit_edit(1, number)));
    simulation.run_for(Duration::from_secs(10));
    simulation.stop(AUTHOR);
    simulation.configure(AUTHOR, |config, _| {
        config.upload_bytes_per_second = Some(UPLOAD_BYTES_PER_SECOND)
    });
    simulation.heal();
    simulation.start(AUTHOR);
    simulation.set_bandwidth(AUTHOR, UPLOAD_BYTES_PER_SECOND * 8);
    simulation.run_for(Duration::from_secs(600));
    assert!(
        missed_edits
            .iter()
            .all(|edit| simulation.is_showing(0, edit))
    );
    (missed_edits.iter())
        .filter(|edit| simulation.is_showing(AUTHOR, edit))
        .count()
}

#[test]
#[should_panic(expected = "known issue: a backlog under a low upload limit blocks catching up")]
fn author_with_a_low_upload_limit_and_a_backlog_catches_up_within_10_minutes() {
    assert_eq!(count_fetched_descriptions(0), 50);
    assert_eq!(
        count_fetched_descriptions(330),
        50,
        "known issue: a backlog under a low upload limit blocks catching up"
    );
}
