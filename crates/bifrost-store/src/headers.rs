//! Reads of the headers of many edits, which decompress no body.

use std::ops::ControlFlow;

use bifrost_protocol::store::{Change, Signers, StoreError, VersionSummary};
use bifrost_record::{EditId, VideoKey};

use crate::database::{Database, report_wrong_frame};
use crate::frame::{Frame, WinnerEntry};
use crate::index::{HistoryEntry, Key, get_key_suffix};
use crate::log::Scanner;

/// Reading on over this many other frames costs about as much as a lookup in the index.
const MAX_SKIPPED_FRAME_COUNT: usize = 16;

impl Database {
    pub fn get_winner_summary(&self, key: VideoKey) -> Result<Option<VersionSummary>, StoreError> {
        let frame = self.read_frame(Key::Winner(key), |entry: &WinnerEntry| entry.location);
        let summary = frame.and_then(|frame| {
            frame
                .map(|frame| self.summarize_frame(frame, key))
                .transpose()
        });
        // The full read registers a corrupt winner for repair.
        summary.inspect_err(|_| drop(self.get_winner(key)))
    }

    /// Visits the history from the most recently stored, without corrupt versions.
    pub fn visit_history(
        &self,
        key: VideoKey,
        visit: &mut dyn FnMut(VersionSummary) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        let index = self.get_index();
        let history = Key::History(key, 0)..=Key::History(key, u64::MAX);
        for entry in index.scan_entries::<HistoryEntry>(history).rev() {
            let (encoded_key, entry) = entry?;
            // The cleaner may have moved the frame since the scan.
            let frame = self.log.read_frame(entry.location).map(Some).or_else(|_| {
                let position = u64::from_be_bytes(get_key_suffix(&encoded_key));
                self.read_frame(Key::History(key, position), |entry: &HistoryEntry| {
                    entry.location
                })
            });
            match frame.and_then(|frame| {
                frame
                    .map(|frame| self.summarize_frame(frame, key))
                    .transpose()
            }) {
                Ok(Some(summary)) if visit(summary).is_break() => break,
                Ok(_) | Err(StoreError::Corrupt(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// See `StoreReader::filter_winners`. Consecutive winners are mostly adjacent in the log, so the
    /// index is read only where they are not.
    pub fn filter_winners(
        &self,
        changes: &[Change],
        is_match: &dyn Fn(Signers, Option<EditId>) -> bool,
    ) -> Vec<VideoKey> {
        let mut scanner = None;
        let mut read_signers = |change: &Change| {
            let adjacent = scanner
                .as_mut()
                .and_then(|scanner| find_signers(scanner, change.position));
            adjacent.or_else(|| {
                let entry = self.get_winner_entry(change.winner.key).ok()??;
                if entry.position != change.position {
                    return None;
                }
                scanner = self.log.scan_segment(entry.location.address).ok();
                find_signers(scanner.as_mut()?, change.position)
            })
        };
        (changes.iter())
            .filter(|change| {
                read_signers(change).is_none_or(|(signers, parent)| is_match(signers, parent))
            })
            .map(|change| change.winner.key)
            .collect()
    }

    fn summarize_frame(&self, frame: Frame, key: VideoKey) -> Result<VersionSummary, StoreError> {
        match frame {
            Frame::Winner {
                edit, stored_at_ms, ..
            } if edit.compute_key() == key => {
                edit.make_summary(&self.community, stored_at_ms, true)
            }
            Frame::History {
                edit, stored_at_ms, ..
            } if edit.compute_key() == key => {
                edit.make_summary(&self.community, stored_at_ms, false)
            }
            _ => Err(report_wrong_frame()),
        }
    }
}

/// Returns the signers and the parent of the winner at `winner_position`, if its frame is near.
fn find_signers(scanner: &mut Scanner, winner_position: u64) -> Option<(Signers, Option<EditId>)> {
    for _ in 0..=MAX_SKIPPED_FRAME_COUNT {
        if let Frame::Winner { edit, position, .. } = scanner.read_adjacent_frame()?
            && position >= winner_position
        {
            return (position == winner_position).then(|| (edit.get_signers(), edit.get_parent()));
        }
    }
    None
}
