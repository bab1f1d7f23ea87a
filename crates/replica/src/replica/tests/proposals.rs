//! Which blocks keep a node from proposing, and which get its vote.

use slotfin_consensus::PreVoteList;
use slotfin_types::{
    BlockHeader, ChainCommand, ChainEvent, Checkpoint, Hash, Packet, Round, Topic, Vote,
};

use super::harness::{Harness, SLOT, SLOT_MS, SLOT_START_MS};
use crate::{
    ReplicaInput, ReplicaOutput, SignRequest,
    message::{ControlMessage, PreVoteMessage},
};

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

fn pass_pre_votes(harness: &mut Harness, ranks: &[usize], root: Hash) {
    let list = PreVoteList { roots: vec![root], is_final: false };
    let message = ControlMessage::PreVote(PreVoteMessage {
        round: SLOT.to_vote_round(),
        list,
        report: Default::default(),
    });
    for rank in ranks {
        let packet = Packet::new(Topic::Control, SLOT, &message);
        harness.pass_input(ReplicaInput::Packet(harness.ranking[*rank], packet));
    }
}

/// No other block arrives, because the node does not finish its own.
#[test]
fn a_deferred_terminal_block_gets_a_vote_only_once_a_third_of_stake_names_it() {
    for (ranks, is_voted) in [(&[0][..], false), (&[0, 1], true)] {
        let mut harness = Harness::new(3);
        harness.are_peers_pre_voting = false;
        let header = harness.create_proposal(0).proposal.header;
        let root = header.compute_root();
        harness.pass_verified_proposal(harness.create_proposal(0));
        for event in [
            ChainEvent::BlockIsDeferred(root),
            ChainEvent::BlockOmitsPayments(root),
            ChainEvent::BlockImported(header),
            ChainEvent::BlockIsTerminal(root),
        ] {
            harness.pass_input(ReplicaInput::Chain(event));
        }
        pass_pre_votes(&mut harness, ranks, root);
        harness.run_until(SLOT_START_MS + SLOT_MS - 1);
        let expected = if is_voted { root } else { header.parent_root };
        assert_eq!(run_slot(&mut harness).1, Some(expected));
    }
}

#[test]
fn only_a_better_ranked_block_stops_a_proposer() {
    for (rank, is_proposing) in [(0, true), (1, true), (3, false)] {
        let mut harness = Harness::new(rank);
        let early_header = import_proposal(&mut harness, 2);
        assert_eq!(run_slot(&mut harness).0, is_proposing.then_some(early_header.parent_root));
    }
}

#[test]
fn a_first_proposer_with_a_late_clock_does_not_compete_with_its_backup() {
    let mut harness = Harness::new(0);
    harness.peer_offset_ms = 700;
    harness.run_until(SLOT_START_MS - 400);
    let backup_root = import_proposal(&mut harness, 1).compute_root();
    pass_pre_votes(&mut harness, &[1, 2, 3], backup_root);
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
fn the_vote_follows_the_quorum_and_not_the_own_pre_vote() {
    let mut harness = Harness::new(3);
    harness.are_peers_pre_voting = false;
    let roots = [0, 1].map(|rank| import_proposal(&mut harness, rank).compute_root());
    assert_eq!(run_slot(&mut harness).1, None);
    assert_eq!(harness.replica.pre_votes.get_own_root(&harness.replica.context), Some(roots[0]));
    pass_pre_votes(&mut harness, &[0, 1, 2], roots[1]);
    assert_eq!(run_slot(&mut harness).1, Some(roots[1]));
}

#[test]
fn without_a_quorum_the_own_pre_vote_is_signed_at_the_deadline() {
    let mut harness = Harness::new(3);
    harness.are_peers_pre_voting = false;
    let root = import_proposal(&mut harness, 0).compute_root();
    for (offset_ms, expected_root) in [(2_790, None), (2_800, Some(root))] {
        harness.run_until(SLOT_START_MS + offset_ms);
        assert_eq!(run_slot(&mut harness).1, expected_root);
    }
}

#[test]
fn a_quorum_of_pre_votes_does_not_replace_validation() {
    let mut harness = Harness::new(3);
    harness.are_peers_pre_voting = false;
    pass_pre_votes(&mut harness, &[0, 1, 2], Hash([7; 32]));
    harness.run_until(SLOT_START_MS + SLOT_MS - 10);
    assert_eq!(run_slot(&mut harness).1, None);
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

#[test]
fn only_the_first_proposers_block_is_prepared_before_its_validation() {
    for (rank, is_prepared) in [(0, true), (1, false)] {
        let mut harness = Harness::new(3);
        harness.run_until(SLOT_START_MS);
        let signed = harness.create_proposal(rank);
        let root = signed.proposal.header.compute_root();
        harness.pass_verified_proposal(signed);
        let prepared_root = harness.outputs.iter().find_map(|output| match output {
            ReplicaOutput::PrepareVotes(vote) => Some(vote.target.root),
            _ => None,
        });
        assert_eq!(prepared_root, is_prepared.then_some(root));
        assert_ne!(run_slot(&mut harness).1, Some(root));
    }
}

#[test]
fn a_contested_pre_vote_without_a_signer_continues_after_the_deadline() {
    let mut harness = Harness::new(3);
    harness.are_peers_pre_voting = false;
    import_proposal(&mut harness, 1);
    let late_root = harness.create_proposal(0).proposal.header.compute_root();
    pass_pre_votes(&mut harness, &[0, 1], late_root);
    harness.run_until(SLOT_START_MS + 3_000);
    assert_eq!(run_slot(&mut harness).1, None);
    import_proposal(&mut harness, 0);
    pass_pre_votes(&mut harness, &[2], late_root);
    assert_eq!(run_slot(&mut harness).1, Some(late_root));
}

/// The parent of the block that the replica builds in the slot after `SLOT`.
fn find_next_parent(harness: &mut Harness) -> Option<Hash> {
    harness.run_until(SLOT_START_MS + 2 * SLOT_MS - 10);
    harness.outputs.iter().find_map(|output| match output {
        ReplicaOutput::Chain(ChainCommand::BuildBlock { slot, parent_root }) if *slot > SLOT => {
            Some(*parent_root)
        }
        _ => None,
    })
}

#[test]
fn a_proposer_extends_the_agreed_block_while_it_waits_for_its_lock() {
    let mut harness = Harness::new(3);
    let root = import_proposal(&mut harness, 0).compute_root();
    assert_eq!(run_slot(&mut harness).1, Some(root));
    harness.peer_status.as_mut().unwrap().progress.lock_round = SLOT.to_vote_round();
    assert_eq!(find_next_parent(&mut harness), Some(root));
}

#[test]
#[should_panic(expected = "the proposer extends two unjustified blocks")]
fn known_issue_the_unfinalized_chain_does_not_grow_during_a_stall() {
    let mut harness = Harness::new(3);
    let mut signed = harness.create_proposal(0);
    let parent = BlockHeader { slot: SLOT - 1, ..signed.proposal.header };
    let (height, parent_root) = (parent.height + 1, parent.compute_root());
    let header = BlockHeader { height, parent_root, ..signed.proposal.header };
    signed.proposal.header = header;
    harness.pass_input(ReplicaInput::Chain(ChainEvent::BlockImported(parent)));
    harness.pass_verified_proposal(signed);
    harness.pass_input(ReplicaInput::Chain(ChainEvent::BlockImported(header)));
    assert_eq!(run_slot(&mut harness).1, Some(header.compute_root()));
    assert_ne!(
        find_next_parent(&mut harness).unwrap(),
        header.compute_root(),
        "the proposer extends two unjustified blocks"
    );
}

#[test]
fn a_terminal_block_that_no_quorum_has_named_is_replaced_in_the_next_slot() {
    let mut harness = Harness::new(3);
    harness.are_peers_pre_voting = false;
    harness.certify_round(0, 2);
    let header = import_proposal(&mut harness, 0);
    harness.pass_input(ReplicaInput::Chain(ChainEvent::BlockIsTerminal(header.compute_root())));
    assert_eq!(find_next_parent(&mut harness), Some(header.parent_root));
}

#[test]
fn the_deadline_gives_no_vote_against_a_missing_block_of_over_a_third_of_stake() {
    let mut harness = Harness::new(3);
    harness.are_peers_pre_voting = false;
    import_proposal(&mut harness, 1);
    let late_root = harness.create_proposal(0).proposal.header.compute_root();
    let list = PreVoteList { roots: vec![late_root], is_final: true };
    let message = ControlMessage::PreVote(PreVoteMessage {
        round: SLOT.to_vote_round(),
        list,
        report: Default::default(),
    });
    for rank in [0, 1] {
        let packet = Packet::new(Topic::Control, SLOT, &message);
        harness.pass_input(ReplicaInput::Packet(harness.ranking[rank], packet));
    }
    harness.run_until(SLOT_START_MS + 3_000);
    import_proposal(&mut harness, 0);
    assert_eq!(run_slot(&mut harness).1, Some(late_root));
}

#[test]
fn a_signer_with_the_certificate_sends_no_final_list() {
    for is_certified in [false, true] {
        let mut harness = Harness::new(3);
        harness.run_until(SLOT_START_MS + 2_100);
        assert!(harness.replica.rounds.get_round(SLOT).has_voted());
        if is_certified {
            harness.certify_round(0, SLOT.to_vote_round().0);
        }
        harness.are_peers_pre_voting = false;
        let list = PreVoteList { roots: vec![Hash([1; 32]); 3], is_final: false };
        harness.replica.pre_votes.record_list(
            &harness.replica.context,
            harness.ranking[0],
            SLOT.to_vote_round(),
            &list,
        );
        harness.pass_input(ReplicaInput::Tick);
        let own_list = harness.replica.pre_votes.find_own_list(SLOT.to_vote_round()).unwrap();
        assert_eq!(own_list.is_final, !is_certified);
    }
}
