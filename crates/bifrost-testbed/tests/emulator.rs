//! The link emulator, with plain UDP sockets in place of peers.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use bifrost_testbed::cluster::describe_peers;
use bifrost_testbed::emulator::{AddressPlan, ByteCounts, Emulator, ShardLayout, assign_shards};
use bifrost_trace::Role;
use bifrost_trace::network::{NetworkKind, NetworkModel};

struct Endpoints {
    addresses: AddressPlan,
    sockets: Vec<UdpSocket>,
    _reservation: UdpSocket,
}

impl Endpoints {
    fn bind(peer_count: usize) -> Self {
        let (addresses, reservation) = AddressPlan::reserve_port().unwrap();
        let sockets = (0..peer_count)
            .map(|peer| UdpSocket::bind(addresses.get_listen_address(peer)).unwrap());
        Self {
            addresses,
            sockets: sockets.collect(),
            _reservation: reservation,
        }
    }

    fn send_text(&self, source: usize, destination: usize, text: &str) {
        self.sockets[source]
            .send_to(
                text.as_bytes(),
                self.addresses.get_advertised_address(destination),
            )
            .unwrap();
    }

    #[track_caller]
    fn assert_next_packet(&self, source: usize, destination: usize, expected_text: &str) {
        let mut buffer = [0; 2000];
        self.sockets[destination]
            .set_read_timeout(Some(Duration::from_secs(60)))
            .unwrap();
        let (length, sender) = self.sockets[destination].recv_from(&mut buffer).unwrap();
        assert_eq!(str::from_utf8(&buffer[..length]).unwrap(), expected_text);
        assert_eq!(
            sender,
            SocketAddr::from(self.addresses.get_advertised_address(source))
        );
    }
}

#[test]
fn packets_are_delayed_translated_and_counted() {
    let endpoints = Endpoints::bind(5);
    let emulator = Emulator::start(
        &describe_peers(&[(Role::Member, 5)]),
        NetworkModel::build_ring(0..5),
        endpoints.addresses,
        2.0,
        None,
    )
    .unwrap();
    let sent_at = Instant::now();
    endpoints.send_text(0, 4, &"x".repeat(1473));
    endpoints.send_text(0, 4, "hello");
    endpoints.assert_next_packet(0, 4, "hello");
    // Half of a 120 ms round trip, at time scale 2.
    assert!(sent_at.elapsed() >= Duration::from_millis(119));
    assert_eq!(
        emulator.take_byte_counts(0),
        ByteCounts {
            received: 0,
            sent: 33
        }
    );
    assert_eq!(
        emulator.take_byte_counts(4),
        ByteCounts {
            received: 33,
            sent: 0
        }
    );
    assert_eq!(emulator.take_statistics().oversize_count, 1);
}

#[test]
fn one_way_partition_loss_and_nat_drop_packets() {
    // All in one site, so a later packet proves that earlier ones to that peer were dropped.
    let mut peers = describe_peers(&[(Role::Member, 5)]);
    peers.iter_mut().for_each(|peer| peer.site = 0);
    peers[0].inbound = false;
    let endpoints = Endpoints::bind(5);
    let emulator = Emulator::start(
        &peers,
        NetworkModel::build_ring(peers.iter().map(|peer| peer.site)),
        endpoints.addresses,
        1.0,
        None,
    )
    .unwrap();
    emulator.set_partition(&[vec![1], vec![0]], true);
    emulator.set_loss(Some(2), 1.0);
    for peer in [1, 2, 4] {
        endpoints.send_text(0, peer, "request");
        endpoints.assert_next_packet(0, peer, "request");
    }
    for (source, text) in [
        (1, "partitioned"),
        (2, "lost"),
        (3, "unsolicited"),
        (4, "reply"),
    ] {
        endpoints.send_text(source, 0, text);
    }
    endpoints.assert_next_packet(4, 0, "reply");
    emulator.heal_partition();
    endpoints.send_text(1, 0, "healed");
    endpoints.assert_next_packet(1, 0, "healed");
}

#[test]
fn shards_forward_between_all_pairs() {
    let peers = describe_peers(&[(Role::Member, 6)]);
    let endpoints = Endpoints::bind(peers.len());
    let hosts: Vec<_> = (2..5)
        .map(|octet| SocketAddr::from(([127, 0, 0, octet], endpoints.addresses.port)))
        .collect();
    let _emulators = [0, 1, 2].map(|index| {
        let layout = ShardLayout {
            index,
            hosts: hosts.clone(),
            shard_by_peer: assign_shards(&peers, hosts.len(), 0),
            cluster_id: 7,
            adds_model_delay: false,
        };
        Emulator::start(
            &peers,
            NetworkModel::build_ring(peers.iter().map(|peer| peer.site)),
            endpoints.addresses,
            1.0,
            Some(layout),
        )
        .unwrap()
    });
    for source in 0..peers.len() {
        for destination in 0..peers.len() {
            endpoints.send_text(source, destination, "hello");
            endpoints.assert_next_packet(source, destination, "hello");
        }
    }
}

#[test]
fn internet_model_queues_at_the_uplink_and_keeps_the_order() {
    const PACKET_COUNT: u64 = 20;
    let endpoints = Endpoints::bind(10);
    let peers = describe_peers(&[(Role::Member, 10)]);
    let model = NetworkModel::generate(NetworkKind::Internet, 1, &peers);
    let is_lossless = |source: &usize| {
        (0..10_000).all(|_| {
            model
                .draw_delay_us(*source, source + 1, &mut rand::rng())
                .is_some()
        })
    };
    let source = (0..9).find(is_lossless).unwrap();
    let queue_us =
        PACKET_COUNT * 8000 * 1_000_000 / model.get_hosts()[source].uplink_bits_per_second;
    let min_delay = Duration::from_micros(queue_us + model.get_delay_us(source, source + 1));
    let _emulator = Emulator::start(&peers, model, endpoints.addresses, 1.0, None).unwrap();
    let sent_at = Instant::now();
    for index in 0..PACKET_COUNT {
        endpoints.send_text(source, source + 1, &format!("{index:1000}"));
    }
    for index in 0..PACKET_COUNT {
        endpoints.assert_next_packet(source, source + 1, &format!("{index:1000}"));
    }
    assert!(sent_at.elapsed() >= min_delay);
}
