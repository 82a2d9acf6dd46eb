//! The peer's state, its disk usage and its neighbors.

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use bifrost_protocol::WIRE_FORMAT_VERSION;
use bifrost_record::Role;
use bifrost_store::DiskUsage;
use data_encoding::HEXLOWER;
use serde_json::{Value, json};

use crate::problem::ApiResult;
use crate::state::ApiState;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/assume-current", post(assume_current))
        .route("/v1/disk", get(get_disk_usage))
        .route("/v1/neighbors", get(list_neighbors))
}

async fn get_status(State(state): State<ApiState>) -> ApiResult<Json<Value>> {
    let mut status = state
        .call(|peer| {
            let role = peer.get_roles().get_role(&peer.peer_id());
            let progress = peer.get_sync_progress();
            let warnings: Vec<_> = (peer.list_warnings().iter())
                .map(|warning| json!({ "code": warning.get_code(), "detail": warning.to_string() }))
                .collect();
            json!({
                "peer_id": peer.peer_id(),
                "role": role.min(Role::Moderator),
                "is_owner": role == Role::Owner,
                "state": if peer.is_ready() { "ready" } else { "syncing" },
                "community_id": peer.get_charter().community_id(),
                "community_name": peer.get_charter().name,
                "neighbor_count": peer.list_neighbors().len(),
                "responsive_neighbor_count": peer.count_responsive_neighbors(),
                "is_disconnected": peer.is_disconnected(),
                "warnings": warnings,
                "transfer_pair_count": peer.get_reputation().get_pair_count(),
                "sync": {
                    "disk": progress.disk,
                    "cause": peer.get_syncing_cause().map(|cause| cause.to_string()),
                    "partner_count": progress.partner_count,
                    "partners": peer.list_sync_partners(),
                    "fetched_count": progress.fetched_count,
                    "remaining_count": progress.remaining_count,
                },
                "has_unredeemed_invite": peer.get_unredeemed_invite().is_some(),
                "invite_refusal": peer.get_invite_refusal().map(|refusal| refusal.to_string()),
                "has_queued_edits": peer.has_queued_edits(),
                "flooding_invites": peer.list_flooding_invites(),
                "is_archive": peer.is_archive(),
                "release": env!("CARGO_PKG_VERSION"),
            })
        })
        .await?;
    // Read after `state`, so that a `ready` status never has the digest of an earlier moment.
    let summary = state.get_reader().get_summary();
    status["video_count"] = summary.video_count.into();
    status["catalog_digest"] = HEXLOWER.encode(&summary.catalog_digest).into();
    status["listen_address"] = json!(state.get_node().get_local_address());
    status["write_error"] = json!(state.get_reader().get_metrics().write_error);
    if state.get_node().is_upgrade_needed().await?
        && let Some(warnings) = status["warnings"].as_array_mut()
    {
        let detail = format!(
            "upgrade needed: other peers refuse wire format {WIRE_FORMAT_VERSION} of this release, or belong to \
             another community; all peers need the same format, so install the latest release"
        );
        warnings.push(json!({ "code": "upgrade_needed", "detail": detail }));
    }
    Ok(Json(status))
}

async fn assume_current(State(state): State<ApiState>) -> ApiResult<Json<Value>> {
    state.call(|peer| peer.assume_current()).await?;
    state.wait_until_ready().await?;
    state.wait_until_durable().await?;
    get_status(State(state)).await
}

async fn get_disk_usage(State(state): State<ApiState>) -> ApiResult<Json<DiskUsage>> {
    (state.read_blocking(|reader| ApiResult::Ok(Json(reader.measure_disk_usage())))).await
}

async fn list_neighbors(State(state): State<ApiState>) -> ApiResult<Json<Value>> {
    let neighbors = state.call(|peer| peer.list_neighbors()).await?;
    let roles = super::roles::get_current_roles(&state).await?;
    let documents = neighbors.iter().map(|neighbor| {
        json!({
            "peer_id": neighbor.peer,
            "role": roles.as_ref().map(|roles| roles.get_role(&neighbor.peer).min(Role::Moderator)),
            "state": if neighbor.is_ready { "ready" } else { "syncing" },
            "address": neighbor.address,
            "is_inbound": neighbor.is_inbound,
            "round_trip_ms": neighbor.round_trip.as_micros() as f64 / 1000.0,
            "age_ms": neighbor.age.as_millis(),
        })
    });
    Ok(Json(json!({ "neighbors": documents.collect::<Vec<_>>() })))
}
