"""Fails a run that had errors, or that recorded too little for the other checks to be valid."""

from collections import Counter
from collections.abc import Iterator

from ..analysis import Analysis
from .answers import describe_query
from .followers import measure_follower_deficits
from .liveness import measure_lags


def count_evidence(analysis: Analysis) -> dict[str, int]:
    history = analysis.history
    answer_counts = Counter(query.route for query in history.queries if query.http_status == 200)
    counts = {
        "blocks": len(analysis.chain),
        "block_copies": len(history.deliveries),
        "included_payments": len(analysis.inclusions),
        "statuses": answer_counts["payment"],
        "balances": answer_counts["account"],
        "receipts": len(history.receipts),
        "verified_receipts": len(history.verifications),
        "waits": sum(query.wait_ms > 0 for query in history.queries),
        "empty_disk_samples": len(history.empty_disk_samples),
        "memory_peaks": len(history.peak_rss_bytes),
        "lag_samples": sum(1 for _ in measure_lags(analysis)),
        "signatures": sum(len(entry.validators) for entry in history.audit_entries),
    }
    if history.run.has_transactions:
        counts["transactions"] = sum(map(len, analysis.transaction_ids.values()))
        counts["lanes"] = answer_counts["lane"]
        counts["supplies"] = answer_counts["supply"]
        counts["balance_exports"] = len(history.balance_exports)
    if history.run.follower_ports:
        counts["follower_delays"] = sum(1 for _ in measure_follower_deficits(analysis))
        counts["statement_rows"] = len(history.statement.payments) if history.statement else 0
        counts["archive_exports"] = len(history.archive_tips)
    if history.run.has_upgrade:
        counts["stop_approvals"] = sum(item.http_status == 200 for item in history.stop_advice)
    return counts


def check_run(analysis: Analysis) -> Iterator[str]:
    yield from analysis.history.errors
    yield from analysis.clock_offsets.list_errors(analysis.history.separate_host_count)
    for name, count in count_evidence(analysis).items():
        if count == 0:
            yield f"the run recorded no {name}"
    for query in analysis.history.queries:
        is_absent = query.http_status == 404 and query.route in ("block", "receipt")
        if query.http_status not in (200, 429, 503) and not is_absent:
            yield f"{describe_query(analysis, query)}, which the API does not allow"
