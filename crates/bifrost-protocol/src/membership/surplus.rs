//! Which links to give up.

use std::time::Duration;

use super::Membership;
use super::selection::{FAR_SHARE, MAX_FAR_ROUND_TRIP};
use crate::Context;
use crate::links::Link;
use crate::links::outbound::LinkPurpose;

/// The links that a peer behind a NAT accepts through open mappings, if relays are at hand.
const MAX_OUTBOUND_ONLY_INBOUND_LINK_COUNT: usize = 6;

impl Membership {
    pub(super) fn retire_surplus_outbound_links(&mut self, context: &mut Context) {
        for purpose in [
            LinkPurpose::Near,
            LinkPurpose::Random,
            LinkPurpose::Root,
            LinkPurpose::Shortcut,
            LinkPurpose::Other,
        ] {
            let mut links: Vec<_> = context.list_outbound_links(purpose).collect();
            match purpose {
                LinkPurpose::Near => {
                    links.sort_by_key(|(_, link)| self.get_near_link_cost(context, link))
                }
                _ => {
                    // A root gives up its farthest links last.
                    let longest = links
                        .iter()
                        .map(|(_, link)| link.round_trip)
                        .max()
                        .unwrap_or_default();
                    let far_limit = if context.is_root() {
                        longest.min(MAX_FAR_ROUND_TRIP).mul_f64(FAR_SHARE)
                    } else {
                        Duration::ZERO
                    };
                    links.sort_by_key(|(_, link)| {
                        (
                            !context.is_link_trusted(link),
                            link.round_trip < far_limit,
                            context.now - link.opened_at,
                        )
                    });
                }
            }
            let surplus = links.into_iter().skip(context.get_link_target(purpose));
            let surplus: Vec<_> = surplus
                .filter(|(_, link)| link.pinned_until <= context.now)
                .map(|(id, _)| *id)
                .collect();
            for link in surplus {
                // A link that is no longer among the nearest can fill a vacancy among the random ones.
                let is_needed = purpose != LinkPurpose::Random
                    && context.count_vacancies(LinkPurpose::Random).0 > 0;
                match context.links.get_mut(&link) {
                    Some(state) if is_needed => state.purpose = LinkPurpose::Random,
                    _ => self.retire_link(context, link),
                }
            }
        }
    }

    /// Keeps trusted neighbors, then those from the least crowded IP addresses, then the oldest.
    pub(super) fn retire_surplus_inbound_links(&mut self, context: &mut Context) {
        let limit = context.get_inbound_link_limit();
        let mut links: Vec<_> = context
            .links
            .iter()
            .filter(|(_, link)| link.is_inbound && link.closes_at.is_none())
            .collect();
        if links.len() <= limit {
            return;
        }
        links.sort_by_cached_key(|(_, link)| {
            let same_ip_count = context
                .links
                .values()
                .filter(|other| other.address.ip() == link.address.ip())
                .count();
            (!link.is_trusted, same_ip_count, link.opened_at)
        });
        let surplus = links.into_iter().skip(limit);
        let surplus: Vec<_> = surplus
            .filter(|(_, link)| link.pinned_until <= context.now)
            .map(|(id, _)| *id)
            .collect();
        for link in surplus {
            self.retire_link(context, link);
        }
    }

    /// Returns whether this peer is behind a NAT, has its share of inbound links, and knows of enough
    /// relays for further dialers.
    pub(crate) fn should_defer_to_relays(&self, context: &Context) -> bool {
        let is_relay = |link: &&Link| {
            link.is_trusted && link.status.is_some_and(|status| status.accepts_inbound)
        };
        !context.accepts_inbound()
            && context
                .links
                .values()
                .filter(|link| link.is_inbound)
                .count()
                >= MAX_OUTBOUND_ONLY_INBOUND_LINK_COUNT
            && context.links.values().filter(is_relay).count()
                >= context.config.overlay.near_link_count
    }
}
