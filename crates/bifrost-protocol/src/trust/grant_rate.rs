//! The detection of members that exceed the rate of their grant.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bifrost_record::{PeerId, Rate, VerifiedEdit};

use crate::collections::push_bounded;
use crate::events::PeerEvent;
use crate::message::broadcast::Tag;
use crate::{Context, Instant};

/// A moderator's peer blocks a signer whose backlog exceeds this multiple of its burst. An honest
/// peer's restart resets its own count, and delays in the network compress its traffic.
const OVERRUN_FACTOR: u32 = 3;
/// The least backlog that counts as an overrun, whatever the grant's burst. An overrun also exceeds the
/// burst by a minute of the rate, because the pushes from a stall of any peer arrive together.
const MIN_OVERRUN_COUNT: u32 = 100;
/// The number of tracked signers above which those without a backlog are dropped.
const MIN_PRUNE_COUNT: usize = 16;
/// The endorsements that are remembered as charged: more than the default burst.
const MAX_CHARGED_ENDORSEMENT_COUNT: usize = 512;
/// Limit on the age of an endorsement that is charged without a push.
const MAX_CHARGED_AGE_MS: u64 = 20_000;

/// For each signer, the time at which its rate has paid for all that it sent.
#[derive(Default)]
pub(crate) struct GrantRates {
    paid_until: BTreeMap<PeerId, Instant>,
    prune_count: usize,
    charged_endorsements: VecDeque<Tag>,
}

/// Returns the time in which `rate` pays for `count` records.
fn compute_cost(rate: Rate, count: u32) -> Duration {
    Duration::from_secs(60 * u64::from(count)) / rate.per_minute.max(1)
}

impl Context {
    /// Counts `edit`, a new winner that a neighbor pushed, against the guest allowance and the rate
    /// of the key that answers for it. Returns false if that key is over its rate.
    pub(crate) fn charge_grant_rate(&mut self, edit: &VerifiedEdit) -> bool {
        let signer = self.roles.get_provenance(edit).signer;
        if signer == self.peer_id() {
            return true;
        }
        self.charge_allowance(edit);
        let Some((rate, backlog)) = self.charge_rate(signer) else {
            return true;
        };
        let overrun_count = rate
            .burst
            .saturating_mul(OVERRUN_FACTOR)
            .max(rate.burst.saturating_add(rate.per_minute))
            .max(MIN_OVERRUN_COUNT);
        if backlog > compute_cost(rate, overrun_count)
            && self.is_ready()
            && self.check_moderator().is_ok()
        {
            let reason = format!(
                "exceeded its rate of {} a minute by over {overrun_count} records",
                rate.per_minute
            );
            self.grant_rates.paid_until.remove(&signer);
            self.push_event(PeerEvent::GrantRateExceeded(signer, reason));
        }
        backlog <= compute_cost(rate, rate.burst)
    }

    /// Counts another member's endorsement of `edit` against the guest allowance, unless it has
    /// already arrived by another path.
    fn charge_allowance(&mut self, edit: &VerifiedEdit) {
        let Some(endorsement) = &edit.endorsement else {
            return;
        };
        let tag = Tag::from_signature(&endorsement.signature);
        if self.roles.get_provenance(edit).signer != self.peer_id()
            && !self.grant_rates.charged_endorsements.contains(&tag)
        {
            push_bounded(
                &mut self.grant_rates.charged_endorsements,
                tag,
                MAX_CHARGED_ENDORSEMENT_COUNT,
            );
            self.push_event(PeerEvent::PushedEditCharged(edit.clone()));
        }
    }

    /// The same for a winner from a pull or from custody. An older endorsement is a catch-up or
    /// comes from the other side of a partition, and many at once would look like an attack.
    pub(crate) fn charge_recent_endorsement(&mut self, edit: &VerifiedEdit) {
        let age_ms = (edit.endorsement.as_ref())
            .map(|signed| self.unix_ms.abs_diff(signed.payload.timestamp_ms));
        if self.is_ready() && age_ms.is_some_and(|age_ms| age_ms < MAX_CHARGED_AGE_MS) {
            self.charge_allowance(edit);
        }
    }

    /// Adds one record to the backlog of `signer`, and returns its rate and that backlog.
    fn charge_rate(&mut self, signer: PeerId) -> Option<(Rate, Duration)> {
        let (rate, now) = (self.get_rate(&signer)?, self.now);
        let state = &mut self.grant_rates;
        if state.paid_until.len() >= state.prune_count {
            state.paid_until.retain(|_, time| *time > now);
            state.prune_count = (2 * state.paid_until.len()).max(MIN_PRUNE_COUNT);
        }
        let paid_until = state.paid_until.entry(signer).or_default();
        *paid_until = now.max(*paid_until) + compute_cost(rate, 1);
        Some((rate, *paid_until - now))
    }

    fn get_rate(&self, signer: &PeerId) -> Option<Rate> {
        let grant = self
            .roles
            .get_grant(signer)
            .filter(|_| !self.roles.is_moderator(signer));
        grant.map(|grant| grant.rate)
    }
}
