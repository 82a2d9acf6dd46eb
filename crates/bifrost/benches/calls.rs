//! Times the API calls and commands of an owner's running peer. It changes descriptions and roles,
//! so use a peer whose data is disposable. Edits do not wait for acknowledgements.

use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bifrost_api::{ENDPOINT_FILE_NAME, Endpoint};
use bifrost_record::Identity;
use clap::Parser;
use serde_json::Value;

const REPEAT_COUNT: usize = 9;
/// The exit code of an edit that has fewer than 3 acknowledgements.
const QUEUED_EXIT_CODE: i32 = 7;

/// The method, the path, and any body. Each repeat fills in another video and another key.
const API_CALLS: &[&str] = &[
    "GET /v1/status",
    "GET /v1/disk",
    "GET /v1/neighbors",
    "GET /metrics",
    "GET /v1/openapi.yaml",
    "GET /v1/videos/{video_id}",
    "GET /v1/videos/{video_id}/history",
    "GET /v1/search?q={title}",
    "PUT /v1/search/index",
    "POST /v1/infohash d4:infod6:pieces0:ee",
    "GET /v1/changes",
    "GET /v1/changes?authors={key}",
    "GET /v1/edits/{edit_id}",
    "GET /v1/edits/{edit_id}/record",
    r#"POST /v1/import {"video_id":"{key}","title":"New"}"#,
    r#"PUT /v1/videos/{key}?timeout_ms=0 {"title":"Replaced"}"#,
    r#"PATCH /v1/videos/{key}?timeout_ms=0 {"title":"Changed"}"#,
    "POST /v1/videos/{key}/revert?timeout_ms=0",
    "DELETE /v1/videos/{key}?timeout_ms=0",
    "PUT /v1/watchlist/{video_id}",
    "GET /v1/watchlist",
    "PUT /v1/watched-authors/{key}",
    "GET /v1/watched-authors",
    "POST /v1/invites",
    "GET /v1/invites",
    r#"PUT /v1/roles/{key} {"role":"member"}"#,
    "GET /v1/roles",
    "GET /v1/roles/{key}",
    "GET /v1/blocks/{key}/preview",
    "PUT /v1/blocks/{key}?local=true",
    "GET /v1/blocks",
    "DELETE /v1/blocks/{key}",
    r#"PATCH /v1/policy {"endorsement_price_bytes":1000000}"#,
    "GET /v1/policy",
    "GET /v1/review",
    r#"POST /v1/rollbacks/preview {"targets":["{key}"]}"#,
    r#"POST /v1/rollbacks?local=true {"targets":["{key}"]}"#,
    "GET /v1/rollbacks",
    "GET /v1/moderation-log",
    r#"POST /v1/transfers [{"partner":"{key}","uploaded_bytes":1,"downloaded_bytes":2}]"#,
    "GET /v1/transfers",
    "GET /v1/reputation/{key}",
    "GET /v1/guests",
    "GET /v1/qbittorrent",
    "POST /v1/login-codes",
];

const COMMANDS: &[&str] = &[
    "status",
    "open --no-browser",
    "show {video_id}",
    "history {video_id}",
    "search {title}",
    "edit {key} --title Edited --timeout 0",
    "fix {key} --title Fixed --timeout 0",
    "unprotect {key} --timeout 0",
    "protect {key} --timeout 0",
    "revert {key} --timeout 0",
    "delete {key} --timeout 0",
    "invite",
    "invites",
    "role {key} guest",
    "roles",
    "block {key}",
    "unblock {key}",
    "policy",
    "review",
    "rollback {key} --preview",
    "log",
    "log-transfer {key} --uploaded 1",
    "transfers",
    "reputation {key}",
    "guests",
    "qbittorrent",
];

#[derive(Parser)]
struct Arguments {
    /// The data directory of the owner's running peer, with a complete search index
    #[arg(long = "data-dir")]
    data_directory: PathBuf,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let data_directory = Arguments::parse().data_directory;
    let endpoint: Endpoint =
        serde_json::from_slice(&std::fs::read(data_directory.join(ENDPOINT_FILE_NAME))?)?;
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let call_api = |call: &str| -> Result<Vec<u8>> {
        let parts = Vec::from_iter(call.splitn(3, ' '));
        let request = ureq::http::Request::builder()
            .method(parts[0])
            .uri(format!("{}{}", endpoint.url, parts[1]))
            .header("Authorization", format!("Bearer {}", endpoint.token))
            .body(parts.get(2).copied().unwrap_or(""))?;
        Ok(agent.run(request)?.body_mut().read_to_vec()?)
    };
    let run_command = |line: &str| -> Result<Vec<u8>> {
        let output = Command::new(env!("CARGO_BIN_EXE_bifrost"))
            .args(line.split(' '))
            .arg("--local")
            .env("BIFROST_DATA_DIR", &data_directory)
            .output()?;
        ensure!(
            matches!(output.status.code(), Some(0 | QUEUED_EXIT_CODE)),
            "{output:?}"
        );
        Ok(output.stdout)
    };
    let page: Value = serde_json::from_slice(&call_api("GET /v1/changes?limit=1000")?)?;
    let videos = page["changes"].as_array().context("no videos")?;
    // A key's 64 hex digits also serve as the id of a new video.
    let samples = Vec::from_iter((videos.iter().rev().take(REPEAT_COUNT)).map(|video| {
        (
            video,
            Identity::from_seed(rand::random()).peer_id().to_string(),
        )
    }));
    println!("{:>10}{:>10}  call", "median_ms", "max_ms");
    let time_calls = |templates: &[&str], run: &dyn Fn(&str) -> Result<Vec<u8>>| -> Result<()> {
        for template in templates {
            let mut durations_ms = Vec::new();
            for (video, key) in &samples {
                let call = fill_template(template, video, key);
                let started_at = Instant::now();
                run(&call).with_context(|| call.clone())?;
                durations_ms.push(started_at.elapsed().as_secs_f64() * 1000.0);
            }
            durations_ms.sort_by(f64::total_cmp);
            let median_ms = durations_ms[durations_ms.len() / 2];
            let max_ms = durations_ms[durations_ms.len() - 1];
            println!("{median_ms:10.1}{max_ms:10.1}  {template}");
        }
        Ok(())
    };
    time_calls(API_CALLS, &call_api)?;
    time_calls(COMMANDS, &run_command)
}

/// A title's ASCII words are joined by `+`, which separates words in a URL and in a query alike.
fn fill_template(template: &str, video: &Value, key: &str) -> String {
    let get_field = |name: &str| video[name].as_str().unwrap_or("");
    let words = get_field("title").split(|letter: char| !letter.is_ascii_alphanumeric());
    (template.replace("{key}", key))
        .replace("{video_id}", get_field("video_id"))
        .replace("{edit_id}", get_field("edit_id"))
        .replace("{title}", &Vec::from_iter(words).join("+"))
}
