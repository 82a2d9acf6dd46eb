//! This peer's record of review decisions. Role changes and rollbacks need no entry, because the
//! role table holds them as signed records.

use bifrost_record::{PeerId, Target, VideoId, decode, encode};
use serde::{Deserialize, Serialize};

use super::{LOG_PREFIX, Moderation};
use crate::Context;
use crate::decisions::{DECISION_PREFIX, make_review_key};
use crate::message::moderation::ReviewDecision;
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
    make_review_key(LOG_PREFIX, &sequence.to_be_bytes())
}

impl Moderation {
    pub(crate) fn list_moderation_log(
        &self,
        context: &Context,
        limit: usize,
    ) -> Result<Vec<LogEntry>, StoreError> {
        let entries = context
            .reader
            .list_metadata(Table::Review, &[LOG_PREFIX], limit)?;
        let entries = entries
            .iter()
            .filter(|(key, _)| key.starts_with(&[LOG_PREFIX]));
        Ok(entries
            .filter_map(|(_, value)| decode(value).ok())
            .collect())
    }

    pub(super) fn append_to_moderation_log(
        &mut self,
        context: &mut Context,
        entry: &LogEntry,
    ) -> Result<(), StoreError> {
        let newest_entry = context
            .reader
            .list_metadata(Table::Review, &[LOG_PREFIX], 1)?
            .pop();
        let newest_sequence = newest_entry
            .and_then(|(key, _)| key.strip_prefix(&[LOG_PREFIX])?.try_into().ok())
            .map_or(u64::MAX - MAX_ENTRY_COUNT, u64::from_be_bytes);
        let sequence = newest_sequence.saturating_sub(1);
        let expired_key = make_log_key(sequence.saturating_add(MAX_ENTRY_COUNT));
        if let Some(value) = context.reader.get_metadata(Table::Review, &expired_key)? {
            context.write_metadata(Table::Review, &expired_key, None);
            if let Ok(LogEntry {
                action: LogAction::Review { decision, .. },
                ..
            }) = decode(&value)
            {
                context.write_metadata(
                    Table::Review,
                    &make_review_key(DECISION_PREFIX, &decision.edit.0),
                    None,
                );
            }
        }
        context.write_metadata(Table::Review, &make_log_key(sequence), Some(encode(entry)));
        Ok(())
    }
}
