//! The priorities and sizes of a node's thread pools.
//!
//! The sizes follow the cores that the process may use, so CPU
//! affinity and cgroup quotas apply, and they are capped because idle work-stealing threads cost
//! CPU when several nodes share a machine.

use anyhow::Context as _;
use tokio::runtime::{self, Runtime};

use crate::spawn_core_thread;

/// The classes of threads that yield the CPU to the others. Each value is added to the niceness of
/// the process. They stay moderate, because these threads share locks with the chain's thread.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LowPriority {
    /// The verification of payments, over its CPU budget.
    Payments = slotfin_core::WorkerQueue::BUSY_NICENESS as isize,
    /// Disk reads for HTTP, and HTTP over its CPU budget.
    Intake = 6,
    /// Snapshots.
    Background = 10,
}

/// Raises the niceness of the calling thread, and of the threads that it starts afterwards, to that of
/// the process plus `increment`.
pub(crate) fn raise_thread_niceness(increment: i32) -> anyhow::Result<()> {
    // Only Linux keeps a niceness for each thread.
    if cfg!(target_os = "linux") && increment > 0 {
        use rustix::process::{getpid, getpriority_process, setpriority_process};
        let niceness = getpriority_process(Some(getpid()))? + increment;
        setpriority_process(None, niceness.max(getpriority_process(None)?))
            .context("cannot lower the thread's priority")?;
    }
    Ok(())
}

impl LowPriority {
    /// Lowers the priority of the calling thread, and of the threads that it starts afterwards.
    pub fn apply_to_thread(self) -> anyhow::Result<()> {
        raise_thread_niceness(self as i32)
    }

    /// Runs `work` on a new thread of this priority, and waits for its result.
    pub fn run_on_new_thread<T: Send>(self, work: impl FnOnce() -> T + Send) -> anyhow::Result<T> {
        std::thread::scope(|scope| {
            std::thread::Builder::new()
                .spawn_scoped(scope, || self.apply_to_thread().map(|()| work()))
                .context("cannot start a thread of low priority")?
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// [`spawn_core_thread`] at this priority.
    pub fn spawn_thread(
        self,
        name: &str,
        body: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) {
        spawn_core_thread(name, move || self.apply_to_thread().and_then(|()| body()));
    }
}

/// The number of threads in each pool.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ThreadCounts {
    /// TLS and framing.
    pub network: usize,
    /// Signatures of the node's own validators.
    pub signing: usize,
    /// The global rayon pool: payment signatures, hashing and start-up.
    pub compute: usize,
    core_count: usize,
}

impl ThreadCounts {
    pub fn from_available_cores() -> Self {
        Self::from_core_count(std::thread::available_parallelism().map_or(1, usize::from))
    }

    fn from_core_count(core_count: usize) -> Self {
        Self {
            network: (core_count / 4).clamp(1, 2),
            signing: core_count.min(4),
            compute: core_count.min(8),
            core_count,
        }
    }

    /// The threads that verify votes and proofs: at least the `verifier_core_count` that the
    /// planner assumes, if the process has that many cores.
    pub fn count_verifiers(self, verifier_core_count: u32) -> usize {
        self.core_count.min(verifier_core_count.max(4) as usize)
    }

    /// Starts the ledger's threads and the global rayon pool, and returns the network's runtime.
    pub fn start_shared_pools(self) -> anyhow::Result<Runtime> {
        slotfin_ledger::start_threads();
        rayon::ThreadPoolBuilder::new()
            .num_threads(self.compute)
            .thread_name(|_| "compute".into())
            .build_global()
            .context("cannot start the compute threads")?;
        runtime::Builder::new_multi_thread()
            .worker_threads(self.network)
            .thread_name("network")
            .enable_all()
            .build()
            .context("cannot start the network threads")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verifier_core_count_raises_the_verifier_count_up_to_the_available_cores() {
        for (core_count, setting, expected) in [(1, 2, 1), (32, 2, 4), (32, 12, 12), (8, 12, 8)] {
            let counts = ThreadCounts::from_core_count(core_count);
            assert_eq!(counts.count_verifiers(setting), expected);
        }
    }
}
