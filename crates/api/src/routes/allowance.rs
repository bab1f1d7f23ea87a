//! A sender's allowance of new accounts, so that a payroll can be checked before its first payment.

use std::time::Duration;

use axum::{Json, extract::State};
use bytes::Bytes;
use slotfin_types::{
    AccountKey,
    api::{AllowanceRequest, AllowanceResponse, ErrorCode, ErrorResponse},
};

use super::{errors::DataRouteErrors, submission::check_batch_size};
use crate::{
    ApiError, ApiResult,
    json_body::{MAX_SPECIAL_BYTES, parse_body},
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
    PathSegment(sender): PathSegment<AccountKey>,
    body: Bytes,
) -> ApiResult<Json<AllowanceResponse>> {
    let request: AllowanceRequest =
        parse_body(&body, MAX_SPECIAL_BYTES, "a JSON object with recipients")?;
    check_batch_size(request.recipients.len())?;
    state.check_current()?;
    let timeout_ms = state.backend.get_answer_timeout_ms();
    let query = state.backend.query_allowance(sender, request);
    let answer = tokio::time::timeout(Duration::from_millis(timeout_ms), query).await;
    let create_error = |_| {
        let message = format!("the pool has not applied the latest block within {timeout_ms} ms");
        ApiError::new(ErrorCode::Syncing, message)
    };
    answer.map_err(create_error)?.map(Json)
}
