//! Changes and handovers with placeholder signatures, for code that checks only their structure.

use std::sync::Arc;

use slotfin_types::*;

/// Makes `change` one of the epoch of `spec`, which all members approve and accept.
pub fn sign_change(spec: &ChainSpec, change: Change) -> Arc<SignedChange> {
    let change = Change { chain_id: spec.chain_id, epoch: spec.epoch, ..change };
    let list_signatures = |set: &ValidatorSet| {
        set.iter_members()
            .map(|(node, _)| NodeSignature { node, signature: Default::default() })
            .collect()
    };
    let acceptances = list_signatures(&change.compute_next_set(spec).unwrap());
    Arc::new(SignedChange { change, approvals: list_signatures(&spec.set), acceptances })
}

/// The spec of the epoch after the terminal `block`.
pub fn end_epoch(spec: &ChainSpec, block: &Block) -> Arc<ChainSpec> {
    let source = Checkpoint {
        round: spec.epoch.get_vote_round(block.header.slot),
        root: block.header.compute_root(),
    };
    let partial = PartialCertificate {
        vote: Vote { source, target: Checkpoint { round: source.round + 1, ..source } },
        signers: (0..spec.set.validators.len()).collect(),
        signatures: Signatures::Raw(vec![Default::default(); spec.set.validators.len()]),
    };
    let handover = Handover {
        change: block.change.as_deref().unwrap().clone(),
        merkle_branch: merkle::build_branch(block.compute_leaves(), block.payments.len()),
        header: block.header,
        finality_proof: Certificate { pieces: vec![partial] },
    };
    Arc::new(spec.apply_handover(Arc::new(handover)).unwrap())
}

/// `block` with `signed` as its last leaf.
pub fn append_change(block: &Block, signed: Arc<SignedChange>) -> Arc<Block> {
    let mut block = Block { change: Some(signed), ..block.clone() };
    block.header.payment_count += 1;
    block.header.payments_root = merkle::compute_root(block.compute_leaves());
    Arc::new(block)
}
