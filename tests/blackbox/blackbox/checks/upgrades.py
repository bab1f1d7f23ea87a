"""Checks the versions that nodes report, and the stop check on which a rolling upgrade relies."""

from collections.abc import Iterator

from ..analysis import Analysis
from ..records import RESTART_KINDS, StopAdvice
from .replication import INJECTION_DELAY_MS, is_separated


def check_versions(analysis: Analysis) -> Iterator[str]:
    """Each epoch has its protocol version, and each upgraded node runs the tested binary."""
    run = analysis.run
    upgrade_times_ms = {
        fault.nodes[0]: fault.end_ms for fault in analysis.history.faults if fault.kind == "upgrade"
    }
    for sample in analysis.history.samples:
        if not (status := sample.status) or not (versions := status.versions):
            continue
        expected = run.validator_sets[min(status.epoch, len(run.validator_sets) - 1)]
        if versions.protocol_version != expected.protocol_version:
            yield f"node {sample.node} reported {versions} in epoch {status.epoch}"
        is_upgraded = upgrade_times_ms.get(sample.node, sample.sent_ms) < sample.sent_ms
        if is_upgraded and versions.program_version != run.program_version:
            yield f"the upgraded node {sample.node} reported {versions}, not {run.program_version}"


def is_node_needed(analysis: Analysis, advice: StopAdvice) -> bool:
    """Return whether the other nodes had no quorum throughout the request."""
    faults = [
        fault
        for fault in analysis.history.faults
        if fault.kind in {"partition", "pause", *RESTART_KINDS}
        and fault.start_ms + INJECTION_DELAY_MS < advice.sent_ms
        and advice.answered_ms < fault.end_ms - INJECTION_DELAY_MS
    ]
    run = analysis.run
    sets = [*run.find_active_sets(advice.sent_ms), *run.find_active_sets(advice.answered_ms)]
    other_nodes = [node for node in analysis.nodes if node != advice.node]
    sides = (
        [peer for peer in other_nodes if not any(is_separated(item, node, peer) for item in faults)]
        for node in other_nodes
    )
    return all(item.node_stakes[advice.node] for item in sets) and not any(
        item.has_quorum(side) for side in sides for item in sets
    )


def check_stop_advice(analysis: Analysis) -> Iterator[str]:
    for advice in analysis.history.stop_advice:
        if advice.http_status == 200 and is_node_needed(analysis, advice):
            yield (
                f"/health/stop of node {advice.node} was 200 at "
                f"{analysis.format_time(advice.answered_ms)}, but the others had no quorum"
            )
