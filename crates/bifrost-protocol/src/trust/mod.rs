//! Decides which keys this peer trusts.

pub(crate) mod allowance;
pub(crate) mod allowance_meter;
mod credit;
mod grant_rate;
mod members;
pub(crate) mod refusals;

use bifrost_record::{PeerId, Role};

pub(crate) use self::credit::UNPUBLISHED_KEY;
pub(crate) use self::grant_rate::GrantRates;
use crate::Context;

impl Context {
    /// Returns whether `peer` is a member whose invite does not flood, or has credit.
    pub(crate) fn is_trusted(&self, peer: &PeerId) -> bool {
        match self.roles.get_role(peer) {
            Role::Blocked => false,
            Role::Guest => {
                self.get_credit(peer)
                    >= (self.roles.get_policy().endorsement_price_bytes / 2).max(1)
            }
            Role::Member => !self.is_from_flooding_invite(peer),
            Role::Moderator | Role::Owner => true,
        }
    }
}
