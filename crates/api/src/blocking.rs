//! Runs disk reads off the threads that serve requests, with a bound on their concurrency.

use std::{sync::Arc, time::Duration};

use slotfin_types::api::ErrorCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{ApiError, ApiResult};

/// The longest time for which a read waits for capacity.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// A FIFO queue for a limited resource.
pub(crate) struct ReadQueue {
    resource_name: &'static str,
    permits: Arc<Semaphore>,
}

impl ReadQueue {
    pub(crate) fn new(resource_name: &'static str, capacity: usize) -> Self {
        Self { resource_name, permits: Arc::new(Semaphore::new(capacity)) }
    }

    /// Waits for `unit_count` units of the resource, or refuses as overloaded.
    pub(crate) async fn acquire_units(&self, unit_count: u32) -> ApiResult<OwnedSemaphorePermit> {
        let permit = self.permits.clone().acquire_many_owned(unit_count);
        tokio::time::timeout(QUEUE_TIMEOUT, permit).await.ok().and_then(Result::ok).ok_or_else(
            || {
                let message =
                    format!("no capacity for {} within {QUEUE_TIMEOUT:?}", self.resource_name);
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

/// Runs `work` on a blocking thread, without queueing.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> ApiResult<T> {
    tokio::task::spawn_blocking(work).await.map_err(|cause| {
        ApiError::new(ErrorCode::Syncing, format!("the node is stopping: {cause}"))
    })
}
