//! Runs the payment path of `slotfin-mempool` on threads.
//!
//! | Thread | Work |
//! |---|---|
//! | `submissions-N` | verifies and admits clients' payments |
//! | `intake-log` | writes batches to disk, and sends their receipts |
//! | `batches-N` | verifies peers' batches |
//! | `pool-control` | handles receipts, reports and requests |
//! | `pool-timer` | seals batches, and times out requests |

mod reception;
mod submission;
#[cfg(test)]
mod tests;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Context as _;
use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use rayon::prelude::*;
use slotfin_core::BatchLog;
use slotfin_crypto::{KeyRing, verify_identity_signature, verify_payments};
use slotfin_mempool::{BatchKeys, PaymentPool, PaymentVerifier, ReceptionQueue};
use slotfin_network::Delivery;
use slotfin_storage::DataDirectory;
use slotfin_types::{Hash, NodeIdentity, NodeIndex, Outgoing, ValidatorSets};

pub use submission::PaymentHandle;

use crate::{
    Clock, DriverContext, cpu_budget::run_with_cpu_budget, spawn_core_thread, threads::LowPriority,
};
use reception::ReceptionWorker;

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

/// Signs batches with the node's identity key.
pub(crate) struct IdentityBatchKeys {
    pub keys: Arc<KeyRing>,
    pub sets: ValidatorSets,
    pub node: NodeIndex,
}

impl BatchKeys for IdentityBatchKeys {
    fn sign_batch(&self, signing_root: &Hash) -> [u8; 64] {
        self.keys.get_identity_key(self.sets.find_identity(self.node)).sign_root(signing_root)
    }

    fn verify_batch(
        &self,
        origin: &NodeIdentity,
        signing_root: &Hash,
        signature: &[u8; 64],
    ) -> bool {
        verify_identity_signature(origin, signing_root, signature)
    }
}

/// Replays the intake log into `pool` and starts the threads. `batches` carries `Topic::Payments`,
/// and `control` carries `Topic::PaymentControl`. `batch_notifier`, a bounded channel, is signalled
/// after batches.
pub fn start_payment_driver(
    context: &DriverContext,
    directory: &DataDirectory,
    pool: PaymentPool,
    batches: Receiver<Delivery>,
    control: Receiver<Delivery>,
    batch_notifier: Sender<()>,
) -> anyhow::Result<PaymentHandle> {
    let log = BatchLog::open(context.clock.read_ms(), directory, pool.clone())
        .context("cannot open the intake log")?;
    let [(timer_notifier, timer_signals), (log_notifier, log_signals)] =
        [(); 2].map(|()| mpsc::sync_channel(1));
    let handle = PaymentHandle::new(pool, context.clock.clone(), timer_notifier, log_notifier);
    let (DriverContext { clock, executor, .. }, log_handle) = (context.clone(), handle.clone());
    spawn_core_thread("intake-log", move || {
        run_log(&clock, &log_handle, log, &log_signals, |packet| executor.send_packet(packet))
    });

    let receiver = ReceptionWorker {
        context: context.clone(),
        handle: handle.clone(),
        deliveries: batches,
        queue: Arc::new(Mutex::new(ReceptionQueue::new(context.spec.clock))),
        batch_notifier,
    };
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    for index in 0..core_count.min(MAX_WORKER_COUNT) {
        let (handle, receiver) = (handle.clone(), receiver.clone());
        spawn_core_thread(&format!("submissions-{index}"), move || {
            run_with_cpu_budget(LowPriority::Intake, || {
                handle.run_next_micro_batch();
                std::ops::ControlFlow::Continue(())
            })
        });
        spawn_core_thread(&format!("batches-{index}"), move || receiver.run_groups());
    }

    let (timer_context, timer_handle) = (context.clone(), handle.clone());
    spawn_core_thread("pool-timer", move || {
        let DriverContext { clock, executor, .. } = &timer_context;
        run_timer(clock, &timer_handle, &timer_signals, |packet| executor.send_packet(packet))
    });
    let (context, control_handle) = (context.clone(), handle.clone());
    spawn_core_thread("pool-control", move || run_control(&context, &control_handle, &control));
    Ok(handle)
}

fn run_timer(
    clock: &Clock,
    handle: &PaymentHandle,
    signals: &mpsc::Receiver<()>,
    send_packet: impl Fn(Outgoing),
) -> anyhow::Result<()> {
    let pool = handle.get_pool();
    loop {
        pool.handle_tick(clock.read_ms()).into_iter().for_each(&send_packet);
        if pool.get_write_timeout_ms(clock.read_ms()).is_some() {
            handle.notify_log();
        }
        let answer_timeout = handle.send_answers();
        let pool_timeout = clock.compute_timeout(pool.get_next_wakeup(clock.read_ms()));
        // `handle` holds the sender, so the only error is the timeout.
        let _ = signals.recv_timeout(answer_timeout.into_iter().fold(pool_timeout, Ord::min));
    }
}

fn run_log(
    clock: &Clock,
    handle: &PaymentHandle,
    mut log: BatchLog,
    signals: &mpsc::Receiver<()>,
    send_packet: impl Fn(Outgoing),
) -> anyhow::Result<()> {
    let pool = handle.get_pool();
    loop {
        if let Some(write) = pool.poll_write(clock.read_ms()) {
            log.append_write(&write).context("cannot append to the intake log")?;
            log.finish_write(clock.read_ms()).into_iter().for_each(&send_packet);
            handle.send_answers();
            log.prune_segments().context("cannot prune the intake log")?;
        }
        match pool.get_write_timeout_ms(clock.read_ms()) {
            Some(timeout_ms) => std::thread::sleep(Duration::from_millis(timeout_ms)),
            None => signals.recv()?,
        }
    }
}

fn run_control(
    DriverContext { clock, executor, .. }: &DriverContext,
    handle: &PaymentHandle,
    deliveries: &Receiver<Delivery>,
) -> anyhow::Result<()> {
    let peer_sets = executor.get_pool_peers();
    loop {
        let first = crossbeam_channel::select_biased! {
            recv(peer_sets) -> peers => {
                handle.get_pool().set_reachable_peers(clock.read_ms(), &peers?);
                continue;
            }
            recv(deliveries) -> delivery => delivery?,
        };
        let group = std::iter::once(first).chain(deliveries.try_iter().take(deliveries.len()));
        for delivery in group.filter(|delivery| executor.admit_delivery(delivery)) {
            let Delivery { sender, packet, .. } = &delivery;
            let answers = handle.get_pool().handle_control_packet(clock.read_ms(), *sender, packet);
            answers.into_iter().for_each(|answer| executor.send_packet(answer));
        }
        handle.send_answers();
    }
}
