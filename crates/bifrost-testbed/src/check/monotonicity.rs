//! No peer shows an older version after showing a newer one, nor a lower rank after that of an edit
//! which is not revoked.
//!
//! An event proves that its version was shown by the time that it arrived; it may lag behind
//! reads. A read proves that its version was shown at some time between request and reply. So an
//! event is compared with earlier events and earlier processes, and a read with all that was
//! complete before its request.

use std::collections::{HashMap, HashSet};

use super::rank::get_rank;
use super::{Index, Promise, Verdict};
use crate::history::Record;

/// After a heal, a peer that lost its disk may still sync with peers that have not caught up.
const HEAL_MARGIN_US: i64 = 30_000_000;
/// A version that other peers have shown for less than this may still be on its way.
const PROPAGATION_MARGIN_US: i64 = 2_000_000;
/// A peer syncs with 3 others, so a lost version must come back if fewer than 3 lack it.
const SYNC_PARTNER_COUNT: usize = 3;

/// What one peer has shown of one video.
#[derive(Default)]
struct Timeline<'a> {
    /// Each time that the highest version rose, and that version.
    rises: Vec<(i64, &'a str)>,
    event_versions: Vec<&'a str>,
}

impl<'a> Timeline<'a> {
    /// Returns the highest version seen before `t_us`, and when. The empty version is 404.
    fn get_highest_before(&self, t_us: i64) -> (i64, &'a str) {
        let rise = self.rises.iter().rfind(|(rise_us, _)| *rise_us < t_us);
        rise.copied().unwrap_or((i64::MIN, ""))
    }
}

#[derive(Clone, Copy)]
struct PeerState<'a> {
    started_us: i64,
    disk_lost_us: Option<i64>,
    is_ready: bool,
    partners: &'a [usize],
}

/// What one pass over the history compares.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Order {
    Version,
    Rank,
}

struct Checker<'a> {
    order: Order,
    /// The only ranks that must not be undercut, once a rollback has started.
    honest_ranks: Option<HashSet<(&'a str, &'a str)>>,
    peers: Vec<PeerState<'a>>,
    timelines: HashMap<(usize, &'a str), Timeline<'a>>,
    /// `i64::MAX` during a partition.
    healed_us: i64,
}

pub(super) fn check_monotonicity(index: &Index, verdict: &mut Verdict) {
    check_order(index, Order::Version, verdict);
    check_order(index, Order::Rank, verdict);
}

fn check_order(index: &Index, order: Order, verdict: &mut Verdict) {
    let peers = (index.history.run.header.peers.iter())
        .map(|spec| PeerState {
            started_us: i64::MIN,
            disk_lost_us: None,
            is_ready: spec.online && spec.role.is_honest(),
            partners: &[],
        })
        .collect();
    let mut checker = Checker {
        order,
        honest_ranks: None,
        peers,
        timelines: HashMap::new(),
        healed_us: i64::MIN,
    };
    for entry in &index.history.entries {
        let t_us = entry.t_us;
        match entry.record {
            Record::Start { peer } => {
                checker.peers[peer].started_us = t_us;
                checker.peers[peer].partners = &[];
            }
            Record::Ready { peer, ref partners } => {
                checker.peers[peer].is_ready = true;
                checker.peers[peer].partners = partners;
            }
            Record::Stop { peer } | Record::Pause { peer } | Record::Crash { peer, .. } => {
                checker.peers[peer].is_ready = false;
            }
            Record::DiskLoss { peer } => checker.peers[peer].disk_lost_us = Some(t_us),
            Record::Partition => checker.healed_us = i64::MAX,
            Record::Heal => checker.healed_us = t_us,
            Record::Shown { peer, key } => {
                if let Some(id) = index.get_version(key) {
                    checker.check_observation(t_us, peer, &id.video_id, &id.version, None, verdict);
                }
            }
            Record::RollbackStart if order == Order::Rank => {
                let honest_ranks = checker.honest_ranks.insert(index.list_honest_ranks());
                for (&(_, video), timeline) in &mut checker.timelines {
                    (timeline.rises).retain(|&(_, rank)| honest_ranks.contains(&(video, rank)));
                    (timeline.event_versions).retain(|&rank| honest_ranks.contains(&(video, rank)));
                }
            }
            // The 404 of a description without a valid edit has a rank, but names no generation.
            Record::Read { result: None, .. }
                if order == Order::Version && index.is_after_rollback_start(t_us) => {}
            Record::Read {
                peer,
                ref video,
                sent_us,
                ref result,
                ..
            } => {
                let id = result
                    .as_ref()
                    .and_then(|result| index.get_version(result.key));
                checker.check_observation(
                    t_us,
                    peer,
                    video,
                    id.map_or("", |id| &id.version),
                    Some(sent_us),
                    verdict,
                );
            }
            _ => {}
        }
    }
}

impl<'a> Checker<'a> {
    /// `sent_us` is `None` for an event.
    fn check_observation(
        &mut self,
        t_us: i64,
        peer: usize,
        video: &'a str,
        version: &'a str,
        sent_us: Option<i64>,
        verdict: &mut Verdict,
    ) {
        // Without a generation or a rollback, the pass over versions reports the same.
        let is_reported = self.order == Order::Version
            || get_rank(version) != version
            || version.is_empty() && self.honest_ranks.is_some();
        let (version, count_name) = match self.order {
            Order::Version => (version, "version_observations"),
            Order::Rank => (get_rank(version), "rank_observations"),
        };
        verdict.count_check(count_name);
        let mut timeline = self.timelines.remove(&(peer, video)).unwrap_or_default();
        let (mut seen_us, mut highest) =
            timeline.get_highest_before(sent_us.unwrap_or(self.peers[peer].started_us));
        let last_event_version = timeline.event_versions.last().copied().unwrap_or_default();
        if sent_us.is_none() && last_event_version > highest {
            highest = last_event_version;
            seen_us = timeline
                .rises
                .iter()
                .find(|(_, seen)| *seen >= highest)
                .map_or(t_us, |rise| rise.0);
        }
        if version < highest {
            if let Some(excuse) = self.find_excuse(peer, video, highest, seen_us) {
                if is_reported {
                    verdict.count_check("regressions_excused_by_disk_loss");
                    verdict.count_check(excuse);
                }
                timeline = Timeline::default();
            } else if is_reported {
                let source = if sent_us.is_some() {
                    "a read"
                } else {
                    "an event"
                };
                let has_lost_disk = self.peers[peer]
                    .disk_lost_us
                    .is_some_and(|lost_us| lost_us >= seen_us);
                let rule = if self.order == Order::Rank {
                    "rank_decreased"
                } else if has_lost_disk {
                    "version_decreased_after_disk_loss"
                } else {
                    "version_decreased"
                };
                let detail = format!(
                    "peer {peer} showed version {highest} of video {video} at {} ms, then {version:?} in {source}",
                    seen_us / 1000
                );
                verdict.add_violation(Promise::Convergence, rule, t_us, detail);
            }
        }
        let is_kept =
            (self.honest_ranks.as_ref()).is_none_or(|ranks| ranks.contains(&(video, version)));
        if is_kept && sent_us.is_none() {
            timeline.event_versions.push(version);
        }
        if is_kept && version > timeline.get_highest_before(i64::MAX).1 {
            timeline.rises.push((t_us, version));
        }
        self.timelines.insert((peer, video), timeline);
    }

    /// A peer whose disk was lost since `seen_us` can recover `version` only from a current sync
    /// partner. It is excused unless its partners, or any choice of partners, included one. Returns
    /// the name under which the excuse is counted.
    fn find_excuse(
        &self,
        peer: usize,
        video: &'a str,
        version: &str,
        seen_us: i64,
    ) -> Option<&'static str> {
        let PeerState {
            started_us,
            disk_lost_us,
            partners,
            ..
        } = self.peers[peer];
        if disk_lost_us.is_none_or(|lost_us| lost_us < seen_us) {
            return None;
        }
        let was_current = |other: usize| {
            self.timelines.get(&(other, video)).is_some_and(|timeline| {
                let (shown_us, shown) =
                    timeline.get_highest_before(started_us - PROPAGATION_MARGIN_US);
                shown >= version
                    && self.peers[other]
                        .disk_lost_us
                        .is_none_or(|lost_us| lost_us < shown_us)
            })
        };
        if partners.iter().any(|partner| was_current(*partner)) {
            return None;
        }
        let others =
            (0..self.peers.len()).filter(|&other| other != peer && self.peers[other].is_ready);
        let (current_peers, stale_peers): (Vec<_>, Vec<_>) =
            others.partition(|&other| was_current(other));
        if current_peers.is_empty() {
            Some("regressions_without_a_current_peer")
        } else if self.healed_us > started_us {
            Some("regressions_after_a_start_in_a_partition")
        } else if self.healed_us.saturating_add(HEAL_MARGIN_US) > started_us {
            Some("regressions_after_a_start_soon_after_a_heal")
        } else {
            (stale_peers.len() >= SYNC_PARTNER_COUNT).then_some("regressions_with_stale_partners")
        }
    }
}
