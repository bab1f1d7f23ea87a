//! The probes of service managers, load balancers and rollouts.

use axum::{Json, extract::State};
use serde::Serialize;
use slotfin_types::api::{ErrorCode, ErrorResponse, HealthError, READY_SYNC_STATE};
use utoipa::ToSchema;

use crate::{
    ApiError, ApiResult,
    diagnosis::{describe_isolation, describe_status},
    parameters::QueryParameters,
    state::{ApiState, SharedState},
};

#[derive(Serialize, ToSchema)]
pub(super) struct HealthResponse {
    /// `ready` from `/health` and `/health/serving`, `live` from `/health/live`, and `may_stop` from
    /// `/health/stop`.
    status: &'static str,
}

fn check_serving(state: &ApiState) -> ApiResult<()> {
    state.check_current()?;
    if !state.status.borrow().is_quorum_reachable {
        return Err(ApiError::new(ErrorCode::NoFinality, describe_isolation(state).into()));
    }
    state.check_admission(true)
}

/// Whether the node serves, signs and holds its history. Gate the next step of a rollout by it.
///
/// It is 200 exactly if `slotfin status` exits with 0.
#[utoipa::path(get, path = "/health", tag = "node",
    params(("max_missing_blocks" = Option<u32>, Query,
        description = "The missing blocks and headers to tolerate, if no node has them. The default is 0.")),
    responses(
        (status = 200, description = "The node is healthy.", body = HealthResponse),
        (status = 400, description = "`malformed`.", body = ErrorResponse),
        (status = 503, description = "`syncing` or `no_finality`.", body = ErrorResponse),
    )
)]
pub(super) async fn get_health(
    State(state): State<SharedState>,
    query: QueryParameters,
) -> ApiResult<Json<HealthResponse>> {
    let max_missing_blocks = query.parse_int32("max_missing_blocks")?.unwrap_or(0);
    check_serving(&state)?;
    describe_status(&state).check_health(max_missing_blocks.into()).map_err(|cause| {
        let code = match cause {
            HealthError::NotReady(_)
            | HealthError::CatchingUp(_)
            | HealthError::MissingHistory(_) => ErrorCode::Syncing,
            _ => ErrorCode::NoFinality,
        };
        ApiError::new(code, cause.to_string())
    })?;
    Ok(Json(HealthResponse { status: READY_SYNC_STATE }))
}

/// Whether the node answers current data requests and takes payments. Route traffic by it.
///
/// The node may still lack old blocks, or sign nothing. A follower takes no payments.
#[utoipa::path(get, path = "/health/serving", tag = "node", responses(
    (status = 200, description = "The node is ready, is not stale, reaches a quorum, and admits payments.", body = HealthResponse),
    (status = 503, description = "`syncing` or `no_finality`.", body = ErrorResponse),
))]
pub(super) async fn get_serving_health(
    State(state): State<SharedState>,
) -> ApiResult<Json<HealthResponse>> {
    check_serving(&state).map(|()| Json(HealthResponse { status: READY_SYNC_STATE }))
}

/// Whether the process runs. Restart a node by this route, never by `/health`.
#[utoipa::path(get, path = "/health/live", tag = "node",
    responses((status = 200, description = "The process runs.", body = HealthResponse)))]
pub(super) async fn get_liveness() -> Json<HealthResponse> {
    Json(HealthResponse { status: "live" })
}

/// Whether the network finalizes without this node. It asks the peers, which takes up to two slots, or
/// four beside the checks of other nodes.
///
/// After a 200, the checks of other nodes count this one as stopped for half a slot, so stop it at once.
#[utoipa::path(get, path = "/health/stop", tag = "node", responses(
    (status = 200, description = "A connected quorum signs without this node.", body = HealthResponse),
    (status = 429, description = "`overloaded`.", body = ErrorResponse),
    (status = 503, description = "`syncing` or `no_finality`.", body = ErrorResponse),
))]
pub(super) async fn get_stop_advice(
    State(state): State<SharedState>,
) -> ApiResult<Json<HealthResponse>> {
    let advice = match state.backend.is_loading() {
        true => state.check_ready(),
        false => state.cancel_at_shutdown(state.stop_checker.check_stop(&*state.backend)).await,
    };
    advice.map(|()| Json(HealthResponse { status: "may_stop" }))
}
