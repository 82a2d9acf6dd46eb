//! A catch-up on a path that loses packets at random.

use super::*;

#[test]
fn catch_up_of_one_minute_ends_within_ten_despite_two_percent_loss() {
    let mut config = SimulationConfig::with_members(3, 2);
    config.peers[1].site = 4;
    // 100 MB of text that does not compress below 3/4.
    config.catalog = Vec::from_iter((0..8400u64).map(|number| {
        let mut bytes = vec![0; 16_000];
        blake3::Hasher::new()
            .update(&number.to_le_bytes())
            .finalize_xof()
            .fill(&mut bytes);
        let mut body = make_body("Video");
        body.synopsis = bytes
            .into_iter()
            .map(|byte| char::from(b'0' + byte % 64))
            .collect();
        (make_video(number), body)
    }));
    let mut simulation = start_community(config);
    simulation.wipe(1);
    simulation.set_bandwidth(0, 20_000_000);
    simulation.set_loss(0, 0.02);
    simulation.start(1);
    let is_converged = simulation.run_until(seconds(600), Simulation::is_converged);
    assert!(simulation.get_store(1).get_fingerprint(0, 0).count > 1000);
    assert!(
        is_converged,
        "packet loss limits a catch-up far below the link's rate"
    );
}
