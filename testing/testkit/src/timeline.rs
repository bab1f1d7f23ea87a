//! Which nodes formed a healthy, connected quorum at each time of a run.
//!
//! It follows from the injected faults alone, never from what the nodes report, so a node cannot
//! exempt itself from a check.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use slotfin_types::{MAX_CLOCK_SKEW_MS, NodeIndex, SLOT_MS, SlotClock, UnixMs};

use crate::{
    conditions::{Conditions, FaultWindow, NodeConditions},
    scenario::FaultKind,
};

/// The limit of lag and of clock lag.
pub const MAX_LAG_SLOTS: u64 = 3;
/// The limit of recovery. A node's lag is checked from this long after it joins a quorum.
pub const MAX_RECOVERY_SLOTS: u64 = 4;
/// A node whose `delay` faults add more than this, jitter included, is not healthy.
pub const MAX_HEALTHY_DELAY_MS: u64 = 200;
/// A node whose `loss` faults drop more than this is not healthy.
pub const MAX_HEALTHY_LOSS_PERCENT: f64 = 5.0;
/// The time that a restarted node needs to reconnect and to collect the statuses of R7.
const RECOVERY_EXCHANGE_MS: u64 = 3_000;

/// The health of each node over a run.
#[derive(Clone, Debug)]
pub struct Timeline {
    /// The true clock.
    pub clock: SlotClock,
    /// From time 0 to the end of the observation.
    pub run_span: Range<UnixMs>,
    /// The faults.
    pub windows: Vec<FaultWindow>,
    quorum_spans: Vec<Vec<Range<UnixMs>>>,
    outages: Vec<Range<UnixMs>>,
}

fn is_healthy(node: &NodeConditions) -> bool {
    !node.is_down
        && !node.is_paused
        && node.misbehavior.is_none()
        && node.clock_skew_ms.unsigned_abs() < MAX_CLOCK_SKEW_MS
        && node.impairment.delay_ms.saturating_add(node.impairment.jitter_ms)
            <= MAX_HEALTHY_DELAY_MS
        && node.impairment.loss_percent <= MAX_HEALTHY_LOSS_PERCENT
}

/// The members of the connected quorum; none if there is no quorum.
///
/// In a side with exactly two thirds of stake, a restarted node counts only if it has spent
/// [`RECOVERY_EXCHANGE_MS`] in a larger side (R7). `remaining_recovery_ms` carries that state from
/// one span of `span_ms` to the next.
fn find_quorum(
    conditions: &Conditions,
    node_stakes: &[u64],
    span_ms: u64,
    remaining_recovery_ms: &mut [u64],
) -> Vec<usize> {
    let mut sides = BTreeMap::<_, Vec<usize>>::new();
    for (index, remaining_ms) in remaining_recovery_ms.iter_mut().enumerate() {
        let node = conditions.get_node(NodeIndex(index as u32));
        if node.is_down {
            *remaining_ms = RECOVERY_EXCHANGE_MS;
        }
        if is_healthy(&node) {
            sides.entry(conditions.get_side(NodeIndex(index as u32))).or_default().push(index);
        }
    }
    let double_total = 2 * node_stakes.iter().map(|&stake| u128::from(stake)).sum::<u128>();
    let triple_stake =
        |side: &[usize]| 3 * side.iter().map(|&index| u128::from(node_stakes[index])).sum::<u128>();
    for mut side in sides.into_values() {
        if triple_stake(&side) > double_total {
            for &index in &side {
                remaining_recovery_ms[index] = remaining_recovery_ms[index].saturating_sub(span_ms);
            }
            return side;
        }
        side.retain(|&index| remaining_recovery_ms[index] == 0);
        if triple_stake(&side) >= double_total {
            return side;
        }
    }
    Vec::new()
}

fn append_span(spans: &mut Vec<Range<UnixMs>>, span: Range<UnixMs>) {
    match spans.last_mut() {
        Some(last) if last.end == span.start => last.end = span.end,
        _ => spans.push(span),
    }
}

impl Timeline {
    /// Derives the timeline of `run_span` from the faults.
    pub fn new(
        clock: SlotClock,
        run_span: Range<UnixMs>,
        node_stakes: &[u64],
        windows: Vec<FaultWindow>,
    ) -> Self {
        let boundaries: BTreeSet<_> = windows
            .iter()
            .flat_map(|window| [window.start_ms, window.end_ms])
            .filter(|time_ms| run_span.contains(time_ms))
            .chain([run_span.start, run_span.end])
            .collect();
        let mut quorum_spans = vec![Vec::new(); node_stakes.len()];
        let mut outages = Vec::new();
        let mut remaining_recovery_ms = vec![0; node_stakes.len()];
        for (&start_ms, &end_ms) in boundaries.iter().zip(boundaries.iter().skip(1)) {
            let conditions = Conditions::new(&windows, start_ms);
            let members = find_quorum(
                &conditions,
                node_stakes,
                end_ms - start_ms,
                &mut remaining_recovery_ms,
            );
            if members.is_empty() {
                append_span(&mut outages, start_ms..end_ms);
            }
            for index in members {
                append_span(&mut quorum_spans[index], start_ms..end_ms);
            }
        }
        Self { clock, run_span, windows, quorum_spans, outages }
    }

    /// The seconds from time 0 to `time_ms`.
    pub fn get_elapsed_s(&self, time_ms: UnixMs) -> f64 {
        (time_ms as f64 - self.run_span.start as f64) / 1e3
    }

    /// All nodes.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        (0..self.quorum_spans.len() as u32).map(NodeIndex)
    }

    /// The windows without a quorum.
    pub fn get_outages(&self) -> &[Range<UnixMs>] {
        &self.outages
    }

    /// The spans in which `node` is a healthy member of a connected quorum.
    pub fn get_quorum_spans(&self, node: NodeIndex) -> &[Range<UnixMs>] {
        self.quorum_spans.get(node.to_usize()).map_or(&[], Vec::as_slice)
    }

    /// The spans in which the lag of `node` is checked: its quorum spans, each without the
    /// [`MAX_RECOVERY_SLOTS`] after it rejoins.
    pub fn iter_checked_spans(&self, node: NodeIndex) -> impl Iterator<Item = Range<UnixMs>> {
        self.get_quorum_spans(node).iter().filter_map(|span| {
            let is_rejoin = span.start > self.run_span.start;
            let start_ms = span.start + u64::from(is_rejoin) * MAX_RECOVERY_SLOTS * SLOT_MS;
            (start_ms < span.end).then_some(start_ms..span.end)
        })
    }

    /// Whether one checked span of `node` contains both times.
    pub fn is_checked_between(&self, node: NodeIndex, start_ms: UnixMs, end_ms: UnixMs) -> bool {
        self.iter_checked_spans(node).any(|span| span.contains(&start_ms) && span.contains(&end_ms))
    }

    /// The faults that target `node`.
    pub fn iter_node_windows(&self, node: NodeIndex) -> impl Iterator<Item = &FaultWindow> {
        self.windows.iter().filter(move |window| window.nodes.contains(&node))
    }

    /// Whether `node` is never the target of a `byzantine` fault.
    pub fn is_honest(&self, node: NodeIndex) -> bool {
        !self
            .iter_node_windows(node)
            .any(|window| matches!(window.kind, FaultKind::Byzantine { .. }))
    }
}
