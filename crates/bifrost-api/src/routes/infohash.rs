//! Turns a `.torrent` file into the video id that all other calls take. The file is not kept.

use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use serde_json::{Value, json};

use crate::problem::{ApiResult, Problem};
use crate::state::ApiState;
use crate::{MAX_TORRENT_BYTES, compute_infohash};

pub(super) fn create_router() -> Router<ApiState> {
    let handler = post(identify_torrent).layer(DefaultBodyLimit::max(MAX_TORRENT_BYTES));
    Router::new().route("/v1/infohash", handler)
}

async fn identify_torrent(torrent: Bytes) -> ApiResult<Json<Value>> {
    let task = tokio::task::spawn_blocking(move || compute_infohash(&torrent));
    let video = task.await.map_err(Problem::internal)?.map_err(|error| {
        let detail = format!("the file is not a torrent: {error}");
        Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_file", detail)
    })?;
    Ok(Json(json!({ "video_id": video.to_string() })))
}
