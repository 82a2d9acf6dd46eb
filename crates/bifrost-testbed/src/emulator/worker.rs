//! The forwarding loop. Each worker reads the sockets of some destinations, so packets between
//! two peers stay in order.

use std::collections::{BTreeMap, HashMap};
use std::io::IoSliceMut;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use bifrost_trace::network::IP_UDP_HEADER_BYTES;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use parking_lot::MutexGuard;

use super::{EmulatorStatistics, Network};

const MAX_PAYLOAD_BYTES: usize = 1500 - IP_UDP_HEADER_BYTES;
/// Bound on one worker's packets in flight: 400 MB at most.
const MAX_QUEUED_PACKET_COUNT: usize = 1 << 18;
/// Packets read from one socket before due packets get their turn.
const MAX_BATCH_SIZE: usize = 32;
/// How often an idle worker checks whether it should stop.
const STOP_CHECK_INTERVAL_MS: u8 = 50;
/// A tunnel frame starts with two 64-bit words: the send time, then 32 bits of the cluster id with
/// 16 of the source and 16 of the destination. The largest QUIC packet then still fits the MTU.
const TUNNEL_HEADER_BYTES: usize = 16;
const TIMER_TOKEN: u64 = u64::MAX;

struct Packet {
    source: usize,
    destination: usize,
    payload: Vec<u8>,
    /// True once the destination's link has admitted the packet.
    is_admitted: bool,
}

impl Packet {
    fn count_ip_bytes(&self) -> u64 {
        (self.payload.len() + IP_UDP_HEADER_BYTES) as u64
    }
}

pub(super) struct Worker {
    network: Arc<Network>,
    index: usize,
    epoll: Epoll,
    timer: TimerFd,
    timer_deadline: Option<Instant>,
    /// Keyed by due time and sequence number.
    queue: BTreeMap<(Instant, u64), Packet>,
    next_sequence_number: u64,
    /// The kernel's cumulative drop counter of each socket, the tunnel last.
    kernel_drop_counts: Vec<u32>,
    /// The arrival time of each socket's latest packet.
    last_arrivals: Vec<Instant>,
    /// By source and destination, so that jitter reorders no packets between two peers.
    last_due_times: HashMap<(usize, usize), Instant>,
    control_buffer: Vec<u8>,
}

impl Worker {
    pub fn new(network: Arc<Network>, index: usize) -> nix::Result<Self> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let timer = TimerFd::new(
            ClockId::CLOCK_MONOTONIC,
            TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC,
        )?;
        epoll.add(
            &timer,
            EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, TIMER_TOKEN),
        )?;
        let socket_count = network.sockets.len() + usize::from(network.tunnel.is_some());
        for token in (index..socket_count).step_by(network.statistics_by_worker.len()) {
            epoll.add(
                network.get_socket(token),
                EpollEvent::new(EpollFlags::EPOLLIN, token as u64),
            )?;
        }
        Ok(Self {
            network,
            index,
            epoll,
            timer,
            timer_deadline: None,
            queue: BTreeMap::new(),
            next_sequence_number: 0,
            kernel_drop_counts: vec![0; socket_count],
            last_arrivals: vec![Instant::now(); socket_count],
            last_due_times: HashMap::new(),
            control_buffer: nix::cmsg_space!(nix::sys::time::TimeSpec, u32),
        })
    }

    pub fn forward_packets(mut self) {
        let mut events = [EpollEvent::empty(); 64];
        while !self.network.is_stopping.load(Ordering::Relaxed) {
            // The only possible error is an interruption by a signal.
            let event_count = self
                .epoll
                .wait(&mut events, STOP_CHECK_INTERVAL_MS)
                .unwrap_or(0);
            for event in events[..event_count]
                .iter()
                .filter(|event| event.data() != TIMER_TOKEN)
            {
                for _ in 0..MAX_BATCH_SIZE {
                    if self.receive_packet(event.data() as usize).is_err() {
                        break;
                    }
                }
                self.release_due_packets();
            }
            self.release_due_packets();
            let deadline = self.queue.first_key_value().map(|((due, _), _)| *due);
            if let Some(due) = deadline.filter(|_| deadline != self.timer_deadline) {
                // A zero timeout would disarm the timer.
                let timeout = due
                    .saturating_duration_since(Instant::now())
                    .max(Duration::from_nanos(1));
                let expiration = Expiration::OneShot(timeout.into());
                self.timer
                    .set(expiration, TimerSetTimeFlags::empty())
                    .expect("the timeout is valid");
            }
            self.timer_deadline = deadline;
        }
    }

    fn receive_packet(&mut self, token: usize) -> nix::Result<()> {
        let mut buffer = [0; TUNNEL_HEADER_BYTES + MAX_PAYLOAD_BYTES + 1];
        let mut slices = [IoSliceMut::new(&mut buffer)];
        let descriptor = self.network.get_socket(token).as_raw_fd();
        let message = recvmsg::<SockaddrIn>(
            descriptor,
            &mut slices,
            Some(&mut self.control_buffer),
            MsgFlags::empty(),
        )?;
        // Delays count from the kernel's timestamp, so time spent in the socket buffer adds none.
        let (now, unix_now) = (Instant::now(), get_unix_time());
        let (mut unix_arrival, mut new_drop_count) = (unix_now, 0);
        for control_message in message.cmsgs()? {
            match control_message {
                ControlMessageOwned::ScmTimestampns(timestamp) => unix_arrival = timestamp.into(),
                ControlMessageOwned::RxqOvfl(count) => {
                    new_drop_count = count.wrapping_sub(std::mem::replace(
                        &mut self.kernel_drop_counts[token],
                        count,
                    ));
                }
                _ => {}
            }
        }
        let (length, sender) = (message.bytes, message.address);
        if new_drop_count > 0 {
            self.lock_statistics().overflow_count += u64::from(new_drop_count);
        }
        // The two clocks are read at different moments, which must not reorder the packets of a burst:
        // QUIC takes reordering for loss.
        let arrival = now
            .checked_sub(unix_now.saturating_sub(unix_arrival))
            .unwrap_or(now)
            .max(self.last_arrivals[token]);
        self.last_arrivals[token] = arrival;
        let peer_count = self.network.sockets.len();
        if token == peer_count {
            self.handle_tunnel_frame(&buffer[..length], arrival, unix_arrival);
        } else if length > MAX_PAYLOAD_BYTES {
            self.lock_statistics().oversize_count += 1;
        } else if let Some(source) =
            sender.and_then(|sender| self.network.addresses.find_peer(sender.into()))
            && source < peer_count
        {
            let payload = buffer[..length].to_vec();
            self.handle_outbound(
                Packet {
                    source,
                    destination: token,
                    payload,
                    is_admitted: false,
                },
                arrival,
            );
        }
        Ok(())
    }

    fn handle_tunnel_frame(&mut self, frame: &[u8], arrival: Instant, unix_arrival: Duration) {
        let Some((shard, _)) = &self.network.tunnel else {
            return;
        };
        let Some((header, payload)) = frame.split_first_chunk::<TUNNEL_HEADER_BYTES>() else {
            return;
        };
        let [sent_us, route] =
            std::array::from_fn(|index| u64::from_le_bytes(header.as_chunks().0[index]));
        let (source, destination) = (route >> 16 & 0xffff, route & 0xffff);
        if route >> 32 != shard.cluster_id >> 32
            || source.max(destination) >= self.network.sockets.len() as u64
        {
            return;
        }
        let (source, destination) = (source as usize, destination as usize);
        let packet = Packet {
            source,
            destination,
            payload: payload.to_vec(),
            is_admitted: false,
        };
        if self.network.is_local(source) {
            return self.handle_outbound(packet, arrival);
        }
        let transit_us = (unix_arrival.as_micros() as i64).wrapping_sub(sent_us as i64);
        let mut statistics = self.lock_statistics();
        statistics.min_transit_us.resize(shard.hosts.len(), None);
        let minimum = statistics.min_transit_us[shard.get_shard(source)].get_or_insert(transit_us);
        *minimum = transit_us.min(*minimum);
        drop(statistics);
        self.enqueue_packet(arrival, packet);
    }

    fn handle_outbound(&mut self, packet: Packet, arrival: Instant) {
        let network = &self.network;
        let Packet {
            source,
            destination,
            ..
        } = packet;
        if !network.is_local(source) {
            return network.send_to_shard(source, &packet);
        }
        let departure = network.links[source].lock().admit_outbound(
            destination,
            packet.count_ip_bytes(),
            arrival,
        );
        let Some(departure) =
            departure.filter(|_| !network.partition.read().is_blocked(source, destination))
        else {
            return;
        };
        let delay_us = match &network.tunnel {
            Some((shard, _)) if !shard.adds_model_delay && !network.is_local(destination) => {
                Some(0)
            }
            _ => (network.model).draw_delay_us(source, destination, &mut rand::rng()),
        };
        let Some(delay_us) = delay_us else {
            return;
        };
        let due = departure + Duration::from_micros(delay_us).mul_f64(network.time_scale);
        let last_due = self.last_due_times.entry((source, destination));
        let due = *last_due
            .and_modify(|time| *time = due.max(*time))
            .or_insert(due);
        self.enqueue_packet(due, packet);
    }

    fn enqueue_packet(&mut self, due: Instant, packet: Packet) {
        if self.queue.len() >= MAX_QUEUED_PACKET_COUNT {
            self.lock_statistics().overflow_count += 1;
            return;
        }
        self.next_sequence_number += 1;
        self.queue.insert((due, self.next_sequence_number), packet);
    }

    fn release_due_packets(&mut self) {
        let now = Instant::now();
        while let Some(entry) = self
            .queue
            .first_entry()
            .filter(|entry| entry.key().0 <= now)
        {
            let ((due, _), mut packet) = entry.remove_entry();
            let Packet {
                source,
                destination,
                ..
            } = packet;
            if !self.network.is_local(destination) {
                self.network.send_to_shard(destination, &packet);
            } else if packet.is_admitted {
                let listen_address = self.network.addresses.get_listen_address(destination);
                if self.network.sockets[source]
                    .send_to(&packet.payload, listen_address)
                    .is_err()
                {
                    self.lock_statistics().overflow_count += 1;
                }
            } else {
                let arrival = self.network.links[destination].lock().admit_inbound(
                    source,
                    packet.count_ip_bytes(),
                    due,
                );
                if let Some(arrival) = arrival {
                    packet.is_admitted = true;
                    self.enqueue_packet(arrival, packet);
                }
                continue;
            }
            self.lock_statistics()
                .lag
                .record_latency(due.elapsed().as_micros() as u64);
        }
    }

    fn lock_statistics(&self) -> MutexGuard<'_, EmulatorStatistics> {
        self.network.statistics_by_worker[self.index].lock()
    }
}

impl Network {
    /// A `token` is a peer index, or the peer count for the tunnel.
    fn get_socket(&self, token: usize) -> &UdpSocket {
        match &self.tunnel {
            Some((_, socket)) if token == self.sockets.len() => socket,
            _ => &self.sockets[token],
        }
    }

    fn is_local(&self, peer: usize) -> bool {
        self.tunnel
            .as_ref()
            .is_none_or(|(shard, _)| shard.get_shard(peer) == shard.index)
    }

    /// Sends `packet` to the shard that runs `peer`.
    fn send_to_shard(&self, peer: usize, packet: &Packet) {
        let Some((shard, socket)) = &self.tunnel else {
            return;
        };
        let sent_us = get_unix_time().as_micros() as u64;
        let route =
            shard.cluster_id >> 32 << 32 | (packet.source << 16 | packet.destination) as u64;
        let header = [sent_us, route];
        let frame = [header.map(u64::to_le_bytes).as_flattened(), &packet.payload].concat();
        // An unreachable host is one of the faults under test, and amounts to packet loss.
        let _ = socket.send_to(&frame, shard.hosts[shard.get_shard(peer)]);
    }
}

fn get_unix_time() -> Duration {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
}
