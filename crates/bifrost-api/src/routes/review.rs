//! The review queue.

use axum::extract::{Path, Query, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use bifrost_protocol::moderation::{AuthorClass, ReviewFilter};
use bifrost_record::{EditId, PeerId};
use serde::Deserialize;
use serde_json::{Value, json};

use super::roles::{PageQuery, ReasonBody, run_command};
use crate::documents::{DecisionDocument, VersionDocument};
use crate::extract::{JsonBody, Readable};
use crate::parse_video_id;
use crate::problem::ApiResult;
use crate::state::ApiState;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new()
        .route("/v1/review", get(list_review_queue))
        .route(
            "/v1/review/{edit_id}/accept",
            post(|state, id, body| decide_review(state, id, body, true)),
        )
        .route(
            "/v1/review/{edit_id}/reject",
            post(|state, id, body| decide_review(state, id, body, false)),
        )
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ReviewKind {
    Pending,
    Proposal,
}

#[derive(Deserialize)]
struct ReviewQuery {
    kind: Option<ReviewKind>,
    author: Option<PeerId>,
    author_class: Option<AuthorClass>,
    video: Option<String>,
}

async fn list_review_queue(
    State(state): State<ApiState>,
    Query(page): Query<PageQuery>,
    Query(query): Query<ReviewQuery>,
    _: Readable,
) -> ApiResult<Json<Value>> {
    let filter = ReviewFilter {
        is_proposal: query.kind.map(|kind| kind == ReviewKind::Proposal),
        author: query.author,
        video: query.video.as_deref().map(parse_video_id).transpose()?,
        author_class: query.author_class,
    };
    let page = state
        .call(move |peer| peer.list_review_queue(filter, page.get_offset(), page.get_limit()))
        .await??;
    state
        .read_blocking(move |reader| {
            let mut documents = Vec::new();
            for item in &page.items {
                let winner = reader
                    .get_winner(&item.edit.video())?
                    .map(|stored| stored.edit);
                documents.push(json!({
                    "kind": if item.is_proposal { "proposal" } else { "pending" },
                    "edit": VersionDocument::from(&item.edit),
                    "winner": winner.as_ref().map(VersionDocument::from),
                    "outdated": winner.map(|winner| winner.id()) != item.edit.parent(),
                    "author_class": item.author_class,
                    "credit_bytes": item.credit_bytes,
                    "received_at_ms": item.received_at_ms,
                }));
            }
            ApiResult::Ok(Json(
                json!({ "total_count": page.total_count, "items": documents }),
            ))
        })
        .await
}

async fn decide_review(
    State(state): State<ApiState>,
    Path(id): Path<EditId>,
    JsonBody(body): JsonBody<ReasonBody>,
    is_accepted: bool,
) -> ApiResult<Json<DecisionDocument>> {
    let decision = run_command(&state, move |peer| {
        peer.decide_review(&id, is_accepted, &body.reason)
    })
    .await?;
    Ok(Json(decision.into()))
}
