"""Checks what `slotfin restore` wrote from a backup of `slotfin backup`, and a total disk loss."""

from collections.abc import Iterator

from ..analysis import Analysis
from ..records import DISK_LOSS_KINDS
from ..timeline import Interval


def check_restores(analysis: Analysis) -> Iterator[str]:
    """A restored directory is flagged, and has the chain that its node had before the backup."""
    for restore in analysis.history.restores:
        height, root = restore.data.finalized_height, restore.data.finalized_root
        if restore.data.data_loss != "restored":
            yield f"{restore} lacks the data_loss cause restored"
        if height in analysis.chain and analysis.chain[height].root != root:
            yield f"{restore} is not on the finalized chain"
        samples = [
            (sample.sent_ms, sample.status.finalized.height)
            for sample in analysis.samples[restore.node]
            if sample.status and sample.answered_ms < restore.backup_ms
        ]
        for sent_ms, reported_height in samples[-1:]:
            span = Interval(sent_ms, restore.backup_ms)
            disk_losses = analysis.find_faults(restore.node, DISK_LOSS_KINDS, span)
            if height < reported_height and not disk_losses:
                yield f"{restore} lacks height {reported_height}, which preceded the backup"


def check_empty_disks(analysis: Analysis) -> Iterator[str]:
    for sample in analysis.history.empty_disk_samples:
        if (status := sample.status) and (sample.is_ready() or status.head.height > 0):
            yield f"node {sample.node} started a second chain after all disks were lost: {status}"
