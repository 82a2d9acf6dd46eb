//! Concurrent edits, the list of own edits, history and review, through the commands and the API.

use std::process::Command;

use anyhow::Context;
use bifrost_testbed::client::Method;
use bifrost_trace::StopMode;
use serde_json::{Value, json};

use super::*;

const OWNER: usize = 0;
const LAPTOP: usize = 4;

/// Runs `bifrost` with the space-separated `arguments`, and returns its JSON output.
fn run_command(cluster: &Cluster, peer: usize, arguments: &str) -> Result<Value> {
    let output = Command::new(env!("CARGO_BIN_EXE_bifrost"))
        .args(arguments.replace("VIDEO", &make_video_id(1)).split(' '))
        .args(["--json", "--data-dir"])
        .arg(cluster.get_data_directory(peer))
        .output()?;
    serde_json::from_slice(&output.stdout)
        .with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())
}

async fn wait_for_output(
    cluster: &Cluster,
    peer: usize,
    arguments: &str,
    predicate: impl Fn(&Value) -> bool,
) -> Result<Value> {
    poll_until(TIMEOUT, 5 * POLL_INTERVAL, || async {
        let output = run_command(cluster, peer, arguments)?;
        ensure!(predicate(&output), "`{arguments}` prints {output}");
        Ok(output)
    })
    .await
}

/// Runs a command that publishes an edit, and returns the edit's id once every peer shows it.
async fn publish_edit(cluster: &Cluster, peer: usize, arguments: &str) -> Result<String> {
    let status: EditStatus = serde_json::from_value(run_command(cluster, peer, arguments)?)?;
    wait_until_shown(cluster, 1, &status).await?;
    Ok(status.edit_id)
}

/// Waits until every peer shows `tags`. After a partition, an earlier edit can cause a conflict first.
async fn wait_for_tags(cluster: &Cluster, tags: &[&str]) -> Result<()> {
    for peer in cluster.list_online_honest_peers() {
        let has_tags = |winner: &Value| winner["tags"] == json!(tags);
        wait_for_output(cluster, peer, "show VIDEO --local", has_tags).await?;
    }
    Ok(())
}

fn list_values(items: &Value, name: &str) -> Value {
    (items.as_array().into_iter().flatten())
        .map(|item| item[name].clone())
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_edits_are_merged_resolved_or_dismissed() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    publish_edit(cluster, 1, "edit VIDEO --title Old --synopsis Old").await?;
    cluster
        .get_emulator()
        .set_partition(&[vec![LAPTOP], vec![0, 1, 2, 3]], false);
    for option in ["--title Mine", "--add-tag noir", "--synopsis Mine"] {
        run_command(cluster, LAPTOP, &format!("edit VIDEO {option} --timeout 0"))?;
    }
    for option in [
        "--title Theirs",
        "--synopsis Theirs",
        "--add-tag a",
        "--add-tag b",
    ] {
        run_command(cluster, 1, &format!("edit VIDEO {option}"))?;
    }
    cluster.get_emulator().heal_partition();
    wait_for_output(cluster, 2, "show VIDEO", |winner| {
        winner["tags"] == json!(["a", "b", "noir"])
    })
    .await?;
    let page = wait_for_output(cluster, LAPTOP, "edits", |page| {
        list_values(&page["edits"], "outcome") == json!(["conflict", "reapplied", "conflict"])
    })
    .await?;
    let get_id = |index: usize| page["edits"][index]["edit_id"].as_str().unwrap();
    assert_eq!(page["edits"][2]["conflict"]["fields"], json!(["title"]));
    for peer in [2, LAPTOP] {
        let history = run_command(cluster, peer, "history VIDEO")?;
        let versions = history["versions"].as_array().unwrap().iter();
        let conflicts = versions.filter(|version| version["relation"] == "conflict");
        assert!(
            conflicts
                .map(|version| &version["edit_id"])
                .eq([get_id(0), get_id(2)]),
            "{history}"
        );
    }
    let first_page = run_command(cluster, LAPTOP, "edits --outcome conflict --limit 1")?;
    let cursor = first_page["next_cursor"].as_str().unwrap();
    let last_page = run_command(
        cluster,
        LAPTOP,
        &format!("edits --outcome conflict --cursor {cursor}"),
    )?;
    assert_eq!(
        list_values(&last_page["edits"], "edit_id"),
        json!([get_id(2)])
    );

    for command in ["resolve", "dismiss"] {
        assert!(run_command(cluster, LAPTOP, &format!("{command} {}", get_id(1))).is_err());
    }
    let dismissed = run_command(cluster, LAPTOP, &format!("dismiss {}", get_id(0)))?;
    assert_eq!(dismissed["outcome"], "changed");
    publish_edit(cluster, LAPTOP, &format!("resolve {}", get_id(2))).await?;
    let winner = run_command(cluster, 2, "show VIDEO")?;
    assert_eq!(
        json!([winner["title"], winner["synopsis"], winner["tags"]]),
        json!(["Mine", "Theirs", ["a", "b", "noir"]])
    );
    assert_eq!(
        run_command(cluster, LAPTOP, "edits --outcome conflict")?["edits"],
        json!([])
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn newcomer_reads_the_history_and_reverts_to_another_author() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    cluster.stop_peer(LAPTOP, StopMode::Term).await?;
    publish_edit(cluster, 1, "edit VIDEO --title Good").await?;
    let tag_id = publish_edit(cluster, 1, "edit VIDEO --add-tag noir").await?;
    for title in ["Spam1", "Spam2"] {
        publish_edit(cluster, 2, &format!("edit VIDEO --title {title}")).await?;
    }
    cluster.start_peer(LAPTOP).await?;
    cluster.wait_for_convergence(TIMEOUT).await?;
    let page = run_command(cluster, LAPTOP, "history VIDEO --limit 3")?;
    assert_eq!(
        list_values(&page["versions"], "title"),
        json!(["Spam2", "Spam1", "Good"])
    );
    let cursor = page["next_cursor"].as_str().unwrap();
    let page = run_command(cluster, LAPTOP, &format!("history VIDEO --cursor {cursor}"))?;
    assert_eq!(
        list_values(&page["versions"], "relation"),
        json!(["ancestor"])
    );
    assert_eq!(page["next_cursor"], Value::Null);

    publish_edit(cluster, LAPTOP, "revert VIDEO").await?;
    publish_edit(cluster, 3, "edit VIDEO --add-tag drama").await?;
    publish_edit(cluster, LAPTOP, &format!("undo-edit {tag_id}")).await?;
    let winner = run_command(cluster, 1, "show VIDEO")?;
    assert_eq!(
        json!([winner["title"], winner["tags"]]),
        json!(["Good", ["drama"]])
    );
    assert!(run_command(cluster, LAPTOP, &format!("undo-edit {tag_id}")).is_err());

    publish_edit(cluster, 2, "edit VIDEO --title Spam3").await?;
    run_command(
        cluster,
        OWNER,
        &format!("rollback {}", cluster.get_peer_id(2)),
    )?;
    wait_for_output(cluster, 1, "show VIDEO", |winner| winner["title"] == "Good").await?;
    publish_edit(cluster, 1, "edit VIDEO --title Better").await?;
    let versions = &run_command(cluster, 3, "history VIDEO --limit 3")?["versions"];
    assert_eq!(
        list_values(versions, "relation"),
        json!(["current", "ancestor", "revoked", "ancestor"])
    );
    assert_eq!(versions[1]["restored_edit_id"], winner["edit_id"]);
    assert!(versions[1]["revocation_id"].is_string());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn returning_moderator_accepts_proposals_without_undoing_a_later_fix() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 2), (Role::Member, 3)]).await?;
    cluster.stop_peer(1, StopMode::Term).await?;
    publish_edit(cluster, OWNER, "fix VIDEO --title Wrong").await?;
    let mut ids = Vec::new();
    for (peer, option) in [
        (2, "--add-tag noir"),
        (3, "--add-tag 1940s"),
        (4, "--title Proposed"),
    ] {
        let proposal = run_command(cluster, peer, &format!("edit VIDEO {option}"))?;
        assert_eq!(proposal["outcome"], "waiting");
        ids.push(proposal["edit_id"].as_str().unwrap().to_owned());
    }
    publish_edit(cluster, OWNER, "fix VIDEO --title Corrected").await?;
    cluster.start_peer(1).await?;
    wait_for_output(cluster, 1, "review", |queue| queue["total_count"] == 3).await?;
    run_command(cluster, 1, &format!("reject {}", ids[1]))?;
    wait_for_output(cluster, 3, "edits", |page| {
        page["edits"][0]["outcome"] == "rejected"
    })
    .await?;
    for id in &ids[..2] {
        run_command(cluster, 1, &format!("accept {id}"))?;
    }
    let error = run_command(cluster, 1, &format!("accept {}", ids[2])).unwrap_err();
    assert!(
        error.to_string().contains("the same part of the title"),
        "{error}"
    );
    assert_eq!(run_command(cluster, 1, "show VIDEO")?["title"], "Corrected");
    run_command(cluster, 1, &format!("accept {} --overwrite", ids[2]))?;
    let winner = wait_for_output(cluster, 2, "show VIDEO", |winner| {
        winner["title"] == "Proposed"
    })
    .await?;
    assert_eq!(
        json!([winner["tags"], winner["protected"]]),
        json!([["noir", "1940s"], true])
    );
    wait_for_output(cluster, 3, "edits", |page| {
        page["edits"][0]["outcome"] == "included"
            && page["edits"][0]["review"]["decision"] == "accepted"
    })
    .await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn edit_of_a_video_that_an_import_has_not_delivered_merges_or_conflicts() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    (cluster.get_emulator()).set_partition(&[vec![LAPTOP], vec![0, 1, 2, 3]], false);
    let description = Description {
        title: "Imported".to_owned(),
        tags: Vec::new(),
        synopsis: "From the file.".to_owned(),
    };
    let videos = [1, 2].map(make_video_id);
    let rows = videos.iter().map(|video| (&**video, &description));
    cluster.get_client(OWNER)?.import_videos(rows).await?;
    for (video, title) in videos.iter().zip(["Imported", "Other"]) {
        run_command(
            cluster,
            LAPTOP,
            &format!("edit {video} --title {title} --tags noir --timeout 0"),
        )?;
    }
    cluster.get_emulator().heal_partition();
    wait_for_output(cluster, 2, "show VIDEO", |winner| {
        winner["synopsis"] == "From the file." && winner["tags"] == json!(["noir"])
    })
    .await?;
    wait_for_output(cluster, OWNER, "edits --outcome conflict", |page| {
        list_values(&page["edits"], "video_id") == json!([videos[1]])
    })
    .await
    .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn resolution_of_a_protected_fix_is_protected() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 2), (Role::Member, 3)]).await?;
    publish_edit(cluster, 2, "edit VIDEO --title Old").await?;
    cluster
        .get_emulator()
        .set_partition(&[vec![1], vec![0, 2, 3, 4]], false);
    let fix = run_command(cluster, 1, "fix VIDEO --title Mine --timeout 0")?;
    for command in ["fix VIDEO --synopsis Theirs", "unprotect VIDEO"] {
        run_command(cluster, OWNER, command)?;
    }
    cluster.get_emulator().heal_partition();
    wait_for_output(cluster, 1, "edits", |page| {
        page["edits"][0]["conflict"]["cause"] == "protection"
    })
    .await?;
    publish_edit(
        cluster,
        1,
        &format!("resolve {}", fix["edit_id"].as_str().unwrap()),
    )
    .await?;
    let winner = run_command(cluster, 2, "show VIDEO")?;
    assert_eq!(
        json!([winner["title"], winner["protected"]]),
        json!(["Mine", true])
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn default_revert_does_not_skip_an_edit_that_is_revoked_for_another() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    publish_edit(cluster, 1, "edit VIDEO --title Good").await?;
    (cluster.get_emulator()).set_partition(&[vec![LAPTOP], vec![0, 1, 2, 3]], false);
    run_command(cluster, LAPTOP, "edit VIDEO --add-tag noir --timeout 0")?;
    for title in ["Spam1", "Spam2"] {
        run_command(cluster, 2, &format!("edit VIDEO --title {title}"))?;
    }
    cluster.get_emulator().heal_partition();
    wait_for_output(cluster, 3, "show VIDEO", |winner| {
        winner["title"] == "Spam2" && winner["tags"] == json!(["noir"])
    })
    .await?;
    publish_edit(cluster, 3, "edit VIDEO --title Mistake").await?;
    run_command(
        cluster,
        OWNER,
        &format!("rollback {}", cluster.get_peer_id(2)),
    )?;
    let error = run_command(cluster, OWNER, "revert VIDEO").unwrap_err();
    assert!(error.to_string().contains("name the edit_id"), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn resolution_of_words_that_a_successor_replaced_needs_the_field() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    publish_edit(cluster, 1, "edit VIDEO --title Old").await?;
    (cluster.get_emulator()).set_partition(&[vec![3, LAPTOP], vec![0, 1, 2]], false);
    let edit = run_command(cluster, LAPTOP, "edit VIDEO --title Spoiler --timeout 0")?;
    wait_for_output(cluster, 3, "show VIDEO --local", |winner| {
        winner["title"] == "Spoiler"
    })
    .await?;
    run_command(cluster, 3, "edit VIDEO --title Redacted --timeout 0")?;
    for option in ["--title Theirs", "--add-tag a", "--add-tag b"] {
        run_command(cluster, 1, &format!("edit VIDEO {option} --timeout 0"))?;
    }
    cluster.get_emulator().heal_partition();
    wait_for_tags(cluster, &["a", "b"]).await?;
    wait_for_output(cluster, LAPTOP, "edits", |page| {
        page["edits"][0]["outcome"] == "conflict"
    })
    .await?;
    let command = format!("resolve {}", edit["edit_id"].as_str().unwrap());
    let error = run_command(cluster, LAPTOP, &command).unwrap_err();
    assert!(
        error.to_string().contains("pass the resolved title"),
        "{error}"
    );
    publish_edit(cluster, LAPTOP, &format!("{command} --title Mine")).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn resolution_builds_on_an_edit_that_arrives_during_its_history_fetch() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    publish_edit(cluster, 1, "edit VIDEO --title Old").await?;
    (cluster.get_emulator()).set_partition(&[vec![LAPTOP], vec![0, 1, 2, 3]], false);
    let edit = run_command(cluster, LAPTOP, "edit VIDEO --title Mine --timeout 0")?;
    for option in ["--title Theirs", "--add-tag a"] {
        run_command(cluster, 1, &format!("edit VIDEO {option}"))?;
    }
    cluster.get_emulator().heal_partition();
    wait_for_tags(cluster, &["a"]).await?;
    wait_for_output(cluster, LAPTOP, "edits", |page| {
        page["edits"][0]["outcome"] == "conflict"
    })
    .await?;
    // The fetch then waits 2 s for the archive.
    cluster.stop_peer(OWNER, StopMode::Term).await?;
    let command = format!("resolve {}", edit["edit_id"].as_str().unwrap());
    let started_at = std::time::Instant::now();
    std::thread::scope(|scope| {
        let resolution = scope.spawn(|| run_command(cluster, LAPTOP, &command));
        std::thread::sleep(std::time::Duration::from_millis(500));
        run_command(cluster, LAPTOP, "edit VIDEO --add-tag b")?;
        // Under load, the tag can arrive after the fetch, where a refusal is correct.
        let is_late = started_at.elapsed().as_secs() >= 2;
        match resolution.join().unwrap() {
            Err(_) if is_late => run_command(cluster, LAPTOP, &command),
            result => result,
        }
    })?;
    wait_for_output(cluster, 2, "show VIDEO", |winner| {
        winner["title"] == "Mine" && winner["tags"] == json!(["a", "b"])
    })
    .await
    .map(drop)
}

/// Lets an edit of `LAPTOP` lose, with a successor of peer 3 that removes its tag and that `LAPTOP` lacks.
/// Returns the id of the edit, and the key of peer 3.
async fn create_limited_conflict(cluster: &Cluster, is_demoted: bool) -> Result<[String; 2]> {
    let get_text = |output: &Value, name: &str| output[name].as_str().unwrap().to_owned();
    publish_edit(cluster, 1, "edit VIDEO --title Old").await?;
    let emulator = cluster.get_emulator();
    emulator.set_partition(&[vec![3, LAPTOP], vec![0, 1, 2]], false);
    let arguments = "edit VIDEO --title Mine --add-tag noir --timeout 0";
    run_command(cluster, LAPTOP, arguments)?;
    let is_shown = |winner: &Value| winner["title"] == "Mine";
    let edit = wait_for_output(cluster, 3, "show VIDEO --local", is_shown).await?;
    emulator.set_partition(&[vec![3], vec![LAPTOP], vec![0, 1, 2]], false);
    run_command(cluster, 3, "edit VIDEO --remove-tag noir --timeout 0")?;
    let successor = run_command(cluster, 3, "show VIDEO --local")?;
    for option in ["--title Theirs", "--add-tag a", "--add-tag b"] {
        run_command(cluster, 1, &format!("edit VIDEO {option} --timeout 0"))?;
    }
    if is_demoted {
        let arguments = format!("role {} guest", get_text(&edit, "author"));
        run_command(cluster, OWNER, &arguments)?;
    }
    emulator.set_partition(&[vec![LAPTOP], vec![0, 1, 2, 3]], false);
    wait_for_output(cluster, 3, "edits", |page| {
        page["edits"][0]["state"] == "saved"
    })
    .await?;
    emulator.heal_partition();
    wait_for_tags(cluster, &["a", "b"]).await?;
    Ok([get_text(&edit, "edit_id"), get_text(&successor, "author")])
}

#[tokio::test(flavor = "multi_thread")]
async fn conflict_that_a_whole_text_resolved_returns_with_the_rollback_of_a_successor() -> Result<()>
{
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    let [id, key] = create_limited_conflict(cluster, false).await?;
    let is_listed = |page: &Value| page["edits"][0]["edit_id"] == id;
    wait_for_output(cluster, LAPTOP, "edits --outcome conflict", is_listed).await?;
    let arguments = format!("resolve {id} --title Mine --tags a,b --synopsis=");
    publish_edit(cluster, LAPTOP, &arguments).await?;
    run_command(cluster, OWNER, &format!("rollback {key} --since all"))?;
    wait_for_output(cluster, LAPTOP, "edits --outcome conflict", is_listed).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn acceptance_that_leaves_out_a_part_for_a_successor_needs_the_whole_text() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    let [id, _] = create_limited_conflict(cluster, true).await?;
    wait_for_output(cluster, OWNER, "review", |queue| {
        queue.to_string().contains(&id)
    })
    .await?;
    let result = run_command(cluster, OWNER, &format!("accept {id} --overwrite"));
    let error = result.unwrap_err().to_string();
    assert!(error.contains("has undone a part"), "{error}");
    let arguments = format!("accept {id} --title Mine --tags a,b --synopsis=");
    let error = run_command(cluster, OWNER, &arguments).unwrap_err();
    assert!(error.to_string().contains("--overwrite"), "{error}");
    run_command(cluster, OWNER, &format!("{arguments} --overwrite"))?;
    let winner = run_command(cluster, OWNER, "show VIDEO")?;
    assert_eq!(
        json!([winner["title"], winner["tags"]]),
        json!(["Mine", ["a", "b"]])
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_text_overwrites_no_edit_from_the_wait_for_the_history() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    let [id, _] = create_limited_conflict(cluster, false).await?;
    let is_listed = |page: &Value| page["edits"][0]["edit_id"] == id;
    wait_for_output(cluster, LAPTOP, "edits --outcome conflict", is_listed).await?;
    (cluster.get_emulator()).set_partition(&[vec![LAPTOP], vec![0, 1, 2, 3]], false);
    let mut resolution = Command::new(env!("CARGO_BIN_EXE_bifrost"))
        .args(["resolve", &id, "--title=Mine", "--tags=a,b", "--synopsis="])
        .args(["--timeout=0", "--data-dir"])
        .arg(cluster.get_data_directory(LAPTOP))
        .stdout(std::process::Stdio::null())
        .stderr(std::process::Stdio::null())
        .spawn()?;
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    let result = run_command(cluster, LAPTOP, "edit VIDEO --add-tag late --timeout 0");
    resolution.wait()?;
    result?;
    let winner = run_command(cluster, LAPTOP, "show VIDEO --local")?;
    assert_eq!(winner["tags"], json!(["a", "b", "late"]));
    Ok(())
}

async fn wait_for_conflict(cluster: &Cluster, id: &str) -> Result<()> {
    let is_listed = |page: &Value| page["edits"][0]["edit_id"] == id;
    (wait_for_output(cluster, LAPTOP, "edits --outcome conflict", is_listed).await).map(drop)
}

/// Merges the limited conflict `id` as its form does, which leaves out the tag `noir`.
async fn open_resolution_form(cluster: &Cluster, id: &str) -> Result<()> {
    wait_for_conflict(cluster, id).await?;
    let other = json!({ "title": "Theirs", "tags": ["a", "b"], "synopsis": "" });
    let body = json!({ "edit_id": id, "other": other });
    let client = cluster.get_client(LAPTOP)?;
    let merge = (client.call_json(Method::POST, "/v1/merge", Some(&body))).await?;
    assert_eq!(merge["tags"], json!(["a", "b"]));
    Ok(())
}

/// Returns once `LAPTOP` knows of the rollback of `key`.
async fn roll_back_successor(cluster: &Cluster, key: &str) -> Result<()> {
    run_command(cluster, OWNER, &format!("rollback {key} --since all"))?;
    let has_rollback = |log: &Value| log.to_string().contains("\"rollback\"");
    (wait_for_output(cluster, LAPTOP, "log", has_rollback).await).map(drop)
}

fn format_resolution(id: &str, tags: &str) -> String {
    format!("resolve {id} --title Chosen --tags {tags} --synopsis=")
}

#[tokio::test(flavor = "multi_thread")]
async fn text_of_a_form_from_before_the_rollback_of_a_successor_loses_no_part() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    let [id, key] = create_limited_conflict(cluster, false).await?;
    open_resolution_form(cluster, &id).await?;
    cluster.stop_peer(LAPTOP, StopMode::Kill).await?;
    cluster.start_peer(LAPTOP).await?;
    cluster.wait_for_convergence(TIMEOUT).await?;
    roll_back_successor(cluster, &key).await?;
    publish_edit(cluster, LAPTOP, &format_resolution(&id, "a,b")).await?;
    let page = run_command(cluster, LAPTOP, "edits --outcome conflict")?;
    assert_eq!(list_values(&page["edits"], "edit_id"), json!([id]));

    // A second resolution without the part is the user's choice.
    publish_edit(cluster, LAPTOP, &format_resolution(&id, "a")).await?;
    let page = run_command(cluster, LAPTOP, "edits --outcome conflict")?;
    assert_eq!(page["edits"], json!([]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn text_of_a_form_that_a_disconnected_peer_publishes_loses_no_part() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    let [id, key] = create_limited_conflict(cluster, false).await?;
    open_resolution_form(cluster, &id).await?;
    (cluster.get_emulator()).set_partition(&[vec![LAPTOP], vec![0, 1, 2, 3]], false);
    let arguments = format_resolution(&id, "a,b") + " --local --timeout 0";
    run_command(cluster, LAPTOP, &arguments)?;
    let page = run_command(cluster, LAPTOP, "edits --outcome conflict --local")?;
    assert_eq!(page["edits"], json!([]));
    cluster.get_emulator().heal_partition();
    roll_back_successor(cluster, &key).await?;
    wait_for_conflict(cluster, &id).await
}

#[tokio::test(flavor = "multi_thread")]
async fn resolution_with_all_parts_outlasts_the_rollback_of_a_successor() -> Result<()> {
    let cluster = &launch_cluster(&[(Role::Moderator, 1), (Role::Member, 4)]).await?;
    let [id, key] = create_limited_conflict(cluster, false).await?;
    open_resolution_form(cluster, &id).await?;
    publish_edit(cluster, LAPTOP, &format_resolution(&id, "a,b,noir")).await?;
    roll_back_successor(cluster, &key).await?;
    assert!(wait_for_conflict(cluster, &id).await.is_err());
    let page = run_command(cluster, LAPTOP, "edits --outcome conflict")?;
    assert_eq!(page["edits"], json!([]));
    Ok(())
}
