"""Checks that a node without `sync_progress` has its whole history."""

from bisect import bisect_left
from collections.abc import Iterator

from ..analysis import Analysis
from ..records import RESTART_KINDS, NodeStatus, Query
from ..timeline import Interval
from .answers import describe_query
from .expiry import PUBLICATION_DELAY_MS


def list_backfill_refusals(analysis: Analysis) -> Iterator[tuple[Query, list[NodeStatus]]]:
    """Yield each read that a ready node answered with `syncing`, and the statuses around it."""
    send_times = [[sample.sent_ms for sample in samples] for samples in analysis.samples]
    for query in analysis.history.queries:
        if not query.answer.error or query.answer.error.code != "syncing":
            continue
        times = send_times[query.node]
        first_index = bisect_left(times, query.sent_ms - PUBLICATION_DELAY_MS) - 1
        last_index = bisect_left(times, query.answered_ms + PUBLICATION_DELAY_MS)
        if first_index < 0 or last_index == len(times):
            continue
        samples = analysis.samples[query.node][first_index : last_index + 1]
        span = Interval(samples[0].sent_ms, samples[-1].answered_ms)
        is_ready = all(sample.is_ready() for sample in samples)
        if is_ready and not analysis.find_faults(query.node, RESTART_KINDS, span):
            yield query, [sample.status for sample in samples if sample.status]


def check_backfill(analysis: Analysis) -> Iterator[str]:
    """`statuses` and `freshness` check the other answers during a backfill."""
    for query, statuses in list_backfill_refusals(analysis):
        if not any(status.sync_progress for status in statuses):
            yield f"{describe_query(analysis, query)} while it was ready without sync_progress"
