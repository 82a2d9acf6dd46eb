//! Opening and closing links.

use std::net::SocketAddr;
use std::time::Duration;

use bifrost_record::PeerId;

use super::selection::ANSWER_LIFETIME;
use super::{LinkPurpose, OverlayMessage, OverlayTimer, Status};
use crate::links::Link;
use crate::message::Violation;
use crate::{Channel, CloseReason, Context, LinkId, Output};

/// Two links to one peer that open within this time are the result of simultaneous dials.
const SIMULTANEOUS_DIAL_WINDOW: Duration = Duration::from_secs(3);
/// Every link lives this long, so that a newcomer gets addresses even from a full peer.
const MIN_LINK_LIFETIME: Duration = Duration::from_secs(3);
/// The time that routes get to move off a link before it closes.
const CLOSING_DELAY: Duration = Duration::from_secs(1);
const BAN_DURATION: Duration = Duration::from_secs(600);
const MAX_BAN_COUNT: usize = 1024;
/// After a link to an address closes, a peer with other neighbors tries other addresses first.
const REDIAL_BACKOFF: Duration = Duration::from_secs(10);

impl Context {
    pub(crate) fn open_link(
        &mut self,
        link: LinkId,
        peer: PeerId,
        address: SocketAddr,
        is_inbound: bool,
        round_trip: Duration,
    ) {
        let dial = if is_inbound {
            None
        } else {
            self.overlay.dials.remove(&address)
        };
        if peer == self.peer_id() {
            self.overlay.book.entries.remove(&address);
        }
        let admission = match is_inbound && !self.admit_inbound_link(&peer, address) {
            true => Err(CloseReason::Violation),
            false => self.make_room_for_link(&peer, is_inbound),
        };
        if let Err(reason) = admission {
            self.outputs.push_back(Output::Close { link, reason });
            self.delay_redial(address);
            return;
        }
        if is_inbound {
            self.record_inbound_packet(address);
        } else {
            self.record_neighbor_address(address, peer, round_trip);
        }
        if !self.links.values().any(Link::is_usable) {
            self.resume_discovery();
        }
        if !std::mem::replace(&mut self.overlay.has_had_neighbor, true) {
            self.overlay.book.add_unverified(address, &mut self.rng);
            self.save_address_book();
        }
        if self.ticket.addresses.is_empty() {
            self.ticket.addresses.push(address);
            self.outputs
                .push_back(Output::SaveTicket(Box::new(self.ticket.clone())));
        }
        // On a slow link, the handshakes of a start wait for each other. The probe went before them.
        let entry = self.overlay.book.entries.get(&address);
        let probe_round_trip = entry
            .filter(|entry| {
                entry
                    .answer
                    .is_some_and(|(time, _)| self.now - time < ANSWER_LIFETIME)
            })
            .and_then(|entry| entry.probe_round_trip);
        let round_trip = round_trip.min(probe_round_trip.unwrap_or(round_trip));
        let state = Link {
            purpose: dial.map_or(LinkPurpose::Other, |dial| dial.purpose),
            pinned_until: self.now + MIN_LINK_LIFETIME,
            ..self.create_link(peer, address, is_inbound, round_trip)
        };
        self.links.insert(link, state);
        self.metrics.add("links", "opened", 1);
        self.send(
            link,
            Channel::Control,
            OverlayMessage::Status(self.get_own_status()),
        );
        if is_inbound {
            self.send(
                link,
                Channel::Control,
                OverlayMessage::ObservedAddress(address),
            );
        }
        self.advance_overlay_timer(OverlayTimer::Liveness, Duration::from_secs(1));
        self.advance_overlay_timer(OverlayTimer::Selection, MIN_LINK_LIFETIME);
        self.request_suspect_lists();
        self.on_link_opened(link);
    }

    /// Decides whether a new link to `peer` stays, and closes the link that it replaces.
    fn make_room_for_link(&mut self, peer: &PeerId, is_inbound: bool) -> Result<(), CloseReason> {
        if *peer == self.peer_id() {
            return Err(CloseReason::Duplicate);
        }
        if self.is_banned(peer) {
            return Err(CloseReason::Violation);
        }
        if let Some(existing) = self.find_link(peer) {
            let state = &self.links[&existing];
            let is_simultaneous = state.is_inbound != is_inbound
                && self.now - state.opened_at < SIMULTANEOUS_DIAL_WINDOW;
            // Both sides keep the link that the lower key dialed.
            if is_simultaneous && is_inbound != (*peer < self.peer_id()) {
                return Err(CloseReason::Duplicate);
            }
            self.close_link(existing, CloseReason::Duplicate);
        }
        let inbound_count = self.links.values().filter(|link| link.is_inbound).count();
        if is_inbound && inbound_count >= 2 * self.get_inbound_link_limit() {
            let untrusted_links = self
                .links
                .iter()
                .filter(|(_, link)| link.is_inbound && !link.is_trusted);
            let newest = untrusted_links
                .max_by_key(|(_, link)| link.opened_at)
                .map(|(id, _)| *id);
            let victim = newest
                .filter(|_| self.is_trusted(peer))
                .ok_or(CloseReason::Surplus)?;
            self.close_link(victim, CloseReason::Surplus);
        }
        Ok(())
    }

    pub(super) fn handle_status(&mut self, link: LinkId, status: Status) {
        let Some(state) = self.links.get_mut(&link) else {
            return;
        };
        let previous = state.status.replace(status);
        let (address, peer, round_trip) = (state.address, state.peer, state.round_trip);
        if status.accepts_inbound {
            self.record_neighbor_address(address, peer, round_trip);
        }
        if previous != Some(status) {
            self.on_link_changed(link);
        }
    }

    /// Warns the neighbor, and closes `link` a little later.
    pub(super) fn retire_link(&mut self, link: LinkId) {
        self.send(link, Channel::Datagram, OverlayMessage::Closing);
        self.mark_closing(link);
    }

    pub(super) fn mark_closing(&mut self, link: LinkId) {
        if let Some(state) = self
            .links
            .get_mut(&link)
            .filter(|state| state.closes_at.is_none())
        {
            state.closes_at = Some(self.now + CLOSING_DELAY);
            self.advance_overlay_timer(OverlayTimer::Liveness, CLOSING_DELAY);
            self.advance_overlay_timer(OverlayTimer::Selection, Duration::ZERO);
            self.on_link_changed(link);
        }
    }

    pub(crate) fn close_link(&mut self, link: LinkId, reason: CloseReason) {
        if self.links.contains_key(&link) {
            // Without these, either end would take a root at the other for dead.
            if self.is_root() {
                self.send(link, Channel::Control, OverlayMessage::Closing);
            }
            if reason == CloseReason::Duplicate {
                self.forget_offers(link);
            }
            self.outputs.push_back(Output::Close { link, reason });
            self.remove_link(link);
        }
    }

    pub(crate) fn remove_link(&mut self, link: LinkId) {
        let Some(state) = self.links.remove(&link) else {
            return;
        };
        self.metrics.add("links", "closed", 1);
        self.record_contact(state.address);
        self.record_former_neighbor(&state);
        self.delay_redial(state.address);
        self.advance_overlay_timer(OverlayTimer::Selection, Duration::ZERO);
        self.on_link_closed(link);
    }

    pub(super) fn delay_redial(&mut self, address: SocketAddr) {
        let backoff = if self.links.len() < 2 {
            Duration::from_millis(500)
        } else {
            REDIAL_BACKOFF
        };
        if let Some(entry) = self.overlay.book.entries.get_mut(&address) {
            entry.answer = None;
            entry.backoff_until = self.now + backoff;
        }
    }

    pub(super) fn is_banned(&self, peer: &PeerId) -> bool {
        (self.overlay.banned_until.get(peer)).is_some_and(|time| *time > self.now)
    }

    /// Closes `link`, refuses its key for [`BAN_DURATION`], and makes its address a suspect.
    pub(crate) fn ban_neighbor(&mut self, link: LinkId, violation: &Violation) {
        let Some(state) = self.links.get(&link) else {
            return;
        };
        tracing::debug!(peer = %state.peer, %violation, "closing a link after a protocol violation");
        let bans = &mut self.overlay.banned_until;
        if bans.len() >= MAX_BAN_COUNT {
            let oldest = bans
                .iter()
                .min_by_key(|(_, time)| **time)
                .map(|(peer, _)| *peer);
            bans.retain(|peer, _| Some(*peer) != oldest);
        }
        bans.insert(state.peer, self.now + BAN_DURATION);
        self.metrics.add("links", "violation", 1);
        self.report_suspect(link);
        self.close_link(link, CloseReason::Violation);
    }
}
