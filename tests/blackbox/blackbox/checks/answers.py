"""Checks each answer of the read routes against the finalized chain and the node's status."""

from bisect import bisect_right
from collections.abc import Iterator

from ..analysis import Analysis
from ..records import RESTART_KINDS, TERMINAL_STATUSES, Answer, Query
from ..timeline import Interval


def describe_query(analysis: Analysis, query: Query) -> str:
    return (
        f"node {query.node} answered {query.route} {query.key} at "
        f"{analysis.format_time(query.answered_ms)} with {query.http_status} {query.answer}"
    )


def get_terminal_answer(analysis: Analysis, payment_id: str) -> Answer:
    if payment_id not in analysis.inclusions:
        return Answer(payment_id, "expired")
    block, entry = analysis.inclusions[payment_id]
    reason = entry.decline_code if entry.decline_code == "insufficient_funds" else None
    answer = Answer(payment_id, entry.status, reason, block.slot, block.height, block.root)
    answer.decline_code, answer.operation_index = entry.decline_code, entry.operation_index
    return answer


def get_expiry_slot(payment_id: str) -> int:
    return int(payment_id[:8], 16)


def check_statuses(analysis: Analysis) -> Iterator[str]:
    for query in analysis.history.queries:
        status = query.answer.status
        if query.route != "payment" or query.http_status != 200 or status in ("pending", "unknown"):
            continue
        if query.answer != (expected := get_terminal_answer(analysis, query.key)):
            yield f"{describe_query(analysis, query)}, expected {expected}"


def check_balances(analysis: Analysis) -> Iterator[str]:
    for query in analysis.history.queries:
        if query.route == "account" and query.http_status == 200:
            ledger, answer, height = analysis.ledger, query.answer, query.answer.height or 0
            expected = (
                str(ledger.get_balance(query.key, height)),
                ledger.is_frozen(query.key, height),
                ledger.get_signer_set(query.key, height),
            )
            if (answer.balance, answer.is_frozen, answer.signers) != expected:
                yield f"{describe_query(analysis, query)}, expected {expected}"


def is_stale(analysis: Analysis, query: Query, height: int) -> bool:
    """Return whether the answer contradicts a finalized tip at `height` or above."""
    match query.route, query.http_status:
        case "account" | "lane" | "supply", 200:
            return (query.answer.height or 0) < height
        case "block", 404:
            return int(query.key) <= height
        case ("payment", 200) | ("receipt", 404) if query.key in analysis.inclusions:
            return analysis.inclusions[query.key][0].height <= height
        case "payment", 200 if height in analysis.chain:
            return analysis.chain[height].slot >= get_expiry_slot(query.key)
    return False


def check_freshness(analysis: Analysis) -> Iterator[str]:
    for query in analysis.history.queries:
        if query.answer.status not in TERMINAL_STATUSES:
            height = analysis.get_reported_height(query.node, query.sent_ms)
            if is_stale(analysis, query, height):
                yield f"{describe_query(analysis, query)} after it had reported height {height}"


def check_readiness(analysis: Analysis) -> Iterator[str]:
    """A read between two statuses of one process that are not `ready` must get 503."""
    answer_times = [[sample.answered_ms for sample in samples] for samples in analysis.samples]
    for query in analysis.history.queries:
        if query.http_status == 503 or query.is_final:
            continue
        index = bisect_right(answer_times[query.node], query.sent_ms)
        neighbors = analysis.samples[query.node][max(0, index - 1) : index + 1]
        if len(neighbors) < 2 or neighbors[1].sent_ms < query.answered_ms:
            continue
        if all(sample.status and not sample.is_ready() for sample in neighbors):
            span = Interval(neighbors[0].sent_ms, neighbors[1].answered_ms)
            if not analysis.find_faults(query.node, RESTART_KINDS, span):
                yield f"{describe_query(analysis, query)} while it was not ready"
