//! Turns a `.torrent` file into the video id that all other calls take. The file is not kept.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use http_body_util::Limited;
use serde_json::{Value, json};

use crate::problem::{ApiResult, Problem};
use crate::state::ApiState;
use crate::upload::{create_file_problem, spawn_parser};
use crate::video_aliases::{select_alias, store_aliases};
use crate::{InvalidTorrent, MAX_TORRENT_BYTES, compute_infohashes};

const WRITE_ERROR_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) fn create_router() -> Router<ApiState> {
    Router::new().route("/v1/infohash", post(identify_torrent))
}

async fn identify_torrent(State(state): State<ApiState>, body: Body) -> ApiResult<Json<Value>> {
    if body.size_hint().lower() > MAX_TORRENT_BYTES as u64 {
        return Err(InvalidTorrent::TooLarge.into());
    }
    // The scanner has the exact limit. This one ends the discarding of what follows.
    let body = Body::new(Limited::new(body, 2 * MAX_TORRENT_BYTES));
    let ids = spawn_parser(body, |input| compute_infohashes(input)).await??;
    let wait_for_write_error = async {
        while state.get_reader().get_metrics().write_error.is_none() {
            tokio::time::sleep(WRITE_ERROR_POLL_INTERVAL).await;
        }
    };
    // This call is a read, so it also answers on a full disk.
    tokio::select! {
        biased;
        () = wait_for_write_error => {}
        result = store_aliases(&state, ids.clone()) => result?,
    }
    let video = select_alias(state.get_reader(), &ids)?;
    Ok(Json(json!({ "video_id": video.to_string() })))
}

impl From<InvalidTorrent> for Problem {
    fn from(error: InvalidTorrent) -> Self {
        let detail = format!("the file is not a torrent: {error}");
        match error {
            InvalidTorrent::TooLarge => {
                Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", detail)
            }
            _ => create_file_problem(detail),
        }
    }
}
