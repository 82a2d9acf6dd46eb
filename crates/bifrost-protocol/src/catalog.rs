//! The one path by which an edit becomes a winner.

use bifrost_record::{Validity, VerifiedEdit};

use crate::store::{StoreError, Write, truncate_version};
use crate::{Event, Peer};

/// The result of offering a verified edit to the catalog.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Acceptance {
    /// The edit is staged as the new winner.
    Won,
    /// The edit already was the winner.
    AlreadyWinner,
    /// The edit is valid, but `winner` has a higher version. It is kept as history.
    Superseded { winner: VerifiedEdit },
    /// The edit is not valid under the current roles. Nothing changed.
    Refused(Validity),
    /// The store has too many staged writes. Nothing changed.
    StoreBusy,
    /// The current winner cannot be read, so the order is unknown. Nothing changed.
    StoreFailed(StoreError),
}

impl Peer {
    /// Stages `edit` as the winner if it is valid and has the highest version. Sends nothing.
    pub(crate) fn accept_edit(&mut self, edit: &VerifiedEdit) -> Acceptance {
        let validity = self.roles.check_edit(edit);
        if validity != Validity::Valid {
            return Acceptance::Refused(validity);
        }
        if !self.store.is_accepting_writes() {
            return Acceptance::StoreBusy;
        }
        // The index decides the usual case, which saves reading and decompressing the winner.
        if let Ok(version) = self.reader.get_winner_version(edit.key())
            && version < Some(truncate_version(edit.version()))
        {
            self.stage_winner(edit);
            return Acceptance::Won;
        }
        match self.reader.get_winner(edit.key()) {
            Err(error @ StoreError::Corrupt(_)) => self.replace_corrupt_winner(edit, error),
            Err(error) => Acceptance::StoreFailed(error),
            Ok(Some(winner)) if winner.id() == edit.id() => Acceptance::AlreadyWinner,
            Ok(Some(winner)) if winner.version() > edit.version() => {
                if self.reader.get_edit(&edit.id()) == Ok(None) {
                    self.write(Write::History {
                        edit: edit.clone(),
                        unix_ms: self.unix_ms,
                    });
                }
                Acceptance::Superseded { winner }
            }
            Ok(_) => {
                self.stage_winner(edit);
                Acceptance::Won
            }
        }
    }

    /// Stages `edit`, which the caller has found valid and higher than the current winner.
    pub(crate) fn stage_winner(&mut self, edit: &VerifiedEdit) {
        self.write(Write::Winner {
            edit: edit.clone(),
            unix_ms: self.unix_ms,
        });
        self.metrics.add("winners", "staged", 1);
        self.on_winner_staged(edit);
        let edit = edit.clone();
        self.run_when_durable(move |peer| {
            if peer.has_been_ready() {
                peer.emit(Event::Shown(edit));
            }
        });
    }
}
