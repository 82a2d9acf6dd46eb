//! The web pages: static files that are embedded in the binary and hold no data.

use axum::Router;
use axum::extract::Path;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;

use crate::problem::{ApiResult, Problem};
use crate::state::ApiState;

/// Permits only this peer's own files and API. Trusted Types make every DOM sink that parses
/// markup throw, so that a description can only ever be inserted as text.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

/// A debug build reads the files from the source tree at each request.
#[derive(rust_embed::Embed)]
#[folder = "web/"]
struct Assets;

pub(super) fn create_router() -> Router<ApiState> {
    let get_index = || get_asset(Path("index.html".to_owned()));
    Router::new()
        .route("/", get(get_index))
        .route("/assets/{*path}", get(get_asset))
}

/// Returns whether `path` belongs to this router, and thus needs no token.
pub(crate) fn is_asset_path(path: &str) -> bool {
    path == "/" || path.starts_with("/assets/")
}

async fn get_asset(Path(path): Path<String>) -> ApiResult<impl IntoResponse> {
    let content_type = match path.rsplit('.').next() {
        Some("html") => Some("text/html; charset=utf-8"),
        Some("css") => Some("text/css; charset=utf-8"),
        Some("js") => Some("text/javascript; charset=utf-8"),
        Some("svg") => Some("image/svg+xml"),
        _ => None,
    };
    let (content_type, file) = (content_type.zip(Assets::get(&path)))
        .ok_or_else(|| Problem::not_found(format!("no asset has the path {path:?}")))?;
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::REFERRER_POLICY, "same-origin"),
    ];
    Ok((headers, file.data))
}
