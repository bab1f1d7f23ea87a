//! The fallback to raw votes (R11) in a very large validator set.
#![cfg(test)]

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
