"""Checks that a node acknowledges a payment only if a quorum can hold it."""

from collections.abc import Iterator

from ..analysis import Analysis
from ..records import RESTART_KINDS, Fault
from ..timeline import Interval

INJECTION_DELAY_MS = 2000
"""A bound on the time between a fault's recorded start or end and its effect."""


def is_separated(fault: Fault, node: int, peer: int) -> bool:
    if fault.kind == "partition":
        return (node in fault.nodes) != (peer in fault.nodes)
    return peer in fault.nodes


def check_replication(analysis: Analysis) -> Iterator[str]:
    kinds = {"partition", "pause", *RESTART_KINDS}
    faults = [fault for fault in analysis.history.faults if fault.kind in kinds]
    isolations: list[list[Interval]] = [[] for _ in analysis.samples]
    for start_ms, end_ms, _ in analysis.segments:
        active = [fault for fault in faults if fault.start_ms <= start_ms < fault.end_ms]
        for node in analysis.nodes:
            reachable_nodes = [
                peer
                for peer in analysis.nodes
                if not any(is_separated(fault, node, peer) for fault in active)
            ]
            if any(item.can_acknowledge(reachable_nodes) for item in analysis.run.validator_sets):
                continue
            first_ms = max(fault.start_ms for fault in active) + INJECTION_DELAY_MS
            last_ms = min(fault.end_ms for fault in active) - INJECTION_DELAY_MS
            # A node that was paused reads its fault file only after it resumes.
            pauses = analysis.find_faults(node, frozenset({"pause"}), Interval(0, end_ms - 1))
            first_ms = max([first_ms, *(pause.end_ms + INJECTION_DELAY_MS for pause in pauses)])
            if first_ms < last_ms and (first_ms, last_ms) not in isolations[node]:
                isolations[node].append(Interval(first_ms, last_ms))
    for submission in analysis.history.submissions:
        for attempt in submission.attempts:
            if attempt.outcome == "pending" and any(
                start_ms <= submission.scheduled_ms and attempt.answered_ms <= end_ms
                for start_ms, end_ms in isolations[attempt.node]
            ):
                yield (
                    f"node {attempt.node} acknowledged payment {submission.id} at "
                    f"{analysis.format_time(attempt.answered_ms)}, "
                    "but reached too few nodes"
                )
