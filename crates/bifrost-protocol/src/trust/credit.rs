//! The credit that transfers have earned, and the spending of it.

use std::cmp::Reverse;

use bifrost_record::{PeerId, encode};
use bifrost_reputation::Counters;

use crate::Context;
use crate::events::PeerEvent;
use crate::store::Table;

/// The key of the totals in [`Table::Transfers`]. A key of 32 bytes is a partner's id. One of 64
/// bytes is a log id and a partner's id, and has what that run added for the partner.
pub(crate) const TOTALS_KEY: &[u8] = b"totals";

/// The key of the [`bifrost_reputation::RunList`].
pub(crate) const RUNS_KEY: &[u8] = b"runs";

impl Context {
    /// Returns the credit of `peer` in bytes. This is on the path of every edit.
    pub(crate) fn get_credit(&self, peer: &PeerId) -> u64 {
        self.reputation.get_credit_bytes(peer)
    }

    /// Stages the spending of `price_bytes` of what this peer itself received from `author`, if
    /// that much is unspent. What they pay for must not leave this peer before that is durable.
    pub(crate) fn try_spend_received_bytes(&mut self, author: &PeerId, price_bytes: u64) -> bool {
        let is_spent = self.reputation.spend_bytes(author, price_bytes);
        if is_spent && price_bytes > 0 {
            self.save_log_entries([*author]);
            self.push_event(PeerEvent::CreditSpent);
        }
        is_spent
    }

    /// Lists up to `limit` partners that got at least `min_bytes` from this peer, the largest first.
    pub(crate) fn list_upload_recipients(&self, limit: usize, min_bytes: u64) -> Vec<PeerId> {
        self.list_largest_partners(limit, |counters| {
            if counters.uploaded_bytes >= min_bytes {
                counters.uploaded_bytes
            } else {
                0
            }
        })
    }

    /// Lists up to `limit` partners for which `get_bytes` is positive, the largest value first.
    pub(crate) fn list_largest_partners(
        &self,
        limit: usize,
        get_bytes: impl Fn(&Counters) -> u64,
    ) -> Vec<PeerId> {
        let pairs = self.reputation.get_log().iter_pairs();
        let mut ranks: Vec<_> = pairs
            .map(|pair| (Reverse(get_bytes(&pair.counters)), pair.partner))
            .filter(|(Reverse(bytes), _)| *bytes > 0)
            .collect();
        if ranks.len() > limit {
            ranks.select_nth_unstable(limit);
            ranks.truncate(limit);
        }
        ranks.sort_unstable();
        ranks.into_iter().map(|(_, partner)| partner).collect()
    }

    pub(crate) fn save_log_entries(&mut self, partners: impl IntoIterator<Item = PeerId>) {
        let log = self.reputation.get_log();
        let (log_id, runs) = (log.get_log_id(), encode(log.get_runs()));
        self.write_metadata(Table::Transfers, RUNS_KEY, Some(runs));
        for partner in partners {
            let counters = self.reputation.get_log().get_counters(&partner);
            self.write_metadata(Table::Transfers, &partner.0, Some(encode(&counters)));
            if let Some(increment) = self.reputation.get_log().get_run_increment(&partner) {
                self.save_run_increment(&log_id, &partner, Some(increment));
            }
        }
        let totals = self.reputation.get_log().get_totals();
        self.write_metadata(Table::Transfers, TOTALS_KEY, Some(encode(&totals)));
    }

    /// Stages what the run `log_id` added for `partner`, or with `None` its removal.
    pub(crate) fn save_run_increment(
        &mut self,
        log_id: &PeerId,
        partner: &PeerId,
        increment: Option<Counters>,
    ) {
        let key = [log_id.0, partner.0].concat();
        self.write_metadata(Table::Transfers, &key, increment.as_ref().map(encode));
    }

    /// Returns whether the credit of `peer` is worth at least one endorsement. A lower threshold
    /// would let one small upload qualify a whole ring.
    pub(crate) fn has_custody_credit(&self, peer: &PeerId) -> bool {
        self.get_credit(peer) >= self.roles.get_policy().endorsement_price_bytes.max(2) / 2
    }
}
