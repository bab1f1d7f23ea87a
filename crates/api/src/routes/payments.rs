//! The status and the receipt of a payment.

use std::time::Duration;

use axum::{Json, extract::State, http::Uri};
use slotfin_types::{
    PaymentId, Receipt,
    api::{ErrorCode, ErrorResponse, PaymentResponse},
};
use tokio::time::{Instant, timeout_at};

use super::DataRouteErrors;
use crate::{
    ApiError, ApiResult,
    parameters::{PathSegment, QueryParameters},
    state::SharedState,
};

const MAX_WAIT_MS: u64 = 120_000;

/// The status of a payment.
///
/// Any node answers for any id, whichever node the payment was submitted to.
#[utoipa::path(get, path = "/v1/payments/{id}", tag = "payments",
    params(
        ("id" = PaymentId, Path),
        ("wait_ms" = Option<u64>, Query, maximum = 18446744073709551615u64,
            description = "Waits this long for a terminal status. Values over 120000 mean 120000."),
    ),
    responses((status = 200, description = "The status.", body = PaymentResponse), DataRouteErrors)
)]
pub(super) async fn get_payment(
    State(state): State<SharedState>,
    PathSegment(id): PathSegment<PaymentId>,
    uri: Uri,
) -> ApiResult<Json<PaymentResponse>> {
    let wait_ms = QueryParameters::from_uri(&uri, &["wait_ms"])?.parse_value("wait_ms")?;
    let deadline = Instant::now() + Duration::from_millis(wait_ms.unwrap_or(0).min(MAX_WAIT_MS));
    let mut changes = state.subscribe_changes();
    loop {
        state.check_ready()?;
        let payment = state.find_payment(id).await?;
        if payment.status.is_terminal() || Instant::now() >= deadline {
            return Ok(Json(payment));
        }
        let _ = timeout_at(deadline, changes.changed()).await;
    }
}

/// The receipt of a finalized or declined payment.
///
/// It can be checked offline against genesis.
#[utoipa::path(get, path = "/v1/payments/{id}/receipt", tag = "payments",
    params(("id" = PaymentId, Path)),
    responses(
        (status = 200, description = "The receipt.", body = Receipt),
        (status = 404, description = "`not_found`: in no finalized block.", body = ErrorResponse),
        DataRouteErrors,
    )
)]
pub(super) async fn get_receipt(
    State(state): State<SharedState>,
    PathSegment(id): PathSegment<PaymentId>,
) -> ApiResult<Json<Receipt>> {
    state.check_ready()?;
    let backend = state.backend.clone();
    state.receipts.run_read(move || backend.read_receipt(&id)).await?.map(Json).ok_or_else(|| {
        let message = format!("id {id} has no receipt: the payment is in no finalized block");
        ApiError::new(ErrorCode::NotFound, message)
    })
}
