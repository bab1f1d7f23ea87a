//! Proposes blocks with a wrong state root, and sends proofs that claim signers who did not sign.

use slotfin_core::{Effect, Work};
use slotfin_replica::{ReplicaInput, SignRequest};
use slotfin_types::{PartialCertificate, Proof, Signatures, UnixMs};

use crate::behavior::{Behavior, FaultyNode};

pub(crate) struct Invalid;

/// A proof that claims all validators, with the signature of the first among `votes`.
fn forge_proof(node: &FaultyNode, votes: &PartialCertificate) -> Option<PartialCertificate> {
    let Signatures::Raw(signatures) = &votes.signatures else { return None };
    let proof = Proof { depth: 1, signature: *signatures.first()?, repeats: Vec::new() };
    let signers = (0..node.spec.membership.validator_count()).collect();
    Some(PartialCertificate { vote: votes.vote, signers, signatures: Signatures::Proof(proof) })
}

impl Behavior for Invalid {
    fn rewrite_effect(
        &mut self,
        node: &FaultyNode,
        now: UnixMs,
        mut effect: Effect,
    ) -> Vec<Effect> {
        match &mut effect {
            Effect::Run(Work::Sign(_, SignRequest::Proposal(proposal))) => {
                proposal.header.parent_state_root.0[0] ^= 1;
            }
            Effect::Replica(ReplicaInput::VotesSigned(votes)) => {
                if let Some(forgery) = forge_proof(node, votes) {
                    return vec![node.broadcast_partial(now, &forgery), effect];
                }
            }
            _ => {}
        }
        vec![effect]
    }
}
