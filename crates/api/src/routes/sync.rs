//! The two routes from which a follower syncs. Their bodies are binary, and the follower verifies them.

use std::{net::IpAddr, num::NonZeroU32, time::Duration};

use axum::{
    Extension,
    extract::State,
    http::{HeaderMap, header::CONTENT_TYPE},
    response::{IntoResponse as _, Response},
};
use bytes::Bytes;
use slotfin_types::{
    Round,
    api::{ErrorCode, ErrorResponse},
};
use tokio::time::{Instant, sleep_until, timeout};
use utoipa::ToSchema;

use super::{
    errors::DataRouteErrors,
    payments::{WaitMs, parse_wait_duration},
};
use crate::{
    ApiError, ApiResult,
    blocking::{FairQueue, run_blocking},
    limits::check_body_size,
    parameters::QueryParameters,
    state::{ApiState, SharedState},
};

const MAX_REQUEST_BYTES: usize = 1 << 10;
const MAX_CONCURRENT_RECENT_READS: usize = 4;
const MAX_CONCURRENT_HISTORY_READS: usize = 2;
/// The default of `api.max_history_mbit_s` on a member, whose votes share the uplink.
const MEMBER_HISTORY_MBIT_S: NonZeroU32 = NonZeroU32::new(50).expect("it is positive");

/// Followers that catch up or backfill do not delay those that keep up.
pub(crate) struct SyncQueues {
    recent: FairQueue,
    history: FairQueue,
    /// When the answers for history so far have been sent at their rate.
    history_end_time: tokio::sync::Mutex<Instant>,
}

impl SyncQueues {
    pub(crate) fn new() -> Self {
        Self {
            recent: FairQueue::new("recent blocks for followers", MAX_CONCURRENT_RECENT_READS),
            history: FairQueue::new("history for followers", MAX_CONCURRENT_HISTORY_READS),
            history_end_time: Instant::now().into(),
        }
    }

    /// Returns once an answer of `byte_count` may start at a total rate of `mbit_s`. A cancelled wait
    /// reserves nothing, so clients that disconnect build no backlog.
    async fn wait_for_send_time(&self, byte_count: usize, mbit_s: NonZeroU32) {
        let mut end_time = self.history_end_time.lock().await;
        sleep_until(*end_time).await;
        *end_time = Instant::now() + Duration::from_micros(8 * byte_count as u64) / mbit_s.get();
    }
}

/// The encoding that `slotfin follow` uses.
#[derive(ToSchema)]
#[schema(value_type = String, content_media_type = "application/octet-stream")]
#[expect(dead_code, reason = "only describes bodies")]
pub(super) struct SyncMessage(Vec<u8>);

fn check_enabled(state: &ApiState) -> ApiResult<()> {
    match state.config.serve_sync {
        true => Ok(()),
        false => Err(ApiError::new(ErrorCode::NotFound, "api.serve_sync is false".into())),
    }
}

fn build_response(frame: Vec<u8>) -> Response {
    ([(CONTENT_TYPE, "application/octet-stream")], frame).into_response()
}

/// The latest finality proof, for a follower.
///
/// It is answered while the node is not ready, too.
#[utoipa::path(get, path = "/v1/finality", tag = "sync",
    params(
        ("after_round" = Option<u64>, Query, description = "The wait ends at a proof of a later round. The default is 0."),
        ("wait_ms" = inline(Option<WaitMs>), Query,
            description = "Waits this long for such a proof. Values over 120000 mean 120000."),
        ("prefer" = Option<String>, Header,
            description = "With `candidate`, the wait also ends with the header of a block that has no proof yet."),
    ),
    responses(
        (status = 200, description = "The proof with the header of its block.",
            content_type = "application/octet-stream", body = SyncMessage),
        (status = 404, description = "`not_found`: `api.serve_sync` is false.", body = ErrorResponse),
        DataRouteErrors,
    )
)]
pub(super) async fn get_finality(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
    query: QueryParameters,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let after_round = Round(query.parse_value("after_round")?.unwrap_or(0));
    let wait_duration = parse_wait_duration(query)?;
    check_enabled(&state)?;
    let (source, mut is_stopping) =
        (state.backend.get_sync_source()?, state.is_stopping.subscribe());
    // Unlike a query parameter, a header is ignored by earlier releases.
    let prefers_candidate = headers.get("prefer").is_some_and(|value| value == "candidate");
    tokio::select! {
        biased;
        _ = timeout(wait_duration, source.wait_for_finality(after_round)) => {}
        _ = is_stopping.wait_for(|is_stopping| *is_stopping) => {}
        frame = source.wait_for_candidate(), if prefers_candidate => return Ok(build_response(frame)),
    }
    let frame = source.encode_report();
    state.limits.check_request_rate(client, frame.len()).map(|()| build_response(frame))
}

/// Headers, a part of a block or of a state, a handover or the pending change, for a follower.
///
/// The request has no effect. It is answered while the node is not ready, too.
#[utoipa::path(post, path = "/v1/sync", tag = "sync",
    request_body(content = SyncMessage, content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "The data, or the answer that the node lacks it.",
            content_type = "application/octet-stream", body = SyncMessage),
        (status = 404, description = "`not_found`: `api.serve_sync` is false.", body = ErrorResponse),
        (status = 413, description = "`too_large`: over 1 KiB.", body = ErrorResponse),
        DataRouteErrors,
    )
)]
pub(super) async fn answer_sync_request(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
    body: Bytes,
) -> ApiResult<Response> {
    check_enabled(&state)?;
    check_body_size(body.len(), MAX_REQUEST_BYTES)?;
    let (backend, queues) = (&state.backend, &state.sync_queues);
    let read = backend.get_sync_source()?.prepare_read(&body).ok_or_else(|| {
        ApiError::new(ErrorCode::Malformed, "body is no request of `slotfin follow`".into())
    })?;
    let queue = if read.is_recent { &queues.recent } else { &queues.history };
    // The read holds the permits even if the client disconnects, and the pacing holds them after it.
    let permits = queue.acquire_permits(client).await?;
    let (frame, _permits) = run_blocking(move || ((read.read_answer)(), permits)).await?;
    let is_member =
        || backend.get_sets().get_latest().set.get_member(backend.get_node_index()).is_some();
    let mbit_s =
        state.config.max_history_mbit_s.or_else(|| is_member().then_some(MEMBER_HISTORY_MBIT_S));
    // History does not count toward the client's rate: a follower's backfill would use it up, and
    // its polls would be refused.
    if read.is_recent {
        state.limits.check_request_rate(client, frame.len())?;
    } else if let Some(mbit_s) = mbit_s {
        queues.wait_for_send_time(frame.len(), mbit_s).await;
    }
    Ok(build_response(frame))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt as _;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn history_leaves_at_its_rate_and_a_cancelled_answer_takes_none_of_it() {
        let (queues, start) = (SyncQueues::new(), Instant::now());
        for _ in 0..11 {
            queues.wait_for_send_time(625_000, MEMBER_HISTORY_MBIT_S).await;
            assert!(
                queues.wait_for_send_time(1 << 30, MEMBER_HISTORY_MBIT_S).now_or_never().is_none()
            );
        }
        assert_eq!(start.elapsed(), Duration::from_secs(1));
    }
}
