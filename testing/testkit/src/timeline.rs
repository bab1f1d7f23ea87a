//! Which nodes formed a healthy, connected quorum at each time of a run, and when the lag limits
//! apply.
//!
//! It follows from the injected faults, so a node cannot exempt itself from a check. The nodes report
//! only when their recovery from an injected disk loss ends, and that has a limit of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use slotfin_types::{MAX_CLOCK_SKEW_MS, NodeIndex, SlotClock, Timing, UnixMs};

use crate::{
    conditions::{Conditions, FaultWindow, NodeConditions},
    history::StatusSample,
    scenario::FaultKind,
};

/// The limit of lag and of clock lag.
pub const MAX_LAG_SLOTS: u64 = 3;
/// The limit of recovery after an outage, and of a returning node's exemption from the lag check.
pub const MAX_RECOVERY_SLOTS: u64 = 4;
/// A node whose `delay` faults add more than this, jitter included, is not healthy. The value is
/// for a 4-second slot, and scales with the slot.
pub const MAX_HEALTHY_DELAY_MS: u64 = 200;
/// A node whose `loss` faults drop more than this is not healthy.
pub const MAX_HEALTHY_LOSS_PERCENT: f64 = 5.0;

/// Disjoint spans in ascending order.
type Spans = Vec<Range<UnixMs>>;

/// When one node is in a connected quorum, or when the network has one.
#[derive(Clone, Debug, Default)]
struct Presence {
    quorum_spans: Spans,
    /// `quorum_spans` without the exemptions.
    checked_spans: Spans,
    /// The time in a quorum that must pass before the next checked span starts.
    exemption_ms: u64,
}

impl Presence {
    fn add_quorum_span(&mut self, span: Range<UnixMs>) {
        let exempt_ms = self.exemption_ms.min(span.end - span.start);
        self.exemption_ms -= exempt_ms;
        append_span(&mut self.checked_spans, span.start + exempt_ms..span.end);
        append_span(&mut self.quorum_spans, span);
    }

    fn extend_exemption(&mut self, duration_ms: u64, timing: Timing) {
        let max_exemption_ms = MAX_RECOVERY_SLOTS * timing.slot_ms();
        self.exemption_ms = self.exemption_ms.saturating_add(duration_ms).min(max_exemption_ms);
    }
}

/// The time for which the network needs a quorum of one validator set: from the first node's entry
/// into its epoch to the first finality of the next.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct EpochSpan {
    /// The time.
    pub span: Range<UnixMs>,
    /// The stake of each node of the run.
    pub node_stakes: Vec<u64>,
}

/// The health of each node over a run.
#[derive(Clone, Debug)]
pub struct Timeline {
    /// The true clock.
    pub clock: SlotClock,
    /// From time 0 to the end of the observation.
    pub run_span: Range<UnixMs>,
    /// The faults.
    pub windows: Vec<FaultWindow>,
    forced_size: Option<usize>,
    epochs: Vec<EpochSpan>,
    nodes: Vec<Presence>,
    network: Presence,
    outages: Spans,
}

/// A slow prover or a slow uplink does not make a node unhealthy.
fn is_healthy(node: &NodeConditions, timing: Timing) -> bool {
    !node.is_down
        && !node.is_paused
        && !node.is_duplicated
        && !node.lacks_sessions
        && node.misbehavior.is_none_or(slotfin_adversary::Misbehavior::is_voting)
        && node.clock_skew_ms.unsigned_abs() < MAX_CLOCK_SKEW_MS
        && node.impairment.delay_ms.saturating_add(node.impairment.jitter_ms)
            <= timing.scale_to_slot(MAX_HEALTHY_DELAY_MS)
        && node.impairment.loss_percent <= MAX_HEALTHY_LOSS_PERCENT
}

/// The connected, healthy nodes that hold a quorum of each of `epochs`, in ascending order. Flagged
/// nodes are among them, but their stake does not count.
fn find_quorum(
    conditions: &Conditions,
    epochs: &[&EpochSpan],
    timing: Timing,
    is_flagged: impl Fn(usize) -> bool,
) -> Option<Vec<usize>> {
    let mut sides = BTreeMap::<_, Vec<usize>>::new();
    for node in (0..epochs.first()?.node_stakes.len() as u32).map(NodeIndex) {
        if is_healthy(&conditions.get_node(node), timing) {
            sides.entry(conditions.get_side(node)).or_default().push(node.to_usize());
        }
    }
    sides.into_values().find(|side| {
        epochs.iter().all(|EpochSpan { node_stakes, .. }| {
            let total_stake: u128 = node_stakes.iter().map(|&stake| u128::from(stake)).sum();
            let intact_nodes = side.iter().filter(|&&index| !is_flagged(index));
            let stake: u128 = intact_nodes.map(|&index| u128::from(node_stakes[index])).sum();
            3 * stake >= 2 * total_stake
        })
    })
}

fn append_span(spans: &mut Spans, span: Range<UnixMs>) {
    match spans.last_mut() {
        _ if span.is_empty() => {}
        Some(last) if last.end == span.start => last.end = span.end,
        _ => spans.push(span),
    }
}

/// The one of `spans` that contains `time_ms`.
fn find_span(spans: &[Range<UnixMs>], time_ms: UnixMs) -> Option<&Range<UnixMs>> {
    let span = spans.get(spans.partition_point(|span| span.end <= time_ms));
    span.filter(|span| span.contains(&time_ms))
}

impl Timeline {
    /// Derives the timeline of `run_span` from the faults.
    pub fn new(
        clock: SlotClock,
        run_span: Range<UnixMs>,
        node_stakes: &[u64],
        windows: Vec<FaultWindow>,
    ) -> Self {
        let epoch = EpochSpan { span: 0..UnixMs::MAX, node_stakes: node_stakes.to_vec() };
        Self::from_epochs(clock, run_span, vec![epoch], windows)
    }

    /// [`Timeline::new`] for a run with changes. A node is checked only while it has stake.
    pub fn from_epochs(
        clock: SlotClock,
        run_span: Range<UnixMs>,
        epochs: Vec<EpochSpan>,
        windows: Vec<FaultWindow>,
    ) -> Self {
        Self::from_flagged_spans(clock, run_span, epochs, windows, &[])
    }

    /// Sets the scenario's `network.forced_size`.
    pub fn with_forced_size(self, forced_size: Option<usize>) -> Self {
        Self { forced_size, ..self }
    }

    /// Whether an acknowledgement may rest on over a third of stake, instead of a quorum.
    pub fn is_sampled(&self) -> bool {
        self.nodes.len().max(self.forced_size.unwrap_or(0))
            > slotfin_types::NetworkScale::MAX_UNSAMPLED_MEMBERS
    }

    /// Counts the stake of a node with the `data_loss` flag as absent until it has recovered (L4). The
    /// node's own limits still apply. `statuses` must be in time order for each node.
    ///
    /// Its flag counts only after an injected disk loss or as it joins, and until it is first `ready`.
    pub fn exclude_flagged_stake(self, statuses: &[StatusSample]) -> Self {
        let mut flagged_spans = vec![Spans::new(); self.nodes.len()];
        // For each node: its previous status, and the time of its last `ready` one.
        let mut previous = vec![(None::<&StatusSample>, None::<UnixMs>); self.nodes.len()];
        for status in statuses {
            let index = status.node.to_usize();
            let Some((previous_status, ready_ms)) = previous.get_mut(index) else { continue };
            let previous_ms = previous_status.replace(status).map_or(0, |status| status.time_ms);
            let spans = &mut flagged_spans[index];
            if let Some(open_span) = spans.last_mut().filter(|span| span.end == UnixMs::MAX) {
                open_span.end = status.time_ms;
            }
            if status.is_ready {
                *ready_ms = Some(status.time_ms);
            } else if status.is_recovering_from_loss
                && let Some(loss_ms) = self.find_disk_loss(status.node, *ready_ms, status.time_ms)
            {
                let flagged_until_ms = spans.last().map_or(0, |span| span.end);
                append_span(spans, loss_ms.max(previous_ms).max(flagged_until_ms)..UnixMs::MAX);
            }
        }
        let Self { clock, run_span, epochs, windows, forced_size, .. } = self;
        Self::from_flagged_spans(clock, run_span, epochs, windows, &flagged_spans)
            .with_forced_size(forced_size)
    }

    /// The start of the first disk loss of `node` that ends from `ready_ms` on and starts by `time_ms`.
    /// A joining node has an empty disk from the beginning.
    fn find_disk_loss(
        &self,
        node: NodeIndex,
        ready_ms: Option<UnixMs>,
        time_ms: UnixMs,
    ) -> Option<UnixMs> {
        let is_joining = ready_ms.is_none() && self.epochs[0].node_stakes[node.to_usize()] == 0;
        (self.iter_node_windows(node))
            .filter(|window| window.kind.is_disk_loss() && ready_ms <= Some(window.end_ms))
            .map(|window| window.start_ms)
            .chain(is_joining.then_some(0))
            .filter(|start_ms| *start_ms <= time_ms)
            .min()
    }

    fn from_flagged_spans(
        clock: SlotClock,
        run_span: Range<UnixMs>,
        epochs: Vec<EpochSpan>,
        windows: Vec<FaultWindow>,
        flagged_spans: &[Spans],
    ) -> Self {
        let boundaries: BTreeSet<_> = windows
            .iter()
            .flat_map(|window| [window.start_ms, window.end_ms])
            .chain(epochs.iter().flat_map(|epoch| [epoch.span.start, epoch.span.end]))
            .chain(flagged_spans.iter().flatten().flat_map(|span| [span.start, span.end]))
            .filter(|time_ms| run_span.contains(time_ms))
            .chain([run_span.start, run_span.end])
            .collect();
        let mut nodes = vec![Presence::default(); epochs[0].node_stakes.len()];
        let (mut network, mut outages) = (Presence::default(), Vec::new());
        for (&start_ms, &end_ms) in boundaries.iter().zip(boundaries.iter().skip(1)) {
            let conditions = Conditions::new(&windows, start_ms);
            let active_epochs: Vec<_> =
                epochs.iter().filter(|epoch| epoch.span.contains(&start_ms)).collect();
            let is_flagged = |index: usize| {
                flagged_spans.get(index).is_some_and(|spans| find_span(spans, start_ms).is_some())
            };
            let Some(members) = find_quorum(&conditions, &active_epochs, clock.timing, is_flagged)
            else {
                append_span(&mut outages, start_ms..end_ms);
                for presence in nodes.iter_mut().chain([&mut network]) {
                    presence.extend_exemption(u64::MAX, clock.timing);
                }
                continue;
            };
            network.add_quorum_span(start_ms..end_ms);
            for (index, presence) in nodes.iter_mut().enumerate() {
                match members.binary_search(&index) {
                    Ok(_) if active_epochs.iter().all(|epoch| epoch.node_stakes[index] == 0) => {
                        presence.exemption_ms =
                            presence.exemption_ms.saturating_sub(end_ms - start_ms)
                    }
                    Ok(_) => presence.add_quorum_span(start_ms..end_ms),
                    Err(_) => presence.extend_exemption(end_ms - start_ms, clock.timing),
                }
            }
        }
        Self { clock, run_span, windows, forced_size: None, epochs, nodes, network, outages }
    }

    /// The seconds from time 0 to `time_ms`.
    pub fn get_elapsed_s(&self, time_ms: UnixMs) -> f64 {
        (time_ms as f64 - self.run_span.start as f64) / 1e3
    }

    /// The duration of a slot.
    pub fn get_slot_ms(&self) -> u64 {
        self.clock.timing.slot_ms()
    }

    /// All nodes.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        (0..self.nodes.len() as u32).map(NodeIndex)
    }

    /// The stake of each node in the latest epoch that has started at `time_ms`.
    pub fn get_node_stakes(&self, time_ms: UnixMs) -> &[u64] {
        let epoch = self.epochs.iter().rfind(|epoch| epoch.span.start <= time_ms);
        epoch.or(self.epochs.first()).map_or(&[], |epoch| &epoch.node_stakes)
    }

    /// The time for which `node` has stake.
    pub fn get_membership_span(&self, node: NodeIndex) -> Range<UnixMs> {
        let epochs =
            self.epochs.iter().filter(|epoch| epoch.node_stakes.get(node.to_usize()) > Some(&0));
        let spans = epochs.map(|epoch| epoch.span.clone());
        spans.reduce(|first, last| first.start..last.end).unwrap_or_default()
    }

    /// Whether the distinct `nodes` hold more than a third of stake in some epoch.
    pub fn exceeds_one_third(&self, nodes: impl Iterator<Item = NodeIndex>) -> bool {
        let nodes: Vec<_> = nodes.collect();
        self.epochs.iter().any(|EpochSpan { node_stakes, .. }| {
            let stake: u64 = nodes.iter().map(|node| node_stakes[node.to_usize()]).sum();
            stake > node_stakes.iter().sum::<u64>() / 3
        })
    }

    /// Whether the distinct `nodes` hold at least two thirds of stake in some epoch.
    pub fn has_two_thirds(&self, nodes: impl Iterator<Item = NodeIndex>) -> bool {
        let nodes: Vec<_> = nodes.collect();
        self.epochs.iter().any(|EpochSpan { node_stakes, .. }| {
            let stake: u64 = nodes.iter().map(|node| node_stakes[node.to_usize()]).sum();
            let total_stake: u64 = node_stakes.iter().sum();
            stake >= total_stake - total_stake / 3
        })
    }

    /// The windows without a quorum.
    pub fn get_outages(&self) -> &[Range<UnixMs>] {
        &self.outages
    }

    /// Whether the run ends without a quorum although all its faults have ended, which takes flagged
    /// nodes with over a third of stake.
    pub fn ends_in_halt(&self) -> bool {
        self.outages.last().is_some_and(|outage| outage.end == self.run_span.end)
            && self.windows.iter().all(|window| window.end_ms < self.run_span.end)
    }

    /// The spans in which `node` is a healthy member of a connected quorum.
    pub fn get_quorum_spans(&self, node: NodeIndex) -> &[Range<UnixMs>] {
        self.nodes.get(node.to_usize()).map_or(&[], |presence| &presence.quorum_spans)
    }

    /// The spans in which the lag of `node` is checked. A node that returns to the quorum is exempt
    /// for as long as it was away, at most [`MAX_RECOVERY_SLOTS`], and for all of them after an
    /// outage.
    pub fn get_checked_spans(&self, node: NodeIndex) -> &[Range<UnixMs>] {
        self.nodes.get(node.to_usize()).map_or(&[], |presence| &presence.checked_spans)
    }

    /// The spans in which the network's finality is checked: all but the outages and the
    /// [`MAX_RECOVERY_SLOTS`] after each.
    pub fn get_network_checked_spans(&self) -> &[Range<UnixMs>] {
        &self.network.checked_spans
    }

    /// Whether `node` is a healthy member of a connected quorum at `time_ms`.
    pub fn is_in_quorum(&self, node: NodeIndex, time_ms: UnixMs) -> bool {
        find_span(self.get_quorum_spans(node), time_ms).is_some()
    }

    /// Whether `node` has a fault at the end of the run, or is still exempt after one.
    pub fn is_exempt_at_end(&self, node: NodeIndex) -> bool {
        let last_ms = self.run_span.end - 1;
        self.nodes[node.to_usize()].exemption_ms > 0
            || (self.is_in_quorum(node, last_ms)
                && !self.is_checked_between(node, last_ms, last_ms))
    }

    /// Whether one checked span of `node` contains both times.
    pub fn is_checked_between(&self, node: NodeIndex, start_ms: UnixMs, end_ms: UnixMs) -> bool {
        find_span(self.get_checked_spans(node), start_ms).is_some_and(|span| span.contains(&end_ms))
    }

    /// The end of the first `duration_ms` after `start_ms` without an outage, if the run has one.
    pub fn find_quorum_deadline(&self, start_ms: UnixMs, duration_ms: u64) -> Option<UnixMs> {
        self.network.quorum_spans.iter().find_map(|span| {
            let deadline_ms = span.start.max(start_ms).saturating_add(duration_ms);
            (deadline_ms <= span.end).then_some(deadline_ms)
        })
    }

    /// The faults that target `node`.
    pub fn iter_node_windows(&self, node: NodeIndex) -> impl Iterator<Item = &FaultWindow> {
        self.windows.iter().filter(move |window| window.nodes.contains(&node))
    }

    /// Whether `node` is never the target of a `byzantine` fault.
    pub fn is_honest(&self, node: NodeIndex) -> bool {
        !self.windows.iter().any(|window| {
            matches!(window.kind, FaultKind::Byzantine { .. }) && window.nodes.contains(&node)
        })
    }
}
