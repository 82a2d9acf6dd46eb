//! Remembering and forwarding what neighbors ask for.

use std::time::Duration;

use bifrost_reputation::ReportVersion;
use rand::seq::SliceRandom;

use super::{ReporterKey, SharedBudget, TransfersMessage};
use crate::{Instant, LinkId, Peer};

/// How long a peer that a search visited offers new versions back along its path.
pub(super) const SEARCH_LIFETIME: Duration = Duration::from_secs(600);

/// Past this, a new subscription replaces the link's oldest.
const MAX_SUBSCRIPTIONS_PER_LINK: usize = 256;

/// The searches and offers that this peer sends on behalf of others: a few times the honest mean.
pub(super) fn create_forward_budget() -> SharedBudget {
    SharedBudget::new(3.0, 8192.0)
}

/// A neighbor's interest in the report of one peer.
pub(super) struct Subscription {
    /// The newest version that the neighbor is known to hold.
    held_version: ReportVersion,
    /// The last version offered to the neighbor.
    offered_version: ReportVersion,
    renewed_at: Instant,
    /// Whether it lasts as long as the link, instead of [`SEARCH_LIFETIME`].
    is_standing: bool,
}

impl Peer {
    /// Records a subscription, and returns whether it was answered with an offer.
    pub(super) fn add_subscription(
        &mut self,
        link: LinkId,
        key: ReporterKey,
        held_version: ReportVersion,
        is_standing: bool,
    ) -> bool {
        let available_version = self
            .get_stored_version(key)
            .max(self.get_offered_version(key, link));
        let Some(state) = self.transfers.links.get_mut(&link) else {
            return false;
        };
        let subscriptions = &mut state.subscriptions;
        let was_standing = subscriptions
            .remove(&key)
            .is_some_and(|old| old.is_standing);
        if subscriptions.len() >= MAX_SUBSCRIPTIONS_PER_LINK
            && let Some((&oldest_key, _)) = subscriptions
                .iter()
                .min_by_key(|(_, old)| (old.is_standing, old.renewed_at))
        {
            subscriptions.remove(&oldest_key);
        }
        let subscription = Subscription {
            held_version,
            offered_version: available_version,
            renewed_at: self.now,
            is_standing: is_standing || was_standing,
        };
        subscriptions.insert(key, subscription);
        let has_newer_version = available_version > held_version;
        if has_newer_version {
            self.send_batched(
                link,
                TransfersMessage::Offer {
                    key,
                    version: available_version,
                },
                true,
            );
        }
        has_newer_version
    }

    pub(super) fn handle_report_search(
        &mut self,
        link: LinkId,
        key: ReporterKey,
        held_version: ReportVersion,
        reach: u8,
        is_urgent: bool,
    ) {
        let is_answered = self.add_subscription(link, key, held_version, false);
        let is_trusted = self.is_neighbor_trusted(link);
        if is_answered
            || reach <= 1
            || !self
                .transfers
                .forward_budget
                .is_available(self.now, is_trusted)
        {
            return;
        }
        let message_count =
            self.spread_report_search(Some(link), key, held_version, reach - 1, is_urgent);
        // The next peers see a trusted sender, so an untrusted one pays here for their work too.
        let cost = if is_trusted {
            message_count
        } else {
            reach.into()
        };
        self.transfers.forward_budget.charge(self.now, cost);
    }

    /// Divides `reach` among the neighbors other than `source`, and returns how many were asked.
    pub(super) fn spread_report_search(
        &mut self,
        source: Option<LinkId>,
        key: ReporterKey,
        held_version: ReportVersion,
        reach: u8,
        is_urgent: bool,
    ) -> usize {
        let candidates = self
            .links
            .iter()
            .filter(|&(&link, state)| Some(link) != source && state.is_responsive);
        let mut links: Vec<_> = candidates.map(|(&link, _)| link).collect();
        links.shuffle(&mut self.rng);
        // If the reporter is a neighbor, it has the newest version.
        let is_reporter = |link: &LinkId| ReporterKey::from(&self.links[link].peer) == key;
        let (links, reach) = match links.iter().copied().find(is_reporter) {
            Some(link) => (vec![link], 1),
            None => (links, reach),
        };
        let message_count = links.len().min(reach.into());
        for (index, link) in links.into_iter().take(message_count).enumerate() {
            let reach = ((usize::from(reach) + index) / message_count) as u8;
            self.send_batched(
                link,
                TransfersMessage::Search {
                    key,
                    held_version,
                    reach,
                    is_urgent,
                },
                is_urgent,
            );
        }
        message_count
    }

    /// Returns whether any neighbor has asked for a version of `key` below `version`.
    pub(super) fn has_subscriber_below(&self, key: ReporterKey, version: ReportVersion) -> bool {
        let mut subscriptions = self
            .transfers
            .links
            .values()
            .filter_map(|state| state.subscriptions.get(&key));
        subscriptions.any(|subscription| subscription.held_version < version)
    }

    /// Notes that the neighbor on `link` holds or can fetch `version`.
    pub(super) fn note_neighbor_version(
        &mut self,
        link: LinkId,
        key: ReporterKey,
        version: ReportVersion,
    ) {
        let subscription = self
            .transfers
            .links
            .get_mut(&link)
            .and_then(|state| state.subscriptions.get_mut(&key));
        if let Some(subscription) = subscription {
            subscription.held_version = subscription.held_version.max(version);
        }
    }

    /// Offers `version` to the subscribers that lack it. An offer that this peer only relays may be
    /// false, so it never keeps a stored version from being offered.
    pub(super) fn offer_report(
        &mut self,
        key: ReporterKey,
        version: ReportVersion,
        is_stored: bool,
    ) {
        let mut links = Vec::new();
        for (&link, state) in &mut self.transfers.links {
            let Some(subscription) = state.subscriptions.get_mut(&key) else {
                continue;
            };
            let is_new = version > subscription.offered_version
                || is_stored && version != subscription.offered_version;
            if is_new && version > subscription.held_version {
                subscription.offered_version = version;
                links.push(link);
            }
        }
        self.transfers
            .forward_budget
            .charge(self.now, if is_stored { 0 } else { links.len() });
        for link in links {
            self.send_batched(link, TransfersMessage::Offer { key, version }, true);
        }
    }

    pub(super) fn remove_expired_subscriptions(&mut self) {
        for state in self.transfers.links.values_mut() {
            state.subscriptions.retain(|_, subscription| {
                subscription.is_standing || self.now - subscription.renewed_at < SEARCH_LIFETIME
            });
        }
    }
}
