//! A saved edit has 3 other peers' acknowledgements, and is never lost while a holder returns.

use std::collections::{BTreeSet, HashMap};

use super::{Index, Promise, Verdict};
use crate::history::Record;

const REQUIRED_ACKNOWLEDGEMENT_COUNT: usize = 3;
/// The moderator that rolls back a leaked invite.
const ROLLBACK_PEER: usize = 0;

pub(super) fn check_saved_edits(index: &Index, verdict: &mut Verdict) {
    let history = index.history;
    let mut last_disk_loss_us = HashMap::new();
    let mut holdings = HashMap::new();
    let mut rollback_deletions = HashMap::new();
    for entry in &history.entries {
        match entry.record {
            Record::DiskLoss { peer } => drop(last_disk_loss_us.insert(peer, entry.t_us)),
            Record::Holding {
                peer,
                ref edit_id,
                is_stored,
            } => drop(holdings.insert((peer, edit_id.as_str()), is_stored)),
            Record::Deletion {
                peer,
                ref video,
                ref version,
                author: Some(ROLLBACK_PEER),
                is_fix: true,
            } if index.is_after_rollback_start(entry.t_us) => {
                rollback_deletions.insert((peer, video.as_str()), version);
            }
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
            .filter(|peer| {
                last_disk_loss_us
                    .get(peer)
                    .is_none_or(|&lost_us| lost_us < submission.t_us)
            })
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
        // A rollback reverts what the ring endorsed, which deletes a description that it created.
        // The id of an external sybil is unknown outside its shard.
        let is_endorsed_by_ring = (submission.statuses.iter())
            .filter_map(|(_, status)| status.endorser.as_deref())
            .any(|id| {
                index
                    .peers_by_id
                    .get(id)
                    .is_none_or(|&peer| !history.is_honest(peer))
            });
        let is_rolled_back = |peer| {
            let deletion = rollback_deletions.get(&(peer, submission.video));
            is_endorsed_by_ring && deletion.is_some_and(|&version| *version > status.version)
        };
        let mut reads = index
            .audit_reads
            .get(submission.video)
            .into_iter()
            .flatten();
        if is_version
            && !intact_holders.is_empty()
            && let Some(read) = reads.find(|read| match read.winner {
                Some(winner) => winner.version < status.version,
                None => !is_rolled_back(read.peer),
            })
        {
            let detail = format!(
                "edit {edit_id} with version {} is saved and its holders {intact_holders:?} returned, but peer {} shows {:?}",
                status.version, read.peer, read.winner
            );
            verdict.add_violation(Promise::Durability, "saved_edit_lost", read.t_us, detail);
        }
    }
}
