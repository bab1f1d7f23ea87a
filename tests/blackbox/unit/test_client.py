"""Tests of signing, Merkle trees, event parsing, schedules and port reservation."""

import asyncio
from collections.abc import AsyncIterator
from itertools import pairwise, product
from random import Random
from typing import get_args

import pytest

from blackbox.changes import draw_changes
from blackbox.observer import parse_events
from blackbox.payments import (
    compute_merkle_root,
    derive_wallet,
    fold_branch,
    hash_pair,
    sign_payment,
)
from blackbox.processes import reserve_ports
from blackbox.records import Fault, FaultKind, Run, ValidatorSet
from blackbox.schedule import MISBEHAVIOR_GROUPS, draw_schedule, is_below_third
from blackbox.timeline import Interval, build_segments
from blackbox.workload import KINDS, Workload

from .example_history import build_run


def test_signature_matches_the_documented_vector() -> None:
    recipient = derive_wallet(1).account
    payment_id, payment = sign_payment(
        "11" * 32, derive_wallet(0), recipient, 1250, 1042, "22" * 16
    )
    assert payment.sender == "edca06ce79ae502f8e46dd286b8ef61428be947684896f0e508571f1195be7f7"
    assert payment_id == "00000412628c538877cda9058eab430ab993c68027d377865ad243cfaf4c31c0"
    assert payment.signature == (
        "39df25ab70a3bd498fd7dcb2a5ecaeb81b0d0f011ab81b6b5a6a054bb66703ab"
        "3053b8831dbb43132a19b1ad3393069d7e7d9ada97b38e1d03ec10ac4b686d0a"
    )


def test_unpaired_leaf_moves_up_unchanged() -> None:
    leaves = [bytes([index]) * 32 for index in range(3)]
    sibling = hash_pair(leaves[0], leaves[1])
    assert compute_merkle_root(leaves) == hash_pair(sibling, leaves[2])
    assert fold_branch(leaves[2], 2, 3, [sibling.hex()]) == compute_merkle_root(leaves)
    assert fold_branch(leaves[2], 2, 3, []) is None
    assert fold_branch(leaves[2], 2, 3, [sibling.hex()] * 2) is None


@pytest.mark.parametrize("chunk_size", [1, 2, 7, 1000])
def test_parser_skips_comments_and_incomplete_events(chunk_size: int) -> None:
    event = b"event: finalized_block\nid: %d\ndata: {}\n"
    stream = event % 7 + b"\n: keep-alive\n\n" + event % 8 + b"\n" + event % 9

    async def generate_chunks() -> AsyncIterator[bytes]:
        for offset in range(0, len(stream), chunk_size):
            yield stream[offset : offset + chunk_size]

    async def collect_events() -> list[tuple[int, bytes]]:
        return [event async for event in parse_events(generate_chunks())]

    assert asyncio.run(collect_events()) == [(7, b"{}"), (8, b"{}")]


def draw_run(seed: int, has_upgrade: bool = False) -> tuple[Run, list[Fault]]:
    """Return a run in which the sets of all epochs are active throughout, and its faults."""
    random = Random(seed)
    run = build_run(seed, [*(random.randint(10, 1000) for _ in range(random.randint(4, 16))), 0])
    run.has_upgrade = has_upgrade
    changes = draw_changes(run)
    faults = draw_schedule(run, changes)
    run.validator_sets += [ValidatorSet(change.node_stakes, [], [], 0, None) for change in changes]
    return run, faults


def is_minority(run: Run, nodes: list[int]) -> bool:
    return all(is_below_third(item.node_stakes, nodes) for item in run.validator_sets)


def test_only_the_outage_removes_the_quorum() -> None:
    outage_kinds = set()
    for seed in range(200):
        run, faults = draw_run(seed)
        assert (run, faults) == draw_run(seed)
        outages = [
            fault
            for fault in faults
            if fault.kind != "slow_uplink" and not is_minority(run, fault.nodes)
        ]
        minority_faults = [fault for fault in faults if fault not in outages]
        assert minority_faults and len(outages) <= 1
        segments = build_segments(run, minority_faults, Interval(run.start_ms, run.end_ms))
        assert all(segment.quorum for segment in segments)
        outage_kinds |= {outage.kind for outage in outages}
    assert outage_kinds == {"kill", "pause", "partition"}


def test_schedules_have_every_kind_and_less_than_a_third_of_byzantine_stake() -> None:
    all_faults = []
    for seed, has_upgrade in product(range(50), (False, True)):
        run, faults = draw_run(seed, has_upgrade)
        assert is_minority(
            run, [node for item in faults if item.misbehavior for node in item.nodes]
        )
        all_faults += faults
    assert {fault.kind for fault in all_faults} == set(get_args(FaultKind)) - {"absence"}
    assert {fault.misbehavior for fault in all_faults} == {None}.union(*MISBEHAVIOR_GROUPS)


def test_each_genesis_node_is_upgraded_once_and_alone() -> None:
    for seed in range(50):
        run, faults = draw_run(seed, has_upgrade=True)
        upgrades = [fault for fault in faults if fault.kind == "upgrade"]
        nodes = sorted(node for fault in upgrades for node in fault.nodes)
        assert nodes == run.validator_sets[0].list_members()
        assert all(earlier.end_ms < later.start_ms for earlier, later in pairwise(upgrades))


def test_workload_has_every_kind_and_distinct_ids() -> None:
    workload = Workload(build_run(1, [1, 1, 1, 1]), 0, 1)
    submissions = [
        submission for _ in range(10_000) for submission in workload.draw_submissions(8000)
    ]
    assert {submission.kind for submission in submissions} == set(KINDS)
    assert len({submission.id for submission in submissions}) == len(submissions)


def test_concurrent_reservations_are_disjoint() -> None:
    with reserve_ports(8) as first_port, reserve_ports(8) as second_port:
        assert abs(first_port - second_port) >= 8
