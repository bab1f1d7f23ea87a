//! Limits the rates at which a member sends to HTTP clients, because its votes share the uplink.

use std::{io, net::IpAddr, num::NonZeroU32, time::Duration};

use axum::{body::Body, http::header::CONTENT_LENGTH, response::Response};
use bytes::Bytes;
use futures_util::{TryStreamExt as _, stream};
use hyper::body::Body as _;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{
    ApiConfig,
    blocking::FairQueue,
    config::to_duration,
    memory::SMALL_CHUNK_BYTES,
    state::{ApiState, SharedState},
};

/// Each default rate is at most the measured uplink divided by this.
const UPLINK_DIVISOR: u32 = 4;
/// A block or a proof is due at all clients at once, so this much of a rate may be sent ahead.
pub(crate) const BURST_DURATION: Duration = Duration::from_millis(500);
/// A rate is idle if its answers end within this time, which exceeds the timer's resolution.
const IDLE_MARGIN: Duration = Duration::from_millis(20);
/// A chunk up to this size never waits, such as the event of a merchant's own payments.
const MAX_UNPACED_BYTES: usize = 4 << 10;
/// A client sends at most this much in one turn.
const MAX_TURN_BYTES: usize = 96 << 10;

/// Shares a rate equally between clients.
pub(crate) struct PacedQueue {
    pub(crate) reads: FairQueue,
    configured_mbit_s: Option<NonZeroU32>,
    /// The highest default rate of a member.
    member_mbit_s: Option<u32>,
    burst_duration: Duration,
    /// When the answers so far have been sent at their rate.
    end_time: tokio::sync::Mutex<Instant>,
}

impl PacedQueue {
    pub(crate) fn new(
        reads: FairQueue,
        configured_mbit_s: Option<NonZeroU32>,
        member_mbit_s: Option<u32>,
        burst_duration: Duration,
    ) -> Self {
        Self {
            reads,
            configured_mbit_s,
            member_mbit_s,
            burst_duration,
            end_time: Instant::now().into(),
        }
    }

    /// The queue of [`pace_body`].
    pub(crate) fn for_readers(config: &ApiConfig) -> Self {
        let reads =
            FairQueue::new("large responses", 1).with_timeout(to_duration(config.send_timeout_ms));
        Self::new(reads, None, None, BURST_DURATION)
    }

    /// `None` means no limit.
    pub(crate) fn select_mbit_s(
        &self,
        is_member: bool,
        measured_mbit_s: Option<u32>,
    ) -> Option<NonZeroU32> {
        let share_mbit_s = measured_mbit_s.map(|mbit_s| (mbit_s / UPLINK_DIVISOR).max(1));
        let default_mbit_s = share_mbit_s.into_iter().chain(self.member_mbit_s).min();
        self.configured_mbit_s.or(default_mbit_s.and_then(NonZeroU32::new).filter(|_| is_member))
    }

    /// [`Self::select_mbit_s`] for the node's present role and uplink.
    pub(crate) fn get_mbit_s(&self, state: &ApiState) -> Option<NonZeroU32> {
        let (spec, node) = (state.backend.get_sets().get_latest(), state.backend.get_node_index());
        let measured_mbit_s = state.status.borrow().uplink.measured_mbit_s;
        self.select_mbit_s(spec.set.get_member(node).is_some(), measured_mbit_s)
    }

    /// Returns once an answer of `byte_count` may start at a total rate of `mbit_s`. A cancelled wait
    /// reserves nothing, so clients that disconnect build no backlog.
    pub(crate) async fn wait_for_send_time(&self, byte_count: usize, mbit_s: NonZeroU32) {
        let mut end_time = self.end_time.lock().await;
        if *end_time > Instant::now() + self.burst_duration {
            sleep_until(*end_time - self.burst_duration).await;
        }
        reserve_rate(&mut end_time, byte_count, mbit_s);
    }

    /// Like [`Self::wait_for_send_time`], but takes only what the callers of that leave of the rate.
    pub(crate) async fn wait_for_idle_time(&self, byte_count: usize, mbit_s: NonZeroU32) {
        loop {
            let mut end_time = self.end_time.lock().await;
            if *end_time <= Instant::now() + IDLE_MARGIN {
                return reserve_rate(&mut end_time, byte_count, mbit_s);
            }
            let idle_time = *end_time - IDLE_MARGIN;
            drop(end_time);
            sleep_until(idle_time).await;
        }
    }
}

fn reserve_rate(end_time: &mut Instant, byte_count: usize, mbit_s: NonZeroU32) {
    *end_time =
        Instant::now().max(*end_time) + Duration::from_micros(8 * byte_count as u64) / mbit_s.get();
}

/// Makes the large chunks of `response` wait for the total rate of readers, whenever the node has one.
pub(crate) fn pace_body(state: &SharedState, client: IpAddr, mut response: Response) -> Response {
    let exact_bytes = response.size_hint().exact();
    // The network of the IPv6 loopback address is the unspecified address.
    let is_local = client.is_loopback() || client.is_unspecified();
    // A small response has no lease, so it must not wait.
    let is_unpaced =
        |bytes| bytes <= SMALL_CHUNK_BYTES as u64 || state.readers.get_mbit_s(state).is_none();
    if is_local || exact_bytes.is_some_and(is_unpaced) {
        return response;
    }
    if let Some(bytes) = exact_bytes {
        response.headers_mut().insert(CONTENT_LENGTH, bytes.into());
    }
    let split_chunk = |mut chunk: Bytes| {
        stream::iter(std::iter::from_fn(move || {
            (!chunk.is_empty()).then(|| Ok(chunk.split_to(chunk.len().min(MAX_TURN_BYTES))))
        }))
    };
    let state = state.clone();
    response.map(|body| {
        let chunks =
            body.into_data_stream().map_err(io::Error::other).map_ok(split_chunk).try_flatten();
        Body::from_stream(chunks.and_then(move |chunk| wait_for_turn(state.clone(), client, chunk)))
    })
}

async fn wait_for_turn(state: SharedState, client: IpAddr, chunk: Bytes) -> io::Result<Bytes> {
    let byte_count = chunk.len();
    let Some(mbit_s) =
        (byte_count > MAX_UNPACED_BYTES).then(|| state.readers.get_mbit_s(&state)).flatten()
    else {
        return Ok(chunk);
    };
    // A body is not polled while its client reads nothing, so it must not hold a turn itself. The set
    // cancels its task with the body.
    let mut tasks = JoinSet::new();
    tasks.spawn(async move {
        let _permits = state.readers.reads.acquire_permits(client).await?;
        state.readers.wait_for_send_time(byte_count, mbit_s).await;
        Ok(chunk)
    });
    let result: crate::ApiResult<_> = tasks.join_next().await.expect("the set has a task")?;
    result.map_err(|refusal| io::Error::other(refusal.0))
}
