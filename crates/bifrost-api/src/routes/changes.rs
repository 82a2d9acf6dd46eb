//! The winners in the order in which this peer stored them.

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Json, Router};
use bifrost_protocol::store::StoreError;
use bifrost_record::PeerId;
use bifrost_store::{CatalogReader, StoredEdit};
use serde::Deserialize;
use serde_json::{Value, json};

use super::videos::{PageQuery, StoredDocument};
use crate::extract::Readable;
use crate::problem::{ApiResult, Problem};
use crate::state::ApiState;

/// The winners that are read at a time for the `authors` filter, since no index has the author.
const SCAN_PAGE_LENGTH: usize = 256;
/// Limit on such pages per call: about 0.1 s, and 15 minutes of a large community's edits.
const MAX_SCAN_PAGE_COUNT: usize = 16;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new().route("/v1/changes", get(list_changes))
}

#[derive(Deserialize)]
struct ChangeQuery {
    before: Option<u64>,
    #[serde(default)]
    after: u64,
    /// Peer ids, separated by commas.
    authors: Option<String>,
}

async fn list_changes(
    State(state): State<ApiState>,
    Query(page): Query<PageQuery>,
    Query(query): Query<ChangeQuery>,
    _: Readable,
) -> ApiResult<Json<Value>> {
    let authors = query.authors.as_deref().map(parse_authors).transpose()?;
    let scan = state.read_blocking(move |reader| {
        scan_changes(reader, &query, authors.as_deref(), page.get_limit())
    });
    let (changes, next_before) = scan.await?;
    let documents: Vec<StoredDocument> = changes.iter().map(Into::into).collect();
    Ok(Json(
        json!({ "changes": documents, "next_before": next_before }),
    ))
}

fn parse_authors(text: &str) -> ApiResult<Vec<PeerId>> {
    let authors = text.split(',').map(|author| author.trim().parse());
    (authors.collect::<Result<_, _>>())
        .map_err(|error| Problem::bad_request(format!("invalid peer id in authors: {error}")))
}

/// Returns up to `limit` matching winners, and the position to continue from unless none remains.
fn scan_changes(
    reader: &CatalogReader,
    query: &ChangeQuery,
    authors: Option<&[PeerId]>,
    limit: usize,
) -> Result<(Vec<StoredEdit>, Option<u64>), StoreError> {
    let page_length = authors.map_or(limit, |_| SCAN_PAGE_LENGTH);
    let (mut matches, mut before) = (Vec::new(), query.before);
    for _ in 0..MAX_SCAN_PAGE_COUNT {
        // A short page is not the end: it lacks the videos that changed while it was read.
        let page = reader.list_recent_changes(before, page_length)?;
        if page.is_empty() {
            return Ok((matches, None));
        }
        for stored in page {
            if stored.position <= query.after {
                return Ok((matches, None));
            }
            before = Some(stored.position);
            if authors.is_none_or(|authors| authors.contains(&stored.edit.author())) {
                matches.push(stored);
            }
            if matches.len() == limit {
                return Ok((matches, before));
            }
        }
    }
    Ok((matches, before))
}
