//! No peer shows an older version after showing a newer one.
//!
//! An event proves that its version was shown by the time that it arrived; it may lag behind
//! reads. A read proves that its version was shown at some time between request and reply. So an
//! event is compared with earlier events and earlier processes, and a read with all that was
//! complete before its request.

use std::collections::HashMap;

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
    last_event_version: &'a str,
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

struct Checker<'a> {
    peers: Vec<PeerState<'a>>,
    timelines: HashMap<(usize, &'a str), Timeline<'a>>,
    /// `i64::MAX` during a partition.
    healed_us: i64,
}

pub(super) fn check_monotonicity(index: &Index, verdict: &mut Verdict) {
    let peers = (index.history.run.header.peers.iter())
        .map(|spec| PeerState {
            started_us: i64::MIN,
            disk_lost_us: None,
            is_ready: spec.online && spec.role.is_honest(),
            partners: &[],
        })
        .collect();
    let mut checker = Checker {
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
            // A rollback deletes a description that has no honest version. For a seed, 404
            // violates `description_missing`.
            Record::Read { result: None, .. } if index.is_after_rollback_start(t_us) => {}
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
        verdict.count_check("version_observations");
        let mut timeline = self.timelines.remove(&(peer, video)).unwrap_or_default();
        let (mut seen_us, mut highest) =
            timeline.get_highest_before(sent_us.unwrap_or(self.peers[peer].started_us));
        if sent_us.is_none() && timeline.last_event_version > highest {
            highest = timeline.last_event_version;
            seen_us = timeline
                .rises
                .iter()
                .find(|(_, seen)| *seen >= highest)
                .map_or(t_us, |rise| rise.0);
        }
        if version < highest {
            if let Some(excuse) = self.find_excuse(peer, video, highest, seen_us) {
                verdict.count_check("regressions_excused_by_disk_loss");
                verdict.count_check(excuse);
                timeline = Timeline::default();
            } else {
                let source = if sent_us.is_some() {
                    "a read"
                } else {
                    "an event"
                };
                let has_lost_disk = self.peers[peer]
                    .disk_lost_us
                    .is_some_and(|lost_us| lost_us >= seen_us);
                let rule = if has_lost_disk {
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
        if sent_us.is_none() {
            timeline.last_event_version = version;
        }
        if version > timeline.get_highest_before(i64::MAX).1 {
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
