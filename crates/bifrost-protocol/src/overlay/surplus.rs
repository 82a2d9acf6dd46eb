//! Which links to give up.

use std::time::Duration;

use super::selection::{FAR_SHARE, LinkPurpose, MAX_FAR_ROUND_TRIP};
use crate::Context;

impl Context {
    pub(super) fn retire_surplus_outbound_links(&mut self) {
        for purpose in [
            LinkPurpose::Near,
            LinkPurpose::Random,
            LinkPurpose::Root,
            LinkPurpose::Shortcut,
            LinkPurpose::Other,
        ] {
            let mut links: Vec<_> = self.list_outbound_links(purpose).collect();
            match purpose {
                LinkPurpose::Near => links.sort_by_key(|(_, link)| self.get_near_link_cost(link)),
                _ => {
                    // A root gives up its farthest links last.
                    let longest = links
                        .iter()
                        .map(|(_, link)| link.round_trip)
                        .max()
                        .unwrap_or_default();
                    let far_limit = if self.is_root() {
                        longest.min(MAX_FAR_ROUND_TRIP).mul_f64(FAR_SHARE)
                    } else {
                        Duration::ZERO
                    };
                    links.sort_by_key(|(_, link)| {
                        (
                            !self.is_link_trusted(link),
                            link.round_trip < far_limit,
                            self.now - link.opened_at,
                        )
                    });
                }
            }
            let surplus = links.into_iter().skip(self.get_link_target(purpose));
            let surplus: Vec<_> = surplus
                .filter(|(_, link)| link.pinned_until <= self.now)
                .map(|(id, _)| *id)
                .collect();
            for link in surplus {
                // A link that is no longer among the nearest can fill a vacancy among the random ones.
                let is_needed = purpose != LinkPurpose::Random
                    && self.count_vacancies(LinkPurpose::Random).0 > 0;
                match self.links.get_mut(&link) {
                    Some(state) if is_needed => state.purpose = LinkPurpose::Random,
                    _ => self.retire_link(link),
                }
            }
        }
    }

    /// Keeps trusted neighbors, then those from the least crowded IP addresses, then the oldest.
    pub(super) fn retire_surplus_inbound_links(&mut self) {
        let limit = self.get_inbound_link_limit();
        let mut links: Vec<_> = self
            .links
            .iter()
            .filter(|(_, link)| link.is_inbound && link.closes_at.is_none())
            .collect();
        if links.len() <= limit {
            return;
        }
        links.sort_by_cached_key(|(_, link)| {
            let same_ip_count = self
                .links
                .values()
                .filter(|other| other.address.ip() == link.address.ip())
                .count();
            (!link.is_trusted, same_ip_count, link.opened_at)
        });
        let surplus = links.into_iter().skip(limit);
        let surplus: Vec<_> = surplus
            .filter(|(_, link)| link.pinned_until <= self.now)
            .map(|(id, _)| *id)
            .collect();
        for link in surplus {
            self.retire_link(link);
        }
    }
}
