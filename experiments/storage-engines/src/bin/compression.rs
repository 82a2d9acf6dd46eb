//! `compression CORPUS`: size and time per description. Dictionaries are trained on the first half
//! of the corpus, and everything is measured on the second.

use std::time::Instant;

use anyhow::Result;
use zstd::bulk::{Compressor, Decompressor};

fn main() -> Result<()> {
    let corpus = storage_engines::read_corpus(&std::env::args().nth(1).expect("a corpus path"))?;
    let (training, texts) = corpus.split_at(corpus.len() / 2);
    let measure_codec = |name: String,
                         compress: &mut dyn FnMut(&[u8]) -> Vec<u8>,
                         decompress: &mut dyn FnMut(&[u8]) -> Vec<u8>| {
        let started_at = Instant::now();
        let packed = Vec::from_iter(texts.iter().map(|text| compress(text)));
        let compress_time = started_at.elapsed() / texts.len() as u32;
        let started_at = Instant::now();
        assert!(
            packed
                .iter()
                .zip(texts)
                .all(|(bytes, text)| decompress(bytes) == *text)
        );
        let decompress_time = started_at.elapsed() / texts.len() as u32;
        let mean_bytes = packed.iter().map(Vec::len).sum::<usize>() / texts.len();
        println!(
            "{name}: {mean_bytes} B, compress {compress_time:.1?}, decompress {decompress_time:.1?}"
        );
    };
    measure_codec("none".into(), &mut |text| text.to_vec(), &mut |bytes| {
        bytes.to_vec()
    });
    measure_codec(
        "lz4".into(),
        &mut lz4_flex::compress_prepend_size,
        &mut |bytes| lz4_flex::decompress_size_prepended(bytes).unwrap(),
    );
    for dictionary_bytes in [0, 16 << 10, 110 << 10] {
        let started_at = Instant::now();
        let dictionary = match dictionary_bytes {
            0 => Vec::new(),
            _ => zstd::dict::from_samples(training, dictionary_bytes)?,
        };
        println!(
            "training {dictionary_bytes} B: {:.0?}",
            started_at.elapsed()
        );
        for level in [-1, 1, 3, 9] {
            let mut compressor = Compressor::with_dictionary(level, &dictionary)?;
            let mut decompressor = Decompressor::with_dictionary(&dictionary)?;
            measure_codec(
                format!("zstd {level}, dictionary {dictionary_bytes} B"),
                &mut |text| compressor.compress(text).unwrap(),
                &mut |bytes| decompressor.decompress(bytes, 1 << 15).unwrap(),
            );
        }
    }
    Ok(())
}
