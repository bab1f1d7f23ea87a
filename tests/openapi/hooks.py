"""Adjusts Schemathesis's requests where the schema cannot express a rule."""

import re

import above_tip  # noqa: F401 (the import registers its hooks)
import invalid_items  # noqa: F401
import late_answers  # noqa: F401
import near_expiry  # noqa: F401
import schemathesis

BOUND_NAMES = [("from_height", "before_height"), ("from_time_ms", "before_time_ms")]
ADDRESS = "slotfin1ah9qdnne4egzlrjxm55xhrhkzs5ta9rksjyk7rjss4clzx2mulmssw3r54"


@schemathesis.hook("before_call")
def sort_statement_bounds(_context, case, _arguments):
    """Makes each lower bound at most its upper one. An invalid value stays invalid."""
    for lower_name, upper_name in BOUND_NAMES:
        try:
            bounds = sorted([case.query[lower_name], case.query[upper_name]], key=int)
        except (KeyError, TypeError, ValueError):
            continue
        case.query[lower_name], case.query[upper_name] = bounds


def strip_spaces(value):
    return re.sub("^(%0[9A-D]|%20)+|(%0[9A-D]|%20)+$", "", str(value))


@schemathesis.hook("before_call")
def replace_random_address(_context, case, _arguments):
    """A pattern cannot express the checksum of an address. An invalid key stays invalid."""
    # Schemathesis validates changed parameters without decoding them, so their spaces are removed.
    values = {name: strip_spaces(value) for name, value in case.path_parameters.items()}
    if re.fullmatch("slotfin1[0-9a-z]{58}|SLOTFIN1[0-9A-Z]{58}", values.get("key", "")):
        case.path_parameters.update(values, key=ADDRESS)


@schemathesis.hook("before_call")
def lower_min_height(_context, case, _arguments):
    """A min_height above the tip would wait for 4 s and get 503. An invalid value stays invalid."""
    text = str(case.query.get("min_height"))
    if re.fullmatch("[0-9]{1,20}", text) and 1 < int(text) < 2**64:
        case.query["min_height"] = 1


@schemathesis.hook("before_call")
def convert_integer_total(_context, case, _arguments):
    """The schema has only the string form of an amount, but a node also takes an integer."""
    if isinstance(case.body, dict) and type(case.body.get("total")) is int:
        case.body = {**case.body, "total": str(case.body["total"])}
