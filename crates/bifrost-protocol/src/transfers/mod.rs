//! The transfer log, and the gossip of transfer reports.
//!
//! Only the reports of its uploaders can affect a peer's view, so reports are never flooded. A
//! reporter leaves replicas with a few neighbors. A viewer subscribes at its neighbors, then sends
//! searches of growing reach. Offers of newer versions travel back along those paths, and the
//! report itself crosses only the one path on which the viewer fetches it.
//!
//! | File | Job |
//! |---|---|
//! | `log` | the durable first-hand log, and the queries on the reputation |
//! | `publication` | signing this peer's report and placing its replicas |
//! | `search` | deciding which reports to ask for, and when |
//! | `subscription` | remembering and forwarding what neighbors ask for |
//! | `fetch` | moving one report from a holder to those that want it |
//! | `storage` | the stored reports, within their size limits |
//! | `hosts` | which peer runs at the IP address of a torrent client |

mod fetch;
mod hosts;
mod log;
mod publication;
mod search;
mod storage;
mod subscription;

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::{PeerId, Signed};
use bifrost_reputation::{
    Counters, DEFAULT_MEMORY_BUDGET_BYTES, ReportDelta, ReportVersion, Reputation, TransferLog,
    TransferReport,
};
use serde::{Deserialize, Serialize};

pub use self::hosts::HostIdentity;
pub use self::log::{CreditedGuest, MAX_TRANSFERS_PER_BATCH, RecordTransfersError};
use crate::message::Violation;
use crate::peer::Timer;
use crate::store::StoreError;
use crate::token_bucket::TokenBucket;
use crate::{LinkId, Peer};

/// How long an urgent message waits for other traffic to share a packet with.
const FLUSH_DELAY: Duration = Duration::from_millis(100);

/// A `Subscribe` outlasts any link. The finite value keeps subscriptions ordered by age.
const STANDING_LIFETIME: Duration = Duration::from_secs(365 * 86_400);

/// The first 8 bytes of a reporter's id. A collision can delay a report, but not alter one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReporterKey([u8; 8]);

impl From<&PeerId> for ReporterKey {
    fn from(peer: &PeerId) -> Self {
        Self(std::array::from_fn(|index| peer.0[index]))
    }
}

/// A version of a report that the sender can supply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub version: ReportVersion,
    /// The peers through which the report would be relayed, the sender included. Zero if stored.
    pub relay_count: u8,
}

/// Asks `reach` peers, the receiver included, for offers during the next minutes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportSearch {
    pub key: ReporterKey,
    pub held_version: ReportVersion,
    pub reach: u8,
    /// If false, the search is forwarded only in packets that are sent anyway.
    pub is_urgent: bool,
    /// Whether the asking peer is the reporter.
    pub is_recovery: bool,
}

/// In each message, `held_version` is the version that the asking peer has, or zero.
#[derive(Debug, Serialize, Deserialize)]
pub enum TransfersMessage {
    /// Asks for offers of newer versions for as long as this link is open.
    Subscribe {
        key: ReporterKey,
        held_version: ReportVersion,
    },
    Search(ReportSearch),
    Offer {
        key: ReporterKey,
        offer: Offer,
    },
    /// Asks the receiver to fetch and keep this version of the sender's own report.
    Replicate {
        version: ReportVersion,
    },
    /// Takes up `offer`.
    Fetch {
        key: ReporterKey,
        held_version: ReportVersion,
        offer: Offer,
    },
    /// Answers a `Fetch`.
    Report(Box<Signed<TransferReport>>),
    /// Answers a `Fetch` with the difference from its `held_version`.
    Delta {
        key: ReporterKey,
        delta: Box<ReportDelta>,
    },
    /// Answers a `Fetch` whose offer the sender can no longer honor.
    Unavailable {
        key: ReporterKey,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TransfersTimer {
    Publish,
    Search,
    /// Sends the urgent messages that no other packet has carried.
    Flush,
    /// The fetch of this report timed out, or can now be afforded.
    Fetch(ReporterKey),
    /// Removes expired state, and starts a background search.
    Maintain,
}

pub(crate) struct TransfersState {
    reputation: Reputation,
    /// The full ids of the peers that uploaded to this one.
    uploaders: BTreeMap<ReporterKey, PeerId>,
    links: BTreeMap<LinkId, TransfersLink>,
    hosts: hosts::HostTable,
    storage: storage::StorageState,
    publication: publication::PublicationState,
    search: search::SearchState,
    fetch: fetch::FetchState,
    forward_budget: SharedBudget,
}

/// The state of one link.
#[derive(Default)]
struct TransfersLink {
    subscriptions: BTreeMap<ReporterKey, subscription::Subscription>,
    has_urgent_message: bool,
}

/// A limit on the work that this peer does for its neighbors. Neighbors that are neither members
/// nor have credit can use only its upper half, so a ring cannot exhaust it.
struct SharedBudget {
    bucket: TokenBucket,
    reserved_tokens: f64,
}

impl SharedBudget {
    fn new(tokens_per_second: f64, capacity: f64) -> Self {
        Self {
            bucket: TokenBucket::new(tokens_per_second, capacity),
            reserved_tokens: capacity / 2.0,
        }
    }

    fn is_available(&self, now: crate::Instant, is_trusted: bool) -> bool {
        self.bucket.get_tokens(now)
            > if is_trusted {
                0.0
            } else {
                self.reserved_tokens
            }
    }

    fn charge_tokens(&mut self, now: crate::Instant, tokens: usize) {
        self.bucket.take_with_debt(now, tokens as f64);
    }
}

impl Default for TransfersState {
    /// Returns the state before [`Peer::start_transfers`] has loaded the log.
    fn default() -> Self {
        let log = TransferLog::new(PeerId::default(), 0, [], Counters::default());
        Self {
            reputation: Reputation::new(log, DEFAULT_MEMORY_BUDGET_BYTES),
            uploaders: BTreeMap::new(),
            links: BTreeMap::new(),
            hosts: hosts::HostTable::default(),
            storage: storage::StorageState::default(),
            publication: publication::PublicationState::default(),
            search: search::SearchState::default(),
            fetch: fetch::FetchState::default(),
            forward_budget: subscription::create_forward_budget(),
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
    fn start_report_gossip(&mut self) {
        self.schedule_publication(false);
        self.start_report_searches();
        self.set_timer(
            Timer::Transfers(TransfersTimer::Maintain),
            search::MAINTENANCE_INTERVAL,
        );
        for link in self.transfers.links.keys().copied().collect::<Vec<_>>() {
            self.add_transfers_link(link);
        }
    }

    pub(crate) fn handle_transfers_message(
        &mut self,
        link: LinkId,
        message: TransfersMessage,
    ) -> Result<(), Violation> {
        match message {
            TransfersMessage::Subscribe { key, held_version } => {
                self.add_subscription(link, key, held_version, STANDING_LIFETIME);
            }
            TransfersMessage::Search(search) => self.handle_report_search(link, search),
            TransfersMessage::Offer { key, offer } => self.handle_report_offer(link, key, offer),
            TransfersMessage::Replicate { version } => {
                self.handle_replication_request(link, version)
            }
            TransfersMessage::Fetch {
                key,
                held_version,
                offer,
            } => self.handle_report_fetch(link, key, held_version, offer),
            TransfersMessage::Report(report) => {
                let key = ReporterKey::from(&report.payload.reporter);
                self.handle_fetched_report(link, key, fetch::Answer::Report(report));
            }
            TransfersMessage::Unavailable { key } => self.handle_unavailable_report(link, key),
            TransfersMessage::Delta { key, delta } => {
                self.handle_fetched_report(link, key, fetch::Answer::Delta(delta));
            }
        }
        Ok(())
    }

    pub(crate) fn handle_transfers_timer(&mut self, timer: TransfersTimer) {
        match timer {
            TransfersTimer::Publish => self.publish_own_report(),
            TransfersTimer::Search => self.run_due_report_searches(),
            TransfersTimer::Flush => {
                for (link, state) in &mut self.transfers.links {
                    if std::mem::take(&mut state.has_urgent_message) {
                        self.links_to_flush.push(*link);
                    }
                }
            }
            TransfersTimer::Fetch(key) => self.retry_report_fetch(key),
            TransfersTimer::Maintain => {
                self.remove_expired_subscriptions();
                self.remove_expired_offers();
                self.maintain_report_searches();
                self.set_timer(Timer::Transfers(timer), search::MAINTENANCE_INTERVAL);
            }
        }
    }

    pub(crate) fn add_transfers_link(&mut self, link: LinkId) {
        self.transfers.links.entry(link).or_default();
        self.bind_link_host(link);
        if self.transfers.storage.is_loaded {
            self.subscribe_on_new_link(link);
            self.offer_replica(link);
        }
    }

    pub(crate) fn remove_transfers_link(&mut self, link: LinkId) {
        self.transfers.links.remove(&link);
        self.abandon_fetches_on_link(link);
    }

    /// Adds `message` to the next datagram on `link`. An urgent one leaves within [`FLUSH_DELAY`].
    fn send_batched(&mut self, link: LinkId, message: TransfersMessage, is_urgent: bool) {
        self.send_deferred(link, message);
        if is_urgent && let Some(state) = self.transfers.links.get_mut(&link) {
            state.has_urgent_message = true;
            self.advance_timer(Timer::Transfers(TransfersTimer::Flush), FLUSH_DELAY);
        }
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
