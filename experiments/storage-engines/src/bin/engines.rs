//! `engines ENGINE DIRECTORY CORPUS`: loads 2 million records in key order, then commits 216,000
//! edits of uniformly chosen videos one at a time. Every engine keeps the store's four indexes
//! (video, edit id, position, history), gets bodies already compressed, and evicts no history.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, bail};
use fjall::{KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use storage_engines::{format_latencies, read_corpus, read_process_value};

const VIDEO_COUNT: u64 = 2_000_000;
const EDIT_COUNT: u64 = 216_000;
const LOAD_BATCH_LENGTH: u64 = 2000;
/// The signed header beside each body.
const HEADER_BYTES: usize = 200;
/// The edits per transaction of the SQLite index: as many as the store replays after a crash.
const CHECKPOINT_EDIT_COUNT: u64 = 16_000;

struct Record<'a> {
    position: u64,
    key: [u8; 16],
    id: [u8; 16],
    bytes: &'a [u8],
}

type Commit = Box<dyn FnMut(&[Record]) -> Result<()>>;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let directory = Path::new(&arguments[2]);
    std::fs::create_dir_all(directory)?;
    let pack_text = |text: Vec<u8>| {
        let mut bytes = zstd::bulk::compress(&text[..text.len().min(2600)], 1).unwrap();
        bytes.extend((0..HEADER_BYTES).map(|_| rand::random::<u8>()));
        bytes
    };
    let values = Vec::from_iter(read_corpus(&arguments[3])?.into_iter().map(pack_text));
    let started_at = Instant::now();
    let mut commit = match arguments[1].as_str() {
        "sqlite-log" => open_sqlite_log(directory)?,
        "fjall" => open_fjall(directory, None)?,
        "fjall-blobs" => open_fjall(
            directory,
            Some(KvSeparationOptions::default().separation_threshold(256)),
        )?,
        other => bail!("unknown engine {other}"),
    };
    println!("open {:.0?}", started_at.elapsed());
    if arguments
        .get(4)
        .is_some_and(|argument| argument == "--open-only")
    {
        println!("{} KiB private", read_process_value("status", "RssAnon"));
        std::process::exit(0);
    }
    let make_record = |position: u64, video: u64| Record {
        position,
        key: (u128::MAX / u128::from(VIDEO_COUNT) * u128::from(video)).to_be_bytes(),
        id: rand::random(),
        bytes: &values[position as usize % values.len()],
    };
    for first in (0..VIDEO_COUNT).step_by(LOAD_BATCH_LENGTH as usize) {
        commit(&Vec::from_iter(
            (first..first + LOAD_BATCH_LENGTH).map(|video| make_record(video, video)),
        ))?;
    }
    let rate = VIDEO_COUNT as f64 / started_at.elapsed().as_secs_f64();
    let mean_bytes = values.iter().map(Vec::len).sum::<usize>() / values.len();
    println!(
        "load {rate:.0}/s, records of {mean_bytes} B, {} MB on disk",
        measure_size(directory) >> 20
    );
    std::thread::sleep(std::time::Duration::from_secs(15));
    let written_before = read_process_value("io", "write_bytes");
    let mut latencies = Vec::new();
    for position in VIDEO_COUNT..VIDEO_COUNT + EDIT_COUNT {
        let started_at = Instant::now();
        commit(&[make_record(position, rand::random_range(0..VIDEO_COUNT))])?;
        latencies.push(started_at.elapsed());
    }
    let written = (read_process_value("io", "write_bytes") - written_before) / EDIT_COUNT;
    let [private_kib, peak_kib] =
        ["RssAnon", "VmHWM"].map(|name| read_process_value("status", name));
    println!(
        "commit {}, {written} B per edit, {private_kib} KiB private, peak {peak_kib}",
        format_latencies(latencies)
    );
    // No clean close, so that `--open-only` measures a start after a crash.
    std::process::exit(0)
}

fn measure_size(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries
            .flatten()
            .map(|entry| measure_size(&entry.path()))
            .sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}

/// An appended log with one `fdatasync` per commit, and a SQLite index that is committed lazily.
fn open_sqlite_log(directory: &Path) -> Result<Commit> {
    let log = File::options()
        .create(true)
        .append(true)
        .open(directory.join("log"))?;
    let index = rusqlite::Connection::open(directory.join("index"))?;
    index.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA cache_size = -65536;
         CREATE TABLE IF NOT EXISTS winners (key PRIMARY KEY, id, position, offset) WITHOUT ROWID;
         CREATE TABLE IF NOT EXISTS edits (id PRIMARY KEY, offset) WITHOUT ROWID;
         CREATE TABLE IF NOT EXISTS changes (position INTEGER PRIMARY KEY, key, id);
         CREATE TABLE IF NOT EXISTS history (key, position, offset, PRIMARY KEY (key, position)) WITHOUT ROWID;
         BEGIN",
    )?;
    let mut log_end = 0;
    Ok(Box::new(move |records| {
        let bytes = Vec::from_iter(records.iter().map(|record| record.bytes)).concat();
        log.write_all_at(&bytes, log_end as u64)?;
        log.sync_data()?;
        for Record {
            position,
            key,
            id,
            bytes,
        } in records
        {
            let position = *position as i64;
            let previous = (index
                .prepare_cached("SELECT position, offset FROM winners WHERE key = ?")?)
            .query_row([key], |row| <(i64, i64)>::try_from(row));
            if let Ok((position, offset)) = previous {
                index
                    .prepare_cached("DELETE FROM changes WHERE position = ?")?
                    .execute([position])?;
                index
                    .prepare_cached("INSERT INTO history VALUES (?, ?, ?)")?
                    .execute((key, position, offset))?;
            }
            index
                .prepare_cached("REPLACE INTO winners VALUES (?, ?, ?, ?)")?
                .execute((key, id, position, log_end))?;
            index
                .prepare_cached("INSERT INTO edits VALUES (?, ?)")?
                .execute((id, log_end))?;
            index
                .prepare_cached("INSERT INTO changes VALUES (?, ?, ?)")?
                .execute((position, key, id))?;
            log_end += bytes.len() as i64;
            if (position as u64 + 1).is_multiple_of(CHECKPOINT_EDIT_COUNT) {
                index.execute_batch("COMMIT; BEGIN")?;
            }
        }
        Ok(())
    }))
}

/// Records are keyed by position, which is the cheapest order for an LSM tree.
fn open_fjall(directory: &Path, separation: Option<KvSeparationOptions>) -> Result<Commit> {
    let database = fjall::Database::builder(directory)
        .cache_size(16 << 20)
        .open()?;
    let make_options = || KeyspaceCreateOptions::default().max_memtable_size(8 << 20);
    let index = database.keyspace("index", make_options)?;
    let bodies = database.keyspace("records", || make_options().with_kv_separation(separation))?;
    Ok(Box::new(move |records| {
        let mut batch = database.batch().durability(Some(PersistMode::SyncData));
        for Record {
            position,
            key,
            id,
            bytes,
        } in records
        {
            let position = position.to_be_bytes();
            let winner_key = [&b"w"[..], key].concat();
            if let Some(previous) = index.get(&winner_key)? {
                batch.remove(&index, [b"c", &previous[..8]].concat());
                batch.insert(&index, [&b"h"[..], key, &previous[..8]].concat(), []);
            }
            batch.insert(&index, winner_key, [&position[..], id].concat());
            batch.insert(&index, [&b"e"[..], id].concat(), position);
            batch.insert(
                &index,
                [&b"c"[..], &position].concat(),
                [*key, *id].concat(),
            );
            batch.insert(&bodies, position, *bytes);
        }
        Ok(batch.commit()?)
    }))
}
