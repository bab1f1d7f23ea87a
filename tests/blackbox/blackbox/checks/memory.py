"""Checks each node's peak resident memory against docs/memory.md."""

from collections import Counter
from collections.abc import Iterator
from itertools import accumulate

from ..analysis import Analysis
from ..records import MEMORY_BUDGET_MIB
from ..workload import BURST_FACTOR, NEW_ACCOUNT_PREFIX

KIB = 2**10
MIB = 2**20
GIB = 2**30


def count_peak_unexpired_ids(analysis: Analysis) -> int:
    changes: Counter[int] = Counter()
    for block in analysis.chain.values():
        changes[block.slot] += len(block.payments)
        changes.subtract(Counter(entry.expiry_slot + 1 for entry in block.payments))
    return max(accumulate((changes[slot] for slot in sorted(changes)), initial=0))


def compute_memory_limit(analysis: Analysis) -> int:
    """Return the formula's bytes, and at most 1 GiB at the sizes for which that must suffice."""
    run = analysis.run
    block_size = max((block.payment_count for block in analysis.chain.values()), default=0)
    id_count = count_peak_unexpired_ids(analysis)
    account_count = run.wallet_count + sum(
        account.startswith(NEW_ACCOUNT_PREFIX) for account in analysis.ledger.balances.changes
    )
    state_bytes = 55 * account_count + 45 * id_count
    terms = {
        "program": 50 * MIB,
        "budget": MEMORY_BUDGET_MIB * MIB,
        "state": state_bytes,
        "blocks": 2 * KIB * block_size,
        "recent_states": 3 * min(KIB * block_size, 10 * account_count),
        "peers": 245 * KIB * len(analysis.nodes),
        "older_states": 3 * (10 * account_count + 32 * id_count),
        "catch_up": max(200 * MIB, state_bytes),
        "receipts": 64 * MIB,
        "account_index": 100 * MIB,
    }
    is_documented_size = run.wallet_count <= 2_000_000 and run.tps * BURST_FACTOR <= 9000
    return min(sum(terms.values()), GIB) if is_documented_size else sum(terms.values())


def check_memory(analysis: Analysis) -> Iterator[str]:
    limit = compute_memory_limit(analysis)
    for node, peak in analysis.history.peak_rss_bytes.items():
        if peak > limit:
            yield f"node {node} used {peak // MIB} MiB, over the limit of {limit // MIB} MiB"
