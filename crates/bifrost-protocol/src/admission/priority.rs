//! A member's choice of the guests that the allowance serves during an attack.

use bifrost_record::PeerId;

use super::Admission;
use super::author_quota::AuthorQuotas;
use crate::message::admission::{AdmissionMessage, QuotaEntry};
use crate::trust::refusals::RefusalTable;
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

impl Admission {
    /// Returns whether `author`, or the address of the guest on `link`, keeps being refused here.
    pub(super) fn is_heavy_requester(
        &self,
        context: &Context,
        link: LinkId,
        author: PeerId,
    ) -> bool {
        let refusals = &self.priority.refusals;
        (context.links.get(&link))
            .is_some_and(|link| refusals.is_heavy_requester(context.now, author, link.address.ip()))
    }

    /// During an attack, asks the oldest neighbors for the quotas from before this peer's start.
    pub(super) fn prepare_quotas(&mut self, context: &mut Context) {
        if !context.get_allowance_status().is_under_attack {
            return;
        }
        self.priority.quotas.record_attack(context.now);
        while let asked_links = &self.priority.asked_links
            && asked_links.len() < QUOTA_REQUEST_COUNT
            && let Some(link) = (context.links.keys().copied()).find(|link| {
                context.is_trusted_member_link(*link)
                    && asked_links.iter().all(|(asked, _)| asked != link)
            })
        {
            self.priority.asked_links.push((link, true));
            context.send(link, Channel::Control, AdmissionMessage::QuotaRequest);
        }
    }

    pub(super) fn send_quotas(&mut self, context: &mut Context, link: LinkId) {
        if context.is_trusted_member_link(link) && !self.priority.answered_links.contains(&link) {
            let state = &mut self.priority;
            state
                .answered_links
                .retain(|link| context.links.contains_key(link));
            state.answered_links.push(link);
            let message = AdmissionMessage::Quotas(state.quotas.list_entries());
            context.send(link, Channel::Control, message);
        }
    }

    pub(super) fn handle_quotas(&mut self, link: LinkId, entries: &[QuotaEntry]) {
        let state = &mut self.priority;
        if let Some((_, is_outstanding)) =
            (state.asked_links.iter_mut()).find(|entry| **entry == (link, true))
        {
            *is_outstanding = false;
            state.quotas.merge_entries(entries);
        }
    }

    /// Lets another member be asked, if the one on `link` has not answered.
    pub(super) fn remove_priority_link(&mut self, link: LinkId) {
        self.priority
            .asked_links
            .retain(|entry| *entry != (link, true));
    }
}
