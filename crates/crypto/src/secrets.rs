//! A node's secret keys: their generation, their file format, and signing with them.

use std::path::Path;

use blst::min_sig::SecretKey;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use slotfin_types::{
    BlsPublicKey, BlsSignature, ChainSpec, Hash, NodeIdentity, NodeIndex, PartialCertificate,
    Proposal, Signatures, SignedProposal, ValidatorIndex, Verified, Vote, hash_parts,
    text::parse_hex,
};

use crate::{
    KeyFileError, bls,
    ed25519::{derive_public_key, generate_seed},
    key_file::{check_format_version, parse_secret_json, read_secret_file, write_secret_file},
};

const FORMAT_VERSION: u32 = 1;
/// About 1 ms of signing, which outweighs the cost of a task.
const MIN_SIGNATURES_PER_TASK: usize = 16;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    format_version: u32,
    identity_seed: String,
    validator_keys: Vec<String>,
}

/// The Ed25519 identity of a node and the BLS keys of its validators, in genesis order.
#[derive(Clone)]
pub struct NodeSecrets {
    identity_seed: [u8; 32],
    validator_keys: Vec<SecretKey>,
}

fn derive_validator_key(seed: &[u8; 32]) -> SecretKey {
    SecretKey::key_gen(seed, &[]).expect("key generation accepts any seed of 32 bytes")
}

/// Whether `identity` is the publicly derivable devnet key of `node`.
pub fn is_devnet_identity(node: NodeIndex, identity: &NodeIdentity) -> bool {
    NodeSecrets::derive_devnet(node, &[]).get_identity() == *identity
}

impl NodeSecrets {
    /// New keys from a generator that the operating system seeds.
    pub fn generate(validator_count: usize) -> Self {
        let keys = (0..validator_count).map(|_| derive_validator_key(&generate_seed()));
        Self { identity_seed: generate_seed(), validator_keys: keys.collect() }
    }

    /// The keys of a devnet node that hosts `validators`. Anybody can derive them.
    pub fn derive_devnet(node: NodeIndex, validators: &[ValidatorIndex]) -> Self {
        let derive_seed =
            |domain: &[u8], index: u32| hash_parts(&[domain, &u64::from(index).to_le_bytes()]).0;
        let keys = validators.iter().map(|validator| {
            derive_validator_key(&derive_seed(b"slotfin/devnet/validator", validator.0))
        });
        Self {
            identity_seed: derive_seed(b"slotfin/devnet/node", node.0),
            validator_keys: keys.collect(),
        }
    }

    /// Reads a key file, which must be accessible to its owner only.
    pub fn read_file(path: &Path) -> Result<Self, KeyFileError> {
        Self::parse_json(&read_secret_file(path)?)
            .map_err(|reason| KeyFileError::Invalid(path.into(), reason))
    }

    /// Parses the text of a key file. The parsers' own messages quote values, so they are replaced.
    pub fn parse_json(text: &str) -> Result<Self, String> {
        let file: KeyFile =
            parse_secret_json(text, "format_version, identity_seed and validator_keys")?;
        check_format_version(file.format_version, FORMAT_VERSION)?;
        let keys = file.validator_keys.iter().enumerate().map(|(index, text)| {
            let key = parse_hex::<32>(text).ok().and_then(|key| SecretKey::from_bytes(&key).ok());
            key.ok_or_else(|| format!("validator_keys[{index}] is not a BLS secret key in hex"))
        });
        Ok(Self {
            identity_seed: parse_hex(&file.identity_seed)
                .map_err(|_| "identity_seed is not 64 hex digits")?,
            validator_keys: keys.collect::<Result<_, _>>()?,
        })
    }

    /// Creates a key file with mode 0600. Fails if `path` exists.
    pub fn write_file(&self, path: &Path) -> Result<(), KeyFileError> {
        let keys = self.validator_keys.iter().map(|key| hex::encode(key.to_bytes()));
        let file = KeyFile {
            format_version: FORMAT_VERSION,
            identity_seed: hex::encode(self.identity_seed),
            validator_keys: keys.collect(),
        };
        write_secret_file(path, &format!("{:#}\n", serde_json::json!(file)))
    }

    /// The RFC 8032 seed of the identity key, for the transport's handshakes.
    pub fn get_identity_seed(&self) -> &[u8; 32] {
        &self.identity_seed
    }

    /// The public identity key.
    pub fn get_identity(&self) -> NodeIdentity {
        NodeIdentity(derive_public_key(&self.identity_seed))
    }

    pub(crate) fn derive_public_keys(&self) -> Vec<BlsPublicKey> {
        self.validator_keys.par_iter().map(|key| BlsPublicKey(key.sk_to_pk().compress())).collect()
    }

    /// Each validator's public key and proof of possession, for genesis.
    pub fn compute_public_keys(&self) -> Vec<(BlsPublicKey, BlsSignature)> {
        let entries = self.validator_keys.par_iter().map(|secret_key| {
            let public_key = secret_key.sk_to_pk().compress();
            (BlsPublicKey(public_key), bls::prove_possession(secret_key, &public_key))
        });
        entries.collect()
    }

    /// Checks that these are the keys of exactly the validators that genesis assigns to `node`.
    pub fn check_validators(&self, spec: &ChainSpec, node: NodeIndex) -> Result<(), String> {
        let validators = spec.membership.get_validators(node);
        if validators.len() != self.validator_keys.len() {
            return Err(format!(
                "validator_keys has {} entries, but genesis assigns {} validators to node {node}",
                self.validator_keys.len(),
                validators.len()
            ));
        }
        let mismatch = self.validator_keys.par_iter().zip(validators).position_first(
            |(secret_key, validator)| {
                let expected = spec.set.validators[validator.to_usize()].public_key;
                secret_key.sk_to_pk().compress() != expected.0
            },
        );
        mismatch.map_or(Ok(()), |index| {
            let validator = validators[index];
            Err(format!("validator_keys[{index}] is not the key of genesis validator {validator}"))
        })
    }

    /// Signs `vote` with each validator's key separately (R10), on the current rayon pool.
    /// `node` must have passed [`NodeSecrets::check_validators`].
    pub fn sign_votes(
        &self,
        spec: &ChainSpec,
        node: NodeIndex,
        vote: Vote,
    ) -> Verified<PartialCertificate> {
        let message = bls::HashedMessage::new(&vote.compute_signing_root(&spec.chain_id));
        let keys = self.validator_keys.par_iter().with_min_len(MIN_SIGNATURES_PER_TASK);
        let validators = spec.membership.get_validators(node);
        Verified::assume_verified(PartialCertificate {
            vote,
            signers: validators.iter().map(|validator| validator.to_usize()).collect(),
            signatures: Signatures::Raw(keys.map(|key| message.sign_with(key)).collect()),
        })
    }

    /// Signs `proposal` with the first validator's key. `None` if the node has no validators.
    pub fn sign_proposal(
        &self,
        chain_id: &Hash,
        proposal: Proposal,
    ) -> Option<Verified<SignedProposal>> {
        let digest = proposal.compute_signing_root(chain_id);
        let signature = bls::sign_digest(self.validator_keys.first()?, &digest);
        Some(Verified::assume_verified(SignedProposal { proposal, signature }))
    }
}

impl std::fmt::Debug for NodeSecrets {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("NodeSecrets")
            .field("identity", &self.get_identity())
            .field("validator_count", &self.validator_keys.len())
            .finish_non_exhaustive()
    }
}
