"""Repeats a request that has missed one of the pool's timeouts, as docs/api.md tells a client to.

A slow fsync or a pause of the machine causes that. An answer that the input causes is returned.
"""

import time

from requests.adapters import HTTPAdapter

TIMEOUT_S = 120
LATE_MESSAGES = {
    429: "submission queue is full or too slow",
    503: "the pool has not applied the latest block",
    504: "undecided",
}
send_once = HTTPAdapter.send


def send_until_timely(adapter, request, **options):
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        response = send_once(adapter, request, **options)
        message = LATE_MESSAGES.get(response.status_code)
        if not message or message not in response.text or time.monotonic() > deadline:
            return response
        time.sleep(0.2)


HTTPAdapter.send = send_until_timely
