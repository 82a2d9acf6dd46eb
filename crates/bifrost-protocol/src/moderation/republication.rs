//! The summary of a republication, which names the signers of its text.
//!
//! A member republishes its winner under its own key, whoever wrote it. A rollback reads the original
//! signers from the signed summary, so it needs neither the parent nor a chain of republications.

use bifrost_record::{EndorsementKind, VerifiedEdit};

use crate::store::Signers;

const SUMMARY_PREFIX: &str = "Republished to supersede a version that lost its authority";
const AUTHOR_LABEL: &str = "; text by ";
const ENDORSEMENT_LABELS: [(EndorsementKind, &str); 4] = [
    (EndorsementKind::Paid, ", paid endorsement by "),
    (EndorsementKind::Allowance, ", allowance endorsement by "),
    (EndorsementKind::Review, ", review endorsement by "),
    (EndorsementKind::Relay, ", relay endorsement by "),
];

/// Returns whether `edit` has the summary of a republication.
pub(super) fn is_republication(edit: &VerifiedEdit) -> bool {
    edit.body.summary.starts_with(SUMMARY_PREFIX)
}

/// Returns the summary of a republication of the text of `source`, or of a deletion without one.
pub(super) fn format_republication_summary(source: Option<&VerifiedEdit>) -> String {
    format_summary(
        source.map(|edit| get_original_signers(edit).unwrap_or(Signers::from_edit(edit))),
    )
}

/// Returns the signers that `edit` names for its text, if it is a republication. That is only its
/// author's claim.
pub(super) fn get_original_signers(edit: &VerifiedEdit) -> Option<Signers> {
    parse_summary(&edit.body.summary)
}

fn format_summary(signers: Option<Signers>) -> String {
    let Some(signers) = signers else {
        return SUMMARY_PREFIX.to_owned();
    };
    let endorsement = signers.endorsement.and_then(|(endorser, kind)| {
        let (_, label) = ENDORSEMENT_LABELS.iter().find(|entry| entry.0 == kind)?;
        Some(format!("{label}{endorser}"))
    });
    let (author, endorsement) = (signers.author, endorsement.unwrap_or_default());
    format!("{SUMMARY_PREFIX}{AUTHOR_LABEL}{author}{endorsement}")
}

fn parse_summary(summary: &str) -> Option<Signers> {
    let keys = (summary.strip_prefix(SUMMARY_PREFIX)?).strip_prefix(AUTHOR_LABEL)?;
    let split_keys = ENDORSEMENT_LABELS.iter().find_map(|(kind, label)| {
        let (author, endorser) = keys.split_once(label)?;
        Some((author, Some((endorser.parse().ok()?, *kind))))
    });
    let (author, endorsement) = split_keys.unwrap_or((keys, None));
    Some(Signers {
        author: author.parse().ok()?,
        endorsement,
    })
}

#[cfg(test)]
mod tests {
    use bifrost_record::{MAX_SUMMARY_BYTES, PeerId};

    use super::*;

    #[test]
    fn summary_round_trips_within_the_size_limit() {
        let endorsements = ENDORSEMENT_LABELS.map(|(kind, _)| Some((PeerId([2; 32]), kind)));
        for endorsement in endorsements.into_iter().chain([None]) {
            let signers = Some(Signers {
                author: PeerId([1; 32]),
                endorsement,
            });
            let summary = format_summary(signers);
            assert!(summary.len() <= MAX_SUMMARY_BYTES);
            assert_eq!(parse_summary(&summary), signers);
            assert_eq!(parse_summary(&summary[..summary.len() - 1]), None);
        }
        assert_eq!(parse_summary(&format_summary(None)), None);
    }
}
