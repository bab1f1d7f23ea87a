//! Makes the verification of payments yield to consensus.
//!
//! While the prover and the verifiers need a core, signature checks that would take it are limited to
//! a fixed rate. The rest waits in the fair queues, which closes the send windows of its origins.
//! Between the jobs of consensus, payments may use every core.

/// Each core verifies this fraction of a default block in a second: 5,243 signatures, so two cores
/// cover a burst of 9,000 tx/s. See `journal/payments-yield-to-consensus.md`.
const BLOCK_DIVISOR: f64 = 50.0;
/// The time by which checks may run ahead of that rate.
const MAX_BURST_MS: f64 = 100.0;
/// After this time without a check that exhausts the burst, the node no longer counts as saturated.
const SATURATION_TIMEOUT_MS: u64 = 4_000;
/// The cores that the chain needs to catch up.
const CATCH_UP_CORE_COUNT: usize = 2;

/// The cores of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CoreUsage {
    /// The cores that the process may use.
    pub core_count: usize,
    /// The threads that are proving or verifying votes.
    pub consensus_count: usize,
}

pub(crate) struct SignatureBudget {
    usage: CoreUsage,
    /// Whether the chain downloads, executes or writes certified blocks.
    is_catching_up: bool,
    default_block_size: usize,
    running_count: usize,
    /// The uptime at which the rate has paid for the checks that competed with consensus.
    end_ms: f64,
    saturation_end_ms: u64,
}

impl SignatureBudget {
    pub fn new(default_block_size: usize) -> Self {
        Self {
            usage: CoreUsage::default(),
            is_catching_up: false,
            default_block_size,
            running_count: 0,
            end_ms: 0.0,
            saturation_end_ms: 0,
        }
    }

    pub fn set_core_usage(&mut self, usage: CoreUsage) {
        self.usage = usage;
    }

    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        self.is_catching_up = is_catching_up;
    }

    fn has_spare_core(&self) -> bool {
        let CoreUsage { core_count, consensus_count } = self.usage;
        let busy_count =
            consensus_count + if self.is_catching_up { CATCH_UP_CORE_COUNT } else { 0 };
        busy_count == 0 || busy_count + self.running_count < core_count
    }

    /// The uptime from which a check may start. One of excess batches gets only what the others leave.
    pub fn get_start_ms(&self, is_excess: bool) -> u64 {
        let burst_ms = if is_excess { 0.0 } else { MAX_BURST_MS };
        if self.has_spare_core() { 0 } else { (self.end_ms - burst_ms).ceil() as u64 }
    }

    pub fn start_check(&mut self, uptime_ms: u64, signature_count: usize) {
        self.charge_signatures(uptime_ms, signature_count);
        self.running_count += 1;
    }

    /// Counts the time of `signature_count` valid signatures toward the rate, unless a core is spare.
    pub fn charge_signatures(&mut self, uptime_ms: u64, signature_count: usize) {
        if !self.has_spare_core() {
            let rate =
                (self.usage.core_count.max(1) * self.default_block_size) as f64 / BLOCK_DIVISOR;
            self.end_ms = self.end_ms.max(uptime_ms as f64) + 1e3 * signature_count as f64 / rate;
            if self.end_ms > uptime_ms as f64 + MAX_BURST_MS {
                self.saturation_end_ms = uptime_ms + SATURATION_TIMEOUT_MS;
            }
        }
    }

    /// Whether the rate has recently delayed a check.
    pub fn is_saturated(&self, uptime_ms: u64) -> bool {
        uptime_ms < self.saturation_end_ms
    }

    pub fn finish_check(&mut self) {
        self.running_count -= 1;
    }
}
