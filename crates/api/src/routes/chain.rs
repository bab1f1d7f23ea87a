//! Accounts, lanes, the supply and finalized blocks.

use std::net::IpAddr;

use axum::{
    Extension, Json,
    extract::State,
    http::{
        HeaderMap,
        header::{CONTENT_LENGTH, CONTENT_TYPE},
    },
    response::{IntoResponse, Response},
};
use slotfin_types::{
    AccountKey, Height, LaneId,
    api::{AccountResponse, BlockResponse, ErrorResponse, LaneResponse, SupplyResponse},
};

use super::errors::DataRouteErrors;
use crate::{
    ApiResult,
    block_json::describe_header,
    block_reader::BlockReader,
    parameters::{PathSegment, QueryParameters},
    state::SharedState,
    streaming::spawn_body,
};

/// The balance, the signers and the freeze of an account at the finalized tip.
#[utoipa::path(get, path = "/v1/accounts/{key}", tag = "chain",
    params(("key" = AccountKey, Path)),
    responses((status = 200, description = "The account.", body = AccountResponse), DataRouteErrors)
)]
pub(super) async fn get_account(
    State(state): State<SharedState>,
    PathSegment(key): PathSegment<AccountKey>,
) -> ApiResult<Json<AccountResponse>> {
    state.check_current()?;
    state.backend.get_account(&key).map(Json)
}

/// A lane of an account at the finalized tip.
///
/// Only the lane says whether an operation has applied: another transaction may have applied it.
#[utoipa::path(get, path = "/v1/accounts/{key}/lanes/{lane}", tag = "chain",
    params(
        ("key" = AccountKey, Path),
        ("lane" = LaneId, Path),
        ("min_height" = Option<u64>, Query,
            description = "A node below this height waits for up to 4 s, or gives 503."),
    ),
    responses((status = 200, description = "The lane.", body = LaneResponse), DataRouteErrors)
)]
pub(super) async fn get_lane(
    State(state): State<SharedState>,
    PathSegment(sender): PathSegment<AccountKey>,
    PathSegment(lane): PathSegment<LaneId, 1>,
    query: QueryParameters,
) -> ApiResult<Json<LaneResponse>> {
    let min_height = Height(query.parse_value("min_height")?.unwrap_or(0));
    state
        .wait_for_tip(|tip| (tip.height < min_height).then(|| format!("min_height {min_height}")))
        .await?;
    state.check_current()?;
    state.backend.get_lane(&sender, &lane).map(Json)
}

/// The sum of all balances at the finalized tip, the issuer and the compliance account.
#[utoipa::path(get, path = "/v1/supply", tag = "chain",
    responses((status = 200, description = "The supply.", body = SupplyResponse), DataRouteErrors)
)]
pub(super) async fn get_supply(
    State(state): State<SharedState>,
) -> ApiResult<Json<SupplyResponse>> {
    state.check_current()?;
    state.backend.get_supply().map(Json)
}

/// A finalized block.
#[utoipa::path(get, path = "/v1/blocks/{height}", tag = "chain",
    params(
        ("height" = u64, Path, description = "Genesis is height 0."),
        ("payments" = Option<bool>, Query, description = "`false` omits the list of payments."),
    ),
    responses(
        (status = 200, description = "The block.", body = BlockResponse),
        (status = 404, description = "`not_found`: above the finalized tip.", body = ErrorResponse),
        DataRouteErrors,
    )
)]
pub(super) async fn get_block(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
    PathSegment(height): PathSegment<u64>,
    query: QueryParameters,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let has_payments = query.parse_value("payments")?;
    state.check_ready()?;
    let freshness = state.check_current();
    if Height(height) > state.get_tip().height {
        freshness?;
    }
    if has_payments == Some(false) {
        let header = state.blocks.read_header(client, Height(height)).await?;
        let has_change = state.backend.get_sets().is_terminal_height(header.height);
        return Ok(Json(describe_header(&header, has_change)).into_response());
    }
    let reader = BlockReader::open(state.clone(), client, Height(height)).await?;
    // Without a length, a proxy can pass an aborted body on as a complete one.
    let length = match headers.contains_key("x-forwarded-for") {
        true => Some([(CONTENT_LENGTH, reader.count_bytes().await?)]),
        false => None,
    };
    let body = spawn_body(&state, |sender| async move {
        reader.send_block(&sender, None, String::new(), "").await
    });
    Ok(([(CONTENT_TYPE, "application/json")], length, body).into_response())
}
