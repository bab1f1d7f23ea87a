//! The node's clock: its system clock plus the advance of R9.

use slotfin_types::{Slot, UnixMs};

use super::Replica;
use crate::message::AdvanceReport;

impl Replica {
    /// What the driver adds to the system clock for every other part of the node.
    pub fn get_clock_advance_ms(&self) -> u64 {
        self.clock_advance.advance_ms()
    }

    pub(super) fn convert_system_time(&self, system_time: UnixMs) -> UnixMs {
        system_time.saturating_add(self.get_clock_advance_ms())
    }

    pub(super) fn build_advance_report(&self) -> AdvanceReport {
        let advance_ms = self.get_clock_advance_ms();
        let is_relevant = advance_ms > 0 || self.signed_slot > self.context.slot();
        AdvanceReport {
            advance_ms,
            signed_slot: if is_relevant { self.signed_slot } else { Slot(0) },
        }
    }

    /// Precedes each scan, so that no recovery (R7) completes on a clock that is about to change.
    pub(super) fn update_clock_advance(&mut self) {
        let (spec, now) = (self.context.spec(), self.context.now());
        let system_time = now - self.get_clock_advance_ms();
        let signed_slot = self.signed_slot.max(self.locks.lock().checkpoint.round.to_slot());
        let report = AdvanceReport { advance_ms: self.get_clock_advance_ms(), signed_slot };
        let samples = self.detector.list_clock_samples(&self.context, report);
        if self.clock_advance.apply_samples(&spec.membership, &spec.clock, now, &samples) {
            tracing::warn!(
                advance_ms = self.get_clock_advance_ms(),
                "the chain is ahead of the system clocks; the node adds advance_ms to its own"
            );
            let is_new_slot = self.context.set_time(self.convert_system_time(system_time));
            self.handle_clock_discontinuity();
            if is_new_slot {
                self.enter_slot();
            }
        }
    }
}
