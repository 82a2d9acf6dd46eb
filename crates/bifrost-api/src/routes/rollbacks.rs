//! Reverting one description.

use axum::Router;
use axum::extract::{Query, State};
use axum::routing::post;
use bifrost_protocol::custody::{Change, EditRequest};
use bifrost_protocol::sync::format_revert_summary;
use bifrost_record::{Body, EditId};
use serde::Deserialize;

use super::edits::find_edit;
use super::videos::{EditReply, SaveQuery, save_edit};
use crate::extract::{JsonBody, Readable, VideoPath};
use crate::problem::Problem;
use crate::state::ApiState;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new().route("/v1/videos/{video_id}/revert", post(revert_video))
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
