//! Times reads and edits of single videos at a peer that is syncing.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bifrost_record::VerifiedEdit;
use bifrost_testbed::client::{ApiClient, StatusCode, has_status};
use bifrost_trace::Description;
use bifrost_trace::measure::Distribution;
use serde_json::json;

const CALL_INTERVAL: Duration = Duration::from_millis(50);

/// Alternately reads and edits the videos of `missed_winners`, from the peer's first fetched winner
/// until it is ready. A refused call counts as a miss, and a stale answer is an error.
pub async fn measure_latencies(
    client: ApiClient,
    missed_winners: Vec<VerifiedEdit>,
) -> Result<serde_json::Value> {
    while !(client.get_counters().await?.into_iter()).any(|(name, _)| name.contains("pulled_edits"))
    {
        tokio::time::sleep(CALL_INTERVAL).await;
    }
    let [mut reads, mut edits] = <[Distribution; 2]>::default();
    let editable_winners = missed_winners.iter().filter(|edit| !edit.is_protected());
    for (index, winner) in editable_winners.enumerate() {
        let (video, started_at) = (winner.video().to_string(), Instant::now());
        let (latencies, result) = if index % 2 == 0 {
            (&mut reads, read_video(&client, &video, winner).await)
        } else {
            let description = Description {
                title: format!("Edited while syncing {}", crate::catalog::read_unix_ms()),
                tags: winner.body.tags.clone(),
                synopsis: winner.body.synopsis.clone(),
            };
            let result = client
                .put_video(&video, &description, None, Duration::ZERO)
                .await;
            (&mut edits, result.map(drop))
        };
        let latency_us = started_at.elapsed().as_micros() as u64;
        if client.get_status().await?.is_ready() {
            break;
        }
        match result {
            Ok(()) => latencies.record_latency(latency_us),
            Err(error) if has_status(&error, StatusCode::SERVICE_UNAVAILABLE) => {
                latencies.record_miss()
            }
            Err(error) => return Err(error),
        }
        tokio::time::sleep(CALL_INTERVAL).await;
    }
    Ok(json!({ "reads": reads.summarize(), "edits": edits.summarize() }))
}

async fn read_video(client: &ApiClient, video: &str, expected: &VerifiedEdit) -> Result<()> {
    let shown_id = client
        .get_video(video)
        .await?
        .map(|winner| winner.id.edit_id);
    ensure!(
        shown_id == Some(expected.id().to_string()),
        "{video} is stale while syncing"
    );
    Ok(())
}
