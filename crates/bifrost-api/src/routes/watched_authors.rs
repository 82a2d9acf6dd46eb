//! The authors that this peer's user watches. The list never leaves the peer.

use axum::extract::{Path, State};
use axum::routing::{get, put};
use axum::{Json, Router};
use bifrost_protocol::store::{MetadataEntry, Table};
use bifrost_record::PeerId;
use serde::Deserialize;
use serde_json::{Value, json};

use super::watchlist::List;
use crate::extract::JsonBody;
use crate::problem::ApiResult;
use crate::state::ApiState;

/// A key is the prefix and the peer id in hex. Its value is the last seen position, in big-endian.
const AUTHORS: List = List {
    key_prefix: "watch-author/",
    max_count: 100,
    noun: "authors",
};

pub(super) fn create_router() -> Router<ApiState> {
    Router::new()
        .route("/v1/watched-authors", get(list_authors))
        .route(
            "/v1/watched-authors/{peer_id}",
            put(put_author).delete(delete_author),
        )
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WatchBody {
    /// By default the position of the newest winner.
    seen_position: Option<u64>,
}

fn encode_key(author: PeerId) -> Vec<u8> {
    format!("{}{author}", AUTHORS.key_prefix).into_bytes()
}

/// Returns `None` for an entry that follows the list.
fn describe_entry((key, value): MetadataEntry) -> Option<Value> {
    let peer_id = str::from_utf8(&key)
        .ok()?
        .strip_prefix(AUTHORS.key_prefix)?;
    let seen_position = u64::from_be_bytes(value.try_into().ok()?);
    Some(json!({ "peer_id": peer_id, "seen_position": seen_position }))
}

async fn list_authors(State(state): State<ApiState>) -> ApiResult<Json<Value>> {
    let list = state.read_blocking(|reader| {
        reader.list_metadata(
            Table::Application,
            AUTHORS.key_prefix.as_bytes(),
            AUTHORS.max_count,
        )
    });
    let authors = Vec::from_iter(list.await?.into_iter().map_while(describe_entry));
    Ok(Json(json!({ "authors": authors })))
}

async fn put_author(
    State(state): State<ApiState>,
    Path(author): Path<PeerId>,
    JsonBody(body): JsonBody<WatchBody>,
) -> ApiResult<Json<Value>> {
    let position = (body.seen_position).unwrap_or(state.get_reader().get_summary().last_position);
    let value = position.to_be_bytes().to_vec();
    (AUTHORS.write_value(&state, encode_key(author), Some(value))).await?;
    list_authors(State(state)).await
}

async fn delete_author(
    State(state): State<ApiState>,
    Path(author): Path<PeerId>,
) -> ApiResult<Json<Value>> {
    AUTHORS
        .write_value(&state, encode_key(author), None)
        .await?;
    list_authors(State(state)).await
}
