"""Draws validator set changes from the seed, and makes them with `slotfin change`."""

import asyncio
import json
import shutil
import signal
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path
from random import Random

from .client import fetch_body, fetch_sample, open_session
from .cluster import Cluster, sleep_until
from .devnet import generate_node_keys
from .load import MAX_BATCH_SIZE, SUBMIT_TIMEOUT_S, submit_batch
from .processes import CommandError, has_signal_handler, run_command
from .records import SLOT_MS, TRANSACTION_VERSION, Run, ValidatorSet, get_time_ms
from .workload import BURST_FACTOR, COMPLIANCE_INDEX, ISSUER_INDEX, Workload, derive_reserved_wallet

CHANGE_TIMEOUT_S = 150
TWO_CHANGES_DURATION_MS = 120_000
RETRY_INTERVAL_S = 1
MIN_BLOCK_PAYMENTS = MAX_BATCH_SIZE // 2
PAYROLL_OFFSET_MS = 300
"""The time in a slot at which its block is proposed, but not yet finalized."""
PEER_HEADER = "[[network.peers]]\n"


@dataclass(frozen=True)
class PlannedChange:
    start_ms: int
    node_stakes: list[int]
    """The next epoch's stake of each node; 0 for one that is no member."""
    max_block_payments: int
    rotated_node: int | None
    is_activation: bool = False
    """It raises the protocol version, and changes nothing else."""


def draw_block_limit(run: Run, random: Random) -> int:
    """Half of the limits are small: they carry the mean load, but not a burst."""
    large_limit = random.randrange(200_000, 262_144)
    slot_payment_count = run.tps * SLOT_MS // 1000
    small_limit = (BURST_FACTOR - 1) * slot_payment_count + large_limit % slot_payment_count
    return large_limit if large_limit % 2 else max(MIN_BLOCK_PAYMENTS, small_limit)


def draw_changes(run: Run) -> list[PlannedChange]:
    """Each moves stake. The first adds the last node and rotates keys; the last removes a node.

    On an earlier protocol version, an activation precedes them.
    """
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
        block_limit = draw_block_limit(run, random)
        staying_nodes = [node for node in genesis_nodes if stakes[node]]
        rotated_node = random.choice(staying_nodes) if index == 0 else None
        changes.append(
            PlannedChange(run.start_ms + offset_ms, list(stakes), block_limit, rotated_node)
        )
    if (genesis_set := run.validator_sets[0]).protocol_version < TRANSACTION_VERSION:
        start_ms = run.start_ms + int(duration_ms * random.uniform(0.02, 0.08))
        fields = (genesis_set.node_stakes, genesis_set.max_block_payments)
        changes.insert(0, PlannedChange(start_ms, *fields, None, is_activation=True))
    return changes


def draw_seed_peers(run: Run) -> set[int]:
    """Return genesis nodes with over a third of each epoch's stake, so each quorum has one."""
    genesis_set, seeds = run.validator_sets[0], set[int]()
    epoch_stakes = [genesis_set.node_stakes, *(item.node_stakes for item in draw_changes(run))]
    candidates = genesis_set.list_members()
    Random(f"seed_peers/{run.seed}").shuffle(candidates)
    while any(3 * sum(stakes[node] for node in seeds) <= sum(stakes) for stakes in epoch_stakes):
        seeds.add(candidates.pop())
    return seeds


def generate_change_keys(binary: Path, directory: Path, run: Run) -> None:
    """Write the joiner's keys, and the rotated ones under the first index that no node has."""
    validator_nodes = run.validator_sets[0].validator_nodes
    joiner = len(run.api_ports) - 1
    rotated_node = next(item.rotated_node for item in draw_changes(run) if not item.is_activation)
    assert rotated_node is not None
    key_indexes = range(len(validator_nodes))
    for index, node, validator_count in (
        (joiner, joiner, len(validator_nodes) // joiner),
        (joiner + 1, rotated_node, validator_nodes.count(rotated_node)),
    ):
        address = run.get_peer_address(node)
        key_indexes = range(key_indexes.stop, key_indexes.stop + validator_count)
        generate_node_keys(binary, directory / "keys", index, address, key_indexes)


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
    """Follows the runbook for all nodes, and retries each command because nodes fail meanwhile."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.run = cluster.history.run
        self.directory = cluster.directory
        self.genesis_flag = f"--genesis={self.directory / 'genesis.json'}"
        self.random = Random(f"operators/{self.run.seed}")
        self.workload = Workload(self.run, worker_index=-1, worker_count=1)
        self.last_error = ""
        self.key_files = [f"keys/node-{node}.key.json" for node in cluster.nodes]

    async def make_changes(self, changes: list[PlannedChange]) -> None:
        for epoch, change in enumerate(changes, 1):
            await sleep_until(change.start_ms)
            try:
                async with asyncio.timeout(CHANGE_TIMEOUT_S):
                    await self._make_change(change, epoch)
            except TimeoutError:
                self.cluster.history.errors.append(
                    f"the change to epoch {epoch} took over {CHANGE_TIMEOUT_S} s; "
                    f"last error: {self.last_error}"
                )
                return

    async def _make_change(self, change: PlannedChange, epoch: int) -> None:
        current = self.run.validator_sets[-1]
        change_file = self.directory / f"change-{epoch}.json"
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
        async with self._reconfigure_nodes(change) as required_nodes:
            accepted_files = await self._collect_acceptances(change, change_file, required_nodes)
            next_set = derive_next_set(current, change_file, change.node_stakes)
            next_set.max_block_payments = change.max_block_payments
            next_set.issuer, next_set.compliance = self._get_roles(change)
            self.run.validator_sets.append(next_set)
            payroll_task = asyncio.create_task(self._send_payroll(current, next_set))
            while not await self._has_finalized_epoch(epoch):
                await self._try_command(self._list_healthy_nodes(), "submit", *accepted_files)
                await asyncio.sleep(RETRY_INTERVAL_S)
            next_set.finalized_ms = get_time_ms()
        await payroll_task

    @asynccontextmanager
    async def _reconfigure_nodes(self, change: PlannedChange) -> AsyncIterator[set[int]]:
        """Enter once `change` is pending, and exit once its set has finality.

        Yields the nodes with new keys.
        """
        rotated_nodes = [] if change.rotated_node is None else [change.rotated_node]
        joiners = {node for node in self.cluster.absences if change.node_stakes[node]}
        for node in joiners:
            self.cluster.add_node(node)
            if self.run.has_discovery:
                continue
            member = json.loads(self._get_public_file(node).read_bytes())
            entry = f'address = "{member["address"]}"\nidentity = "{member["identity"]}"\n'
            for peer in self.cluster.nodes:
                self._edit_configuration(peer, PEER_HEADER, PEER_HEADER + entry + PEER_HEADER)
        old_key_lines = {node: self._add_next_key_file(node) for node in rotated_nodes}
        await self._reload_nodes()
        yield {*joiners, *rotated_nodes}
        for node, lines in old_key_lines.items():
            self._retire_keys(node, lines)
            await self._reload_nodes()
        for node in self.cluster.list_present_nodes():
            if change.node_stakes[node]:
                continue
            while node in self.cluster.local_nodes and not await self._may_stop_node(node):
                self.last_error = f"the leaving node {node} does not report retirement.may_stop"
                await asyncio.sleep(RETRY_INTERVAL_S)
            self.cluster.remove_node(node)

    async def _send_payroll(self, current: ValidatorSet, next_set: ValidatorSet) -> None:
        """Send a full batch that just misses the terminal block, to a leaving node if possible."""
        next_slot = self.run.get_slot(get_time_ms()) + 1
        scheduled_ms = self.run.get_slot_start_ms(next_slot) + PAYROLL_OFFSET_MS
        payroll = self.workload.draw_payroll(MAX_BATCH_SIZE, scheduled_ms)
        await sleep_until(scheduled_ms)
        members = [node for node in self._list_healthy_nodes() if current.node_stakes[node]]
        node = min(members or current.list_members(), key=next_set.node_stakes.__getitem__)
        self.cluster.history.submissions += payroll
        async with open_session(SUBMIT_TIMEOUT_S) as session:
            await submit_batch(session, self.run, node, payroll)

    def _add_next_key_file(self, node: int) -> str:
        """Return the configuration lines that name both key files."""
        old_line = f'key_file = "{self.key_files[node]}"'
        self.key_files[node] = f"keys/node-{len(self.cluster.nodes)}.key.json"
        lines = f'{old_line}\nnext_key_file = "{self.key_files[node]}"'
        self._edit_configuration(node, old_line, lines)
        return lines

    def _retire_keys(self, node: int, old_key_lines: str) -> None:
        self._edit_configuration(node, old_key_lines, f'key_file = "{self.key_files[node]}"')
        old_member = json.loads((self.directory / "genesis.json").read_bytes())["nodes"][node]
        new_member = json.loads(self._get_public_file(len(self.cluster.nodes)).read_bytes())
        for peer in self.cluster.nodes:
            self._edit_configuration(peer, old_member["identity"], new_member["identity"])

    def _edit_configuration(self, node: int, old_text: str, new_text: str) -> None:
        path = self.directory / f"node-{node}.toml"
        temporary_file = path.with_suffix(".tmp")
        temporary_file.write_text(path.read_text().replace(old_text, new_text, 1))
        temporary_file.rename(path)

    async def _reload_nodes(self) -> None:
        """Send SIGHUP to the running processes. Later ones read the configuration as they start."""
        for process in list(self.cluster.processes.values()):
            while process.poll() is None and not has_signal_handler(process, signal.SIGHUP):
                await asyncio.sleep(0.1)
            process.send_signal(signal.SIGHUP)

    def _get_public_file(self, index: int) -> Path:
        return self.directory / "keys" / f"node-{index}.public.json"

    def _get_roles(self, change: PlannedChange) -> tuple[str | None, str | None]:
        """Return the issuer and the compliance account after `change`."""
        if change.is_activation or not self.run.has_transactions:
            return None, None
        issuer = derive_reserved_wallet(self.run, ISSUER_INDEX)
        return issuer.account, derive_reserved_wallet(self.run, COMPLIANCE_INDEX).account

    def _list_proposal_flags(self, current: ValidatorSet, change: PlannedChange) -> list[str]:
        if change.is_activation:
            return [f"--set=protocol_version={TRANSACTION_VERSION}"]
        flags = [f"--set=max_block_payments={change.max_block_payments}"]
        issuer, compliance = self._get_roles(change)
        if issuer != current.issuer:
            flags += [f"--issuer={issuer}", f"--compliance={compliance}"]
        for node, stake in enumerate(change.node_stakes):
            if stake == current.node_stakes[node]:
                continue
            if stake == 0:
                flags.append(f"--remove={node}")
            elif current.node_stakes[node] == 0:
                flags.append(f"--add={self._get_public_file(node)}={stake}")
            else:
                flags.append(f"--stake={node}={stake}")
        if (rotated_node := change.rotated_node) is not None:
            public_file = self._get_public_file(len(self.cluster.nodes))
            flags.append(f"--rotate={rotated_node}={public_file}")
        return flags

    async def _collect_acceptances(
        self, change: PlannedChange, change_file: Path, required_nodes: set[int]
    ) -> list[Path]:
        """Each operator signs a copy. `required_nodes` sign first, so they are ready in time."""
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
            nodes = required_nodes - accepted_files.keys() or members - accepted_files.keys()
            await asyncio.gather(*map(accept_change, nodes))
        return list(accepted_files.values())

    async def _has_finalized_epoch(self, epoch: int) -> bool:
        async with open_session(RETRY_INTERVAL_S) as session:
            sample = await fetch_sample(session, self.run, self._list_healthy_nodes()[0])
        return sample.status is not None and sample.status.finalized.epoch >= epoch

    async def _may_stop_node(self, node: int) -> bool:
        async with open_session(RETRY_INTERVAL_S) as session:
            sample = await fetch_sample(session, self.run, node)
        if sample.may_stop():
            self.cluster.history.stop_samples.append(sample)
        return sample.may_stop()

    def _list_healthy_nodes(self) -> list[int]:
        """Return the nodes without an active fault in random order, or all if there are none."""
        faulty_nodes = {node for fault in self.cluster.active_faults for node in fault.nodes}
        nodes = sorted(set(self.cluster.nodes) - faulty_nodes or self.cluster.nodes)
        return self.random.sample(nodes, len(nodes))

    def _get_key_flag(self, node: int) -> str:
        return f"--key={self.directory / self.key_files[node]}"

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


class HostOperators(Operators):
    """Reconfigures the nodes of one host as the network reports the client's changes."""

    async def _make_change(self, change: PlannedChange, epoch: int) -> None:
        while not await self._is_change_known(epoch):
            await asyncio.sleep(RETRY_INTERVAL_S / 4)
        async with self._reconfigure_nodes(change):
            while not await self._has_finalized_epoch(epoch):
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def _is_change_known(self, epoch: int) -> bool:
        url = self.run.get_url(self._list_healthy_nodes()[0], "/v1/validators")
        async with open_session(RETRY_INTERVAL_S) as session:
            response = await fetch_body(session, url)
        if response is None or response[0] != 200:
            return False
        validators = json.loads(response[1])
        pending_change = validators["pending_change"]
        latest_set = pending_change["next_set"] if pending_change else validators["current_set"]
        return bool(latest_set["epoch"] >= epoch)
