//! Remembering and forwarding what neighbors ask for.

use std::time::Duration;

use bifrost_reputation::ReportVersion;
use rand::seq::SliceRandom;

use super::{Offer, ReportSearch, ReporterKey, SharedBudget, TransfersMessage};
use crate::{Channel, Instant, LinkId, Peer};

/// How long a peer that a search visited offers new versions back along its path.
pub(super) const SEARCH_LIFETIME: Duration = Duration::from_secs(600);

/// The same for a search for the asking peer's own report, which has no use for new versions. It
/// covers the heartbeats on which a search that is not urgent travels.
const RECOVERY_SEARCH_LIFETIME: Duration = Duration::from_secs(15);

/// Past this, a new subscription replaces the one of the link's that expires first.
const MAX_SUBSCRIPTIONS_PER_LINK: usize = 256;

/// The searches and offers that this peer sends on behalf of others: a few times the honest mean.
pub(super) fn create_forward_budget() -> SharedBudget {
    SharedBudget::new(3.0, 8192.0)
}

/// A neighbor's interest in the report of one peer.
pub(super) struct Subscription {
    /// The newest version that the neighbor is known to hold.
    held_version: ReportVersion,
    /// The best offer made to the neighbor, or by it.
    known_offer: Offer,
    expires_at: Instant,
}

impl Subscription {
    /// Returns whether the neighbor gains from `offer`. A relayed offer may be false, or its source
    /// may leave, so it never keeps a stored version from being offered.
    fn is_improved_by(&self, offer: Offer) -> bool {
        let is_first_stored_offer = offer.relay_count == 0 && offer != self.known_offer;
        offer.version > self.held_version
            && (offer.version > self.known_offer.version || is_first_stored_offer)
    }
}

impl Peer {
    /// Records a subscription, and answers it if a newer version is stored or on offer.
    pub(super) fn add_subscription(
        &mut self,
        link: LinkId,
        key: ReporterKey,
        held_version: ReportVersion,
        lifetime: Duration,
    ) {
        let stored_offer = Offer {
            version: self.get_stored_version(key),
            relay_count: 0,
        };
        let relayed_offer = self
            .find_relayed_offer(key, link)
            .filter(|offer| offer.version > stored_offer.version);
        let offer = relayed_offer.unwrap_or(stored_offer);
        let Some(state) = self.transfers.links.get_mut(&link) else {
            return;
        };
        let subscriptions = &mut state.subscriptions;
        let old_expiry = subscriptions
            .remove(&key)
            .map(|old| old.expires_at)
            .unwrap_or_default();
        if subscriptions.len() >= MAX_SUBSCRIPTIONS_PER_LINK
            && let Some((&evicted_key, _)) =
                subscriptions.iter().min_by_key(|(_, old)| old.expires_at)
        {
            subscriptions.remove(&evicted_key);
        }
        let expires_at = old_expiry.max(self.now + lifetime);
        subscriptions.insert(
            key,
            Subscription {
                held_version,
                known_offer: offer,
                expires_at,
            },
        );
        if offer.version > held_version {
            self.send_batched(link, TransfersMessage::Offer { key, offer }, true);
        }
    }

    pub(super) fn handle_report_search(&mut self, link: LinkId, search: ReportSearch) {
        let lifetime = if search.is_recovery {
            RECOVERY_SEARCH_LIFETIME
        } else {
            SEARCH_LIFETIME
        };
        self.add_subscription(link, search.key, search.held_version, lifetime);
        // A relayed offer does not end the search, because its source may have left.
        let is_answered = self.get_stored_version(search.key) > search.held_version;
        let is_trusted = self.is_neighbor_trusted(link);
        if is_answered
            || search.reach <= 1
            || !self
                .transfers
                .forward_budget
                .is_available(self.now, is_trusted)
        {
            return;
        }
        let message_count = self.forward_report_search(
            Some(link),
            ReportSearch {
                reach: search.reach - 1,
                ..search
            },
        );
        // The next peers see a trusted sender, so an untrusted one pays here for their work too.
        let cost = if is_trusted {
            message_count
        } else {
            search.reach.into()
        };
        self.transfers.forward_budget.charge_tokens(self.now, cost);
    }

    /// Divides `search` among the neighbors other than `source`, and returns how many were asked.
    pub(super) fn forward_report_search(
        &mut self,
        source: Option<LinkId>,
        mut search: ReportSearch,
    ) -> usize {
        let candidates = self
            .links
            .iter()
            .filter(|&(&link, state)| Some(link) != source && state.is_responsive);
        let mut links: Vec<_> = candidates.map(|(&link, _)| link).collect();
        let is_reporter = |link: &LinkId| ReporterKey::from(&self.links[link].peer) == search.key;
        match links.iter().copied().find(is_reporter) {
            Some(link) if !search.is_recovery => (links, search.reach) = (vec![link], 1),
            _ => links.retain(|link| !is_reporter(link)),
        }
        // Replicas are placed on peers that accept inbound links, so those are asked first.
        links.shuffle(&mut self.rng);
        links.sort_by_key(|link| {
            !self.links[link]
                .status
                .is_some_and(|status| status.accepts_inbound)
        });
        links.truncate(search.reach.into());
        for (index, &link) in links.iter().rev().enumerate() {
            let reach = ((usize::from(search.reach) + index) / links.len()) as u8;
            self.send_batched(
                link,
                TransfersMessage::Search(ReportSearch { reach, ..search }),
                search.is_urgent,
            );
        }
        links.len()
    }

    /// Returns whether any neighbor has asked for `key` and holds a version below `version`.
    pub(super) fn has_subscriber_below(&self, key: ReporterKey, version: ReportVersion) -> bool {
        let mut subscriptions = self
            .transfers
            .links
            .values()
            .filter_map(|state| state.subscriptions.get(&key));
        subscriptions.any(|subscription| {
            subscription.held_version < version && subscription.expires_at > self.now
        })
    }

    /// Notes that the neighbor on `link` has sent or been sent `version`.
    pub(super) fn record_neighbor_version(
        &mut self,
        link: LinkId,
        key: ReporterKey,
        version: ReportVersion,
    ) {
        if let Some(subscription) = self.find_subscription(link, key) {
            subscription.held_version = subscription.held_version.max(version);
        }
    }

    /// Keeps `offer` from echoing back to `link`.
    pub(super) fn record_neighbor_offer(&mut self, link: LinkId, key: ReporterKey, offer: Offer) {
        if let Some(subscription) = self.find_subscription(link, key)
            && subscription.is_improved_by(offer)
        {
            subscription.known_offer = offer;
        }
    }

    /// Tells the neighbor on `link` that its fetch failed, and allows any later offer to it.
    pub(super) fn retract_offer(&mut self, link: LinkId, key: ReporterKey) {
        if let Some(subscription) = self.find_subscription(link, key) {
            subscription.known_offer = Offer::default();
        }
        self.send(
            link,
            Channel::Control,
            TransfersMessage::Unavailable { key },
        );
    }

    /// Sends `offer` to the subscribers that gain from it.
    pub(super) fn offer_report(&mut self, key: ReporterKey, offer: Offer) {
        let mut links = Vec::new();
        for (&link, state) in &mut self.transfers.links {
            if let Some(subscription) = state.subscriptions.get_mut(&key)
                && subscription.expires_at > self.now
                && subscription.is_improved_by(offer)
            {
                subscription.known_offer = offer;
                links.push(link);
            }
        }
        if offer.relay_count > 0 {
            self.transfers
                .forward_budget
                .charge_tokens(self.now, links.len());
        }
        for link in links {
            self.send_batched(link, TransfersMessage::Offer { key, offer }, true);
        }
    }

    pub(super) fn remove_expired_subscriptions(&mut self) {
        for state in self.transfers.links.values_mut() {
            state
                .subscriptions
                .retain(|_, subscription| subscription.expires_at > self.now);
        }
    }

    fn find_subscription(&mut self, link: LinkId, key: ReporterKey) -> Option<&mut Subscription> {
        self.transfers
            .links
            .get_mut(&link)?
            .subscriptions
            .get_mut(&key)
    }
}
