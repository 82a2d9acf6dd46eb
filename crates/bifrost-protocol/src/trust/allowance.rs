//! Whether the guest allowance is under attack, as this peer sees it.

use bifrost_record::Target;

use super::allowance_meter::AllowanceMeter;
use crate::{Context, LinkId};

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
