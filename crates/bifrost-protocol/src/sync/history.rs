//! Collects a page of a video's history from the store, the neighbors and the archive peers.
//!
//! Anti-entropy skips superseded versions and the history has a budget, so any one peer may lack
//! some. Fetched versions are not stored.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::{EditId, PeerId};
use bytes::Bytes;
use rand::RngExt;

use super::archive::{ArchiveMessage, MAX_ASKED_COUNT};
use super::history_page::{HistoryPage, HistoryQuery, PageBuilder, VersionsResponse};
use super::lookup::Callback;
use super::message::Request;
use super::{SyncTimer, Timer};
use crate::events::PeerEvent;
use crate::message::routing::RoutedContent;
use crate::routes::Route;
use crate::store::StoreError;
use crate::{Context, LinkId};

/// Limit on the lookups that ask other peers at once. Further ones read only the store.
const MAX_LOOKUP_COUNT: usize = 16;
/// Limit on the neighbors that one lookup asks.
const MAX_SOURCE_COUNT: usize = 12;
/// The wait for the answers of one stage, which covers a search for the archive peers.
const STAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// The peers that a lookup asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryScope {
    Local,
    /// As few as are needed in order to get this version.
    UntilFound(EditId),
    All,
}

/// The lookups in progress, by a random number that authenticates routed responses.
#[derive(Default)]
pub(super) struct HistoryLookups(BTreeMap<u64, HistoryLookup>);

/// Asks the best neighbor, then the others for what is still missing, then the archive peers.
struct HistoryLookup {
    page: PageBuilder,
    required_id: Option<EditId>,
    /// The neighbors of the remaining stages, the next stage last.
    stages: Vec<Vec<LinkId>>,
    /// The neighbors of the current stage that have not answered.
    awaited_links: Vec<LinkId>,
    has_archive_answer: bool,
    /// The archive peers that were asked; `None` before the last stage.
    asked_archives: Option<Vec<PeerId>>,
    finish: Callback<Result<HistoryPage, StoreError>>,
}

impl Context {
    /// Passes the versions that match `query` to `finish`; never within this call.
    pub fn fetch_history(
        &mut self,
        query: HistoryQuery,
        scope: HistoryScope,
        finish: impl FnOnce(&mut Self, Result<HistoryPage, StoreError>) + Send + 'static,
    ) {
        let (reader, roles) = (self.reader.clone(), self.roles.clone());
        let start_lookup = move |peer: &mut Self, page: Result<PageBuilder, StoreError>| {
            let is_local =
                scope == HistoryScope::Local || peer.sync.histories.0.len() >= MAX_LOOKUP_COUNT;
            let page = match page {
                Ok(page) if !is_local => page,
                result => return finish(peer, result.map(PageBuilder::into_page)),
            };
            let mut sources = peer.list_version_sources();
            sources.truncate(MAX_SOURCE_COUNT);
            let mut stages = vec![sources.split_off(sources.len().min(1)), sources];
            stages.retain(|links| !links.is_empty());
            let lookup = HistoryLookup {
                page,
                required_id: match scope {
                    HistoryScope::UntilFound(id) => Some(id),
                    _ => None,
                },
                stages,
                awaited_links: Vec::new(),
                has_archive_answer: false,
                asked_archives: None,
                finish: Box::new(finish),
            };
            let number = peer.rng.random();
            peer.sync.histories.0.insert(number, lookup);
            peer.start_history_stage(number);
        };
        self.run_job(move || query.read_versions(&*reader, &roles), start_lookup);
    }

    /// Starts the next stage of the lookup `number`, or ends it.
    pub(super) fn start_history_stage(&mut self, number: u64) {
        let moderators = self.list_distant_moderators();
        let timer = Timer::Sync(SyncTimer::History(number));
        let Some(mut lookup) = self.sync.histories.0.remove(&number) else {
            return;
        };
        let links = lookup.stages.pop().unwrap_or_default();
        let needs_archive =
            !lookup.has_archive_answer && lookup.asked_archives.is_none() && !moderators.is_empty();
        if (lookup.required_id).is_some_and(|id| lookup.page.contains_version(&id))
            || links.is_empty() && !needs_archive
        {
            if !lookup.has_archive_answer {
                // The routes may be broken, so the next lookup searches again.
                (lookup.asked_archives.iter().flatten()).for_each(|peer| self.remove_route(peer));
            }
            self.cancel_timer(timer);
            return (lookup.finish)(self, Ok(lookup.page.into_page()));
        }
        let request = Box::new(lookup.page.make_request());
        lookup.asked_archives = links.is_empty().then(Vec::new);
        lookup.awaited_links.clone_from(&links);
        self.sync.histories.0.insert(number, lookup);
        self.set_timer(timer, STAGE_TIMEOUT);
        if links.is_empty() {
            self.contact_archives(&moderators);
        }
        for link in links {
            self.send_sync_request(
                link,
                Request::Versions(request.clone()),
                move |peer, response| match response {
                    Ok(payload) => peer.handle_versions_response(number, Some(link), payload),
                    Err(_) => peer.complete_history_request(number, Some(link)),
                },
            );
        }
    }

    /// Sends the requests of the lookups that are in their last stage to the archive peer `peer`.
    pub(super) fn send_archive_history_requests(&mut self, peer: &PeerId, route: &Route) {
        let mut messages = Vec::new();
        for (number, lookup) in &mut self.sync.histories.0 {
            if let Some(asked) = &mut lookup.asked_archives
                && asked.len() < MAX_ASKED_COUNT
                && !asked.contains(peer)
            {
                asked.push(*peer);
                let request = Box::new(lookup.page.make_request());
                messages.push(ArchiveMessage::VersionsRequest(*number, request));
            }
        }
        for message in messages {
            self.send_routed(route, RoutedContent::Archive(message));
        }
    }

    /// `link` is `None` for a routed response, of which a lookup takes only the first.
    pub(super) fn handle_versions_response(
        &mut self,
        number: u64,
        link: Option<LinkId>,
        payload: Bytes,
    ) {
        let is_archive = link.is_none_or(|link| {
            (self.links.get(&link)).is_some_and(|state| {
                self.roles.is_moderator(&state.peer)
                    && state.status.is_some_and(|status| status.is_archive)
            })
        });
        let Some(lookup) = (self.sync.histories.0.get_mut(&number))
            .filter(|lookup| link.is_some() || !lookup.has_archive_answer)
        else {
            return;
        };
        lookup.has_archive_answer |= is_archive;
        let (community, query) = (self.community, lookup.page.get_query());
        self.run_job(
            move || VersionsResponse::from_bytes(&community, &query, &payload),
            move |peer, response| {
                match (response, peer.sync.histories.0.get_mut(&number), link) {
                    (Ok(response), Some(lookup), _) => {
                        (lookup.page).add_response(response, &peer.roles, lookup.required_id);
                    }
                    (Err(violation), _, Some(link)) => {
                        peer.push_event(PeerEvent::ViolationDetected(link, violation))
                    }
                    _ => {}
                }
                peer.complete_history_request(number, link);
            },
        );
    }

    fn complete_history_request(&mut self, number: u64, link: Option<LinkId>) {
        let Some(lookup) = self.sync.histories.0.get_mut(&number) else {
            return;
        };
        let is_awaited = link.is_none_or(|link| lookup.awaited_links.contains(&link));
        lookup.awaited_links.retain(|other| Some(*other) != link);
        if is_awaited && lookup.awaited_links.is_empty() {
            self.start_history_stage(number);
        }
    }
}
