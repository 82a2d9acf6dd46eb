//! Refuses a write with an unknown query parameter, which may be meant as a precondition or a dry run.

use axum::extract::Request;

use crate::problem::{ApiResult, Problem};

/// The parameters of all writes, and those of reads that a client may add to every call.
const KNOWN_NAMES: [&str; 14] = [
    "ask_neighbors",
    "cursor",
    "dry-run",
    "dry_run",
    "dryRun",
    "dryrun",
    "format",
    "limit",
    "literal_quotes",
    "local",
    "offset",
    "overwrite",
    "q",
    "timeout_ms",
];

pub(crate) async fn check_query_parameters(request: Request) -> ApiResult<Request> {
    let query = (request.uri().query()).filter(|_| !request.method().is_safe());
    let mut parameters = form_urlencoded::parse(query.unwrap_or_default().as_bytes());
    match parameters.find(|(name, _)| !KNOWN_NAMES.contains(&&**name)) {
        Some((name, _)) => Err(Problem::bad_request(format!(
            "unknown query parameter {name:?}"
        ))),
        None => Ok(request),
    }
}
