"""Runs a chain of followers beside the nodes, and injects their faults."""

import asyncio
import json
import shutil
import signal
import subprocess
from pathlib import Path
from random import Random

from .changes import draw_changes
from .cluster import Cluster, sleep_until
from .processes import kill_process, read_peak_rss_bytes, start_process
from .records import MEMORY_BUDGET_MIB, SLOT_MS, Fault, FaultKind, Run, get_time_ms

FAULT_KINDS: list[FaultKind] = ["kill", "pause", "wipe"]
MIN_WIPE_MS = 3 * SLOT_MS
"""A follower is ready within 2 slots of its clock, which is then above its earlier height."""


def draw_upstreams(run: Run) -> list[list[int]]:
    """The first follows three nodes, the second only the first, and the third both kinds."""
    random = Random(f"upstreams/{run.seed}")
    nodes = random.sample(run.validator_sets[0].list_members(), 4)
    first_follower = len(run.api_ports)
    # The first change of a short run may remove the fourth node.
    if not draw_changes(run)[-1].node_stakes[nodes[3]]:
        nodes.reverse()
    return [nodes[:3], [first_follower], [first_follower + 1, nodes[3]]]


def draw_follower_faults(run: Run, follower: int) -> list[Fault]:
    """Return faults that do not overlap."""
    random = Random(f"follower/{run.seed}/{follower}")
    faults: list[Fault] = []
    start_ms = run.start_ms + random.randrange(4000, 50_000)
    while start_ms < run.end_ms - 2 * MIN_WIPE_MS:
        kind = random.choice(FAULT_KINDS)
        end_ms = start_ms + random.randrange(200, 10_000) + (MIN_WIPE_MS if kind == "wipe" else 0)
        faults.append(Fault(kind, [follower], start_ms, end_ms))
        start_ms = end_ms + random.randrange(20_000, 60_000)
    return faults


class Followers:
    """Each starts with the nodes' first binary, and restarts with the tested one."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.history = cluster.history
        self.run = cluster.history.run
        self.directory = cluster.directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def start_followers(self) -> None:
        (self.directory / "checkpoint.json").write_text("[]")
        for follower in self.run.list_followers():
            urls = [self.run.get_url(item, "") for item in self.run.get_upstreams(follower)]
            address = self.run.get_url(follower, "").removeprefix("http://")
            self.get_configuration_file(follower).write_text(
                f'upstreams = {json.dumps(urls)}\ndata_dir = "follower-{follower}"\n'
                f'[api]\nlisten = "{address}"\n[memory]\nbudget_mib = {MEMORY_BUDGET_MIB}\n'
            )
            self._start_follower(follower, self.cluster.first_binary)

    def kill_followers(self) -> None:
        for follower in list(self.processes):
            self._kill_follower(follower)

    def get_configuration_file(self, follower: int) -> Path:
        return self.directory / f"follower-{follower}.toml"

    async def inject_faults(self) -> None:
        await asyncio.gather(*map(self._inject_faults, self.run.list_followers()))

    async def _inject_faults(self, follower: int) -> None:
        for fault in draw_follower_faults(self.run, follower):
            await sleep_until(fault.start_ms)
            fault.start_ms = get_time_ms()
            if fault.kind == "pause":
                self.processes[follower].send_signal(signal.SIGSTOP)
                await sleep_until(fault.end_ms)
                self.processes[follower].send_signal(signal.SIGCONT)
            else:
                self._kill_follower(follower)
                if fault.kind == "wipe":
                    await asyncio.to_thread(shutil.rmtree, self.directory / f"follower-{follower}")
                await sleep_until(fault.end_ms)
                self._start_follower(follower, self.cluster.binary)
            fault.end_ms = get_time_ms()
            self.history.follower_faults.append(fault)

    def _start_follower(self, follower: int, binary: Path) -> None:
        command = [str(binary), "follow", f"--config={self.get_configuration_file(follower)}"]
        log_file = self.directory / "logs" / f"follower-{follower}.log"
        self.processes[follower] = start_process(command, log_file)

    def _kill_follower(self, follower: int) -> None:
        process = self.processes.pop(follower)
        self.history.record_memory(follower, read_peak_rss_bytes(process))
        kill_process(process)
        if process.returncode != -signal.SIGKILL:
            self.history.errors.append(f"follower {follower} exited with code {process.returncode}")
