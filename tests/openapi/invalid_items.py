"""A Schemathesis check: a 200 for a batch reports each item that violates the schema."""

import json
import re

import jsonschema_rs
import schemathesis

OPERATIONS = ("POST /v1/payments/batch", "POST /v1/transactions")


def replace_parsable_amount(fields):
    """A node also parses an integer, and may report a bad signature before an amount of 0."""
    amount = fields.get("amount")
    is_parsed = type(amount) in (int, str) and re.fullmatch("[0-9]{1,20}", str(amount))
    return {**fields, "amount": "1"} if is_parsed else fields


@schemathesis.check
def check_invalid_items_are_malformed(_context, response, case):
    if f"{response.request.method} {case.path}" not in OPERATIONS or response.status_code != 200:
        return
    document = case.operation.schema.raw_schema
    content = document["paths"][case.operation.path]["post"]["requestBody"]["content"]
    schema = {**content["application/json"]["schema"], "components": document["components"]}
    validator = jsonschema_rs.Draft202012Validator(schema)
    items = json.loads(response.request.body, object_hook=replace_parsable_amount)
    assert isinstance(items, list), items
    for item, result in zip(items, response.json(), strict=True):
        if not validator.is_valid([item]):
            assert result.get("error", {}).get("code") == "malformed", (item, result)
