//! A sender's allowance of new accounts, so that a payroll can be checked before its first payment.

use std::{net::IpAddr, sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State};
use bytes::Bytes;
use slotfin_types::{
    AccountKey,
    api::{AllowanceRequest, AllowanceResponse, ErrorCode, ErrorResponse},
};

use super::{errors::DataRouteErrors, submission::check_batch_size};
use crate::{
    ApiError, ApiResult,
    json_body::{MAX_SPECIAL_BYTES, parse_body},
    limits::create_memory_refusal,
    parameters::PathSegment,
    state::SharedState,
};

/// How many of the recipients have no account, and how many accounts the sender may create.
///
/// The request has no effect.
#[utoipa::path(post, path = "/v1/accounts/{key}/allowance", tag = "payments",
    params(("key" = AccountKey, Path)),
    request_body = AllowanceRequest,
    responses(
        (status = 200, description = "The allowance.", body = AllowanceResponse),
        (status = 413, description = "`too_large`: over 1,000 recipients.", body = ErrorResponse),
        DataRouteErrors,
    )
)]
pub(super) async fn query_allowance(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
    PathSegment(sender): PathSegment<AccountKey>,
    body: Bytes,
) -> ApiResult<Json<AllowanceResponse>> {
    let request: AllowanceRequest =
        parse_body(&body, MAX_SPECIAL_BYTES, "a JSON object with recipients")?;
    drop(body);
    check_batch_size(request.recipients.len())?;
    state.check_current()?;
    let timeout_ms = state.backend.get_answer_timeout_ms();
    let (byte_count, eviction_signal) =
        (request.recipients.capacity() * size_of::<AccountKey>(), Arc::default());
    let _lease = state.limits.lease_item_memory(client, byte_count, &eviction_signal)?;
    let query = state.backend.query_allowance(sender, request);
    let answer = tokio::select! {
        biased;
        answer = tokio::time::timeout(Duration::from_millis(timeout_ms), query) => answer,
        () = eviction_signal.notified() => return Err(create_memory_refusal(client)),
    };
    let create_error = |_| {
        let message = format!("the pool has not applied the latest block within {timeout_ms} ms");
        ApiError::new(ErrorCode::Syncing, message)
    };
    answer.map_err(create_error)?.map(Json)
}
