//! The running nodes of one library, behind the emulator.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bifrost_testbed::cluster::ProcessUsage;
use bifrost_testbed::emulator::{AddressPlan, Emulator, ShardLayout};
use bifrost_testbed::history::RunInfo;
use clap::ValueEnum;
use node_io::{Config, Request};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::{Resource, Signal, getrlimit, setrlimit};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{interval, sleep};

use crate::node::{Delivery, Node};

/// Any port is free in the driver's own network namespace.
const ADDRESSES: AddressPlan = AddressPlan { port: 10_000 };
/// Time between two starts. Faster joins can disconnect iroh-gossip's overlay.
const JOIN_INTERVAL: Duration = Duration::from_millis(30);
/// Rate of the warm-up messages: that of the public workload.
const WARM_UP_INTERVAL: Duration = Duration::from_millis(200);
const WARM_UP_PAYLOAD_BYTES: usize = 2048;
/// Time without messages before and after the warm-up, for handshakes and messages in flight.
const SETTLE_TIME: Duration = Duration::from_secs(2);

/// The ids of the warm-up messages begin here, above those of any trace.
const FIRST_WARM_UP_ID: u64 = 1 << 63;

/// A library under comparison.
#[derive(Clone, Copy, ValueEnum)]
pub enum Library {
    Gossipsub,
    IrohGossip,
}

impl Library {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Gossipsub => "gossipsub",
            Self::IrohGossip => "iroh-gossip",
        }
    }

    /// gossipsub has no peer discovery, whereas HyParView builds its overlay from one contact.
    fn get_contact_count(self) -> usize {
        match self {
            Self::Gossipsub => 10,
            Self::IrohGossip => 1,
        }
    }
}

/// Every shard makes the same calls, and acts only on its own nodes.
pub struct Overlay {
    pub emulator: Emulator,
    pub time_scale: u32,
    /// Holds at most one entry per message and node.
    pub deliveries: UnboundedReceiver<Delivery>,
    delivery_sender: UnboundedSender<Delivery>,
    library: Library,
    program: PathBuf,
    nodes: BTreeMap<usize, Node>,
    paused_nodes: BTreeMap<usize, Node>,
    /// Of all shards.
    online_peers: BTreeSet<usize>,
    shard: Option<ShardLayout>,
    rng: StdRng,
}

impl Overlay {
    /// Starts the online `peers` one by one in random order.
    pub async fn start(
        library: Library,
        run: &RunInfo,
        shard: Option<ShardLayout>,
    ) -> Result<Self> {
        let (peers, time_scale) = (&run.header.peers, run.time_scale as u32);
        let mut limit = getrlimit(Resource::Nofile);
        limit.current = limit.maximum;
        setrlimit(Resource::Nofile, limit)?;
        let (delivery_sender, deliveries) = unbounded_channel();
        let mut overlay = Self {
            emulator: Emulator::start(
                peers,
                run.generate_network(),
                ADDRESSES,
                run.time_scale,
                shard.clone(),
            )?,
            time_scale,
            deliveries,
            delivery_sender,
            library,
            program: std::env::current_exe()?
                .with_file_name(format!("{}-node", library.get_name())),
            nodes: BTreeMap::new(),
            paused_nodes: BTreeMap::new(),
            online_peers: BTreeSet::new(),
            shard,
            rng: StdRng::seed_from_u64(run.header.seed),
        };
        let mut online_peers: Vec<_> = (0..peers.len())
            .filter(|&peer| peers[peer].online)
            .collect();
        online_peers.shuffle(&mut overlay.rng);
        let mut ticks = interval(JOIN_INTERVAL);
        for peer in online_peers {
            ticks.tick().await;
            overlay.start_node(peer).await?;
        }
        Ok(overlay)
    }

    /// Returns how long [`Self::start`] and [`Self::warm_up`] take, with some slack.
    pub fn estimate_setup_time(peer_count: usize, warm_up: Duration) -> Duration {
        JOIN_INTERVAL * peer_count as u32 + warm_up + SETTLE_TIME * 3
    }

    /// Publishes from random nodes for `duration`. Plumtree prunes its tree only with traffic.
    pub async fn warm_up(&mut self, duration: Duration) -> Result<()> {
        sleep(SETTLE_TIME).await;
        let period = WARM_UP_INTERVAL * self.time_scale;
        let peers = self.list_online_peers();
        for index in 0..duration.div_duration_f64(period) as u64 {
            let &author = peers.choose(&mut self.rng).context("no peer is online")?;
            self.publish_message(author, FIRST_WARM_UP_ID + index, WARM_UP_PAYLOAD_BYTES)
                .await?;
            sleep(period).await;
        }
        sleep(SETTLE_TIME).await;
        Ok(())
    }

    /// Starts `peer` with random online contacts.
    pub async fn start_node(&mut self, peer: usize) -> Result<()> {
        let config = Config {
            listen_address: ADDRESSES.get_listen_address(peer),
            advertised_address: ADDRESSES.get_advertised_address(peer),
            contacts: (self.list_online_peers())
                .sample(&mut self.rng, self.library.get_contact_count())
                .map(|&contact| ADDRESSES.get_advertised_address(contact))
                .collect(),
            time_scale: self.time_scale,
        };
        self.online_peers.insert(peer);
        if self.is_local(peer) {
            let node =
                Node::start(&self.program, peer, &config, self.delivery_sender.clone()).await?;
            self.nodes.insert(peer, node);
        }
        Ok(())
    }

    /// Sends SIGKILL, whatever stop mode the trace gives.
    pub fn kill_node(&mut self, peer: usize) {
        self.online_peers.remove(&peer);
        self.nodes.remove(&peer);
    }

    /// Freezes `peer` with its link down, or reverses that.
    pub fn set_paused(&mut self, peer: usize, is_paused: bool) -> Result<()> {
        match is_paused {
            true => self.online_peers.remove(&peer),
            false => self.online_peers.insert(peer),
        };
        if !self.is_local(peer) {
            return Ok(());
        }
        let (source, destination, signal) = match is_paused {
            true => (&mut self.nodes, &mut self.paused_nodes, Signal::STOP),
            false => (&mut self.paused_nodes, &mut self.nodes, Signal::CONT),
        };
        let mut node = source
            .remove(&peer)
            .with_context(|| format!("cannot send {signal:?} to peer {peer}"))?;
        self.emulator.set_link_up(peer, !is_paused);
        node.send_signal(signal)?;
        destination.insert(peer, node);
        Ok(())
    }

    pub async fn publish_message(
        &mut self,
        author: usize,
        message_id: u64,
        payload_bytes: usize,
    ) -> Result<()> {
        if !self.is_local(author) {
            return Ok(());
        }
        let node = self
            .nodes
            .get_mut(&author)
            .with_context(|| format!("author {author} is offline"))?;
        node.publish_message(&Request {
            message_id,
            payload_bytes,
        })
        .await
    }

    pub fn list_online_peers(&self) -> Vec<usize> {
        self.online_peers.iter().copied().collect()
    }

    pub fn is_local(&self, peer: usize) -> bool {
        (self.shard.as_ref()).is_none_or(|shard| shard.get_shard(peer) == shard.index)
    }

    /// Returns the cumulative usage of each online node.
    pub fn read_usage(&mut self) -> Result<BTreeMap<usize, ProcessUsage>> {
        (self.nodes.iter_mut())
            .map(|(&peer, node)| Ok((peer, node.read_usage()?)))
            .collect()
    }
}
