"""HTTP reads that are recorded as `Query` and `Sample` values."""

import aiohttp
import msgspec

from .records import Answer, NodeStatus, Query, Route, Run, Sample, get_time_ms

TRANSPORT_ERRORS = (aiohttp.ClientError, TimeoutError)
ANSWER_DECODER = msgspec.json.Decoder(Answer)
PATH_TEMPLATES: dict[Route, str] = {
    "payment": "/v1/payments/{}",
    "account": "/v1/accounts/{}",
    "block": "/v1/blocks/{}?payments=false",
    "receipt": "/v1/payments/{}/receipt",
    "lane": "/v1/accounts/{}",
    "supply": "/v1/supply",
}


def open_session(timeout_s: float) -> aiohttp.ClientSession:
    """`timeout_s` limits the connection attempt and each read."""
    timeout = aiohttp.ClientTimeout(sock_connect=timeout_s, sock_read=timeout_s)
    connector = aiohttp.TCPConnector(limit=0)
    return aiohttp.ClientSession(connector=connector, timeout=timeout, read_bufsize=2**20)


async def fetch_body(session: aiohttp.ClientSession, url: str) -> tuple[int, bytes] | None:
    """Return the HTTP status and the body, or None without an answer."""
    try:
        async with session.get(url) as response:
            return response.status, await response.read()
    except TRANSPORT_ERRORS:
        return None


async def fetch_sample(session: aiohttp.ClientSession, run: Run, node: int) -> Sample:
    sent_ms = get_time_ms()
    response = await fetch_body(session, run.get_url(node, "/v1/status"))
    status = msgspec.json.decode(response[1], type=NodeStatus) if response else None
    return Sample(node, sent_ms, get_time_ms(), status)


async def fetch_query(
    session: aiohttp.ClientSession, run: Run, node: int, route: Route, key: str, wait_ms: int = 0
) -> tuple[Query, bytes] | None:
    """Return the record and the body, or None without an answer."""
    sent_ms = get_time_ms()
    suffix = f"?wait_ms={wait_ms}" if wait_ms else ""
    url = run.get_url(node, PATH_TEMPLATES[route].format(key) + suffix)
    response = await fetch_body(session, url)
    if response is None:
        return None
    http_status, body = response
    answer = ANSWER_DECODER.decode(body)
    query = Query(node, route, key, sent_ms, get_time_ms(), http_status, answer, wait_ms=wait_ms)
    return query, body
