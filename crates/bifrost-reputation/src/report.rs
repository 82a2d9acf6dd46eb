//! The signed summary of one peer's transfer log.

use bifrost_record::{Payload, PeerId, RecordError, RecordKind};
use serde::{Deserialize, Serialize};

use crate::Counters;

/// A report lists this many of the largest uploaders, and as many of the largest downloaders.
pub const MAX_PAIRS_PER_DIRECTION: usize = 1024;

/// Limit on the log ids in a report. A report with this many may include any log.
pub(crate) const MAX_LOG_ID_COUNT: usize = 16;

/// Further pairs hold the client totals and the log ids.
pub(crate) const MAX_PAIR_COUNT: usize = 2 * MAX_PAIRS_PER_DIRECTION + 1 + MAX_LOG_ID_COUNT;

const LOG_ID_PREFIX: [u8; 24] = *b"bifrost transfer log id:";

/// The partner under which a log and a report count all bytes of the torrent client, attributed or
/// not. It is no valid key. These bytes carry no flow, and are no part of the totals over partners.
pub const CLIENT_TOTALS_ID: PeerId = PeerId([u8::MAX; 32]);

/// Returns the id of the log that the run `run_id` started after a disk loss. Every report that
/// includes bytes of that log lists the id as a partner with zero counters.
pub fn make_log_id(run_id: u32) -> PeerId {
    let mut id = [0; 32];
    id[..LOG_ID_PREFIX.len()].copy_from_slice(&LOG_ID_PREFIX);
    id[LOG_ID_PREFIX.len()..].copy_from_slice(&u64::from(run_id).to_be_bytes());
    PeerId(id)
}

pub(crate) fn is_log_id(partner: &PeerId) -> bool {
    partner.0.starts_with(&LOG_ID_PREFIX)
}

/// The counters for one partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pair {
    pub partner: PeerId,
    pub counters: Counters,
}

/// The order of one reporter's reports: the sum of its totals and its client totals.
///
/// Counters only grow, so this needs neither a clock nor a stored sequence number, and the almost
/// empty report of a peer that lost its disk cannot replace the report that it has to recover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReportVersion(pub u64);

/// A peer's totals and its largest pairs. It names no videos and no addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferReport {
    pub reporter: PeerId,
    /// A random number that differs for each start of the reporter. See
    /// [`crate::Reputation::recover_log`].
    pub run_id: u32,
    /// The totals over all partners, unlisted ones included.
    pub totals: Counters,
    /// In strictly ascending order of `partner`.
    pub pairs: Vec<Pair>,
}

impl From<Counters> for ReportVersion {
    fn from(totals: Counters) -> Self {
        let traded_bytes = totals
            .uploaded_bytes
            .saturating_add(totals.downloaded_bytes);
        Self(traded_bytes.saturating_add(totals.spent_bytes))
    }
}

impl TransferReport {
    /// Returns the version. A report with a higher version replaces this one whole.
    pub fn get_version(&self) -> ReportVersion {
        self.totals.saturating_add(self.get_client_totals()).into()
    }

    /// Returns all that the reporter says it traded, with known partners or not.
    pub fn get_stated_totals(&self) -> Counters {
        self.totals.merge_maxima(self.get_client_totals())
    }

    /// Returns whether no counter is lower than in `earlier`, as holds unless a log was lost.
    pub fn is_successor_of(&self, earlier: &Self) -> bool {
        let is_truncated = self.pairs.len() >= MAX_PAIRS_PER_DIRECTION;
        let is_at_least = |new: Counters, old| new.merge_maxima(old) == new;
        is_at_least(self.totals, earlier.totals)
            && earlier.pairs.iter().all(|pair| {
                (self.find_counters(&pair.partner)).map_or(is_truncated, |counters| {
                    is_at_least(counters, pair.counters)
                })
            })
    }

    /// Returns whether the counters may include bytes of the log `log_id`.
    pub(crate) fn may_include_log(&self, log_id: &PeerId) -> bool {
        self.find_counters(log_id).is_some() || self.count_log_ids() >= MAX_LOG_ID_COUNT
    }

    fn count_log_ids(&self) -> usize {
        let partners = self.pairs.iter().map(|pair| pair.partner);
        partners.filter(is_log_id).count()
    }

    fn get_client_totals(&self) -> Counters {
        self.find_counters(&CLIENT_TOTALS_ID).unwrap_or_default()
    }

    fn find_counters(&self, partner: &PeerId) -> Option<Counters> {
        let index = self
            .pairs
            .binary_search_by(|pair| pair.partner.cmp(partner));
        Some(self.pairs[index.ok()?].counters)
    }
}

impl Payload for TransferReport {
    const KIND: RecordKind = RecordKind::TransferReport;
    const NAME: &'static str = "transfer report";

    fn get_signer(&self) -> PeerId {
        self.reporter
    }

    fn check_structure(&self) -> Result<(), RecordError> {
        let partners = self
            .pairs
            .iter()
            .filter(|pair| pair.partner != CLIENT_TOTALS_ID && !is_log_id(&pair.partner));
        let reason = if partners.count() > 2 * MAX_PAIRS_PER_DIRECTION {
            "a transfer report lists more than 2048 pairs"
        } else if self.count_log_ids() > MAX_LOG_ID_COUNT {
            "a transfer report lists more than 16 log ids"
        } else if !self
            .pairs
            .is_sorted_by(|left, right| left.partner < right.partner)
        {
            "the partners of a transfer report are not in strictly ascending order"
        } else if self.find_counters(&self.reporter).is_some() {
            "a transfer report lists its reporter as a partner"
        } else {
            return Ok(());
        };
        Err(RecordError::Inconsistent(reason))
    }
}
