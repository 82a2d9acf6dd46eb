//! Reverting one description, or all that a key, an invite or the allowance changed.

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use bifrost_protocol::Peer;
use bifrost_protocol::custody::{Change, EditRequest};
use bifrost_protocol::moderation::{Rollback, RollbackRequest};
use bifrost_protocol::sync::format_revert_summary;
use bifrost_record::{Body, EditId};
use serde::Deserialize;
use serde_json::{Value, json};

use super::edits::find_edit;
use super::roles::{PageQuery, Target, run_command};
use super::videos::{EditReply, SaveQuery, save_edit};
use crate::documents::VersionDocument;
use crate::extract::{JsonBody, Readable, VideoPath};
use crate::problem::{ApiResult, Problem};
use crate::state::ApiState;

/// The period of a rollback without `since_ms`: a week.
const DEFAULT_PERIOD_MS: u64 = 7 * 86_400_000;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new()
        .route("/v1/videos/{video_id}/revert", post(revert_video))
        .route("/v1/rollbacks", get(list_rollbacks).post(start_rollback))
        .route("/v1/rollbacks/preview", post(preview_rollback))
        .route("/v1/rollbacks/{rollback_id}", delete(cancel_rollback))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RevertBody {
    /// The version to restore; by default the winner's parent.
    edit_id: Option<EditId>,
    summary: Option<String>,
    parent: Option<EditId>,
    protect: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RollbackBody {
    targets: Vec<Target>,
    since_ms: Option<u64>,
    #[serde(default)]
    reason: String,
    #[serde(default)]
    block: bool,
    #[serde(default)]
    trust_timestamps: bool,
}

impl RollbackBody {
    fn into_request(self, peer: &Peer) -> RollbackRequest {
        RollbackRequest {
            targets: self.targets.iter().map(|target| target.0).collect(),
            since_ms: self
                .since_ms
                .unwrap_or(peer.get_unix_ms().saturating_sub(DEFAULT_PERIOD_MS)),
            reason: self.reason,
            is_blocking: self.block,
            trusts_timestamps: self.trust_timestamps,
        }
    }
}

fn describe_rollback(rollback: &Rollback) -> Value {
    json!({
        "rollback_id": rollback.id,
        "targets": rollback.targets.iter().copied().map(Target).collect::<Vec<_>>(),
        "since_ms": rollback.since_ms,
        "reason": rollback.reason,
        "created_at_ms": rollback.created_at_ms,
        "reverted_count": rollback.reverted_count,
        "complete": rollback.is_complete(),
    })
}

async fn revert_video(
    State(state): State<ApiState>,
    VideoPath(video): VideoPath,
    Query(query): Query<SaveQuery>,
    readable: Readable,
    JsonBody(body): JsonBody<RevertBody>,
) -> EditReply {
    let winner = state
        .get_reader()
        .get_winner(&video)?
        .map(|stored| stored.edit);
    let winner =
        winner.ok_or_else(|| Problem::not_found(format!("video {video} has no description")))?;
    let id = body.edit_id.or(winner.parent());
    let id =
        id.ok_or_else(|| Problem::not_found(format!("video {video} has no earlier version")))?;
    let version = find_edit(
        &state,
        id,
        Readable {
            is_local: readable.is_local,
        },
    )
    .await?;
    if version.video() != video {
        return Err(Problem::bad_request(format!(
            "edit {id} is a version of video {}",
            version.video()
        )));
    }
    let Body {
        title,
        tags,
        synopsis,
        deleted,
        ..
    } = version.body.clone();
    let change = if deleted {
        Change::Delete
    } else {
        Change::Replace {
            title,
            tags,
            synopsis,
        }
    };
    let is_moderator = state
        .call(|peer| peer.get_roles().is_moderator(&peer.peer_id()))
        .await?;
    let request = EditRequest {
        summary: body.summary.unwrap_or_else(|| format_revert_summary(id)),
        // Undoing "the last edit" must not undo one that arrives meanwhile.
        parent: body.parent.or(body.edit_id.is_none().then(|| winner.id())),
        protect: body.protect.or(is_moderator.then(|| winner.is_protected())),
        ..EditRequest::new(video, change)
    };
    save_edit(&state, request, query, readable).await
}

async fn preview_rollback(
    State(state): State<ApiState>,
    Query(page): Query<PageQuery>,
    JsonBody(body): JsonBody<RollbackBody>,
) -> ApiResult<Json<Value>> {
    state.wait_until_ready().await?;
    let preview = state.call_deferred(move |peer, reply| {
        let request = body.into_request(peer);
        let since_ms = request.since_ms;
        peer.preview_rollback(&request, page.get_limit(), move |preview| {
            reply.send((since_ms, preview))
        });
    });
    let (since_ms, preview) = preview.await?;
    let preview = preview?;
    let documents = preview.reverts.iter().map(|revert| {
        json!({
            "winner": VersionDocument::from(&revert.winner),
            "restored": revert.restored.as_ref().map(VersionDocument::from),
            "history_incomplete": revert.missing_parent.is_some(),
        })
    });
    Ok(Json(
        json!({ "since_ms": since_ms, "total_count": preview.total_count, "reverts": documents.collect::<Vec<_>>() }),
    ))
}

async fn start_rollback(
    State(state): State<ApiState>,
    JsonBody(body): JsonBody<RollbackBody>,
) -> ApiResult<(StatusCode, Json<Value>)> {
    state.wait_until_ready().await?;
    let request = state.call_deferred(move |peer, reply| {
        let request = body.into_request(peer);
        peer.check_rollback(&request.clone(), |result| {
            reply.send(result.map(|()| request))
        });
    });
    let request = request.await??;
    let rollback = run_command(&state, move |peer| peer.start_rollback(&request)).await?;
    Ok((StatusCode::CREATED, Json(describe_rollback(&rollback))))
}

async fn list_rollbacks(State(state): State<ApiState>) -> ApiResult<Json<Value>> {
    let rollbacks = state.call(|peer| peer.list_rollbacks()).await?;
    Ok(Json(
        json!({ "rollbacks": rollbacks.iter().map(describe_rollback).collect::<Vec<_>>() }),
    ))
}

async fn cancel_rollback(
    State(state): State<ApiState>,
    Path(id): Path<u64>,
) -> ApiResult<Json<Value>> {
    run_command(&state, move |peer| peer.cancel_rollback(id)).await?;
    Ok(Json(json!({ "rollback_id": id, "cancelled": true })))
}
