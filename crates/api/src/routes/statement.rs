//! An account's debits and credits.

use std::{net::IpAddr, ops::Range};

use axum::{Extension, Json, extract::State};
use slotfin_types::{
    AccountKey, ChainSpec, Height, UnixMs,
    api::{BlockPayment, ErrorCode, ErrorResponse},
    statement::{
        Direction, IncludedPayment, Order, PageCursor, PageRequest, Position, StatementEntry,
        StatementResponse,
    },
};

use super::DataRouteErrors;
use crate::{
    ApiError, ApiResult, Backend,
    parameters::{PathSegment, QueryParameters},
    state::SharedState,
};

const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 1_000;

/// A page of the payments from and to an account.
///
/// Observers keep the index for it by default. Repeat the request with `cursor` until `next_cursor`
/// is null.
#[utoipa::path(get, path = "/v1/accounts/{key}/payments", tag = "chain",
    params(
        ("key" = AccountKey, Path),
        ("from_height" = Option<u64>, Query, description = "The lowest height."),
        ("before_height" = Option<u64>, Query, description = "The lowest height to exclude."),
        ("from_time_ms" = Option<u64>, Query, description = "The earliest `time_ms`."),
        ("before_time_ms" = Option<u64>, Query, description = "The earliest `time_ms` to exclude."),
        ("order" = inline(Option<Order>), Query, description = "The default is `asc`."),
        ("limit" = Option<u32>, Query, minimum = 1, maximum = 1000,
            description = "The size of a page. The default is 100."),
        ("cursor" = Option<String>, Query, pattern = "^[0-9]{1,19}-[0-9]{1,9}-[0-9a-f]{64}$",
            description = "The `next_cursor` of the previous page."),
    ),
    responses(
        (status = 200, description = "The page.", body = StatementResponse),
        (status = 404, description = "`not_indexed`: this node keeps no account index. \
            `not_found`: its chain lacks the block of `cursor`.", body = ErrorResponse),
        DataRouteErrors,
    )
)]
pub(super) async fn get_statement(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
    PathSegment(account): PathSegment<AccountKey>,
    query: QueryParameters,
) -> ApiResult<Json<StatementResponse>> {
    let order = query.parse_value("order")?.unwrap_or_default();
    let limit = query.parse_value("limit")?.unwrap_or(DEFAULT_LIMIT);
    if !(1..=MAX_LIMIT).contains(&limit) {
        return Err(ApiError::new(
            ErrorCode::Malformed,
            format!("limit is {limit}, expected 1 to {MAX_LIMIT}"),
        ));
    }
    state.check_ready()?;
    let (freshness, tip_height, backend) =
        (state.check_current(), state.get_tip().height, state.backend.clone());
    let read_page = move || {
        let mut positions = resolve_positions(&*backend, &query, order, tip_height)?;
        if positions.end > (tip_height + 1).into() {
            freshness?;
            positions.end = (tip_height + 1).into();
        }
        let page =
            backend.read_statement_page(&PageRequest { account, positions, order, limit })?;
        let next_cursor = page.payments.last().filter(|_| !page.is_last).map(|last| {
            let position = Position { height: last.header.height, index: last.index };
            PageCursor { position, block_root: last.header.compute_root() }.to_string()
        });
        let payments = page
            .payments
            .iter()
            .map(|included| describe_entry(backend.get_spec(), account, included));
        Ok(Json(StatementResponse {
            payments: payments.collect(),
            next_cursor,
            height: tip_height,
        }))
    };
    state.statements.run_read(client, read_page).await
}

fn parse_bound(query: &QueryParameters, name: &str) -> ApiResult<Option<u64>> {
    let convert = |value: i64| {
        let refuse = |_| {
            ApiError::new(ErrorCode::Malformed, format!("{name} is {value}, expected at least 0"))
        };
        value.try_into().map_err(refuse)
    };
    query.parse_value(name)?.map(convert).transpose()
}

/// The positions that all bounds of `query` allow. They end above the tip if later blocks may match.
fn resolve_positions(
    backend: &dyn Backend,
    query: &QueryParameters,
    order: Order,
    tip_height: Height,
) -> ApiResult<Range<Position>> {
    let mut start = Height(parse_bound(query, "from_height")?.unwrap_or(0).max(1));
    let mut end = Height(parse_bound(query, "before_height")?.unwrap_or(u64::MAX));
    if let Some(time_ms) = parse_bound(query, "from_time_ms")? {
        start = start
            .max(find_first_height_at(backend, time_ms, tip_height)?.unwrap_or(tip_height + 1));
    }
    if let Some(time_ms) = parse_bound(query, "before_time_ms")? {
        end = end.min(find_first_height_at(backend, time_ms, tip_height)?.unwrap_or(end));
    }
    let (start, end) = (Position::from(start), Position::from(end));
    let Some(PageCursor { position, block_root }) = query.parse_value("cursor")? else {
        return Ok(start..end);
    };
    if backend.read_header(position.height)?.compute_root() != block_root {
        let message = format!(
            "cursor is of another chain: block {block_root} is not finalized at height {}",
            position.height
        );
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    Ok(match order {
        Order::Ascending => {
            start.max(Position { index: position.index.saturating_add(1), ..position })..end
        }
        Order::Descending => start..end.min(position),
    })
}

/// The lowest height whose slot starts at or after `time_ms`; `None` if none is finalized yet.
fn find_first_height_at(
    backend: &dyn Backend,
    time_ms: UnixMs,
    tip_height: Height,
) -> ApiResult<Option<Height>> {
    let is_earlier = |height| -> ApiResult<bool> {
        Ok(backend.get_spec().clock.get_slot_start(backend.read_header(Height(height))?.slot)
            < time_ms)
    };
    // An unavailable block counts as earlier, because history is pruned and backfilled below the
    // stored blocks. The last read confirms that guess for the one block that matters.
    let (mut low, mut high) = (1, tip_height.0 + 1);
    while low < high {
        let middle = u64::midpoint(low, high);
        if is_earlier(middle).unwrap_or(true) {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    is_earlier(low - 1)?;
    Ok(Some(Height(low)).filter(|height| *height <= tip_height))
}

fn describe_entry(
    spec: &ChainSpec,
    account: AccountKey,
    included: &IncludedPayment,
) -> StatementEntry {
    let IncludedPayment { header, payment, outcome, .. } = included;
    StatementEntry {
        payment: BlockPayment {
            id: payment.compute_id(&spec.chain_id),
            sender: payment.sender,
            recipient: payment.recipient,
            amount: payment.amount,
            expiry_slot: payment.expiry_slot,
            reference: payment.reference,
            status: outcome.to_status(),
            reason: outcome.to_decline_reason(),
        },
        direction: match (payment.sender == account, payment.recipient == account) {
            (true, true) => Direction::Both,
            (true, false) => Direction::Debit,
            (false, _) => Direction::Credit,
        },
        height: header.height,
        slot: header.slot,
        time_ms: spec.clock.get_slot_start(header.slot),
    }
}
