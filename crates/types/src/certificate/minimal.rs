//! Selects the pieces that a quorum needs, so that no signer decides the size of a certificate.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    sync::Arc,
};

use ssz::Encode as _;

use crate::{
    Bitfield, BlsSignature, Certificate, CertificateError, CertifiedCheckpoint, Checkpoint,
    Membership, PartialCertificate, RAW_VOTE_BYTES, Signatures, Stake, Vote,
};

/// Raw votes are regrouped into pieces of this size, which are verified in parallel.
const RAW_VOTES_PER_PIECE: usize = 512;

/// A certificate without unnecessary pieces, with what its quorum signed. Only
/// [`Certificate::minimize`] creates one.
#[derive(Clone, Debug)]
pub struct MinimalCertificate {
    certificate: Arc<Certificate>,
    target: Checkpoint,
    finalizing_vote: Option<Vote>,
}

impl MinimalCertificate {
    /// The pieces.
    pub fn get_certificate(&self) -> &Arc<Certificate> {
        &self.certificate
    }

    /// The target that a quorum signed.
    pub fn get_target(&self) -> Checkpoint {
        self.target
    }

    /// The finalizing vote message that a quorum signed (R4).
    pub fn get_finalizing_vote(&self) -> Option<Vote> {
        self.finalizing_vote
    }

    /// The certificate as a finality proof, if it is one.
    pub fn get_finality(&self) -> Option<CertifiedCheckpoint> {
        let checkpoint = self.finalizing_vote?.source;
        Some(CertifiedCheckpoint { checkpoint, certificate: self.certificate.clone() })
    }
}

impl Certificate {
    /// Drops what the quorum does not need. A finality proof keeps only its finalizing vote. The
    /// result proves the same checkpoints, and its signatures are valid if those of `self` are.
    ///
    /// Accepts any size, so call [`Certificate::check_limits`] first on a peer's data.
    pub fn minimize(
        &self,
        membership: &Membership,
    ) -> Result<MinimalCertificate, CertificateError> {
        let find_quorum = |certificate: &Self| {
            let target = certificate.find_quorum_target(membership)?;
            Ok((target, certificate.find_finalizing_vote(membership)))
        };
        let (target, finalizing_vote) = find_quorum(self)?;
        let is_candidate =
            |piece: &PartialCertificate| finalizing_vote.is_none_or(|vote| piece.vote == vote);
        let selected =
            Self::select_quorum(membership, self.pieces.iter().filter(|piece| is_candidate(piece)));
        let is_better = (selected.ssz_bytes_len() < self.ssz_bytes_len()
            || !self.pieces.iter().all(is_candidate))
            && find_quorum(&selected) == Ok((target, finalizing_vote))
            && (Self::check_limits(membership, &selected.pieces).is_ok()
                || Self::check_limits(membership, &self.pieces).is_err());
        let certificate = Arc::new(if is_better { selected } else { self.clone() });
        Ok(MinimalCertificate { certificate, target, finalizing_vote })
    }

    /// A small certificate from the well-formed `pieces`, which have one target and a quorum.
    pub fn select_quorum<'a>(
        membership: &Membership,
        pieces: impl IntoIterator<Item = &'a PartialCertificate>,
    ) -> Self {
        let pieces = Vec::from_iter(pieces);
        let smallest = Self::select_by_cost(membership, &pieces, |piece| {
            piece.get_wire_bytes() + RAW_VOTE_BYTES * (1 + piece.count_entries())
        });
        if Self::check_limits(membership, &smallest.pieces).is_ok() {
            return smallest;
        }
        // Single votes of large validators take the fewest bytes, but each source needs a piece.
        let [max_piece_count, max_entry_count] = Self::compute_count_limits(membership);
        let get_cost =
            |piece: &PartialCertificate| max_entry_count + max_piece_count * piece.count_entries();
        let fewest = Self::select_by_cost(membership, &pieces, get_cost);
        if Self::check_limits(membership, &fewest.pieces).is_ok() {
            return fewest;
        }
        // Overlapping proofs can each rank just above the honest pieces in any greedy cover.
        select_by_host_ranges(membership, &pieces)
            .map(|selected| Self::select_by_cost(membership, &selected, get_cost))
            .filter(|certificate| Self::check_limits(membership, &certificate.pieces).is_ok())
            .unwrap_or(fewest)
    }

    fn select_by_cost(
        membership: &Membership,
        pieces: &[&PartialCertificate],
        get_cost: impl Fn(&PartialCertificate) -> usize,
    ) -> Self {
        let (mut selected, stake) = select_by_added_stake(membership, pieces, get_cost);
        remove_unnecessary_pieces(membership, &mut selected, stake);
        let (mut pieces, mut signers) = (Vec::new(), Bitfield::default());
        let mut raw_votes = BTreeMap::<Vote, Vec<(usize, BlsSignature)>>::new();
        for piece in selected.into_iter().rev() {
            match piece.signatures.clone() {
                Signatures::Proof(mut proof) => {
                    proof.repeats.retain(|repeat| repeat.extra_count > 0);
                    signers.insert_all(&piece.signers);
                    let (signers, signatures) = (piece.signers.clone(), Signatures::Proof(proof));
                    pieces.push(PartialCertificate { vote: piece.vote, signers, signatures });
                }
                Signatures::Raw(signatures) => raw_votes.entry(piece.vote).or_default().extend(
                    (piece.signers.iter().zip(signatures))
                        .filter(|(signer, _)| signers.insert(*signer)),
                ),
            }
        }
        for (vote, mut entries) in raw_votes {
            entries.sort_by_key(|(signer, _)| *signer);
            pieces.extend(entries.chunks(RAW_VOTES_PER_PIECE).map(|chunk| PartialCertificate {
                vote,
                signers: chunk.iter().map(|(signer, _)| *signer).collect(),
                signatures: Signatures::Raw(
                    chunk.iter().map(|(_, signature)| *signature).collect(),
                ),
            }));
        }
        Self { pieces }
    }
}

/// Greedy set cover: takes the piece with the most new stake for its cost, until there is a quorum.
/// Returns the pieces and their stake. A rank only falls, so it is updated when its piece is first.
fn select_by_added_stake<'a>(
    membership: &Membership,
    pieces: &[&'a PartialCertificate],
    get_cost: impl Fn(&PartialCertificate) -> usize,
) -> (Vec<&'a PartialCertificate>, Stake) {
    let (mut selected, mut signers, mut stake) = (Vec::new(), Bitfield::default(), Stake(0));
    let mut ranking: BinaryHeap<_> =
        (0..pieces.len()).map(|index| (u128::MAX, Reverse(index))).collect();
    while !membership.is_quorum(stake)
        && let Some((previous_rank, Reverse(index))) = ranking.pop()
    {
        let piece = pieces[index];
        let added_stake = membership.sum_validator_stake(&piece.signers.difference(&signers));
        let rank = (u128::from(added_stake.0) << 64) / get_cost(piece) as u128;
        if rank == previous_rank {
            signers.insert_all(&piece.signers);
            stake = stake + added_stake.0;
            selected.push(piece);
        } else if rank > 0 {
            ranking.push((rank, Reverse(index)));
        }
    }
    (selected, stake)
}

/// Covers each host's ranked validators with the fewest ranges that each lie in one piece without
/// repeats, and takes the ranges with the most stake. `None` if all of them are no quorum.
///
/// Honest pieces consist of such ranges, and the greedy cover of an interval is optimal. So no other
/// piece can raise the count above the number of ranges that an honest quorum needs.
fn select_by_host_ranges<'a>(
    membership: &Membership,
    pieces: &[&'a PartialCertificate],
) -> Option<Vec<&'a PartialCertificate>> {
    let usable_indexes =
        Vec::from_iter((0..pieces.len()).filter(|index| !pieces[*index].has_repeats()));
    let mut signers = Bitfield::default();
    usable_indexes.iter().for_each(|index| signers.insert_all(&pieces[*index].signers));
    let mut ranges = Vec::<(Stake, usize)>::new();
    for host in membership.iter_nodes() {
        // The pieces that contain all of the last range.
        let mut piece_indexes = Vec::new();
        let validators = membership.rank_validators(host).into_iter();
        for validator in validators.filter(|validator| signers.contains(validator.to_usize())) {
            let has_signer = |index: &usize| pieces[*index].signers.contains(validator.to_usize());
            let mut stake = membership.get_validator_stake(validator);
            piece_indexes.retain(has_signer);
            if piece_indexes.is_empty() {
                piece_indexes.extend(usable_indexes.iter().copied().filter(has_signer));
            } else {
                stake = ranges.pop()?.0 + stake.0;
            }
            ranges.push((stake, piece_indexes[0]));
        }
    }
    ranges.sort_by_key(|(stake, _)| Reverse(*stake));
    let (mut selected_indexes, mut stake) = (Bitfield::default(), Stake(0));
    for (range_stake, piece_index) in ranges {
        selected_indexes.insert(piece_index);
        stake = stake + range_stake.0;
        if membership.is_quorum(stake) {
            return Some(selected_indexes.iter().map(|index| pieces[index]).collect());
        }
    }
    None
}

/// Sorts `pieces`, whose signers hold `stake`, with the least merged first. Then removes each one
/// without which the rest are a quorum.
fn remove_unnecessary_pieces(
    membership: &Membership,
    pieces: &mut Vec<&PartialCertificate>,
    mut stake: Stake,
) {
    let mut piece_counts = vec![0u32; membership.validator_count()];
    for signer in pieces.iter().flat_map(|piece| piece.signers.iter()) {
        piece_counts[signer] += 1;
    }
    pieces.reverse();
    pieces.sort_by_key(|piece| piece.get_depth());
    pieces.retain(|piece| {
        let unique_signers = piece.signers.iter().filter(|signer| piece_counts[*signer] == 1);
        let remaining_stake = stake - membership.sum_validator_stake(&unique_signers.collect()).0;
        let is_necessary = !membership.is_quorum(remaining_stake);
        if !is_necessary {
            stake = remaining_stake;
            piece.signers.iter().for_each(|signer| piece_counts[signer] -= 1);
        }
        is_necessary
    });
}
