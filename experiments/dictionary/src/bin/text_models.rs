//! Compares text models that could ship with the program; see `journal/text-model.md`.
//!
//! `cargo run --release --bin text_models -- OPTION TRAINING MEASURED...`, with files of documents
//! that are separated by NUL bytes. `OPTION` is `zstd`, `dictionary`, `ppmd`, `ppmd-small` or `model`.

use std::cell::Cell;
use std::io::Write;
use std::rc::Rc;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use bifrost_text::{decode_delta, encode_delta};
use zstd::bulk::Compressor;

const INSERTION_BYTES: usize = 40;
const DICTIONARY_BYTES: usize = 3 << 20;
const MAGIC_BYTES: usize = 4;

/// Returns the compressed size of a text.
type SizeFunction = Box<dyn FnMut(&[u8]) -> Result<usize>>;

struct ByteCounter(Rc<Cell<usize>>);

impl Write for ByteCounter {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.update(|count| count + bytes.len());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn create_zstd(level: i32, dictionary: &[u8]) -> Result<SizeFunction> {
    let mut compressor = Compressor::with_dictionary(level, dictionary)?;
    compressor.include_dictid(false)?;
    Ok(Box::new(move |text| {
        Ok((compressor.compress(text)?.len() - MAGIC_BYTES).min(text.len()))
    }))
}

/// The sizes are optimistic: the library cannot restore its state, so it learns the measured text too.
fn create_ppmd(order: u32, memory_bytes: u32, training: &[u8]) -> Result<SizeFunction> {
    let byte_count = Rc::new(Cell::new(0));
    let mut encoder =
        ppmd_rust::Ppmd7Encoder::new(ByteCounter(byte_count.clone()), order, memory_bytes)?;
    encoder.write_all(training)?;
    Ok(Box::new(move |text| {
        byte_count.set(0);
        encoder.write_all(text)?;
        Ok(byte_count.get())
    }))
}

/// Returns the mean size of the deltas, and the median microseconds to encode and to decode one.
fn measure_deltas(pairs: &[(Vec<u8>, &[u8])]) -> Result<(f64, [u128; 2])> {
    let (mut byte_count, mut times) = (0, [Vec::new(), Vec::new()]);
    let mut deltas = Vec::new();
    for (base, text) in pairs {
        let started_at = Instant::now();
        deltas.push(encode_delta(base, text, usize::MAX).unwrap_or_default());
        times[0].push(started_at.elapsed().as_micros());
    }
    for ((base, text), delta) in pairs.iter().zip(deltas) {
        let started_at = Instant::now();
        let decoded = decode_delta(base, &delta, text.len());
        times[1].push(started_at.elapsed().as_micros());
        ensure!(
            decoded.as_deref() == Some(*text),
            "the round trip changed a text"
        );
        byte_count += delta.len();
    }
    let medians = times.map(|mut times| *times.select_nth_unstable(pairs.len() / 2).1);
    Ok((byte_count as f64 / pairs.len() as f64, medians))
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [option, training_path, measured_paths @ ..] = &arguments[..] else {
        bail!("expected the arguments OPTION TRAINING MEASURED...");
    };
    let training = std::fs::read(training_path)?;
    let sample_documents = |step| {
        training
            .split(|byte| *byte == 0)
            .step_by(step)
            .collect::<Vec<_>>()
    };
    let dictionary = match option.as_str() {
        "dictionary" => zstd::dict::from_samples(&sample_documents(1), DICTIONARY_BYTES)?,
        _ => Vec::new(),
    };
    let started_at = Instant::now();
    let mut compute_size = match option.as_str() {
        "zstd" => create_zstd(9, &[])?,
        "dictionary" => create_zstd(19, &dictionary)?,
        "ppmd" => create_ppmd(6, 256 << 20, &training)?,
        "ppmd-small" => create_ppmd(4, 8 << 20, &sample_documents(32).concat())?,
        "model" => Box::new(|text: &[u8]| {
            Ok(encode_delta(&[], text, usize::MAX)
                .unwrap_or_default()
                .len())
        }),
        _ => bail!("unknown option {option}"),
    };
    compute_size(b"The first text.")?;
    println!("{option}: start-up {:?}", started_at.elapsed());
    for path in measured_paths {
        let content = std::fs::read(path)?;
        let documents = content.split(|byte| *byte == 0);
        let documents: Vec<_> = documents
            .filter(|text| text.len() > 2 * INSERTION_BYTES)
            .collect();
        let started_at = Instant::now();
        let size = documents
            .iter()
            .map(|text| compute_size(text))
            .sum::<Result<usize>>()?;
        let (bits, time) = (
            8.0 * size as f64 / content.len() as f64,
            started_at.elapsed(),
        );
        print!(
            "{path}: {bits:.2} bits and {:?} per byte",
            time / content.len() as u32
        );
        if option == "model" {
            let remove_middle = |text: &[u8]| {
                let (prefix, rest) = text.split_at(text.len() / 2);
                [prefix, &rest[INSERTION_BYTES..]].concat()
            };
            let wholes: Vec<_> = documents.iter().map(|text| (Vec::new(), *text)).collect();
            let insertions: Vec<_> = documents
                .iter()
                .map(|text| (remove_middle(text), *text))
                .collect();
            print!(
                ", whole {:.1?}, insertion {:.1?}",
                measure_deltas(&wholes)?,
                measure_deltas(&insertions)?
            );
        }
        println!();
    }
    Ok(())
}
