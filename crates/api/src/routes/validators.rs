//! The validator set, its history, and the submission of a change.

use std::net::IpAddr;

use axum::{Extension, Json, extract::State, response::Response};
use bytes::Bytes;
use slotfin_types::{
    ApprovedChange, ChainSpec, Epoch, Handover, SignedChange,
    api::ErrorResponse,
    set_summary::{CompletedChange, PendingChange, SetSummary, ValidatorsResponse},
};

use super::errors::DataRouteErrors;
use crate::{
    ApiResult, Backend, json_body::parse_body, parameters::QueryParameters, state::SharedState,
};

/// Names may be in any script.
const MAX_SPECIAL_BYTES: usize = 512 << 10;

fn describe_change(backend: &dyn Backend, approved: &ApprovedChange) -> PendingChange {
    let ApprovedChange { signed, id, next_set, is_accepted, .. } = approved;
    let (peers, own_index) = (backend.list_connected_peers(), backend.get_node_index());
    let unconnected_nodes = (next_set.iter_members().map(|(node, _)| node))
        .filter(|node| *node != own_index && !peers.contains(node.to_usize()));
    PendingChange {
        unconnected_nodes: unconnected_nodes.collect(),
        id: *id,
        expiry_slot: signed.change.expiry_slot,
        is_accepted: *is_accepted,
        next_node_index: backend.holds_keys(next_set).then(|| backend.get_node_index()),
        next_set: SetSummary::new(signed.change.epoch + 1, next_set),
    }
}

fn describe_last_change(backend: &dyn Backend, spec: &ChainSpec) -> Option<CompletedChange> {
    let (handover, header) = (spec.handover.as_ref()?, spec.get_anchor_header());
    let previous = backend.get_sets().get_for_epoch(spec.epoch - 1)?;
    Some(CompletedChange {
        id: handover.change.change.compute_id(),
        height: header.height,
        slot: header.slot,
        previous_set: SetSummary::new(previous.epoch, &previous.set),
    })
}

pub(super) fn parse_first_epoch(query: &QueryParameters) -> ApiResult<Epoch> {
    Ok(Epoch(query.parse_int32("from_epoch")?.unwrap_or(0)))
}

/// The current validator set and its pending change, as far as this node knows them.
///
/// It is answered while the node is not ready, too.
#[utoipa::path(get, path = "/v1/validators", tag = "validators",
    responses((status = 200, description = "The set.", body = ValidatorsResponse), DataRouteErrors))]
pub(super) async fn get_validators(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
) -> ApiResult<Response> {
    let backend = state.backend.clone();
    state.set_summaries.run_json_read(client, move || Ok(describe_sets(&*backend))).await
}

/// Its time is linear in the number of validators.
fn describe_sets(backend: &dyn Backend) -> ValidatorsResponse {
    let pending = backend.get_pending_change();
    let spec = backend.get_sets().get_latest();
    let pending = pending.filter(|approved| approved.signed.change.epoch == spec.epoch);
    ValidatorsResponse {
        current_set: SetSummary::new(spec.epoch, &spec.set),
        pending_change: pending.map(|approved| describe_change(backend, &approved)),
        last_change: describe_last_change(backend, &spec),
    }
}

/// `genesis.json`, with one page of its validators.
///
/// Ask for further pages until one has fewer than 4,096. The whole file hashes to the chain id, so a
/// client that knows that id need not trust the node.
#[utoipa::path(get, path = "/v1/genesis", tag = "validators",
    params(("from_validator" = Option<u32>, Query,
        description = "The index of the page's first validator.")),
    responses((status = 200, description = "The page.", body = Object), DataRouteErrors))]
pub(super) async fn get_genesis(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
    query: QueryParameters,
) -> ApiResult<Response> {
    let first_index = query.parse_int32("from_validator")?.unwrap_or(0) as usize;
    let backend = state.backend.clone();
    let copy_page = move || Ok(backend.get_spec().genesis.copy_page(first_index));
    state.set_summaries.run_json_read(client, copy_page).await
}

/// The proof of each change that has taken effect, oldest first.
///
/// Without `from_epoch`, the body is a checkpoint file. A node that is not ready may lack
/// handovers, so it refuses.
#[utoipa::path(get, path = "/v1/handovers", tag = "validators",
    params(("from_epoch" = Option<u32>, Query,
        description = "Leaves out the handovers that lead to this epoch.")),
    responses(
        (status = 200, description = "The handovers.", body = Vec<Handover>),
        DataRouteErrors,
    )
)]
pub(super) async fn get_handovers(
    State(state): State<SharedState>,
    query: QueryParameters,
) -> ApiResult<Response> {
    let first_epoch = parse_first_epoch(&query)?;
    state.check_ready()?;
    let epochs = [first_epoch, state.backend.get_sets().get_latest().epoch];
    state.handovers.build_response(Vec::new(), epochs, "").await
}

/// Submits a change that operators with two thirds of stake have approved.
///
/// It admits the joining nodes as observers. Submitted with enough acceptances, it takes effect.
#[utoipa::path(post, path = "/v1/changes", tag = "validators", request_body = SignedChange,
    responses(
        (status = 200, description = "The change is pending.", body = PendingChange),
        (status = 413, description = "`too_large`: over 16 MiB.", body = ErrorResponse),
        (status = 422, description = "`invalid_change`.", body = ErrorResponse),
        DataRouteErrors,
    )
)]
pub(super) async fn submit_change(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
    body: Bytes,
) -> ApiResult<Json<PendingChange>> {
    state.check_ready()?;
    let backend = state.backend.clone();
    let submit = move || {
        let approved =
            backend.submit_change(parse_body(&body, MAX_SPECIAL_BYTES, "a signed change")?)?;
        Ok(Json(describe_change(&*backend, &approved)))
    };
    state.change_submissions.run_read(client, submit).await
}
