//! The neighbors that are members.

use rand::prelude::IteratorRandom;

use crate::{Context, LinkId};

/// Gossip among members travels on announcement links, and on this many others in case guests separate those.
pub(crate) const RANDOM_GOSSIP_LINK_COUNT: usize = 2;

impl Context {
    pub(crate) fn is_member_link(&self, link: LinkId) -> bool {
        self.links
            .get(&link)
            .is_some_and(|link| self.roles.is_member(&link.peer))
    }

    /// Lists the members that can answer now; those of a flooding invite only if there is no other.
    pub(crate) fn list_endorser_links(&self) -> impl Iterator<Item = LinkId> {
        let links = self.links.iter().filter(|(id, link)| {
            link.is_ready() && link.is_responsive && self.is_member_link(**id)
        });
        let has_trusted_link = links.clone().any(|(_, link)| link.is_trusted);
        links
            .filter(move |(_, link)| link.is_trusted || !has_trusted_link)
            .map(|(id, _)| *id)
    }

    /// Returns a ready, responsive neighbor that is a member.
    pub(crate) fn choose_random_endorser_link(&mut self) -> Option<LinkId> {
        let links: Vec<_> = self.list_endorser_links().collect();
        links.into_iter().choose(&mut self.rng)
    }

    /// Returns the members to which a message from `source` goes on, so that it reaches all members.
    pub(crate) fn choose_member_gossip_links(&mut self, source: Option<LinkId>) -> Vec<LinkId> {
        let (mut links, other_links): (Vec<_>, Vec<_>) = (self.links.keys().copied())
            .filter(|link| Some(*link) != source && self.is_member_link(*link))
            .partition(|link| self.is_announcement_link(*link));
        links.extend((other_links.into_iter()).sample(&mut self.rng, RANDOM_GOSSIP_LINK_COUNT));
        links
    }

    /// The members of an invite that floods are not trusted, so their reports do not count.
    pub(crate) fn is_trusted_member_link(&self, link: LinkId) -> bool {
        self.is_member_link(link) && self.links[&link].is_trusted
    }
}
