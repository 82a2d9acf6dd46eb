//! Once faults and edits stop, all online peers show the same winners within 10 minutes.

use std::collections::{BTreeMap, HashSet};

use super::{Index, Promise, Verdict};
use crate::history::{Phase, Record};

const CONVERGENCE_LIMIT_US: i64 = 600_000_000;

/// One reading of all digests, merged over the shards.
#[derive(Default)]
struct Round<'a> {
    t_us: i64,
    shard_count: usize,
    peers_by_digest: BTreeMap<&'a str, Vec<usize>>,
}

impl Round<'_> {
    fn has_converged(&self) -> bool {
        self.peers_by_digest.len() <= 1 && !self.peers_by_digest.contains_key("")
    }

    fn describe_groups(&self) -> String {
        let mut groups: Vec<_> = self.peers_by_digest.iter().collect();
        groups.sort_by_key(|(_, peers)| peers.len());
        let describe_group = |(digest, peers): &(&&str, &Vec<usize>)| {
            let state = if digest.is_empty() {
                "are not ready".into()
            } else {
                format!("have {digest:.8}")
            };
            format!(
                "{} peers, first {:?}, {state}",
                peers.len(),
                &peers[..peers.len().min(5)]
            )
        };
        format!(
            "{} groups: {}",
            groups.len(),
            groups
                .iter()
                .take(5)
                .map(describe_group)
                .collect::<Vec<_>>()
                .join("; ")
        )
    }
}

/// Returns when the peers converged after the rollback of a leaked invite, if they did.
pub(super) fn check_convergence(index: &Index, verdict: &mut Verdict) -> Option<i64> {
    let run = &index.history.run;
    let mut rounds = BTreeMap::<_, Round>::new();
    for entry in &index.history.entries {
        if let Record::Digests {
            phase,
            round,
            peers_by_digest,
        } = &entry.record
        {
            let round = rounds.entry((*phase, *round)).or_default();
            round.t_us = entry.t_us;
            round.shard_count += 1;
            for (digest, peers) in peers_by_digest {
                round
                    .peers_by_digest
                    .entry(digest)
                    .or_default()
                    .extend(peers);
            }
        }
    }
    rounds.retain(|_, round| round.shard_count == run.shard_count);
    let trace_end_us = (run.header.duration_ms as f64 * run.time_scale * 1000.0) as i64;
    let mut phases = vec![Phase::Quiet, Phase::Returned];
    phases.extend(index.rollback_start_us.map(|_| Phase::RolledBack));
    let mut rollback_convergence_us = None;
    for &phase in &phases {
        let rounds: Vec<_> = rounds
            .range((phase, 0)..=(phase, u64::MAX))
            .map(|(_, round)| round)
            .collect();
        let (Some(first_round), Some(last_round)) = (rounds.first(), rounds.last()) else {
            let detail = format!("phase {phase:?} has no reading of the digests of all shards");
            verdict.add_violation(Promise::Convergence, "not_converged", trace_end_us, detail);
            continue;
        };
        verdict.count_check("convergence_phases");
        let start_us = if phase == Phase::Quiet {
            trace_end_us
        } else {
            first_round.t_us
        };
        let mut converged_rounds = rounds.iter().filter(|round| round.has_converged());
        // A rollback also reverts versions that arrive late, so only the last common digest counts.
        let final_round = converged_rounds
            .clone()
            .next_back()
            .filter(|_| phase == Phase::RolledBack);
        let is_final = |round: &Round| {
            final_round
                .is_none_or(|last| last.peers_by_digest.keys().eq(round.peers_by_digest.keys()))
        };
        match converged_rounds
            .find(|round| is_final(round) && round.t_us - start_us <= CONVERGENCE_LIMIT_US)
        {
            Some(round) if phase == Phase::Quiet => {
                verdict.final_convergence_ms = Some((round.t_us - start_us) / 1000)
            }
            Some(round) if phases.last() == Some(&phase) => {
                rollback_convergence_us = (phase == Phase::RolledBack).then_some(round.t_us);
                check_audit_agreement(index, round.t_us, verdict);
            }
            Some(_) => {}
            None => {
                let waited_s = (last_round.t_us - start_us) / 1_000_000;
                let detail = format!(
                    "after {waited_s} s of phase {phase:?}, {}",
                    last_round.describe_groups()
                );
                verdict.add_violation(
                    Promise::Convergence,
                    "not_converged",
                    last_round.t_us,
                    detail,
                );
            }
        }
    }
    rollback_convergence_us
}

/// Equal digests must mean equal winners, for videos that have not changed since `converged_us`.
fn check_audit_agreement(index: &Index, converged_us: i64, verdict: &mut Verdict) {
    /// Reading one round of digests takes less than this.
    const ROUND_MARGIN_US: i64 = 1_000_000;
    let changed_videos: HashSet<_> = (index.history.entries.iter())
        .filter_map(|entry| match entry.record {
            Record::Shown { key, .. } if entry.t_us >= converged_us - ROUND_MARGIN_US => {
                index.get_version(key)
            }
            _ => None,
        })
        .map(|id| id.video_id.as_str())
        .collect();
    for (video, reads) in index
        .audit_reads
        .iter()
        .filter(|(video, _)| !changed_videos.contains(*video))
    {
        verdict.count_check("audited_videos");
        if let Some(read) = reads.iter().find(|read| read.winner != reads[0].winner) {
            let detail = format!(
                "with equal digests, video {video} is {:?} at peer {} and {:?} at peer {}",
                reads[0].winner, reads[0].peer, read.winner, read.peer
            );
            verdict.add_violation(Promise::Convergence, "winners_differ", read.t_us, detail);
        }
    }
}
