//! Which blocks keep a node from proposing, and which get its vote.

use slotfin_types::{BlockHeader, ChainCommand, ChainEvent, Checkpoint, Hash, Round, Vote};

use super::harness::{Harness, SLOT, SLOT_MS, SLOT_START_MS};
use crate::{ReplicaInput, ReplicaOutput, SignRequest};

fn import_proposal(harness: &mut Harness, rank: usize) -> BlockHeader {
    let signed = harness.create_proposal(rank);
    let header = signed.proposal.header;
    harness.pass_verified_proposal(signed);
    harness.pass_input(ReplicaInput::Chain(ChainEvent::BlockImported(header)));
    header
}

/// The parent of the block that the replica builds in `SLOT`, and the target of its vote.
fn run_slot(harness: &mut Harness) -> (Option<Hash>, Option<Hash>) {
    harness.run_until(SLOT_START_MS + SLOT_MS / 2);
    let (mut built_parent, mut voted_root) = (None, None);
    for output in &harness.outputs {
        match output {
            ReplicaOutput::Chain(ChainCommand::BuildBlock { slot: SLOT, parent_root }) => {
                built_parent = Some(*parent_root);
            }
            ReplicaOutput::Sign(_, SignRequest::Vote(vote)) => voted_root = Some(vote.target.root),
            _ => {}
        }
    }
    (built_parent, voted_root)
}

#[test]
fn an_early_block_of_a_lower_rank_stops_a_backup_but_not_the_first_proposer() {
    for (rank, is_proposing) in [(0, true), (1, false)] {
        let mut harness = Harness::new(rank);
        let early_header = import_proposal(&mut harness, 3);
        assert_eq!(run_slot(&mut harness).0, is_proposing.then_some(early_header.parent_root));
    }
}

#[test]
fn a_first_proposer_with_a_late_clock_does_not_compete_with_its_backup() {
    let mut harness = Harness::new(0);
    harness.peer_offset_ms = 700;
    harness.run_until(SLOT_START_MS - 400);
    let backup_root = import_proposal(&mut harness, 1).compute_root();
    assert_eq!(run_slot(&mut harness), (None, Some(backup_root)));
}

#[test]
fn an_unvalidated_or_invalid_block_gets_no_vote() {
    for is_rejected in [false, true] {
        let mut harness = Harness::new(1);
        let signed = harness.create_proposal(0);
        let header = signed.proposal.header;
        harness.pass_verified_proposal(signed);
        if is_rejected {
            harness
                .pass_input(ReplicaInput::Chain(ChainEvent::BlockRejected(header.compute_root())));
        }
        assert_eq!(run_slot(&mut harness), (Some(header.parent_root), Some(header.parent_root)));
    }
}

#[test]
fn a_late_proposal_has_an_interval_to_be_validated_before_a_backup_gets_the_vote() {
    for (validated_at_ms, expected_rank) in [(1_300, 0), (1_500, 1)] {
        let mut harness = Harness::new(3);
        harness.run_until(SLOT_START_MS + 600);
        let late = harness.create_proposal(0);
        let late_header = late.proposal.header;
        harness.pass_verified_proposal(late);
        let headers = [late_header, import_proposal(&mut harness, 1)];
        harness.run_until(SLOT_START_MS + validated_at_ms);
        harness.pass_input(ReplicaInput::Chain(ChainEvent::BlockImported(late_header)));
        assert_eq!(run_slot(&mut harness).1, Some(headers[expected_rank].compute_root()));
    }
}

#[test]
fn duties_wait_for_a_missing_block_only_if_it_is_finalized() {
    for (source_round, target_round, has_duties) in [(0, 2, true), (2, 3, false)] {
        let mut harness = Harness::new(0);
        let [source, target] = [source_round, target_round]
            .map(|round| Checkpoint { round: Round(round), root: Hash([7; 32]) });
        harness.count_raw_votes(Vote { source, target });
        let expected_root =
            has_duties.then(|| harness.replica.context.spec().genesis_header.compute_root());
        assert_eq!(run_slot(&mut harness), (expected_root, expected_root));
    }
}
