//! Transfer reports between real processes.

use bifrost_testbed::client::Method;
use bifrost_trace::StopMode;

use super::*;

const GIGABYTE: u64 = 1_000_000_000;
const VIEWER: usize = 1;
const REPORTER: usize = 2;
const SOURCE: usize = 3;

async fn record_download(cluster: &Cluster, peer: usize, partner: usize, bytes: u64) -> Result<()> {
    let client = cluster.get_client(peer)?;
    client
        .post_transfers(&[(cluster.get_peer_id(partner), 0, bytes)])
        .await
}

async fn wait_until_credited(
    cluster: &Cluster,
    viewer: usize,
    peer: usize,
    expected_bytes: u64,
) -> Result<()> {
    poll_until(TIMEOUT, POLL_INTERVAL, || async {
        let client = cluster.get_client(viewer)?;
        let credit_bytes = client.get_credit_bytes(cluster.get_peer_id(peer)).await?;
        ensure!(
            credit_bytes == expected_bytes,
            "peer {viewer} credits peer {peer} with {credit_bytes} bytes"
        );
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn second_hand_credit_follows_updates_and_survives_a_kill_and_a_wipe() -> Result<()> {
    let cluster =
        launch_cluster(&[(Role::Moderator, 1), (Role::Member, 7), (Role::Guest, 4)]).await?;
    record_download(&cluster, VIEWER, REPORTER, 10 * GIGABYTE).await?;
    for count in 1..=2 {
        record_download(&cluster, REPORTER, SOURCE, GIGABYTE).await?;
        wait_until_credited(&cluster, VIEWER, SOURCE, count * GIGABYTE).await?;
    }

    cluster.stop_peer(REPORTER, StopMode::Kill).await?;
    let late_viewer = 11;
    record_download(&cluster, late_viewer, REPORTER, GIGABYTE).await?;
    wait_until_credited(&cluster, late_viewer, SOURCE, GIGABYTE / 2).await?;

    // A confirmed transfer is on disk, so it is there as soon as the API listens again.
    record_download(&cluster, VIEWER, REPORTER, 2 * GIGABYTE).await?;
    cluster.stop_peer(VIEWER, StopMode::Kill).await?;
    let client = cluster.start_peer(VIEWER).await?;
    assert_eq!(
        client
            .get_credit_bytes(cluster.get_peer_id(REPORTER))
            .await?,
        6 * GIGABYTE
    );

    cluster.stop_peer(REPORTER, StopMode::Wipe).await?;
    cluster.start_peer(REPORTER).await?;
    wait_until_credited(&cluster, REPORTER, SOURCE, GIGABYTE).await?;
    record_download(&cluster, REPORTER, SOURCE, GIGABYTE).await?;
    wait_until_credited(&cluster, VIEWER, SOURCE, 3 * GIGABYTE).await
}

async fn wait_for_verdict(cluster: &Cluster, subject: usize, expected: [&str; 2]) -> Result<()> {
    let path = format!(
        "/v1/reputation/{}?ask_neighbors=true",
        cluster.get_peer_id(subject)
    );
    poll_until(TIMEOUT, POLL_INTERVAL, || async {
        let document = cluster
            .get_client(VIEWER)?
            .call_json(Method::GET, &path, None)
            .await?;
        ensure!(
            document["verdict"] == expected[0] && document["reason_code"] == expected[1],
            "{document}"
        );
        Ok(())
    })
    .await
}

/// Logs a transfer at both of its ends.
async fn record_transfer(
    cluster: &Cluster,
    sender: usize,
    receiver: usize,
    bytes: u64,
) -> Result<()> {
    let upload = (cluster.get_peer_id(receiver), bytes, 0);
    cluster
        .get_client(sender)?
        .post_transfers(&[upload])
        .await?;
    record_download(cluster, receiver, sender, bytes).await
}

#[tokio::test(flavor = "multi_thread")]
async fn verdicts_rest_on_the_subjects_own_report_and_on_the_neighbors_votes() -> Result<()> {
    let [reporter, uploader, downloader, free_rider] = [0, 2, 3, 4];
    let cluster = launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    for (sender, receiver, megabytes) in [
        (uploader, VIEWER, 100),
        (uploader, reporter, 4000),
        (VIEWER, downloader, 40),
        (downloader, reporter, 4000),
        (downloader, free_rider, 100),
        (free_rider, VIEWER, 60),
        (reporter, free_rider, 20_000),
    ] {
        record_transfer(&cluster, sender, receiver, megabytes * 1_000_000).await?;
    }
    let slander = (cluster.get_peer_id(downloader), 900 * GIGABYTE, 0);
    cluster
        .get_client(uploader)?
        .post_transfers(&[slander])
        .await?;
    wait_for_verdict(&cluster, uploader, ["fair", "confirmed"]).await?;
    wait_for_verdict(&cluster, free_rider, ["unfair", "low_ratio"]).await?;
    wait_for_verdict(&cluster, downloader, ["unknown", "too_little_backing"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn report_counts_for_nothing_while_its_reporter_is_blocked() -> Result<()> {
    let cluster = launch_cluster(&[(Role::Moderator, 1), (Role::Member, 3)]).await?;
    record_transfer(&cluster, SOURCE, REPORTER, GIGABYTE).await?;
    record_transfer(&cluster, REPORTER, VIEWER, 2 * GIGABYTE).await?;
    wait_until_credited(&cluster, VIEWER, SOURCE, GIGABYTE).await?;
    let path = format!("/v1/roles/{}", cluster.get_peer_id(REPORTER));
    for (role, expected_bytes, expected_verdict) in [
        ("blocked", 0, ["unknown", "blocked"]),
        ("member", GIGABYTE, ["fair", "confirmed"]),
    ] {
        let body = serde_json::json!({ "role": role });
        cluster
            .get_client(0)?
            .call_json(Method::PUT, &path, Some(&body))
            .await?;
        wait_until_credited(&cluster, VIEWER, SOURCE, expected_bytes).await?;
        cluster.stop_peer(VIEWER, StopMode::Term).await?;
        cluster.start_peer(VIEWER).await?;
        wait_for_verdict(&cluster, REPORTER, expected_verdict).await?;
        wait_until_credited(&cluster, VIEWER, SOURCE, expected_bytes).await?;
    }
    Ok(())
}
