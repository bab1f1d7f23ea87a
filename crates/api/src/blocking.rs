//! Runs disk reads off the threads that serve requests, with a bound on their concurrency.

use std::{collections::HashMap, net::IpAddr, sync::Arc, time::Duration};

use axum::{
    Json,
    response::{IntoResponse as _, Response},
};
use parking_lot::Mutex;
use serde::Serialize;
use slotfin_types::api::ErrorCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{ApiError, ApiResult};

/// The longest time for which a read waits for capacity.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// A FIFO queue for a limited resource.
pub(crate) struct ReadQueue {
    resource_name: &'static str,
    permits: Arc<Semaphore>,
    timeout: Duration,
}

impl ReadQueue {
    pub(crate) fn new(resource_name: &'static str, capacity: usize) -> Self {
        Self { resource_name, permits: Arc::new(Semaphore::new(capacity)), timeout: QUEUE_TIMEOUT }
    }

    /// Waits for `unit_count` units of the resource, or refuses as overloaded.
    pub(crate) async fn acquire_units(&self, unit_count: u32) -> ApiResult<OwnedSemaphorePermit> {
        let permit = self.permits.clone().acquire_many_owned(unit_count);
        tokio::time::timeout(self.timeout, permit).await.ok().and_then(Result::ok).ok_or_else(
            || {
                let message =
                    format!("no capacity for {} within {:?}", self.resource_name, self.timeout);
                ApiError::new(ErrorCode::Overloaded, message)
            },
        )
    }

    /// Runs `read` on a blocking thread, which holds one unit even if the client disconnects.
    pub(crate) async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let permit = self.acquire_units(1).await?;
        run_blocking(move || {
            let _permit = permit;
            read()
        })
        .await?
    }
}

/// A [`ReadQueue`] that its clients share equally. Each has at most `capacity` requests in it, so a
/// client's backlog delays another client by one read, however long it is.
pub(crate) struct FairQueue {
    shared: ReadQueue,
    capacity: usize,
    client_queues: Mutex<HashMap<IpAddr, Arc<ReadQueue>>>,
}

impl FairQueue {
    pub(crate) fn new(resource_name: &'static str, capacity: usize) -> Self {
        Self {
            shared: ReadQueue::new(resource_name, capacity),
            capacity,
            client_queues: Mutex::default(),
        }
    }

    /// Replaces `QUEUE_TIMEOUT`.
    pub(crate) fn with_timeout(mut self, timeout: Duration) -> Self {
        self.shared.timeout = timeout;
        self
    }

    /// Waits for one unit for `client`, which is held until the result is dropped.
    pub(crate) async fn acquire_permits(&self, client: IpAddr) -> ApiResult<impl Send + use<>> {
        Ok((self.admit_client(client).await?, self.shared.acquire_units(1).await?))
    }

    /// [`ReadQueue::run_read`] for a request of `client`.
    pub(crate) async fn run_read<T: Send + 'static>(
        &self,
        client: IpAddr,
        read: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let _permit = self.admit_client(client).await?;
        self.shared.run_read(read).await
    }

    /// [`FairQueue::run_read`] for a large value. The queue also limits its encoding, which would
    /// otherwise occupy every thread that serves requests.
    pub(crate) async fn run_json_read<T: Serialize>(
        &self,
        client: IpAddr,
        read: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<Response> {
        self.run_read(client, || Ok(Json(read()?).into_response())).await
    }

    /// Waits until `client` has fewer than `capacity` requests in progress. The result counts as one.
    pub(crate) async fn admit_client(
        &self,
        client: IpAddr,
    ) -> ApiResult<(OwnedSemaphorePermit, Arc<ReadQueue>)> {
        let client_queue = self.get_client_queue(client);
        Ok((client_queue.acquire_units(1).await?, client_queue))
    }

    /// [`FairQueue::admit_client`] for work on the calling thread.
    pub(crate) async fn wait_for_turn(
        &self,
        client: IpAddr,
    ) -> ApiResult<(OwnedSemaphorePermit, Arc<ReadQueue>)> {
        let permit = self.admit_client(client).await?;
        // Moves the client's backlog from the run queue, which all clients share, to its own queue.
        tokio::task::yield_now().await;
        Ok(permit)
    }

    fn get_client_queue(&self, client: IpAddr) -> Arc<ReadQueue> {
        let mut queues = self.client_queues.lock();
        // Removes idle clients before the map would grow.
        if queues.len() == queues.capacity() && !queues.contains_key(&client) {
            queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        }
        let create_queue = || {
            Arc::new(ReadQueue { permits: Arc::new(Semaphore::new(self.capacity)), ..self.shared })
        };
        queues.entry(client).or_insert_with(create_queue).clone()
    }
}

/// Runs `work` on a blocking thread, without queueing.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> ApiResult<T> {
    tokio::task::spawn_blocking(work).await.map_err(|cause| {
        ApiError::new(ErrorCode::Syncing, format!("the node is stopping: {cause}"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its JSON is the number of free units of the queue at the time of the encoding.
    struct FreeUnitCount(Arc<Semaphore>);

    impl Serialize for FreeUnitCount {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            self.0.available_permits().serialize(serializer)
        }
    }

    #[tokio::test]
    async fn a_json_read_holds_its_unit_during_the_encoding() {
        let queue = FairQueue::new("reads", 1);
        let value = FreeUnitCount(queue.shared.permits.clone());
        let response = queue.run_json_read([127, 0, 0, 1].into(), || Ok(value)).await.unwrap();
        assert_eq!(axum::body::to_bytes(response.into_body(), 16).await.unwrap(), "0");
    }

    #[tokio::test]
    async fn a_backlog_of_one_client_delays_another_by_one_read() {
        let (queue, served_hosts) = (FairQueue::new("reads", 1), Arc::new(Mutex::new(Vec::new())));
        let (gate, gate_receiver) = crossbeam_channel::bounded::<()>(0);
        let mut reads = futures_util::future::join_all([1, 1, 1, 1, 1, 2].map(|host| {
            let (served_hosts, gate_receiver) = (served_hosts.clone(), gate_receiver.clone());
            queue.run_read([127, 0, 0, host].into(), move || {
                let _ = gate_receiver.recv();
                served_hosts.lock().push(host);
                Ok(())
            })
        }));
        assert!(futures_util::poll!(&mut reads).is_pending());
        drop(gate);
        reads.await;
        assert_eq!(*served_hosts.lock(), [1, 2, 1, 1, 1, 1]);
    }
}
