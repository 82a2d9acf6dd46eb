//! Asks moderators, whose peers keep all history by default, for versions that no neighbor has.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::{Edit, EditId, PeerId, VerifiedEdit};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::lookup::Callback;
use super::{SyncTimer, Timer};
use crate::Context;
use crate::message::Violation;
use crate::message::routing::{RoutedContent, SearchTarget};
use crate::routes::Route;
use crate::token_bucket::TokenBucket;

/// The wait for a search and one request, each over up to four hops and back.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(2);
/// Limit on the moderators asked for one version.
pub(super) const MAX_ASKED_COUNT: usize = 3;
/// Limit on the routed requests that a peer answers. Their sender is not authenticated.
const ANSWERS_PER_SECOND: f64 = 10.0;
/// A routed page takes no further edit at this size, so that it fits the relays' burst.
const ROUTED_PAGE_BYTES: usize = 48 * 1024;
/// A page counts as this many answers.
const PAGE_ANSWER_COST: f64 = 4.0;

/// The routed messages of the sync module. A peer that lacks the edit does not answer.
#[derive(Debug, Serialize, Deserialize)]
pub enum ArchiveMessage {
    Request(EditId),
    Response(Box<Edit>),
    /// Has the number of a history lookup, which the response repeats.
    VersionsRequest(u64, Box<super::VersionsRequest>),
    VersionsResponse(u64, Bytes),
}

/// The versions being asked for, and the limit on answering others.
pub(super) struct ArchiveLookups {
    lookups: BTreeMap<EditId, ArchiveLookup>,
    answer_limit: TokenBucket,
}

#[derive(Default)]
struct ArchiveLookup {
    asked: Vec<PeerId>,
    callbacks: Vec<Callback<Option<VerifiedEdit>>>,
}

impl Default for ArchiveLookups {
    fn default() -> Self {
        Self {
            lookups: BTreeMap::new(),
            answer_limit: TokenBucket::new(ANSWERS_PER_SECOND, 5.0 * ANSWERS_PER_SECOND),
        }
    }
}

impl Context {
    /// Asks the moderators that are not neighbors for the edit `id`.
    pub(super) fn ask_archives(&mut self, id: EditId, finish: Callback<Option<VerifiedEdit>>) {
        let moderators = self.list_distant_moderators();
        if moderators.is_empty() {
            return finish(self, None);
        }
        let lookup = self.sync.archives.lookups.entry(id).or_default();
        lookup.callbacks.push(finish);
        if lookup.callbacks.len() == 1 {
            self.set_timer(Timer::Sync(SyncTimer::Archive(id)), ARCHIVE_TIMEOUT);
            self.contact_archives(&moderators);
        }
    }

    /// Lists the moderators that only a route can reach.
    pub(super) fn list_distant_moderators(&self) -> Vec<PeerId> {
        let mut moderators = [self.roles.list_moderators(), vec![self.roles.get_owner()]].concat();
        moderators.retain(|peer| {
            *peer != self.peer_id() && self.find_link(peer).is_none() && !self.links.is_empty()
        });
        moderators
    }

    /// Sends the open requests to `moderators`, or searches for a route to one.
    pub(super) fn contact_archives(&mut self, moderators: &[PeerId]) {
        for moderator in moderators {
            self.send_archive_requests(moderator);
        }
        if moderators
            .iter()
            .all(|peer| self.find_route(peer).is_none())
        {
            self.start_search(SearchTarget::Moderators, 0);
        }
    }

    /// Sends the open requests to `peer`, if it is a moderator to which there is a route.
    pub(crate) fn send_archive_requests(&mut self, peer: &PeerId) {
        let route = self.find_route(peer);
        let Some(route) = route.filter(|_| self.roles.is_moderator(peer)) else {
            return;
        };
        self.send_archive_history_requests(peer, &route);
        let mut ids = Vec::new();
        for (id, lookup) in &mut self.sync.archives.lookups {
            if lookup.asked.len() < MAX_ASKED_COUNT && !lookup.asked.contains(peer) {
                lookup.asked.push(*peer);
                ids.push(*id);
            }
        }
        for id in ids {
            self.send_routed(&route, RoutedContent::Archive(ArchiveMessage::Request(id)));
        }
    }

    pub(crate) fn handle_archive_message(
        &mut self,
        route: &Route,
        message: ArchiveMessage,
    ) -> Result<(), Violation> {
        match message {
            ArchiveMessage::Request(id) => {
                if self.sync.archives.answer_limit.try_take(self.now, 1.0)
                    && let Ok(Some(edit)) = self.reader.get_edit(&id)
                {
                    let response = ArchiveMessage::Response(Box::new(Edit::clone(&edit)));
                    self.send_routed(route, RoutedContent::Archive(response));
                }
            }
            ArchiveMessage::VersionsRequest(number, request) => {
                if request.is_well_formed()
                    && (self.sync.archives.answer_limit).try_take(self.now, PAGE_ANSWER_COST)
                {
                    let (reader, roles, route) =
                        (self.reader.clone(), self.roles.clone(), route.clone());
                    self.run_job(
                        move || request.compute_response(&*reader, &roles, ROUTED_PAGE_BYTES),
                        move |peer, payload| {
                            if let Ok(payload) = payload {
                                let response =
                                    ArchiveMessage::VersionsResponse(number, payload.into());
                                peer.send_routed(&route, RoutedContent::Archive(response));
                            }
                        },
                    );
                }
            }
            ArchiveMessage::VersionsResponse(number, payload) => {
                self.handle_versions_response(number, None, payload)
            }
            ArchiveMessage::Response(edit) => {
                let id = edit.compute_rank(&self.community)?.id;
                if self.sync.archives.lookups.contains_key(&id) {
                    let edit = edit.verify(&self.community)?;
                    self.finish_archive_lookup(id, Some(edit));
                }
            }
        }
        Ok(())
    }

    pub(super) fn finish_archive_lookup(&mut self, id: EditId, edit: Option<VerifiedEdit>) {
        self.cancel_timer(Timer::Sync(SyncTimer::Archive(id)));
        let lookup = self.sync.archives.lookups.remove(&id).unwrap_or_default();
        if edit.is_none() {
            // The routes may be broken, so the next lookup searches again.
            lookup.asked.iter().for_each(|peer| self.remove_route(peer));
        }
        for finish in lookup.callbacks {
            finish(self, edit.clone());
        }
    }
}
