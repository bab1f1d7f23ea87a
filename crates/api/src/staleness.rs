//! Decides whether the node's finalized chain may be behind the network's.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotfin_types::{Slot, Timing};

/// The largest clock lag that the protocol promises with a connected quorum.
const MAX_CLOCK_LAG_SLOTS: u64 = 3;
/// Measured in monotonic time, so it also applies when the clock has stepped back.
const MAX_SLOTS_WITHOUT_FINALITY: u64 = 4;

/// Why a node is stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Staleness {
    #[error("its finalized checkpoint is {0} slots behind its clock")]
    ClockLag(u64),
    #[error("it has finalized nothing for {0:.0?}")]
    NoProgress(Duration),
}

pub(crate) struct StalenessMonitor {
    timeout: Duration,
    /// The slot of the last finalized checkpoint, and when it was first observed.
    last_finality: Mutex<(Slot, Instant)>,
}

impl StalenessMonitor {
    pub(crate) fn new(timing: Timing, now: Instant) -> Self {
        Self {
            timeout: Duration::from_millis(MAX_SLOTS_WITHOUT_FINALITY * timing.slot_ms()),
            last_finality: Mutex::new((Slot(0), now)),
        }
    }

    /// Records `finalized_slot`, so it must also be called periodically.
    pub(crate) fn detect_staleness(
        &self,
        finalized_slot: Slot,
        current_slot: Slot,
        now: Instant,
    ) -> Option<Staleness> {
        let mut last_finality = self.last_finality.lock();
        if finalized_slot > last_finality.0 {
            *last_finality = (finalized_slot, now);
        }
        let (clock_lag, elapsed) = ((current_slot - finalized_slot.0).0, now - last_finality.1);
        if clock_lag > MAX_CLOCK_LAG_SLOTS {
            return Some(Staleness::ClockLag(clock_lag));
        }
        (elapsed >= self.timeout).then_some(Staleness::NoProgress(elapsed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_stepped_back_does_not_hide_four_slots_without_finality() {
        for slot_ms in [2_000, 12_000] {
            let start = Instant::now();
            let monitor = StalenessMonitor::new(Timing::new(slot_ms).unwrap(), start);
            let is_stale = |finalized_slot, elapsed_ms| {
                let now = start + Duration::from_millis(elapsed_ms);
                monitor.detect_staleness(Slot(finalized_slot), Slot(1), now).is_some()
            };
            assert!(!is_stale(9, slot_ms));
            assert!(!is_stale(9, 5 * slot_ms - 1));
            assert!(is_stale(9, 5 * slot_ms));
            assert!(!is_stale(10, 20 * slot_ms));
        }
    }
}
