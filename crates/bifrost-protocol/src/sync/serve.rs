//! Answers neighbors' requests, with bounded work for each neighbor and in total.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bifrost_record::{Edit, RoleTable, Validity, VerifiedEdit, VideoKey, encode};
use bytes::Bytes;

use super::message::{
    FetchItem, FingerprintPage, HeldVersion, MAX_EDITS_PER_REQUEST, MAX_REFERENCES_PER_PREFIX,
    RangePage, ReferenceLists, Request, Served, SyncMessage,
};
use super::prefix::{Prefix, Salt};
use crate::message::Violation;
use crate::store::{StoreError, StoreReader};
use crate::{Channel, LinkId, Peer};

/// Limit on one neighbor's queued requests: twice the window of a pull.
const MAX_QUEUED_REQUESTS_PER_LINK: usize = 32;
/// Limit on the requests being answered at once, so that serving cannot occupy every thread.
const MAX_SERVING_JOBS: usize = 4;
/// A response takes no further edit once it has this size: 0.1 s at 20 Mbit/s.
const RESPONSE_TARGET_BYTES: usize = 256 * 1024;
/// Responses up to this size overtake bulk data.
const MAX_CONTROL_RESPONSE_BYTES: usize = 2048;

/// The requests that wait for a job.
#[derive(Default)]
pub(super) struct ServeQueue {
    requests: BTreeMap<LinkId, VecDeque<(u32, Request)>>,
    /// The links in `requests`, in round-robin order.
    rotation: VecDeque<LinkId>,
    job_count: usize,
}

/// What is served in place of winners that are no longer valid.
type Replacements = BTreeMap<VideoKey, VerifiedEdit>;

/// What a job needs in order to answer one request.
struct Responder {
    reader: Arc<dyn StoreReader>,
    roles: Arc<RoleTable>,
    /// `None` on the first attempt, which is repeated if it finds `invalid_winners`.
    replacements: Option<Replacements>,
    invalid_winners: Vec<VerifiedEdit>,
    /// Winners that failed their checksum while the request was answered.
    corrupt_keys: Vec<VideoKey>,
}

impl Peer {
    pub(super) fn enqueue_request(
        &mut self,
        link: LinkId,
        id: u32,
        request: Request,
    ) -> Result<(), Violation> {
        if !request.is_well_formed() {
            let kind = request.get_kind();
            return Err(Violation(format!("malformed {kind} request")));
        }
        let queued_count = self.sync.serving.requests.get(&link).map(VecDeque::len);
        if queued_count >= Some(MAX_QUEUED_REQUESTS_PER_LINK) || self.is_awaiting_ready_partner() {
            self.send_response(link, id, None);
            return Ok(());
        }
        let queue = &mut self.sync.serving;
        if queued_count.is_none() {
            queue.rotation.push_back(link);
        }
        let requests = queue.requests.entry(link).or_default();
        requests.push_back((id, request));
        self.start_serving_jobs();
        Ok(())
    }

    pub(super) fn drop_queued_requests(&mut self, link: LinkId) {
        self.sync.serving.requests.remove(&link);
        self.sync.serving.rotation.retain(|other| *other != link);
    }

    fn start_serving_jobs(&mut self) {
        while let Some((link, id, request)) = self.sync.serving.start_next() {
            self.run_serving_job(link, id, request, None);
        }
    }

    fn run_serving_job(
        &mut self,
        link: LinkId,
        id: u32,
        request: Request,
        replacements: Option<Replacements>,
    ) {
        let mut responder = Responder {
            reader: self.reader.clone(),
            roles: self.roles.clone(),
            replacements,
            invalid_winners: Vec::new(),
            corrupt_keys: Vec::new(),
        };
        let compute = move || (responder.answer_request(&request), request, responder);
        self.run_job(compute, move |peer, (result, request, responder)| {
            if !responder.invalid_winners.is_empty() {
                let replacements = (responder.invalid_winners.iter())
                    .filter_map(|winner| Some((winner.key(), peer.repair_winner(winner)?)))
                    .collect();
                return peer.run_serving_job(link, id, request, Some(replacements));
            }
            peer.sync.serving.job_count -= 1;
            let payload = result
                .inspect_err(|error| tracing::warn!(%error, "cannot answer a sync request"))
                .ok();
            peer.send_response(link, id, payload.map(Bytes::from));
            for key in responder.corrupt_keys {
                peer.refetch_corrupt_winner(key);
            }
            peer.start_serving_jobs();
        });
    }

    fn send_response(&mut self, link: LinkId, id: u32, payload: Option<Bytes>) {
        let channel = match payload.as_ref().map_or(0, Bytes::len) {
            0..=MAX_CONTROL_RESPONSE_BYTES => Channel::Control,
            _ => Channel::Bulk,
        };
        self.send(link, channel, SyncMessage::Response { id, payload });
    }
}

impl ServeQueue {
    fn start_next(&mut self) -> Option<(LinkId, u32, Request)> {
        if self.job_count >= MAX_SERVING_JOBS {
            return None;
        }
        let link = self.rotation.pop_front()?;
        let requests = self.requests.get_mut(&link)?;
        let (id, request) = requests.pop_front()?;
        if requests.is_empty() {
            self.requests.remove(&link);
        } else {
            self.rotation.push_back(link);
        }
        self.job_count += 1;
        Some((link, id, request))
    }
}

impl Responder {
    fn answer_request(&mut self, request: &Request) -> Result<Vec<u8>, StoreError> {
        Ok(match request {
            Request::Fingerprints { salt, parents } => {
                encode(&self.list_fingerprints(*salt, parents))
            }
            Request::References { salt, prefixes } => {
                encode(&self.list_references(*salt, prefixes)?)
            }
            Request::Edits { salt, items } => encode(&self.list_edits(*salt, items)?),
            Request::Range(keys) => encode(&self.list_range(keys.clone())?),
            Request::Version(id) => encode(&self.reader.get_edit(id)?.as_deref()),
        })
    }

    fn list_fingerprints(&self, salt: Salt, parents: &[Prefix]) -> FingerprintPage {
        let hash_children = |parent: &Prefix| {
            let children: Vec<_> = parent.list_children().collect();
            std::array::from_fn(|index| {
                salt.hash_fingerprint(children[index].get_fingerprint(&*self.reader))
            })
        };
        FingerprintPage {
            video_count: Prefix::ROOT.get_fingerprint(&*self.reader).count,
            children: parents.iter().map(hash_children).collect(),
        }
    }

    fn list_references(
        &self,
        salt: Salt,
        prefixes: &[Prefix],
    ) -> Result<ReferenceLists, StoreError> {
        let list_prefix = |prefix: &Prefix| {
            let limit = MAX_REFERENCES_PER_PREFIX + 1;
            let winners = self.reader.list_winners(prefix.get_keys(), limit)?;
            let references = winners.iter().map(|winner| salt.make_reference(winner));
            Ok((winners.len() < limit).then(|| references.collect()))
        };
        prefixes.iter().map(list_prefix).collect()
    }

    fn list_edits(&mut self, salt: Salt, items: &[FetchItem]) -> Result<Vec<Served>, StoreError> {
        let mut answers = Vec::new();
        let mut byte_count = 0;
        for item in items {
            let winner = match self.reader.list_winners(item.key.get_keys(), 2)?[..] {
                [] => None,
                [winner] => self.read_served_winner(winner.key)?,
                _ => {
                    answers.push(Served::Ambiguous);
                    continue;
                }
            };
            let is_newer = |winner: &VerifiedEdit| {
                let version = HeldVersion::from_edit(salt, winner);
                item.held.is_none_or(|held| !held.is_at_least(&version))
            };
            answers.push(match winner.filter(is_newer) {
                Some(winner) => {
                    byte_count += encode(&*winner).len();
                    Served::Edit(Box::new(Edit::clone(&winner)))
                }
                None => Served::NotNewer,
            });
            if byte_count >= RESPONSE_TARGET_BYTES {
                break;
            }
        }
        Ok(answers)
    }

    fn list_range(&mut self, keys: RangeInclusive<VideoKey>) -> Result<RangePage, StoreError> {
        let summaries = self.reader.list_winners(keys, MAX_EDITS_PER_REQUEST + 1)?;
        let mut page = RangePage {
            edits: Vec::new(),
            next_key: None,
        };
        let mut byte_count = 0;
        for (index, summary) in summaries.iter().enumerate() {
            if byte_count >= RESPONSE_TARGET_BYTES || index == MAX_EDITS_PER_REQUEST {
                page.next_key = Some(summary.key);
                break;
            }
            if let Some(winner) = self.read_served_winner(summary.key)? {
                byte_count += encode(&*winner).len();
                page.edits.push(Edit::clone(&winner));
            }
        }
        Ok(page)
    }

    /// Returns the winner of `key` as neighbors receive it. Every served winner passes through here.
    fn read_served_winner(&mut self, key: VideoKey) -> Result<Option<VerifiedEdit>, StoreError> {
        match self.reader.get_winner(key) {
            Err(StoreError::Corrupt(_)) => {
                self.corrupt_keys.push(key);
                Ok(None)
            }
            Ok(Some(winner)) if self.roles.check_edit(&winner) != Validity::Valid => {
                let Some(replacements) = &self.replacements else {
                    self.invalid_winners.push(winner.clone());
                    return Ok(Some(winner));
                };
                Ok(replacements.get(&key).cloned())
            }
            result => result,
        }
    }
}
