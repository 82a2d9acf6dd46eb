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

#[tokio::test(flavor = "multi_thread")]
async fn witnesses_move_a_negative_score_towards_zero_and_give_no_credit() -> Result<()> {
    const WITNESS: usize = 0;
    let cluster = launch_cluster(&[(Role::Moderator, 1), (Role::Member, 2)]).await?;
    let subject = "aa".repeat(32);
    let (viewer, witness) = (cluster.get_client(VIEWER)?, cluster.get_client(WITNESS)?);
    viewer.post_transfers(&[(&subject, 200_000, 0)]).await?;
    witness.post_transfers(&[(&subject, 0, GIGABYTE)]).await?;
    let path = format!("/v1/reputation/{subject}");
    let plain = viewer.call_json(Method::GET, &path, None).await?;
    assert!(plain["score"].as_f64() < Some(-0.98), "{plain}");
    let polled = poll_until(TIMEOUT, POLL_INTERVAL, || async {
        let path = format!("{path}?ask_neighbors=true");
        let document = viewer.call_json(Method::GET, &path, None).await?;
        ensure!(
            document["neighbor_poll"]["witness_count"] == 1,
            "{document}"
        );
        Ok(document)
    })
    .await?;
    assert!(
        polled["score"]
            .as_f64()
            .is_some_and(|score| (-0.5..-0.49).contains(&score)),
        "{polled}"
    );
    assert_eq!(
        (&polled["credit_bytes"], &polled["verdict"]),
        (&0.into(), &"unknown".into())
    );
    Ok(())
}
