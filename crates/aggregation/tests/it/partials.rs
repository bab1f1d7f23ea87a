//! Networks and partials with placeholder signatures: all zero is valid, anything else is not.

use std::sync::Arc;

use slotfin_types::{
    Bitfield, BlsSignature, ChainSpec, Checkpoint, Genesis, Hash, JobShape, NodeIndex,
    PartialCertificate, Proof, ProverProfile, Round, Signatures, Verified, Vote,
};

/// `validators` holds each validator's host and stake.
pub fn make_spec(
    node_count: usize,
    validators: impl Iterator<Item = (usize, u64)>,
    prover_profile: ProverProfile,
) -> Arc<ChainSpec> {
    let validators = validators.map(|(host, stake)| (NodeIndex(host as u32), stake));
    let genesis = Genesis { prover_profile, ..Genesis::without_keys(node_count, validators) };
    Arc::new(ChainSpec::new(genesis).expect("the genesis is valid"))
}

/// Equal stakes, evenly placed, under the reference profile.
pub fn make_even_spec(validator_count: usize, node_count: usize) -> Arc<ChainSpec> {
    let validators = (0..validator_count).map(|index| (index % node_count, 1));
    make_spec(node_count, validators, ProverProfile::Reference)
}

pub fn make_vote(round: Round, fork: u8) -> Vote {
    let root = Hash([fork; 32]);
    let source = Checkpoint { round: (round - 1).to_slot().to_vote_round(), root };
    Vote { source, target: Checkpoint { round, root } }
}

pub fn sign_votes(spec: &ChainSpec, node_index: usize, vote: Vote) -> Verified<PartialCertificate> {
    let validators = spec.membership.get_validators(NodeIndex(node_index as u32));
    Verified::assume_verified(PartialCertificate {
        vote,
        signers: validators.iter().map(|validator| validator.to_usize()).collect(),
        signatures: Signatures::Raw(vec![BlsSignature::default(); validators.len()]),
    })
}

pub fn merge_partials(inputs: &[Verified<PartialCertificate>]) -> Verified<PartialCertificate> {
    let (vote, mut signers) = (inputs[0].vote, Bitfield::default());
    for input in inputs {
        assert_eq!(input.vote, vote, "a proof covers one message");
        signers.insert_all(&input.signers);
    }
    let depth = JobShape::from_inputs(inputs.iter().map(|input| &**input)).depth;
    let proof = Proof { depth, signature: BlsSignature::default(), repeats: Vec::new() };
    Verified::assume_verified(PartialCertificate {
        vote,
        signers,
        signatures: Signatures::Proof(proof),
    })
}

/// A proof that fails verification. Each nonzero `variant` gives another one.
pub fn make_invalid_proof(vote: Vote, signers: Bitfield, variant: u8) -> PartialCertificate {
    let proof = Proof { depth: 1, signature: BlsSignature([variant; 48]), repeats: Vec::new() };
    PartialCertificate { vote, signers, signatures: Signatures::Proof(proof) }
}

pub fn verify_partial(partial: PartialCertificate) -> Option<Verified<PartialCertificate>> {
    let signatures = match &partial.signatures {
        Signatures::Raw(signatures) => signatures.as_slice(),
        Signatures::Proof(proof) => std::slice::from_ref(&proof.signature),
    };
    let is_valid = signatures.iter().all(|signature| *signature == BlsSignature::default());
    is_valid.then(|| Verified::assume_verified(partial))
}
