//! *Suspects*: the socket addresses of untrusted neighbors that broke a rule, here or at a member.
//!
//! A ring that loses a link dials the next peer, so a verdict that each peer reaches alone costs a
//! handshake and several requests per identity and peer. Members therefore gossip their verdicts.
//! Nothing proves a report, so it closes no link and never applies to a trusted key.
//! Suspects share a low rate of new links (`suspect_links`). They get nothing from the guest
//! allowance, and no tolerance for ignored pauses.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bifrost_record::{CommunityId, VerifiedEdit, encode};
use serde::{Deserialize, Serialize};

use super::suspect_links::Payments;
use super::{OverlayMessage, OverlayTimer};
use crate::token_bucket::TokenBucket;
use crate::{Channel, CloseReason, Context, Instant, LinkId};

/// The time for which an address stays a suspect after a report.
const SUSPICION_MINUTES: u8 = 60;
const MAX_SUSPECT_COUNT: usize = 4096;
/// Limit on the long-term rate of accepted reports, which bounds the traffic of false ones.
const REPORTS_PER_SECOND: f64 = 2.0;
/// Reports within this time share a message.
const GOSSIP_DELAY: Duration = Duration::from_millis(300);
/// The members that a peer asks for their suspects after its start.
const LIST_REQUEST_COUNT: usize = 2;

/// A hash of a socket address and the community id.
pub type AddressDigest = [u8; 6];

/// One suspect, as members gossip it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SuspectReport {
    pub digest: AddressDigest,
    pub remaining_minutes: u8,
}

pub(super) struct SuspectState {
    table: BTreeMap<AddressDigest, Suspect>,
    report_budget: TokenBucket,
    /// The links on which this peer has asked for the list of suspects.
    asked_links: Vec<LinkId>,
    /// The reports to pass on, each with the link that it came from.
    unsent_reports: Vec<(LinkId, SuspectReport)>,
}

#[derive(Default)]
struct Suspect {
    expires_at: Instant,
    payments: Payments,
}

/// What this module tracks of one neighbor.
pub(crate) struct LinkSuspicion {
    /// Of the address at the handshake. The neighbor can later change `Link::address`.
    pub(super) digest: AddressDigest,
    pub(super) has_offended: bool,
    has_requested_list: bool,
}

impl Default for SuspectState {
    fn default() -> Self {
        Self {
            table: BTreeMap::new(),
            report_budget: TokenBucket::new(REPORTS_PER_SECOND, MAX_SUSPECT_COUNT as f64),
            asked_links: Vec::new(),
            unsent_reports: Vec::new(),
        }
    }
}

impl LinkSuspicion {
    pub(crate) fn new(digest: AddressDigest) -> Self {
        Self {
            digest,
            has_offended: false,
            has_requested_list: false,
        }
    }
}

pub(crate) fn compute_address_digest(
    community: &CommunityId,
    address: SocketAddr,
) -> AddressDigest {
    let address = SocketAddr::new(address.ip().to_canonical(), address.port());
    let hash = blake3::keyed_hash(&community.0, &encode(&address));
    std::array::from_fn(|index| hash.as_bytes()[index])
}

impl Context {
    /// Returns whether the neighbor on `link` is untrusted, and its address is a suspect.
    pub(crate) fn is_suspect_link(&self, link: LinkId) -> bool {
        (self.links.get(&link))
            .is_some_and(|link| !link.is_trusted && self.is_suspect(link.suspicion.digest))
    }

    /// Checks `edit`, which the neighbor on `link` pushed and the roles refuse. No guest pushes its
    /// own unendorsed edit. A new member can, ahead of its grant, so only an attack makes that an
    /// violation; the grant then voids the suspicion.
    pub(crate) fn check_refused_push(&mut self, link: LinkId, edit: &VerifiedEdit) {
        let is_author = (self.links.get(&link))
            .is_some_and(|link| !link.is_trusted && link.peer == edit.author());
        if is_author && edit.endorsement.is_none() && self.is_attack_assumed(link) {
            self.close_offending_link(link, "unendorsed_push");
        }
    }

    pub(super) fn close_offending_link(&mut self, link: LinkId, label: &'static str) {
        self.metrics.add("links", label, 1);
        self.report_suspect(link);
        self.close_link(link, CloseReason::Violation);
    }

    /// Makes the address of the neighbor on `link` a suspect, which a member also gossips.
    pub(super) fn report_suspect(&mut self, link: LinkId) {
        let Some(state) = self.links.get_mut(&link) else {
            return;
        };
        state.suspicion.has_offended = true;
        let report = SuspectReport::from_digest(state.suspicion.digest);
        if self.is_report_new(report) {
            self.insert_suspect(report);
            self.gossip_suspect(link, report);
        }
    }

    pub(super) fn handle_suspect_reports(&mut self, link: LinkId, reports: Vec<SuspectReport>) {
        for report in reports.into_iter().take(MAX_SUSPECT_COUNT) {
            if self.accept_report(link, report) {
                self.gossip_suspect(link, report);
            }
        }
    }

    /// Asks the first members that this peer meets for the reports that it missed while offline.
    pub(super) fn request_suspect_lists(&mut self) {
        while let asked_links = &self.overlay.suspects.asked_links
            && asked_links.len() < LIST_REQUEST_COUNT
            && let Some(link) = (self.links.keys().copied())
                .find(|link| self.is_trusted_member_link(*link) && !asked_links.contains(link))
        {
            self.overlay.suspects.asked_links.push(link);
            self.send(link, Channel::Control, OverlayMessage::SuspectListRequest);
        }
    }

    pub(super) fn send_suspect_list(&mut self, link: LinkId) {
        let is_first_request = (self.links.get_mut(&link))
            .is_some_and(|state| !std::mem::replace(&mut state.suspicion.has_requested_list, true));
        if !is_first_request || self.is_suspect_link(link) {
            return;
        }
        let reports: Vec<_> = (self.overlay.suspects.table.iter())
            .map(|(digest, suspect)| SuspectReport {
                digest: *digest,
                remaining_minutes: ((suspect.expires_at - self.now).as_secs() / 60) as u8,
            })
            .filter(|report| report.remaining_minutes > 0)
            .collect();
        if !reports.is_empty() {
            self.send(link, Channel::Control, OverlayMessage::SuspectList(reports));
        }
    }

    pub(super) fn handle_suspect_list(&mut self, link: LinkId, reports: Vec<SuspectReport>) {
        if self.overlay.suspects.asked_links.contains(&link) {
            for report in reports.into_iter().take(MAX_SUSPECT_COUNT) {
                self.accept_report(link, report);
            }
        }
    }

    pub(super) fn is_suspect(&self, digest: AddressDigest) -> bool {
        (self.overlay.suspects.table.get(&digest))
            .is_some_and(|suspect| self.now < suspect.expires_at)
    }

    /// Returns the links that the suspect with `digest` has bought, if it is in the table.
    pub(super) fn get_payments(&mut self, digest: AddressDigest) -> Option<&mut Payments> {
        Some(&mut self.overlay.suspects.table.get_mut(&digest)?.payments)
    }

    /// The members of an invite that floods are not trusted, so their reports do not count.
    pub(crate) fn is_trusted_member_link(&self, link: LinkId) -> bool {
        self.is_member_link(link) && self.links[&link].is_trusted
    }

    /// Returns whether `report` was new, and has been recorded.
    fn accept_report(&mut self, link: LinkId, report: SuspectReport) -> bool {
        let is_accepted = self.is_trusted_member_link(link)
            && (1..=SUSPICION_MINUTES).contains(&report.remaining_minutes)
            && self.is_report_new(report)
            && self.overlay.suspects.report_budget.try_take(self.now, 1.0);
        if is_accepted {
            self.insert_suspect(report);
        }
        is_accepted
    }

    /// Returns whether `report` at least doubles the remaining time, which ends its gossip.
    fn is_report_new(&self, report: SuspectReport) -> bool {
        (self.overlay.suspects.table.get(&report.digest))
            .is_none_or(|suspect| (suspect.expires_at - self.now) * 2 < report.get_duration())
    }

    fn insert_suspect(&mut self, report: SuspectReport) {
        let table = &mut self.overlay.suspects.table;
        table.entry(report.digest).or_default().expires_at = self.now + report.get_duration();
        if table.len() > MAX_SUSPECT_COUNT
            && let Some((&oldest, _)) = table.iter().min_by_key(|(_, suspect)| suspect.expires_at)
        {
            table.remove(&oldest);
        }
        self.metrics.add("suspects", "recorded", 1);
    }

    fn gossip_suspect(&mut self, source: LinkId, report: SuspectReport) {
        if self.roles.is_member(&self.peer_id()) {
            self.overlay.suspects.unsent_reports.push((source, report));
            self.advance_overlay_timer(OverlayTimer::SuspectGossip, GOSSIP_DELAY);
        }
    }

    /// Passes the new reports on to members, and to the reachable guests that this peer announces to.
    pub(super) fn send_suspect_reports(&mut self) {
        let unsent_reports = std::mem::take(&mut self.overlay.suspects.unsent_reports);
        let mut links = self.choose_member_gossip_links(None);
        links.extend(self.list_link_ids().into_iter().filter(|link| {
            !self.is_member_link(*link)
                && self.links[link].accepts_inbound()
                && self.is_announcement_link(*link)
                && !self.is_suspect_link(*link)
        }));
        for link in links {
            let reports: Vec<_> = (unsent_reports.iter())
                .filter(|(source, _)| *source != link)
                .map(|(_, report)| *report)
                .collect();
            if !reports.is_empty() {
                self.send(
                    link,
                    Channel::Datagram,
                    OverlayMessage::SuspectReports(reports),
                );
            }
        }
    }
}

impl SuspectReport {
    /// Returns a new report of `address`.
    pub fn from_address(community: &CommunityId, address: SocketAddr) -> Self {
        Self::from_digest(compute_address_digest(community, address))
    }

    fn from_digest(digest: AddressDigest) -> Self {
        Self {
            digest,
            remaining_minutes: SUSPICION_MINUTES,
        }
    }

    fn get_duration(self) -> Duration {
        Duration::from_secs(60 * u64::from(self.remaining_minutes))
    }
}
