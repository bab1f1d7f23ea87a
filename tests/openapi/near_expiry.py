"""A Schemathesis check: an idle node answers a payment with 429 only near its expiry."""

import re
from urllib.parse import urljoin

import requests
import schemathesis

TIMEOUT_S = 120
MAX_REFUSED_LIFETIME_SLOTS = 4


@schemathesis.check
def check_overload_is_near_expiry(_context, response, case):
    """The clock is read after the response, so a delay can only shorten the lifetime."""
    if case.operation.label != "POST /v1/payments" or response.status_code != 429:
        return
    expiry_slot, error = int(case.body["expiry_slot"]), response.json()["error"]
    pattern = rf"overloaded: expiry_slot is {expiry_slot}, expected at least (\d+) to reach a block"
    match = re.match(pattern, error["message"])
    assert error["code"] == "overloaded", error
    assert match, error
    status = requests.get(urljoin(response.request.url, "/v1/status"), timeout=TIMEOUT_S).json()
    max_refused_slot = status["current_slot"] + MAX_REFUSED_LIFETIME_SLOTS
    assert expiry_slot < int(match[1]) <= max_refused_slot + 1, (error, status["current_slot"])
