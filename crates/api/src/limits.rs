//! The limits that apply to every route: connections, request rate and request bodies.

use std::{net::IpAddr, sync::Arc};

use axum::body::Body;
use bytes::Bytes;
use futures_util::StreamExt;
use governor::{DefaultKeyedRateLimiter, Quota};
use hyper::body::Body as _;
use slotfin_types::api::ErrorCode;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{
    ApiConfig, ApiError, ApiResult,
    config::to_duration,
    connection_table::{ConnectionPermit, ConnectionTable},
    memory::MemoryLimits,
};

/// The largest body of a batch. 1,000 payments take about 400 KB.
const MAX_BODY_BYTES: usize = 1 << 20;
/// The largest body of a change, which fits the JSON of the largest valid one.
const MAX_CHANGE_BODY_BYTES: usize = 16 << 20;
/// The largest body of a single payment. Bodies up to this size are bounded by the connection
/// limit alone, so that batches cannot crowd them out.
pub(crate) const MAX_PAYMENT_BODY_BYTES: usize = 8 << 10;

/// A request body. It counts toward the memory for bodies until it is dropped.
#[derive(Default)]
pub(crate) struct BufferedBody<'a> {
    pub(crate) bytes: Bytes,
    _permit: Option<[SemaphorePermit<'a>; 2]>,
}

pub(crate) struct Limits {
    config: ApiConfig,
    connections: ConnectionTable,
    request_rates: DefaultKeyedRateLimiter<IpAddr>,
    body_bytes: Semaphore,
    /// The unused bytes for large response chunks and large request heads.
    pub(crate) buffer_quota: Arc<Semaphore>,
}

impl Limits {
    pub(crate) fn new(config: &ApiConfig) -> Self {
        let quota = Quota::per_second(config.max_requests_per_second_per_client);
        let memory = MemoryLimits::new(config.memory_bytes);
        Self {
            config: config.clone(),
            connections: ConnectionTable::new(config),
            request_rates: DefaultKeyedRateLimiter::keyed(quota),
            body_bytes: Semaphore::new(memory.body_bytes),
            buffer_quota: Arc::new(Semaphore::new(memory.buffer_bytes)),
        }
    }

    pub(crate) fn admit_connection(&self, client: IpAddr) -> ApiResult<ConnectionPermit> {
        self.connections.admit_connection(client)
    }

    pub(crate) fn get_connection_count(&self) -> u32 {
        self.connections.get_connection_count()
    }

    pub(crate) fn get_buffered_body_bytes(&self) -> usize {
        MemoryLimits::new(self.config.memory_bytes).body_bytes - self.body_bytes.available_permits()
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
    pub(crate) async fn read_body<'a>(
        &'a self,
        connection: &'a ConnectionPermit,
        path: &str,
        body: Body,
    ) -> ApiResult<BufferedBody<'a>> {
        if body.is_end_stream() {
            return Ok(BufferedBody::default());
        }
        let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let max_bytes = if path == "/v1/changes" { MAX_CHANGE_BODY_BYTES } else { MAX_BODY_BYTES };
        check_body_size(declared_bytes, max_bytes)?;
        let timeout_ms = self.config.body_timeout_ms;
        let buffered = self.buffer_chunks(connection, body, declared_bytes, max_bytes);
        tokio::time::timeout(to_duration(timeout_ms), buffered).await.map_err(|_| {
            let message = format!("body did not arrive within api.body_timeout_ms ({timeout_ms})");
            ApiError::new(ErrorCode::RequestTimeout, message)
        })?
    }

    async fn buffer_chunks<'a>(
        &'a self,
        connection: &'a ConnectionPermit,
        body: Body,
        declared_bytes: usize,
        max_bytes: usize,
    ) -> ApiResult<BufferedBody<'a>> {
        let (mut chunks, mut bytes, mut permit) = (body.into_data_stream(), Vec::new(), None);
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|cause| {
                ApiError::new(ErrorCode::Malformed, format!("body is incomplete: {cause}"))
            })?;
            let byte_count = bytes.len() + chunk.len();
            check_body_size(byte_count, max_bytes)?;
            if byte_count > MAX_PAYMENT_BODY_BYTES && permit.is_none() {
                // A chunked body declares no length.
                let reserved_bytes = if declared_bytes == 0 { max_bytes } else { declared_bytes };
                permit = Some([
                    reserve_body_bytes(&connection.body_quota, "this client", reserved_bytes)?,
                    reserve_body_bytes(&self.body_bytes, "all clients", reserved_bytes)?,
                ]);
                bytes.reserve(declared_bytes.saturating_sub(bytes.len()));
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok(BufferedBody { bytes: bytes.into(), _permit: permit })
    }
}

fn reserve_body_bytes<'a>(
    quota: &'a Semaphore,
    owner: &str,
    byte_count: usize,
) -> ApiResult<SemaphorePermit<'a>> {
    quota.try_acquire_many(byte_count as u32).map_err(|_| {
        let message = format!("body of {byte_count} bytes exceeds the free buffer of {owner}");
        ApiError::new(ErrorCode::Overloaded, message)
    })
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
        let connections =
            [1, 1, 2].map(|host| limits.admit_connection([127, 0, 0, host].into()).unwrap());
        let mut bodies = Vec::new();
        for (connection, expected_count) in connections.iter().zip([48, 48, 64]) {
            while let Ok(body) = limits.read_body(connection, "/", bytes.clone().into()).await {
                bodies.push(body);
            }
            assert_eq!(bodies.len(), expected_count);
        }
        drop(bodies);
        drop(connections);
        assert_eq!(limits.connections.get_client_count(), 0);
    }
}
