"""Derives from the injected faults alone when each node belonged to a connected quorum."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from .records import RESTART_KINDS, Fault


class Interval(NamedTuple):
    start_ms: int
    end_ms: int


class Segment(NamedTuple):
    """A time with a constant quorum, which is empty if no side has two thirds of stake."""

    start_ms: int
    end_ms: int
    quorum: frozenset[int]


def has_quorum(stakes: list[int], indexes: Iterable[int]) -> bool:
    return 3 * sum(stakes[index] for index in indexes) >= 2 * sum(stakes)


def find_quorum(stakes: list[int], faults: list[Fault], time_ms: int) -> frozenset[int]:
    active_faults = [fault for fault in faults if fault.start_ms <= time_ms < fault.end_ms]
    stopping_faults = [fault for fault in active_faults if fault.kind in {*RESTART_KINDS, "pause"}]
    sides = defaultdict(list)
    for node in range(len(stakes)):
        if not any(node in fault.nodes for fault in stopping_faults):
            sides[tuple(node in fault.nodes for fault in active_faults)].append(node)
    for side in sides.values():
        if has_quorum(stakes, side):
            return frozenset(side)
    return frozenset()


def build_segments(stakes: list[int], faults: list[Fault], span: Interval) -> list[Segment]:
    times = {*span, *(time_ms for fault in faults for time_ms in (fault.start_ms, fault.end_ms))}
    return [
        Segment(start_ms, end_ms, find_quorum(stakes, faults, start_ms))
        for start_ms, end_ms in pairwise(sorted(times))
    ]


def find_memberships(segments: list[Segment], node: int) -> list[Interval]:
    """Return the maximal intervals in which `node` is in the quorum."""
    intervals: list[Interval] = []
    for start_ms, end_ms, quorum in segments:
        if node in quorum:
            is_adjacent = intervals and intervals[-1].end_ms == start_ms
            intervals.append(
                Interval(intervals.pop().start_ms if is_adjacent else start_ms, end_ms)
            )
    return intervals
