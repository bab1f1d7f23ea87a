//! A node that does not vote reports a signing blocker.

use slotfin_consensus::BootId;
use slotfin_types::*;

use super::harness::{Harness, SLOT, SLOT_MS, SLOT_START_MS};
use crate::{ReplicaInput, ReplicaOutput, SignRequest, SigningBlocker, message::Status};

/// The blocker, and whether the node announces that it does duties.
fn get_signing_state(harness: &Harness) -> (Option<SigningBlocker>, bool) {
    let replica = &harness.replica;
    let has_duties =
        replica.control_plane.announced_status().first_duty_slot <= replica.context.slot();
    (replica.get_status().signing_blocker, has_duties)
}

#[test]
fn a_signer_that_does_not_answer_for_2_slots_is_reported_until_it_answers() {
    let mut harness = Harness::new(1);
    harness.run_until(SLOT_START_MS);
    harness.is_disk_working = false;
    harness.run_until(SLOT_START_MS + 2 * SLOT_MS + 1_990);
    assert_eq!(get_signing_state(&harness), (None, true));
    harness.run_until(SLOT_START_MS + 4 * SLOT_MS - 10);
    assert_eq!(get_signing_state(&harness), (Some(SigningBlocker::Stalled), false));

    let last_vote = harness.outputs.iter().rev().find_map(|output| match output {
        ReplicaOutput::Sign(_, SignRequest::Vote(vote)) => Some(*vote),
        _ => None,
    });
    harness.pass_input(ReplicaInput::VotesSigned(Verified::assume_verified(PartialCertificate {
        vote: last_vote.unwrap(),
        signers: [harness.ranking[1].to_usize()].into_iter().collect(),
        signatures: Signatures::Raw(vec![BlsSignature::default()]),
    })));
    assert_eq!(get_signing_state(&harness), (None, true));
}

#[test]
fn a_signer_that_saves_no_open_slot_for_2_slots_loses_its_duties() {
    let mut harness = Harness::new(1);
    harness.is_disk_working = false;
    harness.run_until(SLOT_START_MS + 2 * SLOT_MS);
    assert_eq!(harness.list_signed_votes(), []);
    assert_eq!(get_signing_state(&harness), (Some(SigningBlocker::Stalled), false));
}

#[test]
fn a_node_that_lacks_the_finalized_block_for_3_slots_is_reported() {
    let mut harness = Harness::new(1);
    let [source, target] =
        [2, 3].map(|round| Checkpoint { round: Round(round), root: Hash([7; 32]) });
    harness.count_raw_votes(Vote { source, target });
    harness.run_until(SLOT_START_MS + 3 * SLOT_MS + 10);
    assert_eq!(get_signing_state(&harness).0, Some(SigningBlocker::Stalled));
}

#[test]
fn a_node_that_waits_for_the_recovery_of_its_peers_is_not_reported() {
    let mut harness = Harness::new(1);
    let (boot_id, first_duty_slot) = (BootId(7), Slot(u64::MAX));
    harness.peer_status = Some(Status { boot_id, first_duty_slot, ..Status::default() });
    harness.peer_lease = None;
    harness.run_until(SLOT_START_MS + 4 * SLOT_MS);
    assert_eq!(harness.list_signed_votes(), []);
    assert_eq!(get_signing_state(&harness), (None, true));
}

#[test]
fn the_wait_after_a_recovery_is_reported() {
    let mut harness = Harness::new(1);
    assert_eq!(get_signing_state(&harness), (Some(SigningBlocker::Recovering), false));
    harness.run_until(SLOT_START_MS);
    assert_eq!(get_signing_state(&harness), (None, true));
}

#[test]
fn watermarks_that_forbid_every_vote_are_reported() {
    let intact = Watermarks::from_open_slot(Slot(0));
    for watermarks in [
        Watermarks { source_round: Round(2), target_round: Round(3), ..intact },
        Watermarks { target_round: Epoch(1).get_vote_round(Slot(1)), ..intact },
    ] {
        let mut harness = Harness::start_on_disk(4, 1, watermarks, None);
        harness.run_until(SLOT_START_MS + SLOT_MS);
        assert_eq!(harness.list_signed_votes(), []);
        assert_eq!(get_signing_state(&harness), (Some(SigningBlocker::Watermarks), false));
    }
}

#[test]
fn the_pool_learns_of_an_agreement_only_in_a_slot_with_a_quorum_of_pre_votes() {
    for are_peers_pre_voting in [true, false] {
        let mut harness = Harness::new(1);
        harness.are_peers_pre_voting = are_peers_pre_voting;
        harness.run_until(SLOT_START_MS + SLOT_MS - 10);
        let agreed_slot = harness.outputs.iter().rev().find_map(|output| match output {
            ReplicaOutput::SetPoolAgreement { slot, .. } => Some(*slot),
            _ => None,
        });
        assert_eq!(agreed_slot == Some(harness.replica.context.slot()), are_peers_pre_voting);
    }
}

/// New batches would share its downlink with the blocks that it lacks.
#[test]
#[should_panic(expected = "a peer that is 8 slots behind gets new batches")]
fn known_issue_a_peer_that_is_far_behind_gets_no_new_batches() {
    let mut harness = Harness::new(1);
    harness.run_until(SLOT_START_MS + 6 * SLOT_MS + 100);
    let round = 2 * (SLOT.0 + 6);
    harness.certify_round(round, round + 1);
    assert_eq!(harness.replica.locks.finalized().checkpoint.round.0, round);
    harness.run_until(SLOT_START_MS + 8 * SLOT_MS);
    assert_eq!(harness.replica.detector.reachable_peers().len(), 3);
    let peer_count = harness.outputs.iter().rev().find_map(|output| match output {
        crate::ReplicaOutput::SetPoolPeers(peers) => Some(peers.len()),
        _ => None,
    });
    assert!(peer_count.unwrap() < 3, "a peer that is 8 slots behind gets new batches");
}
