//! What a search reads: the index on disk, and in memory the winners that changed since.
//!
//! A commit of the disk index takes far longer than a search may, so recent winners are kept as
//! sorted term hashes and scanned.

use std::collections::{BTreeMap, HashSet};

use bifrost_protocol::store::StoreError;
use bifrost_record::VideoKey;
use tantivy::fieldnorm::FieldNormReader;
use tantivy::query::Bm25Weight;
use tantivy::{Score, Searcher};

use super::analyzer::{Analysis, TIER_COUNT};
use super::{SearchError, analyze_changes, disk};
use crate::database::Database;

/// Limit on the winners in memory: about 20 MB.
pub(super) const MAX_RECENT_COUNT: usize = 8192;
/// The low bits of a [`Document`] entry, which count the term's occurrences.
const FREQUENCY_MASK: u64 = 0xff;

/// With about 270 entries per document, 6% of absent terms pass the filter.
const FILTER_WORD_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct View {
    searcher: Option<Searcher>,
    /// Each entry hides the document of the same key on disk.
    recent: BTreeMap<VideoKey, Document>,
    /// All winners up to this position are included.
    position: u64,
}

struct Document {
    /// A Bloom filter of `entries`. A scan then takes one cache miss per document, and not eight.
    filter: [u64; FILTER_WORD_COUNT],
    /// For each distinct term of each tier, its hash and its frequency. Sorted.
    entries: Box<[u64]>,
    term_counts: [u32; TIER_COUNT],
}

impl View {
    /// Returns the view of a disk index that covers the winners up to `position`.
    pub fn from_searcher(searcher: Searcher, position: u64) -> Self {
        Self {
            searcher: Some(searcher),
            recent: BTreeMap::new(),
            position,
        }
    }

    pub fn count_recent_winners(&self) -> usize {
        self.recent.len()
    }

    /// Estimates how many of the `total_count` winners up to `last_position` the view includes.
    pub fn estimate_indexed_count(&self, last_position: u64, total_count: u64) -> u64 {
        let document_count = self.searcher.as_ref().map_or(0, Searcher::num_docs);
        if document_count + (MAX_RECENT_COUNT as u64) < total_count {
            return document_count;
        }
        // Nearly every video has a document, and each later position may have outdated one.
        total_count.saturating_sub(last_position.saturating_sub(self.position))
    }

    /// Adds the winners up to `last_position`. Returns false if they do not fit in memory.
    pub fn catch_up(
        &mut self,
        database: &Database,
        last_position: u64,
    ) -> Result<bool, StoreError> {
        if self.position >= last_position {
            return Ok(true);
        }
        let capacity = MAX_RECENT_COUNT - self.recent.len();
        let mut changes = database.list_changes(self.position, capacity + 1)?;
        changes.retain(|change| change.position <= last_position);
        if changes.len() > capacity {
            return Ok(false);
        }
        for result in analyze_changes(database, &changes) {
            let (change, analysis) = result?;
            self.recent
                .insert(change.winner.key, Document::from_analysis(&analysis));
        }
        self.position = last_position;
        Ok(true)
    }

    /// Returns the best `limit` videos that contain all `terms`: by tier, then by BM25 score.
    pub fn find_keys(&self, terms: &[String], limit: usize) -> Result<Vec<VideoKey>, SearchError> {
        let (mut keys, mut found_keys) = (Vec::new(), HashSet::new());
        for tier in 0..TIER_COUNT {
            if keys.len() >= limit {
                break;
            }
            // A tier contains the previous one, so `limit` hits have enough new ones.
            let mut hits = self.search_disk(tier, terms, limit)?;
            hits.extend(self.search_recent(tier, terms)?);
            hits.sort_by(|left, right| right.0.total_cmp(&left.0));
            let tier_keys = hits.into_iter().take(limit).map(|(_, key)| key);
            keys.extend(tier_keys.filter(|key| found_keys.insert(*key)));
        }
        keys.truncate(limit);
        Ok(keys)
    }

    fn search_disk(
        &self,
        tier: usize,
        terms: &[String],
        limit: usize,
    ) -> tantivy::Result<Vec<(Score, VideoKey)>> {
        let Some(searcher) = &self.searcher else {
            return Ok(Vec::new());
        };
        let mut hit_limit = limit + self.recent.len().min(8);
        loop {
            let mut hits = disk::search_tier(searcher, tier, terms, hit_limit)?;
            let is_complete = hits.len() < hit_limit;
            hits.retain(|(_, key)| !self.recent.contains_key(key));
            if is_complete || hits.len() >= limit {
                return Ok(hits);
            }
            hit_limit *= 4;
        }
    }

    fn search_recent(
        &self,
        tier: usize,
        terms: &[String],
    ) -> tantivy::Result<Vec<(Score, VideoKey)>> {
        let hashes = Vec::from_iter(terms.iter().map(|term| hash_term(tier, term)));
        let has_all_terms =
            |document: &Document| hashes.iter().all(|hash| document.get_frequency(*hash) > 0);
        let matches = Vec::from_iter(
            self.recent
                .iter()
                .filter(|(_, document)| has_all_terms(document)),
        );
        if matches.is_empty() {
            return Ok(Vec::new());
        }
        let weights = terms.iter().map(|term| self.compute_weight(tier, term));
        let weights = weights.collect::<tantivy::Result<Vec<_>>>()?;
        let score_match = |(key, document): (&VideoKey, &Document)| {
            let norm = FieldNormReader::fieldnorm_to_id(document.term_counts[tier]);
            let scores = (weights.iter().zip(&hashes))
                .map(|(weight, hash)| weight.score(norm, document.get_frequency(*hash)));
            (scores.sum(), *key)
        };
        Ok(matches.into_iter().map(score_match).collect())
    }

    /// Uses the statistics of the disk index if there is one, so that all scores are comparable.
    fn compute_weight(&self, tier: usize, term: &str) -> tantivy::Result<Bm25Weight> {
        if let Some(searcher) = &self.searcher {
            return Bm25Weight::for_terms(searcher, &[disk::make_term(tier, term)]);
        }
        let (documents, hash) = (self.recent.values(), hash_term(tier, term));
        let match_count = documents
            .clone()
            .filter(|document| document.get_frequency(hash) > 0)
            .count();
        let term_count: u32 = documents.map(|document| document.term_counts[tier]).sum();
        let mean_length = term_count as Score / self.recent.len() as Score;
        Ok(Bm25Weight::for_one_term(
            match_count as u64,
            self.recent.len() as u64,
            mean_length,
        ))
    }
}

impl Document {
    fn from_analysis(analysis: &Analysis) -> Self {
        let mut hashes = Vec::new();
        let term_counts = std::array::from_fn(|tier| {
            let length_before = hashes.len();
            let terms = analysis.get_tier(tier).split_terminator(' ');
            hashes.extend(terms.map(|term| hash_term(tier, term)));
            (hashes.len() - length_before) as u32
        });
        hashes.sort_unstable();
        let mut filter = [0; FILTER_WORD_COUNT];
        for (word_index, bits) in hashes.iter().copied().map(select_filter_bits) {
            filter[word_index] |= bits;
        }
        let runs = hashes.chunk_by(|left, right| left == right);
        let entries = runs.map(|run| run[0] | (run.len() as u64).min(FREQUENCY_MASK));
        Self {
            filter,
            entries: entries.collect(),
            term_counts,
        }
    }

    fn get_frequency(&self, hash: u64) -> u32 {
        let (word_index, bits) = select_filter_bits(hash);
        if self.filter[word_index] & bits != bits {
            return 0;
        }
        let index = self
            .entries
            .binary_search_by_key(&hash, |entry| entry & !FREQUENCY_MASK);
        index.map_or(0, |index| (self.entries[index] & FREQUENCY_MASK) as u32)
    }
}

/// The tier is not the seed, because XXH3 gives short terms equal hashes under nearby seeds.
fn hash_term(tier: usize, term: &str) -> u64 {
    (xxhash_rust::xxh3::xxh3_64(term.as_bytes()) << 2 | tier as u64) << FREQUENCY_MASK.count_ones()
}

/// Returns the index of a word of [`Document::filter`], and two bits in it.
fn select_filter_bits(hash: u64) -> (usize, u64) {
    let word_index = (hash >> FREQUENCY_MASK.count_ones()) as usize % FILTER_WORD_COUNT;
    (word_index, 1 << (hash >> 58) | 1 << ((hash >> 52) % 64))
}
