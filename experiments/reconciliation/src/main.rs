//! Measures what it costs a returning peer to find its missing winners, without their bodies.
//!
//! The change stream and the descent are the production code in the simulator, on a 20 Mbit/s link.
//! The rateless IBLT runs on the same two sets. `journal/catch-up.md` has the results.
//!
//!     cargo run --release -- [VIDEO_COUNT]

mod iblt;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bifrost_protocol::store::{Store, StoreReader, WinnerSummary, Write};
use bifrost_record::{EditKind, VideoKey};
use bifrost_sim::{START_UNIX_MS, Simulation, SimulationConfig, make_body, make_video};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

const SOURCE_COUNT: usize = 3;
const SUBJECT: usize = SOURCE_COUNT;
const EDITS_PER_MINUTE: u64 = 300;
const POPULARITY_EXPONENT: f64 = 0.8;
/// Enough symbols for a day's absence.
const SYMBOL_COUNT: usize = 1 << 20;
/// A symbol on the wire: the item, an 8-byte checksum and about one byte of count. The table cannot
/// be salted per pull, so an item needs 16 bytes to resist chosen collisions.
const SYMBOL_BYTES: usize = 16 + 8 + 1;
/// The same with a 9-byte reference as the item and a 4-byte checksum, which is not safe.
const UNSAFE_SYMBOL_BYTES: usize = 9 + 4 + 1;

fn main() {
    let argument = std::env::args().nth(1);
    let video_count = argument.map_or(2_000_000, |text| text.parse().expect("a video count"));
    let config = SimulationConfig::with_members(1, SOURCE_COUNT + 1).with_catalog(video_count);
    let mut simulation = Simulation::new(config);
    simulation.wait_until_ready();
    simulation.set_bandwidth(SUBJECT, 20_000_000);

    let all_keys = VideoKey(0)..=VideoKey(u128::MAX);
    let winners = simulation.get_store(0).list_winners(all_keys, usize::MAX);
    let (started_at, mut table) = (Instant::now(), iblt::Table::new(SYMBOL_COUNT));
    for winner in winners.expect("the memory store is readable") {
        table.add_item(winner.short_id, 1);
    }
    println!(
        "IBLT of {SYMBOL_COUNT} symbols: built in {:?}",
        started_at.elapsed()
    );

    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for minutes in [1, 10, 60, 1440] {
        simulation.run_for(Duration::from_secs(60));
        simulation.stop(SUBJECT);
        let snapshot = simulation.take_snapshot(SUBJECT);
        let stale_table = table.clone();
        let changes = write_edits(
            &simulation,
            video_count,
            minutes * EDITS_PER_MINUTE,
            &mut rng,
        );
        let changed_count = changes
            .iter()
            .map(|(old, _)| old.key)
            .collect::<BTreeSet<_>>()
            .len();
        println!(
            "\n{minutes} minutes: {} edits of {changed_count} videos",
            changes.len()
        );
        measure_iblt(&stale_table, &mut table, &changes, changed_count);
        for use_change_stream in [false, true] {
            simulation.restore(SUBJECT, &snapshot);
            simulation.configure(SUBJECT, |config, _| {
                config.sync.use_change_stream = use_change_stream;
            });
            measure_pull(&mut simulation, use_change_stream, changed_count);
        }
    }
}

/// Writes `edit_count` edits to the sources, and returns the winner before and after each.
fn write_edits(
    simulation: &Simulation,
    video_count: u64,
    edit_count: u64,
    rng: &mut ChaCha8Rng,
) -> Vec<(WinnerSummary, WinnerSummary)> {
    let popularity = Zipf::new(video_count as f64, POPULARITY_EXPONENT).expect("valid parameters");
    let unix_ms = START_UNIX_MS + simulation.get_time().as_millis() as u64;
    let write_edit = |_| {
        let video = make_video(rng.sample(popularity) as u64 - 1);
        let parent = simulation
            .get_store(0)
            .get_durable_winner(video.compute_key());
        let body = make_body(&format!("Video {}", rng.random::<u32>()));
        let (author, community) = (simulation.get_identity(1), simulation.get_community());
        let edit = author.sign_edit(
            &community,
            video,
            parent.as_ref(),
            EditKind::Ordinary,
            body,
            simulation.get_signing_context(1, unix_ms),
        );
        let (parent, edit) = (parent.expect("a seeded video"), edit.expect("a valid body"));
        for index in 0..SOURCE_COUNT {
            let mut store = simulation.get_store(index).clone();
            let sequence = store.write(Write::Winner {
                edit: edit.clone(),
                unix_ms,
            });
            store.commit(sequence);
        }
        (
            WinnerSummary::from_edit(&parent),
            WinnerSummary::from_edit(&edit),
        )
    };
    (0..edit_count).map(write_edit).collect()
}

fn measure_iblt(
    stale_table: &iblt::Table,
    table: &mut iblt::Table,
    changes: &[(WinnerSummary, WinnerSummary)],
    changed_count: usize,
) {
    let (started_at, mut written_count) = (Instant::now(), 0);
    for (old, new) in changes {
        written_count += table.add_item(old.short_id, -1) + table.add_item(new.short_id, 1);
    }
    let update_duration = started_at.elapsed() / changes.len() as u32;
    let started_at = Instant::now();
    let (symbol_count, items) = stale_table
        .decode_difference(table)
        .expect("enough symbols");
    assert_eq!(items.len(), changed_count);
    println!(
        "  rateless IBLT: {} bytes ({} with unsafe items), decoded in {:?}; \
         each edit changes {} symbols in {update_duration:?}",
        symbol_count * SYMBOL_BYTES,
        symbol_count * UNSAFE_SYMBOL_BYTES,
        started_at.elapsed(),
        written_count / changes.len(),
    );
}

fn measure_pull(simulation: &mut Simulation, use_change_stream: bool, changed_count: usize) {
    simulation.start(SUBJECT);
    let is_ready = |simulation: &Simulation| simulation.is_ready(SUBJECT);
    let duration = simulation.wait_until(Duration::from_secs(600), "readiness", is_ready);
    let get_counter = |name, kind| simulation.get_counter(SUBJECT, name, kind);
    assert_eq!(get_counter("pulled_edits", "won"), changed_count as u64);
    let sum_bytes =
        |kind| get_counter("sync_request_bytes", kind) + get_counter("sync_response_bytes", kind);
    println!(
        "  {}: {} bytes, and {} to request the edits; ready after {duration:?} (simulated)",
        if use_change_stream {
            "change stream"
        } else {
            "descent alone"
        },
        ["changes", "fingerprints", "references"]
            .map(sum_bytes)
            .iter()
            .sum::<u64>(),
        get_counter("sync_request_bytes", "edits"),
    );
}
