//! Finds the *heavy requesters*: keys and addresses that keep asking although they are refused.
//!
//! Served requests do not count, so a busy guest is no heavy requester while its edits are shown.

use std::collections::BTreeMap;
use std::net::IpAddr;

use bifrost_record::PeerId;

use crate::links::get_subscriber_address;
use crate::token_bucket::TokenBucket;
use crate::{Context, Instant};

const REFUSAL_BURST: f64 = 3.0;
/// One member sees about a tenth of the requests that a ring's identity spreads over its links.
const MEMBER_REFUSALS_PER_SECOND: f64 = 1.0 / 300.0;
const OWN_REFUSALS_PER_SECOND: f64 = 1.0 / 30.0;
/// Limit on the later refusals that a guest's endorsed edits offset.
const MAX_OFFSET_COUNT: u32 = 16;
const MAX_REQUESTER_COUNT: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Requester {
    Key(PeerId),
    Address(IpAddr),
}

/// A member's count of the requests that it refused. A new link resets nothing.
#[derive(Default)]
pub(crate) struct RefusalTable {
    buckets: BTreeMap<Requester, TokenBucket>,
}

/// A guest's count of its own refused edits.
pub(crate) struct OwnRefusals {
    bucket: TokenBucket,
    offset_count: u32,
}

fn list_requesters(key: PeerId, ip: IpAddr) -> [Requester; 2] {
    [
        Requester::Key(key),
        Requester::Address(get_subscriber_address(ip)),
    ]
}

/// Takes a fraction of a token too, so that steady refusals keep `bucket` empty without a debt.
fn charge_refusal(bucket: &mut TokenBucket, now: Instant) {
    bucket.take_with_debt(now, bucket.get_tokens(now).min(1.0));
}

impl RefusalTable {
    pub fn record_refusal(&mut self, now: Instant, key: PeerId, ip: IpAddr) {
        if self.buckets.len() + 2 > MAX_REQUESTER_COUNT {
            let mut entries = Vec::from_iter(std::mem::take(&mut self.buckets));
            entries.sort_by(|(_, left), (_, right)| {
                left.get_tokens(now).total_cmp(&right.get_tokens(now))
            });
            self.buckets
                .extend(entries.into_iter().take(MAX_REQUESTER_COUNT / 2));
        }
        for requester in list_requesters(key, ip) {
            let bucket = (self.buckets.entry(requester))
                .or_insert_with(|| TokenBucket::new(MEMBER_REFUSALS_PER_SECOND, REFUSAL_BURST));
            charge_refusal(bucket, now);
        }
    }

    pub fn is_heavy_requester(&self, now: Instant, key: PeerId, ip: IpAddr) -> bool {
        (list_requesters(key, ip).iter())
            .filter_map(|requester| self.buckets.get(requester))
            .any(|bucket| bucket.get_tokens(now) < 1.0)
    }
}

impl Default for OwnRefusals {
    fn default() -> Self {
        Self {
            bucket: TokenBucket::new(OWN_REFUSALS_PER_SECOND, REFUSAL_BURST),
            offset_count: 0,
        }
    }
}

impl OwnRefusals {
    pub fn record_refusal(&mut self, now: Instant) {
        match self.offset_count {
            0 => charge_refusal(&mut self.bucket, now),
            _ => self.offset_count -= 1,
        }
    }

    pub fn record_endorsement(&mut self) {
        self.offset_count = (self.offset_count + 1).min(MAX_OFFSET_COUNT);
    }

    pub fn is_heavy_requester(&self, now: Instant) -> bool {
        self.offset_count == 0 && self.bucket.get_tokens(now) < 1.0
    }
}

impl Context {
    /// Returns whether members keep refusing this peer's own edits.
    pub(crate) fn is_repeatedly_refused(&self) -> bool {
        self.status.refusals.is_heavy_requester(self.now)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn rotating_only_the_key_or_only_the_address_resets_nothing() {
        let (mut table, now) = (RefusalTable::default(), Instant(0));
        let make_ip = |subnet, host| IpAddr::from([0x2001, 0xdb8, 0, subnet, 0, 0, 0, host]);
        for number in 0..3 {
            table.record_refusal(now, PeerId([number; 32]), make_ip(100, number.into()));
            table.record_refusal(now, PeerId([100; 32]), make_ip(number.into(), 0));
        }
        for subnet in 1000..6000 {
            table.record_refusal(now, PeerId([200; 32]), make_ip(subnet, 0));
        }
        assert!(table.buckets.len() <= MAX_REQUESTER_COUNT);
        assert!(table.is_heavy_requester(now, PeerId([9; 32]), make_ip(100, 9)));
        assert!(table.is_heavy_requester(now, PeerId([100; 32]), make_ip(9, 0)));
        assert!(!table.is_heavy_requester(now, PeerId([0; 32]), make_ip(0, 0)));
        let later = now + Duration::from_secs(301);
        assert!(!table.is_heavy_requester(later, PeerId([100; 32]), make_ip(100, 0)));
    }

    #[test]
    fn each_endorsement_offsets_one_own_refusal() {
        let (mut refusals, now) = (OwnRefusals::default(), Instant(0));
        refusals.record_endorsement();
        for _ in 0..4 {
            assert!(!refusals.is_heavy_requester(now));
            refusals.record_refusal(now);
        }
        assert!(refusals.is_heavy_requester(now));
    }
}
