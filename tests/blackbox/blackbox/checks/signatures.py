"""Checks the audit logs: no conflicting signatures, and a quorum behind each finalization."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

from ..analysis import Analysis
from ..records import EPOCH_SHIFT, AuditProposal, AuditVote, Checkpoint, Run, Vote, has_quorum
from ..timeline import Interval


def get_vote(entry: AuditVote) -> Vote:
    source = Checkpoint(entry.source_round, entry.source_root)
    return Vote(source, Checkpoint(entry.target_round, entry.target_root))


def find_finalized_checkpoints(
    run: Run, signed_votes: Iterable[tuple[Vote, Iterable[int]]]
) -> set[Checkpoint]:
    """Apply rule R4 to pairs of a vote and its signers' indexes in the set of its epoch."""
    signers: defaultdict[Vote, set[int]] = defaultdict(set)
    for vote, validators in signed_votes:
        signers[vote].update(validators)
    return {
        vote.source
        for vote, validators in signers.items()
        if vote.source.round % 2 == 0
        and vote.target.round - vote.source.round in (1, 2)
        and (epoch := vote.source.round >> EPOCH_SHIFT) < len(run.validator_sets)
        and has_quorum(run.validator_sets[epoch].validator_stakes, validators)
    }


def is_equivocating(analysis: Analysis, entry: AuditVote | AuditProposal) -> bool:
    """Return whether the signer was told to equivocate in the slot of `entry` or just before it."""
    run = analysis.run
    node = run.validator_sets[entry.epoch].validator_nodes[entry.validators[0]]
    span = Interval(run.get_slot_start_ms(entry.slot - 1), run.get_slot_start_ms(entry.slot + 1))
    faults = analysis.find_faults(node, frozenset({"byzantine"}), span)
    return any(fault.misbehavior == "equivocate" for fault in faults)


def check_signatures(analysis: Analysis) -> Iterator[str]:
    """Signatures conflict only within an epoch."""
    entries_by_epoch = defaultdict(list)
    for entry in analysis.history.audit_entries:
        if not is_equivocating(analysis, entry):
            entries_by_epoch[entry.epoch].append(entry)
    for epoch, entries in entries_by_epoch.items():
        yield from (f"in epoch {epoch}, {conflict}" for conflict in find_conflicts(entries))


def find_conflicts(entries: list[AuditVote | AuditProposal]) -> Iterator[str]:
    votes_by_validator = defaultdict(list)
    proposed_roots: dict[tuple[int, int], str] = {}
    for entry in entries:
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
    tips = (sample.status.finalized for sample in analysis.history.samples if sample.status)
    reported = {
        Checkpoint((tip.epoch << EPOCH_SHIFT) + 2 * tip.checkpoint_slot, tip.root)
        for tip in tips
        if tip.height > 0
    }
    finalized = find_finalized_checkpoints(analysis.run, signed_votes)
    for checkpoint in sorted(reported - finalized, key=lambda checkpoint: checkpoint.round):
        yield f"{checkpoint} was reported as finalized without votes of two thirds of stake"
