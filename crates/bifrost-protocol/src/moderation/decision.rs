//! Accepting or rejecting an edit of the review queue, and telling its author.

use std::collections::VecDeque;
use std::time::Duration;

use bifrost_record::{
    Body, EditId, EditKind, EndorsementKind, MAX_REASON_BYTES, Payload, PeerId, RecordError,
    RecordKind, Signed, Validity, VerifiedEdit, decode, encode,
};
use serde::{Deserialize, Serialize};

use super::{DECISION_PREFIX, LogAction, LogEntry, ModerationMessage, make_key};
use crate::admission::is_plausible_successor;
use crate::authority::{CommandError, ShortId, shorten_id};
use crate::message::Violation;
use crate::routing::{Route, SearchTarget, push_bounded};
use crate::store::{StoreError, Table};
use crate::{Event, Instant, Peer};

/// A decision is pushed to the peers that a search finds within this time. Others learn of it when
/// they next offer the edit.
const PUSH_PERIOD: Duration = Duration::from_secs(3);
const MAX_PUSHED_COUNT: usize = 16;

/// A moderator's verdict on a pending edit or a proposal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReviewDecision {
    pub moderator: PeerId,
    pub edit: EditId,
    /// The version that carries the accepted text: the edit itself, or the moderator's edit that
    /// applies it. `None` means rejected.
    pub accepted_as: Option<EditId>,
    pub reason: String,
    pub timestamp_ms: u64,
}

#[derive(Default)]
pub(super) struct DecisionState {
    /// This peer's latest decisions, each with the edit's author and the end of its push.
    recent: VecDeque<(Signed<ReviewDecision>, PeerId, Instant)>,
}

impl Payload for ReviewDecision {
    const KIND: RecordKind = RecordKind::ReviewDecision;
    const NAME: &'static str = "review decision";

    fn get_signer(&self) -> PeerId {
        self.moderator
    }

    fn check_structure(&self) -> Result<(), RecordError> {
        check_reason(&self.reason)
    }
}

pub(super) fn check_reason(reason: &str) -> Result<(), RecordError> {
    match reason.len() {
        ..=MAX_REASON_BYTES => Ok(()),
        size => Err(RecordError::TooLarge {
            field: "reason",
            size,
            limit: MAX_REASON_BYTES,
        }),
    }
}

/// Returns `current` with the fields that differ between `base` and `proposed`.
fn merge_bodies(base: &Body, proposed: &Body, current: &Body) -> Body {
    fn merge_field<T: Clone + PartialEq>(base: &T, proposed: &T, current: &T) -> T {
        if proposed == base { current } else { proposed }.clone()
    }
    if proposed.deleted || current.deleted {
        return proposed.clone();
    }
    Body {
        title: merge_field(&base.title, &proposed.title, &current.title),
        tags: merge_field(&base.tags, &proposed.tags, &current.tags),
        synopsis: merge_field(&base.synopsis, &proposed.synopsis, &current.synopsis),
        ..proposed.clone()
    }
}

impl Peer {
    /// Accepts or rejects the edit `id` of the review queue. Confirm the result with
    /// [`Self::run_when_durable`].
    ///
    /// An accepted pending edit is endorsed as it is. A proposal, or an edit that was outranked
    /// meanwhile, becomes a new fix that changes the same fields and keeps the protection.
    pub fn decide_review(
        &mut self,
        id: &EditId,
        is_accepted: bool,
        reason: &str,
    ) -> Result<ReviewDecision, CommandError> {
        self.check_moderator()?;
        check_reason(reason)?;
        let edit = self
            .read_queued_edit(&shorten_id(id))?
            .filter(|edit| edit.id() == *id);
        let edit = edit.ok_or_else(|| {
            CommandError::NotFound(format!("edit {id} is not in the review queue"))
        })?;
        let decision = ReviewDecision {
            moderator: self.peer_id(),
            edit: *id,
            accepted_as: is_accepted
                .then(|| self.publish_accepted_edit(&edit))
                .transpose()?,
            reason: reason.to_owned(),
            timestamp_ms: self.unix_ms,
        };
        let signed = self
            .identity
            .sign(&self.community, decision.clone())?
            .into_signed();
        self.store_decision(&edit, &signed, true)?;
        let author = edit.author();
        self.run_when_durable(move |peer| {
            let entry = (signed, author, peer.now + PUSH_PERIOD);
            push_bounded(
                &mut peer.moderation.decisions.recent,
                entry,
                MAX_PUSHED_COUNT,
            );
            peer.remove_route(&author);
            peer.send_recent_decisions(&author);
            if peer.find_route(&author).is_none() {
                peer.start_search(SearchTarget::from_keys(&[author]), 2);
            }
            peer.contact_moderators(0);
        });
        Ok(decision)
    }

    /// Returns the decision on an own edit, or on one that was in this peer's review queue.
    pub fn get_review_decision(&self, id: &EditId) -> Result<Option<ReviewDecision>, StoreError> {
        Ok(self.read_decision(&id.0)?.map(|signed| signed.payload))
    }

    fn publish_accepted_edit(&mut self, edit: &VerifiedEdit) -> Result<EditId, CommandError> {
        let winner = self.reader.get_winner(edit.key())?;
        let is_endorsable =
            matches!(
                self.roles.check_edit(edit),
                Validity::Pending | Validity::Valid
            ) && is_plausible_successor(edit.rank(), winner.as_ref().map(VerifiedEdit::rank));
        if is_endorsable {
            let edit = self.sign_endorsement(edit, EndorsementKind::Review)?;
            self.publish_edit(&edit);
            return Ok(edit.id());
        }
        let parent = edit
            .parent()
            .map(|id| self.reader.get_edit(&id))
            .transpose()?
            .flatten();
        let mut body = match (&parent, &winner) {
            (Some(parent), Some(winner)) => merge_bodies(&parent.body, &edit.body, &winner.body),
            _ => edit.body.clone(),
        };
        body.summary = format!("Accepted edit {} by {}", edit.id(), edit.author());
        let protected = winner.as_ref().is_some_and(VerifiedEdit::is_protected);
        let kind = EditKind::Fix { protected };
        let fix = self.identity.sign_edit(
            &self.community,
            edit.video(),
            winner.as_ref(),
            kind,
            body,
            self.get_signing_context(),
        )?;
        self.submit_signed_edit(&fix);
        Ok(fix.id())
    }

    /// Returns the decision on the edit whose id starts with `id_prefix`.
    fn read_decision(
        &self,
        id_prefix: &[u8],
    ) -> Result<Option<Signed<ReviewDecision>>, StoreError> {
        let prefix = make_key(DECISION_PREFIX, id_prefix);
        let entry = self.reader.list_metadata(Table::Review, &prefix, 1)?.pop();
        Ok(entry
            .filter(|(key, _)| key.starts_with(&prefix))
            .and_then(|(_, value)| decode(&value).ok()))
    }

    fn store_decision(
        &mut self,
        edit: &VerifiedEdit,
        signed: &Signed<ReviewDecision>,
        is_logged: bool,
    ) -> Result<(), StoreError> {
        let (id, decision) = (edit.id(), signed.payload.clone());
        if is_logged {
            self.append_to_moderation_log(&LogEntry {
                moderator: decision.moderator,
                timestamp_ms: decision.timestamp_ms,
                action: LogAction::Review {
                    video: edit.video(),
                    author: edit.author(),
                    decision,
                },
            })?;
        }
        self.write_metadata(
            Table::Review,
            &make_key(DECISION_PREFIX, &id.0),
            Some(encode(signed)),
        );
        self.remove_from_review_queue(&id);
        self.remove_submission(&id);
        if edit.author() == self.peer_id() {
            self.cancel_admission(&id);
            self.run_when_durable(move |peer| peer.emit(Event::EditStatusChanged(id)));
        }
        Ok(())
    }

    /// Sends the decision on `id`, and returns whether there is one.
    pub(super) fn answer_with_decision(&mut self, route: &Route, id: &ShortId) -> bool {
        let Ok(Some(decision)) = self.read_decision(id) else {
            return false;
        };
        self.send_moderation_message(route, ModerationMessage::Decision(Box::new(decision)));
        true
    }

    pub(super) fn send_recent_decisions(&mut self, peer: &PeerId) {
        let now = self.now;
        self.moderation
            .decisions
            .recent
            .retain(|(.., end)| *end > now);
        let recent = self.moderation.decisions.recent.iter();
        let decisions =
            recent.filter(|(_, author, _)| author == peer || self.roles.is_moderator(peer));
        for decision in decisions
            .map(|(decision, ..)| decision.clone())
            .collect::<Vec<_>>()
        {
            if let Some(route) = self.find_route(peer) {
                self.send_moderation_message(
                    &route,
                    ModerationMessage::Decision(Box::new(decision)),
                );
            }
        }
    }

    pub(super) fn handle_review_decision(
        &mut self,
        signed: Signed<ReviewDecision>,
    ) -> Result<(), Violation> {
        let id = signed.payload.edit;
        if !self.roles.is_moderator(&signed.payload.moderator)
            || self.get_review_decision(&id) != Ok(None)
        {
            return Ok(());
        }
        let queued_edit = self.read_queued_edit(&shorten_id(&id)).ok().flatten();
        let is_queued = queued_edit.is_some();
        let edit = queued_edit.or_else(|| self.reader.get_edit(&id).ok().flatten());
        let is_relevant = |edit: &VerifiedEdit| {
            is_queued || edit.author() == self.peer_id() || self.is_submitted(&id)
        };
        if let Some(edit) = edit.filter(|edit| edit.id() == id && is_relevant(edit)) {
            let signed = signed.verify(&self.community)?.into_signed();
            if let Err(error) = self.store_decision(&edit, &signed, is_queued) {
                tracing::warn!(%error, "cannot store a review decision");
            }
        }
        Ok(())
    }
}
