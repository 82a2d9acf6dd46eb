//! Signs and publishes the reverts of a rollback, in batches.

use bifrost_record::{
    Body, CommunityId, EditKind, Identity, MAX_SUMMARY_BYTES, RecordError, VerifiedEdit,
};

use super::Rollback;
use super::rollback_plan::PlannedRevert;
use crate::Peer;
use crate::authority::CommandError;
use crate::store::{Write, truncate_version};
use crate::sync::format_revert_summary;
use crate::token_bucket::TokenBucket;

/// Reverts are fixes, which go before all other pushes, so only this many are pushed. Neighbors
/// pull the rest, as fast as their links allow.
const PUSHES_PER_SECOND: f64 = 4.0;
const PUSH_BURST: f64 = 16.0;

pub(super) struct PushBudget(TokenBucket);

/// All that a job needs in order to sign reverts.
struct RevertSigner {
    identity: Identity,
    community: CommunityId,
    term: u64,
    reason: String,
    timestamp_ms: u64,
}

struct SignedRevert {
    parent: VerifiedEdit,
    fix: VerifiedEdit,
    /// The restored version, if it came from the network.
    fetched: Option<VerifiedEdit>,
}

impl Default for PushBudget {
    fn default() -> Self {
        Self(TokenBucket::new(PUSHES_PER_SECOND, PUSH_BURST))
    }
}

impl RevertSigner {
    /// Signs a fix, which outranks any counter and every edit of the vandal that is still in transit.
    fn sign_revert(
        &self,
        parent: &VerifiedEdit,
        revert: &PlannedRevert,
    ) -> Result<VerifiedEdit, RecordError> {
        let mut body = revert.restored.as_ref().map_or(
            Body {
                deleted: true,
                ..Body::default()
            },
            |edit| edit.body.clone(),
        );
        let action = match &revert.restored {
            Some(edit) => format!("{} in a rollback", format_revert_summary(edit.id())),
            None => "Rollback".to_owned(),
        };
        body.summary = match self.reason.as_str() {
            "" => action,
            reason => format!("{action}: {reason}"),
        };
        body.normalize();
        body.summary
            .truncate(body.summary.floor_char_boundary(MAX_SUMMARY_BYTES));
        let was_protected = (revert.restored.as_ref()).is_some_and(VerifiedEdit::is_protected);
        let kind = EditKind::Fix {
            term: self.term,
            protected: was_protected && revert.winner.is_fix(),
        };
        self.identity.sign_edit(
            &self.community,
            parent.video(),
            Some(parent),
            kind,
            body,
            self.timestamp_ms,
        )
    }
}

impl Peer {
    /// Publishes each revert on top of the edit that it is paired with, unless that is no longer the
    /// winner; the stream then has the new one. `finish` gets the number of published reverts.
    pub(super) fn publish_reverts(
        &mut self,
        rollback: Rollback,
        reverts: Vec<(VerifiedEdit, PlannedRevert)>,
        finish: impl FnOnce(&mut Self, Result<usize, CommandError>) + Send + 'static,
    ) {
        let term = self.roles.get_term();
        let signer = RevertSigner {
            identity: self.identity.clone(),
            community: self.community,
            term,
            reason: rollback.reason.clone(),
            timestamp_ms: self.unix_ms,
        };
        let reader = self.reader.clone();
        let sign_pair = move |(parent, revert): (VerifiedEdit, PlannedRevert)| {
            let fix = signer.sign_revert(&parent, &revert).inspect_err(
                |error| tracing::warn!(video = %parent.video(), %error, "cannot revert"),
            );
            Some(SignedRevert {
                parent,
                fix: fix.ok()?,
                fetched: revert
                    .restored
                    .filter(|edit| reader.get_edit(&edit.id()) == Ok(None)),
            })
        };
        self.run_job(
            move || reverts.into_iter().filter_map(sign_pair).collect(),
            move |peer, fixes| {
                let result = peer.stage_reverts(&rollback, term, fixes);
                finish(peer, result);
            },
        );
    }

    /// Returns whether `edit` is its video's winner.
    pub(super) fn is_winner(&self, edit: &VerifiedEdit) -> Result<bool, CommandError> {
        let version = self.reader.get_winner_version(edit.key())?;
        Ok(version == Some(truncate_version(edit.rank())))
    }

    fn stage_reverts(
        &mut self,
        rollback: &Rollback,
        term: u64,
        reverts: Vec<SignedRevert>,
    ) -> Result<usize, CommandError> {
        self.check_moderator()?;
        if self.roles.get_term() != term {
            return Err(CommandError::Conflict(format!("term {term} has ended")));
        }
        if self.find_rollback(rollback.get_identity()).is_none() {
            return Ok(0);
        }
        let mut fixes = Vec::new();
        for SignedRevert {
            parent,
            fix,
            fetched,
        } in reverts
        {
            // A fix of this term does not outrank one that claims a later term.
            if self.is_winner(&parent)? && fix.rank() > parent.rank() {
                // Only a peer that holds the restored version serves the revert without its text.
                if let Some(edit) = fetched {
                    self.write(Write::Retain { edit });
                }
                fixes.push(fix);
            }
        }
        let PushBudget(budget) = &mut self.moderation.rollbacks.push_budget;
        if budget.try_take(self.now, fixes.len() as f64) {
            fixes.iter().for_each(|fix| self.submit_signed_edit(fix));
        } else {
            self.submit_unpushed_edits(&fixes);
        }
        self.metrics.add("winners", "rolled_back", fixes.len());
        Ok(fixes.len())
    }
}
