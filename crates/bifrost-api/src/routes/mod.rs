//! The handlers, one file per resource. Each file has a `create_router` function.

use axum::Router;

pub use roles::Target;

use crate::state::ApiState;

macro_rules! merge_routers {
    ($($module:ident,)*) => {
        pub(crate) fn create_router() -> Router<ApiState> {
            Router::new()$(.merge($module::create_router()))*
        }
    };
}

mod edits;
mod events;
mod export;
mod import;
mod invites;
mod metrics;
mod openapi;
mod records;
mod reputation;
mod review;
mod roles;
mod rollbacks;
mod search;
mod status;
mod videos;

merge_routers! {
    edits,
    events,
    export,
    import,
    invites,
    metrics,
    openapi,
    records,
    reputation,
    review,
    roles,
    rollbacks,
    search,
    status,
    videos,
}
