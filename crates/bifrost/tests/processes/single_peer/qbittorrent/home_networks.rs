//! Attribution with default settings, between clients behind routers whose peers are not neighbors.

use std::collections::BTreeMap;

use super::namespaces::{Home, run_script};
use super::*;

#[derive(Clone, Copy, PartialEq)]
enum Network {
    /// Like every router here, it forwards the torrent port.
    Nat,
    /// It chooses a random port for each destination.
    SymmetricNat,
    /// It also forwards the peer's port.
    OpenNat,
    /// The client uses IPv6, through a firewall that drops unsolicited UDP. Gossip uses IPv4.
    Ipv6,
}

/// The last host has a client, but no peer.
const NETWORKS: [Network; 7] = {
    use Network::*;
    [Nat, Nat, OpenNat, SymmetricNat, Ipv6, Ipv6, OpenNat]
};
const OUTSIDER: usize = 6;

/// The indexes of the seeder and the leecher of each torrent.
const TRANSFERS: [(usize, usize); 5] = [(0, 1), (1, 2), (2, 3), (4, 5), (OUTSIDER, 0)];

struct Site {
    client: TorrentClient,
    peer: TestPeer,
    peer_id: String,
    public_torrent_address: SocketAddr,
    home: Home,
}

fn create_home(number: u8, network: Network) -> Home {
    let home = Home::create(
        number,
        if network == Network::SymmetricNat {
            "fully-random"
        } else {
            ""
        },
    );
    let protocols = if network == Network::OpenNat {
        "{ tcp, udp }"
    } else {
        "tcp"
    };
    // Between homes, UDP passes only as probes that are longer than a ping. So no link can form, and
    // the overlay opens no NAT.
    let mut router_script = format!(
        "nft 'add rule nat inbound iifname wan meta l4proto {protocols} dnat to 192.168.1.2
              add chain nat links {{ type filter hook forward priority 0; }}
              add rule nat links ip daddr 203.0.113.2-203.0.113.7 meta l4proto udp @th,64,8 != 0x80 drop
              add rule nat links ip daddr 203.0.113.2-203.0.113.7 udp length < 28 drop'\n"
    );
    if network == Network::Ipv6 {
        run_script(&format!(
            "ip route add 2001:db8:{number}::/64 via 2001:db8::{number}"
        ));
        router_script += &format!(
            "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
             ip address add 2001:db8::{number}/64 dev wan nodad
             ip address add 2001:db8:{number}::1/64 dev lan nodad
             ip route add default via 2001:db8::1
             nft 'add table ip6 filter
                  add chain ip6 filter inbound {{ type filter hook forward priority 0; }}
                  add rule ip6 filter inbound iifname wan meta l4proto udp ct state new drop'"
        );
        let host_script = format!(
            "ip address add 2001:db8:{number}::2/64 dev eth nodad
             ip route add default via 2001:db8:{number}::1"
        );
        home.host.enter(|| run_script(&host_script));
    }
    home.router.enter(|| run_script(&router_script));
    home
}

impl Site {
    fn start(index: usize, ticket: &str) -> Self {
        let (number, network) = (index as u8 + 2, NETWORKS[index]);
        let home = create_home(number, network);
        let client = home.host.enter(|| match network {
            Network::Ipv6 => TorrentClient::start(&format!("2001:db8:{number}::2")),
            _ => TorrentClient::start("192.168.1.2"),
        });
        let mut public_torrent_address = client.torrent_address;
        if network != Network::Ipv6 {
            public_torrent_address.set_ip(home.public_ip.into());
        }
        let (mut peer, mut peer_id) = (TestPeer::create(), String::new());
        if index != OUTSIDER {
            peer.run_json(&["join", ticket]);
            client.write_peer_config(&peer, PASSWORD);
            home.host.enter(|| {
                peer.start_with(&["run"]);
                wait_until("a ready member", || {
                    let status = peer.get_json("/v1/status");
                    get_text(&status["peer_id"]).clone_into(&mut peer_id);
                    status["state"] == "ready" && status["role"] == "member"
                });
            });
        }
        Self {
            client,
            peer,
            peer_id,
            public_torrent_address,
            home,
        }
    }

    fn get_json(&self, path: &str) -> Value {
        self.home.host.enter(|| self.peer.get_json(path))
    }
}

/// Returns all positive counters, by the index of their site, the partner's id and their name.
fn read_logs(sites: &[Site]) -> BTreeMap<(usize, String, &'static str), u64> {
    let mut counters = BTreeMap::new();
    for (index, site) in sites[..OUTSIDER].iter().enumerate() {
        for row in site.get_json("/v1/transfers")["partners"]
            .as_array()
            .unwrap()
        {
            for name in ["uploaded_bytes", "downloaded_bytes"] {
                counters.insert(
                    (index, get_text(&row["partner"]).to_owned(), name),
                    row[name].as_u64().unwrap(),
                );
            }
        }
    }
    counters.retain(|_, bytes| *bytes > 0);
    counters
}

#[test]
fn bytes_reach_the_right_keys_across_nat_and_ipv6_and_an_outsider_gets_no_packet() {
    run_with_qbittorrent(check_attribution);
}

fn check_attribution() {
    run_script(
        "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
         ip address add 2001:db8::1/64 dev internet nodad",
    );
    let mut founder = TestPeer::create();
    founder.run_json(&["init", "--name", "Test"]);
    founder.start_with(&["run", "--listen", "203.0.113.1:7000"]);
    let invite = founder.run_json(&["invite", "--uses", "6"]);
    let sites: Vec<_> = (0..NETWORKS.len())
        .map(|index| Site::start(index, get_text(&invite["ticket"])))
        .collect();
    // A new torrent briefly refuses connections, and libtorrent redials only after minutes.
    for (index, _) in TRANSFERS {
        (sites[index].home.host).enter(|| {
            sites[index]
                .client
                .add_torrent(&format!("{index}.bin"), true)
        });
    }
    let mut expected_counters = Vec::new();
    for (seeder_index, leecher_index) in TRANSFERS {
        let (seeder, leecher, file_name) = (
            &sites[seeder_index],
            &sites[leecher_index],
            format!("{seeder_index}.bin"),
        );
        leecher.home.host.enter(|| {
            let infohash = leecher.client.add_torrent(&file_name, false);
            leecher
                .client
                .connect_to_partner(&infohash, seeder.public_torrent_address);
        });
        if seeder_index != OUTSIDER {
            expected_counters.push((seeder_index, leecher.peer_id.clone(), "uploaded_bytes"));
            expected_counters.push((leecher_index, seeder.peer_id.clone(), "downloaded_bytes"));
        }
    }
    expected_counters.sort();
    for (_, leecher_index) in TRANSFERS {
        wait_until("client totals of one file", || {
            sites[leecher_index].get_json("/v1/transfers")["client_totals"]["downloaded_bytes"]
                .as_u64()
                >= Some(FILE_BYTES as u64 * 95 / 100)
        });
    }
    let compute_attributed_share = || {
        read_logs(&sites).values().sum::<u64>() as f64
            / (expected_counters.len() * FILE_BYTES) as f64
    };
    wait_until("90% of the bytes", || compute_attributed_share() >= 0.9);
    // The last increments, which could go to a wrong key too, are logged within this time.
    std::thread::sleep(Duration::from_secs(8));
    let counters = read_logs(&sites);
    println!(
        "attributed: {:.3}, in {:?}",
        compute_attributed_share(),
        counters.values()
    );
    assert_eq!(Vec::from_iter(counters.keys().cloned()), expected_counters);
    assert!(counters.values().all(|&bytes| bytes <= FILE_BYTES as u64));
    for site in &sites[..OUTSIDER] {
        assert_eq!(site.get_json("/v1/status")["neighbor_count"], 1);
    }
    // The first two counters are the UDP packets for open and for closed ports.
    let statistics = sites[OUTSIDER]
        .home
        .host
        .enter(|| std::fs::read_to_string("/proc/thread-self/net/snmp").unwrap());
    assert!(statistics.contains("\nUdp: 0 0 "), "{statistics}");
}
