//! The JSON Lines protocol between the driver and a node: [`Config`] as the only argument,
//! [`Request`]s on stdin and [`Notification`]s on stdout.

use std::net::SocketAddrV4;
use std::os::fd::AsFd;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::net::unix::pipe;

/// The settings of one node process.
#[derive(Serialize, Deserialize)]
pub struct Config {
    pub listen_address: SocketAddrV4,
    /// The address at which other nodes reach this one, through the emulator.
    pub advertised_address: SocketAddrV4,
    /// The advertised addresses to connect to at the start.
    pub contacts: Vec<SocketAddrV4>,
    /// The factor on link delays, by which the node multiplies its broadcast timers.
    pub time_scale: u32,
}

impl Config {
    /// Parses the first command-line argument.
    pub fn parse_argument() -> Result<Self> {
        let argument = std::env::args().nth(1).context("missing JSON config")?;
        Ok(serde_json::from_str(&argument)?)
    }
}

/// Asks a node to publish one message.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub message_id: u64,
    pub payload_bytes: usize,
}

/// What a node tells the driver.
#[derive(Serialize, Deserialize)]
pub enum Notification {
    Listening,
    Received { message_id: u64 },
}

impl Notification {
    /// Writes this notification to stdout.
    pub fn print_line(&self) -> Result<()> {
        println!("{}", serde_json::to_string(self)?);
        Ok(())
    }
}

/// Notifies the driver of a payload that another node got from [`PayloadReader`].
pub fn report_payload(payload: &[u8]) -> Result<()> {
    let id_bytes = payload.first_chunk().context("payload is below 8 bytes")?;
    let message_id = u64::from_le_bytes(*id_bytes);
    Notification::Received { message_id }.print_line()
}

/// Returns the secret key of the node that advertises `address`, so that an address is enough to dial it.
pub fn derive_secret_key(address: SocketAddrV4) -> [u8; 32] {
    let mut key = [0; 32];
    key[..4].copy_from_slice(&address.ip().octets());
    key
}

/// Turns the requests on stdin, which must be a pipe, into payloads.
pub struct PayloadReader(Lines<BufReader<pipe::Receiver>>);

impl PayloadReader {
    /// Registers stdin with the runtime; `tokio::io::stdin` would add a thread switch per message.
    pub fn open_stdin() -> Result<Self> {
        let descriptor = std::io::stdin().as_fd().try_clone_to_owned()?;
        let receiver = pipe::Receiver::from_owned_fd(descriptor)?;
        Ok(Self(BufReader::new(receiver).lines()))
    }

    /// Returns the message id padded with zeros, or `None` at the end of stdin. Neither library
    /// compresses, so only the length matters. Cancel safe.
    pub async fn read_payload(&mut self) -> Result<Option<Vec<u8>>> {
        let Some(line) = self.0.next_line().await? else {
            return Ok(None);
        };
        let request: Request = serde_json::from_str(&line)?;
        let mut payload = request.message_id.to_le_bytes().to_vec();
        payload.resize(request.payload_bytes.max(payload.len()), 0);
        Ok(Some(payload))
    }
}
