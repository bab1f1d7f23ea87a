"""Watches the nodes throughout a run: statuses, random reads and event streams."""

import asyncio
import os
from collections.abc import AsyncIterable, AsyncIterator
from contextlib import suppress
from pathlib import Path
from random import Random

import aiohttp
import msgspec

from .client import TRANSPORT_ERRORS, fetch_body, fetch_query, fetch_sample, open_session
from .history import History
from .payments import derive_wallet
from .records import Answer, Block, Delivery, Query, Receipt, Route, StopAdvice, get_time_ms
from .workload import MERCHANT_ACCOUNT

SAMPLE_INTERVAL_S = 0.15
BACKFILL_SAMPLE_INTERVAL_S = 0.02
READ_TIMEOUT_S = 8
ROUTE_WEIGHTS: dict[Route, int] = {"payment": 12, "account": 8, "block": 4, "receipt": 1}
STOP_CHECK_INTERVAL_S = 1
CPU_PRESSURE_FILE = Path("/proc/pressure/cpu")


async def parse_events(chunks: AsyncIterable[bytes]) -> AsyncIterator[tuple[int, bytes]]:
    """Yield the id and the data of each complete server-sent event."""
    buffer = bytearray()
    async for chunk in chunks:
        search_offset = max(0, len(buffer) - 1)
        buffer += chunk
        while (end := buffer.find(b"\n\n", search_offset)) >= 0:
            lines = [line.partition(b": ") for line in bytes(buffer[:end]).split(b"\n")]
            del buffer[: end + 2]
            search_offset = 0
            fields = {name: value for name, _, value in lines}
            if fields.get(b"event") == b"finalized_block":
                yield int(fields[b"id"]), fields[b"data"]


class Observer:
    def __init__(self, history: History) -> None:
        self.history = history
        self.run = history.run
        self.random = Random(f"observer/{self.run.seed}")
        self.blocks: dict[int, Block] = {}

    async def watch_nodes(self) -> None:
        """Record until cancelled."""
        nodes = list(self.run.list_servers())
        async with open_session(READ_TIMEOUT_S) as session, asyncio.TaskGroup() as tasks:
            for node in nodes:
                tasks.create_task(self._poll_node(session, node))
                tasks.create_task(self._follow_stream(session, [node], is_filtered=False))
            tasks.create_task(self._follow_stream(session, nodes, is_filtered=True))
            if self.run.has_upgrade:
                tasks.create_task(self._poll_stop_checks(session))
            while True:
                self.history.load_averages.append(os.getloadavg()[0])
                with suppress(OSError):
                    average = CPU_PRESSURE_FILE.read_text().split()[1].removeprefix("avg10=")
                    self.history.cpu_pressures.append(float(average))
                await asyncio.sleep(5)

    async def _poll_stop_checks(self, session: aiohttp.ClientSession) -> None:
        async def fetch_stop_advice(node: int) -> None:
            sent_ms = get_time_ms()
            if response := await fetch_body(session, self.run.get_url(node, "/health/stop")):
                advice = StopAdvice(node, sent_ms, get_time_ms(), response[0])
                self.history.stop_advice.append(advice)

        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(fetch_stop_advice(self.random.randrange(len(self.run.api_ports))))
                await asyncio.sleep(STOP_CHECK_INTERVAL_S)

    async def _poll_node(self, session: aiohttp.ClientSession, node: int) -> None:
        """Alternate statuses and reads, so that each read lies between two statuses."""
        while True:
            sample = await fetch_sample(session, self.run, node)
            self.history.samples.append(sample)
            route = self.random.choices(list(ROUTE_WEIGHTS), list(ROUTE_WEIGHTS.values()))[0]
            if result := await fetch_query(session, self.run, node, route, self._draw_key(route)):
                query, body = result
                self.history.queries.append(query)
                if route == "receipt" and query.http_status == 200:
                    self.history.receipts.append(msgspec.json.decode(body, type=Receipt))
            is_backfilling = sample.is_ready() and sample.status and sample.status.sync_progress
            await asyncio.sleep(BACKFILL_SAMPLE_INTERVAL_S if is_backfilling else SAMPLE_INTERVAL_S)

    def _draw_key(self, route: Route) -> str:
        """Half of the keys come from the newest block that any node has finalized."""
        tip_height = max(self.blocks, default=0)
        height = self.random.choice([tip_height, self.random.randint(0, tip_height + 1)])
        if route == "block":
            return str(height)
        block = self.blocks.get(height)
        if block and block.payments and self.random.random() < 0.9:
            payment = self.random.choice(block.payments)
            accounts = [payment.sender, payment.recipient]
            return self.random.choice(accounts) if route == "account" else payment.id
        if route == "account":
            return derive_wallet(self.random.randrange(self.run.wallet_count)).account
        expiry_slot = self.random.randrange(self.run.get_slot(get_time_ms()) + 5)
        return f"{expiry_slot:08x}{self.random.randbytes(28).hex()}"

    async def _follow_stream(
        self, session: aiohttp.ClientSession, nodes: list[int], is_filtered: bool
    ) -> None:
        """Resume after each disconnection. The filtered stream changes node every third block."""
        next_height = 1
        path = "/v1/events?from_height=1" + (
            f"&recipient={MERCHANT_ACCOUNT}" if is_filtered else ""
        )
        while True:
            node = self.random.choice(nodes)
            headers = {"Last-Event-ID": str(next_height - 1)} if next_height > 1 else {}
            sent_ms = get_time_ms()
            with suppress(*TRANSPORT_ERRORS):
                async with session.get(self.run.get_url(node, path), headers=headers) as response:
                    self.history.queries.append(
                        Query(node, "events", "", sent_ms, get_time_ms(), response.status, Answer())
                    )
                    async for height, body in parse_events(response.content.iter_any()):
                        self._record_event(node, is_filtered, next_height, height, body)
                        next_height = height + 1
                        if is_filtered and height % 3 == 0:
                            break
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    def _record_event(
        self, node: int, is_filtered: bool, expected_height: int, height: int, body: bytes
    ) -> None:
        received_ms = get_time_ms()
        digest = self.history.store_block(body)
        delivery = Delivery(node, "stream", expected_height, height, digest, received_ms)
        if is_filtered:
            delivery.source = "recipient_stream"
        else:
            self.blocks[height] = self.history.blocks_by_digest[digest]
        self.history.deliveries.append(delivery)
