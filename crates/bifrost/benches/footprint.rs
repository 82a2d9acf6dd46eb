//! Measures a member's process with the full catalog: its start, its usage at 300 edits a minute,
//! lookups and searches. Each phase prints one JSON line.

#[expect(dead_code, reason = "the module belongs to another benchmark")]
#[path = "catch_up/catalog.rs"]
mod catalog;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bifrost_protocol::sync::make_checkpoint;
use bifrost_testbed::client::{ApiClient, Method};
use bifrost_testbed::cluster::{
    Cluster, ClusterOptions, ProcessUsage, describe_peers, poll_until, read_process_usage,
};
use bifrost_trace::workload::{Workload, WorkloadOptions};
use bifrost_trace::{Action, Description, Role, StopMode};
use clap::Parser;
use rand::seq::IndexedRandom;
use serde_json::json;

use catalog::{Authors, Stores, read_unix_ms};

const TIMEOUT: Duration = Duration::from_secs(3600);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const PEERS: [usize; 2] = [0, SUBJECT];
/// The measured peer.
const SUBJECT: usize = 1;
const COMMON_WORDS: [&str; 8] = ["the", "of", "and", "to", "a", "in", "his", "is"];

/// The name of a kind of query, its sample count, and its text for a description.
type QueryKind = (&'static str, usize, fn(&Description) -> String);

const QUERY_KINDS: [QueryKind; 4] = [
    ("title", 200, |description| description.title.clone()),
    ("title_with_typo", 200, |description| {
        description.title.replacen('e', "q", 1)
    }),
    ("24_synopsis_words", 200, |description| {
        let text = Vec::from_iter(description.synopsis.split_whitespace().take(24)).join(" ");
        text[..text.floor_char_boundary(bifrost_store::MAX_QUERY_BYTES)].to_owned()
    }),
    ("phrase_of_common_words", 30, |_| {
        let words = Vec::from_iter(COMMON_WORDS.sample(&mut rand::rng(), 4).copied());
        format!("\"{}\"", words.join(" "))
    }),
];

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2_000_000)]
    videos: usize,
    #[arg(long, default_value_t = 40_000)]
    authors: usize,
    /// How long edits arrive
    #[arg(long, default_value_t = 120)]
    duration_s: u64,
    /// Leave out the searches, whose index takes minutes to build
    #[arg(long)]
    no_search: bool,
    /// JSON Lines of real descriptions. Without it, the text is synthetic
    #[arg(long)]
    corpus: Option<PathBuf>,
    /// Set by `cargo bench`. Without it nothing runs
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if !arguments.bench {
        return Ok(());
    }
    let workload = Workload::generate(&WorkloadOptions {
        catalog_size: arguments.videos,
        corpus: arguments.corpus,
        duration_s: arguments.duration_s,
        online_share: 1.0,
        peer_count: arguments.authors,
        uploaders_per_peer: 0,
        ..WorkloadOptions::default()
    })?;
    let cluster = create_cluster(&workload, arguments.videos).await?;
    cluster.start_peer(0).await?;
    let subject = measure_phase(&cluster, "start", cluster.start_peer(SUBJECT)).await?;
    cluster.wait_for_convergence(TIMEOUT).await?;
    measure_phase(&cluster, "edits", replay_edits(&cluster, &workload)).await?;

    let draw_video = || workload.generate_seed(rand::random_range(0..arguments.videos));
    let paths = (0..2000).map(|_| format!("/v1/videos/{}", draw_video().video));
    time_calls(&subject, "lookup", paths).await?;
    if arguments.no_search {
        return Ok(());
    }
    let search = || subject.call_json(Method::GET, "/v1/search?q=a", None);
    measure_phase(
        &cluster,
        "indexing",
        poll_until(TIMEOUT, SAMPLE_INTERVAL, search),
    )
    .await?;
    for (name, sample_count, make_query) in QUERY_KINDS {
        let paths = (0..sample_count).map(|_| {
            let query = make_query(&draw_video().description);
            let encoded_query =
                String::from_iter(form_urlencoded::byte_serialize(query.as_bytes()));
            format!("/v1/search?q={encoded_query}")
        });
        time_calls(&subject, name, paths).await?;
    }
    Ok(())
}

/// Returns stopped peers that have the catalog and the grants of `workload`.
async fn create_cluster(workload: &Workload, video_count: usize) -> Result<Cluster> {
    let specs = describe_peers(&[(Role::Moderator, 1), (Role::Member, 1)]);
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_bifrost"));
    let cluster = Cluster::launch(options, &specs, &[]).await?;
    cluster.stop_peers(&PEERS, StopMode::Term).await?;
    let directories = PEERS.map(|peer| cluster.get_data_directory(peer));
    let owner = bifrost_node::load(&directories[0])?;
    let community = owner.ticket.charter.community_id();
    let mut stores = Stores::open(directories.into(), community, &Default::default())?;
    Authors::new(owner.identity, community, workload).write_seeds(
        workload,
        video_count,
        &mut stores,
    )?;
    stores.write_all(&[make_checkpoint(read_unix_ms())]);
    stores.close()?;
    Ok(cluster)
}

/// Submits the edits of `workload` at the other peer, each at its time.
async fn replay_edits(cluster: &Cluster, workload: &Workload) -> Result<()> {
    let (editor, started_at) = (cluster.get_client(0)?, tokio::time::Instant::now());
    for event in &workload.events {
        if let Action::Edit {
            video, description, ..
        } = &event.action
        {
            tokio::time::sleep_until(started_at + Duration::from_millis(event.t_ms)).await;
            editor
                .put_video(video, description, Some(false), Duration::ZERO)
                .await?;
        }
    }
    cluster.wait_for_convergence(TIMEOUT).await.map(drop)
}

/// Prints the duration of `phase`, and the subject's usage during it.
async fn measure_phase<T>(
    cluster: &Cluster,
    name: &str,
    phase: impl Future<Output = Result<T>>,
) -> Result<T> {
    let read_usage = || -> ProcessUsage {
        (cluster.get_process_id(SUBJECT).and_then(read_process_usage)).unwrap_or_default()
    };
    let (before, started_at, mut peak_bytes) = (read_usage(), Instant::now(), 0);
    let mut phase = std::pin::pin!(phase);
    let result = loop {
        let result = tokio::time::timeout(SAMPLE_INTERVAL, &mut phase).await;
        peak_bytes = read_usage().private_bytes.max(peak_bytes);
        if let Ok(result) = result {
            break result?;
        }
    };
    let (after, seconds) = (read_usage(), started_at.elapsed().as_secs_f64());
    let written_bytes = after.disk_written_bytes - before.disk_written_bytes;
    let report = json!({
        "phase": name,
        "seconds": seconds,
        "cpu_percent": (after.cpu_us - before.cpu_us) as f64 / 1e4 / seconds,
        "peak_private_mib": peak_bytes >> 20,
        "written_gb_per_day": written_bytes as f64 / 1e9 * 86_400.0 / seconds,
    });
    println!("{report}");
    Ok(result)
}

async fn time_calls(
    client: &ApiClient,
    name: &str,
    paths: impl Iterator<Item = String>,
) -> Result<()> {
    let mut durations = Vec::new();
    for path in paths {
        let started_at = Instant::now();
        client
            .call_json(Method::GET, &path, None)
            .await
            .context(path)?;
        durations.push(started_at.elapsed());
    }
    durations.sort_unstable();
    let [p50_ms, p99_ms] =
        [50, 99].map(|percent| durations[durations.len() * percent / 100].as_secs_f64() * 1e3);
    println!(
        "{}",
        json!({ "phase": name, "p50_ms": p50_ms, "p99_ms": p99_ms })
    );
    Ok(())
}
