//! The node's status.

use std::time::Duration;

use axum::{Json, extract::State};
use slotfin_types::api::StatusResponse;

use crate::{diagnosis::describe_status, state::SharedState};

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
