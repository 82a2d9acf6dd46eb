//! Single edits, by id.

use axum::extract::{Path, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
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
    _: Readable,
) -> ApiResult<Json<EditStatusDocument>> {
    let edit = find_edit(&state, id).await?;
    Ok(Json(EditStatusDocument::load(&state, &edit).await?))
}

async fn get_edit_record(
    State(state): State<ApiState>,
    Path(id): Path<EditId>,
    _: Readable,
) -> ApiResult<impl IntoResponse> {
    let edit = find_edit(&state, id).await?;
    let bytes = Record::Edit(Box::new(Edit::clone(&edit))).to_bytes();
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], bytes))
}

async fn find_edit(state: &ApiState, id: EditId) -> ApiResult<VerifiedEdit> {
    (state.get_reader().get_edit(&id)?)
        .ok_or_else(|| Problem::not_found(format!("this peer has no edit {id}")))
}
