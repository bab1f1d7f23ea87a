//! A process signs for no slot of another one with its keys, even after its peers have restarted.

use slotfin_types::*;
use ssz::Decode as _;

use super::harness::{Harness, SLOT, SLOT_MS, SLOT_START_MS};
use crate::{
    ReplicaInput, ReplicaOutput, SigningBlocker,
    message::{Answer, ControlMessage, Probe, Progress, Status},
    readiness::Readiness,
};

/// The replica is cut off until just before `SLOT + 1`. All peers restart meanwhile.
fn reconnect_to_restarted_peers(lock_round: Round) -> Harness {
    let mut harness = Harness::new(1);
    harness.peer_status = None;
    harness.run_until(SLOT_START_MS + SLOT_MS - 500);
    let progress = Progress { lock_round, finalized_round: Round(0) };
    harness.peer_status = Some(Status { boot_id: 7, progress, ..Status::default() });
    harness.outputs.clear();
    harness
}

#[test]
fn a_process_that_returns_to_restarted_peers_skips_the_slots_of_a_replacement() {
    let mut harness = reconnect_to_restarted_peers(Round(0));
    harness.run_until(SLOT_START_MS + 2 * SLOT_MS - 10);
    assert_eq!((harness.list_proposed_slots(), harness.list_signed_votes()), (vec![], vec![]));
    assert_eq!(harness.replica.get_status().signing_blocker, Some(SigningBlocker::Recovering));
    harness.run_until(SLOT_START_MS + 3 * SLOT_MS - 10);
    assert_eq!(harness.list_signed_votes(), [(0, 8)]);
}

#[test]
fn a_process_that_returns_to_restarted_peers_awaits_the_lock_of_a_replacement() {
    let mut harness = reconnect_to_restarted_peers(Round(4));
    harness.run_until(SLOT_START_MS + 4 * SLOT_MS);
    assert_eq!(harness.list_signed_votes(), []);
    harness.certify_round(0, 4);
    harness.run_until(SLOT_START_MS + 6 * SLOT_MS - 10);
    assert_eq!(harness.list_signed_votes(), [(4, 14)]);
}

#[test]
fn restarted_peers_do_not_witness_the_source_of_a_slot_that_was_reached_earlier() {
    let mut harness = Harness::new(1);
    harness.run_until(SLOT_START_MS + 3_000);
    let progress = Progress { lock_round: Round(4), finalized_round: Round(0) };
    harness.peer_status = Some(Status { boot_id: 7, progress, ..Status::default() });
    harness.certify_round(0, 4);
    harness.run_until(SLOT_START_MS + SLOT_MS);
    assert_eq!(harness.list_signed_votes(), [(0, 4)]);
}

#[test]
fn an_answer_to_another_process_ends_a_lease() {
    let mut harness = Harness::new(1);
    let lease_ids = [1, 1, 2, 1].map(|boot_id| {
        let probe = ControlMessage::Probe(Probe { boot_id, nonce: 0, sent_at: 0 });
        harness.outputs.clear();
        harness.pass_input(ReplicaInput::Packet(
            harness.ranking[0],
            Packet::new(Topic::Control, SLOT, &probe),
        ));
        harness.outputs.iter().find_map(|output| {
            let ReplicaOutput::Send(Outgoing { packet, .. }) = output else { return None };
            match ControlMessage::from_ssz_bytes(&packet.body) {
                Ok(ControlMessage::Answer(answer)) => Some(answer.lease_id),
                _ => None,
            }
        })
    });
    assert_eq!(lease_ids.map(|lease_id| lease_id == lease_ids[0]), [true, true, false, false]);
}

/// A wiped peer keeps its flag until it finalizes, which may need this node.
#[test]
fn a_running_process_renews_its_leases_with_wiped_peers_only_if_they_have_recovered() {
    for (first_duty_slot, expected_votes) in [(Slot(4), &[(0, 8)][..]), (Slot(u64::MAX), &[])] {
        let mut harness = reconnect_to_restarted_peers(Round(0));
        let status = harness.peer_status.as_mut().unwrap();
        (status.data_loss, status.first_duty_slot) = (Some(DataLoss::Empty), first_duty_slot);
        harness.run_until(SLOT_START_MS + 3 * SLOT_MS - 10);
        assert_eq!(harness.list_signed_votes(), expected_votes);
    }
}

/// The first peer stays reachable under its valid lease, but answers only old nonces with an old clock.
/// The second has restarted.
#[test]
fn a_liar_cannot_keep_the_lease_of_a_restarted_peer_unconfirmed() {
    let mut harness = Harness::new(1);
    let mut old_nonces = harness.replica.detector.next_nonce()..;
    harness.peer_status = None;
    harness.run_until(SLOT_START_MS + SLOT_MS - 500);
    while harness.replica.context.now() < SLOT_START_MS + 3 * SLOT_MS - 10 {
        let now = harness.replica.context.now() + 100;
        harness.run_until(now);
        let nonce = harness.replica.detector.next_nonce() - 1;
        let old_nonce = now.is_multiple_of(300).then(|| old_nonces.next().unwrap());
        let answers = [(old_nonce, 0, 0), (Some(nonce), now, 7), (Some(nonce), now, 0)];
        for (peer, (nonce, clock, boot_id)) in
            Vec::from_iter(harness.replica.detector.iter_peer_indexes()).into_iter().zip(answers)
        {
            let Some(nonce) = nonce else { continue };
            let (probe, status) = (
                Probe { boot_id: 1, nonce, sent_at: now },
                Status { boot_id, ..Status::default() },
            );
            let answer = ControlMessage::Answer(Answer { probe, clock, lease_id: boot_id, status });
            harness
                .pass_input(ReplicaInput::Packet(peer, Packet::new(Topic::Control, SLOT, &answer)));
        }
    }
    assert_eq!(harness.list_signed_votes(), [(0, 8)]);
}

#[test]
fn a_wiped_node_that_has_recovered_counts_as_intact_for_its_own_renewal() {
    let mut harness = Harness::start_in_network(3, 1);
    let context = &harness.replica.context;
    harness.replica.readiness =
        Readiness::new(context.spec(), context.node(), Some(DataLoss::Empty), context.now());
    harness.run_until(SLOT_START_MS);
    harness.peer_status = None;
    for now in (SLOT_START_MS..SLOT_START_MS + 3 * SLOT_MS).step_by(100) {
        harness.run_until(now);
        let probe =
            Probe { boot_id: 1, nonce: harness.replica.detector.next_nonce() - 1, sent_at: now };
        let status = Status { boot_id: 7, ..Status::default() };
        let answer = ControlMessage::Answer(Answer { probe, clock: now, lease_id: 7, status });
        harness.pass_input(ReplicaInput::Packet(
            harness.ranking[0],
            Packet::new(Topic::Control, SLOT, &answer),
        ));
    }
    assert_eq!(harness.list_signed_votes(), [(0, 8)]);
}
