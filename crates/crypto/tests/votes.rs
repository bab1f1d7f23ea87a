//! Soundness and cost of votes, proofs, proposals and proofs of possession.
#![cfg(test)]

mod support;

use std::{
    sync::{Arc, Barrier, mpsc},
    thread,
    time::Duration,
};

use blst::min_sig::Signature;
use rand::{Rng, SeedableRng, rngs::StdRng};
use slotfin_crypto::{
    EpochKeys, KeyError, Prover, StandInProver, ValidatorKeys, get_thread_cpu_time,
};
use slotfin_types::{
    BlockHeader, BlsSignature, Certificate, ChainSpec, Epoch, NodeIndex, PartialCertificate, Proof,
    Proposal, ProverProfile, Roster, Round, Signatures, Verified,
};
use support::{Network, VOTE};

fn create_prover(network: &Network, profile: ProverProfile) -> StandInProver {
    let keys = ValidatorKeys::new(&network.spec).unwrap();
    StandInProver::new(
        Arc::new(EpochKeys::new(Arc::new(network.spec.clone()).into(), keys)),
        profile,
    )
}

fn prove_nodes(
    network: &Network,
    prover: &StandInProver,
    nodes: &[u32],
) -> Verified<PartialCertificate> {
    let inputs: Vec<_> = nodes.iter().map(|node| network.sign_votes(*node)).collect();
    prover.prove_votes(&inputs, 1.0).unwrap()
}

fn get_proof(partial: &mut PartialCertificate) -> &mut Proof {
    let Signatures::Proof(proof) = &mut partial.signatures else { panic!("expected a proof") };
    proof
}

fn get_signatures(partial: &mut PartialCertificate) -> &mut Vec<BlsSignature> {
    let Signatures::Raw(signatures) = &mut partial.signatures else { panic!("expected raw votes") };
    signatures
}

fn encode_infinity<const N: usize>() -> [u8; N] {
    std::array::from_fn(|index| if index == 0 { 0xc0 } else { 0 })
}

#[test]
fn overlapping_children_and_raw_votes_merge_into_a_valid_proof() {
    let network = Network::new(5, 3);
    let prover = create_prover(&network, ProverProfile::Test);
    let leaves = [[0, 1], [1, 2], [1, 3]].map(|nodes| prove_nodes(&network, &prover, &nodes));
    let left = prover.prove_votes(&leaves[..2], 1.0).unwrap();
    let right = prover.prove_votes(&leaves[1..], 1.0).unwrap();
    let inputs = [network.sign_votes(1), left, right, network.sign_votes(4)];
    let root = prover.prove_votes(&inputs, 1.0).unwrap();
    assert_eq!((root.signers.len(), root.get_depth()), (15, Some(2)));
    assert_eq!(prover.verify_partial((*root).clone()), Some(root.clone()));

    let mut miscounted = root.into_inner();
    get_proof(&mut miscounted).repeats[0].extra_count -= 1;
    assert_eq!(prover.verify_partial(miscounted), None);
}

#[test]
fn altered_proofs_are_rejected() {
    let network = Network::new(2, 3);
    let prover = create_prover(&network, ProverProfile::Test);
    let valid = prove_nodes(&network, &prover, &[0]).into_inner();
    let is_accepted_after = |alter_partial: fn(&mut PartialCertificate)| {
        let mut partial = valid.clone();
        alter_partial(&mut partial);
        prover.verify_partial(partial).is_some()
    };
    assert!(is_accepted_after(|_| ()));
    assert!(!is_accepted_after(|partial| _ = partial.signers.insert(4)), "claims a non-signer");
    assert!(!is_accepted_after(|partial| _ = partial.signers.insert(6)), "claims an unknown index");
    assert!(!is_accepted_after(|partial| partial.signers.remove(0)));
    assert!(!is_accepted_after(|partial| partial.vote.target.round = Round(4)));
    assert!(!is_accepted_after(|partial| get_proof(partial).signature.0 = encode_infinity()));
}

#[test]
fn swapped_signatures_with_a_correct_sum_are_removed() {
    let network = Network::new(1, 16);
    let keys = ValidatorKeys::new(&network.spec).unwrap();
    for (left, right) in [(0, 1), (2, 13), (7, 8)] {
        let mut partial = network.sign_votes(0).into_inner();
        assert!(keys.verify_certificate_signatures(&Certificate { pieces: vec![partial.clone()] }));
        get_signatures(&mut partial).swap(left, right);
        let valid = keys.verify_partial(partial.clone()).unwrap();
        assert_eq!(valid.signers, (0..16).filter(|index| ![left, right].contains(index)).collect());
        assert!(!keys.verify_certificate_signatures(&Certificate { pieces: vec![partial] }));
    }
}

#[test]
fn corrupt_signatures_are_removed_and_the_rest_kept() {
    let network = Network::new(1, 4);
    let keys = ValidatorKeys::new(&network.spec).unwrap();
    let mut generator = StdRng::seed_from_u64(1);
    let mut outside_subgroup_count = 0;
    for _ in 0..100 {
        let mut partial = network.sign_votes(0).into_inner();
        let signer = generator.random_range(0..4);
        let bytes = &mut get_signatures(&mut partial)[signer].0;
        bytes[generator.random_range(0..48)] ^= generator.random_range(1..=255);
        let point = Signature::uncompress(bytes);
        outside_subgroup_count += usize::from(point.is_ok_and(|point| !point.subgroup_check()));
        let valid = keys.verify_partial(partial).unwrap();
        assert_eq!(valid.signers, (0..4).filter(|index| *index != signer).collect());
    }
    assert!(outside_subgroup_count > 10);
}

#[test]
fn inflated_multiplicities_never_make_a_merge_invalid() {
    let network = Network::new(81, 1);
    let prover = create_prover(&network, ProverProfile::Test);
    let mut inflated = prove_nodes(&network, &prover, &[0]);
    for level in 0..40 {
        let children = [1, 2].map(|offset| {
            let inputs = [inflated.clone(), network.sign_votes(2 * level + offset)];
            prover.prove_votes(&inputs, 1.0).unwrap()
        });
        let merged = prover.prove_votes(&children, 1.0).unwrap();
        inflated = prover.verify_partial(merged.into_inner()).unwrap();
    }
    assert_eq!(get_proof(&mut inflated.into_inner()).repeats[0].extra_count, u32::MAX);
}

#[test]
fn different_vote_messages_are_not_merged() {
    let network = Network::new(2, 1);
    let prover = create_prover(&network, ProverProfile::Test);
    let mut other_vote = VOTE;
    other_vote.target.round = Round(4);
    let other_partial = network.secrets[1].sign_votes(&network.spec, NodeIndex(1), other_vote);
    assert_eq!(prover.prove_votes(&[network.sign_votes(0), other_partial], 1.0), None);
    assert_eq!(prover.prove_votes(&[], 1.0), None);
}

#[test]
fn jobs_use_at_least_their_modelled_cpu_time() {
    let network = Network::new(1, 2);
    let prover = create_prover(&network, ProverProfile::LeanVm);
    let inputs = [network.sign_votes(0)];
    for (slowdown, expected_ms) in [(1.0, 75 + 22), (2.0, 150 + 22), (0.1, 75 + 22)] {
        let started = get_thread_cpu_time();
        prover.verify_partial(prover.prove_votes(&inputs, slowdown).unwrap().into_inner()).unwrap();
        assert!((get_thread_cpu_time() - started).as_millis() >= expected_ms);
    }
}

#[test]
fn a_proposal_verifies_only_for_its_signer() {
    let network = Network::new(2, 2);
    let keys = ValidatorKeys::new(&network.spec).unwrap();
    for proposer in 0..3 {
        let header = BlockHeader { proposer: NodeIndex(proposer), ..BlockHeader::default() };
        let proposal =
            Proposal { header, lock: VOTE.source, roster: Roster::default(), manifest: vec![] };
        let signed = network.secrets[1].sign_proposal(&network.spec.chain_id, proposal).unwrap();
        assert_eq!(keys.verify_proposal(signed.into_inner()).is_some(), proposer == 1);
    }
}

#[test]
fn an_invalid_genesis_key_is_named() {
    let mut genesis = Network::new(1, 70).spec.genesis;
    genesis.validators[66].proof_of_possession = genesis.validators[0].proof_of_possession;
    let result = ValidatorKeys::new(&ChainSpec::new(genesis.clone()).unwrap());
    assert!(matches!(result, Err(KeyError::InvalidProofOfPossession(66, _))));
    genesis.validators[3].public_key.0 = encode_infinity();
    let result = ValidatorKeys::new(&ChainSpec::new(genesis).unwrap());
    assert!(matches!(result, Err(KeyError::InvalidPublicKey(3, _))));
}

#[test]
fn secrets_match_only_their_own_node() {
    let network = Network::new(2, 2);
    assert_eq!(network.secrets[0].check_validators(&network.spec, NodeIndex(0)), Ok(()));
    assert!(network.secrets[0].check_validators(&network.spec, NodeIndex(1)).is_err());
    assert!(network.secrets[0].check_validators(&network.spec, NodeIndex(2)).is_err());
}

#[test]
fn signatures_that_cancel_give_no_proof() {
    const SIGN_FLAG: u8 = 0x20;
    let network = Network::new(1, 2);
    let mut partial = network.sign_votes(0).into_inner();
    // The signature of the negated key.
    let signatures = get_signatures(&mut partial);
    signatures[1] = signatures[0];
    signatures[1].0[0] ^= SIGN_FLAG;
    let prover = create_prover(&network, ProverProfile::Test);
    assert_eq!(prover.prove_votes(&[Verified::assume_verified(partial)], 1.0), None);
}

/// A rayon worker that waits inside the initializer of an epoch's keys steals other jobs, which may
/// need the same keys.
#[test]
fn the_keys_of_another_epoch_are_decoded_without_a_rayon_worker() {
    let network = Network::new(2, 8);
    let mut later_spec = network.spec.clone();
    later_spec.epoch = Epoch(1);
    let later_keys = ValidatorKeys::new(&later_spec).unwrap();
    let keys = EpochKeys::new(Arc::new(network.spec.clone()).into(), later_keys);
    let votes = PartialCertificate::clone(&network.sign_votes(0));

    let barrier = Arc::new(Barrier::new(rayon::current_num_threads() + 1));
    let worker_barrier = barrier.clone();
    rayon::spawn_broadcast(move |_| {
        worker_barrier.wait();
        worker_barrier.wait();
    });
    barrier.wait();
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(keys.verify_partial(votes).is_some()));
    let result = receiver.recv_timeout(Duration::from_secs(60));
    barrier.wait();
    assert_eq!(result, Ok(true));
}
