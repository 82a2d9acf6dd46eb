//! Fetches one video or one old version on demand.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bifrost_record::{Edit, EditId, Validity, VerifiedEdit, VideoKey, decode};

use super::REQUIRED_PARTNER_COUNT;
use super::message::{RangePage, Request};
use super::requests::RequestError;
use crate::message::Violation;
use crate::{Acceptance, LinkId, Peer};

/// Limit on the lookups in progress. Further ones fail at once.
const MAX_LOOKUP_COUNT: usize = 16;
/// Limit on the neighbors asked for one old version, or for one video after a disk loss.
const MAX_VERSION_SOURCE_COUNT: usize = 12;

/// The lookups in progress.
#[derive(Default)]
pub(super) struct Lookups {
    count: usize,
    repairing_keys: BTreeSet<VideoKey>,
    /// The number of unanswered requests and the callback of each lookup of an old version.
    versions: BTreeMap<u64, (usize, Callback<Option<VerifiedEdit>>)>,
    next_version_number: u64,
}

pub(super) type Callback<T> = Box<dyn FnOnce(&mut Peer, T) + Send>;

impl Peer {
    /// Makes the local winner of one video current while the peer is `syncing`.
    ///
    /// `finish` receives true once the neighbors that the `syncing` rule requires have answered and
    /// their highest version is on disk; the video may then be shown. It may run within this call.
    pub fn fetch_video(
        &mut self,
        key: VideoKey,
        finish: impl FnOnce(&mut Self, bool) + Send + 'static,
    ) {
        let mut sources = self.list_lookup_sources();
        sources.retain(|link| self.rank_partner(*link) == (true, true));
        sources.truncate(
            match self.sync.is_disk_replaced && !self.config.sync.is_new_identity {
                true => MAX_VERSION_SOURCE_COUNT,
                false => REQUIRED_PARTNER_COUNT,
            },
        );
        let has_enough = (sources.len() == REQUIRED_PARTNER_COUNT && !self.sync.is_disk_replaced)
            || (!sources.is_empty() && self.is_grace_period_over());
        if !has_enough
            || self.is_observing_neighbors()
            || self.sync.lookups.count >= MAX_LOOKUP_COUNT
        {
            return finish(self, false);
        }
        self.sync.lookups.count += 1;
        let store_winner = move |peer: &mut Self, result: Option<Option<VerifiedEdit>>| {
            peer.sync.lookups.count -= 1;
            let is_current = result.is_some_and(|winner| {
                winner.is_none_or(|winner| {
                    let acceptance = peer.accept_edit(&winner);
                    if matches!(acceptance, Acceptance::Won) {
                        peer.sync.fetched_count += 1;
                    }
                    !matches!(
                        acceptance,
                        Acceptance::StoreBusy | Acceptance::StoreFailed(_)
                    )
                })
            });
            peer.run_when_durable(move |peer| finish(peer, is_current));
        };
        self.find_highest_version(key, sources, None, Box::new(store_winner));
    }

    /// Asks neighbors for the edit `id`, trusted peers first, and then distant moderators. The result
    /// is authentic, but not necessarily valid, and is not stored. `finish` may run within this call.
    pub fn fetch_version(
        &mut self,
        id: EditId,
        finish: impl FnOnce(&mut Self, Option<VerifiedEdit>) + Send + 'static,
    ) {
        if self.sync.lookups.count >= MAX_LOOKUP_COUNT {
            return finish(self, None);
        }
        let mut sources = self.list_version_sources();
        sources.truncate(MAX_VERSION_SOURCE_COUNT);
        let finish = Box::new(move |peer: &mut Self, edit| {
            peer.sync.lookups.count -= 1;
            finish(peer, edit);
        });
        let lookups = &mut self.sync.lookups;
        lookups.count += 1;
        if sources.is_empty() {
            return self.ask_archives(id, finish);
        }
        let number = lookups.next_version_number;
        lookups.next_version_number += 1;
        lookups.versions.insert(number, (sources.len(), finish));
        // In parallel, so that the timeouts of silent neighbors do not add up.
        for link in sources {
            self.send_sync_request(link, Request::Version(id), move |peer, response| {
                let edit = response.map(|payload| Ok(decode(&payload)?));
                let edit = peer.verify_lookup(link, edit, |edit| edit.id() == id);
                peer.handle_version_answer(number, id, edit.flatten());
            });
        }
    }

    /// Replaces the winner of `key`, which failed its checksum, with the neighbors' copy.
    pub fn refetch_corrupt_winner(&mut self, key: VideoKey) {
        let mut sources = self.list_lookup_sources();
        sources.truncate(REQUIRED_PARTNER_COUNT);
        let repairing_keys = &mut self.sync.lookups.repairing_keys;
        if repairing_keys.len() >= MAX_LOOKUP_COUNT || !repairing_keys.insert(key) {
            return;
        }
        let store_winner = move |peer: &mut Self, result: Option<Option<VerifiedEdit>>| {
            peer.sync.lookups.repairing_keys.remove(&key);
            if let Some(edit) = result.flatten() {
                peer.accept_edit(&edit);
            }
        };
        self.find_highest_version(key, sources, None, Box::new(store_winner));
    }

    /// Lists the usable neighbors, the best source of old versions first. Any neighbor can claim
    /// to be an archive, so trust ranks higher.
    pub(crate) fn list_version_sources(&self) -> Vec<LinkId> {
        let mut sources = self.list_lookup_sources();
        sources.sort_by_key(|link| {
            let state = &self.links[link];
            let is_archive = state.status.is_some_and(|status| status.is_archive);
            Reverse((state.is_trusted, is_archive))
        });
        sources
    }

    /// Lists the usable neighbors, the best source first.
    fn list_lookup_sources(&self) -> Vec<LinkId> {
        let mut sources: Vec<_> = self.sync.links.keys().copied().collect();
        sources.retain(|link| self.is_usable_partner(*link));
        sources.sort_by_cached_key(|link| {
            let failure_count = self.sync.links[link].schedule.failure_count;
            let round_trip = self.links[link].round_trip;
            (Reverse(self.rank_partner(*link)), failure_count, round_trip)
        });
        sources
    }

    /// Gives the highest valid winner of `key` at `sources`, or `None` if one does not answer.
    fn find_highest_version(
        &mut self,
        key: VideoKey,
        mut sources: Vec<LinkId>,
        highest: Option<VerifiedEdit>,
        finish: Callback<Option<Option<VerifiedEdit>>>,
    ) {
        let Some(link) = sources.pop() else {
            return finish(self, Some(highest));
        };
        self.send_sync_request(link, Request::Range(key..=key), move |peer, response| {
            let edit = response.map(|payload| Ok(RangePage::from_bytes(&payload)?.edits.pop()));
            let Some(edit) = peer.verify_lookup(link, edit, |edit| edit.key() == key) else {
                return finish(peer, None);
            };
            let edit = edit.filter(|edit| peer.roles.check_edit(edit) == Validity::Valid);
            let candidates = highest.into_iter().chain(edit);
            let highest = candidates.max_by_key(|edit| *edit.rank());
            peer.find_highest_version(key, sources, highest, finish);
        });
    }

    /// Ends the lookup `number` at the first answer that has the edit `id`, or after the last.
    fn handle_version_answer(&mut self, number: u64, id: EditId, edit: Option<VerifiedEdit>) {
        let versions = &mut self.sync.lookups.versions;
        match versions.remove(&number) {
            Some((_, finish)) if edit.is_some() => finish(self, edit),
            Some((1, finish)) => self.ask_archives(id, finish),
            Some((open_count, finish)) => drop(versions.insert(number, (open_count - 1, finish))),
            None => {}
        }
    }

    /// Gives the neighbor's answer, or `None` if it gave none or was banned for a false one.
    fn verify_lookup(
        &mut self,
        link: LinkId,
        response: Result<Result<Option<Edit>, Violation>, RequestError>,
        is_requested: impl FnOnce(&VerifiedEdit) -> bool,
    ) -> Option<Option<VerifiedEdit>> {
        let result = response.ok()?.and_then(|edit| {
            let edit = edit.map(|edit| edit.verify(&self.community)).transpose()?;
            if edit.as_ref().is_none_or(is_requested) {
                Ok(edit)
            } else {
                Err(Violation(
                    "the response has another edit than the requested one".into(),
                ))
            }
        });
        result
            .inspect_err(|violation| self.ban_neighbor(link, violation))
            .ok()
    }
}
