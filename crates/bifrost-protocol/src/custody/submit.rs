//! Signing and publishing one edit of this peer's user, and taking a record from that user.

use std::time::Duration;

use bifrost_record::{
    Body, Edit, EditDraft, EditId, EditKind, Rate, RecordError, Role, Target, Validity,
    VerifiedEdit, VideoId,
};

use crate::errors::SubmitError;
use crate::token_bucket::TokenBucket;
use crate::{Acceptance, Context};

/// Timestamps of own edits increase strictly, unless the clock steps back by more than this.
const MAX_TIMESTAMP_LEAD_MS: u64 = 10_000;

/// An edit that a user asks for.
#[derive(Clone, Debug)]
pub struct EditRequest {
    pub video: VideoId,
    pub change: Change,
    /// The author's reason. May be empty.
    pub summary: String,
    /// If set, the request fails unless this edit is the winner.
    pub parent: Option<EditId>,
    /// For moderators. `None` protects an existing description, and leaves a new one open.
    pub protect: Option<bool>,
    /// Permits an edit of the local copy while the peer is `syncing`.
    pub allow_while_syncing: bool,
}

/// What an [`EditRequest`] does to a description.
#[derive(Clone, Debug)]
pub enum Change {
    /// Creates or replaces the description.
    Replace {
        title: String,
        tags: Vec<String>,
        synopsis: String,
    },
    /// Replaces the given fields of an existing description.
    Patch {
        title: Option<String>,
        tags: Option<Vec<String>>,
        synopsis: Option<String>,
    },
    Delete,
}

#[derive(Default)]
pub(super) struct AuthorState {
    signing_limit: Option<(Rate, TokenBucket)>,
    last_timestamp_ms: u64,
}

impl EditRequest {
    /// Returns a request with no summary, no explicit parent and the default protection.
    pub fn new(video: VideoId, change: Change) -> Self {
        Self {
            video,
            change,
            summary: String::new(),
            parent: None,
            protect: None,
            allow_while_syncing: false,
        }
    }
}

impl From<Body> for Change {
    fn from(body: Body) -> Self {
        match body.deleted {
            true => Self::Delete,
            false => Self::Replace {
                title: body.title,
                tags: body.tags,
                synopsis: body.synopsis,
            },
        }
    }
}

impl Change {
    /// Returns the changed body, or `None` if this change needs a `current` one and there is none.
    fn apply(self, current: Option<&Body>, summary: String) -> Option<Body> {
        let current = current.filter(|body| !body.deleted);
        let deleted = matches!(self, Self::Delete);
        let (title, tags, synopsis) = match self {
            Self::Replace {
                title,
                tags,
                synopsis,
            } => (title, tags, synopsis),
            Self::Patch {
                title,
                tags,
                synopsis,
            } => {
                let current = current?;
                (
                    title.unwrap_or_else(|| current.title.clone()),
                    tags.unwrap_or_else(|| current.tags.clone()),
                    synopsis.unwrap_or_else(|| current.synopsis.clone()),
                )
            }
            Self::Delete => current.map(|_| Default::default())?,
        };
        Some(Body {
            title,
            tags,
            synopsis,
            summary,
            deleted,
        })
    }
}

impl Context {
    /// Signs an edit on top of the current winner, pushes it or seeks its endorsement, and asks
    /// custodians to keep it. None of that waits for the disk. [`Event::EditStatusChanged`]
    /// follows once the edit is on this peer's disk, and for each later change.
    pub fn submit_edit(&mut self, request: EditRequest) -> Result<VerifiedEdit, SubmitError> {
        if !(self.can_edit_video(request.video.compute_key()) || request.allow_while_syncing) {
            return Err(SubmitError::Syncing);
        }
        let role = self.roles.get_role(&self.peer_id());
        if role == Role::Blocked {
            return Err(SubmitError::Blocked);
        }
        let winner = self.read_valid_winner(request.video.compute_key())?;
        let winner_id = winner.as_ref().map(VerifiedEdit::version_id);
        if let Some(parent) = request.parent.filter(|parent| Some(*parent) != winner_id) {
            return Err(SubmitError::ParentConflict {
                parent,
                winner: winner_id,
            });
        }
        let kind = match (role >= Role::Moderator, request.protect, winner.is_some()) {
            (false, Some(true), _) => return Err(SubmitError::NotModerator),
            (false, ..) | (true, None | Some(false), false) => EditKind::Ordinary,
            (true, protect, _) => EditKind::Fix {
                protected: protect.unwrap_or(true),
            },
        };
        if kind == EditKind::Ordinary && self.is_own_key_blocked() {
            return Err(SubmitError::Blocked);
        }
        let body = request
            .change
            .apply(winner.as_ref().map(|edit| &edit.body), request.summary)
            .ok_or(SubmitError::NotFound(request.video))?;
        if !self.store.is_accepting_writes() {
            return Err(SubmitError::StoreBusy);
        }
        let edit = self.sign_own_edit(request.video, winner.as_ref(), kind, body, None)?;
        self.take_signing_tokens(1)
            .map_err(SubmitError::RateLimited)?;
        self.track_own_edit(&edit, winner.as_ref());
        self.submit_signed_edit(&edit);
        Ok(edit)
    }

    /// Verifies an edit that a user supplies, and treats it like one from a neighbor: if it is
    /// valid, it becomes the winner and is pushed, or it enters the history.
    pub fn submit_foreign_edit(&mut self, edit: Edit) -> Result<VerifiedEdit, SubmitError> {
        let edit = edit.verify(&self.community)?;
        if !self.is_ready() {
            return Err(SubmitError::Syncing);
        }
        match self.publish_edit(&edit) {
            Acceptance::Won | Acceptance::AlreadyWinner | Acceptance::Superseded { .. } => Ok(edit),
            Acceptance::Refused(validity) => Err(SubmitError::Invalid(validity)),
            Acceptance::StoreBusy => Err(SubmitError::StoreBusy),
            Acceptance::StoreFailed(error) => Err(error.into()),
        }
    }

    /// Returns whether a block revokes this peer's new ordinary edits and endorsements. That also
    /// holds for a moderator whom another one blocked concurrently with the appointment.
    pub(crate) fn is_own_key_blocked(&self) -> bool {
        self.roles.is_blocked(Target::Key(self.peer_id()))
    }

    /// Signs `body` as the successor of `winner`. A reapplication has an `original`.
    pub(crate) fn sign_own_edit(
        &mut self,
        video: VideoId,
        winner: Option<&VerifiedEdit>,
        kind: EditKind,
        body: Body,
        original: Option<&VerifiedEdit>,
    ) -> Result<VerifiedEdit, RecordError> {
        let mut timestamp_ms = self.take_edit_timestamp();
        let must_wait = !self.roles.is_member(&self.peer_id())
            || kind == EditKind::Ordinary && winner.is_some_and(VerifiedEdit::is_protected);
        if must_wait && original.is_none() {
            let parent = winner.map(VerifiedEdit::rank);
            timestamp_ms =
                timestamp_ms.max(self.get_min_edit_timestamp(video.compute_key(), parent));
        }
        let context = (self.roles).get_signing_context(&self.peer_id(), timestamp_ms);
        let mut draft = EditDraft::new(video, winner, kind, body, context.timestamp_ms)?;
        // A video without a winner can have a generation too. A lower one loses nothing.
        draft.generation = (self.get_generation(video.compute_key())).unwrap_or(draft.generation);
        draft.basis = draft.basis.skip_edit_numbers(self.get_counter_step() - 1);
        draft.original = original;
        self.identity.sign_draft(&self.community, draft, context)
    }

    /// Publishes and saves `edit`, which this peer has just signed.
    /// It takes no signing token.
    pub(crate) fn submit_signed_edit(&mut self, edit: &VerifiedEdit) {
        let is_valid = self.roles.check_edit(edit) == Validity::Valid;
        let is_in_catalog = is_valid && super::retained::is_in_catalog(&self.publish_edit(edit));
        self.retain_edits(std::slice::from_ref(edit), &[is_in_catalog]);
        self.enqueue_batch(std::slice::from_ref(edit));
        if !is_valid {
            self.request_admission(edit);
        }
    }

    /// Takes `count` tokens from the rate of this peer's grant, which edits and endorsements
    /// share, or returns the time until that many are available. Moderators have no rate.
    pub(crate) fn take_signing_tokens(&mut self, count: usize) -> Result<(), Duration> {
        let now = self.now;
        let Some(bucket) = self.get_signing_bucket() else {
            return Ok(());
        };
        if bucket.try_take(now, count as f64) {
            Ok(())
        } else {
            Err(bucket.get_wait(now, count as f64))
        }
    }

    pub(crate) fn get_signing_bucket(&mut self) -> Option<&mut TokenBucket> {
        let peer_id = self.peer_id();
        if self.roles.is_moderator(&peer_id) {
            return None;
        }
        let rate = self.roles.get_grant(&peer_id)?.rate;
        Some(get_rate_bucket(
            &mut self.custody.author.signing_limit,
            rate,
        ))
    }

    /// Makes the later of two own edits on the same parent win.
    fn take_edit_timestamp(&mut self) -> u64 {
        let last_ms = &mut self.custody.author.last_timestamp_ms;
        let is_behind = (last_ms.checked_sub(self.unix_ms))
            .is_some_and(|lead_ms| lead_ms < MAX_TIMESTAMP_LEAD_MS);
        *last_ms = if is_behind {
            last_ms.saturating_add(1)
        } else {
            self.unix_ms
        };
        *last_ms
    }
}

/// Returns the bucket in `limit`, which is replaced by a full one if its rate is not `rate`.
pub(super) fn get_rate_bucket(
    limit: &mut Option<(Rate, TokenBucket)>,
    rate: Rate,
) -> &mut TokenBucket {
    limit.take_if(|(current_rate, _)| *current_rate != rate);
    let create_bucket = || {
        let bucket = TokenBucket::new(f64::from(rate.per_minute) / 60.0, f64::from(rate.burst));
        (rate, bucket)
    };
    &mut limit.get_or_insert_with(create_bucket).1
}
