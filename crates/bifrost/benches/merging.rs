//! Measures, on real processes, how many concurrent changes of one video survive.
//!
//! Members at all sites of the ring edit separate lines of one synopsis, at Poisson-distributed
//! times. Each reads its peer's winner and names it as the parent, as the edit form does.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bifrost_testbed::client::ApiClient;
use bifrost_testbed::cluster::{Cluster, ClusterOptions, describe_peers, poll_until};
use bifrost_trace::Role;
use clap::Parser;
use futures_util::future::try_join_all;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

const VIDEO_PATH: &str = "/v1/videos/1111111111111111111111111111111111111111";
const SETTLING_TIME: Duration = Duration::from_secs(15);
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 16)]
    members: usize,
    #[arg(long, default_value_t = 500)]
    edits: usize,
    /// Edits per second
    #[arg(long, default_value_t = 5.0)]
    rate: f64,
    /// Use only two opposite sites of the ring, which have its longest round trip
    #[arg(long)]
    two_sites: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value = env!("CARGO_BIN_EXE_bifrost"))]
    binary: PathBuf,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

fn format_line(number: usize, word: &str) -> String {
    format!("line {number} is {word}\n")
}

async fn get_json(client: &ApiClient, path: &str) -> Result<Value> {
    client.call_json("GET".parse()?, path, None).await
}

/// Returns the path of the edit's status.
async fn change_line(client: &ApiClient, number: usize) -> Result<String> {
    let winner = get_json(client, VIDEO_PATH).await?;
    let synopsis = (winner["synopsis"].as_str().context("no synopsis")?)
        .replace(&format_line(number, "old"), &format_line(number, "new"));
    let body = json!({ "synopsis": synopsis, "parent": winner["edit_id"] });
    let status = client
        .call_json("PATCH".parse()?, VIDEO_PATH, Some(&body))
        .await?;
    Ok(format!(
        "/v1/edits/{}",
        status["edit_id"].as_str().context("no edit_id")?
    ))
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let mut specs = describe_peers(&[(Role::Moderator, 1), (Role::Member, options.members)]);
    if options.two_sites {
        specs
            .iter_mut()
            .for_each(|spec| spec.site = spec.site % 2 * 4);
    }
    let cluster = &Cluster::launch(ClusterOptions::new(&options.binary), &specs, &[]).await?;
    let observer = cluster.get_client(0)?;
    let synopsis: String = (0..options.edits)
        .map(|number| format_line(number, "old"))
        .collect();
    let body = json!({ "title": "A busy video", "synopsis": synopsis });
    observer
        .call_json("PUT".parse()?, VIDEO_PATH, Some(&body))
        .await?;
    sleep(SETTLING_TIME).await;

    let mut time = Instant::now();
    let submissions = (0..options.edits).map(|number| {
        time += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / options.rate);
        let (time, author) = (time, rng.random_range(1..=options.members));
        async move {
            sleep_until(time).await;
            let client = cluster.get_client(author)?;
            let path = poll_until(TIMEOUT, Duration::from_millis(1), || {
                change_line(&client, number)
            })
            .await?;
            anyhow::Ok((client, path))
        }
    });
    let edits = try_join_all(submissions).await?;
    sleep(SETTLING_TIME).await;
    cluster.wait_for_convergence(TIMEOUT).await?;

    let winner = get_json(&observer, VIDEO_PATH).await?;
    let synopsis = winner["synopsis"].as_str().context("no synopsis")?;
    let mut counts = BTreeMap::<String, f64>::new();
    for (number, (client, path)) in edits.iter().enumerate() {
        let presence = if synopsis.contains(&format_line(number, "new")) {
            "present"
        } else {
            "absent"
        };
        let status = get_json(client, path).await?;
        *counts
            .entry(format!(
                "{presence}, {}",
                status["outcome"].as_str().unwrap_or("no outcome")
            ))
            .or_default() += 1.0;
    }
    for peer in 0..=options.members {
        for (name, value) in cluster.get_client(peer)?.get_counters().await? {
            if ["reapplications", "edit_conflicts", "\"versions\""]
                .iter()
                .any(|part| name.contains(part))
            {
                *counts.entry(name).or_default() += value;
            }
        }
    }
    println!("{}", json!(counts));
    Ok(())
}
