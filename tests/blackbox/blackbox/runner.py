"""The phases of one run: prepare a devnet, start it, send load under faults, drain and read."""

import asyncio
import json
import math
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from random import Random

import msgspec

from .client import fetch_sample, open_session
from .cluster import Cluster
from .final_read import read_final_state
from .history import History
from .observer import READ_TIMEOUT_S, Observer
from .processes import kill_process, reserve_ports, start_process
from .records import Query, Run, Submission, get_time_ms, read_records
from .schedule import draw_schedule

START_TIMEOUT_MS = 180_000
DRAIN_TIMEOUT_MS = 60_000
WORKER_START_MS = 2000
TPS_PER_WORKER = 1500


@dataclass(frozen=True)
class Settings:
    binary: Path
    node_count: int
    validator_count: int
    wallet_count: int
    tps: int
    duration_s: int


def prepare_devnet(settings: Settings, seed: int, directory: Path, first_port: int) -> Run:
    """Only prepares the files: as the nodes' parent, this process sees their exit codes."""
    random = Random(f"stake/{seed}")
    flags = {
        "dir": directory,
        "seed": seed,
        "nodes": settings.node_count,
        "validators": settings.validator_count,
        "wallets": settings.wallet_count,
        "stake": f"zipf:{random.uniform(0.4, 1.0):.2f}",
        "placement": f"zipf:{random.uniform(0.1, 0.7):.2f}",
        "hosts": "127.0.0.1",
        "listen-ip": "127.0.0.1",
        "api-port": first_port,
        "peer-port": first_port + settings.node_count,
    }
    arguments = [f"--{name}={value}" for name, value in flags.items()]
    command = [str(settings.binary), "devnet", "--prepare-only", *arguments]
    output = subprocess.check_output(command, text=True)
    genesis = json.loads((directory / "genesis.json").read_bytes())
    node_stakes = [0] * settings.node_count
    for validator in genesis["validators"]:
        node_stakes[validator["node"]] += int(validator["stake"])
    return Run(
        seed=seed,
        chain_id=re.findall("chain id ([0-9a-f]{64})", output)[0],
        genesis_time_ms=genesis["genesis_time_ms"],
        api_ports=list(range(first_port, first_port + settings.node_count)),
        node_stakes=node_stakes,
        validator_stakes=[int(validator["stake"]) for validator in genesis["validators"]],
        validator_nodes=[validator["node"] for validator in genesis["validators"]],
        wallet_count=settings.wallet_count,
        tps=settings.tps,
        start_ms=genesis["genesis_time_ms"],
        end_ms=genesis["genesis_time_ms"],
    )


async def wait_for_finality(history: History, slot: int, timeout_ms: int) -> int | None:
    """Wait until all nodes are ready and have finalized `slot`. Return their common height."""
    deadline_ms = get_time_ms() + timeout_ms
    pending_nodes = set(range(len(history.run.api_ports)))
    heights = []
    async with open_session(READ_TIMEOUT_S) as session:
        while get_time_ms() < deadline_ms:
            for node in sorted(pending_nodes):
                sample = await fetch_sample(session, history.run, node)
                if sample.status and sample.is_ready() and sample.status.finalized.slot >= slot:
                    pending_nodes.remove(node)
                    heights.append(sample.status.finalized.height)
            if not pending_nodes:
                return min(heights)
            await asyncio.sleep(0.25)
    history.errors.append(
        f"nodes {sorted(pending_nodes)} did not finalize slot {slot} within {timeout_ms} ms"
    )
    return None


async def run_load_workers(run: Run, directory: Path) -> None:
    directory.mkdir()
    (directory / "run.json").write_bytes(msgspec.json.encode(run))
    worker_count = math.ceil(run.tps / TPS_PER_WORKER)
    log_file = directory / "workers.log"
    with ExitStack() as stack:
        workers = []
        for index in range(worker_count):
            arguments = [str(directory), str(index), str(worker_count)]
            worker = start_process([sys.executable, "-m", "blackbox.load", *arguments], log_file)
            stack.callback(kill_process, worker)
            workers.append(worker)
        while (exit_codes := {worker.poll() for worker in workers}) != {0}:
            if any(exit_codes):
                raise RuntimeError(f"a load worker failed:\n{log_file.read_text()}")
            await asyncio.sleep(0.25)


async def drive_cluster(cluster: Cluster, duration_s: int, load_directory: Path) -> None:
    history, run = cluster.history, cluster.history.run
    cluster.apply_faults()
    if await wait_for_finality(history, 1, START_TIMEOUT_MS) is None:
        return
    run.start_ms = get_time_ms() + WORKER_START_MS
    run.end_ms = run.start_ms + duration_s * 1000
    async with asyncio.TaskGroup() as tasks:
        observer_task = tasks.create_task(Observer(history).watch_nodes())
        for fault in draw_schedule(run):
            tasks.create_task(cluster.inject_fault(fault))
        await run_load_workers(run, load_directory)
        tip_height = await wait_for_finality(history, run.get_last_expiry_slot(), DRAIN_TIMEOUT_MS)
        observer_task.cancel()
    history.submissions = read_records(load_directory, "submissions-*.jsonl", Submission)
    history.queries += read_records(load_directory, "queries-*.jsonl", Query)
    shutil.rmtree(load_directory)
    if tip_height is not None:
        await read_final_state(history, tip_height)


def record_history(settings: Settings, seed: int, run_directory: Path) -> History:
    devnet_directory = run_directory / "devnet"
    with reserve_ports(2 * settings.node_count) as first_port:
        history = History(prepare_devnet(settings, seed, devnet_directory, first_port))
        cluster = Cluster(settings.binary, devnet_directory, history)
        try:
            asyncio.run(drive_cluster(cluster, settings.duration_s, run_directory / "load"))
        finally:
            cluster.kill_nodes()
    history.read_audit_logs(devnet_directory / "audit")
    return history
