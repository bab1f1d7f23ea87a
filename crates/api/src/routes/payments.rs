//! The statuses and the receipts of payments.

use std::{net::IpAddr, ops::ControlFlow, time::Duration};

use axum::{
    Extension, Json,
    extract::State,
    response::{IntoResponse as _, Response},
};
use bytes::Bytes;
use slotfin_types::{
    PaymentId, Receipt,
    api::{BatchItem, ErrorCode, ErrorResponse, PaymentResponse},
};
use tokio::time::{Instant, timeout_at};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{ObjectBuilder, RefOr, Schema, Type},
};

use super::{
    DataRouteErrors,
    submission::{check_batch_size, convert_to_item, parse_body},
};
use crate::{
    ApiError, ApiResult,
    block_cache::LIVE_BLOCK_COUNT,
    parameters::{PathSegment, QueryParameters},
    state::{ApiState, SharedState},
};

const MAX_WAIT_MS: u64 = 120_000;

/// The schema of `wait_ms`. It has no `format`, because a value above `int64` is valid too.
struct WaitMs;

impl PartialSchema for WaitMs {
    fn schema() -> RefOr<Schema> {
        ObjectBuilder::new()
            .schema_type(Type::Integer)
            .minimum(Some(0))
            .maximum(Some(u64::MAX))
            .into()
    }
}

impl ToSchema for WaitMs {}

/// Repeats `read_answer` after each new block, until its answer is final (`Break`) or the query's
/// `wait_ms` has passed.
async fn wait_for_answer<T, F: Future<Output = ApiResult<ControlFlow<T, T>>>>(
    state: &ApiState,
    query: &QueryParameters,
    read_answer: impl Fn() -> F,
) -> ApiResult<T> {
    let wait_ms = query.parse_value("wait_ms")?.unwrap_or(0).min(MAX_WAIT_MS);
    let deadline = Instant::now() + Duration::from_millis(wait_ms);
    let mut changes = state.subscribe_changes();
    loop {
        state.check_ready()?;
        match read_answer().await? {
            ControlFlow::Continue(_) if Instant::now() < deadline => {}
            ControlFlow::Continue(answer) | ControlFlow::Break(answer) => return Ok(answer),
        }
        let _ = timeout_at(deadline, changes.changed()).await;
    }
}

fn classify_answer<T>(is_final: bool, answer: T) -> ControlFlow<T, T> {
    if is_final { ControlFlow::Break(answer) } else { ControlFlow::Continue(answer) }
}

/// The status of a payment.
///
/// Any node answers for any id, whichever node the payment was submitted to.
#[utoipa::path(get, path = "/v1/payments/{id}", tag = "payments",
    params(
        ("id" = PaymentId, Path),
        ("wait_ms" = inline(Option<WaitMs>), Query,
            description = "Waits this long for a terminal status. Values over 120000 mean 120000."),
    ),
    responses((status = 200, description = "The status.", body = PaymentResponse), DataRouteErrors)
)]
pub(super) async fn get_payment(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
    PathSegment(id): PathSegment<PaymentId>,
    query: QueryParameters,
) -> ApiResult<Json<PaymentResponse>> {
    let read_status = || async {
        let payment = state.find_payment(client, id).await?;
        Ok(classify_answer(payment.status.is_terminal(), payment))
    };
    wait_for_answer(&state, &query, read_status).await.map(Json)
}

/// The statuses of up to 1,000 payments.
#[utoipa::path(post, path = "/v1/payments/statuses", tag = "payments", request_body = Vec<PaymentId>,
    params(("wait_ms" = inline(Option<WaitMs>), Query,
        description = "Waits this long for any one of them to be terminal or an error. Values over \
                       120000 mean 120000.")),
    responses(
        (status = 200, description = "One result for each id, in order.", body = Vec<BatchItem>),
        (status = 413, description = "`too_large`: over 1,000 ids.", body = ErrorResponse),
        DataRouteErrors,
    )
)]
pub(super) async fn get_payments(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
    query: QueryParameters,
    body: Bytes,
) -> ApiResult<Json<Vec<BatchItem>>> {
    let ids: Vec<PaymentId> = parse_body(&body, "a JSON array of payment ids")?;
    check_batch_size(ids.len())?;
    let read_statuses = || async {
        let (mut items, mut is_final) = (Vec::with_capacity(ids.len()), ids.is_empty());
        for id in &ids {
            let result = state.find_payment(client, *id).await;
            is_final |= result.as_ref().ok().is_none_or(|payment| payment.status.is_terminal());
            items.push(convert_to_item(result));
            tokio::task::consume_budget().await;
        }
        Ok(classify_answer(is_final, items))
    };
    wait_for_answer(&state, &query, read_statuses).await.map(Json)
}

/// The receipt of a finalized or declined payment.
///
/// It can be checked offline against genesis.
#[utoipa::path(get, path = "/v1/payments/{id}/receipt", tag = "payments",
    params(
        ("id" = PaymentId, Path),
        ("wait_ms" = inline(Option<WaitMs>), Query,
            description = "Waits this long for a terminal status, which another node may have \
                           reported first. Values over 120000 mean 120000."),
        ("from_epoch" = Option<u32>, Query,
            description = "Leaves out the handovers that lead to this epoch, for a verifier that \
                           knows them."),
    ),
    responses(
        (status = 200, description = "The receipt.", body = Receipt),
        (status = 404, description = "`not_found`: in no finalized block.", body = ErrorResponse),
        DataRouteErrors,
    )
)]
pub(super) async fn get_receipt(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
    PathSegment(id): PathSegment<PaymentId>,
    query: QueryParameters,
) -> ApiResult<Response> {
    let first_epoch = super::validators::parse_first_epoch(&query)?;
    let Json(payment) =
        get_payment(State(state.clone()), Extension(client), PathSegment(id), query).await?;
    let create_error = || {
        let message = format!("id {id} has no receipt: its status is {}", payment.status);
        ApiError::new(ErrorCode::NotFound, message)
    };
    let (height, backend) = (payment.height.ok_or_else(create_error)?, state.backend.clone());
    let (is_new, is_cached) =
        (state.get_tip().height < height + LIVE_BLOCK_COUNT, backend.are_receipts_cached(height));
    let read_receipt = move || backend.read_receipt(&id, height);
    let receipt = match (is_new, is_cached) {
        // The block is in the page cache, and a change of threads would cost more than the receipt.
        (true, true) => state.inline_receipts.run_inline(client, read_receipt).await,
        (false, false) => state.uncached_receipts.run_read(client, read_receipt).await,
        _ => state.receipts.run_read(client, read_receipt).await,
    }?;
    let receipt = receipt.ok_or_else(create_error)?;
    let Some(epoch) = receipt.finality_proof.get_epoch().filter(|epoch| *epoch > first_epoch)
    else {
        return Ok(Json(receipt).into_response());
    };
    let mut prefix = serde_json::to_vec(&receipt).expect("a receipt has only string keys");
    prefix.pop();
    prefix.extend_from_slice(br#","handovers":"#);
    state.handovers.build_response(prefix, [first_epoch, epoch], "}").await
}
