"""Checks when a request with `wait_ms` ends."""

from collections.abc import Iterator

from ..analysis import Analysis
from ..records import SLOT_MS, Query
from ..timeline import Interval
from .answers import describe_query

MAX_WAKEUP_DELAY_MS = SLOT_MS
MAX_ISOLATED_WAIT_MS = SLOT_MS + 2000
"""A slot without a quorum, after the time to inject the partition and to detect silent peers."""


def measure_isolation_ms(analysis: Analysis, query: Query) -> int:
    """Return the longest part of `query` in which one partition cut its node from a quorum."""
    durations_ms = [0]
    for fault in analysis.history.faults:
        span = Interval(max(fault.start_ms, query.sent_ms), min(fault.end_ms, query.answered_ms))
        if (
            fault.kind != "partition"
            or query.node not in analysis.nodes
            or span.end_ms <= span.start_ms
        ):
            continue
        is_target = query.node in fault.nodes
        side = [node for node in analysis.nodes if (node in fault.nodes) == is_target]
        sets = [item for time_ms in span for item in analysis.run.find_active_sets(time_ms)]
        if not any(item.has_quorum(side) for item in sets):
            durations_ms.append(span.end_ms - span.start_ms)
    return max(durations_ms)


def check_waits(analysis: Analysis) -> Iterator[str]:
    for query in analysis.history.queries:
        if not query.wait_ms:
            continue
        span = Interval(query.sent_ms, query.answered_ms)
        duration_ms = span.end_ms - span.start_ms
        description = f"{describe_query(analysis, query)} after a wait of {duration_ms} ms"
        if query.answer.status in ("pending", "unknown") and duration_ms < query.wait_ms * 0.99:
            yield f"{description}, expected {query.wait_ms} ms"
        if analysis.find_faults(query.node, frozenset({"pause"}), span):
            continue
        if (isolation_ms := measure_isolation_ms(analysis, query)) > MAX_ISOLATED_WAIT_MS:
            yield f"{description}, {isolation_ms} ms of it without a quorum"
        height = analysis.get_reported_height(query.node, span.end_ms - MAX_WAKEUP_DELAY_MS)
        inclusion = analysis.inclusions.get(query.key)
        if inclusion and inclusion[0].height <= height and duration_ms > MAX_WAKEUP_DELAY_MS:
            yield f"{description}, over a slot after it had reported that block"
