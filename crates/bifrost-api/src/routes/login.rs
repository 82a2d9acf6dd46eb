//! Single-use codes, which a browser exchanges for the token, and its renewal after a restart.
//!
//! There is no cookie: browsers send cookies to every port of a host, so other local servers
//! would receive it. The pages keep the token in storage, which is separate for each port.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::extract::JsonBody;
use crate::problem::{ApiResult, Problem};
use crate::server::generate_secret;
use crate::session_key::SessionKey;
use crate::state::ApiState;

/// The one call that needs no token.
pub(crate) const LOGIN_PATH: &str = "/v1/login";
/// Long enough for a browser's cold start, or for pasting the link.
const CODE_LIFETIME: Duration = Duration::from_secs(120);
/// A further code replaces the oldest one.
const MAX_CODE_COUNT: usize = 16;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new()
        .route("/v1/login-codes", post(create_code))
        .route("/v1/session-key", get(get_session_key))
        .route(LOGIN_PATH, get(get_challenge).post(exchange_credential))
        .layer(Extension(LoginCodes::default()))
}

/// The unused codes with their expiry times, oldest first.
#[derive(Clone, Default)]
struct LoginCodes(Arc<Mutex<VecDeque<(String, Instant)>>>);

#[derive(Deserialize)]
struct LoginBody {
    code: Option<String>,
    /// See [`SessionKey::verify_proof`].
    proof: Option<String>,
}

impl LoginCodes {
    fn lock(&self) -> MutexGuard<'_, VecDeque<(String, Instant)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn insert(&self, code: String, now: Instant) {
        let mut codes = self.lock();
        if codes.len() == MAX_CODE_COUNT {
            codes.pop_front();
        }
        codes.push_back((code, now + CODE_LIFETIME));
    }

    /// Removes `code`, and returns whether it was valid at `now`.
    fn redeem(&self, code: &str, now: Instant) -> bool {
        let mut codes = self.lock();
        let index = (codes.iter())
            .position(|(candidate, _)| candidate.as_bytes().ct_eq(code.as_bytes()).into());
        (index.and_then(|index| codes.remove(index))).is_some_and(|(_, expiry)| now < expiry)
    }
}

async fn create_code(
    Extension(codes): Extension<LoginCodes>,
) -> ApiResult<(StatusCode, Json<Value>)> {
    let code = generate_secret().map_err(Problem::internal)?;
    codes.insert(code.clone(), Instant::now());
    let document = json!({ "code": code, "lifetime_ms": CODE_LIFETIME.as_millis() });
    Ok((StatusCode::CREATED, Json(document)))
}

async fn get_session_key(Extension(key): Extension<SessionKey>) -> Json<Value> {
    Json(json!({ "session_key": key.secret }))
}

/// The challenge changes with the token, so a proof is valid for one run only.
fn compute_challenge(state: &ApiState) -> String {
    data_encoding::HEXLOWER.encode(&Sha256::digest(state.get_token()))
}

async fn get_challenge(State(state): State<ApiState>) -> Json<Value> {
    Json(json!({ "challenge": compute_challenge(&state) }))
}

async fn exchange_credential(
    Extension(key): Extension<SessionKey>,
    State(state): State<ApiState>,
    Extension(codes): Extension<LoginCodes>,
    JsonBody(body): JsonBody<LoginBody>,
) -> ApiResult<Json<Value>> {
    let is_valid = match (body.code, body.proof) {
        (Some(code), None) => codes.redeem(&code, Instant::now()),
        (None, Some(proof)) => key.verify_proof(&compute_challenge(&state), &proof),
        _ => return Err(Problem::bad_request("expected either code or proof")),
    };
    if !is_valid {
        let detail = "the login code is unknown, used or expired; run `bifrost open` again";
        return Err(Problem::new(
            StatusCode::UNAUTHORIZED,
            "unauthorized",
            detail,
        ));
    }
    Ok(Json(json!({ "token": state.get_token() })))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn code_is_valid_once_until_it_expires_or_is_replaced() {
        let (codes, now) = (LoginCodes::default(), Instant::now());
        for number in 0..=MAX_CODE_COUNT {
            codes.insert(number.to_string(), now);
        }
        assert!(!codes.redeem("", now));
        assert!(!codes.redeem("0", now));
        assert!(codes.redeem("1", now));
        assert!(!codes.redeem("1", now));
        assert!(!codes.redeem("2", now + CODE_LIFETIME));
    }
}
