//! The addresses of untrusted neighbors that broke a rule. The `membership` component records them.

use crate::message::membership::AddressDigest;
use crate::{Context, Instant, LinkId};

#[derive(Default)]
pub(crate) struct Suspect {
    pub expires_at: Instant,
    pub payments: Payments,
}

/// The links that one suspect has bought here.
#[derive(Default)]
pub(crate) struct Payments {
    /// Whether it may open one link.
    pub has_unused: bool,
    /// Part of the cookie, so that a solution buys one link only.
    pub used_count: u32,
}

/// What this module tracks of one neighbor.
pub(crate) struct LinkSuspicion {
    /// Of the address at the handshake. The neighbor can later change `Link::address`.
    pub(crate) digest: AddressDigest,
    pub(crate) has_violation: bool,
    pub has_requested_list: bool,
}

impl LinkSuspicion {
    pub(crate) fn new(digest: AddressDigest) -> Self {
        Self {
            digest,
            has_violation: false,
            has_requested_list: false,
        }
    }
}

impl Context {
    /// Returns whether the neighbor on `link` is untrusted, and its address is a suspect.
    pub(crate) fn is_suspect_link(&self, link: LinkId) -> bool {
        (self.links.get(&link))
            .is_some_and(|link| !link.is_trusted && self.is_suspect(link.suspicion.digest))
    }

    pub(crate) fn is_suspect(&self, digest: AddressDigest) -> bool {
        (self.suspects.get(&digest)).is_some_and(|suspect| self.now < suspect.expires_at)
    }

    /// Returns the links that the suspect with `digest` has bought, if it is in the table.
    pub(crate) fn get_payments(&mut self, digest: AddressDigest) -> Option<&mut Payments> {
        Some(&mut self.suspects.get_mut(&digest)?.payments)
    }
}
