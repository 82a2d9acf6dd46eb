//! Sends 250-byte messages five times a second on loopback, and counts the IP bytes of both
//! directions. QUIC datagrams (RFC 9221) lost to the transport's own datagrams, because each is
//! acknowledged. Run with `cargo run --release`.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::PrivatePkcs8KeyDer;
use quinn::{
    AckFrequencyConfig, ClientConfig, Connection, Endpoint, ServerConfig, TransportConfig,
};

const MESSAGE: [u8; 250] = [0; 250];
const MESSAGE_COUNT: u64 = 50;
const MESSAGE_INTERVAL: Duration = Duration::from_millis(200);
const IP_AND_UDP_HEADER_BYTES: u64 = 28;

fn sum_bytes(connection: &Connection) -> u64 {
    let stats = connection.stats();
    stats.udp_tx.bytes
        + stats.udp_rx.bytes
        + (stats.udp_tx.datagrams + stats.udp_rx.datagrams) * IP_AND_UDP_HEADER_BYTES
}

async fn measure_bytes(
    uses_datagrams: bool,
    delays_acknowledgements: bool,
) -> Result<u64, Box<dyn Error>> {
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency
        .ack_eliciting_threshold(10u8.into())
        .max_ack_delay(Some(Duration::from_secs(2)));
    let mut transport = TransportConfig::default();
    transport
        .mtu_discovery_config(None)
        .ack_frequency_config(delays_acknowledgements.then_some(ack_frequency));

    let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    let key = PrivatePkcs8KeyDer::from(certified.signing_key.serialize_der());
    let server_config =
        ServerConfig::with_single_cert(vec![certified.cert.der().clone()], key.into())?;
    let mut roots = RootCertStore::empty();
    roots.add(certified.cert.der().clone())?;
    let mut client_config = ClientConfig::with_root_certificates(Arc::new(roots))?;
    client_config.transport_config(Arc::new(transport));

    let server = Endpoint::server(server_config, "127.0.0.1:0".parse()?)?;
    let client = Endpoint::client("127.0.0.1:0".parse()?)?;
    let connecting = client.connect_with(client_config, server.local_addr()?, "localhost")?;
    let _accepted = server.accept().await.ok_or("the server closed")?.await?;
    let connection = connecting.await?;
    let mut stream = connection.open_uni().await?;
    tokio::time::sleep(Duration::from_secs(1)).await;

    let bytes_before = sum_bytes(&connection);
    for _ in 0..MESSAGE_COUNT {
        if uses_datagrams {
            connection.send_datagram(MESSAGE.to_vec().into())?;
        } else {
            stream.write_all(&MESSAGE).await?;
        }
        tokio::time::sleep(MESSAGE_INTERVAL).await;
    }
    Ok((sum_bytes(&connection) - bytes_before) / MESSAGE_COUNT)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    for (name, uses_datagrams, delays_acknowledgements) in [
        ("stream", false, false),
        ("QUIC datagram", true, false),
        ("QUIC datagram, ACK frequency of 2 s", true, true),
    ] {
        let byte_count = measure_bytes(uses_datagrams, delays_acknowledgements).await?;
        println!(
            "{name}: {byte_count} IP bytes per {}-byte message",
            MESSAGE.len()
        );
    }
    Ok(())
}
