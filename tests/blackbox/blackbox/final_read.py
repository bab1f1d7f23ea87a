"""After the load, reads every node's chain, every payment's status, balances and receipts."""

import asyncio
import re
from contextlib import closing
from itertools import cycle
from pathlib import Path
from random import Random

import msgspec

from .client import ANSWER_DECODER, PATH_TEMPLATES, fetch_body, open_session
from .history import History
from .ledger import format_lane_key
from .payments import derive_wallet
from .processes import CommandError, run_command
from .records import Delivery, Handover, Query, Receipt, Route, Statement, Verification, get_time_ms
from .transactions import has_lane
from .workload import MERCHANT_ACCOUNT

PIPELINE_DEPTH = 256
COMMON_PAYMENT_COUNT = 2000
HOT_ACCOUNT_COUNT = 100
ACCOUNT_SAMPLE_SIZE = 50_000
RECEIPT_SAMPLE_SIZE = 10
RETRYABLE_HTTP_STATUSES = (429, 503)
TIMEOUT_S = 300
VERIFIER_COUNT = 4
CONTENT_LENGTH = re.compile(rb"content-length: (\d+)", re.IGNORECASE)


async def read_response(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    head = await reader.readuntil(b"\r\n\r\n")
    return int(head[9:12]), await reader.readexactly(int(CONTENT_LENGTH.findall(head)[0]))


async def read_keys(history: History, node: int, route: Route, keys: list[str]) -> None:
    """Uses HTTP pipelining, which aiohttp lacks, to read a million statuses in seconds."""
    host = history.run.get_host(node)
    reader, writer = await asyncio.open_connection(host, history.run.get_api_port(node))
    request_template = f"GET {PATH_TEMPLATES[route]} HTTP/1.1\r\nHost: {host}\r\n\r\n"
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


async def read_handovers(history: History, nodes: list[int]) -> None:
    async with open_session(TIMEOUT_S) as session:
        for node in nodes:
            response = await fetch_body(session, history.run.get_url(node, "/v1/handovers"))
            if response and response[0] == 200:
                history.handovers[node] = msgspec.json.decode(response[1], type=list[Handover])
            else:
                history.errors.append(f"/v1/handovers of node {node} gave {response}")


def list_boundary_ids(history: History) -> list[str]:
    """Return the first and the last payment of each terminal block and of its two neighbors."""
    heights = {
        height + offset for height in history.index_terminal_headers() for offset in (-1, 0, 1)
    }
    blocks = [block for block in history.blocks_by_digest.values() if block.height in heights]
    return sorted(
        {entry.id for block in blocks for entry in block.payments[:1] + block.payments[-1:]}
    )


def list_unlisted_ids(history: History) -> list[str]:
    """Return the transactions that a block may hold without listing a row of them.

    Their receipts give their positions in the blocks.
    """
    blocks = history.blocks_by_digest.values()
    listed_ids = {entry.transaction_id for block in blocks for entry in block.payments}
    return [
        submission.id
        for submission in history.submissions
        if submission.transaction and submission.id not in listed_ids and submission.may_be_held()
    ]


def select_keys(
    history: History, node_count: int
) -> tuple[list[dict[Route, list[str]]], list[str]]:
    """Return the keys for each node, and the ids whose receipts are read from all nodes.

    Each payment is read from at least one node. Acknowledged payments that moved no money, a
    sample of the others and the hot accounts are read from all nodes.
    """
    random = Random(f"final_read/{history.run.seed}")
    entries = [entry for block in history.blocks_by_digest.values() for entry in block.payments]
    paid_ids = {entry.id for entry in entries if entry.status == "finalized"}
    paid_ids |= {entry.transaction_id or "" for entry in entries if entry.status == "finalized"}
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
    receipt_ids = sample_ids[:RECEIPT_SAMPLE_SIZE] + declined_ids[:RECEIPT_SAMPLE_SIZE]
    receipt_ids += list_boundary_ids(history)
    unlisted_ids = list_unlisted_ids(history)
    transaction_ids = sorted({entry.transaction_id for entry in sample if entry.transaction_id})
    for ids in (unlisted_ids, transaction_ids):
        receipt_ids += random.sample(ids, min(len(ids), RECEIPT_SAMPLE_SIZE))
    transactions = [item.transaction for item in history.submissions if item.transaction]
    lane_owners = {item.sender: item.lane for item in transactions if has_lane(item)}
    keys: list[dict[Route, list[str]]] = [
        {
            "payment": all_ids[node::node_count] + unpaid_ids + sample_ids,
            "account": accounts[node::node_count] + hot_accounts + list(lane_owners),
            "receipt": receipt_ids + unlisted_ids[node::node_count],
            "lane": [format_lane_key(*item) for item in lane_owners.items()],
            "supply": [""],
        }
        for node in range(node_count)
    ]
    return keys, receipt_ids


async def read_final_state(history: History, nodes: list[int], tip_height: int) -> list[str]:
    """Return the ids whose receipts were read from all nodes."""
    keys, receipt_ids = select_keys(history, len(nodes))
    async with asyncio.TaskGroup() as tasks:
        for node, keys_by_route in zip(nodes, keys, strict=True):
            tasks.create_task(read_node(history, node, tip_height, keys_by_route))
    return receipt_ids


async def read_statement(history: History, tip_height: int) -> None:
    """Read the merchant's statement up to `tip_height`, each page from the next follower."""
    path = f"/v1/accounts/{MERCHANT_ACCOUNT}/payments?limit=100&before_height={tip_height + 1}"
    statement, suffix = Statement([], tip_height), ""
    deadline_ms = get_time_ms() + TIMEOUT_S * 1000
    async with open_session(TIMEOUT_S) as session:
        for follower in cycle(history.run.list_followers()):
            response = await fetch_body(session, history.run.get_url(follower, path + suffix))
            if response and response[0] in RETRYABLE_HTTP_STATUSES and get_time_ms() < deadline_ms:
                await asyncio.sleep(1)
                continue
            if response is None or response[0] != 200:
                history.errors.append(f"the statement of follower {follower} gave {response}")
                return
            page = msgspec.json.decode(response[1], type=Statement)
            statement.payments += page.payments
            if page.next_cursor is None:
                history.statement = statement
                return
            suffix = f"&cursor={page.next_cursor}"


async def verify_receipts(
    history: History, receipt_ids: list[str], binary: Path, directory: Path
) -> None:
    """Verify the receipt of each id from genesis, as one of the nodes serves it."""
    queries = [query for query in history.queries if query.is_final and query.route == "receipt"]
    Random(f"receipts/{history.run.seed}").shuffle(queries)
    semaphore = asyncio.Semaphore(VERIFIER_COUNT)

    async def verify_receipt(payment_id: str, node: int) -> None:
        receipt_file = directory / f"receipt-{payment_id}.json"
        fetch_flags = (f"--node={history.run.get_url(node, '')}", f"--out={receipt_file}")
        genesis_flag = f"--genesis={directory / 'genesis.json'}"
        verification = Verification(payment_id, None)
        history.verifications.append(verification)
        async with semaphore:
            try:
                await run_command(binary, "receipt", "fetch", payment_id, *fetch_flags)
                await run_command(binary, "receipt", "verify", receipt_file, genesis_flag)
            except CommandError as error:
                verification.error = str(error)

    nodes_by_id = {query.key: query.node for query in queries if query.key in receipt_ids}
    await asyncio.gather(*(verify_receipt(*item) for item in nodes_by_id.items()))
