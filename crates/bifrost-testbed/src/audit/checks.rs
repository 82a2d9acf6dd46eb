//! Checks an audit's log against the promises. `docs/development/testing.md` lists the rules.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use serde::Serialize;

use super::changes::{check_final_ranks, check_saved_changes};
use super::contents::{check_edit_identity, check_protection, check_text};
use super::lineage::Lineage;
use super::log::{Entry, Fact, Version};
use super::plan::{Plan, VANDAL};
use super::revocation::RevocableEdits;

const REQUIRED_CUSTODIAN_COUNT: usize = 3;
/// The default guest allowance.
const ALLOWANCE_BURST: u64 = 300;
const ALLOWANCE_PER_MINUTE: u64 = 120;

/// The result of an audit.
#[derive(Debug, Default, Serialize)]
pub struct AuditReport {
    /// The details of each violation, by rule.
    pub violations: BTreeMap<&'static str, Vec<String>>,
    /// How many observations each check covered.
    pub counts: BTreeMap<&'static str, u64>,
    /// After the last edit, after all peers returned, and after the final rollback.
    pub convergence_ms: Vec<u128>,
}

/// When each peer started and lost its disk, and all that it showed.
#[derive(Default)]
pub(super) struct Timelines<'a> {
    starts: HashMap<usize, Vec<u64>>,
    disk_losses: HashMap<usize, Vec<u64>>,
    /// By peer and video, in the order of arrival.
    winners: BTreeMap<(usize, &'a str), Vec<(&'a Entry, &'a Version)>>,
}

impl AuditReport {
    pub(super) fn add_count(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    pub(super) fn add_violation(&mut self, rule: &'static str, entry: &Entry, detail: String) {
        let (peer, t_ms) = (entry.peer, entry.received_us / 1000);
        let details = self.violations.entry(rule).or_default();
        details.push(format!("peer {peer} at {t_ms} ms: {detail}"));
    }
}

impl<'a> Timelines<'a> {
    fn build(entries: &'a [Entry]) -> Self {
        let mut timelines = Self::default();
        for entry in entries {
            let version = match &entry.fact {
                Fact::Shown { version, .. } => version,
                Fact::Status {
                    version,
                    visibility,
                    ..
                } if visibility == "shown" => version,
                Fact::Start => {
                    timelines
                        .starts
                        .entry(entry.peer)
                        .or_default()
                        .push(entry.sent_us);
                    continue;
                }
                Fact::DiskLoss => {
                    timelines
                        .disk_losses
                        .entry(entry.peer)
                        .or_default()
                        .push(entry.sent_us);
                    continue;
                }
                _ => continue,
            };
            let winners = timelines.winners.entry((entry.peer, &version.video));
            winners.or_default().push((entry, version));
        }
        timelines
    }

    /// Returns when the process that ran at `t_us` had started.
    fn get_start_us(&self, peer: usize, t_us: u64) -> u64 {
        find_latest_time(self.starts.get(&peer), t_us)
    }

    /// Returns since when `peer` has had the disk that it had at `t_us`.
    fn get_disk_us(&self, peer: usize, t_us: u64) -> u64 {
        find_latest_time(self.disk_losses.get(&peer), t_us)
    }

    pub fn has_kept_disk(&self, peer: usize, since_us: u64) -> bool {
        self.get_disk_us(peer, u64::MAX) <= since_us
    }

    /// Returns whether `peer` showed `version` or a higher one before `shown_us`, from the disk
    /// that it still had at `kept_us`.
    fn is_current(&self, peer: usize, version: &Version, shown_us: u64, kept_us: u64) -> bool {
        let disk_us = self.get_disk_us(peer, kept_us);
        let mut winners = self
            .winners
            .get(&(peer, &version.video))
            .into_iter()
            .flatten();
        winners.any(|(entry, shown)| {
            entry.sent_us >= disk_us
                && entry.received_us < shown_us
                && shown.version >= version.version
        })
    }
}

fn find_latest_time(times: Option<&Vec<u64>>, t_us: u64) -> u64 {
    let earlier_times = times.into_iter().flatten().filter(|&&time| time <= t_us);
    earlier_times.max().copied().unwrap_or(0)
}

/// Lists the peer, submission time and id of each edit that must still become saved.
pub(super) fn list_queued_edits(entries: &[Entry], plan: &Plan) -> Vec<(usize, u64, String)> {
    let mut edits = BTreeMap::new();
    for entry in entries {
        let is_honest =
            plan.trace.header.peers[entry.peer].role.is_honest() && entry.peer != VANDAL;
        match &entry.fact {
            Fact::Status {
                version,
                is_saved: true,
                ..
            } => drop(edits.remove(&version.edit_id)),
            Fact::Status { version, .. } if is_honest => {
                edits.insert(&version.edit_id, entry);
            }
            _ => {}
        }
    }
    let timelines = Timelines::build(entries);
    (edits.into_iter())
        .filter(|(_, entry)| timelines.has_kept_disk(entry.peer, entry.sent_us))
        .map(|(id, entry)| (entry.peer, entry.sent_us, id.clone()))
        .collect()
}

/// Lists the ids of the saved edits that `peer` has written since its last disk loss.
pub(super) fn list_saved_edits(entries: &[Entry], peer: usize) -> BTreeSet<String> {
    let (mut ids, mut disk_us) = (BTreeSet::new(), 0);
    for entry in entries.iter().filter(|entry| entry.peer == peer) {
        match &entry.fact {
            Fact::DiskLoss => (ids, disk_us) = (BTreeSet::new(), entry.sent_us),
            Fact::Status {
                version,
                is_saved: true,
                ..
            } if entry.sent_us >= disk_us => {
                ids.insert(version.edit_id.clone());
            }
            _ => {}
        }
    }
    ids
}

/// Lists the id and video of each edit that `peer` wrote or acknowledged.
pub(super) fn list_held_edits(entries: &[Entry], peer: usize) -> BTreeSet<(String, String)> {
    let edits = entries.iter().filter_map(|entry| match &entry.fact {
        Fact::Status {
            version,
            custodians,
            ..
        } if entry.peer == peer || custodians.contains(&peer) => {
            Some((version.edit_id.clone(), version.video.clone()))
        }
        _ => None,
    });
    edits.collect()
}

pub(super) fn check_log(entries: &[Entry], plan: &Plan, peer_ids: &[&str]) -> AuditReport {
    let (mut report, timelines) = (AuditReport::default(), Timelines::build(entries));
    for entry in entries {
        match entry.fact {
            Fact::Violation { rule, ref detail } => {
                report.add_violation(rule, entry, detail.clone())
            }
            Fact::PostedRecord {
                is_altered: true,
                status,
            } => match status {
                200..300 => {
                    report.add_violation("altered_record_accepted", entry, status.to_string())
                }
                400..500 => report.add_count("altered_records_rejected"),
                _ => {}
            },
            Fact::PostedRecord {
                status: 200..300, ..
            } => report.add_count("genuine_records_accepted"),
            Fact::ReadWhileSyncing { status: 503, .. } => {
                report.add_count("reads_refused_while_syncing")
            }
            Fact::ReadWhileSyncing { ref path, status } => {
                report.add_violation("read_while_syncing", entry, format!("{path}: {status}"))
            }
            Fact::Start => report.add_count("restarts"),
            Fact::DiskLoss => report.add_count("disk_losses"),
            _ => {}
        }
    }
    let revocable_edits = RevocableEdits::from_entries(entries, peer_ids);
    check_durability(entries, &timelines, &revocable_edits, &mut report);
    check_version_order(entries, &timelines, &revocable_edits, &mut report);
    let lineage = Lineage::from_entries(entries);
    check_text(entries, &lineage, &mut report);
    check_edit_identity(entries, &mut report);
    check_protection(entries, peer_ids, &mut report);
    check_saved_changes(entries, &lineage, &revocable_edits, &mut report);
    check_final_ranks(entries, &lineage, &timelines, &revocable_edits, &mut report);
    check_ring_credit(entries, plan, &mut report);
    check_spam(entries, plan, peer_ids, &mut report);
    report
}

fn check_durability(
    entries: &[Entry],
    timelines: &Timelines,
    revocable_edits: &RevocableEdits,
    report: &mut AuditReport,
) {
    let (mut holdings, mut final_winners) = (HashMap::new(), HashMap::new());
    for entry in entries {
        match &entry.fact {
            Fact::Holding { edit_id, version } => {
                holdings.insert((entry.peer, edit_id), version);
            }
            Fact::FinalWinner { version } => drop(final_winners.insert(&version.video, version)),
            _ => {}
        }
    }
    for entry in entries {
        let Fact::Status {
            version,
            is_saved,
            custodians,
            visibility,
        } = &entry.fact
        else {
            continue;
        };
        let id = &version.edit_id;
        let mut holders: BTreeSet<_> = custodians.iter().copied().chain([entry.peer]).collect();
        if *is_saved {
            report.add_count("saved_edits");
            if holders.len() <= REQUIRED_CUSTODIAN_COUNT {
                report.add_violation(
                    "too_few_acknowledgements",
                    entry,
                    format!("{id}: {custodians:?}"),
                );
            }
        }
        holders.retain(|&holder| timelines.has_kept_disk(holder, entry.sent_us));
        for &holder in &holders {
            match holdings.get(&(holder, id)) {
                Some(Some(_)) => report.add_count("copies_found"),
                Some(None) => {
                    report.add_violation("copy_lost", entry, format!("{id} at peer {holder}"))
                }
                None => {}
            }
        }
        if let Some(winner) = final_winners.get(&version.video)
            && (*is_saved
                && visibility == "shown"
                && !revocable_edits.contains(version)
                && !holders.is_empty())
        {
            report.add_count("saved_winners");
            if winner.get_rank() < version.get_rank() {
                report.add_violation(
                    "saved_edit_lost",
                    entry,
                    format!("{version:?}, held by {holders:?}"),
                );
            }
        }
    }
}

fn check_version_order(
    entries: &[Entry],
    timelines: &Timelines,
    revocable_edits: &RevocableEdits,
    report: &mut AuditReport,
) {
    let is_event = |entry: &Entry| matches!(entry.fact, Fact::Shown { is_event: true, .. });
    let readiness_by_start: HashMap<_, _> = (entries.iter().rev())
        .filter(|entry| matches!(entry.fact, Fact::Ready { .. }))
        .map(|entry| {
            (
                (
                    entry.peer,
                    timelines.get_start_us(entry.peer, entry.sent_us),
                ),
                entry,
            )
        })
        .collect();
    let mut counted_regressions = HashSet::new();
    for (&(peer, video), winners) in &timelines.winners {
        for (index, &(entry, version)) in winners.iter().enumerate() {
            report.add_count("versions_shown");
            let start_us = timelines.get_start_us(peer, entry.sent_us);
            let disk_us = timelines.get_disk_us(peer, entry.sent_us);
            // An event may be older than a concurrent read, but not than an earlier event.
            let higher_winners = winners[..index].iter().filter(|(earlier, shown)| {
                revocable_edits.is_regression(shown, version, entry.received_us)
                    && (earlier.received_us < entry.sent_us
                        || is_event(earlier) && is_event(entry) && earlier.sent_us <= entry.sent_us)
            });
            for &(earlier, shown) in higher_winners {
                let detail = || {
                    format!(
                        "{version:?} after {shown:?} at {} ms",
                        earlier.received_us / 1000
                    )
                };
                if earlier.sent_us >= disk_us {
                    report.add_violation("version_decreased", entry, detail());
                    break;
                }
                // The peer has caught up, and a rollback then restores the best edit that it knows of.
                let has_caught_up = winners[..index].iter().any(|(other, other_version)| {
                    other.sent_us >= disk_us && other_version.get_rank() > shown.get_rank()
                });
                if has_caught_up && version.version > shown.version {
                    continue;
                }
                let is_any_current = |peers: &[usize], ready_us| {
                    (peers.iter())
                        .any(|&other| timelines.is_current(other, shown, start_us, ready_us))
                };
                let readiness = readiness_by_start.get(&(peer, start_us));
                let cause = match readiness.map(|ready| (&ready.fact, ready.received_us)) {
                    Some((
                        Fact::Ready {
                            partners,
                            neighbors,
                        },
                        ready_us,
                    )) if ready_us <= entry.received_us => {
                        if is_any_current(partners, ready_us) {
                            report.add_violation(
                                "version_decreased_despite_current_partner",
                                entry,
                                detail(),
                            );
                            break;
                        } else if is_any_current(neighbors, ready_us) {
                            "regressions_after_disk_loss_with_current_neighbor"
                        } else {
                            "regressions_after_disk_loss_without_current_neighbor"
                        }
                    }
                    _ => "regressions_after_disk_loss_before_partners_are_known",
                };
                if counted_regressions.insert((peer, video, disk_us, cause)) {
                    report.add_count(cause);
                }
            }
        }
    }
}

fn check_ring_credit(entries: &[Entry], plan: &Plan, report: &mut AuditReport) {
    let is_honest = |peer: usize| plan.trace.header.peers[peer].role.is_honest();
    let mut bytes_from_ring = HashMap::<usize, u64>::new();
    let mut uploaders = HashMap::<usize, BTreeSet<usize>>::new();
    for entry in entries.iter().filter(|entry| is_honest(entry.peer)) {
        let receivers = uploaders.entry(entry.peer).or_insert([entry.peer].into());
        match entry.fact {
            Fact::Transfer { partner, .. } if is_honest(partner) => drop(receivers.insert(partner)),
            Fact::Transfer {
                downloaded_bytes, ..
            } => *bytes_from_ring.entry(entry.peer).or_default() += downloaded_bytes,
            Fact::RingCredit { credit_bytes } => {
                let bound_bytes = receivers
                    .iter()
                    .filter_map(|peer| bytes_from_ring.get(peer))
                    .sum();
                report.add_count(if credit_bytes > 0 {
                    "ring_views_with_credit"
                } else {
                    "ring_views_without_credit"
                });
                if credit_bytes > bound_bytes {
                    report.add_violation(
                        "ring_credit_exceeds_uploads",
                        entry,
                        format!("{credit_bytes} > {bound_bytes}"),
                    );
                }
            }
            _ => {}
        }
    }
}

/// Each of a partition's two sides has an allowance of its own, so the limit is twice one.
fn check_spam(entries: &[Entry], plan: &Plan, peer_ids: &[&str], report: &mut AuditReport) {
    let ring = plan.list_peers(false);
    let (mut shown_ids, mut last_entry) = (HashSet::new(), None);
    for entry in entries {
        match &entry.fact {
            Fact::Status { .. } if ring.contains(&entry.peer) => report.add_count("spam_signed"),
            Fact::Shown { version, .. }
                if ring.iter().any(|&peer| peer_ids[peer] == version.author)
                    && shown_ids.insert(version.get_signed_id()) =>
            {
                last_entry = Some(entry);
            }
            _ => {}
        }
    }
    let Some(entry) = last_entry else { return };
    let allowance = ALLOWANCE_BURST + ALLOWANCE_PER_MINUTE * entry.received_us / 60_000_000;
    let shown_count = shown_ids.len() as u64;
    report
        .counts
        .extend([("spam_shown", shown_count), ("spam_allowance", allowance)]);
    if shown_count > 2 * allowance {
        report.add_violation(
            "allowance_exceeded",
            entry,
            format!("{shown_count} > 2 * {allowance}"),
        );
    }
}
