//! The pull of the authority records that a neighbor has and this peer lacks.
//!
//! Equal tables cost one [`Summary`] each way. Otherwise each side pulls on its own: the owner's
//! governing records first, since they authorize the rest. It splits the id ranges whose digests
//! differ until they are small, then sends its own ids in them and receives the other records. A page
//! is accepted only after its revocation, so it is requested by id.

use std::collections::BTreeSet;
use std::time::Duration;

use bifrost_record::{
    AuthorityRecord, IdPrefix128, RecordId, RoleTable, VerifiedAuthority, encode, hash_record_ids,
};
use rand::RngExt;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::{AuthorityMessage, AuthorityTimer, MAX_BATCH_COUNT, ShortId, check_batch_count};
use crate::message::Violation;
use crate::runtime::Timer;
use crate::token_bucket::TokenBucket;
use crate::{Channel, Context, Instant, LinkId};

/// A range splits into `2^SPLIT_BITS` parts.
const SPLIT_BITS: u8 = 4;
/// Ranges with this prefix length are not split; that suffices for 30 million records.
const MAX_SPLIT_PREFIX_BITS: u8 = 16;
/// Up to this many ids cost no more than the digests of a split, and save a round trip.
const MAX_LISTED_ID_COUNT: usize = 24;
/// Limit on the requests in one step.
const MAX_STEP_REQUEST_COUNT: usize = 128;
/// Limit on the records that one step asks for, about 320 KB of grants.
const MAX_STEP_RECORD_COUNT: usize = 2048;
/// The size above which an answer continues in another frame.
const FRAME_BYTES: usize = 64 * 1024;
/// The bytes that a neighbor may fetch: a table of 40,000 grants at once, and one more per minute.
const SERVED_BYTES_PER_SECOND: f64 = 100_000.0;
const SERVED_BURST_BYTES: f64 = 16_000_000.0;
/// The cost of scanning one record for a digest, in served bytes.
const SCAN_COST_BYTES: f64 = 2.0;
/// A pull without progress for this long no longer keeps others from starting.
const PULL_STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// A step without any answer for this long is abandoned, and the pull starts again.
const STEP_TIMEOUT: Duration = Duration::from_secs(30);
/// The time between pulls on one link. It doubles after each pull that added nothing.
const MIN_PULL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PULL_INTERVAL: Duration = Duration::from_secs(16);
/// The time that a neighbor with fewer records gets to catch up, which usually ends the difference.
const CATCH_UP_DELAY: Duration = Duration::from_secs(2);
/// The mean time between summaries to a random neighbor, which repair any lost push.
const SUMMARY_INTERVAL: Duration = Duration::from_secs(30);

/// The digest of a role table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub record_count: u32,
    pub hash: [u8; 16],
    /// Only the owner signs these records, so 64 bits suffice.
    pub governing_hash: [u8; 8],
}

/// The digest of the records in a range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeDigest {
    pub count: u32,
    /// A salted hash of the ids.
    pub hash: [u8; 8],
}

/// The records whose id starts with the `prefix_bits` low bits of `prefix`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdRange {
    pub prefix_bits: u8,
    pub prefix: u64,
    /// Whether the range has only [`RoleTable::get_governing_records`].
    pub is_governing_only: bool,
}

/// Random bytes that the requester draws for each pull, so no moderator can prepare a collision.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PullSalt(pub [u8; 8]);

/// A question about one range.
#[derive(Debug, Serialize, Deserialize)]
pub enum PullRequest {
    /// Asks for the digest of each part of the range.
    Split(IdRange),
    /// Asks for the records of the range, except those whose ids have the listed salted hashes.
    Fetch(IdRange, Vec<[u8; 8]>),
}

pub(super) struct LinkState {
    is_reconciled: bool,
    /// The neighbor's last summary, if it differed and no pull has started for it.
    differing_summary: Option<Summary>,
    pull: Option<Pull>,
    next_pull_at: Instant,
    pull_interval: Duration,
    next_summary_request_at: Instant,
    served_bytes: TokenBucket,
}

struct Pull {
    salt: PullSalt,
    /// The ranges that differ, each with the neighbor's record count. The last one is next.
    ranges: Vec<(IdRange, usize)>,
    /// The ranges whose split was requested in the current step.
    split_ranges: Vec<IdRange>,
    requested_pages: BTreeSet<IdPrefix128>,
    answered_at: Instant,
    added_count: usize,
}

impl Default for LinkState {
    fn default() -> Self {
        Self {
            is_reconciled: false,
            differing_summary: None,
            pull: None,
            next_pull_at: Instant(0),
            pull_interval: MIN_PULL_INTERVAL,
            next_summary_request_at: Instant(0),
            served_bytes: TokenBucket::new(SERVED_BYTES_PER_SECOND, SERVED_BURST_BYTES),
        }
    }
}

impl Summary {
    fn from_table(roles: &RoleTable) -> Self {
        Self {
            record_count: roles.get_records().len() as u32,
            hash: roles.get_digest().to_be_bytes(),
            governing_hash: (roles.get_governing_digest() as u64).to_be_bytes(),
        }
    }
}

impl IdRange {
    pub(super) fn from_short_id(id: ShortId) -> Self {
        Self {
            prefix_bits: 64,
            prefix: u64::from_be_bytes(id),
            is_governing_only: false,
        }
    }

    pub(super) fn list_records(
        self,
        roles: &RoleTable,
    ) -> impl Iterator<Item = &VerifiedAuthority> {
        let prefix_bits = u32::from(self.prefix_bits.min(64));
        let first_prefix = self.prefix.unbounded_shl(64 - prefix_bits);
        let last_prefix = first_prefix | u64::MAX.unbounded_shr(prefix_bits);
        let make_id = |prefix: u64, padding| {
            RecordId(std::array::from_fn(|index| {
                prefix.to_be_bytes().get(index).copied().unwrap_or(padding)
            }))
        };
        let records = match self.is_governing_only {
            true => roles.get_governing_records(),
            false => roles.get_records(),
        };
        records
            .range(make_id(first_prefix, 0)..=make_id(last_prefix, 0xff))
            .map(|(_, record)| record)
    }

    fn list_parts(self) -> impl Iterator<Item = Self> {
        (0..1 << SPLIT_BITS).map(move |index| Self {
            prefix_bits: self.prefix_bits.saturating_add(SPLIT_BITS),
            prefix: self.prefix << SPLIT_BITS | index,
            ..self
        })
    }

    fn compute_digest(self, roles: &RoleTable, salt: PullSalt) -> RangeDigest {
        let ids: Vec<_> = self.list_records(roles).map(|record| record.id()).collect();
        RangeDigest {
            count: ids.len() as u32,
            hash: salt.hash_ids(ids),
        }
    }
}

impl PullSalt {
    fn hash_ids(self, ids: impl IntoIterator<Item = RecordId>) -> [u8; 8] {
        let salt = RecordId(std::array::from_fn(|index| self.0[index % self.0.len()]));
        (hash_record_ids(std::iter::once(salt).chain(ids)) as u64).to_be_bytes()
    }
}

impl Context {
    /// Returns whether this peer has fetched the authority records that the neighbor had when
    /// `link` opened. The module calls `update_sync_link` when this becomes true.
    pub(crate) fn are_roles_reconciled(&self, link: LinkId) -> bool {
        self.authority
            .links
            .get(&link)
            .is_some_and(|state| state.is_reconciled)
    }

    /// The neighbor sent a record that is not valid here, so the role tables may differ.
    /// Rate-limited.
    pub(crate) fn request_role_reconciliation(&mut self, link: LinkId) {
        let Some(state) = self.authority.links.get_mut(&link) else {
            return;
        };
        if state.next_summary_request_at <= self.now {
            state.next_summary_request_at = self.now + state.pull_interval;
            self.send(link, Channel::Control, AuthorityMessage::SummaryRequest);
        }
    }

    pub(super) fn send_role_summary(&mut self, link: LinkId) {
        let summary = Summary::from_table(&self.roles);
        self.send(link, Channel::Control, AuthorityMessage::Summary(summary));
    }

    pub(super) fn schedule_periodic_summary(&mut self) {
        let delay = SUMMARY_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5));
        self.set_timer(Timer::Authority(AuthorityTimer::PeriodicSummary), delay);
    }

    pub(super) fn send_periodic_summary(&mut self) {
        if let Some(link) = self.links.keys().copied().choose(&mut self.rng) {
            self.send_deferred(
                link,
                AuthorityMessage::Summary(Summary::from_table(&self.roles)),
            );
        }
        self.schedule_periodic_summary();
    }

    pub(super) fn handle_role_summary(&mut self, link: LinkId, summary: Summary) {
        let is_neighbor_behind =
            self.is_ready() && (summary.record_count as usize) < self.roles.get_records().len();
        if let Some(state) = self.authority.links.get_mut(&link) {
            if state.differing_summary.replace(summary).is_none() && is_neighbor_behind {
                state.next_pull_at = state.next_pull_at.max(self.now + CATCH_UP_DELAY);
            }
            self.start_role_pulls();
        }
    }

    /// Starts the next pull. One runs at a time unless it stalls, so that a new peer does not
    /// download the same records from every neighbor.
    pub(super) fn start_role_pulls(&mut self) {
        let own_summary = Summary::from_table(&self.roles);
        let now = self.now;
        let mut equal_links = Vec::new();
        for (link, state) in &mut self.authority.links {
            let is_empty_or_equal =
                |summary: &mut Summary| *summary == own_summary || summary.record_count == 0;
            if state.differing_summary.take_if(is_empty_or_equal).is_some() {
                equal_links.push(*link);
            }
            if state
                .pull
                .take_if(|pull| now - pull.answered_at >= STEP_TIMEOUT)
                .is_some()
            {
                state.differing_summary.get_or_insert(Summary {
                    record_count: u32::MAX,
                    hash: [0; 16],
                    governing_hash: [0; 8],
                });
            }
        }
        let links = &self.authority.links;
        let is_pull_progressing = links.values().any(|state| state.pull.is_some())
            && now - self.authority.pull_progress_at < PULL_STALL_TIMEOUT;
        let next_link = links
            .iter()
            .filter(|(_, state)| state.pull.is_none() && state.next_pull_at <= now)
            .filter_map(|(link, state)| Some((*link, state.differing_summary?)))
            .max_by_key(|(link, summary)| {
                let is_member = self
                    .links
                    .get(link)
                    .is_some_and(|link| self.roles.is_member(&link.peer));
                (!links[link].is_reconciled, is_member, summary.record_count)
            });
        if let Some((link, summary)) = next_link.filter(|_| !is_pull_progressing) {
            self.start_role_pull(link, summary, own_summary);
        }
        let has_work =
            |state: &LinkState| state.differing_summary.is_some() || state.pull.is_some();
        if self.authority.links.values().any(has_work) {
            self.advance_timer(
                Timer::Authority(AuthorityTimer::StartPull),
                MIN_PULL_INTERVAL,
            );
        }
        for link in equal_links {
            self.mark_roles_reconciled(link);
        }
    }

    fn start_role_pull(&mut self, link: LinkId, summary: Summary, own_summary: Summary) {
        let Some(state) = self.authority.links.get_mut(&link) else {
            return;
        };
        let all_records = IdRange {
            prefix_bits: 0,
            prefix: 0,
            is_governing_only: false,
        };
        let mut ranges = vec![(all_records, summary.record_count as usize)];
        if summary.governing_hash != own_summary.governing_hash {
            ranges.push((
                IdRange {
                    is_governing_only: true,
                    ..all_records
                },
                0,
            ));
        }
        state.differing_summary = None;
        state.pull = Some(Pull {
            salt: PullSalt(self.rng.random()),
            ranges,
            split_ranges: Vec::new(),
            requested_pages: BTreeSet::new(),
            answered_at: self.now,
            added_count: 0,
        });
        self.authority.pull_progress_at = self.now;
        self.metrics.add("authority_pulls", "started", 1);
        self.send_role_pull_step(link);
    }

    fn send_role_pull_step(&mut self, link: LinkId) {
        let Some(state) = self.authority.links.get_mut(&link) else {
            return;
        };
        let Some(pull) = &mut state.pull else { return };
        let is_governing_step = pull
            .ranges
            .last()
            .is_some_and(|(range, _)| range.is_governing_only);
        let mut requests: Vec<_> = (self.roles.get_missing_pages().iter())
            .filter(|id| pull.requested_pages.insert(**id))
            .take(MAX_STEP_REQUEST_COUNT)
            .map(|id| IdRange::from_short_id(std::array::from_fn(|index| id.0[index])))
            .map(|range| PullRequest::Fetch(range, Vec::new()))
            .collect();
        // A page can authorize other records, so they wait for the next step.
        let is_page_step = !requests.is_empty();
        let mut record_count = 0;
        while !is_page_step
            && requests.len() < MAX_STEP_REQUEST_COUNT
            && record_count < MAX_STEP_RECORD_COUNT
            && let Some((range, remote_count)) = pull
                .ranges
                .pop_if(|(range, _)| range.is_governing_only == is_governing_step)
        {
            let own_ids = range.list_records(&self.roles).take(MAX_BATCH_COUNT);
            let own_ids: Vec<_> = own_ids.map(|record| record.id()).collect();
            let is_small =
                own_ids.len() <= MAX_LISTED_ID_COUNT && remote_count <= MAX_STEP_RECORD_COUNT;
            if is_small || range.prefix_bits >= MAX_SPLIT_PREFIX_BITS {
                record_count += remote_count;
                let hashes = own_ids.into_iter().map(|id| pull.salt.hash_ids([id]));
                requests.push(PullRequest::Fetch(range, hashes.collect()));
            } else {
                pull.split_ranges.push(range);
                requests.push(PullRequest::Split(range));
            }
        }
        if !requests.is_empty() {
            let message = AuthorityMessage::Pull(pull.salt, requests);
            return self.send(link, Channel::Control, message);
        }
        let added_count = pull.added_count;
        state.pull = None;
        state.pull_interval = match added_count {
            0 => (state.pull_interval * 2).min(MAX_PULL_INTERVAL),
            _ => MIN_PULL_INTERVAL,
        };
        state.next_pull_at = self.now + state.pull_interval;
        if added_count > MAX_LISTED_ID_COUNT || added_count > 0 && !self.is_ready() {
            self.announce_role_summary();
        }
        self.mark_roles_reconciled(link);
        self.start_role_pulls();
    }

    pub(super) fn record_pulled_records(&mut self, link: LinkId, records: &[VerifiedAuthority]) {
        let mut added_count = 0;
        if let Some(pull) = self
            .authority
            .links
            .get_mut(&link)
            .and_then(|state| state.pull.as_mut())
        {
            pull.answered_at = self.now;
            pull.added_count += records.len();
            added_count = pull.added_count;
        }
        if !records.is_empty() {
            self.authority.pull_progress_at = self.now;
        }
        if added_count <= MAX_LISTED_ID_COUNT && self.is_ready() {
            for record in records {
                self.announce_authority_record(Some(link), record);
            }
        }
    }

    pub(super) fn finish_role_pull_step(
        &mut self,
        link: LinkId,
        digests: &[RangeDigest],
    ) -> Result<(), Violation> {
        let Some(pull) = self
            .authority
            .links
            .get_mut(&link)
            .and_then(|state| state.pull.as_mut())
        else {
            return Ok(());
        };
        // The answer to an abandoned step can arrive during the next pull.
        if digests.len() != pull.split_ranges.len() << SPLIT_BITS {
            return Ok(());
        }
        pull.answered_at = self.now;
        let parts = pull.split_ranges.drain(..).flat_map(IdRange::list_parts);
        for (range, digest) in parts.zip(digests) {
            if digest.count > 0 && *digest != range.compute_digest(&self.roles, pull.salt) {
                pull.ranges.push((range, digest.count as usize));
            }
        }
        self.send_role_pull_step(link);
        Ok(())
    }

    pub(super) fn serve_role_pull(
        &mut self,
        link: LinkId,
        salt: PullSalt,
        requests: Vec<PullRequest>,
    ) -> Result<(), Violation> {
        check_batch_count(requests.len())?;
        let mut digests = Vec::new();
        let mut records = Vec::new();
        for request in requests {
            let (PullRequest::Split(range) | PullRequest::Fetch(range, _)) = request;
            let scanned_count = self
                .roles
                .get_records()
                .len()
                .unbounded_shr(range.prefix_bits.into());
            if !self.charge_served_bytes(link, (scanned_count + 100) as f64 * SCAN_COST_BYTES) {
                return Ok(());
            }
            match request {
                PullRequest::Split(_) => digests.extend(
                    range
                        .list_parts()
                        .map(|part| part.compute_digest(&self.roles, salt)),
                ),
                PullRequest::Fetch(_, mut known_ids) => {
                    check_batch_count(known_ids.len())?;
                    known_ids.sort_unstable();
                    let is_unknown = |record: &&VerifiedAuthority| {
                        (record.get_signer().is_some() || range.prefix_bits >= 64)
                            && known_ids
                                .binary_search(&salt.hash_ids([record.id()]))
                                .is_err()
                    };
                    records.extend(range.list_records(&self.roles).filter(is_unknown).cloned());
                    if records.len() > 4 * MAX_STEP_RECORD_COUNT {
                        return Err(Violation(format!(
                            "a pull step asks for {} records",
                            records.len()
                        )));
                    }
                }
            }
        }
        if self.serve_authority_records(link, records, AuthorityMessage::PulledRecords) {
            self.send(link, Channel::Control, AuthorityMessage::PullEnd(digests));
        }
        Ok(())
    }

    /// Sends `records` in frames of bounded size. Returns false if `link` exceeded its byte limit.
    pub(super) fn serve_authority_records(
        &mut self,
        link: LinkId,
        records: Vec<VerifiedAuthority>,
        make_message: fn(Vec<AuthorityRecord>) -> AuthorityMessage,
    ) -> bool {
        let mut records = records.into_iter().peekable();
        while records.peek().is_some() {
            let mut batch = Vec::new();
            let mut batch_bytes = 0;
            while let Some(record) =
                records.next_if(|_| batch.len() < MAX_BATCH_COUNT && batch_bytes < FRAME_BYTES)
            {
                batch_bytes += encode(&*record).len();
                batch.push(AuthorityRecord::clone(&record));
            }
            if !self.charge_served_bytes(link, batch_bytes as f64) {
                return false;
            }
            self.send(link, Channel::Control, make_message(batch));
        }
        true
    }

    fn charge_served_bytes(&mut self, link: LinkId, byte_count: f64) -> bool {
        let state = self.authority.links.get_mut(&link);
        state.is_some_and(|state| state.served_bytes.try_take(self.now, byte_count))
    }

    fn mark_roles_reconciled(&mut self, link: LinkId) {
        if let Some(state) = self.authority.links.get_mut(&link)
            && !std::mem::replace(&mut state.is_reconciled, true)
        {
            self.update_sync_link(link);
        }
    }
}
