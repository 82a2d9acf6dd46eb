//! A guest's choice of a member at which its uploads can pay for an endorsement.
//!
//! Such a member is rarely a neighbor. While members report an attack, the guest keeps a route to
//! one ready, so that an edit waits for no search.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::PeerId;

use crate::routing::{MAX_SEARCH_KEYS, Route, SearchTarget};
use crate::{Instant, LinkId, Peer};

/// The time between searches doubles from the first value to the second.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(400);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(30);
/// The upload recipients among which members are looked for.
const MAX_RECIPIENT_COUNT: usize = 128;
/// The time between a member's notices of an attack.
pub(super) const NOTICE_INTERVAL: Duration = Duration::from_secs(30);
/// The age at which a route is replaced, before a peer on it is likely to have left.
const ROUTE_REFRESH_INTERVAL: Duration = Duration::from_secs(45);

#[derive(Default)]
pub(super) struct PaymentState {
    suspended_members: BTreeMap<PeerId, Instant>,
    pub next_search_at: Instant,
    /// The searches since a member was last reachable.
    search_count: u32,
    /// Until this time, edits go to a member that can be paid before they go to a neighbor.
    attack_until: Instant,
}

impl Peer {
    pub(super) fn handle_attack_notice(&mut self, link: LinkId) {
        if !self.is_member_link(link) || self.roles.is_member(&self.peer_id()) {
            return;
        }
        let state = &mut self.admission.payment;
        let is_repeated =
            state.attack_until - self.now > 2 * NOTICE_INTERVAL - Duration::from_secs(1);
        if !is_repeated {
            state.attack_until = self.now + 2 * NOTICE_INTERVAL;
            if self.now - state.next_search_at >= ROUTE_REFRESH_INTERVAL {
                for member in self.list_payable_members() {
                    self.remove_route(&member);
                }
            }
            self.find_payable_member();
        }
    }

    /// Returns whether a member has recently reported an attack.
    pub(crate) fn is_attack_reported(&self) -> bool {
        self.now < self.admission.payment.attack_until
    }

    /// Skips `member`, which refused or did not answer, for `duration`.
    pub(super) fn suspend_payable_member(&mut self, member: PeerId, duration: Duration) {
        let members = &mut self.admission.payment.suspended_members;
        members.retain(|_, end| self.now < *end);
        members.insert(member, self.now + duration);
    }

    /// Returns the nearest reachable member that may hold unspent bytes from this peer. Searches
    /// for one if none is reachable.
    pub(super) fn find_payable_member(&mut self) -> Option<(PeerId, Route)> {
        let now = self.now;
        let mut members = self.list_payable_members();
        let routes = members
            .iter()
            .filter_map(|member| Some((*member, self.find_route(member)?)));
        let nearest = routes.min_by_key(|(_, route)| self.estimate_round_trip(route));
        let state = &mut self.admission.payment;
        if nearest.is_some() {
            state.search_count = 0;
        } else if !members.is_empty() && state.next_search_at <= now {
            let search_count = state.search_count;
            state.search_count = search_count.saturating_add(1);
            state.next_search_at =
                now + (MIN_SEARCH_INTERVAL * (1 << search_count.min(8))).min(MAX_SEARCH_INTERVAL);
            // Successive searches cover all members, those with the largest amounts first.
            let offset = search_count as usize * MAX_SEARCH_KEYS % members.len();
            members.rotate_left(offset);
            self.start_search(SearchTarget::from_keys(&members), search_count);
        }
        nearest
    }

    fn list_payable_members(&self) -> Vec<PeerId> {
        let now = self.now;
        let price_bytes = self.roles.get_policy().endorsement_price_bytes;
        let mut members = self.list_upload_recipients(MAX_RECIPIENT_COUNT, price_bytes);
        let suspended_members = &self.admission.payment.suspended_members;
        members.retain(|peer| {
            self.roles.is_member(peer) && suspended_members.get(peer).is_none_or(|end| *end <= now)
        });
        members
    }
}
