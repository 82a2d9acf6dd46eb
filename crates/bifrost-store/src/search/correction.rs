//! The second try of a query without a match: it completes the last word, and corrects typos.

use std::cmp::Reverse;

use tantivy::query::FuzzyTermQuery;

use super::analyzer::{TAG_TIER, truncate_term};
use super::disk::make_term;
use super::query::{Condition, Query};
use super::view::View;

/// Limit on the words that are corrected. The rarest ones are the likeliest typos.
const MAX_CORRECTED_WORD_COUNT: usize = 3;
/// A word that this many titles and tags have is taken to be complete and correct.
const MIN_COMMON_WORD_COUNT: u64 = 10_000;
/// Limit on the corrections of one word. The most frequent ones are kept.
const MAX_CORRECTION_COUNT: usize = 16;
/// Shorter words are neither completed nor corrected, because too many words resemble them.
const MIN_LETTER_COUNT: usize = 3;
/// From this length, a word with no correction at edit distance 1 gets those at distance 2.
const MIN_TWO_EDIT_LETTER_COUNT: usize = 7;

/// Returns the condition of the second try, or `None` if it would equal the first.
pub(super) fn build_approximate_condition(
    view: &View,
    query: &Query,
) -> tantivy::Result<Option<Condition>> {
    let words = &query.words;
    let mut alternatives = Vec::from_iter(words.iter().map(|word| vec![word.condition.clone()]));
    let mut candidates = Vec::new();
    for (index, word) in words.iter().enumerate() {
        if let Some(next_word) = words.get(index + 1) {
            let joined_term = truncate_term(&format!("{}{}", word.term, next_word.term)).to_owned();
            if view.count_documents(&joined_term)? > 0 {
                alternatives[index].push(Condition::Term(joined_term.clone()));
                alternatives[index + 1].push(Condition::Term(joined_term));
            }
        }
        // Another number is another year, episode or sequel, and no typo.
        if word.term.chars().count() >= MIN_LETTER_COUNT && !word.term.contains(char::is_numeric) {
            let document_count = view.count_documents(&word.term)?;
            candidates.push((document_count, index));
            if index + 1 == words.len() && document_count < MIN_COMMON_WORD_COUNT {
                alternatives[index].push(Condition::Prefix(word.term.clone()));
            }
        }
    }
    // A word that no title or tag has explains the failure, so the known ones stay as typed.
    let has_unknown_word = candidates.iter().any(|(count, _)| *count == 0);
    candidates.retain(|(count, _)| {
        *count
            < if has_unknown_word {
                1
            } else {
                MIN_COMMON_WORD_COUNT
            }
    });
    candidates.sort_unstable();
    for (_, index) in candidates.into_iter().take(MAX_CORRECTED_WORD_COUNT) {
        alternatives[index].extend(list_corrections(view, &words[index].term)?);
    }
    let has_alternative = alternatives.iter().any(|conditions| conditions.len() > 1);
    let conditions = alternatives
        .into_iter()
        .map(|mut conditions| match conditions.len() {
            1 => conditions.remove(0),
            _ => Condition::Any(conditions),
        });
    Ok(has_alternative.then(|| query.build_condition(conditions)))
}

/// Returns the similar words of titles and tags, and the likeliest split of `term` into two words.
fn list_corrections(view: &View, term: &str) -> tantivy::Result<Vec<Condition>> {
    let max_distance = 1 + u8::from(term.chars().count() >= MIN_TWO_EDIT_LETTER_COUNT);
    let mut similar_terms = Vec::new();
    for distance in 1..=max_distance {
        if similar_terms.is_empty() {
            let query = FuzzyTermQuery::new(make_term(TAG_TIER, term), distance, true);
            similar_terms.extend(view.count_accepted_terms(&query.automaton()?)?);
        }
    }
    similar_terms.retain(|(similar_term, _)| similar_term != term);
    similar_terms.sort_by_key(|(_, count)| Reverse(*count));
    let similar_terms = similar_terms.into_iter().take(MAX_CORRECTION_COUNT);
    let mut corrections = Vec::from_iter(similar_terms.map(|(term, _)| Condition::Term(term)));

    let (mut best_split, mut best_count) = (None, 0);
    for (position, (byte_index, _)) in (0..).zip(term.char_indices()).skip(1) {
        let (left, right) = term.split_at(byte_index);
        if left.chars().count().min(right.chars().count()) < 2 {
            continue;
        }
        let count = match view.count_documents(left)? {
            0 => 0,
            left_count => left_count.min(view.count_documents(right)?),
        };
        if count > best_count {
            let terms = vec![(0, left.to_owned()), (position, right.to_owned())];
            (best_split, best_count) = (Some(Condition::Phrase(terms)), count);
        }
    }
    corrections.extend(best_split);
    Ok(corrections)
}
