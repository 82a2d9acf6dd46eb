//! The review queue and the moderation log.

use axum::extract::{Path, Query, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use bifrost_protocol::moderation::{AuthorClass, LogAction, LogEntry, ReviewFilter};
use bifrost_record::{AuthorityRecord, EditId, PeerId, RoleTable};
use serde::Deserialize;
use serde_json::{Value, json};

use super::roles::{PageQuery, ReasonBody, Target, read_roles, run_command};
use crate::documents::{DecisionDocument, VersionDocument};
use crate::extract::{JsonBody, Readable};
use crate::parse_video_id;
use crate::problem::ApiResult;
use crate::state::ApiState;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new()
        .route("/v1/review", get(list_review_queue))
        .route(
            "/v1/review/{edit_id}/accept",
            post(|state, id, body| decide_review(state, id, body, true)),
        )
        .route(
            "/v1/review/{edit_id}/reject",
            post(|state, id, body| decide_review(state, id, body, false)),
        )
        .route("/v1/moderation-log", get(list_moderation_log))
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ReviewKind {
    Pending,
    Proposal,
}

#[derive(Deserialize)]
struct ReviewQuery {
    kind: Option<ReviewKind>,
    author: Option<PeerId>,
    author_class: Option<AuthorClass>,
    video: Option<String>,
}

async fn list_review_queue(
    State(state): State<ApiState>,
    Query(page): Query<PageQuery>,
    Query(query): Query<ReviewQuery>,
    _: Readable,
) -> ApiResult<Json<Value>> {
    let filter = ReviewFilter {
        is_proposal: query.kind.map(|kind| kind == ReviewKind::Proposal),
        author: query.author,
        video: query.video.as_deref().map(parse_video_id).transpose()?,
        author_class: query.author_class,
    };
    let page = state
        .call(move |peer| peer.list_review_queue(filter, page.get_offset(), page.get_limit()))
        .await??;
    state
        .read_blocking(move |reader| {
            let mut documents = Vec::new();
            for item in &page.items {
                let winner = reader
                    .get_winner(&item.edit.video())?
                    .map(|stored| stored.edit);
                documents.push(json!({
                    "kind": if item.is_proposal { "proposal" } else { "pending" },
                    "edit": VersionDocument::from(&item.edit),
                    "winner": winner.as_ref().map(VersionDocument::from),
                    "outdated": winner.map(|winner| winner.id()) != item.edit.parent(),
                    "author_class": item.author_class,
                    "credit_bytes": item.credit_bytes,
                    "received_at_ms": item.received_at_ms,
                }));
            }
            ApiResult::Ok(Json(
                json!({ "total_count": page.total_count, "items": documents }),
            ))
        })
        .await
}

async fn decide_review(
    State(state): State<ApiState>,
    Path(id): Path<EditId>,
    JsonBody(body): JsonBody<ReasonBody>,
    is_accepted: bool,
) -> ApiResult<Json<DecisionDocument>> {
    let decision = run_command(&state, move |peer| {
        peer.decide_review(&id, is_accepted, &body.reason)
    })
    .await?;
    Ok(Json(decision.into()))
}

/// Returns the action of an authority record, and the members that describe it.
fn describe_record(roles: &RoleTable, record: &AuthorityRecord) -> Value {
    match record {
        AuthorityRecord::Roster(roster) => {
            let roster = &roster.payload;
            json!({ "action": "roster", "term": roster.term, "moderators": roster.moderators, "policy": roster.policy })
        }
        AuthorityRecord::SurvivorList(_) => json!({}),
        AuthorityRecord::Grant(grant) => {
            json!({ "action": "grant", "target": grant.payload.member, "invite_id": grant.payload.invite })
        }
        AuthorityRecord::Block(block) => {
            json!({ "action": "block", "target": Target(block.payload.target), "reason": block.payload.reason })
        }
        AuthorityRecord::Revocation(revocation) => match roles
            .get_records()
            .get(&revocation.payload.record)
            .map(|record| &**record)
        {
            Some(AuthorityRecord::Block(block)) => {
                json!({ "action": "unblock", "target": Target(block.payload.target) })
            }
            Some(AuthorityRecord::Grant(grant)) => {
                json!({ "action": "revoke", "target": grant.payload.member })
            }
            _ => json!({ "action": "revoke", "target": null }),
        },
    }
}

fn describe_entry(entry: &LogEntry) -> Value {
    match &entry.action {
        LogAction::Review {
            video,
            author,
            decision,
        } => json!({
            "action": if decision.accepted_as.is_some() { "accept" } else { "reject" },
            "target": decision.edit,
            "video_id": video.to_string(),
            "author": author,
            "reason": decision.reason,
        }),
        LogAction::Rollback {
            targets,
            since_ms,
            reason,
        } => json!({
            "action": "rollback",
            "targets": targets.iter().copied().map(Target).collect::<Vec<_>>(),
            "since_ms": since_ms,
            "reason": reason,
        }),
    }
}

/// Merges the community's authority records with this peer's own log, newest first.
async fn list_moderation_log(
    State(state): State<ApiState>,
    Query(page): Query<PageQuery>,
) -> ApiResult<Json<Value>> {
    enum Source<'a> {
        Record(&'a AuthorityRecord),
        Entry(&'a LogEntry),
    }
    let end = page.get_offset().saturating_add(page.get_limit());
    let entries = state
        .call(move |peer| peer.list_moderation_log(end))
        .await??;
    read_roles(&state, move |roles| {
        let records = roles.get_records().values();
        let records = records.filter_map(|record| {
            Some((
                record.get_timestamp_ms()?,
                record.get_signer(),
                Source::Record(record),
            ))
        });
        let entries = entries
            .iter()
            .map(|entry| (entry.timestamp_ms, entry.moderator, Source::Entry(entry)));
        let mut rows: Vec<_> = entries.chain(records).collect();
        rows.sort_by_key(|(timestamp_ms, ..)| std::cmp::Reverse(*timestamp_ms));
        let documents = page.select(rows).map(|(timestamp_ms, moderator, source)| {
            let mut document = match source {
                Source::Record(record) => describe_record(roles, record),
                Source::Entry(entry) => describe_entry(entry),
            };
            document["timestamp_ms"] = json!(timestamp_ms);
            document["moderator"] = json!(moderator);
            document
        });
        json!({ "entries": documents.collect::<Vec<_>>() })
    })
    .await
}
