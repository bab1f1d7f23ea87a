//! Mutated control messages and certificates cause no panic, and only verified ones count.

use rand::{Rng as _, SeedableRng as _, seq::IndexedRandom as _};
use rand_chacha::ChaCha8Rng;
use slotfin_aggregation::{Task, TaskResult};
use slotfin_consensus::{BootId, Challenge, Nonce, PreVoteList};
use slotfin_types::*;
use ssz::{Decode as _, Encode as _};

use super::harness::{Harness, NODE_COUNT, SLOT};
use crate::{
    ReplicaInput, ReplicaOutput, SignRequest,
    message::{ControlMessage, PreVoteMessage, Probe, Progress, Status},
};

fn create_certificate() -> Certificate {
    let source = Checkpoint { round: Round(2), root: Hash([1; 32]) };
    let vote = Vote { source, target: Checkpoint { round: Round(3), ..source } };
    let signature = BlsSignature([1; 48]);
    let repeats = vec![Repeat { validator: ValidatorIndex(1), extra_count: 1 }];
    let proof = Signatures::Proof(Proof { depth: 1, signature, repeats });
    let pieces =
        [(0..2, proof), (2..3, Signatures::Raw(vec![signature]))].map(|(signers, signatures)| {
            PartialCertificate { vote, signers: signers.collect(), signatures }
        });
    Certificate { pieces: pieces.into() }
}

fn create_packets(harness: &Harness) -> Vec<Packet> {
    let progress = Progress { lock_round: Round(2), finalized_round: Round(2) };
    let status = Status { progress, job_time_percent: 100, ..Status::default() };
    let challenge = Challenge { boot_id: BootId(1), nonce: Nonce(1) };
    let probe = Probe { challenge, sent_at: harness.replica.context.now() };
    let mut packets =
        vec![Packet::new(Topic::Certificates, SLOT, &create_certificate()).pad_to(1 << 20)];
    for message in [
        ControlMessage::Status(status),
        ControlMessage::Probe(probe),
        ControlMessage::Answer(harness.create_answer(probe, status)),
        ControlMessage::Proposal(harness.create_proposal(0)),
        ControlMessage::Pull(progress.into()),
        ControlMessage::PreVote(PreVoteMessage {
            round: SLOT.to_vote_round(),
            list: PreVoteList { roots: vec![Hash([1; 32]); 20], is_final: true },
            report: status.get_report(),
        }),
    ] {
        packets.push(Packet::new(Topic::Control, SLOT, &message));
        assert_eq!(ControlMessage::from_ssz_bytes(&message.as_ssz_bytes()), Ok(message));
    }
    packets
}

pub(super) fn mutate_packet(packet: &Packet, random: &mut ChaCha8Rng) -> Packet {
    let mut body = packet.body.to_vec();
    let offset = random.random_range(0..body.len());
    match random.random_range(0..8) {
        0 => body.truncate(offset),
        1 => random.fill(&mut body[offset..]),
        2 | 3 => body[offset..].iter_mut().take(8).for_each(|byte| *byte = 0xff),
        4..7 => body[offset] ^= 1 << random.random_range(0..8),
        _ => {}
    }
    Packet { body: body.into(), ..packet.clone() }
}

/// Plays the signer and the verifiers, and returns the number of finalized checkpoints. Every
/// proposal verifies, because a faulty proposer can sign anything.
fn answer_outputs(harness: &mut Harness) -> usize {
    let (valid, mut finalized_count) = (create_certificate(), 0);
    while let Some(output) = harness.outputs.pop() {
        match output {
            ReplicaOutput::VerifyProposal(signed) => harness.pass_verified_proposal(*signed),
            ReplicaOutput::Run(Task::Verify { task_id, partial }) => {
                let partial =
                    valid.pieces.contains(&partial).then(|| Verified::assume_verified(partial));
                harness.pass_input(ReplicaInput::TaskDone(TaskResult { task_id, partial }));
            }
            ReplicaOutput::Sign(_, SignRequest::Vote(vote)) => {
                let signers = Bitfield::from_iter([harness.replica.context.node().to_usize()]);
                let signatures = Signatures::Raw(vec![BlsSignature::default()]);
                let votes =
                    Verified::assume_verified(PartialCertificate { vote, signers, signatures });
                harness.pass_input(ReplicaInput::VotesSigned(votes));
            }
            ReplicaOutput::Chain(ChainCommand::Finalize { proof, .. }) => {
                assert_eq!(*proof, valid);
                finalized_count += 1;
            }
            _ => {}
        }
    }
    finalized_count
}

#[test]
fn mutated_packets_cause_no_panic_and_finalize_only_the_valid_certificate() {
    let mut finalized_count = 0;
    for seed in 0..200 {
        let (mut harness, mut random) = (Harness::new(1), ChaCha8Rng::seed_from_u64(seed));
        let packets = create_packets(&harness);
        let observer = NodeIndex(NODE_COUNT as u32);
        let senders = [harness.ranking[0], harness.ranking[2], observer];
        for _ in 0..600 {
            let packet = mutate_packet(packets.choose(&mut random).unwrap(), &mut random);
            if let Ok(message) = ControlMessage::from_ssz_bytes(&packet.body) {
                assert_eq!(message.as_ssz_bytes(), packet.body);
            }
            harness.pass_input(ReplicaInput::Packet(*senders.choose(&mut random).unwrap(), packet));
            harness.run_until(harness.replica.context.now() + 10);
            finalized_count += answer_outputs(&mut harness);
        }
        assert!(harness.replica.locks.get_verified_progress().lock_round <= Round(2));
    }
    assert!(finalized_count > 20, "{finalized_count} seeds pulled the valid certificate");
}
