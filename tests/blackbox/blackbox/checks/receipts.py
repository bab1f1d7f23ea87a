"""Checks receipts as docs/api.md describes, except for header hashes and BLS signatures.

Instead, headers are compared with the finalized chain, and signers with the audit logs.
"""

from collections import defaultdict
from collections.abc import Iterator

from ..analysis import Analysis
from ..payments import compute_merkle_root, fold_branch, hash_leaf
from ..records import AuditVote, Block, Receipt, Vote
from .signatures import find_finalized_checkpoints, get_vote


def decode_signers(bitfield: str) -> set[int]:
    bits = f"{int.from_bytes(bytes.fromhex(bitfield), 'little'):b}"
    return {index for index, bit in enumerate(reversed(bits)) if bit == "1"}


class ReceiptVerifier:
    def __init__(self, analysis: Analysis) -> None:
        self.analysis = analysis
        self.payments_roots: dict[int, bytes] = {}
        self.audited_signers: defaultdict[Vote, set[int]] = defaultdict(set)
        for entry in analysis.history.audit_entries:
            if isinstance(entry, AuditVote):
                self.audited_signers[get_vote(entry)].update(entry.validators)

    def find_defect(self, receipt: Receipt) -> str | None:
        submission = self.analysis.submissions.get(receipt.id)
        if (receipt.version, receipt.chain_id) != (1, self.analysis.run.chain_id):
            return f"has version {receipt.version} and chain_id {receipt.chain_id}"
        if submission is None or submission.payment != receipt.payment:
            return "differs from the submitted payment"
        if receipt.id not in self.analysis.inclusions or not receipt.headers:
            return "names no finalized block"
        return self._find_inclusion_defect(receipt) or self._find_finality_defect(receipt)

    def _compute_payments_root(self, block: Block) -> bytes:
        if block.height not in self.payments_roots:
            leaves = [
                hash_leaf(submission.payment, entry.status == "finalized")
                for entry in block.payments
                if (submission := self.analysis.submissions.get(entry.id))
            ]
            self.payments_roots[block.height] = compute_merkle_root(leaves)
        return self.payments_roots[block.height]

    def _find_inclusion_defect(self, receipt: Receipt) -> str | None:
        block, entry = self.analysis.inclusions[receipt.id]
        is_paid = entry.status == "finalized"
        if receipt.outcome != ("paid" if is_paid else "insufficient_funds"):
            return f"has outcome {receipt.outcome} for a {entry.status} payment"
        root = self._compute_payments_root(block)
        if receipt.headers[0].payments_root != root.hex():
            return f"has a payments_root that differs from that of height {block.height}"
        leaf = hash_leaf(receipt.payment, is_paid)
        if (
            fold_branch(leaf, receipt.payment_index, block.payment_count, receipt.merkle_branch)
            != root
        ):
            return "has a merkle_branch that does not give payments_root"
        for height, header in enumerate(receipt.headers, block.height):
            expected = self.analysis.chain.get(height)
            if header.height != height or (
                expected
                and (header.slot, header.parent_root, header.payment_count)
                != (expected.slot, expected.parent_root, expected.payment_count)
            ):
                return f"has a header that differs from the block at height {height}"
        return None

    def _find_finality_defect(self, receipt: Receipt) -> str | None:
        pieces = receipt.finality_proof.pieces
        signed_votes = [(piece.vote, decode_signers(piece.signers)) for piece in pieces]
        if any(not signers <= self.audited_signers[vote] for vote, signers in signed_votes):
            return "names a signer whose audit log lacks the vote"
        checkpoints = find_finalized_checkpoints(self.analysis.run.validator_stakes, signed_votes)
        roots = {checkpoint.root for checkpoint in checkpoints}
        last_block = self.analysis.chain.get(receipt.headers[-1].height)
        if not roots or (last_block and last_block.root not in roots):
            return "has no quorum that finalizes its last header"
        return None


def check_receipts(analysis: Analysis) -> Iterator[str]:
    verifier = ReceiptVerifier(analysis)
    for receipt in analysis.history.receipts:
        if defect := verifier.find_defect(receipt):
            yield f"the receipt of payment {receipt.id} {defect}"
    for query in analysis.history.queries:
        if query.route == "receipt" and query.http_status == 200 and query.answer.id != query.key:
            yield f"node {query.node} served the receipt of {query.answer.id} for {query.key}"
