//! The decoded public keys of all validators, and every check of a BLS signature against them.
//! Nothing here burns modelled cost.

use blst::{MultiPoint, min_sig::PublicKey};
use rayon::prelude::*;
use slotfin_types::{
    BlsPublicKey, BlsSignature, Certificate, ChainSpec, Epoch, Hash, PartialCertificate, Proof,
    Signatures, SignedProposal, ValidatorIndex, Verified,
};

use crate::{bisection::find_valid_items, bls};

pub(crate) const POSSESSION_BATCH_SIZE: usize = 64;
/// Enough to isolate one invalid vote in the largest partial, and three among 256. Honest nodes send
/// verified votes only, so the limit only bounds the work that a faulty sender causes.
const MAX_CHECKS_PER_PARTIAL: usize = 48;

/// A validator key of genesis that must not be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// The validator's index and key.
    #[error("validators[{0}].public_key {1} is not a valid BLS12-381 public key")]
    InvalidPublicKey(usize, BlsPublicKey),
    /// The validator's index and proof.
    #[error("validators[{0}].proof_of_possession {1} was not made with its public_key")]
    InvalidProofOfPossession(usize, BlsSignature),
}

/// The public keys of one epoch, by validator index.
#[derive(Debug)]
pub struct ValidatorKeys {
    chain_id: Hash,
    epoch: Epoch,
    keys: Vec<PublicKey>,
    proposal_signers: Vec<Option<ValidatorIndex>>,
}

impl ValidatorKeys {
    /// Decodes all keys and checks their proofs of possession, on all cores.
    pub fn new(spec: &ChainSpec) -> Result<Self, KeyError> {
        let table = Self::from_trusted_genesis(spec)?;
        let validators = &spec.set.validators;
        let proofs: Vec<_> = validators.iter().map(|entry| entry.proof_of_possession).collect();
        let batches = proofs.par_chunks(POSSESSION_BATCH_SIZE);
        let validity: Vec<bool> = batches
            .zip(table.keys.par_chunks(POSSESSION_BATCH_SIZE))
            .flat_map_iter(|(proofs, keys)| {
                find_valid_items(keys.len(), usize::MAX, |range| {
                    bls::verify_possession_batch(&proofs[range.clone()], &keys[range])
                })
            })
            .collect();
        match validity.iter().position(|is_valid| !is_valid) {
            Some(index) => Err(KeyError::InvalidProofOfPossession(index, proofs[index])),
            None => Ok(table),
        }
    }

    /// Decodes all keys of a genesis that [`ValidatorKeys::new`] has accepted before. Without
    /// proofs of possession, one crafted key could sign for all validators.
    pub fn from_trusted_genesis(spec: &ChainSpec) -> Result<Self, KeyError> {
        let keys = spec.set.validators.par_iter().enumerate().map(|(index, validator)| {
            PublicKey::key_validate(&validator.public_key.0)
                .map_err(|_| KeyError::InvalidPublicKey(index, validator.public_key))
        });
        Ok(Self::from_keys(spec, keys.collect::<Result<_, _>>()?))
    }

    /// The chain id and the uncompressed keys, for [`ValidatorKeys::from_cache`].
    pub fn encode_cache(&self) -> Vec<u8> {
        self.chain_id.0.into_iter().chain(self.keys.iter().flat_map(PublicKey::serialize)).collect()
    }

    /// Restores a table that [`ValidatorKeys::new`] accepted, without square roots, subgroup checks
    /// or pairings. `None` unless `cache` has the chain id and exactly the keys of `spec`.
    pub fn from_cache(spec: &ChainSpec, cache: &[u8]) -> Option<Self> {
        let (records, _) = cache.strip_prefix(&spec.chain_id.0)?.as_chunks::<192>();
        let keys = spec.set.validators.par_iter().enumerate().map(|(index, validator)| {
            let key = PublicKey::deserialize(records.get(index)?).ok()?;
            (key.compress() == validator.public_key.0).then_some(key)
        });
        Some(Self::from_keys(spec, keys.collect::<Option<_>>()?))
    }

    pub(crate) fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    pub(crate) fn get_points(&self) -> &[PublicKey] {
        &self.keys
    }

    pub(crate) fn from_keys(spec: &ChainSpec, keys: Vec<PublicKey>) -> Self {
        let membership = &spec.membership;
        let signers =
            membership.iter_nodes().map(|node| membership.get_validators(node).first().copied());
        Self {
            chain_id: spec.chain_id,
            epoch: spec.epoch,
            keys,
            proposal_signers: signers.collect(),
        }
    }

    /// Checks the signature of the proposer's first validator.
    pub fn verify_proposal(&self, signed: SignedProposal) -> Option<Verified<SignedProposal>> {
        let signer = (*self.proposal_signers.get(signed.proposal.header.proposer.to_usize())?)?;
        bls::verify_digest(
            &bls::decode_signature(&signed.signature)?,
            &self.keys[signer.to_usize()],
            &signed.proposal.compute_signing_root(&self.chain_id),
        )
        .then(|| Verified::assume_verified(signed))
    }

    /// Returns a valid proof unchanged, or the valid ones among raw votes. `None` if the partial is
    /// malformed or nothing in it is valid.
    pub fn verify_partial(
        &self,
        partial: PartialCertificate,
    ) -> Option<Verified<PartialCertificate>> {
        if !partial.is_well_formed(self.keys.len())
            || partial.vote.target.round.to_epoch() != self.epoch
        {
            return None;
        }
        let valid_partial = match &partial.signatures {
            Signatures::Raw(signatures) => self.select_valid_votes(&partial, signatures),
            Signatures::Proof(proof) => self.is_proof_valid(&partial, proof).then_some(partial),
        };
        valid_partial.map(Verified::assume_verified)
    }

    /// Whether every signer of every partial signed. What the certificate justifies or finalizes is
    /// decided by [`Certificate::get_justified`] and [`Certificate::get_finalized`].
    pub fn verify_certificate_signatures(&self, certificate: &Certificate) -> bool {
        certificate.pieces.iter().all(|partial| {
            self.verify_partial(partial.clone())
                .is_some_and(|valid| valid.signers == partial.signers)
        })
    }

    fn is_proof_valid(&self, partial: &PartialCertificate, proof: &Proof) -> bool {
        let Some(signature) = bls::decode_signature(&proof.signature) else { return false };
        let signer_keys: Vec<_> = partial.signers.iter().map(|index| self.keys[index]).collect();
        let mut key_sum = signer_keys.add();
        if !proof.repeats.is_empty() {
            let (keys, counts): (Vec<_>, Vec<_>) = proof
                .repeats
                .iter()
                .map(|repeat| {
                    (self.keys[repeat.validator.to_usize()], repeat.extra_count.to_le_bytes())
                })
                .unzip();
            key_sum.add_aggregate(&keys.mult(counts.as_flattened(), u32::BITS as usize));
        }
        let digest = partial.vote.compute_signing_root(&self.chain_id);
        bls::verify_digest(&signature, &key_sum.to_public_key(), &digest)
    }

    fn select_valid_votes(
        &self,
        partial: &PartialCertificate,
        signatures: &[BlsSignature],
    ) -> Option<PartialCertificate> {
        // Each point needs its own subgroup check: the cofactor has the factor 3, so a weighted sum
        // would hide a component outside the subgroup in one batch of three.
        let (votes, points): (Vec<_>, Vec<_>) = (partial.signers.iter().zip(signatures))
            .filter_map(|(signer, bytes)| Some(((signer, *bytes), bls::decode_signature(bytes)?)))
            .unzip();
        let keys: Vec<_> = votes.iter().map(|(signer, _)| self.keys[*signer]).collect();
        let digest = partial.vote.compute_signing_root(&self.chain_id);
        let validity = find_valid_items(votes.len(), MAX_CHECKS_PER_PARTIAL, |range| {
            bls::verify_batch(&points[range.clone()], &keys[range], &digest)
        });
        let (signers, signatures): (Vec<_>, Vec<_>) = (votes.into_iter().zip(validity))
            .filter_map(|(vote, is_valid)| is_valid.then_some(vote))
            .unzip();
        (!signers.is_empty()).then(|| PartialCertificate {
            vote: partial.vote,
            signers: signers.into_iter().collect(),
            signatures: Signatures::Raw(signatures),
        })
    }
}
