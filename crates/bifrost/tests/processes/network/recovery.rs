//! A returning peer never answers with a stale winner, whatever happened to its disk.

use bifrost_testbed::client::{StatusCode, has_status};
use bifrost_trace::StopMode;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::*;

const VIDEO_COUNT: usize = 1000;
const ROUND_COUNT: usize = 5;

/// Edits every video once, always at the same one of 4 members. Returns the versions by video.
async fn edit_all_videos(cluster: &Cluster, title: &str) -> Result<Vec<String>> {
    let edit_video = async |number: usize| {
        let status = put_title(cluster, 1 + number % 4, number, title, TIMEOUT).await?;
        ensure!(status.is_saved(), "{status:?}");
        Ok(status.version)
    };
    stream::iter(0..VIDEO_COUNT)
        .map(edit_video)
        .buffered(64)
        .try_collect()
        .await
}

/// Reads every video, from the moment that the API listens. Only 503 may precede the right answer.
async fn check_answers_from_start(
    cluster: &Cluster,
    peer: usize,
    versions: &[String],
) -> Result<()> {
    let client = cluster.start_peer(peer).await?;
    let deadline = std::time::Instant::now() + TIMEOUT;
    for (number, expected_version) in versions.iter().enumerate() {
        let winner = loop {
            match client.get_video(&make_video_id(number)).await {
                Err(error) if has_status(&error, StatusCode::SERVICE_UNAVAILABLE) => {
                    ensure!(
                        std::time::Instant::now() < deadline,
                        "peer {peer} stays syncing"
                    );
                }
                result => break result?,
            }
        };
        let version = winner.map(|winner| winner.id.version);
        assert_eq!(
            version.as_ref(),
            Some(expected_version),
            "peer {peer}, video {number}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_wiped_and_restored_peers_catch_up_on_5000_edits() -> Result<()> {
    let cluster = launch_cluster(&[(Role::Moderator, 1), (Role::Member, 8)]).await?;
    let (killed_peer, wiped_peer, restored_peer) = (6, 7, 8);
    let mut versions = edit_all_videos(&cluster, "old").await?;
    cluster.wait_for_convergence(TIMEOUT).await?;
    cluster.stop_peer(killed_peer, StopMode::Kill).await?;
    cluster.stop_peer(restored_peer, StopMode::Term).await?;
    cluster.snapshot_disk(restored_peer)?;
    cluster.start_peer(restored_peer).await?;
    for round in 0..ROUND_COUNT {
        versions = edit_all_videos(&cluster, &format!("round {round}")).await?;
    }
    let digest = cluster.wait_for_convergence(TIMEOUT).await?;
    cluster.stop_peer(wiped_peer, StopMode::Wipe).await?;
    cluster.stop_peer(restored_peer, StopMode::Kill).await?;
    cluster.restore_disk(restored_peer)?;
    tokio::try_join!(
        check_answers_from_start(&cluster, killed_peer, &versions),
        check_answers_from_start(&cluster, wiped_peer, &versions),
        check_answers_from_start(&cluster, restored_peer, &versions),
    )?;
    assert_eq!(cluster.wait_for_convergence(TIMEOUT).await?, digest);
    assert_eq!(
        cluster.get_client(wiped_peer)?.get_status().await?.role,
        "member"
    );
    Ok(())
}
