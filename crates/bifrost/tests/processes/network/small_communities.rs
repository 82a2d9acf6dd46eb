//! Communities of 1, 2 and 4 peers, before and after all of them restart.

use bifrost_testbed::client::{Method, StatusCode};
use bifrost_trace::StopMode;

use super::*;

/// The timeout of an edit that cannot be saved.
const QUEUED_TIMEOUT: Duration = Duration::from_millis(200);

async fn restart_all_peers(cluster: &Cluster, mode: StopMode) -> Result<()> {
    let peers = cluster.list_managed_peers();
    cluster.stop_peers(&peers, mode).await?;
    for peer in peers {
        cluster.start_peer(peer).await?;
    }
    cluster.wait_for_convergence(TIMEOUT).await.map(drop)
}

async fn wait_for_acknowledgements(
    cluster: &Cluster,
    author: usize,
    edit_id: &str,
    expected_count: usize,
) -> Result<()> {
    poll_until(TIMEOUT, POLL_INTERVAL, || async {
        let status = cluster.get_client(author)?.get_local_edit(edit_id).await?;
        let progress = status.map(|status| (status.acknowledged_by.len(), status.is_saved()));
        ensure!(
            progress == Some((expected_count, expected_count == 3)),
            "{progress:?}"
        );
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn lone_founder_is_ready_at_once_and_shows_its_queued_edits() -> Result<()> {
    let cluster = launch_cluster(&[(Role::Moderator, 1)]).await?;
    let status = put_title(&cluster, 0, 0, "alone", Duration::ZERO).await?;
    assert_eq!((&*status.state, &*status.visibility), ("queued", "shown"));
    for mode in [StopMode::Kill, StopMode::Term] {
        cluster.stop_peer(0, mode).await?;
        let client = cluster.start_peer(0).await?;
        assert!(client.get_status().await?.is_ready());
        assert_eq!(
            client.get_local_edit(&status.edit_id).await?.as_ref(),
            Some(&status)
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn two_peers_share_queued_edits_and_need_each_other_to_become_ready() -> Result<()> {
    let cluster = launch_cluster(&[(Role::Moderator, 1), (Role::Member, 1)]).await?;
    let status = put_title(&cluster, 1, 0, "pair", QUEUED_TIMEOUT).await?;
    wait_for_acknowledgements(&cluster, 1, &status.edit_id, 1).await?;
    wait_until_shown(&cluster, 0, &status).await?;

    cluster.stop_peers(&[0, 1], StopMode::Kill).await?;
    let client = cluster.start_peer(0).await?;
    let path = format!("/v1/videos/{}", make_video_id(0));
    let response = client.build_request(Method::GET, &path).send().await?;
    assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
    assert!(response.headers().contains_key("retry-after"));
    let local_copy = client
        .call_json(Method::GET, &format!("{path}?local=true"), None)
        .await?;
    assert_eq!(local_copy["edit_id"], status.edit_id);

    cluster.start_peer(1).await?;
    wait_until_shown(&cluster, 0, &status).await?;
    cluster.wait_for_convergence(TIMEOUT).await?;
    let status = put_title(&cluster, 0, 1, "after the restart", QUEUED_TIMEOUT).await?;
    assert!(!status.is_saved());
    wait_until_shown(&cluster, 1, &status).await
}

#[tokio::test(flavor = "multi_thread")]
async fn four_peers_save_edits_and_retry_a_queued_one_across_a_restart() -> Result<()> {
    let cluster =
        launch_cluster(&[(Role::Moderator, 1), (Role::Member, 2), (Role::Guest, 1)]).await?;
    for author in 0..4 {
        let status = put_title(&cluster, author, author, "before", TIMEOUT).await?;
        list_custodians(&cluster, author, &status);
        wait_until_shown(&cluster, author, &status).await?;
    }
    cluster.stop_peer(3, StopMode::Term).await?;
    let queued_status = put_title(&cluster, 1, 4, "queued", QUEUED_TIMEOUT).await?;
    wait_for_acknowledgements(&cluster, 1, &queued_status.edit_id, 2).await?;
    for mode in [StopMode::Kill, StopMode::Term] {
        restart_all_peers(&cluster, mode).await?;
        wait_for_acknowledgements(&cluster, 1, &queued_status.edit_id, 3).await?;
        wait_until_shown(&cluster, 4, &queued_status).await?;
        let status = put_title(&cluster, 3, 0, &format!("after {mode:?}"), TIMEOUT).await?;
        list_custodians(&cluster, 3, &status);
        wait_until_shown(&cluster, 0, &status).await?;
    }
    Ok(())
}
