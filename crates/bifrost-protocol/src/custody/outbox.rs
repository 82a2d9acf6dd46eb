//! The author's side of custody: batches that lack acknowledgements.
//!
//! | Table | Key | Value |
//! |---|---|---|
//! | `Outbox` | batch number | the edit ids, until the batch is saved |
//! | `OwnEdits` | edit id | the batch number |
//! | `OwnEdits` | batch number | the custodians that have acknowledged |
//! | `OwnEdits` | `next` | the next batch number |

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::{Edit, EditId, PeerId, Signature, Signed, VerifiedEdit, decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::custodian::FULL_PAUSE;
use super::selection::Candidate;
use super::throttle::{ATTACK_PAUSE, Throttle};
use super::{
    Acknowledgement, BatchContent, BatchNumber, CustodyMessage, CustodyStatus, CustodyTimer,
    REQUIRED_ACKNOWLEDGEMENTS, SaveState, compute_batch_digest, list_ids,
};
use crate::message::Violation;
use crate::packing::AddressedEdit;
use crate::runtime::Timer;
use crate::store::{StoreError, Table};
use crate::{Channel, Context, Event, Instant, LinkId};

const NEXT_NUMBER_KEY: &[u8] = b"next";
/// Limit on the batches in memory. Others wait on disk.
const MAX_ACTIVE_BATCHES: usize = 2048;
/// Imports and batches from disk are loaded only below this count, which leaves room for new edits.
const MAX_BACKLOG_BATCHES: usize = 64;
/// Limit on unanswered requests per neighbor, by [`Priority`]. Bulk requests reach 512 KiB each.
const MAX_REQUESTS_PER_LINK: [usize; 2] = [256, 4];
/// The least time that a custodian gets for its fsync, on top of two round trips.
const MIN_PROCESSING_TIMEOUT: Duration = Duration::from_millis(100);
/// The first timeout of a bulk request: a full window takes this long at 2 Mbit/s.
const BULK_TIMEOUT: Duration = Duration::from_secs(8);
/// Limit on a timeout after exponential backoff, and on the pause that a refusal can demand.
const MAX_TIMEOUT: Duration = Duration::from_secs(60);
/// The least pause after a refusal.
const MIN_REFUSAL_PAUSE: Duration = Duration::from_millis(50);
/// How long a neighbor that missed a timeout is asked last.
const DEMOTION_DURATION: Duration = Duration::from_secs(10);
/// The pause before the ids of a deferred batch are sent again.
const DEFERRAL_PAUSE: Duration = Duration::from_millis(500);
/// After deferring for this long, a neighbor is replaced. It exceeds the download of the full
/// catalog at 20 Mbit/s.
const MAX_DEFERRAL_DURATION: Duration = Duration::from_secs(1800);
/// Events within this time share one pass over the outbox.
const DISPATCH_DELAY: Duration = Duration::from_millis(1);

/// Whether a user waits for a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Priority {
    Interactive = 0,
    Bulk = 1,
}

#[derive(Default)]
pub(super) struct Outbox {
    batches: BTreeMap<BatchNumber, Batch>,
    next_number: BatchNumber,
    /// The lowest number that may be on disk without being in `batches`.
    backlog_start: Option<BatchNumber>,
    /// A moving average of the time that acknowledgements take beyond the round trip.
    processing_time: Duration,
    throttle: Throttle,
}

struct Batch {
    ids: Vec<EditId>,
    priority: Priority,
    /// Whether the edits are on this peer's disk.
    is_durable: bool,
    /// Whether this peer, if it is a guest, has seen an endorsement of the edit.
    is_endorsed: bool,
    /// Whether the batch has been subject to the [`Throttle`]. An endorsement exempts it.
    was_throttled: bool,
    custodians: Vec<PeerId>,
    /// At most one per link. One that timed out stays, because a late answer still counts.
    requests: Vec<Request>,
    timeout_count: u32,
}

struct Request {
    link: LinkId,
    peer: PeerId,
    sent_at: Instant,
    /// `None` once the request has timed out.
    deadline: Option<Instant>,
    is_abbreviated: bool,
    /// Whether the throttle replaced the delta by its id.
    is_delta_withheld: bool,
    is_endorsed: bool,
}

impl Outbox {
    pub fn remove_requests(&mut self, link: LinkId) {
        for batch in self.batches.values_mut() {
            batch.requests.retain(|request| request.link != link);
        }
    }
}

impl Batch {
    fn new(ids: Vec<EditId>) -> Self {
        Self {
            priority: match ids.len() {
                1 => Priority::Interactive,
                _ => Priority::Bulk,
            },
            ids,
            is_durable: false,
            is_endorsed: false,
            was_throttled: false,
            custodians: Vec::new(),
            requests: Vec::new(),
            timeout_count: 0,
        }
    }

    fn is_throttled(&self) -> bool {
        self.was_throttled && !self.is_endorsed
    }

    fn list_live_requests(&self) -> impl Iterator<Item = &Request> {
        (self.requests.iter()).filter(|request| request.deadline.is_some())
    }

    fn find_request(&self, link: LinkId) -> Option<&Request> {
        self.requests.iter().find(|request| request.link == link)
    }
}

impl Context {
    /// Returns the acknowledgements of an own edit. Any other edit is `queued`, with none.
    pub fn get_custody_status(&self, id: &EditId) -> Result<CustodyStatus, StoreError> {
        let Some(number) = self.read_own_value::<BatchNumber>(&id.0)? else {
            return Ok(CustodyStatus::default());
        };
        let acknowledged_by: Vec<PeerId> =
            (self.read_own_value(&number.to_be_bytes())?).unwrap_or_default();
        let is_saved = acknowledged_by.len() >= REQUIRED_ACKNOWLEDGEMENTS
            && !self.custody.outbox.batches.contains_key(&number);
        Ok(CustodyStatus {
            state: if is_saved {
                SaveState::Saved
            } else {
                SaveState::Queued
            },
            acknowledged_by,
        })
    }

    /// Returns whether any own edit is still `queued`.
    pub fn has_queued_edits(&self) -> bool {
        let outbox = &self.custody.outbox;
        !outbox.batches.is_empty() || outbox.backlog_start.is_some()
    }

    pub(super) fn start_outbox(&mut self) -> Result<(), StoreError> {
        self.custody.outbox.next_number = self.read_own_value(NEXT_NUMBER_KEY)?.unwrap_or(0);
        self.custody.outbox.backlog_start = Some(0);
        self.load_backlog();
        Ok(())
    }

    /// Makes `edits`, which are staged as retained, one batch, and asks custodians for it.
    pub(super) fn enqueue_batch(&mut self, edits: &[VerifiedEdit]) {
        self.save_signing_debt();
        let ids = list_ids(edits);
        let number = self.custody.outbox.next_number;
        self.custody.outbox.next_number += 1;
        self.write_metadata(
            Table::OwnEdits,
            NEXT_NUMBER_KEY,
            Some(encode(&(number + 1))),
        );
        self.write_metadata(Table::Outbox, &number.to_be_bytes(), Some(encode(&ids)));
        for id in &ids {
            self.write_metadata(Table::OwnEdits, &id.0, Some(encode(&number)));
        }
        let outbox = &mut self.custody.outbox;
        let batch = Batch::new(ids);
        let max_batch_count = match batch.priority {
            Priority::Interactive => MAX_ACTIVE_BATCHES,
            Priority::Bulk => MAX_BACKLOG_BATCHES,
        };
        if outbox.batches.len() >= max_batch_count {
            outbox.backlog_start.get_or_insert(number);
            return;
        }
        self.activate_batch(number, batch);
        let mut candidates = self.list_loaded_candidates();
        self.dispatch_batch(number, &mut candidates);
        if self.custody.outbox.throttle.is_active(self.now) {
            self.schedule_dispatch();
        }
    }

    /// Exempts the own edit `id` from the throttle: custodians take an endorsed edit in an attack too.
    pub(super) fn record_own_endorsement(&mut self, id: &EditId) {
        if let Ok(Some(number)) = self.read_own_value(&id.0)
            && let Some(batch) = self.custody.outbox.batches.get_mut(&number)
        {
            batch.is_endorsed = true;
            self.schedule_dispatch();
        }
    }

    pub(super) fn schedule_dispatch(&mut self) {
        if self.has_queued_edits() {
            self.advance_timer(Timer::Custody(CustodyTimer::Dispatch), DISPATCH_DELAY);
        }
    }

    /// Times out silent custodians, and asks others for every batch that needs them.
    pub(super) fn dispatch_outbox(&mut self) {
        self.load_backlog();
        let mut next_deadline = None::<Instant>;
        for batch in self.custody.outbox.batches.values_mut() {
            for request in &mut batch.requests {
                if request.deadline.take_if(|time| *time <= self.now).is_some() {
                    batch.timeout_count += 1;
                    self.metrics.add("custody_requests", "timed_out", 1);
                    let state = self.custody.links.entry(request.link).or_default();
                    state.outbound.demoted_until = self.now + DEMOTION_DURATION;
                }
                next_deadline = next_deadline.into_iter().chain(request.deadline).min();
            }
        }
        let mut candidates = self.list_loaded_candidates();
        let pause_ends = (candidates.iter()).flat_map(|candidate| {
            [
                candidate.refused_until,
                candidate.unendorsed_refused_until,
                candidate.deferred_until,
            ]
        });
        let outbox = &mut self.custody.outbox;
        let oldest_throttled = outbox
            .batches
            .iter()
            .find(|(_, batch)| batch.is_throttled());
        (outbox.throttle).admit_batch(oldest_throttled.map(|(number, _)| *number), self.now);
        let wake_times = pause_ends
            .chain(outbox.throttle.get_pause_end())
            .filter(|time| *time > self.now);
        if let Some(time) = wake_times.chain(next_deadline).min()
            && self.has_queued_edits()
        {
            self.advance_timer(Timer::Custody(CustodyTimer::Dispatch), time - self.now);
        }
        // The newest first: a user is most likely to be waiting for it.
        let numbers: Vec<_> = self.custody.outbox.batches.keys().rev().copied().collect();
        for number in numbers {
            self.dispatch_batch(number, &mut candidates);
        }
    }

    pub(super) fn handle_acknowledgement(
        &mut self,
        link: LinkId,
        number: BatchNumber,
        signature: Signature,
    ) -> Result<(), Violation> {
        // Only a peer that was asked counts, or a ring could volunteer for every edit.
        let Some(request) = self.take_request(link, number) else {
            return Ok(());
        };
        let batch = &self.custody.outbox.batches[&number];
        let payload = Acknowledgement {
            custodian: request.peer,
            batch_digest: compute_batch_digest(&batch.ids),
        };
        Signed { payload, signature }.verify(&self.community)?;
        let groups: Vec<_> = (batch.custodians.iter())
            .map(|peer| self.get_trust_group(peer))
            .collect();
        let is_needed = batch.custodians.len() < REQUIRED_ACKNOWLEDGEMENTS
            && !batch.custodians.contains(&request.peer)
            && self.is_group_allowed(self.get_trust_group(&request.peer), &groups);
        if batch.priority == Priority::Interactive {
            let round_trip = self.links.get(&link).map(|state| state.round_trip);
            let sample =
                (self.now - request.sent_at).saturating_sub(round_trip.unwrap_or_default());
            let average = &mut self.custody.outbox.processing_time;
            *average = (*average * 7 + sample.min(Duration::from_secs(1))) / 8;
        }
        if let Some(state) = self.get_custody_link(link) {
            state.outbound.demoted_until = Instant(0);
            state.outbound.deferred_since = None;
        }
        if is_needed && let Some(batch) = self.custody.outbox.batches.get_mut(&number) {
            batch.custodians.push(request.peer);
            let custodians = encode(&batch.custodians);
            self.write_metadata(Table::OwnEdits, &number.to_be_bytes(), Some(custodians));
            self.report_batch_progress(number);
        }
        self.schedule_dispatch();
        Ok(())
    }

    pub(super) fn handle_custody_refusal(
        &mut self,
        link: LinkId,
        number: BatchNumber,
        retry_after_ms: u32,
    ) {
        let Some(request) = self.take_request(link, number) else {
            return;
        };
        self.metrics.add("custody_requests", "refused", 1);
        let pause = Duration::from_millis(retry_after_ms.into());
        let refused_until = self.now + pause.clamp(MIN_REFUSAL_PAUSE, MAX_TIMEOUT);
        if pause >= ATTACK_PAUSE
            && !request.is_endorsed
            && self.roles.is_member(&request.peer)
            && !self.roles.is_member(&self.peer_id())
        {
            if self.is_repeatedly_refused() {
                let outbox = &mut self.custody.outbox;
                outbox.throttle.record_refusal(self.now);
                outbox
                    .batches
                    .values_mut()
                    .for_each(|batch| batch.was_throttled = true);
            } else if let Some(state) = self.get_custody_link(link) {
                state.outbound.unendorsed_refused_until = refused_until;
            }
        } else if let Some(state) = self.get_custody_link(link) {
            state.outbound.refused_until = refused_until;
        }
        self.schedule_dispatch();
    }

    /// Unlike a refusal, this starts no throttle: other neighbors have totals of their own.
    pub(super) fn handle_full_custodian(&mut self, link: LinkId, number: BatchNumber) {
        let Some(request) = self.take_request(link, number) else {
            return;
        };
        self.metrics.add("custody_requests", "refused", 1);
        let is_unendorsed = !request.is_endorsed && !self.roles.is_member(&self.peer_id());
        let state = &mut self.custody.links.entry(link).or_default().outbound;
        match is_unendorsed {
            true => state.unendorsed_refused_until = self.now + FULL_PAUSE,
            false => state.refused_until = self.now + FULL_PAUSE,
        }
        self.schedule_dispatch();
    }

    pub(super) fn handle_custody_deferral(&mut self, link: LinkId, number: BatchNumber) {
        let now = self.now;
        let Some(request) = self.take_request(link, number) else {
            return;
        };
        let is_bulk = self.custody.outbox.batches[&number].priority == Priority::Bulk;
        let Some(state) = self
            .get_custody_link(request.link)
            .map(|state| &mut state.outbound)
        else {
            return;
        };
        if is_bulk && now - *state.deferred_since.get_or_insert(now) < MAX_DEFERRAL_DURATION {
            state.deferred_until = now + DEFERRAL_PAUSE;
        } else {
            state.refused_until = now + MAX_TIMEOUT;
        }
        self.metrics.add("custody_requests", "deferred", 1);
        self.schedule_dispatch();
    }

    pub(super) fn resend_batch(&mut self, link: LinkId, number: BatchNumber) {
        let request = (self.custody.outbox.batches.get_mut(&number)).and_then(|batch| {
            let mut requests = batch.requests.iter_mut();
            requests.find(|request| request.link == link && request.is_abbreviated)
        });
        let Some(request) = request else { return };
        if std::mem::take(&mut request.is_delta_withheld) {
            let id = self.custody.outbox.batches[&number].ids[0];
            let content = self.pack_own_edit(id, &mut None);
            self.send_custody_request(link, Channel::Datagram, number, content);
        } else {
            request.is_abbreviated = false;
            self.metrics.add("custody_requests", "resent_whole", 1);
            self.send_stored_batch(link, number);
        }
    }

    fn read_own_value<T: Serialize + DeserializeOwned>(
        &self,
        key: &[u8],
    ) -> Result<Option<T>, StoreError> {
        let bytes = self.reader.get_metadata(Table::OwnEdits, key)?;
        let value = bytes.map(|bytes| decode(&bytes)).transpose();
        value.map_err(|error| StoreError::Corrupt(format!("own edit status: {error}")))
    }

    fn activate_batch(&mut self, number: BatchNumber, mut batch: Batch) {
        batch.was_throttled =
            self.custody.outbox.throttle.is_active(self.now) && self.is_repeatedly_refused();
        self.custody.outbox.batches.insert(number, batch);
        self.run_when_durable(move |peer| {
            if let Some(batch) = peer.custody.outbox.batches.get_mut(&number) {
                batch.is_durable = true;
                peer.report_batch_progress(number);
            }
        });
    }

    /// Loads batches from disk while there is room.
    fn load_backlog(&mut self) {
        while let Some(first_number) = self.custody.outbox.backlog_start
            && self.custody.outbox.batches.len() < MAX_BACKLOG_BATCHES
        {
            let entries = (self.reader)
                .list_metadata(Table::Outbox, &first_number.to_be_bytes(), 1)
                .inspect_err(|error| tracing::warn!(%error, "cannot read the outbox"));
            let Ok(entries) = entries else { return };
            let entry = entries.first().and_then(|(key, value)| {
                Some((BatchNumber::from_be_bytes(*key.first_chunk()?), value))
            });
            self.custody.outbox.backlog_start = entry.map(|(number, _)| number + 1);
            if let Some((number, value)) = entry
                && !self.custody.outbox.batches.contains_key(&number)
                && let Ok(ids) = decode::<Vec<EditId>>(value)
            {
                let mut batch = Batch::new(ids);
                let custodians = self.read_own_value(&number.to_be_bytes());
                batch.custodians = custodians.ok().flatten().unwrap_or_default();
                let first_edit = batch
                    .ids
                    .first()
                    .and_then(|id| self.reader.get_edit(id).ok()?);
                batch.is_endorsed = first_edit.is_some_and(|edit| edit.endorsement.is_some());
                self.activate_batch(number, batch);
            }
        }
    }

    /// Finishes the batch if it is saved, and tells the user of an interactive one.
    fn report_batch_progress(&mut self, number: BatchNumber) {
        let batch = &self.custody.outbox.batches[&number];
        let interactive_id = (batch.ids.first().copied()).filter(|_| batch.ids.len() == 1);
        if batch.is_durable && batch.custodians.len() >= REQUIRED_ACKNOWLEDGEMENTS {
            self.metrics.add("own_edits", "saved", batch.ids.len());
            self.custody.outbox.batches.remove(&number);
            self.write_metadata(Table::Outbox, &number.to_be_bytes(), None);
            self.schedule_dispatch();
        }
        if let Some(id) = interactive_id {
            self.emit(Event::EditStatusChanged(id));
        }
    }

    fn take_request(&mut self, link: LinkId, number: BatchNumber) -> Option<Request> {
        let requests = &mut self.custody.outbox.batches.get_mut(&number)?.requests;
        let index = requests.iter().position(|request| request.link == link)?;
        Some(requests.swap_remove(index))
    }

    /// Lists the candidates, each with the number of requests that it has yet to answer.
    fn list_loaded_candidates(&self) -> Vec<Candidate> {
        let mut candidates = self.list_custody_candidates();
        for batch in self.custody.outbox.batches.values() {
            for request in batch.list_live_requests() {
                if let Ok(index) = candidates.binary_search_by_key(&request.link, |c| c.link) {
                    candidates[index].request_counts[batch.priority as usize] += 1;
                }
            }
        }
        candidates
    }

    /// Sends requests until 3 custodians have acknowledged the batch or are about to.
    fn dispatch_batch(&mut self, number: BatchNumber, candidates: &mut [Candidate]) {
        let Some(batch) = self.custody.outbox.batches.get(&number) else {
            return;
        };
        let throttle = &self.custody.outbox.throttle;
        let is_throttled = batch.is_throttled() && !self.roles.is_member(&self.peer_id());
        if is_throttled && !throttle.is_permitted(number, self.now) {
            return;
        }
        let mut packed_edit = None;
        while let Some(index) = self.choose_custodian(number, candidates) {
            let candidate = &mut candidates[index];
            let outbox = &mut self.custody.outbox;
            let Some(batch) = outbox.batches.get_mut(&number) else {
                return;
            };
            candidate.request_counts[batch.priority as usize] += 1;
            let first_timeout = match batch.priority {
                Priority::Interactive => {
                    candidate.round_trip * 2
                        + MIN_PROCESSING_TIMEOUT.max(outbox.processing_time * 3)
                }
                Priority::Bulk => BULK_TIMEOUT,
            };
            let backoff_exponent = (batch.timeout_count / REQUIRED_ACKNOWLEDGEMENTS as u32).min(10);
            let timeout = (first_timeout * (1 << backoff_exponent)).min(MAX_TIMEOUT);
            let link = candidate.link;
            batch.requests.retain(|request| request.link != link);
            batch.requests.push(Request {
                link,
                peer: candidate.peer,
                sent_at: self.now,
                deadline: Some(self.now + timeout),
                is_abbreviated: true,
                is_delta_withheld: is_throttled && batch.ids.len() == 1,
                is_endorsed: batch.is_endorsed,
            });
            let (channel, content) = match batch.ids[..] {
                [id] if is_throttled => (Channel::Datagram, BatchContent::Ids(vec![id])),
                [id] => (Channel::Datagram, self.pack_own_edit(id, &mut packed_edit)),
                _ => (Channel::Control, BatchContent::Ids(batch.ids.clone())),
            };
            self.send_custody_request(link, channel, number, content);
            self.metrics.add("custody_requests", "sent", 1);
            self.pin_link(link, timeout);
            self.advance_timer(Timer::Custody(CustodyTimer::Dispatch), timeout);
        }
    }

    /// Returns the edit as a delta. `cache` saves packing it again for the next custodian.
    fn pack_own_edit(&self, id: EditId, cache: &mut Option<AddressedEdit>) -> BatchContent {
        if cache.is_none() {
            let edit = self.reader.get_edit(&id).ok().flatten();
            *cache = edit.map(|edit| self.pack_edit(&edit));
        }
        match cache {
            Some(addressed) => BatchContent::Packed(Box::new(addressed.clone())),
            None => BatchContent::Ids(vec![id]),
        }
    }

    /// Returns the index of the next candidate to ask, if the batch needs one and one is free.
    fn choose_custodian(&self, number: BatchNumber, candidates: &[Candidate]) -> Option<usize> {
        let batch = self.custody.outbox.batches.get(&number)?;
        let asked_peers = batch.list_live_requests().map(|request| request.peer);
        let holders: Vec<PeerId> = batch
            .custodians
            .iter()
            .copied()
            .chain(asked_peers)
            .collect();
        if holders.len() >= REQUIRED_ACKNOWLEDGEMENTS {
            return None;
        }
        let groups: Vec<_> = holders
            .iter()
            .map(|peer| self.get_trust_group(peer))
            .collect();
        let priority = batch.priority as usize;
        let (index, best) = (candidates.iter().enumerate())
            .filter(|(_, candidate)| {
                !holders.contains(&candidate.peer)
                    && candidate.refused_until <= self.now
                    && (batch.is_endorsed || candidate.unendorsed_refused_until <= self.now)
                    && (candidate.is_ready || batch.priority == Priority::Interactive)
                    && self.is_group_allowed(candidate.group, &groups)
            })
            .min_by_key(|(_, candidate)| {
                let asked_at = batch
                    .find_request(candidate.link)
                    .map(|request| request.sent_at);
                (asked_at, candidate.compute_rank(&groups))
            })?;
        // A busy custodian is worth the wait: falling back would hand a burst to strangers.
        let is_busy = best.request_counts[priority] >= MAX_REQUESTS_PER_LINK[priority]
            || batch.priority == Priority::Bulk && best.deferred_until > self.now;
        (!is_busy).then_some(index)
    }

    fn send_stored_batch(&mut self, link: LinkId, number: BatchNumber) {
        let batch = &self.custody.outbox.batches[&number];
        let (ids, channel) = (batch.ids.clone(), select_channel(batch.priority));
        let reader = self.reader.clone();
        self.run_job(
            move || super::custodian::read_edits(&*reader, &ids),
            move |peer, edits| match edits {
                Some(edits) => {
                    peer.send_custody_request(link, channel, number, copy_whole_edits(&edits));
                }
                None => tracing::warn!(batch = number, "cannot read a queued edit from the store"),
            },
        );
    }

    fn send_custody_request(
        &mut self,
        link: LinkId,
        channel: Channel,
        batch: BatchNumber,
        content: BatchContent,
    ) {
        self.send(link, channel, CustodyMessage::Request { batch, content });
    }
}

fn select_channel(priority: Priority) -> Channel {
    match priority {
        Priority::Interactive => Channel::Control,
        Priority::Bulk => Channel::Bulk,
    }
}

fn copy_whole_edits(edits: &[VerifiedEdit]) -> BatchContent {
    BatchContent::Whole(edits.iter().map(|edit| Edit::clone(edit)).collect())
}
