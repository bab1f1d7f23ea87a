"""Derives from the injected faults when each node belonged to a connected quorum.

The nodes report only when their recovery from an injected disk loss ends, which has its own limit.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from itertools import pairwise
from typing import NamedTuple

from .records import DISK_LOSS_KINDS, NEVER_MS, RESTART_KINDS, SLOT_MS, Fault, Run, Sample

MAX_RECOVERY_MS = 4 * SLOT_MS
NODE_FAULT_KINDS = RESTART_KINDS | {"pause", "byzantine"}


class Interval(NamedTuple):
    start_ms: int
    end_ms: int


class Segment(NamedTuple):
    """A time with a constant quorum, which is empty if no side has two thirds of stake."""

    start_ms: int
    end_ms: int
    quorum: frozenset[int]


def find_flagged_intervals(faults: list[Fault], node: int, samples: list[Sample]) -> list[Interval]:
    """Return when `node` had the `data_loss` flag and had not recovered.

    The flag counts only after a disk loss or as the node joins, and until the node is first ready.
    """
    losses = [
        fault
        for fault in faults
        if node in fault.nodes and fault.kind in DISK_LOSS_KINDS | {"absence"}
    ]
    answered_samples = [sample for sample in samples if sample.status]
    times = [0, *(sample.sent_ms for sample in answered_samples), NEVER_MS]
    intervals: list[Interval] = []
    for sample, previous_ms, next_ms in zip(answered_samples, times, times[2:], strict=False):
        if sample.is_ready():
            losses = [fault for fault in losses if fault.end_ms >= sample.sent_ms]
        loss_ms = min((fault.start_ms for fault in losses), default=NEVER_MS)
        if sample.is_recovering_from_loss() and loss_ms <= sample.sent_ms:
            flagged_until_ms = intervals[-1].end_ms if intervals else 0
            intervals.append(Interval(max(loss_ms, previous_ms, flagged_until_ms), next_ms))
    return merge_intervals(intervals)


def find_quorum(
    run: Run, faults: list[Fault], time_ms: int, flagged_nodes: Collection[int] = ()
) -> frozenset[int]:
    """A node with a slow uplink counts as healthy. A handover needs a quorum of both sets.

    `flagged_nodes` can be members, but their stake does not count.
    """
    active_faults = [
        fault
        for fault in faults
        if fault.start_ms <= time_ms < fault.end_ms and fault.kind != "slow_uplink"
    ]
    node_faults = [fault for fault in active_faults if fault.kind in NODE_FAULT_KINDS]
    sides = defaultdict(list)
    for node in range(len(run.api_ports)):
        if not any(node in fault.nodes for fault in node_faults):
            sides[tuple(node in fault.nodes for fault in active_faults)].append(node)
    for side in sides.values():
        intact_nodes = [node for node in side if node not in flagged_nodes]
        if all(item.has_quorum(intact_nodes) for item in run.find_active_sets(time_ms)):
            return frozenset(side)
    return frozenset()


def build_segments(
    run: Run, faults: list[Fault], span: Interval, flagged_intervals: Sequence[list[Interval]] = ()
) -> list[Segment]:
    """`flagged_intervals` has the result of `find_flagged_intervals` for each node."""

    def find_flagged_nodes(time_ms: int) -> set[int]:
        return {
            node
            for node, intervals in enumerate(flagged_intervals)
            if any(start_ms <= time_ms < end_ms for start_ms, end_ms in intervals)
        }

    times = {*span, *(time_ms for fault in faults for time_ms in (fault.start_ms, fault.end_ms))}
    times |= {time_ms for intervals in flagged_intervals for item in intervals for time_ms in item}
    for validator_set in run.validator_sets:
        times |= {validator_set.submitted_ms, validator_set.finalized_ms or span.end_ms}
    return [
        Segment(start_ms, end_ms, find_quorum(run, faults, start_ms, find_flagged_nodes(start_ms)))
        for start_ms, end_ms in pairwise(sorted(times))
        if span.start_ms <= start_ms < span.end_ms
    ]


def merge_intervals(intervals: Iterable[Interval | Segment]) -> list[Interval]:
    """Join the adjacent ones of `intervals`, which are disjoint and in ascending order."""
    merged: list[Interval] = []
    for interval in intervals:
        is_adjacent = merged and merged[-1].end_ms == interval.start_ms
        start_ms = merged.pop().start_ms if is_adjacent else interval.start_ms
        merged.append(Interval(start_ms, interval.end_ms))
    return merged


def measure_overlap_ms(intervals: list[Interval], span: Interval) -> int:
    """Return the total length of the parts of `intervals` inside `span`."""
    return sum(
        max(0, min(end_ms, span.end_ms) - max(start_ms, span.start_ms))
        for start_ms, end_ms in intervals
    )


def find_memberships(segments: list[Segment], node: int) -> list[Interval]:
    """Return the maximal intervals in which `node` is in the quorum."""
    return merge_intervals(segment for segment in segments if node in segment.quorum)


def find_checked_intervals(segments: list[Segment], node: int | None) -> list[Interval]:
    """Return when the lag limit applies to `node`, or to the network if `node` is `None`.

    A node is exempt for as long as it was away, 4 slots at most. An outage exempts all for 4 slots.
    """
    intervals = []
    exemption_ms = 0
    for start_ms, end_ms, quorum in segments:
        if not quorum:
            exemption_ms = MAX_RECOVERY_MS
        elif node is not None and node not in quorum:
            exemption_ms = min(MAX_RECOVERY_MS, exemption_ms + end_ms - start_ms)
        else:
            if start_ms + exemption_ms < end_ms:
                intervals.append(Interval(start_ms + exemption_ms, end_ms))
            exemption_ms = max(0, exemption_ms - (end_ms - start_ms))
    return merge_intervals(intervals)
