//! A follower's status, in the form in which the API reads a replica's.

use std::ops::RangeInclusive;

use parking_lot::Mutex;
use slotfin_api::UpstreamReport;
use slotfin_replica::{ReplicaStatus, SigningBlocker, SyncState};
use slotfin_types::{Bitfield, BlockHeader, Checkpoint, Epoch, Hash, NodeIndex, Slot};
use tokio::sync::watch;

/// A follower becomes ready with a checkpoint that is at most this far behind its clock.
const MAX_READY_LAG_SLOTS: u64 = 2;

/// The chain's name for the upstream at `index`. No member can have it, so an upstream has no stake.
pub(super) fn to_node_index(index: usize) -> NodeIndex {
    NodeIndex(NodeIndex::OBSERVER.0 + 1 + index as u32)
}

/// Its `justified` and `head` are those of the highest verified proof, which may not be durable yet.
pub(crate) struct FollowerStatus {
    status: watch::Sender<ReplicaStatus>,
    upstreams: Mutex<Vec<UpstreamReport>>,
}

impl FollowerStatus {
    /// `stored` has the finalized checkpoint on disk.
    pub(super) fn new(stored: ReplicaStatus, urls: impl Iterator<Item = String>) -> Self {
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

    /// Returns whether the follower has become ready. `process_slots` are the slots from the start
    /// of the process until now, and `epoch` is the latest one.
    pub(super) fn record_finalization(
        &self,
        process_slots: RangeInclusive<Slot>,
        epoch: Epoch,
        checkpoint: Checkpoint,
        header: BlockHeader,
    ) -> bool {
        let ((start_slot, current_slot), mut has_become_ready) =
            (process_slots.into_inner(), false);
        // As in L5, nothing that was finalized before the start is above such a checkpoint. An old
        // set can finalize its terminal block again at any later time.
        let is_after_start =
            checkpoint.round.to_slot() > start_slot && checkpoint.round.to_epoch() == epoch;
        self.status.send_modify(|status| {
            raise_head(status, checkpoint, header);
            (status.finalized, status.finalized_header) = (checkpoint, header);
            // A slow clock is current for some block of a long sync, but not for its target.
            has_become_ready = status.sync_state != SyncState::Ready
                && is_after_start
                && current_slot <= checkpoint.round.to_slot() + MAX_READY_LAG_SLOTS
                && status.justified.round.to_slot() <= current_slot + MAX_READY_LAG_SLOTS;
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use slotfin_storage::{DataDirectory, MemoryDisk};
    use slotfin_types::{ChainSpec, Genesis};

    use super::*;
    use crate::replica_driver::read_stored_status;

    #[test]
    fn readiness_needs_a_recent_checkpoint_from_after_the_start_and_no_proof_far_ahead_of_the_clock()
     {
        let spec = ChainSpec::new(Genesis::without_keys(1, [(NodeIndex(0), 1)])).unwrap();
        let directory = DataDirectory::open(Arc::new(MemoryDisk::default()), &spec).unwrap();
        let create_checkpoint =
            |slot| Checkpoint { round: Epoch(0).get_vote_round(Slot(slot)), ..Default::default() };
        for (start_slot, epoch, finalized_slot, verified_slot, expected) in [
            (0, 0, 97, 100, false),
            (0, 0, 98, 100, true),
            (0, 0, 102, 102, true),
            (0, 0, 103, 103, false),
            (0, 0, 100, 103, false),
            (100, 0, 99, 99, false),
            (99, 0, 99, 99, false),
            (99, 0, 100, 100, true),
            (99, 1, 100, 100, false),
        ] {
            let status =
                FollowerStatus::new(read_stored_status(&directory).unwrap(), [].into_iter());
            let header = BlockHeader::default();
            status.record_verification(create_checkpoint(verified_slot), header);
            let (slots, checkpoint) =
                (Slot(start_slot)..=Slot(100), create_checkpoint(finalized_slot));
            status.record_finalization(slots, Epoch(epoch), checkpoint, header);
            let sync_state = status.subscribe_status().borrow().sync_state;
            assert_eq!(
                sync_state == SyncState::Ready,
                expected,
                "{start_slot}, {epoch}, {finalized_slot}, {verified_slot}"
            );
        }
    }
}
