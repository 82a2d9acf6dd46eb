//! Tests single documents against a condition. The library's union would score thousands of
//! documents after each one that it seeks.

use tantivy::query::{Scorer, Weight};
use tantivy::{DocId, DocSet, Score, SegmentReader};

use super::query::Condition;

pub(super) enum Matcher {
    Leaf(Box<dyn Scorer>),
    All(Vec<Matcher>),
    Any(Vec<Matcher>),
}

impl Matcher {
    /// `weights` are those of [`Condition::list_leaves`].
    pub fn new(
        condition: &Condition,
        weights: &mut std::slice::Iter<Box<dyn Weight>>,
        segment: &SegmentReader,
    ) -> tantivy::Result<Self> {
        let mut convert_parts = |parts: &[Condition]| -> tantivy::Result<_> {
            (parts.iter().map(|part| Self::new(part, weights, segment))).collect()
        };
        Ok(match condition {
            Condition::All(parts) => Self::All(convert_parts(parts)?),
            Condition::Any(parts) => Self::Any(convert_parts(parts)?),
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
            Self::All(parts) => parts.iter_mut().map(score_part).sum(),
            Self::Any(parts) => {
                (parts.iter_mut().filter_map(score_part)).reduce(|sum, score| sum + score)
            }
        }
    }
}
