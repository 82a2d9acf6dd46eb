//! Many neighbors need the same edits from one peer with a slow uplink.

use std::sync::Arc;

use bifrost_protocol::custody::ImportRow;

use super::*;

#[test]
fn import_on_a_slow_uplink_is_saved_and_reaches_all_neighbors() {
    const IMPORTER: usize = 1;
    let mut simulation = Simulation::new(SimulationConfig::with_members(1, 10));
    simulation.set_bandwidth(IMPORTER, 400_000);
    simulation.run_for(seconds(60));
    // Each row takes about 900 bytes on the wire, so the uplink needs 90 s for all.
    let create_row = |number| ImportRow {
        base: None,
        video: make_video(number),
        title: format!("video {number}"),
        tags: None,
        synopsis: Some(
            (0..22)
                .map(|index| blake3::hash(format!("{number} {index}").as_bytes()).to_string())
                .collect(),
        ),
    };
    for batch in 0..25 {
        let rows: Arc<[_]> = (batch * 200..(batch + 1) * 200).map(create_row).collect();
        simulation.call(IMPORTER, |peer| {
            peer.import_rows(rows, 0, Default::default(), |_, result| {
                assert!(result.is_ok())
            });
        });
        simulation.run_for(Duration::from_millis(50));
    }
    simulation.wait_until(seconds(480), "a saved import on all peers", |simulation| {
        !simulation.get_peer(IMPORTER).has_queued_edits() && simulation.is_converged()
    });
    let whole_batch_count = simulation.get_counter(IMPORTER, "custody_requests", "resent_whole");
    assert!(whole_batch_count <= 25, "{whole_batch_count}");
}
