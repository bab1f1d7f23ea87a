//! Partial and complete certificates, with the justification and finalization rules (R3, R4).

mod minimal;

use std::{collections::BTreeMap, sync::Arc};

pub use minimal::MinimalCertificate;
use serde::{Deserialize, Serialize};
use ssz::Encode as _;
use ssz_derive::{Decode, Encode};
use utoipa::ToSchema;

use crate::{
    Bitfield, BlsSignature, Checkpoint, Epoch, Genesis, JobShape, Membership, PROOF_BYTES, Packet,
    ProverProfile, RAW_VOTE_BYTES, Stake, ValidatorIndex, Vote,
};

crate::define_list_limit!(piece_list, Certificate::MAX_PIECE_COUNT);
crate::define_list_limit!(repeat_list, Genesis::MAX_VALIDATORS);

/// A value whose signatures were checked, or that this node produced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    /// Marks `value` as verified. Only for verifiers, and for values built from verified parts.
    pub fn assume_verified(value: T) -> Self {
        Self(value)
    }

    /// The wrapped value.
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> std::ops::Deref for Verified<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.0
    }
}

/// A signer that an aggregate contains more than once, because its children overlapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema)]
pub struct Repeat {
    /// The signer.
    pub validator: ValidatorIndex,
    /// Occurrences beyond the first.
    pub extra_count: u32,
}

/// The output of a proving job.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema)]
pub struct Proof {
    /// 0 for a leaf, otherwise one more than the deepest child.
    pub depth: u8,
    /// The sum of the signers' signatures, with multiplicity.
    pub signature: BlsSignature,
    /// Multiplicities above one, in ascending validator order.
    #[ssz(with = "repeat_list")]
    pub repeats: Vec<Repeat>,
}

/// What shows that a partial's signers signed.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema)]
#[ssz(enum_behaviour = "union")]
#[serde(rename_all = "snake_case")]
#[schema(as = Evidence)]
pub enum Signatures {
    /// One signature for each signer, in ascending validator order.
    Raw(Vec<BlsSignature>),
    /// One proof for all signers.
    Proof(Proof),
}

/// One vote message with a set of its signers: raw votes or a proof. "Partial" for short.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema)]
#[schema(as = Piece)]
pub struct PartialCertificate {
    /// The signed message.
    pub vote: Vote,
    /// Validator indexes.
    pub signers: Bitfield,
    /// The signatures or the proof.
    #[serde(rename = "evidence")]
    pub signatures: Signatures,
}

impl PartialCertificate {
    /// The proof's depth; `None` for raw votes.
    pub fn get_depth(&self) -> Option<u8> {
        match &self.signatures {
            Signatures::Raw(_) => None,
            Signatures::Proof(proof) => Some(proof.depth),
        }
    }

    /// The size to which the partial is padded on the wire.
    pub fn get_wire_bytes(&self) -> usize {
        match &self.signatures {
            Signatures::Raw(signatures) => signatures.len() * RAW_VOTE_BYTES,
            Signatures::Proof(_) => PROOF_BYTES,
        }
    }

    /// Whether this is a proof that contains a signer more than once. Few such proofs can fill a
    /// certificate's limit on entries.
    pub fn has_repeats(&self) -> bool {
        matches!(&self.signatures, Signatures::Proof(proof) if !proof.repeats.is_empty())
    }

    /// The number of raw signatures or of repeats.
    fn count_entries(&self) -> usize {
        match &self.signatures {
            Signatures::Raw(signatures) => signatures.len(),
            Signatures::Proof(proof) => proof.repeats.len(),
        }
    }

    /// The modelled CPU time to verify the partial.
    pub fn estimate_verification_ms(&self, profile: ProverProfile) -> f64 {
        match &self.signatures {
            Signatures::Raw(signatures) => profile.estimate_vote_verification_ms(signatures.len()),
            Signatures::Proof(proof) => profile.estimate_proof_verification_ms(proof.depth),
        }
    }

    /// Checks everything except the signatures.
    pub fn is_well_formed(&self, validator_count: usize) -> bool {
        let are_signatures_consistent = match &self.signatures {
            Signatures::Raw(signatures) => signatures.len() == self.signers.len(),
            Signatures::Proof(Proof { repeats, .. }) => {
                repeats.is_sorted_by(|left, right| left.validator < right.validator)
                    && repeats
                        .iter()
                        .all(|repeat| self.signers.contains(repeat.validator.to_usize()))
            }
        };
        are_signatures_consistent
            && self.vote.is_well_formed()
            && !self.signers.is_empty()
            && self.signers.fits_within(validator_count)
    }
}

impl Verified<PartialCertificate> {
    /// One list of the raw votes of both partials, each with its own signature. `None` if either is a
    /// proof, or if their messages differ.
    pub fn concatenate_votes(&self, other: &Self) -> Option<Self> {
        let (Signatures::Raw(own), Signatures::Raw(added)) = (&self.signatures, &other.signatures)
        else {
            return None;
        };
        (self.vote == other.vote).then(|| {
            let votes: BTreeMap<_, _> =
                (self.signers.iter().zip(own)).chain(other.signers.iter().zip(added)).collect();
            let signers = votes.keys().copied().collect();
            let signatures = Signatures::Raw(votes.into_values().copied().collect());
            Self(PartialCertificate { vote: self.vote, signers, signatures })
        })
    }

    /// The raw votes of `signers`; a proof cannot be split, and is returned whole. `None` if the
    /// partial contains none of `signers`.
    pub fn select_signers(&self, signers: &Bitfield) -> Option<Self> {
        let signers =
            Some(self.signers.intersection(signers)).filter(|common| !common.is_empty())?;
        let Signatures::Raw(signatures) = &self.signatures else { return Some(self.clone()) };
        let selected = std::iter::zip(self.signers.iter(), signatures)
            .filter_map(|(signer, signature)| signers.contains(signer).then_some(*signature));
        let signatures = Signatures::Raw(selected.collect());
        Some(Self(PartialCertificate { vote: self.vote, signers, signatures }))
    }
}

impl JobShape {
    /// The shape of the job that merges `inputs`.
    pub fn from_inputs<'a>(inputs: impl IntoIterator<Item = &'a PartialCertificate>) -> Self {
        let mut shape = Self::default();
        for input in inputs {
            match input.get_depth() {
                None => shape.raw_votes += input.signers.len(),
                Some(depth) => {
                    shape.children += 1;
                    shape.signers_in_children += input.signers.len();
                    shape.depth = shape.depth.max(depth.saturating_add(1));
                }
            }
        }
        shape
    }
}

/// Why a set of partials justifies nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// There is no partial.
    #[error("the certificate has no pieces")]
    Empty,
    /// The partial at this index is malformed, has another target, or adds no signer.
    #[error("piece {0} is malformed, has another target than piece 0, or adds no signer")]
    InvalidPartial(usize),
    /// The signers' stake and the total stake.
    #[error("the signers hold stake {0} of {1}, less than two thirds")]
    NoQuorum(Stake, Stake),
    /// The certificate exceeds a limit of [`Certificate::check_limits`].
    #[error("the certificate has {count} {unit}, expected at most {limit}")]
    TooLarge {
        /// What is counted.
        unit: &'static str,
        /// The certificate's count.
        count: usize,
        /// The largest valid count.
        limit: usize,
    },
}

/// Partials for one target whose signers reach a quorum; each partial adds a signer to the ones
/// before it. A certificate that finalizes a checkpoint is a *finality proof*.
///
/// Its pieces may have different sources, so no single piece shows what it finalizes. The methods
/// here do not check signatures.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize, Deserialize, ToSchema,
)]
pub struct Certificate {
    /// The partials.
    #[ssz(with = "piece_list")]
    pub pieces: Vec<PartialCertificate>,
}

impl Certificate {
    /// The most pieces in any validator set.
    pub const MAX_PIECE_COUNT: usize =
        Self::count_max_pieces(Genesis::MAX_NODES, Genesis::MAX_VALIDATORS);

    const fn count_max_pieces(host_count: usize, validator_count: usize) -> usize {
        32 + 2 * host_count + validator_count / 256
    }

    /// The epoch whose validators signed; `None` without partials.
    pub fn get_epoch(&self) -> Option<Epoch> {
        Some(self.pieces.first()?.vote.target.round.to_epoch())
    }

    /// The most pieces, and the most raw signatures and repeats. The largest honest fallback has one
    /// piece for each host and each 256 validators, and one entry for each validator.
    fn compute_count_limits(membership: &Membership) -> [usize; 2] {
        let validator_count = membership.validator_count();
        [Self::count_max_pieces(membership.count_hosts(), validator_count), 2 * validator_count]
    }

    /// Checks that a certificate may consist of all of `pieces`.
    pub fn check_limits<'a>(
        membership: &Membership,
        pieces: impl IntoIterator<Item = &'a PartialCertificate>,
    ) -> Result<(), CertificateError> {
        let [mut piece_count, mut entry_count] = [0; 2];
        let mut byte_count = ssz::BYTES_PER_LENGTH_OFFSET;
        for piece in pieces {
            piece_count += 1;
            entry_count += piece.count_entries();
            byte_count += ssz::BYTES_PER_LENGTH_OFFSET + piece.ssz_bytes_len();
        }
        let [max_piece_count, max_entry_count] = Self::compute_count_limits(membership);
        [
            ("pieces", piece_count, max_piece_count),
            ("raw signatures and repeats", entry_count, max_entry_count),
            ("bytes", byte_count, Packet::MAX_BODY_BYTES),
        ]
        .into_iter()
        .find(|(_, count, limit)| count > limit)
        .map_or(Ok(()), |(unit, count, limit)| {
            Err(CertificateError::TooLarge { unit, count, limit })
        })
    }

    /// The vote-round checkpoint that the certificate justifies (R3). A certificate for
    /// `(B, 2s + 1)` counts as one for `(B, 2s)`.
    pub fn get_justified(&self, membership: &Membership) -> Result<Checkpoint, CertificateError> {
        Self::check_limits(membership, &self.pieces)?;
        self.find_quorum_target(membership).map(Checkpoint::to_vote_round)
    }

    /// The checkpoint that the certificate finalizes (R4): the source of one vote message that
    /// has a quorum and a target in the source's successor round.
    pub fn get_finalized(&self, membership: &Membership) -> Option<Checkpoint> {
        self.get_justified(membership).ok()?;
        self.find_finalizing_vote(membership).map(|vote| vote.source)
    }

    fn find_quorum_target(&self, membership: &Membership) -> Result<Checkpoint, CertificateError> {
        let target = self.pieces.first().ok_or(CertificateError::Empty)?.vote.target;
        let mut signers = Bitfield::default();
        for (index, piece) in self.pieces.iter().enumerate() {
            if piece.vote.target != target
                || !piece.is_well_formed(membership.validator_count())
                || piece.signers.is_subset(&signers)
            {
                return Err(CertificateError::InvalidPartial(index));
            }
            signers.insert_all(&piece.signers);
        }
        let stake = membership.sum_validator_stake(&signers);
        if !membership.is_quorum(stake) {
            return Err(CertificateError::NoQuorum(stake, membership.total_stake()));
        }
        Ok(target)
    }

    fn find_finalizing_vote(&self, membership: &Membership) -> Option<Vote> {
        let mut signers_by_vote = BTreeMap::<Vote, Bitfield>::new();
        for piece in self.pieces.iter().filter(|piece| piece.vote.is_finalizing()) {
            signers_by_vote.entry(piece.vote).or_default().insert_all(&piece.signers);
        }
        signers_by_vote
            .into_iter()
            .find(|(_, signers)| membership.is_quorum(membership.sum_validator_stake(signers)))
            .map(|(vote, _)| vote)
    }

    /// The size to which the certificate is padded on the wire.
    pub fn get_wire_bytes(&self) -> usize {
        self.pieces.iter().map(PartialCertificate::get_wire_bytes).sum()
    }
}

/// A certificate with the checkpoint that it was found to justify (a lock) or finalize (a proof).
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CertifiedCheckpoint {
    /// The checkpoint.
    pub checkpoint: Checkpoint,
    /// The certificate. It is stored without wire padding.
    pub certificate: Arc<Certificate>,
}
