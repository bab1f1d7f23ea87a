"""Checks that a stale node answers with the facts of its finalized chain, and with nothing else."""

from bisect import bisect_left
from collections.abc import Iterator

from ..analysis import Analysis
from ..records import RESTART_KINDS, Attempt, Query
from ..timeline import Interval
from .answers import describe_query
from .expiry import PUBLICATION_DELAY_MS
from .liveness import MAX_LAG_SLOTS

TIP_READS = {("account", 200), ("lane", 200), ("supply", 200), ("block", 404)}


def list_tip_claims(analysis: Analysis) -> Iterator[Query | Attempt]:
    """Yield the answers that a later finalized block can contradict."""
    for query in analysis.history.queries:
        is_tip_read = (query.route, query.http_status) in TIP_READS
        if is_tip_read or query.answer.status in ("pending", "unknown"):
            yield query
    for submission in analysis.history.submissions:
        yield from (attempt for attempt in submission.attempts if attempt.outcome == "pending")


def find_fact_height(analysis: Analysis, query: Query) -> int | None:
    if query.route == "block":
        return int(query.key)
    inclusion = analysis.inclusions.get(query.key)
    return inclusion[0].height if inclusion else None


def check_staleness(analysis: Analysis) -> Iterator[str]:
    """A later status of the same process is an upper bound for the checkpoint at an answer."""
    send_times = [[sample.sent_ms for sample in samples] for samples in analysis.samples]
    for claim in list_tip_claims(analysis):
        index = bisect_left(send_times[claim.node], claim.answered_ms + PUBLICATION_DELAY_MS)
        for sample in analysis.samples[claim.node][index : index + 1]:
            if sample.status is None:
                continue
            slot = analysis.get_earliest_slot(claim.node, claim.sent_ms)
            lag = slot - sample.status.finalized.checkpoint_slot
            span = Interval(claim.sent_ms, sample.answered_ms)
            if lag > MAX_LAG_SLOTS and not analysis.find_faults(claim.node, RESTART_KINDS, span):
                yield f"{claim} was answered with lag {lag} at {analysis.format_time(span[0])}"
    for query in analysis.history.queries:
        if query.answer.error and query.answer.error.code == "no_finality":
            height = find_fact_height(analysis, query)
            if height and height <= analysis.get_reported_height(query.node, query.sent_ms):
                yield f"{describe_query(analysis, query)} after it had finalized height {height}"
    for payment_id, (block, _) in analysis.inclusions.items():
        submission = analysis.submissions.get(payment_id)
        for attempt in submission.attempts if submission else []:
            if attempt.outcome == "no_finality" and (
                block.height <= analysis.get_reported_height(attempt.node, attempt.sent_ms)
            ):
                yield f"payment {payment_id} got {attempt} after that node had finalized it"
