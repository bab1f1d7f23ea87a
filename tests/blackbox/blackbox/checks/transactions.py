"""Checks transactions, lanes, signer sets, freezes and the supply against the ledger's model."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from ..analysis import Analysis
from ..ledger import PAID, get_reported_outcome
from ..records import TRANSACTION_VERSION, Answer, BlockPayment
from ..transactions import has_lane
from .answers import describe_query


def list_expected_rows(analysis: Analysis, transaction_id: str) -> list[tuple[object, ...]]:
    outcome = get_reported_outcome(analysis.inclusions[transaction_id][1])
    if outcome.code == "unauthorized":
        return []
    kinds = (item.type for item in analysis.transactions[transaction_id].operations if item.amount)
    return [
        (entry_id, transaction_id, next(kinds), outcome)
        for entry_id, entry in analysis.entries_by_transaction[transaction_id].items()
        if entry.amount != "0"
    ]


def summarize_row(row: BlockPayment) -> tuple[object, ...]:
    return row.id, row.transaction_id, row.kind, get_reported_outcome(row)


def check_transactions(analysis: Analysis) -> Iterator[str]:
    """A block lists all rows of a transaction with one outcome, after its payments.

    `execution` compares that outcome with the model's.
    """
    for height, block in analysis.chain.items():
        ids = analysis.transaction_ids[height]
        expected_rows = [row for item in ids for row in list_expected_rows(analysis, item)]
        payment_count = sum(entry.transaction_id is None for entry in block.payments)
        if list(map(summarize_row, block.payments[payment_count:])) != expected_rows:
            yield f"height {height} does not end with the whole transactions {ids}"
        lane_counts = [analysis.transactions[item].lane_count for item in ids]
        if any(earlier > later for earlier, later in pairwise(lane_counts)):
            yield f"the transactions of height {height} are not sorted by lane_count"
        if ids and analysis.get_set(height).protocol_version < TRANSACTION_VERSION:
            yield f"height {height} holds transactions before their activation"


def check_lanes(analysis: Analysis) -> Iterator[str]:
    """No position of a lane is applied twice, and each answer is the model's."""
    positions: Counter[tuple[str, str, int]] = Counter()
    for transaction_id, transaction in analysis.transactions.items():
        inclusion = analysis.inclusions.get(transaction_id)
        if inclusion and has_lane(transaction) and get_reported_outcome(inclusion[1]) == PAID:
            positions.update(
                (transaction.sender, transaction.lane, transaction.lane_count + index)
                for index in range(len(transaction.operations))
            )
    for (sender, lane, position), count in positions.items():
        if count > 1:
            yield f"position {position} of lane {lane} of {sender} was applied {count} times"
    for query in analysis.history.queries:
        if query.route == "lane" and query.http_status == 200:
            answer = query.answer
            expected = analysis.ledger.get_lane(query.key, answer.height or 0)
            if (answer.count, answer.digest, answer.last_transaction_id) != expected:
                yield f"{describe_query(analysis, query)}, expected {expected}"


def check_supply(analysis: Analysis) -> Iterator[str]:
    """The roles of a terminal block's successor already apply at that block's height."""
    for query in analysis.history.queries:
        if query.route == "supply" and query.http_status == 200:
            height = query.answer.height or 0
            supply, roles = str(analysis.ledger.get_supply(height)), analysis.get_set(height + 1)
            expected = Answer(
                height=height, supply=supply, issuer=roles.issuer, compliance=roles.compliance
            )
            if query.answer != expected:
                yield f"{describe_query(analysis, query)}, expected {expected}"
    for export in analysis.history.balance_exports:
        if export.total != (expected_total := analysis.ledger.get_supply(export.height)):
            yield f"the balances of {export} do not sum to the supply {expected_total}"
