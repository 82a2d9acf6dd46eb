//! Announcements, and the pull of edits that a stripe failed to deliver.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bifrost_record::encode;
use rand::Rng;

use super::forwarding::Path;
use super::routes::ROOT_STRIKE_LIMIT;
use super::{BroadcastMessage, BroadcastTimer, Tag};
use crate::message::{Message, Violation};
use crate::packing::AddressedEdit;
use crate::peer::Timer;
use crate::token_bucket::TokenBucket;
use crate::{Channel, Instant, LinkId, Peer};

/// An edit is announced only at this age, by which time its stripe has normally delivered it.
const MIN_ANNOUNCEMENT_AGE: Duration = Duration::from_millis(80);
const MIN_ANNOUNCEMENT_INTERVAL_MS: u16 = 50;
/// Fills one datagram.
const MAX_TAGS_PER_ANNOUNCEMENT: usize = 320;
const MAX_MISSING_COUNT: usize = 1024;
/// A neighbor with a slower access link is the last choice as an announcer.
const MAX_ANNOUNCER_COST_MS: u16 = 4;
const MAX_PULL_ATTEMPTS: u8 = 4;
/// Announcements this rare are worth an acknowledgement, so one of the two announcers is reliable.
const MIN_RELIABLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PULL_DELAY: Duration = Duration::from_secs(2);
/// A parent that needed a repair itself still passes the edit on within this time.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(3);
/// A replaced announcer still sends the tags that it had queued, within this time.
const FORMER_ANNOUNCER_DURATION: Duration = Duration::from_secs(3);
/// After frequent repairs, announcements stay quick for this long.
const LOSSY_MODE_DURATION: Duration = Duration::from_secs(20);

/// What this peer announces to one neighbor.
#[derive(Default)]
pub(super) struct AnnouncementState {
    interval: Option<Duration>,
    pending: VecDeque<(Instant, Tag)>,
}

impl AnnouncementState {
    pub fn set_interval(&mut self, interval_ms: u16) {
        self.interval = (interval_ms != 0)
            .then(|| Duration::from_millis(interval_ms.max(MIN_ANNOUNCEMENT_INTERVAL_MS).into()));
    }
}

/// An edit that a neighbor has and this peer lacks.
struct MissingEdit {
    holders: Vec<LinkId>,
    attempt_count: u8,
    /// How the edit came, if it came but could not be unpacked.
    unresolved_path: Option<Path>,
}

pub(super) struct RepairState {
    /// The first and the second neighbor that announce to this peer.
    announcers: [Option<LinkId>; 2],
    /// Until when each replaced announcer is accepted. Its replacement announces only later edits.
    former_announcers: BTreeMap<LinkId, Instant>,
    missing: BTreeMap<Tag, MissingEdit>,
    /// For each repaired edit, the parent that should have delivered it, and the time of the repair.
    undelivered: BTreeMap<Tag, (LinkId, Instant)>,
    /// The wait between an announcement and the pull. It grows when stripes are slow, not broken.
    pull_delay: Duration,
    /// Runs out when repairs are too frequent to be the result of churn.
    repair_budget: TokenBucket,
    lossy_until: Instant,
}

impl Default for RepairState {
    fn default() -> Self {
        Self {
            announcers: [None; 2],
            former_announcers: BTreeMap::new(),
            missing: BTreeMap::new(),
            undelivered: BTreeMap::new(),
            pull_delay: Duration::ZERO,
            repair_budget: TokenBucket::new(0.04, 4.0),
            lossy_until: Instant(0),
        }
    }
}

impl Peer {
    /// Keeps a near neighbor as the first announcer, for quick pulls, and a random one as the
    /// second, which is unlikely to miss the same edits.
    pub(super) fn select_announcers(&mut self) {
        let config = &self.config.broadcast;
        let is_lossy = self.now < self.broadcast.repair.lossy_until;
        let first_interval_ms = if is_lossy {
            config.lossy_announcement_interval_ms
        } else {
            config.announcement_interval_ms
        };
        let intervals_ms = [first_interval_ms, config.backup_announcement_interval_ms];
        let previous = self.broadcast.repair.announcers;
        let mut announcers = [None; 2];
        for rank in 0..2 {
            let random = self.rng.next_u64();
            let rank_link = |link: &LinkId| {
                let state = &self.links[link];
                let is_suspect = self
                    .broadcast
                    .neighbors
                    .get(link)
                    .is_none_or(|neighbor| neighbor.routes.count_strikes(self.now) > 1)
                    || state.get_capacity().get_cost_ms() > MAX_ANNOUNCER_COST_MS;
                let distance_class = if rank == 0 {
                    (state.round_trip.as_millis() + 10).ilog2()
                } else {
                    0
                };
                let tie_breaker = (link.0 ^ random).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                (
                    !state.is_trusted,
                    is_suspect,
                    !state.is_ready(),
                    distance_class,
                    previous[rank] != Some(*link),
                    tie_breaker,
                )
            };
            announcers[rank] = self
                .list_usable_link_ids()
                .into_iter()
                .filter(|link| announcers[0] != Some(*link))
                .min_by_key(rank_link);
        }
        self.broadcast.repair.announcers = announcers;
        // What a failed announcer had yet to announce is otherwise left to the next anti-entropy.
        let has_failed = previous.map(|link| {
            let state = link.and_then(|link| self.links.get(&link));
            state.is_some_and(|state| !state.is_responsive)
        });
        // Its replacement is asked, because the other announcer may have missed the same edits.
        for (has_failed, link) in has_failed.into_iter().zip(announcers) {
            if has_failed
                && !self.get_capacity().is_congested
                && let Some(link) = link.or(announcers[0])
            {
                self.request_pull(link);
            }
        }
        (self.broadcast.repair.former_announcers).retain(|_, expires_at| self.now < *expires_at);
        for link in previous
            .into_iter()
            .flatten()
            .filter(|link| !announcers.contains(&Some(*link)))
        {
            let expires_at = self.now + FORMER_ANNOUNCER_DURATION;
            (self.broadcast.repair.former_announcers).insert(link, expires_at);
            self.request_announcements(link, 0);
        }
        for (link, interval_ms) in announcers.into_iter().flatten().zip(intervals_ms) {
            self.request_announcements(link, interval_ms);
        }
    }

    /// Returns whether either end of `link` announces edits to the other. These links, four per
    /// peer on average, form a connected graph that is much sparser than the overlay.
    pub(crate) fn is_announcement_link(&self, link: LinkId) -> bool {
        self.broadcast.repair.announcers.contains(&Some(link))
            || self
                .broadcast
                .neighbors
                .get(&link)
                .is_some_and(|neighbor| neighbor.announcements.interval.is_some())
    }

    pub(super) fn queue_announcements(&mut self, tag: Tag, source: Option<LinkId>) {
        let mut timers = Vec::new();
        for (link, neighbor) in &mut self.broadcast.neighbors {
            let state = &mut neighbor.announcements;
            if let Some(interval) = state.interval.filter(|_| Some(*link) != source) {
                state.pending.push_back((self.now, tag));
                let is_full = state.pending.len() >= MAX_TAGS_PER_ANNOUNCEMENT;
                timers.push((
                    *link,
                    if is_full {
                        MIN_ANNOUNCEMENT_AGE
                    } else {
                        interval.max(MIN_ANNOUNCEMENT_AGE)
                    },
                ));
            }
        }
        for (link, delay) in timers {
            self.advance_broadcast_timer(BroadcastTimer::Announcement(link), delay);
        }
    }

    pub(super) fn send_announcement(&mut self, link: LinkId) {
        let Some(neighbor) = self.broadcast.neighbors.get_mut(&link) else {
            return;
        };
        let state = &mut neighbor.announcements;
        let is_reliable = state.interval >= Some(MIN_RELIABLE_INTERVAL);
        let channel = if is_reliable {
            Channel::Control
        } else {
            Channel::Datagram
        };
        let count = state
            .pending
            .partition_point(|(time, _)| self.now - *time >= MIN_ANNOUNCEMENT_AGE);
        let tags: Vec<_> = state.pending.drain(..count).map(|(_, tag)| tag).collect();
        if let Some((time, _)) = state.pending.front() {
            let delay =
                (*time + state.interval.unwrap_or_default().max(MIN_ANNOUNCEMENT_AGE)) - self.now;
            self.advance_broadcast_timer(BroadcastTimer::Announcement(link), delay);
        }
        for tags in tags.chunks(MAX_TAGS_PER_ANNOUNCEMENT) {
            let bytes = encode(&Message::from(BroadcastMessage::Announcement(
                tags.to_vec(),
            )));
            self.send_encoded(link, channel, "announcement", &bytes);
        }
    }

    pub(super) fn handle_announcement(&mut self, link: LinkId, tags: Vec<Tag>) {
        let repair = &self.broadcast.repair;
        let is_former_announcer =
            (repair.former_announcers.get(&link)).is_some_and(|expires_at| self.now < *expires_at);
        if !repair.announcers.contains(&Some(link)) && !is_former_announcer {
            return;
        }
        for tag in tags.into_iter().take(MAX_TAGS_PER_ANNOUNCEMENT) {
            // Only an edit that came by broadcast is forwarded and announced.
            let was_pulled = self.confirm_broadcast(tag);
            if (was_pulled || !self.broadcast.recent.is_known(tag))
                && self
                    .add_holder(link, tag)
                    .is_some_and(|edit| edit.attempt_count == 0)
            {
                self.advance_broadcast_timer(
                    BroadcastTimer::Pull(tag),
                    self.broadcast.repair.pull_delay,
                );
            }
        }
    }

    fn add_holder(&mut self, link: LinkId, tag: Tag) -> Option<&mut MissingEdit> {
        if self.broadcast.repair.missing.len() >= MAX_MISSING_COUNT {
            self.request_pull(link);
            return None;
        }
        let new_edit = MissingEdit {
            holders: Vec::new(),
            attempt_count: 0,
            unresolved_path: None,
        };
        let edit = self.broadcast.repair.missing.entry(tag).or_insert(new_edit);
        if !edit.holders.contains(&link) {
            edit.holders.push(link);
        }
        Some(edit)
    }

    /// The edit with `tag` came on `link`, but its base or a key is unknown here.
    pub(super) fn request_whole_edit(&mut self, link: LinkId, tag: Tag, path: Path) {
        if let Some(edit) = self
            .add_holder(link, tag)
            .filter(|edit| edit.unresolved_path.is_none())
        {
            *edit = MissingEdit {
                holders: vec![link],
                attempt_count: 0,
                unresolved_path: Some(path),
            };
            self.pull_missing_edit(tag);
        }
    }

    pub(super) fn pull_missing_edit(&mut self, tag: Tag) {
        let Some(edit) = self.broadcast.repair.missing.get_mut(&tag) else {
            return;
        };
        let link = edit.holders[usize::from(edit.attempt_count) % edit.holders.len()];
        edit.attempt_count += 1;
        if edit.attempt_count > MAX_PULL_ATTEMPTS {
            self.broadcast.repair.missing.remove(&tag);
            self.metrics.add("pulls", "failed", 1);
            self.add_strike(link);
            self.request_pull(link);
            return;
        }
        let message = if edit.unresolved_path.is_some() {
            BroadcastMessage::PullWhole(tag)
        } else {
            BroadcastMessage::Pull(tag)
        };
        let attempt_count = u32::from(edit.attempt_count);
        let timeout = self
            .links
            .get(&link)
            .map(|state| self.get_reply_timeout(state) * attempt_count);
        self.metrics.add("pulls", "sent", 1);
        self.send(link, Channel::Datagram, message);
        self.set_timer(
            Timer::Broadcast(BroadcastTimer::Pull(tag)),
            timeout.unwrap_or_default() + self.broadcast.repair.pull_delay,
        );
    }

    pub(super) fn stop_pulling(&mut self, tag: Tag) {
        if self.broadcast.repair.missing.remove(&tag).is_some() {
            self.cancel_timer(Timer::Broadcast(BroadcastTimer::Pull(tag)));
        }
    }

    pub(super) fn handle_pull(&mut self, link: LinkId, tag: Tag, is_whole: bool) {
        if !self.try_charge_waste(link, if is_whole { 1.0 } else { 0.2 }) {
            return;
        }
        let Some(recent_edit) = self.broadcast.recent.get(tag) else {
            return;
        };
        let stripe = (recent_edit.forwarded_stripes.trailing_zeros() % u64::BITS) as u8;
        if !is_whole {
            self.send_edit(tag, vec![link], |edit| BroadcastMessage::Repair {
                stripe,
                edit,
            });
        } else if let Ok(Some(edit)) = self.reader.get_edit(&recent_edit.id) {
            let message = BroadcastMessage::Repair {
                stripe,
                edit: AddressedEdit::pack_whole(&edit),
            };
            self.enqueue_push(
                recent_edit.priority,
                encode(&Message::from(message)),
                vec![link],
            );
        }
    }

    pub(super) fn handle_repair(
        &mut self,
        link: LinkId,
        stripe: usize,
        packed: AddressedEdit,
    ) -> Result<(), Violation> {
        let tag = Tag::from_signature(&packed.edit.signature);
        let Some(edit) = self.broadcast.repair.missing.get(&tag) else {
            // The push won the race with the pull.
            self.lengthen_pull_delay();
            return Ok(());
        };
        let unresolved_path = edit.unresolved_path;
        self.receive_edit(
            link,
            unresolved_path.unwrap_or(Path::FromRoot(stripe)),
            packed,
        )?;
        // A parent may drop an edit that is over its rate.
        let is_due =
            (self.broadcast.recent.get(tag)).is_some_and(|edit| !edit.priority.is_over_rate());
        if unresolved_path.is_none() && is_due {
            self.record_missed_delivery(stripe, tag);
        }
        Ok(())
    }

    fn record_missed_delivery(&mut self, stripe: usize, tag: Tag) {
        self.metrics.add("pulls", "repaired", 1);
        let stripe = self.broadcast.stripes[stripe];
        let Some(parent) = stripe.parent else { return };
        self.check_link(parent);
        let repair = &mut self.broadcast.repair;
        if self.now - stripe.parent_changed_at > DELIVERY_TIMEOUT
            && repair.undelivered.len() < MAX_MISSING_COUNT
        {
            repair.undelivered.insert(tag, (parent, self.now));
            self.advance_broadcast_timer(BroadcastTimer::Delivery(tag), DELIVERY_TIMEOUT);
        }
    }

    /// The neighbor on `link` pushed the edit with `tag`.
    pub(super) fn record_delivery(&mut self, link: LinkId, tag: Tag) {
        let repair = &mut self.broadcast.repair;
        match repair.undelivered.get(&tag) {
            Some(&(parent, repaired_at)) if parent == link => {
                repair.undelivered.remove(&tag);
                self.cancel_timer(Timer::Broadcast(BroadcastTimer::Delivery(tag)));
                if self.now - repaired_at < MIN_ANNOUNCEMENT_AGE {
                    self.lengthen_pull_delay();
                }
            }
            _ => repair.pull_delay -= repair.pull_delay / 128,
        }
    }

    fn lengthen_pull_delay(&mut self) {
        // This peer's own queue delays pushes and pulls alike, and says nothing about the stripes.
        if self.get_capacity().is_congested {
            return;
        }
        let delay = &mut self.broadcast.repair.pull_delay;
        *delay = (*delay + Duration::from_millis(15)).min(MAX_PULL_DELAY);
    }

    pub(super) fn penalize_missed_delivery(&mut self, tag: Tag) {
        let Some((parent, _)) = self.broadcast.repair.undelivered.remove(&tag) else {
            return;
        };
        // A parent that failed outright has been replaced, and says nothing about packet loss.
        if self.links.get(&parent).is_some_and(|link| link.is_usable())
            && self.is_reliable_witness()
        {
            if !self.broadcast.repair.repair_budget.try_take(self.now, 1.0) {
                self.broadcast.repair.lossy_until = self.now + LOSSY_MODE_DURATION;
            }
            self.add_strike(parent);
        }
    }

    fn add_strike(&mut self, link: LinkId) {
        if !self.is_reliable_witness() {
            return;
        }
        let is_lossy = self
            .links
            .get(&link)
            .is_some_and(|state| self.is_link_lossy(state));
        if let Some(neighbor) = self.broadcast.neighbors.get_mut(&link) {
            neighbor.routes.add_strike(self.now);
            // Children leave after two strikes, so few witnesses ever reach the limit.
            let is_withholding =
                neighbor.routes.count_strikes(self.now) >= ROOT_STRIKE_LIMIT - u32::from(!is_lossy);
            self.metrics.add("routes", "strike", 1);
            if is_withholding {
                self.complain_of_root(link);
            }
            self.refresh_broadcast();
        }
    }
}
