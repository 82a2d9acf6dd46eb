//! Deltas against versions that the sources lack.

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};

use super::*;

const VIDEO_COUNT: u64 = 2000;

/// Signs successors of peer 4's winners, whose random synopses have `word` in the middle.
fn sign_long_edits(simulation: &Simulation, word: &str, fix_interval: u64) -> Vec<VerifiedEdit> {
    let sign_edit = |number| {
        let (video, mut body) = (make_video(number), make_body("A long description"));
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(number);
        body.synopsis = Alphanumeric.sample_string(&mut rng, 2000);
        body.synopsis.insert_str(1000, word);
        let parent = simulation
            .get_store(4)
            .get_winner(video.compute_key())
            .unwrap();
        let kind = match number % fix_interval {
            0 => EditKind::Fix { protected: false },
            _ => EditKind::Ordinary,
        };
        let context = simulation.get_signing_context(0, START_UNIX_MS);
        let (identity, community) = (simulation.get_identity(0), simulation.get_community());
        (identity.sign_edit(&community, video, parent.as_ref(), kind, body, context)).unwrap()
    };
    (0..VIDEO_COUNT).map(sign_edit).collect()
}

#[test]
fn sources_that_lack_the_base_send_only_the_changed_blocks() {
    let mut simulation =
        start_community(SimulationConfig::with_members(1, 5).with_catalog(VIDEO_COUNT));
    simulation.stop(4);
    write_winners(&simulation, 4, &sign_long_edits(&simulation, "first", 7));
    let edits = sign_long_edits(&simulation, "second", 10);
    (0..4).for_each(|index| write_winners(&simulation, index, &edits));
    simulation.start(4);
    assert_current_when_ready(&mut simulation, 4, seconds(5), &edits);
    assert!(simulation.get_counter(4, "pulled_deltas", "blocks") > VIDEO_COUNT * 95 / 100);
    // A whole edit has over 1,500 bytes.
    assert!(get_sync_bytes(&simulation, 4) < VIDEO_COUNT * 200);
}
