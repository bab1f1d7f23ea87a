"""Each check fails on a bad history, and accepts what the promises allow."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from blackbox.analysis import FLOOD_WALLET, Analysis
from blackbox.checks import CHECKS, find_violations
from blackbox.history import load_history, save_history
from blackbox.payments import sign_payment
from blackbox.records import (
    NO_ANSWER,
    SLOT_MS,
    UNDECIDED,
    Attempt,
    BlockPayment,
    ClockReading,
    Fault,
    FaultKind,
    Submission,
)
from blackbox.report import build_report, format_verdict

from . import defects, feature_defects  # noqa: F401 (it registers its defects)
from .example_history import EXPIRED, PAID, add_change, build_history, build_status


def test_correct_history_passes() -> None:
    assert find_violations(Analysis(build_history())) == {}


@pytest.mark.parametrize(("check_name", "add_defect"), defects.DEFECTS)
def test_defect_fails_its_check(check_name: str, add_defect: defects.Defect) -> None:
    history = build_history()
    add_defect(history)
    assert check_name in find_violations(Analysis(history))


def test_every_check_has_a_defect() -> None:
    assert {check_name for check_name, _ in defects.DEFECTS} == set(CHECKS)


@pytest.mark.parametrize("outcome", [NO_ANSWER, UNDECIDED])
def test_unanswered_payment_may_be_included(outcome: str) -> None:
    history = build_history()
    history.submissions[PAID].attempts = [Attempt(0, 5010, False, outcome)]
    assert find_violations(Analysis(history)) == {}


def test_payment_may_be_refused_once_its_expiry_slot_is_final() -> None:
    history = build_history()
    defects.refuse_payment_in_expiry_slot(history, next_tip_height=16)
    assert find_violations(Analysis(history)) == {}


def test_payment_may_expire_without_five_slots_with_a_quorum() -> None:
    history = build_history()
    defects.drop_payment_without_fault(history)
    defects.add_fault(history, "pause", [0, 1], range(6, 12))
    assert "inclusion" not in find_violations(Analysis(history))


def test_payment_may_expire_with_the_disks_of_all_possible_holders() -> None:
    history = build_history()
    defects.drop_payment_without_fault(history)
    defects.add_fault(history, "wipe", [1, 2, 3], range(2, 3))
    assert "inclusion" not in find_violations(Analysis(history))
    history.faults[0].kind = "kill"
    assert "inclusion" in find_violations(Analysis(history))
    history.faults[0].kind, history.faults[0].nodes = "wipe", [1, 2]
    assert "inclusion" in find_violations(Analysis(history))


def test_wiped_node_may_report_a_lower_height_while_syncing() -> None:
    history = build_history()
    defects.lose_height_in_kill(history)
    history.faults[0].kind = "wipe"
    assert find_violations(Analysis(history)) == {}


@pytest.mark.parametrize(
    ("kind", "flagged_slots", "paused_nodes", "expected_slots"),
    [
        ("wipe", range(6, 9), [1], [5, 6, 7, 8]),
        ("wipe", range(6, 9), [], []),
        ("wipe", range(8, 9), [1], [5]),
        ("kill", range(6, 9), [1], [5]),
    ],
)
def test_flagged_stake_is_absent_only_from_a_disk_loss_until_its_recovery(
    kind: FaultKind, flagged_slots: range, paused_nodes: list[int], expected_slots: list[int]
) -> None:
    history = build_history()
    defects.add_fault(history, kind, [0], range(5, 6))
    defects.add_fault(history, "pause", paused_nodes, range(5, 12))
    defects.set_status(history, range(5, 6), None)
    status = replace(build_status(0, "recovering"), data_loss="empty")
    defects.set_status(history, flagged_slots, status)
    outages = [segment for segment in Analysis(history).segments if not segment.quorum]
    slots = [
        slot
        for slot in range(12)
        if any(item.start_ms <= (slot + 0.9) * SLOT_MS < item.end_ms for item in outages)
    ]
    assert slots == expected_slots


def test_lag_of_three_slots_is_allowed() -> None:
    history = build_history()
    defects.set_status(history, range(10, 13), build_status(9))
    assert "lag" not in find_violations(Analysis(history))


def test_partitioned_node_may_lag() -> None:
    history = build_history()
    defects.stall_for_four_slots(history)
    defects.add_fault(history, "partition", [0], range(10, 14))
    assert "lag" not in find_violations(Analysis(history))


@pytest.mark.parametrize("terminal_height", [1, 10])
def test_history_with_a_change_passes(terminal_height: int) -> None:
    history = build_history()
    add_change(history, terminal_height)
    assert find_violations(Analysis(history)) == {}


def test_balance_may_be_served_with_a_lag_of_three_slots() -> None:
    history = build_history()
    defects.answer_with_lag(history, 3, history.queries[-1])
    assert "staleness" not in find_violations(Analysis(history))


def test_half_of_stake_may_not_acknowledge_a_payment() -> None:
    history = build_history()
    defects.add_fault(history, "partition", [0, 1], range(3))
    assert "replication" in find_violations(Analysis(history))


def test_byzantine_node_may_equivocate_and_drop_its_payments() -> None:
    history = build_history()
    defects.sign_two_proposals_before_byzantine_fault(history)
    history.submissions[EXPIRED].attempts = [Attempt(0, 5010, True, "pending")]
    history.faults[0].start_ms = 5000
    assert find_violations(Analysis(history)) == {}


def test_old_block_may_be_refused_during_backfill() -> None:
    history = build_history()
    defects.refuse_old_block_without_sync_progress(history)
    defects.start_backfill(history)
    assert find_violations(Analysis(history)) == {}


def test_wait_may_continue_on_the_side_with_a_quorum() -> None:
    history = build_history()
    defects.hold_wait_without_quorum(history)
    history.faults[0].nodes = [1]
    assert "waits" not in find_violations(Analysis(history))


def test_removed_node_may_stop_after_finality_of_new_set() -> None:
    history = build_history()
    defects.remove_first_node(history)
    defects.report_may_stop(history, finalized_epoch=1)
    assert not {"retirement", "streams"} & find_violations(Analysis(history)).keys()


@pytest.mark.parametrize(
    ("offered_count", "included_count", "is_violation"),
    [(501, 451, False), (501, 450, True), (497, 500, True)],
)
def test_payment_may_be_refused_only_under_overload_and_with_full_blocks(
    offered_count: int, included_count: int, is_violation: bool
) -> None:
    """The counts are those of each slot, under a limit of 500."""
    history = build_history()
    defects.refuse_payment_without_fault(history)
    history.run.validator_sets[0].max_block_payments = 500
    for block in history.blocks_by_digest.values():
        block.payment_count = included_count
        payment = replace(history.submissions[PAID].payment, expiry_slot=block.slot)
        history.submissions += [
            Submission(
                f"{block.slot}/{index}", "short_expiry", payment, block.slot * SLOT_MS - 1, []
            )
            for index in range(offered_count)
        ]
    assert ("inclusion" in find_violations(Analysis(history))) == is_violation


@pytest.mark.parametrize(
    ("lag_ms", "offset_ms", "is_violation"), [(73, 73, False), (73, 74, True), (0, 1, True)]
)
def test_separate_host_becomes_stale_by_its_own_clock(
    lag_ms: int, offset_ms: int, is_violation: bool
) -> None:
    history = build_history()
    history.run.hosts = ("host-a", "host-b")
    defects.serve_balance_while_stale(history)
    history.queries[-1].sent_ms += offset_ms
    history.clock_readings = [ClockReading(index, 1000, 1000 + lag_ms, 1000) for index in (0, 1)]
    assert ("staleness" in find_violations(Analysis(history))) == is_violation


def test_saved_history_gives_the_same_verdict(tmp_path: Path) -> None:
    history = build_history()
    defects.sign_double_vote(history)
    save_history(history, tmp_path / "history.msgpack")
    loaded_history = load_history(tmp_path / "history.msgpack")
    assert loaded_history == history
    assert format_verdict(build_report(Analysis(loaded_history))).startswith("FAIL")


@pytest.mark.parametrize(
    ("misbehavior", "amount", "expiry_slot", "is_violation"),
    [
        ("flood", 1, 151, False),
        ("conflicting_batches", 1, 151, False),
        ("censor", 1, 151, True),
        ("flood", 2, 151, True),
        ("flood", 1, 150, True),
        ("flood", 1, 154, True),
    ],
)
def test_block_may_hold_only_those_unsent_payments_that_a_flood_signs(
    misbehavior: str, amount: int, expiry_slot: int, is_violation: bool
) -> None:
    history = build_history()
    history.faults.append(Fault("byzantine", [3], SLOT_MS, 2 * SLOT_MS, misbehavior=misbehavior))
    account, fields = FLOOD_WALLET.account, (expiry_slot, "00" * 16)
    payment_id, _ = sign_payment(history.run.chain_id, FLOOD_WALLET, account, amount, *fields)
    entry = BlockPayment(payment_id, account, account, str(amount), *fields, "finalized")
    block = Analysis(history).chain[5]
    block.payments, block.payment_count = [entry], 1
    assert ("execution" in find_violations(Analysis(history))) == is_violation
