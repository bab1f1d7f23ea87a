//! Combines concurrent requests of one kind into one HTTP request.
//!
//! A batch is a future that its callers share. No task runs in the background, and the HTTP request
//! is cancelled with its last caller.

use std::{sync::Arc, time::Duration};

use futures_util::{
    FutureExt as _, StreamExt as _,
    future::{BoxFuture, Shared, WeakShared},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use slotfin_types::api::MAX_BATCH_PAYMENTS;
use tokio::time::{Instant, sleep_until};

type BatchFuture<R> = BoxFuture<'static, Arc<R>>;

struct Batch<T, R> {
    /// Empty once the batch is sent.
    items: Arc<Mutex<Vec<T>>>,
    response: Option<WeakShared<BatchFuture<R>>>,
    send_time: Instant,
}

/// Collects items of type `T` for requests whose response is `R`.
pub(crate) struct Batcher<T, R> {
    min_interval: Duration,
    max_item_count: usize,
    last_batch: Mutex<Option<Batch<T, R>>>,
}

impl<T: Send + 'static, R: Send + Sync + 'static> Batcher<T, R> {
    /// Batches that are not full are sent at least `min_interval` apart.
    pub(crate) fn new(min_interval: Duration) -> Self {
        Self { min_interval, max_item_count: MAX_BATCH_PAYMENTS, last_batch: Mutex::default() }
    }

    /// A batch is full at `max_item_count`.
    pub(crate) fn with_limit(self, max_item_count: usize) -> Self {
        Self { max_item_count, ..self }
    }

    /// Returns the response to the batch of `item`, and the index of `item` in that batch.
    /// `send_batch` is called only if `item` is the first.
    pub(crate) async fn send_item<F: Future<Output = R> + Send>(
        &self,
        item: T,
        send_batch: impl FnOnce(Vec<T>) -> F + Send + 'static,
    ) -> (Arc<R>, usize) {
        let (response, index) = self.add_item(item, send_batch);
        (response.await, index)
    }

    fn add_item<F: Future<Output = R> + Send>(
        &self,
        item: T,
        send_batch: impl FnOnce(Vec<T>) -> F + Send + 'static,
    ) -> (Shared<BatchFuture<R>>, usize) {
        let (mut last_batch, now) = (self.last_batch.lock(), Instant::now());
        let mut send_time = now;
        if let Some(batch) = &*last_batch {
            let mut items = batch.items.lock();
            if (1..self.max_item_count).contains(&items.len())
                && let Some(response) = batch.response.as_ref().and_then(WeakShared::upgrade)
            {
                items.push(item);
                return (response, items.len() - 1);
            }
            let interval = if items.is_empty() { self.min_interval } else { Duration::ZERO };
            send_time = now.max(batch.send_time + interval);
        }
        let items = Arc::new(Mutex::new(vec![item]));
        let queued_items = items.clone();
        let request = async move {
            if send_time > now {
                sleep_until(send_time).await;
            }
            // Lets the other callers that are runnable add their items. Each of them polls this future,
            // which would end a bare yield; the set polls it again only once the runtime has woken it.
            FuturesUnordered::from_iter([tokio::task::yield_now()]).next().await;
            let items = std::mem::take(&mut *queued_items.lock());
            Arc::new(send_batch(items).await)
        };
        let response = request.boxed().shared();
        *last_batch = Some(Batch { items, response: response.downgrade(), send_time });
        (response, 0)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    /// A node refuses the successors of a lane's refused transaction only within one request.
    #[tokio::test(start_paused = true)]
    async fn the_concurrent_items_of_one_task_share_one_request() {
        for item_count in [3, 16, 64] {
            let batcher = Batcher::new(Duration::from_millis(2));
            let calls = (0..item_count).map(|item| batcher.send_item(item, async |items| items));
            for (items, _) in join_all(calls).await {
                assert_eq!(*items, Vec::from_iter(0..item_count));
            }
        }
    }
}
