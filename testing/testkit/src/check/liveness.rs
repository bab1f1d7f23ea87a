//! Check 4: lag, clock lag and recovery are within their limits, and healthy nodes answer.

use std::{collections::BTreeMap, ops::Range};

use slotfin_types::{NodeIndex, SLOT_MS, UnixMs};

use super::{Check, Violation, ViolationList};
use crate::{
    history::StatusSample,
    timeline::{MAX_LAG_SLOTS, MAX_RECOVERY_SLOTS, Timeline},
};

/// A restarted node is checked from its first `ready` answer, which must come within this many
/// slots in a connected quorum.
pub const MAX_RESTART_SLOTS: u64 = 10;

/// The result of [`check_liveness`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Liveness {
    /// The largest lag among the checked samples.
    pub max_lag_slots: u64,
    /// The largest clock lag among the checked samples.
    pub max_clock_lag_slots: u64,
    /// The longest recovery; `None` if a quorum always existed.
    pub max_recovery_slots: Option<f64>,
    /// The limits that were exceeded.
    pub violations: Vec<Violation>,
}

/// Checks `statuses`, which must be in time order for each node.
pub fn check_liveness(statuses: &[StatusSample], timeline: &Timeline) -> Liveness {
    let mut node_statuses = BTreeMap::<_, Vec<_>>::new();
    for status in statuses {
        node_statuses.entry(status.node).or_default().push(status);
    }
    let mut checker = Checker {
        timeline,
        result: Liveness::default(),
        violations: ViolationList::new(Check::Liveness),
    };
    for node in timeline.iter_nodes() {
        let statuses = node_statuses.remove(&node).unwrap_or_default();
        for span in timeline.get_quorum_spans(node) {
            if timeline.get_outages().iter().any(|outage| outage.end == span.start) {
                checker.check_recovery(node, span, select_span(&statuses, span));
            }
        }
        for mut span in timeline.iter_checked_spans(node) {
            span.start = checker.check_restart(node, &span, &statuses);
            checker.check_answers(node, &span, select_span(&statuses, &span));
            checker.check_lag(select_span(&statuses, &span));
        }
    }
    Liveness { violations: checker.violations.into_vec(), ..checker.result }
}

fn select_span<'a>(statuses: &'a [&StatusSample], span: &Range<UnixMs>) -> &'a [&'a StatusSample] {
    let statuses = &statuses[..statuses.partition_point(|status| status.time_ms < span.end)];
    &statuses[statuses.partition_point(|status| status.time_ms < span.start)..]
}

struct Checker<'a> {
    timeline: &'a Timeline,
    result: Liveness,
    violations: ViolationList,
}

impl Checker<'_> {
    /// `span` starts at the end of a window without a quorum.
    fn check_recovery(
        &mut self,
        node: NodeIndex,
        span: &Range<UnixMs>,
        statuses: &[&StatusSample],
    ) {
        let heal_slot = self.timeline.clock.get_slot(span.start);
        let recovered = statuses.iter().find(|status| status.finalized_checkpoint_slot > heal_slot);
        // Without a recovery, the span's length is a lower bound.
        let elapsed_ms = recovered.map_or(span.end, |status| status.time_ms) - span.start;
        let slots = (elapsed_ms as f64 * 100.0 / SLOT_MS as f64).ceil() / 100.0;
        self.result.max_recovery_slots =
            Some(slots.max(self.result.max_recovery_slots.unwrap_or_default()));
        if elapsed_ms > MAX_RECOVERY_SLOTS * SLOT_MS {
            self.violations.push(format!(
                "node {node} finalized no later checkpoint for {slots} slots after the quorum \
                 returned at {:.1} s, limit {MAX_RECOVERY_SLOTS}",
                self.timeline.get_elapsed_s(span.start)
            ));
        }
    }

    /// Returns the time in `span` from which the node's current process has been `ready`.
    fn check_restart(
        &mut self,
        node: NodeIndex,
        span: &Range<UnixMs>,
        statuses: &[&StatusSample],
    ) -> UnixMs {
        let restarts = self.timeline.iter_node_windows(node).filter(|item| item.kind.is_restart());
        let restart_times = restarts.map(|window| window.end_ms);
        let Some(restart_ms) = restart_times.filter(|&time_ms| time_ms <= span.start).max() else {
            return span.start;
        };
        let ready_ms = select_span(statuses, &(restart_ms..span.end))
            .iter()
            .find(|status| status.is_ready)
            .map_or(span.end, |status| status.time_ms);
        if ready_ms > span.start + (MAX_RESTART_SLOTS - MAX_RECOVERY_SLOTS) * SLOT_MS {
            self.violations.push(format!(
                "node {node} restarted at {:.1} s and was not ready before {:.1} s, limit \
                 {MAX_RESTART_SLOTS} slots in a quorum",
                self.timeline.get_elapsed_s(restart_ms),
                self.timeline.get_elapsed_s(ready_ms)
            ));
        }
        ready_ms.max(span.start)
    }

    /// A node that hangs or stops being `ready` reports no usable lag, so that fails by itself.
    fn check_answers(&mut self, node: NodeIndex, span: &Range<UnixMs>, statuses: &[&StatusSample]) {
        let ready_times = statuses.iter().filter(|item| item.is_ready).map(|item| item.time_ms);
        let mut previous_ms = span.start;
        for time_ms in ready_times.chain([span.end]) {
            if time_ms.saturating_sub(previous_ms) > MAX_LAG_SLOTS * SLOT_MS {
                self.violations.push(format!(
                    "healthy node {node} gave no ready status from {:.1} s to {:.1} s",
                    self.timeline.get_elapsed_s(previous_ms),
                    self.timeline.get_elapsed_s(time_ms)
                ));
            }
            previous_ms = time_ms;
        }
    }

    /// Reports each series of consecutive samples above the limit once.
    fn check_lag(&mut self, statuses: &[&StatusSample]) {
        let is_late =
            |item: &StatusSample| item.get_lag().max(item.get_clock_lag()) > MAX_LAG_SLOTS;
        for series in statuses.chunk_by(|left, right| is_late(left) == is_late(right)) {
            let lag = series.iter().map(|status| status.get_lag()).fold(0, u64::max);
            let clock_lag = series.iter().map(|status| status.get_clock_lag()).fold(0, u64::max);
            self.result.max_lag_slots = self.result.max_lag_slots.max(lag);
            self.result.max_clock_lag_slots = self.result.max_clock_lag_slots.max(clock_lag);
            let (first, last) = (series[0], series[series.len() - 1]);
            if is_late(first) {
                self.violations.push(format!(
                    "node {} reached lag {lag} and clock lag {clock_lag} between {:.1} s and \
                     {:.1} s, limit {MAX_LAG_SLOTS}",
                    first.node,
                    self.timeline.get_elapsed_s(first.time_ms),
                    self.timeline.get_elapsed_s(last.time_ms)
                ));
            }
        }
    }
}
