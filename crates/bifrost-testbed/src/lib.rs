//! Black-box testing of the `bifrost` binary on real processes.
//!
//! - [`cluster`] starts a community of peer processes behind the link [`emulator`], and injects
//!   faults. Integration tests use it directly.
//! - [`replay`] runs a trace on a cluster and records a [`history`].
//! - [`check`] tests a history against the five promises, and [`report`] measures it.
//! - [`audit`] tests them again, with moderation, on a workload and with checks of its own.
//! - [`stress`] tests them in long scenarios: bad links, large stores, upgrades, caps and a ring.
//!
//! Everything goes through the binary's command line and HTTP API. No code of the implementation
//! is linked, so an ordering or validation bug there cannot hide itself here.

pub mod arguments;
pub mod audit;
pub mod check;
pub mod client;
mod clock_offsets;
pub mod cluster;
pub mod emulator;
pub mod history;
pub mod replay;
pub mod report;
pub mod stress;
