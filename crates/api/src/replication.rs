//! Decides whether the node is too slow to acknowledge any payment. The round trips of probes
//! show that without submissions, which a load balancer no longer sends to an unhealthy node.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotfin_replica::PeerReport;
use slotfin_types::api::ErrorCode;

use crate::{ApiError, ApiResult, Backend, metrics::Metrics};

/// A burst of proofs or a retransmission delays confirmations for less than this.
const MIN_LATE_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct ReplicationMonitor {
    late_start: Mutex<Option<Instant>>,
    /// The number of acknowledged payments at the last sample.
    accepted_count: Mutex<u64>,
}

/// A node that is a quorum by itself paces its batches by confirmations, but needs none.
fn are_confirmations_late(backend: &dyn Backend) -> bool {
    let membership = &backend.get_sets().get_latest().membership;
    backend.is_replication_late()
        && !membership.is_quorum(membership.get_node_stake(backend.get_node_index()))
}

/// Whether some round trips exceed the answer timeout, and the other nodes are no quorum.
fn is_quorum_slow(backend: &dyn Backend) -> bool {
    let (spec, peers) = (backend.get_sets().get_latest(), backend.get_peer_reports());
    let is_slow = |peer: &PeerReport| peer.round_trip_ms > spec.clock.timing.answer_timeout_ms();
    let fast_nodes = (peers.iter().filter(|peer| peer.is_reachable && !is_slow(peer)))
        .map(|peer| peer.node.to_usize())
        .chain([backend.get_node_index().to_usize()])
        .filter(|index| *index < spec.membership.node_count());
    peers.iter().any(is_slow)
        && !spec.membership.is_quorum(spec.membership.sum_node_stake(&fast_nodes.collect()))
}

impl ReplicationMonitor {
    /// It must be called periodically.
    pub(crate) fn sample_state(&self, backend: &dyn Backend, metrics: &Metrics) {
        let accepted_count = metrics.accepted_payments.get();
        // Probes can wait behind a backlog that payments do not.
        let is_acknowledging =
            std::mem::replace(&mut *self.accepted_count.lock(), accepted_count) < accepted_count;
        let is_late =
            are_confirmations_late(backend) || (!is_acknowledging && is_quorum_slow(backend));
        let mut start = self.late_start.lock();
        *start = is_late.then(|| start.unwrap_or_else(Instant::now));
    }

    /// Refuses with 503 if all samples of `MIN_LATE_DURATION` were late, and a new one is too.
    pub(crate) fn check_replication(
        &self,
        backend: &dyn Backend,
        metrics: &Metrics,
    ) -> ApiResult<()> {
        let is_persistent =
            || self.late_start.lock().is_some_and(|start| start.elapsed() >= MIN_LATE_DURATION);
        if is_persistent() {
            self.sample_state(backend, metrics);
        }
        if !is_persistent() {
            return Ok(());
        }
        let message = format!(
            "no quorum answers this node within {} ms, so its submissions get 504; check its \
             uplink and /v1/peers",
            backend.get_spec().clock.timing.answer_timeout_ms()
        );
        Err(ApiError::new(ErrorCode::NoFinality, message))
    }
}
