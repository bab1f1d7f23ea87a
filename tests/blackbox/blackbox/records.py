"""The records that a run writes and the checks read. Times are Unix milliseconds."""

import time
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec import Struct

SLOT_MS = 4000
NO_ANSWER = "no_answer"
"""A timeout or a broken connection: the request may have had an effect."""
UNDECIDED = "undecided"
"""HTTP status 504: the payments were not replicated in time, and may still be finalized."""
NOT_CONNECTED = "not_connected"
"""The connection was refused: the request had no effect."""
TERMINAL_STATUSES = frozenset({"finalized", "declined", "expired"})
RESTART_KINDS = frozenset({"kill", "wipe", "rollback"})
DISK_LOSS_KINDS = frozenset({"wipe", "rollback"})

FaultKind = Literal["kill", "pause", "wipe", "rollback", "partition", "one_way_partition"]
Route = Literal["payment", "account", "block", "receipt", "events"]
RecordT = TypeVar("RecordT")


class Run(Struct):
    """The parameters of one run."""

    seed: int
    chain_id: str
    genesis_time_ms: int
    api_ports: list[int]
    node_stakes: list[int]
    validator_stakes: list[int]
    validator_nodes: list[int]
    wallet_count: int
    tps: int
    start_ms: int
    end_ms: int

    def get_slot(self, time_ms: int) -> int:
        return (time_ms - self.genesis_time_ms) // SLOT_MS

    def get_slot_start_ms(self, slot: int) -> int:
        return self.genesis_time_ms + slot * SLOT_MS

    def get_last_expiry_slot(self) -> int:
        """Return the slot by which every valid payment of the run is decided."""
        return self.get_slot(self.end_ms) + 6

    def get_url(self, node: int, path: str) -> str:
        return f"http://127.0.0.1:{self.api_ports[node]}{path}"


class Fault(Struct):
    """`start_ms` precedes the injection, and `end_ms` follows the removal."""

    kind: FaultKind
    nodes: list[int]
    start_ms: int
    end_ms: int
    backup_age_ms: int = 0
    detected: bool = False
    """A rollback puts new files in place instead of overwriting the existing ones."""


class Payment(Struct, gc=False):
    """A signed payment, as the API encodes it."""

    sender: str
    recipient: str
    amount: str
    expiry_slot: int
    reference: str
    signature: str


class Attempt(Struct, array_like=True, gc=False):
    """`outcome` is a payment status if `is_acknowledged`, otherwise an error code."""

    node: int
    answered_ms: int
    is_acknowledged: bool
    outcome: str
    sent_ms: int = 0


class Submission(Struct, array_like=True, gc=False):
    id: str
    kind: str
    payment: Payment
    scheduled_ms: int
    attempts: list[Attempt]

    def is_acknowledged(self) -> bool:
        return any(attempt.is_acknowledged for attempt in self.attempts)


class Tip(Struct, gc=False):
    slot: int = 0
    height: int = 0
    root: str = ""
    checkpoint_slot: int = 0


class NodeStatus(Struct, gc=False):
    sync_state: str
    head: Tip
    finalized: Tip


class Sample(Struct, gc=False):
    """One `GET /v1/status`; `status` is None without an answer."""

    node: int
    sent_ms: int
    answered_ms: int
    status: NodeStatus | None

    def is_ready(self) -> bool:
        return self.status is not None and self.status.sync_state == "ready"


class ApiError(Struct, gc=False):
    code: str


class Answer(Struct, omit_defaults=True, repr_omit_defaults=True, gc=False):
    """The checked fields of a payment status, an account, a block header or an error."""

    id: str | None = None
    status: str | None = None
    reason: str | None = None
    slot: int | None = None
    height: int | None = None
    block_root: str | None = None
    root: str | None = None
    balance: str | None = None
    error: ApiError | None = None


class Query(Struct, array_like=True, gc=False):
    """One answered read. `key` is a payment id, an account key or a height."""

    node: int
    route: Route
    key: str
    sent_ms: int
    answered_ms: int
    http_status: int
    answer: Answer
    is_final: bool = False


class BlockPayment(Struct, gc=False):
    id: str
    sender: str
    recipient: str
    amount: str
    expiry_slot: int
    reference: str
    status: str


class Block(Struct):
    height: int
    slot: int
    root: str
    parent_root: str
    proposer: int
    payment_count: int
    payments: list[BlockPayment]


class Delivery(Struct):
    """A block from a stream or from the final read. `digest` names its stored body."""

    node: int
    source: Literal["stream", "recipient_stream", "final_read"]
    expected_height: int
    height: int
    digest: str
    received_ms: int


class Header(Struct):
    slot: int
    height: int
    parent_root: str
    payment_count: int
    payments_root: str


class Checkpoint(Struct, frozen=True):
    round: int
    root: str


class Vote(Struct, frozen=True):
    source: Checkpoint
    target: Checkpoint


class Piece(Struct):
    vote: Vote
    signers: str


class FinalityProof(Struct):
    pieces: list[Piece]


class Receipt(Struct):
    version: int
    chain_id: str
    id: str
    payment: Payment
    outcome: str
    payment_index: int
    merkle_branch: list[str]
    headers: list[Header]
    finality_proof: FinalityProof


class AuditVote(Struct, tag_field="kind", tag="vote"):
    validators: list[int]
    slot: int
    head: str
    source_round: int
    source_root: str
    target_round: int
    target_root: str


class AuditProposal(Struct, tag_field="kind", tag="proposal"):
    validators: list[int]
    slot: int
    root: str


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def write_records(path: Path, records: list[RecordT]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines(records))


def read_records(directory: Path, pattern: str, record_type: type[RecordT]) -> list[RecordT]:
    """Read the JSON lines of every file in `directory` that matches `pattern`."""
    decoder = msgspec.json.Decoder(record_type)
    paths = sorted(directory.glob(pattern))
    return [record for path in paths for record in decoder.decode_lines(path.read_bytes())]
