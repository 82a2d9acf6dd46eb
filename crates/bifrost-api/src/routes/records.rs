//! Submission of a signed record, under the same validation as gossip.

use axum::body::Bytes;
use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use bifrost_record::Record;
use serde_json::{Value, json};

use crate::documents::EditStatusDocument;
use crate::problem::ApiResult;
use crate::state::ApiState;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new().route("/v1/records", post(submit_record))
}

async fn submit_record(State(state): State<ApiState>, bytes: Bytes) -> ApiResult<Json<Value>> {
    let record = Record::from_bytes(&bytes)?;
    state.wait_until_ready().await?;
    match record {
        Record::Edit(edit) => {
            let edit = state.call(|peer| peer.submit_foreign_edit(*edit)).await??;
            let load_status = async {
                state.wait_for_staged_writes().await?;
                EditStatusDocument::load(&state, &edit).await
            };
            let status = (load_status.await).map_err(|problem| {
                problem
                    .with_unknown_outcome()
                    .with_extensions(json!({ "edit_id": edit.id() }))
            })?;
            Ok(Json(json!(status)))
        }
        Record::Authority(record) => {
            let id = state
                .call(|peer| peer.submit_authority_record(record))
                .await??;
            let document = json!({ "record_id": id });
            (state.wait_until_durable().await)
                .map_err(|problem| problem.with_affected_record(document.clone()))?;
            Ok(Json(document))
        }
    }
}
