//! The soundness layer of a proving job: the sum of the inputs' signatures, with multiplicities.

use std::collections::BTreeMap;

use blst::{MultiPoint, min_sig::Signature};
use slotfin_types::{
    Bitfield, BlsSignature, JobShape, PartialCertificate, Proof, Repeat, Signatures,
    ValidatorIndex, Verified,
};

#[derive(Default)]
struct Sum {
    signers: Bitfield,
    extra_counts: BTreeMap<ValidatorIndex, u32>,
    signatures: Vec<BlsSignature>,
}

impl Sum {
    /// Adds a child, unless it has no new signer or a multiplicity would overflow.
    fn add_proof(&mut self, signers: &Bitfield, proof: &Proof) {
        if signers.is_subset(&self.signers) {
            return;
        }
        let overlap = signers.intersection(&self.signers);
        let additions = (overlap.iter().map(|index| (ValidatorIndex(index as u32), 1)))
            .chain(proof.repeats.iter().map(|repeat| (repeat.validator, repeat.extra_count)));
        let mut extra_counts = self.extra_counts.clone();
        for (validator, added_count) in additions {
            let count = extra_counts.entry(validator).or_default();
            let Some(total_count) = count.checked_add(added_count) else { return };
            *count = total_count;
        }
        self.extra_counts = extra_counts;
        self.signers.insert_all(signers);
        self.signatures.push(proof.signature);
    }

    fn add_raw_votes(&mut self, signers: &Bitfield, signatures: &[BlsSignature]) {
        for (signer, signature) in signers.iter().zip(signatures) {
            if self.signers.insert(signer) {
                self.signatures.push(*signature);
            }
        }
    }
}

/// Merges `inputs` into one proof. `None` if there is none, if their vote messages differ, or if
/// their signatures cancel.
pub(crate) fn merge_partials(
    inputs: &[Verified<PartialCertificate>],
) -> Option<Verified<PartialCertificate>> {
    let vote = inputs.first()?.vote;
    if inputs.iter().any(|input| input.vote != vote) {
        return None;
    }
    // Children with small multiplicities come first, so that an overflow excludes the inflated
    // child. Raw votes come last, so that they never add a repeat.
    let mut ordered: Vec<&PartialCertificate> = inputs.iter().map(|input| &**input).collect();
    ordered.sort_by_cached_key(|input| match &input.signatures {
        Signatures::Proof(proof) => (0, proof.repeats.iter().map(|entry| entry.extra_count).max()),
        Signatures::Raw(_) => (1, None),
    });
    let mut sum = Sum::default();
    for input in &ordered {
        match &input.signatures {
            Signatures::Proof(proof) => sum.add_proof(&input.signers, proof),
            Signatures::Raw(signatures) => sum.add_raw_votes(&input.signers, signatures),
        }
    }
    let points = sum.signatures.iter().map(|signature| Signature::uncompress(&signature.0).ok());
    let points = points.collect::<Option<Vec<_>>>().filter(|points| !points.is_empty())?;
    let signature = points.add().to_signature();
    // A signer can choose keys or multiplicities that cancel. No verifier accepts that sum, so it
    // must not become part of this node's certificates.
    signature.validate(true).ok()?;
    let proof = Proof {
        depth: JobShape::from_inputs(ordered).depth,
        signature: BlsSignature(signature.compress()),
        repeats: (sum.extra_counts.into_iter())
            .map(|(validator, extra_count)| Repeat { validator, extra_count })
            .collect(),
    };
    let signatures = Signatures::Proof(proof);
    Some(Verified::assume_verified(PartialCertificate { vote, signers: sum.signers, signatures }))
}
