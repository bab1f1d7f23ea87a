//! The node's status, which explains why it is not ready or not finalizing, and the log of that cause.

mod follower;
mod lost_disks;

use std::time::{Duration, Instant};

use serde::Serialize;
use slotfin_replica::{ReplicaStatus, SigningBlocker};
use slotfin_types::{
    MAX_CLOCK_SKEW_MS,
    api::{Diagnosis, FinalizedStatus, HeadStatus, JustifiedStatus, StatusResponse},
};

use self::{
    follower::{NO_UPSTREAM_MESSAGE, diagnose_follower},
    lost_disks::MissingNodes,
};
use crate::state::ApiState;

const POLL_PERIOD: Duration = Duration::from_millis(500);
const REPEAT_PERIOD: Duration = Duration::from_secs(60);
/// A normal start takes less than this, so it logs no warning.
const STARTUP_SLOTS: u64 = 5;

const NO_QUORUM_MESSAGE: &str = "less than two thirds of stake answers this node; see \
    /v1/peers, and check its network.peers and network.private_networks and, for an observer, \
    that the members' network.observers list it";
const SIGNING_BLOCKED_MESSAGE: &str = "the node signs nothing; see signing_blocker, and check that \
    the volumes of data_dir and audit_log accept writes";

/// What it means that the node reaches no quorum.
pub(crate) fn describe_isolation(state: &ApiState) -> &'static str {
    if state.is_follower { NO_UPSTREAM_MESSAGE } else { NO_QUORUM_MESSAGE }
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
        is_follower: state.is_follower,
        retirement: backend.get_retirement(),
        signing_blocker: status.signing_blocker.map(get_variant_name),
        data_loss: status.data_loss.map(get_variant_name),
        // The replica learns of a new set a moment after `get_sets` shows it.
        live_stake: status.live_stake.0.min(spec.membership.total_stake().0),
        total_stake: spec.membership.total_stake().0,
        clock_offset_ms: status.clock_offset_ms,
        uplink: status.uplink,
        versions: backend.get_versions(),
    };
    let diagnosis = diagnose_status(state, &response, &status);
    StatusResponse { diagnosis, ..response }
}

/// The serialized name of a unit variant.
fn get_variant_name(variant: impl Serialize) -> String {
    std::fmt::from_fn(|formatter| variant.serialize(formatter)).to_string()
}

/// The most specific cause; `None` exactly if the node is ready, is not stale, reaches a quorum,
/// admits payments, and signs unless it has no validators.
fn diagnose_status(
    state: &ApiState,
    status: &StatusResponse,
    replica_status: &ReplicaStatus,
) -> Option<Diagnosis> {
    let ReplicaStatus { signing_blocker: blocker, is_quorum_reachable, .. } = *replica_status;
    let is_finalizing = status.is_ready() && !status.is_stale && is_quorum_reachable;
    let admission = state.check_admission(is_finalizing);
    let is_signing_blocked = blocker.is_some_and(|cause| cause != SigningBlocker::NoValidators);
    if is_finalizing && admission.is_ok() && !is_signing_blocked {
        return None;
    }
    let StatusResponse {
        current_slot, finalized, clock_offset_ms, live_stake, total_stake, ..
    } = *status;
    let chain_slot = status.justified.checkpoint_slot.max(finalized.checkpoint_slot);
    let (height, backend) = (finalized.height, &state.backend);
    let spec = backend.get_sets().get_latest();
    let missing_nodes = MissingNodes::new(
        &spec,
        backend.get_node_index(),
        replica_status,
        &backend.get_peer_reports(),
    );
    let lacks_quorum = !is_quorum_reachable || blocker == Some(SigningBlocker::NoQuorumConnected);
    let incompatible_nodes =
        Vec::from_iter(status.versions.incompatible_nodes.iter().map(|node| node.0));
    let (code, message) = if state.backend.is_loading() {
        ("loading", "the node is loading its keys and its state from data_dir".into())
    } else if clock_offset_ms.unsigned_abs() > MAX_CLOCK_SKEW_MS {
        let message = format!(
            "the clock is {clock_offset_ms} ms from the median of its peers; correct the clock"
        );
        ("clock_skew", message)
    } else if current_slot < chain_slot {
        let message = format!(
            "the clock is in slot {current_slot}, but the chain has reached slot {chain_slot}; \
             correct the clocks or, if they are right, see clock_advance_ms in docs/runbook.md"
        );
        ("clock_behind_chain", message)
    } else if status.time_ms < status.genesis_time_ms {
        let remaining_s = (status.genesis_time_ms - status.time_ms).div_ceil(1_000);
        ("before_genesis", format!("genesis_time_ms is {remaining_s} s ahead of the clock"))
    } else if let Some(upstreams) = backend.list_upstreams() {
        diagnose_follower(state, status, &upstreams)
    } else if lacks_quorum && !incompatible_nodes.is_empty() {
        let message = format!(
            "less than two thirds of stake answers this node, and nodes {incompatible_nodes:?} run \
             release 353a9c9 or an earlier one, with which it can have no session; upgrade them"
        );
        ("version_mismatch", message)
    } else if lacks_quorum {
        ("no_quorum_connected", NO_QUORUM_MESSAGE.into())
    } else if let Err(refusal) = admission {
        ("admission_closed", refusal.0.message)
    } else if state.detect_sync_stall(status)
        && !is_backfilling(status)
        && state.backend.is_sync_stalled()
    {
        let message = format!(
            "the sync at height {height} makes no progress: no connected peer serves the blocks \
             or a snapshot; connect a node that has this history or, if the other nodes finalize and \
             all have pruned it, move the contents of data_dir away; if the last block of an epoch is \
             lost on all nodes, see `slotfin reject-handover` in docs/runbook.md"
        );
        ("history_unavailable", message)
    } else if status.sync_progress.is_some() && !is_backfilling(status) {
        ("catching_up", format!("the node is at height {height} and is syncing from its peers"))
    } else if blocker == Some(SigningBlocker::DataLoss) || missing_nodes.is_halted(&spec) {
        ("data_loss", missing_nodes.describe_halt(&spec))
    } else if blocker == Some(SigningBlocker::Recovering) {
        ("recovering", "the node is waiting for the locks of two thirds of stake".into())
    } else if is_finalizing {
        ("signing_blocked", SIGNING_BLOCKED_MESSAGE.into())
    } else if 3 * u128::from(live_stake) < 2 * u128::from(total_stake) {
        let message = format!(
            "live stake is {live_stake} of {total_stake}, less than two thirds; see /v1/peers"
        );
        ("no_live_quorum", message)
    } else {
        let message = format!(
            "a quorum is live, and the node is waiting in slot {current_slot} to finalize a \
             checkpoint after slot {}",
            finalized.checkpoint_slot
        );
        ("awaiting_finality", message)
    };
    Some(Diagnosis { code: code.into(), message })
}

fn is_backfilling(status: &StatusResponse) -> bool {
    status.sync_progress.as_ref().is_some_and(|progress| progress.is_backfill())
}

/// Logs the diagnosis, or a stalled backfill, when it changes and once in each `REPEAT_PERIOD`.
pub(crate) async fn log_diagnoses(state: &ApiState) {
    let start = Instant::now();
    let (mut last_condition, mut last_log_time) = (None, start);
    loop {
        tokio::time::sleep(POLL_PERIOD).await;
        state.replication.sample_state(&*state.backend, &state.metrics);
        let status = describe_status(state);
        let is_backfill_stalled = state.detect_sync_stall(&status)
            && is_backfilling(&status)
            && state.backend.is_sync_stalled();
        let is_starting = !status.is_ready()
            && start.elapsed() < Duration::from_millis(STARTUP_SLOTS * status.slot_duration_ms);
        let code = status.diagnosis.as_ref().map(|diagnosis| diagnosis.code.clone());
        let condition = (code.is_some() || is_backfill_stalled).then_some((code, is_starting));
        let is_repeat_due = condition.is_some() && last_log_time.elapsed() >= REPEAT_PERIOD;
        if condition == last_condition && !is_repeat_due {
            continue;
        }
        (last_condition, last_log_time) = (condition, Instant::now());
        let summary = match (status.is_ready(), status.is_stale) {
            (false, _) => "not ready",
            (true, true) => "not finalizing",
            (true, false) if status.is_follower => "not following",
            (true, false) => "not signing, or refusing payments",
        };
        match status.diagnosis {
            Some(Diagnosis { code, message }) if is_starting => {
                tracing::info!(%code, "{summary}: {message}");
            }
            Some(Diagnosis { code, message }) => tracing::warn!(%code, "{summary}: {message}"),
            None if is_backfill_stalled => tracing::warn!(
                "backfill makes no progress: no connected peer serves the missing blocks; connect \
                 a node that has this history, or set chain.retained_blocks"
            ),
            None => tracing::info!("the node is finalizing"),
        }
    }
}
