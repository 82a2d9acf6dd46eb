//! Decides which keys this peer trusts.

pub(crate) mod allowance;
pub(crate) mod allowance_meter;
mod credit;
pub(crate) mod deferral;
pub(crate) mod distrust;
pub(crate) mod flow_rate;
pub(crate) mod flows;
mod grant_rate;
mod members;
mod missed_edits;
pub(crate) mod refusals;
pub(crate) mod suspects;

use bifrost_record::{PeerId, Role};

pub(crate) use self::credit::{BRANCH_KEY, RUNS_KEY, StoredBranch, TOTALS_KEY};
pub(crate) use self::grant_rate::GrantRates;
use crate::Context;
use crate::events::PeerEvent;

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

    pub(crate) fn has_trusted_neighbor(&self) -> bool {
        self.links.values().any(|link| link.is_trusted)
    }

    pub(crate) fn update_link_trust(&mut self) {
        let mut distrusted_links = Vec::new();
        for link in self.list_link_ids() {
            let is_trusted = self.is_trusted(&self.links[&link].peer);
            if let Some(state) = self.links.get_mut(&link)
                && std::mem::replace(&mut state.is_trusted, is_trusted)
                && !is_trusted
            {
                distrusted_links.push(link);
            }
        }
        for link in distrusted_links {
            self.push_event(PeerEvent::LinkDistrusted(link));
        }
    }
}
