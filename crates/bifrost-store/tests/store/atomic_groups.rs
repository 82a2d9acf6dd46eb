//! The writes between two calls of `start_commit` survive a crash together or not at all.

use std::fs;
use std::time::Duration;

use bifrost_catalog::store::{Store, Table, Write};
use bifrost_store::OpenedStore;

use crate::{
    COMMUNITY, SMALL_BUDGET_BYTES, TIMEOUT, copy_store, list_segments, make_options, open_store,
};

const GROUP_WRITE_COUNT: u8 = 200;

fn stage_group(opened: &mut OpenedStore, value: u8) {
    for number in 0..GROUP_WRITE_COUNT {
        opened.store.write(Write::Metadata {
            table: Table::Transfers,
            key: vec![number],
            value: Some(vec![value]),
        });
    }
}

#[test]
fn commit_ends_only_between_groups() {
    let directory = tempfile::tempdir().unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    // One group exceeds the size of a commit under this budget.
    let options = make_options(SMALL_BUDGET_BYTES);
    let on_durable = move |sequence| sender.send(sequence).unwrap();
    let mut opened = bifrost_store::open(directory.path(), COMMUNITY, options, on_durable).unwrap();
    let trigger = opened.store.defer_commits();
    for value in 0..3 {
        trigger.start_commit();
        stage_group(&mut opened, value);
    }
    assert!(opened.handle.flush(Duration::from_millis(200)).is_err());
    trigger.start_commit();
    opened.handle.close(TIMEOUT).unwrap();
    assert_eq!(
        Vec::from_iter(receiver.try_iter().map(|sequence| sequence.0)),
        [200, 400, 600]
    );
}

#[test]
fn torn_group_is_dropped_whole() {
    let directory = tempfile::tempdir().unwrap();
    let mut opened = open_store(directory.path(), u64::MAX);
    let trigger = opened.store.defer_commits();
    let [before, after] = [1, 2].map(|value| {
        stage_group(&mut opened, value);
        trigger.start_commit();
        opened.handle.flush(TIMEOUT).unwrap();
        copy_store(directory.path())
    });
    let [durable_log, complete_log] =
        [&before, &after].map(|copy| fs::read(&list_segments(copy.path())[0]).unwrap());
    for (index, length) in (durable_log.len()..=complete_log.len())
        .rev()
        .step_by(331)
        .enumerate()
    {
        let copy = copy_store(before.path());
        let mut bytes = complete_log.clone();
        match bytes.get_mut(length) {
            Some(byte) if index % 2 == 0 => *byte ^= 1,
            _ => bytes.truncate(length),
        }
        let expected = if bytes == complete_log { 2 } else { 1 };
        fs::write(&list_segments(copy.path())[0], bytes).unwrap();
        if index % 3 == 1 {
            fs::remove_file(copy.path().join("checkpoint")).unwrap();
        }
        let reader = open_store(copy.path(), u64::MAX).reader;
        let entries = reader
            .list_metadata(Table::Transfers, &[], usize::MAX)
            .unwrap();
        assert_eq!(entries.len(), usize::from(GROUP_WRITE_COUNT));
        assert!(
            entries.iter().all(|(_, value)| *value == [expected]),
            "length is {length}"
        );
    }
}
