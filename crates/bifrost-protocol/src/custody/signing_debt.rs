//! Keeps the used part of a member's burst on disk, so that a restart does not refill it.

use super::Custody;
use crate::Context;
use crate::runtime::MetadataTable;
use crate::store::Table;

const DEBTS: MetadataTable<(u64, u32)> = MetadataTable::new(Table::OwnEdits);

const DEBT_KEY: &[u8] = b"signing_debt";
/// A smaller part of the burst is not stored, which saves a write for nearly every edit.
const MIN_STORED_BURST_RATIO: f64 = 1.0 / 64.0;

impl Custody {
    pub(super) fn save_signing_debt(&mut self, context: &mut Context) {
        let now = context.now;
        if let Some(rate) = self.get_own_rate(context)
            && let Some(bucket) = context.get_signing_bucket()
            && let used_count = f64::from(rate.burst) - bucket.get_tokens(now)
            && used_count >= f64::from(rate.burst) * MIN_STORED_BURST_RATIO
        {
            let debt = (context.unix_ms, used_count.round() as u32);
            DEBTS.write_value(context, DEBT_KEY, &debt);
        }
    }

    pub(super) fn load_signing_debt(&mut self, context: &mut Context) {
        let (now, unix_ms) = (context.now, context.unix_ms);
        if let Ok(Some((saved_at_ms, used_count))) = DEBTS.read_value(&*context.reader, DEBT_KEY)
            && let Some(rate) = self.get_own_rate(context)
            && let Some(bucket) = context.get_signing_bucket()
        {
            let elapsed_minutes = unix_ms.saturating_sub(saved_at_ms) as f64 / 60_000.0;
            let debt = f64::from(used_count) - elapsed_minutes * f64::from(rate.per_minute);
            bucket.take_with_debt(now, debt.clamp(0.0, f64::from(rate.burst)));
        }
    }

    fn get_own_rate(&self, context: &Context) -> Option<bifrost_record::Rate> {
        (context.roles.get_grant(&context.peer_id())).map(|grant| grant.rate)
    }
}
