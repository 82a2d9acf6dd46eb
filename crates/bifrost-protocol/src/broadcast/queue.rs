//! The order of pushes under overload: fixes, then weighted fair queueing by signer, then copies
//! for untrusted neighbors, then signers and invites that exceed their rate. Neighbors recover whatever is
//! dropped by anti-entropy.

use bifrost_record::VerifiedEdit;

use super::{Broadcast, BroadcastTimer};
use crate::events::PeerEvent;
use crate::message::membership::RequestKind;
use crate::scheduler::FairQueue;
use crate::token_bucket::TokenBucket;
use crate::trust::flow_rate::FlowLoad;
use crate::trust::flows::Flow;
use crate::{Channel, Context, LinkId};

const MAX_QUEUED_BYTES: usize = 1 << 20;
/// The bytes that may leave at once, as seconds of the configured rate.
const BURST_SECONDS: f64 = 0.5;
/// Large enough for any one push.
const MIN_BURST_BYTES: f64 = 32_768.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Fix,
    Ordinary,
    /// An ordinary edit for a neighbor whose key costs nothing. A ring can subscribe hundreds of times.
    Untrusted,
    OverRate,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Priority {
    class: Class,
    flow: Flow,
    weight: u32,
}

pub(super) struct PushQueue {
    budget: TokenBucket,
    pushes: FairQueue<Flow, (Vec<u8>, LinkId), Class>,
}

impl Priority {
    /// Returns whether relays drop the edit first.
    pub fn is_over_rate(&self) -> bool {
        self.class == Class::OverRate
    }
}

impl PushQueue {
    pub fn new(bytes_per_second: u64) -> Self {
        let rate = bytes_per_second.max(1) as f64;
        Self {
            budget: TokenBucket::new(rate, (rate * BURST_SECONDS).max(MIN_BURST_BYTES)),
            pushes: FairQueue::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pushes.is_empty()
    }

    /// Adds a push, and returns how many of the least urgent ones that displaced.
    fn insert(&mut self, priority: Priority, bytes: Vec<u8>, link: LinkId) -> usize {
        let (pushes, cost) = (&mut self.pushes, bytes.len());
        pushes.push_weighted(
            priority.class,
            priority.flow,
            priority.weight,
            cost,
            (bytes, link),
        );
        let mut dropped_count = 0;
        while pushes.get_total_cost() > MAX_QUEUED_BYTES {
            pushes.pop_last(|_| true);
            dropped_count += 1;
        }
        dropped_count
    }
}

impl Broadcast {
    /// Classifies `edit`, and counts it against its signer's rate.
    pub(super) fn compute_priority(
        &mut self,
        context: &mut Context,
        edit: &VerifiedEdit,
        load: FlowLoad,
    ) -> Priority {
        let signer = context.roles.get_provenance(edit).signer;
        let credit_megabytes = context.get_credit(&signer) / 1_000_000;
        let flow = context.classify_edit(edit);
        let is_within_rate = context.charge_grant_rate(edit) && load == FlowLoad::Normal;
        let class = match (edit.is_fix(), is_within_rate) {
            (true, _) => Class::Fix,
            (false, true) => Class::Ordinary,
            (false, false) => Class::OverRate,
        };
        Priority {
            class,
            flow,
            weight: 1 + (1 + credit_megabytes).ilog2(),
        }
    }

    /// Sends an encoded message to each of `links`, at once unless the push rate is exhausted.
    pub(super) fn enqueue_push(
        &mut self,
        context: &mut Context,
        priority: Priority,
        bytes: Vec<u8>,
        mut links: Vec<LinkId>,
    ) {
        links.retain(|link| !context.is_link_paused(*link, RequestKind::Push));
        if links.is_empty() {
            return;
        }
        let mut dropped_count = 0;
        for link in links {
            let queue = &mut self.queue;
            if queue.is_empty() && queue.budget.try_take(context.now, bytes.len() as f64) {
                context.send_encoded(link, Channel::Datagram, "push", &bytes);
            } else {
                let is_trusted = context.links.get(&link).is_some_and(|link| link.is_trusted);
                let class = match priority.class {
                    Class::Ordinary if !is_trusted => Class::Untrusted,
                    class => class,
                };
                dropped_count += queue.insert(Priority { class, ..priority }, bytes.clone(), link);
            }
        }
        if dropped_count > 0 {
            context.metrics.add("pushes", "dropped", dropped_count);
            context.push_event(PeerEvent::AdvertisementNeeded);
        }
        self.drain_push_queue(context);
    }

    pub(super) fn drain_push_queue(&mut self, context: &mut Context) {
        while let Some(size) = self.queue.pushes.get_next_cost() {
            let queue = &mut self.queue;
            if !queue.budget.try_take(context.now, size as f64) {
                let wait = queue.budget.get_wait(context.now, size as f64);
                return self.advance_broadcast_timer(context, BroadcastTimer::Queue, wait);
            }
            if let Some((_, (bytes, link))) = queue.pushes.pop_first(|_| true)
                && !context.is_link_paused(link, RequestKind::Push)
            {
                context.send_encoded(link, Channel::Datagram, "push", &bytes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use bifrost_record::{InviteId, PeerId};

    use super::*;

    #[test]
    fn flood_from_one_invite_delays_neither_fixes_nor_other_signers() {
        let mut queue = PushQueue::new(1000);
        let spam = Priority {
            class: Class::Ordinary,
            flow: Flow::Invite(InviteId([1; 16])),
            weight: 1,
        };
        let dropped_count: usize = (0..5000)
            .map(|_| queue.insert(spam, vec![0; 1000], LinkId(0)))
            .sum();
        assert_eq!(dropped_count, 5000 - MAX_QUEUED_BYTES / 1000);
        queue.insert(
            Priority {
                flow: Flow::Key(PeerId([1; 32])),
                weight: 5,
                ..spam
            },
            vec![0; 1000],
            LinkId(1),
        );
        queue.insert(
            Priority {
                class: Class::Fix,
                ..spam
            },
            vec![0; 1000],
            LinkId(2),
        );
        let first_links: Vec<_> = (0..3)
            .map(|_| queue.pushes.pop_first(|_| true).unwrap().1.1)
            .collect();
        assert_eq!(first_links, [LinkId(2), LinkId(1), LinkId(0)]);
        assert!(queue.pushes.get_total_cost() <= MAX_QUEUED_BYTES);
    }
}
