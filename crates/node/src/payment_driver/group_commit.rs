//! Saves admitted payments in the intake log, many requests with one fsync, then acknowledges them.

use std::collections::HashSet;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use slotfin_ledger::StateReader;
use slotfin_storage::IntakeLog;
use slotfin_types::{Payment, PaymentId, Slot};

use super::submission::DecidedRequest;

/// Limits the log to 500 fsyncs a second, which leaves the disk to watermarks and blocks.
const MIN_COMMIT_PERIOD: Duration = Duration::from_millis(2);
/// Each commit also costs every peer a packet, so one that is below both `MIN_GROUP_PAYMENTS` and
/// `MIN_GROUP_REQUESTS` waits until this long after the previous one.
const MAX_COMMIT_PERIOD: Duration = Duration::from_millis(15);
const MIN_GROUP_PAYMENTS: usize = 64;
const MIN_GROUP_REQUESTS: usize = 16;

/// Calls `broadcast_payments` before each write. Returns when all workers have stopped.
pub(super) fn run_commits(
    mut log: IntakeLog,
    state: &StateReader,
    queue: &Receiver<Vec<DecidedRequest>>,
    broadcast_payments: impl Fn(),
) -> anyhow::Result<()> {
    let mut commit_time = Instant::now();
    // Admission control does not limit resubmissions, so they must not grow the log. The set is
    // cleared with each finalized block, so the pool's limits bound it.
    let (mut logged_ids, mut pruned_slot) = (HashSet::new(), Slot(0));
    for first_batch in queue {
        std::thread::sleep(MIN_COMMIT_PERIOD.saturating_sub(commit_time.elapsed()));
        let (requests, payments) =
            collect_group(first_batch, queue, commit_time + MAX_COMMIT_PERIOD, &mut logged_ids);
        commit_time = Instant::now();
        broadcast_payments();
        log.append(&payments).context("cannot append to the intake log")?;
        requests.into_iter().for_each(DecidedRequest::send_results);
        let finalized_slot = state.get_finalized_header().slot;
        if std::mem::replace(&mut pruned_slot, finalized_slot) != finalized_slot {
            logged_ids.clear();
            log.drop_expired(finalized_slot).context("cannot prune the intake log")?;
        }
    }
    Ok(())
}

/// Drains `queue`, and waits until `deadline` for more while the group is small.
fn collect_group(
    first_batch: Vec<DecidedRequest>,
    queue: &Receiver<Vec<DecidedRequest>>,
    deadline: Instant,
    logged_ids: &mut HashSet<PaymentId>,
) -> (Vec<DecidedRequest>, Vec<Payment>) {
    let (mut requests, mut payments, mut next_batch) = (Vec::new(), Vec::new(), Some(first_batch));
    while let Some(micro_batch) = next_batch {
        let pending = micro_batch.iter().flat_map(DecidedRequest::iter_pending);
        let unlogged = pending.filter(|(id, _)| logged_ids.insert(*id));
        payments.extend(unlogged.map(|(_, payment)| payment));
        requests.extend(micro_batch);
        let is_small = payments.len() < MIN_GROUP_PAYMENTS && requests.len() < MIN_GROUP_REQUESTS;
        next_batch = match is_small {
            true => queue.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok(),
            false => queue.try_recv().ok(),
        };
    }
    (requests, payments)
}
