//! Saves admitted payments in the intake log, many requests with one fsync, then acknowledges them.

use std::time::{Duration, Instant};

use anyhow::Context as _;
use crossbeam_channel::Receiver;
use slotfin_ledger::StateReader;
use slotfin_storage::IntakeLog;

use super::submission::DecidedRequest;

/// Limits the log to 200 fsyncs a second, which leaves the disk to watermarks and blocks.
const MIN_COMMIT_PERIOD: Duration = Duration::from_millis(5);

/// Returns when all workers have stopped.
pub(super) fn run_commits(
    mut log: IntakeLog,
    state: &StateReader,
    queue: &Receiver<DecidedRequest>,
) -> anyhow::Result<()> {
    for first_request in queue {
        let start_time = Instant::now();
        let requests: Vec<_> = std::iter::once(first_request).chain(queue.try_iter()).collect();
        let payments: Vec<_> =
            requests.iter().flat_map(DecidedRequest::iter_pending).copied().collect();
        log.append(&payments).context("cannot append to the intake log")?;
        requests.into_iter().for_each(DecidedRequest::send_results);
        let finalized_slot = state.get_finalized_header().slot;
        log.drop_expired(finalized_slot).context("cannot prune the intake log")?;
        std::thread::sleep(MIN_COMMIT_PERIOD.saturating_sub(start_time.elapsed()));
    }
    Ok(())
}
