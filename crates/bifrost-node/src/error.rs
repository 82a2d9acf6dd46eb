//! Errors that a user can act on. Each message includes its cause.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use bifrost_record::RecordError;

/// Why a data directory could not be set up, or a node could not start.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("{0} holds no community; run `bifrost init` or `bifrost join` first")]
    NotInitialized(PathBuf),
    #[error("{directory} already belongs to the community {name:?}; use another data directory")]
    AlreadyInitialized { directory: PathBuf, name: String },
    #[error(
        "{0} is missing; restore it from a backup, or join again in an empty data directory to get \
         a new identity"
    )]
    MissingIdentity(PathBuf),
    #[error("{0} is not a valid key file; restore it from a backup")]
    InvalidIdentity(PathBuf),
    #[error("{path} is damaged ({cause}); delete it and run `bifrost join` with a ticket")]
    InvalidTicketFile { path: PathBuf, cause: RecordError },
    #[error("cannot create the community: {0}")]
    InvalidCharter(RecordError),
    #[error("cannot {action} {path}: {cause}")]
    File {
        action: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    #[error(
        "cannot listen on UDP address {address}: {cause}; choose another with --listen IP:PORT"
    )]
    Listen {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("{name} must be a whole number of milliseconds, not {value:?}")]
    InvalidClockOffset { name: &'static str, value: String },
    #[error("{0}")]
    OpenStore(bifrost_store::OpenError),
    #[error("{0}")]
    CloseStore(bifrost_store::FlushError),
    #[error("cannot load the peer's state: {0}")]
    LoadState(bifrost_protocol::store::StoreError),
    #[error("the operating system refused a resource: {0}")]
    System(io::Error),
}

/// The node has shut down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the peer is shutting down")]
pub struct NodeStopped;
