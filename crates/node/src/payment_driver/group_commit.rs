//! Saves admitted payments in the intake log, many requests with one fsync, then acknowledges them.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use crossbeam_channel::Receiver;
use slotfin_ledger::StateReader;
use slotfin_storage::IntakeLog;
use slotfin_types::{Payment, PaymentId, Slot};

use super::submission::DecidedRequest;

/// Limits the log to 200 fsyncs a second, which leaves the disk to watermarks and blocks.
const MIN_COMMIT_PERIOD: Duration = Duration::from_millis(5);
/// Each commit also costs every peer a packet and a signature check, so one of fewer than
/// `MIN_GROUP_PAYMENTS` waits until this long after the previous one.
const MAX_COMMIT_PERIOD: Duration = Duration::from_millis(15);
const MIN_GROUP_PAYMENTS: usize = 64;

/// Calls `spread_payments` before each write. Returns when all workers have stopped.
pub(super) fn run_commits(
    mut log: IntakeLog,
    state: &StateReader,
    queue: &Receiver<DecidedRequest>,
    spread_payments: impl Fn(),
) -> anyhow::Result<()> {
    let mut commit_time = Instant::now();
    // Admission control does not limit resubmissions, so they must not grow the log. The set is
    // cleared with each finalized block, so the pool's limits bound it.
    let (mut logged_ids, mut pruned_slot) = (HashSet::new(), Slot(0));
    for first_request in queue {
        std::thread::sleep(MIN_COMMIT_PERIOD.saturating_sub(commit_time.elapsed()));
        let (requests, payments) =
            collect_group(first_request, queue, commit_time + MAX_COMMIT_PERIOD, &mut logged_ids);
        commit_time = Instant::now();
        spread_payments();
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
    first_request: DecidedRequest,
    queue: &Receiver<DecidedRequest>,
    deadline: Instant,
    logged_ids: &mut HashSet<PaymentId>,
) -> (Vec<DecidedRequest>, Vec<Payment>) {
    let (mut requests, mut payments, mut next_request) =
        (Vec::new(), Vec::new(), Some(first_request));
    while let Some(request) = next_request {
        let unlogged = request.iter_pending().filter(|(id, _)| logged_ids.insert(*id));
        payments.extend(unlogged.map(|(_, payment)| payment));
        requests.push(request);
        next_request = match payments.len() < MIN_GROUP_PAYMENTS {
            true => queue.recv_deadline(deadline).ok(),
            false => queue.try_recv().ok(),
        };
    }
    (requests, payments)
}
