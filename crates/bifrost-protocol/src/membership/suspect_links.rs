//! The admission of inbound links from the addresses of suspects.
//!
//! All suspects share one low rate of new links. Beyond it, a ping gets a challenge instead of a
//! pong, and a suspect that dials anyway has its later handshakes dropped before any cryptography.
//! A member, or a guest with credit here, signs the challenge, and is exempt from both. So is a
//! former neighbor that broke no rule here. Any other suspect can buy a link with a proof of work
//! (`puzzle`), whose level rises with the links sold beyond the rate. The level has a maximum, so
//! no ring can keep a falsely reported guest out.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bifrost_record::{PeerId, Signed, encode};
use rand::RngExt;

use super::Membership;
use super::puzzle::{MAX_LEVEL, MIN_LEVEL, Puzzle};
use crate::collections::push_bounded;
use crate::links::Link;
use crate::message::membership::{
    AddressDigest, AddressProof, Probe, Solution, compute_address_digest,
};
use crate::scheduler::quotas::{Account, Resource};
use crate::{Context, Output};

const SUSPECT_LINK_BURST: usize = Resource::SuspectLinks.get_quota(false).burst as usize;
/// The time for which the transport drops the handshakes of an address.
const HANDSHAKE_FILTER_DURATION: Duration = Duration::from_secs(600);
/// An untrusted neighbor whose link lasted this long without a violation may return once.
const MIN_CLEAN_LINK_AGE: Duration = Duration::from_secs(120);
const MAX_FORMER_NEIGHBOR_COUNT: usize = 256;
/// The upload recipients among which a guest looks for the sender of a challenge.
const MAX_RECIPIENT_COUNT: usize = 128;

#[derive(Default)]
pub(super) struct SuspectLinkState {
    /// The latest suspects that got a pong, and may each open one link.
    invited_digests: VecDeque<AddressDigest>,
    /// The latest neighbors that may return; each may open one link too.
    former_digests: VecDeque<AddressDigest>,
    /// Drawn for the first challenge.
    cookie_key: Option<[u8; 32]>,
}

impl Membership {
    /// Answers a ping with a pong, or with a challenge if `address` may not open a link now.
    pub(super) fn answer_ping(
        &mut self,
        context: &mut Context,
        address: SocketAddr,
        nonce: [u8; 4],
    ) {
        let digest = compute_address_digest(&context.community, address);
        if !context.is_suspect(digest) || self.try_invite_suspect(context, address, digest) {
            return self.send_pong(context, address, nonce);
        }
        context.metrics.add("suspects", "challenged", 1);
        let challenge = Probe::Challenge {
            nonce,
            key_prefix: self.get_key_prefix(context),
            cookie: self.compute_cookie(context, address),
        };
        self.send_probe(context, address, &challenge);
    }

    /// Keeps the challenge as a puzzle, and signs `cookie` if the peer with `key_prefix` is likely
    /// to trust this one.
    pub(super) fn answer_challenge(
        &mut self,
        context: &mut Context,
        address: SocketAddr,
        nonce: [u8; 4],
        key_prefix: [u8; 2],
        cookie: [u8; 4],
    ) {
        let is_awaited = (context.address_book.entries.get(&address))
            .is_some_and(|entry| entry.nonce == Some(u32::from_le_bytes(nonce)));
        if !is_awaited {
            return;
        }
        self.record_challenge(
            context,
            address,
            self.make_puzzle(context, key_prefix, cookie),
        );
        if !self.is_likely_trusted_by(context, key_prefix) {
            return;
        }
        // The pong then measures one round trip.
        (context.address_book.entries.entry(address))
            .and_modify(|entry| entry.probed_at = Some(context.now));
        let peer = context.peer_id();
        if let Ok(proof) =
            (context.identity).sign(&context.community, AddressProof { peer, cookie })
        {
            let proof = proof.into_signed();
            self.send_probe(context, address, &Probe::Proof { nonce, proof });
        }
    }

    /// A proof can be relayed, so it only earns a handshake, which then shows the key.
    pub(super) fn handle_address_proof(
        &mut self,
        context: &mut Context,
        address: SocketAddr,
        nonce: [u8; 4],
        proof: Signed<AddressProof>,
    ) {
        let AddressProof { peer, cookie } = proof.payload;
        if cookie == self.compute_cookie(context, address)
            && context.is_trusted(&peer)
            && !self.is_banned(context, &peer)
            && proof.verify(&context.community).is_ok()
        {
            context.metrics.add("suspects", "exempted", 1);
            self.set_handshake_filter(context, address, Duration::ZERO);
            self.send_pong(context, address, nonce);
        }
    }

    /// Sends a pong if `solution` has the level that the demand requires, or none is required.
    pub(super) fn handle_solution(
        &mut self,
        context: &mut Context,
        address: SocketAddr,
        nonce: [u8; 4],
        solution: &Solution,
    ) {
        let digest = compute_address_digest(&context.community, address);
        if !context.is_suspect(digest) || self.try_invite_suspect(context, address, digest) {
            return self.send_pong(context, address, nonce);
        }
        let cookie = self.compute_cookie(context, address);
        let level = (self.make_puzzle(context, self.get_key_prefix(context), cookie))
            .compute_level(solution);
        let balance = context.get_balance(Resource::SuspectLinks, Account::Everyone);
        // Each link sold beyond the rate quadruples the work for the next.
        let required_level = MIN_LEVEL + (-2.0 * balance).max(0.0) as u32;
        if level < required_level.min(MAX_LEVEL) {
            return;
        }
        // A debt beyond the highest level would only prolong it after an attack.
        if required_level <= MAX_LEVEL {
            context.charge_cost(Resource::SuspectLinks, Account::Everyone, 1.0);
        }
        if let Some(payments) = context.get_payments(digest) {
            payments.has_unused = true;
        }
        context.metrics.add("suspects", "paid", 1);
        self.set_handshake_filter(context, address, Duration::ZERO);
        self.send_pong(context, address, nonce);
    }

    /// Returns whether the inbound link of `peer` from `address` may stay.
    pub(super) fn admit_inbound_link(
        &mut self,
        context: &mut Context,
        peer: &PeerId,
        address: SocketAddr,
    ) -> bool {
        let digest = compute_address_digest(&context.community, address);
        let is_admitted = !context.is_suspect(digest)
            || !self.is_banned(context, peer)
                && (context.is_trusted(peer) || self.try_invite_suspect(context, address, digest));
        if let Some(payments) = context.get_payments(digest) {
            payments.used_count += u32::from(std::mem::take(&mut payments.has_unused));
        }
        let state = &mut self.suspect_links;
        state.invited_digests.retain(|other| *other != digest);
        state.former_digests.retain(|other| *other != digest);
        if !is_admitted {
            context.metrics.add("suspects", "refused_link", 1);
            self.set_handshake_filter(context, address, HANDSHAKE_FILTER_DURATION);
        }
        is_admitted
    }

    /// Lets the neighbor on the closed `link` return, if it has earned that.
    pub(super) fn record_former_neighbor(&mut self, context: &Context, link: &Link) {
        if !link.is_trusted
            && !link.suspicion.has_violation
            && context.now - link.opened_at >= MIN_CLEAN_LINK_AGE
        {
            let digests = &mut self.suspect_links.former_digests;
            push_bounded(digests, link.suspicion.digest, MAX_FORMER_NEIGHBOR_COUNT);
        }
    }

    fn try_invite_suspect(
        &mut self,
        context: &mut Context,
        address: SocketAddr,
        digest: AddressDigest,
    ) -> bool {
        let has_paid = (context.get_payments(digest)).is_some_and(|payments| payments.has_unused);
        let state = &mut self.suspect_links;
        if has_paid
            || state.invited_digests.contains(&digest)
            || state.former_digests.contains(&digest)
        {
            return true;
        }
        let is_invited = context.try_acquire(Resource::SuspectLinks, Account::Everyone, 1.0);
        if is_invited {
            push_bounded(&mut state.invited_digests, digest, SUSPECT_LINK_BURST);
            context.metrics.add("suspects", "invited", 1);
            self.set_handshake_filter(context, address, Duration::ZERO);
        }
        is_invited
    }

    /// A peer without grants has lost its disk or is new, and cannot know its role.
    fn is_likely_trusted_by(&self, context: &Context, key_prefix: [u8; 2]) -> bool {
        let min_bytes = context.roles.get_policy().endorsement_price_bytes;
        context.roles.is_member(&context.peer_id())
            || context.roles.get_grant_count() == 0
            || (context.list_upload_recipients(MAX_RECIPIENT_COUNT, min_bytes))
                .iter()
                .any(|recipient| recipient.0.starts_with(&key_prefix))
    }

    fn get_key_prefix(&self, context: &Context) -> [u8; 2] {
        std::array::from_fn(|index| context.peer_id().0[index])
    }

    fn make_puzzle(&self, context: &Context, key_prefix: [u8; 2], cookie: [u8; 4]) -> Puzzle {
        let batch_size_bits = context.config.overlay.puzzle_batch_size_bits;
        Puzzle::new(&context.community, key_prefix, cookie, batch_size_bits)
    }

    fn compute_cookie(&mut self, context: &mut Context, address: SocketAddr) -> [u8; 4] {
        let digest = compute_address_digest(&context.community, address);
        let used_count = (context.get_payments(digest)).map_or(0, |payments| payments.used_count);
        let key = (self.suspect_links.cookie_key).get_or_insert_with(|| context.rng.random());
        let hash = blake3::keyed_hash(key, &encode(&(address, used_count)));
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn set_handshake_filter(
        &mut self,
        context: &mut Context,
        address: SocketAddr,
        duration: Duration,
    ) {
        (context.outputs).push_back(Output::IgnoreHandshakes { address, duration });
    }
}
