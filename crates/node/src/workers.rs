//! The threads of the core's worker queues.

use std::{ops::ControlFlow, sync::Arc};

use slotfin_core::{WorkerQueue, Workers};

use crate::{
    DriverContext,
    cpu_budget::run_with_cpu_budget,
    spawn_core_thread,
    threads::{LowPriority, ThreadCounts, raise_thread_niceness},
};

pub(crate) fn start_workers(context: &DriverContext, workers: Workers) {
    let workers = Arc::new(workers);
    let verifier_count = ThreadCounts::from_available_cores()
        .count_verifiers(context.config.protocol.aggregation.verifier_core_count.get());
    for queue in WorkerQueue::ALL {
        for _ in 0..queue.get_thread_count(verifier_count) {
            let (context, workers) = (context.clone(), workers.clone());
            let name = format!("{queue:?}").to_lowercase();
            spawn_core_thread(&name, move || run_queue(&context, &workers, queue));
        }
    }
}

fn run_queue(context: &DriverContext, workers: &Workers, queue: WorkerQueue) -> anyhow::Result<()> {
    raise_thread_niceness(queue.get_niceness())?;
    let slot_clock = context.sets.get_latest().clock;
    let items = context.executor.get_work_items(queue);
    let run_next_item = || -> anyhow::Result<()> {
        let work = items.recv()?;
        if work.is_stale(slot_clock.get_slot(context.clock.read_ms())) {
            return Ok(());
        }
        let prover_slowdown = context.faults.borrow().prover_slowdown;
        if let Some(effect) = workers.run_work(work, prover_slowdown)? {
            context.executor.execute_effect(effect);
        }
        Ok(())
    };
    while !queue.has_cpu_budget() {
        run_next_item()?;
    }
    Err(run_with_cpu_budget(LowPriority::Payments, || {
        run_next_item().map_or_else(ControlFlow::Break, ControlFlow::Continue)
    })?)
}
