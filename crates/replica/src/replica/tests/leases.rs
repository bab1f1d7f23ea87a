//! The replica feeds the lease protocol, opens slots, and probes the peers that a permit waits for.

use slotfin_consensus::{BootId, Challenge, Generation, Lease, Nonce, Position};
use slotfin_types::{ProtocolVersion, *};
use ssz::Decode as _;

use super::harness::{Harness, NODE_COUNT, SLOT, SLOT_MS, SLOT_START_MS};
use crate::{
    ReplicaInput, ReplicaOutput, SigningBlocker,
    message::{Answer, ControlMessage, Probe, Progress, Status},
};

impl Harness {
    /// The peers restart, and recover in the current slot with a lock of `lock_round`.
    fn restart_peers(&mut self, lock_round: Round) {
        let progress = Progress { lock_round, finalized_round: Round(0) };
        self.peer_status = Some(Status { boot_id: BootId(7), progress, ..Status::default() });
        let floor = Position { lock_round, open_slot: self.replica.context.slot() };
        self.peer_lease = Some(Lease { generation: Generation(0), floor });
    }

    fn list_sent_messages(&self) -> Vec<ControlMessage> {
        let decode_message = |output: &ReplicaOutput| match output {
            ReplicaOutput::Send(outgoing) => {
                ControlMessage::from_ssz_bytes(&outgoing.packet.body).ok()
            }
            _ => None,
        };
        self.outputs.iter().filter_map(decode_message).collect()
    }

    /// The replica's last answer after a probe from process `boot_id` of the first proposer.
    fn fetch_answer(&mut self, boot_id: u64) -> Answer {
        let challenge = Challenge { boot_id: BootId(boot_id), nonce: Nonce(0) };
        let probe = ControlMessage::Probe(Probe { challenge, sent_at: 0 });
        let packet = Packet::new(Topic::Control, SLOT, &probe);
        self.pass_input(ReplicaInput::Packet(self.ranking[0], packet));
        let mut answers =
            self.list_sent_messages().into_iter().filter_map(|message| match message {
                ControlMessage::Answer(answer) => Some(answer),
                _ => None,
            });
        answers.next_back().unwrap()
    }

    fn list_saved_slots(&self) -> Vec<u64> {
        let get_slot = |output: &ReplicaOutput| match output {
            ReplicaOutput::SaveWatermarks(watermarks) => Some(watermarks.open_slot?.0),
            _ => None,
        };
        self.outputs.iter().filter_map(get_slot).collect()
    }
}

/// The replica is cut off until just after the start of `SLOT + 1`. All peers restart meanwhile.
fn reconnect_to_restarted_peers(lock_round: Round) -> Harness {
    let mut harness = Harness::new(1);
    harness.peer_status = None;
    harness.run_until(SLOT_START_MS + SLOT_MS + 100);
    harness.restart_peers(lock_round);
    harness.outputs.clear();
    harness
}

#[test]
fn a_process_that_returns_to_restarted_peers_skips_the_slots_of_a_replacement() {
    let mut harness = reconnect_to_restarted_peers(Round(0));
    harness.run_until(SLOT_START_MS + 2 * SLOT_MS - 10);
    assert_eq!((harness.list_proposed_slots(), harness.list_signed_votes()), (vec![], vec![]));
    harness.run_until(SLOT_START_MS + 3 * SLOT_MS - 10);
    assert_eq!(harness.list_signed_votes(), [(0, 8)]);
}

#[test]
fn a_process_that_returns_to_restarted_peers_awaits_the_lock_of_a_replacement() {
    let mut harness = reconnect_to_restarted_peers(Round(4));
    harness.run_until(SLOT_START_MS + 4 * SLOT_MS);
    assert_eq!(harness.list_signed_votes(), []);
    harness.certify_round(0, 4);
    harness.run_until(SLOT_START_MS + 5 * SLOT_MS - 10);
    assert_eq!(harness.list_signed_votes(), [(4, 12)]);
}

#[test]
fn restarted_peers_do_not_count_for_the_confirm_vote_of_their_floors_slot() {
    let mut harness = Harness::new(1);
    harness.run_until(SLOT_START_MS + 3_000);
    harness.restart_peers(Round(4));
    harness.certify_round(0, 4);
    harness.run_until(SLOT_START_MS + SLOT_MS);
    assert_eq!(harness.list_signed_votes(), [(0, 4)]);
}

#[test]
fn an_answer_to_another_process_ends_a_lease() {
    let mut harness = Harness::new(1);
    let leases = [1, 1, 2, 1].map(|boot_id| {
        let peer = harness.ranking[0];
        let identity = harness.replica.context.spec().set.get_member(peer).unwrap().identity;
        harness.pass_input(ReplicaInput::PeerConnected(peer, identity, ProtocolVersion::LATEST));
        harness.fetch_answer(boot_id).lease.unwrap()
    });
    assert_eq!(leases.map(|lease| lease == leases[0]), [true, true, false, false]);
}

#[test]
fn a_second_boot_id_in_one_session_gets_no_answer_and_ends_no_lease() {
    let mut harness = Harness::new(1);
    let answers = [1, 2, 1].map(|boot_id| harness.fetch_answer(boot_id));
    assert_eq!(answers, [answers[0]; 3]);
}

/// A wiped peer keeps its flag until it finalizes, which may need this node.
#[test]
fn wiped_peers_count_for_a_recovery_only_once_they_have_recovered() {
    let mut harness = Harness::start(1);
    harness.peer_status = Some(Status { data_loss: Some(DataLoss::Empty), ..Status::default() });
    let lease = harness.peer_lease.take();
    harness.run_until(SLOT_START_MS + 1_000);
    assert_eq!(harness.replica.get_status().signing_blocker, Some(SigningBlocker::DataLoss));
    harness.peer_lease = lease;
    harness.run_until(SLOT_START_MS + 2 * SLOT_MS - 10);
    assert_eq!(harness.list_signed_votes(), [(0, 6)]);
}

/// In a network of this size, the periodic probes would take over a slot.
#[test]
fn a_new_generation_delays_a_vote_by_one_challenge() {
    let mut harness = Harness::start_in_network(500, 200);
    harness.run_until(SLOT_START_MS - 10);
    harness.peer_status = Some(Status { generation: Generation(1), ..Status::default() });
    let signed = harness.create_proposal(0);
    harness.run_until(SLOT_START_MS + 10);
    harness.pass_verified_proposal(signed.clone());
    harness.pass_input(ReplicaInput::Chain(ChainEvent::BlockImported(signed.proposal.header)));
    assert_eq!(harness.list_signed_votes(), []);
    harness.run_until(SLOT_START_MS + 100);
    assert_eq!(harness.list_signed_votes(), [(0, 4)]);
}

#[test]
fn a_slot_is_saved_one_interval_ahead_and_reported_only_from_its_start() {
    let mut harness = Harness::new(1);
    assert_eq!(harness.list_saved_slots(), [1]);
    harness.run_until(SLOT_START_MS - 10);
    assert_eq!(harness.list_saved_slots(), [1, 2]);
    assert_eq!(harness.fetch_answer(1).status.open_slot, Slot(1));
    harness.run_until(SLOT_START_MS);
    assert_eq!(harness.fetch_answer(1).status.open_slot, SLOT);
}

#[test]
fn a_slot_is_neither_reported_nor_signed_for_before_its_fsync() {
    let mut harness = Harness::new(1);
    harness.is_disk_working = false;
    harness.run_until(SLOT_START_MS + 2_500);
    assert_eq!(harness.fetch_answer(1).status.open_slot, Slot(1));
    assert_eq!((harness.list_proposed_slots(), harness.list_signed_votes()), (vec![], vec![]));
    harness.pass_input(ReplicaInput::OpenSlotSaved(SLOT));
    assert_eq!(harness.list_signed_votes(), [(0, 4)]);
}

#[test]
fn an_implausible_clock_saves_no_slot() {
    for watermarks in [Watermarks::default(), Watermarks::from_open_slot(Slot(0))] {
        let mut harness = Harness::start_on_disk(NODE_COUNT, 1, watermarks, None);
        harness.peer_offset_ms = 2 * MAX_CLOCK_SKEW_MS + 1;
        harness.run_until(SLOT_START_MS + SLOT_MS);
        assert_eq!(harness.list_saved_slots(), [0; 0]);
    }
}

/// They may be founders whose set has long been replaced, and whose clocks are all wrong.
#[test]
fn a_quorum_of_wiped_nodes_saves_no_slot() {
    for (node_count, expected_slots) in [(1, &[][..]), (NODE_COUNT, &[2])] {
        let data_loss = Some(DataLoss::Empty);
        let mut harness = Harness::start_on_disk(node_count, 0, Watermarks::default(), data_loss);
        harness.peer_status = Some(Status { data_loss, ..Status::default() });
        harness.peer_lease = None;
        harness.run_until(SLOT_START_MS);
        assert_eq!(harness.list_saved_slots(), [0; 0]);
        harness.peer_status = Some(Status::default());
        harness.run_until(SLOT_START_MS + 1_000);
        assert_eq!(harness.list_saved_slots(), expected_slots);
    }
}

/// The watermarks of data formats 1 to 3 have no open slot.
#[test]
fn an_upgraded_directory_is_intact_once_it_has_saved_the_slots_of_the_next_4_s() {
    for (target_round, expected_slot) in [(0, 2), (7, 3)] {
        let watermarks = Watermarks { target_round: Round(target_round), ..Watermarks::default() };
        let mut harness = Harness::start_on_disk(NODE_COUNT, 1, watermarks, None);
        harness.is_disk_working = false;
        harness.run_until(SLOT_START_MS - 1_000);
        assert_eq!(harness.list_saved_slots(), [expected_slot]);
        assert!(!harness.fetch_answer(1).is_intact);

        harness.is_disk_working = true;
        harness.pass_input(ReplicaInput::OpenSlotSaved(Slot(expected_slot)));
        let answer = harness.fetch_answer(1);
        assert_eq!((answer.is_intact, answer.status.open_slot), (true, Slot(expected_slot)));
        harness.run_until((expected_slot + 2) * SLOT_MS - 10);
        assert_eq!(harness.list_signed_votes(), [(0, 2 * expected_slot + 2)]);
    }
}

#[test]
fn a_slow_disk_saves_the_next_slots_with_a_vote() {
    let mut harness = Harness::new(1);
    harness.run_until(SLOT_START_MS + 2_600);
    let root = harness.replica.context.spec().genesis_header.compute_root();
    let [source, target] = [0, 4].map(|round| Checkpoint { round: Round(round), root });
    harness.pass_input(ReplicaInput::VotesSigned(Verified::assume_verified(PartialCertificate {
        vote: Vote { source, target },
        signers: [harness.ranking[1].to_usize()].into_iter().collect(),
        signatures: Signatures::Raw(vec![BlsSignature::default()]),
    })));
    harness.is_disk_working = false;
    harness.run_until(SLOT_START_MS + SLOT_MS);
    assert_eq!(harness.list_saved_slots(), [1, 2, 4]);
    harness.pass_input(ReplicaInput::OpenSlotSaved(Slot(4)));
    harness.run_until(SLOT_START_MS + 2 * SLOT_MS - 10);
    let signed_slots = harness.outputs.iter().filter_map(|output| match output {
        ReplicaOutput::Sign(watermarks, _) => watermarks.open_slot,
        _ => None,
    });
    assert_eq!(signed_slots.max(), Some(Slot(5)));
    assert_eq!(harness.list_saved_slots(), [1, 2, 4, 5]);
}

#[test]
fn a_late_save_of_the_open_slot_has_the_next_vote_save_further_slots() {
    for (delay_ms, expected_slot) in [(700, SLOT), (2_000, SLOT + 2)] {
        let mut harness = Harness::new(1);
        harness.is_disk_working = false;
        harness.run_until(SLOT_START_MS - 800 + delay_ms);
        harness.pass_input(ReplicaInput::OpenSlotSaved(SLOT));
        harness.run_until(SLOT_START_MS + 3_000);
        assert_eq!(harness.list_signed_votes(), [(0, 4)]);
        assert_eq!(harness.list_saved_slots().last(), Some(&expected_slot.0));
    }
}
