//! A guest's choice of a member at which its uploads can pay for an endorsement.
//!
//! Such a member is rarely a neighbor. While members report an attack, the guest keeps a route to
//! one ready, or a link if the member accepts one, so that an edit waits for no search.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::{EndorsementKind, PeerId, VerifiedEdit};

use super::{Admission, AdmissionTimer};
use crate::events::PeerEvent;
use crate::message::membership::RequestKind;
use crate::message::routing::{MAX_SEARCH_KEYS, SearchTarget};
use crate::requests::Backoff;
use crate::routes::PeerRoute;
use crate::runtime::Timer;
use crate::{Context, Instant, LinkId};

/// The time between searches doubles from the first value to the second.
const SEARCH_BACKOFF: Backoff = Backoff::new(Duration::from_millis(400), Duration::from_secs(30));
/// The upload recipients among which members are looked for.
const MAX_RECIPIENT_COUNT: usize = 128;
/// The time between a member's notices of an attack.
pub(super) const NOTICE_INTERVAL: Duration = Duration::from_secs(30);
/// The longest time between searches while no edit waits. All guests whose members are offline
/// make them, whether or not they ever edit.
const IDLE_SEARCH_BACKOFF: Backoff =
    Backoff::new(SEARCH_BACKOFF.first_delay, Duration::from_secs(240)).with_factor(4);
/// The time between checks of the routes that are kept ready.
const CHECK_INTERVAL: Duration = Duration::from_secs(15);
/// The routes that are kept ready: the second serves when the first breaks or its bytes are spent.
const READY_ROUTE_COUNT: usize = 2;
/// A member's address is dialed at most this often.
const DIAL_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct PaymentState {
    suspended_members: BTreeMap<PeerId, Instant>,
    /// The paid endorsements of own edits that this peer has seen since its start, by member.
    endorsement_counts: BTreeMap<PeerId, u64>,
    pub next_search_at: Instant,
    next_idle_search_at: Instant,
    next_dial_at: Instant,
    /// The searches since a member was last reachable.
    search_count: u32,
}

impl Admission {
    pub(super) fn handle_attack_notice(&mut self, context: &mut Context, link: LinkId) {
        if !context.is_member_link(link) || context.roles.is_member(&context.peer_id()) {
            return;
        }
        context.status.attack_reported_until = context.now + 2 * NOTICE_INTERVAL;
        if !context.is_timer_set(Timer::Admission(AdmissionTimer::PreparePayment)) {
            self.prepare_payment(context);
        }
    }

    /// Keeps routes to payable members ready, for as long as an attack is reported.
    pub(super) fn prepare_payment(&mut self, context: &mut Context) {
        if !context.is_attack_reported() {
            return;
        }
        let routes = self.list_payment_routes(context);
        for (member, route) in routes.iter().take(READY_ROUTE_COUNT) {
            match route.is_direct() {
                true => context.pin_link(route.link, 2 * CHECK_INTERVAL),
                false => context.push_event(PeerEvent::RouteCheckNeeded(*member)),
            }
        }
        let state = &mut self.payment;
        if !routes.is_empty() {
            state.search_count = 0;
        } else if state.next_idle_search_at <= context.now {
            self.find_payable_member(context);
        }
        self.link_payable_member(context);
        let state = &self.payment;
        let delay = match routes.is_empty() && context.now < state.next_idle_search_at {
            true => (state.next_idle_search_at - context.now).min(CHECK_INTERVAL),
            false => CHECK_INTERVAL,
        };
        context.set_timer(Timer::Admission(AdmissionTimer::PreparePayment), delay);
    }

    /// During an attack, pins the link to the nearest payable member, or dials one if none is a
    /// neighbor. A link is about twice as fast as a route, and no third peer can break it.
    pub(super) fn link_payable_member(&mut self, context: &mut Context) {
        if !context.is_attack_reported() {
            return;
        }
        let routes = self.list_payment_routes(context);
        if let Some((_, route)) = routes.iter().find(|(_, route)| route.is_direct()) {
            context.pin_link(route.link, 2 * CHECK_INTERVAL);
        } else if self.payment.next_dial_at <= context.now
            && let Some(address) =
                (routes.iter()).find_map(|(member, _)| context.find_stated_address(member))
        {
            self.payment.next_dial_at = context.now + DIAL_INTERVAL;
            context.push_event(PeerEvent::DialNeeded(address));
        }
    }

    /// Counts what `winner` has cost, so that no request goes to a member with nothing left.
    pub(super) fn record_payment(&mut self, context: &mut Context, winner: &VerifiedEdit) {
        if let Some(endorsement) = winner.endorsement.as_ref().map(|signed| &signed.payload)
            && endorsement.kind == EndorsementKind::Paid
            && winner.author() == context.peer_id()
            && self.get_uploaded_bytes(context, &endorsement.endorser) > 0
        {
            let counts = &mut self.payment.endorsement_counts;
            *counts.entry(endorsement.endorser).or_default() += 1;
            context.advance_timer(
                Timer::Admission(AdmissionTimer::PreparePayment),
                Duration::ZERO,
            );
        }
    }

    /// Skips `member`, which refused or did not answer, for `duration`.
    pub(super) fn suspend_payable_member(
        &mut self,
        context: &Context,
        member: PeerId,
        duration: Duration,
    ) {
        let members = &mut self.payment.suspended_members;
        members.retain(|_, end| context.now < *end);
        members.insert(member, context.now + duration);
    }

    /// Returns the nearest reachable member that may hold unspent bytes from this peer. Searches
    /// for one if none is reachable.
    pub(super) fn find_payable_member(
        &mut self,
        context: &mut Context,
    ) -> Option<(PeerId, PeerRoute)> {
        let now = context.now;
        let mut members = self.list_payable_members(context);
        let nearest = self.list_payment_routes(context).into_iter().next();
        let state = &mut self.payment;
        if nearest.is_some() {
            state.search_count = 0;
            state.next_idle_search_at = now;
        } else if !members.is_empty() && state.next_search_at <= now {
            let search_count = state.search_count;
            state.search_count = search_count.saturating_add(1);
            state.next_search_at = now + SEARCH_BACKOFF.compute_delay(search_count);
            state.next_idle_search_at = now + IDLE_SEARCH_BACKOFF.compute_delay(search_count);
            // Successive searches cover all members, those with the largest amounts first.
            let offset = search_count as usize * MAX_SEARCH_KEYS % members.len();
            members.rotate_left(offset);
            context.push_event(PeerEvent::SearchNeeded(
                SearchTarget::from_keys(&members),
                search_count,
            ));
        }
        nearest
    }

    /// Lists the reachable payable members, the nearest first.
    fn list_payment_routes(&self, context: &Context) -> Vec<(PeerId, PeerRoute)> {
        let members = self.list_payable_members(context).into_iter();
        let mut routes: Vec<_> = members
            .filter_map(|member| Some((member, context.find_route(&member)?)))
            .filter(|(_, route)| {
                !(route.is_direct() && context.is_link_paused(route.link, RequestKind::Endorsement))
            })
            .collect();
        routes.sort_by_key(|(_, route)| context.estimate_round_trip(route));
        routes
    }

    fn get_uploaded_bytes(&self, context: &Context, partner: &PeerId) -> u64 {
        context
            .reputation
            .get_log()
            .get_counters(partner)
            .uploaded_bytes
    }

    fn list_payable_members(&self, context: &Context) -> Vec<PeerId> {
        let now = context.now;
        let price_bytes = context.roles.get_policy().endorsement_price_bytes;
        let mut members = context.list_upload_recipients(MAX_RECIPIENT_COUNT, price_bytes);
        let state = &self.payment;
        members.retain(|peer| {
            let endorsement_count = state.endorsement_counts.get(peer).copied().unwrap_or(0);
            context.roles.is_member(peer)
                && state
                    .suspended_members
                    .get(peer)
                    .is_none_or(|end| *end <= now)
                && self.get_uploaded_bytes(context, peer)
                    >= price_bytes.saturating_mul(endorsement_count + 1)
        });
        members
    }
}
