"""Decides whether `slotfin backup` may refuse a node for lack of a state."""

import re
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from .records import NodeStatus

# The documented result between a state sync and the next snapshot.
STATELESS_REFUSAL = re.compile(r"lacks block (\d+) and has no snapshot from that height on")


class StateSources(NamedTuple):
    """The heights of the snapshots and blocks that a node is known to have committed."""

    snapshot_heights: set[int]
    block_heights: set[int]

    def justifies_refusal(self, message: str) -> bool:
        """Return whether `message` names an absent block that no snapshot replaces."""
        if not (match := STATELESS_REFUSAL.search(message)):
            return False
        height = int(match[1])
        return height not in self.block_heights and height > max(self.snapshot_heights, default=0)


def list_state_sources(data_directory: Path, statuses: Sequence[NodeStatus]) -> StateSources:
    """List the files that `statuses`, from the node's present disk, prove to be committed.

    A file is written before its commit, so its existence alone is no proof.
    """

    def list_heights(pattern: str, proofs: Sequence[NodeStatus]) -> set[int]:
        max_height = max((status.finalized.height for status in proofs), default=0)
        heights = (int(path.stem) for path in data_directory.glob(pattern) if path.stem.isdigit())
        return {height for height in heights if height <= max_height}

    ready = [status for status in statuses if status.sync_state == "ready"]
    complete = [status for status in ready if status.sync_progress is None]
    return StateSources(
        list_heights("snapshots/*.snapshot", ready), list_heights("blocks/*/*.block", complete)
    )
