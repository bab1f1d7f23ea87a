"""Runs the nodes on other machines than the client's.

Each host derives the faults from the seed, and injects them by its own clock. It downloads the
run's parameters from the client, reads the client's clock throughout, and uploads its own history
at the end.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from .changes import HostOperators, draw_changes
from .client import fetch_body, fetch_sample, open_session
from .clocks import ClockOffsets
from .cluster import Cluster
from .devnet import Settings, prepare_devnet
from .history import History
from .observer import READ_TIMEOUT_S, SAMPLE_INTERVAL_S
from .records import NEVER_MS, ClockReading, Fault, RecordT, Run, get_time_ms
from .schedule import draw_schedule

CLOCK_READING_INTERVAL_S = 0.05
EXCHANGE_TIMEOUT_S = 900
MAX_HISTORY_BYTES = 2**30


class Exchange:
    """The client's HTTP server. A GET waits until its value is published."""

    def __init__(self) -> None:
        self.values: dict[str, bytes] = {}
        self.events: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)

    def publish_value(self, name: str, value: object) -> None:
        self.values[name] = msgspec.msgpack.encode(value)
        self.events[name].set()

    async def wait_for_value(self, name: str) -> bytes:
        await asyncio.wait_for(self.events[name].wait(), EXCHANGE_TIMEOUT_S)
        return self.values[name]

    @asynccontextmanager
    async def serve_hosts(self, settings: Settings, history: History) -> AsyncIterator[None]:
        """On exit, merge the history of each host into `history`."""
        application = web.Application(client_max_size=MAX_HISTORY_BYTES)
        application.router.add_route("*", f"/{history.run.seed}/{{name}}", self._handle_request)
        runner = web.AppRunner(application, shutdown_timeout=1)
        await runner.setup()
        try:
            if settings.hosts:
                host, _, port = settings.client_address.rpartition(":")
                await web.TCPSite(runner, host, int(port)).start()
            yield
            for index in range(len(settings.hosts)):
                body = await self.wait_for_value(f"history-{index}")
                merge_history(history, index, msgspec.msgpack.decode(body, type=History))
        finally:
            await runner.cleanup()

    async def _handle_request(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        if name == "clock":
            return web.Response(text=str(get_time_ms()))
        if request.method != "PUT":
            return web.Response(body=await self.wait_for_value(name))
        self.publish_value(name, msgspec.Raw(await request.read()))
        return web.Response()


def list_scheduled_faults(history: History) -> list[Fault]:
    return [fault for fault in history.faults if fault.kind != "absence"]


def convert_to_client_times(host_index: int, host_history: History) -> None:
    offsets = ClockOffsets(host_history.clock_readings)
    for fault in host_history.faults:
        fault.start_ms -= offsets.find_range(host_index, fault.start_ms).max_ms
        if fault.end_ms != NEVER_MS:
            fault.end_ms -= offsets.find_range(host_index, fault.end_ms).min_ms
    for restore in host_history.restores:
        restore.backup_ms -= offsets.find_range(host_index, restore.backup_ms).max_ms


def merge_history(history: History, host_index: int, host_history: History) -> None:
    """A fault lasts from its first start to its last end on any machine."""
    convert_to_client_times(host_index, host_history)
    fault_lists = map(list_scheduled_faults, (history, host_history))
    for fault, host_fault in zip(*fault_lists, strict=True):
        fault.start_ms = min(fault.start_ms, host_fault.start_ms)
        fault.end_ms = max(fault.end_ms, host_fault.end_ms)
    history.faults += [fault for fault in host_history.faults if fault.kind == "absence"]
    history.stop_samples += host_history.stop_samples
    history.empty_disk_samples += host_history.empty_disk_samples
    history.restores += host_history.restores
    history.restored_node_count += host_history.restored_node_count
    history.peak_rss_bytes |= host_history.peak_rss_bytes
    history.audit_entries += host_history.audit_entries
    history.separate_host_count += 1
    history.clock_readings += host_history.clock_readings
    history.errors += host_history.errors


class Host:
    def __init__(self, settings: Settings, seed: int, host_index: int) -> None:
        self.settings = settings
        self.host_index = host_index
        self.client_url = f"http://{settings.client_address}/{seed}"

    async def prepare_cluster(self, directory: Path) -> Cluster:
        run = await self._download_value("genesis", Run)
        prepare_devnet(self.settings, run.seed, directory, run.api_ports[0], run.genesis_time_ms)
        for name, content in (await self._download_value("keys", dict[str, bytes])).items():
            key_file = directory / "keys" / Path(name).name
            key_file.touch(mode=0o600)
            key_file.write_bytes(content)
        local_nodes = range(self.host_index, len(run.api_ports), len(run.hosts))
        return Cluster(self.settings.binary, directory, History(run), local_nodes)

    async def follow_schedule(self, cluster: Cluster) -> None:
        """Return once the client has read the final state."""
        async with asyncio.TaskGroup() as tasks:
            clock_task = tasks.create_task(self.record_clock_readings(cluster.history))
            await self._inject_faults(cluster)
            await self._download_value("end", bool)
            clock_task.cancel()
        cluster.kill_nodes()
        # No node may restart while another host still runs one with the chain.
        await asyncio.sleep(1)

    async def record_clock_readings(self, history: History) -> None:
        """Record until cancelled."""
        async with open_session(READ_TIMEOUT_S) as session:
            while True:
                sent_ms = get_time_ms()
                if response := await fetch_body(session, f"{self.client_url}/clock"):
                    times_ms = (sent_ms, int(response[1]), get_time_ms())
                    history.clock_readings.append(ClockReading(self.host_index, *times_ms))
                await asyncio.sleep(CLOCK_READING_INTERVAL_S)

    async def _inject_faults(self, cluster: Cluster) -> None:
        cluster.apply_faults()
        run = cluster.history.run = await self._download_value("start", Run)
        changes = draw_changes(run)
        async with open_session(READ_TIMEOUT_S) as session, asyncio.TaskGroup() as tasks:
            sampling_tasks = [
                tasks.create_task(sample_node(session, cluster.history, node))
                for node in cluster.local_nodes
            ]
            tasks.create_task(HostOperators(cluster).make_changes(changes))
            await cluster.inject_faults(draw_schedule(run, changes))
            for task in sampling_tasks:
                task.cancel()

    async def upload_history(self, history: History) -> None:
        url = f"{self.client_url}/history-{self.host_index}"
        async with open_session(EXCHANGE_TIMEOUT_S) as session:
            await session.put(url, data=msgspec.msgpack.encode(history), raise_for_status=True)

    async def _download_value(self, name: str, value_type: type[RecordT]) -> RecordT:
        async with asyncio.timeout(EXCHANGE_TIMEOUT_S), open_session(EXCHANGE_TIMEOUT_S) as session:
            while True:
                response = await fetch_body(session, f"{self.client_url}/{name}")
                if response and response[0] == 200:
                    return msgspec.msgpack.decode(response[1], type=value_type)
                await asyncio.sleep(0.5)


async def sample_node(session: aiohttp.ClientSession, history: History, node: int) -> None:
    """`Cluster` needs these samples to know whether a copied directory was that of a ready node."""
    while True:
        history.samples.append(await fetch_sample(session, history.run, node))
        await asyncio.sleep(SAMPLE_INTERVAL_S)
