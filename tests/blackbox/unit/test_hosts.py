"""The client's verdict includes what the hosts recorded."""

import asyncio
from pathlib import Path

import pytest

from blackbox.analysis import Analysis
from blackbox.checks import find_violations
from blackbox.clocks import ClockOffsets, combine_readings
from blackbox.devnet import Settings
from blackbox.hosts import Exchange, Host, merge_history
from blackbox.processes import reserve_ports
from blackbox.records import LOOPBACK_IP, ClockReading, Fault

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


def test_host_faults_are_converted_to_the_client_clock() -> None:
    history, host_history = build_history(), build_history()
    history.faults, host_history.faults = (
        [Fault("cut", [1], 5000, 5500)],
        [Fault("cut", [1], 5000, 5500)],
    )
    host_history.clock_readings = [ClockReading(2, 926, 1000, 928)]
    merge_history(history, 2, host_history)
    assert history.faults == [Fault("cut", [1], 5000, 5575)]


def test_offset_range_covers_a_clock_step() -> None:
    offsets = ClockOffsets([ClockReading(0, 1000, 1000, 1000), ClockReading(0, 4960, 5000, 4960)])
    assert offsets.find_range(0, 3000) == (-41, 1)
    assert offsets.find_range(0, 7000) == (-41, -39)


def test_slow_readings_do_not_widen_the_offset_range() -> None:
    offsets = ClockOffsets([ClockReading(0, 1000, 1000, 1000), ClockReading(0, 3000, 5000, 5001)])
    assert offsets.find_range(0, 3000) == (-1, 1)


@pytest.mark.parametrize(
    ("readings", "is_violation"),
    [
        ([(1000, 1000, 1000), (4960, 5000, 4960)], False),
        ([(1000, 1000, 1000), (4940, 5000, 4940)], True),
        ([(1000, 1000, 1000), (2900, 3000, 2900), (5000, 5000, 5000)], True),
        ([(1000, 1000, 1000), (4800, 5000, 4900)], True),
        ([(990, 1000, 1010)], True),
        ([], True),
    ],
)
def test_run_fails_unless_each_host_clock_is_known_within_50_ms(
    readings: list[tuple[int, int, int]], is_violation: bool
) -> None:
    history, host_history = build_history(), build_history()
    host_history.clock_readings = [ClockReading(0, *times_ms) for times_ms in readings]
    merge_history(history, 0, host_history)
    assert ("run" in find_violations(Analysis(history))) == is_violation


def test_readings_of_a_shared_clock_include_offset_zero() -> None:
    history = build_history()

    async def read_clock(port: int) -> None:
        settings = Settings(Path(), 4, 4, 1000, 10, 20, (LOOPBACK_IP,), f"{LOOPBACK_IP}:{port}")
        host, host_history = Host(settings, history.run.seed, 0), build_history()
        async with Exchange().serve_hosts(settings, history):
            task = asyncio.create_task(host.record_clock_readings(host_history))
            while len(host_history.clock_readings) < 3 and not task.done():
                await asyncio.sleep(0.01)
            task.cancel()
            await host.upload_history(host_history)

    with reserve_ports(1) as port:
        asyncio.run(read_clock(port))
    offset = combine_readings(history.clock_readings)
    assert offset.min_ms <= 0 <= offset.max_ms
