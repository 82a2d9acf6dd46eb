//! This peer's record of review decisions. Role changes and rollbacks need no entry, because the
//! role table holds them as signed records.

use bifrost_record::{PeerId, Target, VideoId, decode, encode};
use serde::{Deserialize, Serialize};

use super::{DECISION_PREFIX, LOG_PREFIX, ReviewDecision, make_key};
use crate::Context;
use crate::store::{StoreError, Table};

/// Limit on the entries. A decision is forgotten together with its entry.
const MAX_ENTRY_COUNT: u64 = 10_000;

/// One action of a moderator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub moderator: PeerId,
    pub timestamp_ms: u64,
    pub action: LogAction,
}

/// What a moderator did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogAction {
    Review {
        video: VideoId,
        author: PeerId,
        decision: ReviewDecision,
    },
    /// A rollback by release 0.3.0 or earlier.
    Rollback {
        targets: Vec<Target>,
        since_ms: u64,
        reason: String,
    },
}

/// Sequence numbers descend, so the newest entry has the lowest key.
fn make_log_key(sequence: u64) -> Vec<u8> {
    make_key(LOG_PREFIX, &sequence.to_be_bytes())
}

impl Context {
    /// Lists the newest `limit` entries, newest first.
    pub fn list_moderation_log(&self, limit: usize) -> Result<Vec<LogEntry>, StoreError> {
        let entries = self
            .reader
            .list_metadata(Table::Review, &[LOG_PREFIX], limit)?;
        let entries = entries
            .iter()
            .filter(|(key, _)| key.starts_with(&[LOG_PREFIX]));
        Ok(entries
            .filter_map(|(_, value)| decode(value).ok())
            .collect())
    }

    pub(super) fn append_to_moderation_log(&mut self, entry: &LogEntry) -> Result<(), StoreError> {
        let newest_entry = self
            .reader
            .list_metadata(Table::Review, &[LOG_PREFIX], 1)?
            .pop();
        let newest_sequence = newest_entry
            .and_then(|(key, _)| key.strip_prefix(&[LOG_PREFIX])?.try_into().ok())
            .map_or(u64::MAX - MAX_ENTRY_COUNT, u64::from_be_bytes);
        let sequence = newest_sequence.saturating_sub(1);
        let expired_key = make_log_key(sequence.saturating_add(MAX_ENTRY_COUNT));
        if let Some(value) = self.reader.get_metadata(Table::Review, &expired_key)? {
            self.write_metadata(Table::Review, &expired_key, None);
            if let Ok(LogEntry {
                action: LogAction::Review { decision, .. },
                ..
            }) = decode(&value)
            {
                self.write_metadata(
                    Table::Review,
                    &make_key(DECISION_PREFIX, &decision.edit.0),
                    None,
                );
            }
        }
        self.write_metadata(Table::Review, &make_log_key(sequence), Some(encode(entry)));
        Ok(())
    }
}
