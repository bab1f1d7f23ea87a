"""Draws validator set changes from the seed, and makes them with `slotfin change`."""

import asyncio
import json
import shutil
from dataclasses import dataclass
from pathlib import Path
from random import Random

from .client import fetch_sample, open_session
from .cluster import Cluster, sleep_until
from .processes import CommandError, run_command
from .records import SLOT_MS, Run, ValidatorSet, get_time_ms

CHANGE_TIMEOUT_S = 150
TWO_CHANGES_DURATION_MS = 120_000
RETRY_INTERVAL_S = 1


@dataclass(frozen=True)
class PlannedChange:
    start_ms: int
    node_stakes: list[int]
    """The next epoch's stake of each node; 0 for one that is no member."""
    max_block_payments: int


def draw_changes(run: Run) -> list[PlannedChange]:
    """The first change adds the last node, the last change removes a node, and each moves stake."""
    random = Random(f"changes/{run.seed}")
    duration_ms = run.end_ms - run.start_ms
    change_count = 2 if duration_ms >= TWO_CHANGES_DURATION_MS else 1
    stakes = list(run.validator_sets[0].node_stakes)
    genesis_nodes = range(len(stakes) - 1)
    stakes[-1] = int(sum(stakes) / len(genesis_nodes) * random.uniform(0.5, 1))
    changes = []
    for index in range(change_count):
        node = random.choice(genesis_nodes)
        stakes[node] = int(stakes[node] * random.uniform(0.5, 1.5))
        if index == change_count - 1:
            stakes[random.choice(genesis_nodes)] = 0
        offset_ms = int(duration_ms * 0.8 * (index + random.uniform(0.1, 0.6)) / change_count)
        block_limit = random.randrange(200_000, 262_144)
        changes.append(PlannedChange(run.start_ms + offset_ms, list(stakes), block_limit))
    return changes


def derive_next_set(current: ValidatorSet, change_file: Path, stakes: list[int]) -> ValidatorSet:
    """Validators are numbered in the order of their nodes, from 0 in each epoch."""
    updates = {
        entry["node"]: [int(validator["stake"]) for validator in entry["validators"]]
        for entry in json.loads(change_file.read_bytes())["change"]["nodes"]
    }
    next_set = ValidatorSet(stakes, [], [], get_time_ms(), None)
    validators = list(zip(current.validator_nodes, current.validator_stakes, strict=True))
    for node in next_set.list_members():
        node_stakes = updates.get(node) or [stake for host, stake in validators if host == node]
        next_set.validator_stakes += node_stakes
        next_set.validator_nodes += [node] * len(node_stakes)
    return next_set


class Operators:
    """The operators of all nodes. They retry each command, because nodes fail meanwhile."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.run = cluster.history.run
        self.directory = cluster.directory
        self.genesis_flag = f"--genesis={self.directory / 'genesis.json'}"
        self.random = Random(f"operators/{self.run.seed}")
        self.last_error = ""

    async def make_changes(self, changes: list[PlannedChange]) -> None:
        for epoch, change in enumerate(changes, 1):
            await sleep_until(change.start_ms)
            try:
                async with asyncio.timeout(CHANGE_TIMEOUT_S):
                    await self._make_change(change, self.directory / f"change-{epoch}.json")
            except TimeoutError:
                self.cluster.history.errors.append(
                    f"the change to epoch {epoch} took over {CHANGE_TIMEOUT_S} s; "
                    f"last error: {self.last_error}"
                )
                return

    async def _make_change(self, change: PlannedChange, change_file: Path) -> None:
        current = self.run.validator_sets[-1]
        flags = self._list_proposal_flags(current, change)
        await self._retry_command("propose", self.genesis_flag, f"--out={change_file}", *flags)
        approvers: list[int] = []
        candidates = current.list_members()
        self.random.shuffle(candidates)
        while not current.has_quorum(approvers):
            approvers.append(candidates.pop())
            key_flag = self._get_key_flag(approvers[-1])
            await self._retry_command("approve", change_file, self.genesis_flag, key_flag)
        await self._retry_command("submit", change_file)
        joiners = {node for node in self.cluster.absences if change.node_stakes[node]}
        for node in joiners:
            self.cluster.add_node(node)
        accepted_files = await self._collect_acceptances(change, change_file, joiners)
        next_set = derive_next_set(current, change_file, change.node_stakes)
        self.run.validator_sets.append(next_set)
        while not await self._is_epoch_finalized(len(self.run.validator_sets) - 1):
            await self._try_command(self._list_healthy_nodes(), "submit", *accepted_files)
            await asyncio.sleep(RETRY_INTERVAL_S)
        next_set.finalized_ms = get_time_ms()
        await asyncio.sleep(SLOT_MS / 1000)
        for node in set(current.list_members()) - set(next_set.list_members()):
            self.cluster.remove_node(node)

    def _list_proposal_flags(self, current: ValidatorSet, change: PlannedChange) -> list[str]:
        flags = [f"--set=max_block_payments={change.max_block_payments}"]
        for node, stake in enumerate(change.node_stakes):
            if stake == current.node_stakes[node]:
                continue
            if stake == 0:
                flags.append(f"--remove={node}")
            elif current.node_stakes[node] == 0:
                flags.append(f"--add={self.directory}/keys/node-{node}.public.json={stake}")
            else:
                flags.append(f"--stake={node}={stake}")
        return flags

    async def _collect_acceptances(
        self, change: PlannedChange, change_file: Path, joiners: set[int]
    ) -> list[Path]:
        """Each operator signs a copy. `joiners` sign first, so they are ready for their epoch."""
        stakes = change.node_stakes
        accepted_files: dict[int, Path] = {}

        async def accept_change(node: int) -> None:
            copy = Path(shutil.copy(change_file, change_file.with_suffix(f".{node}.json")))
            arguments = (copy, self.genesis_flag, self._get_key_flag(node))
            if await self._try_command([node], "accept", *arguments):
                accepted_files[node] = copy

        while 3 * sum(stakes[node] for node in accepted_files) <= 2 * sum(stakes):
            await asyncio.sleep(RETRY_INTERVAL_S)
            healthy_nodes = self._list_healthy_nodes()
            await self._try_command(healthy_nodes, "submit", change_file)
            members = {node for node in healthy_nodes if stakes[node]}
            nodes = joiners - accepted_files.keys() or members - accepted_files.keys()
            await asyncio.gather(*map(accept_change, nodes))
        return list(accepted_files.values())

    async def _is_epoch_finalized(self, epoch: int) -> bool:
        async with open_session(RETRY_INTERVAL_S) as session:
            sample = await fetch_sample(session, self.run, self._list_healthy_nodes()[0])
        return sample.status is not None and sample.status.finalized.epoch >= epoch

    def _list_healthy_nodes(self) -> list[int]:
        """Return the nodes without an active fault in random order, or all if there are none."""
        faulty_nodes = {node for fault in self.cluster.active_faults for node in fault.nodes}
        nodes = sorted(set(self.cluster.nodes) - faulty_nodes or self.cluster.nodes)
        return self.random.sample(nodes, len(nodes))

    def _get_key_flag(self, node: int) -> str:
        return f"--key={self.directory}/keys/node-{node}.key.json"

    async def _retry_command(self, *arguments: str | Path) -> None:
        while not await self._try_command(self._list_healthy_nodes(), *arguments):
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _try_command(self, nodes: list[int], *arguments: str | Path) -> bool:
        urls = ",".join(self.run.get_url(node, "") for node in nodes)
        flags = (f"--node={urls}", "--retry-timeout-s=1")
        try:
            await run_command(self.cluster.binary, "change", *arguments, *flags)
        except CommandError as error:
            self.last_error = str(error)
            with (self.directory / "logs" / "operators.log").open("a") as log:
                print(get_time_ms(), error, file=log)
            return False
        return True
