//! Bans never leave a network without proposers, and liars can evade a demotion.

use slotfin_aggregation::AggregatorInput;
use slotfin_consensus::PreVoteList;
use slotfin_types::*;

use super::harness::{Harness, SLOT, SLOT_START_MS};
use crate::{
    ReplicaInput, ReplicaOutput,
    message::{ControlMessage, PreVoteMessage, Progress, Status},
};

fn pass_conflicting_proposals(harness: &mut Harness, rank: usize) {
    for payment_count in [1, 2] {
        let mut signed = harness.create_proposal(rank);
        signed.proposal.header.slot = SLOT - 1;
        signed.proposal.header.payment_count = payment_count;
        harness.pass_verified_proposal(signed);
    }
    assert!(harness.replica.reputation.is_banned(harness.ranking[rank]));
}

#[test]
fn a_banned_proposer_is_ignored_only_while_over_a_third_of_stake_can_replace_it() {
    for (banned_count, is_verified) in [(1, false), (2, true)] {
        let mut harness = Harness::new(3);
        harness.run_until(SLOT_START_MS);
        (0..banned_count).for_each(|rank| pass_conflicting_proposals(&mut harness, rank));
        let message = ControlMessage::Proposal(harness.create_proposal(0));
        let packet = Packet::new(Topic::Control, SLOT, &message);
        harness.pass_input(ReplicaInput::Packet(harness.ranking[0], packet));
        let is_verification = |output| matches!(output, &ReplicaOutput::VerifyProposal(_));
        assert_eq!(harness.outputs.iter().any(is_verification), is_verified);
    }
}

#[test]
fn a_ban_ends_with_its_proposal_key() {
    let mut harness = Harness::new(3);
    (0..2).for_each(|rank| pass_conflicting_proposals(&mut harness, rank));
    let mut spec = ChainSpec::clone(harness.replica.context.spec());
    (spec.epoch, spec.anchor.round) = (Epoch(1), Epoch(1).to_anchor_round());
    spec.set.validators[harness.ranking[0].to_usize()].public_key.0[20] ^= 1;
    harness.pass_input(ReplicaInput::Chain(ChainEvent::EpochStarted(spec.into())));
    let saved_bans = harness.outputs.iter().rev().find_map(|output| match output {
        ReplicaOutput::SaveReputation(saved) => {
            Some([0, 1].map(|rank| saved.is_banned(harness.ranking[rank])))
        }
        _ => None,
    });
    assert_eq!(saved_bans, Some([false, true]));
}

#[test]
fn a_double_vote_is_recorded_again_once_its_node_has_new_keys() {
    for (is_rotated, expected_count) in [(true, 2), (false, 1)] {
        let mut harness = Harness::new(3);
        let pass_double_vote = |harness: &mut Harness, epoch: Epoch| {
            for byte in [1, 2] {
                let target =
                    Checkpoint { round: epoch.get_vote_round(SLOT), root: Hash([byte; 32]) };
                harness.replica.count_partial(Verified::assume_verified(PartialCertificate {
                    vote: Vote { source: harness.replica.context.spec().anchor, target },
                    signers: (0..1).collect(),
                    signatures: Signatures::Raw(vec![BlsSignature::default()]),
                }));
            }
        };
        harness.run_until(SLOT_START_MS);
        pass_double_vote(&mut harness, Epoch(0));
        let mut spec = ChainSpec::clone(harness.replica.context.spec());
        (spec.epoch, spec.anchor.round) = (Epoch(1), Epoch(1).to_anchor_round());
        spec.set.validators[0].public_key.0[20] ^= u8::from(is_rotated);
        harness.pass_input(ReplicaInput::Chain(ChainEvent::EpochStarted(spec.into())));
        pass_double_vote(&mut harness, Epoch(1));
        assert_eq!(harness.replica.get_equivocations().len(), expected_count);
    }
}

fn pass_pre_votes(harness: &mut Harness, ranks: &[usize], roots: Vec<Hash>) {
    let message = ControlMessage::PreVote(PreVoteMessage {
        round: SLOT.to_vote_round(),
        list: PreVoteList { roots, is_final: false },
        report: Default::default(),
    });
    for rank in ranks {
        let packet = Packet::new(Topic::Control, SLOT, &message);
        harness.pass_input(ReplicaInput::Packet(harness.ranking[*rank], packet));
    }
}

/// The last-ranked replica with the proposals of `ranks`, 100 ms before the merge deadline of a slot
/// in which half of the stake needed a second step.
fn contest_slot(ranks: &[usize]) -> Harness {
    contest_slot_at(Harness::new(3), ranks)
}

fn contest_slot_at(mut harness: Harness, ranks: &[usize]) -> Harness {
    harness.are_peers_pre_voting = false;
    harness.run_until(SLOT_START_MS);
    for rank in ranks {
        harness.pass_verified_proposal(harness.create_proposal(*rank));
    }
    pass_pre_votes(&mut harness, &[1, 2], vec![Hash([1; 32]), Hash([2; 32])]);
    harness.run_until(SLOT_START_MS + Timing::DEFAULT.merge_deadline_ms() - 100);
    harness
}

fn is_demoted_after_slot(mut harness: Harness, rank: usize) -> bool {
    harness.run_until(SLOT_START_MS + 2 * Timing::DEFAULT.slot_ms());
    harness.replica.reputation.is_demoted(harness.ranking[rank])
}

#[test]
#[should_panic(expected = "the demoted proposer has taken the blame")]
fn known_issue_a_demoted_proposer_does_not_take_the_blame_for_its_backup() {
    let is_backup_demoted = |ranks: &[usize]| {
        let mut harness = contest_slot(ranks);
        let membership = harness.replica.context.membership().clone();
        harness.replica.reputation.demote_proposer(&membership, harness.ranking[0], SLOT - 1);
        is_demoted_after_slot(harness, 1)
    };
    assert!(is_backup_demoted(&[1]));
    assert!(is_backup_demoted(&[0, 1]), "the demoted proposer has taken the blame");
}

/// Liars whose votes complete the quorum decide which nodes hold the certificate at the deadline.
#[test]
#[should_panic(expected = "the certificate's arrival decides the demotion")]
fn known_issue_nodes_agree_on_a_demotion_if_the_certificate_arrives_at_the_deadline() {
    let [before_deadline, after_deadline] = [0, 700].map(|delay_ms| {
        let mut harness = contest_slot(&[0]);
        harness.run_until(harness.replica.context.now() + delay_ms);
        harness.certify_round(0, SLOT.to_vote_round().0);
        is_demoted_after_slot(harness, 0)
    });
    assert!(before_deadline == after_deadline, "the certificate's arrival decides the demotion");
}

/// The replica's packets are dropped, so it receives pre-votes, but no answer and no certificate.
#[test]
fn a_cut_off_node_demotes_no_proposer() {
    let mut connected = contest_slot(&[0]);
    connected.certify_round(0, SLOT.to_vote_round().0);
    assert!(!is_demoted_after_slot(connected, 0));
    let mut harness = Harness::new(3);
    harness.run_until(SLOT_START_MS - 100);
    harness.peer_status = None;
    let is_demoted = is_demoted_after_slot(contest_slot_at(harness, &[0]), 0);
    assert!(!is_demoted);
    assert!(is_demoted_after_slot(contest_slot(&[0]), 0));
}

#[test]
fn a_node_that_lacks_the_certificate_of_its_peers_demotes_no_proposer() {
    let mut harness = contest_slot(&[0]);
    let progress = Progress { lock_round: SLOT.to_vote_round(), ..Progress::default() };
    harness.peer_status = Some(Status { progress, ..Status::default() });
    assert!(!is_demoted_after_slot(harness, 0));
}

#[test]
fn a_node_that_is_short_of_cpu_time_demotes_no_proposer() {
    let mut harness = Harness::new(3);
    // The harness ends no proving job.
    harness.replica.notify_aggregator(AggregatorInput::Proposed(SLOT));
    assert!(!is_demoted_after_slot(contest_slot_at(harness, &[0]), 0));
}

/// In a later step, nodes that have demoted the proposer name its block too, to end a split.
#[test]
fn a_demotion_ends_if_a_quorum_names_the_block_first_and_before_the_time_of_last_resort() {
    for (offset_ms, step_index, is_demoted) in [(100, 0, false), (1_600, 0, true), (100, 2, true)] {
        let mut harness = Harness::new(3);
        let (membership, ranking) =
            (harness.replica.context.membership().clone(), harness.ranking.clone());
        harness.replica.reputation.demote_proposer(&membership, ranking[0], SLOT - 1);
        harness.are_peers_pre_voting = false;
        harness.run_until(SLOT_START_MS + offset_ms);
        let signed = harness.create_proposal(0);
        let header = signed.proposal.header;
        harness.pass_verified_proposal(signed);
        harness.pass_input(ReplicaInput::Chain(ChainEvent::BlockImported(header)));
        for rank in 0..3 {
            let mut roots = vec![Hash([rank as u8; 32]); step_index];
            roots.push(header.compute_root());
            pass_pre_votes(&mut harness, &[rank], roots);
        }
        let case = format!("{offset_ms} ms, step {step_index}");
        assert_eq!(harness.replica.reputation.is_demoted(ranking[0]), is_demoted, "{case}");
    }
}
