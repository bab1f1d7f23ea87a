//! A node that is behind does a bounded amount of work to catch up, however slow its verifiers are.

use slotfin_aggregation::{Task, TaskResult};
use slotfin_types::*;
use ssz::Decode as _;

use super::harness::{Harness, NODE_COUNT, SLOT, SLOT_MS};
use crate::{
    ReplicaInput, ReplicaOutput,
    certificate_sync::MAX_RUNNING_TASKS,
    message::{ControlMessage, Progress, Status},
};

impl Harness {
    /// One leaf proof for each validator, for the genesis block.
    fn create_leaves(&self, target_round: u64) -> Vec<PartialCertificate> {
        let root = self.replica.context.spec().genesis_header.compute_root();
        let [source, target] =
            [0, target_round].map(|round| Checkpoint { round: Round(round), root });
        let proof = Proof { depth: 0, signature: BlsSignature::default(), repeats: Vec::new() };
        let create_leaf = |signer| PartialCertificate {
            vote: Vote { source, target },
            signers: [signer].into_iter().collect(),
            signatures: Signatures::Proof(proof.clone()),
        };
        (0..NODE_COUNT).map(create_leaf).collect()
    }

    fn claim_lock(&mut self, round: u64) {
        let progress = Progress { lock_round: Round(round), finalized_round: Round(0) };
        self.peer_status = Some(Status { progress, ..Status::default() });
    }

    /// Runs for `duration_ms`, answers each pull with `pieces`, and returns the number of pulls.
    fn answer_pulls(&mut self, duration_ms: u64, pieces: Option<&[PartialCertificate]>) -> usize {
        let (end_ms, mut pull_count) = (self.replica.context.now() + duration_ms, 0);
        while self.replica.context.now() < end_ms {
            self.run_until(self.replica.context.now() + 1);
            for output in std::mem::take(&mut self.outputs) {
                let ReplicaOutput::Send(Outgoing { recipients, packet }) = &output else {
                    self.outputs.push(output);
                    continue;
                };
                if let Ok(ControlMessage::Pull(_)) = ControlMessage::from_ssz_bytes(&packet.body) {
                    pull_count += 1;
                    if let Some(pieces) = pieces.map(<[PartialCertificate]>::to_vec) {
                        let certificate = Certificate { pieces };
                        let answer = Packet::new(Topic::Certificates, SLOT, &certificate)
                            .pad_to(certificate.get_wire_bytes());
                        self.pass_input(ReplicaInput::Packet(recipients[0], answer));
                    }
                }
            }
        }
        pull_count
    }

    /// Ends the running verification tasks, and returns their number.
    fn finish_tasks(&mut self, is_valid: bool) -> usize {
        let mut task_count = 0;
        for output in std::mem::take(&mut self.outputs) {
            if let ReplicaOutput::Run(Task::Verify { task_id, partial }) = output {
                let partial = is_valid.then(|| Verified::assume_verified(partial));
                self.pass_input(ReplicaInput::TaskDone(TaskResult { task_id, partial }));
                task_count += 1;
            }
        }
        task_count
    }

    fn get_justified_round(&self) -> u64 {
        self.replica.locks.get_verified_progress().lock_round.0
    }
}

#[test]
fn slow_verifiers_get_no_further_tasks_from_further_answers() {
    let mut harness = Harness::new(1);
    let leaves = harness.create_leaves(2);
    harness.claim_lock(2);
    assert_eq!(harness.answer_pulls(1_900, Some(&leaves)), 1);
    assert_eq!(harness.answer_pulls(2 * SLOT_MS, Some(&leaves)), NODE_COUNT - 2);
    assert_eq!(harness.finish_tasks(true), MAX_RUNNING_TASKS);
    assert_eq!(harness.get_justified_round(), 2);
    assert!(harness.finish_tasks(true) < MAX_RUNNING_TASKS);
    assert_eq!(harness.finish_tasks(true), 0);
}

#[test]
fn an_invalid_certificate_is_replaced_by_that_of_the_next_peer() {
    let mut harness = Harness::new(1);
    let leaves = harness.create_leaves(2);
    harness.claim_lock(2);
    for (is_valid, expected_round) in [(false, 0), (true, 2)] {
        assert_eq!(harness.answer_pulls(600, Some(&leaves)), 1);
        harness.finish_tasks(is_valid);
        assert_eq!(harness.get_justified_round(), expected_round);
    }
}

#[test]
fn peers_are_asked_one_at_a_time_after_pulls_that_needed_no_answer() {
    let mut harness = Harness::new(1);
    for round in (1..=2 * NODE_COUNT as u64).map(|slot| 2 * slot) {
        harness.claim_lock(round);
        assert!((0..100).any(|_| harness.answer_pulls(10, None) == 1), "round {round}");
        assert_eq!(harness.answer_pulls(400, None), 0, "round {round}");
        harness.count_raw_votes(harness.create_leaves(round)[0].vote);
        assert_eq!(harness.answer_pulls(SLOT_MS, None), 0);
    }
}

#[test]
fn a_node_that_downloads_a_recently_finalized_block_pulls_nothing() {
    let mut harness = Harness::new(1);
    let [source, target] =
        [2, 3].map(|round| Checkpoint { round: Round(round), root: Hash([7; 32]) });
    harness.count_raw_votes(Vote { source, target });
    harness.claim_lock(4);
    assert_eq!(harness.answer_pulls(SLOT_MS + 900, None), 0);
    assert_eq!(harness.answer_pulls(200, None), 1);
}

#[test]
fn a_finality_proof_that_is_also_the_lock_certificate_is_sent_once() {
    let mut harness = Harness::new(1);
    harness.certify_round(2, 4);
    let pull = Packet::new(Topic::Control, SLOT, &ControlMessage::Pull(Progress::default().into()));
    harness.pass_input(ReplicaInput::Packet(harness.ranking[0], pull));
    let expected = Progress { lock_round: Round(4), finalized_round: Round(2) };
    assert_eq!(harness.replica.locks.get_durable_progress(), expected);
    let is_certificate = |output: &&ReplicaOutput| matches!(output, ReplicaOutput::Send(sent) if sent.packet.topic == Topic::Certificates);
    assert_eq!(harness.outputs.iter().filter(is_certificate).count(), 1);
}

#[test]
fn a_pull_waits_while_the_received_partials_claim_a_quorum() {
    let mut harness = Harness::new(3);
    let peer = harness.ranking[0];
    for mut partial in harness.create_leaves(2) {
        let signature = BlsSignature::default();
        partial.signatures = Signatures::Proof(Proof { depth: 1, signature, repeats: Vec::new() });
        let packet = slotfin_aggregation::encode_counted_partial(Slot(1), &partial);
        harness.pass_input(ReplicaInput::Packet(peer, packet));
    }
    harness.claim_lock(2);
    assert_eq!(harness.answer_pulls(2_000, None), 0);
    assert!(harness.finish_tasks(false) > 0);
    assert_eq!(harness.answer_pulls(200, None), 1);
}
