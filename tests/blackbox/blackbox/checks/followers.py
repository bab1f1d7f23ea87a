"""Checks what only followers promise. The checks of answers and streams also cover them."""

from collections.abc import Iterator

from msgspec.structs import replace

from ..analysis import Analysis
from ..records import RESTART_KINDS, SLOT_MS
from ..timeline import Interval
from ..workload import MERCHANT_ACCOUNT
from .answers import describe_query
from .liveness import MAX_RESTART_MS, find_stable_intervals, find_startup_intervals

STEP_MS = 500
MAX_FOLLOWER_DELAY_MS = 2 * SLOT_MS


def list_times(*intervals: Interval) -> set[int]:
    """Return the multiples of `STEP_MS` in `intervals`."""
    return {
        time_ms
        for start_ms, end_ms in intervals
        for time_ms in range(start_ms + -start_ms % STEP_MS, end_ms, STEP_MS)
    }


def find_running_times(analysis: Analysis, follower: int) -> set[int]:
    span = Interval(analysis.run.start_ms, analysis.segments[-1].end_ms)
    faults = analysis.find_faults(follower, RESTART_KINDS | {"pause"}, span)
    return list_times(span) - list_times(*(Interval(item.start_ms, item.end_ms) for item in faults))


def find_working_times(analysis: Analysis, server: int) -> set[int]:
    """Return when a node is stable, or a follower is started and has an upstream that works."""
    if server in analysis.nodes:
        return list_times(*find_stable_intervals(analysis, server))
    startup_times = list_times(*find_startup_intervals(analysis, server))
    return find_supplied_times(analysis, server) - startup_times


def find_supplied_times(analysis: Analysis, follower: int) -> set[int]:
    """Return when `follower` runs and has an upstream that works."""
    upstreams = analysis.run.get_upstreams(follower)
    upstream_times = (find_working_times(analysis, upstream) for upstream in upstreams)
    return find_running_times(analysis, follower) & set[int]().union(*upstream_times)


def measure_follower_deficits(analysis: Analysis) -> Iterator[tuple[int, int, int, int]]:
    """Yield a follower, an upstream, a time, and the blocks that it lacks after the delay."""
    for follower in analysis.run.list_followers():
        follower_times = find_working_times(analysis, follower)
        for upstream in analysis.run.get_upstreams(follower):
            times = follower_times & find_working_times(analysis, upstream)
            for start_ms in sorted(times):
                end_ms = start_ms + MAX_FOLLOWER_DELAY_MS
                if list_times(Interval(start_ms, end_ms + 1)) <= times:
                    expected_height = analysis.get_reported_height(upstream, start_ms)
                    height = analysis.get_reported_height(follower, end_ms)
                    yield follower, upstream, end_ms, expected_height - height


def check_followers(analysis: Analysis) -> Iterator[str]:
    for follower, upstream, time_ms, deficit in measure_follower_deficits(analysis):
        if deficit > 0:
            yield (
                f"at {analysis.format_time(time_ms)}, follower {follower} lacked {deficit} blocks "
                f"that its upstream {upstream} had reported 2 slots earlier"
            )
    followers = analysis.run.list_followers()
    for follower in followers:
        supplied_times = find_supplied_times(analysis, follower)
        for startup in find_startup_intervals(analysis, follower):
            if len(list_times(startup) & supplied_times) * STEP_MS > MAX_RESTART_MS:
                restart_time = analysis.format_time(startup.start_ms)
                yield f"follower {follower} was not ready 10 slots after {restart_time}"
    for query in analysis.history.queries:
        if query.node in followers and query.answer.status == "pending":
            yield f"{describe_query(analysis, query)}, but it is a follower"
    for submission in analysis.history.submissions:
        for attempt in submission.attempts:
            if attempt.node in followers and attempt.outcome in ("pending", "undecided"):
                yield f"follower {attempt.node} admitted payment {submission.id}: {attempt}"


def check_statements(analysis: Analysis) -> Iterator[str]:
    """The merchant's statement, whose pages come from different followers, equals the chain."""
    if (statement := analysis.history.statement) is None:
        return
    expected = [
        entry
        for height, block in sorted(analysis.chain.items())
        for entry in block.payments
        if height <= statement.height and MERCHANT_ACCOUNT in (entry.sender, entry.recipient)
    ]
    if statement != replace(statement, payments=expected):
        yield f"the statement of {len(statement.payments)} payments is not the {len(expected)} paid"


def check_archives(analysis: Analysis) -> Iterator[str]:
    """`slotfin archive verify` has accepted each of these archives."""
    for tip in analysis.history.archive_tips:
        block = analysis.chain.get(tip.height)
        if block and block.root != tip.root:
            yield f"the archive ends with {tip}, which is not on the finalized chain"
