//! The fallbacks of R11 in very large validator sets.
#![cfg(test)]

use slotfin_consensus::Tally;
use slotfin_types::*;

#[test]
#[should_panic(expected = "a quorum of raw votes is no certificate: TooLarge")]
fn known_issue_raw_votes_of_300000_validators_form_a_certificate() {
    let membership = Membership::from_hosts(1, (0..300_000).map(|_| (NodeIndex(0), 1)));
    let target = Checkpoint { round: Round(2), root: Hash([1; 32]) };
    let votes = PartialCertificate {
        vote: Vote { source: Checkpoint::default(), target },
        signers: (0..200_000).collect(),
        signatures: Signatures::Raw(vec![BlsSignature::default(); 200_000]),
    };
    let justified = Certificate { pieces: vec![votes] }.get_justified(&membership);
    assert_eq!(justified.expect("a quorum of raw votes is no certificate"), target);
}

/// The liars hold the honest signatures singly. Each of their proofs adds one signer more than any
/// honest leaf still does, and 85 liars may send 24 proofs each.
#[test]
fn overlapping_proofs_do_not_block_a_certificate() {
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
