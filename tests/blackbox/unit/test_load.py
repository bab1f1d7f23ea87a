"""The load generator's handling of HTTP status 504."""

import asyncio

import pytest
from aiohttp import ClientSession, web
from aiohttp.test_utils import RawTestServer

from blackbox.load import RETRYABLE_OUTCOMES, post_payments

from .example_history import build_history


@pytest.mark.parametrize(
    ("body", "is_retried"),
    [({"message": "timeout"}, True), ({"error": {"code": "overloaded"}}, False)],
)
def test_only_a_504_without_an_error_is_retried(body: object, is_retried: bool) -> None:
    async def handle_request(_: web.BaseRequest) -> web.Response:
        return web.json_response(body, status=504)

    async def submit_batch() -> None:
        async with RawTestServer(handle_request) as server, ClientSession() as session:
            url = str(server.make_url(""))
            answer = (await post_payments(session, url, build_history().submissions))[-1]
            assert answer.error
            assert (answer.error.code in RETRYABLE_OUTCOMES) == is_retried

    asyncio.run(submit_batch())
