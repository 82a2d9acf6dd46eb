//! The edits of which the audit has read the parent and the whole text.

use std::collections::{BTreeMap, HashMap};

use super::log::{Entry, Fact, Version};

/// The only word of a description that is deleted or absent.
const ABSENCE_WORDS: &[u64] = &[0];

#[derive(Default)]
pub(super) struct Lineage<'a> {
    /// By video, then by signed id.
    edits: BTreeMap<&'a str, BTreeMap<&'a str, (&'a Entry, &'a Version)>>,
    pub final_winners: HashMap<&'a str, &'a Version>,
}

impl<'a> Lineage<'a> {
    pub fn from_entries(entries: &'a [Entry]) -> Self {
        let mut lineage = Self::default();
        for entry in entries {
            if let Some(version) = entry.get_version().filter(|version| version.is_complete) {
                let edits = lineage.edits.entry(&version.video).or_default();
                edits
                    .entry(version.get_signed_id())
                    .or_insert((entry, version));
            }
            if let Fact::FinalWinner { version } = &entry.fact {
                lineage.final_winners.insert(&version.video, version);
            }
        }
        lineage
    }

    /// Lists each edit with the first entry that has it.
    pub fn list_edits(&self) -> impl Iterator<Item = (&'a Entry, &'a Version)> {
        self.edits
            .values()
            .flat_map(|edits| edits.values().copied())
    }

    pub fn list_video_edits(&self, video: &str) -> impl Iterator<Item = &'a Version> {
        (self.edits.get(video).into_iter().flatten()).map(|(_, (_, edit))| *edit)
    }

    pub fn get_edit(&self, video: &str, id: &str) -> Option<&'a Version> {
        Some(self.edits.get(video)?.get(id)?.1)
    }

    /// Returns the words that the author of `edit` saw, or `None` if no peer had its parent.
    pub fn get_parent_words(&self, edit: &Version) -> Option<&'a [u64]> {
        match &edit.parent {
            Some(id) => self.get_edit(&edit.video, id).map(get_words),
            None => Some(ABSENCE_WORDS),
        }
    }
}

/// Returns the hashes of the words of `version`, in ascending order.
pub(super) fn get_words(version: &Version) -> &[u64] {
    match version.is_deleted {
        true => ABSENCE_WORDS,
        false => &version.word_hashes,
    }
}

pub(super) fn has_word(words: &[u64], word: &u64) -> bool {
    words.binary_search(word).is_ok()
}
