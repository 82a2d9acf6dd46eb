//! Tests of the `bifrost` binary on real processes.

mod audit;
mod browser;
mod fault_replay;
mod hostile;
mod missing_programs;
mod network;
mod single_peer;
#[path = "../../../bifrost-transport/tests/skip/mod.rs"]
mod skip;
mod stress;
