//! Nodes behind Linux NAT routers, in network namespaces that have no route to any real network.
//!
//! Each test runs itself again under `unshare`, and is skipped where that or `nft` is unavailable.
#![cfg(target_os = "linux")]

#[path = "../common/mod.rs"]
mod common;
mod router_services;

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::mpsc::Receiver;

use bifrost_node::NodeConfig;
use bifrost_record::Ticket;
use common::{TestNode, block_on, wait_until};
use nix::sched::{CloneFlags, setns, unshare};
use router_services::{EXTERNAL_PORT, MappingRequest, Router};

const INNER_RUN_VARIABLE: &str = "BIFROST_TEST_IN_NAMESPACE";
const PUBLIC_ADDRESS: &str = "203.0.113.1:7000";
const WILDCARD_ADDRESS: &str = "0.0.0.0:7000";

/// Runs `test` in a process whose network is one bridge, with the host of [`PUBLIC_ADDRESS`].
fn run_isolated(test: impl FnOnce()) {
    if std::env::var_os(INNER_RUN_VARIABLE).is_some() {
        run_script(
            "ip link set lo up
             ip link add internet type bridge
             ip address add 203.0.113.1/24 dev internet
             ip link set internet up",
        );
        return test();
    }
    let create_command = || {
        let mut command = Command::new("unshare");
        let search_path = std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
        command
            .args(["--user", "--map-root-user", "--net"])
            .env("PATH", search_path);
        command
    };
    let feature_check = "ip link add left type veth peer name right && ip link add internet type bridge && \
        nft 'add table t; add chain t c { type nat hook postrouting priority 0; masquerade; }'";
    let output = create_command().args(["sh", "-c", feature_check]).output();
    if !output.as_ref().is_ok_and(|output| output.status.success()) {
        return eprintln!(
            "skipped: this test needs user namespaces, iproute2 and nftables: {output:?}"
        );
    }
    let output = create_command()
        .arg(std::env::current_exe().unwrap())
        .args([
            "--exact",
            std::thread::current().name().unwrap(),
            "--nocapture",
        ])
        .env(INNER_RUN_VARIABLE, "1")
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(
        output.status.success() && report.contains("1 passed"),
        "{report}"
    );
}

fn run_script(script: &str) {
    assert!(
        Command::new("sh")
            .args(["-ec", script])
            .status()
            .unwrap()
            .success(),
        "{script}"
    );
}

struct Namespace(File);

impl Namespace {
    fn create() -> Self {
        let thread = std::thread::spawn(|| {
            unshare(CloneFlags::CLONE_NEWNET).unwrap();
            run_script("ip link set lo up");
            File::open("/proc/thread-self/ns/net").unwrap()
        });
        Self(thread.join().unwrap())
    }

    fn get_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Sockets, threads and processes that `function` creates stay in this namespace.
    fn enter<T: Send>(&self, function: impl FnOnce() -> T + Send) -> T {
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| {
                setns(&self.0, CloneFlags::CLONE_NEWNET).unwrap();
                function()
            });
            thread.join().unwrap()
        })
    }
}

/// A host at 192.168.1.2, behind a router that admits only replies and forwarded ports.
struct Home {
    router: Namespace,
    host: Namespace,
    public_ip: Ipv4Addr,
}

impl Home {
    fn create(number: u8, masquerade_options: &str) -> Self {
        let (router, host) = (Namespace::create(), Namespace::create());
        let public_ip = Ipv4Addr::new(203, 0, 113, number);
        run_script(&format!(
            "ip link add home{number} type veth peer name wan netns {}
             ip link set home{number} master internet up",
            router.get_path()
        ));
        let router_script = format!(
            "ip link add lan type veth peer name eth netns {}
             ip address add {public_ip}/24 dev wan; ip link set wan up
             ip address add 192.168.1.1/24 dev lan; ip link set lan up
             echo 1 > /proc/sys/net/ipv4/ip_forward
             nft 'add table nat
                  add chain nat inbound {{ type nat hook prerouting priority -100; }}
                  add chain nat outbound {{ type nat hook postrouting priority 100; }}
                  add rule nat outbound oifname wan masquerade {masquerade_options}
                  add chain nat firewall {{ type filter hook input priority 0; }}
                  add rule nat firewall iifname wan drop'",
            host.get_path()
        );
        router.enter(|| run_script(&router_script));
        host.enter(|| {
            run_script(
                "ip address add 192.168.1.2/24 dev eth; ip link set eth up
                 ip route add default via 192.168.1.1",
            );
        });
        Self {
            router,
            host,
            public_ip,
        }
    }

    fn start_node(&self, ticket: Option<&Ticket>, configure: fn(&mut NodeConfig)) -> TestNode {
        self.host
            .enter(|| TestNode::create(ticket, WILDCARD_ADDRESS, configure))
    }

    /// Starts a port mapping service on the router, and returns the requests that it grants.
    fn start_service(&self, serve: fn(Router)) -> Receiver<MappingRequest> {
        let (router, requests) = Router::new(self.public_ip);
        self.router.enter(|| serve(router));
        requests
    }
}

#[test]
fn peers_behind_separate_nats_connect_directly_through_a_third() {
    run_isolated(|| {
        let [owner_home, guest_home] = [2, 3].map(|number| Home::create(number, ""));
        // The owner is behind NAT, so that it can edit once the public peer has stopped.
        let directory = tempfile::tempdir().unwrap();
        let mut ticket = bifrost_node::init(directory.path(), "Test").unwrap().ticket;
        let public = TestNode::create(Some(&ticket), PUBLIC_ADDRESS, |_| {});
        ticket.addresses.push(public.handle.get_local_address());
        bifrost_node::join(directory.path(), &ticket).unwrap();
        let owner = owner_home
            .host
            .enter(|| TestNode::start(directory, WILDCARD_ADDRESS.parse().unwrap(), |_| {}));
        // The guest learns no address by itself, so only the third peer's request can make it send
        // the packet that opens its NAT.
        let guest = guest_home.start_node(Some(&ticket), |config| {
            config.protocol.overlay.use_samples = false;
        });

        wait_until("the two are neighbors", || {
            owner.find_neighbor(&guest).is_some() && guest.find_neighbor(&owner).is_some()
        });
        assert_eq!(
            owner.find_neighbor(&guest).unwrap().ip(),
            guest_home.public_ip
        );
        assert_eq!(
            guest.find_neighbor(&owner).unwrap().ip(),
            owner_home.public_ip
        );
        assert!(!owner.call(|peer| peer.accepts_inbound()));
        let count_punches = |node: &TestNode, outcome: &'static str| {
            node.call(move |peer| {
                let mut counters = peer.get_metrics().list_counters();
                let counter =
                    counters.find(|(name, label, _)| (*name, *label) == ("hole_punches", outcome));
                counter.map_or(0, |(.., count)| count)
            })
        };
        assert!(count_punches(&owner, "completed") > 0);
        assert_eq!(count_punches(&guest, "started"), 0);
        public.node.shut_down().unwrap();
        let edit = owner.submit_edit(1);
        wait_until("the edit crosses the direct link", || guest.has_edit(&edit));
    });
}

#[test]
fn peer_behind_a_symmetric_nat_on_a_small_mtu_stays_current() {
    run_isolated(|| {
        let home = Home::create(2, "random");
        home.router.enter(|| run_script("ip link set lan mtu 1280"));
        let owner = TestNode::create(None, PUBLIC_ADDRESS, |_| {});
        let guest = home.start_node(Some(&owner.create_ticket()), |_| {});
        wait_until("the link is open", || owner.find_neighbor(&guest).is_some());
        for video_number in 0..5 {
            let edit = owner.submit_edit(video_number);
            wait_until("the edit arrives", || guest.has_edit(&edit));
        }
    });
}

#[test]
fn nat_pmp_maps_the_port() {
    check_port_mapping(Router::serve_nat_pmp);
}

#[test]
fn pcp_maps_the_port() {
    check_port_mapping(Router::serve_pcp);
}

#[test]
fn upnp_maps_the_port() {
    check_port_mapping(Router::serve_upnp);
}

/// The mapped port is announced, listed in tickets, reachable, and released by a clean stop.
fn check_port_mapping(serve: fn(Router)) {
    run_isolated(|| {
        let [mapped_home, other_home] = [2, 3].map(|number| Home::create(number, ""));
        let requests = mapped_home.start_service(serve);
        let mapped_address = SocketAddr::from((mapped_home.public_ip, EXTERNAL_PORT));
        let public = TestNode::create(None, PUBLIC_ADDRESS, |_| {});
        let mapped = mapped_home.start_node(Some(&public.create_ticket()), |config| {
            config.enable_port_mapping = true
        });
        wait_until("the neighbor knows the mapped port", || {
            public.find_neighbor(&mapped) == Some(mapped_address)
        });
        public.node.shut_down().unwrap();

        let ticket = mapped.create_ticket();
        assert_eq!(ticket.addresses[0], mapped_address);
        let newcomer = other_home.start_node(Some(&ticket), |_| {});
        wait_until("a stranger connects", || {
            newcomer.find_neighbor(&mapped) == Some(mapped_address)
        });
        assert!(mapped.call(|peer| peer.accepts_inbound()));
        mapped.node.shut_down().unwrap();
        wait_until("the mapping is released", || {
            requests.try_recv() == Ok(MappingRequest::Release)
        });
    });
}

#[test]
fn dual_stack_socket_replies_from_the_ipv4_address_that_was_dialed() {
    run_isolated(|| {
        if UdpSocket::bind("[::]:0").is_err() {
            return eprintln!("skipped: this kernel has no IPv6");
        }
        run_script("ip address add 203.0.113.99/24 dev internet");
        let secondary_address = "203.0.113.99:7000".parse().unwrap();
        let home = Home::create(2, "");
        let owner = TestNode::create(None, "[::]:7000", |_| {});
        let mut ticket = owner.create_ticket();
        assert_eq!(ticket.addresses, [PUBLIC_ADDRESS.parse().unwrap()]);
        ticket.addresses = vec![secondary_address];
        let guest = home.start_node(Some(&ticket), |_| {});
        wait_until("the link is open", || {
            guest.find_neighbor(&owner) == Some(secondary_address)
        });
        let edit = owner.submit_edit(1);
        wait_until("the edit arrives", || guest.has_edit(&edit));
        assert_eq!(owner.find_neighbor(&guest).unwrap().ip(), home.public_ip);
        let metrics = block_on(guest.handle.get_transport_metrics()).unwrap();
        assert!(metrics.probe.received_packets > 0);
        wait_until("a datagram arrives", || {
            block_on(guest.handle.get_transport_metrics())
                .unwrap()
                .datagram
                .received_packets
                > 0
        });
    });
}
