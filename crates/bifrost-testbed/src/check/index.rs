//! Lookups into a history that several checks and the report share.

use std::collections::{BTreeMap, HashMap};

use crate::client::{EditStatus, VideoVersion};
use crate::history::{History, ReadPurpose, Record, VersionKey};

/// One edit request and its outcome.
pub(crate) struct Submission<'a> {
    pub t_us: i64,
    pub author: usize,
    pub video: &'a str,
    pub fingerprint: u64,
    pub protect: Option<bool>,
    /// `None` if the request got no reply.
    pub edit_id: Option<&'a str>,
    /// With their times; the first is the reply to the request.
    pub statuses: Vec<(i64, &'a EditStatus)>,
}

/// A read of the final audit.
pub(crate) struct AuditRead<'a> {
    pub t_us: i64,
    pub peer: usize,
    /// `None` for 404.
    pub winner: Option<&'a VideoVersion>,
}

pub(crate) struct Index<'a> {
    pub history: &'a History,
    pub versions: HashMap<VersionKey, &'a VideoVersion>,
    /// By request number.
    pub submissions: BTreeMap<usize, Submission<'a>>,
    pub peers_by_id: HashMap<&'a str, usize>,
    /// A video has several if the trace seeds it more than once.
    pub seed_fingerprints: HashMap<&'a str, Vec<u64>>,
    pub audit_reads: BTreeMap<&'a str, Vec<AuditRead<'a>>>,
    /// When peer 0 began to roll back a leaked invite.
    pub rollback_start_us: Option<i64>,
}

impl<'a> Index<'a> {
    pub fn build(history: &'a History) -> Self {
        let mut index = Self {
            history,
            versions: HashMap::new(),
            submissions: BTreeMap::new(),
            peers_by_id: history
                .run
                .peer_ids
                .iter()
                .enumerate()
                .map(|(peer, id)| (id.as_str(), peer))
                .collect(),
            seed_fingerprints: HashMap::new(),
            audit_reads: BTreeMap::new(),
            rollback_start_us: None,
        };
        for entry in &history.entries {
            match entry.record {
                Record::Version { key, ref id } => drop(index.versions.insert(key, id)),
                Record::Seed {
                    ref video,
                    fingerprint,
                } => {
                    index
                        .seed_fingerprints
                        .entry(video)
                        .or_default()
                        .push(fingerprint);
                }
                Record::Submit {
                    peer,
                    request,
                    ref video,
                    fingerprint,
                    protect,
                } => {
                    let (t_us, statuses) = (entry.t_us, Vec::new());
                    let submission = Submission {
                        t_us,
                        author: peer,
                        video,
                        fingerprint,
                        protect,
                        edit_id: None,
                        statuses,
                    };
                    index.submissions.insert(request, submission);
                }
                Record::Reply {
                    request,
                    ref status,
                } => {
                    if let Some(submission) = index.submissions.get_mut(&request) {
                        submission.edit_id = Some(&status.edit_id);
                        submission.statuses.push((entry.t_us, status));
                    }
                }
                Record::SpamSent {
                    request,
                    ref edit_id,
                } => {
                    if let Some(submission) = index.submissions.get_mut(&request) {
                        submission.edit_id = Some(edit_id);
                    }
                }
                Record::Read {
                    peer,
                    ref video,
                    purpose: ReadPurpose::Audit,
                    ref result,
                    ..
                } => {
                    let winner = result
                        .as_ref()
                        .and_then(|result| index.get_version(result.key));
                    index.audit_reads.entry(video).or_default().push(AuditRead {
                        t_us: entry.t_us,
                        peer,
                        winner,
                    });
                }
                Record::RollbackStart => index.rollback_start_us = Some(entry.t_us),
                _ => {}
            }
        }
        index
    }

    pub fn is_after_rollback_start(&self, t_us: i64) -> bool {
        self.rollback_start_us
            .is_some_and(|start_us| start_us <= t_us)
    }

    pub fn get_version(&self, key: VersionKey) -> Option<&'a VideoVersion> {
        self.versions.get(&key).copied()
    }
}
