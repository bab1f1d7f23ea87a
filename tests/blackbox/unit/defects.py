"""Edits that each make the example history violate one check."""

from collections.abc import Callable

from msgspec.structs import replace

from blackbox.history import History
from blackbox.records import (
    NEVER_MS,
    SLOT_MS,
    Answer,
    ApiError,
    Attempt,
    AuditProposal,
    DataSummary,
    Delivery,
    Fault,
    FaultKind,
    NodeStatus,
    Query,
    Retirement,
    Sample,
    SyncProgress,
)

from .example_history import (
    DECLINED,
    END_MS,
    EXPIRED,
    INVALID,
    NODES,
    PAID,
    PAYMENT_HEIGHT,
    add_change,
    build_proof,
    build_status,
    build_vote,
    get_root,
)

Defect = Callable[[History], None]
DEFECTS: list[tuple[str, Defect]] = []
OTHER_ROOT = "ff" * 32
PAYMENT_DIGEST = str(PAYMENT_HEIGHT)


def register_defect(check_name: str) -> Callable[[Defect], Defect]:
    def add_defect(defect: Defect) -> Defect:
        DEFECTS.append((check_name, defect))
        return defect

    return add_defect


def set_status(history: History, slots: range, status: NodeStatus | None) -> None:
    """Replace the statuses of node 0 in `slots`."""
    for sample in history.samples:
        if sample.node == 0 and sample.sent_ms // SLOT_MS in slots:
            sample.status = status


def add_fault(history: History, kind: FaultKind, nodes: list[int], slots: range) -> None:
    history.faults.append(Fault(kind, nodes, slots.start * SLOT_MS, slots.stop * SLOT_MS))


@register_defect("agreement")
def report_conflicting_root(history: History) -> None:
    status = build_status(5)
    status.finalized.root = OTHER_ROOT
    set_status(history, range(5, 6), status)


@register_defect("agreement")
def serve_different_payments(history: History) -> None:
    history.blocks_by_digest["other"] = replace(
        history.blocks_by_digest[PAYMENT_DIGEST], payments=[]
    )
    history.deliveries.append(
        Delivery(1, "final_read", PAYMENT_HEIGHT, PAYMENT_HEIGHT, "other", END_MS)
    )


@register_defect("agreement")
def break_parent_link(history: History) -> None:
    history.blocks_by_digest["7"].parent_root = OTHER_ROOT


@register_defect("growth")
def lose_height_in_kill(history: History) -> None:
    add_fault(history, "kill", [0], range(9, 10))
    set_status(history, range(10, 11), build_status(7, "syncing"))


@register_defect("growth")
@register_defect("catch_up")
def become_ready_with_old_disk(history: History) -> None:
    add_fault(history, "rollback", [0], range(9, 10))
    set_status(history, range(10, 11), build_status(7))


@register_defect("isolation")
def finalize_in_minority(history: History) -> None:
    add_fault(history, "partition", [0], range(10, 14))


@register_defect("isolation")
def finalize_with_outgrown_genesis_set(history: History) -> None:
    history.run.validator_sets[0].node_stakes = [9, 1, 1, 1]
    add_change(history, 4)
    add_fault(history, "partition", [0], range(10, 14))


@register_defect("streams")
def skip_event(history: History) -> None:
    history.deliveries[20].expected_height -= 1


@register_defect("streams")
def stall_streams(history: History) -> None:
    del history.deliveries[40:]


@register_defect("streams")
def omit_payment_of_recipient(history: History) -> None:
    serve_different_payments(history)
    history.deliveries[-1].source = "recipient_stream"


@register_defect("execution")
def pay_double_spend(history: History) -> None:
    history.blocks_by_digest[PAYMENT_DIGEST].payments[DECLINED].status = "finalized"


@register_defect("execution")
def include_payment_twice(history: History) -> None:
    block = history.blocks_by_digest["3"]
    block.payments = [history.blocks_by_digest[PAYMENT_DIGEST].payments[DECLINED]]
    block.payment_count = 1


@register_defect("execution")
def include_payment_after_expiry(history: History) -> None:
    early_block, late_block = (
        history.blocks_by_digest[PAYMENT_DIGEST],
        history.blocks_by_digest["17"],
    )
    late_block.payments = [early_block.payments.pop()]
    early_block.payment_count = late_block.payment_count = 1


@register_defect("execution")
def change_recipient(history: History) -> None:
    history.blocks_by_digest[PAYMENT_DIGEST].payments[PAID].recipient = OTHER_ROOT


@register_defect("admission")
def acknowledge_bad_signature(history: History) -> None:
    history.submissions[INVALID].attempts = [Attempt(0, 5010, True, "pending")]


@register_defect("admission")
def refuse_funded_payment(history: History) -> None:
    history.submissions[PAID].attempts.append(Attempt(0, 5010, False, "insufficient_funds"))


@register_defect("admission")
def refuse_unexpired_payment(history: History) -> None:
    history.submissions[PAID].attempts.append(Attempt(0, 5010, False, "expired"))


@register_defect("admission")
def refuse_included_payment_in_expiry_slot(history: History) -> None:
    history.submissions[PAID].attempts.append(Attempt(0, 16 * SLOT_MS, False, "expired"))


@register_defect("admission")
def refuse_finalized_payment_after_expiry_slot(history: History) -> None:
    history.submissions[PAID].attempts.append(Attempt(0, END_MS, False, "expired", END_MS))


@register_defect("refusals")
def include_refused_payment(history: History) -> None:
    history.submissions[PAID].attempts = [Attempt(0, 5010, False, "overloaded")]


@register_defect("admission")
def acknowledge_payment_too_late_for_its_last_block(history: History) -> None:
    time_ms = 16 * SLOT_MS - 1500
    history.submissions[EXPIRED].attempts = [Attempt(2, time_ms, True, "pending", time_ms)]


@register_defect("inclusion")
def drop_payment_with_short_expiry(history: History) -> None:
    history.submissions[EXPIRED].attempts = [Attempt(2, 14 * SLOT_MS, True, "pending")]


@register_defect("resolution")
@register_defect("freshness")
def leave_payment_unknown(history: History) -> None:
    drop_payment_with_short_expiry(history)
    history.queries[EXPIRED].answer.status = "unknown"


@register_defect("inclusion")
def drop_payment_without_fault(history: History) -> None:
    history.submissions[EXPIRED].kind = "plain"
    history.submissions[EXPIRED].attempts = [Attempt(2, 5010, True, "pending")]


@register_defect("inclusion")
def drop_payment_with_the_disk_of_its_entry_node(history: History) -> None:
    drop_payment_without_fault(history)
    add_fault(history, "wipe", [2], range(2, 3))


@register_defect("inclusion")
def finalize_payment_late(history: History) -> None:
    for delivery in history.deliveries:
        if delivery.height == PAYMENT_HEIGHT:
            delivery.received_ms = 5010 + 5 * SLOT_MS + 1


@register_defect("inclusion")
def refuse_payment_without_fault(history: History) -> None:
    drop_payment_without_fault(history)
    history.submissions[EXPIRED].attempts = [Attempt(0, 5010, False, "no_finality")]


@register_defect("statuses")
def report_paid_payment_as_expired(history: History) -> None:
    history.queries[PAID].answer = Answer(history.queries[PAID].key, "expired")


def refuse_payment_in_expiry_slot(history: History, next_tip_height: int) -> None:
    """Node 0 refuses the payment at the start of slot 16, and serves a balance 500 ms later."""
    time_ms = 16 * SLOT_MS
    history.submissions[EXPIRED].attempts.append(Attempt(0, time_ms, False, "expired"))
    balance = Answer(balance="1", height=next_tip_height)
    history.queries.append(
        replace(
            history.queries[-1], sent_ms=time_ms + 500, answered_ms=time_ms + 501, answer=balance
        )
    )


@register_defect("expiry")
def refuse_payment_before_its_expiry_slot_is_final(history: History) -> None:
    refuse_payment_in_expiry_slot(history, next_tip_height=15)


@register_defect("expiry")
def report_expiry_in_slot_without_block(history: History) -> None:
    history.blocks_by_digest["16"].slot = 17
    time_ms = 16 * SLOT_MS + 2000
    history.queries.append(replace(history.queries[EXPIRED], sent_ms=time_ms, answered_ms=time_ms))


@register_defect("expiry")
def report_expiry_early(history: History) -> None:
    history.queries.append(replace(history.queries[EXPIRED], sent_ms=6000, answered_ms=6001))


@register_defect("balances")
def change_balance(history: History) -> None:
    history.queries[-1].answer.balance = "2"


@register_defect("freshness")
def serve_old_balance(history: History) -> None:
    history.queries[-1].answer.height = 5


@register_defect("freshness")
def report_paid_payment_as_pending(history: History) -> None:
    history.queries[PAID].answer = Answer(status="pending")


@register_defect("freshness")
def deny_finalized_block(history: History) -> None:
    history.queries.append(Query(0, "block", "5", END_MS, END_MS, 404, Answer()))


@register_defect("readiness")
def answer_while_syncing(history: History) -> None:
    set_status(history, range(10, 12), build_status(10, "syncing"))
    history.queries.append(Query(0, "events", "", 11 * SLOT_MS, 11 * SLOT_MS, 200, Answer()))


@register_defect("lag")
def stall_for_four_slots(history: History) -> None:
    set_status(history, range(10, 14), build_status(9))


@register_defect("lag")
def advance_head_only(history: History) -> None:
    status = build_status(10)
    status.finalized.slot = 6
    set_status(history, range(10, 11), status)


@register_defect("availability")
def stop_answering(history: History) -> None:
    set_status(history, range(10, 14), None)


@register_defect("availability")
def restart_slowly(history: History) -> None:
    add_fault(history, "wipe", [0], range(5, 6))
    set_status(history, range(5, 17), None)


@register_defect("participation")
def stop_voting(history: History) -> None:
    for entry in history.audit_entries:
        if entry.slot in range(10, 16):
            entry.validators = [0, 1, 2]


def add_short_pauses(history: History) -> None:
    """Pause one node after another for 1 ms, every 2 slots."""
    for time_ms in range(SLOT_MS, END_MS - SLOT_MS, 2 * SLOT_MS):
        for node in NODES:
            start_ms = time_ms + 10 * node
            history.faults.append(Fault("pause", [node], start_ms, start_ms + 1))


@register_defect("lag")
def stall_between_short_pauses(history: History) -> None:
    stall_for_four_slots(history)
    add_short_pauses(history)


@register_defect("availability")
def stop_answering_between_short_pauses(history: History) -> None:
    stop_answering(history)
    add_short_pauses(history)


@register_defect("availability")
def restart_slowly_between_short_pauses(history: History) -> None:
    restart_slowly(history)
    add_short_pauses(history)


@register_defect("participation")
def stop_voting_between_short_pauses(history: History) -> None:
    for entry in history.audit_entries:
        if entry.slot in range(10, 17):
            entry.validators = [0, 1, 2]
    add_short_pauses(history)


@register_defect("lag")
def stall_while_every_node_starts(history: History) -> None:
    for node in NODES:
        start_ms = 10 * SLOT_MS + 100 * node
        history.faults.append(Fault("kill", [node], start_ms, start_ms + 50))
    for sample in history.samples:
        if sample.sent_ms // SLOT_MS in range(10, 15):
            sample.status = build_status(9, "syncing")


@register_defect("recovery")
def recover_slowly(history: History) -> None:
    add_fault(history, "partition", [0, 1], range(5, 10))
    set_status(history, range(5, 14), build_status(4))


@register_defect("signatures")
def sign_double_vote(history: History) -> None:
    history.audit_entries.append(replace(build_vote(4, 5), target_root=OTHER_ROOT))


@register_defect("signatures")
def sign_surround_vote(history: History) -> None:
    history.audit_entries.append(build_vote(2, 10))


@register_defect("signatures")
def sign_two_proposals(history: History) -> None:
    history.audit_entries.append(AuditProposal([0], 3, OTHER_ROOT))


@register_defect("quorums")
def finalize_with_half_of_stake(history: History) -> None:
    history.audit_entries[-1].validators = [0, 1]


@register_defect("receipts")
def change_merkle_branch(history: History) -> None:
    history.receipts[0].merkle_branch = [OTHER_ROOT]


@register_defect("receipts")
def change_header(history: History) -> None:
    history.receipts[0].headers[0].parent_root = OTHER_ROOT


@register_defect("receipts")
def remove_signer(history: History) -> None:
    history.receipts[0].finality_proof.pieces[0].signers = "03"


@register_defect("receipts")
def claim_absent_signer(history: History) -> None:
    for entry in history.audit_entries:
        entry.validators = [1, 2, 3]


@register_defect("inclusion")
def drop_payment_after_wipe_and_outage_between_cuts(history: History) -> None:
    drop_payment_with_the_disk_of_its_entry_node(history)
    add_fault(history, "pause", [0], range(2, 3))
    history.faults.append(Fault("cut", [1], 5 * SLOT_MS, 5 * SLOT_MS + 500))


@register_defect("inclusion")
def drop_payment_acknowledged_before_byzantine_fault(history: History) -> None:
    drop_payment_without_fault(history)
    add_fault(history, "byzantine", [2], range(2, 20))


@register_defect("lag")
def stall_with_slow_uplink(history: History) -> None:
    stall_for_four_slots(history)
    add_fault(history, "slow_uplink", [0], range(10, 14))


@register_defect("signatures")
def sign_two_proposals_before_byzantine_fault(history: History) -> None:
    sign_two_proposals(history)
    add_fault(history, "byzantine", [0], range(5, 10))
    history.faults[0].misbehavior = "equivocate"


@register_defect("replication")
def acknowledge_payment_in_minority(history: History) -> None:
    add_fault(history, "partition", [0], range(3))


@register_defect("replication")
def acknowledge_payment_while_peers_are_down(history: History) -> None:
    add_fault(history, "kill", [1, 2], range(3))
    add_fault(history, "pause", [3], range(3))


@register_defect("replication")
def acknowledge_payment_alone_with_half_of_stake(history: History) -> None:
    acknowledge_payment_in_minority(history)
    history.run.validator_sets[0].node_stakes[0] = 3


@register_defect("staleness")
def refuse_repeat_of_finalized_payment(history: History) -> None:
    history.submissions[PAID].attempts.append(Attempt(0, END_MS, False, "no_finality", END_MS))


def answer_with_lag(history: History, lag: int, query: Query) -> None:
    set_status(history, range(10, 15), build_status(9))
    time_ms = (9 + lag) * SLOT_MS
    history.queries.append(replace(query, sent_ms=time_ms, answered_ms=time_ms))


@register_defect("staleness")
def serve_balance_while_stale(history: History) -> None:
    answer_with_lag(history, 4, history.queries[-1])


@register_defect("staleness")
def answer_unknown_while_stale(history: History) -> None:
    answer_with_lag(history, 4, replace(history.queries[EXPIRED], answer=Answer(status="unknown")))


@register_defect("staleness")
def acknowledge_payment_while_stale(history: History) -> None:
    stall_for_four_slots(history)
    time_ms = 13 * SLOT_MS
    history.submissions[EXPIRED].attempts = [Attempt(0, time_ms, True, "pending", time_ms)]


@register_defect("staleness")
def refuse_finalized_block(history: History) -> None:
    answer = Answer(error=ApiError("no_finality"))
    history.queries.append(Query(0, "block", "5", END_MS, END_MS, 503, answer))


@register_defect("memory")
def exceed_memory_formula(history: History) -> None:
    history.peak_rss_bytes[1] = 800 * 2**20


@register_defect("restores")
def restore_without_data_loss_flag(history: History) -> None:
    history.restores[0].data.data_loss = None


@register_defect("restores")
def restore_other_chain(history: History) -> None:
    history.restores[0].data.finalized_root = OTHER_ROOT


@register_defect("restores")
def omit_finalized_block_from_backup(history: History) -> None:
    history.restores[0].data = DataSummary(4, get_root(4), "restored")


@register_defect("epochs")
def enter_epoch_before_acceptance(history: History) -> None:
    add_change(history, terminal_height=10)
    history.run.validator_sets[1].submitted_ms = 12 * SLOT_MS


@register_defect("epochs")
def report_other_total_stake(history: History) -> None:
    add_change(history, terminal_height=10)
    history.run.validator_sets[1].node_stakes[1] += 1


@register_defect("epochs")
def finalize_change_late(history: History) -> None:
    add_change(history, terminal_height=10)
    history.run.validator_sets[1].submitted_ms = 3 * SLOT_MS


@register_defect("handovers")
def omit_handover(history: History) -> None:
    add_change(history, terminal_height=10)
    history.handovers[2] = []


@register_defect("handovers")
def prove_handover_with_new_set(history: History) -> None:
    add_change(history, terminal_height=10)
    proof = history.handovers[0][0].finality_proof = build_proof(10, epoch=1)
    vote = proof.pieces[0].vote
    history.audit_entries.append(
        replace(build_vote(20, 21), source_round=vote.source.round, target_round=vote.target.round)
    )


@register_defect("quorums")
def finalize_with_quorum_of_old_set(history: History) -> None:
    add_change(history, terminal_height=10)
    history.audit_entries[-1].validators = [1, 2, 3]


@register_defect("receipts")
def omit_handover_from_receipt(history: History) -> None:
    add_change(history, terminal_height=1)
    history.receipts[0].handovers = []


@register_defect("receipts")
def fail_verification_of_paid_receipt(history: History) -> None:
    history.verifications[PAID].error = "invalid signature"


@register_defect("receipts")
def pass_verification_of_declined_receipt(history: History) -> None:
    history.verifications[DECLINED].error = None


def remove_first_node(history: History) -> None:
    """Node 0 leaves the set after height 10, and is stopped in slot 15."""
    add_change(history, terminal_height=10)
    history.run.validator_sets[1].node_stakes[0] = 0
    history.faults.append(Fault("absence", [0], 15 * SLOT_MS, NEVER_MS))


@register_defect("streams")
def stall_stream_of_leaving_node(history: History) -> None:
    remove_first_node(history)
    history.deliveries = [item for item in history.deliveries if item.node or item.height <= 10]


def report_may_stop(history: History, finalized_epoch: int) -> None:
    status = replace(build_status(10 + finalized_epoch), retirement=Retirement(may_stop=True))
    status.finalized.epoch = finalized_epoch
    history.stop_samples.append(Sample(0, 12 * SLOT_MS, 12 * SLOT_MS, status))


@register_defect("retirement")
def allow_stop_before_finality_of_new_set(history: History) -> None:
    remove_first_node(history)
    report_may_stop(history, finalized_epoch=0)


@register_defect("retirement")
def allow_stop_of_member(history: History) -> None:
    add_change(history, terminal_height=10)
    report_may_stop(history, finalized_epoch=1)


@register_defect("inclusion")
def drop_payment_of_leaving_node(history: History) -> None:
    remove_first_node(history)
    history.submissions[EXPIRED].attempts = [Attempt(0, 10 * SLOT_MS, True, "pending")]


@register_defect("block_limits")
def exceed_block_limit_of_new_epoch(history: History) -> None:
    add_change(history, terminal_height=1)
    history.run.validator_sets[1].max_block_payments = 1


@register_defect("empty_disks")
def start_second_chain(history: History) -> None:
    history.empty_disk_samples[0].status = build_status(1, "syncing")


@register_defect("backfill")
def refuse_old_block_without_sync_progress(history: History) -> None:
    answer = Answer(error=ApiError("syncing"))
    history.queries.append(Query(0, "block", "5", 11 * SLOT_MS, 11 * SLOT_MS, 503, answer))


def start_backfill(history: History) -> None:
    status = replace(build_status(10), sync_progress=SyncProgress("backfill"))
    set_status(history, range(10, 11), status)


def add_wait(history: History, index: int, slots: range, answer: Answer) -> None:
    """Node 0 holds a wait for submission `index` throughout `slots`."""
    times = (slots.start * SLOT_MS, slots.stop * SLOT_MS)
    payment_id, http_status = history.submissions[index].id, 503 if answer.error else 200
    history.queries.append(
        Query(0, "payment", payment_id, *times, http_status, answer, wait_ms=30_000)
    )


@register_defect("statuses")
def report_skipped_payment_as_expired(history: History) -> None:
    start_backfill(history)
    add_wait(history, PAID, range(11, 11), Answer(history.submissions[PAID].id, "expired"))


@register_defect("waits")
def end_undecided_wait_early(history: History) -> None:
    add_wait(history, EXPIRED, range(14, 15), Answer(status="pending"))


@register_defect("waits")
def answer_wait_late(history: History) -> None:
    add_wait(history, PAID, range(2, 4), history.queries[PAID].answer)


@register_defect("waits")
def hold_wait_without_quorum(history: History) -> None:
    add_fault(history, "partition", [0], range(14, 18))
    add_wait(history, EXPIRED, range(14, 16), Answer(error=ApiError("no_finality")))


@register_defect("run")
def record_node_exit(history: History) -> None:
    history.errors.append("node 0 exited with code 1")


@register_defect("run")
def record_no_receipts(history: History) -> None:
    history.receipts.clear()


@register_defect("run")
def answer_with_server_error(history: History) -> None:
    history.queries.append(Query(0, "block", "5", END_MS, END_MS, 500, Answer()))
