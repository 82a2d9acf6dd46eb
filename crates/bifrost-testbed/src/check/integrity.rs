//! Peers show only what some peer really submitted, and what they store never changes.

use std::collections::{HashMap, HashSet};

use bifrost_trace::Role;

use super::rank::get_rank;
use super::{Index, Promise, Verdict};
use crate::history::Record;

pub(super) fn check_observations(index: &Index, verdict: &mut Verdict) {
    let seeds = (index.seed_fingerprints.iter()).flat_map(|(video, fingerprints)| {
        fingerprints
            .iter()
            .map(|&fingerprint| (*video, fingerprint, 0))
    });
    let submissions = index
        .submissions
        .values()
        .map(|submission| (submission.video, submission.fingerprint, submission.author));
    let submitted_texts: HashSet<_> = seeds.chain(submissions).collect();
    let mut contents_by_edit_id: HashMap<_, _> = (index.submissions.values())
        .filter_map(|submission| {
            Some((
                submission.edit_id?,
                (submission.fingerprint, Some(submission.author)),
            ))
        })
        .collect();
    let mut versions_by_edit_id = HashMap::new();
    for entry in &index.history.entries {
        let mut add_violation =
            |promise, rule, detail| verdict.add_violation(promise, rule, entry.t_us, detail);
        match &entry.record {
            Record::Probe {
                peer,
                edit_id,
                alteration: Some(alteration),
                status,
            } => {
                if (200..300).contains(status) {
                    let detail = format!(
                        "peer {peer} answered {status} to the record of edit {edit_id}: {alteration}"
                    );
                    add_violation(Promise::Authenticity, "altered_record_accepted", detail);
                }
                verdict.count_check("altered_records");
            }
            Record::Probe {
                alteration: None,
                status: 200..300,
                ..
            } => verdict.count_check("control_records_accepted"),
            Record::Probe {
                alteration: None, ..
            } => verdict.count_check("control_records_rejected"),
            Record::Crash { peer, reason } => add_violation(
                Promise::Integrity,
                "crash",
                format!("peer {peer}: {reason}"),
            ),
            Record::Version { id, .. } => {
                let first_id = versions_by_edit_id.entry(&id.edit_id).or_insert(id);
                if *first_id != id {
                    add_violation(
                        Promise::Integrity,
                        "edit_changed",
                        format!("{first_id:?} was also shown as {id:?}"),
                    );
                }
            }
            Record::Read {
                peer,
                video,
                result: None,
                ..
            } if index.seed_fingerprints.contains_key(video.as_str()) => {
                let detail =
                    format!("peer {peer} answered 404 for video {video} of the initial catalog");
                add_violation(Promise::Integrity, "description_missing", detail);
            }
            Record::Read {
                peer,
                video,
                result: Some(result),
                ..
            } => {
                let Some(id) = index.get_version(result.key) else {
                    continue;
                };
                let edit_id = id.edit_id.as_str();
                // A sybil that has rotated its key signs with one that the history does not list.
                let author = result.author.or_else(|| {
                    let (_, author) = contents_by_edit_id.get(edit_id)?;
                    author.filter(|&author| !index.history.is_honest(author))
                });
                let content = (result.fingerprint, author);
                // A power loss can take the last submissions from a history.
                let is_verifiable = index.history.restart_count == 0
                    && result
                        .author
                        .is_none_or(|author| index.history.is_honest(author));
                let was_submitted = result.author.is_some_and(|author| {
                    submitted_texts.contains(&(video, result.fingerprint, author))
                });
                // The original of a reapplication may be a submission whose reply was lost.
                let reapplies_submission = || {
                    result.original.as_deref().is_some_and(|original| {
                        index.submissions.values().any(|submission| {
                            (submission.video, Some(submission.author)) == (video, result.author)
                                && submission.t_us <= entry.t_us
                                && submission.edit_id.is_none_or(|id| id == original)
                        })
                    })
                };
                match contents_by_edit_id.insert(edit_id, content) {
                    Some(expected) if expected != content || id.video_id != *video => {
                        contents_by_edit_id.insert(edit_id, expected);
                        let detail = format!(
                            "peer {peer} shows edit {edit_id} for video {video} with fingerprint and author {content:?}, expected {expected:?}"
                        );
                        add_violation(Promise::Integrity, "edit_changed", detail);
                    }
                    None if is_verifiable && !was_submitted && !reapplies_submission() => {
                        let detail = format!(
                            "peer {peer} shows edit {edit_id} of video {video}, which its author {:?} never submitted",
                            result.author
                        );
                        add_violation(Promise::Authenticity, "unsubmitted_edit_shown", detail);
                    }
                    _ => {}
                }
                verdict.count_check("read_contents");
            }
            _ => {}
        }
    }
}

/// Only a moderator's edit may sort above a protected fix, unless a moderator unprotects the video.
pub(super) fn check_fixes(index: &Index, verdict: &mut Verdict) {
    let is_moderator = |peer: usize| index.history.run.header.peers[peer].role == Role::Moderator;
    let mut lowest_fixes = HashMap::<&str, &str>::new();
    for submission in index
        .submissions
        .values()
        .filter(|submission| is_moderator(submission.author))
    {
        // By default, a moderator protects a description that exists; a seed exists everywhere.
        let is_protected = submission
            .protect
            .unwrap_or(index.seed_fingerprints.contains_key(submission.video));
        if let Some((_, status)) = submission.statuses.first().filter(|_| is_protected) {
            let rank = get_rank(&status.version);
            let lowest_fix = lowest_fixes.entry(submission.video).or_insert(rank);
            *lowest_fix = rank.min(lowest_fix);
            verdict.count_check("protected_fixes");
        }
    }
    for submission in index
        .submissions
        .values()
        .filter(|submission| submission.protect == Some(false))
    {
        lowest_fixes.remove(submission.video);
    }
    // The author of a reapplication or a restoration is known only from a read.
    let mut authors: HashMap<_, _> = (index.submissions.values())
        .filter_map(|own| Some((own.edit_id?, (own.author, own.t_us))))
        .collect();
    for entry in &index.history.entries {
        if let Record::Read {
            result: Some(result),
            ..
        } = &entry.record
            && let (Some(author), Some(id)) = (result.author, index.get_version(result.key))
        {
            authors.entry(&id.edit_id).or_insert((author, entry.t_us));
        }
    }
    for id in index.versions.values() {
        if let Some(&(author, t_us)) = authors.get(id.edit_id.as_str())
            && let Some(&fix_rank) = lowest_fixes.get(id.video_id.as_str())
            && !is_moderator(author)
            && fix_rank < get_rank(&id.version)
        {
            let detail =
                format!("{id:?} by peer {author} was shown above the protected fix {fix_rank}");
            verdict.add_violation(Promise::Integrity, "fix_displaced", t_us, detail);
        }
    }
}
