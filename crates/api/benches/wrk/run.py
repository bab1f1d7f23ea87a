"""Measures one node of a running devnet with wrk: python run.py API_URL [WORKLOAD...]

It needs wrk, the Python package cryptography, and a devnet with 100,000 wallets or more that has
finalized some payments. wrk is closed-loop, so each rate is a result, not a setting, and its
latencies omit the requests that a stall postpones. ../single_payments.rs is open-loop.
"""

import contextlib
import hashlib
import json
import os
import random
import resource
import selectors
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import urllib.parse
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

DURATION_S = 10
WALLET_COUNT = 100_000
BATCH_SIZE = 1_000
STREAM_COUNT = 5_000


def fetch_json(url: str) -> Any:
    with urllib.request.urlopen(url) as response:
        return json.load(response)


def sign_payment(chain_id: bytes, expiry_slot: int) -> dict[str, str | int]:
    wallet_index = struct.pack("<Q", random.randrange(WALLET_COUNT))
    seed = hashlib.sha256(b"slotfin/devnet/wallet" + wallet_index).digest()
    key = Ed25519PrivateKey.from_private_bytes(seed)
    sender, reference = key.public_key().public_bytes_raw(), os.urandom(16)
    recipient = hashlib.sha256(b"%d" % WALLET_COUNT ** random.random()).digest()
    body = sender + recipient + struct.pack("<QI", 1, expiry_slot) + reference
    signature = key.sign(b"\x12slotfin/payment/v1" + chain_id + body)
    return {
        "sender": sender.hex(),
        "recipient": recipient.hex(),
        "amount": "1",
        "expiry_slot": expiry_slot,
        "reference": reference.hex(),
        "signature": signature.hex(),
    }


def sign_batch(status: dict[str, Any]) -> list[str]:
    chain_id, expiry_slot = bytes.fromhex(status["chain_id"]), status["current_slot"] + 30
    return [json.dumps(sign_payment(chain_id, expiry_slot)) for _ in range(BATCH_SIZE)]


def sign_batches(api_url: str, batch_count: int) -> list[list[str]]:
    with ProcessPoolExecutor(max_workers=8) as executor:
        return list(executor.map(sign_batch, [fetch_json(f"{api_url}/v1/status")] * batch_count))


def fetch_recent_payments(api_url: str) -> list[dict[str, Any]]:
    tip_height = fetch_json(f"{api_url}/v1/status")["finalized"]["height"]
    heights = range(max(1, tip_height - 9), tip_height + 1)
    blocks = (fetch_json(f"{api_url}/v1/blocks/{height}") for height in heights)
    return [payment for block in blocks for payment in block["payments"]]


@contextlib.contextmanager
def read_filtered_streams(api_url: str, stream_count: int) -> Iterator[None]:
    """Reads stream_count event streams for recent recipients while the context is open."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * STREAM_COUNT, 2 * STREAM_COUNT))
    recipients = list({payment["recipient"] for payment in fetch_recent_payments(api_url)})
    url, selector = urllib.parse.urlsplit(api_url), selectors.DefaultSelector()
    event_counts, stop_signal = {}, threading.Event()
    for index in range(stream_count):
        stream = socket.create_connection((url.hostname, url.port or 80))
        path = f"/v1/events?recipient={recipients[index % len(recipients)]}"
        stream.sendall(f"GET {path} HTTP/1.1\r\nhost: devnet\r\n\r\n".encode())
        selector.register(stream, selectors.EVENT_READ, stream)
        event_counts[stream] = 0

    def count_events() -> None:
        while not stop_signal.is_set():
            for key, _ in selector.select(timeout=0.1):
                event_counts[key.data] += key.data.recv(1 << 16).count(b"event: ")

    reader = threading.Thread(target=count_events, daemon=True)
    reader.start()
    yield
    stop_signal.set()
    reader.join()
    for stream in event_counts:
        stream.close()
    if event_counts:
        print(f"Events on each of {stream_count} streams: at least {min(event_counts.values())}")


def build_status_queries(api_url: str) -> list[str]:
    """Half of the ids are in the last ten blocks, and half are in none."""
    ids = [payment["id"] for payment in fetch_recent_payments(api_url)]
    ids += [known_id[:8] + os.urandom(28).hex() for known_id in ids]
    return [f"GET /v1/payments/{id}" for id in random.sample(ids, min(len(ids), 100_000))]


def build_batch_posts(api_url: str) -> list[str]:
    return [
        f"POST /v1/payments/batch [{','.join(batch)}]" for batch in sign_batches(api_url, 1_100)
    ]


# The requests, wrk's threads and connections, each connection's mean pause in ms, and the number of
# concurrent event streams. The pauses keep a run from exhausting its signed payments.
WORKLOADS = {
    "status": (build_status_queries, 2, 64, 0, STREAM_COUNT),
    "batch": (build_batch_posts, 1, 64, 650, 0),
}


def run_workload(api_url: str, name: str) -> None:
    build_requests, thread_count, connection_count, pause_ms, stream_count = WORKLOADS[name]
    with tempfile.NamedTemporaryFile("w") as request_file:
        print(*build_requests(api_url), sep="\n", file=request_file, flush=True)
        print(f"== {name}", flush=True)
        script = os.path.join(os.path.dirname(__file__), "replay.lua")
        options = [f"-t{thread_count}", f"-c{connection_count}", f"-d{DURATION_S}", f"-s{script}"]
        arguments = [request_file.name, str(thread_count), str(pause_ms)]
        with read_filtered_streams(api_url, stream_count):
            subprocess.run(["wrk", "--latency", *options, api_url, "--", *arguments], check=True)


if __name__ == "__main__":
    for workload_name in sys.argv[2:] or WORKLOADS:
        run_workload(sys.argv[1], workload_name)
