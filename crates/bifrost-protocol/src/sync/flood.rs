//! Pulls while a flood spreads by them alone: rare and large, and mostly not for the flood's keys.

use std::time::Duration;

use bifrost_record::InviteId;

use super::Synchronizer;
use super::pull::Scope;
use crate::message::sync::MAX_DEFERRED_INVITE_COUNT;
use crate::scheduler::quotas::{Account, Resource};
use crate::{Context, Instant, LinkId};

/// The time between the starts of two pulls of a current peer.
const PULL_INTERVAL: Duration = Duration::from_secs(1);
/// The same while it defers the flood, and the time between its advertisements.
pub(super) const DEFERRING_PULL_INTERVAL: Duration = Duration::from_secs(3);
/// How far back a pull reaches that replaces a comparison of catalogs. It exceeds the time between
/// periodic pulls.
const RECENT_SECONDS: u64 = 40;
/// The same for the first pull from a trusted neighbor, which may follow a partition.
const FIRST_RECENT_SECONDS: u64 = 300;
/// A pull from an untrusted neighbor counts as due this much later.
const UNTRUSTED_PULL_DELAY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct FloodState {
    next_pull_at: Instant,
    /// The start of the last pull from an untrusted neighbor.
    untrusted_pull_at: Instant,
}

impl Synchronizer {
    /// Returns the earliest time for the next pull, if a flood limits their rate.
    pub(super) fn get_flood_pull_time(&self, context: &Context) -> Option<Instant> {
        (context.is_flood_spreading() && context.is_ready() && !context.is_stale())
            .then_some(self.flood.next_pull_at)
    }

    /// Returns the position of `link`, on which a pull is due since `time`, in the order of pulls.
    /// All neighbors are due all the time, so they take turns.
    pub(super) fn rank_flood_partner(
        &self,
        context: &Context,
        link: LinkId,
        time: Instant,
    ) -> Instant {
        match context.links.get(&link) {
            // Pulls are then too rare for a turn each.
            Some(state) if !state.is_trusted && self.is_deferring_flood(context) => {
                time.max(self.flood.untrusted_pull_at) + UNTRUSTED_PULL_DELAY
            }
            Some(state) if !state.is_trusted => time.max(state.opened_at) + UNTRUSTED_PULL_DELAY,
            _ => time,
        }
    }

    /// A peer that catches up defers nothing, because readiness rests on complete pulls.
    pub(super) fn is_deferring_flood(&self, context: &Context) -> bool {
        context.list_deferred_invites().next().is_some()
            && context.is_ready()
            && !context.is_stale()
    }

    /// Lists the invites whose edits a partner should leave out of its changes.
    pub(super) fn list_omitted_invites(&self, context: &Context) -> Vec<InviteId> {
        let invites = context
            .list_deferred_invites()
            .filter(|_| self.is_deferring_flood(context));
        invites.take(MAX_DEFERRED_INVITE_COUNT).collect()
    }

    /// Returns what a pull on `link` covers instead of `scope`. While a flood is deferred, all
    /// catalogs differ by it, so they are not compared.
    pub(super) fn limit_flood_scope(&self, context: &Context, link: LinkId, scope: Scope) -> Scope {
        let (_, is_trusted) = self.rank_partner(context, link);
        let is_first =
            (self.links.get(&link)).is_some_and(|state| state.schedule.last_pull_at == Instant(0));
        match scope {
            _ if !self.is_deferring_flood(context) => scope,
            Scope::Advertised(_) if is_trusted => scope,
            _ if is_first && is_trusted => Scope::Recent(FIRST_RECENT_SECONDS),
            _ => Scope::Recent(RECENT_SECONDS),
        }
    }

    pub(super) fn record_pull_start(&mut self, context: &Context, link: LinkId) {
        if let (_, false) = self.rank_partner(context, link) {
            self.flood.untrusted_pull_at = context.now;
        }
        self.flood.next_pull_at = context.now
            + match self.is_deferring_flood(context) {
                true => DEFERRING_PULL_INTERVAL,
                false => PULL_INTERVAL,
            };
    }

    /// Returns whether the neighbor on `link` is from a flooding invite, and over their budget.
    pub(super) fn is_flood_budget_spent(&self, context: &Context, link: LinkId) -> bool {
        self.is_flood_source(context, link)
            && context.get_balance(Resource::FloodSourceBytes, Account::Everyone) <= 0.0
    }

    pub(super) fn charge_flood_budget(
        &self,
        context: &mut Context,
        link: LinkId,
        byte_count: usize,
    ) {
        if self.is_flood_source(context, link) {
            context.charge_cost(
                Resource::FloodSourceBytes,
                Account::Everyone,
                byte_count as f64,
            );
        }
    }

    /// A syncing neighbor is exempt: it shows nothing until its pulls end, and gets no more than
    /// any guest does.
    fn is_flood_source(&self, context: &Context, link: LinkId) -> bool {
        (context.links.get(&link))
            .is_some_and(|state| state.is_ready() && context.is_from_flooding_invite(&state.peer))
            && context.is_flood_spreading()
    }
}
