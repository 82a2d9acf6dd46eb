//! Schedules the answers to neighbors' requests, with bounded work and memory.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rand::RngExt;

use super::Synchronizer;
use super::responder::Responder;
use crate::message::Violation;
use crate::message::sync::{Request, SyncMessage};
use crate::scheduler::quotas::{Account, Resource};
use crate::store::StoreError;
use crate::{Channel, Context, LinkId};

/// Limit on one neighbor's queued requests: a pull's largest window, and its lookups.
const MAX_QUEUED_REQUESTS_PER_LINK: usize = 80;
/// Limit on the requests being answered at once, so that serving cannot occupy every thread.
const MAX_SERVING_JOBS: usize = 4;
/// Responses up to this size overtake bulk data, and need no receipt within their quota.
const MAX_SMALL_RESPONSE_BYTES: usize = 4096;
/// A link's requests wait while this many bytes lack a receipt: 25 MB/s at a 100 ms round trip.
const MAX_UNREAD_BYTES_PER_LINK: usize = 2_500_000;
/// Beyond this total, only links without unread responses are served.
const MAX_UNREAD_BYTES: usize = 8 << 20;

/// The requests that wait for a job, and the responses that wait for a receipt.
#[derive(Default)]
pub(super) struct ServeQueue {
    requests: BTreeMap<LinkId, VecDeque<(u32, Request)>>,
    /// The links in `requests`, in round-robin order.
    rotation: VecDeque<LinkId>,
    /// The token and the size of each response without a receipt.
    unread: BTreeMap<LinkId, Vec<([u8; 4], usize)>>,
    job_count: usize,
}

impl Synchronizer {
    pub(super) fn enqueue_request(
        &mut self,
        context: &mut Context,
        link: LinkId,
        id: u32,
        request: Request,
    ) -> Result<(), Violation> {
        if !request.is_well_formed() {
            let kind = request.get_kind();
            return Err(Violation(format!("malformed {kind} request")));
        }
        let queued_count = self.serving.requests.get(&link).map(VecDeque::len);
        if !self.can_answer(context, link, &request)
            || queued_count >= Some(MAX_QUEUED_REQUESTS_PER_LINK)
            || self.is_awaiting_ready_partner()
            || self.is_flood_budget_spent(context, link)
        {
            self.send_response(context, link, id, None);
            return Ok(());
        }
        if let Request::Voucher {
            claims,
            relay_count,
        } = request
        {
            self.answer_voucher_request(context, link, id, claims, relay_count);
            return Ok(());
        }
        let queue = &mut self.serving;
        if queued_count.is_none() {
            queue.rotation.push_back(link);
        }
        let requests = queue.requests.entry(link).or_default();
        match is_single_video(&request) {
            true => requests.push_front((id, request)),
            false => requests.push_back((id, request)),
        }
        self.start_serving_jobs(context);
        Ok(())
    }

    fn can_answer(&self, context: &Context, link: LinkId, request: &Request) -> bool {
        match request {
            Request::Remaining(request) => {
                // An exclusion's cost grows with the length of the histories, which a member can raise.
                let is_moderator =
                    |state: &crate::links::Link| context.roles.is_moderator(&state.peer);
                request.epoch <= context.roles.get_epoch()
                    && (request.excluded.is_empty()
                        || context.links.get(&link).is_some_and(is_moderator))
            }
            Request::Fingerprints { .. } | Request::References { .. } | Request::Changes { .. } => {
                !context.is_restoring()
            }
            _ => true,
        }
    }

    pub(super) fn handle_receipt(&mut self, context: &mut Context, link: LinkId, token: [u8; 4]) {
        if let Some(responses) = self.serving.unread.get_mut(&link) {
            responses.retain(|(other, _)| *other != token);
            self.start_serving_jobs(context);
        }
    }

    pub(super) fn drop_queued_requests(&mut self, link: LinkId) {
        self.serving.requests.remove(&link);
        self.serving.unread.remove(&link);
        self.serving.rotation.retain(|other| *other != link);
    }

    fn start_serving_jobs(&mut self, context: &mut Context) {
        while let Some((link, id, request)) = self.serving.start_next() {
            self.run_serving_job(context, link, id, request);
        }
    }

    fn run_serving_job(&mut self, context: &mut Context, link: LinkId, id: u32, request: Request) {
        let mut responder = Responder {
            reader: context.reader.clone(),
            roles: context.roles.clone(),
            unix_ms: context.unix_ms,
            is_behind: self.is_behind(context),
            use_deltas: context.config.sync.use_deltas,
            is_revalidating: context.is_revalidating(),
            corrupt_keys: Vec::new(),
        };
        let compute = move || (responder.answer_request(&request), responder);
        context.spawn_job(
            compute,
            move |this: &mut Self, context, (result, responder)| {
                this.serving.job_count -= 1;
                if let Err(error @ (StoreError::Corrupt(_) | StoreError::Io(_))) = &result {
                    tracing::warn!(%error, "cannot answer a sync request");
                }
                // The page may hold an edit that was revoked while the job ran.
                let is_current = responder.roles.get_epoch() == context.roles.get_epoch();
                let payload = result.ok().filter(|_| is_current);
                this.send_response(context, link, id, payload.map(Bytes::from));
                for key in responder.corrupt_keys {
                    this.refetch_corrupt_winner(context, key);
                }
                this.start_serving_jobs(context);
            },
        );
    }

    pub(super) fn send_response(
        &mut self,
        context: &mut Context,
        link: LinkId,
        id: u32,
        payload: Option<Bytes>,
    ) {
        let byte_count = payload.as_ref().map_or(0, Bytes::len);
        self.charge_flood_budget(context, link, byte_count);
        let is_small = byte_count <= MAX_SMALL_RESPONSE_BYTES;
        let channel = if is_small {
            Channel::Control
        } else {
            Channel::Bulk
        };
        let mut token = None;
        let (resource, account) = (Resource::UnconfirmedSyncBytes, Account::Link(link));
        if context.links.contains_key(&link)
            && !(is_small && context.try_acquire(resource, account, byte_count as f64))
        {
            let token = *token.insert(context.rng.random());
            let responses = self.serving.unread.entry(link).or_default();
            // The minimum size bounds the length of `responses`.
            responses.push((token, byte_count.max(MAX_SMALL_RESPONSE_BYTES)));
        }
        context.send(link, channel, SyncMessage::Response { id, payload, token });
    }
}

/// Returns whether a user probably waits for `request`, which then overtakes its link's others.
fn is_single_video(request: &Request) -> bool {
    matches!(request, Request::Range(keys) if keys.start() == keys.end())
}

impl ServeQueue {
    fn count_unread_bytes(&self, link: &LinkId) -> usize {
        let responses = self.unread.get(link).into_iter().flatten();
        responses.map(|(_, byte_count)| byte_count).sum()
    }

    fn start_next(&mut self) -> Option<(LinkId, u32, Request)> {
        if self.job_count >= MAX_SERVING_JOBS {
            return None;
        }
        let unread_bytes = self.unread.keys().map(|link| self.count_unread_bytes(link));
        let limit = match unread_bytes.sum() {
            0..MAX_UNREAD_BYTES => MAX_UNREAD_BYTES_PER_LINK,
            _ => 0,
        };
        let mut links = self.rotation.iter();
        let index = links.position(|link| self.count_unread_bytes(link) <= limit)?;
        let link = self.rotation.remove(index)?;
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
