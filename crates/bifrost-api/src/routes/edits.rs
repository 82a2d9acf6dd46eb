//! Single edits, by id.

use axum::extract::{Path, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use bifrost_protocol::store::StoreError;
use bifrost_record::{Edit, EditId, Record, VerifiedEdit};

use crate::documents::EditStatusDocument;
use crate::extract::Readable;
use crate::problem::{ApiResult, Problem};
use crate::state::ApiState;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new()
        .route("/v1/edits/{edit_id}", get(get_edit_status))
        .route("/v1/edits/{edit_id}/record", get(get_edit_record))
}

async fn get_edit_status(
    State(state): State<ApiState>,
    Path(id): Path<EditId>,
    readable: Readable,
) -> ApiResult<Json<EditStatusDocument>> {
    let edit = find_edit(&state, id, readable).await?;
    Ok(Json(EditStatusDocument::load(&state, &edit).await?))
}

async fn get_edit_record(
    State(state): State<ApiState>,
    Path(id): Path<EditId>,
    readable: Readable,
) -> ApiResult<impl IntoResponse> {
    let edit = find_edit(&state, id, readable).await?;
    let bytes = Record::Edit(Box::new(Edit::clone(&edit))).to_bytes();
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], bytes))
}

/// Asks neighbors for a version that this peer does not keep, unless the caller chose `local`.
pub(super) async fn find_edit(
    state: &ApiState,
    id: EditId,
    readable: Readable,
) -> ApiResult<VerifiedEdit> {
    let edit = match state.get_reader().get_edit(&id) {
        Ok(None) | Err(StoreError::Corrupt(_)) if !readable.is_local => {
            let fetch = state.call_deferred(move |peer, reply| {
                peer.fetch_version(id, |_, edit| reply.send(edit))
            });
            fetch.await?
        }
        result => result?,
    };
    edit.ok_or_else(|| Problem::not_found(format!("no edit has the id {id}")))
}
