"""The checks accept correct transactions, followers and upgrades, and the encodings are exact."""

import json
from collections.abc import Callable
from pathlib import Path

import msgspec
import pytest

from blackbox.analysis import Analysis
from blackbox.checks import find_violations
from blackbox.history import History
from blackbox.payments import derive_wallet, encode_body, hash_leaf
from blackbox.records import Transaction
from blackbox.transactions import extend_digest, list_entries, sign_transaction

from .defects import add_fault
from .example_features import add_follower, add_transactions, add_upgrade
from .example_history import build_history
from .feature_defects import approve_stop_of_needed_node, stall_follower_beside_working_upstream

VECTOR_FILE = Path(__file__).parents[3] / "crates/crypto/tests/transaction-vectors.json"


@pytest.mark.parametrize("add_feature", [add_transactions, add_follower, add_upgrade])
def test_correct_history_passes(add_feature: Callable[[History], None]) -> None:
    history = build_history()
    add_feature(history)
    assert find_violations(Analysis(history)) == {}


def test_follower_may_lag_without_a_working_upstream() -> None:
    history = build_history()
    stall_follower_beside_working_upstream(history)
    add_fault(history, "pause", [0], range(10, 13))
    assert "followers" not in find_violations(Analysis(history))


def test_node_may_stop_if_the_others_have_a_quorum() -> None:
    history = build_history()
    approve_stop_of_needed_node(history)
    history.run.validator_sets[0].node_stakes = [1, 1, 2, 2]
    assert "stop_advice" not in find_violations(Analysis(history))


def test_transactions_match_the_published_vectors() -> None:
    published = json.loads(VECTOR_FILE.read_bytes())
    for vector, signers in zip(published["vectors"], ([0], [0, 2, 3]), strict=True):
        transaction = msgspec.convert(vector["transaction"] | {"signatures": []}, Transaction)
        wallets = list(map(derive_wallet, signers))
        assert sign_transaction(published["chain_id"], transaction, wallets) == vector["id"]
        digest = extend_digest(transaction.lane_digest, transaction.operations)
        assert digest == vector["next_lane_digest"]
        assert vector["entries"] == [
            {
                "bytes": encode_body(entry).hex() + entry.signature,
                "id": entry_id,
                "paid_leaf": hash_leaf(entry, 0, is_entry=True).hex(),
            }
            for entry_id, entry in list_entries(vector["id"], transaction).items()
        ]
