//! When modelled work ends, given a node's threads. Times are on the process's uptime clock.

use slotfin_types::{PartialCertificate, ProverProfile, Signatures};

/// One BLS signature.
pub(super) const SIGNATURE_MS: f64 = 0.2;
/// One pairing check.
pub(super) const PAIRING_CHECK_MS: f64 = 1.1;
/// The BLS check of one raw vote in a batch, which exceeds every profile's modelled cost.
const RAW_VOTE_CHECK_MS: f64 = 0.11;

/// The time that the stand-in prover takes to verify `partial`.
pub(super) fn estimate_verification_ms(
    partial: &PartialCertificate,
    profile: ProverProfile,
) -> f64 {
    let raw_vote_count = match &partial.signatures {
        Signatures::Raw(signatures) => signatures.len(),
        Signatures::Proof(_) => 0,
    };
    let bls_ms = PAIRING_CHECK_MS + RAW_VOTE_CHECK_MS * raw_vote_count as f64;
    partial.estimate_verification_ms(profile).max(bls_ms)
}

/// Threads that take work from one FIFO queue.
pub(super) struct WorkerPool {
    /// When each thread becomes idle.
    end_times_ms: Vec<f64>,
    /// The work that was scheduled since the last [`WorkerPool::take_busy_ms`].
    busy_ms: f64,
    /// The items that have not ended.
    pub item_count: usize,
}

impl WorkerPool {
    pub fn new(thread_count: usize) -> Self {
        Self { end_times_ms: vec![0.0; thread_count], busy_ms: 0.0, item_count: 0 }
    }

    /// The time from `uptime_ms` until a new item would start.
    pub fn get_wait_ms(&self, uptime_ms: u64) -> u64 {
        let end_times_ms = self.end_times_ms.iter().map(|end_ms| *end_ms as u64);
        end_times_ms.min().unwrap_or(0).saturating_sub(uptime_ms)
    }

    /// Queues work of `duration_ms`, and returns when it ends: always after `uptime_ms`.
    pub fn schedule_work(&mut self, uptime_ms: u64, duration_ms: f64) -> u64 {
        let end_ms = (self.end_times_ms.iter_mut())
            .min_by(|left, right| left.total_cmp(right))
            .expect("a pool has at least one thread");
        *end_ms = end_ms.max(uptime_ms as f64) + duration_ms;
        self.busy_ms += duration_ms;
        (end_ms.ceil() as u64).max(uptime_ms + 1)
    }

    pub fn take_busy_ms(&mut self) -> f64 {
        std::mem::take(&mut self.busy_ms)
    }
}
