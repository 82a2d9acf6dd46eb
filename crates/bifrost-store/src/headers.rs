//! Reads of the headers of many edits, which decompress no body.

use std::ops::ControlFlow;

use bifrost_protocol::store::{StoreError, VersionKind, VersionSummary};
use bifrost_record::VideoKey;

use crate::database::{Database, report_wrong_frame};
use crate::frame::{Frame, WinnerEntry};
use crate::index::{HistoryEntry, Key, get_key_suffix};
use crate::log::Location;

impl Database {
    pub fn get_winner_summary(&self, key: VideoKey) -> Result<Option<VersionSummary>, StoreError> {
        (self.read_frame(Key::Winner(key), |entry: &WinnerEntry| entry.location))
            .and_then(|frame| self.summarize_frame(frame, key, VersionKind::Winner))
            // The full read registers a corrupt winner for repair.
            .inspect_err(|_| drop(self.get_winner(key)))
    }

    /// Visits the history from the most recently stored, then the retained edits, without corrupt
    /// versions.
    pub fn visit_history(
        &self,
        key: VideoKey,
        visit: &mut dyn FnMut(VersionSummary) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        let index = self.get_index();
        let history = Key::History(key, 0)..=Key::History(key, u64::MAX);
        let history_key_length = history.start().encode().len();
        for entry in index.scan_entries::<()>(history).rev() {
            let (encoded_key, ()) = entry?;
            let (frame, kind) = if encoded_key.len() == history_key_length {
                let key = Key::History(key, u64::from_be_bytes(get_key_suffix(&encoded_key)));
                (
                    self.read_frame(key, |entry: &HistoryEntry| entry.location),
                    VersionKind::History,
                )
            } else {
                let key = Key::Retained(get_key_suffix(&encoded_key));
                (
                    self.read_frame(key, |location: &Location| *location),
                    VersionKind::Retained,
                )
            };
            match frame.and_then(|frame| self.summarize_frame(frame, key, kind)) {
                Ok(Some(summary)) => {
                    if visit(summary).is_break() {
                        break;
                    }
                }
                Ok(None) | Err(StoreError::Corrupt(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn summarize_frame(
        &self,
        frame: Option<Frame>,
        key: VideoKey,
        kind: VersionKind,
    ) -> Result<Option<VersionSummary>, StoreError> {
        match frame.map(Frame::into_edit).transpose()?.flatten() {
            Some((edit, ..)) if edit.compute_key() != key => Err(report_wrong_frame()),
            Some((edit, _, stored_at_ms)) => edit
                .into_summary(self.community, kind, stored_at_ms)
                .map(Some),
            None => Ok(None),
        }
    }
}
