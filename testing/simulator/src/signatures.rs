//! Checksums in place of signatures. They cost nanoseconds, and they are sound against the cores,
//! which cannot call this module: a changed message or a claimed non-signer fails verification.

use slotfin_adversary::AdversaryKeys;
use slotfin_core::SigningKeys;
use slotfin_crypto::WalletKey;
use slotfin_mempool::BatchKeys;
use slotfin_testkit::{history::PaymentKind, load::Unit};
use slotfin_types::{
    AccountKey, Bitfield, BlsSignature, Certificate, ChainSpec, Change, ChangeError,
    ChangeSignature, ChangeVerifier, Epoch, Hash, JobShape, NodeIdentity, NodeIndex, NodeSignature,
    Parallelism, PartialCertificate, Payment, PaymentSignature, Proof, Proposal, Prover,
    Signatures, SignedChange, SignedProposal, SignedTransaction, Transaction, ValidatorSet,
    ValidatorSets, Verified, Vote, split_units,
};

/// Part of every payment signature.
const PAYMENT_MARKER: &[u8; 8] = b"#payment";

/// The keys and the prover of one node. Their cost passes in virtual time.
pub(crate) struct ChecksumKeys {
    pub chain_id: Hash,
    pub sets: ValidatorSets,
    pub node: NodeIndex,
}

fn compute_batch_signature(origin: &NodeIdentity, signing_root: &Hash) -> [u8; 64] {
    pad_checksum(compute_checksum([origin.0, signing_root.0].as_flattened()))
}

impl BatchKeys for ChecksumKeys {
    fn sign_batch(&self, signing_root: &Hash) -> [u8; 64] {
        let identity = self
            .sets
            .find_identity(self.node)
            .unwrap_or_else(|| crate::changes::derive_identity(self.node, Epoch(0)));
        compute_batch_signature(&identity, signing_root)
    }

    fn verify_batch(
        &self,
        origin: &NodeIdentity,
        signing_root: &Hash,
        signature: &[u8; 64],
    ) -> bool {
        *signature == compute_batch_signature(origin, signing_root)
    }
}

impl AdversaryKeys for ChecksumKeys {
    fn sign_payment(&self, _wallet: &WalletKey, payment: Payment) -> Payment {
        replace_payment_signature(payment, PaymentKind::Valid)
    }
}

impl SigningKeys for ChecksumKeys {
    fn sign_votes(&self, vote: Vote) -> Verified<PartialCertificate> {
        let spec =
            self.sets.get_for_round(vote.target.round).expect("a node votes in known epochs only");
        sign_votes(&spec, self.node, vote)
    }

    fn sign_proposal(&self, proposal: Proposal) -> Option<Verified<SignedProposal>> {
        Some(sign_proposal(&self.chain_id, self.node, proposal))
    }
}

impl ChangeVerifier for ChecksumKeys {
    fn verify_certificate(&self, certificate: &Certificate) -> bool {
        verify_certificate(&self.chain_id, certificate)
    }

    fn verify_change_signatures(
        &self,
        signed: &SignedChange,
        _current: &ValidatorSet,
        _next: &ValidatorSet,
        _parallelism: Parallelism,
    ) -> Result<(), ChangeError> {
        let id = signed.change.compute_id();
        let is_valid = |entries: &[NodeSignature], digest| {
            entries.iter().all(|entry| *entry == sign_change(entry.node, digest))
        };
        (is_valid(&signed.approvals, Change::compute_approval_digest(&id))
            && is_valid(&signed.acceptances, Change::compute_acceptance_digest(&id)))
        .then_some(())
        .ok_or_else(|| ChangeError::Invalid("a signature of the change is invalid".into()))
    }
}

/// The approval or the acceptance of `node` for `digest`.
pub(crate) fn sign_change(node: NodeIndex, digest: Hash) -> NodeSignature {
    let checksum = mix_bits(compute_checksum(&digest.0) ^ u64::from(node.0));
    NodeSignature { node, signature: ChangeSignature(pad_checksum(checksum)) }
}

impl Prover for ChecksumKeys {
    fn verify_partial(&self, partial: PartialCertificate) -> Option<Verified<PartialCertificate>> {
        verify_partial(&self.chain_id, partial)
    }

    fn prove_votes(
        &self,
        inputs: &[Verified<PartialCertificate>],
        _slowdown: f64,
    ) -> Option<Verified<PartialCertificate>> {
        prove_votes(&self.chain_id, inputs)
    }

    fn prove_proposal(&self, _slowdown: f64) {}
}

/// The SplitMix64 finalizer.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn compute_checksum(bytes: &[u8]) -> u64 {
    let words = bytes.as_chunks().0.iter().map(|word| u64::from(u32::from_le_bytes(*word)));
    words.fold(1, |checksum, word| mix_bits(checksum ^ word))
}

fn pad_checksum<const N: usize>(checksum: u64) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..8].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

/// The signed message, reduced to a checksum.
#[derive(Clone, Copy)]
struct Message(u64);

impl Message {
    fn new(signing_root: Hash) -> Self {
        Self(compute_checksum(&signing_root.0))
    }

    fn compute_signature(self, signers: impl IntoIterator<Item = usize>) -> BlsSignature {
        let terms = signers.into_iter().map(|signer| mix_bits(self.0 ^ signer as u64));
        BlsSignature(pad_checksum(terms.fold(0, u64::wrapping_add)))
    }
}

fn build_raw_partial(
    message: Message,
    vote: Vote,
    signers: Bitfield,
) -> Verified<PartialCertificate> {
    let signatures = signers.iter().map(|signer| message.compute_signature([signer])).collect();
    Verified::assume_verified(PartialCertificate {
        vote,
        signers,
        signatures: Signatures::Raw(signatures),
    })
}

fn sign_votes(spec: &ChainSpec, node: NodeIndex, vote: Vote) -> Verified<PartialCertificate> {
    let signers = spec.membership.get_validators(node).iter().map(|index| index.to_usize());
    build_raw_partial(
        Message::new(vote.compute_signing_root(&spec.chain_id)),
        vote,
        signers.collect(),
    )
}

fn prove_votes(
    chain_id: &Hash,
    inputs: &[Verified<PartialCertificate>],
) -> Option<Verified<PartialCertificate>> {
    let vote = inputs.first()?.vote;
    if inputs.iter().any(|input| input.vote != vote) {
        return None;
    }
    let mut signers = Bitfield::default();
    for input in inputs {
        assert!(
            is_entirely_valid(chain_id, input),
            "a proving job has an invalid input for {vote:?}"
        );
        signers.insert_all(&input.signers);
    }
    let message = Message::new(vote.compute_signing_root(chain_id));
    let signatures = Signatures::Proof(Proof {
        depth: JobShape::from_inputs(inputs.iter().map(|input| &**input)).depth,
        signature: message.compute_signature(signers.iter()),
        repeats: Vec::new(),
    });
    Some(Verified::assume_verified(PartialCertificate { vote, signers, signatures }))
}

fn verify_partial(
    chain_id: &Hash,
    partial: PartialCertificate,
) -> Option<Verified<PartialCertificate>> {
    let message = Message::new(partial.vote.compute_signing_root(chain_id));
    match &partial.signatures {
        Signatures::Raw(signatures) => {
            let signers: Bitfield = (partial.signers.iter().zip(signatures))
                .filter(|(signer, signature)| message.compute_signature([*signer]) == **signature)
                .map(|(signer, _)| signer)
                .collect();
            (!signers.is_empty()).then(|| build_raw_partial(message, partial.vote, signers))
        }
        Signatures::Proof(proof) => {
            let is_valid = proof.repeats.is_empty()
                && proof.signature == message.compute_signature(partial.signers.iter());
            is_valid.then(|| Verified::assume_verified(partial))
        }
    }
}

pub(crate) fn verify_certificate(chain_id: &Hash, certificate: &Certificate) -> bool {
    certificate.pieces.iter().all(|partial| is_entirely_valid(chain_id, partial))
}

fn is_entirely_valid(chain_id: &Hash, partial: &PartialCertificate) -> bool {
    verify_partial(chain_id, partial.clone()).is_some_and(|valid| valid.signers == partial.signers)
}

fn compute_proposal_signature(
    chain_id: &Hash,
    node: NodeIndex,
    proposal: &Proposal,
) -> BlsSignature {
    Message::new(proposal.compute_signing_root(chain_id)).compute_signature([node.to_usize()])
}

fn sign_proposal(chain_id: &Hash, node: NodeIndex, proposal: Proposal) -> Verified<SignedProposal> {
    let signature = compute_proposal_signature(chain_id, node, &proposal);
    Verified::assume_verified(SignedProposal { proposal, signature })
}

pub(crate) fn verify_proposal(
    chain_id: &Hash,
    signed: SignedProposal,
) -> Option<Verified<SignedProposal>> {
    let proposer = signed.proposal.header.proposer;
    (signed.signature == compute_proposal_signature(chain_id, proposer, &signed.proposal))
        .then(|| Verified::assume_verified(signed))
}

/// Replaces the Ed25519 signature of `payment`, unless it is meant to be invalid.
pub(crate) fn replace_payment_signature(mut payment: Payment, kind: PaymentKind) -> Payment {
    if kind != PaymentKind::BadSignature {
        payment.signature = compute_payment_signature(&payment);
    }
    payment
}

fn compute_payment_signature(payment: &Payment) -> PaymentSignature {
    let mut bytes: [u8; 64] = pad_checksum(compute_checksum(&payment.encode_body()));
    bytes[8..16].copy_from_slice(PAYMENT_MARKER);
    PaymentSignature(bytes)
}

/// The number of signed payments in an encoded message of any format.
pub(crate) fn count_payments(bytes: &[u8]) -> usize {
    bytes.array_windows().filter(|window| *window == PAYMENT_MARKER).count()
}

fn compute_transaction_signatures(
    chain_id: &Hash,
    transaction: &Transaction,
) -> Vec<PaymentSignature> {
    let id = transaction.compute_id(chain_id);
    let sign = |key: &AccountKey| pad_checksum(compute_checksum([id.0, key.0].as_flattened()));
    transaction.signers.iter().map(sign).map(PaymentSignature).collect()
}

/// The entries of `unit`, with its Ed25519 signatures replaced.
pub(crate) fn encode_unit(chain_id: &Hash, unit: Unit) -> Vec<Payment> {
    match unit {
        Unit::Payment(payment) => vec![replace_payment_signature(payment, PaymentKind::Valid)],
        Unit::Transaction(SignedTransaction { transaction, .. }) => {
            let signatures = compute_transaction_signatures(chain_id, &transaction);
            SignedTransaction { transaction, signatures }.encode_entries(chain_id)
        }
    }
}

pub(crate) fn verify_entries(chain_id: &Hash, entries: &[Payment]) -> Vec<bool> {
    let verify_unit = |unit: &[Payment]| match unit[0].is_transaction_entry() {
        false => unit[0].signature == compute_payment_signature(&unit[0]),
        true => SignedTransaction::decode_entries(chain_id, unit).is_ok_and(|signed| {
            signed.signatures == compute_transaction_signatures(chain_id, &signed.transaction)
        }),
    };
    split_units(entries)
        .flat_map(|unit| std::iter::repeat_n(verify_unit(unit), unit.len()))
        .collect()
}

#[cfg(test)]
mod tests {
    use slotfin_types::{Checkpoint, Genesis, Round};

    use super::*;

    #[test]
    fn forged_partials_fail_verification() {
        let genesis = Genesis::without_keys(2, [0, 0, 1].map(|node| (NodeIndex(node), 1)));
        let spec = ChainSpec::new(genesis).unwrap();
        let source = Checkpoint::default();
        let vote = Vote { source, target: Checkpoint { round: Round(2), ..source } };
        let raw_votes = sign_votes(&spec, NodeIndex(0), vote);
        let proof = prove_votes(&spec.chain_id, std::slice::from_ref(&raw_votes)).unwrap();
        for partial in [raw_votes, proof] {
            let [mut other_signers, mut other_vote] = [(); 2].map(|()| (*partial).clone());
            other_signers.signers = [1, 2].into_iter().collect();
            other_vote.vote.target.round = Round(4);
            assert_eq!(verify_partial(&spec.chain_id, other_signers), None);
            assert_eq!(verify_partial(&spec.chain_id, other_vote), None);
            assert_eq!(verify_partial(&spec.chain_id, (*partial).clone()), Some(partial));
        }
    }
}
