//! An iroh-gossip node with the default HyParView and Plumtree parameters, and without relays,
//! DNS or port mapping. iroh-gossip does not sign messages.

use std::net::{SocketAddr, SocketAddrV4};

use anyhow::{Context, Result};
use futures::TryStreamExt;
use iroh::address_lookup::memory::MemoryLookup;
use iroh::dns::DnsResolver;
use iroh::endpoint::{NetReportConfig, presets};
use iroh::protocol::Router;
use iroh::{Endpoint, EndpointAddr, RelayMode, SecretKey};
use iroh_gossip::api::Event;
use iroh_gossip::proto::PlumtreeConfig;
use iroh_gossip::{Gossip, TopicId};
use node_io::{Config, Notification, PayloadReader, derive_secret_key, report_payload};

/// The default of 4,096 bytes would refuse long descriptions. This is gossipsub's default.
const MAX_MESSAGE_BYTES: usize = 65_536;

fn create_key(address: SocketAddrV4) -> SecretKey {
    SecretKey::from_bytes(&derive_secret_key(address))
}

async fn bind_endpoint(config: &Config) -> Result<Endpoint> {
    let contacts = MemoryLookup::new();
    for &address in &config.contacts {
        let contact = EndpointAddr::new(create_key(address).public());
        contacts.add_endpoint_info(contact.with_ip_addr(address.into()));
    }
    let builder = Endpoint::builder(presets::Minimal)
        .clear_ip_transports()
        .bind_addr(SocketAddr::from(config.listen_address))?
        .external_addr(config.advertised_address.into())
        .secret_key(create_key(config.advertised_address))
        .address_lookup(contacts)
        .relay_mode(RelayMode::Disabled)
        .dns_resolver(DnsResolver::builder().disable_fallback().build())
        .net_report_config(NetReportConfig::minimal());
    Ok(builder.bind().await?)
}

fn scale_timers(time_scale: u32) -> PlumtreeConfig {
    let mut plumtree = PlumtreeConfig::default();
    plumtree.graft_timeout_1 *= time_scale;
    plumtree.graft_timeout_2 *= time_scale;
    plumtree.dispatch_timeout *= time_scale;
    plumtree
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let config = Config::parse_argument()?;
    let endpoint = bind_endpoint(&config).await?;
    let gossip = Gossip::builder()
        .max_message_size(MAX_MESSAGE_BYTES)
        .broadcast_config(scale_timers(config.time_scale))
        .spawn(endpoint.clone());
    let _router = Router::builder(endpoint)
        .accept(iroh_gossip::ALPN, gossip.clone())
        .spawn();
    let contact_ids = (config.contacts.iter())
        .map(|&address| create_key(address).public())
        .collect();
    let topic_id = TopicId::from_bytes([0; 32]);
    let mut topic = gossip.subscribe(topic_id, contact_ids).await?;
    Notification::Listening.print_line()?;

    let mut reader = PayloadReader::open_stdin()?;
    loop {
        tokio::select! {
            payload = reader.read_payload() => {
                let Some(payload) = payload? else { return Ok(()) };
                topic.broadcast(payload.into()).await?;
            }
            event = topic.try_next() => {
                if let Event::Received(message) = event?.context("the topic closed")? {
                    report_payload(&message.content)?;
                }
            }
        }
    }
}
