//! A member's choice of the guests that the allowance serves during an attack.

use bifrost_record::PeerId;

use super::author_quota::AuthorQuotas;
use super::refusals::RefusalTable;
use super::{AdmissionMessage, QuotaEntry};
use crate::{Channel, Context, LinkId};

/// The members that a member asks for their quotas, in its first attack after a start.
const QUOTA_REQUEST_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct PriorityState {
    pub quotas: AuthorQuotas,
    pub refusals: RefusalTable,
    /// The links on which this peer has asked for quotas, and whether the answer is outstanding.
    asked_links: Vec<(LinkId, bool)>,
    /// The open links on which it has sent its quotas.
    answered_links: Vec<LinkId>,
}

impl Context {
    /// Returns whether `author`, or the address of the guest on `link`, keeps being refused here.
    pub(super) fn is_heavy_requester(&self, link: LinkId, author: PeerId) -> bool {
        let refusals = &self.admission.priority.refusals;
        (self.links.get(&link))
            .is_some_and(|link| refusals.is_heavy_requester(self.now, author, link.address.ip()))
    }

    /// During an attack, asks the oldest neighbors for the quotas from before this peer's start.
    pub(super) fn prepare_quotas(&mut self) {
        if !self.get_allowance_status().is_under_attack {
            return;
        }
        self.admission.priority.quotas.record_attack(self.now);
        while let asked_links = &self.admission.priority.asked_links
            && asked_links.len() < QUOTA_REQUEST_COUNT
            && let Some(link) = (self.links.keys().copied()).find(|link| {
                self.is_trusted_member_link(*link)
                    && asked_links.iter().all(|(asked, _)| asked != link)
            })
        {
            self.admission.priority.asked_links.push((link, true));
            self.send(link, Channel::Control, AdmissionMessage::QuotaRequest);
        }
    }

    pub(super) fn send_quotas(&mut self, link: LinkId) {
        if self.is_trusted_member_link(link)
            && !self.admission.priority.answered_links.contains(&link)
        {
            let state = &mut self.admission.priority;
            state
                .answered_links
                .retain(|link| self.links.contains_key(link));
            state.answered_links.push(link);
            let message = AdmissionMessage::Quotas(state.quotas.list_entries());
            self.send(link, Channel::Control, message);
        }
    }

    pub(super) fn handle_quotas(&mut self, link: LinkId, entries: &[QuotaEntry]) {
        let state = &mut self.admission.priority;
        if let Some((_, is_outstanding)) =
            (state.asked_links.iter_mut()).find(|entry| **entry == (link, true))
        {
            *is_outstanding = false;
            state.quotas.merge_entries(entries);
        }
    }

    /// Lets another member be asked, if the one on `link` has not answered.
    pub(super) fn remove_priority_link(&mut self, link: LinkId) {
        self.admission
            .priority
            .asked_links
            .retain(|entry| *entry != (link, true));
    }
}
