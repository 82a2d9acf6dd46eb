//! The state of one peer, and the dispatch of inputs to its modules.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bifrost_record::{
    Charter, CommunityId, Identity, PeerId, RoleTable, Ticket, Verified, VerifiedEdit, VideoId,
};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use crate::io::Continuation;
use crate::link::Link;
use crate::message::{Message, Violation};
use crate::names::{NamesState, NamesTimer};
use crate::scheduler::Scheduler;
use crate::store::{Store, StoreError, StoreReader, Table, Write, WriteSequence};
use crate::time::TimerTable;
use crate::{Clock, Config, Event, Input, Instant, Job, JobResult, LinkId, Metrics, Output};
use crate::{
    admission, authoring, authority, broadcast, custody, moderation, overlay, restoration, routing,
    sync, transfers,
};

/// All that a [`Peer`] needs in order to start.
pub struct PeerSetup {
    pub config: Config,
    pub identity: Identity,
    /// The ticket that this peer joined with. A founder's has no address and no invite.
    pub ticket: Ticket,
    pub store: Box<dyn Store>,
    /// The role table, if the driver has it. A simulator shares one among its peers, which copy it
    /// on their first change. With `None` it is loaded from `store`.
    pub roles: Option<Arc<RoleTable>>,
    /// Secret random bytes; new on every start.
    pub seed: [u8; 32],
    pub clock: Clock,
}

/// One member of the network. Each module adds its own state and methods.
pub struct Peer {
    pub(crate) config: Config,
    pub(crate) identity: Identity,
    pub(crate) ticket: Ticket,
    pub(crate) community: CommunityId,
    pub(crate) roles: Arc<RoleTable>,
    pub(crate) store: Box<dyn Store>,
    pub(crate) reader: Arc<dyn StoreReader>,
    pub(crate) rng: ChaCha12Rng,
    pub(crate) now: Instant,
    pub(crate) unix_ms: u64,
    pub(crate) started_at: Instant,
    pub(crate) links: BTreeMap<LinkId, Link>,
    /// Links with a datagram that is due, in the order of their first message.
    pub(crate) links_to_flush: Vec<LinkId>,
    pub(crate) outputs: VecDeque<Output>,
    pub(crate) metrics: Metrics,
    pub(crate) scheduler: Scheduler,
    timers: TimerTable<Timer>,
    /// The last value of [`Write::SetArchive`].
    is_store_archive: bool,
    staged_sequence: WriteSequence,
    /// The last write to each table.
    table_sequences: BTreeMap<Table, WriteSequence>,
    durable_sequence: WriteSequence,
    durable_continuations: VecDeque<(WriteSequence, Continuation)>,

    pub(crate) overlay: overlay::OverlayState,
    pub(crate) broadcast: broadcast::BroadcastState,
    pub(crate) sync: sync::SyncState,
    pub(crate) restoration: restoration::RestorationState,
    pub(crate) custody: custody::CustodyState,
    pub(crate) authority: authority::AuthorityState,
    pub(crate) admission: admission::AdmissionState,
    pub(crate) transfers: transfers::TransfersState,
    pub(crate) names: NamesState,
    pub(crate) routing: routing::RoutingState,
    pub(crate) moderation: moderation::ModerationState,
    pub(crate) authoring: authoring::AuthoringState,
}

/// A timer of one of the modules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    Scheduler,
    Overlay(overlay::OverlayTimer),
    Broadcast(broadcast::BroadcastTimer),
    Sync(sync::SyncTimer),
    Restoration,
    Custody(custody::CustodyTimer),
    Authority(authority::AuthorityTimer),
    Admission(admission::AdmissionTimer),
    Transfers(transfers::TransfersTimer),
    Names(NamesTimer),
    Repair,
    Moderation(moderation::ModerationTimer),
    Authoring(authoring::AuthoringTimer),
}

/// The driver's interface.
impl Peer {
    /// Loads the peer's state from the store, and starts to look for neighbors.
    pub fn new(setup: PeerSetup) -> Result<Self, StoreError> {
        let PeerSetup {
            config,
            identity,
            ticket,
            store,
            roles,
            seed,
            clock,
        } = setup;
        let reader = store.get_reader();
        let roles = match roles {
            Some(roles) => roles,
            None => Arc::new(authority::load_role_table(&*reader, &ticket.charter)?),
        };
        let mut peer = Self {
            community: ticket.charter.community_id(),
            overlay: overlay::OverlayState::default(),
            broadcast: broadcast::BroadcastState::new(&config.broadcast),
            sync: sync::SyncState::default(),
            restoration: restoration::RestorationState::default(),
            custody: custody::CustodyState::default(),
            authority: authority::AuthorityState::default(),
            admission: admission::AdmissionState::default(),
            transfers: transfers::TransfersState::default(),
            names: NamesState::default(),
            routing: routing::RoutingState::default(),
            moderation: moderation::ModerationState::default(),
            authoring: authoring::AuthoringState::default(),
            config,
            identity,
            ticket,
            roles,
            store,
            reader,
            rng: ChaCha12Rng::from_seed(seed),
            now: clock.now,
            unix_ms: clock.unix_ms,
            started_at: clock.now,
            links: BTreeMap::new(),
            links_to_flush: Vec::new(),
            outputs: VecDeque::new(),
            metrics: Metrics::default(),
            scheduler: Scheduler::new(),
            timers: TimerTable::new(),
            is_store_archive: false,
            staged_sequence: WriteSequence(0),
            table_sequences: BTreeMap::new(),
            durable_sequence: WriteSequence(0),
            durable_continuations: VecDeque::new(),
        };
        peer.update_store_archive();
        peer.start_authoring()?;
        peer.start_repair();
        peer.start_restoration()?;
        peer.start_overlay()?;
        peer.start_broadcast();
        peer.start_authority()?;
        peer.start_names();
        peer.start_transfers()?;
        peer.start_custody()?;
        peer.start_moderation()?;
        peer.start_sync()?;
        Ok(peer)
    }

    /// Sets the time for the calls that follow.
    pub fn set_clock(&mut self, clock: Clock) {
        self.now = self.now.max(clock.now);
        self.unix_ms = clock.unix_ms;
        if let Some(deadline) = self.get_next_deadline() {
            self.check_timer_delay(self.now - deadline);
            self.record_scheduling_delay(self.now - deadline);
        }
    }

    /// Processes one input.
    pub fn handle_input(&mut self, input: Input) {
        match input {
            Input::LinkOpened {
                link,
                peer,
                address,
                is_inbound,
                round_trip,
            } => {
                self.open_link(link, peer, address, is_inbound, round_trip);
            }
            Input::DialFailed { address } => self.handle_dial_failure(address),
            Input::LinkClosed { link } => self.remove_link(link),
            Input::Received { link, payload } => self.receive_payload(link, payload),
            Input::DatagramLost { link } => self.handle_datagram_loss(link),
            Input::ProbeReceived { address, payload } => self.handle_probe(address, &payload),
            Input::Durable(sequence) => self.durable_sequence = self.durable_sequence.max(sequence),
            Input::JobFinished(JobResult(continuation)) => continuation(self),
        }
        self.run_durable_continuations();
    }

    /// Fires the timers that have expired.
    pub fn handle_timeouts(&mut self) {
        while let Some(timer) = self.timers.pop_expired(self.now) {
            match timer {
                Timer::Scheduler => self.handle_waiting_payloads(),
                Timer::Overlay(timer) => self.handle_overlay_timer(timer),
                Timer::Broadcast(timer) => self.handle_broadcast_timer(timer),
                Timer::Sync(timer) => self.handle_sync_timer(timer),
                Timer::Restoration => self.advance_revalidation(),
                Timer::Custody(timer) => self.handle_custody_timer(timer),
                Timer::Authority(timer) => self.handle_authority_timer(timer),
                Timer::Admission(timer) => self.handle_admission_timer(timer),
                Timer::Transfers(timer) => self.handle_transfers_timer(timer),
                Timer::Names(timer) => self.handle_names_timer(timer),
                Timer::Repair => self.handle_repair_timer(),
                Timer::Moderation(timer) => self.handle_moderation_timer(timer),
                Timer::Authoring(timer) => self.handle_authoring_timer(timer),
            }
        }
    }

    /// Returns the next action for the driver.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.run_durable_continuations();
        for link in std::mem::take(&mut self.links_to_flush) {
            self.flush_datagram(link);
        }
        self.outputs.pop_front()
    }

    /// Returns the time at which [`Self::handle_timeouts`] next has work.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.timers.get_next_deadline()
    }

    /// Stages the state that is worth keeping before a clean stop. The driver then flushes the
    /// store and closes all links.
    pub fn prepare_shutdown(&mut self) {
        self.save_address_book();
        self.stop_sync();
    }

    /// Returns this peer's public key.
    pub fn peer_id(&self) -> PeerId {
        self.identity.peer_id()
    }

    /// Returns the community's charter.
    pub fn get_charter(&self) -> &Verified<Charter> {
        &self.ticket.charter
    }

    /// Returns the wall clock that the driver last reported, in Unix milliseconds.
    pub fn get_unix_ms(&self) -> u64 {
        self.unix_ms
    }

    /// Returns the current roles.
    pub fn get_roles(&self) -> &Arc<RoleTable> {
        &self.roles
    }

    /// Returns the protocol's counters.
    pub fn get_metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// Lists the first `limit` entries of [`Table::Application`] from `first_key`, staged ones too.
    pub fn list_application_values(
        &self,
        first_key: &[u8],
        limit: usize,
    ) -> Result<Vec<crate::store::MetadataEntry>, StoreError> {
        (self.store.get_reader()).list_metadata(Table::Application, first_key, limit)
    }

    /// Stages, or with `None` deletes, a value of [`Table::Application`]. Returns false, and
    /// changes nothing, while the store accepts no writes.
    pub fn try_set_application_value(&mut self, key: &[u8], value: Option<Vec<u8>>) -> bool {
        let is_accepted = self.store.is_accepting_writes();
        if is_accepted {
            self.write_metadata(Table::Application, key, value);
        }
        is_accepted
    }

    /// Returns whether all writes to `table` are on disk.
    pub fn is_table_durable(&self, table: Table) -> bool {
        self.table_sequences.get(&table) <= Some(&self.durable_sequence)
    }

    /// Runs `continuation` once all writes staged so far are on disk; never within this call.
    pub fn run_when_durable(&mut self, continuation: impl FnOnce(&mut Self) + Send + 'static) {
        self.durable_continuations
            .push_back((self.staged_sequence, Box::new(continuation)));
    }
}

/// Services for the modules.
impl Peer {
    pub(crate) fn write(&mut self, write: Write) {
        self.staged_sequence = self.store.write(write);
    }

    pub(crate) fn write_metadata(&mut self, table: Table, key: &[u8], value: Option<Vec<u8>>) {
        self.write(Write::Metadata {
            table,
            key: key.to_vec(),
            value,
        });
        self.table_sequences.insert(table, self.staged_sequence);
    }

    /// Runs `compute` off the driver's thread, then `finish` with its result.
    pub(crate) fn run_job<T: Send + 'static>(
        &mut self,
        compute: impl FnOnce() -> T + Send + 'static,
        finish: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        self.outputs.push_back(Output::RunJob(Job(Box::new(move || {
            let result = compute();
            JobResult(Box::new(move |peer| finish(peer, result)))
        }))));
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    /// Sets `timer` to fire after `delay`, replacing its earlier deadline.
    pub(crate) fn set_timer(&mut self, timer: Timer, delay: Duration) {
        self.timers.set(timer, self.now + delay);
    }

    /// Sets `timer` to fire after `delay`, unless it is set to fire sooner.
    pub(crate) fn advance_timer(&mut self, timer: Timer, delay: Duration) {
        if self
            .timers
            .get_deadline(timer)
            .is_none_or(|deadline| deadline > self.now + delay)
        {
            self.set_timer(timer, delay);
        }
    }

    pub(crate) fn is_timer_set(&self, timer: Timer) -> bool {
        self.timers.get_deadline(timer).is_some()
    }

    pub(crate) fn cancel_timer(&mut self, timer: Timer) {
        self.timers.cancel(timer);
    }

    fn update_store_archive(&mut self) {
        if self.is_store_archive != self.is_archive() {
            self.is_store_archive = self.is_archive();
            self.write(Write::SetArchive(self.is_store_archive));
        }
    }

    fn run_durable_continuations(&mut self) {
        loop {
            let durable_sequence = self.durable_sequence;
            let next = self
                .durable_continuations
                .pop_front_if(|(sequence, _)| *sequence <= durable_sequence);
            let Some((_, continuation)) = next else {
                return;
            };
            continuation(self);
        }
    }
}

/// Notifications from one module to the others.
impl Peer {
    pub(crate) fn handle_message(
        &mut self,
        link: LinkId,
        message: Message,
    ) -> Result<(), Violation> {
        match message {
            Message::Overlay(message) => self.handle_overlay_message(link, message),
            Message::Broadcast(message) => self.handle_broadcast_message(link, message),
            Message::Sync(message) => self.handle_sync_message(link, message),
            Message::Custody(message) => self.handle_custody_message(link, message),
            Message::Authority(message) => self.handle_authority_message(link, message),
            Message::Admission(message) => self.handle_admission_message(link, message),
            Message::Transfers(message) => self.handle_transfers_message(link, message),
            Message::Names(message) => self.handle_names_message(link, message),
            Message::Routing(message) => self.handle_routing_message(link, message),
        }
    }

    /// `link` is now in `self.links`. Its status is still unknown.
    pub(crate) fn on_link_opened(&mut self, link: LinkId) {
        self.add_broadcast_link(link);
        self.add_authority_link(link);
        self.offer_rejections(link);
        self.add_sync_link(link);
        self.add_transfers_link(link);
        self.add_names_link(link);
    }

    /// The status or the responsiveness of `link` changed.
    pub(crate) fn on_link_changed(&mut self, link: LinkId) {
        self.update_broadcast_link(link);
        self.update_sync_link(link);
        self.update_custody_link(link);
        self.update_admission_link(link);
        self.update_transfers_link(link);
    }

    /// `link` is no longer in `self.links`.
    pub(crate) fn on_link_closed(&mut self, link: LinkId) {
        self.scheduler.remove_link(link);
        self.remove_broadcast_link(link);
        self.remove_authority_link(link);
        self.remove_rejection_link(link);
        self.remove_sync_link(link);
        self.remove_custody_link(link);
        self.remove_admission_link(link);
        self.remove_transfers_link(link);
        self.remove_routing_link(link);
        self.remove_names_link(link);
    }

    /// The peer left the `syncing` state.
    pub(crate) fn on_ready(&mut self) {
        self.emit(Event::Ready);
        self.send_status_to_all();
        self.refresh_broadcast();
        self.resume_custody();
        self.resume_authoring();
        self.resume_admission();
        self.resume_transfers();
        self.upgrade_next_target();
    }

    /// The role table changed.
    pub(crate) fn on_roles_changed(&mut self) {
        self.emit(Event::RolesChanged);
        self.apply_roles_to_transfers();
        self.update_link_trust();
        self.update_store_archive();
        self.apply_roles_to_restoration();
        self.apply_roles_to_sync();
        self.apply_roles_to_custody();
        self.apply_roles_to_names();
        self.apply_roles_to_admission();
        self.apply_roles_to_authoring();
        self.offer_rejections_to_all();
        self.apply_roles_to_broadcast();
    }

    /// Every edit of `video` is revoked, and its absence is staged.
    pub(crate) fn on_winner_removed(&mut self, video: VideoId) {
        self.handle_absence_for_authoring(video.compute_key());
    }

    /// `edit` is staged as a winner. This runs for every record of a bulk download.
    pub(crate) fn on_winner_staged(&mut self, edit: &VerifiedEdit) {
        self.handle_winner_for_broadcast(edit);
        self.handle_winner_for_custody(edit);
        self.handle_winner_for_admission(edit);
        self.handle_winner_for_moderation(edit);
        self.handle_winner_for_authoring(edit);
    }
}
