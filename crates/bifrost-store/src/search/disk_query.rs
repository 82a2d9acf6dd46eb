//! Evaluates a condition on the disk index.

use bifrost_record::VideoKey;
use tantivy::collector::TopDocs;
use tantivy::fieldnorm::FieldNormReader;
use tantivy::query::{
    BooleanQuery, BoostQuery, EnableScoring, FuzzyTermQuery, PhraseQuery, Query, TermQuery,
};
use tantivy::schema::IndexRecordOption;
use tantivy::{DocAddress, DocSet, Score, Searcher, SegmentReader};

use super::analyzer::{TAG_TIER, TIER_COUNT};
use super::disk::{KEY_HALF_NAMES, get_tier_field, make_term};
use super::intersection::Intersection;
use super::query::{Condition, PREFIX_SCORE, score_length};

/// Pruning by score visits every term at every block of 128 postings of any term, and such a visit
/// costs about half as much as testing one document of the rarest term.
const PRUNING_COST_DIVISOR: u64 = 256;
/// Matches in synopses are not ranked if that could take more tests of documents than this. All
/// words are then common, so BM25 says little.
const MAX_RANKING_COST: u64 = 40_000;
/// Comparing the positions of a phrase costs about this many tests of a document.
const PHRASE_COST: u64 = 8;

/// Returns the best `limit` documents that match `condition` in `tier`, best first.
pub(super) fn search_tier(
    searcher: &Searcher,
    tier: usize,
    condition: &Condition,
    limit: usize,
) -> tantivy::Result<Vec<(Score, VideoKey)>> {
    let terms = condition.list_required_terms();
    let frequencies = (terms.iter()).map(|term| searcher.doc_freq(&make_term(tier, term)));
    let frequencies = frequencies.collect::<tantivy::Result<Vec<_>>>()?;
    let rarest_frequency = match frequencies.iter().min() {
        Some(0) => return Ok(Vec::new()),
        frequency => frequency.copied().unwrap_or(0),
    };
    let pruning_cost = frequencies.iter().sum::<u64>() * terms.len() as u64 / PRUNING_COST_DIVISOR;
    let ranking_cost = match condition.list_leaves().len() {
        _ if condition.has_phrase() => rarest_frequency * PHRASE_COST,
        // Pruning skips little once there are more terms.
        ..=2 => rarest_frequency.min(pruning_cost),
        _ => rarest_frequency,
    };
    if tier == TIER_COUNT - 1 && ranking_cost > MAX_RANKING_COST {
        return read_keys(
            searcher,
            list_first_matches(searcher, tier, condition, limit)?,
        );
    }
    let mut query = build_query(tier, condition);
    if rarest_frequency < pruning_cost {
        // The wrapper keeps all scores, and makes the library follow the rarest term unpruned.
        query = Box::new(BoostQuery::new(query, 1.0));
    }
    let collector = TopDocs::with_limit(limit);
    let hits = if condition.has_prefix() {
        let add_length_score = move |segment: &SegmentReader| {
            let norms = (segment.get_fieldnorms_reader(get_tier_field(tier)))
                .unwrap_or_else(|_| FieldNormReader::constant(segment.max_doc(), 0));
            move |document, score: Score| score + score_length(norms.fieldnorm_id(document))
        };
        searcher.search(&query, &collector.tweak_score(add_length_score))?
    } else {
        searcher.search(&query, &collector.order_by_score())?
    };
    read_keys(searcher, hits)
}

fn build_query(tier: usize, condition: &Condition) -> Box<dyn Query> {
    let build_parts =
        |parts: &[Condition]| parts.iter().map(|part| build_query(tier, part)).collect();
    match condition {
        Condition::Term(term) => Box::new(TermQuery::new(
            make_term(tier, term),
            IndexRecordOption::WithFreqs,
        )),
        Condition::Prefix(prefix) => {
            let query = FuzzyTermQuery::new_prefix(make_term(tier.min(TAG_TIER), prefix), 0, false);
            Box::new(BoostQuery::new(Box::new(query), PREFIX_SCORE))
        }
        Condition::Phrase(terms) => {
            let terms =
                (terms.iter()).map(|(offset, term)| (*offset as usize, make_term(tier, term)));
            Box::new(PhraseQuery::new_with_offset(terms.collect()))
        }
        Condition::All(parts) => Box::new(BooleanQuery::intersection(build_parts(parts))),
        Condition::Any(parts) => Box::new(BooleanQuery::union(build_parts(parts))),
    }
}

/// Returns the first `limit` matches in the order of the index, with the score 0. `condition` must
/// have a required term.
fn list_first_matches(
    searcher: &Searcher,
    tier: usize,
    condition: &Condition,
    limit: usize,
) -> tantivy::Result<Vec<(Score, DocAddress)>> {
    let weight =
        build_query(tier, condition).weight(EnableScoring::disabled_from_searcher(searcher))?;
    let terms = condition.list_required_terms();
    let has_only_terms = !condition.has_phrase() && condition.list_leaves().len() == terms.len();
    let mut hits = Vec::new();
    for (segment_index, segment) in (0..).zip(searcher.segment_readers()) {
        let mut lists = Vec::new();
        for term in terms.iter().map(|term| make_term(tier, term)) {
            let postings = segment.inverted_index(term.field())?;
            lists.extend(postings.read_block_postings(&term, IndexRecordOption::Basic)?);
        }
        if lists.len() < terms.len() {
            continue;
        }
        // Creating a scorer already searches for its first match, so it waits for a candidate.
        let mut scorer = None;
        for document in Intersection::new(lists, segment.max_doc()).flatten() {
            if !has_only_terms {
                let scorer = match &mut scorer {
                    Some(scorer) => scorer,
                    None => scorer.insert(weight.scorer(segment, 1.0)?),
                };
                if scorer.doc() > document || scorer.seek(document) != document {
                    continue;
                }
            }
            if !segment.is_deleted(document) {
                hits.push((0.0, DocAddress::new(segment_index, document)));
            }
            if hits.len() == limit {
                return Ok(hits);
            }
        }
    }
    Ok(hits)
}

fn read_keys(
    searcher: &Searcher,
    hits: Vec<(Score, DocAddress)>,
) -> tantivy::Result<Vec<(Score, VideoKey)>> {
    // Opening a column costs more than reading a value, so it is done once per segment.
    let mut order = Vec::from_iter(0..hits.len());
    order.sort_by_key(|index| hits[*index].1);
    let mut keys = vec![0; hits.len()];
    for indices in
        order.chunk_by(|left, right| hits[*left].1.segment_ord == hits[*right].1.segment_ord)
    {
        let segment = searcher.segment_reader(hits[indices[0]].1.segment_ord);
        for name in KEY_HALF_NAMES {
            let column = segment.fast_fields().u64(name)?;
            for index in indices {
                let half = column.first(hits[*index].1.doc_id).unwrap_or(0);
                keys[*index] = keys[*index] << 64 | u128::from(half);
            }
        }
    }
    Ok(hits
        .into_iter()
        .zip(keys)
        .map(|((score, _), key)| (score, VideoKey(key)))
        .collect())
}
