"""A refusal of `slotfin backup` is tolerated only if the node lacks a state."""

from pathlib import Path

import pytest

from blackbox.backups import list_state_sources
from blackbox.records import NodeStatus, SyncProgress, Tip

REFUSAL = "it lacks block 5 and has no snapshot from that height on"
BLOCK_PATH = "blocks/00000000/000000000005.block"


@pytest.mark.parametrize(
    ("path", "progress", "message", "expected"),
    [
        ("snapshots/000000000004.snapshot", None, REFUSAL, True),
        ("snapshots/000000000004.snapshot", None, "permission denied", False),
        ("snapshots/000000000005.snapshot", SyncProgress("backfill"), REFUSAL, False),
        ("snapshots/000000000010.snapshot", None, REFUSAL, True),
        (BLOCK_PATH, None, REFUSAL, False),
        (BLOCK_PATH, SyncProgress("backfill"), REFUSAL, True),
    ],
)
def test_committed_block_or_snapshot_refutes_refusal(
    tmp_path: Path, path: str, progress: SyncProgress | None, message: str, expected: bool
) -> None:
    (tmp_path / path).parent.mkdir(parents=True)
    (tmp_path / path).touch()
    status = NodeStatus("ready", Tip(), Tip(height=9), 0, 4, "4", sync_progress=progress)
    assert list_state_sources(tmp_path, [status]).justifies_refusal(message) == expected
