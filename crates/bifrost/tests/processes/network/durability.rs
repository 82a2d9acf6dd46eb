//! An edit is saved, then shown by every peer.

use bifrost_trace::StopMode;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn edit_at_any_of_50_peers_is_saved_and_shown_even_without_moderators() -> Result<()> {
    let cluster =
        launch_cluster(&[(Role::Moderator, 2), (Role::Member, 38), (Role::Guest, 10)]).await?;
    for author in 0..50 {
        let status = put_title(&cluster, author, author, "first", TIMEOUT).await?;
        list_custodians(&cluster, author, &status);
        wait_until_shown(&cluster, author, &status).await?;
    }
    cluster.stop_peers(&[0, 1], StopMode::Term).await?;
    for guest in 40..50 {
        let status = put_title(&cluster, guest, guest - 30, "second", TIMEOUT).await?;
        list_custodians(&cluster, guest, &status);
        wait_until_shown(&cluster, guest - 30, &status).await?;
    }
    cluster.wait_for_convergence(TIMEOUT).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn third_custodian_alone_brings_an_edit_to_everyone() -> Result<()> {
    let cluster = launch_cluster(&[(Role::Moderator, 1), (Role::Member, 9)]).await?;
    let (author, holders, others) = (1, [1, 2, 3, 4], [0, 5, 6, 7, 8, 9]);
    cluster.stop_peers(&others, StopMode::Term).await?;
    let status = put_title(&cluster, author, 0, "survivor", TIMEOUT).await?;
    assert_eq!(list_custodians(&cluster, author, &status), holders[1..]);
    cluster.stop_peers(&holders[..3], StopMode::Wipe).await?;
    cluster.stop_peer(4, StopMode::Kill).await?;
    for peer in others {
        cluster.start_peer(peer).await?;
    }
    cluster.wait_for_convergence(TIMEOUT).await?;
    assert!(
        cluster
            .get_client(0)?
            .get_video(&make_video_id(0))
            .await?
            .is_none()
    );
    cluster.start_peer(4).await?;
    wait_until_shown(&cluster, 0, &status).await
}
