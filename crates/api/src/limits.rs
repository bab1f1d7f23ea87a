//! The limits that apply to every route: connections, request rate and request bodies.

use std::{collections::HashMap, net::IpAddr, sync::Arc};

use axum::body::Body;
use bytes::Bytes;
use futures_util::StreamExt;
use governor::{DefaultKeyedRateLimiter, Quota};
use hyper::body::Body as _;
use parking_lot::Mutex;
use slotfin_types::api::ErrorCode;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{ApiConfig, ApiError, ApiResult, config::to_duration};

/// The largest body of a batch. 1,000 payments take about 400 KB.
const MAX_BODY_BYTES: usize = 1 << 20;
/// The largest body of a single payment. Bodies up to this size are bounded by the connection
/// limit alone, so that batches cannot crowd them out.
pub(crate) const MAX_PAYMENT_BODY_BYTES: usize = 8 << 10;
/// The total size of the larger bodies whose requests are in progress.
const MAX_BUFFERED_BODY_BYTES: usize = 64 << 20;

#[derive(Default)]
struct ConnectionCounts {
    total: u32,
    by_client: HashMap<IpAddr, u32>,
}

/// Counts as one connection of `client` until it is dropped.
pub(crate) struct ConnectionPermit {
    pub(crate) client: IpAddr,
    counts: Arc<Mutex<ConnectionCounts>>,
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        counts.total -= 1;
        if let Some(count @ 2..) = counts.by_client.remove(&self.client) {
            counts.by_client.insert(self.client, count - 1);
        }
    }
}

/// A request body. It counts toward `MAX_BUFFERED_BODY_BYTES` until it is dropped.
#[derive(Default)]
pub(crate) struct BufferedBody<'a> {
    pub(crate) bytes: Bytes,
    _permit: Option<SemaphorePermit<'a>>,
}

pub(crate) struct Limits {
    config: ApiConfig,
    connections: Arc<Mutex<ConnectionCounts>>,
    request_rates: DefaultKeyedRateLimiter<IpAddr>,
    body_bytes: Semaphore,
}

impl Limits {
    pub(crate) fn new(config: &ApiConfig) -> Self {
        let quota = Quota::per_second(config.max_requests_per_second_per_client);
        Self {
            config: config.clone(),
            connections: Arc::default(),
            request_rates: DefaultKeyedRateLimiter::keyed(quota),
            body_bytes: Semaphore::new(MAX_BUFFERED_BODY_BYTES),
        }
    }

    pub(crate) fn admit_connection(&self, client: IpAddr) -> ApiResult<ConnectionPermit> {
        let ApiConfig { max_connections, max_connections_per_client: max_per_client, .. } =
            self.config;
        let mut counts = self.connections.lock();
        let message = if counts.total >= max_connections.get() {
            format!("api.max_connections ({max_connections}) is reached")
        } else if counts.by_client.get(&client).is_some_and(|count| *count >= max_per_client.get())
        {
            format!("client {client} has reached api.max_connections_per_client ({max_per_client})")
        } else {
            counts.total += 1;
            *counts.by_client.entry(client).or_default() += 1;
            return Ok(ConnectionPermit { client, counts: self.connections.clone() });
        };
        Err(ApiError::new(ErrorCode::Overloaded, message))
    }

    pub(crate) fn get_connection_count(&self) -> u32 {
        self.connections.lock().total
    }

    pub(crate) fn get_buffered_body_bytes(&self) -> usize {
        MAX_BUFFERED_BODY_BYTES - self.body_bytes.available_permits()
    }

    pub(crate) fn check_request_rate(&self, client: IpAddr) -> ApiResult<()> {
        self.request_rates.check_key(&client).map_err(|_| {
            let max_rate = self.config.max_requests_per_second_per_client;
            let message = format!(
                "client {client} exceeds api.max_requests_per_second_per_client ({max_rate})"
            );
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }

    pub(crate) fn remove_idle_clients(&self) {
        self.request_rates.retain_recent();
    }

    /// Reads a whole body, within the limits on its size, its time and the memory of all bodies.
    pub(crate) async fn read_body(&self, body: Body) -> ApiResult<BufferedBody<'_>> {
        if body.is_end_stream() {
            return Ok(BufferedBody::default());
        }
        let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        check_body_size(declared_bytes, MAX_BODY_BYTES)?;
        let timeout_ms = self.config.body_timeout_ms;
        let buffered = self.buffer_chunks(body, declared_bytes);
        tokio::time::timeout(to_duration(timeout_ms), buffered).await.map_err(|_| {
            let message = format!("body did not arrive within api.body_timeout_ms ({timeout_ms})");
            ApiError::new(ErrorCode::RequestTimeout, message)
        })?
    }

    async fn buffer_chunks(
        &self,
        body: Body,
        declared_bytes: usize,
    ) -> ApiResult<BufferedBody<'_>> {
        let (mut chunks, mut bytes, mut permit) = (body.into_data_stream(), Vec::new(), None);
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|cause| {
                ApiError::new(ErrorCode::Malformed, format!("body is incomplete: {cause}"))
            })?;
            let byte_count = bytes.len() + chunk.len();
            check_body_size(byte_count, MAX_BODY_BYTES)?;
            if byte_count > MAX_PAYMENT_BODY_BYTES && permit.is_none() {
                // A chunked body declares no length.
                let reserved_bytes =
                    if declared_bytes == 0 { MAX_BODY_BYTES } else { declared_bytes };
                permit = Some(self.reserve_body_bytes(reserved_bytes)?);
                bytes.reserve(declared_bytes.saturating_sub(bytes.len()));
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok(BufferedBody { bytes: bytes.into(), _permit: permit })
    }

    fn reserve_body_bytes(&self, byte_count: usize) -> ApiResult<SemaphorePermit<'_>> {
        self.body_bytes.try_acquire_many(byte_count as u32).map_err(|_| {
            let message =
                format!("the {MAX_BUFFERED_BODY_BYTES} bytes for request bodies are in use");
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }
}

pub(crate) fn check_body_size(byte_count: usize, max_bytes: usize) -> ApiResult<()> {
    if byte_count <= max_bytes {
        return Ok(());
    }
    let message = format!("body has at least {byte_count} bytes, expected at most {max_bytes}");
    Err(ApiError::new(ErrorCode::TooLarge, message))
}
