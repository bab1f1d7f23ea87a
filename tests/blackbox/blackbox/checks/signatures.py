"""Checks the audit logs: no conflicting signatures, and a quorum behind each finalization."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

from ..analysis import Analysis
from ..records import AuditVote, Checkpoint, Vote
from ..timeline import has_quorum


def get_vote(entry: AuditVote) -> Vote:
    source = Checkpoint(entry.source_round, entry.source_root)
    return Vote(source, Checkpoint(entry.target_round, entry.target_root))


def find_finalized_checkpoints(
    stakes: list[int], signed_votes: Iterable[tuple[Vote, Iterable[int]]]
) -> set[Checkpoint]:
    """Apply rule R4 to pairs of a vote and its signers' indexes."""
    signers: defaultdict[Vote, set[int]] = defaultdict(set)
    for vote, validators in signed_votes:
        signers[vote].update(validators)
    return {
        vote.source
        for vote, validators in signers.items()
        if vote.source.round % 2 == 0
        and vote.target.round - vote.source.round in (1, 2)
        and has_quorum(stakes, validators)
    }


def check_signatures(analysis: Analysis) -> Iterator[str]:
    votes_by_validator = defaultdict(list)
    proposed_roots: dict[tuple[int, int], str] = {}
    for entry in analysis.history.audit_entries:
        if isinstance(entry, AuditVote):
            message = (
                entry.target_round,
                entry.source_round,
                entry.target_root,
                entry.source_root,
                entry.head,
                entry.slot,
            )
            for validator in entry.validators:
                votes_by_validator[validator].append(message)
            continue
        for validator in entry.validators:
            if proposed_roots.setdefault((validator, entry.slot), entry.root) != entry.root:
                yield f"validator {validator} signed two proposals for slot {entry.slot}"
    for validator, messages in votes_by_validator.items():
        # In target order, a surround vote exists exactly if some source round decreases.
        rounds = [message[:2] for message in sorted(set(messages))]
        for (target, source), (next_target, next_source) in pairwise(rounds):
            if target == next_target:
                yield f"validator {validator} signed two votes for target round {target}"
            elif next_source < source:
                yield (
                    f"validator {validator} signed rounds {next_source} to {next_target}, "
                    f"which surround {source} to {target}"
                )


def check_quorums(analysis: Analysis) -> Iterator[str]:
    signed_votes = [
        (get_vote(entry), entry.validators)
        for entry in analysis.history.audit_entries
        if isinstance(entry, AuditVote)
    ]
    reported = {
        Checkpoint(2 * sample.status.finalized.checkpoint_slot, sample.status.finalized.root)
        for sample in analysis.history.samples
        if sample.status and sample.status.finalized.height > 0
    }
    finalized = find_finalized_checkpoints(analysis.run.validator_stakes, signed_votes)
    for checkpoint in sorted(reported - finalized, key=lambda checkpoint: checkpoint.round):
        yield f"{checkpoint} was reported as finalized without votes of two thirds of stake"
