//! What liars with less than a third of stake can still do.
#![cfg(test)]

use slotfin_consensus::{Tally, rerank_proposers};
use slotfin_types::*;

/// The liars hold the honest signatures singly. Each of their proofs adds one signer more than any
/// honest leaf still does, and 85 liars may send 24 proofs each.
#[test]
#[should_panic(expected = "a quorum of honest leaves gives no certificate")]
fn known_issue_overlapping_proofs_do_not_block_a_certificate() {
    const LEAF_SIZE: usize = 256;
    const HONEST_COUNT: usize = 171;
    let hosts = (0..256 * LEAF_SIZE).map(|index| (NodeIndex((index / LEAF_SIZE) as u32), 1));
    let membership = Membership::from_hosts(256, hosts);
    let target = Checkpoint { round: Round(4), root: Hash([1; 32]) };
    let create_proof = |signers: Bitfield| {
        let proof = Proof { depth: 0, signature: BlsSignature::default(), repeats: Vec::new() };
        let vote = Vote { source: Checkpoint::default(), target };
        Verified::assume_verified(PartialCertificate {
            vote,
            signers,
            signatures: Signatures::Proof(proof),
        })
    };
    // The last honest leaf completes the quorum.
    let known_count = HONEST_COUNT - 1;
    let mut signers = (0..known_count * LEAF_SIZE)
        .map(|index| index % known_count * LEAF_SIZE + index / known_count);
    let (mut tally, mut proof_count) = (Tally::default(), 0);
    while signers.len() > 0 {
        let signer_count = signers.len().div_ceil(known_count) + 1;
        tally.add_partial(&membership, create_proof(signers.by_ref().take(signer_count).collect()));
        proof_count += 1;
    }
    assert!(proof_count <= 85 * 24);
    let certificate = (0..HONEST_COUNT).find_map(|host| {
        tally.add_partial(
            &membership,
            create_proof((host * LEAF_SIZE..(host + 1) * LEAF_SIZE).collect()),
        )
    });
    assert!(certificate.is_some(), "a quorum of honest leaves gives no certificate");
}

#[test]
#[should_panic(expected = "the proposer of the lock's block can choose the next proposers")]
fn known_issue_a_proposer_cannot_steer_the_ranking_after_a_split() {
    let validators = (0..16).map(|index| (NodeIndex(index), 1));
    let spec = ChainSpec::new(Genesis::without_keys(16, validators)).unwrap();
    let is_steered = (0..1_000u32).any(|variant| {
        let payments_root = hash_parts(&[&variant.to_le_bytes()]);
        let root = BlockHeader { payments_root, ..BlockHeader::default() }.compute_root();
        rerank_proposers(&spec, Slot(3), root)[..3].iter().all(|proposer| proposer.0 < 5)
    });
    assert!(!is_steered, "the proposer of the lock's block can choose the next proposers");
}
