//! No saved change vanishes silently, and a reapplication invents no text.
//!
//! A history has no text, so the final audit reduces each video's versions to [`Finding`]s.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use bifrost_trace::Description;
use serde::{Deserialize, Serialize};

use super::rank::get_rank;
use super::{Index, Promise, Verdict};
use crate::client::{ApiClient, Method};
use crate::history::Record;

/// What the final audit found out about one edit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// The edit is saved, and is not the winner.
    Change {
        /// What its author's peer reports.
        outcome: Option<String>,
        relation: Relation,
    },
    Reapplication {
        /// A word that neither its parent nor its original has in that field.
        foreign_word: Option<String>,
    },
}

/// How the winner relates to an edit. The first variant that applies counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Relation {
    /// The winner builds on the edit or on a reapplication of it.
    Ancestor,
    /// The winner has every word that the edit added or, if it added none, lacks one that it removed.
    InText,
    /// Another edit builds on it or on a concurrent one with its change, or its author
    /// changed the same parent again.
    Succeeded,
    /// No reachable peer has the versions that would tell.
    Unknown,
    Lost,
}

/// An entry of `GET /v1/videos/{video_id}/history`.
#[derive(Deserialize)]
struct HistoryEntry {
    edit_id: String,
    restored_edit_id: Option<String>,
    version: String,
    author: String,
    parent: Option<String>,
    original: Option<String>,
    #[serde(flatten)]
    description: Description,
}

/// The edits of one video.
struct Lineage {
    edits: BTreeMap<String, HistoryEntry>,
    /// The winner, then its ancestors. The last one may be missing from `edits`.
    ancestor_ids: Vec<String>,
}

impl Finding {
    /// `documents` are those of a reapplication, its original and its parent.
    pub(crate) fn from_reapplication(documents: [&serde_json::Value; 3]) -> Result<Self> {
        let [edit, original, parent] = documents.map(HistoryEntry::deserialize);
        Ok(Self::compare_words(&edit?, &original?, &parent?))
    }

    fn compare_words(edit: &HistoryEntry, original: &HistoryEntry, parent: &HistoryEntry) -> Self {
        let known_words = &list_words(Some(original)) | &list_words(Some(parent));
        let foreign_words = &list_words(Some(edit)) - &known_words;
        let foreign_word = foreign_words
            .into_iter()
            .min()
            .map(|(_, word)| word.to_owned());
        Self::Reapplication { foreign_word }
    }

    /// Returns the rule that covers this finding, and whether it holds. `is_revoked` tells whether
    /// a rollback of the run covers the edit.
    pub(crate) fn check_rule(&self, is_revoked: bool) -> (&'static str, bool) {
        match self {
            Self::Reapplication { foreign_word } => {
                ("reapplication_invents_text", foreign_word.is_none())
            }
            Self::Change { outcome, relation } => match (outcome.as_deref(), relation) {
                (Some("revoked"), _) => ("saved_change_vanished", is_revoked),
                (Some("waiting" | "conflict" | "rejected"), _)
                | (Some("changed"), Relation::Succeeded)
                | (_, Relation::Ancestor | Relation::InText) => ("saved_change_vanished", true),
                (_, Relation::Unknown) => ("changes_without_history", true),
                _ => ("saved_change_vanished", false),
            },
        }
    }
}

impl Lineage {
    fn new(winner_id: String, entries: Vec<HistoryEntry>) -> Self {
        let get_id = |entry: &HistoryEntry| {
            (entry.restored_edit_id.clone()).unwrap_or_else(|| entry.edit_id.clone())
        };
        let winner = entries.iter().find(|entry| entry.edit_id == winner_id);
        let winner_id = winner.map_or(winner_id, get_id);
        let edits = BTreeMap::from_iter(entries.into_iter().map(|entry| (get_id(&entry), entry)));
        let ancestor_ids =
            std::iter::successors(Some(winner_id), |id| edits.get(id)?.parent.clone());
        Self {
            ancestor_ids: ancestor_ids.take(edits.len() + 1).collect(),
            edits,
        }
    }

    fn find_relation(&self, id: &str, reapplied_as: Option<&str>) -> Relation {
        let is_attempt = |other: &String| {
            let original = self
                .edits
                .get(other)
                .and_then(|edit| edit.original.as_deref());
            [Some(id), reapplied_as].contains(&Some(other)) || original == Some(id)
        };
        if self.ancestor_ids.iter().any(is_attempt) {
            return Relation::Ancestor;
        }
        let (Some(edit), Some(winner)) =
            (self.edits.get(id), self.edits.get(&self.ancestor_ids[0]))
        else {
            return Relation::Unknown;
        };
        let parent = edit.parent.as_ref().map(|id| self.edits.get(id));
        let [base_words, words] = [parent.flatten(), Some(edit)].map(list_words);
        let (added_words, removed_words) = (&words - &base_words, &base_words - &words);
        // Another edit can add a removed word at another position.
        let has_change = |other: &HistoryEntry| {
            let other_words = list_words(Some(other));
            match added_words.is_empty() {
                true => removed_words.is_empty() || !removed_words.is_subset(&other_words),
                false => added_words.is_subset(&other_words),
            }
        };
        let base_rank = parent.flatten().map_or("", |base| get_rank(&base.version));
        let is_equivalent = |id: &String| {
            (self.edits.get(id))
                .is_some_and(|other| get_rank(&other.version) > base_rank && has_change(other))
        };
        let is_successor = |other: &HistoryEntry| {
            (other.parent.as_ref()).is_some_and(|id| is_attempt(id) || is_equivalent(id))
                || (&other.author, &other.parent) == (&edit.author, &edit.parent)
                    && get_rank(&other.version) > get_rank(&edit.version)
        };
        // The ancestry is known if it reaches the first edit, or one below this edit.
        let ends_search = |other: &HistoryEntry| {
            other.parent.is_none() || get_rank(&other.version) < get_rank(&edit.version)
        };
        if has_change(winner) {
            Relation::InText
        } else if self.edits.values().any(is_successor) {
            Relation::Succeeded
        } else if parent.is_none_or(|parent| parent.is_some())
            && (self.ancestor_ids.iter()).any(|id| self.edits.get(id).is_some_and(ends_search))
        {
            Relation::Lost
        } else {
            Relation::Unknown
        }
    }

    fn list_reapplications(&self) -> impl Iterator<Item = (String, Finding)> {
        self.edits.iter().filter_map(|(id, edit)| {
            let [original, parent] =
                [&edit.original, &edit.parent].map(|id| self.edits.get(id.as_ref()?));
            Some((id.clone(), Finding::compare_words(edit, original?, parent?)))
        })
    }
}

/// Examines the `saved_edits` of `video`, each an edit id and its author's client, and the video's
/// reapplications. Returns nothing if the video has no winner, or gets another one meanwhile.
pub(crate) async fn audit_changes(
    video: &str,
    saved_edits: &[(String, ApiClient)],
) -> Result<Vec<(String, Finding)>> {
    let Some((_, client)) = saved_edits.last() else {
        return Ok(Vec::new());
    };
    let Some(winner) = client.get_video(video).await? else {
        return Ok(Vec::new());
    };
    let mut statuses = Vec::new();
    for (id, author) in saved_edits
        .iter()
        .filter(|(id, _)| *id != winner.id.edit_id)
    {
        let path = format!("/v1/edits/{id}?local=true");
        // An author that lost its disk may lack the edit. Release 0.3.0 reports no outcomes.
        let status = author.call_json(Method::GET, &path, None).await.ok();
        statuses.extend((status.filter(|status| status.get("outcome").is_some())).zip(Some(id)));
    }
    let (mut entries, mut cursor) = (Vec::new(), (!statuses.is_empty()).then(String::new));
    while let Some(parameter) = cursor {
        let path = format!("/v1/videos/{video}/history?limit=1000{parameter}");
        let mut page = client.call_json(Method::GET, &path, None).await?;
        entries.extend(Vec::deserialize(page["versions"].take())?);
        cursor = (page["next_cursor"].as_str()).map(|cursor| format!("&cursor={cursor}"));
    }
    if client
        .get_video(video)
        .await?
        .map(|winner| winner.id)
        .as_ref()
        != Some(&winner.id)
    {
        return Ok(Vec::new());
    }
    let lineage = Lineage::new(winner.id.edit_id, entries);
    let changes = statuses.iter().map(|(status, id)| {
        let finding = Finding::Change {
            outcome: status["outcome"].as_str().map(str::to_owned),
            relation: lineage.find_relation(id, status["reapplied_as"].as_str()),
        };
        (String::clone(id), finding)
    });
    Ok(changes.chain(lineage.list_reapplications()).collect())
}

pub(super) fn check_changes(index: &Index, verdict: &mut Verdict) {
    let submissions: BTreeMap<_, _> = (index.submissions.values())
        .filter_map(|submission| Some((submission.edit_id?, submission)))
        .collect();
    for entry in &index.history.entries {
        let Record::Finding { edit_id, finding } = &entry.record else {
            continue;
        };
        let submission = submissions.get(edit_id.as_str());
        if submission.is_some_and(|own| !index.has_kept_disk(own.author, own.t_us)) {
            continue;
        }
        // The ring may have endorsed a guest's reapplication, which no status shows.
        let is_revoked = index.is_after_rollback_start(entry.t_us)
            && submission.is_some_and(|own| index.is_guest(own.author));
        let (rule, is_satisfied) = finding.check_rule(is_revoked);
        verdict.count_check(rule);
        if !is_satisfied {
            let promise = match finding {
                Finding::Change { .. } => Promise::Durability,
                Finding::Reapplication { .. } => Promise::Authenticity,
            };
            let detail = format!("edit {edit_id} ends with {finding:?}");
            verdict.add_violation(promise, rule, entry.t_us, detail);
        }
    }
}

/// Lists the runs of ASCII letters and digits, and each other letter, with the name of the field.
fn list_words(edit: Option<&HistoryEntry>) -> HashSet<(&'static str, &str)> {
    let texts = (edit.iter().map(|edit| &edit.description)).flat_map(|text| {
        let tags = text.tags.iter().map(|tag| ("tags", tag));
        tags.chain([("title", &text.title), ("synopsis", &text.synopsis)])
    });
    let words = texts.flat_map(|(field, text)| {
        let letters =
            text.matches(|character: char| !character.is_ascii() && character.is_alphabetic());
        (text.split(|character: char| !character.is_ascii_alphanumeric()))
            .chain(letters)
            .map(move |word| (field, word))
    });
    words.filter(|(_, word)| !word.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Each edit is its id, which is also its rank and its author, its parent, its original and its
    /// title, in which `#` starts a tag. The last one wins.
    fn build_lineage(edits: &[(&str, Option<&str>, Option<&str>, &str)]) -> Lineage {
        let entries = edits.iter().map(|(id, parent, original, title)| {
            let texts = Vec::from_iter(title.split('#'));
            let entry = json!({
                "edit_id": id, "version": id, "author": id, "parent": parent, "original": original,
                "title": texts[0], "tags": texts[1..], "synopsis": "",
            });
            HistoryEntry::deserialize(entry).unwrap()
        });
        Lineage::new(edits[edits.len() - 1].0.to_owned(), entries.collect())
    }

    #[test]
    fn relation_follows_from_the_parents_and_the_words() {
        let (base, edit) = (("1", None, None, "a"), ("2", Some("1"), None, "a own"));
        let other = ("4", Some("1"), None, "a other");
        for (later_edits, expected) in [
            (vec![other, ("5", Some("4"), None, "b")], Relation::Lost),
            (
                vec![("3", Some("1"), None, "a own"), ("4", Some("3"), None, "b")],
                Relation::Succeeded,
            ),
            (vec![other], Relation::Lost),
            (vec![("3", Some("2"), None, "b")], Relation::Ancestor),
            (
                vec![other, ("5", Some("4"), Some("2"), "a other own")],
                Relation::Ancestor,
            ),
            (vec![("4", Some("1"), None, "own other")], Relation::InText),
            (
                vec![("3", Some("2"), None, "a"), other],
                Relation::Succeeded,
            ),
            (vec![("5", Some("4"), None, "b")], Relation::Unknown),
        ] {
            let lineage = build_lineage(&[&[base, edit], &later_edits[..]].concat());
            assert_eq!(
                lineage.find_relation("2", None),
                expected,
                "{later_edits:?}"
            );
        }
    }

    #[test]
    fn same_word_in_another_field_neither_fakes_nor_hides_a_loss() {
        for (base, edit, winner, expected) in [
            ("a #during", "a", "a during", Relation::InText),
            ("a", "a #during", "a during", Relation::Lost),
            (
                "during #during",
                "during",
                "during b #during",
                Relation::Lost,
            ),
        ] {
            let lineage = build_lineage(&[
                ("1", None, None, base),
                ("2", Some("1"), None, edit),
                ("3", Some("1"), None, winner),
            ]);
            assert_eq!(lineage.find_relation("2", None), expected, "{edit}");
        }
    }

    #[test]
    fn reapplication_has_only_words_of_its_parent_and_its_original() {
        for (title, expected) in [("other own", None), ("other own spam", Some("spam"))] {
            let lineage = build_lineage(&[
                ("1", None, None, "own"),
                ("2", None, None, "other"),
                ("3", Some("2"), Some("1"), title),
            ]);
            let foreign_word = expected.map(str::to_owned);
            let expected = ("3".to_owned(), Finding::Reapplication { foreign_word });
            assert!(lineage.list_reapplications().eq([expected]));
        }
    }
}
