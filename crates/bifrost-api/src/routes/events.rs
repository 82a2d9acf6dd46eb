//! The stream of server-sent events.

use std::collections::VecDeque;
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
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::RecvError;

use crate::problem::ApiResult;
use crate::state::ApiState;

/// Limit on the `shown` events that one stream holds back while the peer is `syncing`.
const MAX_DEFERRED_EVENT_COUNT: usize = 4096;

struct Subscription {
    receiver: Receiver<Event>,
    is_ready: bool,
    /// The `shown` events that follow the next `ready`.
    deferred_events: VecDeque<sse::Event>,
    missed_count: u64,
}

impl Subscription {
    async fn receive_event(&mut self) -> Option<sse::Event> {
        loop {
            if self.is_ready && self.missed_count > 0 {
                let count = std::mem::take(&mut self.missed_count);
                return Some(create_event("lagged", json!({ "missed_count": count })));
            } else if self.is_ready
                && let Some(event) = self.deferred_events.pop_front()
            {
                return Some(event);
            }
            let event = match self.receiver.recv().await {
                Ok(event) => event,
                Err(RecvError::Lagged(count)) => {
                    // The missed events may include `ready`.
                    (self.is_ready, self.missed_count) = (true, self.missed_count + count);
                    continue;
                }
                Err(RecvError::Closed) => return None,
            };
            match event {
                Event::Syncing => self.is_ready = false,
                Event::Shown(_) | Event::Removed { .. } if !self.is_ready => {
                    match self.deferred_events.len() {
                        MAX_DEFERRED_EVENT_COUNT.. => self.missed_count += 1,
                        _ => self.deferred_events.extend(convert_event(&event)),
                    }
                }
                _ => {
                    self.is_ready |= matches!(event, Event::Ready);
                    return convert_event(&event);
                }
            }
        }
    }
}

pub(super) fn create_router() -> Router<ApiState> {
    Router::new().route("/v1/events", get(stream_events))
}

async fn stream_events(State(state): State<ApiState>) -> ApiResult<impl IntoResponse> {
    let subscription = Subscription {
        receiver: state.get_node().subscribe(),
        is_ready: state.call(|peer| peer.is_ready()).await?,
        deferred_events: VecDeque::new(),
        missed_count: 0,
    };
    let events = stream::unfold(subscription, |mut subscription| async {
        Some((subscription.receive_event().await?, subscription))
    });
    // The first comment tells the client that it misses nothing from here on.
    let greeting = stream::iter([sse::Event::default().comment("subscribed")]);
    Ok(Sse::new(greeting.chain(events).map(Ok::<_, Infallible>)).keep_alive(KeepAlive::default()))
}

fn convert_event(event: &Event) -> Option<sse::Event> {
    Some(match event {
        Event::Syncing => return None,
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
    })
}

fn create_event(name: &str, data: serde_json::Value) -> sse::Event {
    sse::Event::default().event(name).data(data.to_string())
}
