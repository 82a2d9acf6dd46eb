//! Seeded video ids and descriptions.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use bifrost_trace::Description;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use unicode_normalization::UnicodeNormalization;

const SYNTHETIC_WORD_COUNT: usize = 5000;
const MAX_CORPUS_WORD_COUNT: usize = 1_000_000;

/// Builds descriptions from runs of consecutive words.
pub(super) struct TextGenerator {
    words: Vec<String>,
}

impl TextGenerator {
    /// Takes the words of the synopses in the JSON Lines file `corpus`, or else synthetic ones.
    pub fn load_words(corpus: Option<&Path>, seed: u64) -> Result<Self> {
        let mut words = Vec::new();
        if let Some(path) = corpus {
            let text = std::fs::read_to_string(path)
                .with_context(|| format!("cannot read the corpus {}", path.display()))?;
            for line in text.lines() {
                let description: Description = serde_json::from_str(line)?;
                words.extend(
                    description
                        .synopsis
                        .split_whitespace()
                        .map(|word| word.nfc().take(20).collect::<String>()),
                );
            }
            words.truncate(MAX_CORPUS_WORD_COUNT);
            ensure!(
                !words.is_empty(),
                "the corpus {} has no words",
                path.display()
            );
        } else {
            let mut rng = StdRng::seed_from_u64(seed);
            words.resize_with(SYNTHETIC_WORD_COUNT, || {
                format!("é{:x}", rng.random::<u16>())
            });
        }
        Ok(Self { words })
    }

    /// Returns a description with a synopsis of about `word_count` words.
    pub fn generate_description(&self, rng: &mut StdRng, word_count: usize) -> Description {
        let mut generate_words = |count| {
            let start = rng.random_range(0..self.words.len());
            let words = (start..start + count).map(|index| &*self.words[index % self.words.len()]);
            words.collect::<Vec<_>>().join(" ")
        };
        let title = generate_words(5);
        let runs: Vec<_> = (0..word_count.div_ceil(20))
            .map(|_| generate_words(20))
            .collect();
        let tags = ["drama", "nature", "silent", "short"].sample(rng, 2);
        Description {
            title,
            tags: tags.map(|tag| tag.to_string()).collect(),
            synopsis: runs.join(" "),
        }
    }
}

/// Returns a uniformly distributed infohash for `index`.
pub(super) fn format_video_id(index: usize) -> String {
    blake3::hash(&index.to_le_bytes()).to_hex()[..40].to_owned()
}
