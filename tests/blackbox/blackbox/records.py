"""The records that a run writes and the checks read. Times are Unix milliseconds."""

import time
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec import Struct

MAX_UNSURVEYED_NODES = 128
SLOT_MS = 4000
MEMORY_BUDGET_MIB = 341
"""The default budget of a machine with 1 GiB."""
EPOCH_SHIFT = 32
"""A round has its epoch in the bits above these."""
LOOPBACK_IP = "127.0.0.1"
NEVER_MS = 2**62
TRANSACTION_VERSION = 6
"""The protocol version that enables transactions."""
NO_LANE = "00" * 16
ZERO_HASH = "00" * 32
NO_ANSWER = "no_answer"
"""A timeout or a broken connection: the request may have had an effect."""
UNDECIDED = "undecided"
"""HTTP status 504: the payments were not replicated in time, and may still be finalized."""
NOT_CONNECTED = "not_connected"
"""The connection was refused: the request had no effect."""
TERMINAL_STATUSES = frozenset({"finalized", "declined", "expired"})
FLOOD_MISBEHAVIORS = ("flood", "conflicting_batches")
DISK_LOSS_KINDS = frozenset({"wipe", "rollback", "restore"})
RESTART_KINDS = DISK_LOSS_KINDS | {"kill", "upgrade", "absence"}

FaultKind = Literal[
    "kill",
    "pause",
    "wipe",
    "rollback",
    "restore",
    "partition",
    "one_way_partition",
    "cut",
    "one_way_cut",
    "slow_uplink",
    "byzantine",
    "upgrade",
    "absence",
]
"""A cut is a partition of under a second. A node is absent before it joins and after it leaves."""
Route = Literal["payment", "account", "block", "receipt", "events", "lane", "supply"]
RecordT = TypeVar("RecordT")


def has_quorum(stakes: list[int], indexes: Iterable[int]) -> bool:
    return 3 * sum(stakes[index] for index in indexes) >= 2 * sum(stakes)


class ValidatorSet(Struct):
    """The set of one epoch. It took effect between `submitted_ms` and `finalized_ms`."""

    node_stakes: list[int]
    validator_stakes: list[int]
    validator_nodes: list[int]
    submitted_ms: int = 0
    finalized_ms: int | None = 0
    max_block_payments: int = 262_144
    protocol_version: int = TRANSACTION_VERSION
    issuer: str | None = None
    compliance: str | None = None

    def list_members(self) -> list[int]:
        return [node for node, stake in enumerate(self.node_stakes) if stake]

    def has_quorum(self, nodes: Iterable[int]) -> bool:
        return has_quorum(self.node_stakes, nodes)

    def can_acknowledge(self, holders: list[int]) -> bool:
        """It takes a quorum. In a network with surveys, several nodes with over a third suffice."""
        stake = sum(self.node_stakes[node] for node in holders)
        is_surveyed = len(self.node_stakes) > MAX_UNSURVEYED_NODES and len(holders) > 1
        return self.has_quorum(holders) or (is_surveyed and 3 * stake > sum(self.node_stakes))


class Run(Struct):
    """The parameters of one run."""

    seed: int
    chain_id: str
    genesis_time_ms: int
    api_ports: list[int]
    validator_sets: list[ValidatorSet]
    """The set of each epoch, appended when its accepted change is first submitted."""
    wallet_count: int
    tps: int
    start_ms: int
    end_ms: int
    hosts: tuple[str, ...] = (LOOPBACK_IP,)
    misbehavior: str | None = None
    """Replaces the drawn misbehavior of each Byzantine fault."""
    has_transactions: bool = False
    has_discovery: bool = False
    """The configurations list only some peers, and address records supply the others."""
    has_upgrade: bool = False
    program_version: str = ""
    """That of the tested binary."""
    follower_ports: list[int] = msgspec.field(default_factory=list)
    follower_upstreams: list[list[int]] = msgspec.field(default_factory=list)

    def list_followers(self) -> range:
        """Followers are numbered after the nodes."""
        return range(len(self.api_ports), len(self.api_ports) + len(self.follower_ports))

    def list_servers(self) -> range:
        """Return the nodes and the followers."""
        return range(self.list_followers().stop)

    def get_upstreams(self, follower: int) -> list[int]:
        return self.follower_upstreams[follower - len(self.api_ports)]

    def find_active_sets(self, time_ms: int) -> list[ValidatorSet]:
        """Return the set in effect at `time_ms`, or both sets during a handover."""
        end_times = [item.finalized_ms for item in self.validator_sets[1:]]
        return [
            item
            for item, end_ms in zip(self.validator_sets, [*end_times, None], strict=True)
            if item.submitted_ms <= time_ms < (end_ms or NEVER_MS)
        ]

    def get_slot(self, time_ms: int) -> int:
        return (time_ms - self.genesis_time_ms) // SLOT_MS

    def get_slot_start_ms(self, slot: int) -> int:
        return self.genesis_time_ms + slot * SLOT_MS

    def get_last_expiry_slot(self) -> int:
        """Return the slot by which every valid payment of the run is decided."""
        return self.get_slot(self.end_ms) + 6

    def get_host(self, node: int) -> str:
        return self.hosts[node % len(self.hosts)]

    def get_peer_address(self, node: int) -> str:
        return f"{self.get_host(node)}:{self.api_ports[node] + len(self.api_ports)}"

    def get_api_port(self, server: int) -> int:
        return (self.api_ports + self.follower_ports)[server]

    def get_url(self, server: int, path: str) -> str:
        return f"http://{self.get_host(server)}:{self.get_api_port(server)}{path}"


class Fault(Struct):
    """`start_ms` precedes the injection, and `end_ms` follows the removal."""

    kind: FaultKind
    nodes: list[int]
    start_ms: int
    end_ms: int
    backup_age_ms: int = 0
    detected: bool = False
    """A rollback puts new files in place instead of overwriting the existing ones."""
    upload_mbit_s: int | None = None
    misbehavior: str | None = None


class ClockReading(Struct, array_like=True, gc=False):
    """A host's request for the client's clock. `sent_ms` and `answered_ms` are the host's times."""

    host_index: int
    sent_ms: int
    client_ms: int
    answered_ms: int


class DataSummary(Struct):
    """The checked fields of `slotfin verify-data --json`."""

    finalized_height: int
    finalized_root: str
    data_loss: str | None


class Restore(Struct):
    """`data` describes the directory that was restored from a backup begun at `backup_ms`."""

    node: int
    backup_ms: int
    data: DataSummary


class Payment(Struct, gc=False):
    """A signed payment, as the API encodes it."""

    sender: str
    recipient: str
    amount: str
    expiry_slot: int
    reference: str
    signature: str


class SignerSet(Struct):
    keys: list[str]
    threshold: int


class Operation(Struct, omit_defaults=True):
    """The fields that `type` does not have are empty."""

    type: str
    recipient: str = ""
    account: str = ""
    amount: str = ""
    reference: str = ""
    is_frozen: bool | None = None
    keys: list[str] = msgspec.field(default_factory=list)
    threshold: int = 0


class KeySignature(Struct):
    key: str
    signature: str


class Transaction(Struct):
    """A signed transaction, as the API encodes it."""

    sender: str
    expiry_slot: int
    lane: str
    lane_count: int
    lane_digest: str
    operations: list[Operation]
    signatures: list[KeySignature] = msgspec.field(default_factory=list)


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
    transaction: Transaction | None = None
    """If it is present, `payment` is its header entry."""

    def is_acknowledged(self) -> bool:
        return any(attempt.is_acknowledged for attempt in self.attempts)

    def may_be_held(self) -> bool:
        """Return whether some attempt was not refused."""
        return any(
            attempt.is_acknowledged or attempt.outcome in (NO_ANSWER, UNDECIDED)
            for attempt in self.attempts
        )


class Tip(Struct, gc=False):
    slot: int = 0
    height: int = 0
    root: str = ""
    checkpoint_slot: int = 0
    epoch: int = 0


class Retirement(Struct, gc=False):
    may_stop: bool


class SyncProgress(Struct, gc=False):
    stage: str


class Versions(Struct, gc=False):
    program_version: str
    protocol_version: int


class NodeStatus(Struct, gc=False):
    sync_state: str
    head: Tip
    finalized: Tip
    epoch: int
    validator_count: int
    total_stake: str
    retirement: Retirement | None = None
    sync_progress: SyncProgress | None = None
    data_loss: str | None = None
    versions: Versions | None = None


class Sample(Struct, gc=False):
    """One `GET /v1/status`; `status` is None without an answer."""

    node: int
    sent_ms: int
    answered_ms: int
    status: NodeStatus | None

    def is_ready(self) -> bool:
        return self.status is not None and self.status.sync_state == "ready"

    def is_recovering_from_loss(self) -> bool:
        status = self.status
        return bool(status and status.data_loss and status.sync_state == "recovering")

    def may_stop(self) -> bool:
        return bool(self.status and self.status.retirement and self.status.retirement.may_stop)


class StopAdvice(Struct):
    """One answered `GET /health/stop`."""

    node: int
    sent_ms: int
    answered_ms: int
    http_status: int


class BalanceExport(Struct):
    """`total` is the sum of the rows that `slotfin export-balances` wrote."""

    node: int
    height: int
    total: int


class ApiError(Struct, gc=False):
    code: str


class Answer(Struct, omit_defaults=True, repr_omit_defaults=True, gc=False):
    """The checked fields of a status, an account, a lane, the supply, a block or an error."""

    id: str | None = None
    status: str | None = None
    reason: str | None = None
    slot: int | None = None
    height: int | None = None
    block_root: str | None = None
    root: str | None = None
    balance: str | None = None
    error: ApiError | None = None
    decline_code: str | None = None
    operation_index: int | None = None
    is_frozen: bool = False
    signers: SignerSet | None = None
    count: int | None = None
    digest: str | None = None
    last_transaction_id: str | None = None
    supply: str | None = None
    issuer: str | None = None
    compliance: str | None = None


class Query(Struct, array_like=True, gc=False):
    """One answered read. `key` is a payment id, an account key, a lane's path or a height."""

    node: int
    route: Route
    key: str
    sent_ms: int
    answered_ms: int
    http_status: int
    answer: Answer
    is_final: bool = False
    wait_ms: int = 0


class BlockPayment(Struct, gc=False):
    id: str
    sender: str
    recipient: str
    amount: str
    expiry_slot: int
    reference: str
    status: str
    decline_code: str | None = None
    operation_index: int | None = None
    transaction_id: str | None = None
    kind: str | None = None


class Statement(Struct):
    payments: list[BlockPayment]
    height: int
    next_cursor: str | None = None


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


class Handover(Struct):
    header: Header
    finality_proof: FinalityProof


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
    handovers: list[Handover] = msgspec.field(default_factory=list)
    operation_index: int | None = None


class Verification(Struct):
    """The result of `slotfin receipt verify` from genesis; `error` is None for exit code 0."""

    id: str
    error: str | None


class AuditVote(Struct, tag_field="kind", tag="vote"):
    validators: list[int]
    slot: int
    head: str
    source_round: int
    source_root: str
    target_round: int
    target_root: str

    @property
    def epoch(self) -> int:
        return self.target_round >> EPOCH_SHIFT


class AuditProposal(Struct, tag_field="kind", tag="proposal"):
    validators: list[int]
    slot: int
    root: str
    epoch: int = 0


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def write_records(path: Path, records: list[RecordT]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines(records))


def read_records(directory: Path, pattern: str, record_type: type[RecordT]) -> list[RecordT]:
    """Read the JSON lines of every file in `directory` that matches `pattern`."""
    decoder = msgspec.json.Decoder(record_type)
    paths = sorted(directory.glob(pattern))
    return [record for path in paths for record in decoder.decode_lines(path.read_bytes())]
