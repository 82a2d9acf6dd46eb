//! One pull: fetches every winner of one neighbor that beats this peer's.
//!
//! The pull descends into the key prefixes whose fingerprints differ. A small prefix is listed and
//! its unknown winners are fetched. A prefix in which this peer has almost nothing is downloaded.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use bifrost_record::{RecordError, VerifiedEdit, VideoKey, decode, encode};
use bytes::Bytes;
use rand::RngExt;

use super::message::{
    FingerprintPage, MAX_PREFIXES_PER_REQUEST, MAX_REFERENCES_PER_PREFIX, ReferenceLists, Request,
};
use super::prefix::{Prefix, Reference, Salt};
use super::requests::RequestError;
use super::{SyncTimer, Timer};
use crate::message::Violation;
use crate::store::{StoreError, StoreReader};
use crate::{Acceptance, Instant, LinkId, Peer};

/// Limit on a pull's requests and jobs in progress. It bounds the memory of received edits.
const WINDOW: usize = 8;
/// A prefix with at most this many expected winners is listed, which costs less than descending.
const MAX_LISTED_COUNT: u64 = 16;
/// A prefix is downloaded whole if the neighbor has this many times more winners in it.
const DOWNLOAD_RATIO: u64 = 16;
/// The time for which a new pull keeps others from starting.
const INITIAL_EXCLUSIVITY: Duration = Duration::from_millis(1500);
/// Each fetched winner extends that time by this much, so a slow partner is soon joined by another.
const EXCLUSIVITY_PER_WINNER: Duration = Duration::from_millis(5);
/// Limit on the exclusivity that a pull can accumulate.
const MAX_EXCLUSIVITY: Duration = Duration::from_secs(3);
/// Received bytes that one fetched winner justifies beyond its own size.
const JUSTIFIED_BYTES_PER_WINNER: usize = 1024;
/// A pull fails beyond this many unjustified bytes: more than the listing of 2 million winners.
const MAX_WASTED_BYTES: usize = 64 << 20;
/// How many refused edits are kept, in order to notice when a role change makes them valid.
const MAX_REFUSED_SAMPLES: usize = 4;
/// The wait before writing again to a store that has too many staged writes.
const STORE_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Distinguishes a pull from earlier ones on the same link, whose jobs may still be running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PullId {
    pub link: LinkId,
    pub number: u64,
}

/// The reason why a pull ended before it had covered the neighbor's catalog.
#[derive(Debug)]
pub(super) enum PullError {
    Request(RequestError),
    Violation(Violation),
    Store(StoreError),
    TooWasteful,
}

/// The remaining work and the results of a pull.
pub(super) struct Pull {
    pub salt: Salt,
    /// Whether the neighbor was ready when the pull started.
    pub was_partner_ready: bool,
    pub exclusive_until: Instant,
    pub remote_video_count: u64,
    /// Prefixes whose children are to be compared.
    parents: Vec<Prefix>,
    /// Prefixes to be listed.
    listings: Vec<Prefix>,
    /// Winners to be fetched.
    pub missing: VecDeque<Reference>,
    /// Keys to be downloaded.
    pub ranges: VecDeque<RangeInclusive<VideoKey>>,
    /// Verified edits that wait for the store.
    pub fetched: VecDeque<VerifiedEdit>,
    /// Requests and jobs in progress.
    step_count: usize,
    received_bytes: usize,
    justified_bytes: usize,
    pub refused_bytes: usize,
    /// Refused edits with distinct sponsors.
    pub refused_samples: Vec<VerifiedEdit>,
}

impl Pull {
    /// Returns the received bytes that led to no new winner.
    pub fn get_wasted_bytes(&self) -> usize {
        self.received_bytes.saturating_sub(self.justified_bytes)
    }

    fn note_refusal(&mut self, edit: VerifiedEdit) {
        self.refused_bytes += encode(&*edit).len();
        let samples = &mut self.refused_samples;
        let is_new = |sample: &VerifiedEdit| sample.sponsor() != edit.sponsor();
        if samples.len() < MAX_REFUSED_SAMPLES && samples.iter().all(is_new) {
            samples.push(edit);
        }
    }
}

impl Peer {
    pub(super) fn start_pull(&mut self, link: LinkId) {
        self.sync.pull_count += 1;
        let id = PullId {
            link,
            number: self.sync.pull_count,
        };
        let pull = Pull {
            salt: Salt(self.rng.random()),
            was_partner_ready: self.links.get(&link).is_some_and(|link| link.is_ready()),
            exclusive_until: self.now + INITIAL_EXCLUSIVITY,
            remote_video_count: 0,
            parents: vec![Prefix::ROOT],
            listings: Vec::new(),
            missing: VecDeque::new(),
            ranges: VecDeque::new(),
            fetched: VecDeque::new(),
            step_count: 0,
            received_bytes: 0,
            justified_bytes: 0,
            refused_bytes: 0,
            refused_samples: Vec::new(),
        };
        self.sync.pulls.insert(id, pull);
        self.advance_pull(id);
    }

    /// Stores what has been fetched, fills the window, and ends the pull if no work remains.
    pub(super) fn advance_pull(&mut self, id: PullId) {
        if let Err(error) = self.store_fetched_edits(id) {
            return self.end_pull(id, Err(error));
        }
        while let Some(pull) = self.sync.pulls.get_mut(&id) {
            let salt = pull.salt;
            if pull.get_wasted_bytes() > MAX_WASTED_BYTES {
                self.end_pull(id, Err(PullError::TooWasteful));
            } else if !pull.fetched.is_empty() {
                return self.advance_timer(Timer::Sync(SyncTimer::StoreRetry), STORE_RETRY_DELAY);
            } else if pull.step_count >= WINDOW {
                return;
            } else if !pull.ranges.is_empty() {
                self.request_range(id);
            } else if !pull.missing.is_empty() {
                self.request_missing_edits(id);
            } else if !pull.listings.is_empty() {
                let prefixes = take_prefixes(&mut pull.listings);
                self.request_references(id, salt, prefixes);
            } else if !pull.parents.is_empty() {
                let parents = take_prefixes(&mut pull.parents);
                self.request_fingerprints(id, salt, parents);
            } else if pull.step_count == 0 {
                self.end_pull(id, Ok(()));
            } else {
                return;
            }
        }
    }

    /// Sends `request` for the pull `id`, and passes the response to `handler` unless the pull
    /// has ended.
    pub(super) fn send_pull_request(
        &mut self,
        id: PullId,
        request: Request,
        handler: impl FnOnce(&mut Self, Bytes) -> Result<(), PullError> + Send + 'static,
    ) {
        self.begin_step(id);
        self.send_sync_request(id.link, request, move |peer, response| {
            peer.finish_step(id, |peer| {
                let payload = response.map_err(PullError::Request)?;
                if let Some(pull) = peer.sync.pulls.get_mut(&id) {
                    pull.received_bytes += payload.len();
                }
                handler(peer, payload)
            });
        });
    }

    /// Runs `compute` as a job of the pull `id`, then `finish` unless the pull has ended.
    pub(super) fn run_pull_job<T: Send + 'static>(
        &mut self,
        id: PullId,
        compute: impl FnOnce(&dyn StoreReader) -> Result<T, PullError> + Send + 'static,
        finish: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        self.begin_step(id);
        let reader = self.reader.clone();
        self.run_job(
            move || compute(&*reader),
            move |peer, result| {
                peer.finish_step(id, |peer| result.map(|value| finish(peer, value)))
            },
        );
    }

    fn begin_step(&mut self, id: PullId) {
        if let Some(pull) = self.sync.pulls.get_mut(&id) {
            pull.step_count += 1;
        }
    }

    fn finish_step(&mut self, id: PullId, finish: impl FnOnce(&mut Self) -> Result<(), PullError>) {
        let Some(pull) = self.sync.pulls.get_mut(&id) else {
            return;
        };
        pull.step_count -= 1;
        match finish(self) {
            Ok(()) => self.advance_pull(id),
            Err(error) => self.end_pull(id, Err(error)),
        }
    }

    fn request_fingerprints(&mut self, id: PullId, salt: Salt, parents: Vec<Prefix>) {
        let request = Request::Fingerprints {
            salt,
            parents: parents.clone(),
        };
        self.send_pull_request(id, request, move |peer, payload| {
            let page: FingerprintPage = decode(&payload)?;
            check_response(page.children.len() == parents.len(), "fingerprints")?;
            let Some(pull) = peer.sync.pulls.get_mut(&id) else {
                return Ok(());
            };
            pull.remote_video_count = page.video_count;
            let children = parents.iter().flat_map(|parent| parent.list_children());
            for (child, remote_hash) in children.zip(page.children.as_flattened()) {
                let local = child.get_fingerprint(&*peer.reader);
                if salt.hash_fingerprint(local) == *remote_hash {
                    continue;
                }
                let expected_count = child.estimate_count(page.video_count);
                if local.count <= expected_count / DOWNLOAD_RATIO {
                    pull.ranges.push_back(child.get_keys());
                } else if expected_count > MAX_LISTED_COUNT && child.has_child_fingerprints() {
                    pull.parents.push(child);
                } else {
                    pull.listings.push(child);
                }
            }
            Ok(())
        });
    }

    fn request_references(&mut self, id: PullId, salt: Salt, prefixes: Vec<Prefix>) {
        let request = Request::References {
            salt,
            prefixes: prefixes.clone(),
        };
        self.send_pull_request(id, request, move |peer, payload| {
            let lists: ReferenceLists = decode(&payload)?;
            let is_bounded = |list: &Vec<Reference>| list.len() <= MAX_REFERENCES_PER_PREFIX;
            check_response(
                lists.len() == prefixes.len() && lists.iter().flatten().all(is_bounded),
                "references",
            )?;
            let Some(pull) = peer.sync.pulls.get_mut(&id) else {
                return Ok(());
            };
            let mut references = Vec::new();
            for (prefix, list) in prefixes.into_iter().zip(lists) {
                match list {
                    Some(list) => references.extend(list),
                    None if prefix.has_children() => pull.listings.extend(prefix.list_children()),
                    None => pull.ranges.push_back(prefix.get_keys()),
                }
            }
            peer.enqueue_missing_references(id, salt, references);
            Ok(())
        });
    }

    fn store_fetched_edits(&mut self, id: PullId) -> Result<(), PullError> {
        while self.store.is_accepting_writes() {
            let pull = self.sync.pulls.get_mut(&id);
            let Some(edit) = pull.and_then(|pull| pull.fetched.pop_front()) else {
                break;
            };
            let acceptance = self.accept_edit(&edit);
            let Some(pull) = self.sync.pulls.get_mut(&id) else {
                break;
            };
            let outcome = match acceptance {
                Acceptance::Won { .. } => {
                    pull.justified_bytes += JUSTIFIED_BYTES_PER_WINNER + edit.body.synopsis.len();
                    pull.exclusive_until = (pull.exclusive_until.max(self.now)
                        + EXCLUSIVITY_PER_WINNER)
                        .min(self.now + MAX_EXCLUSIVITY);
                    self.note_pulled_winner();
                    "won"
                }
                Acceptance::AlreadyWinner => "duplicate",
                Acceptance::Superseded { .. } => "superseded",
                Acceptance::Refused(_) => {
                    pull.note_refusal(edit);
                    self.request_role_reconciliation(id.link);
                    "refused"
                }
                Acceptance::StoreBusy => {
                    pull.fetched.push_front(edit);
                    break;
                }
                Acceptance::StoreFailed(StoreError::Corrupt(_)) => {
                    self.refetch_corrupt_winner(edit.key());
                    "unreadable"
                }
                Acceptance::StoreFailed(error) => return Err(error.into()),
            };
            self.metrics.add("pulled_edits", outcome, 1);
        }
        Ok(())
    }
}

/// Takes from the end, so that the descent is depth-first and its queues stay short.
fn take_prefixes(prefixes: &mut Vec<Prefix>) -> Vec<Prefix> {
    prefixes.split_off(prefixes.len().saturating_sub(MAX_PREFIXES_PER_REQUEST))
}

/// Returns a violation unless the response to a request of `kind` is consistent with it.
pub(super) fn check_response(is_consistent: bool, kind: &str) -> Result<(), PullError> {
    if is_consistent {
        return Ok(());
    }
    let reason = format!("the response does not match the {kind} request");
    Err(PullError::Violation(Violation(reason)))
}

impl From<RecordError> for PullError {
    fn from(error: RecordError) -> Self {
        Self::Violation(error.into())
    }
}

impl From<StoreError> for PullError {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}
