//! The node's status.

use std::time::Duration;

use axum::{Json, extract::State};
use serde::Serialize;
use slotfin_types::api::{FinalizedStatus, HeadStatus, JustifiedStatus, StatusResponse};

use crate::{
    diagnosis::diagnose_status,
    state::{ApiState, SharedState},
};

const REPLICA_CATCH_UP_TIMEOUT: Duration = Duration::from_millis(100);

/// The state of the node and of its chain. It is answered while the node is not ready, too.
#[utoipa::path(get, path = "/v1/status", tag = "node",
    responses((status = 200, description = "The status.", body = StatusResponse)))]
pub(super) async fn get_status(State(state): State<SharedState>) -> Json<StatusResponse> {
    // The other routes see a new tip just before the replica does. A client that has seen a
    // finalized height there must not get a lower one here.
    let (tip_height, mut status) = (state.get_tip().height, state.status.clone());
    if state.check_ready().is_ok() {
        let caught_up = status.wait_for(|status| status.finalized_header.height >= tip_height);
        let _ = tokio::time::timeout(REPLICA_CATCH_UP_TIMEOUT, caught_up).await;
    }
    Json(describe_status(&state))
}

pub(crate) fn describe_status(state: &ApiState) -> StatusResponse {
    let (status, backend) = (*state.status.borrow(), &state.backend);
    let (spec, time_ms) = (backend.get_sets().get_latest(), backend.get_time_ms());
    let response = StatusResponse {
        chain_id: spec.chain_id,
        genesis_time_ms: spec.clock.genesis_time_ms,
        slot_duration_ms: spec.clock.timing.slot_ms(),
        epoch: spec.epoch,
        validator_count: spec.membership.validator_count(),
        node_count: spec.set.iter_members().count(),
        prover_profile: spec.genesis.prover_profile,
        time_ms,
        current_slot: spec.clock.get_slot(time_ms),
        sync_state: get_variant_name(status.sync_state),
        is_stale: state.detect_staleness().is_some(),
        diagnosis: None,
        first_retained_height: backend.get_first_retained_height(),
        sync_progress: backend.get_sync_progress(),
        head: HeadStatus {
            slot: status.head.slot,
            height: status.head.height,
            root: status.head.compute_root(),
        },
        justified: JustifiedStatus {
            checkpoint_slot: spec.get_lock_slot(status.justified.round),
            root: status.justified.root,
        },
        finalized: FinalizedStatus {
            epoch: status.finalized.round.to_epoch(),
            checkpoint_slot: status.finalized.round.to_slot(),
            slot: status.finalized_header.slot,
            height: status.finalized_header.height,
            root: status.finalized.root,
        },
        node_index: Some(backend.get_node_index())
            .filter(|node| spec.set.get_member(*node).is_some()),
        retirement: backend.get_retirement(),
        signing_blocker: status.signing_blocker.map(get_variant_name),
        data_loss: status.data_loss.map(get_variant_name),
        // The replica learns of a new set a moment after `get_sets` shows it.
        live_stake: status.live_stake.0.min(spec.membership.total_stake().0),
        total_stake: spec.membership.total_stake().0,
        clock_offset_ms: status.clock_offset_ms,
        uplink: status.uplink,
    };
    let diagnosis = diagnose_status(state, &response, &status);
    StatusResponse { diagnosis, ..response }
}

/// The serialized name of a unit variant.
fn get_variant_name(variant: impl Serialize) -> String {
    std::fmt::from_fn(|formatter| variant.serialize(formatter)).to_string()
}
