//! The tasks that run whenever the finalized tip or the node's readiness changes.

use std::time::Instant;

use slotfin_types::Height;

use crate::{blocking::run_blocking, state::SharedState};

/// Wakes the waits of the calling worker.
pub(crate) async fn wake_waits(state: SharedState) {
    let (mut changes, mut last_height) = (state.subscribe_changes(), Height(0));
    changes.mark_changed();
    while changes.changed().await.is_ok() {
        let tip_height = state.get_tip().height;
        let blocks: Option<Vec<_>> = (last_height.0 + 1..=tip_height.0)
            .map(|height| state.backend.get_recent_block(Height(height)))
            .collect();
        last_height = tip_height;
        let may_wait = state.check_current().and(state.check_quorum()).is_ok();
        state.get_worker_waits().wake_waiters(blocks.filter(|_| may_wait)).await;
    }
}

/// Records the latency of the samples that each new tip finalizes.
pub(crate) async fn observe_latencies(state: &SharedState) {
    let mut changes = state.subscribe_changes();
    while changes.changed().await.is_ok() {
        let (state, finality_time) = (state.clone(), Instant::now());
        let close_samples = move || {
            state.latency.close_samples(
                &*state.backend,
                &state.metrics.finality_latency,
                finality_time,
            )
        };
        let _ = run_blocking(close_samples).await;
    }
}
