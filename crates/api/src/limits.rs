//! The limits that apply to every route: request rate, open requests and request bodies.

use std::{net::IpAddr, num::NonZeroU32, pin::pin, sync::Arc};

use axum::body::Body;
use bytes::Bytes;
use futures_util::StreamExt;
use governor::{DefaultKeyedRateLimiter, Quota};
use hyper::body::Body as _;
use slotfin_types::api::ErrorCode;
use tokio::sync::{Notify, Semaphore};

use crate::{
    ApiConfig, ApiError, ApiResult,
    config::to_duration,
    connection_table::ConnectionTable,
    memory::{CONNECTION_BYTES, MemoryLimits, attach_guard},
    quota::{Capacity, FairQuota, Lease, RANK_UNIT_BYTES},
    repetitions::RepetitionQueue,
};

/// The largest body of a batch. 1,000 payments take about 400 KB.
const MAX_BODY_BYTES: usize = 1 << 20;
/// The largest body of a change, which fits the JSON of the largest valid one.
const MAX_CHANGE_BODY_BYTES: usize = 16 << 20;
/// The largest body of a single payment. Bodies up to this size are bounded by the connection
/// limit alone, so that batches cannot crowd them out.
pub(crate) const MAX_PAYMENT_BODY_BYTES: usize = 8 << 10;
/// The rate of large bodies that uses up a client's request rate.
const CLIENT_BODY_BYTES_PER_SECOND: u64 = 64 << 20;
/// A TLS handshake counts toward the rate like a body of this size, which allows 2,048 a second.
const HANDSHAKE_BODY_BYTES: usize = 32 << 10;
/// The memory of every request includes this much for its items, which suffices for one payment.
const COVERED_ITEM_BYTES: usize = 1_280;
/// The step in which the memory of a body without a declared length grows.
const BODY_GROWTH_BYTES: usize = 64 << 10;

/// [`CONNECTION_BYTES`] of a connection's read buffer, HTTP/2 tables or TLS buffers.
pub(crate) struct BufferLease {
    _lease: Lease,
    _counter: Arc<()>,
}

pub(crate) struct Limits {
    config: ApiConfig,
    memory: MemoryLimits,
    pub(crate) connections: ConnectionTable,
    pub(crate) repetitions: RepetitionQueue,
    request_rates: DefaultKeyedRateLimiter<IpAddr>,
    requests: FairQuota,
    /// Each [`BufferLease`] in `requests` holds a clone.
    buffer_lease_counter: Arc<()>,
    /// One unit for each HTTP/1.1 request from a proxy.
    proxied_connections: FairQuota,
    bodies: FairQuota,
    /// One unit for each event stream.
    streams: FairQuota,
    /// The unused bytes for large response chunks.
    pub(crate) buffer_quota: Arc<Semaphore>,
}

impl Limits {
    pub(crate) fn new(config: &ApiConfig) -> Self {
        let quota = Quota::per_second(config.max_requests_per_second_per_client);
        let memory = MemoryLimits::new(config);
        let connections = ConnectionTable::new(config);
        let [proxied_count, _] = connections.get_proxied_limits();
        Self {
            config: config.clone(),
            memory,
            connections,
            repetitions: RepetitionQueue::new(proxied_count, to_duration(config.send_timeout_ms)),
            request_rates: DefaultKeyedRateLimiter::keyed(quota),
            requests: FairQuota::default(),
            buffer_lease_counter: Arc::default(),
            proxied_connections: FairQuota::default(),
            streams: FairQuota::default(),
            bodies: FairQuota::default(),
            buffer_quota: Arc::new(Semaphore::new(memory.buffer_bytes)),
        }
    }

    pub(crate) fn get_buffered_body_bytes(&self) -> usize {
        self.bodies.get_used_bytes()
    }

    pub(crate) fn get_request_bytes(&self) -> usize {
        let table_bytes = (Arc::strong_count(&self.buffer_lease_counter) - 1) * CONNECTION_BYTES;
        self.requests.get_used_bytes().saturating_sub(table_bytes)
    }

    pub(crate) fn lease_connection_buffer(
        &self,
        client: IpAddr,
        eviction_signal: &Arc<Notify>,
    ) -> ApiResult<BufferLease> {
        let lease = self.lease_request_memory(client, CONNECTION_BYTES, true, eviction_signal)?;
        Ok(BufferLease { _lease: lease, _counter: self.buffer_lease_counter.clone() })
    }

    /// Counts a proxy's HTTP/1.1 connection toward the `client` whose request occupies it.
    pub(crate) fn lease_proxied_connection(
        &self,
        client: IpAddr,
        eviction_signal: &Arc<Notify>,
    ) -> ApiResult<Lease> {
        let [total_bytes, client_bytes] =
            self.connections.get_proxied_limits().map(|count| count as usize * RANK_UNIT_BYTES);
        let capacity = Capacity { total_bytes, client_bytes };
        self.proxied_connections
            .acquire_lease(client, RANK_UNIT_BYTES, capacity, Some(eviction_signal))
            .ok_or_else(|| {
                let message =
                    format!("client {client} has reached its share of api.max_connections");
                ApiError::new(ErrorCode::Overloaded, message)
            })
    }

    /// Leases memory that connections do not use, and the reserve too if `may_use_reserve`.
    pub(crate) fn lease_request_memory(
        &self,
        client: IpAddr,
        byte_count: usize,
        may_use_reserve: bool,
        eviction_signal: &Arc<Notify>,
    ) -> ApiResult<Lease> {
        let connection_bytes =
            self.connections.get_connection_count() as usize * self.memory.connection_bytes;
        let reserve_bytes = if may_use_reserve { self.memory.reserve_bytes } else { 0 };
        let capacity = Capacity::new(self.memory.request_bytes - connection_bytes + reserve_bytes);
        (self.requests.acquire_lease(client, byte_count, capacity, Some(eviction_signal)))
            .ok_or_else(|| create_memory_refusal(client))
    }

    /// Leases what a request holds for its items or ids while it waits, unless its own memory covers that.
    pub(crate) fn lease_item_memory(
        &self,
        client: IpAddr,
        byte_count: usize,
        eviction_signal: &Arc<Notify>,
    ) -> ApiResult<Option<Lease>> {
        let lease = || self.lease_request_memory(client, byte_count, false, eviction_signal);
        (byte_count > COVERED_ITEM_BYTES).then(lease).transpose()
    }

    /// [`Self::lease_item_memory`], or else a lease of the memory for bodies, which connections cannot take.
    pub(crate) fn lease_batch_memory(
        &self,
        client: IpAddr,
        byte_count: usize,
        eviction_signal: &Arc<Notify>,
    ) -> ApiResult<Option<Lease>> {
        self.lease_item_memory(client, byte_count, eviction_signal).or_else(|refusal| {
            let capacity = Capacity::new(self.memory.body_bytes);
            let lease =
                self.bodies.acquire_lease(client, byte_count, capacity, Some(eviction_signal));
            lease.map(Some).ok_or(refusal)
        })
    }

    pub(crate) fn count_streams(&self) -> usize {
        self.streams.get_used_bytes() / RANK_UNIT_BYTES
    }

    pub(crate) fn lease_stream(
        &self,
        client: IpAddr,
        eviction_signal: &Arc<Notify>,
    ) -> ApiResult<Lease> {
        let max_count = self.config.max_event_streams;
        let total_bytes = max_count as usize * RANK_UNIT_BYTES;
        let capacity = Capacity { total_bytes, client_bytes: total_bytes };
        self.streams
            .acquire_lease(client, RANK_UNIT_BYTES, capacity, Some(eviction_signal))
            .ok_or_else(|| {
                ApiError::new(
                    ErrorCode::Overloaded,
                    format!("api.max_event_streams ({max_count}) is reached"),
                )
            })
    }

    /// Counts a request, which counts as several if it has many `body_bytes`.
    pub(crate) fn check_request_rate(&self, client: IpAddr, body_bytes: usize) -> ApiResult<()> {
        let max_rate = self.config.max_requests_per_second_per_client;
        let weight = u64::from(max_rate.get()) * body_bytes as u64 / CLIENT_BODY_BYTES_PER_SECOND;
        let weight = NonZeroU32::new(weight as u32).unwrap_or(NonZeroU32::MIN);
        if let Ok(Ok(())) = self.request_rates.check_key_n(&client, weight) {
            return Ok(());
        }
        let message = format!(
            "client {client} exceeds api.max_requests_per_second_per_client ({max_rate}), or \
             {CLIENT_BODY_BYTES_PER_SECOND} body bytes a second"
        );
        Err(ApiError::new(ErrorCode::Overloaded, message))
    }

    pub(crate) fn check_handshake_rate(&self, client: IpAddr) -> ApiResult<()> {
        self.check_request_rate(client, HANDSHAKE_BODY_BYTES)
    }

    pub(crate) fn remove_idle_clients(&self) {
        self.request_rates.retain_recent();
    }

    /// Reads a whole body, within the limits on its size, its time, the client's rate and the memory
    /// of all bodies, toward which it counts until it is dropped. Until it is complete, a client that
    /// holds less can evict it.
    pub(crate) async fn read_body(
        &self,
        client: IpAddr,
        path: &str,
        body: Body,
    ) -> ApiResult<Bytes> {
        if body.is_end_stream() {
            return Ok(Bytes::new());
        }
        let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let max_bytes = if path == "/v1/changes" { MAX_CHANGE_BODY_BYTES } else { MAX_BODY_BYTES };
        check_body_size(declared_bytes, max_bytes)?;
        let timeout_ms = self.config.body_timeout_ms;
        let buffered = self.buffer_chunks(client, body, declared_bytes, max_bytes);
        tokio::time::timeout(to_duration(timeout_ms), buffered).await.map_err(|_| {
            let message = format!("body did not arrive within api.body_timeout_ms ({timeout_ms})");
            ApiError::new(ErrorCode::RequestTimeout, message)
        })?
    }

    async fn buffer_chunks(
        &self,
        client: IpAddr,
        body: Body,
        declared_bytes: usize,
        max_bytes: usize,
    ) -> ApiResult<Bytes> {
        let (mut bytes, mut leases, mut leased_bytes) = (Vec::new(), Vec::new(), 0);
        let refuse = |byte_count: usize| {
            let byte_count = byte_count.max(declared_bytes);
            let message =
                format!("body of {byte_count} bytes exceeds the free buffer of client {client}");
            ApiError::new(ErrorCode::Overloaded, message)
        };
        let (signal, capacity) = (Arc::<Notify>::default(), Capacity::new(self.memory.body_bytes));
        let mut chunks = pin!(body.into_data_stream().take_until(signal.notified()));
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|cause| {
                ApiError::new(ErrorCode::Malformed, format!("body is incomplete: {cause}"))
            })?;
            let byte_count = bytes.len() + chunk.len();
            check_body_size(byte_count, max_bytes)?;
            if byte_count > MAX_PAYMENT_BODY_BYTES.max(leased_bytes) {
                // A chunked body declares no length.
                let required_bytes = if declared_bytes < byte_count {
                    byte_count.next_multiple_of(BODY_GROWTH_BYTES)
                } else {
                    self.check_request_rate(client, declared_bytes)?;
                    declared_bytes
                };
                let added_bytes = required_bytes - leased_bytes;
                let lease = self.bodies.acquire_lease(client, added_bytes, capacity, Some(&signal));
                leases.push(lease.ok_or_else(|| refuse(byte_count))?);
                leased_bytes = required_bytes;
                bytes.reserve(required_bytes - bytes.len());
            }
            bytes.extend_from_slice(&chunk);
        }
        // An eviction ends `chunks` early, so this also refuses a truncated body.
        leases
            .iter_mut()
            .try_for_each(Lease::disable_eviction)
            .ok_or_else(|| refuse(bytes.len()))?;
        if leases.is_empty() {
            return Ok(bytes.into());
        } else if declared_bytes == 0 {
            self.check_request_rate(client, bytes.len())?;
        }
        Ok(attach_guard(bytes, leases))
    }
}

pub(crate) fn create_memory_refusal(client: IpAddr) -> ApiError {
    let message =
        format!("the open requests of client {client} exceed its share of memory.budget_mib");
    ApiError::new(ErrorCode::Overloaded, message)
}

pub(crate) fn check_body_size(byte_count: usize, max_bytes: usize) -> ApiResult<()> {
    if byte_count <= max_bytes {
        return Ok(());
    }
    let message = format!("body has at least {byte_count} bytes, expected at most {max_bytes}");
    Err(ApiError::new(ErrorCode::TooLarge, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_client_cannot_hold_all_body_memory() {
        let (limits, bytes) = (Limits::new(&ApiConfig::default()), Bytes::from(vec![0; 1 << 20]));
        let mut bodies = Vec::new();
        for (host, expected_count) in [(1, 48), (1, 48), (2, 64)] {
            let client = [127, 0, 0, host].into();
            while let Ok(body) = limits.read_body(client, "/", bytes.clone().into()).await {
                bodies.push(body);
            }
            assert_eq!(bodies.len(), expected_count);
        }
        drop(bodies);
        assert_eq!(limits.get_buffered_body_bytes(), 0);
    }

    #[test]
    fn large_bodies_use_up_the_rate_of_their_own_client() {
        let limits = Limits::new(&ApiConfig::default());
        let is_admitted =
            |host| limits.check_request_rate([10, 0, 0, host].into(), 16 << 20).is_ok();
        assert!((0..4).all(|_| is_admitted(1)));
        assert!(!(0..1_000).all(|_| is_admitted(1)));
        assert!(is_admitted(2));
    }
}
