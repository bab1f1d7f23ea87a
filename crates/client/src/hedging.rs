//! Asks other nodes once an answer is overdue by the slot clock. A node that is cut off or paused
//! gives no error, so only the clock can tell it from one that has nothing to report yet.

use std::time::Duration;

use futures_util::{StreamExt as _, stream::FuturesUnordered};
use slotfin_types::Slot;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Client, ClientError, failover::choose_node, node::Node};

/// The first hedged requests are this many to a slot. Their interval then grows to one slot.
const HEDGES_PER_SLOT: u32 = 16;

impl Client {
    /// The shortest time between two hedged requests of one call.
    pub(crate) fn get_hedge_interval(&self) -> Duration {
        self.get_slot_duration() / HEDGES_PER_SLOT
    }

    /// Returns once the block of `slot`, or of the next slot if that is earlier, should have been
    /// finalized: five eighths into that slot, and one hedge interval from now at the earliest.
    pub(crate) async fn wait_until_overdue(&self, slot: Slot) {
        let start = Instant::now();
        let clock = loop {
            if let Some(clock) = self.get_clock_sample() {
                break clock;
            }
            if self.get_node_status().await.is_err() {
                sleep(self.options.retry_delay).await;
            }
        };
        let due_time = clock.compute_due_time(slot.min(clock.compute_slot(start) + 1));
        sleep_until(due_time.max(start + self.get_hedge_interval())).await;
    }

    /// Calls `send_request` for each node but the awaited one in turn, within the budget, until one
    /// gives a value, and returns it with that node's index. Its second argument is the time until the
    /// next call.
    pub(crate) async fn poll_other_nodes<'a, T, F>(
        &'a self,
        get_awaited_index: impl Fn() -> usize,
        send_request: impl Fn(&'a Node, Duration) -> F,
    ) -> (usize, T)
    where
        F: Future<Output = Result<Option<T>, ClientError>>,
    {
        let mut previous_index = get_awaited_index();
        let (mut requests, mut interval) = (FuturesUnordered::new(), self.get_hedge_interval());
        loop {
            let awaited_node = &self.nodes[get_awaited_index()];
            let nodes = self.iter_nodes_after(previous_index);
            if let Some(node) = choose_node(nodes.filter(|node| node.index != awaited_node.index))
                && let Some(hedge_guard) = self.hedge_budget.start_hedge(awaited_node, node)
            {
                previous_index = node.index;
                let request = self.run_on_checked_node(node, send_request(node, interval));
                requests.push(async move {
                    let _hedge_guard = hedge_guard;
                    let value = request.await.ok()??;
                    awaited_node.backoff.record_failure();
                    Some((node.index, value))
                });
            }
            let next_time = Instant::now() + interval;
            loop {
                tokio::select! {
                    Some(answer) = requests.next() => if let Some(answer) = answer { return answer },
                    () = sleep_until(next_time) => break,
                }
            }
            interval = (interval * 5 / 4).min(self.get_slot_duration());
        }
    }
}
