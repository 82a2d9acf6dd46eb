//! The videos that this peer's user watches. The list never leaves the peer.

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use bifrost_protocol::custody::SubmitError;
use bifrost_protocol::store::Table;
use bifrost_record::{EditId, RecordId, VideoId};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::documents::VersionDocument;
use crate::extract::{JsonBody, Readable, VideoPath};
use crate::parse_video_id;
use crate::problem::{ApiResult, Problem};
use crate::state::ApiState;

/// A key is this prefix and the video id in hex. Its value is the id of the last seen edit, or
/// empty if the video had no description.
const KEY_PREFIX: &str = "watch/";
/// The list is read and returned whole.
const MAX_VIDEO_COUNT: usize = 500;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new()
        .route("/v1/watchlist", get(list_entries))
        .route(
            "/v1/watchlist/{video_id}",
            get(get_entry).put(put_entry).delete(delete_entry),
        )
}

/// The application values whose keys start with `key_prefix`.
pub(super) struct List {
    pub key_prefix: &'static str,
    pub max_count: usize,
    /// What the entries are, in the plural.
    pub noun: &'static str,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WatchBody {
    /// By default the current winner.
    seen_edit_id: Option<EditId>,
}

fn encode_key(video: VideoId) -> Vec<u8> {
    format!("{KEY_PREFIX}{video}").into_bytes()
}

fn decode_key(key: &[u8]) -> Option<VideoId> {
    parse_video_id(str::from_utf8(key).ok()?.strip_prefix(KEY_PREFIX)?).ok()
}

fn decode_value(value: &[u8]) -> Option<EditId> {
    value.try_into().ok().map(RecordId)
}

async fn list_entries(State(state): State<ApiState>, _: Readable) -> ApiResult<Json<Value>> {
    state
        .read_blocking(|reader| {
            let entries =
                reader.list_metadata(Table::Application, KEY_PREFIX.as_bytes(), MAX_VIDEO_COUNT)?;
            let mut documents = Vec::new();
            for (key, value) in entries {
                let Some(video) = decode_key(&key) else { break };
                let winner = reader.get_winner(&video)?.map(|stored| stored.edit);
                let seen_edit_id = decode_value(&value);
                documents.push(json!({
                    "video_id": video.to_string(),
                    "seen_edit_id": seen_edit_id,
                    "changed": winner.as_ref().map(|winner| winner.id()) != seen_edit_id,
                    "winner": winner.as_ref().map(VersionDocument::from),
                }));
            }
            ApiResult::Ok(Json(json!({ "entries": documents })))
        })
        .await
}

async fn get_entry(
    State(state): State<ApiState>,
    VideoPath(video): VideoPath,
) -> ApiResult<Json<Value>> {
    let value = (state.get_reader()).get_metadata(Table::Application, &encode_key(video))?;
    let seen_edit_id = value.as_deref().and_then(decode_value);
    Ok(Json(
        json!({ "watched": value.is_some(), "seen_edit_id": seen_edit_id }),
    ))
}

async fn put_entry(
    State(state): State<ApiState>,
    VideoPath(video): VideoPath,
    JsonBody(body): JsonBody<WatchBody>,
) -> ApiResult<Json<Value>> {
    let winner_id = state.get_winner(video).await?.map(|winner| winner.id());
    let value = (body.seen_edit_id.or(winner_id)).map_or(Vec::new(), |id| id.0.to_vec());
    write_entry(state, video, Some(value)).await
}

async fn delete_entry(
    State(state): State<ApiState>,
    VideoPath(video): VideoPath,
) -> ApiResult<Json<Value>> {
    write_entry(state, video, None).await
}

async fn write_entry(
    state: ApiState,
    video: VideoId,
    value: Option<Vec<u8>>,
) -> ApiResult<Json<Value>> {
    let list = List {
        key_prefix: KEY_PREFIX,
        max_count: MAX_VIDEO_COUNT,
        noun: "videos",
    };
    list.write_value(&state, encode_key(video), value).await?;
    get_entry(State(state), VideoPath(video)).await
}

impl List {
    /// Sets or, with `None`, deletes the entry `key`, and returns once that is on disk.
    pub async fn write_value(
        self,
        state: &ApiState,
        key: Vec<u8>,
        value: Option<Vec<u8>>,
    ) -> ApiResult<()> {
        let Self {
            key_prefix,
            max_count,
            noun,
        } = self;
        let write = state.call(move |peer| {
            let entries = peer.list_application_values(key_prefix.as_bytes(), max_count)?;
            let is_other_entry =
                |other_key: &[u8]| other_key.starts_with(key_prefix.as_bytes()) && other_key != key;
            let other_count = entries
                .iter()
                .filter(|(key, _)| is_other_entry(key))
                .count();
            if value.is_some() && other_count == max_count {
                let detail = format!("the watchlist has its limit of {max_count} {noun}");
                return Err(Problem::new(StatusCode::CONFLICT, "watchlist_full", detail));
            }
            if !peer.try_set_application_value(&key, value) {
                return Err(SubmitError::StoreBusy.into());
            }
            Ok(())
        });
        write.await??;
        state.wait_until_durable().await
    }
}
