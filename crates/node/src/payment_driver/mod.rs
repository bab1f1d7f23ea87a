//! Runs the payment pool on threads: submissions, peers' packets, the intake log and the timer.
//!
//! ```text
//! HTTP task -> queue -> submission workers -> intake log thread -> acknowledgement
//!                       (check, verify, admit)  (group commit)
//! ```
//!
//! A payment is broadcast without waiting for the disk, so the intake log's fsync delays only its
//! acknowledgement, never its finality.

mod admission_pacer;
mod group_commit;
mod queue_quota;
mod reception;
mod submission;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::Context as _;
use crossbeam_channel::{Receiver, Sender};
use rayon::prelude::*;
use slotfin_crypto::verify_payments;
use slotfin_mempool::{PaymentPool, PaymentVerifier};
use slotfin_network::Delivery;
use slotfin_storage::{DataDirectory, IntakeLog};
use slotfin_types::Hash;

pub use submission::PaymentHandle;

use crate::{DriverContext, spawn_core_thread, threads::LowPriority};
use reception::{ReceptionBacklog, ReceptionWorker};
use submission::SubmissionWorker;

/// The largest number of threads that verify submissions, and of those that verify peers' batches.
const MAX_WORKER_COUNT: usize = 4;
/// More signatures than this, which only a full block body has, are verified in parallel.
const MAX_SEQUENTIAL_SIGNATURES: usize = 2_048;

/// The signature verifier for a node's pool.
pub fn create_verifier(chain_id: Hash) -> PaymentVerifier {
    Arc::new(move |payments| {
        if payments.len() <= MAX_SEQUENTIAL_SIGNATURES {
            return verify_payments(&chain_id, payments);
        }
        let chunks = payments.par_chunks(MAX_SEQUENTIAL_SIGNATURES / 2);
        chunks.flat_map_iter(|chunk| verify_payments(&chain_id, chunk)).collect()
    })
}

/// Replays the intake log into `pool` and starts the threads. `deliveries` carries
/// `Topic::Payments`. `batch_notifier`, a bounded channel, is signalled after packets.
pub fn start_payment_driver(
    context: &DriverContext,
    directory: &DataDirectory,
    pool: PaymentPool,
    deliveries: Receiver<Delivery>,
    batch_notifier: Sender<()>,
) -> anyhow::Result<PaymentHandle> {
    let finalized_slot = pool.get_state_reader().get_finalized_header().slot;
    let log =
        IntakeLog::open(directory, finalized_slot, |payments| pool.restore_payments(&payments))
            .context("cannot open the intake log")?;

    let (timer_notifier, timer_signals) = crossbeam_channel::bounded(1);
    let backlog = ReceptionBacklog::new(deliveries);
    let (handle, worker, commits) = SubmissionWorker::create_pipeline(
        pool.clone(),
        context.clock.clone(),
        backlog.clone(),
        timer_notifier,
    );
    let (log_context, log_pool) = (context.clone(), pool.clone());
    spawn_core_thread("intake-log", move || {
        group_commit::run_commits(log, log_pool.get_state_reader(), &commits, || {
            log_pool.request_seal();
            tick_pool(&log_context, &log_pool);
        })
    });

    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let receiver = ReceptionWorker {
        context: context.clone(),
        pool,
        backlog,
        collection_lock: Arc::default(),
        batch_notifier,
    };
    for index in 0..core_count.min(MAX_WORKER_COUNT) {
        let (worker, receiver) = (worker.clone(), receiver.clone());
        spawn_core_thread(&format!("submissions-{index}"), move || worker.run_batches());
        LowPriority::Reception
            .spawn_thread(&format!("batches-{index}"), move || receiver.run_groups());
    }

    // The timer's handle keeps the queue open, and so the workers alive, after the API has stopped.
    let (context, timer_handle) = (context.clone(), handle.clone());
    spawn_core_thread("pool-timer", move || {
        run_timer(&context, timer_handle.get_pool(), &timer_signals)
    });
    Ok(handle)
}

fn tick_pool(context: &DriverContext, pool: &PaymentPool) {
    let packets = pool.handle_tick(context.clock.read_ms());
    packets.into_iter().for_each(|outgoing| context.executor.send_packet(outgoing));
}

fn run_timer(
    context: &DriverContext,
    pool: &PaymentPool,
    signals: &Receiver<()>,
) -> anyhow::Result<()> {
    loop {
        tick_pool(context, pool);
        let now = context.clock.read_ms();
        crossbeam_channel::select! {
            recv(signals) -> signal => signal?,
            default(context.clock.compute_timeout(pool.get_next_wakeup(now))) => {}
        }
    }
}
