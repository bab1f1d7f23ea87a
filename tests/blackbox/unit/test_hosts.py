"""The client's verdict includes what the hosts recorded."""

import asyncio
from pathlib import Path

from blackbox.analysis import Analysis
from blackbox.checks import find_violations
from blackbox.devnet import Settings
from blackbox.hosts import Exchange, Host
from blackbox.processes import reserve_ports
from blackbox.records import LOOPBACK_IP, Fault

from . import defects
from .example_history import build_history


def test_uploaded_history_is_merged() -> None:
    history, host_history = build_history(), build_history()
    history.faults = [Fault("cut", [1], 5000, 5500)]
    host_history.faults = [Fault("absence", [3], 0, 1), Fault("cut", [1], 5010, 5520)]
    defects.sign_double_vote(host_history)
    defects.start_second_chain(host_history)
    defects.exceed_memory_formula(host_history)
    defects.restore_other_chain(host_history)
    defects.record_node_exit(host_history)
    defects.report_may_stop(host_history, finalized_epoch=0)

    async def exchange_history(port: int) -> None:
        settings = Settings(Path(), 4, 4, 1000, 10, 20, (LOOPBACK_IP,), f"{LOOPBACK_IP}:{port}")
        async with Exchange().serve_hosts(settings, history):
            await Host(settings, history.run.seed, 0).upload_history(host_history)

    with reserve_ports(1) as port:
        asyncio.run(exchange_history(port))
    assert history.faults == [Fault("cut", [1], 5000, 5520), Fault("absence", [3], 0, 1)]
    expected = {"signatures", "empty_disks", "memory", "restores", "run", "retirement"}
    assert find_violations(Analysis(history)).keys() == expected
