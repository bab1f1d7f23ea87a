"""The phases of one run: prepare a devnet, start it, send load under faults, drain and read."""

import asyncio
import math
import shutil
import sys
from collections.abc import Awaitable
from contextlib import ExitStack
from pathlib import Path

import msgspec

from .changes import Operators, draw_changes, draw_seed_peers, generate_change_keys
from .client import fetch_sample, open_session
from .cluster import Cluster
from .devnet import Settings, keep_only_seed_peers, prepare_devnet
from .exports import export_archives, export_balances, verify_archive
from .final_read import read_final_state, read_handovers, read_statement, verify_receipts
from .followers import Followers, draw_upstreams
from .history import History
from .hosts import Exchange, Host
from .observer import READ_TIMEOUT_S, Observer
from .processes import kill_process, reserve_ports, start_process
from .records import SLOT_MS, Query, Run, Submission, get_time_ms, read_records
from .schedule import draw_schedule

START_TIMEOUT_MS = 180_000
DRAIN_TIMEOUT_MS = 60_000
EMPTY_DISK_OBSERVATION_MS = 4 * SLOT_MS
WORKER_START_MS = 2000
TPS_PER_WORKER = 1500


async def wait_for_finality(cluster: Cluster, slot: int, timeout_ms: int) -> int | None:
    """Wait until all nodes are ready and have finalized `slot`. Return their common height."""
    deadline_ms = get_time_ms() + timeout_ms
    history = cluster.history
    pending_nodes = set(cluster.list_present_servers())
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
    commands = [
        ["blackbox.load", str(directory), str(index), str(worker_count)]
        for index in range(worker_count)
    ]
    if run.has_transactions:
        commands.append(["blackbox.transaction_load", str(directory)])
    with ExitStack() as stack:
        workers = []
        for arguments in commands:
            worker = start_process([sys.executable, "-m", *arguments], log_file)
            stack.callback(kill_process, worker)
            workers.append(worker)
        while (exit_codes := {worker.poll() for worker in workers}) != {0}:
            if any(exit_codes):
                raise RuntimeError(f"a load worker failed:\n{log_file.read_text()}")
            await asyncio.sleep(0.25)


async def observe_empty_disks(cluster: Cluster) -> None:
    """Empty all disks, and sample the genesis nodes until each has answered for 4 slots."""
    cluster.restart_with_empty_disks()
    history = cluster.history
    deadline_ms = get_time_ms() + START_TIMEOUT_MS
    async with open_session(READ_TIMEOUT_S) as session:
        while get_time_ms() < deadline_ms:
            samples = [await fetch_sample(session, history.run, node) for node in cluster.processes]
            if all(sample.status for sample in samples):
                history.empty_disk_samples += samples
                deadline_ms = min(deadline_ms, get_time_ms() + EMPTY_DISK_OBSERVATION_MS)
            await asyncio.sleep(0.5)


async def drive_cluster(cluster: Cluster, exchange: Exchange, load_directory: Path) -> None:
    followers = Followers(cluster)
    try:
        followers.start_followers()
        await drive_load(cluster, followers, exchange, load_directory)
    finally:
        followers.kill_followers()


async def drive_load(
    cluster: Cluster, followers: Followers, exchange: Exchange, load_directory: Path
) -> None:
    history, run = cluster.history, cluster.history.run
    cluster.apply_faults()
    if await wait_for_finality(cluster, 1, START_TIMEOUT_MS) is None:
        return
    duration_ms = run.end_ms - run.start_ms
    run.start_ms = get_time_ms() + WORKER_START_MS
    run.end_ms = run.start_ms + duration_ms
    exchange.publish_value("start", run)
    async with asyncio.TaskGroup() as tasks:
        observer_task = tasks.create_task(Observer(history).watch_nodes())
        changes = draw_changes(run)
        await asyncio.gather(
            run_load_workers(run, load_directory),
            Operators(cluster).make_changes(changes),
            cluster.inject_faults(draw_schedule(run, changes)),
            followers.inject_faults(),
            export_archives(followers),
        )
        tip_height = await wait_for_finality(cluster, run.get_last_expiry_slot(), DRAIN_TIMEOUT_MS)
        observer_task.cancel()
    history.submissions += read_records(load_directory, "submissions-*.jsonl", Submission)
    history.queries += read_records(load_directory, "queries-*.jsonl", Query)
    shutil.rmtree(load_directory)
    await read_handovers(history, cluster.list_present_servers())
    if tip_height is not None:
        receipt_ids = await read_final_state(history, cluster.list_present_servers(), tip_height)
        await verify_receipts(history, receipt_ids, cluster.binary, cluster.directory)
        if run.follower_ports:
            await read_statement(history, tip_height)
            await verify_archive(followers)
        if run.has_transactions:
            cluster.kill_nodes()
            await export_balances(cluster)
    exchange.publish_value("end", True)


async def run_nodes(cluster: Cluster, driver: Awaitable[None]) -> None:
    try:
        await driver
        await observe_empty_disks(cluster)
    finally:
        cluster.kill_nodes()
    cluster.history.read_audit_logs(cluster.directory / "audit")


async def record_history(settings: Settings, seed: int, run_directory: Path) -> History:
    directory = run_directory / "devnet"
    with reserve_ports(settings.count_ports()) as first_port:
        run = prepare_devnet(settings, seed, directory, first_port, get_time_ms())
        generate_change_keys(settings.binary, directory, run)
        if settings.has_followers:
            run.follower_upstreams = draw_upstreams(run)
        if settings.has_discovery:
            keep_only_seed_peers(directory, run, draw_seed_peers(run))
        exchange = Exchange()
        exchange.publish_value("genesis", run)
        key_files = (directory / "keys").glob("*.json")
        exchange.publish_value("keys", {path.name: path.read_bytes() for path in key_files})
        local_nodes = range(0 if settings.hosts else len(run.api_ports))
        cluster = Cluster(
            settings.binary, directory, History(run), local_nodes, settings.previous_binary
        )
        async with exchange.serve_hosts(settings, cluster.history):
            await run_nodes(cluster, drive_cluster(cluster, exchange, run_directory / "load"))
    return cluster.history


async def run_host(host: Host, run_directory: Path) -> None:
    cluster = await host.prepare_cluster(run_directory / "devnet")
    await run_nodes(cluster, host.follow_schedule(cluster))
    await host.upload_history(cluster.history)
