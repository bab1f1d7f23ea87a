//! Why a follower is not ready or not finalizing.

use slotfin_types::api::StatusResponse;

use crate::{UpstreamReport, state::ApiState};

pub(crate) const NO_UPSTREAM_MESSAGE: &str = "no upstream of this follower answers";
/// Bounds the size of a status.
const MAX_NAMED_UPSTREAMS: usize = 4;

/// The status is public, so it names upstreams by their indexes and not by their URLs.
fn describe_errors(upstreams: &[UpstreamReport]) -> String {
    let errors = (upstreams.iter().enumerate()).filter_map(|(index, report)| {
        Some(format!("; upstream {index}: {}", report.error.as_ref()?))
    });
    errors.take(MAX_NAMED_UPSTREAMS).collect()
}

/// The code and the message for a follower that has loaded its state.
pub(super) fn diagnose_follower(
    state: &ApiState,
    status: &StatusResponse,
    upstreams: &[UpstreamReport],
) -> (&'static str, String) {
    let (errors, height) = (describe_errors(upstreams), status.finalized.height);
    // A sync of the latest blocks has no `sync_progress`.
    let is_syncing = status.sync_progress.as_ref().is_some_and(|progress| !progress.is_backfill());
    if upstreams.iter().all(|upstream| upstream.error.is_some()) {
        ("no_upstream", format!("{NO_UPSTREAM_MESSAGE}{errors}"))
    } else if !is_syncing && status.justified.root == status.finalized.root {
        let message = if !status.is_ready() && !status.is_stale {
            format!(
                "the follower has started, and waits for a checkpoint that is after its start by its own \
             clock and by that of an upstream{errors}"
            )
        } else {
            format!(
                "the clock is in slot {}, and no upstream has proved a checkpoint after slot {}; the \
             network or the upstreams have stalled, or the clock is ahead{errors}",
                status.current_slot, status.justified.checkpoint_slot
            )
        };
        ("awaiting_finality", message)
    } else if is_syncing && state.detect_sync_stall(status) && state.backend.is_sync_stalled() {
        let message = format!(
            "the sync at height {height} makes no progress: no upstream serves the headers, the \
             blocks or a snapshot; add one that has this history, or move the contents of data_dir \
             away{errors}"
        );
        ("history_unavailable", message)
    } else {
        ("catching_up", format!("the follower is at height {height} and is syncing{errors}"))
    }
}
