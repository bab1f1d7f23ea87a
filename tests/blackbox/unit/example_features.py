"""Adds correct transactions, a follower and an upgrade to the example history."""

from msgspec.structs import replace

from blackbox.history import History
from blackbox.ledger import format_lane_key
from blackbox.payments import OPENING_BALANCE, compute_merkle_root, derive_wallet, hash_leaf
from blackbox.records import (
    NO_LANE,
    SLOT_MS,
    ZERO_HASH,
    Answer,
    Attempt,
    BalanceExport,
    BlockPayment,
    Fault,
    Header,
    Operation,
    Query,
    Receipt,
    Statement,
    StopAdvice,
    Submission,
    Tip,
    Transaction,
    Versions,
)
from blackbox.transactions import extend_digest, list_entries, sign_transaction

from .example_history import CHAIN_ID, END_MS, PAYMENT_HEIGHT, SLOT_COUNT, build_proof, get_root

FOLLOWER = 4
LANE = "01" * 16
PAYER, PAYEE, ISSUER, COMPLIANCE = map(derive_wallet, range(10, 14))
MINT_HEIGHT, SPLIT_HEIGHT, RIVAL_HEIGHT, FREEZE_HEIGHT = 3, 4, 5, 6
MINT_AMOUNT = 500
TIP_HEIGHT = SLOT_COUNT - 1
LANE_QUERY, SUPPLY_QUERY, ACCOUNT_QUERY = -3, -2, -1
"""Indexes into `queries` after `add_transactions`."""


def build_transfer(amount: int) -> Operation:
    return Operation("transfer", PAYEE.account, amount=str(amount), reference="22" * 16)


def include_transaction(
    history: History, height: int, transaction: Transaction, decline_code: str | None = None
) -> Submission:
    """Make `transaction` the only content of the block at `height`."""
    signers = [item for item in (PAYER, ISSUER, COMPLIANCE) if item.account == transaction.sender]
    key = sign_transaction(CHAIN_ID, transaction, signers)
    entries = list_entries(key, transaction)
    block = history.blocks_by_digest[str(height)]
    status, time_ms = "declined" if decline_code else "finalized", (height - 1) * SLOT_MS
    block.payment_count, block.payments = len(entries), []
    for (row_id, row), operation in zip(
        list(entries.items())[1:], transaction.operations, strict=False
    ):
        body = (row.sender, row.recipient, row.amount, row.expiry_slot, row.reference)
        if operation.amount:
            origin = (key, operation.type)
            block.payments.append(BlockPayment(row_id, *body, status, decline_code, None, *origin))
    attempts = [Attempt(0, time_ms, True, "pending", time_ms)]
    history.submissions.append(
        Submission(key, "contested", entries[key], time_ms, attempts, transaction)
    )
    answer = Answer(key, status, None, height, height, block.root, decline_code=decline_code)
    history.queries.append(Query(0, "payment", key, END_MS, END_MS, 200, answer, True))
    return history.submissions[-1]


def add_freeze(history: History) -> None:
    """The block lists no row of a freeze, so only its receipt shows it."""
    operation = Operation("set_frozen", account=PAYEE.account, is_frozen=True)
    freeze = Transaction(COMPLIANCE.account, 16, NO_LANE, 0, ZERO_HASH, [operation])
    submission = include_transaction(history, FREEZE_HEIGHT, freeze)
    leaves = [hash_leaf(item, 0, True) for item in list_entries(submission.id, freeze).values()]
    root, branch = compute_merkle_root(leaves).hex(), [leaf.hex() for leaf in leaves[1:]]
    header = Header(FREEZE_HEIGHT, FREEZE_HEIGHT, get_root(FREEZE_HEIGHT - 1), len(leaves), root)
    proof = build_proof(FREEZE_HEIGHT, epoch=0)
    history.receipts.append(
        Receipt(2, CHAIN_ID, submission.id, submission.payment, "paid", 0, branch, [header], proof)
    )


def build_lane_transaction(*amounts: int) -> Transaction:
    return Transaction(PAYER.account, 16, LANE, 0, ZERO_HASH, list(map(build_transfer, amounts)))


def add_transactions(history: History) -> None:
    """A mint, a split on a lane, its declined rival, and a freeze of the split's recipient."""
    history.run.has_transactions = True
    roles = history.run.validator_sets[0]
    roles.issuer, roles.compliance = ISSUER.account, COMPLIANCE.account
    mint = [Operation("mint", amount=str(MINT_AMOUNT), reference="22" * 16)]
    include_transaction(
        history, MINT_HEIGHT, Transaction(ISSUER.account, 16, NO_LANE, 0, ZERO_HASH, mint)
    )
    split = build_lane_transaction(1, 2)
    split_id = include_transaction(history, SPLIT_HEIGHT, split).id
    include_transaction(history, RIVAL_HEIGHT, build_lane_transaction(1), "lane_conflict")
    add_freeze(history)
    supply = history.run.wallet_count * OPENING_BALANCE + MINT_AMOUNT
    digest = extend_digest(ZERO_HASH, split.operations)
    tip = Answer(height=TIP_HEIGHT)
    query = Query(0, "lane", format_lane_key(PAYER.account, LANE), END_MS, END_MS, 200, tip)
    lane = replace(tip, count=2, digest=digest, last_transaction_id=split_id)
    money = replace(tip, supply=str(supply), issuer=roles.issuer, compliance=roles.compliance)
    account = replace(tip, balance=str(OPENING_BALANCE + 3), is_frozen=True)
    history.queries += [
        replace(query, answer=lane),
        replace(query, route="supply", key="", answer=money),
        replace(query, route="account", key=PAYEE.account, answer=account),
    ]
    history.balance_exports.append(BalanceExport(0, TIP_HEIGHT, supply))


def add_follower(history: History) -> None:
    """It follows node 0, and answers like it."""
    history.run.follower_ports, history.run.follower_upstreams = [0], [[0]]
    history.samples += [replace(item, node=FOLLOWER) for item in history.samples if not item.node]
    history.deliveries += [
        replace(item, node=FOLLOWER) for item in history.deliveries if not item.node
    ]
    payments = history.blocks_by_digest[str(PAYMENT_HEIGHT)].payments
    history.statement = Statement(list(payments), TIP_HEIGHT)
    history.archive_tips.append(Tip(height=5, root=get_root(5)))


def add_upgrade(history: History) -> None:
    """Node 0 is upgraded in slot 10, after its stop check. Node 1 is refused meanwhile."""
    time_ms = 10 * SLOT_MS
    history.run.has_upgrade, history.run.program_version = True, "new"
    history.faults.append(Fault("upgrade", [0], time_ms, time_ms + 500))
    history.stop_advice = [
        StopAdvice(0, time_ms - 100, time_ms, 200),
        StopAdvice(1, time_ms, time_ms + 100, 503),
    ]
    for sample in history.samples:
        if sample.status:
            is_upgraded = sample.node == 0 and sample.sent_ms > time_ms
            sample.status.versions = Versions("new" if is_upgraded else "old", 6)
