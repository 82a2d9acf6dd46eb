//! Judges a recorded history, without access to the peers.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use serde::Serialize;

use super::history::{Entry, Fact, Version};
use super::rollback_checks::{RollbackScope, check_rollback};
use crate::check::get_rank;

const REQUIRED_CUSTODIAN_COUNT: usize = 3;
const MAX_DETAILS_PER_RULE: usize = 5;

/// The verdict on one history.
#[derive(Debug, Default, Serialize)]
pub struct StressReport {
    /// The first violations of each rule.
    pub violations: BTreeMap<String, Vec<String>>,
    pub violation_counts: BTreeMap<String, u64>,
    /// The observations that each rule covered.
    pub check_counts: BTreeMap<String, u64>,
}

impl StressReport {
    fn count_check(&mut self, rule: &str) {
        *self.check_counts.entry(rule.to_owned()).or_default() += 1;
    }

    pub(super) fn apply_rule(
        &mut self,
        rule: &str,
        is_satisfied: bool,
        describe: impl FnOnce() -> String,
    ) {
        self.count_check(rule);
        if !is_satisfied {
            *self.violation_counts.entry(rule.to_owned()).or_default() += 1;
            let details = self.violations.entry(rule.to_owned()).or_default();
            if details.len() < MAX_DETAILS_PER_RULE {
                details.push(describe().chars().take(1000).collect());
            }
        }
    }
}

/// The times at which each peer lost its disk.
pub(super) struct DiskLosses(Vec<(usize, u64)>);

impl DiskLosses {
    pub fn collect_from(entries: &[Entry]) -> Self {
        let losses = (entries.iter()).filter(|entry| matches!(entry.fact, Fact::DiskLoss));
        Self(losses.map(|entry| (entry.peer, entry.sent_us)).collect())
    }

    /// Returns the number of disks that `peer` had lost at `time_us`.
    fn get_generation(&self, peer: usize, time_us: u64) -> usize {
        let losses = self.0.iter();
        losses
            .filter(|loss| loss.0 == peer && loss.1 <= time_us)
            .count()
    }

    pub fn has_kept_disk(&self, peer: usize, since_us: u64) -> bool {
        self.get_generation(peer, since_us) == self.get_generation(peer, u64::MAX)
    }
}

/// Returns each edit that a peer must still store: as its author or custodian, on the same disk.
/// The key is the peer and the edit id.
pub(super) fn list_required_copies(entries: &[Entry]) -> BTreeMap<(usize, String), Version> {
    let (losses, mut copies) = (DiskLosses::collect_from(entries), BTreeMap::new());
    for entry in entries {
        if let Fact::Status {
            version,
            custodians,
            ..
        } = &entry.fact
        {
            for &peer in custodians.iter().chain([&entry.peer]) {
                if peer != super::UNKNOWN_PEER && losses.has_kept_disk(peer, entry.sent_us) {
                    copies.insert((peer, version.edit_id.clone()), version.clone());
                }
            }
        }
    }
    copies
}

/// Returns each edit that was saved and valid, and that an honest peer must still store.
pub(super) fn list_kept_edits(entries: &[Entry]) -> impl Iterator<Item = (&Entry, &Version)> {
    let copies = list_required_copies(entries).into_keys();
    let held_edits: HashSet<_> = copies.map(|(_, edit_id)| edit_id).collect();
    entries.iter().filter_map(move |entry| match &entry.fact {
        Fact::Status {
            version,
            is_saved: true,
            visibility,
            ..
        } if matches!(visibility.as_str(), "shown" | "superseded")
            && held_edits.contains(&version.edit_id) =>
        {
            Some((entry, version))
        }
        _ => None,
    })
}

/// Checks `entries`, which are in the order of `received_us`.
pub fn check_history(entries: &[Entry]) -> StressReport {
    let mut report = StressReport::default();
    let scope = RollbackScope::collect_from(entries);
    check_version_order(entries, &scope, &mut report);
    check_text(entries, &mut report);
    check_copies(entries, &mut report);
    check_final_catalogs(entries, &scope, &mut report);
    check_rollback(entries, &mut report);
    for entry in entries {
        if let Fact::Finding { finding, .. } = &entry.fact {
            let (rule, is_satisfied) = finding.check_rule(scope.can_affect_author(entry.peer));
            report.apply_rule(rule, is_satisfied, || format!("{entry:?}"));
        } else if let Fact::Comparison {
            rule,
            subject,
            expected,
            actual,
        } = &entry.fact
        {
            report.apply_rule(rule, expected == actual, || {
                let (peer, time_ms) = (entry.peer, entry.received_us / 1000);
                format!(
                    "peer {peer} at {time_ms} ms, {subject}: {actual:.400}; expected {expected}"
                )
            });
        }
    }
    report
}

pub(super) fn list_shown_versions(entry: &Entry) -> &[Version] {
    match &entry.fact {
        Fact::Shown(version) => std::slice::from_ref(version),
        Fact::Status {
            version,
            visibility,
            ..
        } if visibility == "shown" => std::slice::from_ref(version),
        Fact::FinalCatalog(versions) => versions,
        _ => &[],
    }
}

fn check_version_order(entries: &[Entry], scope: &RollbackScope, report: &mut StressReport) {
    let losses = DiskLosses::collect_from(entries);
    // By peer and video: the disk's generation, `received_us` and the version.
    let mut observations = HashMap::<(usize, &str), Vec<(usize, u64, &str)>>::new();
    let mut last_ready_entries = HashMap::new();
    for entry in entries {
        let peer = entry.peer;
        if let Fact::Ready { partners } = &entry.fact {
            last_ready_entries.insert(peer, (entry, partners));
        }
        let generation = losses.get_generation(peer, entry.sent_us);
        for shown in list_shown_versions(entry) {
            let (video, version) = (shown.video.as_str(), shown.version.as_str());
            // The 404 of a description without a valid edit names no generation.
            let has_generation = !version.is_empty() || !scope.has_started(entry.received_us);
            let is_higher_version = |other: &str| has_generation && other > version;
            let is_higher_rank = |other: &str| {
                get_rank(other) > get_rank(version)
                    && scope.is_revoked(video, other, entry.received_us) == Some(false)
            };
            let find_higher = |peer, generation: Option<usize>, before_us| {
                let mut earlier = observations.get(&(peer, video)).into_iter().flatten();
                earlier.find(|(other_generation, received_us, other_version)| {
                    generation.is_none_or(|generation| generation == *other_generation)
                        && *received_us < before_us
                        && (is_higher_version(other_version) || is_higher_rank(other_version))
                })
            };
            let higher = find_higher(peer, Some(generation), entry.sent_us);
            let describe = || format!("peer {peer} shows {shown:?} at {} us", entry.received_us);
            let rule = match higher {
                Some((_, _, other)) if !is_higher_version(other) => "rank_decreased",
                _ => "version_decreased",
            };
            report.apply_rule(rule, higher.is_none(), || {
                format!("{} after {higher:?}", describe())
            });
            if higher.is_none() && find_higher(peer, None, entry.sent_us).is_some() {
                let has_current_partner = (last_ready_entries.get(&peer))
                    .filter(|(ready, _)| ready.received_us < entry.sent_us)
                    .filter(|(ready, _)| losses.get_generation(peer, ready.sent_us) == generation)
                    .is_some_and(|(ready, partners)| {
                        partners.iter().any(|&partner| {
                            let generation = losses.get_generation(partner, ready.received_us);
                            find_higher(partner, Some(generation), ready.sent_us).is_some()
                        })
                    });
                report.apply_rule("regression_despite_partner", !has_current_partner, describe);
            }
            let observation = (generation, entry.received_us, version);
            observations
                .entry((peer, video))
                .or_default()
                .push(observation);
        }
    }
}

fn check_text(entries: &[Entry], report: &mut StressReport) {
    let (mut submissions, mut edits) = (HashSet::new(), HashMap::new());
    // The ids of each video's submissions, by text. An import or a lost reply leaves `None`.
    let mut submitted_ids = HashMap::<_, HashMap<_, Option<&String>>>::new();
    for entry in entries {
        let (video, text_hash, id) = match &entry.fact {
            Fact::Submit { video, text_hash } => (video, Some(*text_hash), None),
            Fact::Status { version, .. } => {
                (&version.video, version.text_hash, Some(&version.edit_id))
            }
            _ => continue,
        };
        submitted_ids
            .entry(video)
            .or_default()
            .insert(text_hash, id);
    }
    for entry in entries {
        let versions = match &entry.fact {
            Fact::Submit { video, text_hash } => {
                submissions.insert((video, *text_hash));
                continue;
            }
            Fact::MergeSource(version) => std::slice::from_ref(version),
            Fact::Status { version, .. }
            | Fact::Copy {
                version: Some(version),
                ..
            } => std::slice::from_ref(version),
            _ => list_shown_versions(entry),
        };
        for version in versions {
            if let Some(text_hash) = version.text_hash {
                let describe = || format!("peer {} has {version:?}", entry.peer);
                let is_submitted = match &version.original {
                    Some(original) => (submitted_ids.get(&version.video).into_iter().flatten())
                        .any(|(_, id)| id.is_none_or(|id| id == original)),
                    None => submissions.contains(&(&version.video, text_hash)),
                };
                report.apply_rule("unsubmitted_text", is_submitted, describe);
                let first_version = *edits.entry(&version.edit_id).or_insert(version);
                report.apply_rule("edit_changed", first_version == version, describe);
            }
        }
    }
}

fn check_copies(entries: &[Entry], report: &mut StressReport) {
    let mut found_copies = HashSet::new();
    // The keys of a leaked invite are members, which an author may choose as custodians.
    let has_leaked_invite =
        (entries.iter()).any(|entry| matches!(entry.fact, Fact::Rollback { .. }));
    for entry in entries {
        match &entry.fact {
            Fact::Copy {
                edit_id,
                version: Some(_),
            } => {
                found_copies.insert((entry.peer, edit_id));
            }
            Fact::Status {
                is_saved: true,
                custodians,
                ..
            } => {
                let others = custodians.iter().filter(|&&peer| peer != entry.peer);
                let (unknown, known): (Vec<_>, Vec<_>) =
                    others.partition(|&&peer| peer == super::UNKNOWN_PEER);
                let count = unknown.len() + BTreeSet::<&usize>::from_iter(known.clone()).len();
                let describe = || format!("{entry:?}");
                report.apply_rule(
                    "too_few_custodians",
                    count >= REQUIRED_CUSTODIAN_COUNT,
                    describe,
                );
                if !has_leaked_invite {
                    report.apply_rule("saved_by_ring_alone", !known.is_empty(), describe);
                }
            }
            _ => {}
        }
    }
    for ((peer, edit_id), version) in &list_required_copies(entries) {
        report.apply_rule(
            "copy_lost",
            found_copies.contains(&(*peer, edit_id)),
            || format!("peer {peer} lacks {version:?}"),
        );
    }
}

fn check_final_catalogs(entries: &[Entry], scope: &RollbackScope, report: &mut StressReport) {
    let mut catalogs = entries.iter().filter_map(|entry| match &entry.fact {
        Fact::FinalCatalog(versions) => {
            let winners = versions.iter().map(|winner| (&winner.video, winner));
            Some((entry.peer, winners.collect::<HashMap<_, _>>()))
        }
        _ => None,
    });
    let Some((_, winners)) = catalogs.next() else {
        return report.apply_rule("winners_differ", false, || "no final catalog".into());
    };
    for (peer, catalog) in catalogs {
        for video in winners
            .keys()
            .chain(catalog.keys().filter(|video| !winners.contains_key(*video)))
        {
            let (actual, expected) = (catalog.get(video), winners.get(video));
            report.apply_rule("winners_differ", actual == expected, || {
                format!("peer {peer} shows {actual:?}; expected {expected:?}")
            });
        }
    }
    for (_, version) in list_kept_edits(entries) {
        let winner = winners.get(&version.video);
        let is_revoked = scope.is_revoked(&version.video, &version.version, u64::MAX) == Some(true);
        let is_kept = winner.map_or(is_revoked, |winner| {
            winner.version >= version.version
                && (is_revoked || get_rank(&winner.version) >= get_rank(&version.version))
        });
        report.apply_rule("saved_edit_lost", is_kept, || {
            format!("the winner {winner:?} is lower than {version:?}")
        });
    }
}
