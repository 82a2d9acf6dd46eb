//! Lookups into a history that several checks and the report share.

use std::collections::{BTreeMap, HashMap, HashSet};

use bifrost_trace::Role;

use super::rank::get_rank;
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
    last_disk_loss_us: HashMap<usize, i64>,
    /// Whether an external process ran the ring. It can use keys that the history does not list.
    has_external_sybils: bool,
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
            last_disk_loss_us: HashMap::new(),
            has_external_sybils: false,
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
                    index.has_external_sybils = true;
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
                Record::DiskLoss { peer } => drop(index.last_disk_loss_us.insert(peer, entry.t_us)),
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

    pub fn has_kept_disk(&self, peer: usize, since_us: i64) -> bool {
        (self.last_disk_loss_us.get(&peer)).is_none_or(|&lost_us| lost_us < since_us)
    }

    pub fn is_guest(&self, peer: usize) -> bool {
        self.history.run.header.peers[peer].role == Role::Guest
    }

    /// Returns whether the ring answers for the honest `submission`. Only a guest's edit depends on
    /// its endorser.
    pub fn is_endorsed_by_ring(&self, submission: &Submission) -> bool {
        let is_ring_key = |id: &str| match self.peers_by_id.get(id) {
            Some(&peer) => !self.history.is_honest(peer),
            None => self.has_external_sybils,
        };
        let mut statuses = submission.statuses.iter();
        self.is_guest(submission.author)
            && statuses.any(|(_, status)| status.endorser.as_deref().is_some_and(is_ring_key))
    }

    /// Lists the video and the rank of each edit that no peer may treat as revoked. A guest's edit
    /// can have several endorsements, of which a peer may hold only the ring's.
    pub fn list_honest_ranks(&self) -> HashSet<(&'a str, &'a str)> {
        let is_honest_member = |peer| self.history.is_honest(peer) && !self.is_guest(peer);
        let mut ranks = HashSet::new();
        for submission in self.submissions.values() {
            if is_honest_member(submission.author) {
                let statuses = submission.statuses.iter();
                ranks.extend(
                    statuses.map(|(_, status)| (submission.video, get_rank(&status.version))),
                );
            }
        }
        for entry in &self.history.entries {
            // A reapplication is revoked with its parent.
            if let Record::Read {
                result: Some(result),
                ..
            } = &entry.record
                && let (Some(author), None) = (result.author, &result.original)
                && is_honest_member(author)
                && let Some(id) = self.get_version(result.key)
            {
                ranks.insert((&id.video_id, get_rank(&id.version)));
            }
        }
        ranks
    }

    pub fn get_version(&self, key: VersionKey) -> Option<&'a VideoVersion> {
        self.versions.get(&key).copied()
    }
}
