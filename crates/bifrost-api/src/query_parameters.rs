//! Refuses a write with an unknown query parameter, which may be meant as a precondition or a dry run.

use axum::extract::Request;

use crate::problem::{ApiResult, Problem};

/// The parameters that a client may add to every call. None of them limits what a write does.
const COMMON_NAMES: [&str; 7] = [
    "ask_neighbors",
    "cursor",
    "limit",
    "local",
    "offset",
    "q",
    "timeout_ms",
];
const IMPORT_NAMES: [&str; 7] = [
    "dry-run",
    "dry_run",
    "dryRun",
    "dryrun",
    "format",
    "literal_quotes",
    "overwrite",
];

pub(crate) async fn check_query_parameters(request: Request) -> ApiResult<Request> {
    let query = (request.uri().query()).filter(|_| !request.method().is_safe());
    let mut parameters = form_urlencoded::parse(query.unwrap_or_default().as_bytes());
    let is_import = request.uri().path() == "/v1/import";
    let is_known =
        |name: &str| COMMON_NAMES.contains(&name) || is_import && IMPORT_NAMES.contains(&name);
    match parameters.find(|(name, _)| !is_known(name)) {
        Some((name, _)) => Err(Problem::bad_request(format!(
            "unknown query parameter {name:?}"
        ))),
        None => Ok(request),
    }
}
