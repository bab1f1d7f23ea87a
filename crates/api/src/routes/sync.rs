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
    api::{ErrorCode, ErrorResponse, SyncClass, TIME_HEADER},
};
use tokio::time::timeout;
use utoipa::ToSchema;

use super::{
    errors::DataRouteErrors,
    payments::{WaitMs, parse_wait_duration},
};
use crate::{
    ApiConfig, ApiError, ApiResult,
    blocking::{FairQueue, run_blocking},
    limits::check_body_size,
    pacing::{BURST_DURATION, PacedQueue},
    parameters::QueryParameters,
    state::{ApiState, SharedState},
};

const MAX_REQUEST_BYTES: usize = 1 << 10;
const MAX_CONCURRENT_RECENT_READS: usize = 4;
const MAX_CONCURRENT_CATCH_UP_READS: usize = 4;
const MAX_CONCURRENT_HISTORY_READS: usize = 2;
/// The default of `api.max_follower_mbit_s` on a member, whose votes share the uplink.
const MEMBER_RECENT_MBIT_S: u32 = 200;
/// The default of `api.max_history_mbit_s` on a member.
const MEMBER_HISTORY_MBIT_S: u32 = 50;

/// Followers that catch up or backfill do not delay those that keep up.
pub(crate) struct SyncQueues {
    recent: PacedQueue,
    /// Its reads are those of backfills.
    history: PacedQueue,
    /// These share the rate of `history`.
    catch_up: FairQueue,
    /// Whether they also get what `recent` leaves of its rate. A configured rate of `history` is a limit.
    lends_idle_rate: bool,
    /// Admits one proof at a time to the rate of `recent`. Otherwise each request for a header or a
    /// block would wait for a proof to every follower, and time out.
    proofs: FairQueue,
}

impl SyncQueues {
    pub(crate) fn new(config: &ApiConfig) -> Self {
        Self {
            recent: PacedQueue::new(
                FairQueue::new("recent blocks for followers", MAX_CONCURRENT_RECENT_READS),
                config.max_follower_mbit_s,
                Some(MEMBER_RECENT_MBIT_S),
                BURST_DURATION,
            ),
            history: PacedQueue::new(
                FairQueue::new("history for followers", MAX_CONCURRENT_HISTORY_READS),
                config.max_history_mbit_s,
                Some(MEMBER_HISTORY_MBIT_S),
                Duration::ZERO,
            ),
            catch_up: FairQueue::new("followers that catch up", MAX_CONCURRENT_CATCH_UP_READS),
            lends_idle_rate: config.max_history_mbit_s.is_none(),
            proofs: FairQueue::new("proofs for followers", 1),
        }
    }

    fn get_reads(&self, class: SyncClass) -> &FairQueue {
        match class {
            SyncClass::Recent => &self.recent.reads,
            SyncClass::CatchUp => &self.catch_up,
            SyncClass::Backfill => &self.history.reads,
        }
    }

    /// Returns once an answer of `class` and `byte_count` may start. `get_mbit_s` gives a queue's rate.
    async fn wait_for_send_time(
        &self,
        class: SyncClass,
        byte_count: usize,
        get_mbit_s: impl Fn(&PacedQueue) -> Option<NonZeroU32>,
    ) {
        let queue = if class == SyncClass::Recent { &self.recent } else { &self.history };
        let Some(mbit_s) = get_mbit_s(queue) else { return };
        let own_turn = queue.wait_for_send_time(byte_count, mbit_s);
        match get_mbit_s(&self.recent)
            .filter(|_| class == SyncClass::CatchUp && self.lends_idle_rate)
        {
            Some(recent_mbit_s) => tokio::select! {
                biased;
                () = own_turn => {}
                () = self.recent.wait_for_idle_time(byte_count, recent_mbit_s) => {}
            },
            None => own_turn.await,
        }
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

async fn pace_response(state: &ApiState, class: SyncClass, frame: Vec<u8>) -> Response {
    state.sync_queues.wait_for_send_time(class, frame.len(), |queue| queue.get_mbit_s(state)).await;
    build_response(frame)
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
            content_type = "application/octet-stream", body = SyncMessage,
            headers(("Slotfin-Time-Ms" = u64, description = "The node's clock, as `time_ms` of `/v1/status`."))),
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
    let create_time_header = || [(TIME_HEADER, state.backend.get_time_ms())];
    tokio::select! {
        biased;
        _ = timeout(wait_duration, source.wait_for_finality(after_round)) => {}
        _ = is_stopping.wait_for(|is_stopping| *is_stopping) => {}
        frame = source.wait_for_candidate(), if prefers_candidate => {
            return Ok((create_time_header(), build_response(frame)).into_response());
        }
    }
    let queues = &state.sync_queues;
    let _permits = queues.proofs.acquire_permits(client).await?;
    let frame = source.encode_report();
    state.limits.check_request_rate(client, frame.len())?;
    Ok((create_time_header(), pace_response(&state, SyncClass::Recent, frame).await)
        .into_response())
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
    // The read holds the permits even if the client disconnects, and the pacing holds them after it.
    let permits = queues.get_reads(read.class).acquire_permits(client).await?;
    let (frame, _permits) = run_blocking(move || ((read.read_answer)(), permits)).await?;
    // History does not count toward the client's rate: a follower's backfill would use it up, and
    // its polls would be refused.
    if read.class == SyncClass::Recent {
        state.limits.check_request_rate(client, frame.len())?;
    }
    Ok(pace_response(&state, read.class, frame).await)
}

#[cfg(test)]
mod tests {
    use futures_util::{
        FutureExt as _,
        future::{join, join_all},
    };
    use tokio::time::{Instant, timeout_at};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn history_leaves_at_its_rate_and_a_cancelled_answer_takes_none_of_it() {
        let (queue, start) = (SyncQueues::new(&ApiConfig::default()).history, Instant::now());
        let mbit_s = queue.select_mbit_s(true, None).unwrap();
        for _ in 0..11 {
            queue.wait_for_send_time(625_000, mbit_s).await;
            assert!(queue.wait_for_send_time(1 << 30, mbit_s).now_or_never().is_none());
        }
        assert_eq!(start.elapsed(), Duration::from_secs(1));
    }

    #[tokio::test(start_paused = true)]
    async fn six_proofs_leave_a_member_at_once_and_further_ones_at_the_rate() {
        let queue = SyncQueues::new(&ApiConfig::default()).recent;
        tokio::time::sleep(Duration::from_secs(60)).await;
        let (mbit_s, start) = (queue.select_mbit_s(true, None).unwrap(), Instant::now());
        for expected_ms in [0, 0, 0, 0, 0, 0, 100, 200] {
            queue.wait_for_send_time(2_500_000, mbit_s).await;
            assert_eq!(start.elapsed(), Duration::from_millis(expected_ms));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_recent_block_waits_for_one_proof_of_a_backlog() {
        let (queues, start) = (SyncQueues::new(&ApiConfig::default()), Instant::now());
        let mbit_s = NonZeroU32::new(8).unwrap();
        let send_answer = async |queue: &FairQueue, client: u8, byte_count| {
            let _permits = queue.acquire_permits([client; 4].into()).await.ok()?;
            queues.recent.wait_for_send_time(byte_count, mbit_s).await;
            Some(start.elapsed().as_millis())
        };
        // Each proof takes 1 s of the rate. The first leaves at once, and the second is waiting.
        let proofs = (1..=9).map(|client| send_answer(&queues.proofs, client, 1_000_000));
        let block = send_answer(&queues.recent.reads, 0, 1_000);
        let (_, block_ms) = join(join_all(proofs), block).await;
        assert_eq!(block_ms, Some(1_500));
    }

    /// The Mbit/s of each class in 10 s, in which those of `classes` use all their concurrent reads.
    async fn measure_rates(config: &ApiConfig, classes: &[SyncClass]) -> Vec<u64> {
        let (queues, end_time) =
            (SyncQueues::new(config), Instant::now() + Duration::from_secs(10));
        let count_answers = async |class| {
            let mut count = 0;
            let get_mbit_s = |queue: &PacedQueue| queue.select_mbit_s(true, None);
            let send_answer = async || {
                let _permits =
                    queues.get_reads(class).acquire_permits([1; 4].into()).await.unwrap();
                queues.wait_for_send_time(class, 500_000, get_mbit_s).await
            };
            while timeout_at(end_time, send_answer()).await.is_ok() {
                count += 1;
            }
            count
        };
        let measure_rate = async |class: &SyncClass| {
            join_all([*class; 4].map(&count_answers)).await.iter().sum::<u64>() * 4 / 10
        };
        join_all(classes.iter().map(measure_rate)).await
    }

    #[tokio::test(start_paused = true)]
    async fn followers_that_catch_up_get_the_idle_rate_of_recent_blocks_unless_history_has_a_limit()
    {
        use SyncClass::{Backfill, CatchUp, Recent};
        let limited = ApiConfig { max_history_mbit_s: NonZeroU32::new(30), ..ApiConfig::default() };
        // The rate of recent blocks includes their burst.
        for (config, classes, expected) in [
            (&ApiConfig::default(), &[CatchUp][..], &[250..=252][..]),
            (&ApiConfig::default(), &[Backfill], &[50..=51]),
            (&ApiConfig::default(), &[CatchUp, Backfill], &[200..=240, 10..=51]),
            (&ApiConfig::default(), &[Recent, CatchUp], &[209..=211, 50..=51]),
            (&limited, &[CatchUp], &[30..=31]),
        ] {
            let rates = measure_rates(config, classes).await;
            assert!(
                expected.iter().zip(&rates).all(|(range, rate)| range.contains(rate)),
                "{classes:?}: {rates:?}"
            );
        }
    }

    #[test]
    fn the_default_rates_leave_a_member_half_of_its_measured_uplink() {
        for (configured, is_member, measured, expected) in [
            (0, true, Some(900), [200, 50]),
            (0, true, Some(100), [25, 25]),
            (0, true, Some(3), [1, 1]),
            (0, false, Some(100), [0, 0]),
            (80, true, Some(100), [80, 25]),
            (80, false, None, [80, 0]),
        ] {
            let max_follower_mbit_s = NonZeroU32::new(configured);
            let queues =
                SyncQueues::new(&ApiConfig { max_follower_mbit_s, ..ApiConfig::default() });
            let rates = [queues.recent, queues.history]
                .map(|queue| queue.select_mbit_s(is_member, measured));
            assert_eq!(rates, expected.map(NonZeroU32::new));
        }
    }
}
