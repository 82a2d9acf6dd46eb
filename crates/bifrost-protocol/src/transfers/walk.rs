//! Walks towards a reporter's key, and the subscriptions that they leave at their targets.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bifrost_reputation::ReportVersion;

use super::Transfers;
use super::route::{MAX_ROUTE_LENGTH, ReportRoute, check_route_length};
use crate::collections::push_bounded;
use crate::message::Violation;
use crate::message::transfers::{
    KeyPrefix, ReportMessage, ReporterKey, TransfersMessage, Walk, WalkPurpose,
};
use crate::scheduler::quotas::{Account, Resource};
use crate::{Channel, Context, Instant, LinkId};

/// How long the target of a lookup offers new versions along its path.
pub(super) const SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(300);

/// The same for a lookup by a neighbor, whose offers cross one link.
const NEIGHBOR_SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(86_400);

/// Untrusted lookups subscribe only below a quarter of this.
const MAX_SUBSCRIPTION_COUNT: usize = 1024;

/// After it meets the report, a lookup visits this many targets in case one has a newer version.
const CONFIRMATION_TARGET_COUNT: u8 = 3;

/// A replication with more failed targets is not confirmed, so the reporter repeats it.
const MAX_REPLICA_FAILURE_COUNT: u8 = 2;

/// Limit on the steps that are kept for rerouting. The oldest is dropped first.
const MAX_UNCONFIRMED_STEP_COUNT: usize = 128;

/// A step to a neighbor that may have failed before it arrived.
struct UnconfirmedStep {
    link: LinkId,
    /// A packet that arrives on `link` after this time shows that the neighbor outlived the step.
    confirmable_at: Instant,
    walk: Walk,
}

/// A failure is detected only at the next heartbeat. Keeping the recent steps until then needs no
/// acknowledgement, and so no bytes.
#[derive(Default)]
pub(super) struct UnconfirmedSteps(VecDeque<UnconfirmedStep>);

struct Subscription {
    route: ReportRoute,
    /// The newest version that the subscriber holds or was offered.
    known_version: ReportVersion,
    expires_at: Instant,
}

/// By the key of the report, and the subscriber.
#[derive(Default)]
pub(super) struct SubscriptionTable(BTreeMap<(ReporterKey, KeyPrefix), Subscription>);

impl Transfers {
    pub(super) fn handle_walk(
        &mut self,
        context: &mut Context,
        link: LinkId,
        mut walk: Walk,
    ) -> Result<(), Violation> {
        check_route_length(walk.visited.len())?;
        check_route_length(walk.unreachable.len() + 1)?;
        walk.is_trusted &= self.is_neighbor_trusted(context, link);
        walk.target_count = walk.target_count.saturating_sub(walk.is_at_target().into());
        match walk.purpose {
            WalkPurpose::Lookup | WalkPurpose::Recovery => {
                self.answer_lookup(context, &mut walk);
                self.forward_walk(context, walk);
            }
            WalkPurpose::Rendezvous(introduction) => {
                self.answer_rendezvous(context, &mut walk, introduction);
                self.forward_walk(context, walk);
            }
            WalkPurpose::Replication { source_index, .. } => {
                if usize::from(source_index) >= walk.visited.len() {
                    return Err(Violation(format!(
                        "source_index {source_index} is not among {} visited peers",
                        walk.visited.len()
                    )));
                }
                if walk.is_at_target() && self.get_stored_version(walk.key) < walk.version {
                    self.fetch_replica(context, ReportRoute::from_walk(&walk, source_index), walk);
                } else {
                    self.continue_replication(context, walk);
                }
            }
        }
        Ok(())
    }

    /// Passes on a replication, with this peer as the source if it stores the version. The last
    /// peer tells the reporter.
    pub(super) fn continue_replication(&mut self, context: &mut Context, mut walk: Walk) {
        let is_at_target = walk.is_at_target();
        let WalkPurpose::Replication {
            source_index,
            failure_count,
        } = &mut walk.purpose
        else {
            return;
        };
        if self.get_stored_version(walk.key) >= walk.version {
            *source_index = walk.visited.len() as u8;
        } else {
            *failure_count = failure_count.saturating_add(is_at_target.into());
        }
        let is_too_long = walk.visited.len() == MAX_ROUTE_LENGTH;
        let missed_count = failure_count.saturating_add(u8::from(is_too_long) * walk.target_count);
        let is_success = *source_index > 0 && missed_count <= MAX_REPLICA_FAILURE_COUNT;
        let (key, version, route) = (walk.key, walk.version, ReportRoute::from_walk(&walk, 0));
        self.return_displaced_report(context, key, route.clone());
        let stored_version = self.get_stored_version(key);
        if stored_version > version {
            // The reporter may have lost that version with its disk.
            self.send_on_route(
                context,
                key,
                route.clone(),
                ReportMessage::Offer(stored_version),
            );
        }
        if !self.forward_walk(context, walk) && is_success {
            self.send_on_route(context, key, route, ReportMessage::Replicated(version));
        }
    }

    /// Starts `walk`. A retry takes a random first step, so that it does not repeat a failed path.
    pub(super) fn start_walk(&mut self, context: &mut Context, mut walk: Walk, is_retry: bool) {
        if !is_retry {
            self.forward_walk(context, walk);
        } else if let Some(link) = self.choose_random_step(context) {
            walk.visited.push((&context.peer_id()).into());
            self.send_step(context, link, walk);
        }
    }

    /// Sends `walk` one step further. Returns false if it ends here.
    fn forward_walk(&mut self, context: &mut Context, mut walk: Walk) -> bool {
        walk.visited.push((&context.peer_id()).into());
        if walk.target_count == 0 || walk.visited.len() > MAX_ROUTE_LENGTH {
            return false;
        }
        if let Some(relay) = walk.next_relay
            && walk.unreachable.len() + 1 < MAX_ROUTE_LENGTH
            && !(context.links.values())
                .any(|link| link.is_usable() && relay == (&link.peer).into())
        {
            walk.unreachable.push(relay);
        }
        self.take_next_step(context, walk)
    }

    /// Returns false if every usable neighbor is in `walk.visited`.
    fn take_next_step(&mut self, context: &mut Context, mut walk: Walk) -> bool {
        let Some((link, next_relay)) = self.choose_next_step(context, &walk) else {
            return false;
        };
        walk.next_relay = next_relay;
        self.send_step(context, link, walk);
        true
    }

    fn send_step(&mut self, context: &mut Context, link: LinkId, walk: Walk) {
        self.remove_confirmed_steps(context);
        let step = UnconfirmedStep {
            link,
            confirmable_at: context.now + context.get_reply_timeout(&context.links[&link]),
            walk: walk.clone(),
        };
        let steps = &mut self.unconfirmed_steps.0;
        push_bounded(steps, step, MAX_UNCONFIRMED_STEP_COUNT);
        self.send_within_budget(
            context,
            link,
            Channel::Datagram,
            TransfersMessage::Walk(walk),
        );
    }

    fn remove_confirmed_steps(&mut self, context: &Context) {
        let max_silence = Duration::from_millis(context.config.overlay.heartbeat_interval_ms);
        (self.unconfirmed_steps.0).retain(|step| match context.links.get(&step.link) {
            Some(link) => link.received_at <= step.confirmable_at,
            None => context.now <= step.confirmable_at + max_silence,
        });
    }

    /// Sends the walks that the failed neighbor on `link` may have lost to other neighbors.
    pub(super) fn reroute_walks(&mut self, context: &mut Context, link: LinkId) {
        self.remove_confirmed_steps(context);
        let steps = &mut self.unconfirmed_steps.0;
        let (lost_steps, other_steps) = steps.drain(..).partition(|step| step.link == link);
        *steps = other_steps;
        for step in lost_steps {
            context.metrics.add("report_walks", "rerouted", 1);
            self.take_next_step(context, step.walk);
        }
    }

    /// Offers the stored `version` of `key` to the subscribers that lack it.
    pub(super) fn notify_subscribers(
        &mut self,
        context: &mut Context,
        key: ReporterKey,
        version: ReportVersion,
    ) {
        let range = (key, KeyPrefix([0; 4]))..=(key, KeyPrefix([u8::MAX; 4]));
        let mut routes = Vec::new();
        for (_, subscription) in self.subscriptions.0.range_mut(range) {
            if subscription.known_version < version && subscription.expires_at > context.now {
                subscription.known_version = version;
                routes.push(subscription.route.clone());
            }
        }
        for route in routes {
            self.send_on_route(context, key, route, ReportMessage::Offer(version));
        }
    }

    /// Removes the subscriptions that have expired, or whose first link has closed.
    pub(super) fn remove_dead_subscriptions(&mut self, context: &Context) {
        let neighbors: Vec<_> = (context.links.values())
            .map(|link| KeyPrefix::from(&link.peer))
            .collect();
        self.subscriptions.0.retain(|_, subscription| {
            let first_peer = subscription.route.peers.last();
            subscription.expires_at > context.now
                && first_peer.is_some_and(|peer| neighbors.contains(peer))
        });
    }

    fn answer_lookup(&mut self, context: &mut Context, walk: &mut Walk) {
        let version = self.get_stored_version(walk.key);
        let can_serve = context.limiter.get_balance(
            Resource::ServedReportBytes,
            Account::TrustLevel(walk.is_trusted),
            context.now,
        ) > 0.0;
        if can_serve && version > walk.version {
            self.send_on_route(
                context,
                walk.key,
                ReportRoute::from_walk(walk, 0),
                ReportMessage::Offer(version),
            );
        }
        // The newest version of a wiped peer's report may be one from after the wipe.
        if walk.purpose == WalkPurpose::Recovery {
            return self.return_displaced_report(
                context,
                walk.key,
                ReportRoute::from_walk(walk, 0),
            );
        }
        if walk.version > version && walk.key == self.get_own_reporter_key(context) {
            // The viewer holds a version that this peer has lost.
            self.handle_report_offer(
                context,
                walk.key,
                walk.version,
                ReportRoute::from_walk(walk, 0),
            );
        }
        if can_serve && version >= walk.version && version > ReportVersion(0) {
            walk.version = version;
            walk.target_count = walk.target_count.min(CONFIRMATION_TARGET_COUNT);
        }
        if walk.is_at_target() {
            self.add_subscription(context, walk);
        }
    }

    fn add_subscription(&mut self, context: &Context, walk: &Walk) {
        let table = &mut self.subscriptions.0;
        let entry_key = (walk.key, walk.visited[0]);
        let is_allowed = match table.get(&entry_key) {
            Some(old) => walk.is_trusted || !old.route.is_trusted,
            None => table.len() < MAX_SUBSCRIPTION_COUNT / if walk.is_trusted { 1 } else { 4 },
        };
        let is_at_reporter = walk.key == ReporterKey::from(&context.identity.peer_id());
        let lifetime = match walk.visited.len() {
            1 if is_at_reporter => NEIGHBOR_SUBSCRIPTION_LIFETIME,
            _ => SUBSCRIPTION_LIFETIME,
        };
        if is_allowed {
            let subscription = Subscription {
                route: ReportRoute::from_walk(walk, 0),
                known_version: walk.version,
                expires_at: context.now + lifetime,
            };
            table.insert(entry_key, subscription);
        }
    }
}
