//! Decides whether the node's finalized chain may be behind the network's.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotfin_types::{Slot, Timing};

/// The largest clock lag that the protocol promises with a connected quorum.
const MAX_CLOCK_LAG_SLOTS: u64 = 3;
/// Measured in monotonic time, so it also applies when the clock has stepped back.
const MAX_SLOTS_WITHOUT_FINALITY: u32 = 4;
/// The pool learns of finality and of sessions a moment after the replica does.
const MIN_CLOSED_ADMISSION_DURATION: Duration = Duration::from_millis(500);

/// Why a node is stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Staleness {
    #[error("its finalized checkpoint is {0} slots behind its clock")]
    ClockLag(u64),
    #[error("it has finalized nothing for {0:.0?}")]
    NoProgress(Duration),
    #[error("a finalized checkpoint is {0} slots ahead of its clock")]
    SlowClock(u64),
}

/// No quorum checks a follower's clock, and a slow one would hide its lag.
pub(crate) fn detect_slow_clock(checkpoint_slot: Slot, current_slot: Slot) -> Option<Staleness> {
    Some((checkpoint_slot - current_slot.0).0).filter(|lead| *lead > 1).map(Staleness::SlowClock)
}

struct Isolation {
    /// Since when the node reaches no quorum.
    start: Option<Instant>,
    /// The last slot in which it reached one.
    quorum_slot: Slot,
    /// When it last finalized, not counting checkpoints up to `quorum_slot` after `start`.
    finality_time: Instant,
}

pub(crate) struct StalenessMonitor {
    slot_duration: Duration,
    isolation: Mutex<Isolation>,
    /// Since when the pool of an otherwise healthy node refuses every payment.
    closed_admission_start: Mutex<Option<Instant>>,
    /// The slot of the last finalized checkpoint, and when it was first observed.
    last_finality: Mutex<(Slot, Instant)>,
}

impl StalenessMonitor {
    pub(crate) fn new(timing: Timing, now: Instant) -> Self {
        Self {
            slot_duration: Duration::from_millis(timing.slot_ms()),
            isolation: Mutex::new(Isolation {
                start: None,
                quorum_slot: Slot(0),
                finality_time: now,
            }),
            closed_admission_start: Mutex::default(),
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
        let (mut last_finality, mut isolation) = (self.last_finality.lock(), self.isolation.lock());
        if isolation.start.is_none() || current_slot < isolation.quorum_slot {
            isolation.quorum_slot = current_slot;
        }
        if finalized_slot > last_finality.0 {
            *last_finality = (finalized_slot, now);
            // A node that catches up with older blocks has no sign that the network still finalizes.
            if isolation.start.is_none() || finalized_slot > isolation.quorum_slot {
                isolation.finality_time = now;
            }
        }
        let (clock_lag, elapsed) = ((current_slot - finalized_slot.0).0, now - last_finality.1);
        if clock_lag > MAX_CLOCK_LAG_SLOTS {
            return Some(Staleness::ClockLag(clock_lag));
        }
        (elapsed >= MAX_SLOTS_WITHOUT_FINALITY * self.slot_duration)
            .then_some(Staleness::NoProgress(elapsed))
    }

    /// Whether the node has reached no quorum for a slot, and a block is overdue: an observer with few
    /// peers still finalizes. It must also be called periodically.
    pub(crate) fn detect_isolation(&self, is_quorum_reachable: bool, now: Instant) -> bool {
        let Isolation { start, finality_time, .. } = &mut *self.isolation.lock();
        *start = (!is_quorum_reachable).then(|| start.unwrap_or(now));
        start.is_some_and(|start| now - start >= self.slot_duration)
            && now - *finality_time >= self.slot_duration * 5 / 4
    }

    /// Whether `is_closed` has held for `MIN_CLOSED_ADMISSION_DURATION`. It must also be called
    /// periodically.
    pub(crate) fn detect_closed_admission(&self, is_closed: bool, now: Instant) -> bool {
        let mut start = self.closed_admission_start.lock();
        *start = is_closed.then(|| start.unwrap_or(now));
        start.is_some_and(|start| now - start >= MIN_CLOSED_ADMISSION_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_isolated_after_a_slot_without_a_quorum_unless_it_finalizes() {
        let start = Instant::now();
        let monitor = StalenessMonitor::new(Timing::DEFAULT, start);
        for (elapsed_ms, slot, is_quorum_reachable, expected) in [
            (2_000, 0, false, false),
            (5_999, 0, false, false),
            (6_000, 0, false, true),
            (7_000, 1, false, false),
            (12_000, 1, false, true),
            (12_001, 1, true, false),
            (13_000, 1, false, false),
        ] {
            let now = start + Duration::from_millis(elapsed_ms);
            monitor.detect_staleness(Slot(slot), Slot(slot), now);
            assert_eq!(
                monitor.detect_isolation(is_quorum_reachable, now),
                expected,
                "{elapsed_ms}"
            );
        }
    }

    #[test]
    fn catching_up_with_an_older_block_does_not_postpone_the_isolation() {
        let start = Instant::now();
        let monitor = StalenessMonitor::new(Timing::DEFAULT, start);
        for (elapsed_ms, finalized_slot, expected) in
            [(8_500, 0, false), (11_000, 2, false), (12_500, 2, true)]
        {
            let now = start + Duration::from_millis(elapsed_ms);
            monitor.detect_staleness(Slot(finalized_slot), Slot(elapsed_ms / 4_000), now);
            assert_eq!(monitor.detect_isolation(false, now), expected, "{elapsed_ms}");
        }
    }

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
