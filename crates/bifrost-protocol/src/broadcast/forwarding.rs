//! Receiving an edit, and sending it on along its stripe.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use bifrost_record::{VerifiedEdit, encode};

use super::flow_rate::FlowLoad;
use super::recent::RecentEdit;
use super::retransmission::Hop;
use super::{BroadcastMessage, Tag};
use crate::message::{Message, Violation};
use crate::packing::{AddressedEdit, UnpackError};

use crate::store::StoreError;
use crate::{Acceptance, Channel, LinkId, Peer};

/// Edits that arrived ahead of the grant or roster that makes them valid.
const MAX_PARKED_COUNT: usize = 32;

/// An edit is sent towards at most this many roots.
const MAX_STRIPES_PER_EDIT: u32 = 3;

/// How an edit travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Path {
    FromRoot(usize),
    ToRoot(usize),
    /// No stripe has been chosen yet.
    Unrouted,
}

#[derive(Default)]
pub(super) struct ForwardingState {
    parked: VecDeque<(VerifiedEdit, Path, LinkId)>,
}

impl Peer {
    /// Offers `edit` to the catalog and, if it wins, pushes it to the whole network from here.
    pub(crate) fn publish_edit(&mut self, edit: &VerifiedEdit) -> Acceptance {
        let acceptance = self.accept_edit(edit);
        if self.is_worth_forwarding(edit, &acceptance) {
            if !self.broadcast.recent.contains(&edit.header.signature) {
                self.cache_recent_edit(edit, self.pack_edit(edit), None, FlowLoad::Normal);
            }
            self.forward_edit(
                Tag::from_signature(&edit.header.signature),
                Path::Unrouted,
                None,
            );
        }
        acceptance
    }

    /// Returns whether the edit with `signature` was recently pushed to or by this peer.
    pub(crate) fn was_pushed(&self, signature: &bifrost_record::Signature) -> bool {
        self.broadcast.recent.contains(signature)
    }

    pub(crate) fn handle_winner_for_broadcast(&mut self, edit: &VerifiedEdit) {
        self.broadcast.recent.add_winner(
            edit.id(),
            Tag::from_signature(&edit.header.signature),
            self.now,
        );
    }

    /// Retries the edits that the previous roles refused.
    pub(crate) fn apply_roles_to_broadcast(&mut self) {
        for (edit, path, link) in std::mem::take(&mut self.broadcast.forwarding.parked) {
            self.accept_pushed_edit(link, path, &edit, None);
        }
    }

    pub(super) fn handle_push(
        &mut self,
        link: LinkId,
        path: Path,
        packed: AddressedEdit,
    ) -> Result<(), Violation> {
        let tag = Tag::from_signature(&packed.edit.signature);
        if let Path::ToRoot(_) = path {
            self.send(
                link,
                Channel::Datagram,
                BroadcastMessage::Acknowledgement(tag),
            );
        }
        self.record_delivery(link, tag);
        self.receive_edit(link, path, packed)
    }

    pub(super) fn receive_edit(
        &mut self,
        link: LinkId,
        path: Path,
        packed: AddressedEdit,
    ) -> Result<(), Violation> {
        let tag = Tag::from_signature(&packed.edit.signature);
        if self.broadcast.recent.contains(&packed.edit.signature) {
            self.metrics.add("pushes", "duplicate", 1);
            self.forward_edit(tag, path, Some(link));
            return Ok(());
        }
        if self
            .broadcast
            .neighbors
            .get(&link)
            .is_none_or(|neighbor| neighbor.waste_budget.get_tokens(self.now) < 1.0)
        {
            self.metrics.add("pushes", "ignored", 1);
            return Ok(());
        }
        match self.unpack_edit(&packed) {
            Ok(edit) => {
                if !self.accept_pushed_edit(link, path, &edit, Some(packed)) {
                    self.try_charge_waste(link, 1.0);
                }
            }
            Err(UnpackError::Unresolved) => {
                self.metrics.add("pushes", "unresolved", 1);
                self.try_charge_waste(link, 1.0);
                self.request_whole_edit(link, tag, path);
            }
            Err(UnpackError::Violation(violation)) => return Err(violation),
        }
        Ok(())
    }

    /// Returns whether the edit was new. `packed` is the form to forward, if it is compact.
    fn accept_pushed_edit(
        &mut self,
        link: LinkId,
        path: Path,
        edit: &VerifiedEdit,
        packed: Option<AddressedEdit>,
    ) -> bool {
        let tag = Tag::from_signature(&edit.header.signature);
        self.stop_pulling(tag);
        let acceptance = self.accept_edit(edit);
        if self.is_worth_forwarding(edit, &acceptance) {
            self.metrics.add("pushes", "accepted", 1);
            if let Some(neighbor) = self.broadcast.neighbors.get_mut(&link) {
                neighbor.routes.credit_delivery();
            }
            let packed = packed.filter(|packed| !packed.is_whole() || edit.parent().is_none());
            let packed = packed.unwrap_or_else(|| self.pack_edit(edit));
            // A pull that overtook the push has metered the edit.
            let age = match acceptance {
                Acceptance::AlreadyWinner => Duration::MAX,
                _ => Duration::ZERO,
            };
            match self.meter_edit(edit, encode(&packed).len(), age) {
                FlowLoad::Throttled => {
                    self.metrics.add("pushes", "throttled", 1);
                    self.charge_grant_rate(edit);
                    self.advertise_unpushed_winners();
                }
                load => {
                    self.cache_recent_edit(edit, packed, Some(link), load);
                    self.forward_edit(tag, path, Some(link));
                }
            }
            return true;
        }
        match acceptance {
            Acceptance::Refused(_) => {
                let parked = &mut self.broadcast.forwarding.parked;
                if parked.len() >= MAX_PARKED_COUNT {
                    parked.pop_front();
                }
                parked.push_back((edit.clone(), path, link));
                self.request_role_reconciliation(link);
                self.check_refused_push(link, edit);
            }
            Acceptance::StoreFailed(StoreError::Corrupt(_)) => {
                self.refetch_corrupt_winner(edit.key())
            }
            Acceptance::StoreBusy | Acceptance::StoreFailed(_) => self.request_pull(link),
            Acceptance::Won | Acceptance::AlreadyWinner | Acceptance::Superseded { .. } => {}
        }
        false
    }

    /// Anyone can replay an old valid edit, so only news travels on: a winner that custody or
    /// anti-entropy brought a moment earlier, and the loser of a race, which may yet be a base.
    fn is_worth_forwarding(&self, edit: &VerifiedEdit, acceptance: &Acceptance) -> bool {
        match acceptance {
            Acceptance::Won => true,
            Acceptance::AlreadyWinner => self.broadcast.recent.is_new_winner(edit.id()),
            Acceptance::Superseded { winner } => {
                winner.parent() == edit.parent() && self.broadcast.recent.is_new_winner(winner.id())
                    || self.broadcast.recent.is_new_winner(edit.id())
            }
            Acceptance::Refused(_) | Acceptance::StoreBusy | Acceptance::StoreFailed(_) => false,
        }
    }

    fn cache_recent_edit(
        &mut self,
        edit: &VerifiedEdit,
        packed: AddressedEdit,
        source: Option<LinkId>,
        load: FlowLoad,
    ) {
        let tag = Tag::from_signature(&edit.header.signature);
        let recent_edit = RecentEdit {
            id: edit.id(),
            packed_bytes: encode(&packed).len(),
            packed,
            priority: self.compute_priority(edit, load),
            forwarded_stripes: 0,
            is_routed: false,
        };
        self.record_allowance_size(edit, recent_edit.packed_bytes);
        self.broadcast.recent.insert(tag, recent_edit, self.now);
        self.confirm_broadcast(tag);
        self.queue_announcements(tag, source);
    }

    /// Sends a recent edit on, once per stripe. `source` is the neighbor that it came from.
    fn forward_edit(&mut self, tag: Tag, path: Path, source: Option<LinkId>) {
        let Some(edit) = self.broadcast.recent.get_mut(tag) else {
            return;
        };
        let was_routed = std::mem::replace(&mut edit.is_routed, true);
        match path {
            Path::FromRoot(stripe) => self.forward_on_stripe(tag, stripe, source, false),
            Path::ToRoot(stripe) => self.forward_on_stripe(tag, stripe, source, true),
            Path::Unrouted if was_routed => {}
            Path::Unrouted => {
                if !self.send_on_new_stripe(tag, None) {
                    let links = self
                        .list_usable_link_ids()
                        .into_iter()
                        .filter(|link| Some(*link) != source)
                        .collect();
                    self.metrics.add("pushes", "flooded", 1);
                    self.send_edit(tag, links, BroadcastMessage::Flood);
                }
            }
        }
    }

    pub(super) fn send_on_new_stripe(&mut self, tag: Tag, excluded_link: Option<LinkId>) -> bool {
        let used_stripes = self
            .broadcast
            .recent
            .get(tag)
            .map_or(u64::MAX, |edit| edit.forwarded_stripes);
        let stripe = self.select_stripe(used_stripes, excluded_link);
        stripe
            .inspect(|stripe| self.forward_on_stripe(tag, *stripe, None, true))
            .is_some()
    }

    fn forward_on_stripe(
        &mut self,
        tag: Tag,
        stripe: usize,
        source: Option<LinkId>,
        is_to_root: bool,
    ) {
        let Some(edit) = self.broadcast.recent.get_mut(tag) else {
            return;
        };
        if edit.forwarded_stripes >> stripe & 1 == 1
            || edit.forwarded_stripes.count_ones() >= MAX_STRIPES_PER_EDIT
        {
            return;
        }
        edit.forwarded_stripes |= 1 << stripe;
        self.broadcast.stripes[stripe].edit_count += 1.0;
        let parent = self.broadcast.stripes[stripe].parent;
        if let Some(parent) = parent.filter(|parent| is_to_root && Some(*parent) != source) {
            self.push_edit(
                tag,
                Hop {
                    stripe: stripe as u8,
                    is_to_root,
                },
                vec![parent],
            );
        }
        let mut children: Vec<_> = self
            .list_children(stripe)
            .filter(|link| Some(*link) != source)
            .collect();
        children.retain(|link| {
            self.links
                .get(link)
                .is_some_and(|state| state.is_responsive)
        });
        // Each packet takes some microseconds to send, so the longest paths go first.
        children.sort_by_key(|link| {
            let state = &self.links[link];
            Reverse((state.is_trusted, state.round_trip))
        });
        self.push_edit(
            tag,
            Hop {
                stripe: stripe as u8,
                is_to_root: false,
            },
            children,
        );
    }

    /// Encodes a recent edit once, and queues it for each of `links`.
    pub(super) fn send_edit(
        &mut self,
        tag: Tag,
        links: Vec<LinkId>,
        wrap: impl FnOnce(AddressedEdit) -> BroadcastMessage,
    ) {
        if let Some(edit) = self.broadcast.recent.get(tag).filter(|_| !links.is_empty()) {
            let bytes = encode(&Message::from(wrap(edit.packed.clone())));
            self.enqueue_push(edit.priority, bytes, links);
        }
    }
}
