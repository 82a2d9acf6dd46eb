//! Compares compression with and without a trained dictionary; see `journal/dictionary.md`.
//!
//! `cargo run --release -- TRAINING.jsonl MEASURED.jsonl`. The two corpora must share no text.

use std::collections::{BTreeMap, HashMap};
use std::hint::black_box;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use bifrost_trace::workload::{EditKind, Workload, WorkloadOptions};
use bifrost_trace::{Action, Description};
use zstd::bulk::{Compressor, Decompressor};

const CATALOG_SIZE: usize = 20_000;
const TRAINING_COUNT: usize = 2000;
const MEASURED_COUNT: usize = 5600;
const DICTIONARY_KIB: [usize; 4] = [16, 32, 64, 110];
/// The settings of the protocol: the level of a push, and the level and size of a page.
const PUSH_LEVEL: i32 = 9;
const PAGE_LEVEL: i32 = 3;
const BODIES_PER_PAGE: usize = 112;
/// The wire omits a frame's magic number, and a splice has this many bytes beside its text.
const MAGIC_BYTES: usize = 4;
const SPLICE_BYTES: usize = 4;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [training_path, measured_path] = &arguments[..] else {
        bail!("expected the arguments TRAINING.jsonl MEASURED.jsonl");
    };
    let (training_path, measured_path) = (Path::new(training_path), Path::new(measured_path));
    let samples = list_bodies(Some(training_path), TRAINING_COUNT)?;
    let bodies = list_bodies(Some(measured_path), MEASURED_COUNT)?;
    let mut dictionaries = vec![Vec::new()];
    for size_kib in DICTIONARY_KIB {
        let started_at = Instant::now();
        dictionaries.push(zstd::dict::from_samples(&samples, size_kib << 10)?);
        println!("trained {size_kib} KiB in {:?}", started_at.elapsed());
    }
    for dictionary in &dictionaries {
        for level in [1, 2, 3, 4, 5] {
            measure_bodies("disk", &bodies, 1, level, dictionary)?;
        }
    }
    let foreign_bodies = list_bodies(None, MEASURED_COUNT)?;
    for dictionary in [&dictionaries[0], &dictionaries[DICTIONARY_KIB.len()]] {
        measure_bodies("other languages", &foreign_bodies, 1, 3, dictionary)?;
        for level in [1, PAGE_LEVEL] {
            measure_bodies("page", &bodies, BODIES_PER_PAGE, level, dictionary)?;
        }
        for kind in [EditKind::Typical, EditKind::Rewrite] {
            measure_pushes(measured_path, kind, dictionary)?;
        }
    }
    Ok(())
}

fn generate_workload(corpus: Option<&Path>, edit_kind: EditKind) -> Result<Workload> {
    Ok(Workload::generate(&WorkloadOptions {
        corpus: corpus.map(Path::to_owned),
        catalog_size: CATALOG_SIZE,
        duration_s: 1200,
        edit_kind,
        ..WorkloadOptions::default()
    })?)
}

/// Returns recombined descriptions, like those of a large catalog.
fn list_bodies(corpus: Option<&Path>, count: usize) -> Result<Vec<Vec<u8>>> {
    let workload = generate_workload(corpus, EditKind::Typical)?;
    let get_body = |index| join_fields(&workload.generate_seed(index).description);
    Ok((CATALOG_SIZE - count..CATALOG_SIZE).map(get_body).collect())
}

fn join_fields(description: &Description) -> Vec<u8> {
    let fields = [&description.title].into_iter().chain(&description.tags);
    let fields = fields.chain([&description.synopsis]).map(String::as_bytes);
    fields.collect::<Vec<_>>().join(&0xff)
}

/// Compresses `group_size` bodies at a time, and prints the size and the times for each body.
fn measure_bodies(
    name: &str,
    bodies: &[Vec<u8>],
    group_size: usize,
    level: i32,
    dictionary: &[u8],
) -> Result<()> {
    let inputs: Vec<_> = bodies.chunks(group_size).map(<[_]>::concat).collect();
    let mut compressor = Compressor::with_dictionary(level, dictionary)?;
    let mut decompressor = Decompressor::with_dictionary(dictionary)?;
    let started_at = Instant::now();
    let frames = inputs.iter().map(|input| compressor.compress(input));
    let frames = frames.collect::<Result<Vec<_>, _>>()?;
    let compression_time = started_at.elapsed();
    for (frame, input) in frames.iter().zip(&inputs) {
        let output = black_box(decompressor.decompress(frame, input.len())?);
        ensure!(output == *input, "the round trip changed a body");
    }
    let count = bodies.len() as u32;
    println!(
        "{name}: dictionary {} KiB, level {level}: {} of {} bytes, compress {:?}, decompress {:?}",
        dictionary.len() >> 10,
        frames.concat().len() / bodies.len(),
        inputs.concat().len() / bodies.len(),
        compression_time / count,
        (started_at.elapsed() - compression_time) / count,
    );
    Ok(())
}

/// Prints the mean size of a pushed body: the smaller of a splice and a frame whose dictionary is
/// `dictionary` followed by the base.
fn measure_pushes(corpus: &Path, kind: EditKind, dictionary: &[u8]) -> Result<()> {
    let workload = generate_workload(Some(corpus), kind)?;
    let seeds = (0..CATALOG_SIZE).map(|index| workload.generate_seed(index));
    let mut winners: HashMap<_, _> = seeds
        .map(|seed| (seed.video, join_fields(&seed.description)))
        .collect();
    let mut sizes_by_class = BTreeMap::<_, Vec<usize>>::new();
    let started_at = Instant::now();
    for event in &workload.events {
        let Action::Edit {
            video, description, ..
        } = &event.action
        else {
            continue;
        };
        let body = join_fields(description);
        let base = winners.insert(video.clone(), body.clone());
        let changed_bytes = count_changed_bytes(&body, base.as_deref().unwrap_or_default());
        let class = match &base {
            None => "new video",
            Some(_) if changed_bytes > body.len() * 9 / 10 => "rewrite",
            Some(_) => "small edit",
        };
        let content = [dictionary, base.as_deref().unwrap_or_default()].concat();
        let mut compressor = Compressor::with_dictionary(PUSH_LEVEL, &content)?;
        compressor.include_dictid(false)?;
        let frame_bytes = compressor.compress(&body)?.len() - MAGIC_BYTES;
        for class in [class, "all"] {
            let sizes = sizes_by_class.entry(class).or_default();
            sizes.push(frame_bytes.min(changed_bytes + SPLICE_BYTES));
        }
    }
    let time_per_edit = started_at.elapsed() / sizes_by_class["all"].len() as u32;
    for (class, sizes) in sizes_by_class {
        println!(
            "push, {kind:?} workload: dictionary {} KiB: {} × {class}: {} bytes ({time_per_edit:?})",
            dictionary.len() >> 10,
            sizes.len(),
            sizes.iter().sum::<usize>() / sizes.len(),
        );
    }
    Ok(())
}

/// Returns the length of `body` without the prefix and the suffix that it shares with `base`.
fn count_changed_bytes(body: &[u8], base: &[u8]) -> usize {
    let is_equal = |(left, right): &(&u8, &u8)| left == right;
    let offset = body.iter().zip(base).take_while(is_equal).count();
    let suffix_pairs = body[offset..].iter().rev().zip(base[offset..].iter().rev());
    body.len() - offset - suffix_pairs.take_while(is_equal).count()
}
