//! The routes for operators. All are answered while the node is not ready, too.

use std::net::IpAddr;

use axum::{Extension, Json, extract::State, http::header::CONTENT_TYPE, response::IntoResponse};
use serde::Serialize;
use slotfin_aggregation::AggregationReport;
use slotfin_replica::{Equivocation, PeerReport, SlotRecord};
use slotfin_types::{
    BlockHeader, BlsSignature, Epoch, Hash, NodeIndex, PartialCertificate, SignedProposal, Slot,
    api::ErrorCode, text::decimal,
};
use ssz::Encode;
use utoipa::ToSchema;

use crate::{ApiError, ApiResult, samples::collect_samples, state::SharedState};

#[derive(Serialize, ToSchema)]
pub(super) struct SlotsResponse {
    /// The last 64 slots, oldest first.
    slots: Vec<SlotRecord>,
}

#[derive(Serialize, ToSchema)]
struct Peer {
    #[serde(flatten)]
    report: PeerReport,
    /// The peer's name; null unless it is a member in the current epoch.
    name: Option<String>,
    /// The peer's last name as a member; null unless a change has removed it.
    former_name: Option<String>,
    /// The stake of the peer's validators, in decimal.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    stake: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct PeersResponse {
    peers: Vec<Peer>,
}

#[derive(Serialize, ToSchema)]
struct ProposalEvidence {
    root: Hash,
    header: BlockHeader,
    /// The SSZ encoding of the signed proposal, in hex.
    proposal_ssz: String,
    signature: BlsSignature,
}

/// Two signed messages that no honest signer signs both of.
#[derive(Serialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum EquivocationEvidence {
    /// Two proposals of one node for one slot.
    Proposals { node: NodeIndex, slot: Slot, proposals: Vec<ProposalEvidence> },
    /// A double vote or a surround vote by `validators`.
    Votes { validators: Vec<usize>, pieces: Vec<PartialCertificate> },
}

#[derive(Serialize, ToSchema)]
pub(super) struct EvidenceResponse {
    evidence: Vec<EquivocationEvidence>,
}

/// Prometheus metrics.
#[utoipa::path(get, path = "/metrics", tag = "node",
    responses((status = 200, description = "The text exposition format.", body = String)))]
pub(super) async fn get_metrics(
    State(state): State<SharedState>,
    Extension(client): Extension<IpAddr>,
) -> ApiResult<impl IntoResponse> {
    let scraped = state.clone();
    let encode = move || Ok(scraped.metrics.encode_text(collect_samples(&scraped)));
    let text = state.scrapes.run_read(client, encode).await?.map_err(|cause| {
        ApiError::new(ErrorCode::Syncing, format!("cannot encode the metrics: {cause}"))
    })?;
    Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}

/// The timings of recent slots, as this node saw them.
#[utoipa::path(get, path = "/v1/slots", tag = "node",
    responses((status = 200, description = "The slots.", body = SlotsResponse)))]
pub(super) async fn get_slots(State(state): State<SharedState>) -> Json<SlotsResponse> {
    Json(SlotsResponse { slots: state.backend.get_slot_records() })
}

/// What this node knows of its peers.
#[utoipa::path(get, path = "/v1/peers", tag = "node",
    responses((status = 200, description = "The peers.", body = PeersResponse)))]
pub(super) async fn get_peers(State(state): State<SharedState>) -> Json<PeersResponse> {
    let (sets, spec) = (state.backend.get_sets(), state.backend.get_sets().get_latest());
    let describe_peer = |report: PeerReport| {
        let get_name = |epoch| {
            Some(sets.get_for_epoch(Epoch(epoch))?.set.get_member(report.node)?.name.clone())
        };
        let name = get_name(spec.epoch.0);
        let former_name = name.is_none().then(|| (0..spec.epoch.0).rev().find_map(get_name));
        let stake = spec.membership.get_node_stake(report.node).0;
        Peer { name, former_name: former_name.flatten(), stake, report }
    };
    let peers = state.backend.get_peer_reports().into_iter().map(describe_peer).collect();
    Json(PeersResponse { peers })
}

/// The planned proof trees, and this node's recent proving jobs.
#[utoipa::path(get, path = "/v1/aggregation", tag = "node",
    responses((status = 200, description = "The report.", body = AggregationReport)))]
pub(super) async fn get_aggregation(State(state): State<SharedState>) -> Json<AggregationReport> {
    Json(state.backend.get_aggregation_report())
}

/// The evidence of equivocation that this node has verified.
#[utoipa::path(get, path = "/v1/evidence", tag = "node",
    responses((status = 200, description = "The evidence.", body = EvidenceResponse)))]
pub(super) async fn get_evidence(State(state): State<SharedState>) -> Json<EvidenceResponse> {
    let evidence = state.backend.get_equivocations().iter().map(describe_equivocation).collect();
    Json(EvidenceResponse { evidence })
}

fn describe_equivocation(equivocation: &Equivocation) -> EquivocationEvidence {
    let describe_proposal = |signed: &SignedProposal| ProposalEvidence {
        root: signed.proposal.header.compute_root(),
        header: signed.proposal.header,
        proposal_ssz: hex::encode(signed.proposal.as_ssz_bytes()),
        signature: signed.signature,
    };
    match equivocation {
        Equivocation::Proposals(pair) => EquivocationEvidence::Proposals {
            node: pair[0].proposal.header.proposer,
            slot: pair[0].proposal.header.slot,
            proposals: pair.iter().map(describe_proposal).collect(),
        },
        Equivocation::Votes(pair) => EquivocationEvidence::Votes {
            validators: pair[0].signers.intersection(&pair[1].signers).iter().collect(),
            pieces: pair.to_vec(),
        },
    }
}
