"""Runs the nodes of a prepared devnet, and injects faults by signals, files and fault files."""

import asyncio
import json
import os
import re
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from .backups import StateSources, list_state_sources
from .history import History
from .processes import (
    CommandError,
    has_signal_handler,
    kill_process,
    read_peak_rss_bytes,
    run_command,
    start_process,
)
from .records import (
    DISK_LOSS_KINDS,
    NEVER_MS,
    RESTART_KINDS,
    DataSummary,
    Fault,
    Restore,
    get_time_ms,
)

UPLOAD_MBIT_S = 1000
STOP_TIMEOUT_MS = 15_000


class OldDisk(NamedTuple):
    directory: Path
    backup_ms: int


async def sleep_until(time_ms: int) -> None:
    await asyncio.sleep((time_ms - get_time_ms()) / 1000)


def copy_live_directory(source: Path, destination: Path) -> None:
    """Copy `source` as a backup tool would: files that vanish meanwhile are skipped."""
    destination.mkdir(parents=True)
    for directory, _, file_names in os.walk(source):
        target_directory = destination / Path(directory).relative_to(source)
        target_directory.mkdir(exist_ok=True)
        for file_name in file_names:
            with suppress(FileNotFoundError):
                shutil.copy(Path(directory, file_name), target_directory)


def overwrite_directory(source: Path, destination: Path) -> None:
    """Copy `source` as `rsync --inplace --delete` would: files that remain keep their inodes."""
    for path in sorted(destination.rglob("*"), reverse=True):
        if (source / path.relative_to(destination)).exists():
            continue
        if path.is_dir():
            path.rmdir()
        else:
            path.unlink()
    shutil.copytree(source, destination, dirs_exist_ok=True)


def is_link_blocked(fault: Fault, sender: int, receiver: int) -> bool:
    if fault.kind in ("one_way_partition", "one_way_cut"):
        return sender in fault.nodes and receiver not in fault.nodes
    return fault.kind in ("partition", "cut") and (sender in fault.nodes) != (
        receiver in fault.nodes
    )


class Cluster:
    def __init__(
        self,
        binary: Path,
        directory: Path,
        history: History,
        local_nodes: range,
        previous_binary: Path | None = None,
    ) -> None:
        self.binary = binary
        self.first_binary = previous_binary or binary
        self.binaries = dict.fromkeys(
            history.run.validator_sets[0].list_members(), self.first_binary
        )
        self.stopping_nodes: set[int] = set()
        self.directory = directory
        self.history = history
        self.nodes = range(len(history.run.api_ports))
        self.local_nodes = local_nodes
        self.genesis_configurations = {
            path: path.read_bytes() for path in directory.glob("node-*.toml")
        }
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.active_faults: list[Fault] = []
        self.absences: dict[int, Fault] = {}
        self.disk_locks = [asyncio.Lock() for _ in self.nodes]
        self.replacement_times_ms = [0 for _ in self.nodes]
        # For a replaced disk: the log's size then, and whether the next start must detect the loss.
        self.expected_detections: dict[int, tuple[int, bool]] = {}
        for node in set(self.nodes) - set(history.run.validator_sets[0].list_members()):
            self.remove_node(node)

    def get_binary(self, node: int) -> Path:
        return self.binaries.get(node, self.binary)

    def list_present_nodes(self) -> list[int]:
        return [node for node in self.nodes if node not in self.absences]

    def list_present_servers(self) -> list[int]:
        return [*self.list_present_nodes(), *self.history.run.list_followers()]

    def remove_node(self, node: int) -> None:
        """Keep `node` stopped until `add_node`."""
        absence = self.absences[node] = Fault("absence", [node], get_time_ms(), NEVER_MS)
        if node in self.local_nodes:
            self.history.faults.append(absence)
        self.active_faults.append(absence)
        self._kill_node(node)

    def add_node(self, node: int) -> None:
        absence = self.absences.pop(node)
        self.active_faults.remove(absence)
        self.apply_faults()
        absence.end_ms = get_time_ms()

    def apply_faults(self) -> None:
        """Bring every link and process into the state that `active_faults` requires."""
        for node in self.local_nodes:
            self._write_fault_file(node)
            kinds = {fault.kind for fault in self.active_faults if node in fault.nodes}
            if node in self.stopping_nodes and not kinds & (
                RESTART_KINDS - {"upgrade"} | {"pause"}
            ):
                continue
            if kinds & RESTART_KINDS:
                self._kill_node(node)
            elif process := self.processes.get(node):
                process.send_signal(signal.SIGSTOP if "pause" in kinds else signal.SIGCONT)
            elif "pause" not in kinds:
                # A process that is stopped at once would not yet have its parent-death signal.
                self._start_node(node)

    def kill_nodes(self) -> None:
        for node in self.nodes:
            self._kill_node(node)

    def restart_with_empty_disks(self) -> None:
        """Start only the genesis nodes, as first configured. The run's data moves to `run-data`."""
        self.kill_nodes()
        self.expected_detections.clear()
        (self.directory / "data").rename(self.directory / "run-data")
        for path, configuration in self.genesis_configurations.items():
            path.write_bytes(configuration)
        for node in set(self.local_nodes) & set(self.history.run.validator_sets[0].list_members()):
            self._get_data_directory(node).mkdir(parents=True)
            self._start_node(node)

    async def inject_faults(self, schedule: list[Fault]) -> None:
        """Run the faults, and record them in the order of `schedule`."""
        self.history.faults.extend(await asyncio.gather(*map(self._inject_fault, schedule)))

    async def _inject_fault(self, planned: Fault) -> Fault:
        """Run `planned`, and return it with the times at which it took effect."""
        local_targets = [node for node in planned.nodes if node in self.local_nodes]
        preparations = {
            node: asyncio.create_task(self._prepare_disk(node, planned))
            for node in local_targets
            if planned.backup_age_ms
        }
        await sleep_until(planned.start_ms)
        start_ms = get_time_ms()
        self.active_faults.append(planned)
        if planned.kind == "upgrade":
            await self._upgrade_node(planned.nodes[0])
        elif planned.kind in RESTART_KINDS:
            # Signal all targets before waiting for any, so that they die together.
            for node in self.processes.keys() & planned.nodes:
                self._record_memory(node)
                self.processes[node].kill()
        self.apply_faults()
        if planned.kind in DISK_LOSS_KINDS:
            # Waiting for a slow preparation could overlap later faults, beyond a third of stake.
            disks = {node: task.result() for node, task in preparations.items() if task.done()}
            for node in local_targets:
                await self._replace_disk(node, disks.get(node), planned)
        await sleep_until(planned.end_ms)
        self.active_faults.remove(planned)
        self.apply_faults()
        fault = replace(planned, start_ms=start_ms, end_ms=get_time_ms())
        await asyncio.gather(*preparations.values())
        return fault

    async def _upgrade_node(self, node: int) -> None:
        """Stop `node` with SIGTERM, unless another fault has stopped or paused it."""
        self.binaries.pop(node)
        process = self.processes.get(node)
        if not process or not has_signal_handler(process, signal.SIGTERM):
            return
        self._record_memory(node)
        self.stopping_nodes.add(node)
        process.terminate()
        self.apply_faults()
        deadline_ms = get_time_ms() + STOP_TIMEOUT_MS
        while process.poll() is None and get_time_ms() < deadline_ms:
            await asyncio.sleep(0.02)
        if process.poll() is None:
            self.history.errors.append(f"node {node} ran {STOP_TIMEOUT_MS} ms after SIGTERM")
        self._kill_node(node)
        self.stopping_nodes.remove(node)

    async def _prepare_disk(self, node: int, fault: Fault) -> OldDisk | None:
        """Copy the node's data, or back it up and restore it into a staging directory."""
        await sleep_until(fault.start_ms - fault.backup_age_ms)
        data_directory = self._get_data_directory(node)
        staging_directory = data_directory.with_suffix(f".{fault.start_ms}")
        backup_directory = data_directory.with_suffix(f".{fault.start_ms}-backup")
        async with self.disk_locks[node]:
            disk = OldDisk(staging_directory, get_time_ms())
            if fault.kind == "rollback":
                await asyncio.to_thread(copy_live_directory, data_directory, staging_directory)
                return disk
            has_started = (data_directory / "node-record").exists()
            sources = self._list_state_sources(node)
            if not has_started or not await self._run_command(
                node, "backup", backup_directory, sources=sources
            ):
                return None
        # Restore late, with the node's latest keys. Each command takes as long as the backup.
        await sleep_until(fault.start_ms - 4 * (get_time_ms() - disk.backup_ms) - 1000)
        data_flag = f"--data-dir={staging_directory}"
        if not await self._run_command(node, "restore", backup_directory, data_flag):
            return None
        if output := await self._run_command(node, "verify-data", data_flag):
            summary = msgspec.json.decode(output, type=DataSummary)
            self.history.restores.append(Restore(node, disk.backup_ms, summary))
        return disk

    def _list_state_sources(self, node: int) -> StateSources:
        start_ms = self.replacement_times_ms[node]
        statuses = [
            sample.status
            for sample in self.history.samples
            if sample.node == node and sample.sent_ms > start_ms and sample.status
        ]
        return list_state_sources(self._get_data_directory(node), statuses)

    async def _run_command(
        self, node: int, *arguments: str | Path, sources: StateSources | None = None
    ) -> bytes | None:
        """Return the output, or None after recording a failure that `sources` do not justify."""
        flags = (f"--config={self.directory}/node-{node}.toml", "--json")
        try:
            return await run_command(self.get_binary(node), *arguments, *flags)
        except CommandError as error:
            if sources is None or not sources.justifies_refusal(str(error)):
                self.history.errors.append(f"node {node}: {error}")
            return None

    async def _replace_disk(self, node: int, disk: OldDisk | None, fault: Fault) -> None:
        """Without `disk`, the data directory becomes empty."""
        data_directory = self._get_data_directory(node)
        is_detected = disk is None or fault.kind == "restore" or fault.detected
        async with self.disk_locks[node]:
            self.expected_detections.pop(node, None)
            # Old data has the flag already, unless it is a plain copy from a node that was ready.
            if disk is None or (fault.kind == "rollback" and self._was_ready(node, disk.backup_ms)):
                log_size = self._get_log_file(node).stat().st_size
                self.expected_detections[node] = (log_size, is_detected)
            if is_detected:
                await asyncio.to_thread(shutil.rmtree, data_directory)
                data_directory.mkdir()
            if disk and is_detected:
                disk.directory.rename(data_directory)
                self.history.restored_node_count += fault.kind == "restore"
            elif disk:
                await asyncio.to_thread(overwrite_directory, disk.directory, data_directory)
            self.replacement_times_ms[node] = get_time_ms()

    def _was_ready(self, node: int, before_ms: int) -> bool:
        """Return whether `node` was ready on its present disk before `before_ms`."""
        return any(
            self.replacement_times_ms[node] < sample.sent_ms and sample.answered_ms < before_ms
            for sample in self.history.samples
            if sample.node == node and sample.is_ready()
        )

    def _record_memory(self, node: int) -> None:
        if process := self.processes.get(node):
            self.history.record_memory(node, read_peak_rss_bytes(process))

    def _check_detection(self, node: int) -> None:
        """Check the `data_loss` flag of the first completed start on a replaced disk."""
        if node not in self.expected_detections:
            return
        log_offset, expected = self.expected_detections[node]
        log, started, _ = self._get_log_file(node).read_bytes()[log_offset:].partition(b" started ")
        if started:
            del self.expected_detections[node]
            is_detected = re.search(rb"cause=(Empty|Replaced)", log) is not None
            if is_detected != expected:
                self.history.errors.append(
                    f"node {node} detected a replaced disk: {is_detected}, expected {expected}"
                )

    def _get_log_file(self, node: int) -> Path:
        return self.directory / "logs" / f"node-{node}.log"

    def _get_data_directory(self, node: int) -> Path:
        return self.directory / "data" / f"node-{node}"

    def _start_node(self, node: int) -> None:
        command = [
            str(self.get_binary(node)),
            "node",
            f"--config={self.directory}/node-{node}.toml",
        ]
        self.processes[node] = start_process(command, self._get_log_file(node))

    def _kill_node(self, node: int) -> None:
        self._record_memory(node)
        if process := self.processes.pop(node, None):
            kill_process(process)
            self._check_detection(node)
            has_stopped = node in self.stopping_nodes and process.returncode == 0
            if process.returncode != -signal.SIGKILL and not has_stopped:
                self.history.errors.append(f"node {node} exited with code {process.returncode}")

    def _write_fault_file(self, node: int) -> None:
        links = [
            {"peer": peer, "blocked": True}
            for peer in self.nodes
            if any(is_link_blocked(fault, node, peer) for fault in self.active_faults)
        ]
        faults = [fault for fault in self.active_faults if node in fault.nodes]
        upload_limits = [fault.upload_mbit_s for fault in faults if fault.upload_mbit_s]
        rules = {
            "links": links,
            "upload_mbit_s": min(upload_limits, default=UPLOAD_MBIT_S),
            "misbehavior": next((fault.misbehavior for fault in faults if fault.misbehavior), None),
        }
        temporary_file = self.directory / "faults" / f"node-{node}.tmp"
        temporary_file.write_text(json.dumps(rules))
        temporary_file.rename(temporary_file.with_suffix(".json"))
