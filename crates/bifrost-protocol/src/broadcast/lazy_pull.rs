//! The pull of edits that a stripe failed to deliver, and the penalty for the parent that failed.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::encode;

use super::forwarding::Path;
use super::routes::MAX_ROOT_MISS_COUNT;
use super::{BroadcastMessage, BroadcastTimer, NO_STRIPE, Tag, check_stripe};
use crate::message::{Message, Violation};
use crate::packing::AddressedEdit;
use crate::runtime::Timer;
use crate::{Channel, Context, Instant, LinkId};

const MAX_MISSING_COUNT: usize = 1024;
const MAX_PULL_ATTEMPTS: u8 = 5;
const MIN_PULL_DELAY: Duration = Duration::from_millis(3);
const MAX_PULL_DELAY: Duration = Duration::from_secs(2);
/// What a premature pull adds to the pull delay. Each push takes away 1 / `PULL_DELAY_DECAY`.
const PULL_DELAY_STEP: Duration = Duration::from_millis(6);
const PULL_DELAY_DECAY: u32 = 256;
const MIN_INCREASE_INTERVAL: Duration = Duration::from_millis(150);
/// A further holder is asked at once if it can answer this much sooner than the last one.
const MIN_SECOND_PULL_GAIN: Duration = Duration::from_millis(30);
/// A parent that needed a repair itself still passes the edit on within this time.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);

/// An edit that a neighbor has and this peer lacks.
#[derive(Default)]
struct MissingEdit {
    /// Each with the number of pulls that it got.
    holders: Vec<(LinkId, u8)>,
    attempt_count: u8,
    /// When the answer to the last pull is expected.
    answer_due_at: Instant,
    /// How the edit came, if it came but could not be unpacked.
    unresolved_path: Option<Path>,
}

#[derive(Default)]
pub(super) struct RepairState {
    missing: BTreeMap<Tag, MissingEdit>,
    /// For each repaired edit, the parent that should have delivered it.
    undelivered: BTreeMap<Tag, LinkId>,
    /// The wait between an announcement and the pull. It grows when stripes are slow, not broken.
    pull_delay: Duration,
    /// One stalled relay makes many pulls premature at once, which count as one until this time.
    increase_allowed_at: Instant,
}

impl Context {
    /// Returns how much later than their routes' delays pushes may arrive.
    pub(super) fn get_pull_delay(&self) -> Duration {
        MIN_PULL_DELAY + self.broadcast.repair.pull_delay + 4 * self.get_scheduling_delay()
    }

    /// The neighbor on `link` has the edit with `tag`, which its stripe should deliver within
    /// `push_delay`.
    pub(super) fn record_announced_edit(&mut self, link: LinkId, tag: Tag, push_delay: Duration) {
        if self.is_deferred_link(link) {
            return;
        }
        // Only an edit that came by broadcast is forwarded and announced.
        let was_pulled = self.confirm_broadcast(tag);
        if !was_pulled && self.broadcast.recent.is_known(tag) {
            return;
        }
        let round_trip = self.links.get(&link).map(|state| state.round_trip);
        let answer_due_at = self.now + round_trip.unwrap_or_default() + MIN_SECOND_PULL_GAIN;
        if let Some(edit) = self.add_holder(link, tag)
            && (edit.attempt_count == 0 || answer_due_at < edit.answer_due_at)
        {
            let delay = push_delay + self.get_pull_delay();
            self.advance_broadcast_timer(BroadcastTimer::Pull(tag), delay);
        }
    }

    fn add_holder(&mut self, link: LinkId, tag: Tag) -> Option<&mut MissingEdit> {
        if self.broadcast.repair.missing.len() >= MAX_MISSING_COUNT {
            self.request_pull(link);
            return None;
        }
        let edit = self.broadcast.repair.missing.entry(tag).or_default();
        if edit.holders.iter().all(|(holder, _)| *holder != link) {
            edit.holders.push((link, 0));
        }
        Some(edit)
    }

    /// The edit with `tag` came on `link`, but its base or a key is unknown here.
    pub(super) fn request_whole_edit(&mut self, link: LinkId, tag: Tag, path: Path) {
        if let Some(edit) = self
            .add_holder(link, tag)
            .filter(|edit| edit.unresolved_path.is_none())
        {
            (edit.attempt_count, edit.unresolved_path) = (0, Some(path));
            edit.holders.iter_mut().for_each(|holder| holder.1 = 0);
            self.pull_missing_edit(tag);
        }
    }

    /// Asks the nearest of the holders that have been asked least.
    pub(super) fn pull_missing_edit(&mut self, tag: Tag) {
        let Some(edit) = self.broadcast.repair.missing.get_mut(&tag) else {
            return;
        };
        edit.holders.sort_by_key(|(link, pull_count)| {
            let state = self.links.get(link).filter(|state| state.is_responsive);
            let neighbor = self.broadcast.neighbors.get(link);
            let is_suspect = neighbor
                .is_none_or(|neighbor| neighbor.routes.count_missed_deliveries(self.now) > 1);
            (
                state.is_none(),
                *pull_count,
                is_suspect,
                state.map(|state| state.round_trip),
            )
        });
        edit.holders[0].1 += 1;
        let (link, pull_count) = edit.holders[0];
        edit.attempt_count += 1;
        if edit.attempt_count > MAX_PULL_ATTEMPTS {
            self.broadcast.repair.missing.remove(&tag);
            self.metrics.add("pulls", "failed", 1);
            self.add_missed_delivery(link);
            self.request_pull(link);
            return;
        }
        let message = match edit.unresolved_path {
            Some(_) => BroadcastMessage::PullWhole(tag),
            None => BroadcastMessage::Pull(tag),
        };
        let state = self.links.get(&link);
        edit.answer_due_at = match pull_count {
            1 => self.now + state.map(|state| state.round_trip).unwrap_or_default(),
            _ => Instant(u64::MAX),
        };
        let timeout = state.map(|state| match pull_count {
            1 => self.get_retransmission_timeout(state),
            _ => self.get_reply_timeout(state) * pull_count.into(),
        });
        self.metrics.add("pulls", "sent", 1);
        self.send(link, Channel::Datagram, message);
        self.set_timer(
            Timer::Broadcast(BroadcastTimer::Pull(tag)),
            timeout.unwrap_or_default() + self.get_pull_delay(),
        );
    }

    pub(super) fn stop_pulling(&mut self, tag: Tag) {
        if self.broadcast.repair.missing.remove(&tag).is_some() {
            self.cancel_timer(Timer::Broadcast(BroadcastTimer::Pull(tag)));
        }
    }

    pub(super) fn handle_pull(&mut self, link: LinkId, tag: Tag, is_whole: bool) {
        if !self.try_charge_unproductive_work(link, if is_whole { 1.0 } else { 0.2 }) {
            return;
        }
        // A parent that gets an edit from this peer does not send it back.
        self.cancel_missed_delivery(link, tag);
        let Some(recent_edit) = self.broadcast.recent.get(tag) else {
            return;
        };
        let stripe = recent_edit.stripe.unwrap_or(NO_STRIPE);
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
        stripe: u8,
        packed: AddressedEdit,
    ) -> Result<(), Violation> {
        let stripe = (stripe != NO_STRIPE)
            .then(|| check_stripe(stripe))
            .transpose()?;
        let tag = Tag::from_signature(&packed.edit.signature);
        self.cancel_missed_delivery(link, tag);
        let missing_edit = self.broadcast.repair.missing.get(&tag);
        let unresolved_path = missing_edit.and_then(|edit| edit.unresolved_path);
        let was_pulled = missing_edit.is_some_and(|edit| edit.attempt_count > 0);
        self.receive_edit(
            link,
            unresolved_path.unwrap_or(Path::Repaired(stripe)),
            packed,
        )?;
        // A parent may drop an edit that is over its rate.
        let is_due =
            (self.broadcast.recent.get(tag)).is_some_and(|edit| !edit.priority.is_over_rate());
        if was_pulled && unresolved_path.is_none() && is_due {
            self.metrics.add("pulls", "repaired", 1);
            self.record_repair_for_alert();
            if let Some(stripe) = stripe {
                self.record_missed_delivery(link, stripe, tag);
            }
        }
        Ok(())
    }

    /// The edit with `tag` came from `holder` instead of the parent in `stripe`.
    fn record_missed_delivery(&mut self, holder: LinkId, stripe: usize, tag: Tag) {
        let stripe = self.broadcast.stripes[stripe];
        let Some(parent) = stripe.parent.filter(|parent| *parent != holder) else {
            return;
        };
        self.check_link(parent);
        let timeout = DELIVERY_TIMEOUT + 4 * self.get_pull_delay();
        if stripe.route.generation != 0
            && self.links.get(&parent).is_some_and(|state| {
                self.now - stripe.parent_changed_at
                    > 2 * self.get_reply_timeout(state) + self.get_pull_delay()
            })
            && self.broadcast.repair.undelivered.len() < MAX_MISSING_COUNT
        {
            self.broadcast.repair.undelivered.insert(tag, parent);
            self.advance_broadcast_timer(BroadcastTimer::Delivery(tag), timeout);
        }
    }

    /// Returns whether the neighbor on `link` was about to be penalized for the edit with `tag`.
    fn cancel_missed_delivery(&mut self, link: LinkId, tag: Tag) -> bool {
        let is_undelivered = self.broadcast.repair.undelivered.get(&tag) == Some(&link);
        if is_undelivered {
            self.broadcast.repair.undelivered.remove(&tag);
            self.cancel_timer(Timer::Broadcast(BroadcastTimer::Delivery(tag)));
        }
        is_undelivered
    }

    /// The neighbor on `link` pushed the edit with `tag`, which needed no repair on its way there.
    pub(super) fn record_delivery(&mut self, link: LinkId, index: usize, tag: Tag) {
        let stripe = &mut self.broadcast.stripes[index];
        if stripe.parent == Some(link) && stripe.probation_ends_at.is_some() {
            stripe.probation_ends_at = Some(self.now);
        }
        self.broadcast.alert.record_push();
        let was_pull_premature = self.cancel_missed_delivery(link, tag)
            || (self.broadcast.repair.missing.get(&tag)).is_some_and(|edit| edit.attempt_count > 0);
        // This peer's own queue delays pushes and pulls alike, and says nothing about the stripes.
        let is_congested = self.get_capacity().is_congested;
        let repair = &mut self.broadcast.repair;
        let delay = &mut repair.pull_delay;
        if !was_pull_premature {
            *delay -= *delay / PULL_DELAY_DECAY;
        } else if !is_congested && self.now >= repair.increase_allowed_at {
            repair.increase_allowed_at = self.now + MIN_INCREASE_INTERVAL;
            *delay = (*delay * 9 / 8 + PULL_DELAY_STEP).min(MAX_PULL_DELAY);
            self.metrics.add("pulls", "premature", 1);
        }
    }

    pub(super) fn penalize_missed_delivery(&mut self, tag: Tag) {
        // A parent that failed outright has been replaced. One that got the edit by gossip or on
        // another stripe had nothing to forward.
        if let Some(parent) = self.broadcast.repair.undelivered.remove(&tag)
            && self.links.get(&parent).is_some_and(|link| link.is_usable())
            && (self.broadcast.recent.get(tag))
                .is_some_and(|edit| !edit.is_gossiped && edit.forwarded_stripes.count_ones() == 1)
        {
            self.add_missed_delivery(parent);
        }
    }

    /// The neighbor on `link` failed to deliver or to publish an edit.
    pub(crate) fn add_missed_delivery(&mut self, link: LinkId) {
        if !self.is_reliable_reporter() {
            return;
        }
        let is_lossy = self
            .links
            .get(&link)
            .is_some_and(|state| self.is_link_lossy(state));
        if let Some(neighbor) = self.broadcast.neighbors.get_mut(&link) {
            neighbor.routes.add_missed_delivery(self.now);
            // Children leave after two missed deliveries, so few reporters ever reach the limit.
            let is_withholding = neighbor.routes.count_missed_deliveries(self.now)
                >= MAX_ROOT_MISS_COUNT - u32::from(!is_lossy);
            self.metrics.add("routes", "missed_delivery", 1);
            if is_withholding {
                self.report_root_failure(link);
            }
            self.refresh_broadcast();
        }
    }
}
