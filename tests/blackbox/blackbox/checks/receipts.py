"""Checks receipts as docs/api.md describes, except for header hashes and BLS signatures.

Instead, headers are compared with the finalized chain, and signers with the audit logs.
`slotfin receipt verify` checks the rest on a sample.
"""

from collections import defaultdict
from collections.abc import Iterator

from ..analysis import Analysis
from ..ledger import Outcome, get_reported_outcome
from ..payments import compute_merkle_root, fold_branch, hash_leaf
from ..records import (
    EPOCH_SHIFT,
    AuditVote,
    Block,
    FinalityProof,
    Handover,
    Header,
    Payment,
    Receipt,
    Vote,
)
from .signatures import find_finalized_checkpoints, get_vote

OUTCOME_BYTES = {
    "paid": 0,
    "insufficient_funds": 1,
    "frozen": 2,
    "unauthorized": 3,
    "lane_conflict": 4,
}
OPERATION_OUTCOME_BYTES = {"insufficient_funds": 64, "frozen": 128, "supply_overflow": 192}


def encode_outcome(outcome: Outcome) -> int:
    """An invalid outcome gives 63, which no valid one has."""
    if outcome.operation_index is None or outcome.code not in OPERATION_OUTCOME_BYTES:
        return OUTCOME_BYTES.get(outcome.code, 63)
    return OPERATION_OUTCOME_BYTES[outcome.code] + outcome.operation_index


def decode_signers(bitfield: str) -> set[int]:
    bits = f"{int.from_bytes(bytes.fromhex(bitfield), 'little'):b}"
    return {index for index, bit in enumerate(reversed(bits)) if bit == "1"}


class ReceiptVerifier:
    def __init__(self, analysis: Analysis) -> None:
        self.analysis = analysis
        self.terminal_headers = analysis.history.index_terminal_headers()
        # A terminal block's last leaf is its change, so its root is taken from the handover.
        self.payments_roots = {
            height: bytes.fromhex(header.payments_root)
            for height, header in self.terminal_headers.items()
        }
        self.audited_signers: defaultdict[Vote, set[int]] = defaultdict(set)
        for entry in analysis.history.audit_entries:
            if isinstance(entry, AuditVote):
                self.audited_signers[get_vote(entry)].update(entry.validators)

    def find_defect(self, receipt: Receipt) -> str | None:
        version = 2 if receipt.id in self.analysis.entries else 1
        if (receipt.version, receipt.chain_id) != (version, self.analysis.run.chain_id):
            return f"has version {receipt.version} and chain_id {receipt.chain_id}"
        if self.analysis.find_payment(receipt.id) != receipt.payment:
            return "differs from the submitted payment"
        if receipt.id not in self.analysis.inclusions or not receipt.headers:
            return "names no finalized block"
        return self._find_inclusion_defect(receipt) or self._find_finality_defect(receipt)

    def find_handover_defect(self, handovers: list[Handover], epoch: int) -> str | None:
        """Check that `handovers` lead from genesis to `epoch`."""
        if len(handovers) != epoch:
            return f"has {len(handovers)} handovers for epoch {epoch}"
        for old_epoch, handover in enumerate(handovers):
            header = handover.header
            if header != self.terminal_headers.get(header.height) or not self._is_on_chain(header):
                return f"has a handover whose header is no terminal block: {header}"
            if defect := self._find_proof_defect(handover.finality_proof, header, old_epoch):
                return f"has a handover of epoch {old_epoch} that {defect}"
        return None

    def _count_leaves(self, block: Block) -> int:
        return block.payment_count + (block.height in self.terminal_headers)

    def _is_on_chain(self, header: Header) -> bool:
        block = self.analysis.chain.get(header.height)
        fields = (header.slot, header.parent_root, header.payment_count)
        return not block or fields == (block.slot, block.parent_root, self._count_leaves(block))

    def _hash_leaf(self, entry_id: str, payment: Payment, outcome: Outcome) -> bytes:
        return hash_leaf(payment, encode_outcome(outcome), entry_id in self.analysis.entries)

    def _compute_payments_root(self, block: Block) -> bytes:
        if block.height not in self.payments_roots:
            leaves = [
                self._hash_leaf(entry_id, payment, get_reported_outcome(entry))
                for entry_id, entry in self.analysis.list_block_entries(block.height)
                if (payment := self.analysis.find_payment(entry_id))
            ]
            self.payments_roots[block.height] = compute_merkle_root(leaves)
        return self.payments_roots[block.height]

    def _find_inclusion_defect(self, receipt: Receipt) -> str | None:
        block, entry = self.analysis.inclusions[receipt.id]
        outcome = get_reported_outcome(entry)
        if (receipt.outcome, receipt.operation_index) != outcome:
            return f"has outcome {receipt.outcome}, but its block has {outcome}"
        root = self._compute_payments_root(block)
        if receipt.headers[0].payments_root != root.hex():
            return f"has a payments_root that differs from that of height {block.height}"
        leaf = self._hash_leaf(receipt.id, receipt.payment, outcome)
        leaf_count = self._count_leaves(block)
        if fold_branch(leaf, receipt.payment_index, leaf_count, receipt.merkle_branch) != root:
            return "has a merkle_branch that does not give payments_root"
        for height, header in enumerate(receipt.headers, block.height):
            if header.height != height or not self._is_on_chain(header):
                return f"has a header that differs from the block at height {height}"
        return None

    def _find_finality_defect(self, receipt: Receipt) -> str | None:
        proof, header = receipt.finality_proof, receipt.headers[-1]
        epoch = max((piece.vote.source.round >> EPOCH_SHIFT for piece in proof.pieces), default=0)
        if epoch < sum(height < header.height for height in self.terminal_headers):
            return f"has a proof of epoch {epoch}, which ended below height {header.height}"
        return self.find_handover_defect(receipt.handovers, epoch) or self._find_proof_defect(
            proof, header, epoch
        )

    def _find_proof_defect(self, proof: FinalityProof, header: Header, epoch: int) -> str | None:
        signed_votes = [(piece.vote, decode_signers(piece.signers)) for piece in proof.pieces]
        if any(not signers <= self.audited_signers[vote] for vote, signers in signed_votes):
            return "names a signer whose audit log lacks the vote"
        checkpoints = find_finalized_checkpoints(self.analysis.run, signed_votes)
        roots = {item.root for item in checkpoints if item.round >> EPOCH_SHIFT == epoch}
        block = self.analysis.chain.get(header.height)
        if not roots or (block and block.root not in roots):
            return f"has no quorum of epoch {epoch} that finalizes height {header.height}"
        return None


def check_receipts(analysis: Analysis) -> Iterator[str]:
    verifier = ReceiptVerifier(analysis)
    for receipt in analysis.history.receipts:
        if defect := verifier.find_defect(receipt):
            yield f"the receipt of payment {receipt.id} {defect}"
    for verification in analysis.history.verifications:
        inclusion = analysis.inclusions.get(verification.id)
        status = inclusion[1].status if inclusion else "absent"
        if (verification.error is None) != (status == "finalized"):
            yield f"`slotfin receipt verify` gave {verification} for a payment that is {status}"
    for query in analysis.history.queries:
        if query.route == "receipt" and query.http_status == 200 and query.answer.id != query.key:
            yield f"node {query.node} served the receipt of {query.answer.id} for {query.key}"
