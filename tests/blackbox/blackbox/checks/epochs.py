"""Checks that the validator set changes exactly as its operators decided, and in time."""

from collections.abc import Iterator

from ..analysis import Analysis
from ..records import SLOT_MS
from ..timeline import Interval, find_checked_intervals, measure_overlap_ms
from .receipts import ReceiptVerifier

MAX_HANDOVER_MS = 8 * SLOT_MS
"""The terminal block and then the new epoch each need a slot to start, and may lag by 3."""


def check_epochs(analysis: Analysis) -> Iterator[str]:
    sets = analysis.run.validator_sets
    summaries = [(len(item.validator_nodes), str(sum(item.node_stakes))) for item in sets]
    for sample in analysis.history.samples:
        if (status := sample.status) is None:
            continue
        if status.epoch >= len(sets) or sample.answered_ms < sets[status.epoch].submitted_ms:
            yield f"node {sample.node} entered epoch {status.epoch} without an accepted change"
        elif (status.validator_count, status.total_stake) != summaries[status.epoch]:
            yield f"node {sample.node} reported {status}, expected {summaries[status.epoch]}"
    checked_intervals = find_checked_intervals(analysis.segments, None)
    for epoch, validator_set in enumerate(sets[1:], 1):
        span = Interval(validator_set.submitted_ms, analysis.find_epoch_start_ms(epoch))
        if measure_overlap_ms(checked_intervals, span) > MAX_HANDOVER_MS:
            yield f"epoch {epoch} had no finality 8 slots after {analysis.format_time(span[0])}"


def check_handovers(analysis: Analysis) -> Iterator[str]:
    verifier = ReceiptVerifier(analysis)
    for node, handovers in analysis.history.handovers.items():
        if defect := verifier.find_handover_defect(handovers, len(analysis.run.validator_sets) - 1):
            yield f"/v1/handovers of node {node} {defect}"


def check_block_limits(analysis: Analysis) -> Iterator[str]:
    for height, block in analysis.chain.items():
        if block.payment_count > (limit := analysis.get_block_limit(height)):
            yield f"height {height} has {block.payment_count} payments, over its limit of {limit}"


def check_retirement(analysis: Analysis) -> Iterator[str]:
    """A leaving node is killed once it says `may_stop`, so `inclusion` checks its payments."""
    sets = analysis.run.validator_sets
    for sample in (*analysis.history.samples, *analysis.history.stop_samples):
        if not sample.status or not sample.may_stop() or sample.node not in analysis.nodes:
            continue
        epoch = sample.status.finalized.epoch
        stakes = [item.node_stakes[sample.node] for item in sets[: epoch + 1]]
        if stakes[-1] or not any(stakes):
            yield (
                f"node {sample.node} reported may_stop at {analysis.format_time(sample.sent_ms)} "
                f"with finality in epoch {epoch}, before it had left the set"
            )
