//! Members' nicknames. Every peer stores all of them.
//!
//! A peer announces the digest of its set on each new link and after each change. A neighbor with
//! another digest descends a 16-ary tree of key ranges to the records that differ. See
//! journal/names.md.

mod index;
mod pull;
mod record;

use std::time::Duration;

use bifrost_record::{PeerId, Signed, Verified, decode, encode};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

pub use self::index::KeyRange;
use self::index::{FANOUT, NicknameIndex};
use self::pull::Puller;
pub use self::record::{MAX_NICKNAME_BYTES, Nickname};
use crate::authority::visit_metadata;
use crate::custody::SubmitError;
use crate::message::Violation;
use crate::peer::Timer;
use crate::store::{StoreReader, Table};
use crate::token_bucket::TokenBucket;
use crate::{Channel, LinkId, Peer};

/// A range with at most this many records is sent instead of being split.
const MAX_LEAF_RECORD_COUNT: usize = 3;
/// The same for a range in which the requester has no record.
const MAX_RESPONSE_RECORD_COUNT: usize = 256;
/// The delay of a pull after an announcement, and of an announcement after a change.
const BATCH_DELAY: Duration = Duration::from_millis(500);
/// The interval at which announcements are repeated, since they are datagrams.
const REFRESH_INTERVAL: Duration = Duration::from_secs(600);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// Limits on sent requests. They bound the traffic that members can cause by renaming themselves.
const REQUESTS_PER_SECOND: f64 = 0.1;
const REQUEST_BURST: f64 = 1024.0;
/// Limit on the records served to trusted neighbors, and again to all others.
const SERVED_RECORDS_PER_SECOND: f64 = 256.0;
/// What a response costs besides its records, in records.
const RESPONSE_COST: usize = 8;

/// The messages of the names module.
#[derive(Debug, Serialize, Deserialize)]
pub enum NamesMessage {
    /// The digest of the sender's nicknames.
    Announcement(u64),
    Request {
        range: KeyRange,
        is_empty_at_sender: bool,
    },
    Response(KeyRange, RangeContent),
}

/// The responder's state in one [`KeyRange`].
#[derive(Debug, Serialize, Deserialize)]
pub enum RangeContent {
    ChildDigests(Box<[u64; FANOUT]>),
    Records(Vec<Signed<Nickname>>),
    Busy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum NamesTimer {
    Announce,
    Refresh,
    /// The next request is due, or the outstanding one has timed out.
    Pull,
}

pub(crate) struct NamesState {
    index: NicknameIndex,
    is_loading: bool,
    puller: Puller,
    /// Whether a nickname was ignored since the last role change because its signer is no member.
    has_ignored_signer: bool,
    request_limit: TokenBucket,
    /// Indexed by whether the requester is trusted.
    response_limits: [TokenBucket; 2],
}

impl Default for NamesState {
    fn default() -> Self {
        let rate = SERVED_RECORDS_PER_SECOND;
        Self {
            index: NicknameIndex::default(),
            is_loading: false,
            puller: Puller::default(),
            has_ignored_signer: false,
            request_limit: TokenBucket::new(REQUESTS_PER_SECOND, REQUEST_BURST),
            response_limits: std::array::from_fn(|_| TokenBucket::new(rate, 4.0 * rate)),
        }
    }
}

fn read_nickname(reader: &dyn StoreReader, key: &PeerId) -> Option<Signed<Nickname>> {
    decode(&reader.get_metadata(Table::Names, &key.0).ok()??).ok()
}

impl Peer {
    /// Signs and stages this member's nickname. An empty `text` removes it.
    pub fn set_nickname(&mut self, text: String) -> Result<(), SubmitError> {
        let member = self.peer_id();
        if !self.roles.is_member(&member) {
            return Err(SubmitError::NotMember);
        }
        if self.names.is_loading || !self.store.is_accepting_writes() {
            return Err(SubmitError::StoreBusy);
        }
        let previous_ms = read_nickname(&*self.reader, &member)
            .map_or(0, |previous| previous.payload.timestamp_ms);
        let timestamp_ms = self.unix_ms.max(previous_ms.saturating_add(1));
        let nickname = self.identity.sign(
            &self.community,
            Nickname {
                member,
                timestamp_ms,
                text,
            },
        )?;
        self.store_nicknames(vec![nickname]);
        Ok(())
    }

    /// Builds the index in a job, so that the start does not wait for it.
    pub(crate) fn start_names(&mut self) {
        if (self.reader.list_metadata(Table::Names, &[], 1)).is_ok_and(|entries| entries.is_empty())
        {
            return;
        }
        self.names.is_loading = true;
        let (reader, roles, community) = (self.reader.clone(), self.roles.clone(), self.community);
        let load_index = move || {
            let mut index = NicknameIndex::default();
            let result = visit_metadata(&*reader, Table::Names, &[], |(_, value)| {
                if let Ok(signed) = decode::<Signed<Nickname>>(&value)
                    && roles.is_member(&signed.payload.member)
                {
                    index.insert(&signed.restore_from_storage(&community));
                }
            });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot read all nicknames; fetching the others again");
            }
            index
        };
        self.run_job(load_index, |peer, index| {
            (peer.names.index, peer.names.is_loading) = (index, false);
            peer.announce_nicknames();
        });
    }

    pub(crate) fn add_names_link(&mut self, link: LinkId) {
        let digest = self.names.index.get_digest();
        if digest != 0 {
            self.send_deferred(link, NamesMessage::Announcement(digest));
        }
    }

    pub(crate) fn remove_names_link(&mut self, link: LinkId) {
        self.names.puller.remove_link(link);
    }

    /// A nickname can arrive before its signer's grant.
    pub(crate) fn apply_roles_to_names(&mut self) {
        if std::mem::take(&mut self.names.has_ignored_signer) {
            self.names.puller.reset_sources();
            self.schedule_nickname_pull();
        }
    }

    pub(crate) fn handle_names_timer(&mut self, timer: NamesTimer) {
        match timer {
            NamesTimer::Announce => self.announce_nicknames(),
            NamesTimer::Refresh => {
                self.announce_nicknames();
                self.names.puller.reset_sources();
                self.schedule_nickname_pull();
            }
            NamesTimer::Pull => self.request_nicknames(),
        }
    }

    pub(crate) fn handle_names_message(
        &mut self,
        link: LinkId,
        message: NamesMessage,
    ) -> Result<(), Violation> {
        match message {
            NamesMessage::Announcement(digest) => {
                self.names.puller.record_announcement(link, digest);
                self.schedule_nickname_pull();
            }
            NamesMessage::Request { range, .. } if !range.is_valid() => {
                return Err(Violation(format!("invalid nickname range {range:?}")));
            }
            NamesMessage::Request {
                range,
                is_empty_at_sender,
            } => self.serve_nicknames(link, range, is_empty_at_sender),
            NamesMessage::Response(_, RangeContent::Records(records))
                if records.len() > MAX_RESPONSE_RECORD_COUNT =>
            {
                return Err(Violation(format!(
                    "a response has {} nicknames",
                    records.len()
                )));
            }
            NamesMessage::Response(range, content) => {
                if self.names.puller.complete_request(link, range) {
                    self.handle_range_content(link, range, content);
                }
            }
        }
        Ok(())
    }

    fn announce_nicknames(&mut self) {
        for link in self.list_link_ids() {
            self.add_names_link(link);
        }
        self.advance_timer(Timer::Names(NamesTimer::Refresh), REFRESH_INTERVAL);
    }

    fn schedule_nickname_pull(&mut self) {
        if !self.is_timer_set(Timer::Names(NamesTimer::Pull)) {
            self.set_timer(Timer::Names(NamesTimer::Pull), BATCH_DELAY);
        }
        self.advance_timer(Timer::Names(NamesTimer::Refresh), REFRESH_INTERVAL);
    }

    fn request_nicknames(&mut self) {
        let timer = Timer::Names(NamesTimer::Pull);
        if !self.is_ready() || self.names.is_loading || !self.store.is_accepting_writes() {
            return self.set_timer(timer, RETRY_DELAY);
        }
        if self.names.request_limit.get_tokens(self.now) < 1.0 {
            return self.set_timer(timer, self.names.request_limit.get_wait(self.now, 1.0));
        }
        let is_trusted = |link| self.links.get(&link).is_some_and(|state| state.is_trusted);
        let request = self
            .names
            .puller
            .poll_request(self.names.index.get_digest(), is_trusted);
        let Some((link, range)) = request else {
            return self.cancel_timer(timer);
        };
        self.names.request_limit.take_with_debt(self.now, 1.0);
        let is_empty_at_sender = self.names.index.list_keys(range, 0).is_some();
        self.send(
            link,
            Channel::Control,
            NamesMessage::Request {
                range,
                is_empty_at_sender,
            },
        );
        self.set_timer(timer, REQUEST_TIMEOUT);
    }

    fn handle_range_content(&mut self, link: LinkId, range: KeyRange, content: RangeContent) {
        match content {
            RangeContent::Busy => {
                self.names.puller.add_ranges([range]);
                self.set_timer(Timer::Names(NamesTimer::Pull), RETRY_DELAY);
            }
            RangeContent::ChildDigests(digests) => {
                let mut children: Vec<_> = (range.split().into_iter().flatten().zip(*digests))
                    .filter(|(child, digest)| {
                        ![0, self.names.index.compute_range_digest(*child)].contains(digest)
                    })
                    .map(|(child, _)| child)
                    .collect();
                // A pull can end early, so a fixed order could starve the last ranges.
                children.shuffle(&mut self.rng);
                self.names.puller.add_ranges(children);
                self.request_nicknames();
            }
            RangeContent::Records(records) => {
                let community = self.community;
                let verify_records = move || {
                    let results = records.into_iter().map(|signed| signed.verify(&community));
                    results.collect::<Result<Vec<_>, _>>()
                };
                self.run_job(verify_records, move |peer, result| {
                    match result {
                        Ok(nicknames) => peer.store_nicknames(nicknames),
                        Err(error) => peer.ban_neighbor(link, &error.into()),
                    }
                    peer.request_nicknames();
                });
            }
        }
    }

    fn store_nicknames(&mut self, nicknames: Vec<Verified<Nickname>>) {
        let previous_digest = self.names.index.get_digest();
        for nickname in nicknames {
            if !self.roles.is_member(&nickname.member) {
                self.names.has_ignored_signer = true;
            } else if self.names.index.insert(&nickname) {
                let value = encode(nickname.as_signed());
                self.write_metadata(Table::Names, &nickname.member.0, Some(value));
            }
        }
        if self.names.index.get_digest() != previous_digest {
            self.names.puller.record_progress(previous_digest);
            self.advance_timer(Timer::Names(NamesTimer::Announce), BATCH_DELAY);
        }
    }

    fn serve_nicknames(&mut self, link: LinkId, range: KeyRange, is_empty_at_sender: bool) {
        let limit = if is_empty_at_sender {
            MAX_RESPONSE_RECORD_COUNT
        } else {
            MAX_LEAF_RECORD_COUNT
        };
        let keys = self.names.index.list_keys(range, limit);
        let cost = RESPONSE_COST + keys.as_ref().map_or(0, Vec::len);
        let is_trusted = self.links.get(&link).is_some_and(|state| state.is_trusted);
        let send_response = move |peer: &mut Self, content| {
            peer.send(link, Channel::Bulk, NamesMessage::Response(range, content));
        };
        if !self.names.response_limits[usize::from(is_trusted)].try_take(self.now, cost as f64) {
            return send_response(self, RangeContent::Busy);
        }
        if let (None, Some(children)) = (&keys, range.split()) {
            let digests = children.map(|child| self.names.index.compute_range_digest(child));
            return send_response(self, RangeContent::ChildDigests(Box::new(digests)));
        }
        // Peers refuse a former member's nickname, so the digests converge only without it.
        let (members, former_members): (Vec<_>, Vec<_>) =
            (keys.into_iter().flatten()).partition(|key| self.roles.is_member(key));
        for key in former_members {
            self.names.index.remove(&key);
            self.advance_timer(Timer::Names(NamesTimer::Announce), BATCH_DELAY);
        }
        let reader = self.reader.clone();
        let read_records = move || {
            RangeContent::Records(
                members
                    .iter()
                    .filter_map(|key| read_nickname(&*reader, key))
                    .collect(),
            )
        };
        self.run_job(read_records, send_response);
    }
}
