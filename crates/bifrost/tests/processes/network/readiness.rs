//! What a peer refuses while it may be outdated, the overrides, and the warnings.

use bifrost_testbed::client::Method;
use bifrost_trace::StopMode;
use serde_json::{Value, json};

use super::*;

/// Returns the problem's `code`, or `ok`.
async fn get_reply_code(
    cluster: &Cluster,
    peer: usize,
    method: Method,
    path: &str,
    body: Value,
) -> Result<String> {
    let request = cluster.get_client(peer)?.build_request(method, path);
    let bytes = request.body(body.to_string()).send().await?.bytes().await?;
    let reply: Value = serde_json::from_slice(&bytes)?;
    Ok(reply["code"].as_str().unwrap_or("ok").to_owned())
}

async fn wait_for_status(
    cluster: &Cluster,
    peer: usize,
    pointer: &str,
    expected: Value,
) -> Result<()> {
    poll_until(TIMEOUT, POLL_INTERVAL, || async {
        let status = cluster
            .get_client(peer)?
            .call_json(Method::GET, "/v1/status", None)
            .await?;
        ensure!(status.pointer(pointer) == Some(&expected), "{status}");
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_peer_refuses_every_read_until_its_user_overrides_that() -> Result<()> {
    let cluster = launch_cluster(&[(Role::Moderator, 1)]).await?;
    cluster.stop_peer(0, StopMode::Term).await?;
    cluster.snapshot_disk(0)?;
    cluster.restore_disk(0)?;
    cluster.start_peer(0).await?;
    let reputation = format!("reputation/{}", cluster.get_peer_id(0));
    let resources = [
        "roles",
        "blocks",
        "policy",
        "transfers",
        "changes",
        &reputation,
    ];
    let read_all = async |query: &str| {
        let paths = resources.map(|resource| format!("/v1/{resource}{query}"));
        let reads =
            (paths.iter()).map(|path| get_reply_code(&cluster, 0, Method::GET, path, json!({})));
        futures_util::future::try_join_all(reads).await
    };
    assert_eq!(read_all("").await?, ["syncing"; 6]);
    assert_eq!(read_all("?local=true").await?, ["ok"; 6]);
    wait_for_status(&cluster, 0, "/sync/disk", json!("replaced")).await?;
    cluster.run_subcommand(0, "roles", &["--local"]).await?;
    cluster.run_subcommand(0, "invite", &[]).await?;
    cluster.run_subcommand(0, "assume-current", &[]).await?;
    cluster.stop_peer(0, StopMode::Kill).await?;
    cluster.start_peer(0).await?;
    assert_eq!(read_all("").await?, ["ok"; 6]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn disconnected_moderator_needs_an_override_for_fixes_and_blocks_only() -> Result<()> {
    let cluster = launch_cluster(&[(Role::Moderator, 1), (Role::Member, 1)]).await?;
    cluster.stop_peer(1, StopMode::Term).await?;
    wait_for_status(&cluster, 0, "/is_disconnected", json!(true)).await?;
    let video_path = format!("/v1/videos/{}?timeout_ms=0", make_video_id(0));
    let block_path = format!("/v1/blocks/{}?", cluster.get_peer_id(1));
    let put = async |path: &str, body: &Value| {
        get_reply_code(&cluster, 0, Method::PUT, path, body.clone()).await
    };
    assert_eq!(put(&video_path, &json!({ "title": "new" })).await?, "ok");
    for (path, body) in [
        (video_path, json!({ "title": "fix" })),
        (block_path, json!({})),
    ] {
        assert_eq!(put(&path, &body).await?, "disconnected");
        assert_eq!(put(&format!("{path}&local=true"), &body).await?, "ok");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn woken_peer_answers_no_read_from_before_its_pause() -> Result<()> {
    let cluster = launch_cluster(&[(Role::Moderator, 1), (Role::Member, 1)]).await?;
    let status = put_title(&cluster, 0, 0, "old", Duration::ZERO).await?;
    wait_until_shown(&cluster, 0, &status).await?;
    cluster.pause_peer(1)?;
    cluster.stop_peer(0, StopMode::Kill).await?;
    tokio::time::sleep(Duration::from_secs(12)).await;
    cluster.resume_peer(1)?;
    let path = format!("/v1/videos/{}", make_video_id(0));
    assert_eq!(
        get_reply_code(&cluster, 1, Method::GET, &path, json!({})).await?,
        "syncing"
    );
    let (local_path, patch) = (
        format!("{path}?local=true&timeout_ms=0"),
        json!({ "title": "offline" }),
    );
    assert_eq!(
        get_reply_code(&cluster, 1, Method::PATCH, &local_path, patch).await?,
        "ok"
    );
    cluster.start_peer(0).await?;
    cluster.wait_for_convergence(TIMEOUT).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_peer_with_a_wrong_clock_warns() -> Result<()> {
    let cluster = launch_cluster(&[(Role::Moderator, 1), (Role::Member, 2)]).await?;
    cluster.stop_peer(2, StopMode::Term).await?;
    cluster.set_clock_offset(2, 3_600_000);
    cluster.start_peer(2).await?;
    wait_for_status(&cluster, 2, "/warnings/0/code", json!("clock_skew")).await?;
    wait_for_status(&cluster, 0, "/neighbor_count", json!(2)).await?;
    wait_for_status(&cluster, 0, "/warnings", json!([])).await
}
