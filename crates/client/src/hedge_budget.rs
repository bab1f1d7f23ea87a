//! Limits hedged requests. If every node is late, or the client itself is, they only add load.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::node::Node;

const CALLS_PER_HEDGE: usize = 4;
/// So many are always allowed, which is more than a single call sends.
const MIN_HEDGE_LIMIT: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct HedgeBudget {
    open_call_count: AtomicUsize,
    open_hedge_count: AtomicUsize,
}

/// Counts a call or a hedged request until it is dropped.
pub(crate) struct CountGuard<'a>(&'a AtomicUsize);

impl Drop for CountGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl HedgeBudget {
    pub(crate) fn start_call(&self) -> CountGuard<'_> {
        self.open_call_count.fetch_add(1, Relaxed);
        CountGuard(&self.open_call_count)
    }

    /// For a call that awaits `late_node`; `None` if the budget is used up. Leaving a failed node for
    /// a `target` that has not failed is always allowed.
    pub(crate) fn start_hedge(&self, late_node: &Node, target: &Node) -> Option<CountGuard<'_>> {
        let limit = (self.open_call_count.load(Relaxed) / CALLS_PER_HEDGE).max(MIN_HEDGE_LIMIT);
        let is_failover = late_node.backoff.has_failed() && !target.backoff.has_failed();
        let other_count = self.open_hedge_count.fetch_add(1, Relaxed);
        Some(CountGuard(&self.open_hedge_count)).filter(|_| is_failover || other_count < limit)
    }
}
