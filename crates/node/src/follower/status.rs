//! A follower's status, in the form in which the API reads a replica's.

use std::ops::RangeInclusive;

use parking_lot::Mutex;
use slotfin_api::UpstreamReport;
use slotfin_replica::{ReplicaStatus, SigningBlocker, SyncState};
use slotfin_types::{Bitfield, BlockHeader, Checkpoint, Epoch, Hash, NodeIndex, Round, Slot};
use tokio::sync::watch;

use super::readiness::{MAX_READY_LAG_SLOTS, Readiness};

/// The chain's name for the upstream at `index`. No member can have it, so an upstream has no stake.
pub(super) fn to_node_index(index: usize) -> NodeIndex {
    NodeIndex(NodeIndex::OBSERVER.0 + 1 + index as u32)
}

/// Its `justified` and `head` are those of the highest verified proof, which may not be durable yet.
pub(crate) struct FollowerStatus {
    status: watch::Sender<ReplicaStatus>,
    upstreams: Mutex<Vec<UpstreamReport>>,
    readiness: Mutex<Readiness>,
}

impl FollowerStatus {
    /// `stored` has the finalized checkpoint on disk.
    pub(super) fn new(stored: ReplicaStatus, urls: impl ExactSizeIterator<Item = String>) -> Self {
        let error = Some("it has not answered yet".to_owned());
        let create_report =
            |url| UpstreamReport { url, claimed_slot: Slot(0), error: error.clone() };
        Self {
            status: watch::Sender::new(ReplicaStatus {
                sync_state: SyncState::Syncing,
                signing_blocker: Some(SigningBlocker::NoValidators),
                data_loss: None,
                head: stored.finalized_header,
                justified: stored.finalized,
                ..stored
            }),
            readiness: Mutex::new(Readiness::new(urls.len())),
            upstreams: Mutex::new(urls.map(create_report).collect()),
        }
    }

    pub fn subscribe_status(&self) -> watch::Receiver<ReplicaStatus> {
        self.status.subscribe()
    }

    pub fn list_upstreams(&self) -> Vec<UpstreamReport> {
        self.upstreams.lock().clone()
    }

    /// Whether the follower is ready, and its sync is for no more than the latest blocks. It syncs
    /// each new block, which is no cause for an alert.
    pub fn is_keeping_up(&self) -> bool {
        let ReplicaStatus { sync_state, head, finalized_header, .. } = *self.status.borrow();
        sync_state == SyncState::Ready
            && head.height <= finalized_header.height + MAX_READY_LAG_SLOTS
    }

    pub(super) fn is_ready(&self) -> bool {
        self.status.borrow().sync_state == SyncState::Ready
    }

    pub(super) fn is_verified(&self, checkpoint: Checkpoint) -> bool {
        self.status.borrow().justified == checkpoint
    }

    /// The block of the highest verified proof.
    pub(super) fn get_verified_root(&self) -> Hash {
        self.status.borrow().justified.root
    }

    pub(super) fn record_verification(&self, checkpoint: Checkpoint, header: BlockHeader) {
        self.status.send_modify(|status| raise_head(status, checkpoint, header));
    }

    /// See [`Readiness::record_report`].
    pub(super) fn record_report(&self, index: usize, round: Round, start_slot: Option<Slot>) {
        self.readiness.lock().record_report(index, round, start_slot);
    }

    /// Returns whether the follower has become ready. `process_slots` are the slots from the start
    /// of the process until now, and `epoch` is the latest one.
    pub(super) fn record_finalization(
        &self,
        process_slots: RangeInclusive<Slot>,
        epoch: Epoch,
        checkpoint: Checkpoint,
        header: BlockHeader,
    ) -> bool {
        let (readiness, mut has_become_ready) = (self.readiness.lock(), false);
        self.status.send_modify(|status| {
            raise_head(status, checkpoint, header);
            (status.finalized, status.finalized_header) = (checkpoint, header);
            has_become_ready = status.sync_state != SyncState::Ready
                && readiness.is_ready(
                    process_slots,
                    epoch,
                    checkpoint.round,
                    status.justified.round,
                );
            if has_become_ready {
                status.sync_state = SyncState::Ready;
            }
        });
        has_become_ready
    }

    /// Records the slot that a poll of the upstream at `index` gave. If that changes the set of
    /// working upstreams, it is passed to `set_reachable`, in the order of the changes.
    pub(super) fn record_poll(
        &self,
        index: usize,
        result: Result<Slot, String>,
        set_reachable: impl FnOnce(Bitfield),
    ) {
        let mut upstreams = self.upstreams.lock();
        let UpstreamReport { url, claimed_slot, error } = &mut upstreams[index];
        match &result {
            Ok(_) if error.is_some() => tracing::info!(index, %url, "the upstream answers"),
            Err(cause) if error.as_ref() != Some(cause) => {
                tracing::warn!(index, %url, "the upstream has failed: {cause}")
            }
            _ => {}
        }
        let has_changed = result.is_ok() != error.is_none();
        (*claimed_slot, *error) = (*result.as_ref().unwrap_or(claimed_slot), result.err());
        if has_changed {
            let working = (0..upstreams.len()).filter(|index| upstreams[*index].error.is_none());
            let nodes: Bitfield = working.map(|index| to_node_index(index).to_usize()).collect();
            self.status.send_modify(|status| status.is_quorum_reachable = !nodes.is_empty());
            set_reachable(nodes);
        }
    }
}

fn raise_head(status: &mut ReplicaStatus, checkpoint: Checkpoint, header: BlockHeader) {
    if checkpoint.round > status.justified.round {
        (status.justified, status.head) = (checkpoint, header);
    }
}
