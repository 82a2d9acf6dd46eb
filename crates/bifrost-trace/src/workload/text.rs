//! Description text: from a corpus file, or synthetic in several scripts.

use std::path::Path;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rand_distr::{StandardNormal, Zipf};

use super::{Stream, WorkloadError, create_rng};
use crate::Description;

/// The API's limits, which generated descriptions respect.
pub(super) const MAX_TITLE_BYTES: usize = 500;
pub(super) const MAX_TAG_COUNT: usize = 64;
const MAX_TAG_BYTES: usize = 100;
pub(super) const MAX_SYNOPSIS_BYTES: usize = 16_000;

/// With the title and the tags, a log-normal synopsis of this median gives a mean of 2 KB.
const MEDIAN_SYNOPSIS_BYTES: f64 = 1300.0;
const SYNOPSIS_LOG_SIGMA: f64 = 0.8;
const WORDS_PER_LANGUAGE: usize = 20_000;

/// Consonants and vowels of each synthetic language. All combinations are in Unicode NFC.
const ALPHABETS: [(&str, &str); 5] = [
    ("tnshrdlcmwfgpbvk", "eaoiu"),
    ("srndlctmpbgvñz", "eaoiuáéó"),
    ("нтсрвлкмдпзбгчж", "оеаиуяы"),
    ("τσνρκπμλγδθχ", "αοιεηυω"),
    ("かきくさしたとなのはまらるん", "いうあえお"),
];
/// Indices into [`ALPHABETS`]: half of the descriptions use the first language.
const LANGUAGE_MIX: [usize; 10] = [0, 0, 0, 0, 0, 1, 1, 2, 3, 4];

pub(super) enum TextSource {
    Corpus(Vec<Description>),
    /// One vocabulary per language, most frequent word first.
    Synthetic(Vec<Vec<String>>),
}

impl TextSource {
    pub fn load(corpus_path: Option<&Path>) -> Result<Self, WorkloadError> {
        match corpus_path {
            Some(path) => {
                read_corpus(path)
                    .map(Self::Corpus)
                    .map_err(|reason| WorkloadError::InvalidCorpus {
                        path: path.into(),
                        reason,
                    })
            }
            None => Ok(Self::Synthetic(generate_vocabularies())),
        }
    }

    /// Returns description number `index`. Past the end of a corpus, its passages are recombined.
    pub fn generate_description(&self, index: usize, rng: &mut ChaCha8Rng) -> Description {
        let mut description = match self {
            Self::Corpus(entries) if index < entries.len() => entries[index].clone(),
            _ => {
                let factor = (SYNOPSIS_LOG_SIGMA * rng.sample::<f64, _>(StandardNormal)).exp();
                let synopsis_bytes = (MEDIAN_SYNOPSIS_BYTES * factor) as usize;
                Description {
                    title: self.generate_text(index, rng.random_range(20..80), rng),
                    tags: Vec::new(),
                    synopsis: self.generate_text(
                        index,
                        synopsis_bytes.min(MAX_SYNOPSIS_BYTES),
                        rng,
                    ),
                }
            }
        };
        for _ in description.tags.len()..rng.random_range(8..=30) {
            self.add_tag(&mut description, index, rng);
        }
        description
    }

    /// Adds one word as a tag, unless it is already a tag or the list is full.
    pub fn add_tag(&self, description: &mut Description, index: usize, rng: &mut ChaCha8Rng) {
        let text = self.generate_text(index, 40, rng);
        let words = text.split(|character: char| !character.is_alphabetic());
        let tag = words
            .max_by_key(|word| word.len())
            .unwrap_or_default()
            .to_lowercase();
        if !tag.is_empty()
            && description.tags.len() < MAX_TAG_COUNT
            && !description.tags.contains(&tag)
        {
            description.tags.push(tag);
        }
    }

    /// Returns about `byte_count` bytes of running text in the language of description `index`.
    pub fn generate_text(&self, index: usize, byte_count: usize, rng: &mut ChaCha8Rng) -> String {
        let mut text = String::with_capacity(byte_count + 32);
        while text.len() < byte_count {
            match self {
                Self::Corpus(entries) => {
                    let synopsis = &entries
                        .choose(rng)
                        .expect("the corpus is not empty")
                        .synopsis;
                    let start = find_word_start(synopsis, rng.random_range(0..synopsis.len()));
                    text.push_str(&synopsis[start..]);
                }
                Self::Synthetic(vocabularies) => {
                    let words = &vocabularies[LANGUAGE_MIX[index % LANGUAGE_MIX.len()]];
                    let ranks = Zipf::new(words.len() as f64, 1.0).expect("valid Zipf parameters");
                    text.push_str(&words[rng.sample(ranks) as usize - 1]);
                    if rng.random_ratio(1, 14) {
                        text.push('.');
                    }
                }
            }
            text.push(' ');
        }
        text.truncate(text.floor_char_boundary(byte_count.max(4)));
        text.trim().replace('\n', " ")
    }
}

/// Returns the start of the word that contains byte `offset` of `text`.
pub(super) fn find_word_start(text: &str, offset: usize) -> usize {
    text[..text.floor_char_boundary(offset)]
        .rfind(' ')
        .map_or(0, |space| space + 1)
}

/// Truncates `text` to `max_bytes` at a character boundary, and removes outer white space.
pub(super) fn limit_text(text: &mut String, max_bytes: usize) {
    *text = text[..text.floor_char_boundary(max_bytes)]
        .trim()
        .to_owned();
}

fn read_corpus(path: &Path) -> Result<Vec<Description>, String> {
    let content = std::fs::read_to_string(path).map_err(|error| error.to_string())?;
    let mut entries = Vec::new();
    for entry in serde_json::Deserializer::from_str(&content).into_iter::<Description>() {
        let mut entry = entry.map_err(|error| error.to_string())?;
        limit_text(&mut entry.title, MAX_TITLE_BYTES);
        limit_text(&mut entry.synopsis, MAX_SYNOPSIS_BYTES);
        entry
            .tags
            .retain(|tag| (1..=MAX_TAG_BYTES).contains(&tag.len()));
        entry.tags.truncate(MAX_TAG_COUNT);
        if !entry.synopsis.is_empty() && !entry.title.is_empty() {
            entries.push(entry);
        }
    }
    if entries.is_empty() {
        return Err("no line has both a title and a synopsis".into());
    }
    Ok(entries)
}

fn generate_vocabularies() -> Vec<Vec<String>> {
    let mut rng = create_rng(0, Stream::Vocabulary);
    let mut generate_vocabulary = |(consonants, vowels): (&str, &str)| {
        let letters: [Vec<char>; 2] = [consonants.chars().collect(), vowels.chars().collect()];
        (1..=WORDS_PER_LANGUAGE)
            .map(|rank| {
                // Frequent words are short, and early letters are frequent.
                let letter_count = 2 + rank.ilog10() as usize + rng.random_range(0..3);
                (0..letter_count)
                    .map(|position| {
                        let choices = &letters[position % 2];
                        choices[(rng.random::<f64>().powf(1.5) * choices.len() as f64) as usize]
                    })
                    .collect()
            })
            .collect()
    };
    ALPHABETS
        .into_iter()
        .map(&mut generate_vocabulary)
        .collect()
}
