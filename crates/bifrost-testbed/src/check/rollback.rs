//! After the rollback of a leaked invite, no description is the ring's.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::{Index, Promise, Verdict};
use crate::history::{ReadPurpose, Record};

/// The outcome of the rollback of a leaked invite. Times are from the start of its command.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RollbackSummary {
    /// Descriptions whose winner at peer 0 was the ring's just before the command.
    pub vandalized_count: usize,
    /// Those of them that every audited peer shows with an honest author.
    pub restored_count: usize,
    /// Descriptions that some audited peer still shows with an author of the ring.
    pub remaining_count: usize,
    /// Until peer 0 reported the rollback as complete.
    pub completion_ms: Option<i64>,
    /// Until all honest peers had their final digest.
    pub convergence_ms: Option<i64>,
}

pub(super) fn check_rollback(index: &Index, convergence_us: Option<i64>, verdict: &mut Verdict) {
    let mut completion_us = None;
    let mut vandalized_videos = BTreeSet::new();
    let mut remaining_videos = BTreeSet::new();
    let mut is_restored_by_video = BTreeMap::new();
    for entry in &index.history.entries {
        let mut add_violation = |detail| {
            verdict.add_violation(Promise::Integrity, "rollback_failed", entry.t_us, detail)
        };
        match &entry.record {
            Record::Rollback { error: Some(error) } => add_violation(error.clone()),
            Record::Rollback { error: None } => {
                completion_us = Some(entry.t_us);
                verdict.count_check("rollbacks");
            }
            Record::Read {
                peer,
                video,
                purpose,
                result,
                ..
            } => {
                // The id of an external sybil is unknown outside its shard.
                let has_honest_author = (result.as_ref()).map(|result| {
                    result
                        .author
                        .is_some_and(|author| index.history.is_honest(author))
                });
                let is_vandalized = has_honest_author == Some(false);
                if *purpose == ReadPurpose::BeforeRollback && is_vandalized {
                    vandalized_videos.insert(video);
                } else if *purpose == ReadPurpose::Audit && index.rollback_start_us.is_some() {
                    *is_restored_by_video.entry(video).or_insert(true) &=
                        has_honest_author == Some(true);
                    if is_vandalized && remaining_videos.insert(video) {
                        add_violation(format!(
                            "after the rollback, peer {peer} shows an edit of the ring for video {video}"
                        ));
                    }
                    verdict.count_check("reads_after_rollback");
                }
            }
            _ => {}
        }
    }
    verdict.rollback = index.rollback_start_us.map(|start_us| {
        let get_elapsed_ms = |t_us: i64| (t_us - start_us) / 1000;
        RollbackSummary {
            vandalized_count: vandalized_videos.len(),
            restored_count: (vandalized_videos.iter())
                .filter(|video| is_restored_by_video.get(*video) == Some(&true))
                .count(),
            remaining_count: remaining_videos.len(),
            completion_ms: completion_us.map(get_elapsed_ms),
            convergence_ms: convergence_us.map(get_elapsed_ms),
        }
    });
}
