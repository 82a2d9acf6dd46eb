//! The API's own description.

use axum::Router;
use axum::http::header;
use axum::routing::get;

use crate::state::ApiState;

const DOCUMENT: &str = include_str!("../../openapi.yaml");

pub(super) fn create_router() -> Router<ApiState> {
    let content_type = [(header::CONTENT_TYPE, "application/yaml")];
    Router::new().route("/v1/openapi.yaml", get((content_type, DOCUMENT)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    /// A router reveals its paths only in its debug output. The tests of the binary compare the
    /// methods and the replies.
    #[test]
    fn document_lists_exactly_the_paths_of_the_router() {
        let is_api_path = |text: &&str| text.starts_with("/v1/") || *text == "/metrics";
        let router_text = format!("{:?}", crate::routes::create_router());
        let routed_paths: BTreeSet<_> = router_text.split('"').filter(is_api_path).collect();
        let keys = super::DOCUMENT
            .lines()
            .filter_map(|line| line.trim().strip_suffix(':'));
        assert_eq!(
            keys.filter(is_api_path).collect::<BTreeSet<_>>(),
            routed_paths
        );
    }
}
