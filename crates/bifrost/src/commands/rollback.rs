//! Protecting and reverting descriptions.

use std::time::Duration;

use bifrost_api::Target;
use bifrost_record::EditId;
use indicatif::{ProgressBar, ProgressFinish};
use serde_json::{Value, json};

use super::edit::EditTarget;
use super::review::format_changes;
use super::roles::format_list;
use crate::Context;
use crate::exit_code::Failure;
use crate::output::{format_time, format_value, list_items};

const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// As a moderator, protect a description from ordinary edits
#[derive(clap::Args)]
pub struct Protect {
    #[command(flatten)]
    target: EditTarget,
}

/// As a moderator, open a protected description to ordinary edits
#[derive(clap::Args)]
pub struct Unprotect {
    #[command(flatten)]
    target: EditTarget,
}

/// Restore an earlier version of a description, as a new version
#[derive(clap::Args)]
pub struct Revert {
    #[command(flatten)]
    target: EditTarget,
    /// The version to restore; by default the one before the current
    edit_id: Option<EditId>,
}

/// As a moderator, revert all that a key, an invite or the guest allowance changed
///
/// The peer goes on reverting such edits that arrive later. Without a target, lists the rollbacks.
#[derive(clap::Args)]
pub struct Rollback {
    /// Peer ids, invite ids, or "allowance"
    targets: Vec<Target>,
    /// Revert what was published since then: a duration such as 2h or 30d, a time such as
    /// 2026-05-01T12:00Z, or "all"
    #[arg(long = "since", default_value = "7d", value_name = "WHEN", value_parser = parse_start_time)]
    since_ms: u64,
    /// Block the targets first
    #[arg(long = "block", requires = "targets")]
    is_blocking: bool,
    /// If the peer was not current when the period began, keep the targets' versions that are dated
    /// earlier, although a vandal can backdate its edits
    #[arg(long = "trust-timestamps", requires = "targets")]
    trusts_timestamps: bool,
    /// Only show what would change
    #[arg(long = "preview", requires = "targets")]
    is_preview: bool,
    /// The reason, which every revert carries
    #[arg(
        long,
        short = 'm',
        default_value = "",
        hide_default_value = true,
        allow_hyphen_values = true
    )]
    reason: String,
    /// Stop this rollback; its reverts and blocks stay
    #[arg(
        long = "cancel",
        value_name = "ROLLBACK_ID",
        conflicts_with = "targets"
    )]
    cancelled_id: Option<u64>,
}

/// Returns Unix milliseconds.
pub fn parse_start_time(text: &str) -> Result<u64, String> {
    if text.eq_ignore_ascii_case("all") {
        return Ok(0);
    }
    let subtract_span = |span: jiff::Span| {
        let duration = span
            .abs()
            .to_duration(jiff::SpanRelativeTo::days_are_24_hours())?;
        jiff::Timestamp::now().checked_sub(duration)
    };
    let time = text
        .parse()
        .or_else(|_| text.parse().and_then(subtract_span));
    let time: jiff::Timestamp = time.map_err(
        |_| "expected a duration such as 2h, a time such as 2026-05-01T12:00Z, or \"all\"",
    )?;
    Ok(time.as_millisecond().max(0).cast_unsigned())
}

impl Protect {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        set_protection(self.target, context, true)
    }
}

impl Unprotect {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        set_protection(self.target, context, false)
    }
}

fn set_protection(target: EditTarget, context: &Context, is_protected: bool) -> anyhow::Result<()> {
    if context.connect()?.get("/v1/status")?["role"] != "moderator" {
        return Err(Failure::Forbidden
            .with_message("only a moderator can change a description's protection"));
    }
    target.submit(context, "PATCH", json!({ "protect": is_protected }))
}

impl Revert {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        let body = json!({ "edit_id": self.edit_id });
        self.target.submit_to(context, "POST", "/revert", body)
    }
}

fn format_rollback(rollback: &Value) -> String {
    format!(
        "Rollback {} of {} since {}: {} reverted, {}",
        rollback["rollback_id"],
        format_value(&rollback["targets"]),
        format_time(&rollback["since_ms"]),
        rollback["reverted_count"],
        if rollback["complete"] == true {
            "now reverting late arrivals"
        } else {
            "in progress"
        },
    )
}

fn format_planned_revert(revert: &Value) -> String {
    let note = match (
        revert["history_incomplete"] == true,
        revert["restored"].is_null(),
    ) {
        (true, _) => ": a later version will be restored if a neighbor has it",
        (_, true) => ": will be deleted",
        _ => "",
    };
    let winner = &revert["winner"];
    format!(
        "video {}{note}\n{}",
        format_value(&winner["video_id"]),
        format_changes(winner, &revert["restored"])
    )
}

impl Rollback {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        // A preview can read the whole catalog.
        let client = context.connect()?.with_reply_timeout(None);
        if let Some(id) = self.cancelled_id {
            let document =
                client.send_json("DELETE", &format!("/v1/rollbacks/{id}"), &json!({}))?;
            return context.print(&document, |_| format!("Cancelled rollback {id}"));
        }
        if self.targets.is_empty() {
            return context.print(&client.get("/v1/rollbacks")?, |document| {
                format_list(document, "rollbacks", format_rollback)
            });
        }
        let body = json!({ "targets": self.targets, "since_ms": self.since_ms, "reason": self.reason, "block": self.is_blocking, "trust_timestamps": self.trusts_timestamps });
        if self.is_preview {
            let spinner = ProgressBar::new_spinner()
                .with_message("Reading the edits of the period; a shorter --since is faster")
                .with_finish(ProgressFinish::AndClear);
            spinner.enable_steady_tick(PROGRESS_POLL_INTERVAL);
            let client = client.with_reply_timeout(None);
            let document = client.send_json("POST", "/v1/rollbacks/preview", &body)?;
            drop(spinner);
            return context.print(&document, |document| {
                format_list(document, "reverts", format_planned_revert)
            });
        }
        let mut rollback = client.send_json("POST", "/v1/rollbacks", &body)?;
        while rollback["complete"] == false {
            std::thread::sleep(PROGRESS_POLL_INTERVAL);
            let document = client.get("/v1/rollbacks")?;
            let mut rollbacks = list_items(&document["rollbacks"]).iter();
            let current = rollbacks.find(|other| other["rollback_id"] == rollback["rollback_id"]);
            rollback = current
                .ok_or_else(|| anyhow::anyhow!("the rollback was cancelled"))?
                .clone();
        }
        context.print(&rollback, format_rollback)
    }
}
