//! Asks a home router to forward the listen port, by PCP, NAT-PMP or UPnP.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::thread::JoinHandle;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::NodeHandle;
use crate::local_address::{ADDRESS_POLL_INTERVAL, resolve_wildcard};
use crate::panic::AbortOnUnwind;

/// While there is no mapping, the router is asked again at this interval.
const RETRY_INTERVAL: Duration = Duration::from_secs(600);

/// The library does not report the end of a release. A mapping that is left behind expires.
const RELEASE_DELAY: Duration = Duration::from_millis(250);

/// The thread that obtains and renews the mapping. Dropping it releases the mapping.
pub(crate) struct PortMapper {
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

/// Returns whether a peer may contact the router: only if it listens on all interfaces of a host in
/// a private IPv4 network. The router forwards to the interface of the default route, on which a
/// peer with a specific listen address, loopback included, may not listen.
fn is_applicable(bound_address: SocketAddr, interface_address: SocketAddr) -> bool {
    bound_address.ip().is_unspecified()
        && matches!(interface_address.ip(), IpAddr::V4(ip) if ip.is_private())
}

/// The host may join its network after the peer has started.
async fn wait_for_private_network(bound_address: SocketAddr) {
    while !is_applicable(bound_address, resolve_wildcard(bound_address)) {
        sleep(ADDRESS_POLL_INTERVAL).await;
    }
}

impl PortMapper {
    pub fn start(node: NodeHandle) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let (stop_sender, mut stop_receiver) = oneshot::channel();
        let thread = std::thread::Builder::new()
            .name("bifrost-portmap".to_owned())
            .spawn(move || {
                let _guard = AbortOnUnwind;
                runtime.block_on(async {
                    tokio::select! {
                        () = wait_for_private_network(node.get_local_address()) => {}
                        _ = &mut stop_receiver => return,
                    }
                    let client = portmapper::Client::default();
                    tokio::select! {
                        () = maintain_mapping(&client, &node) => {}
                        _ = stop_receiver => {}
                    }
                    if client.watch_external_address().borrow().is_some() {
                        client.deactivate();
                        sleep(RELEASE_DELAY).await;
                    }
                });
            })?;
        Ok(Self {
            thread: Some((stop_sender, thread)),
        })
    }
}

impl Drop for PortMapper {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

/// Passes every change of the mapping to the peer, until the node stops.
async fn maintain_mapping(client: &portmapper::Client, node: &NodeHandle) {
    let Some(port) = NonZeroU16::new(node.get_local_address().port()) else {
        return;
    };
    let mut external_address = client.watch_external_address();
    let mut retry_timer = interval(RETRY_INTERVAL);
    retry_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = retry_timer.tick() => {
                if external_address.borrow().is_none() {
                    wait_for_private_network(node.get_local_address()).await;
                    // Without a probe, the library tries only UPnP.
                    let protocols = client.probe().await;
                    tracing::debug!(?protocols, "probed the router for port mapping");
                    client.update_local_port(port);
                }
            }
            Ok(()) = external_address.changed() => {
                let address = external_address.borrow_and_update().map(SocketAddr::from);
                tracing::info!(?address, "the router's port mapping changed");
                if node.call(move |peer| peer.set_mapped_address(address)).await.is_err() {
                    return;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_wildcard_socket_in_a_private_network_contacts_the_router() {
        for (bound_address, interface_address, expected) in [
            ("0.0.0.0:1", "192.168.1.2:1", true),
            ("[::]:1", "10.0.0.2:1", true),
            ("0.0.0.0:1", "192.0.2.1:1", false),
            ("0.0.0.0:1", "127.0.0.1:1", false),
            ("127.0.0.1:1", "127.0.0.1:1", false),
            ("[::1]:1", "[::1]:1", false),
            ("10.0.0.2:1", "10.0.0.2:1", false),
        ] {
            assert_eq!(
                is_applicable(
                    bound_address.parse().unwrap(),
                    interface_address.parse().unwrap()
                ),
                expected,
                "{bound_address} on {interface_address}"
            );
        }
    }
}
