"""Checks that all nodes serve one valid chain, which only grows."""

from collections.abc import Iterator

from msgspec.structs import replace

from ..analysis import Analysis
from ..payments import MAX_EXPIRY_DISTANCE_SLOTS, encode_body
from ..records import DISK_LOSS_KINDS, SLOT_MS
from ..timeline import Interval
from ..workload import MERCHANT_ACCOUNT
from .liveness import find_stable_intervals

MAX_STREAM_DELAY_MS = 3 * SLOT_MS


def check_agreement(analysis: Analysis) -> Iterator[str]:
    history, chain = analysis.history, analysis.chain
    claims: set[tuple[int, int, str | None]] = set()
    for delivery in history.deliveries:
        block = history.blocks_by_digest[delivery.digest]
        claims.add((delivery.node, delivery.height, block.root))
        if delivery.source != "recipient_stream" and block != chain[delivery.height]:
            yield f"node {delivery.node} served different contents for height {delivery.height}"
    for sample in history.samples:
        if sample.status:
            claims.add((sample.node, sample.status.finalized.height, sample.status.finalized.root))
    for query in history.queries:
        if query.route == "block" and query.http_status == 200:
            claims.add((query.node, int(query.key), query.answer.root))
    roots: dict[int, str | None] = {height: block.root for height, block in chain.items()}
    for node, height, root in sorted(claims, key=str):
        if roots.setdefault(height, root) != root:
            yield f"node {node} finalized {root} at height {height}, another node {roots[height]}"
    for height, block in chain.items():
        parent = chain.get(height - 1)
        if block.height != height:
            yield f"the block served for height {height} has height {block.height}"
        if parent and (block.parent_root != parent.root or block.slot <= parent.slot):
            yield f"the block at height {height} does not extend the block below it"


def check_growth(analysis: Analysis) -> Iterator[str]:
    """A height may fall only between a disk loss and the node's next `ready` status."""
    for node, samples in enumerate(analysis.samples):
        last_ready_ms = 0
        for sample in samples:
            if sample.status is None:
                continue
            height = sample.status.finalized.height
            earlier_height = analysis.get_reported_height(node, sample.sent_ms)
            span = Interval(last_ready_ms, sample.answered_ms)
            if height < earlier_height and (
                sample.is_ready() or not analysis.find_faults(node, DISK_LOSS_KINDS, span)
            ):
                yield (
                    f"node {node} ({sample.status.sync_state}) fell from finalized height "
                    f"{earlier_height} to {height} at {analysis.format_time(sample.sent_ms)}"
                )
            if sample.is_ready():
                last_ready_ms = sample.sent_ms


def check_isolation(analysis: Analysis) -> Iterator[str]:
    """A side of a partition with less than two thirds of stake finalizes no new slot.

    The injection and the removal of the partition may each take up to a slot.
    """
    for fault in analysis.history.faults:
        if fault.kind != "partition":
            continue
        last_slot = analysis.run.get_slot(fault.start_ms + SLOT_MS)
        sets = [
            item
            for time_ms in (*range(fault.start_ms, fault.end_ms, SLOT_MS), fault.end_ms)
            for item in analysis.run.find_active_sets(time_ms)
        ]
        for side in (set(fault.nodes), set(analysis.nodes) - set(fault.nodes)):
            if any(item.has_quorum(side) for item in sets):
                continue
            slots = [
                sample.status.finalized.checkpoint_slot
                for node in side
                for sample in analysis.samples[node]
                if sample.status and sample.answered_ms < fault.end_ms - SLOT_MS
            ]
            if max(slots, default=0) > last_slot:
                yield f"the partitioned nodes {sorted(side)} finalized slot {max(slots)}"


def find_stalled_streams(analysis: Analysis) -> Iterator[str]:
    """A stable node, also a leaving one, streams each height within 3 slots of reporting it."""
    for node in analysis.nodes:
        events = [
            delivery
            for delivery in analysis.history.deliveries
            if (delivery.node, delivery.source) == (node, "stream")
        ]
        for start_ms, end_ms in find_stable_intervals(analysis, node):
            for time_ms in range(end_ms, start_ms + MAX_STREAM_DELAY_MS, -SLOT_MS):
                expected_height = analysis.get_reported_height(node, time_ms - MAX_STREAM_DELAY_MS)
                heights = (event.height for event in events if event.received_ms <= time_ms)
                if max(heights, default=0) < expected_height:
                    yield (
                        f"the stream of node {node} lacked height {expected_height} "
                        f"at {analysis.format_time(time_ms)}"
                    )


def check_streams(analysis: Analysis) -> Iterator[str]:
    yield from find_stalled_streams(analysis)
    streamed_heights = dict.fromkeys(analysis.run.list_servers(), 0)
    for delivery in analysis.history.deliveries:
        node, height = delivery.node, delivery.height
        if height != delivery.expected_height:
            yield f"node {node} streamed height {height}, expected {delivery.expected_height}"
        if delivery.source == "stream":
            streamed_heights[node] = height
        if delivery.source == "recipient_stream" and (block := analysis.chain.get(height)):
            entries = [entry for entry in block.payments if entry.recipient == MERCHANT_ACCOUNT]
            if analysis.history.blocks_by_digest[delivery.digest] != replace(
                block, payments=entries
            ):
                yield f"node {node} filtered height {height} incorrectly by recipient"
    deadline_ms = (
        max((segment.end_ms for segment in analysis.segments), default=0) - MAX_STREAM_DELAY_MS
    )
    for node, height in streamed_heights.items():
        has_left = node in analysis.nodes and not analysis.run.validator_sets[-1].node_stakes[node]
        reported_height = analysis.get_reported_height(node, deadline_ms)
        if height < reported_height and not has_left:
            yield f"the stream of node {node} stopped at height {height} of {reported_height}"


def check_execution(analysis: Analysis) -> Iterator[str]:
    included_ids = set()
    for height, block in analysis.chain.items():
        entries = analysis.list_block_entries(height)
        if block.payment_count != len(entries):
            yield f"height {height} shows {len(entries)} of {block.payment_count} payments"
        for entry_id, entry in entries:
            if entry_id in included_ids:
                yield f"payment {entry_id} is included again at height {height}"
            included_ids.add(entry_id)
            if not 0 <= entry.expiry_slot - block.slot <= MAX_EXPIRY_DISTANCE_SLOTS:
                yield f"payment {entry_id} is outside its expiry window in slot {block.slot}"
        for entry in block.payments:
            payment = analysis.find_payment(entry.id)
            if payment is None or encode_body(payment) != encode_body(entry):
                yield f"height {height} holds {entry}, which no client sent"
    yield from analysis.wrong_outcomes
