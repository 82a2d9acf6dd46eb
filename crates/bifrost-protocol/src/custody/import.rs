//! Signing many descriptions at once.

use std::sync::Arc;

use bifrost_record::{CommunityId, EditDraft, EditKind, Identity, Validity, VerifiedEdit, encode};

use super::import_plan::{ImportOptions, ImportOutcome, ImportRow, plan_row};
use super::{MAX_BATCH_BYTES, MAX_BATCH_EDITS, SubmitError};
use crate::Context;
use crate::store::StoreReader;

/// The result of [`Context::import_rows`]: the outcomes of the first rows, at least one.
type ImportResult = Result<Vec<ImportOutcome>, SubmitError>;

/// A signed edit, or the final outcome of a row that needs none.
type SignedRow = Result<VerifiedEdit, ImportOutcome>;

/// All that a job needs in order to sign rows.
struct RowSigner {
    identity: Identity,
    community: CommunityId,
    reader: Arc<dyn StoreReader>,
    context: bifrost_record::SigningContext,
    options: ImportOptions,
}

impl RowSigner {
    /// Signs `rows` until they fill one batch, or `max_edit_count` edits are signed.
    fn sign_rows(&self, rows: &[ImportRow], max_edit_count: usize) -> Vec<SignedRow> {
        let (mut edit_count, mut byte_count) = (0, 0);
        let mut signed_rows = Vec::new();
        for row in rows {
            let signed_row = self.sign_row(row);
            if let Ok(edit) = &signed_row {
                edit_count += 1;
                byte_count += encode(&**edit).len();
            }
            signed_rows.push(signed_row);
            if edit_count >= max_edit_count || byte_count >= MAX_BATCH_BYTES {
                break;
            }
        }
        signed_rows
    }

    fn sign_row(&self, row: &ImportRow) -> SignedRow {
        let (winner, body) = plan_row(&*self.reader, self.identity.peer_id(), row, self.options)?;
        let version = self.reader.get_winner_version(row.video.compute_key());
        let generation = version.map_or(0, |version| version.generation);
        EditDraft::new(
            row.video,
            winner.as_ref(),
            EditKind::Ordinary,
            body,
            self.context.timestamp_ms,
        )
        .and_then(|draft| {
            self.identity.sign_draft(
                &self.community,
                EditDraft {
                    generation,
                    ..draft
                },
                self.context,
            )
        })
        .map_err(|error| ImportOutcome::Failed(error.to_string()))
    }
}

impl Context {
    /// Imports a prefix of `rows[first_index..]` as ordinary edits, signed in a job, and passes
    /// the outcomes to `finish` once the edits are staged. The caller repeats the call for the
    /// remaining rows.
    pub fn import_rows(
        &mut self,
        rows: Arc<[ImportRow]>,
        first_index: usize,
        options: ImportOptions,
        finish: impl FnOnce(&mut Self, ImportResult) + Send + 'static,
    ) {
        if let Err(error) = self.check_import_capacity() {
            return finish(self, Err(error));
        }
        let now = self.now;
        let max_edit_count = self
            .get_signing_bucket()
            .map_or(MAX_BATCH_EDITS, |bucket| bucket.get_tokens(now) as usize)
            .clamp(1, MAX_BATCH_EDITS);
        let signer = RowSigner {
            identity: self.identity.clone(),
            community: self.community,
            reader: self.reader.clone(),
            context: self.get_signing_context(),
            options,
        };
        self.run_job(
            move || signer.sign_rows(rows.get(first_index..).unwrap_or(&[]), max_edit_count),
            move |peer, signed_rows| {
                let result = peer.stage_signed_rows(signed_rows, options.should_push);
                finish(peer, result);
            },
        );
    }

    /// Returns the error that [`Self::import_rows`] would give for the state or role of this peer.
    pub fn check_import_allowed(&self) -> Result<(), SubmitError> {
        if !self.is_ready() {
            Err(SubmitError::Syncing)
        } else if !self.roles.is_member(&self.peer_id()) {
            Err(SubmitError::NotMember)
        } else {
            Ok(())
        }
    }

    fn check_import_capacity(&self) -> Result<(), SubmitError> {
        self.check_import_allowed()?;
        (self.store.is_accepting_writes().then_some(())).ok_or(SubmitError::StoreBusy)
    }

    fn stage_signed_rows(
        &mut self,
        signed_rows: Vec<SignedRow>,
        should_push: bool,
    ) -> ImportResult {
        self.check_import_capacity()?;
        self.take_signing_tokens(signed_rows.iter().flatten().count())
            .map_err(SubmitError::RateLimited)?;
        let mut edits = Vec::new();
        let stage_row = |signed_row: SignedRow| {
            let staged_row = signed_row.and_then(|edit| self.stage_signed_row(edit, should_push));
            staged_row.map_or_else(
                |outcome| outcome,
                |edit| {
                    let outcome = match edit.parent() {
                        Some(_) => ImportOutcome::Updated,
                        None => ImportOutcome::Created,
                    };
                    edits.push(edit);
                    outcome
                },
            )
        };
        let outcomes = signed_rows.into_iter().map(stage_row).collect();
        if !edits.is_empty() {
            self.retain_edits(&edits, &vec![true; edits.len()]);
            self.enqueue_batch(&edits);
            if !should_push {
                self.advertise_unpushed_winners();
            }
        }
        Ok(outcomes)
    }

    fn stage_signed_row(&mut self, edit: VerifiedEdit, should_push: bool) -> SignedRow {
        let create_failure = |error: SubmitError| ImportOutcome::Failed(error.to_string());
        let validity = self.roles.check_edit(&edit);
        if validity != Validity::Valid {
            return Err(create_failure(SubmitError::Invalid(validity)));
        }
        let winner =
            (self.read_valid_winner(edit.key())).map_err(|error| create_failure(error.into()))?;
        if winner.as_ref().map(VerifiedEdit::id) != edit.parent() {
            return Err(ImportOutcome::Failed(format!(
                "the description of {} changed during the import",
                edit.video()
            )));
        }
        // A batch is staged whole, even if it takes the store past its budget.
        if !(should_push && super::retained::is_in_catalog(&self.publish_edit(&edit))) {
            self.stage_winner(&edit);
        }
        Ok(edit)
    }
}
