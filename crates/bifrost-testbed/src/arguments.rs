//! Parsers of command-line values.

use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::Range;

use anyhow::{Context, Result, ensure};

use crate::report::PERIOD_STEP_MS;

/// Returns the IPv4 address of `HOST:PORT`.
pub fn resolve_host(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?
        .find(SocketAddr::is_ipv4)
        .context("the host has no IPv4 address")
}

/// Converts `START..END` in seconds to microseconds.
pub fn parse_period_us(text: &str) -> Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected START..END")?;
    let [start_ms, end_ms] =
        [start.parse::<u32>()?, end.parse()?].map(|time_s| u64::from(time_s) * 1000);
    ensure!(
        start_ms < end_ms && start_ms % PERIOD_STEP_MS == 0 && end_ms % PERIOD_STEP_MS == 0,
        "expected START below END, and both multiples of {}",
        PERIOD_STEP_MS / 1000
    );
    Ok(start_ms * 1000..end_ms * 1000)
}

/// Parses `INDEX/COUNT`.
pub fn parse_shard(text: &str) -> Result<(usize, usize)> {
    let (index, count) = text.split_once('/').context("expected INDEX/COUNT")?;
    Ok((index.parse()?, count.parse()?))
}
