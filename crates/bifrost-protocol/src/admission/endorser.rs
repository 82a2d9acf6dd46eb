//! A member's decision on a guest's edit. It needs no timer and no human.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::ops::ControlFlow;
use std::time::Duration;

use bifrost_record::{EditId, EndorsementKind, PeerId, Role, Target, Validity, VerifiedEdit};
use rand::RngExt;

use super::charges::{Payment, convert_to_prepayment, remove_payment, try_collect_payment};
use super::delegation::MAX_HOP_COUNT;
use super::payment::NOTICE_INTERVAL;
use super::{Admission, GUEST_QUOTA};
use crate::collections::push_bounded;
use crate::decisions::{MAX_COUNTER_STEP, is_plausible_step};
use crate::message::admission::{
    AdmissionMessage, AllowanceUsage, Answer, EndorsementMessage, MAX_ATTACK_EDIT_BYTES, Wait,
    exceeds_attack_limit,
};
use crate::message::membership::RequestKind;
use crate::message::{IdPrefix64, Violation, shorten_id};
use crate::packing::{AddressedEdit, UnpackError};
use crate::routes::PeerRoute;
use crate::scheduler::quotas::{Account, Resource};
use crate::trust::allowance_meter::Applicant;
use crate::trust::flows::DEFERRAL_COUNTER_STEPS;
use crate::{Acceptance, Channel, Context, Instant, LinkId};

/// How long a payment may wait for the disk before this member takes no more.
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// What an endorsement adds to a packed edit: a signature, a key prefix and tags.
const ENDORSEMENT_BYTES: usize = 70;
/// The time in which an endorsement reaches nearly all members.
const BROADCAST_SECONDS: f64 = 0.1;
/// Limit on one member's unpaid endorsements within that time.
const MAX_OWN_BURST: f64 = 20.0;
/// The waits that a guest is told when tokens are scarce; they set the cost of polling.
const MIN_SCARCITY_WAIT: Duration = Duration::from_secs(2);
const MIN_ATTACK_WAIT: Duration = Duration::from_secs(20);
const MAX_WAIT: Duration = Duration::from_secs(30);
/// The time after which a member draws its reserve again.
const LOTTERY_INTERVAL: Duration = Duration::from_secs(10);
/// The recent samples, authors and source addresses that a peer remembers.
const HISTORY_LENGTH: usize = 64;
/// The time after a start in which a peer adopts its neighbors' estimates, even if it is ready.
const USAGE_ADOPTION_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct EndorserState {
    /// This member's uniform value, and the time at which it is drawn again.
    lottery: (f64, Instant),
    /// The time from which this member's own burst is whole again.
    own_burst_restored_at: Instant,
    /// For each guest, the time before which a poll counts as demand.
    next_poll_times: BTreeMap<LinkId, Instant>,
    sample_nonces: VecDeque<[u8; 4]>,
    next_notice_at: Instant,
    /// The authors of the latest unpaid endorsements by any member.
    recent_authors: VecDeque<PeerId>,
    /// The source addresses of the latest unpaid endorsements by this member.
    recent_addresses: VecDeque<IpAddr>,
    /// The paid edits whose publication waits for the disk, each with the time of its payment.
    unpublished_ids: BTreeMap<EditId, Instant>,
}

impl Admission {
    /// Accounts for `edit`, which was just published here or pushed to here. Pulled edits can be
    /// hours old, so they do not count.
    pub(crate) fn record_allowance_use(&mut self, context: &mut Context, edit: &VerifiedEdit) {
        if self.is_paid_by_allowance(context, edit) {
            let is_under_attack = context.get_allowance_meter().is_under_attack();
            let quotas = &mut self.priority.quotas;
            if !is_under_attack {
                quotas.earn_quota(context.now, &edit.author());
            }
            match is_under_attack && quotas.spend_quota(&edit.author()) {
                true => context.get_allowance_meter().record_quota_endorsement(),
                false => context.get_allowance_meter().record_endorsement(),
            }
            context.save_allowance_usage();
            push_bounded(
                &mut self.endorser.recent_authors,
                edit.author(),
                HISTORY_LENGTH,
            );
        }
    }

    /// Accounts for the `packed_bytes` of `edit`, which this peer is about to forward.
    pub(crate) fn record_allowance_size(
        &mut self,
        context: &mut Context,
        edit: &VerifiedEdit,
        packed_bytes: usize,
    ) {
        if self.is_paid_by_allowance(context, edit)
            && packed_bytes > MAX_ATTACK_EDIT_BYTES + ENDORSEMENT_BYTES
        {
            context.get_allowance_meter().record_large_edit();
        }
    }

    pub(super) fn handle_endorsement_request(
        &mut self,
        context: &mut Context,
        route: &PeerRoute,
        id: IdPrefix64,
        edit: &AddressedEdit,
        is_from_attack: bool,
    ) -> Result<(), Violation> {
        let answer = self.decide_endorsement(context, route, edit, is_from_attack)?;
        if route.is_direct()
            && let Answer::Wait(wait) = answer
        {
            context.metrics.add("endorsement_refusals", "allowance", 1);
            self.record_refused_demand(context, route.link);
            if !context.try_acquire(
                Resource::EndorsementRefusals,
                Account::Link(route.link),
                1.0,
            ) {
                return Err(Violation(
                    "endorsement requests continue during the stated wait".into(),
                ));
            }
            // Outside an attack, a guest may ask again as soon as any member has served it.
            if wait.is_under_attack {
                let pause = Duration::from_millis(wait.wait_ms.into());
                context.demand_pause(route.link, RequestKind::Endorsement, pause);
            }
        }
        self.send_endorsement_message(context, route, EndorsementMessage::Answer(id, answer));
        Ok(())
    }

    /// Runs the checks that need no signature first.
    fn decide_endorsement(
        &mut self,
        context: &mut Context,
        route: &PeerRoute,
        edit: &AddressedEdit,
        is_from_attack: bool,
    ) -> Result<Answer, Violation> {
        if !self.can_endorse(context) {
            return Ok(Answer::Declined);
        }
        let neighbor = context
            .links
            .get(&route.link)
            .filter(|_| route.is_direct())
            .map(|link| link.peer);
        let mut refusal = None;
        if let Some(neighbor) = neighbor.filter(|neighbor| !context.roles.is_member(neighbor)) {
            refusal =
                self.find_allowance_refusal(context, route.link, neighbor, edit, is_from_attack);
            if let Some(answer) = refusal.take_if(|_| context.get_credit(&neighbor) == 0) {
                return Ok(answer);
            }
        }
        let packed_edit = edit;
        let edit = match context.unpack_edit(route.link, packed_edit) {
            Ok(edit) => edit,
            Err(UnpackError::Unresolved) => return Ok(Answer::Unresolved),
            Err(UnpackError::Invalid(reason)) => return Err(Violation(reason)),
        };
        if neighbor.is_none() {
            refusal = Some(Answer::Unpaid);
        } else if neighbor != Some(edit.author()) && context.is_member_link(route.link) {
            // A member that holds the edit of an absent guest has the same limits as a guest.
            refusal = self.find_allowance_refusal(
                context,
                route.link,
                edit.author(),
                packed_edit,
                is_from_attack,
            );
        }
        if context.is_closed_by_review(&edit) {
            context.answer_with_decision(route, &shorten_id(&edit.get_change_id()));
        }
        Ok(self.endorse_verified_edit(context, route.link, &edit, refusal, 0))
    }

    /// Returns the answer if the allowance does not pay for `edit` from the neighbor on `link`.
    fn find_allowance_refusal(
        &mut self,
        context: &mut Context,
        link: LinkId,
        author: PeerId,
        edit: &AddressedEdit,
        is_from_attack: bool,
    ) -> Option<Answer> {
        let is_under_attack = context.is_attack_assumed(link);
        let has_quota = self.priority.quotas.has_quota(&author);
        let large_wait = match exceeds_attack_limit(edit) {
            true if is_under_attack && !has_quota || is_from_attack => Some(MIN_ATTACK_WAIT),
            true => context.get_allowance_meter().extend_large_pause(),
            false => None,
        };
        match large_wait {
            Some(wait) => Some(Answer::Wait(Wait {
                wait_ms: wait.as_millis() as u32,
                is_under_attack,
            })),
            None => self
                .check_allowance(context, link, author, is_from_attack)
                .err(),
        }
    }

    /// Treats an edit that another member passed on like a neighbor's, but gives no answer: the
    /// guest sees the broadcast, or asks again.
    pub(super) fn handle_delegated_edit(
        &mut self,
        context: &mut Context,
        link: LinkId,
        edit: &AddressedEdit,
        hop_count: u8,
    ) -> Result<(), Violation> {
        if !self.can_endorse(context)
            || !context.is_member_link(link)
            || !(1..=MAX_HOP_COUNT).contains(&hop_count)
        {
            return Ok(());
        }
        let edit = match context.unpack_edit(link, edit) {
            Ok(edit) => edit,
            Err(UnpackError::Unresolved) => return Ok(()),
            Err(UnpackError::Invalid(reason)) => return Err(Violation(reason)),
        };
        match self.check_allowance(context, link, edit.author(), false) {
            Ok(()) => drop(self.endorse_verified_edit(context, link, &edit, None, hop_count)),
            Err(Answer::Wait(_)) => self.record_refused_demand(context, link),
            _ => {}
        }
        Ok(())
    }

    fn is_paid_by_allowance(&self, context: &Context, edit: &VerifiedEdit) -> bool {
        edit.endorsement.is_some()
            && context.roles.get_provenance(edit).endorsement == Some(EndorsementKind::Allowance)
    }

    /// Returns whether a rollback or the store shows that `edit` has had a revoked endorsement, which
    /// only a moderator's review may replace.
    pub(super) fn has_revoked_copy(&self, context: &Context, edit: &VerifiedEdit) -> bool {
        if context.roles.is_change_rolled_back(edit.get_headers()) {
            return true;
        } else if context.reader.get_edit(&edit.id()) == Ok(None) {
            return false;
        }
        let mut is_revoked = false;
        let result = context.reader.visit_versions(edit.key(), &mut |version| {
            is_revoked = version.rank.id == edit.id()
                && context.roles.check_headers(version.get_headers()) == Validity::Revoked;
            match is_revoked {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        });
        is_revoked || result.is_err()
    }

    fn can_endorse(&mut self, context: &mut Context) -> bool {
        let now = context.now;
        context
            .get_signing_bucket()
            .is_none_or(|bucket| bucket.get_tokens(now) >= 1.0)
            && context.is_ready()
            && context.catalog.is_accepting_writes()
            && context.roles.is_member(&context.peer_id())
            && !context.is_own_key_blocked()
    }

    /// `refusal` is the answer if the author cannot pay; with `None` the allowance does.
    fn endorse_verified_edit(
        &mut self,
        context: &mut Context,
        link: LinkId,
        edit: &VerifiedEdit,
        refusal: Option<Answer>,
        hop_count: u8,
    ) -> Answer {
        let Ok(winner) = context.reader.get_winner(edit.key()) else {
            return Answer::Declined;
        };
        if let Some(winner) = winner.as_ref().filter(|winner| winner.id() == edit.id()) {
            return winner
                .endorsement
                .clone()
                .map_or(Answer::Declined, |signed| {
                    Answer::AlreadyEndorsed(Box::new(signed))
                });
        }
        if context.is_closed_by_review(edit) {
            context.metrics.add("endorsement_refusals", "rejected", 1);
            return Answer::Declined;
        }
        let is_plausible = |step_size| {
            is_plausible_step(
                edit.rank(),
                winner.as_ref().map(VerifiedEdit::rank),
                step_size,
            )
        };
        // The guest may have deferred a flood that this member has not seen, or that has ended. Its
        // step is then at least half of one of `DEFERRAL_COUNTER_STEPS`, even after concurrent edits.
        let is_flood_known = !context.list_flooding_invites().is_empty();
        let is_from_deferral = DEFERRAL_COUNTER_STEPS.into_iter().any(|step| {
            is_plausible(step) && (is_flood_known || !is_plausible(step / 2 / MAX_COUNTER_STEP))
        });
        if !is_plausible(1) && !is_from_deferral {
            context.metrics.add("endorsement_refusals", "counter", 1);
            return Answer::Declined;
        }
        // An author that has become a member endorses its own edit once it learns of its grant.
        if context.roles.check_edit(edit) != Validity::Pending
            || context.roles.get_role(&edit.author()) != Role::Guest
            || self.has_revoked_copy(context, edit)
            || context.has_revoked_acceptance(edit)
            || context.has_revoked_base(edit)
        {
            return Answer::Declined;
        }
        let is_disk_stalled = (self.endorser.unpublished_ids.values())
            .any(|time| context.now - *time >= PAYMENT_TIMEOUT);
        if is_disk_stalled {
            // The guest then turns to another member.
            return Answer::Unpaid;
        } else if self.endorser.unpublished_ids.contains_key(&edit.id()) {
            return Answer::Paid;
        }
        let payment = try_collect_payment(context, edit);
        let (kind, label) = match refusal {
            _ if payment.is_some() => (EndorsementKind::Paid, "paid"),
            Some(answer) => return answer,
            None => (EndorsementKind::Allowance, "allowance"),
        };
        if kind == EndorsementKind::Allowance {
            self.charge_own_burst(context, link);
            if let Some(delegate) = self.find_delegate(context) {
                self.delegate_edit(context, delegate, edit, hop_count + 1);
                return Answer::Published;
            }
        }
        // `can_endorse` saw a token at this same instant, so a payment is never spent in vain.
        if context.take_signing_tokens(1).is_err() {
            return Answer::Declined;
        }
        context.metrics.add("endorsements", label, 1);
        let Ok(edit) = context.sign_endorsement(edit, kind) else {
            return Answer::Declined;
        };
        if let Some(payment) = payment {
            self.endorser.unpublished_ids.insert(edit.id(), context.now);
            // A crash must not forget the payment for an endorsement that has left this peer.
            context.defer_until_durable(move |this: &mut Self, context| {
                this.publish_paid_edit(context, &edit, payment);
            });
            return Answer::Paid;
        }
        self.record_allowance_use(context, &edit);
        match context.publish_edit(&edit) {
            Acceptance::Won => Answer::Published,
            _ => Answer::Declined,
        }
    }

    /// Publishes `edit`, whose `payment` is durable, unless another endorsement has arrived first.
    fn publish_paid_edit(&mut self, context: &mut Context, edit: &VerifiedEdit, payment: Payment) {
        self.endorser.unpublished_ids.remove(&edit.id());
        let is_endorsed = [
            context.reader.get_winner(edit.key()),
            context.reader.get_edit(&edit.id()),
        ]
        .into_iter()
        .filter_map(|copy| copy.ok()?)
        .any(|copy| copy.id() == edit.id() && context.roles.check_edit(&copy) == Validity::Valid);
        if self.has_revoked_copy(context, edit) {
            remove_payment(context, edit);
        } else if is_endorsed && payment == Payment::New {
            convert_to_prepayment(context, edit);
        } else if !matches!(
            context.publish_edit(edit),
            Acceptance::StoreBusy | Acceptance::StoreFailed(_)
        ) {
            remove_payment(context, edit);
        }
    }

    /// Checks that the allowance has a token for an edit of `author` on `link`. Takes nothing.
    fn check_allowance(
        &mut self,
        context: &mut Context,
        link: LinkId,
        author: PeerId,
        is_from_attack: bool,
    ) -> Result<(), Answer> {
        let wait = self.compute_allowance_wait(context, link, author, is_from_attack);
        if wait.wait_ms > 0 {
            return Err(Answer::Wait(wait));
        }
        // All members together must not endorse much more than the burst before they hear of
        // each other's endorsements.
        if (self.endorser.own_burst_restored_at - context.now).as_secs_f64()
            > BROADCAST_SECONDS - self.get_own_burst_cost(context).as_secs_f64() + 1e-6
        {
            self.record_refused_demand(context, link);
            return Err(Answer::Declined);
        }
        Ok(())
    }

    /// Returns the part of `BROADCAST_SECONDS` that one endorsement by this member uses up.
    fn get_own_burst_cost(&self, context: &Context) -> Duration {
        let burst = f64::from(context.roles.get_policy().guest_allowance.burst);
        let own_burst =
            (burst / (context.roles.get_grant_count() + 1) as f64).clamp(1.0, MAX_OWN_BURST);
        Duration::from_secs_f64(BROADCAST_SECONDS / own_burst)
    }

    /// Accounts for serving the neighbor on `link` from the allowance.
    fn charge_own_burst(&mut self, context: &mut Context, link: LinkId) {
        let (now, cost) = (context.now, self.get_own_burst_cost(context));
        context.try_acquire(Resource::EndorsementRequests, Account::Link(link), 1.0);
        let state = &mut self.endorser;
        state.own_burst_restored_at = state.own_burst_restored_at.max(now) + cost;
        state.lottery.1 = now;
        if let Some(link) = context.links.get(&link) {
            push_bounded(
                &mut state.recent_addresses,
                link.address.ip(),
                HISTORY_LENGTH,
            );
        }
    }

    fn compute_allowance_wait(
        &mut self,
        context: &mut Context,
        link: LinkId,
        author: PeerId,
        is_from_attack: bool,
    ) -> Wait {
        let now = context.now;
        if self.endorser.lottery.1 <= now {
            let range = self.get_lottery_range(context);
            self.endorser.lottery = (context.rng.random_range(range), now + LOTTERY_INTERVAL);
        }
        let is_under_attack = context.is_attack_assumed(link);
        let applicant = self.describe_applicant(context, link, author, is_from_attack);
        let lottery_value = self.endorser.lottery.0;
        let mut wait = context
            .get_allowance_meter()
            .compute_wait(applicant, lottery_value);
        if context.roles.is_blocked(Target::GuestAllowance) || context.is_suspect_link(link) {
            wait = MAX_WAIT;
        }
        let (requests, account) = (Resource::EndorsementRequests, Account::Link(link));
        if !wait.is_zero() {
            let min_wait = if is_under_attack || is_from_attack {
                MIN_ATTACK_WAIT
            } else {
                MIN_SCARCITY_WAIT
            };
            wait = wait.clamp(min_wait, MAX_WAIT);
        } else if context.limiter.get_balance(requests, account, now) < 1.0 {
            wait = context
                .limiter
                .get_wait(requests, account, GUEST_QUOTA.burst, now);
        }
        self.endorser.next_poll_times.insert(link, now + wait / 2);
        Wait {
            wait_ms: wait.as_millis() as u32,
            is_under_attack,
        }
    }

    fn describe_applicant(
        &self,
        context: &Context,
        link: LinkId,
        author: PeerId,
        is_from_attack: bool,
    ) -> Applicant {
        let has_quota = self.priority.quotas.has_quota(&author);
        let is_limited = context.allowance.is_under_attack()
            && !has_quota
            && self.is_heavy_requester(context, link, author);
        let Some(link) = context.links.get(&link) else {
            return Applicant::default();
        };
        let state = &self.endorser;
        let author_count = state
            .recent_authors
            .iter()
            .filter(|author| **author == link.peer)
            .count();
        let address_count = state
            .recent_addresses
            .iter()
            .filter(|ip| **ip == link.address.ip())
            .count();
        let use_count = (author_count + address_count) as f64;
        Applicant {
            has_credit: context.get_credit(&link.peer)
                >= context.roles.get_policy().endorsement_price_bytes,
            usage_share: use_count / (use_count + 2.0),
            is_from_attack: is_from_attack || is_limited,
            has_quota,
        }
    }

    pub(super) fn answer_allowance_poll(
        &mut self,
        context: &mut Context,
        link: LinkId,
        is_from_attack: bool,
    ) {
        let next_poll_at = (self.endorser.next_poll_times.get(&link).copied()).unwrap_or_default();
        if context.now < next_poll_at {
            return self.record_refused_demand(context, link);
        }
        let Some(author) = context.links.get(&link).map(|link| link.peer) else {
            return;
        };
        let wait = self.compute_allowance_wait(context, link, author, is_from_attack);
        if wait.wait_ms == 0
            && let Some(state) = context.links.get_mut(&link)
        {
            state.pauses.end_pause(RequestKind::Endorsement);
        }
        context.send(link, Channel::Datagram, AdmissionMessage::PollAnswer(wait));
    }

    /// Counts one request of the neighbor on `link` that the allowance did not serve.
    pub(super) fn record_refused_demand(&mut self, context: &mut Context, link: LinkId) {
        let now = context.now;
        if let Some(guest) = context
            .links
            .get(&link)
            .filter(|_| !context.is_member_link(link))
        {
            (self.priority.refusals).record_refusal(now, guest.peer, guest.address.ip());
        }
        let meter = context.get_allowance_meter();
        let (probability, is_under_attack) =
            (meter.get_sample_probability(), meter.is_under_attack());
        if context.roles.is_member(&context.peer_id())
            && context.try_acquire(Resource::EndorsementRequests, Account::Link(link), 1.0)
            && context.rng.random_bool(probability.min(1.0))
        {
            let nonce = context.rng.random();
            self.handle_demand_sample(context, None, nonce, is_under_attack);
        }
    }

    pub(super) fn handle_demand_sample(
        &mut self,
        context: &mut Context,
        source: Option<LinkId>,
        nonce: [u8; 4],
        is_under_attack: bool,
    ) {
        let nonces = &self.endorser.sample_nonces;
        if nonces.contains(&nonce) || source.is_some_and(|link| !context.is_member_link(link)) {
            return;
        }
        push_bounded(&mut self.endorser.sample_nonces, nonce, 4 * HISTORY_LENGTH);
        let is_informative = context.get_allowance_meter().record_sample(is_under_attack);
        self.send_attack_notices(context);
        self.prepare_quotas(context);
        if !is_informative {
            return;
        }
        for link in context.choose_member_gossip_links(source) {
            let message = AdmissionMessage::DemandSample {
                nonce,
                is_under_attack,
            };
            // Detecting an attack is urgent. Confirming that it continues is not.
            if is_under_attack {
                context.send_deferred(link, message);
            } else {
                context.send(link, Channel::Datagram, message);
            }
        }
    }

    fn send_attack_notices(&mut self, context: &mut Context) {
        let state = &mut self.endorser;
        if !context.allowance.is_under_attack() || context.now < state.next_notice_at {
            return;
        }
        // The first notice is urgent: it makes guests prepare their payment.
        let is_first = state.next_notice_at == Instant(0)
            || context.now - state.next_notice_at > NOTICE_INTERVAL;
        state.next_notice_at = context.now + NOTICE_INTERVAL;
        for link in context.links.keys().copied().collect::<Vec<_>>() {
            match context.is_member_link(link) {
                true => {}
                false if is_first => {
                    context.send(link, Channel::Datagram, AdmissionMessage::AttackNotice)
                }
                false => context.send_deferred(link, AdmissionMessage::AttackNotice),
            }
        }
    }

    pub(super) fn send_allowance_usage(&mut self, context: &mut Context, link: LinkId) {
        let is_new_link = context
            .links
            .get(&link)
            .is_some_and(|link| context.now - link.opened_at < Duration::from_secs(1));
        if !is_new_link || !context.roles.is_member(&context.peer_id()) {
            return;
        }
        if !context.is_member_link(link) {
            if context.get_allowance_meter().is_under_attack() {
                context.send(link, Channel::Datagram, AdmissionMessage::AttackNotice);
            }
        } else if context.get_allowance_meter().is_usage_significant() {
            let usage = context.allowance.get_usage();
            context.send(link, Channel::Datagram, AdmissionMessage::Usage(usage));
        }
    }

    pub(super) fn handle_allowance_usage(
        &mut self,
        context: &mut Context,
        link: LinkId,
        usage: AllowanceUsage,
    ) {
        let is_starting =
            !context.is_ready() || context.now - context.started_at < USAGE_ADOPTION_PERIOD;
        if is_starting && context.is_member_link(link) {
            context.get_allowance_meter().merge_usage(usage);
            self.prepare_quotas(context);
        }
    }

    pub(super) fn remove_endorser_link(&mut self, link: LinkId) {
        self.endorser.next_poll_times.remove(&link);
    }
}
