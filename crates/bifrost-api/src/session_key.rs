//! The key with which an open tab obtains the new token after a restart of the peer.
//!
//! While the peer is stopped, any local user can listen on its port. So a tab never sends the key,
//! only a MAC of the running peer's challenge, and a key is valid at one address only.

use std::net::SocketAddr;
use std::path::Path;

use data_encoding::HEXLOWER;
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::server::generate_secret;

const FILE_NAME: &str = "session.json";

/// The API's last address, and the key that is valid there.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SessionKey {
    pub address: SocketAddr,
    pub secret: String,
}

impl SessionKey {
    /// Returns `None` if the file is absent or damaged.
    pub fn read_file(data_directory: &Path) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(data_directory.join(FILE_NAME)).ok()?).ok()
    }

    /// Returns `previous` if it belongs to `address`, and otherwise a new key.
    pub fn reuse_or_generate(
        previous: Option<Self>,
        address: SocketAddr,
    ) -> Result<Self, getrandom::Error> {
        match previous {
            Some(previous) if previous.address == address => Ok(previous),
            _ => Ok(Self {
                address,
                secret: generate_secret()?,
            }),
        }
    }

    /// A failure, as on a full disk, only makes open tabs need a new login after the next start.
    pub fn write_file(&self, data_directory: &Path) {
        let contents = serde_json::json!(self).to_string();
        if Self::read_file(data_directory).is_none_or(|stored| stored.secret != self.secret)
            && let Err(error) = bifrost_node::write_private_file(
                &data_directory.join(FILE_NAME),
                contents.as_bytes(),
            )
        {
            tracing::warn!(%error, "cannot write {FILE_NAME}");
        }
    }

    /// Returns whether `proof` is the HMAC-SHA-256 of `challenge`, in hex.
    pub fn verify_proof(&self, challenge: &str, proof: &str) -> bool {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.secret.as_bytes());
        (HEXLOWER.decode(proof.as_bytes()))
            .is_ok_and(|tag| hmac::verify(&key, challenge.as_bytes(), &tag).is_ok())
    }
}
