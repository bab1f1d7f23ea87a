//! Runs intake work at the normal priority while it is light, and at a low one while it is heavy.
//!
//! A thread of [`LowPriority::Intake`] gets a fifth of a core that it shares with a consensus
//! thread, but it waits tens of milliseconds for it, however little it needs. The budget covers
//! 9,000 single payments or receipts a second on four threads, so only a flood has that wait. See
//! `journal/acknowledgement-latency.md` and `journal/receipt-serving.md`.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use slotfin_crypto::get_thread_cpu_time;

use crate::threads::LowPriority;

/// Whether peers' batches arrive faster than the pool verifies them. Thread priorities concern the
/// whole process, and so does this.
static HAS_VERIFICATION_BACKLOG: AtomicBool = AtomicBool::new(false);
/// The CPU time over the budget at which the priority is lowered.
const MAX_BURST: Duration = Duration::from_millis(250);
/// One idle second restores the priority, however long the load lasted.
const MAX_EXCESS: Duration = Duration::from_millis(500);

pub(crate) fn set_verification_backlog(has_backlog: bool) {
    HAS_VERIFICATION_BACKLOG.store(has_backlog, Ordering::Relaxed);
}

/// What a thread with a budget works on.
#[derive(Clone, Copy)]
pub(crate) enum IntakeWork {
    /// HTTP, and the checks of clients' payments.
    Clients,
    /// The batches of pending proposals, and those within their sources' shares.
    Batches,
    ExcessBatches,
}

impl IntakeWork {
    /// The budget is the elapsed time divided by this. On a saturated core no thread gets half of it,
    /// so a backlog moves the budget to the batches that the node's next vote needs.
    fn get_budget_divisor(self, has_backlog: bool) -> u32 {
        match self {
            Self::Clients if has_backlog => 16,
            Self::Batches if has_backlog => 1,
            _ => 2,
        }
    }
}

/// A leaky bucket of CPU time, with hysteresis.
#[derive(Default)]
struct CpuBudget {
    excess: Duration,
    is_exceeded: bool,
}

impl CpuBudget {
    fn record_usage(&mut self, cpu_time: Duration, budget: Duration) {
        let excess = (self.excess + cpu_time).saturating_sub(budget);
        self.excess = excess.min(MAX_EXCESS);
        self.is_exceeded = excess >= MAX_BURST || (self.is_exceeded && !excess.is_zero());
    }

    /// Repeats `run_step` on the calling thread until it breaks or `is_exceeded` changes.
    fn run_until_change<T>(
        &mut self,
        work: IntakeWork,
        run_step: &mut impl FnMut() -> ControlFlow<T>,
    ) -> ControlFlow<T> {
        let was_exceeded = self.is_exceeded;
        while self.is_exceeded == was_exceeded {
            let (start, start_cpu_time) = (Instant::now(), get_thread_cpu_time());
            run_step()?;
            let divisor = work.get_budget_divisor(HAS_VERIFICATION_BACKLOG.load(Ordering::Relaxed));
            self.record_usage(get_thread_cpu_time() - start_cpu_time, start.elapsed() / divisor);
        }
        ControlFlow::Continue(())
    }
}

/// Repeats `run_step` until it breaks. A step should use at most [`MAX_BURST`] of CPU time.
///
/// Raising a thread's priority needs a privilege, so the steps over the budget run on a temporary
/// thread, while the calling thread waits.
pub(crate) fn run_with_cpu_budget<T: Send>(
    work: IntakeWork,
    low_priority: LowPriority,
    mut run_step: impl FnMut() -> ControlFlow<T> + Send,
) -> anyhow::Result<T> {
    let mut budget = CpuBudget::default();
    loop {
        let flow = if budget.is_exceeded {
            low_priority.run_on_new_thread(|| budget.run_until_change(work, &mut run_step))?
        } else {
            budget.run_until_change(work, &mut run_step)
        };
        if let ControlFlow::Break(result) = flow {
            return Ok(result);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    /// Whether the budget is exceeded after `step_count` steps of 100 ms that each use `cpu_ms`.
    fn record_steps(budget: &mut CpuBudget, step_count: usize, cpu_ms: u64) -> bool {
        for _ in 0..step_count {
            let step_budget = STEP / IntakeWork::Clients.get_budget_divisor(false);
            budget.record_usage(Duration::from_millis(cpu_ms), step_budget);
        }
        budget.is_exceeded
    }

    #[test]
    fn only_sustained_load_exceeds_the_budget() {
        let budget = &mut CpuBudget::default();
        assert!(!record_steps(budget, 1_000, 0));
        assert!(!record_steps(budget, 1_000, 50));
        assert!(!record_steps(budget, 4, 100));
        assert!(record_steps(budget, 1, 100));
        assert!(record_steps(budget, 1_000, 51));
        assert!(record_steps(budget, 9, 0));
        assert!(!record_steps(budget, 1, 0));
    }

    #[test]
    fn a_backlog_lowers_the_priority_of_clients_and_keeps_that_of_batches() {
        for (work, cpu_ms, expected) in
            [(IntakeWork::Clients, 20, [false, true]), (IntakeWork::Batches, 80, [true, false])]
        {
            let is_exceeded = [false, true].map(|has_backlog| {
                let (mut budget, divisor) =
                    (CpuBudget::default(), work.get_budget_divisor(has_backlog));
                for _ in 0..20 {
                    budget.record_usage(Duration::from_millis(cpu_ms), STEP / divisor);
                }
                budget.is_exceeded
            });
            assert_eq!(is_exceeded, expected);
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_low_priority_neither_accumulates_nor_reaches_the_caller() {
        let get_niceness = || rustix::process::getpriority_process(None).unwrap();
        let (initial, priority) = (get_niceness(), LowPriority::Intake);
        let nested = priority.run_on_new_thread(|| priority.run_on_new_thread(get_niceness));
        assert_eq!(nested.unwrap().unwrap(), (initial + 6).min(19));
        assert_eq!(get_niceness(), initial);
    }
}
