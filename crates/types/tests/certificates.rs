//! The size limits of certificates, and their minimization.
#![cfg(test)]

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_types::*;
use ssz::Encode as _;

const VOTE: Vote = Vote {
    source: Checkpoint { round: Round(2), root: Hash([1; 32]) },
    target: Checkpoint { round: Round(4), root: Hash([2; 32]) },
};

fn create_membership(node_count: usize, validator_count: usize) -> Membership {
    let hosts = (0..validator_count).map(|index| index * node_count / validator_count);
    Membership::from_hosts(node_count, hosts.map(|host| (NodeIndex(host as u32), 1)))
}

fn create_signature(signer: usize) -> BlsSignature {
    BlsSignature([signer as u8; 48])
}

fn create_votes(signers: impl IntoIterator<Item = usize>) -> PartialCertificate {
    let signers = Bitfield::from_iter(signers);
    let signatures = Signatures::Raw(signers.iter().map(create_signature).collect());
    PartialCertificate { vote: VOTE, signers, signatures }
}

/// Each signer has a repeat of `extra_count`, if that is given.
fn create_proof(
    signers: impl IntoIterator<Item = usize>,
    extra_count: Option<u32>,
) -> PartialCertificate {
    let signers = Bitfield::from_iter(signers);
    let create_repeat =
        |index| Some(Repeat { validator: ValidatorIndex(index as u32), extra_count: extra_count? });
    let repeats = signers.iter().filter_map(create_repeat).collect();
    let proof = Proof { depth: 1, signature: BlsSignature::default(), repeats };
    PartialCertificate { vote: VOTE, signers, signatures: Signatures::Proof(proof) }
}

#[test]
fn a_certificate_that_exceeds_a_packet_is_invalid_and_minimizes_to_one_piece() {
    let membership = create_membership(16, 4_096);
    let pieces = (3_000..3_354).map(|end| create_proof(0..end, Some(0))).collect();
    let certificate = Certificate { pieces };
    assert!(certificate.ssz_bytes_len() > Packet::MAX_BODY_BYTES);
    let error = CertificateError::TooLarge { unit: "pieces", count: 354, limit: 80 };
    assert_eq!(certificate.get_justified(&membership), Err(error));
    assert_eq!(certificate.get_finalized(&membership), None);
    let finality = certificate.minimize(&membership).unwrap().get_finality().unwrap();
    assert_eq!(finality.checkpoint, VOTE.source);
    assert_eq!(finality.certificate.pieces, [create_proof(0..3_353, None)]);
}

#[test]
fn the_leaves_or_raw_votes_of_all_hosts_are_within_the_limits() {
    for (node_count, validator_count) in
        [(1, 1), (16, 4_096), (4_096, 4_096), (4, 65_536), (256, 65_536)]
    {
        let membership = create_membership(node_count, validator_count);
        let groups =
            membership.iter_nodes().flat_map(|node| membership.get_validators(node).chunks(256));
        let (leaves, votes): (Vec<_>, Vec<_>) = groups
            .map(|group| group.iter().map(|validator| validator.to_usize()))
            .map(|signers| (create_proof(signers.clone(), Some(1)), create_votes(signers)))
            .unzip();
        for pieces in [leaves, votes] {
            assert_eq!(Certificate { pieces }.get_finalized(&membership), Some(VOTE.source));
        }
    }
}

#[test]
fn the_largest_handover_and_a_part_of_its_block_fit_a_packet() {
    let signature_bytes = 2 * Genesis::MAX_NODES * <NodeSignature as ssz::Encode>::ssz_fixed_len();
    let handover_bytes = Packet::MAX_BODY_BYTES + Change::MAX_BYTES + signature_bytes;
    assert!(handover_bytes + (512 << 10) <= Packet::MAX_CHAIN_BODY_BYTES);
}

#[test]
fn selection_prefers_honest_pieces_to_large_ones_that_each_add_one_signer() {
    let membership = create_membership(16, 4_096);
    let faulty = (2_611..2_731).map(|signer| create_proof((0..2_611).chain([signer]), None));
    let pieces = Vec::from_iter(faulty.chain([create_proof(3_840..4_096, None)]));
    assert_eq!(Certificate::select_quorum(&membership, &pieces).pieces.len(), 2);
    let single_votes = Vec::from_iter((0..4_096).map(|signer| create_votes([signer])));
    assert_eq!(Certificate::select_quorum(&membership, &single_votes).pieces.len(), 6);
}

#[test]
fn minimization_keeps_the_checkpoints_and_invents_no_signature() {
    let (mut rng, membership) = (ChaCha8Rng::seed_from_u64(1), create_membership(4, 48));
    let mut finalizing_count = 0;
    for _ in 0..2_000 {
        let (mut certificate, mut covered) = (Certificate::default(), Bitfield::default());
        let signer_count = rng.random_range(32..=48);
        while covered.len() < signer_count {
            let signers =
                Vec::from_iter((0..rng.random_range(1..20)).map(|_| rng.random_range(0..48)));
            let mut piece = match rng.random_range(0..3) {
                0 => create_votes(signers),
                kind => create_proof(signers, (kind == 1).then_some(1)),
            };
            if rng.random_ratio(1, 4) {
                // Validators 0 to 14 are faulty.
                piece = create_votes(0..rng.random_range(1..16));
                piece.vote.source.root.0[0] ^= 1;
            }
            if !piece.signers.is_subset(&covered) {
                covered.insert_all(&piece.signers);
                certificate.pieces.push(piece);
            }
        }
        let true_pieces = certificate.pieces.iter().filter(|piece| piece.vote == VOTE);
        let is_finalizing =
            Bitfield::from_iter(true_pieces.flat_map(|piece| piece.signers.iter())).len() >= 32;
        finalizing_count += usize::from(is_finalizing);
        let minimal = certificate.minimize(&membership).unwrap();
        for result in [&minimal, &minimal.get_certificate().minimize(&membership).unwrap()] {
            assert_eq!(result.get_target(), VOTE.target);
            assert_eq!(result.get_finalizing_vote() == Some(VOTE), is_finalizing);
        }
        for piece in &minimal.get_certificate().pieces {
            assert!(!is_finalizing || piece.vote == VOTE);
            if piece.get_depth().is_some() {
                assert!(certificate.pieces.contains(piece));
                continue;
            }
            assert_eq!(piece.signatures, create_votes(piece.signers.iter()).signatures);
            let inputs = certificate
                .pieces
                .iter()
                .filter(|input| input.vote == piece.vote && input.get_depth().is_none());
            assert!(
                piece.signers.is_subset(&inputs.flat_map(|input| input.signers.iter()).collect())
            );
        }
    }
    assert!((500..1_900).contains(&finalizing_count), "{finalizing_count}");
}
