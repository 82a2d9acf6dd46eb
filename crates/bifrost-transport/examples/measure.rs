//! Measures the transport alone, on loopback: bytes, latency, throughput and memory.
//!
//!     cargo run --release -p bifrost-transport --example measure

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bifrost_transport::{Channel, Config, Event, LinkId, Transport};

const MESSAGE: [u8; 250] = [0; 250];
static BULK_FRAME: [u8; 100_000] = [0; 100_000];
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// The first byte of a message that the listener sends back on the same channel.
const ECHO: u8 = 1;

struct Host {
    transport: Transport,
    poll: mio::Poll,
    has_packets: bool,
}

impl Host {
    fn bind(seed: u8) -> Self {
        let config = Config::new(([127, 0, 0, 1], 0).into(), [seed; 32], [0; 32], 1);
        let (mut transport, poll) = (Transport::bind(config).unwrap(), mio::Poll::new().unwrap());
        transport.register(poll.registry(), mio::Token(0)).unwrap();
        Self {
            transport,
            poll,
            has_packets: false,
        }
    }

    /// Runs the loop until there is an event, or `timeout` has passed.
    fn wait_for_event(&mut self, timeout: Duration) -> Option<Event> {
        let deadline = Instant::now() + timeout;
        let mut readiness_events = mio::Events::with_capacity(1);
        while Instant::now() < deadline {
            if let Some(event) = self.transport.poll_event() {
                return Some(event);
            }
            let now = Instant::now();
            self.transport.flush(now);
            let wake_time = self
                .transport
                .poll_timeout(now)
                .map_or(deadline, |time| time.min(deadline));
            let wait = if self.has_packets {
                Duration::ZERO
            } else {
                wake_time - now
            };
            self.poll.poll(&mut readiness_events, Some(wait)).unwrap();
            if self.has_packets || !readiness_events.is_empty() {
                self.has_packets = self.transport.receive(Instant::now());
            }
            self.transport.handle_timeout(Instant::now());
        }
        None
    }

    fn run_for(&mut self, duration: Duration) {
        assert_eq!(self.wait_for_event(duration), None);
    }

    fn connect(&mut self, address: SocketAddr) -> LinkId {
        let link = self.transport.connect(Instant::now(), address).unwrap();
        assert!(matches!(
            self.wait_for_event(WAIT_TIMEOUT),
            Some(Event::LinkUp { .. })
        ));
        link
    }

    fn send(&mut self, link: LinkId, channel: Channel, payload: &[u8]) {
        self.transport
            .send(Instant::now(), link, channel, payload)
            .unwrap();
    }

    /// Returns the IP bytes of both directions that `action` causes.
    fn count_bytes(&mut self, action: impl FnOnce(&mut Self)) -> u64 {
        let sum_bytes = |host: &mut Self| {
            host.run_for(Duration::from_millis(200));
            let metrics = host.transport.get_metrics();
            metrics.sum_sent_bytes() + metrics.sum_received_bytes()
        };
        let before = sum_bytes(self);
        action(self);
        sum_bytes(self) - before
    }

    /// Returns the time until the listener has confirmed `byte_count` bytes.
    fn time_transfer(&mut self, link: LinkId, byte_count: usize) -> Duration {
        let start = Instant::now();
        for _ in 0..byte_count / BULK_FRAME.len() {
            self.send(link, Channel::Bulk, &BULK_FRAME);
            while self.transport.get_queued_bytes(link, Channel::Bulk) > 8 << 20 {
                self.run_for(Duration::from_millis(1));
            }
        }
        self.send(link, Channel::Bulk, &[ECHO]);
        assert!(matches!(
            self.wait_for_event(WAIT_TIMEOUT),
            Some(Event::Message { .. })
        ));
        start.elapsed()
    }
}

fn start_listener() -> SocketAddr {
    let mut host = Host::bind(2);
    let address = host.transport.get_local_address();
    std::thread::spawn(move || {
        while let Some(event) = host.wait_for_event(WAIT_TIMEOUT) {
            if let Event::Message {
                link,
                channel,
                payload,
            } = event
                && payload[0] == ECHO
            {
                host.send(link, channel, &payload);
            }
        }
    });
    address
}

/// Starts a relay to `target` for one dialer, with a round trip of 120 ms. Each direction has a
/// bottleneck of `bits_per_second`, behind a drop-tail queue of 50 ms.
fn start_relay(target: SocketAddr, bits_per_second: f64) -> SocketAddr {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket2::SockRef::from(&socket)
        .set_recv_buffer_size(4 << 20)
        .unwrap();
    let address = socket.local_addr().unwrap();
    let senders = [(); 2].map(|()| {
        let (sender, receiver) = mpsc::channel::<(Instant, SocketAddr, Vec<u8>)>();
        let socket = socket.try_clone().unwrap();
        std::thread::spawn(move || {
            for (arrival_time, destination, packet) in receiver {
                std::thread::sleep(arrival_time - Instant::now());
                socket.send_to(&packet, destination).unwrap();
            }
        });
        sender
    });
    std::thread::spawn(move || {
        let (mut buffer, mut dialer, mut idle_times) = ([0; 1500], target, [Instant::now(); 2]);
        while let Ok((length, source)) = socket.recv_from(&mut buffer) {
            let direction = usize::from(source == target);
            dialer = if source == target { dialer } else { source };
            let (now, idle_time) = (Instant::now(), &mut idle_times[direction]);
            if *idle_time < now + Duration::from_millis(50) {
                *idle_time = now.max(*idle_time)
                    + Duration::from_secs_f64((length + 28) as f64 * 8.0 / bits_per_second);
                let packet = (
                    *idle_time + Duration::from_millis(60),
                    [target, dialer][direction],
                    buffer[..length].to_vec(),
                );
                senders[direction].send(packet).unwrap();
            }
        }
    });
    address
}

fn read_anonymous_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:"));
    value
        .and_then(|value| value.trim_end_matches("kB").trim().parse().ok())
        .unwrap_or(0)
}

fn main() {
    let start = Instant::now();
    let mut host = Host::bind(1);
    println!("first bind: {:.1?}", start.elapsed());
    let listener = start_listener();
    let link = host.connect(listener);
    let handshake_bytes = host.count_bytes(|host| _ = host.connect(listener));
    println!("handshake: {handshake_bytes} IP bytes");

    let mut listeners: VecDeque<_> = (0..41).map(|_| start_listener()).collect();
    host.connect(listeners.pop_front().unwrap());
    let (start, kib_before) = (Instant::now(), read_anonymous_kib());
    listeners
        .into_iter()
        .for_each(|address| _ = host.connect(address));
    println!("handshake on loopback: {:.0?}", start.elapsed() / 40);
    host.run_for(Duration::from_millis(200));
    println!(
        "memory: {} KiB per end of a link",
        (read_anonymous_kib() - kib_before) / 80
    );

    for channel in [Channel::Datagram, Channel::Control] {
        let byte_count = host.count_bytes(|host| {
            for _ in 0..20 {
                host.send(link, channel, &MESSAGE);
                host.run_for(Duration::from_millis(200));
            }
        });
        let mut round_trips: Vec<_> = (0..10_000)
            .map(|_| {
                let start = Instant::now();
                host.send(link, channel, &[ECHO; MESSAGE.len()]);
                host.wait_for_event(WAIT_TIMEOUT).unwrap();
                start.elapsed()
            })
            .collect();
        round_trips.sort();
        println!(
            "{channel:?}: {} IP bytes per {}-byte message; round trip p50 {:.0?}, p99 {:.0?}",
            byte_count / 20,
            MESSAGE.len(),
            round_trips[5000],
            round_trips[9900]
        );
    }

    println!(
        "Bulk on loopback: {:.0} MB/s",
        1000.0 / host.time_transfer(link, 1_000_000_000).as_secs_f64()
    );
    for (megabits_per_second, byte_count) in [
        (2.0, 1_000_000),
        (20.0, 200_000),
        (20.0, 2_000_000),
        (20.0, 20_000_000),
        (200.0, 50_000_000),
    ] {
        let link = host.connect(start_relay(listener, megabits_per_second * 1e6));
        let limit = byte_count as f64 * 8.0 / (megabits_per_second * 1e6) + 0.12;
        println!(
            "Bulk, {byte_count} bytes at {megabits_per_second} Mbit/s and 120 ms: {:.2} s (limit {limit:.2} s)",
            host.time_transfer(link, byte_count).as_secs_f64()
        );
    }
}
