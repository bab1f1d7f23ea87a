"""The checks by name. Each yields one message for each violation; docs/promises.md lists them."""

from collections.abc import Callable, Iterator

from ..analysis import Analysis
from . import (
    answers,
    backfill,
    chain,
    coverage,
    epochs,
    expiry,
    followers,
    liveness,
    memory,
    receipts,
    replication,
    restores,
    signatures,
    staleness,
    submissions,
    transactions,
    upgrades,
    waits,
)

CHECKS: dict[str, Callable[[Analysis], Iterator[str]]] = {
    "agreement": chain.check_agreement,
    "growth": chain.check_growth,
    "isolation": chain.check_isolation,
    "streams": chain.check_streams,
    "execution": chain.check_execution,
    "admission": submissions.check_admission,
    "refusals": submissions.check_refusals,
    "resolution": submissions.check_resolution,
    "inclusion": submissions.check_inclusion,
    "statuses": answers.check_statuses,
    "expiry": expiry.check_expiry,
    "balances": answers.check_balances,
    "freshness": answers.check_freshness,
    "readiness": answers.check_readiness,
    "lag": liveness.check_lag,
    "availability": liveness.check_availability,
    "recovery": liveness.check_recovery,
    "catch_up": liveness.check_catch_up,
    "participation": liveness.check_participation,
    "signatures": signatures.check_signatures,
    "quorums": signatures.check_quorums,
    "receipts": receipts.check_receipts,
    "replication": replication.check_replication,
    "staleness": staleness.check_staleness,
    "memory": memory.check_memory,
    "restores": restores.check_restores,
    "epochs": epochs.check_epochs,
    "handovers": epochs.check_handovers,
    "block_limits": epochs.check_block_limits,
    "retirement": epochs.check_retirement,
    "empty_disks": restores.check_empty_disks,
    "backfill": backfill.check_backfill,
    "waits": waits.check_waits,
    "transactions": transactions.check_transactions,
    "lanes": transactions.check_lanes,
    "supply": transactions.check_supply,
    "followers": followers.check_followers,
    "statements": followers.check_statements,
    "archives": followers.check_archives,
    "versions": upgrades.check_versions,
    "stop_advice": upgrades.check_stop_advice,
    "run": coverage.check_run,
}


def find_violations(analysis: Analysis) -> dict[str, list[str]]:
    return {name: messages for name, check in CHECKS.items() if (messages := list(check(analysis)))}
