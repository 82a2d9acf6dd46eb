//! The rates at which other peers can raise this peer's generations.
//!
//! A generation changes no text, so the only abuse is traffic. A peer takes one from a member
//! alone: directly, since links are authenticated, or as a voucher that guests relay.

use std::time::Duration;

use crate::Instant;
use crate::token_bucket::TokenBucket;

/// The generations that all members together raise at the request of guests, and in what time.
const GUEST_BUDGET: f64 = 30_000.0;
const GUEST_BUDGET_SECONDS: f64 = 600.0;
/// After a role change, a generation that a guest claims is probably on its way from other members.
/// Taking the epoch meanwhile would give every peer a second new version.
const SETTLING_DURATION: Duration = Duration::from_secs(30);

/// The budgets for changes of generations.
pub(crate) struct GenerationLimits {
    /// Each member charges a request once for every member, which gives it an equal share.
    guest_requests: TokenBucket,
    /// The end of the last period in which no guest was served.
    settles_at: Option<Instant>,
}

impl Default for GenerationLimits {
    fn default() -> Self {
        Self {
            settles_at: None,
            guest_requests: TokenBucket::new(GUEST_BUDGET / GUEST_BUDGET_SECONDS, GUEST_BUDGET),
        }
    }
}

impl GenerationLimits {
    /// Pauses the service for guests, for at most half of the time.
    pub fn record_role_change(&mut self, now: Instant) {
        if self
            .settles_at
            .is_none_or(|time| time + SETTLING_DURATION <= now)
        {
            self.settles_at = Some(now + SETTLING_DURATION);
        }
    }

    /// Returns whether this peer, one of `member_count`, may raise a generation for a guest. The
    /// second half of the budget is reserved for requesters with credit.
    pub fn try_serve_guest(&mut self, now: Instant, member_count: usize, has_credit: bool) -> bool {
        let reserve = if has_credit { 0.0 } else { GUEST_BUDGET / 2.0 };
        let is_allowed =
            self.settles_at <= Some(now) && self.guest_requests.get_tokens(now) > reserve;
        if is_allowed {
            (self.guest_requests).take_with_debt(now, member_count.max(1) as f64);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_share_the_guest_budget_and_reserve_half_for_credit() {
        let mut limits = GenerationLimits::default();
        let mut count_served = |now, has_credit| {
            (0..1000)
                .filter(|_| limits.try_serve_guest(now, 100, has_credit))
                .count()
        };
        assert_eq!(count_served(Instant(0), false), 150);
        assert_eq!(count_served(Instant(0), true), 150);
        assert_eq!(
            count_served(Instant(0) + Duration::from_secs(600), true),
            300
        );
    }

    #[test]
    fn continuous_role_changes_pause_the_service_for_half_of_the_time() {
        let mut limits = GenerationLimits::default();
        let served_seconds = (0..120).filter(|second| {
            let now = Instant(0) + Duration::from_secs(*second);
            limits.record_role_change(now);
            limits.try_serve_guest(now, 1, true)
        });
        assert!(served_seconds.eq((30..60).chain(90..120)));
    }
}
