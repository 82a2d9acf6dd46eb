//! A custodian's limits on the unendorsed edits of guests without credit.
//!
//! They share one rate. An attack would use that up, so then each source address gets a small
//! rate of its own, which a ring at other addresses cannot take.

use std::collections::BTreeMap;
use std::net::IpAddr;

use bifrost_record::Rate;

use crate::Instant;
use crate::links::get_subscriber_address;
use crate::token_bucket::{TokenBucket, get_rate_bucket};

/// The one rate for all guests without credit. It equals the default guest allowance, so that in a
/// community of four, where each peer keeps every edit, custody is not the tighter limit.
pub(super) const GUEST_RATE: Rate = Rate {
    per_minute: 120,
    burst: 300,
};
/// That rate during an attack on the guest allowance. It keeps the ring's edits to a few percent of
/// the bytes that a peer receives.
const ATTACK_GUEST_RATE: Rate = Rate {
    per_minute: 2,
    burst: 2,
};
/// The rate of one source address during an attack.
const SOURCE_EDITS_PER_SECOND: f64 = 1.0 / 75.0;
const SOURCE_BURST: f64 = 8.0;
/// During an attack, an edit that does not arrive as a small delta counts as this many.
pub(super) const LARGE_EDIT_COST: f64 = 4.0;
/// What an endorsement returns: more than the mean cost of an honest edit.
const ENDORSEMENT_REFUND: f64 = 2.0;
/// Limit on the sources that have used their rate, and so on the sum of the rates.
const MAX_SOURCE_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct GuestLimit {
    shared: Option<(Rate, TokenBucket)>,
    attack_shared: Option<(Rate, TokenBucket)>,
    sources: BTreeMap<IpAddr, TokenBucket>,
}

impl GuestLimit {
    /// Returns the limit outside an attack.
    pub fn get_shared_bucket(&mut self) -> &mut TokenBucket {
        get_rate_bucket(&mut self.shared, GUEST_RATE)
    }

    /// Returns tokens to `source`, whose edit has been endorsed. A guest asks for custody and for
    /// the endorsement at once, so edits that are shown would otherwise use up its rate.
    pub fn refund_source(&mut self, now: Instant, source: IpAddr) {
        (self.sources.entry(get_subscriber_address(source)))
            .and_modify(|bucket| bucket.take_with_debt(now, -ENDORSEMENT_REFUND));
    }

    /// Returns the limit of `source` if that has room for `edit_count` edits, or else the shared
    /// limit of an attack. A suspect has no `source`.
    pub fn get_attack_bucket(
        &mut self,
        now: Instant,
        source: Option<IpAddr>,
        edit_count: usize,
    ) -> &mut TokenBucket {
        if self.sources.len() >= MAX_SOURCE_COUNT {
            (self.sources).retain(|_, bucket| bucket.get_tokens(now) < SOURCE_BURST);
        }
        let source = source.map(get_subscriber_address);
        let source = source.filter(|source| {
            self.sources.len() < MAX_SOURCE_COUNT || self.sources.contains_key(source)
        });
        let bucket = source.map(|source| {
            (self.sources.entry(source))
                .or_insert_with(|| TokenBucket::new(SOURCE_EDITS_PER_SECOND, SOURCE_BURST))
        });
        bucket
            .filter(|bucket| bucket.get_tokens(now) >= edit_count as f64)
            .unwrap_or_else(|| get_rate_bucket(&mut self.attack_shared, ATTACK_GUEST_RATE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_accepted(limit: &mut GuestLimit, sources: impl Iterator<Item = IpAddr>) -> usize {
        let now = Instant(0);
        sources
            .filter(|ip| (limit.get_attack_bucket(now, Some(*ip), 1)).try_take(now, 1.0))
            .count()
    }

    #[test]
    fn addresses_of_one_ipv6_prefix_share_a_limit() {
        let mut limit = GuestLimit::default();
        let create_ip = |subnet, host| IpAddr::from([0x2001, 0xdb8, 0, subnet, 0, 0, 0, host]);
        let ring = (0..100).map(|host| create_ip(1, host));
        assert_eq!(count_accepted(&mut limit, ring), 8 + 2);
        assert_eq!(count_accepted(&mut limit, [create_ip(2, 0)].into_iter()), 1);
    }

    #[test]
    fn source_table_bounds_the_total() {
        let mut limit = GuestLimit::default();
        let ring = (0..5000u32).map(|number| IpAddr::from(number.to_be_bytes()));
        assert_eq!(count_accepted(&mut limit, ring), MAX_SOURCE_COUNT + 2);
    }
}
