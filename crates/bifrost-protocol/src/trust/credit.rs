//! The credit that transfers have earned, and the spending of it.

use std::cmp::Reverse;

use bifrost_record::{PeerId, encode};
use bifrost_reputation::{BranchId, Counters, TOTALS_ID};
use serde::{Deserialize, Serialize};

use crate::Context;
use crate::events::PeerEvent;
use crate::store::Table;

/// The key of the totals in [`Table::Transfers`]. A key of 32 bytes is a partner's id. One of 64
/// bytes is a log id and a partner's id, and has what that run added for the partner. Each of these
/// keys is followed by the 4 bytes of its branch id, unless that is [`BranchId::LEGACY`].
pub(crate) const TOTALS_KEY: &[u8] = b"totals";

/// The key of the [`bifrost_reputation::RunList`].
pub(crate) const RUNS_KEY: &[u8] = b"runs";

/// The key of the [`StoredBranch`].
pub(crate) const BRANCH_KEY: &[u8] = b"branch";

/// The branch that was last written. The next run continues it only if both other fields match.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredBranch {
    pub id: BranchId,
    pub disk_marker: Option<u64>,
    /// The sum of the branch's entries.
    pub byte_count: u64,
}

fn append_branch_id(key: &[u8], branch_id: BranchId) -> Vec<u8> {
    match branch_id {
        BranchId::LEGACY => key.to_vec(),
        _ => [key, &branch_id.0.to_be_bytes()].concat(),
    }
}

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
            self.save_log_entries([*author], false);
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

    /// Stages the totals and the entries of `partners`. Only a recovery changes other branches than
    /// the current one.
    pub(crate) fn save_log_entries(
        &mut self,
        partners: impl IntoIterator<Item = PeerId>,
        is_recovery: bool,
    ) {
        let log = self.reputation.get_log();
        let (log_id, runs) = (log.get_log_id(), encode(log.get_runs()));
        let branch = StoredBranch {
            id: log.get_branch_id(),
            disk_marker: self.config.sync.disk_marker,
            byte_count: log.sum_branch_bytes(),
        };
        self.write_metadata(Table::Transfers, RUNS_KEY, Some(runs));
        self.write_metadata(Table::Transfers, BRANCH_KEY, Some(encode(&branch)));
        for partner in partners.into_iter().chain([TOTALS_ID]) {
            let key = if partner == TOTALS_ID {
                TOTALS_KEY
            } else {
                &partner.0
            };
            for (branch_id, counters) in self.reputation.get_log().list_subtotals(&partner) {
                if is_recovery || [branch.id, BranchId::ALL].contains(&branch_id) {
                    let key = append_branch_id(key, branch_id);
                    self.write_metadata(Table::Transfers, &key, Some(encode(&counters)));
                }
            }
            if let Some(increment) = self.reputation.get_log().get_run_increment(&partner) {
                self.save_run_increment((log_id, branch.id), &partner, Some(increment));
            }
        }
    }

    /// Stages what the run `log_id` added for `partner`, or with `None` its removal.
    pub(crate) fn save_run_increment(
        &mut self,
        (log_id, branch_id): (PeerId, BranchId),
        partner: &PeerId,
        increment: Option<Counters>,
    ) {
        let key = append_branch_id(&[log_id.0, partner.0].concat(), branch_id);
        self.write_metadata(Table::Transfers, &key, increment.as_ref().map(encode));
    }

    /// Returns whether the credit of `peer` is worth at least one endorsement. A lower threshold
    /// would let one small upload qualify a whole ring.
    pub(crate) fn has_custody_credit(&self, peer: &PeerId) -> bool {
        self.get_credit(peer) >= self.roles.get_policy().endorsement_price_bytes.max(2) / 2
    }
}
