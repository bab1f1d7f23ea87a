//! Measures what each change of the validator set cost.

use serde::Serialize;
use slotfin_types::{Epoch, Height};

use super::History;

/// The cost of a change is measured until this many slots after the new set's first finality.
const MARGIN_SLOTS: u64 = 2;

/// An entry of `changes` in `report.json`. Times are seconds after time 0.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct ChangeReport {
    pub(super) epoch: Epoch,
    pub(super) approved_s: f64,
    pub(super) accepted_s: f64,
    pub(super) handover_s: f64,
    pub(super) first_finality_s: f64,
    pub(super) slots_without_block: usize,
    pub(super) max_finality_interval_ms: u64,
}

pub(super) fn measure_changes(history: &History) -> Vec<ChangeReport> {
    let History { run, timeline, statuses, observations, .. } = history;
    let mut finality_times = std::collections::BTreeMap::<Height, u64>::new();
    for status in statuses.iter().filter(|_| !run.changes.is_empty()) {
        let time_ms = finality_times.entry(status.finalized_height).or_insert(status.time_ms);
        *time_ms = status.time_ms.min(*time_ms);
    }
    let has_block = |slot| observations.listed_blocks.iter().any(|(block, _)| block.slot.0 == slot);
    let reports = run.changes.iter().zip((1..).map(Epoch)).map(|(times, epoch)| {
        let span = times.approved_ms..times.finality_ms + MARGIN_SLOTS * timeline.get_slot_ms();
        let slots = timeline.clock.get_slot(span.start).0
            ..timeline.clock.get_slot(span.end.min(run.end_ms)).0;
        let intervals = (finality_times.values().zip(finality_times.values().skip(1)))
            .filter(|(start_ms, end_ms)| **start_ms < span.end && **end_ms > span.start)
            .map(|(start_ms, end_ms)| end_ms.saturating_sub(*start_ms));
        ChangeReport {
            epoch,
            approved_s: timeline.get_elapsed_s(times.approved_ms),
            accepted_s: timeline.get_elapsed_s(times.accepted_ms),
            handover_s: timeline.get_elapsed_s(times.handover_ms),
            first_finality_s: timeline.get_elapsed_s(times.finality_ms),
            slots_without_block: slots.filter(|&slot| !has_block(slot)).count(),
            max_finality_interval_ms: intervals.max().unwrap_or_default(),
        }
    });
    reports.collect()
}
