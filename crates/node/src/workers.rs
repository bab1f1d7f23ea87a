//! The threads of the core's worker queues.

use std::{ops::ControlFlow, sync::Arc};

use parking_lot::Mutex;
use slotfin_core::{Effect, WorkerQueue, Workers};
use slotfin_mempool::{CoreUsage, PoolInput};

use crate::{
    DriverContext,
    cpu_budget::{IntakeWork, run_with_cpu_budget},
    spawn_core_thread,
    threads::{LowPriority, ThreadCounts, raise_thread_niceness},
};

pub(crate) fn start_workers(context: &DriverContext, workers: Workers) {
    let workers = Arc::new(workers);
    let verifier_count = ThreadCounts::from_available_cores()
        .count_verifiers(context.config.protocol.aggregation.verifier_core_count.get());
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let core_usage = Arc::new(Mutex::new(CoreUsage { core_count, consensus_count: 0 }));
    for queue in WorkerQueue::ALL {
        for _ in 0..queue.get_thread_count(verifier_count) {
            let (context, workers, core_usage) =
                (context.clone(), workers.clone(), core_usage.clone());
            let name = format!("{queue:?}").to_lowercase();
            spawn_core_thread(&name, move || run_queue(&context, &workers, &core_usage, queue));
        }
    }
}

fn run_queue(
    context: &DriverContext,
    workers: &Workers,
    core_usage: &Mutex<CoreUsage>,
    queue: WorkerQueue,
) -> anyhow::Result<()> {
    raise_thread_niceness(queue.get_niceness())?;
    let slot_clock = context.sets.get_latest().clock;
    let items = context.executor.get_work_items(queue);
    // The lock also orders the pool's inputs.
    let add_consensus_count = |change| {
        if queue.preempts_payments() {
            let mut usage = core_usage.lock();
            usage.consensus_count = usage.consensus_count.saturating_add_signed(change);
            context.executor.execute_effect(Effect::Pool(PoolInput::CoreUsage(*usage)));
        }
    };
    let run_next_item = || -> anyhow::Result<()> {
        let work = items.recv()?;
        if work.is_stale(slot_clock.get_slot(context.clock.read_ms())) {
            return Ok(());
        }
        let prover_slowdown = context.faults.borrow().prover_slowdown;
        add_consensus_count(1);
        let effect = workers.run_work(work, prover_slowdown)?;
        add_consensus_count(-1);
        if let Some(effect) = effect {
            context.executor.execute_effect(effect);
        }
        Ok(())
    };
    while !queue.has_cpu_budget() {
        run_next_item()?;
    }
    let work = match queue {
        WorkerQueue::Batches => IntakeWork::Batches,
        WorkerQueue::ExcessBatches => IntakeWork::ExcessBatches,
        _ => IntakeWork::Clients,
    };
    Err(run_with_cpu_budget(work, LowPriority::Payments, || {
        run_next_item().map_or_else(ControlFlow::Break, ControlFlow::Continue)
    })?)
}
