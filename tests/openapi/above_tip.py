"""A Schemathesis check: a statement gets 503 only for a block that the node has yet to finalize."""

import re
from urllib.parse import urljoin

import requests
import schemathesis

TIMEOUT_S = 120
OPERATION = "GET /v1/accounts/{key}/payments"
MAX_UNDETECTED_LAG_BLOCKS = 8
heights_before_call = {}


def get_status(case):
    url = urljoin(case.operation.schema.get_base_url(), "/v1/status")
    return requests.get(url, timeout=TIMEOUT_S).json()


@schemathesis.hook("before_call")
def record_finalized_height(_context, case, _arguments):
    if case.operation.label == OPERATION:
        heights_before_call[case.id] = get_status(case)["finalized"]["height"]


@schemathesis.check
def check_unavailable_block_is_above_tip(_context, response, case):
    """A random height can lie just above the tip. The stored tip can be one below the status."""
    if case.operation.label != OPERATION or response.status_code != 503:
        return
    error = response.json()["error"]
    pattern = r"(?:height|the last block below before_height) (\d+) is not finalized yet"
    match = re.match(pattern, error["message"])
    assert error["code"] == "syncing", error
    assert match, error
    # A slot has at most one block, so a node waits for no higher one.
    max_height = get_status(case)["current_slot"] + MAX_UNDETECTED_LAG_BLOCKS
    assert heights_before_call[case.id] <= int(match[1]) <= max_height, error
