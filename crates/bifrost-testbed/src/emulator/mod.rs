//! A user-space UDP link emulator on loopback. It needs no privileges.
//!
//! Each peer binds its listen address, and advertises a second address that the emulator binds.
//! The emulator works as a 1:1 NAT: a packet from A's listen address to B's advertised address is
//! delayed, then sent from A's advertised address to B's listen address. If B runs on another
//! machine, the packet goes through a UDP tunnel to the emulator there.

mod addresses;
mod link;
mod worker;

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bifrost_trace::PeerSpec;
use bifrost_trace::measure::Distribution;
use bifrost_trace::network::{NetworkModel, Partition};
use nix::sys::socket::{self, AddressFamily, SockFlag, SockType, SockaddrIn, sockopt};
use parking_lot::{Mutex, RwLock};

pub use addresses::{AddressPlan, MAX_PEER_COUNT, ShardLayout, assign_shards};
pub use link::ByteCounts;
use link::Link;
use worker::Worker;

/// Requested kernel buffer per socket; it takes memory only while packets wait.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Peers per worker thread. An edit causes a burst of packets, and on a busy machine the
/// scheduler delays a thread that works long at a stretch, so each gets little work.
const PEERS_PER_WORKER: usize = 16;

/// The emulator's own performance, which bounds how far its delays can be trusted.
#[derive(Clone, Debug, Default)]
pub struct EmulatorStatistics {
    /// Time from when a packet was due until it was forwarded.
    pub lag: Distribution,
    /// Packets dropped because the emulator fell behind.
    pub overflow_count: u64,
    /// Packets dropped for exceeding an MTU of 1,500 bytes.
    pub oversize_count: u64,
    /// Per source shard, the least tunnel transit time, clock difference included.
    pub min_transit_us: Vec<Option<i64>>,
}

/// A running emulator. Dropping it stops its threads.
pub struct Emulator {
    network: Arc<Network>,
    threads: Vec<JoinHandle<()>>,
}

/// The state that the workers share.
struct Network {
    addresses: AddressPlan,
    time_scale: f64,
    model: NetworkModel,
    /// Bound to the advertised addresses.
    sockets: Vec<UdpSocket>,
    tunnel: Option<(ShardLayout, UdpSocket)>,
    links: Vec<Mutex<Link>>,
    partition: RwLock<Partition>,
    statistics_by_worker: Vec<Mutex<EmulatorStatistics>>,
    is_stopping: AtomicBool,
}

impl Emulator {
    /// Starts forwarding. Delays are multiplied by `time_scale`, and caps are divided by it.
    pub fn start(
        peers: &[PeerSpec],
        model: NetworkModel,
        addresses: AddressPlan,
        time_scale: f64,
        shard: Option<ShardLayout>,
    ) -> Result<Self> {
        ensure!(
            peers.len() <= MAX_PEER_COUNT,
            "peer count {} exceeds {MAX_PEER_COUNT}",
            peers.len()
        );
        let core_count = std::thread::available_parallelism()?.get();
        let worker_count = peers.len().div_ceil(PEERS_PER_WORKER).clamp(1, core_count);
        // Shards on one machine all bind every advertised address. One of them receives, and
        // passes each packet on to the shard of its source.
        let sockets = (0..peers.len())
            .map(|peer| bind_socket(addresses.get_advertised_address(peer), shard.is_some()))
            .collect::<Result<_>>()?;
        let now = Instant::now();
        let has_model_rates = shard.as_ref().is_none_or(|shard| shard.adds_model_delay);
        let links = (peers.iter().zip(model.get_hosts()))
            .map(|(peer, host)| {
                let mut link = Link::new(peer, now);
                if has_model_rates {
                    link.uplink_bits_per_second =
                        scale_rate(host.uplink_bits_per_second, time_scale);
                    link.downlink_bits_per_second =
                        scale_rate(host.downlink_bits_per_second, time_scale);
                }
                Mutex::new(link)
            })
            .collect();
        let network = Arc::new(Network {
            addresses,
            time_scale,
            model,
            sockets,
            tunnel: shard.map(bind_tunnel).transpose()?,
            links,
            partition: RwLock::default(),
            statistics_by_worker: (0..worker_count).map(|_| Mutex::default()).collect(),
            is_stopping: AtomicBool::new(false),
        });
        let mut emulator = Self {
            network,
            threads: Vec::new(),
        };
        for index in 0..worker_count {
            let worker = Worker::new(emulator.network.clone(), index)?;
            let builder = std::thread::Builder::new().name(format!("emulator-{index}"));
            emulator
                .threads
                .push(builder.spawn(|| worker.forward_packets())?);
        }
        Ok(emulator)
    }

    /// Returns the address scheme.
    pub fn get_addresses(&self) -> AddressPlan {
        self.network.addresses
    }

    /// Replaces the partition. With `one_way`, only what a side sends to later sides is dropped.
    pub fn set_partition(&self, sides: &[Vec<usize>], one_way: bool) {
        *self.network.partition.write() = Partition::new(sides, one_way);
    }

    /// Ends the partition.
    pub fn heal_partition(&self) {
        self.set_partition(&[], false);
    }

    /// Drops the share `ratio` of what `peer` (default: every peer) sends.
    pub fn set_loss(&self, peer: Option<usize>, ratio: f64) {
        self.update_links(peer, |link| link.loss_ratio = ratio.clamp(0.0, 1.0));
    }

    /// Caps the link of `peer` (default: every peer) in each direction; 0 removes the cap.
    pub fn set_bandwidth(&self, peer: Option<usize>, bits_per_second: u64) {
        let scaled_rate = scale_rate(bits_per_second, self.network.time_scale);
        self.update_links(peer, |link| link.bits_per_second = scaled_rate);
    }

    /// Limits what `peer` sends, in addition to [`Self::set_bandwidth`]; 0 removes the limit.
    pub fn set_uplink_bandwidth(&self, peer: usize, bits_per_second: u64) {
        let scaled_rate = scale_rate(bits_per_second, self.network.time_scale);
        self.update_links(Some(peer), |link| link.uplink_bits_per_second = scaled_rate);
    }

    /// A link that is down drops all packets in both directions.
    pub fn set_link_up(&self, peer: usize, is_up: bool) {
        self.network.links[peer].lock().is_up = is_up;
    }

    /// Returns and resets the byte counters of `peer`.
    pub fn take_byte_counts(&self, peer: usize) -> ByteCounts {
        std::mem::take(&mut self.network.links[peer].lock().byte_counts)
    }

    /// Returns and resets the statistics.
    pub fn take_statistics(&self) -> EmulatorStatistics {
        let mut total = EmulatorStatistics::default();
        for statistics in &self.network.statistics_by_worker {
            let statistics = std::mem::take(&mut *statistics.lock());
            total.lag.merge_from(&statistics.lag);
            total.overflow_count += statistics.overflow_count;
            total.oversize_count += statistics.oversize_count;
            // Only the worker that reads the tunnel has any.
            total.min_transit_us.extend(statistics.min_transit_us);
        }
        total
    }

    fn update_links(&self, peer: Option<usize>, update: impl Fn(&mut Link)) {
        let peers = peer.map_or(0..self.network.links.len(), |peer| peer..peer + 1);
        self.network.links[peers]
            .iter()
            .for_each(|link| update(&mut link.lock()));
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.network.is_stopping.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            // A worker's panic has already been printed.
            let _ = thread.join();
        }
    }
}

fn scale_rate(bits_per_second: u64, time_scale: f64) -> u64 {
    (bits_per_second as f64 / time_scale).ceil() as u64
}

fn bind_tunnel(shard: ShardLayout) -> Result<(ShardLayout, UdpSocket)> {
    let SocketAddr::V4(mut address) = shard.hosts[shard.index] else {
        anyhow::bail!("host {} is not an IPv4 address", shard.hosts[shard.index]);
    };
    if !address.ip().is_loopback() {
        address.set_ip(Ipv4Addr::UNSPECIFIED);
    }
    Ok((shard, bind_socket(address, false)?))
}

fn bind_socket(address: SocketAddrV4, is_shared: bool) -> Result<UdpSocket> {
    let flags = SockFlag::SOCK_NONBLOCK | SockFlag::SOCK_CLOEXEC;
    let descriptor = socket::socket(AddressFamily::Inet, SockType::Datagram, flags, None)?;
    socket::setsockopt(&descriptor, sockopt::ReuseAddr, &is_shared)?;
    socket::setsockopt(&descriptor, sockopt::RcvBuf, &SOCKET_BUFFER_BYTES)?;
    socket::setsockopt(&descriptor, sockopt::SndBuf, &SOCKET_BUFFER_BYTES)?;
    socket::setsockopt(&descriptor, sockopt::ReceiveTimestampns, &true)?;
    socket::setsockopt(&descriptor, sockopt::RxqOvfl, &1)?;
    socket::bind(descriptor.as_raw_fd(), &SockaddrIn::from(address))
        .with_context(|| format!("cannot bind UDP address {address}"))?;
    Ok(descriptor.into())
}
