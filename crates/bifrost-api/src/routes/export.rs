//! All winners as one file.

use std::io;

use axum::Router;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use bifrost_record::VideoKey;
use bifrost_store::CatalogReader;
use futures_util::{StreamExt, stream};
use serde::Deserialize;

use crate::catalog_file::Format;
use crate::extract::Readable;
use crate::state::ApiState;

/// About 0.5 MB of typical descriptions. Memory holds one page, however slow the client is.
const PAGE_LENGTH: usize = 256;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new().route("/v1/export", get(export_catalog))
}

#[derive(Deserialize)]
struct ExportQuery {
    #[serde(default)]
    format: Format,
}

/// A failed read aborts the connection, so that the client cannot take a part for the whole.
async fn export_catalog(
    State(state): State<ApiState>,
    Query(ExportQuery { format }): Query<ExportQuery>,
    _: Readable,
) -> impl IntoResponse {
    let pages = stream::try_unfold(None, move |after_key| {
        let reader = state.get_reader().clone();
        async move { tokio::task::spawn_blocking(move || read_page(&reader, format, after_key)).await? }
    });
    let preamble = stream::iter([io::Result::Ok(format.get_preamble().as_bytes().to_vec())]);
    let content_type = [(header::CONTENT_TYPE, format.get_content_type())];
    (content_type, Body::from_stream(preamble.chain(pages)))
}

/// Returns the rows after `after_key` and the key to continue from, or `None` at the end.
fn read_page(
    reader: &CatalogReader,
    format: Format,
    after_key: Option<VideoKey>,
) -> io::Result<Option<(Vec<u8>, Option<VideoKey>)>> {
    let winners = (reader.list_winners(after_key, PAGE_LENGTH))
        .inspect_err(|error| tracing::warn!(%error, "an export failed"))
        .map_err(io::Error::other)?;
    let edits = winners.iter().map(|stored| &stored.edit);
    let mut bytes = Vec::new();
    format.write_rows(edits.filter(|edit| !edit.body.deleted), &mut bytes)?;
    Ok(winners.last().map(|last| (bytes, Some(last.edit.key()))))
}
