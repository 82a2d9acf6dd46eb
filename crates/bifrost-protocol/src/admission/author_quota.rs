//! The endorsements that each guest has earned for the time of an attack.
//!
//! The busiest honest guests edit as fast as one identity of a ring, so no rate separates them.
//! But they were editing before the attack. Every peer sees all endorsements, so members keep
//! nearly equal tables without any message, except after a start.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bifrost_record::PeerId;

use crate::Instant;
use crate::collections::push_bounded;
use crate::message::admission::QuotaEntry;

/// What one endorsement outside an attack earns.
const QUOTA_PER_ENDORSEMENT: u16 = 10;
const MAX_QUOTA: u16 = 1000;
/// An endorsement earns nothing if an attack is detected within this time: it may be the ring's.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(15);
/// Limit on the table, and on the unconfirmed endorsements.
const MAX_AUTHOR_COUNT: usize = 4096;
/// Limit on the entries of one message, of about 9 bytes each.
const MAX_LISTED_COUNT: usize = 2048;

type KeyPrefix = [u8; 8];

#[derive(Default)]
pub(super) struct AuthorQuotas {
    /// Each quota, with the time at which it last grew here.
    table: BTreeMap<KeyPrefix, (Instant, u16)>,
    unconfirmed: VecDeque<(Instant, KeyPrefix)>,
}

fn get_key_prefix(author: &PeerId) -> KeyPrefix {
    std::array::from_fn(|index| author.0[index])
}

impl AuthorQuotas {
    pub fn has_quota(&self, author: &PeerId) -> bool {
        (self.table.get(&get_key_prefix(author))).is_some_and(|(_, quota)| *quota > 0)
    }

    /// Accounts for an endorsement outside an attack.
    pub fn earn_quota(&mut self, now: Instant, author: &PeerId) {
        self.confirm_endorsements(now);
        push_bounded(
            &mut self.unconfirmed,
            (now, get_key_prefix(author)),
            MAX_AUTHOR_COUNT,
        );
    }

    /// Accounts for an endorsement during an attack. Returns whether `author` had a quota.
    pub fn spend_quota(&mut self, author: &PeerId) -> bool {
        let had_quota = self.has_quota(author);
        (self.table.entry(get_key_prefix(author)))
            .and_modify(|(_, quota)| *quota = quota.saturating_sub(1));
        had_quota
    }

    /// Discards the endorsements that immediately preceded the attack.
    pub fn record_attack(&mut self, now: Instant) {
        self.confirm_endorsements(now);
        self.unconfirmed.clear();
    }

    /// Lists the largest quotas.
    pub fn list_entries(&self) -> Vec<QuotaEntry> {
        let mut entries: Vec<_> = (self.table.iter())
            .map(|(prefix, (_, quota))| (*prefix, *quota))
            .filter(|(_, quota)| *quota > 0)
            .collect();
        entries.sort_by_key(|(_, quota)| Reverse(*quota));
        entries.truncate(MAX_LISTED_COUNT);
        entries
    }

    /// Raises each quota to that in another member's `entries`.
    pub fn merge_entries(&mut self, entries: &[QuotaEntry]) {
        for (prefix, quota) in entries.iter().take(MAX_LISTED_COUNT) {
            let (_, own_quota) = self.table.entry(*prefix).or_default();
            *own_quota = (*quota).clamp(*own_quota, MAX_QUOTA);
        }
        self.evict_oldest_authors();
    }

    fn confirm_endorsements(&mut self, now: Instant) {
        while let Some((time, prefix)) =
            (self.unconfirmed).pop_front_if(|(time, _)| now - *time >= CONFIRMATION_DELAY)
        {
            let entry = self.table.entry(prefix).or_default();
            *entry = (time, (entry.1 + QUOTA_PER_ENDORSEMENT).min(MAX_QUOTA));
        }
        self.evict_oldest_authors();
    }

    /// Leaves an eighth of the table free, so that it is rarely sorted.
    fn evict_oldest_authors(&mut self) {
        if self.table.len() > MAX_AUTHOR_COUNT {
            let mut entries = Vec::from_iter(std::mem::take(&mut self.table));
            entries.sort_by_key(|(_, entry)| Reverse(*entry));
            self.table
                .extend(entries.into_iter().take(MAX_AUTHOR_COUNT / 8 * 7));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_author(number: usize) -> PeerId {
        PeerId(*blake3::hash(&number.to_le_bytes()).as_bytes())
    }

    #[test]
    fn only_endorsements_well_before_the_attack_earn_a_quota() {
        let mut quotas = AuthorQuotas::default();
        let attack_time = Instant(0) + CONFIRMATION_DELAY;
        quotas.earn_quota(Instant(0), &make_author(0));
        quotas.earn_quota(Instant(1), &make_author(1));
        quotas.record_attack(attack_time);
        quotas.record_attack(attack_time + CONFIRMATION_DELAY);
        assert!(!quotas.has_quota(&make_author(1)));
        let spent_count = (0..100)
            .filter(|_| quotas.spend_quota(&make_author(0)))
            .count();
        assert_eq!(spent_count, usize::from(QUOTA_PER_ENDORSEMENT));
    }

    #[test]
    fn merged_entries_are_bounded_and_evict_no_observed_author() {
        let mut quotas = AuthorQuotas::default();
        quotas.earn_quota(Instant(1), &make_author(0));
        quotas.record_attack(Instant(1) + CONFIRMATION_DELAY);
        let entries: Vec<_> = (1..20_000)
            .map(|number| (get_key_prefix(&make_author(number)), u16::MAX))
            .collect();
        entries
            .chunks(5000)
            .for_each(|chunk| quotas.merge_entries(chunk));
        assert!(quotas.table.len() <= MAX_AUTHOR_COUNT && quotas.has_quota(&make_author(0)));
        let listed = quotas.list_entries();
        assert_eq!((listed.len(), listed[0].1), (MAX_LISTED_COUNT, MAX_QUOTA));
    }
}
