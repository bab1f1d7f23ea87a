"""Everything that one run observed. A saved history can be checked again without a network."""

import hashlib
from pathlib import Path

import msgspec

from .records import (
    AuditProposal,
    AuditVote,
    BalanceExport,
    Block,
    ClockReading,
    Delivery,
    Fault,
    Handover,
    Header,
    Query,
    Receipt,
    Restore,
    Run,
    Sample,
    Statement,
    StopAdvice,
    Submission,
    Tip,
    Verification,
)


class History(msgspec.Struct):
    run: Run
    faults: list[Fault] = msgspec.field(default_factory=list)
    submissions: list[Submission] = msgspec.field(default_factory=list)
    samples: list[Sample] = msgspec.field(default_factory=list)
    stop_samples: list[Sample] = msgspec.field(default_factory=list)
    """The status on which each leaving node was stopped."""
    empty_disk_samples: list[Sample] = msgspec.field(default_factory=list)
    """The statuses after the run, when all genesis nodes have restarted with empty disks."""
    queries: list[Query] = msgspec.field(default_factory=list)
    deliveries: list[Delivery] = msgspec.field(default_factory=list)
    blocks_by_digest: dict[str, Block] = msgspec.field(default_factory=dict)
    receipts: list[Receipt] = msgspec.field(default_factory=list)
    verifications: list[Verification] = msgspec.field(default_factory=list)
    handovers: dict[int, list[Handover]] = msgspec.field(default_factory=dict)
    """Each node's `/v1/handovers` at the end."""
    restores: list[Restore] = msgspec.field(default_factory=list)
    restored_node_count: int = 0
    """The number of `restores` that were complete in time to become a data directory."""
    peak_rss_bytes: dict[int, int] = msgspec.field(default_factory=dict)
    """The maximum over all processes of each node."""
    audit_entries: list[AuditVote | AuditProposal] = msgspec.field(default_factory=list)
    errors: list[str] = msgspec.field(default_factory=list)
    """Exits of nodes, timeouts of the run's phases, and answers outside the API."""
    separate_host_count: int = 0
    clock_readings: list[ClockReading] = msgspec.field(default_factory=list)
    load_averages: list[float] = msgspec.field(default_factory=list)
    cpu_pressures: list[float] = msgspec.field(default_factory=list)
    """The percentage of time in which a task of the client's machine waited for a core."""
    follower_faults: list[Fault] = msgspec.field(default_factory=list)
    stop_advice: list[StopAdvice] = msgspec.field(default_factory=list)
    statement: Statement | None = None
    """All pages of the merchant's statement at the end."""
    balance_exports: list[BalanceExport] = msgspec.field(default_factory=list)
    archive_tips: list[Tip] = msgspec.field(default_factory=list)
    """The last block of the archive after each successful export."""

    def record_memory(self, server: int, rss_bytes: int) -> None:
        self.peak_rss_bytes[server] = max(self.peak_rss_bytes.get(server, 0), rss_bytes)

    def store_block(self, body: bytes) -> str:
        """Return the digest of `body`. Equal bodies from several nodes are decoded once."""
        digest = hashlib.sha256(body).hexdigest()
        if digest not in self.blocks_by_digest:
            self.blocks_by_digest[digest] = msgspec.json.decode(body, type=Block)
        return digest

    def index_terminal_headers(self) -> dict[int, Header]:
        """Return the header of each epoch's terminal block by its height."""
        headers = (item.header for items in self.handovers.values() for item in items)
        return {header.height: header for header in headers}

    def read_audit_logs(self, audit_directory: Path) -> None:
        decoder = msgspec.json.Decoder(AuditVote | AuditProposal)
        for path in sorted(audit_directory.glob("*.jsonl")):
            for line_number, line in enumerate(path.read_bytes().splitlines(), 1):
                try:
                    self.audit_entries.append(decoder.decode(line))
                except msgspec.DecodeError as error:
                    self.errors.append(f"{path}:{line_number} is invalid: {error}")


def save_history(history: History, path: Path) -> None:
    path.write_bytes(msgspec.msgpack.encode(history))


def load_history(path: Path) -> History:
    return msgspec.msgpack.decode(path.read_bytes(), type=History)
