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

from msgspec.structs import replace

from .history import History
from .processes import kill_process, start_process
from .records import DISK_LOSS_KINDS, RESTART_KINDS, Fault, get_time_ms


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
    for path in list(destination.rglob("*")):
        if path.is_file() and not (source / path.relative_to(destination)).exists():
            path.unlink()
    shutil.copytree(source, destination, dirs_exist_ok=True)


def is_link_blocked(fault: Fault, sender: int, receiver: int) -> bool:
    if fault.kind == "one_way_partition":
        return sender in fault.nodes and receiver not in fault.nodes
    return fault.kind == "partition" and (sender in fault.nodes) != (receiver in fault.nodes)


class Cluster:
    def __init__(self, binary: Path, directory: Path, history: History) -> None:
        self.binary = binary
        self.directory = directory
        self.history = history
        self.nodes = range(len(history.run.api_ports))
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.active_faults: list[Fault] = []
        self.disk_locks = [asyncio.Lock() for _ in self.nodes]
        self.replacement_times_ms = [0 for _ in self.nodes]
        # For a replaced disk: the log's size then, and whether the next start must detect the loss.
        self.expected_detections: dict[int, tuple[int, bool]] = {}

    def apply_faults(self) -> None:
        """Bring every link and process into the state that `active_faults` requires."""
        for node in self.nodes:
            self._write_fault_file(node)
            kinds = {fault.kind for fault in self.active_faults if node in fault.nodes}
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

    async def inject_fault(self, planned: Fault) -> None:
        """Run `planned`, and record it with the times at which it took effect."""
        backup_directory = self.directory / "data" / f"backup-{planned.start_ms}"
        if planned.kind == "rollback":
            await sleep_until(planned.start_ms - planned.backup_age_ms)
            for node in planned.nodes:
                async with self.disk_locks[node]:
                    paths = (self._get_data_directory(node), backup_directory / str(node))
                    await asyncio.to_thread(copy_live_directory, *paths)
        await sleep_until(planned.start_ms)
        start_ms = get_time_ms()
        self.active_faults.append(planned)
        if planned.kind in RESTART_KINDS:
            # Signal all targets before waiting for any, so that they die together.
            for node in self.processes.keys() & planned.nodes:
                self.processes[node].kill()
        self.apply_faults()
        if planned.kind in DISK_LOSS_KINDS:
            for node in planned.nodes:
                await self._replace_disk(node, backup_directory / str(node), planned)
        await sleep_until(planned.end_ms)
        self.active_faults.remove(planned)
        self.apply_faults()
        self.history.faults.append(replace(planned, start_ms=start_ms, end_ms=get_time_ms()))

    async def _replace_disk(self, node: int, replacement: Path, fault: Fault) -> None:
        """An absent `replacement` gives an empty data directory."""
        data_directory = self._get_data_directory(node)
        is_detected = fault.kind == "wipe" or fault.detected
        async with self.disk_locks[node]:
            self.expected_detections[node] = (self._get_log_file(node).stat().st_size, is_detected)
            if is_detected:
                await asyncio.to_thread(shutil.rmtree, data_directory)
                replacement.mkdir(parents=True, exist_ok=True)
                replacement.rename(data_directory)
                self.replacement_times_ms[node] = get_time_ms()
                return
            await asyncio.to_thread(overwrite_directory, replacement, data_directory)
            # A backup of an earlier or still empty directory does not record the present inodes.
            is_earlier = fault.start_ms - fault.backup_age_ms <= self.replacement_times_ms[node]
            if is_earlier or not (replacement / "node-record").exists():
                del self.expected_detections[node]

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
        command = [str(self.binary), "node", "--config", str(self.directory / f"node-{node}.toml")]
        self.processes[node] = start_process(command, self._get_log_file(node))

    def _kill_node(self, node: int) -> None:
        if process := self.processes.pop(node, None):
            kill_process(process)
            self._check_detection(node)
            if process.returncode != -signal.SIGKILL:
                self.history.errors.append(f"node {node} exited with code {process.returncode}")

    def _write_fault_file(self, node: int) -> None:
        links = [
            {"peer": peer, "blocked": True}
            for peer in self.nodes
            if any(is_link_blocked(fault, node, peer) for fault in self.active_faults)
        ]
        temporary_file = self.directory / "faults" / f"node-{node}.tmp"
        temporary_file.write_text(json.dumps({"links": links, "upload_mbit_s": 1000}))
        temporary_file.rename(temporary_file.with_suffix(".json"))
