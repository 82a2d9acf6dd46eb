//! Turns the cumulative counters of torrent connections into increments, counting no byte twice.
//!
//! libtorrent restores a remembered address's counters when it reconnects, possibly on another
//! port and rounded down to a KiB, and otherwise starts them at zero. A reading does not tell
//! which happened. The meter keeps no state on disk: a restored backup would count bytes again.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use serde::Serialize;

use crate::client::TorrentChanges;

/// Limit on the remembered addresses of one torrent.
const MAX_ADDRESSES_PER_TORRENT: usize = 1024;

/// Payload bytes, from the local client's point of view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Bytes {
    pub uploaded_bytes: u64,
    pub downloaded_bytes: u64,
}

impl Bytes {
    pub(crate) fn saturating_add(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    pub(crate) fn saturating_sub(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }

    fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            uploaded_bytes: operation(self.uploaded_bytes, other.uploaded_bytes),
            downloaded_bytes: operation(self.downloaded_bytes, other.downloaded_bytes),
        }
    }
}

#[derive(Default)]
struct Torrent {
    /// The connections of the previous poll.
    connections: BTreeMap<SocketAddr, Bytes>,
    /// The highest counters read for each address.
    peak_readings: BTreeMap<IpAddr, Bytes>,
    /// Whether an address that is absent from `peak_readings` has never been counted.
    has_full_history: bool,
    seed_count: i64,
    leecher_count: i64,
    session_bytes: Bytes,
}

#[derive(Default)]
pub(crate) struct Meter {
    torrents: BTreeMap<String, Torrent>,
    has_polled: bool,
    /// The growth of the torrents' own counters since the first poll.
    total_bytes: Bytes,
    /// The sum of all increments returned.
    observed_bytes: Bytes,
}

impl Meter {
    pub fn update_torrents(&mut self, changes: TorrentChanges) {
        if changes.full_update {
            self.torrents
                .retain(|hash, _| changes.torrents.contains_key(hash));
        }
        for hash in &changes.torrents_removed {
            self.torrents.remove(hash);
        }
        for (hash, change) in changes.torrents {
            let torrent = self.torrents.entry(hash).or_insert_with(|| Torrent {
                // An earlier run may have counted any torrent that existed at the first poll.
                has_full_history: self.has_polled,
                ..Torrent::default()
            });
            torrent.seed_count = change.num_seeds.unwrap_or(torrent.seed_count);
            torrent.leecher_count = change.num_leechs.unwrap_or(torrent.leecher_count);
            let old_bytes = torrent.session_bytes;
            torrent.session_bytes = Bytes {
                uploaded_bytes: change.uploaded_session.unwrap_or(old_bytes.uploaded_bytes),
                downloaded_bytes: change
                    .downloaded_session
                    .unwrap_or(old_bytes.downloaded_bytes),
            };
            if self.has_polled {
                self.total_bytes = self
                    .total_bytes
                    .saturating_add(torrent.session_bytes.saturating_sub(old_bytes));
            }
        }
        self.has_polled = true;
    }

    /// Lists the torrents that have connections, or had some at the last poll.
    pub fn list_active_torrents(&self) -> Vec<String> {
        let is_active = |torrent: &Torrent| {
            torrent.seed_count > 0 || torrent.leecher_count > 0 || !torrent.connections.is_empty()
        };
        self.torrents
            .iter()
            .filter(|(_, torrent)| is_active(torrent))
            .map(|(hash, _)| hash.clone())
            .collect()
    }

    /// Returns the bytes in `connections` that no earlier call has returned.
    pub fn update_connections(
        &mut self,
        hash: &str,
        connections: BTreeMap<SocketAddr, Bytes>,
    ) -> Vec<(IpAddr, Bytes)> {
        let Some(torrent) = self.torrents.get_mut(hash) else {
            return Vec::new();
        };
        if torrent.peak_readings.len() > MAX_ADDRESSES_PER_TORRENT {
            torrent.peak_readings.clear();
            torrent.has_full_history = false;
        }
        let mut increments = Vec::new();
        for (address, &reading) in &connections {
            let unknown_peak = if torrent.has_full_history {
                Bytes::default()
            } else {
                reading
            };
            let peak = torrent
                .peak_readings
                .entry(address.ip())
                .or_insert(unknown_peak);
            let baseline = torrent.connections.get(address).copied().unwrap_or(*peak);
            *peak = peak.combine(reading, u64::max);
            let increment = reading.saturating_sub(baseline);
            self.observed_bytes = self.observed_bytes.saturating_add(increment);
            increments.push((address.ip(), increment));
        }
        torrent.connections = connections;
        increments
    }

    /// Returns the bytes that the torrents moved, but no reading of a connection showed.
    pub fn get_unobserved_bytes(&self) -> Bytes {
        self.total_bytes.saturating_sub(self.observed_bytes)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::json;

    use super::*;

    const HASH: &str = "hash";

    fn list_torrent(meter: &mut Meter, downloaded_bytes: u64) {
        let changes = json!({ "torrents": { HASH: { "num_seeds": 1, "downloaded_session": downloaded_bytes } } });
        meter.update_torrents(serde_json::from_value(changes).unwrap());
    }

    /// Returns a meter that saw the torrent being added.
    fn create_meter() -> Meter {
        let mut meter = Meter::default();
        meter.update_torrents(TorrentChanges::default());
        list_torrent(&mut meter, 0);
        meter
    }

    /// Reads one host's connection, if it has one, as `(port, downloaded bytes)`.
    fn read_connection(meter: &mut Meter, connection: Option<(u16, u64)>) -> u64 {
        let connections = connection.map(|(port, downloaded_bytes)| {
            (
                SocketAddr::from(([127, 0, 0, 2], port)),
                Bytes {
                    uploaded_bytes: 0,
                    downloaded_bytes,
                },
            )
        });
        let increments = meter.update_connections(HASH, connections.into_iter().collect());
        increments
            .iter()
            .map(|(_, bytes)| bytes.downloaded_bytes)
            .sum()
    }

    #[test]
    fn ten_reconnections_with_restored_counters_count_each_byte_once() {
        let mut meter = create_meter();
        let mut counted_bytes = 0;
        for port in 1..=10 {
            counted_bytes += read_connection(&mut meter, Some((port, u64::from(port) * 4096)));
            counted_bytes += read_connection(&mut meter, None);
        }
        assert_eq!(counted_bytes, 10 * 4096);
    }

    #[test]
    fn counters_from_before_the_first_poll_are_not_counted() {
        let mut meter = Meter::default();
        list_torrent(&mut meter, 5000);
        assert_eq!(read_connection(&mut meter, Some((1, 5000))), 0);
        assert_eq!(read_connection(&mut meter, Some((1, 5700))), 700);
        list_torrent(&mut meter, 6000);
        assert_eq!(meter.get_unobserved_bytes().downloaded_bytes, 300);
    }

    #[derive(Clone, Debug)]
    enum Step {
        Download(u64),
        Poll,
        PollWhileDisconnected,
        Reconnect { port: u16, is_remembered: bool },
        RestartAdapter,
    }

    fn generate_step() -> impl Strategy<Value = Step> {
        prop_oneof![
            4 => (0..10_000_u64).prop_map(Step::Download),
            4 => Just(Step::Poll),
            1 => Just(Step::PollWhileDisconnected),
            2 => (1..3_u16, any::<bool>()).prop_map(|(port, is_remembered)| Step::Reconnect { port, is_remembered }),
            1 => Just(Step::RestartAdapter),
        ]
    }

    proptest! {
        #[test]
        fn counted_bytes_never_exceed_real_bytes(steps in proptest::collection::vec(generate_step(), 0..60)) {
            let mut meter = create_meter();
            let (mut real_bytes, mut counted_bytes, mut counter, mut current_port) = (0, 0, 0, 1);
            for step in steps {
                match step {
                    Step::Download(bytes) => (real_bytes, counter) = (real_bytes + bytes, counter + bytes),
                    Step::Poll => counted_bytes += read_connection(&mut meter, Some((current_port, counter))),
                    Step::PollWhileDisconnected => counted_bytes += read_connection(&mut meter, None),
                    Step::Reconnect { port, is_remembered } => {
                        (current_port, counter) = (port, if is_remembered { counter / 1024 * 1024 } else { 0 });
                    }
                    Step::RestartAdapter => {
                        meter = Meter::default();
                        list_torrent(&mut meter, real_bytes);
                    }
                }
                prop_assert!(counted_bytes <= real_bytes);
            }
        }
    }
}
