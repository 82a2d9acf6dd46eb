//! Full-text search.

use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use bifrost_store::{SearchError, SearchPage};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::documents::VersionDocument;
use crate::extract::Readable;
use crate::parse_video_id;
use crate::problem::{ApiResult, Problem};
use crate::state::ApiState;

const DEFAULT_PAGE_LENGTH: usize = 20;
const MAX_PAGE_LENGTH: usize = 100;
/// How long a call waits for the index. It covers the first search of about 30,000 videos.
const INDEXING_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn create_router() -> Router<ApiState> {
    Router::new().route("/v1/search", get(search_videos))
}

#[derive(Deserialize)]
struct SearchQuery {
    q: String,
    #[serde(default)]
    offset: usize,
    limit: Option<usize>,
}

#[derive(Serialize)]
struct SearchDocument {
    results: Vec<VersionDocument>,
    next_offset: Option<usize>,
}

/// A query that is an infohash or a magnet link finds that video, if it has a description.
async fn search_videos(
    State(state): State<ApiState>,
    Query(query): Query<SearchQuery>,
    _: Readable,
) -> ApiResult<Json<SearchDocument>> {
    let limit = (query.limit.unwrap_or(DEFAULT_PAGE_LENGTH)).clamp(1, MAX_PAGE_LENGTH);
    let page = state.read_blocking(move |reader| match parse_video_id(&query.q) {
        Ok(video) => {
            let winner = reader
                .get_winner(&video)?
                .filter(|winner| !winner.edit.body.deleted);
            let winners = winner.into_iter().skip(query.offset).collect();
            Ok(SearchPage {
                winners,
                next_offset: None,
            })
        }
        Err(_) => reader.search(&query.q, query.offset, limit, INDEXING_TIMEOUT),
    });
    let SearchPage {
        winners,
        next_offset,
    } = page.await?;
    let results = winners.iter().map(|winner| (&winner.edit).into()).collect();
    Ok(Json(SearchDocument {
        results,
        next_offset,
    }))
}

impl From<SearchError> for Problem {
    fn from(error: SearchError) -> Self {
        match error {
            SearchError::QueryTooLong { .. } | SearchError::TooManyResults { .. } => {
                Self::bad_request(error)
            }
            SearchError::Indexing {
                indexed_count,
                total_count,
            } => Self::new(StatusCode::SERVICE_UNAVAILABLE, "indexing", error)
                .with_retry_after(Duration::from_secs(1))
                .with_extensions(
                    json!({"indexed_count": indexed_count, "total_count": total_count}),
                ),
            SearchError::Index(_) => Self::internal(error),
            SearchError::Store(error) => error.into(),
        }
    }
}
