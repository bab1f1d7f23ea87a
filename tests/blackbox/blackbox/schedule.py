"""Draws overlapping faults from the seed.

They affect less than a third of stake, except for at most one outage, which removes the quorum.
"""

from collections.abc import Iterable
from random import Random
from typing import get_args

from .records import DISK_LOSS_KINDS, RESTART_KINDS, SLOT_MS, Fault, FaultKind, Run

OUTAGE_PROBABILITY = 0.6
OUTAGE_KINDS: list[FaultKind] = ["partition", "pause", "kill"]
RESTART_MARGIN_MS = 2 * SLOT_MS
"""A restarted node counts as faulty for this long, because it skips its first duties."""
DISK_LOSS_MARGIN_MS = 10 * SLOT_MS
"""Safety requires that less than a third of stake recovers from disk loss at one time."""


def is_below_third(stakes: list[int], nodes: Iterable[int]) -> bool:
    return 3 * sum(stakes[node] for node in set(nodes)) < sum(stakes)


def find_affected_nodes(faults: list[Fault], time_ms: int, margin_ms: int) -> set[int]:
    """Return the targets of faults that end after `time_ms`; restarts end `margin_ms` later."""
    return {
        node
        for fault in faults
        if fault.end_ms + (margin_ms if fault.kind in RESTART_KINDS else 0) >= time_ms
        for node in fault.nodes
    }


def draw_targets(
    random: Random, stakes: list[int], earlier_faults: list[Fault], kind: FaultKind, start_ms: int
) -> list[int]:
    faulty_nodes = find_affected_nodes(earlier_faults, start_ms, RESTART_MARGIN_MS)
    disk_losses = [fault for fault in earlier_faults if fault.kind in DISK_LOSS_KINDS]
    recovering_nodes = find_affected_nodes(disk_losses, start_ms, DISK_LOSS_MARGIN_MS)
    targets: list[int] = []
    for node in random.sample(range(len(stakes)), len(stakes)):
        candidates = {*targets, node}
        if is_below_third(stakes, faulty_nodes | candidates) and (
            kind not in DISK_LOSS_KINDS or is_below_third(stakes, recovering_nodes | candidates)
        ):
            targets.append(node)
    return sorted(targets[: random.choice([1, 1, 2, len(stakes)])])


def draw_outage(random: Random, run: Run) -> Fault:
    kind = random.choice(OUTAGE_KINDS)
    nodes = random.sample(range(len(run.node_stakes)), len(run.node_stakes))
    if kind != "kill":
        while 5 * sum(run.node_stakes[node] for node in nodes[:-1]) > 2 * sum(run.node_stakes):
            nodes.pop()
    start_ms = run.start_ms + int(random.uniform(0.1, 0.7) * (run.end_ms - run.start_ms))
    end_ms = min(start_ms + random.randrange(4000, 24_000), run.end_ms)
    return Fault(kind, sorted(nodes), start_ms, end_ms)


def draw_schedule(run: Run) -> list[Fault]:
    random = Random(f"schedule/{run.seed}")
    faults: list[Fault] = []
    unused_kinds: list[FaultKind] = []
    start_ms = run.start_ms + random.randrange(4000, 12_000)
    while start_ms < run.end_ms - SLOT_MS:
        unused_kinds = unused_kinds or list(get_args(FaultKind))
        kind = random.choice(unused_kinds)
        duration_ms = random.randrange(200, random.choice([3000, 10_000, 25_000]))
        if kind == "pause" and random.random() < 0.2:
            duration_ms = 60_000
        if nodes := draw_targets(random, run.node_stakes, faults, kind, start_ms):
            backup_age_ms = random.randrange(4000, 60_000) if kind == "rollback" else 0
            end_ms = min(start_ms + duration_ms, run.end_ms)
            detected = backup_age_ms % 2 == 1
            faults.append(Fault(kind, nodes, start_ms, end_ms, backup_age_ms, detected))
            unused_kinds.remove(kind)
        start_ms += random.randrange(500, 18_000)
    if random.random() < OUTAGE_PROBABILITY:
        faults.append(draw_outage(random, run))
    return sorted(faults, key=lambda fault: fault.start_ms)
