"""Edits that each violate one check of transactions, followers or upgrades."""

from msgspec.structs import replace

from blackbox.history import History
from blackbox.payments import OPENING_BALANCE
from blackbox.records import (
    NO_LANE,
    SLOT_MS,
    ZERO_HASH,
    Attempt,
    Fault,
    SignerSet,
    StopAdvice,
    Transaction,
    Versions,
)

from .defects import OTHER_ROOT, add_fault, register_defect
from .example_features import (
    ACCOUNT_QUERY,
    FOLLOWER,
    LANE_QUERY,
    PAYER,
    RIVAL_HEIGHT,
    SPLIT_HEIGHT,
    SUPPLY_QUERY,
    add_follower,
    add_transactions,
    add_upgrade,
    build_lane_transaction,
    build_transfer,
    include_transaction,
)
from .example_history import PAID, build_status


@register_defect("transactions")
def decline_part_of_split(history: History) -> None:
    add_transactions(history)
    row = history.blocks_by_digest[str(SPLIT_HEIGHT)].payments[1]
    row.status, row.decline_code = "declined", "insufficient_funds"


@register_defect("transactions")
def omit_row_of_split(history: History) -> None:
    add_transactions(history)
    history.blocks_by_digest[str(SPLIT_HEIGHT)].payments.pop()


@register_defect("transactions")
def include_transaction_before_activation(history: History) -> None:
    add_transactions(history)
    history.run.validator_sets[0].protocol_version = 5


@register_defect("execution")
@register_defect("lanes")
def apply_lane_position_twice(history: History) -> None:
    add_transactions(history)
    row = history.blocks_by_digest[str(RIVAL_HEIGHT)].payments[0]
    row.status, row.decline_code = "finalized", None


@register_defect("execution")
def pay_split_beyond_balance(history: History) -> None:
    include_transaction(history, SPLIT_HEIGHT, build_lane_transaction(1, OPENING_BALANCE))


@register_defect("execution")
def pay_frozen_account(history: History) -> None:
    add_transactions(history)
    transfer = Transaction(PAYER.account, 16, NO_LANE, 0, ZERO_HASH, [build_transfer(1)])
    include_transaction(history, 7, transfer)


@register_defect("execution")
def mint_without_role(history: History) -> None:
    add_transactions(history)
    history.run.validator_sets[0].issuer = None


@register_defect("execution")
def hold_transaction_without_receipt(history: History) -> None:
    add_transactions(history)
    history.receipts.pop()


@register_defect("lanes")
def report_wrong_lane_count(history: History) -> None:
    add_transactions(history)
    history.queries[LANE_QUERY].answer.count = 3


@register_defect("supply")
def omit_mint_from_supply(history: History) -> None:
    add_transactions(history)
    history.queries[SUPPLY_QUERY].answer.supply = str(history.run.wallet_count * OPENING_BALANCE)


@register_defect("supply")
def lose_money_from_balances(history: History) -> None:
    add_transactions(history)
    history.balance_exports[0].total -= 1


@register_defect("balances")
def omit_freeze(history: History) -> None:
    add_transactions(history)
    history.queries[ACCOUNT_QUERY].answer.is_frozen = False


@register_defect("balances")
def report_signers_that_were_never_set(history: History) -> None:
    history.queries[-1].answer.signers = SignerSet([PAYER.account], 1)


@register_defect("admission")
def refuse_transaction_that_would_apply(history: History) -> None:
    split = include_transaction(history, SPLIT_HEIGHT, build_lane_transaction(1))
    split.attempts.append(
        replace(split.attempts[0], is_acknowledged=False, outcome="would_decline")
    )


@register_defect("admission")
def refuse_transaction_after_activation(history: History) -> None:
    split = include_transaction(history, SPLIT_HEIGHT, build_lane_transaction(1))
    split.attempts.append(
        replace(split.attempts[0], is_acknowledged=False, outcome="not_activated")
    )


def stall_follower(history: History, slots: range, sync_state: str = "ready") -> None:
    add_follower(history)
    history.deliveries = [
        item for item in history.deliveries if item.node != FOLLOWER or item.height not in slots
    ]
    for sample in history.samples:
        if sample.node == FOLLOWER and sample.sent_ms // SLOT_MS in slots:
            sample.status = build_status(slots.start - 1, sync_state)


@register_defect("followers")
def stall_follower_beside_working_upstream(history: History) -> None:
    stall_follower(history, range(10, 13))


@register_defect("followers")
def restart_follower_slowly(history: History) -> None:
    stall_follower(history, range(10, 22), "syncing")
    history.follower_faults.append(Fault("kill", [FOLLOWER], 10 * SLOT_MS, 10 * SLOT_MS + 500))


@register_defect("followers")
def acknowledge_payment_at_follower(history: History) -> None:
    add_follower(history)
    history.submissions[PAID].attempts.append(Attempt(FOLLOWER, 5010, True, "pending"))


@register_defect("agreement")
def report_conflicting_root_at_follower(history: History) -> None:
    add_follower(history)
    history.samples[-1].status = status = build_status(29)
    status.finalized.root = OTHER_ROOT


@register_defect("growth")
def lose_height_in_kill_of_follower(history: History) -> None:
    add_follower(history)
    history.follower_faults.append(Fault("kill", [FOLLOWER], 28 * SLOT_MS + 2000, 29 * SLOT_MS))
    history.samples[-1].status = build_status(20, "syncing")


@register_defect("statements")
def omit_payment_from_statement(history: History) -> None:
    add_follower(history)
    assert history.statement
    history.statement.payments.pop()


@register_defect("archives")
def archive_other_chain(history: History) -> None:
    add_follower(history)
    history.archive_tips[0].root = OTHER_ROOT


@register_defect("versions")
def report_wrong_protocol_version(history: History) -> None:
    history.samples[-1].status = replace(build_status(29), versions=Versions("new", 5))


@register_defect("versions")
def restart_with_previous_binary(history: History) -> None:
    add_upgrade(history)
    history.run.program_version = "newer"


@register_defect("stop_advice")
def approve_stop_of_needed_node(history: History) -> None:
    add_fault(history, "kill", [0], range(10, 14))
    history.stop_advice.append(StopAdvice(1, 12 * SLOT_MS, 12 * SLOT_MS + 100, 200))
