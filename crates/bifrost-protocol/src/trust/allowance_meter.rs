//! One peer's estimate of the community's use of the guest allowance, and of the demand for it.
//!
//! Every peer sees every endorsement that the allowance pays for, so each keeps a replica of one
//! community-wide token bucket. Members decide alone, and learn of each other's decisions one
//! broadcast later. Three rules bound the overshoot:
//!
//! - Overshoot is a debt, which later refills repay.
//! - Each member keeps a random reserve. When tokens are scarce, members therefore become willing
//!   one after another, as with randomized suppression timers.
//! - A run of endorsements at the attack rate pauses the allowance, until samples of the refused
//!   demand have shown whether it is an attack. A shorter run of large edits, whose copies can
//!   congest the network and so delay those samples, pauses it for large edits.

use std::time::Duration;

use bifrost_record::Rate;

use crate::Instant;
use crate::message::admission::AllowanceUsage;

/// Demand above this multiple of the allowance is an attack. A tenfold burst of the expected
/// workload is 4.75 times the default allowance.
const ATTACK_DEMAND_FACTOR: f64 = 10.0;
/// The demand, in requests per second, that is never an attack.
const MIN_ATTACK_DEMAND: f64 = 20.0;
/// The share of the allowance for heavy requesters during an attack, and for its backlog.
const ATTACK_SHARE: f64 = 0.1;
/// The share for all authors without a quota during an attack, which includes `ATTACK_SHARE`. By
/// default it is 0.72% of 5,000 edits a minute, whatever keys and addresses a ring uses.
const NEWCOMER_SHARE: f64 = 0.3;
const NEWCOMER_BURST_SHARE: f64 = 0.05;
/// Outside an attack, the refill rate is this multiple of the mean demand, from 1 to
/// `MAX_REFILL_FACTOR` times the policy's rate.
const DEMAND_HEADROOM_FACTOR: f64 = 1.25;
const MAX_REFILL_FACTOR: f64 = 2.0;
/// Demand above this multiple of the policy's rate is not taken for honest, and raises nothing.
const MAX_HONEST_DEMAND_FACTOR: f64 = 3.0;
/// The time constants of the mean demand. The short one notices a ring before the long one has risen.
const DEMAND_WINDOW_SECONDS: [f64; 2] = [10.0, 60.0];
/// The next three values are amounts of excess demand, in seconds at the attack threshold.
/// Endorsements above this amount pause the allowance.
const PAUSE_EXCESS_SECONDS: f64 = 1.0;
/// Demand above this amount is an attack, which lasts until no excess remains. Samples are random
/// and a ring can send in volleys, so the estimate often falls below this amount during an attack.
const ATTACK_EXCESS_SECONDS: f64 = 8.0;
/// The limit on the amount, and so on the time from the end of an attack to recovery.
const MAX_EXCESS_SECONDS: f64 = 90.0;
/// The demand that one sample stands for, outside and during an attack, in the same unit.
const SAMPLE_SECONDS: [f64; 2] = [0.4, 4.0];
/// Samples of 83 requests a second reach `ATTACK_EXCESS_SECONDS` in about 2.5 seconds.
const PAUSE_DURATION: Duration = Duration::from_secs(5);
/// Large endorsements above this share of the attack threshold are excess. The share is above a
/// tenfold burst of the expected workload, even if all its edits are large.
const LARGE_DEMAND_SHARE: f64 = 0.6;
/// The excess, in edits, that pauses the allowance for large edits.
const LARGE_PAUSE_EXCESS_COUNT: f64 = 8.0;
/// Limit on that pause, which each refusal extends.
const MAX_LARGE_PAUSE_DURATION: Duration = Duration::from_secs(30);
/// Limit on a debt, as the time that repays it.
const MAX_DEBT_SECONDS: f64 = 300.0;
/// The share of the burst within which the reserves lie.
const RESERVE_SHARE: f64 = 0.1;
/// The number of members for which the reserves are spread.
const MAX_MEMBER_COUNT: f64 = 65_536.0;

/// What decides an author's turn when tokens are scarce.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Applicant {
    /// Whether the author has second-hand credit of at least the price of an endorsement.
    pub has_credit: bool,
    /// From 0 to 1: how much the author or its source address has recently received.
    pub usage_share: f64,
    /// Whether the edit was first refused during an attack, or comes from a heavy requester in one.
    pub is_from_attack: bool,
    /// Whether the author has earned endorsements for the time of an attack.
    pub has_quota: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct AllowanceMeter {
    usage: AllowanceUsage,
    /// Whether `excess_demand_seconds` has exceeded `ATTACK_EXCESS_SECONDS` since it was last 0.
    is_attack_latched: bool,
    /// Like `excess_demand_seconds`, for endorsements alone.
    excess_endorsement_seconds: f64,
    /// Requests per second, for each of `DEMAND_WINDOW_SECONDS`.
    mean_demands: [f64; 2],
    paused_until: Instant,
    excess_large_count: f64,
    /// The end of the pause for large edits, and the time to which refusals can extend it.
    large_pause: (Instant, Instant),
    updated_at: Instant,
    tokens_per_second: f64,
    capacity: f64,
}

impl AllowanceMeter {
    /// Applies the time since the last call, and sets the policy's `rate`.
    pub fn advance_clock(&mut self, now: Instant, rate: Rate) {
        let seconds = (now - self.updated_at).as_secs_f64();
        self.updated_at = now;
        self.tokens_per_second = f64::from(rate.per_minute) / 60.0;
        self.capacity = rate.burst.into();
        self.refill_tokens(seconds);
    }

    /// Adopts the `usage` that this peer stored `age` ago, before its start.
    pub fn restore_usage(&mut self, usage: AllowanceUsage, age: Duration) {
        self.merge_usage(usage);
        self.refill_tokens(age.as_secs_f64());
    }

    fn refill_tokens(&mut self, seconds: f64) {
        let refill = seconds * self.tokens_per_second;
        let max_debt = MAX_DEBT_SECONDS * self.tokens_per_second;
        let max_spent_attack_tokens = self.get_attack_capacity() + max_debt * ATTACK_SHARE;
        let was_under_attack = self.is_under_attack();
        for (mean, window) in self.mean_demands.iter_mut().zip(DEMAND_WINDOW_SECONDS) {
            *mean *= (-seconds / window).exp();
        }
        let adapted_refill = seconds * self.compute_refill_rate();
        let max_spent_newcomer_tokens = self.get_newcomer_capacity() + max_debt * NEWCOMER_SHARE;
        let usage = &mut self.usage;
        usage.spent_tokens =
            (usage.spent_tokens.min(self.capacity + max_debt) - adapted_refill).max(0.0);
        usage.spent_newcomer_tokens = (usage.spent_newcomer_tokens.min(max_spent_newcomer_tokens)
            - refill * NEWCOMER_SHARE)
            .max(0.0);
        usage.spent_attack_tokens = (usage.spent_attack_tokens.min(max_spent_attack_tokens)
            - refill * ATTACK_SHARE)
            .max(0.0);
        usage.excess_demand_seconds =
            (usage.excess_demand_seconds.min(MAX_EXCESS_SECONDS) - seconds).max(0.0);
        self.is_attack_latched = was_under_attack && usage.excess_demand_seconds > 0.0;
        self.excess_endorsement_seconds = (self.excess_endorsement_seconds - seconds).max(0.0);
        let large_refill = seconds * self.get_attack_demand() * LARGE_DEMAND_SHARE;
        self.excess_large_count = (self.excess_large_count - large_refill).max(0.0);
    }

    pub fn get_usage(&self) -> AllowanceUsage {
        self.usage
    }

    pub fn get_available_tokens(&self) -> f64 {
        (self.capacity - self.usage.spent_tokens).max(0.0)
    }

    pub fn is_under_attack(&self) -> bool {
        self.is_attack_latched || self.usage.excess_demand_seconds > ATTACK_EXCESS_SECONDS
    }

    /// Returns whether a peer that has just started would be wrong to assume an unused allowance.
    pub fn is_usage_significant(&self) -> bool {
        self.is_under_attack() || self.usage.spent_tokens > self.capacity * RESERVE_SHARE
    }

    /// Raises each amount to that in `usage`. `f64::max` ignores NaN.
    pub fn merge_usage(&mut self, usage: AllowanceUsage) {
        let own = &mut self.usage;
        own.spent_tokens = own.spent_tokens.max(usage.spent_tokens);
        own.spent_attack_tokens = own.spent_attack_tokens.max(usage.spent_attack_tokens);
        own.spent_newcomer_tokens = own.spent_newcomer_tokens.max(usage.spent_newcomer_tokens);
        own.excess_demand_seconds = own.excess_demand_seconds.max(usage.excess_demand_seconds);
    }

    /// Accounts for an endorsement by any member that its author's quota covers.
    pub fn record_quota_endorsement(&mut self) {
        self.usage.spent_tokens += 1.0;
    }

    /// Accounts for any other endorsement by any member.
    pub fn record_endorsement(&mut self) {
        self.usage.spent_tokens += 1.0;
        self.record_demand(1.0);
        // Outside an attack the small buckets only empty, so an attack starts with no tokens.
        let is_under_attack = self.is_under_attack();
        let spend_token = |spent: f64, capacity: f64| match is_under_attack {
            true => spent + 1.0,
            false => (spent + 1.0).min(capacity).max(spent),
        };
        self.usage.spent_attack_tokens =
            spend_token(self.usage.spent_attack_tokens, self.get_attack_capacity());
        self.usage.spent_newcomer_tokens = spend_token(
            self.usage.spent_newcomer_tokens,
            self.get_newcomer_capacity(),
        );
        let seconds = 1.0 / self.get_attack_demand();
        self.usage.excess_demand_seconds += seconds;
        self.excess_endorsement_seconds += seconds;
        if self.excess_endorsement_seconds > PAUSE_EXCESS_SECONDS {
            self.excess_endorsement_seconds = 0.0;
            self.paused_until = self.updated_at + PAUSE_DURATION;
        }
    }

    /// Accounts for the size of an endorsed edit that is too large for an attack's allowance.
    pub fn record_large_edit(&mut self) {
        self.excess_large_count += 1.0;
        if self.excess_large_count > LARGE_PAUSE_EXCESS_COUNT {
            self.excess_large_count = 0.0;
            let now = self.updated_at;
            self.large_pause = (now + PAUSE_DURATION, now + MAX_LARGE_PAUSE_DURATION);
        }
    }

    /// Returns the wait for a large edit while those are paused, and extends the pause. This needs
    /// no message from another member, so it also works in a congested network.
    pub fn extend_large_pause(&mut self) -> Option<Duration> {
        let (now, (end, max_end)) = (self.updated_at, &mut self.large_pause);
        (now < *end).then(|| {
            *end = (now + PAUSE_DURATION).min(*max_end);
            PAUSE_DURATION
        })
    }

    /// Returns the probability with which a refused request becomes a sample.
    pub fn get_sample_probability(&self) -> f64 {
        1.0 / (SAMPLE_SECONDS[usize::from(self.is_under_attack())] * self.get_attack_demand())
    }

    /// Accounts for a sample. Returns false if the estimate is at its limit, so that passing the
    /// sample on would add nothing.
    pub fn record_sample(&mut self, was_under_attack: bool) -> bool {
        self.record_demand(
            SAMPLE_SECONDS[usize::from(was_under_attack)] * self.get_attack_demand(),
        );
        let seconds =
            self.usage.excess_demand_seconds + SAMPLE_SECONDS[usize::from(was_under_attack)];
        self.usage.excess_demand_seconds = seconds.min(MAX_EXCESS_SECONDS);
        seconds <= MAX_EXCESS_SECONDS
    }

    /// Returns the least time until this member may endorse for `applicant`; zero if it may now.
    /// `lottery_value` is the member's own uniform value between 0 and 1.
    pub fn compute_wait(&self, applicant: Applicant, lottery_value: f64) -> Duration {
        // The number of willing members grows exponentially with the tokens, whatever their total.
        let rank = (1.0 + lottery_value.ln() / MAX_MEMBER_COUNT.ln()).clamp(0.0, 1.0);
        let reserve_fraction = match applicant.has_credit {
            true => 0.3 * rank,
            false => 0.3 + 0.4 * rank + 0.3 * applicant.usage_share,
        };
        let compute_seconds =
            |capacity: f64, spent: f64, max_reserve: f64, tokens_per_second: f64| {
                let required_tokens = 1.0 + (max_reserve - 1.0).max(0.0) * reserve_fraction;
                let missing_tokens = required_tokens - (capacity - spent);
                match missing_tokens {
                    ..=1e-9 => 0.0,
                    _ if capacity < 1.0 => f64::INFINITY,
                    _ => missing_tokens / tokens_per_second,
                }
            };
        let max_reserve = self.capacity * RESERVE_SHARE;
        let mut seconds = compute_seconds(
            self.capacity,
            self.usage.spent_tokens,
            max_reserve,
            self.tokens_per_second,
        );
        if applicant.is_from_attack {
            let capacity = self.get_attack_capacity();
            let rate = self.tokens_per_second * ATTACK_SHARE;
            seconds = seconds.max(compute_seconds(
                capacity,
                self.usage.spent_attack_tokens,
                capacity,
                rate,
            ));
        } else if self.is_under_attack() && !applicant.has_quota {
            seconds = seconds.max(compute_seconds(
                self.get_newcomer_capacity(),
                self.usage.spent_newcomer_tokens,
                self.get_attack_capacity(),
                self.tokens_per_second * NEWCOMER_SHARE,
            ));
        }
        let wait = Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
        wait.max(self.paused_until - self.updated_at)
    }

    fn record_demand(&mut self, request_count: f64) {
        for (mean, window) in self.mean_demands.iter_mut().zip(DEMAND_WINDOW_SECONDS) {
            *mean += request_count / window;
        }
    }

    /// Returns the tokens per second that the whole allowance gains.
    fn compute_refill_rate(&self) -> f64 {
        let ([short_mean, long_mean], rate) = (self.mean_demands, self.tokens_per_second);
        match self.is_under_attack() || short_mean.max(long_mean) > rate * MAX_HONEST_DEMAND_FACTOR
        {
            true => rate,
            false => (long_mean * DEMAND_HEADROOM_FACTOR).clamp(rate, rate * MAX_REFILL_FACTOR),
        }
    }

    fn get_newcomer_capacity(&self) -> f64 {
        (self.capacity * NEWCOMER_BURST_SHARE).max(1.0)
    }

    /// Returns the requests per second above which demand is an attack.
    fn get_attack_demand(&self) -> f64 {
        (self.tokens_per_second * ATTACK_DEMAND_FACTOR).max(MIN_ATTACK_DEMAND)
    }

    fn get_attack_capacity(&self) -> f64 {
        (self.capacity * ATTACK_SHARE * RESERVE_SHARE).max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: Rate = Rate {
        per_minute: 120,
        burst: 300,
    };

    fn is_under_attack_at(meter: &mut AllowanceMeter, seconds: u64) -> bool {
        meter.advance_clock(Instant(0) + Duration::from_secs(seconds), RATE);
        meter.is_under_attack()
    }

    #[test]
    fn attack_lasts_until_no_excess_demand_remains() {
        let mut meter = AllowanceMeter::default();
        let record_samples = |meter: &mut AllowanceMeter, sample_count| {
            (0..sample_count).for_each(|_| assert!(meter.record_sample(false)));
        };
        // 25 samples stand for 10 seconds of excess demand, and 15 for 6.
        record_samples(&mut meter, 25);
        assert!(is_under_attack_at(&mut meter, 5));
        assert!(is_under_attack_at(&mut meter, 9));
        assert!(!is_under_attack_at(&mut meter, 11));
        record_samples(&mut meter, 15);
        assert!(!is_under_attack_at(&mut meter, 12));
    }
}
