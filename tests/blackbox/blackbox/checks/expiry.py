"""Checks that no node says `expired` before it has finalized a block that decides the payment."""

from bisect import bisect_left
from collections.abc import Iterator
from typing import NamedTuple

from ..analysis import Analysis
from .answers import get_expiry_slot

# A node's routes need not show a new block in the same instant.
PUBLICATION_DELAY_MS = 250


class ExpiryClaim(NamedTuple):
    """An answer that needs a finalized block at or after the payment's expiry slot."""

    node: int
    answered_ms: int
    payment_id: str


def list_expiry_claims(analysis: Analysis) -> Iterator[ExpiryClaim]:
    for query in analysis.history.queries:
        if query.answer.status == "expired":
            yield ExpiryClaim(query.node, query.answered_ms, query.key)
    for submission in analysis.history.submissions:
        for attempt in submission.attempts:
            if attempt.outcome == "expired":
                yield ExpiryClaim(attempt.node, attempt.answered_ms, submission.id)


def index_tip_reads(analysis: Analysis) -> list[list[tuple[int, int]]]:
    """Return for each node the send times of its balance reads, each with the slot of its tip."""
    reads: list[list[tuple[int, int]]] = [[] for _ in analysis.samples]
    for query in analysis.history.queries:
        if query.route == "account" and query.answer.height in analysis.chain:
            reads[query.node].append((query.sent_ms, analysis.chain[query.answer.height].slot))
    return [sorted(node_reads) for node_reads in reads]


def check_expiry(analysis: Analysis) -> Iterator[str]:
    tip_reads = index_tip_reads(analysis)
    block_slots = sorted(block.slot for block in analysis.chain.values())
    for node, answered_ms, payment_id in list_expiry_claims(analysis):
        expiry_slot = get_expiry_slot(payment_id)
        deciding_slot = next((slot for slot in block_slots if slot >= expiry_slot), expiry_slot)
        index = bisect_left(tip_reads[node], (answered_ms + PUBLICATION_DELAY_MS, 0))
        next_tip_slots = [slot for _, slot in tip_reads[node][index : index + 1]]
        if min([analysis.run.get_slot(answered_ms), *next_tip_slots]) < deciding_slot:
            yield (
                f"node {node} answered expired for payment {payment_id} at "
                f"{analysis.format_time(answered_ms)}, before it finalized slot {deciding_slot}"
            )
