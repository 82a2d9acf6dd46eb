//! The threads that drive all identities.

use std::collections::{BTreeMap, HashSet};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bifrost_record::{EditId, Identity, PeerId, Ticket};
use bifrost_reputation::Transfer;
use bifrost_sim::store::MemoryStore;
use bifrost_trace::Description;
use parking_lot::Mutex;
use rand::RngExt;
use serde::Deserialize;

use crate::Behavior;
use crate::host::Host;

/// How long a rotation retries to bind the address of the previous key.
const REBIND_TIMEOUT: Duration = Duration::from_secs(5);
const WAKER_TOKEN: mio::Token = mio::Token(usize::MAX);
/// The time between the first steps of two identities, so that their handshakes do not time out.
const START_INTERVAL: Duration = Duration::from_millis(20);

/// The addresses of one identity. Both must be loopback addresses.
#[derive(Clone, Debug, Deserialize)]
pub struct IdentitySpec {
    /// The identity's number in the trace.
    pub peer: usize,
    pub listen: SocketAddr,
    pub advertise: SocketAddr,
}

/// The settings of a [`Ring`].
#[derive(Clone)]
pub struct RingOptions {
    /// With a member invite, the identities become members.
    pub ticket: Ticket,
    pub identities: Vec<IdentitySpec>,
    /// The peers that receive spam and that false reports name.
    pub honest_ids: Vec<PeerId>,
    pub behaviors: Vec<Behavior>,
    /// The mean lifetime of a key under [`Behavior::RotateIdentities`].
    pub rotation_interval: Duration,
    pub thread_count: usize,
}

pub(crate) struct Shared {
    pub options: RingOptions,
    pub origin: Instant,
    ring_addresses: HashSet<SocketAddr>,
    counts: Mutex<BTreeMap<&'static str, u64>>,
}

type Call = (usize, Box<dyn FnOnce(&mut Host) + Send>);

struct WorkerHandle {
    calls: mpsc::Sender<Call>,
    waker: mio::Waker,
    thread: JoinHandle<()>,
}

/// Running identities. Dropping the ring stops them without a notice to their neighbors.
pub struct Ring {
    shared: Arc<Shared>,
    workers: Vec<WorkerHandle>,
    first_ids: Vec<PeerId>,
}

/// Drives the identities whose index modulo the thread count is its own.
struct Worker {
    poll: mio::Poll,
    calls: mpsc::Receiver<Call>,
    /// By identity index, which is also the socket's token; each with the time of its next rotation.
    hosts: BTreeMap<usize, (Host, Option<Instant>)>,
}

impl Shared {
    pub fn has_behavior(&self, behavior: Behavior) -> bool {
        self.options.behaviors.contains(&behavior)
    }

    pub fn add_count(&self, name: &'static str) {
        *self.counts.lock().entry(name).or_default() += 1;
    }

    /// A ring that fills slots spends no link on itself.
    pub fn is_destination_allowed(&self, address: SocketAddr) -> bool {
        address.ip().is_loopback()
            && !(self.has_behavior(Behavior::FillSlots) && self.ring_addresses.contains(&address))
    }

    fn draw_rotation_time(&self) -> Option<Instant> {
        let factor = rand::rng().random_range(0.5..1.5);
        self.has_behavior(Behavior::RotateIdentities)
            .then(|| Instant::now() + self.options.rotation_interval.mul_f64(factor))
    }
}

impl Ring {
    /// Binds all sockets and starts the threads. Fails if any address is not a loopback address.
    pub fn start(options: RingOptions) -> Result<Self> {
        let own_addresses =
            (options.identities.iter()).flat_map(|spec| [spec.listen, spec.advertise]);
        for address in own_addresses.chain(options.ticket.addresses.iter().copied()) {
            ensure!(
                address.ip().is_loopback(),
                "address {address} is not a loopback address; the ring runs only against a local testbed"
            );
        }
        ensure!(
            options.thread_count > 0,
            "thread_count is 0; expected at least 1"
        );
        let shared = Arc::new(Shared {
            ring_addresses: options
                .identities
                .iter()
                .map(|spec| spec.advertise)
                .collect(),
            options,
            origin: Instant::now(),
            counts: Mutex::default(),
        });
        let (specs, thread_count) = (&shared.options.identities, shared.options.thread_count);
        let seeds: Vec<[u8; 32]> = specs.iter().map(|_| rand::random()).collect();
        let mut ring = Self {
            shared: shared.clone(),
            workers: Vec::new(),
            first_ids: (seeds
                .iter()
                .map(|seed| Identity::from_seed(*seed).peer_id()))
            .collect(),
        };
        let first_store = MemoryStore::default();
        for worker_index in 0..thread_count {
            let poll = mio::Poll::new()?;
            let waker = mio::Waker::new(poll.registry(), WAKER_TOKEN)?;
            let mut hosts = BTreeMap::new();
            for index in (worker_index..specs.len()).step_by(thread_count) {
                let mut host = Host::start(
                    shared.clone(),
                    &specs[index],
                    Identity::from_seed(seeds[index]),
                    first_store.create_sibling(Arc::default()),
                    (poll.registry(), mio::Token(index)),
                )?;
                if shared.has_behavior(Behavior::InflateReports) {
                    host.inflate_report(&ring.first_ids)?;
                }
                host.deadline += START_INTERVAL * index as u32;
                hosts.insert(index, (host, shared.draw_rotation_time()));
            }
            let (sender, calls) = mpsc::channel();
            let worker = Worker { poll, calls, hosts };
            ring.workers.push(WorkerHandle {
                calls: sender,
                waker,
                thread: std::thread::spawn(move || {
                    if let Err(error) = worker.run() {
                        eprintln!("error: worker {worker_index} stopped: {error:#}");
                    }
                }),
            });
        }
        Ok(ring)
    }

    /// Returns the key with which each identity started, in the order of `identities`.
    pub fn get_first_ids(&self) -> &[PeerId] {
        &self.first_ids
    }

    /// Returns how often each kind of misbehavior or reaction has happened.
    pub fn get_counts(&self) -> BTreeMap<&'static str, u64> {
        self.shared.counts.lock().clone()
    }

    /// Counts the identities for whose peer `predicate` holds.
    pub fn count_peers(&self, predicate: fn(&bifrost_protocol::Peer) -> bool) -> Result<usize> {
        (0..self.first_ids.len())
            .map(|index| self.call_host(index, move |host| Ok(usize::from(predicate(&host.peer)))))
            .sum()
    }

    /// Has the identity at `index` replace the description of `video`.
    pub fn submit_edit(
        &self,
        index: usize,
        video: &str,
        description: Description,
    ) -> Result<EditId> {
        let video = video.parse()?;
        self.call_host(index, move |host| host.submit_edit(video, description))
    }

    /// Has the identity at `index` log `transfer`.
    pub fn record_transfer(&self, index: usize, transfer: Transfer) -> Result<()> {
        self.call_host(index, move |host| {
            host.update_clock();
            Ok(host.peer.record_transfers(&[transfer])?)
        })
    }

    fn call_host<T: Send + 'static>(
        &self,
        index: usize,
        function: impl FnOnce(&mut Host) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let identity_count = self.first_ids.len();
        ensure!(
            index < identity_count,
            "identity index {index} is not below {identity_count}"
        );
        let worker = &self.workers[index % self.workers.len()];
        let (sender, receiver) = mpsc::channel();
        let call = Box::new(move |host: &mut Host| drop(sender.send(function(host))));
        (worker.calls.send((index, call))).map_err(|_| anyhow!("the worker has stopped"))?;
        worker.waker.wake()?;
        receiver.recv().context("the worker has stopped")?
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        for WorkerHandle {
            calls,
            waker,
            thread,
        } in self.workers.drain(..)
        {
            drop(calls);
            let _ = waker.wake();
            let _ = thread.join();
        }
    }
}

impl Worker {
    /// Runs until the ring is dropped.
    fn run(mut self) -> Result<()> {
        let mut events = mio::Events::with_capacity(256);
        while self.run_calls() {
            let now = Instant::now();
            let due_indexes: Vec<_> = (self.hosts.iter())
                .filter(|(_, (host, _))| host.deadline <= now)
                .map(|(index, _)| *index)
                .collect();
            for index in due_indexes {
                self.rotate_if_due(index)?;
                self.hosts
                    .entry(index)
                    .and_modify(|(host, _)| host.run_step());
                // A caller waits for at most one step.
                self.run_calls();
            }
            let deadline = self.hosts.values().map(|(host, _)| host.deadline).min();
            let timeout = deadline.map(|time| time.saturating_duration_since(Instant::now()));
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
            for event in &events {
                (self.hosts.entry(event.token().0)).and_modify(|(host, _)| host.deadline = now);
            }
        }
        Ok(())
    }

    /// Returns false once the ring is dropped.
    fn run_calls(&mut self) -> bool {
        loop {
            match self.calls.try_recv() {
                Ok((index, call)) => drop(self.hosts.entry(index).and_modify(|(host, _)| {
                    call(host);
                    // An identity that has not started keeps its turn.
                    if !host.neighbors.is_empty() {
                        host.deadline = Instant::now();
                    }
                })),
                Err(error) => return error == mpsc::TryRecvError::Empty,
            }
        }
    }

    /// Restarts the identity at `index` with a new key, on its old address and catalog.
    fn rotate_if_due(&mut self, index: usize) -> Result<()> {
        if self.hosts[&index]
            .1
            .is_none_or(|time| Instant::now() < time)
        {
            return Ok(());
        }
        let (host, _) = self.hosts.remove(&index).context("no such identity")?;
        let (shared, store) = (host.shared.clone(), host.store.clone());
        drop(host);
        let start_host = || {
            Host::start(
                shared.clone(),
                &shared.options.identities[index],
                Identity::from_seed(rand::random()),
                store.clone(),
                (self.poll.registry(), mio::Token(index)),
            )
        };
        // A child that this process is spawning holds a copy of the closed socket until its exec.
        let (mut result, deadline) = (start_host(), Instant::now() + REBIND_TIMEOUT);
        while result.is_err() && Instant::now() < deadline {
            std::thread::sleep(REBIND_TIMEOUT / 1000);
            result = start_host();
        }
        let host = result?;
        shared.add_count("rotations");
        self.hosts
            .insert(index, (host, shared.draw_rotation_time()));
        Ok(())
    }
}
