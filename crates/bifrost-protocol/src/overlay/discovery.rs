//! Peer sampling, probes, and the test of whether this peer accepts inbound links.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bifrost_record::{MAX_TICKET_ADDRESSES, Signed, decode, encode};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use super::puzzle::Solution;
use super::{AddressProof, OverlayMessage, OverlayTimer};
use crate::events::PeerEvent;
use crate::links::is_plausible_address;
use crate::message::Violation;
use crate::message::transfers::{ConnectionProbe, ReporterKey};
use crate::{Channel, Context, Instant, LinkId, Output};

const SAMPLE_SIZE: usize = 8;
/// Sampling starts every second, and slows down to this interval as the peer ages.
const MAX_SAMPLING_INTERVAL: Duration = Duration::from_secs(45);
/// A packet from an address that this peer contacted this recently may have used a NAT mapping.
const NAT_MAPPING_LIFETIME: Duration = Duration::from_secs(180);
/// A peer that syncs for longer than usual relays nothing, and reports no free slot beyond a few
/// inbound links.
const USUAL_SYNCING_DURATION: Duration = Duration::from_secs(3);
const MAX_SYNCING_INBOUND_COUNT: usize = 6;
const MAX_CONTACT_COUNT: usize = 1024;
/// Without new evidence for this long, a peer stops claiming that it accepts inbound links.
const REACHABILITY_LIFETIME: Duration = Duration::from_secs(900);
const MAX_REACHABILITY_INTERVAL: Duration = Duration::from_secs(300);

/// A connectionless packet. No answer is longer than a ping, so a ping cannot amplify traffic.
#[derive(Debug, Serialize, Deserialize)]
pub enum Probe {
    Ping {
        nonce: [u8; 4],
        community_prefix: [u8; 7],
    },
    Pong {
        nonce: [u8; 4],
        load: PeerLoad,
    },
    /// Replaces the pong for a suspect address. `key_prefix` is of the sender's key.
    Challenge {
        nonce: [u8; 4],
        key_prefix: [u8; 2],
        cookie: [u8; 4],
    },
    /// Answers a challenge, and gets a pong if the receiver trusts the signer.
    Proof {
        nonce: [u8; 4],
        proof: Signed<AddressProof>,
    },
    /// Answers a challenge, and gets a pong if it shows as much work as the receiver requires.
    Solution {
        nonce: [u8; 4],
        solution: Solution,
    },
    /// Is answered only towards a host that the torrent client trades with.
    Connection(ReporterKey, ConnectionProbe),
}

/// What a pong says of its sender. Nothing authenticates it; it only orders the candidates.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PeerLoad {
    pub is_member: bool,
    pub is_root: bool,
    pub inbound_count: u8,
    pub trusted_inbound_count: u8,
    /// The delay that the sender's uplink adds to a route.
    pub relay_delay_ms: u8,
    /// Seconds since the start, little-endian, saturating.
    pub uptime_seconds: [u8; 2],
}

#[derive(Default)]
pub(super) struct DiscoveryState {
    /// When an unsolicited packet last arrived.
    pub reached_at: Option<Instant>,
    contacted_at: BTreeMap<SocketAddr, Instant>,
    pub observed_address: Option<SocketAddr>,
    /// The link whose sample is awaited. Unsolicited samples are ignored.
    sampled_link: Option<LinkId>,
}

impl Context {
    /// Returns whether strangers can reach this peer.
    pub fn accepts_inbound(&self) -> bool {
        self.overlay.discovery.reached_at.is_some()
    }

    /// Returns the address at which strangers can reach this peer, if they can.
    pub(crate) fn get_public_address(&self) -> Option<SocketAddr> {
        (self.config.advertised_address)
            .or(self.overlay.nat.mapped_address)
            .or(self.overlay.discovery.observed_address)
            .filter(|_| self.accepts_inbound())
    }

    /// Lists addresses for a new ticket: this peer's own, then those of its neighbors.
    pub fn list_ticket_addresses(&self) -> Vec<SocketAddr> {
        let own_addresses = match self.config.advertised_address {
            Some(address) => [Some(address), None, None],
            None => [
                self.overlay.nat.mapped_address,
                self.config.local_address,
                self.overlay.discovery.observed_address,
            ],
        };
        let mut addresses: Vec<_> = own_addresses
            .into_iter()
            .flatten()
            .filter(|address| !address.ip().is_unspecified())
            .collect();
        addresses.dedup();
        let mut neighbors: Vec<_> = self
            .links
            .values()
            .filter(|link| link.is_usable())
            .collect();
        neighbors.sort_by_key(|link| (!link.accepts_inbound(), !link.is_trusted, link.opened_at));
        addresses.extend(neighbors.iter().map(|link| link.address));
        addresses.truncate(MAX_TICKET_ADDRESSES / 2);
        addresses
    }

    pub(super) fn is_own_address(&self, address: SocketAddr) -> bool {
        [
            self.config.local_address,
            self.config.advertised_address,
            self.overlay.nat.mapped_address,
            self.overlay.discovery.observed_address,
        ]
        .contains(&Some(address))
    }

    pub(super) fn start_discovery(&mut self) {
        // Mappings that the previous process opened may still exist.
        for address in self.overlay.book.entries.keys() {
            self.overlay
                .discovery
                .contacted_at
                .insert(*address, self.now);
        }
    }

    /// Starts sampling and the reachability test when the first neighbor appears.
    pub(super) fn resume_discovery(&mut self) {
        self.advance_overlay_timer(OverlayTimer::Sampling, Duration::ZERO);
        self.advance_overlay_timer(OverlayTimer::Reachability, Duration::ZERO);
    }

    /// Records that this peer sent a packet to `address`, which may have opened a NAT mapping.
    pub(crate) fn record_contact(&mut self, address: SocketAddr) {
        let now = self.now;
        let contacts = &mut self.overlay.discovery.contacted_at;
        if contacts.len() >= MAX_CONTACT_COUNT {
            contacts.retain(|_, contacted_at| now - *contacted_at < NAT_MAPPING_LIFETIME);
        }
        if contacts.len() >= MAX_CONTACT_COUNT {
            contacts.pop_first();
        }
        contacts.insert(address, now);
    }

    /// A ping or a handshake arrived from `address`.
    pub(super) fn record_inbound_packet(&mut self, address: SocketAddr) {
        let contacted_at = self.overlay.discovery.contacted_at.get(&address);
        let was_solicited = contacted_at
            .is_some_and(|time| self.now - *time < NAT_MAPPING_LIFETIME)
            || self.links.values().any(|link| link.address == address);
        if !was_solicited
            && self
                .overlay
                .discovery
                .reached_at
                .replace(self.now)
                .is_none()
        {
            self.send_status_to_all();
            self.advance_overlay_timer(OverlayTimer::Selection, Duration::ZERO);
        }
    }

    pub(crate) fn send_ping_probe(&mut self, address: SocketAddr) {
        let ping = Probe::Ping {
            nonce: self.record_probe(address),
            community_prefix: std::array::from_fn(|index| self.community.0[index]),
        };
        self.send_probe(address, &ping);
    }

    /// Records that this peer awaits a pong from `address`, and returns its nonce.
    pub(super) fn record_probe(&mut self, address: SocketAddr) -> [u8; 4] {
        // A retry keeps the nonce, so that an answer counts however late it is.
        let pending_nonce = self
            .overlay
            .book
            .entries
            .get(&address)
            .and_then(|entry| entry.nonce);
        let nonce = pending_nonce.unwrap_or_else(|| self.rng.next_u32());
        if let Some(entry) = self.overlay.book.entries.get_mut(&address) {
            entry.nonce = Some(nonce);
            entry.probed_at = Some(self.now);
            entry.failure_count = entry.failure_count.saturating_add(1);
            entry.failing_since.get_or_insert(self.now);
        }
        self.record_contact(address);
        nonce.to_le_bytes()
    }

    pub(crate) fn send_probe(&mut self, address: SocketAddr, probe: &Probe) {
        let payload = encode(probe);
        self.metrics
            .add("sent_message_bytes", "probe", payload.len());
        self.outputs.push_back(Output::SendProbe {
            address,
            payload: payload.into(),
        });
    }

    pub(crate) fn handle_probe(&mut self, address: SocketAddr, payload: &[u8]) {
        self.metrics
            .add("received_message_bytes", "probe", payload.len());
        match decode(payload) {
            Ok(Probe::Ping {
                nonce,
                community_prefix,
            }) if self.community.0.starts_with(&community_prefix) => {
                self.record_inbound_packet(address);
                self.answer_ping(address, nonce);
                self.complete_hole_punch(address);
            }
            Ok(Probe::Pong { nonce, load }) => {
                self.push_event(PeerEvent::PongReceived(address));
                self.handle_pong_probe(address, u32::from_le_bytes(nonce), load)
            }
            Ok(Probe::Challenge {
                nonce,
                key_prefix,
                cookie,
            }) => self.answer_challenge(address, nonce, key_prefix, cookie),
            Ok(Probe::Proof { nonce, proof }) => self.handle_address_proof(address, nonce, proof),
            Ok(Probe::Solution { nonce, solution }) => {
                self.handle_solution(address, nonce, &solution)
            }
            Ok(Probe::Connection(key, probe)) => {
                self.push_event(PeerEvent::ConnectionProbeReceived(address, key, probe))
            }
            Ok(Probe::Ping { .. }) | Err(_) => {}
        }
    }

    pub(super) fn send_pong(&mut self, address: SocketAddr, nonce: [u8; 4]) {
        let load = self.compute_own_load();
        self.send_probe(address, &Probe::Pong { nonce, load });
    }

    fn compute_own_load(&self) -> PeerLoad {
        let inbound_links = || self.links.values().filter(|link| link.is_inbound);
        // Dialers compare the counts with the default limit, so a slow peer scales them up.
        let factor =
            self.config.overlay.max_inbound_link_count / self.get_inbound_link_limit().max(1);
        // Handshakes can fill a slow link, and keep its peer from ever becoming ready.
        let is_full = self.get_capacity().is_congested
            || self.should_defer_to_relays()
            || !self.is_ready()
                && self.now - self.started_at > USUAL_SYNCING_DURATION
                && inbound_links().count() >= MAX_SYNCING_INBOUND_COUNT;
        let saturate = |count: usize| {
            u8::try_from(count * factor)
                .ok()
                .filter(|_| !is_full)
                .unwrap_or(u8::MAX)
        };
        PeerLoad {
            is_member: self.roles.is_member(&self.peer_id()),
            is_root: self.is_root(),
            inbound_count: saturate(inbound_links().count()),
            trusted_inbound_count: saturate(inbound_links().filter(|link| link.is_trusted).count()),
            relay_delay_ms: self.get_capacity().get_relay_delay().as_millis() as u8,
            uptime_seconds: u16::try_from((self.now - self.started_at).as_secs())
                .unwrap_or(u16::MAX)
                .to_le_bytes(),
        }
    }

    fn handle_pong_probe(&mut self, address: SocketAddr, nonce: u32, load: PeerLoad) {
        let now = self.now;
        let Some(entry) = self
            .overlay
            .book
            .entries
            .get_mut(&address)
            .filter(|entry| entry.nonce == Some(nonce))
        else {
            return;
        };
        let round_trip = now - entry.probed_at.unwrap_or(now);
        // A peer that was running while earlier probes failed is on the other side of a partition.
        let uptime = Duration::from_secs(u16::from_le_bytes(load.uptime_seconds).into());
        // One that is full may only have dropped them.
        let has_slot =
            usize::from(load.trusted_inbound_count) < self.config.overlay.max_inbound_link_count;
        let was_partitioned = has_slot
            && entry.failure_count > 1
            && entry.failing_since.is_some_and(|time| now - time < uptime);
        // A delayed answer raises the estimate only slowly.
        entry.round_trip = Some(entry.round_trip.map_or(round_trip, |known| {
            round_trip.min((known * 3 + round_trip) / 4)
        }));
        // The answer may be to an earlier attempt than the last, whose time is known.
        entry.probe_round_trip = Some(round_trip).filter(|_| entry.failure_count <= 1);
        entry.nonce = None;
        entry.answer = Some((now, load));
        entry.failure_count = 0;
        entry.failing_since = None;
        self.finish_challenge(address);
        self.handle_new_candidate(address, was_partitioned);
    }

    pub(super) fn handle_observed_address(&mut self, link: LinkId, address: SocketAddr) {
        let Some(state) = self.links.get(&link) else {
            return;
        };
        if !state.is_inbound && is_plausible_address(address, state.address) {
            self.overlay.discovery.observed_address = Some(address);
            self.push_event(PeerEvent::OwnAddressObserved(link, address));
            self.announce_forwarded_port(link);
        }
    }

    /// Asks a random neighbor for addresses; half of the time the nearest of three, whose own near
    /// neighbors are good candidates.
    pub(super) fn request_sample(&mut self) {
        // An unusable link can recover without being opened again.
        if self.links.is_empty() {
            return;
        }
        let interval = ((self.now - self.started_at) / 3)
            .clamp(Duration::from_millis(400), MAX_SAMPLING_INTERVAL);
        self.advance_overlay_timer(OverlayTimer::Sampling, interval);
        let choice_count = if self.rng.next_u32() & 1 == 0 { 1 } else { 3 };
        let links = self
            .list_preferred_links()
            .into_iter()
            .sample(&mut self.rng, choice_count);
        let Some(link) = links
            .into_iter()
            .min_by_key(|link| self.links[link].round_trip)
        else {
            return;
        };
        self.request_sample_from(link);
    }

    pub(super) fn request_sample_from(&mut self, link: LinkId) {
        if self.config.overlay.use_samples {
            self.overlay.discovery.sampled_link = Some(link);
            self.send(link, Channel::Datagram, OverlayMessage::SampleRequest);
        }
    }

    /// Lists the usable links to trusted neighbors or, if there are none, all usable links.
    pub(super) fn list_preferred_links(&self) -> Vec<LinkId> {
        let usable_links = self.links.iter().filter(|(_, link)| link.is_usable());
        let (trusted, untrusted): (Vec<_>, Vec<_>) =
            usable_links.partition(|(_, link)| link.is_trusted);
        let links = if trusted.is_empty() {
            untrusted
        } else {
            trusted
        };
        links.into_iter().map(|(id, _)| *id).collect()
    }

    /// Answers with near neighbors, roots first, and as many random ones. Untrusted ones, and those not known
    /// to be reachable, only fill a sample that would otherwise be short.
    pub(super) fn send_sample(&mut self, link: LinkId) {
        let mut neighbors: Vec<_> = self
            .links
            .iter()
            .filter(|(id, state)| **id != link && state.is_usable())
            .map(|(_, state)| {
                (
                    (!state.accepts_inbound(), !state.is_trusted),
                    state.round_trip,
                    state.address,
                )
            })
            .collect();
        neighbors.shuffle(&mut self.rng);
        let nearest = neighbors
            .iter()
            .map(|(_, round_trip, _)| *round_trip)
            .min()
            .unwrap_or_default();
        let root_links = self
            .links
            .iter()
            .filter(|(link, _)| self.is_root_link(**link));
        let root_addresses: Vec<_> = root_links.map(|(_, state)| state.address).collect();
        neighbors.sort_by_key(|(rank, round_trip, address)| {
            (
                *rank,
                *round_trip > nearest * 2,
                !root_addresses.contains(address),
            )
        });
        let rest_start = neighbors.len().min(SAMPLE_SIZE / 2);
        neighbors[rest_start..].shuffle(&mut self.rng);
        neighbors[rest_start..].sort_by_key(|(rank, ..)| *rank);
        let addresses = neighbors
            .iter()
            .take(SAMPLE_SIZE)
            .map(|(.., address)| *address)
            .collect();
        self.send(link, Channel::Datagram, OverlayMessage::Sample(addresses));
    }

    pub(super) fn handle_sample(
        &mut self,
        link: LinkId,
        addresses: Vec<SocketAddr>,
    ) -> Result<(), Violation> {
        if addresses.len() > SAMPLE_SIZE {
            return Err(Violation(format!(
                "a sample of {} addresses exceeds {SAMPLE_SIZE}",
                addresses.len()
            )));
        }
        if self
            .overlay
            .discovery
            .sampled_link
            .take_if(|sampled_link| *sampled_link == link)
            .is_none()
        {
            return Ok(());
        }
        let source = self.links[&link].address;
        for address in addresses {
            if is_plausible_address(address, source) && !self.is_own_address(address) {
                self.overlay.book.add_unverified(address, &mut self.rng);
                self.consider_hole_punch(link, address);
                self.consider_sampled_address(address);
            }
        }
        Ok(())
    }

    pub(super) fn check_reachability(&mut self) {
        let evidence_age = self
            .overlay
            .discovery
            .reached_at
            .map(|time| self.now - time);
        let has_inbound_link = self.links.values().any(|link| link.is_inbound);
        if evidence_age.is_some_and(|age| age > REACHABILITY_LIFETIME) && !has_inbound_link {
            self.overlay.discovery.reached_at = None;
            self.send_status_to_all();
        }
        let Some(link) = self
            .list_preferred_links()
            .into_iter()
            .choose(&mut self.rng)
        else {
            return;
        };
        if evidence_age.is_none_or(|age| age > REACHABILITY_LIFETIME / 3) {
            self.send(link, Channel::Datagram, OverlayMessage::ReachabilityRequest);
        }
        let interval = ((self.now - self.started_at) / 2)
            .clamp(Duration::from_millis(500), MAX_REACHABILITY_INTERVAL);
        self.advance_overlay_timer(OverlayTimer::Reachability, interval);
    }

    /// Prefers an outbound-only neighbor as the prober: the requester has never contacted one.
    pub(super) fn handle_reachability_request(&mut self, link: LinkId) {
        let mut probers = self.list_preferred_links();
        probers.retain(|prober| *prober != link);
        probers.shuffle(&mut self.rng);
        let prober = probers
            .into_iter()
            .min_by_key(|prober| self.links[prober].accepts_inbound());
        if let Some(prober) = prober.filter(|_| self.try_take_probe_token(link)) {
            self.send(
                prober,
                Channel::Datagram,
                OverlayMessage::ProbeRequest(self.links[&link].address),
            );
        }
    }

    pub(super) fn handle_probe_request(&mut self, link: LinkId, address: SocketAddr) {
        if is_plausible_address(address, self.links[&link].address)
            && self.try_take_probe_token(link)
        {
            self.send_ping_probe(address);
        }
    }

    pub(super) fn try_take_probe_token(&mut self, link: LinkId) -> bool {
        self.links
            .get_mut(&link)
            .is_some_and(|state| state.probe_budget.try_take(self.now, 1.0))
    }
}
