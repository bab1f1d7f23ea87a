"""After the load, reads every node's chain, every payment's status, balances and receipts."""

import asyncio
import re
from contextlib import closing
from random import Random

import msgspec

from .client import ANSWER_DECODER, PATH_TEMPLATES, fetch_body, open_session
from .history import History
from .payments import derive_wallet
from .records import Delivery, Query, Receipt, Route, get_time_ms

PIPELINE_DEPTH = 256
COMMON_PAYMENT_COUNT = 2000
HOT_ACCOUNT_COUNT = 100
ACCOUNT_SAMPLE_SIZE = 50_000
RECEIPT_SAMPLE_SIZE = 10
RETRYABLE_HTTP_STATUSES = (429, 503)
TIMEOUT_S = 300
CONTENT_LENGTH = re.compile(rb"content-length: (\d+)", re.IGNORECASE)


async def read_response(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    head = await reader.readuntil(b"\r\n\r\n")
    return int(head[9:12]), await reader.readexactly(int(CONTENT_LENGTH.findall(head)[0]))


async def read_keys(history: History, node: int, route: Route, keys: list[str]) -> None:
    """Uses HTTP pipelining, which aiohttp lacks, to read a million statuses in seconds."""
    reader, writer = await asyncio.open_connection("127.0.0.1", history.run.api_ports[node])
    request_template = f"GET {PATH_TEMPLATES[route]} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
    remaining_keys = list(keys)
    with closing(writer):
        while batch := remaining_keys[-PIPELINE_DEPTH:]:
            del remaining_keys[-PIPELINE_DEPTH:]
            sent_ms = get_time_ms()
            writer.write("".join(map(request_template.format, batch)).encode())
            refused_keys = []
            for key in batch:
                http_status, body = await read_response(reader)
                if http_status in RETRYABLE_HTTP_STATUSES:
                    refused_keys.append(key)
                    continue
                answer = ANSWER_DECODER.decode(body)
                history.queries.append(
                    Query(node, route, key, sent_ms, get_time_ms(), http_status, answer, True)
                )
                if route == "receipt" and http_status == 200:
                    history.receipts.append(msgspec.json.decode(body, type=Receipt))
            if refused_keys:
                remaining_keys += refused_keys
                await asyncio.sleep(1)


async def read_chain(history: History, node: int, tip_height: int) -> None:
    async with open_session(TIMEOUT_S) as session:
        for height in range(tip_height + 1):
            url = history.run.get_url(node, f"/v1/blocks/{height}")
            response = await fetch_body(session, url)
            while response and response[0] in RETRYABLE_HTTP_STATUSES:
                await asyncio.sleep(1)
                response = await fetch_body(session, url)
            if response is None or response[0] != 200:
                raise ConnectionError(f"GET {url} gave {response}")
            digest = history.store_block(response[1])
            history.deliveries.append(
                Delivery(node, "final_read", height, height, digest, get_time_ms())
            )


async def read_node(
    history: History, node: int, tip_height: int, keys_by_route: dict[Route, list[str]]
) -> None:
    try:
        async with asyncio.timeout(TIMEOUT_S):
            await read_chain(history, node, tip_height)
            for route, keys in keys_by_route.items():
                await read_keys(history, node, route, keys)
    except (OSError, asyncio.IncompleteReadError) as error:
        history.errors.append(f"the final read of node {node} failed: {error!r}")


def select_keys(history: History) -> list[dict[Route, list[str]]]:
    """Return the keys for each node.

    Each payment is read from at least one node. Acknowledged payments that moved no money, a
    sample of the others and the hot accounts are read from all nodes.
    """
    random = Random(f"final_read/{history.run.seed}")
    entries = [entry for block in history.blocks_by_digest.values() for entry in block.payments]
    paid_ids = {entry.id for entry in entries if entry.status == "finalized"}
    declined_ids = [entry.id for entry in entries if entry.status == "declined"]
    sample = random.sample(entries, min(len(entries), ACCOUNT_SAMPLE_SIZE))
    sample_ids = [entry.id for entry in sample[:COMMON_PAYMENT_COUNT]]
    all_ids = [submission.id for submission in history.submissions]
    unpaid_ids = [
        submission.id
        for submission in history.submissions
        if submission.id not in paid_ids and submission.is_acknowledged()
    ]
    accounts = sorted({account for entry in sample for account in (entry.sender, entry.recipient)})
    hot_accounts = [derive_wallet(index).account for index in range(HOT_ACCOUNT_COUNT)]
    node_count = len(history.run.api_ports)
    return [
        {
            "payment": all_ids[node::node_count] + unpaid_ids + sample_ids,
            "account": accounts[node::node_count] + hot_accounts,
            "receipt": sample_ids[:RECEIPT_SAMPLE_SIZE] + declined_ids[:RECEIPT_SAMPLE_SIZE],
        }
        for node in range(node_count)
    ]


async def read_final_state(history: History, tip_height: int) -> None:
    async with asyncio.TaskGroup() as tasks:
        for node, keys_by_route in enumerate(select_keys(history)):
            tasks.create_task(read_node(history, node, tip_height, keys_by_route))
