//! The sizes of a node's thread pools. They follow the cores that the process may use, so CPU
//! affinity and cgroup quotas apply, and they are capped because idle work-stealing threads cost
//! CPU when several nodes share a machine.

use anyhow::Context as _;
use tokio::runtime::{self, Runtime};

/// The number of threads in each pool.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ThreadCounts {
    /// TLS and framing.
    pub network: usize,
    /// Signatures of the node's own validators.
    pub signing: usize,
    /// Verification of votes and proofs.
    pub verification: usize,
    /// The global rayon pool: payment signatures, hashing and start-up.
    pub compute: usize,
}

impl ThreadCounts {
    pub fn from_available_cores() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            network: (core_count / 4).clamp(1, 2),
            signing: core_count.min(4),
            verification: core_count.min(4),
            compute: core_count.min(8),
        }
    }

    /// Starts the global rayon pool, and returns the network's runtime.
    pub fn start_shared_pools(self) -> anyhow::Result<Runtime> {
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
