"""Checks the time bounds on finality lag, recovery and restarts."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import count, pairwise

from ..analysis import Analysis
from ..records import DISK_LOSS_KINDS, RESTART_KINDS, SLOT_MS, AuditVote, Sample, ValidatorSet
from ..timeline import (
    MAX_RECOVERY_MS,
    Interval,
    find_checked_intervals,
    find_memberships,
    measure_overlap_ms,
)

MAX_LAG_SLOTS = 3
MAX_SLOTS_WITHOUT_VOTE = 5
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


def find_startup_intervals(analysis: Analysis, node: int) -> Iterator[Interval]:
    """Yield the time from each restart of `node` to its first `ready` status or its next kill."""
    run_end_ms = analysis.segments[-1].end_ms
    faults = analysis.find_faults(node, RESTART_KINDS, Interval(0, run_end_ms))
    for fault in faults:
        samples = find_ready_samples(analysis, node, Interval(fault.end_ms, run_end_ms))
        kill_times = [other.start_ms for other in faults if other.end_ms > fault.end_ms]
        ready_ms = samples[0].sent_ms if samples else run_end_ms
        yield Interval(fault.end_ms, min([ready_ms, *kill_times]))


def find_stable_intervals(analysis: Analysis, node: int) -> list[Interval]:
    """Return when the bounds apply to `node`: its checked intervals without its start-ups."""
    startups = list(find_startup_intervals(analysis, node))
    intervals = []
    for start_ms, end_ms in find_checked_intervals(analysis.segments, node):
        ready_times = [startup.end_ms for startup in startups if startup.start_ms <= start_ms]
        if (stable_ms := max([start_ms, *ready_times])) < end_ms:
            intervals.append(Interval(stable_ms, end_ms))
    return intervals


def measure_network_lags(analysis: Analysis) -> Iterator[tuple[Sample, int]]:
    """Yield each quorum member's lag against the latest finality that any node had reported."""
    checked_intervals = find_checked_intervals(analysis.segments, None)
    memberships = [find_memberships(analysis.segments, node) for node in analysis.nodes]
    block_slot = checkpoint_slot = 0
    for sample in sorted(analysis.history.samples, key=lambda sample: sample.answered_ms):
        if not sample.status or sample.node not in analysis.nodes:
            continue
        block_slot = max(block_slot, sample.status.finalized.slot)
        checkpoint_slot = max(checkpoint_slot, sample.status.finalized.checkpoint_slot)
        if all(
            any(start_ms <= sample.sent_ms < end_ms for start_ms, end_ms in intervals)
            for intervals in (checked_intervals, memberships[sample.node])
        ):
            clock_lag = analysis.run.get_slot(sample.sent_ms) - checkpoint_slot
            yield sample, max(sample.status.head.slot - block_slot, clock_lag)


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
    for sample, lag in measure_network_lags(analysis):
        if lag > MAX_LAG_SLOTS:
            yield f"the network had lag {lag} at {analysis.format_time(sample.sent_ms)}"


def check_availability(analysis: Analysis) -> Iterator[str]:
    """Each timeout accumulates over a node's intervals, so a short fault does not reset it."""
    run_span = Interval(analysis.run.start_ms, analysis.segments[-1].end_ms)
    for node in analysis.nodes:
        memberships = find_memberships(analysis.segments, node)
        for startup in find_startup_intervals(analysis, node):
            if measure_overlap_ms(memberships, startup) > MAX_RESTART_MS:
                restart_time = analysis.format_time(startup.start_ms)
                yield f"node {node} was not ready 10 slots after {restart_time}"
        stable_intervals = find_stable_intervals(analysis, node)
        times = [sample.answered_ms for sample in find_ready_samples(analysis, node, run_span)]
        for earlier_ms, later_ms in pairwise([run_span.start_ms, *times, run_span.end_ms]):
            gap = Interval(earlier_ms, later_ms)
            if measure_overlap_ms(stable_intervals, gap) > MAX_UNAVAILABLE_MS:
                yield (
                    f"node {node} gave no ready status for {later_ms - earlier_ms} ms "
                    f"from {analysis.format_time(earlier_ms)}"
                )


def list_validator_ids(validator_set: ValidatorSet) -> list[tuple[int, int]]:
    """Return each validator's node and its index on that node, which no change of a run alters."""
    counters: defaultdict[int, Iterator[int]] = defaultdict(count)
    return [(node, next(counters[node])) for node in validator_set.validator_nodes]


def find_voting_interval(analysis: Analysis, node: int) -> Interval:
    """Return the interval in which `node` was certainly in the validator set."""
    sets = analysis.run.validator_sets
    epochs = [epoch for epoch, item in enumerate(sets) if item.node_stakes[node]]
    if not epochs:
        return Interval(0, 0)
    end_times = [*(item.submitted_ms for item in sets[1:]), analysis.segments[-1].end_ms]
    start_ms = analysis.find_epoch_start_ms(epochs[0]) if epochs[0] else analysis.run.start_ms
    return Interval(start_ms, end_times[epochs[-1]])


def check_participation(analysis: Analysis) -> Iterator[str]:
    """Every validator of a stable node keeps voting."""
    run = analysis.run
    voted_slots: defaultdict[tuple[int, int], set[int]] = defaultdict(set)
    validator_ids = [list_validator_ids(validator_set) for validator_set in run.validator_sets]
    for entry in analysis.history.audit_entries:
        if isinstance(entry, AuditVote):
            for validator in entry.validators:
                voted_slots[validator_ids[entry.epoch][validator]].add(entry.slot)
    stable_intervals = [find_stable_intervals(analysis, node) for node in analysis.nodes]
    voting_intervals = [find_voting_interval(analysis, node) for node in analysis.nodes]
    for node, index in sorted({item for items in validator_ids for item in items}):
        first_slot, last_slot = map(run.get_slot, voting_intervals[node])
        slots = sorted(slot for slot in voted_slots[node, index] if first_slot < slot < last_slot)
        for earlier_slot, later_slot in pairwise([first_slot, *slots, last_slot]):
            gap = Interval(*map(run.get_slot_start_ms, (earlier_slot + 1, later_slot)))
            if measure_overlap_ms(stable_intervals[node], gap) // SLOT_MS > MAX_SLOTS_WITHOUT_VOTE:
                yield (
                    f"validator {index} of the stable node {node} signed no vote "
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
