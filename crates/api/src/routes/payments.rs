//! The statuses and the receipts of payments.

use std::{net::IpAddr, sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    extract::State,
    response::{IntoResponse as _, Response},
};
use bytes::Bytes;
use slotfin_types::{
    PaymentId, Receipt,
    api::{BatchItem, ErrorCode, ErrorResponse, PaymentResponse, PaymentStatus},
};
use tokio::time::{Instant, timeout_at};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{ObjectBuilder, RefOr, Schema, Type},
};

use super::{
    errors::DataRouteErrors,
    submission::{check_batch_size, convert_to_item},
};
use crate::{
    ApiError, ApiResult,
    block_cache::LIVE_BLOCK_COUNT,
    json_body::{MAX_SPECIAL_BYTES, parse_body},
    limits::create_memory_refusal,
    parameters::{PathSegment, QueryParameters},
    state::{ApiState, SharedState},
};

const MAX_WAIT_MS: u64 = 120_000;
/// An awaited id, in its request, in the index and among the matches.
const AWAITED_ID_BYTES: usize = 144;
/// An id during its look-up: two copies, its share of the queued reads, and its status or error. It is
/// leased at once, because a smaller first lease would evict the look-ups in progress.
const LOOKUP_BYTES: usize = 640;

/// The schema of `wait_ms`. It has no `format`, because a value above `int64` is valid too.
pub(super) struct WaitMs;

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

pub(super) fn parse_wait_duration(query: QueryParameters) -> ApiResult<Duration> {
    Ok(Duration::from_millis(query.parse_value("wait_ms")?.unwrap_or(0).min(MAX_WAIT_MS)))
}

/// The statuses of `ids`, once one is terminal or an error, or after `duration`.
async fn wait_for_statuses(
    state: &ApiState,
    client: IpAddr,
    ids: &[PaymentId],
    duration: Duration,
) -> ApiResult<Vec<ApiResult<PaymentResponse>>> {
    let (deadline, mut answers) = (Instant::now() + duration, Vec::new());
    let is_undecided = |result: &ApiResult<PaymentResponse>| {
        result.as_ref().is_ok_and(|payment| !payment.status.is_terminal())
    };
    loop {
        let generation = state.get_worker_waits().get_generation();
        state.check_ready()?;
        // Boxed, so that it takes no memory during the wait.
        let mut results = Box::pin(read_statuses(state, client, ids, answers)).await?;
        if duration.is_zero() || ids.is_empty() || !results.iter().all(is_undecided) {
            return Ok(results);
        } else if let Err(error) = state.check_quorum() {
            results.fill(Err(error));
            return Ok(results);
        } else if Instant::now() >= deadline {
            return Ok(results);
        }
        drop(results);
        let signal = Arc::default();
        let lease =
            state.limits.lease_item_memory(client, ids.len() * AWAITED_ID_BYTES, &signal)?;
        answers = match state.get_worker_waits().register_wait(ids, generation, signal.clone()) {
            Some(wait) => {
                let _ = timeout_at(deadline, signal.notified()).await;
                wait.into_answers()
            }
            None => Vec::new(),
        };
        if lease.is_some_and(|lease| lease.is_evicted()) {
            return Err(create_memory_refusal(client));
        }
    }
}

/// Looks up those of `ids` that are not among the sorted `answers`.
async fn read_statuses(
    state: &ApiState,
    client: IpAddr,
    ids: &[PaymentId],
    answers: Vec<PaymentResponse>,
) -> ApiResult<Vec<ApiResult<PaymentResponse>>> {
    let find_answer = |id: &PaymentId| {
        answers.binary_search_by_key(id, |answer| answer.id).ok().map(|index| Ok(answers[index]))
    };
    let lookup = async {
        let is_batch = ids.len() > answers.len() + 1;
        let _turn =
            if is_batch { Some(state.status_batches.wait_for_turn(client).await?) } else { None };
        let other_ids = Vec::from_iter(ids.iter().copied().filter(|id| find_answer(id).is_none()));
        let mut other_results = state.find_payments(client, &other_ids).await.into_iter();
        Ok(ids.iter().filter_map(|id| find_answer(id).or_else(|| other_results.next())).collect())
    };
    let eviction_signal = Arc::default();
    let _lease =
        state.limits.lease_item_memory(client, ids.len() * LOOKUP_BYTES, &eviction_signal)?;
    tokio::select! {
        biased;
        result = lookup => result,
        () = eviction_signal.notified() => Err(create_memory_refusal(client)),
    }
}

/// The status of a payment, a transaction or a row.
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
    PathSegment(id): PathSegment<PaymentId>,
    query: QueryParameters,
) -> ApiResult<Extension<StatusQuery>> {
    Ok(Extension(StatusQuery { id, wait_duration: parse_wait_duration(query)? }))
}

/// A parsed request for one status, which the router returns instead of an answer. The router's nested
/// futures are thus freed before the wait, and not when a block ends tens of thousands at once.
#[derive(Clone, Copy)]
pub(crate) struct StatusQuery {
    id: PaymentId,
    wait_duration: Duration,
}

impl StatusQuery {
    pub(crate) async fn read_status(
        self,
        state: &ApiState,
        client: IpAddr,
    ) -> ApiResult<PaymentResponse> {
        wait_for_statuses(state, client, &[self.id], self.wait_duration).await?.remove(0)
    }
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
    let ids: Vec<PaymentId> = parse_body(&body, MAX_SPECIAL_BYTES, "a JSON array of payment ids")?;
    // A wait must not hold the memory that submissions need.
    drop(body);
    check_batch_size(ids.len())?;
    let results = wait_for_statuses(&state, client, &ids, parse_wait_duration(query)?).await?;
    Ok(Json(results.into_iter().map(convert_to_item).collect()))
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
    let wait_duration = parse_wait_duration(query)?;
    let payment = StatusQuery { id, wait_duration }.read_status(&state, client).await?;
    let create_error = || {
        let message = match payment.status {
            // Any 32 bytes that start with a past slot have this status.
            PaymentStatus::Expired => format!(
                "id {id} has no receipt: it is mistyped, or its payment was never finalized on this chain"
            ),
            status => format!("id {id} has no receipt: its status is {status}"),
        };
        ApiError::new(ErrorCode::NotFound, message)
    };
    let (height, backend) = (payment.height.ok_or_else(create_error)?, state.backend.clone());
    let (is_new, is_cached) =
        (state.get_tip().height < height + LIVE_BLOCK_COUNT, backend.are_receipts_cached(height));
    let read_receipt = move || backend.read_receipt(&id, height);
    let queue = if is_new || is_cached { &state.receipts } else { &state.uncached_receipts };
    let receipt = queue.run_read(client, read_receipt).await?.ok_or_else(create_error)?;
    let Some(epoch) = receipt.finality_proof.get_epoch().filter(|epoch| *epoch > first_epoch)
    else {
        return Ok(Json(receipt).into_response());
    };
    let mut prefix = serde_json::to_vec(&receipt).expect("a receipt has only string keys");
    prefix.pop();
    prefix.extend_from_slice(br#","handovers":"#);
    state.handovers.build_response(prefix, [first_epoch, epoch], "}").await
}
