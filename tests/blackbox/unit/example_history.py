"""A correct history of four nodes in which slot `s` finalizes height `s` after 1 s."""

from blackbox.history import History
from blackbox.payments import OPENING_BALANCE, derive_wallet, hash_leaf, hash_pair, sign_payment
from blackbox.records import (
    EPOCH_SHIFT,
    SLOT_MS,
    Answer,
    Attempt,
    AuditProposal,
    AuditVote,
    Block,
    BlockPayment,
    Checkpoint,
    DataSummary,
    Delivery,
    FinalityProof,
    Handover,
    Header,
    NodeStatus,
    Piece,
    Query,
    Receipt,
    Restore,
    Run,
    Sample,
    Submission,
    Tip,
    ValidatorSet,
    Verification,
    Vote,
)
from blackbox.workload import MERCHANT_ACCOUNT

NODES = [0, 1, 2, 3]
CHAIN_ID = "ab" * 32
SLOT_COUNT = 30
END_MS = SLOT_COUNT * SLOT_MS
PAYMENT_HEIGHT = 2
AMOUNT = OPENING_BALANCE - 1
PAID, DECLINED, EXPIRED, INVALID = range(4)
"""Indexes into `submissions`; the first three also into `queries`."""


def get_root(height: int) -> str:
    return f"{height:064x}"


def build_status(height: int, sync_state: str = "ready") -> NodeStatus:
    head = Tip(height, height, get_root(height))
    return NodeStatus(sync_state, head, Tip(height, height, get_root(height), height), 0, 4, "4")


def build_vote(source_round: int, target_round: int) -> AuditVote:
    source_root, target_root = get_root(source_round // 2), get_root(target_round // 2)
    slot = target_round // 2
    return AuditVote(
        list(NODES), slot, target_root, source_round, source_root, target_round, target_root
    )


def build_submission(kind: str, number: int, attempt: Attempt) -> Submission:
    payment_id, payment = sign_payment(
        CHAIN_ID, derive_wallet(0), MERCHANT_ACCOUNT, AMOUNT, 16, f"{number:032x}"
    )
    return Submission(payment_id, kind, payment, 5000, [attempt])


def add_chain(history: History) -> None:
    for height in range(1, SLOT_COUNT):
        block = Block(height, height, get_root(height), get_root(height - 1), 0, 0, [])
        history.blocks_by_digest[str(height)] = block
        history.audit_entries.append(AuditProposal([0], height, block.root))
        history.audit_entries.append(build_vote(2 * height, 2 * height + 1))
        time_ms = height * SLOT_MS + 1000
        for node in NODES:
            history.deliveries.append(
                Delivery(node, "stream", height, height, str(height), time_ms)
            )
            history.samples.append(Sample(node, time_ms + 1, time_ms + 2, build_status(height)))


def add_payments(history: History) -> None:
    history.submissions = [
        build_submission("double_spend", PAID, Attempt(0, 5010, True, "pending")),
        build_submission("double_spend", DECLINED, Attempt(1, 5010, True, "pending")),
        build_submission("short_expiry", EXPIRED, Attempt(2, 14 * SLOT_MS, False, "undecided")),
        build_submission("bad_signature", INVALID, Attempt(3, 5010, False, "bad_signature")),
    ]
    block = history.blocks_by_digest[str(PAYMENT_HEIGHT)]
    position = (block.slot, block.height, block.root)
    answers = [
        Answer(history.submissions[PAID].id, "finalized", None, *position),
        Answer(history.submissions[DECLINED].id, "declined", "insufficient_funds", *position),
        Answer(history.submissions[EXPIRED].id, "expired"),
    ]
    for index, status in ((PAID, "finalized"), (DECLINED, "declined")):
        payment = history.submissions[index].payment
        fields = (payment.sender, payment.recipient, payment.amount, payment.expiry_slot)
        block.payments.append(
            BlockPayment(history.submissions[index].id, *fields, payment.reference, status)
        )
    block.payments[DECLINED].decline_code = answers[DECLINED].decline_code = "insufficient_funds"
    block.payment_count = 2
    history.queries = [
        Query(0, "payment", str(answer.id), END_MS, END_MS, 200, answer, True) for answer in answers
    ]
    history.queries[PAID].wait_ms = 30_000
    balance = Answer(balance="1", height=SLOT_COUNT - 1)
    history.queries.append(
        Query(0, "account", derive_wallet(0).account, END_MS, END_MS, 200, balance)
    )


def build_proof(height: int, epoch: int) -> FinalityProof:
    root, source_round = get_root(height), (epoch << EPOCH_SHIFT) + 2 * height
    vote = Vote(Checkpoint(source_round, root), Checkpoint(source_round + 1, root))
    return FinalityProof([Piece(vote, "07")])


def add_receipt(history: History) -> None:
    paid, declined = history.submissions[PAID], history.submissions[DECLINED]
    sibling = hash_leaf(declined.payment, outcome_byte=1)
    payments_root = hash_pair(hash_leaf(paid.payment, outcome_byte=0), sibling).hex()
    header = Header(PAYMENT_HEIGHT, PAYMENT_HEIGHT, get_root(PAYMENT_HEIGHT - 1), 2, payments_root)
    proof = build_proof(PAYMENT_HEIGHT, epoch=0)
    history.verifications = [Verification(paid.id, None), Verification(declined.id, "declined")]
    history.receipts.append(
        Receipt(1, CHAIN_ID, paid.id, paid.payment, "paid", 0, [sibling.hex()], [header], proof)
    )


def build_run(seed: int, stakes: list[int]) -> Run:
    genesis_set = ValidatorSet(stakes, stakes, list(range(len(stakes))))
    return Run(seed, CHAIN_ID, 0, [0] * len(stakes), [genesis_set], 1000, 10, SLOT_MS, END_MS)


def add_change(history: History, terminal_height: int) -> None:
    """End epoch 0 at `terminal_height`. In epoch 1, node 0 has twice the stake of the others."""
    time_ms, first_round = terminal_height * SLOT_MS, 1 << EPOCH_SHIFT
    next_set = ValidatorSet([2, 1, 1, 1], [2, 1, 1, 1], NODES, time_ms, time_ms + 2 * SLOT_MS)
    history.run.validator_sets.append(next_set)
    for sample in history.samples:
        if (status := sample.status) and status.finalized.height > terminal_height:
            status.epoch = status.finalized.epoch = 1
            status.total_stake = "5"
    for entry in history.audit_entries:
        if isinstance(entry, AuditVote) and entry.slot > terminal_height:
            entry.source_round += first_round
            entry.target_round += first_round
    header = Header(terminal_height, terminal_height, get_root(terminal_height - 1), 1, "cd" * 32)
    handover = Handover(header, build_proof(terminal_height, epoch=0))
    history.handovers = {node: [handover] for node in NODES}
    if terminal_height < PAYMENT_HEIGHT:
        history.receipts[0].finality_proof = build_proof(PAYMENT_HEIGHT, epoch=1)
        history.receipts[0].handovers = [handover]


def build_history() -> History:
    history = History(build_run(1, [1, 1, 1, 1]))
    add_chain(history)
    add_payments(history)
    add_receipt(history)
    history.restores.append(Restore(0, 6 * SLOT_MS, DataSummary(5, get_root(5), "restored")))
    history.empty_disk_samples.append(Sample(0, END_MS, END_MS, build_status(0, "recovering")))
    history.peak_rss_bytes = dict.fromkeys(NODES, 700 * 2**20)
    return history
