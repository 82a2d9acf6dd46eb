//! Measures, on real processes, how many reports of their uploaders viewers get.
//!
//! A third of the peers accept inbound links, and a fifth are guests. Each logs transfers with ids
//! that no other peer lists: one download, and uploads that give its report a size. Then 60% stop,
//! and each of the others logs downloads from random peers. A viewer holds a report if it credits
//! the source of that one download.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bifrost_testbed::cluster::{Cluster, ClusterOptions, describe_peers};
use bifrost_trace::{Role, StopMode};
use clap::Parser;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};

const GIGABYTE: u64 = 1_000_000_000;
const SETTLING_TIME: Duration = Duration::from_secs(45);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 300)]
    peers: usize,
    /// Pairs in each report
    #[arg(long, default_value_t = 200)]
    pairs: usize,
    /// Uploaders of each viewer
    #[arg(long, default_value_t = 10)]
    uploaders: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value = env!("CARGO_BIN_EXE_bifrost"))]
    binary: PathBuf,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

async fn record_downloads(cluster: &Cluster, peer: usize, partners: &[String]) -> Result<()> {
    let transfers: Vec<_> = (partners.iter())
        .map(|partner| (partner.as_str(), 0, GIGABYTE))
        .collect();
    cluster.get_client(peer)?.post_transfers(&transfers).await
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let guest_count = options.peers / 5;
    let mut specs = describe_peers(&[
        (Role::Moderator, 1),
        (Role::Member, options.peers - guest_count - 1),
        (Role::Guest, guest_count),
    ]);
    for (index, spec) in specs.iter_mut().enumerate() {
        spec.inbound = index % 3 == 0;
    }
    let cluster = Cluster::launch(ClusterOptions::new(options.binary), &specs, &[]).await?;
    sleep(SETTLING_TIME).await;

    let mut markers = Vec::new();
    for peer in 0..options.peers {
        let make_id = |_| data_encoding::HEXLOWER.encode(&rng.random::<[u8; 32]>());
        let mut partners: Vec<_> = (0..options.pairs).map(make_id).collect();
        let mut transfers: Vec<_> =
            (partners.iter().map(|id| (id.as_str(), GIGABYTE, 0))).collect();
        transfers[0] = (&partners[0], 0, GIGABYTE);
        cluster.get_client(peer)?.post_transfers(&transfers).await?;
        markers.push(partners.swap_remove(0));
    }
    sleep(SETTLING_TIME).await;
    let mut peers: Vec<_> = (0..options.peers).collect();
    peers.shuffle(&mut rng);
    let (viewers, offline_peers) = peers.split_at(options.peers * 2 / 5);
    cluster.stop_peers(offline_peers, StopMode::Term).await?;
    sleep(SETTLING_TIME).await;

    let mut pairs = Vec::new();
    for &viewer in viewers {
        let others = (0..options.peers).filter(|&peer| peer != viewer);
        let uploaders = others.sample(&mut rng, options.uploaders);
        let get_id = |&uploader| cluster.get_peer_id(uploader).to_owned();
        let uploader_ids: Vec<_> = uploaders.iter().map(get_id).collect();
        record_downloads(&cluster, viewer, &uploader_ids).await?;
        pairs.extend(uploaders.into_iter().map(|uploader| (uploader, viewer)));
    }
    let started_at = Instant::now();
    for seconds in [5, 30, 120] {
        sleep_until(started_at + Duration::from_secs(seconds)).await;
        let mut held_count = 0;
        for &(uploader, viewer) in &pairs {
            let client = cluster.get_client(viewer)?;
            held_count += usize::from(client.get_credit_bytes(&markers[uploader]).await? > 0);
        }
        println!(
            "after {seconds} s: {held_count} of {} reports held",
            pairs.len()
        );
    }
    Ok(())
}
