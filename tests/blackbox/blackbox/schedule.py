"""Draws overlapping faults from the seed.

They affect less than a third of the stake of every epoch, except for at most one outage, which
removes the quorum, one period in which all uplinks are slow, and the upgrade of a larger node.
"""

from collections.abc import Iterable
from random import Random

from .changes import PlannedChange
from .records import DISK_LOSS_KINDS, RESTART_KINDS, SLOT_MS, Fault, FaultKind, Run

MINORITY_KINDS: list[FaultKind] = [
    "kill",
    "pause",
    "wipe",
    "rollback",
    "restore",
    "partition",
    "one_way_partition",
    "slow_uplink",
    "byzantine",
]
CUT_KINDS: list[FaultKind] = ["cut", "one_way_cut"]
OUTAGE_KINDS: list[FaultKind] = ["partition", "pause", "kill"]
MISBEHAVIOR_GROUPS = [
    ["equivocate"],
    ["withhold", "censor"],
    ["invalid", "poison_proofs"],
    ["false_prevote"],
    ["replay", "inflate_proofs"],
    ["false_status", "faulty_relay"],
]
SLOW_UPLOADS_MBIT_S = [2, 5, 10, 25]
SLOW_NETWORK_UPLOADS_MBIT_S = [30, 50]
OUTAGE_PROBABILITY = 0.6
CUT_PERIOD_SLOTS = 15
CUT_SERIES_SLOTS = 6
RESTART_MARGIN_MS = 2 * SLOT_MS
"""A restarted node counts as faulty for this long, because it skips its first duties."""
UPGRADE_MS = 500
SAFETY_KINDS = DISK_LOSS_KINDS | {"byzantine"}
SAFETY_MARGIN_MS = 10 * SLOT_MS
"""Safety requires that less than a third of stake lies or recovers from disk loss at one time."""


def is_below_third(stakes: list[int], nodes: Iterable[int]) -> bool:
    return 3 * sum(stakes[node] for node in set(nodes)) < sum(stakes)


def find_affected_nodes(faults: list[Fault], new_fault: Fault, margin_ms: int) -> set[int]:
    """Return the targets of `faults` that overlap `new_fault`; restarts end `margin_ms` later."""

    def get_end_ms(fault: Fault) -> int:
        return fault.end_ms + (margin_ms if fault.kind in RESTART_KINDS else 0)

    return {
        node
        for fault in faults
        if fault.start_ms <= get_end_ms(new_fault) and get_end_ms(fault) >= new_fault.start_ms
        for node in fault.nodes
    }


class Scheduler:
    def __init__(self, run: Run, changes: list[PlannedChange]) -> None:
        self.run = run
        self.changes = changes
        self.random = Random(f"schedule/{run.seed}")
        self.epoch_stakes = [run.validator_sets[0].node_stakes]
        self.epoch_stakes += [change.node_stakes for change in changes]
        self.faults: list[Fault] = []
        self.upgrades: list[Fault] = []

    def add_upgrades(self) -> None:
        """Restart the genesis nodes one by one, at equal intervals throughout the run."""
        nodes = self.run.validator_sets[0].list_members()
        self.random.shuffle(nodes)
        interval_ms = (self.run.end_ms - self.run.start_ms) * 9 // 10 // len(nodes)
        for index, node in enumerate(nodes):
            start_ms = self.run.start_ms + index * interval_ms + self.random.randrange(SLOT_MS)
            self.upgrades.append(Fault("upgrade", [node], start_ms, start_ms + UPGRADE_MS))

    def add_minority_faults(self) -> None:
        """Use every kind once before any is repeated."""
        random, run = self.random, self.run
        unused_kinds: list[FaultKind] = []
        start_ms = run.start_ms + random.randrange(4000, 12_000)
        while start_ms < run.end_ms - SLOT_MS:
            unused_kinds = unused_kinds or list(MINORITY_KINDS)
            fault = self._draw_fault(random.choice(unused_kinds), start_ms)
            if self._add_fault(fault, random.choice([1, 1, 2, None])):
                unused_kinds.remove(fault.kind)
            start_ms += random.randrange(500, 14_000)

    def add_cuts(self) -> None:
        """Add series of slots with one cut each, on new targets. Half begin with the proposal."""
        random, run = self.random, self.run
        phase = random.randrange(CUT_PERIOD_SLOTS)
        for slot in range(run.get_slot(run.start_ms) + 2, run.get_slot(run.end_ms)):
            if (slot - run.get_slot(run.start_ms) + phase) % CUT_PERIOD_SLOTS < CUT_SERIES_SLOTS:
                offset_ms = random.choice([-50, random.randrange(2400)])
                start_ms = run.get_slot_start_ms(slot) + offset_ms
                end_ms = start_ms + random.randrange(100, 950)
                self._add_fault(Fault(random.choice(CUT_KINDS), [], start_ms, end_ms), None)

    def add_outage(self) -> None:
        random, run = self.random, self.run
        kind = random.choice(OUTAGE_KINDS)
        nodes = random.sample(range(len(run.api_ports)), len(run.api_ports))
        while kind != "kill" and all(
            5 * sum(stakes[node] for node in nodes[:-1]) > 2 * sum(stakes)
            for stakes in self.epoch_stakes
        ):
            nodes.pop()
        start_ms = run.start_ms + int(random.uniform(0.1, 0.7) * (run.end_ms - run.start_ms))
        end_ms = min(start_ms + random.randrange(4000, 24_000), run.end_ms)
        self.faults.append(Fault(kind, sorted(nodes), start_ms, end_ms))

    def add_slow_network(self) -> None:
        """Cap every uplink for an eighth of the run, at a rate that carries the mean load.

        In half of the runs, this begins as a wiped node returns, so that its backfill lasts.
        """
        random, run = self.random, self.run
        duration_ms = run.end_ms - run.start_ms
        follows_wipe = random.random() >= 0.5
        start_ms = run.start_ms + int(random.uniform(0.05, 0.8) * duration_ms)
        if follows_wipe:
            return_times = (fault.end_ms for fault in self.faults if fault.kind == "wipe")
            start_ms = min(max(return_times, default=start_ms), run.end_ms - duration_ms // 8)
        nodes = list(range(len(run.api_ports)))
        fault = Fault("slow_uplink", nodes, start_ms, start_ms + duration_ms // 8)
        fault.upload_mbit_s = random.choice(SLOW_NETWORK_UPLOADS_MBIT_S)
        self.faults.append(fault)

    def _draw_fault(self, kind: FaultKind, start_ms: int) -> Fault:
        random = self.random
        duration_ms = random.randrange(200, random.choice([3000, 10_000, 25_000]))
        fault = Fault(kind, [], start_ms, start_ms)
        if kind == "pause" and random.random() < 0.2:
            duration_ms = 60_000
        elif kind == "restore":
            # The commands verify the whole chain, so their duration grows with the run's.
            fault.backup_age_ms = int((start_ms - self.run.start_ms) * random.uniform(0.45, 0.9))
        elif kind == "rollback":
            fault.backup_age_ms = random.randrange(4000, 60_000)
            fault.detected = fault.backup_age_ms % 2 == 1
        elif kind == "slow_uplink":
            fault.upload_mbit_s = random.choice(SLOW_UPLOADS_MBIT_S)
            duration_ms += 2 * SLOT_MS
        elif kind == "byzantine":
            misbehaviors = random.choice(MISBEHAVIOR_GROUPS)
            fault.misbehavior = (
                self.run.misbehavior or misbehaviors[duration_ms % len(misbehaviors)]
            )
            duration_ms += 4 * SLOT_MS
        fault.end_ms = min(start_ms + duration_ms, self.run.end_ms)
        return fault

    def _list_faulty_groups(self, fault: Fault) -> list[set[int]]:
        """Return the groups that must each stay below a third together with the new targets."""
        groups = [find_affected_nodes(self.faults, fault, RESTART_MARGIN_MS)]
        groups += [
            groups[0] | find_affected_nodes(self.upgrades, upgrade, RESTART_MARGIN_MS)
            for upgrade in self.upgrades
            if find_affected_nodes([upgrade], fault, RESTART_MARGIN_MS)
        ]
        if fault.kind in SAFETY_KINDS:
            safety_faults = [other for other in self.faults if other.kind in SAFETY_KINDS]
            groups.append(find_affected_nodes(safety_faults, fault, SAFETY_MARGIN_MS))
        if fault.kind == "byzantine":
            # Bans and demotions outlast the fault.
            groups.append({node for old in self.faults if old.misbehavior for node in old.nodes})
        return groups

    def _add_fault(self, fault: Fault, max_target_count: int | None) -> bool:
        """Draw the targets of `fault` among the members. Return whether there are any."""
        groups = self._list_faulty_groups(fault)
        # A change takes a few slots, in which the old set still votes.
        epoch = sum(change.start_ms + 3 * SLOT_MS < fault.start_ms for change in self.changes)
        members = [node for node, stake in enumerate(self.epoch_stakes[epoch]) if stake]
        targets: list[int] = []
        for node in self.random.sample(members, len(members)):
            if all(
                is_below_third(stakes, {*group, *targets, node})
                for stakes in self.epoch_stakes
                for group in groups
            ):
                targets.append(node)
        fault.nodes = sorted(targets[:max_target_count])
        if targets:
            self.faults.append(fault)
        return bool(targets)


def draw_schedule(run: Run, changes: list[PlannedChange]) -> list[Fault]:
    scheduler = Scheduler(run, changes)
    if run.has_upgrade:
        scheduler.add_upgrades()
    scheduler.add_minority_faults()
    if scheduler.random.random() < OUTAGE_PROBABILITY:
        scheduler.add_outage()
    scheduler.add_cuts()
    scheduler.add_slow_network()
    return sorted(scheduler.faults + scheduler.upgrades, key=lambda fault: fault.start_ms)
