//! The polling thread.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use bifrost_node::{NodeHandle, NodeStopped};
use pollster::block_on;
use serde::Serialize;

use crate::attribution::Attribution;
use crate::client::{Client, ClientError};
use crate::meter::Meter;
use crate::{Bytes, QbittorrentSettings, Totals};

/// A connection's counters vanish when it closes, so up to this much of its traffic is missed.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// With many active torrents, polls take at most one part in this many of qBittorrent's time.
const POLL_DUTY_DIVISOR: u32 = 10;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Each batch costs a disk write, so bytes are collected for this long.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// The adapter's relation to qBittorrent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AdapterState {
    Connecting,
    Connected,
    /// The last poll failed, and will be repeated.
    Retrying,
    /// The credentials are wrong or missing. The adapter has stopped.
    LoginFailed,
}

/// What the adapter has done since the peer started.
#[derive(Clone, Debug, Serialize)]
pub struct AdapterStatus {
    pub state: AdapterState,
    pub url: String,
    /// Why the last poll failed.
    pub error: Option<String>,
    #[serde(flatten)]
    pub totals: Totals,
    /// Bytes of the torrents that no poll saw on a connection, mostly just before it closed.
    /// It is a lower bound, because pausing a torrent resets the counters that it comes from.
    pub unobserved: Bytes,
}

/// A cloneable reference to the running adapter.
#[derive(Clone)]
pub struct AdapterHandle(Arc<Mutex<AdapterStatus>>);

impl AdapterHandle {
    /// Returns the status after the last poll.
    pub fn get_status(&self) -> AdapterStatus {
        self.0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }
}

/// Starts a thread that logs qBittorrent's transfers in `node` until that stops. Hosts in a swarm
/// are probed on the node's own port and on `default_port`.
pub fn start_adapter(
    settings: QbittorrentSettings,
    node: NodeHandle,
    default_port: u16,
) -> io::Result<AdapterHandle> {
    let mut probe_ports = vec![node.get_local_address().port(), default_port];
    probe_ports.dedup();
    probe_ports.retain(|_| settings.probe_hosts);
    let handle = AdapterHandle(Arc::new(Mutex::new(AdapterStatus {
        state: AdapterState::Connecting,
        url: settings.url.clone(),
        error: None,
        totals: Totals::default(),
        unobserved: Bytes::default(),
    })));
    let adapter = Adapter {
        client: Client::new(settings),
        meter: Meter::default(),
        attribution: Attribution::default(),
        node,
        probe_ports,
        handle: handle.clone(),
    };
    std::thread::Builder::new()
        .name("qbittorrent".to_owned())
        .spawn(move || adapter.run())?;
    Ok(handle)
}

struct Adapter {
    client: Client,
    meter: Meter,
    attribution: Attribution,
    node: NodeHandle,
    probe_ports: Vec<u16>,
    handle: AdapterHandle,
}

impl Adapter {
    fn run(mut self) -> Result<(), NodeStopped> {
        let mut logged_at = Instant::now();
        loop {
            let started_at = Instant::now();
            let result = self.poll_client();
            let poll_duration = started_at.elapsed();
            let (state, delay) = match result {
                Ok(()) => (
                    AdapterState::Connected,
                    POLL_INTERVAL.max(poll_duration * POLL_DUTY_DIVISOR),
                ),
                Err(ClientError::CredentialsRefused | ClientError::CredentialsMissing) => {
                    (AdapterState::LoginFailed, Duration::ZERO)
                }
                Err(_) => (AdapterState::Retrying, RETRY_INTERVAL),
            };
            if logged_at.elapsed() >= LOG_INTERVAL || state == AdapterState::LoginFailed {
                self.log_transfers()?;
                logged_at = started_at;
            }
            self.publish_status(state, result.err().map(|error| error.to_string()));
            if state == AdapterState::LoginFailed {
                return Ok(());
            }
            std::thread::sleep(delay);
        }
    }

    fn poll_client(&mut self) -> Result<(), ClientError> {
        self.meter
            .update_torrents(self.client.fetch_torrent_changes()?);
        for hash in self.meter.list_active_torrents() {
            let connections = self.client.fetch_connections(&hash)?;
            for (address, increment) in self.meter.update_connections(&hash, connections) {
                self.attribution
                    .add_increment(address, increment, Instant::now());
            }
        }
        Ok(())
    }

    fn log_transfers(&mut self) -> Result<(), NodeStopped> {
        let addresses = self.attribution.list_pending_addresses(Instant::now());
        let probe_ports = self.probe_ports.clone();
        let identities: Vec<_> = block_on(self.node.call(move |peer| {
            let identities = peer.identify_hosts(&addresses, &probe_ports);
            addresses.into_iter().zip(identities).collect()
        }))?;
        let transfers = self.attribution.build_transfers(&identities);
        if !transfers.is_empty()
            && let Err(error) = block_on(
                self.node
                    .call(move |peer| peer.record_transfers(&transfers)),
            )?
        {
            tracing::debug!(%error, "qBittorrent's transfers stay pending");
            return Ok(());
        }
        self.attribution.resolve_waiting_addresses(&identities);
        Ok(())
    }

    fn publish_status(&self, state: AdapterState, error: Option<String>) {
        let mut status = self.handle.0.lock().unwrap_or_else(PoisonError::into_inner);
        match &error {
            _ if status.state == state => {}
            Some(error) => tracing::warn!(
                error,
                url = status.url,
                "the qBittorrent adapter logs no transfers"
            ),
            None => tracing::info!(url = status.url, "the qBittorrent adapter is connected"),
        }
        status.state = state;
        status.error = error;
        status.totals = self.attribution.get_totals();
        status.unobserved = self.meter.get_unobserved_bytes();
    }
}
