//! SIGKILL at random points, and the states that a power loss can leave.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use bifrost_catalog::store::{Store, Write, WriteSequence};
use bifrost_store::OpenedStore;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{ALL_KEYS, Model, read_metadata};
use crate::{
    COMMUNITY, SMALL_BUDGET_BYTES, TIMEOUT, copy_store, get_child_directory, list_segments,
    make_child_command, make_options, open_store,
};

const SEED_VARIABLE: &str = "BIFROST_TEST_SEED";
const WRITE_COUNT_VARIABLE: &str = "BIFROST_TEST_WRITE_COUNT";
const VIDEO_COUNT: u32 = 200;
/// Limit on the writes of one child process.
const MAX_CHILD_WRITE_COUNT: u64 = 3000;

#[test]
fn sigkill_loses_only_a_suffix_of_the_writes_that_were_not_reported_durable() {
    let read_variable = |name| {
        std::env::var(name)
            .ok()
            .map(|value| value.parse::<u64>().unwrap())
    };
    let seed = read_variable(SEED_VARIABLE).unwrap_or(1);
    let mut model = Model::new(seed, VIDEO_COUNT);
    if let Some(directory) = get_child_directory() {
        return run_child(
            &directory,
            model,
            read_variable(WRITE_COUNT_VARIABLE).unwrap(),
        );
    }
    let directory = tempfile::tempdir().unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    for _ in 0..30 {
        let test_name =
            "crash::sigkill_loses_only_a_suffix_of_the_writes_that_were_not_reported_durable";
        let mut child = make_child_command(test_name, directory.path())
            .env(WRITE_COUNT_VARIABLE, model.write_count.to_string())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap())
            .lines()
            .map(Result::unwrap);
        let mut reports =
            lines.filter_map(|line| line.split_once("durable ")?.1.parse::<u64>().ok());
        let kill_after = model.write_count + rng.random_range(0..400);
        let mut durable_count = reports
            .find(|count| *count >= kill_after)
            .expect("the child failed");
        std::thread::sleep(Duration::from_micros(rng.random_range(0..5000)));
        child.kill().unwrap();
        child.wait().unwrap();
        durable_count = reports.last().unwrap_or(durable_count);

        // Recovering a copy leaves the original for the next child to recover.
        let copy = copy_store(directory.path());
        let opened = open_store(copy.path(), SMALL_BUDGET_BYTES);
        while model.write_count < durable_count {
            model.generate_write();
        }
        advance_to_recovered_state(&mut model, &opened);
        model.assert_durable_reads(&opened);
    }
}

fn run_child(directory: &Path, mut model: Model, write_count: u64) {
    while model.write_count < write_count {
        model.generate_write();
    }
    let on_durable =
        move |sequence: WriteSequence| println!("durable {}", write_count + sequence.0);
    on_durable(WriteSequence(0));
    let options = make_options(SMALL_BUDGET_BYTES);
    let mut opened = bifrost_store::open(directory, COMMUNITY, options, on_durable).unwrap();
    while model.write_count < write_count + MAX_CHILD_WRITE_COUNT {
        model.commit_writes(&mut opened, [1, 1, 3, 80][rand::random_range(0..4)]);
    }
}

/// Generates writes until the model has the winners, positions and metadata of `opened`.
fn advance_to_recovered_state(model: &mut Model, opened: &OpenedStore) {
    let reader = opened.store.get_reader();
    let winners = opened.reader.list_winners(None, usize::MAX).unwrap();
    let last_number = winners
        .iter()
        .map(|stored| stored.stored_at_ms / 1000)
        .max();
    let (summaries, metadata) = (
        reader.list_winners(ALL_KEYS, usize::MAX).unwrap(),
        read_metadata(&*reader),
    );
    for _ in 0..MAX_CHILD_WRITE_COUNT {
        let has_last_winner = model.write_count >= last_number.unwrap_or(0);
        if has_last_winner && model.metadata == metadata && model.list_summaries() == summaries {
            return;
        }
        if let Write::Retain { edit } = model.generate_write() {
            assert!(
                reader.get_edit(&edit.id()).unwrap().is_some(),
                "a write in the middle is lost"
            );
        }
    }
    panic!("the recovered state is no prefix of the writes");
}

/// Small commits synchronize only the write-ahead log, so the main log can lose any of them.
#[test]
fn power_loss_that_drops_or_garbles_the_unsynchronized_log_loses_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let mut model = Model::new(2, 50);
    let mut opened = open_store(directory.path(), u64::MAX);
    model.commit_writes(&mut opened, 300);
    opened.handle.close(TIMEOUT).unwrap();
    let synchronized_length = list_segments(directory.path())[0].metadata().unwrap().len() as usize;
    let mut opened = open_store(directory.path(), u64::MAX);
    for _ in 0..100 {
        model.commit_writes(&mut opened, 1);
    }

    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..20 {
        let copy = copy_store(directory.path());
        let path = &list_segments(copy.path())[0];
        let mut bytes = fs::read(path).unwrap();
        // The size may also have reached the disk for an append whose data did not.
        bytes.resize(
            rng.random_range(synchronized_length..bytes.len() + 20_000),
            0,
        );
        for sector in bytes[synchronized_length..].chunks_mut(512) {
            match rng.random_range(0..3) {
                0 => sector.fill(0),
                1 => rng.fill(sector),
                _ => {}
            }
        }
        fs::write(path, bytes).unwrap();
        assert_recovers_and_continues(copy.path(), model.clone());
    }
}

#[test]
fn torn_commit_is_dropped_from_its_first_missing_frame() {
    let directory = tempfile::tempdir().unwrap();
    let mut model = Model::new(3, 50);
    let mut opened = open_store(directory.path(), u64::MAX);
    model.commit_writes(&mut opened, 100);
    let before = copy_store(directory.path());
    let durable_length = list_segments(before.path())[0].metadata().unwrap().len() as usize;
    model.clone().commit_writes(&mut opened, 100);
    let complete_log = fs::read(&list_segments(directory.path())[0]).unwrap();

    let mut rng = ChaCha8Rng::seed_from_u64(3);
    for _ in 0..20 {
        let copy = copy_store(before.path());
        let mut bytes = complete_log.clone();
        let hole = rng.random_range(durable_length..bytes.len() - 512);
        bytes[hole..hole + 512].fill(0);
        fs::write(&list_segments(copy.path())[0], bytes).unwrap();
        let mut model = model.clone();
        advance_to_recovered_state(&mut model, &open_store(copy.path(), u64::MAX));
        assert!(model.write_count < 200);
        assert_recovers_and_continues(copy.path(), model);
    }
}

fn assert_recovers_and_continues(directory: &Path, mut model: Model) {
    let mut opened = open_store(directory, u64::MAX);
    model.assert_durable_reads(&opened);
    model.commit_writes(&mut opened, 3);
    // No frame from behind the torn one may reappear, even in a rebuild.
    let copy = copy_store(directory);
    let _ = fs::remove_file(copy.path().join("checkpoint"));
    model.assert_durable_reads(&open_store(copy.path(), u64::MAX));
}
