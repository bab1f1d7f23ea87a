//! Check 4: lag, clock lag and recovery are within their limits, and healthy nodes answer.
//!
//! Each timeout accumulates over a node's spans, so a short fault does not reset it.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use slotfin_types::{NodeIndex, Slot, UnixMs};

use super::{Check, Violation, ViolationKind, ViolationList};
use crate::{
    history::StatusSample,
    timeline::{MAX_LAG_SLOTS, MAX_RECOVERY_SLOTS, Timeline},
};

/// A restarted node is checked from its first `ready` answer, which must come within this many
/// slots in a connected quorum.
pub const MAX_RESTART_SLOTS: u64 = 10;

/// The shares of a run's time, from 0 to 1, in which the lag limits applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckedShare {
    /// To the network's finality.
    pub network: f64,
    /// To a node, as the mean over all nodes.
    pub nodes: f64,
}

/// The result of [`check_liveness`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Liveness {
    /// The largest lag among the checked samples.
    pub max_lag_slots: u64,
    /// The largest clock lag among the checked samples.
    pub max_clock_lag_slots: u64,
    /// The longest recovery; `None` if a quorum always existed.
    pub max_recovery_slots: Option<f64>,
    /// How much of the run was checked.
    pub checked_share: CheckedShare,
    /// The limits that were exceeded.
    pub violations: Vec<Violation>,
    /// For each node, its checked spans without the time from a restart until it was `ready`.
    node_spans: Vec<Vec<Range<UnixMs>>>,
}

impl Liveness {
    /// Whether the lag of `node` was checked from `start_ms` through `end_ms`.
    pub fn is_checked_between(&self, node: NodeIndex, start_ms: UnixMs, end_ms: UnixMs) -> bool {
        let mut spans = self.node_spans.get(node.to_usize()).into_iter().flatten();
        spans.any(|span| span.contains(&start_ms) && span.contains(&end_ms))
    }
}

/// Checks `statuses`, which must be in time order for each node.
pub fn check_liveness(statuses: &[StatusSample], timeline: &Timeline) -> Liveness {
    let mut node_statuses = BTreeMap::<_, Vec<_>>::new();
    for status in statuses {
        node_statuses.entry(status.node).or_default().push(*status);
    }
    let mut checker = Checker {
        timeline,
        result: Liveness::default(),
        violations: ViolationList::new(Check::Liveness),
    };
    let network_statuses = list_network_statuses(statuses, timeline);
    for span in timeline.get_network_checked_spans() {
        checker.check_lag("the network", select_span(&network_statuses, span));
    }
    let node_ms: u128 = (timeline.iter_nodes())
        .map(|node| checker.check_node(node, &node_statuses.remove(&node).unwrap_or_default()))
        .map(u128::from)
        .sum();
    let run_ms = timeline.run_span.end.saturating_sub(timeline.run_span.start).max(1);
    let to_share = |checked_ms: f64| (checked_ms / run_ms as f64 * 1e3).floor() / 1e3;
    let network_ms = measure_overlap_ms(timeline.get_network_checked_spans(), &timeline.run_span);
    let checked_share = CheckedShare {
        network: to_share(network_ms as f64),
        nodes: to_share(node_ms as f64 / timeline.iter_nodes().count() as f64),
    };
    Liveness { checked_share, violations: checker.violations.into_vec(), ..checker.result }
}

/// The statuses of quorum members in time order, each with the latest head and finality that had
/// been reported by then. A node that is catching up thus adds no lag, and needs no exemption.
fn list_network_statuses(statuses: &[StatusSample], timeline: &Timeline) -> Vec<StatusSample> {
    let mut statuses: Vec<_> =
        statuses.iter().filter(|status| timeline.is_honest(status.node)).copied().collect();
    statuses.sort_by_key(|item| (item.time_ms, std::cmp::Reverse(item.finalized_checkpoint_slot)));
    let [mut head_slot, mut block_slot, mut checkpoint_slot] = [Slot(0); 3];
    statuses.retain_mut(|status| {
        block_slot = block_slot.max(status.finalized_slot);
        checkpoint_slot = checkpoint_slot.max(status.finalized_checkpoint_slot);
        (status.finalized_slot, status.finalized_checkpoint_slot) = (block_slot, checkpoint_slot);
        let is_member = timeline.is_in_quorum(status.node, status.time_ms);
        if is_member {
            head_slot = head_slot.max(status.head_slot);
            status.head_slot = head_slot;
        }
        is_member
    });
    statuses
}

fn select_span<'a>(statuses: &'a [StatusSample], span: &Range<UnixMs>) -> &'a [StatusSample] {
    let statuses = &statuses[..statuses.partition_point(|status| status.time_ms < span.end)];
    &statuses[statuses.partition_point(|status| status.time_ms < span.start)..]
}

/// The total length of the parts of `spans` inside `range`.
fn measure_overlap_ms(spans: &[Range<UnixMs>], range: &Range<UnixMs>) -> u64 {
    let overlaps = spans.iter().map(|span| span.start.max(range.start)..span.end.min(range.end));
    overlaps.map(|overlap| overlap.end.saturating_sub(overlap.start)).sum()
}

struct Checker<'a> {
    timeline: &'a Timeline,
    result: Liveness,
    violations: ViolationList,
}

impl Checker<'_> {
    /// Returns the time for which the lag of `node` was checked.
    fn check_node(&mut self, node: NodeIndex, statuses: &[StatusSample]) -> u64 {
        let timeline = self.timeline;
        for span in timeline.get_quorum_spans(node) {
            if timeline.get_outages().iter().any(|outage| outage.end == span.start) {
                self.check_recovery(node, span, select_span(statuses, span));
            }
        }
        let mut spans = timeline.get_checked_spans(node).to_vec();
        for window in timeline.iter_node_windows(node).filter(|window| window.kind.is_restart()) {
            let ready_ms = self.check_restart(node, window.end_ms, statuses);
            for span in spans.iter_mut().filter(|span| span.start >= window.end_ms) {
                span.start = ready_ms.clamp(span.start, span.end);
            }
        }
        self.check_answers(node, &spans, statuses);
        let checked: Vec<_> =
            spans.iter().flat_map(|span| select_span(statuses, span)).copied().collect();
        self.check_lag(&format!("node {node}"), &checked);
        let checked_ms = measure_overlap_ms(&spans, &timeline.run_span);
        self.result.node_spans.push(spans);
        checked_ms
    }

    /// `span` starts at the end of a window without a quorum.
    fn check_recovery(&mut self, node: NodeIndex, span: &Range<UnixMs>, statuses: &[StatusSample]) {
        let slot_ms = self.timeline.get_slot_ms();
        let heal_slot = self.timeline.clock.get_slot(span.start);
        let recovered = statuses.iter().find(|status| status.finalized_checkpoint_slot > heal_slot);
        // Without a recovery, the span's length is a lower bound.
        let elapsed_ms = recovered.map_or(span.end, |status| status.time_ms) - span.start;
        let slots = (elapsed_ms as f64 * 100.0 / slot_ms as f64).ceil() / 100.0;
        self.result.max_recovery_slots =
            Some(slots.max(self.result.max_recovery_slots.unwrap_or_default()));
        if elapsed_ms > MAX_RECOVERY_SLOTS * slot_ms {
            let message = format!(
                "node {node} finalized no later checkpoint for {slots} slots after the quorum \
                 returned at {:.1} s, limit {MAX_RECOVERY_SLOTS}",
                self.timeline.get_elapsed_s(span.start)
            );
            self.violations.push_with_kind(ViolationKind::SlowRecovery, message);
        }
    }

    /// Returns the time of the first `ready` status after `restart_ms`, or the end of the run.
    fn check_restart(
        &mut self,
        node: NodeIndex,
        restart_ms: UnixMs,
        statuses: &[StatusSample],
    ) -> UnixMs {
        let timeline = self.timeline;
        let ready_ms = select_span(statuses, &(restart_ms..timeline.run_span.end))
            .iter()
            .find(|status| status.is_ready)
            .map_or(timeline.run_span.end, |status| status.time_ms);
        let later_kills = (timeline.iter_node_windows(node))
            .filter(|window| window.kind.is_restart() && window.end_ms > restart_ms);
        let end_ms = later_kills.map(|window| window.start_ms).fold(ready_ms, u64::min);
        let unready_ms = measure_overlap_ms(timeline.get_quorum_spans(node), &(restart_ms..end_ms));
        if unready_ms > MAX_RESTART_SLOTS * timeline.get_slot_ms() {
            let message = format!(
                "node {node} restarted at {:.1} s and was not ready before {:.1} s, limit \
                 {MAX_RESTART_SLOTS} slots in a quorum",
                timeline.get_elapsed_s(restart_ms),
                timeline.get_elapsed_s(end_ms)
            );
            self.violations.push_with_kind(ViolationKind::NotReady, message);
        }
        ready_ms
    }

    /// A node that hangs or stops being `ready` reports no usable lag, so that fails by itself.
    fn check_answers(
        &mut self,
        node: NodeIndex,
        checked_spans: &[Range<UnixMs>],
        statuses: &[StatusSample],
    ) {
        let timeline = self.timeline;
        let ready_times = statuses.iter().filter(|item| item.is_ready).map(|item| item.time_ms);
        let mut previous_ms = timeline.run_span.start;
        for time_ms in ready_times.chain([timeline.run_span.end]) {
            let gap_ms = measure_overlap_ms(checked_spans, &(previous_ms..time_ms));
            if gap_ms > MAX_LAG_SLOTS * timeline.get_slot_ms() {
                let message = format!(
                    "healthy node {node} gave no ready status from {:.1} s to {:.1} s",
                    timeline.get_elapsed_s(previous_ms),
                    timeline.get_elapsed_s(time_ms)
                );
                self.violations.push_with_kind(ViolationKind::NotReady, message);
            }
            previous_ms = time_ms;
        }
    }

    /// Reports each series of consecutive samples above the limit once.
    fn check_lag(&mut self, subject: &str, statuses: &[StatusSample]) {
        let is_late =
            |item: &StatusSample| item.get_lag().max(item.get_clock_lag()) > MAX_LAG_SLOTS;
        for series in statuses.chunk_by(|left, right| is_late(left) == is_late(right)) {
            let lag = series.iter().map(|status| status.get_lag()).fold(0, u64::max);
            let clock_lag = series.iter().map(|status| status.get_clock_lag()).fold(0, u64::max);
            self.result.max_lag_slots = self.result.max_lag_slots.max(lag);
            self.result.max_clock_lag_slots = self.result.max_clock_lag_slots.max(clock_lag);
            let (first, last) = (&series[0], &series[series.len() - 1]);
            if is_late(first) {
                let message = format!(
                    "{subject} reached lag {lag} and clock lag {clock_lag} between {:.1} s and \
                     {:.1} s, limit {MAX_LAG_SLOTS}",
                    self.timeline.get_elapsed_s(first.time_ms),
                    self.timeline.get_elapsed_s(last.time_ms)
                );
                self.violations.push_with_kind(ViolationKind::Lag, message);
            }
        }
    }
}
