"""Adjusts Schemathesis's requests where the schema cannot express a rule."""

import above_tip  # noqa: F401 (the import registers its hooks)
import near_expiry  # noqa: F401
import schemathesis

BOUND_NAMES = [("from_height", "before_height"), ("from_time_ms", "before_time_ms")]


@schemathesis.hook("before_call")
def sort_statement_bounds(_context, case, _arguments):
    """Makes each lower bound at most its upper one. An invalid value stays invalid."""
    for lower_name, upper_name in BOUND_NAMES:
        try:
            bounds = sorted([case.query[lower_name], case.query[upper_name]], key=int)
        except (KeyError, TypeError, ValueError):
            continue
        case.query[lower_name], case.query[upper_name] = bounds
