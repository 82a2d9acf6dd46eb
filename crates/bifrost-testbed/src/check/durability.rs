//! A saved edit has 3 other peers' acknowledgements, and is never lost while a holder returns.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::index::AuditRead;
use super::rank::get_rank;
use super::{Index, Promise, Verdict};
use crate::history::Record;

const REQUIRED_ACKNOWLEDGEMENT_COUNT: usize = 3;

pub(super) fn check_saved_edits(index: &Index, verdict: &mut Verdict) {
    let history = index.history;
    let mut holdings = HashMap::new();
    let mut deletions = HashSet::new();
    for entry in &history.entries {
        match entry.record {
            Record::Holding {
                peer,
                ref edit_id,
                is_stored,
            } => drop(holdings.insert((peer, edit_id.as_str()), is_stored)),
            Record::Deletion {
                peer, ref video, ..
            } => drop(deletions.insert((peer, video.as_str()))),
            _ => {}
        }
    }
    for submission in index
        .submissions
        .values()
        .filter(|submission| history.is_honest(submission.author))
    {
        let Some(&(t_us, status)) = submission
            .statuses
            .iter()
            .find(|(_, status)| status.is_saved())
        else {
            continue;
        };
        let (edit_id, author) = (status.edit_id.as_str(), submission.author);
        verdict.count_check("saved_edits");
        let custodian_ids: BTreeSet<_> = status
            .acknowledged_by
            .iter()
            .filter(|&id| *id != history.run.peer_ids[author])
            .collect();
        if custodian_ids.len() < REQUIRED_ACKNOWLEDGEMENT_COUNT {
            let detail = format!(
                "peer {author} reported edit {edit_id} as saved with the custodians {custodian_ids:?}"
            );
            verdict.add_violation(
                Promise::Durability,
                "too_few_acknowledgements",
                t_us,
                detail,
            );
        }

        let custodians = custodian_ids
            .iter()
            .filter_map(|id| index.peers_by_id.get(id.as_str()).copied());
        let intact_holders: Vec<_> = (custodians.chain([author]))
            .filter(|&peer| history.is_honest(peer))
            .filter(|&peer| index.has_kept_disk(peer, submission.t_us))
            .collect();
        for &holder in &intact_holders {
            let Some(is_stored) = holdings.get(&(holder, edit_id)) else {
                continue;
            };
            verdict.count_check("holdings");
            if !is_stored {
                let detail = format!(
                    "peer {holder} wrote or acknowledged edit {edit_id}, kept its disk, and lacks it"
                );
                verdict.add_violation(Promise::Durability, "holder_lacks_saved_edit", t_us, detail);
            }
        }

        // A proposal or a pending edit is not a version, so no peer has to show it.
        let is_version = matches!(status.visibility.as_str(), "shown" | "superseded");
        // A rollback revokes what the ring endorsed. It restores an earlier edit, or leaves none.
        let is_lost = |read: &&AuditRead| {
            let is_revoked =
                index.is_after_rollback_start(read.t_us) && index.is_endorsed_by_ring(submission);
            match read.winner {
                Some(winner) => {
                    winner.version < status.version
                        || get_rank(&winner.version) < get_rank(&status.version) && !is_revoked
                }
                None => !is_revoked || deletions.contains(&(read.peer, submission.video)),
            }
        };
        let mut reads = index
            .audit_reads
            .get(submission.video)
            .into_iter()
            .flatten();
        if is_version
            && !intact_holders.is_empty()
            && let Some(read) = reads.find(is_lost)
        {
            let detail = format!(
                "edit {edit_id} with version {} is saved and its holders {intact_holders:?} returned, but peer {} shows {:?}",
                status.version, read.peer, read.winner
            );
            verdict.add_violation(Promise::Durability, "saved_edit_lost", read.t_us, detail);
        }
    }
}
