//! Check 6: a payment that an honest node acknowledged is in a finalized block after
//! [`MAX_INCLUSION_SLOTS`] consecutive slots with a connected quorum, unless it expires earlier.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_types::{Height, NodeIndex, UnixMs};

use super::{Check, PaymentResult, Violation, ViolationList};
use crate::{
    history::{BlockSample, PaymentState},
    timeline::Timeline,
};

/// The limit from an acknowledgement to finality, in slots with a connected quorum.
pub const MAX_INCLUSION_SLOTS: u64 = 5;

/// The result of [`check_inclusion`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inclusion {
    /// The payments that exceeded the limit, whether or not they were finalized later.
    pub overdue_count: u64,
    /// Those of them that expired.
    pub overdue_expired_count: u64,
    /// The overdue payments.
    pub violations: Vec<Violation>,
}

/// The first honest acknowledgement of `result` and its deadline, if the limit applies to it.
fn find_deadline(
    result: &PaymentResult,
    timeline: &Timeline,
) -> Option<(NodeIndex, UnixMs, UnixMs)> {
    let (node, acknowledged_ms) = result.find_honest_acknowledgement(timeline)?;
    let timeout_ms = MAX_INCLUSION_SLOTS * timeline.get_slot_ms();
    let deadline_ms = timeline.find_quorum_deadline(acknowledged_ms, timeout_ms)?;
    (timeline.clock.get_slot(deadline_ms) <= result.submission.id.get_expiry_slot()).then_some((
        node,
        acknowledged_ms,
        deadline_ms,
    ))
}

/// Whether the quorum before `deadline_ms` may lack every replica: disks were lost around an outage,
/// and those nodes and the absent ones include `entry_node` and hold the stake of an
/// acknowledgement for more than a slot.
fn may_lack_replicas(
    timeline: &Timeline,
    entry_node: NodeIndex,
    acknowledged_ms: UnixMs,
    deadline_ms: UnixMs,
) -> bool {
    let overlaps = |start_ms, end_ms| start_ms < deadline_ms && acknowledged_ms <= end_ms;
    let has_lost_disk = |node| {
        (timeline.iter_node_windows(node))
            .any(|window| window.kind.is_disk_loss() && overlaps(window.start_ms, window.end_ms))
    };
    let start_ms = deadline_ms - MAX_INCLUSION_SLOTS * timeline.get_slot_ms();
    let sum_absent_ms = || -> u64 {
        let spans = timeline.iter_nodes().flat_map(|node| timeline.get_quorum_spans(node));
        let bounds = spans.flat_map(|span| [span.start, span.end]).chain([start_ms, deadline_ms]);
        let times: BTreeSet<_> = bounds.map(|time| time.clamp(start_ms, deadline_ms)).collect();
        let are_holders_absent = |time_ms| {
            let is_unavailable =
                |node: &NodeIndex| has_lost_disk(*node) || !timeline.is_in_quorum(*node, time_ms);
            let nodes = timeline.iter_nodes().filter(is_unavailable);
            is_unavailable(&entry_node)
                && match timeline.is_sampled() {
                    true => timeline.exceeds_one_third(nodes),
                    false => timeline.has_two_thirds(nodes),
                }
        };
        let periods = times.iter().zip(times.iter().skip(1));
        periods
            .filter(|(start, _)| are_holders_absent(**start))
            .map(|(start, end)| end - start)
            .sum()
    };
    timeline.get_outages().iter().any(|outage| overlaps(outage.start, outage.end))
        && timeline.iter_nodes().any(has_lost_disk)
        && sum_absent_ms() > timeline.get_slot_ms()
}

/// A block counts as finalized from the first report of an honest node in `blocks`.
pub fn check_inclusion(
    results: &[PaymentResult],
    blocks: &[BlockSample],
    timeline: &Timeline,
) -> Inclusion {
    let mut finality_times = BTreeMap::new();
    for block in
        blocks.iter().filter(|item| item.height > Height(0) && timeline.is_honest(item.node))
    {
        let time_ms = finality_times.entry(block.height).or_insert(block.time_ms);
        *time_ms = block.time_ms.min(*time_ms);
    }
    let mut inclusion = Inclusion::default();
    let mut violations = ViolationList::new(Check::Inclusion);
    for result in results {
        let Some((node, acknowledged_ms, deadline_ms)) = find_deadline(result, timeline) else {
            continue;
        };
        let outcome = match finality_times.get(&result.height) {
            Some(&time_ms) if time_ms <= deadline_ms => continue,
            _ if may_lack_replicas(timeline, node, acknowledged_ms, deadline_ms) => continue,
            Some(&time_ms) => format!("was finalized at {:.1} s", timeline.get_elapsed_s(time_ms)),
            None => "is in no finalized block".to_owned(),
        };
        inclusion.overdue_count += 1;
        inclusion.overdue_expired_count += u64::from(result.state == PaymentState::Expired);
        violations.push(format!(
            "payment {}, acknowledged by node {node} at {:.1} s, {outcome}; limit {:.1} s, after \
             {MAX_INCLUSION_SLOTS} slots with a quorum",
            result.submission.id,
            timeline.get_elapsed_s(acknowledged_ms),
            timeline.get_elapsed_s(deadline_ms)
        ));
    }
    Inclusion { violations: violations.into_vec(), ..inclusion }
}
