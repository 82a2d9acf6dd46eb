//! A libp2p gossipsub node over QUIC, with signed messages and the default mesh parameters.

use std::net::SocketAddrV4;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::StreamExt;
use libp2p::gossipsub::{self, IdentTopic, MessageAuthenticity};
use libp2p::swarm::SwarmEvent;
use libp2p::{Multiaddr, SwarmBuilder};
use node_io::{Config, Notification, PayloadReader, report_payload};

/// Longer than any run. With the default of 10 s, links outside the mesh would close, and lazy
/// gossip and mesh repair would have no peers.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(86_400);

fn convert_address(address: SocketAddrV4) -> Result<Multiaddr> {
    Ok(format!("/ip4/{}/udp/{}/quic-v1", address.ip(), address.port()).parse()?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let config = Config::parse_argument()?;
    let gossip_config = gossipsub::ConfigBuilder::default()
        .heartbeat_interval(gossipsub::Config::default().heartbeat_interval() * config.time_scale)
        .build()?;
    let mut swarm = SwarmBuilder::with_new_identity()
        .with_tokio()
        .with_quic()
        .with_behaviour(|key| {
            let authenticity = MessageAuthenticity::Signed(key.clone());
            Ok(<gossipsub::Behaviour>::new(authenticity, gossip_config)?)
        })
        .map_err(|error| anyhow!("cannot create the gossipsub behaviour: {error}"))?
        .with_swarm_config(|swarm| swarm.with_idle_connection_timeout(IDLE_CONNECTION_TIMEOUT))
        .build();
    let topic = IdentTopic::new("catalog");
    swarm.behaviour_mut().subscribe(&topic)?;
    swarm.listen_on(convert_address(config.listen_address)?)?;

    let mut reader = PayloadReader::open_stdin()?;
    loop {
        tokio::select! {
            payload = reader.read_payload() => {
                let Some(payload) = payload? else { return Ok(()) };
                if let Err(error) = swarm.behaviour_mut().publish(topic.hash(), payload) {
                    eprintln!("{}: cannot publish: {error}", config.listen_address);
                }
            }
            event = swarm.select_next_some() => match event {
                // Dials leave from the listening socket only once it exists.
                SwarmEvent::NewListenAddr { .. } => {
                    for &contact in &config.contacts {
                        swarm.dial(convert_address(contact)?)?;
                    }
                    Notification::Listening.print_line()?;
                }
                SwarmEvent::Behaviour(gossipsub::Event::Message { message, .. }) => {
                    report_payload(&message.data)?;
                }
                _ => {}
            }
        }
    }
}
