"""Finalizes a payment signed by the example in docs/api.md, and prints its id.

A fuzzer cannot sign, so this checks the successful responses against the description.
"""

import contextlib
import io
import json
import re
import sys
import time
from pathlib import Path

import late_answers  # noqa: F401 (the import wraps every request)
import requests
import schemathesis
from near_expiry import check_overload_is_near_expiry

TIMEOUT_S = 120
DOCUMENT = (Path(__file__).parents[2] / "docs" / "api.md").read_text(encoding="utf-8")


def load_example():
    """Runs the document's example, checks its test vector and returns its definitions."""
    definitions = {}
    with contextlib.redirect_stdout(io.StringIO()) as output:
        exec(re.findall(r"```python\n(.*?)```", DOCUMENT, re.DOTALL)[0], definitions)
    vector = re.findall(r"^(?:sender|id|signature) +([0-9a-f]+)$", DOCUMENT, re.MULTILINE)
    assert len(vector) == 3, vector
    assert all(value in output.getvalue() for value in vector), output.getvalue()
    return definitions


def wait_until_ready(api_url):
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(requests.RequestException):
            if requests.get(f"{api_url}/health", timeout=TIMEOUT_S).ok:
                return
        time.sleep(0.2)
    sys.exit(f"{api_url}/health did not return 200 within {TIMEOUT_S} s")


def call_operation(operation, expected_status, **parameters):
    """Returns the response's body, after validating it against the operation's schema."""
    response = operation.Case(**parameters).call(timeout=TIMEOUT_S)
    assert response.status_code == expected_status, response.text
    operation.validate_response(response)
    return response.json()


def read_first_event(api_url, query):
    with requests.get(f"{api_url}/v1/events", query, stream=True, timeout=TIMEOUT_S) as stream:
        line = next(line for line in stream.iter_lines() if line.startswith(b"data: "))
    return json.loads(line.removeprefix(b"data: "))


def retry_until_expired(operation, payment):
    """A payment whose expiry slot has begun gets 429 until that slot is finalized, and then 422."""
    case, deadline = operation.Case(body=payment), time.monotonic() + TIMEOUT_S
    while (response := case.call(timeout=TIMEOUT_S)).status_code == 429:
        operation.validate_response(response)
        check_overload_is_near_expiry(None, response, case)
        assert time.monotonic() < deadline, response.text
        time.sleep(0.2)
    assert response.status_code == 422, response.text
    assert response.json()["error"]["code"] == "expired", response.text


def main(api_url):
    example = load_example()
    wait_until_ready(api_url)
    schema = schemathesis.openapi.from_url(f"{api_url}/openapi.json")
    status = call_operation(schema["/v1/status"]["GET"], 200)
    chain_id, recipient = bytes.fromhex(status["chain_id"]), bytes(range(32))
    payment_id, payment = example["sign_payment"](
        chain_id, example["derive_wallet"](0), recipient, 5, status["current_slot"] + 15, bytes(16)
    )

    submitted = call_operation(schema["/v1/payments"]["POST"], 202, body=payment)
    assert submitted["id"] == payment_id, submitted
    by_id = {"path_parameters": {"id": payment_id}}
    result = call_operation(
        schema["/v1/payments/{id}"]["GET"], 200, query={"wait_ms": 90_000}, **by_id
    )
    assert result["status"] == "finalized", result
    assert result.pop("payment").items() <= payment.items(), result
    assert call_operation(schema["/v1/payments/batch"]["POST"], 200, body=[payment]) == [result]
    receipt = call_operation(schema["/v1/payments/{id}/receipt"]["GET"], 200, **by_id)
    assert (receipt["payment"], receipt["outcome"]) == (payment, "paid"), receipt
    account = call_operation(
        schema["/v1/accounts/{key}"]["GET"], 200, path_parameters={"key": recipient.hex()}
    )
    assert account["balance"] == "5", account
    block = call_operation(
        schema["/v1/blocks/{height}"]["GET"], 200, path_parameters={"height": result["height"]}
    )
    event = read_first_event(
        api_url, {"from_height": result["height"], "recipient": recipient.hex()}
    )
    (entry,) = (entry for entry in block["payments"] if entry["id"] == payment_id)
    assert event == block | {"payments": [entry]}, event

    # The request follows the start of a slot, so it usually precedes that slot's finality.
    get_status = schema["/v1/status"]["GET"]
    expiry_slot = call_operation(get_status, 200)["current_slot"] + 1
    while call_operation(get_status, 200)["current_slot"] < expiry_slot:
        time.sleep(0.02)
    _, late_payment = example["sign_payment"](
        chain_id, example["derive_wallet"](0), recipient, 5, expiry_slot, bytes([1] * 16)
    )
    retry_until_expired(schema["/v1/payments"]["POST"], late_payment)
    print(payment_id)


if __name__ == "__main__":
    main(sys.argv[1])
