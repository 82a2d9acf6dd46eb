//! Accepting or rejecting an edit of the review queue, and telling its author.

use std::collections::VecDeque;
use std::time::Duration;

use bifrost_record::{
    Body, EditId, EditKind, EndorsementKind, MAX_REASON_BYTES, Payload, PeerId, RecordError,
    RecordKind, Signed, Validity, VerifiedEdit, decode, encode, merge_edit,
};
use serde::{Deserialize, Serialize};

use super::{
    DECISION_PREFIX, LogAction, LogEntry, ModerationMessage, REAPPLICATION_PREFIX, make_key,
};
use crate::admission::is_plausible_successor;
use crate::authoring::ConflictCause;
use crate::authority::{CommandError, ShortId, shorten_id};
use crate::collections::push_bounded;
use crate::message::Violation;
use crate::message::routing::SearchTarget;
use crate::routes::Route;
use crate::store::{StoreError, StoreReader, Table, Write};
use crate::{Context, Event, Instant};

/// A decision is pushed to the peers that a search finds within this time. Others learn of it when
/// they next offer the edit.
const PUSH_PERIOD: Duration = Duration::from_secs(3);
const MAX_PUSHED_COUNT: usize = 16;

/// A moderator's verdict on a pending edit or a proposal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReviewDecision {
    pub moderator: PeerId,
    /// The decision also covers the reapplications of this edit.
    pub edit: EditId,
    /// The version that carries the accepted text: the edit itself, or the moderator's edit that
    /// applies it. `None` means rejected.
    pub accepted_as: Option<EditId>,
    pub reason: String,
    pub timestamp_ms: u64,
}

/// What the caller contributes to the merge of an accepted edit.
#[derive(Clone, Debug, Default)]
pub struct MergeInput {
    /// The edit's parent, in case this peer does not store it.
    pub base: Option<VerifiedEdit>,
    /// The text to publish in place of the merge's result.
    pub resolution: Option<Body>,
    /// If set, accepting fails unless this version is the winner.
    pub winner_id: Option<EditId>,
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

/// Returns the decision on the edit `change_id` and its reapplications.
pub(crate) fn read_review_decision(
    reader: &dyn StoreReader,
    change_id: &EditId,
) -> Result<Option<ReviewDecision>, StoreError> {
    let value = reader.get_metadata(Table::Review, &make_key(DECISION_PREFIX, &change_id.0))?;
    let signed = value.and_then(|value| decode::<Signed<ReviewDecision>>(&value).ok());
    Ok(signed.map(|signed| signed.payload))
}

/// Returns the decision on the edit whose id starts with `id_prefix`.
pub(super) fn read_signed_decision(
    reader: &dyn StoreReader,
    id_prefix: &[u8],
) -> Result<Option<Signed<ReviewDecision>>, StoreError> {
    let prefix = make_key(DECISION_PREFIX, id_prefix);
    let entry = reader.list_metadata(Table::Review, &prefix, 1)?.pop();
    Ok(entry
        .filter(|(key, _)| key.starts_with(&prefix))
        .and_then(|(_, value)| decode(&value).ok()))
}

impl ReviewDecision {
    /// Of two decisions on one edit, the higher stands. An acceptance has published the text, so
    /// it replaces a rejection.
    fn get_precedence(&self) -> (bool, u64, PeerId) {
        (
            self.accepted_as.is_some(),
            self.timestamp_ms,
            self.moderator,
        )
    }
}

impl Context {
    /// Accepts or rejects the edit `id`, as [`Self::accept_reviewed_edit`] describes.
    pub fn decide_review(
        &mut self,
        id: &EditId,
        is_accepted: bool,
        reason: &str,
    ) -> Result<ReviewDecision, CommandError> {
        self.sign_decision(id, is_accepted.then(MergeInput::default), reason)
    }

    /// Accepts the edit `id`, which is in the review queue or was rejected from it. Confirm the
    /// result with [`Self::run_when_durable`].
    ///
    /// A pending edit of the winner is endorsed as it is. Any other edit is merged into the winner,
    /// as a new fix that keeps the protection.
    pub fn accept_reviewed_edit(
        &mut self,
        id: &EditId,
        input: MergeInput,
        reason: &str,
    ) -> Result<ReviewDecision, CommandError> {
        self.sign_decision(id, Some(input), reason)
    }

    /// Returns the edit with this id or change id, if it is queued or was rejected.
    pub fn get_reviewed_edit(&self, id: &EditId) -> Result<VerifiedEdit, CommandError> {
        let change_id = self.find_queued_change(id).unwrap_or(*id);
        let edit = match self.read_queued_edit(&shorten_id(&change_id))? {
            Some(edit) => Some(edit).filter(|edit| edit.get_change_id() == change_id),
            None => self.read_rejected_edit(id)?,
        };
        edit.ok_or_else(|| CommandError::NotFound(format!("edit {id} is not in the review queue")))
    }

    /// Returns whether a moderator rejected `edit` or its original.
    pub(crate) fn is_rejected(&self, edit: &VerifiedEdit) -> bool {
        let decision = read_review_decision(&*self.reader, &edit.get_change_id());
        matches!(decision, Ok(Some(decision)) if decision.accepted_as.is_none())
    }

    fn read_rejected_edit(&self, id: &EditId) -> Result<Option<VerifiedEdit>, StoreError> {
        let value =
            (self.reader).get_metadata(Table::Review, &make_key(REAPPLICATION_PREFIX, &id.0))?;
        let id = value.and_then(|value| decode(&value).ok()).unwrap_or(*id);
        Ok((self.reader.get_edit(&id)?).filter(|edit| self.is_rejected(edit)))
    }

    /// Without `input`, the decision is a rejection.
    fn sign_decision(
        &mut self,
        id: &EditId,
        input: Option<MergeInput>,
        reason: &str,
    ) -> Result<ReviewDecision, CommandError> {
        self.check_moderator()?;
        check_reason(reason)?;
        let edit = self.get_reviewed_edit(id)?;
        let is_replicated = input.is_none() || self.is_rejected(&edit);
        if input.is_none() && self.is_rejected(&edit) {
            return Err(CommandError::NotFound(format!(
                "edit {id} is already rejected"
            )));
        }
        let decision = ReviewDecision {
            moderator: self.peer_id(),
            edit: edit.get_change_id(),
            accepted_as: (input.map(|input| self.publish_accepted_edit(&edit, input)))
                .transpose()?,
            reason: reason.to_owned(),
            timestamp_ms: self.unix_ms,
        };
        let signed = self
            .identity
            .sign(&self.community, decision.clone())?
            .into_signed();
        self.store_decision(Some(&edit), &signed, true)?;
        let replicated = is_replicated
            .then(|| self.index_rejection(&decision.edit))
            .flatten();
        let author = edit.author();
        self.run_when_durable(move |peer| {
            peer.push_rejections(None, replicated.as_slice());
            peer.offer_rejections_to_all();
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

    /// Returns the decision on the edit `id` or its original, if this peer knows one.
    pub fn get_review_decision(&self, id: &EditId) -> Result<Option<ReviewDecision>, StoreError> {
        let change_id = (self.reader.get_edit(id)?).map_or(*id, |edit| edit.get_change_id());
        read_review_decision(&*self.reader, &change_id)
    }

    fn publish_accepted_edit(
        &mut self,
        edit: &VerifiedEdit,
        input: MergeInput,
    ) -> Result<EditId, CommandError> {
        let winner = self.read_valid_winner(edit.key())?;
        let winner = winner.as_ref();
        if let Some(id) =
            (input.winner_id).filter(|id| Some(*id) != winner.map(VerifiedEdit::version_id))
        {
            return Err(CommandError::Conflict(format!(
                "parent {id} is no longer the winning version"
            )));
        }
        let is_endorsable = matches!(
            self.roles.check_edit(edit),
            Validity::Pending | Validity::Valid
        ) && input.resolution.is_none()
            && !self.is_own_key_blocked()
            && edit.parent() == winner.map(VerifiedEdit::id)
            && is_plausible_successor(edit.rank(), winner.map(VerifiedEdit::rank));
        if is_endorsable {
            let edit = self.sign_endorsement(edit, EndorsementKind::Review)?;
            self.publish_edit(&edit);
            return Ok(edit.id());
        }
        let mut body = match input.resolution {
            Some(body) => body,
            None => self.merge_accepted_edit(edit, input.base, winner)?,
        };
        if let Some(winner) = winner.filter(|winner| winner.body.has_equal_text(&body)) {
            return Ok(winner.id());
        }
        body.summary = format!("Accepted edit {} by {}", edit.id(), edit.author());
        let protected = winner.is_some_and(VerifiedEdit::is_protected);
        let fix = self.sign_own_edit(
            edit.video(),
            winner,
            EditKind::Fix { protected },
            body,
            None,
        )?;
        self.track_own_edit(&fix, winner);
        self.submit_signed_edit(&fix);
        Ok(fix.id())
    }

    fn merge_accepted_edit(
        &self,
        edit: &VerifiedEdit,
        base: Option<VerifiedEdit>,
        winner: Option<&VerifiedEdit>,
    ) -> Result<Body, CommandError> {
        let read_parent = |id| {
            (base.filter(|base| base.id() == id))
                .or_else(|| self.reader.get_edit(&id).ok()?)
                .ok_or(CommandError::Merge(ConflictCause::MissingHistory))
        };
        let parent = edit.parent().map(read_parent).transpose()?;
        let merge = merge_edit(edit, parent.as_ref(), winner);
        match merge.conflicts.is_empty() {
            true => Ok(merge.body),
            false => Err(CommandError::Merge(ConflictCause::Overlap(merge.conflicts))),
        }
    }

    /// `edit` is the decided edit, if this peer holds it.
    fn store_decision(
        &mut self,
        edit: Option<&VerifiedEdit>,
        signed: &Signed<ReviewDecision>,
        is_logged: bool,
    ) -> Result<(), StoreError> {
        let (id, decision) = (signed.payload.edit, &signed.payload);
        if let Some(edit) = edit.filter(|_| is_logged) {
            self.append_to_moderation_log(&LogEntry {
                moderator: decision.moderator,
                timestamp_ms: decision.timestamp_ms,
                action: LogAction::Review {
                    video: edit.video(),
                    author: edit.author(),
                    decision: decision.clone(),
                },
            })?;
            if decision.accepted_as.is_none() {
                // The rejection may be a mistake.
                self.write(Write::Retain { edit: edit.clone() });
                if edit.id() != id {
                    let key = make_key(REAPPLICATION_PREFIX, &id.0);
                    self.write_metadata(Table::Review, &key, Some(encode(&edit.id())));
                }
            }
        }
        self.write_metadata(
            Table::Review,
            &make_key(DECISION_PREFIX, &id.0),
            Some(encode(signed)),
        );
        self.remove_from_review_queue(&id);
        self.remove_submission(&id);
        if let Some(edit) = edit.filter(|edit| edit.author() == self.peer_id()) {
            self.cancel_admission(&id);
            self.examine_own_edits(edit.key());
            self.run_when_durable(move |peer| peer.emit(Event::EditStatusChanged(id)));
        }
        Ok(())
    }

    /// Sends the decision on `id`, and returns whether there is one.
    pub(crate) fn answer_with_decision(&mut self, route: &Route, id: &ShortId) -> bool {
        let Ok(Some(decision)) = read_signed_decision(&*self.reader, id) else {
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

    /// Stores a decision that `is_replicated` or concerns an edit that this peer holds. Returns
    /// whether it is now the stored one.
    pub(super) fn handle_review_decision(
        &mut self,
        signed: Signed<ReviewDecision>,
        is_replicated: bool,
    ) -> Result<bool, Violation> {
        let (id, decision) = (signed.payload.edit, &signed.payload);
        if !self.roles.is_moderator(&decision.moderator) || !self.store.is_accepting_writes() {
            return Ok(false);
        }
        if let Ok(Some(stored)) = read_review_decision(&*self.reader, &id)
            && stored.get_precedence() >= decision.get_precedence()
        {
            return Ok(stored == *decision);
        }
        let reviewed_edit =
            (self.get_reviewed_edit(&id).ok()).filter(|_| self.roles.is_moderator(&self.peer_id()));
        let is_logged = reviewed_edit.is_some();
        let held_id = self.find_submission(&id).map_or(id, |rank| rank.id);
        let edit = reviewed_edit.or_else(|| self.reader.get_edit(&held_id).ok()?);
        if edit.is_none() && !is_replicated {
            return Ok(false);
        }
        let signed = signed.verify(&self.community)?.into_signed();
        let result = (self.store_decision(edit.as_ref(), &signed, is_logged))
            .inspect_err(|error| tracing::warn!(%error, "cannot store a review decision"));
        Ok(result.is_ok())
    }
}
