//! Tests single documents against a condition. The library's union would score thousands of
//! documents after each one that it seeks, and its phrase scorer would read on until the next match.

use tantivy::postings::{Postings, SegmentPostings};
use tantivy::query::{Scorer, Weight};
use tantivy::schema::IndexRecordOption;
use tantivy::{DocId, DocSet, Score, SegmentReader};

use super::disk::make_term;
use super::query::Condition;

pub(super) enum Matcher {
    Leaf(Box<dyn Scorer>),
    Phrase(PhraseMatcher),
    All(Vec<Matcher>),
    Any(Vec<Matcher>),
}

impl Matcher {
    /// `weights` are those of [`Condition::list_leaves`]. With an `unscored_tier`, phrases score 0.
    pub fn new(
        condition: &Condition,
        weights: &mut std::slice::Iter<Box<dyn Weight>>,
        segment: &SegmentReader,
        unscored_tier: Option<usize>,
    ) -> tantivy::Result<Self> {
        let mut convert_parts = |parts: &[Condition]| -> tantivy::Result<_> {
            (parts
                .iter()
                .map(|part| Self::new(part, weights, segment, unscored_tier)))
            .collect()
        };
        Ok(match condition {
            Condition::All(parts) => Self::All(convert_parts(parts)?),
            Condition::Any(parts) => Self::Any(convert_parts(parts)?),
            Condition::Phrase(terms) if unscored_tier.is_some() => {
                weights.next();
                Self::Phrase(PhraseMatcher::new(
                    segment,
                    unscored_tier.unwrap_or(0),
                    terms,
                )?)
            }
            _ => {
                Self::Leaf((weights.next().expect("each leaf has a weight")).scorer(segment, 1.0)?)
            }
        })
    }

    /// Returns the score of `document` if it matches. Documents must ascend from call to call.
    pub fn score_document(&mut self, document: DocId) -> Option<Score> {
        let score_part = |part: &mut Self| part.score_document(document);
        match self {
            Self::Leaf(scorer) => (scorer.doc() <= document && scorer.seek(document) == document)
                .then(|| scorer.score()),
            Self::Phrase(phrase) => phrase.is_match(document).then_some(0.0),
            Self::All(parts) => parts.iter_mut().map(score_part).sum(),
            Self::Any(parts) => {
                (parts.iter_mut().filter_map(score_part)).reduce(|sum, score| sum + score)
            }
        }
    }
}

/// Without postings it matches nothing.
#[derive(Default)]
pub(super) struct PhraseMatcher {
    /// Each term's offset in the phrase and its postings, the rarest first.
    postings: Vec<(u32, SegmentPostings)>,
    starts: Vec<u32>,
    positions: Vec<u32>,
}

impl PhraseMatcher {
    fn new(segment: &SegmentReader, tier: usize, terms: &[(u32, String)]) -> tantivy::Result<Self> {
        let mut matcher = Self::default();
        for (offset, text) in terms {
            let term = make_term(tier, text);
            let index = segment.inverted_index(term.field())?;
            match index.read_postings(&term, IndexRecordOption::WithFreqsAndPositions)? {
                Some(postings) => matcher.postings.push((*offset, postings)),
                None => return Ok(Self::default()),
            }
        }
        matcher
            .postings
            .sort_by_key(|(_, postings)| postings.size_hint());
        Ok(matcher)
    }

    fn is_match(&mut self, document: DocId) -> bool {
        let Self {
            postings,
            starts,
            positions,
        } = self;
        starts.clear();
        for (offset, postings) in postings {
            if postings.doc() > document || postings.seek(document) != document {
                return false;
            }
            postings.positions(positions);
            match starts.is_empty() {
                true => starts.extend(
                    positions
                        .iter()
                        .filter_map(|position| position.checked_sub(*offset)),
                ),
                false => starts.retain(|start| positions.binary_search(&(start + *offset)).is_ok()),
            }
            if starts.is_empty() {
                return false;
            }
        }
        !starts.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use tantivy::schema::{Schema, TEXT};
    use tantivy::{Index, doc};

    use super::*;

    #[test]
    fn phrase_needs_every_term_at_its_offset() {
        let mut schema = Schema::builder();
        let field = schema.add_text_field("title", TEXT);
        let index = Index::create_in_ram(schema.build());
        let mut writer = index.writer_with_num_threads(1, 50_000_000).unwrap();
        let texts = ["a b a", "b a a", "c", "a b c a b a", "a a b", "b"];
        for text in texts {
            writer.add_document(doc!(field => text)).unwrap();
        }
        writer.commit().unwrap();
        let searcher = index.reader().unwrap().searcher();
        for phrase in ["a b", "b a", "a a", "a b a", "c a b", "b b", "a d"] {
            let terms = Vec::from_iter((0..).zip(phrase.split(' ').map(String::from)));
            let mut matcher = PhraseMatcher::new(searcher.segment_reader(0), 0, &terms).unwrap();
            for (document, text) in (0..).zip(texts) {
                assert_eq!(
                    matcher.is_match(document),
                    text.contains(phrase),
                    "{phrase} in {text}"
                );
            }
        }
    }
}
