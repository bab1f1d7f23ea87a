//! The pool's work that reads the ledger or costs more than a table entry for each payment. A task
//! reports facts, and the pool decides.

mod batches;
mod declines;
mod state_scan;
mod submissions;

use std::fmt;
use std::sync::Arc;

use slotfin_types::{ChainSpec, NodeIndex, Outgoing, Slot};

pub(crate) use batches::{BatchGroup, CheckedBatch, Delivery, Verdict};
pub(crate) use state_scan::{ScannedBatch, StateScan};
pub(crate) use submissions::{EpochParameters, Request, Submission};

use crate::store::SealedBatch;
use crate::view::SharedState;
use crate::wire::{MAX_BATCH_PAYMENTS, encode_sealed_batches};

/// The pool runs at most this many signature checks of each [`TaskClass`] at a time. The rest waits
/// in its fair queues.
pub const MAX_RUNNING_TASKS: usize = 4;

/// A signature check takes no further request or packet once it has this many payments: by default
/// 512. [`crate::load_monitor`] raises that for peers' batches.
pub(crate) fn compute_task_capacity(spec: &ChainSpec) -> usize {
    (spec.set.parameters.max_block_payments as usize / 512).clamp(1, 512)
}

/// Tasks of different classes must not wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskClass {
    /// Clients' payments.
    Submissions,
    /// Peers' batches, for which acknowledgements and blocks are waiting.
    Batches,
    /// Those beyond their sources' shares.
    ExcessBatches,
    /// Answers to peers' requests, and the search for decided payments.
    Upkeep,
}

/// The amount of work in a task, for a model of its cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct TaskSize {
    /// The payments that are hashed and looked up in the ledger.
    pub prepared_count: usize,
    /// The payments whose signatures are verified.
    pub signature_count: usize,
    /// The batches whose origins' signatures are verified.
    pub seal_count: usize,
    /// The payments that are only copied or compared.
    pub scanned_count: usize,
}

pub(crate) enum TaskKind {
    /// Hashes the payments, and reads their accounts.
    Prepare(Box<EpochParameters>, Vec<Request>),
    /// Verifies the undecided payments, and reads their accounts again.
    Verify(Box<EpochParameters>, Vec<Request>),
    Receive(BatchGroup),
    Serve {
        peer: NodeIndex,
        slot: Slot,
        batches: Vec<Arc<SealedBatch>>,
        is_background: bool,
    },
    StateScan(Box<StateScan>),
}

pub(crate) enum ResultKind {
    Prepared(Vec<Request>),
    Verified(Vec<Request>),
    Received { is_excess: bool, verdicts: Vec<(Delivery, Verdict)> },
    Served(Vec<Outgoing>),
    Scanned(Box<StateScan>),
}

/// Blocking work of the pool.
pub struct PoolTask {
    pub(crate) shared: Arc<SharedState>,
    pub(crate) kind: TaskKind,
}

/// The result of [`PoolTask::run`].
pub struct TaskResult(pub(crate) ResultKind);

impl PoolTask {
    /// The queue in which the task waits.
    pub fn get_class(&self) -> TaskClass {
        match self.kind {
            TaskKind::Prepare(..) | TaskKind::Verify(..) => TaskClass::Submissions,
            TaskKind::Receive(BatchGroup { is_excess: true, .. }) => TaskClass::ExcessBatches,
            TaskKind::Receive(_) => TaskClass::Batches,
            TaskKind::Serve { .. } | TaskKind::StateScan(_) => TaskClass::Upkeep,
        }
    }

    /// An upper bound on the task's work.
    pub fn compute_size(&self) -> TaskSize {
        let mut size = TaskSize::default();
        match &self.kind {
            TaskKind::Prepare(_, requests) => {
                size.prepared_count = requests.iter().map(|request| request.entry_count).sum();
            }
            TaskKind::Verify(_, requests) => {
                size.signature_count = requests.iter().map(Request::count_undecided).sum();
            }
            TaskKind::Receive(group) => size = group.compute_size(),
            TaskKind::Serve { batches, .. } => {
                size.scanned_count = batches.iter().map(|batch| batch.payments.len()).sum();
            }
            TaskKind::StateScan(scan) => {
                size.scanned_count = scan.batches.iter().map(|batch| batch.pending_count).sum();
            }
        }
        size
    }

    /// Does the work on the calling thread.
    pub fn run(self) -> TaskResult {
        let shared = &*self.shared;
        TaskResult(match self.kind {
            TaskKind::Prepare(parameters, mut requests) => {
                submissions::prepare_requests(shared, &parameters, &mut requests);
                ResultKind::Prepared(requests)
            }
            TaskKind::Verify(parameters, mut requests) => {
                submissions::verify_requests(shared, &parameters, &mut requests);
                ResultKind::Verified(requests)
            }
            TaskKind::Receive(group) => ResultKind::Received {
                is_excess: group.is_excess,
                verdicts: group.check_batches(shared),
            },
            TaskKind::Serve { peer, slot, batches, is_background } => {
                let mut payment_count = 0;
                let groups = batches.split_inclusive(|batch| {
                    payment_count += batch.payments.len();
                    let is_full = payment_count >= MAX_BATCH_PAYMENTS / 4;
                    payment_count *= usize::from(!is_full);
                    is_full
                });
                let packets = groups.map(|group| slotfin_types::Packet {
                    is_background,
                    ..encode_sealed_batches(slot, false, group)
                });
                ResultKind::Served(
                    packets.map(|packet| Outgoing::to_node(peer, packet.into_answer())).collect(),
                )
            }
            TaskKind::StateScan(mut scan) => {
                scan.read_state(shared);
                ResultKind::Scanned(scan)
            }
        })
    }
}

impl fmt::Debug for PoolTask {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("PoolTask").field(&self.get_class()).finish()
    }
}

impl fmt::Debug for TaskResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TaskResult")
    }
}
