//! The rate of each group of signers, and what follows when one floods.
//!
//! A relay sends dozens of copies of an edit, so the stripes cannot carry a flood. The edits of a
//! flow above its byte rate are *throttled*: peers store them, but leave their spread to pulls, which
//! are batched and shared among all peers. If the flood comes from many keys of one invite, those
//! keys also lose their trust. Every peer meters the same edits, so no verdict is exchanged.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::{EndorsementKind, InviteId, PeerId, VerifiedEdit};

use super::flow_rate::{BUSY_EDITS_PER_SECOND, FlowLoad, FlowRate, MAX_METERED_AGE, Window};
use crate::token_bucket::TokenBucket;
use crate::{Instant, Peer};

/// What a push costs beyond its packed edit.
const PACKET_OVERHEAD_BYTES: usize = 60;
/// One signer's bytes beyond this rate form a flow of their own, so that a mass edit by one member
/// does not affect the others of its invite.
const SIGNER_BYTES_PER_SECOND: f64 = 2000.0;
const SIGNER_BURST_BYTES: f64 = 32_000.0;
/// The least that an edit counts towards its signer's rate, so that a flood needs at least 10 keys.
const MIN_SIGNER_EDIT_BYTES: f64 = 1000.0;
/// A flow above this rate is throttled. At 20 copies, it fills a relay's default push rate. A burst
/// of 3,000 typical edits a minute is about half of it.
const MAX_FLOW_BYTES_PER_SECOND: f64 = 24_000.0;
/// With fewer members than this, relays send fewer copies, and the rate limit rises in proportion.
const LARGE_COMMUNITY_MEMBER_COUNT: f64 = 160.0;
/// With fewer other members than this, an invite is that of the whole community. Nobody could
/// replace its keys, and it is throttled only at a multiple of the rate limit.
const MIN_OTHER_MEMBER_COUNT: usize = 8;
const COMMUNITY_INVITE_RATE_FACTOR: f64 = 4.0;
/// A busy invite floods, however small its edits, if each of its keys makes this many times as many
/// as each other member. In an honest burst, all members are busy.
const FLOOD_ACTIVITY_RATIO: f64 = 4.0;
/// A few authors make most edits, so the activity of fewer other members than this says nothing.
const MIN_COMPARED_MEMBER_COUNT: usize = 64;
/// What a member adds to `edit_number` during a flood. That is more than the versions of the most
/// edited video that the member can have yet to receive.
const FLOOD_COUNTER_STEP: u64 = 256;
/// The number of tracked signers above which idle signers and flows are dropped.
const MIN_PRUNE_COUNT: usize = 16;

/// Signers that share a rate and a queue. A leaked invite gets one share, however many keys it admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Flow {
    Key(PeerId),
    Invite(InviteId),
    /// Guests do not choose their endorser, so their edits do not wait behind its invite's own.
    Endorsements(InviteId),
}

#[derive(Default)]
pub(super) struct FlowMeter {
    signer_budgets: BTreeMap<PeerId, TokenBucket>,
    /// Keyed by the flow, and by whether the edits are beyond their signer's rate.
    rates: BTreeMap<(Flow, bool), FlowRate>,
    prune_count: usize,
}

impl Flow {
    fn get_invite(self) -> Option<InviteId> {
        match self {
            Self::Key(_) => None,
            Self::Invite(invite) | Self::Endorsements(invite) => Some(invite),
        }
    }
}

impl FlowMeter {
    /// Takes `bytes` from the budget of `signer`, and returns whether they are within it. The excess
    /// is a debt, so that a steady flood stays in one flow.
    fn charge_signer(&mut self, signer: PeerId, now: Instant, bytes: f64) -> bool {
        if self.signer_budgets.len() >= self.prune_count {
            (self.signer_budgets).retain(|_, budget| budget.get_tokens(now) < SIGNER_BURST_BYTES);
            (self.rates).retain(|_, rate| !rate.is_idle(now));
            self.prune_count = (2 * self.signer_budgets.len()).max(MIN_PRUNE_COUNT);
        }
        let budget = (self.signer_budgets.entry(signer))
            .or_insert_with(|| TokenBucket::new(SIGNER_BYTES_PER_SECOND, SIGNER_BURST_BYTES));
        let tokens = budget.get_tokens(now);
        if tokens > -SIGNER_BURST_BYTES {
            budget.take_with_debt(now, bytes);
        }
        tokens > 0.0
    }
}

impl Peer {
    /// Returns the invite whose rate `signer` shares. A key with credit here has its own.
    pub(super) fn find_shared_invite(&self, signer: &PeerId) -> Option<InviteId> {
        let invite = self.roles.get_grant(signer)?.invite?;
        (!self.roles.is_moderator(signer) && !self.has_custody_credit(signer)).then_some(invite)
    }

    pub(super) fn classify_edit(&self, edit: &VerifiedEdit) -> Flow {
        let signer = edit.sponsor();
        match self.find_shared_invite(&signer) {
            None => Flow::Key(signer),
            Some(invite) if signer == edit.author() => Flow::Invite(invite),
            Some(invite) => Flow::Endorsements(invite),
        }
    }

    /// Adds a new edit of `packed_bytes`, which was signed `age` ago, to the rate of its flow.
    pub(super) fn meter_edit(
        &mut self,
        edit: &VerifiedEdit,
        packed_bytes: usize,
        age: Duration,
    ) -> FlowLoad {
        let (signer, now) = (edit.sponsor(), self.now);
        let is_exempt = signer == self.peer_id() || self.roles.is_moderator(&signer);
        if is_exempt || !self.config.broadcast.throttle_floods {
            return FlowLoad::Normal;
        }
        let flow = self.classify_edit(edit);
        // After a block, many honest members pass on the winners that they show.
        let is_relayed = (edit.endorsement.as_ref())
            .is_some_and(|signed| signed.payload.kind == EndorsementKind::Relay);
        let bytes = (packed_bytes + PACKET_OVERHEAD_BYTES) as f64;
        let signer_bytes = Window::Long.compute_weight(age) * bytes.max(MIN_SIGNER_EDIT_BYTES);
        let meter = &mut self.broadcast.flows;
        let is_excess = !meter.charge_signer(signer, now, signer_bytes) || is_relayed;
        let mut rate = meter.rates.remove(&(flow, is_excess)).unwrap_or_default();
        rate.add_edit(now, age, bytes);
        let invite = flow.get_invite().filter(|_| !is_excess);
        let is_over_limit = |window| {
            let mean = rate.get_mean(window, now);
            // Throttled edits arrive later, and so with less weight.
            let factor = if window == Window::Short && rate.is_throttled(now) {
                2.0
            } else {
                1.0
            };
            let edits_per_second = mean.edits_per_second * factor;
            mean.bytes_per_second * factor > self.compute_byte_rate_limit(flow)
                || edits_per_second > BUSY_EDITS_PER_SECOND
                    && invite.is_some_and(|invite| {
                        edits_per_second > self.compute_edit_rate_limit(invite, window)
                    })
        };
        let (is_flooding, has_flooded) =
            (is_over_limit(Window::Short), is_over_limit(Window::Long));
        if is_flooding {
            rate.throttle(now);
        }
        let load = rate.get_load(now);
        self.broadcast.flows.rates.insert((flow, is_excess), rate);
        // A member does not distrust its own invite, whose other keys may be its only relays.
        if let Some(invite) = invite.filter(|_| is_flooding || has_flooded)
            && !self.is_own_invite(Some(invite))
            && !self.is_community_invite(&invite)
        {
            self.distrust_invite(invite);
        }
        load
    }

    /// Returns the bytes per second above which `flow` is throttled.
    fn compute_byte_rate_limit(&self, flow: Flow) -> f64 {
        let member_count = self.roles.get_grant_count().max(1) as f64;
        let factor = match flow.get_invite() {
            Some(invite) if self.is_community_invite(&invite) => COMMUNITY_INVITE_RATE_FACTOR,
            _ => 1.0,
        };
        MAX_FLOW_BYTES_PER_SECOND * factor.max(LARGE_COMMUNITY_MEMBER_COUNT / member_count)
    }

    /// Returns the edits per second above which the keys of a busy `invite` flood.
    fn compute_edit_rate_limit(&self, invite: InviteId, window: Window) -> f64 {
        let other_count = self.count_other_members(&invite);
        if other_count < MIN_COMPARED_MEMBER_COUNT {
            return f64::MAX;
        }
        let other_rate: f64 = (self.broadcast.flows.rates.iter())
            .filter(|((flow, _), _)| flow.get_invite() != Some(invite))
            .map(|(_, rate)| rate.get_mean(window, self.now).edits_per_second)
            .sum();
        let size_ratio = f64::from(self.roles.count_invite_uses(&invite)) / other_count as f64;
        FLOOD_ACTIVITY_RATIO * size_ratio * other_rate
    }

    fn count_other_members(&self, invite: &InviteId) -> usize {
        (self.roles.get_grant_count()).saturating_sub(self.roles.count_invite_uses(invite) as usize)
    }

    fn is_community_invite(&self, invite: &InviteId) -> bool {
        self.count_other_members(invite) < MIN_OTHER_MEMBER_COUNT
    }

    /// Meters a winner from a pull. Its timestamp tells a flood from a catch-up.
    pub(crate) fn meter_pulled_edit(&mut self, edit: &VerifiedEdit, packed_bytes: usize) {
        let timestamp_ms = edit.header.payload.timestamp_ms;
        let age = Duration::from_millis(self.unix_ms.abs_diff(timestamp_ms));
        if age < MAX_METERED_AGE {
            self.meter_edit(edit, packed_bytes, age);
        }
    }

    fn is_own_invite(&self, invite: Option<InviteId>) -> bool {
        invite.is_some()
            && (self.roles.get_grant(&self.peer_id())).is_some_and(|grant| grant.invite == invite)
    }

    /// Returns whether the edits of any flow are spreading by pull.
    pub(crate) fn is_flood_spreading(&self) -> bool {
        (self.broadcast.flows.rates.values()).any(|rate| rate.is_spreading(self.now))
    }

    /// Returns whether `edit` belongs to a throttled flow, so that neighbors may lack it.
    pub(crate) fn is_edit_spreading(&self, edit: &VerifiedEdit) -> bool {
        self.is_flood_spreading() && {
            // Other peers may not know the signer's credit.
            let invite = (self.roles.get_grant(&edit.sponsor())).and_then(|grant| grant.invite);
            (self.broadcast.flows.rates.iter()).any(|((flow, _), rate)| {
                rate.is_spreading(self.now)
                    && match flow {
                        Flow::Key(key) => *key == edit.sponsor(),
                        _ => flow.get_invite() == invite,
                    }
            })
        }
    }

    /// Returns what this peer's next edit adds to `edit_number`. During a flood by others, an
    /// increment of 1 would lose to versions that have not arrived yet. Endorsers refuse a larger one.
    pub(crate) fn get_counter_step(&self) -> u64 {
        let is_flooded = self.broadcast.flows.rates.iter().any(|((flow, _), rate)| {
            rate.get_load(self.now) != FlowLoad::Normal && !self.is_own_invite(flow.get_invite())
        });
        match is_flooded && self.roles.is_member(&self.peer_id()) {
            true => FLOOD_COUNTER_STEP,
            false => 1,
        }
    }
}
