//! Tests of the `bifrost` binary on real processes.

mod audit;
mod browser;
mod fault_replay;
mod hostile;
mod network;
mod single_peer;
mod stress;
