//! The use of the guest allowance, and whether it is under attack, as this peer sees it.

use std::time::Duration;

use bifrost_record::Target;

use super::allowance_meter::AllowanceMeter;
use crate::message::admission::AllowanceUsage;
use crate::runtime::MetadataTable;
use crate::store::Table;
use crate::{Context, LinkId};

/// A member's estimate after the last endorsement, with its Unix time. Without it, a restart of all
/// members would refill the allowance.
const USAGES: MetadataTable<(u64, AllowanceUsage)> = MetadataTable::new(Table::Admission);
const USAGE_KEY: &[u8] = b"allowance_usage";
/// A smaller part of the burst is not stored, which saves the write while demand is low.
const MIN_STORED_BURST_RATIO: f64 = 1.0 / 64.0;

/// The guest allowance as this peer sees it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AllowanceStatus {
    pub is_closed: bool,
    pub is_under_attack: bool,
    pub available_tokens: u32,
}

impl Context {
    pub(crate) fn get_allowance_status(&mut self) -> AllowanceStatus {
        let is_closed = self.roles.is_blocked(Target::GuestAllowance);
        let meter = self.get_allowance_meter();
        AllowanceStatus {
            is_closed,
            is_under_attack: meter.is_under_attack(),
            available_tokens: meter.get_available_tokens() as u32,
        }
    }

    pub(crate) fn get_allowance_meter(&mut self) -> &mut AllowanceMeter {
        let meter = &mut self.allowance;
        meter.advance_clock(self.now, self.roles.get_policy().guest_allowance);
        meter
    }

    pub(crate) fn save_allowance_usage(&mut self) {
        let usage = self.get_allowance_meter().get_usage();
        let burst = f64::from(self.roles.get_policy().guest_allowance.burst);
        if self.roles.is_member(&self.peer_id())
            && usage.spent_tokens >= burst * MIN_STORED_BURST_RATIO
        {
            USAGES.write_value(self, USAGE_KEY, &(self.unix_ms, usage));
        }
    }

    pub(crate) fn load_allowance_usage(&mut self) {
        if let Ok(Some((saved_at_ms, usage))) = USAGES.read_value(&*self.reader, USAGE_KEY) {
            let age = Duration::from_millis(self.unix_ms.saturating_sub(saved_at_ms));
            self.get_allowance_meter().restore_usage(usage, age);
        }
    }

    /// Returns whether the limits of an attack apply to the neighbor on `link`. They outlast the
    /// attack for a suspect, because a ring that has lost its links causes no demand.
    pub(crate) fn is_attack_assumed(&mut self, link: LinkId) -> bool {
        self.get_allowance_meter().is_under_attack() || self.is_suspect_link(link)
    }

    /// Returns whether a member has recently reported an attack.
    pub(crate) fn is_attack_reported(&self) -> bool {
        self.now < self.status.attack_reported_until
    }
}
