//! The testbed's audit of saved changes, on edits that lose in known ways. Several of the defects
//! in `experiments/planted-defects` must fail this test.

use bifrost_testbed::check::audit_changes;
use bifrost_testbed::client::Method;

use super::*;

const WINNER: usize = 1;
const LOSER: usize = 4;
const BASE_TITLE: &str = "one two three four five six seven eight nine ten";
/// An overlap, a change of punctuation, an addition with a removal, and a change of a video that
/// is deleted meanwhile.
const LOSING_TITLES: [&str; 4] = [
    "one two three four five six seven eight nine mine",
    "one, two three four five six seven eight nine ten",
    "zero one two three four five seven eight nine ten",
    "first two three four five six seven eight nine ten",
];

#[tokio::test(flavor = "multi_thread")]
async fn audit_accounts_for_every_losing_edit() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    for number in 0..LOSING_TITLES.len() {
        let status = put_title(cluster, 2, number, BASE_TITLE, TIMEOUT).await?;
        wait_until_shown(cluster, number, &status).await?;
    }
    (cluster.get_emulator()).set_partition(&[vec![LOSER], vec![0, 1, 2, 3]], false);
    let mut edit_ids = Vec::new();
    for (number, title) in LOSING_TITLES.into_iter().enumerate() {
        let status = put_title(cluster, LOSER, number, title, Duration::ZERO).await?;
        edit_ids.push(status.edit_id);
    }
    for number in 0..LOSING_TITLES.len() {
        for word in ["other", "theirs"] {
            put_title(
                cluster,
                WINNER,
                number,
                &BASE_TITLE.replace("ten", word),
                TIMEOUT,
            )
            .await?;
        }
    }
    let path = format!("/v1/videos/{}", make_video_id(3));
    (cluster.get_client(WINNER)?)
        .call_json(Method::DELETE, &path, None)
        .await?;
    cluster.get_emulator().heal_partition();

    let author = cluster.get_client(LOSER)?;
    cluster.wait_for_convergence(TIMEOUT).await?;
    for id in &edit_ids {
        let path = format!("/v1/edits/{id}?local=true");
        poll_until(TIMEOUT, POLL_INTERVAL, || async {
            // The audit must report a call that fails.
            let status = author.call_json(Method::GET, &path, None).await;
            ensure!(!status.is_ok_and(|status| status["outcome"] == "waiting"));
            Ok(())
        })
        .await?;
    }
    cluster.wait_for_convergence(TIMEOUT).await?;
    for (number, id) in edit_ids.into_iter().enumerate() {
        let findings = audit_changes(&make_video_id(number), &[(id.clone(), author.clone())]).await;
        assert!(findings.iter().any(|(other_id, _)| *other_id == id));
        for (_, finding) in findings {
            let (rule, is_satisfied) = finding.check_rule(false);
            assert!(is_satisfied, "{rule}: video {number} has {finding:?}");
        }
    }
    Ok(())
}
