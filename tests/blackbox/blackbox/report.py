"""Summarizes a checked history as report.json and as a short verdict."""

import math
from collections import Counter, defaultdict
from statistics import fmean, median_low

from msgspec import Struct

from .analysis import Analysis
from .checks import find_violations
from .checks.backfill import list_backfill_refusals
from .checks.coverage import count_evidence
from .checks.liveness import (
    find_stable_intervals,
    measure_lags,
    measure_network_lags,
    measure_recoveries,
)
from .checks.submissions import find_overdue_payments
from .ledger import PAID, get_reported_outcome
from .records import SLOT_MS, Fault
from .timeline import Interval, find_checked_intervals, find_quorum, measure_overlap_ms
from .workload import ORDINARY_KINDS

SAVED_MESSAGE_COUNT = 100
PRINTED_MESSAGE_COUNT = 3


class Report(Struct):
    seed: int
    violation_counts: dict[str, int]
    violations: dict[str, list[str]]
    measures: dict[str, float | None]
    payments: dict[str, int]
    transactions: dict[str, int]
    """The included ones by outcome, and the applied operations by type."""
    failed_attempts: dict[str, int]
    checked: dict[str, int]
    fault_counts: dict[str, int]
    faults: list[str]
    changes: list[str]
    stake_shares: list[float]


def measure_latencies_s(analysis: Analysis) -> list[float]:
    """Return the sorted times from the scheduled send to the event on the quorum's median node.

    A valid payment that was never finalized counts as infinite.
    """
    arrivals: defaultdict[int, dict[int, int]] = defaultdict(dict)
    for delivery in analysis.history.deliveries:
        if delivery.source != "recipient_stream" and delivery.node in analysis.nodes:
            arrivals[delivery.height].setdefault(delivery.node, delivery.received_ms)
    finality_times = {}
    for height, times in arrivals.items():
        quorum = find_quorum(analysis.run, analysis.history.faults, min(times.values()))
        finality_times[height] = median_low(times[node] for node in times.keys() & quorum or times)
    latencies = []
    for submission in analysis.history.submissions:
        if submission.kind in ORDINARY_KINDS:
            inclusion = analysis.inclusions.get(submission.id)
            finality_ms = (
                finality_times.get(inclusion[0].height, math.inf) if inclusion else math.inf
            )
            latencies.append((finality_ms - submission.scheduled_ms) / 1000)
    return sorted(latencies)


def measure_share(analysis: Analysis, intervals: list[Interval]) -> float:
    span = Interval(analysis.run.start_ms, analysis.segments[-1].end_ms)
    return measure_overlap_ms(intervals, span) / (span.end_ms - span.start_ms)


def compute_measures(analysis: Analysis) -> dict[str, float | None]:
    latencies = measure_latencies_s(analysis) or [math.inf]
    load_averages = analysis.history.load_averages or [math.nan]
    pressures = analysis.history.cpu_pressures or [math.nan]
    recoveries = [(end - start) / SLOT_MS for _, (start, end) in measure_recoveries(analysis)]
    outages_ms = [end - start for start, end, quorum in analysis.segments if not quorum]
    lags = [lag for _, lag in (*measure_lags(analysis), *measure_network_lags(analysis))]
    node_shares = (
        measure_share(analysis, find_stable_intervals(analysis, node)) for node in analysis.nodes
    )
    send_delays_ms = (
        submission.attempts[0].sent_ms - submission.scheduled_ms
        for submission in analysis.history.submissions
        if submission.attempts and submission.kind != "contested"
    )
    network_share = measure_share(analysis, find_checked_intervals(analysis.segments, None))
    return {
        "p50_s": latencies[len(latencies) // 2],
        "p99_s": latencies[len(latencies) * 99 // 100],
        "p999_s": latencies[len(latencies) * 999 // 1000],
        "max_lag_slots": max(lags, default=None),
        "network_checked_share": round(network_share, 3),
        "node_checked_share": round(fmean(node_shares), 3),
        "no_quorum_s": sum(outages_ms) / 1000,
        "max_recovery_slots": round(max(recoveries), 2) if recoveries else None,
        "max_rss_mib": max(analysis.history.peak_rss_bytes.values(), default=0) // 2**20,
        "max_send_delay_s": max(send_delays_ms, default=0) / 1000,
        "max_clock_error_ms": analysis.clock_offsets.measure_max_error_ms(),
        "mean_load_average": round(fmean(load_averages), 1),
        "max_load_average": round(max(load_averages), 1),
        "mean_cpu_pressure": round(fmean(pressures), 1),
        "max_cpu_pressure": max(pressures),
    }


def count_transactions(analysis: Analysis) -> dict[str, int]:
    counts: Counter[str] = Counter()
    for transaction_id, transaction in analysis.transactions.items():
        if inclusion := analysis.inclusions.get(transaction_id):
            outcome = get_reported_outcome(inclusion[1])
            counts[outcome.code] += 1
            counts.update(item.type for item in transaction.operations if outcome == PAID)
    return dict(sorted(counts.items()))


def count_payments(analysis: Analysis) -> dict[str, int]:
    counts = Counter(offered=len(analysis.submissions), expired=0)
    for submission in analysis.history.submissions:
        if inclusion := analysis.inclusions.get(submission.id):
            counts[inclusion[1].status] += 1
        else:
            counts["expired" if submission.is_acknowledged() else "refused"] += 1
    overdue_ids = {submission.id for submission in find_overdue_payments(analysis)}
    counts["overdue"] = len(overdue_ids)
    counts["other_expired"] = counts["expired"] - len(overdue_ids - analysis.inclusions.keys())
    return dict(counts)


def describe_fault(analysis: Analysis, fault: Fault) -> str:
    detail = fault.misbehavior or (fault.upload_mbit_s and f"{fault.upload_mbit_s} Mbit/s")
    label = f"{fault.kind} ({detail})" if detail else fault.kind
    end_time = analysis.format_time(min(fault.end_ms, analysis.segments[-1].end_ms))
    return (
        f"{label} of nodes {fault.nodes} from {analysis.format_time(fault.start_ms)} to {end_time}"
    )


def build_report(analysis: Analysis) -> Report:
    history, stakes = analysis.history, analysis.run.validator_sets[0].node_stakes
    violations = find_violations(analysis)
    attempts = (attempt for submission in history.submissions for attempt in submission.attempts)
    error_codes = Counter(
        query.answer.error.code for query in history.queries if query.answer.error
    )
    optional_evidence = {
        "reads_with_503": sum(query.http_status == 503 for query in history.queries),
        "stale_refusals": error_codes["no_finality"],
        "backfill_refusals": sum(1 for _ in list_backfill_refusals(analysis)),
        "aborted_waits": sum(
            query.wait_ms > 0
            and query.http_status == 503
            and query.answered_ms > query.sent_ms + 1000
            for query in history.queries
        ),
        "stop_refusals": sum(advice.http_status == 503 for advice in history.stop_advice),
        "restores": len(history.restores),
        "restored_nodes": history.restored_node_count,
        "changes": len(history.run.validator_sets) - 1,
    }
    faults = history.faults + history.follower_faults
    return Report(
        seed=history.run.seed,
        violation_counts={name: len(messages) for name, messages in violations.items()},
        violations={name: messages[:SAVED_MESSAGE_COUNT] for name, messages in violations.items()},
        measures=compute_measures(analysis),
        payments=count_payments(analysis),
        transactions=count_transactions(analysis),
        failed_attempts=dict(
            Counter(attempt.outcome for attempt in attempts if not attempt.is_acknowledged)
        ),
        checked=count_evidence(analysis) | optional_evidence,
        fault_counts=dict(Counter(str(fault.kind) for fault in history.faults))
        | dict(Counter(f"follower_{fault.kind}" for fault in history.follower_faults)),
        faults=[
            describe_fault(analysis, fault)
            for fault in sorted(faults, key=lambda fault: fault.start_ms)
        ],
        changes=[
            f"nodes {item.list_members()}, max_block_payments {item.max_block_payments}, "
            f"submitted at {analysis.format_time(item.submitted_ms)}, "
            f"with finality at {analysis.format_time(analysis.find_epoch_start_ms(epoch))}"
            for epoch, item in enumerate(history.run.validator_sets[1:], 1)
        ],
        stake_shares=[round(stake / sum(stakes), 4) for stake in stakes],
    )


def format_verdict(report: Report) -> str:
    lines = [f"{'FAIL' if report.violations else 'PASS'} seed {report.seed}"]
    for section in (
        "measures",
        "fault_counts",
        "payments",
        "transactions",
        "failed_attempts",
        "checked",
    ):
        values = ", ".join(f"{name} {value}" for name, value in getattr(report, section).items())
        lines.append(f"  {section}: {values or 'none'}")
    for name, messages in report.violations.items():
        lines.append(f"  VIOLATION of {name} ({report.violation_counts[name]}):")
        lines += [f"    {message}" for message in messages[:PRINTED_MESSAGE_COUNT]]
    return "\n".join(lines)
