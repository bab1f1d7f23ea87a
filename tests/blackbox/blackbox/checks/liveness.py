"""Checks the time bounds on finality lag, recovery and restarts."""

from collections.abc import Iterator
from itertools import pairwise

from ..analysis import Analysis
from ..records import DISK_LOSS_KINDS, RESTART_KINDS, SLOT_MS, AuditVote, Sample
from ..timeline import Interval, find_memberships

MAX_LAG_SLOTS = 3
MAX_SLOTS_WITHOUT_VOTE = 5
MAX_RECOVERY_MS = 4 * SLOT_MS
MAX_RESTART_MS = 10 * SLOT_MS
MAX_UNAVAILABLE_MS = 3 * SLOT_MS


def find_ready_samples(analysis: Analysis, node: int, span: Interval) -> list[Sample]:
    return [
        sample
        for sample in analysis.samples[node]
        if span.start_ms <= sample.sent_ms
        and sample.answered_ms <= span.end_ms
        and sample.is_ready()
    ]


def is_restarting(analysis: Analysis, node: int, kinds: frozenset[str], time_ms: int) -> bool:
    """Return whether `node` has not been ready between a fault of `kinds` and `time_ms`."""
    return any(
        not find_ready_samples(analysis, node, Interval(fault.end_ms, time_ms))
        for fault in analysis.find_faults(node, kinds, Interval(0, time_ms))
    )


def find_stable_intervals(analysis: Analysis, node: int) -> list[Interval]:
    """Return when the bounds apply to `node`: from 4 slots after it joins the quorum.

    After a restart they apply from its first `ready` status if that is later, but after 10 slots
    at the latest.
    """
    intervals = []
    for membership in find_memberships(analysis.segments, node):
        joined_ms, end_ms = membership
        start_ms = joined_ms + (MAX_RECOVERY_MS if joined_ms > analysis.run.start_ms else 0)
        if is_restarting(analysis, node, RESTART_KINDS, joined_ms):
            ready_times = [
                sample.sent_ms for sample in find_ready_samples(analysis, node, membership)
            ]
            start_ms = max(start_ms, min([joined_ms + MAX_RESTART_MS, *ready_times]))
        if start_ms < end_ms:
            intervals.append(Interval(start_ms, end_ms))
    return intervals


def measure_lags(analysis: Analysis) -> Iterator[tuple[Sample, int]]:
    """Yield the larger of the lag behind the head and the lag behind the client's clock."""
    for node in analysis.nodes:
        for interval in find_stable_intervals(analysis, node):
            for sample in find_ready_samples(analysis, node, interval):
                assert sample.status
                finalized = sample.status.finalized
                clock_lag = analysis.run.get_slot(sample.sent_ms) - finalized.checkpoint_slot
                yield sample, max(sample.status.head.slot - finalized.slot, clock_lag)


def check_lag(analysis: Analysis) -> Iterator[str]:
    for sample, lag in measure_lags(analysis):
        if lag > MAX_LAG_SLOTS:
            yield f"node {sample.node} had lag {lag} at {analysis.format_time(sample.sent_ms)}"


def check_availability(analysis: Analysis) -> Iterator[str]:
    for node in analysis.nodes:
        for joined_ms, end_ms in find_memberships(analysis.segments, node):
            span = Interval(joined_ms, joined_ms + MAX_RESTART_MS)
            if span.end_ms <= end_ms and not find_ready_samples(analysis, node, span):
                yield f"node {node} was not ready 10 slots after {analysis.format_time(joined_ms)}"
        for interval in find_stable_intervals(analysis, node):
            times = [sample.answered_ms for sample in find_ready_samples(analysis, node, interval)]
            for earlier_ms, later_ms in pairwise([interval.start_ms, *times, interval.end_ms]):
                if later_ms - earlier_ms > MAX_UNAVAILABLE_MS:
                    yield (
                        f"node {node} gave no ready status for {later_ms - earlier_ms} ms "
                        f"from {analysis.format_time(earlier_ms)}"
                    )


def check_participation(analysis: Analysis) -> Iterator[str]:
    """Every validator of a stable node keeps voting."""
    run = analysis.run
    voted_slots: list[set[int]] = [set() for _ in run.validator_nodes]
    for entry in analysis.history.audit_entries:
        if isinstance(entry, AuditVote):
            for validator in entry.validators:
                voted_slots[validator].add(entry.slot)
    stable_intervals = [find_stable_intervals(analysis, node) for node in analysis.nodes]
    for validator, node in enumerate(run.validator_nodes):
        for interval in stable_intervals[node]:
            first_slot, last_slot = map(run.get_slot, interval)
            slots = sorted(slot for slot in voted_slots[validator] if first_slot < slot < last_slot)
            for earlier_slot, later_slot in pairwise([first_slot, *slots, last_slot]):
                if later_slot - earlier_slot - 1 > MAX_SLOTS_WITHOUT_VOTE:
                    yield (
                        f"validator {validator} of the stable node {node} signed no vote "
                        f"between slots {earlier_slot} and {later_slot}"
                    )


def measure_recoveries(analysis: Analysis) -> Iterator[tuple[int, Interval]]:
    """Yield each node's time from the return of a quorum until it finalizes a later slot.

    The interval ends early if the node leaves the quorum. A node that is recovering from disk
    loss has the bound of `check_availability` instead.
    """
    heal_times = {segment.end_ms for segment in analysis.segments if not segment.quorum}
    for node in analysis.nodes:
        for start_ms, end_ms in find_memberships(analysis.segments, node):
            if start_ms not in heal_times or is_restarting(
                analysis, node, DISK_LOSS_KINDS, start_ms
            ):
                continue
            heal_slot = analysis.run.get_slot(start_ms)
            times = [
                sample.answered_ms
                for sample in analysis.samples[node]
                if sample.status and sample.status.finalized.checkpoint_slot > heal_slot
            ]
            yield node, Interval(start_ms, min([end_ms, *times]))


def check_recovery(analysis: Analysis) -> Iterator[str]:
    for node, (start_ms, end_ms) in measure_recoveries(analysis):
        if end_ms - start_ms > MAX_RECOVERY_MS:
            yield (
                f"node {node} finalized no later slot for {end_ms - start_ms} ms after the "
                f"quorum returned at {analysis.format_time(start_ms)}"
            )


def check_catch_up(analysis: Analysis) -> Iterator[str]:
    """A restarted node is ready only with everything that any node finalized before its start."""
    for fault in analysis.history.faults:
        if fault.kind not in RESTART_KINDS:
            continue
        height = max(analysis.get_reported_height(node, fault.end_ms) for node in analysis.nodes)
        span = Interval(fault.end_ms, analysis.segments[-1].end_ms)
        for node in fault.nodes:
            for sample in find_ready_samples(analysis, node, span)[:1]:
                if sample.status and sample.status.finalized.height < height:
                    yield (
                        f"node {node} was ready at {analysis.format_time(sample.sent_ms)} below "
                        f"height {height}, which was finalized before its start"
                    )
