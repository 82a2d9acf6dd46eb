//! Anti-entropy, catch-up and the `syncing` state.
//!
//! A peer only ever pulls: it asks, and the neighbor answers without keeping state. A pull is due
//! on each new link, when a neighbor becomes ready or advertises winners that it did not push, and
//! periodically with each neighbor in turn. `docs/internals/catch-up.md` describes the protocol.

mod advertisement;
mod archive;
mod backfill;
mod changes;
mod disk_marker;
mod downloader;
mod edit_page;
mod fetch;
mod flood;
mod flood_filter;
mod generations;
mod greeting;
mod history;
mod history_page;
mod load;
mod lookup;
pub mod message;
pub mod prefix;
mod provisional;
mod pull;
mod quorum;
mod range_reconciliation;
mod readiness;
mod remaining;
mod requests;
mod responder;
mod revert_text;
mod schedule;
mod serve;
mod slow_link;
mod source_distance;
mod transfer;
mod verification;
mod video_fetch;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bifrost_record::{EditId, PeerId};
use serde::{Deserialize, Serialize};

pub use crate::context::DiskState;
pub use crate::context::REQUIRED_PARTNER_COUNT;
use crate::message::Violation;
use crate::runtime::Timer;
use crate::store::StoreError;
use crate::{Channel, Context, Instant, LinkId};
pub use archive::ArchiveMessage;
pub use changes::make_checkpoint;
pub use greeting::{Greeting, Warning};
pub use history::HistoryScope;
pub use history_page::{HistoryPage, HistoryQuery, VersionsRequest};
pub use message::SyncMessage;
pub use quorum::SyncingCause;
pub use readiness::SyncProgress;
pub use revert_text::format_revert_summary;

/// Settings of the catch-up. `journal/catch-up.md` has the gain of each.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SyncConfig {
    /// Whether a large difference is first narrowed by listing the neighbor's recent changes.
    pub use_change_stream: bool,
    /// Whether edits are served as deltas against the requester's version.
    pub use_deltas: bool,
    /// Limit on the neighbors from which one catch-up fetches edits in parallel.
    pub max_source_count: usize,
    /// Limit on the mean rate of the responses to pulls. Pushed edits are never delayed.
    pub download_bytes_per_second: Option<u64>,
    /// A value that differs between a store and its copies; the runtime sets it.
    pub disk_marker: Option<u64>,
    /// Whether the identity has never run before, so that an empty store is no lost one.
    pub is_new_identity: bool,
}

impl Default for SyncConfig {
    fn default() -> Self {
        Self {
            use_change_stream: true,
            use_deltas: true,
            max_source_count: 8,
            download_bytes_per_second: None,
            disk_marker: None,
            is_new_identity: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SyncTimer {
    /// Evaluates readiness and starts the pulls that are due.
    Schedule,
    AntiEntropy,
    PulledWinners,
    Advertise,
    /// Continues the lookups of remaining edits that had to wait.
    RemainingLookups,
    /// Requests a voucher for the next queued claims.
    Vouchers,
    /// Continues the pulls that wait for the store, the lease or a slow source.
    Resume,
    /// The oldest request on this link has timed out.
    Response(LinkId),
    /// No archive peer has supplied this edit.
    Archive(EditId),
    /// The current stage of this history lookup has timed out.
    History(u64),
    /// Examines the next winners for missing ancestors.
    Backfill,
}

#[derive(Default)]
pub(crate) struct SyncState {
    links: BTreeMap<LinkId, SyncLink>,
    pulls: BTreeMap<pull::PullId, pull::Pull>,
    /// Pulls started since the start.
    pull_count: u64,
    /// Winners fetched since the start.
    fetched_count: u64,
    /// The earliest time for the next pull from former neighbors that wasted many bytes.
    backoffs: BTreeMap<PeerId, Instant>,
    downloader: downloader::Downloader,
    checkpoint: Option<changes::Checkpoint>,
    /// The position for the advertisement that is about to be sent.
    advertisement: Option<Option<u64>>,
    pulled_winners: advertisement::PulledWinners,
    timeouts: slow_link::TimeoutHistory,
    readiness: readiness::Readiness,
    distant_source_wait: source_distance::DistantSourceWait,
    disk: DiskState,
    greetings: greeting::GreetingState,
    /// When a peer whose disk is not intact first had enough partners.
    extended_sync_started_at: Option<Instant>,
    /// When the peer first had a ready neighbor, or else enough partners.
    observing_since: Option<Instant>,
    serving: serve::ServeQueue,
    lookups: lookup::Lookups,
    delayed_lookups: Vec<remaining::RemainingLookup>,
    claims: generations::ClaimQueue,
    video_fetches: video_fetch::VideoFetches,
    archives: archive::ArchiveLookups,
    histories: history::HistoryLookups,
    backfill: backfill::Backfill,
    load: load::LoadMeter,
    flood: flood::FloodState,
}

impl SyncState {
    fn get_pull(
        &mut self,
        id: pull::PullId,
    ) -> Option<(&mut pull::Pull, &mut downloader::Download)> {
        self.pulls
            .get_mut(&id)
            .zip(self.downloader.get_download(id))
    }
}

/// The sync module's state for one link.
struct SyncLink {
    peer: PeerId,
    was_ready: bool,
    /// The neighbor's greeting, and the time of its arrival.
    greeting: Option<(Greeting, Instant)>,
    schedule: schedule::LinkSchedule,
    /// The neighbor's report, plus what it has since served this peer.
    load: load::Load,
    distances: source_distance::LinkDistances,
    next_request_id: u32,
    /// Since when the oldest request has been the oldest.
    waiting_since: Instant,
    requests: VecDeque<requests::OutstandingRequest>,
}

impl Context {
    pub(crate) fn start_sync(&mut self) -> Result<(), StoreError> {
        self.sync.greetings.process_id = (self.now.0 ^ self.unix_ms) as u32;
        self.load_checkpoint();
        self.check_disk_marker();
        self.sync.readiness.resume_search(self.now);
        self.update_readiness();
        Ok(())
    }

    pub(crate) fn stop_sync(&mut self) {}

    pub(crate) fn handle_sync_message(
        &mut self,
        link: LinkId,
        message: SyncMessage,
    ) -> Result<(), Violation> {
        match message {
            SyncMessage::Request { id, request } => self.enqueue_request(link, id, request)?,
            SyncMessage::Response { id, payload, token } => {
                if let Some(token) = token {
                    self.send(link, Channel::Control, SyncMessage::Receipt { token });
                }
                self.handle_sync_response(link, id, payload);
            }
            SyncMessage::Greeting(greeting) => self.handle_greeting(link, greeting),
            SyncMessage::DuplicateIdentity => self.handle_duplicate_report(link),
            SyncMessage::Receipt { token } => self.handle_receipt(link, token),
            SyncMessage::Load(load) => {
                if let Some(state) = self.sync.links.get_mut(&link) {
                    state.load = load;
                }
            }
            SyncMessage::SourceDistance(distance) => self.handle_source_distance(link, distance),
            SyncMessage::Advertise { after_position } => {
                self.handle_advertisement(link, after_position);
            }
        }
        Ok(())
    }

    pub(crate) fn handle_sync_timer(&mut self, timer: SyncTimer) {
        match timer {
            SyncTimer::Schedule => {
                self.test_access_link_if_stalled();
                self.pin_stalled_links();
                self.update_readiness();
                self.schedule_pulls();
            }
            SyncTimer::AntiEntropy => self.run_anti_entropy(),
            SyncTimer::PulledWinners => self.advertise_pulled_winners(),
            SyncTimer::Advertise => self.send_advertisements(),
            SyncTimer::RemainingLookups => self.resume_remaining_lookups(),
            SyncTimer::Vouchers => self.request_next_voucher(),
            SyncTimer::Resume => {
                for id in self.sync.pulls.keys().copied().collect::<Vec<_>>() {
                    self.advance_pull(id);
                }
            }
            SyncTimer::History(number) => self.start_history_stage(number),
            SyncTimer::Backfill => self.backfill_next_page(),
            SyncTimer::Archive(id) => self.finish_archive_lookup(id, None),
            SyncTimer::Response(link) => self.handle_response_timeout(link),
        }
    }

    pub(crate) fn add_sync_link(&mut self, link: LinkId) {
        let Some(peer) = self.links.get(&link).map(|state| state.peer) else {
            return;
        };
        // A syncing peer needs every partner that it can get.
        let backoff = self.sync.backoffs.remove(&peer).filter(|_| self.is_ready());
        let state = SyncLink {
            peer,
            was_ready: false,
            greeting: None,
            schedule: schedule::LinkSchedule::new(backoff.unwrap_or_default()),
            load: load::Load::default(),
            distances: source_distance::LinkDistances::default(),
            next_request_id: 0,
            waiting_since: self.now,
            requests: VecDeque::new(),
        };
        self.sync.links.insert(link, state);
        self.send_greeting(link);
        if self.is_ready() {
            let load = self.measure_load();
            self.send(link, Channel::Control, SyncMessage::Load(load));
        }
        self.start_provisional_pull(link);
    }

    pub(crate) fn update_sync_link(&mut self, link: LinkId) {
        let has_early_pull = self.update_provisional_pull(link);
        let (Some(neighbor), Some(state)) = (self.links.get(&link), self.sync.links.get_mut(&link))
        else {
            return;
        };
        if !std::mem::replace(&mut state.was_ready, neighbor.is_ready()) && neighbor.is_ready() {
            state.schedule.is_pull_due |= !has_early_pull;
        }
        self.advance_timer(Timer::Sync(SyncTimer::Schedule), Duration::ZERO);
    }

    pub(crate) fn remove_sync_link(&mut self, link: LinkId) {
        self.drop_queued_requests(link);
        self.sync.claims.remove_link(link);
        let Some(state) = self.sync.links.remove(&link) else {
            return;
        };
        let was_needed = state.schedule.is_pull_due || self.is_pulling_from(link);
        if was_needed && state.was_ready && self.is_trusted(&state.peer) {
            self.sync.readiness.resume_search(self.now);
        }
        self.update_provisional_pull(link);
        self.save_backoff(&state);
        self.fail_sync_requests(link, state.requests);
    }

    /// A revalidation has ended. Neighbors that lacked a revoked edit need the new generations.
    pub(crate) fn resume_sync_after_restoration(&mut self, has_restored: bool) {
        if has_restored {
            self.schedule_advertisement(None);
            // A pull that ran meanwhile has skipped the edits below a revoked winner.
            for state in self.sync.links.values_mut() {
                state.schedule.is_pull_due = true;
            }
        }
        self.advance_timer(Timer::Sync(SyncTimer::Schedule), Duration::ZERO);
    }

    pub(crate) fn apply_roles_to_sync(&mut self) {
        self.start_backfill();
        for link in self.sync.links.keys().copied().collect::<Vec<_>>() {
            self.retry_refused_edits(link);
        }
        self.advance_timer(Timer::Sync(SyncTimer::Schedule), Duration::ZERO);
    }
}
