//! Whether this node expects a new payment to be finalized soon.

use slotfin_types::Slot;

use crate::FinalityLoss;
use crate::validity::MAX_LAG_SLOTS;

/// A shorter loss of the quorum is assumed to be a false suspicion.
const QUORUM_LOSS_TIMEOUT_MS: u64 = 250;

pub(crate) struct FinalityMonitor {
    checkpoint_slot: Slot,
    /// The uptime since which the reachable nodes have less than two thirds of stake.
    quorum_loss_ms: Option<u64>,
    /// The slot in which the last outage of at least `QUORUM_LOSS_TIMEOUT_MS` ended.
    outage_end_slot: Slot,
}

impl FinalityMonitor {
    pub fn new(checkpoint_slot: Slot) -> Self {
        Self { checkpoint_slot, quorum_loss_ms: None, outage_end_slot: Slot(0) }
    }

    /// Sets the slot of the latest finalized checkpoint.
    pub fn set_checkpoint_slot(&mut self, checkpoint_slot: Slot) {
        self.checkpoint_slot = checkpoint_slot;
    }

    pub fn has_quorum(&self) -> bool {
        self.quorum_loss_ms.is_none()
    }

    /// Sets whether the reachable nodes have two thirds of stake.
    pub fn set_quorum(&mut self, uptime_ms: u64, current_slot: Slot, has_quorum: bool) {
        self.outage_end_slot = self.get_outage_slot(uptime_ms, current_slot);
        self.quorum_loss_ms = (!has_quorum).then_some(self.quorum_loss_ms.unwrap_or(uptime_ms));
    }

    /// Whether a vote round has outlasted its slot.
    pub fn is_stalled(&self, current_slot: Slot) -> bool {
        current_slot > self.checkpoint_slot + 2
    }

    pub fn check_finality(&self, uptime_ms: u64, current_slot: Slot) -> Result<(), FinalityLoss> {
        let checkpoint_slot = self.checkpoint_slot;
        // A checkpoint far ahead means that the clock is wrong, and with it the expiry checks.
        if checkpoint_slot.0.abs_diff(current_slot.0) > MAX_LAG_SLOTS {
            return Err(FinalityLoss::Lag { checkpoint_slot, current_slot });
        }
        if self.is_in_outage(uptime_ms) { Err(FinalityLoss::NoQuorum) } else { Ok(()) }
    }

    /// The last slot in which the reachable nodes had less than two thirds of stake.
    pub fn get_outage_slot(&self, uptime_ms: u64, current_slot: Slot) -> Slot {
        if self.is_in_outage(uptime_ms) { current_slot } else { self.outage_end_slot }
    }

    fn is_in_outage(&self, uptime_ms: u64) -> bool {
        self.quorum_loss_ms.is_some_and(|loss_ms| uptime_ms >= loss_ms + QUORUM_LOSS_TIMEOUT_MS)
    }
}
