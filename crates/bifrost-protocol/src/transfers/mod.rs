//! The transfer log, and the gossip of transfer reports.
//!
//! Only the reports of its uploaders can affect a peer's view, so reports are never flooded. A
//! reporter and its viewers each send a *walk* towards the reporter's key, over the overlay's own
//! links. Both walks visit the relays nearest to that key: the first leaves replicas there, and the
//! second finds them, whether or not the reporter is online.
//!
//! | File | Job |
//! |---|---|
//! | `log` | the durable first-hand log, and the queries on the reputation |
//! | `publication` | signing this peer's report and starting its replication |
//! | `lookup` | deciding which reports to ask for, and when |
//! | `relays` | the relays within two links, and the next step towards a key |
//! | `walk` | handling walks, and the subscriptions that they leave |
//! | `route` | messages along the path of a walk, and the limits on bytes |
//! | `fetch`, `serve` | moving one report from a holder to a peer that asks for it |
//! | `poll` | asking the neighbors for their votes on a peer |
//! | `verdicts` | collecting the evidence for a verdict |
//! | `recovery` | keeping a lost disk from erasing the last report |
//! | `storage` | the stored reports, within their size limits |
//! | `hosts` | which peer runs at the IP address of a torrent client |
//! | `connections`, `rendezvous` | finding and verifying the other end of a torrent connection |

mod connections;
mod fetch;
mod hosts;
mod log;
mod lookup;
mod message;
mod poll;
mod publication;
mod recovery;
mod relays;
mod rendezvous;
mod route;
mod serve;
mod storage;
mod verdicts;
mod walk;

use std::collections::BTreeMap;

use bifrost_record::PeerId;
use bifrost_reputation::{Counters, DEFAULT_MEMORY_BUDGET_BYTES, Reputation, TransferLog};

pub use self::connections::{ConnectionProbe, Introduction, TorrentConnection};
pub use self::hosts::HostIdentity;
pub use self::log::{CreditedGuest, MAX_TRANSFERS_PER_BATCH, RecordTransfersError};
pub use self::message::{
    FetchAnswer, FetchRequest, KeyPrefix, ReportMessage, ReporterKey, RoutedReportMessage,
    TransfersMessage, Walk, WalkPurpose,
};
use self::route::TrustBudget;
use crate::message::Violation;
use crate::peer::Timer;
use crate::store::StoreError;
use crate::{Instant, LinkId, Peer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TransfersTimer {
    Publish,
    Replicate,
    LookUp,
    AnnounceRelays,
    /// The fetch of this report timed out, or can now be afforded.
    Fetch(ReporterKey),
    /// Removes expired state, and schedules background lookups.
    Refresh,
}

pub(crate) struct TransfersState {
    reputation: Reputation,
    /// The full ids of the peers that uploaded to this one.
    uploaders: BTreeMap<ReporterKey, PeerId>,
    /// The other peers whose verdict a user has requested.
    requested_at: BTreeMap<ReporterKey, Instant>,
    recovery: recovery::RecoveryState,
    hosts: hosts::HostTable,
    connections: connections::ConnectionTable,
    rendezvous: rendezvous::RendezvousTable,
    storage: storage::StorageState,
    /// Whether the stored reports are loaded, and this run has had a neighbor.
    is_gossip_started: bool,
    publication: publication::PublicationState,
    lookup: lookup::LookupState,
    relays: relays::RelayState,
    subscriptions: walk::SubscriptionTable,
    unconfirmed_steps: walk::UnconfirmedSteps,
    fetch: fetch::FetchState,
    polls: poll::PollTable,
    relay_budget: TrustBudget,
    serve_budget: TrustBudget,
}

impl Default for TransfersState {
    /// Returns the state before [`Peer::start_transfers`] has loaded the log.
    fn default() -> Self {
        let log = TransferLog::new(PeerId::default(), 0, [], Counters::default());
        Self {
            reputation: Reputation::new(log, DEFAULT_MEMORY_BUDGET_BYTES),
            uploaders: BTreeMap::new(),
            requested_at: BTreeMap::new(),
            recovery: recovery::RecoveryState::default(),
            hosts: hosts::HostTable::default(),
            connections: connections::ConnectionTable::default(),
            rendezvous: rendezvous::RendezvousTable::default(),
            storage: storage::StorageState::default(),
            is_gossip_started: false,
            publication: publication::PublicationState::default(),
            lookup: lookup::LookupState::default(),
            relays: relays::RelayState::default(),
            subscriptions: walk::SubscriptionTable::default(),
            unconfirmed_steps: walk::UnconfirmedSteps::default(),
            fetch: fetch::FetchState::default(),
            polls: poll::PollTable::default(),
            relay_budget: TrustBudget::for_relaying(),
            serve_budget: TrustBudget::for_serving(),
        }
    }
}

impl Peer {
    pub(crate) fn start_transfers(&mut self) -> Result<(), StoreError> {
        self.load_transfer_log()?;
        self.load_stored_reports();
        Ok(())
    }

    /// All stored reports are loaded, so this peer knows which versions it holds.
    fn finish_loading_reports(&mut self) {
        self.transfers.storage.is_loaded = true;
        self.start_publication();
        self.start_report_lookups();
        let timer = Timer::Transfers(TransfersTimer::Refresh);
        self.set_timer(timer, lookup::REFRESH_INTERVAL);
        for link in self.list_link_ids() {
            self.add_transfers_link(link);
        }
    }

    pub(crate) fn handle_transfers_message(
        &mut self,
        link: LinkId,
        message: TransfersMessage,
    ) -> Result<(), Violation> {
        match message {
            TransfersMessage::Relays { added, removed } => {
                self.handle_relay_changes(link, added, removed);
            }
            TransfersMessage::Walk(walk) => self.handle_walk(link, walk)?,
            TransfersMessage::Routed(message) => {
                self.handle_routed_report_message(link, message)?
            }
            TransfersMessage::ClientQuery => self.answer_client_query(link),
            TransfersMessage::ClientAbsent => self.handle_client_absence(link),
            TransfersMessage::VoteRequest(subject) => self.answer_vote_request(link, &subject),
            TransfersMessage::VoteAnswer { key, votes } => {
                self.transfers.polls.add_answer(link, key, votes)
            }
        }
        Ok(())
    }

    pub(crate) fn handle_transfers_timer(&mut self, timer: TransfersTimer) {
        match timer {
            TransfersTimer::Publish => self.publish_own_report(),
            TransfersTimer::Replicate => self.replicate_own_report(),
            TransfersTimer::LookUp => self.run_due_lookups(),
            TransfersTimer::AnnounceRelays => self.announce_relays(),
            TransfersTimer::Fetch(key) => self.handle_fetch_timeout(key),
            TransfersTimer::Refresh => {
                self.remove_dead_subscriptions();
                self.refresh_reports();
                self.schedule_relay_announcement();
                self.set_timer(Timer::Transfers(timer), lookup::REFRESH_INTERVAL);
            }
        }
    }

    pub(crate) fn add_transfers_link(&mut self, link: LinkId) {
        self.add_host_link(link);
        self.schedule_relay_announcement();
        self.resume_redirected_fetches(link);
        if !self.transfers.storage.is_loaded {
            return;
        }
        self.subscribe_at_reporter(link);
        if !std::mem::replace(&mut self.transfers.is_gossip_started, true) {
            self.run_due_lookups();
            self.start_recovery();
        }
    }

    pub(crate) fn update_transfers_link(&mut self, link: LinkId) {
        if (self.links.get(&link)).is_some_and(|state| !state.is_responsive) {
            self.reroute_walks(link);
        }
    }

    pub(crate) fn remove_transfers_link(&mut self, link: LinkId) {
        self.reroute_walks(link);
        self.remove_relay_link(link);
        self.transfers.connections.observed_addresses.remove(&link);
    }

    fn is_neighbor_trusted(&self, link: LinkId) -> bool {
        self.links
            .get(&link)
            .is_some_and(|state| self.is_trusted(&state.peer))
    }

    fn get_own_reporter_key(&self) -> ReporterKey {
        ReporterKey::from(&self.peer_id())
    }
}
