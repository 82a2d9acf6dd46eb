//! A ring of test identities that speak the real protocol and ignore its rules.
//!
//! Each identity is a production [`bifrost_protocol::Peer`] on a memory store and its own UDP
//! socket. A [`Behavior`] filters its messages or adds others. The ring is for testbed clusters: it
//! binds, dials and probes loopback addresses only.

mod behavior;
mod host;
mod ring;
mod spam;

pub use behavior::Behavior;
pub use ring::{IdentitySpec, Ring, RingOptions};
