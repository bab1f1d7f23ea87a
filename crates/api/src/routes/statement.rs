//! An account's debits and credits.

use std::{net::IpAddr, ops::Range};

use axum::{Extension, extract::State, response::Response};
use slotfin_types::{
    AccountKey, BlockHeader, ChainSpec, Height, MAX_CLOCK_SKEW_MS, Reference, UnixMs,
    api::{BlockPayment, ErrorCode, ErrorResponse},
    statement::{
        Direction, IncludedPayment, Order, PageCursor, PageRequest, Position, StatementEntry,
        StatementResponse,
    },
};

use super::errors::DataRouteErrors;
use crate::{
    ApiError, ApiResult, Backend,
    parameters::{PathSegment, QueryParameters},
    state::{ApiState, SharedState},
};

const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 1_000;
/// A node whose clock has stepped back reports a lost quorum long before it lags by this much.
const MAX_UNDETECTED_LAG_BLOCKS: u64 = 8;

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
        ("cursor" = Option<String>, Query, pattern = "^[0-9]{1,19}-[0-9]{1,9}-[0-9a-f]{64}(-[0-9]{1,19})?$",
            description = "The `next_cursor` of the previous page."),
        ("credits" = Option<bool>, Query, description = "`false` omits the payments with direction \
            `credit`. They still count toward `limit`, so any page may be empty."),
        ("reference" = Option<Reference>, Query, description = "Omits the payments with another \
            reference. They too count toward `limit`."),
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
) -> ApiResult<Response> {
    let order = query.parse_value("order")?.unwrap_or_default();
    let has_credits = query.parse_value("credits")?.unwrap_or(true);
    let reference = query.parse_value::<Reference>("reference")?;
    let limit = query.parse_value("limit")?.unwrap_or(DEFAULT_LIMIT);
    if !(1..=MAX_LIMIT).contains(&limit) {
        return Err(ApiError::new(
            ErrorCode::Malformed,
            format!("limit is {limit}, expected 1 to {MAX_LIMIT}"),
        ));
    }
    let (bounds, cursor) =
        (Bounds::from_query(&query)?, query.parse_value::<PageCursor>("cursor")?);
    let first_page_height = cursor.and_then(|cursor| cursor.first_page_height);
    state.check_ready()?;
    wait_for_required_blocks(&state, &bounds, cursor).await?;
    let (freshness, tip, backend) = (state.check_current(), state.get_tip(), state.backend.clone());
    let read_page = move || {
        let mut positions = resolve_positions(&*backend, &bounds, cursor, order, tip.height)?;
        let last_header = match first_page_height {
            Some(height) if height != tip.height => backend.read_header(height)?,
            _ => tip,
        };
        let is_open_ended = bounds.is_open_after(backend.get_spec(), &last_header);
        if is_open_ended && positions.end > (tip.height + 1).into() {
            freshness?;
        }
        positions.end = positions.end.min((tip.height + 1).into());
        let page =
            backend.read_statement_page(&PageRequest { account, positions, order, limit })?;
        let next_cursor = page.payments.last().filter(|_| !page.is_last).map(|last| PageCursor {
            position: Position { height: last.header.height, index: last.index },
            block_root: last.header.compute_root(),
            first_page_height: (order == Order::Descending).then_some(last_header.height),
        });
        let payments = page
            .payments
            .iter()
            .filter(|included| reference.is_none_or(|value| included.payment.reference == value))
            .filter_map(|included| describe_entry(backend.get_spec(), account, included))
            .filter(|entry| has_credits || entry.direction != Direction::Credit);
        Ok(StatementResponse {
            payments: payments.collect(),
            next_cursor: next_cursor.map(|cursor| cursor.to_string()),
            height: last_header.height,
            is_open_ended,
        })
    };
    state.statements.run_json_read(client, read_page).await
}

/// The bounds of a statement. An absent one is 0 or `u64::MAX`.
struct Bounds {
    heights: Range<u64>,
    times_ms: Range<UnixMs>,
}

impl Bounds {
    fn from_query(query: &QueryParameters) -> ApiResult<Self> {
        Ok(Self {
            heights: parse_range(query, "from_height", "before_height")?,
            times_ms: parse_range(query, "from_time_ms", "before_time_ms")?,
        })
    }

    /// Whether a block after `header` may be below both upper bounds.
    fn is_open_after(&self, spec: &ChainSpec, header: &BlockHeader) -> bool {
        header.height.0 + 1 < self.heights.end
            && spec.clock.get_slot_start(header.slot + 1) < self.times_ms.end
    }
}

fn parse_range(query: &QueryParameters, start_name: &str, end_name: &str) -> ApiResult<Range<u64>> {
    let refuse = |message| ApiError::new(ErrorCode::Malformed, message);
    let parse_bound = |name, default| match query.parse_value::<i64>(name)? {
        Some(value @ ..0) => Err(refuse(format!("{name} is {value}, expected at least 0"))),
        value => Ok(value.map_or(default, i64::unsigned_abs)),
    };
    let (start, end) = (parse_bound(start_name, 0)?, parse_bound(end_name, u64::MAX)?);
    if start > end {
        return Err(refuse(format!(
            "{start_name} is {start}, expected at most {end_name} ({end})"
        )));
    }
    Ok(start..end)
}

/// Waits for the blocks that the request presupposes, if another node may have finalized them:
/// - those of `cursor` and the one below `from_height`, so that `height` never falls between requests;
/// - the last one below an upper bound, which the statement that starts there would omit too.
async fn wait_for_required_blocks(
    state: &ApiState,
    bounds: &Bounds,
    cursor: Option<PageCursor>,
) -> ApiResult<()> {
    let spec = state.backend.get_spec();
    let clock_lag_ms =
        state.backend.subscribe_status().borrow().clock_offset_ms.min(0).unsigned_abs();
    let latest_time_ms =
        (state.backend.get_time_ms() + MAX_CLOCK_SKEW_MS).saturating_add(clock_lag_ms);
    let tip = state.get_tip();
    let highest_height = tip.height + (spec.clock.get_slot(latest_time_ms) - tip.slot.0).0;

    let first_page_height = cursor.and_then(|cursor| cursor.first_page_height);
    let cursor_height = cursor.map(|cursor| cursor.position.height).max(first_page_height);
    let max_cursor_height = highest_height.max(tip.height + MAX_UNDETECTED_LAG_BLOCKS);
    if let Some(height) = cursor_height.filter(|height| *height > max_cursor_height) {
        state.check_current().and_then(|()| state.check_quorum())?;
        let message = format!(
            "cursor is of another chain: it has height {height}, expected at most {max_cursor_height}"
        );
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    let min_height = Some(Height(bounds.heights.start.saturating_sub(1)))
        .filter(|height| *height <= highest_height)
        .max(cursor_height);
    let passed_bound = if first_page_height.is_some() {
        None
    } else if bounds.times_ms.end <= latest_time_ms {
        Some(format!("before_time_ms {}", bounds.times_ms.end))
    } else {
        (bounds.heights.end <= highest_height.0 + 1)
            .then(|| format!("before_height {}", bounds.heights.end))
    };
    let describe_missing_block = |tip: BlockHeader| match (min_height, &passed_bound) {
        (Some(height), _) if height > tip.height => Some(format!("height {height}")),
        (_, Some(bound)) if bounds.is_open_after(spec, &tip) => {
            Some(format!("the last block below {bound}"))
        }
        _ => None,
    };
    state.wait_for_tip(describe_missing_block).await
}

/// The positions that `bounds` and `cursor` allow. They may end above the tip.
fn resolve_positions(
    backend: &dyn Backend,
    bounds: &Bounds,
    cursor: Option<PageCursor>,
    order: Order,
    tip_height: Height,
) -> ApiResult<Range<Position>> {
    let (mut start, mut end) = (Height(bounds.heights.start.max(1)), Height(bounds.heights.end));
    let find_height = |time_ms| find_first_height_at(backend, time_ms, tip_height);
    if bounds.times_ms.start > 0 {
        start = start.max(find_height(bounds.times_ms.start)?.unwrap_or(tip_height + 1));
    }
    if bounds.times_ms.end < u64::MAX {
        end = end.min(find_height(bounds.times_ms.end)?.unwrap_or(end));
    }
    let (start, end) = (Position::from(start), Position::from(end));
    let Some(PageCursor { position, block_root, .. }) = cursor else {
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
    search_heights(tip_height, |height| {
        Ok(backend.get_spec().clock.get_slot_start(backend.read_header(Height(height))?.slot)
            < time_ms)
    })
}

/// The lowest height from 1 to `tip_height` for which `is_earlier` is false.
fn search_heights(
    tip_height: Height,
    mut is_earlier: impl FnMut(u64) -> ApiResult<bool>,
) -> ApiResult<Option<Height>> {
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
    if low > 1 && !is_earlier(low - 1)? {
        let message = format!("height {} was missing during the search for a time", low - 1);
        return Err(ApiError::new(ErrorCode::Syncing, message));
    }
    Ok(Some(Height(low)).filter(|height| *height <= tip_height))
}

fn describe_entry(
    spec: &ChainSpec,
    account: AccountKey,
    included: &IncludedPayment,
) -> Option<StatementEntry> {
    let IncludedPayment { header, payment, outcome, .. } = included;
    let direction = included.find_direction(&account)?;
    let has_signature = direction != Direction::Credit && !payment.is_transaction_entry();
    Some(StatementEntry {
        payment: BlockPayment::new(payment.compute_id(&spec.chain_id), payment, *outcome),
        direction,
        height: header.height,
        slot: header.slot,
        time_ms: spec.clock.get_slot_start(header.slot),
        signature: has_signature.then_some(payment.signature),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_that_is_backfilled_during_the_search_does_not_move_a_time_bound() {
        for (expected, backfilled_height) in
            (1..=9).flat_map(|bound| (1..=9).map(move |height| (bound, height)))
        {
            let mut is_missing = true;
            let result = search_heights(Height(9), |height| {
                if height == backfilled_height && std::mem::take(&mut is_missing) {
                    return Err(ApiError::new(ErrorCode::Syncing, String::new()));
                }
                Ok(height < expected)
            });
            match result {
                Ok(height) => assert_eq!(height, Some(Height(expected))),
                Err(error) => {
                    assert!(error.0.code == ErrorCode::Syncing && backfilled_height >= expected)
                }
            }
        }
    }
}
