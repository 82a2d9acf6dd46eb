//! The stream of server-sent events.

use std::convert::Infallible;

use axum::Router;
use axum::extract::State;
use axum::response::IntoResponse;
use axum::response::sse::{self, KeepAlive, Sse};
use axum::routing::get;
use bifrost_protocol::Event;
use bifrost_record::{compute_absence_id, format_absent_version};
use futures_util::{StreamExt, stream};
use serde_json::json;
use tokio::sync::broadcast::error::RecvError;

use crate::state::ApiState;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new().route("/v1/events", get(stream_events))
}

async fn stream_events(State(state): State<ApiState>) -> impl IntoResponse {
    let events = stream::unfold(state.get_node().subscribe(), |mut receiver| async {
        let event = match receiver.recv().await {
            Ok(event) => convert_event(&event),
            Err(RecvError::Lagged(count)) => {
                create_event("lagged", json!({ "missed_count": count }))
            }
            Err(RecvError::Closed) => return None,
        };
        Some((event, receiver))
    });
    // The first comment tells the client that it misses nothing from here on.
    let greeting = stream::iter([sse::Event::default().comment("subscribed")]);
    Sse::new(greeting.chain(events).map(Ok::<_, Infallible>)).keep_alive(KeepAlive::default())
}

fn convert_event(event: &Event) -> sse::Event {
    match event {
        Event::Shown(edit) => create_event(
            "shown",
            json!({
                "video_id": edit.video().to_string(),
                "edit_id": edit.version_id(),
                "restored_edit_id": edit.is_restoration().then(|| edit.id()),
                "version": edit.version().to_string(),
                "author": edit.author(),
                "endorser": edit.endorsement.as_ref().map(|signed| signed.payload.endorser),
                "original": edit.original(),
                "title": edit.body.title,
                "protected": edit.is_protected(),
                "deleted": edit.body.deleted,
            }),
        ),
        Event::Removed { video, generation } => create_event(
            "shown",
            json!({
                "video_id": video.to_string(),
                "edit_id": compute_absence_id(*generation, video.compute_key()),
                "restored_edit_id": null,
                "version": format_absent_version(*generation),
                "author": null,
                "endorser": null,
                "title": "",
                "protected": false,
                "deleted": true,
            }),
        ),
        Event::EditStatusChanged(id) => create_event("edit_status", json!({ "edit_id": id })),
        Event::Ready => create_event("ready", json!({})),
        Event::RolesChanged => create_event("roles_changed", json!({})),
    }
}

fn create_event(name: &str, data: serde_json::Value) -> sse::Event {
    sse::Event::default().event(name).data(data.to_string())
}
