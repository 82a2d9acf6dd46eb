//! Keeps the used part of a member's burst on disk, so that a restart does not refill it.

use bifrost_record::{decode, encode};

use crate::Context;
use crate::store::Table;

const DEBT_KEY: &[u8] = b"signing_debt";
/// A smaller part of the burst is not stored, which saves a write for nearly every edit.
const MIN_STORED_BURST_RATIO: f64 = 1.0 / 64.0;

impl Context {
    pub(super) fn save_signing_debt(&mut self) {
        let now = self.now;
        if let Some(rate) = self.get_own_rate()
            && let Some(bucket) = self.get_signing_bucket()
            && let used_count = f64::from(rate.burst) - bucket.get_tokens(now)
            && used_count >= f64::from(rate.burst) * MIN_STORED_BURST_RATIO
        {
            let value = encode(&(self.unix_ms, used_count.round() as u32));
            self.write_metadata(Table::OwnEdits, DEBT_KEY, Some(value));
        }
    }

    pub(super) fn load_signing_debt(&mut self) {
        let (now, unix_ms) = (self.now, self.unix_ms);
        if let Ok(Some(value)) = self.reader.get_metadata(Table::OwnEdits, DEBT_KEY)
            && let Ok((saved_at_ms, used_count)) = decode::<(u64, u32)>(&value)
            && let Some(rate) = self.get_own_rate()
            && let Some(bucket) = self.get_signing_bucket()
        {
            let elapsed_minutes = unix_ms.saturating_sub(saved_at_ms) as f64 / 60_000.0;
            let debt = f64::from(used_count) - elapsed_minutes * f64::from(rate.per_minute);
            bucket.take_with_debt(now, debt.clamp(0.0, f64::from(rate.burst)));
        }
    }

    fn get_own_rate(&self) -> Option<bifrost_record::Rate> {
        (self.roles.get_grant(&self.peer_id())).map(|grant| grant.rate)
    }
}
