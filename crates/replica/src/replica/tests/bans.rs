//! Bans never leave a network without proposers.

use slotfin_types::*;

use super::harness::{Harness, SLOT, SLOT_START_MS};
use crate::{ReplicaInput, ReplicaOutput, message::ControlMessage};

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
