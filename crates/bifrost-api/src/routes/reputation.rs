//! The transfer log, and this peer's opinion of others.

use std::cmp::Reverse;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Extension, Json, Router};
use bifrost_protocol::custody::SubmitError;
use bifrost_protocol::transfers::{MAX_TRANSFERS_PER_BATCH, RecordTransfersError};
use bifrost_qbittorrent::AdapterHandle;
use bifrost_record::{PeerId, Role};
use bifrost_reputation::{NeighborPoll, Pair, Transfer};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::extract::JsonBody;
use crate::problem::{ApiResult, Problem};
use crate::state::ApiState;

const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 1000;

/// A poll of the neighbors is read at this interval, and for at most half a second.
const POLL_READ_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_READ_COUNT: usize = 25;

/// Allows a full batch with indentation.
const MAX_BODY_BYTES: usize = 256 * MAX_TRANSFERS_PER_BATCH;

pub(super) fn create_router() -> Router<ApiState> {
    let transfers = get(list_partners).post(record_transfers);
    Router::new()
        .route(
            "/v1/transfers",
            transfers.layer(DefaultBodyLimit::max(MAX_BODY_BYTES)),
        )
        .route("/v1/reputation/{peer_id}", get(get_reputation))
        .route("/v1/guests", get(list_guests))
        .route("/v1/qbittorrent", get(get_qbittorrent_status))
}

#[derive(Deserialize)]
struct ListQuery {
    limit: Option<usize>,
}

impl ListQuery {
    fn get_limit(&self) -> ApiResult<usize> {
        match self.limit.unwrap_or(DEFAULT_LIMIT) {
            limit @ 1..=MAX_LIMIT => Ok(limit),
            limit => Err(Problem::bad_request(format!(
                "limit is {limit}; it must be from 1 to {MAX_LIMIT}"
            ))),
        }
    }
}

async fn record_transfers(
    State(state): State<ApiState>,
    JsonBody(transfers): JsonBody<Vec<Transfer>>,
) -> ApiResult<Json<Value>> {
    // Increments cannot be retried safely once staged, so a known disk failure refuses them first.
    if state.get_reader().get_metrics().write_error.is_some() {
        return Err(SubmitError::StoreBusy.into());
    }
    let recorded_count = transfers.len();
    let result = state
        .call(move |peer| peer.record_transfers(&transfers))
        .await?;
    result.map_err(|error| match error {
        RecordTransfersError::Invalid(_) => Problem::bad_request(error),
        RecordTransfersError::BatchTooLarge(_) => {
            Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", error)
        }
        RecordTransfersError::StoreBusy => SubmitError::StoreBusy.into(),
    })?;
    state.wait_until_durable().await.map_err(|_| {
        let detail = "the transfers are counted but not yet on disk; sending them again would count them twice";
        Problem::new(StatusCode::GATEWAY_TIMEOUT, "not_yet_durable", detail)
    })?;
    Ok(Json(json!({ "recorded_count": recorded_count })))
}

async fn list_partners(
    State(state): State<ApiState>,
    Query(query): Query<ListQuery>,
) -> ApiResult<Json<Value>> {
    let limit = query.get_limit()?;
    let (totals, mut pairs) = state
        .call(|peer| {
            let log = peer.get_reputation().get_log();
            (log.get_totals(), log.iter_pairs().collect::<Vec<Pair>>())
        })
        .await?;
    pairs.sort_by_key(|pair| {
        Reverse(
            pair.counters
                .uploaded_bytes
                .saturating_add(pair.counters.downloaded_bytes),
        )
    });
    let partners = pairs.iter().take(limit).map(|pair| {
        let mut document = json!(pair.counters);
        document["partner"] = json!(pair.partner);
        document
    });
    Ok(Json(json!({
        "totals": totals,
        "partner_count": pairs.len(),
        "partners": partners.collect::<Vec<_>>(),
    })))
}

#[derive(Deserialize)]
struct ReputationQuery {
    #[serde(default)]
    ask_neighbors: bool,
}

async fn wait_for_poll(state: &ApiState, peer_id: PeerId) -> ApiResult<NeighborPoll> {
    let read_poll = || state.call(move |peer| peer.poll_neighbors(&peer_id));
    let mut poll = read_poll().await?;
    for _ in 0..MAX_POLL_READ_COUNT {
        if poll.answer_count == poll.asked_count {
            break;
        }
        tokio::time::sleep(POLL_READ_INTERVAL).await;
        poll = read_poll().await?;
    }
    Ok(poll)
}

async fn get_reputation(
    State(state): State<ApiState>,
    Path(peer_id): Path<String>,
    Query(query): Query<ReputationQuery>,
) -> ApiResult<Json<Value>> {
    let peer_id: PeerId = peer_id.parse()?;
    let poll = match query.ask_neighbors {
        true => Some(wait_for_poll(&state, peer_id).await?),
        false => None,
    };
    let (mut assessment, counters, role) = state
        .call(move |peer| {
            let reputation = peer.get_reputation();
            let counters = reputation.get_log().get_counters(&peer_id);
            (
                reputation.assess_peer(&peer_id),
                counters,
                peer.get_roles().get_role(&peer_id),
            )
        })
        .await?;
    if let Some(poll) = poll {
        assessment.apply_poll(poll);
    }
    let mut document = json!(assessment);
    if let Some(poll) = poll {
        document["neighbor_poll"] = json!(poll);
    }
    document["peer_id"] = json!(peer_id);
    document["role"] = json!(role.min(Role::Moderator));
    document["first_hand"] = json!(counters);
    Ok(Json(document))
}

async fn list_guests(
    State(state): State<ApiState>,
    Query(query): Query<ListQuery>,
) -> ApiResult<Json<Value>> {
    let limit = query.get_limit()?;
    let guests = state
        .call(move |peer| peer.list_guests_by_credit(limit))
        .await?;
    Ok(Json(json!({ "guests": guests })))
}

async fn get_qbittorrent_status(
    Extension(adapter): Extension<Option<AdapterHandle>>,
) -> Json<Value> {
    Json(adapter.map_or_else(
        || json!({ "state": "disabled" }),
        |adapter| json!(adapter.get_status()),
    ))
}
