//! *Suspects*: the socket addresses of untrusted neighbors that broke a rule, here or at a member.
//!
//! A ring that loses a link dials the next peer, so a verdict that each peer reaches alone costs a
//! handshake and several requests per identity and peer. Members therefore gossip their verdicts.
//! Nothing proves a report, so it closes no link and never applies to a trusted key.
//! Suspects share a low rate of new links (`suspect_links`). They get nothing from the guest
//! allowance, and no tolerance for ignored pauses.

use std::time::Duration;

use bifrost_record::VerifiedEdit;

use super::{Membership, MembershipTimer};
use crate::message::membership::{MembershipMessage, SUSPICION_MINUTES, SuspectReport};
use crate::scheduler::quotas::{Account, Resource};
use crate::{Channel, CloseReason, Context, LinkId};

const MAX_SUSPECT_COUNT: usize = 4096;
/// Reports within this time share a message.
const GOSSIP_DELAY: Duration = Duration::from_millis(300);
/// The members that a peer asks for their suspects after its start.
const LIST_REQUEST_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct SuspectState {
    /// The links on which this peer has asked for the list of suspects.
    asked_links: Vec<LinkId>,
    /// The reports to pass on, each with the link that it came from.
    unsent_reports: Vec<(LinkId, SuspectReport)>,
}

impl Membership {
    /// Checks `edit`, which the neighbor on `link` pushed and the roles refuse. No guest pushes its
    /// own unendorsed edit. A new member can, ahead of its grant, so only an attack makes that an
    /// violation; the grant then voids the suspicion.
    pub(crate) fn check_refused_push(
        &mut self,
        context: &mut Context,
        link: LinkId,
        edit: &VerifiedEdit,
    ) {
        let is_author = (context.links.get(&link))
            .is_some_and(|link| !link.is_trusted && link.peer == edit.author());
        if is_author && edit.endorsement.is_none() && context.is_attack_assumed(link) {
            self.close_violating_link(context, link, "unendorsed_push");
        }
    }

    pub(crate) fn close_violating_link(
        &mut self,
        context: &mut Context,
        link: LinkId,
        label: &'static str,
    ) {
        context.metrics.add("links", label, 1);
        self.report_suspect(context, link);
        self.close_link(context, link, CloseReason::Violation);
    }

    /// Makes the address of the neighbor on `link` a suspect, which a member also gossips.
    pub(super) fn report_suspect(&mut self, context: &mut Context, link: LinkId) {
        let Some(state) = context.links.get_mut(&link) else {
            return;
        };
        state.suspicion.has_violation = true;
        let report = SuspectReport::from_digest(state.suspicion.digest);
        if self.is_report_new(context, report) {
            self.insert_suspect(context, report);
            self.gossip_suspect(context, link, report);
        }
    }

    pub(super) fn handle_suspect_reports(
        &mut self,
        context: &mut Context,
        link: LinkId,
        reports: Vec<SuspectReport>,
    ) {
        for report in reports.into_iter().take(MAX_SUSPECT_COUNT) {
            if self.accept_report(context, link, report) {
                self.gossip_suspect(context, link, report);
            }
        }
    }

    /// Asks the first members that this peer meets for the reports that it missed while offline.
    pub(super) fn request_suspect_lists(&mut self, context: &mut Context) {
        while let asked_links = &self.suspect_gossip.asked_links
            && asked_links.len() < LIST_REQUEST_COUNT
            && let Some(link) = (context.links.keys().copied())
                .find(|link| context.is_trusted_member_link(*link) && !asked_links.contains(link))
        {
            self.suspect_gossip.asked_links.push(link);
            context.send(
                link,
                Channel::Control,
                MembershipMessage::SuspectListRequest,
            );
        }
    }

    pub(super) fn send_suspect_list(&mut self, context: &mut Context, link: LinkId) {
        let is_first_request = (context.links.get_mut(&link))
            .is_some_and(|state| !std::mem::replace(&mut state.suspicion.has_requested_list, true));
        if !is_first_request || context.is_suspect_link(link) {
            return;
        }
        let reports: Vec<_> = (context.suspects.iter())
            .map(|(digest, suspect)| SuspectReport {
                digest: *digest,
                remaining_minutes: ((suspect.expires_at - context.now).as_secs() / 60) as u8,
            })
            .filter(|report| report.remaining_minutes > 0)
            .collect();
        if !reports.is_empty() {
            context.send(
                link,
                Channel::Control,
                MembershipMessage::SuspectList(reports),
            );
        }
    }

    pub(super) fn handle_suspect_list(
        &mut self,
        context: &mut Context,
        link: LinkId,
        reports: Vec<SuspectReport>,
    ) {
        if self.suspect_gossip.asked_links.contains(&link) {
            for report in reports.into_iter().take(MAX_SUSPECT_COUNT) {
                self.accept_report(context, link, report);
            }
        }
    }

    /// Returns whether `report` was new, and has been recorded.
    fn accept_report(
        &mut self,
        context: &mut Context,
        link: LinkId,
        report: SuspectReport,
    ) -> bool {
        let is_accepted = context.is_trusted_member_link(link)
            && (1..=SUSPICION_MINUTES).contains(&report.remaining_minutes)
            && self.is_report_new(context, report)
            && context.try_acquire(Resource::SuspectReports, Account::Everyone, 1.0);
        if is_accepted {
            self.insert_suspect(context, report);
        }
        is_accepted
    }

    /// Returns whether `report` at least doubles the remaining time, which ends its gossip.
    fn is_report_new(&self, context: &Context, report: SuspectReport) -> bool {
        (context.suspects.get(&report.digest))
            .is_none_or(|suspect| (suspect.expires_at - context.now) * 2 < report.get_duration())
    }

    fn insert_suspect(&mut self, context: &mut Context, report: SuspectReport) {
        let table = &mut context.suspects;
        table.entry(report.digest).or_default().expires_at = context.now + report.get_duration();
        if table.len() > MAX_SUSPECT_COUNT
            && let Some((&oldest, _)) = table.iter().min_by_key(|(_, suspect)| suspect.expires_at)
        {
            table.remove(&oldest);
        }
        context.metrics.add("suspects", "recorded", 1);
    }

    fn gossip_suspect(&mut self, context: &mut Context, source: LinkId, report: SuspectReport) {
        if context.roles.is_member(&context.peer_id()) {
            self.suspect_gossip.unsent_reports.push((source, report));
            context.advance_membership_timer(MembershipTimer::SuspectGossip, GOSSIP_DELAY);
        }
    }

    /// Passes the new reports on to members, and to the reachable guests that this peer announces to.
    pub(super) fn send_suspect_reports(&mut self, context: &mut Context) {
        let unsent_reports = std::mem::take(&mut self.suspect_gossip.unsent_reports);
        let mut links = context.choose_member_gossip_links(None);
        links.extend(context.list_link_ids().into_iter().filter(|link| {
            !context.is_member_link(*link)
                && context.links[link].accepts_inbound()
                && context.is_announcement_link(*link)
                && !context.is_suspect_link(*link)
        }));
        for link in links {
            let reports: Vec<_> = (unsent_reports.iter())
                .filter(|(source, _)| *source != link)
                .map(|(_, report)| *report)
                .collect();
            if !reports.is_empty() {
                context.send(
                    link,
                    Channel::Datagram,
                    MembershipMessage::SuspectReports(reports),
                );
            }
        }
    }
}
