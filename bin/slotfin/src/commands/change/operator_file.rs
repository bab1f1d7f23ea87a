//! The public file of an operator key. Keys that nobody holds, for over a third of stake, would
//! prevent every later change, so it proves that somebody holds the secret key.

use std::path::Path;

use anyhow::{Context as _, ensure};
use serde::{Deserialize, Serialize};
use slotfin_crypto::{IdentityKey, NodeSecrets, verify_identity_signature};
use slotfin_types::{
    ChangeSignature, Hash, NodeIdentity, OperatorKey, hash_parts, text::read_text_file,
};

use crate::commands::output_file::write_output_file;

const MAX_FILE_BYTES: u64 = 64 << 10;

/// An operator key with its proof of possession.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicOperator {
    pub(super) operator_key: OperatorKey,
    proof_of_possession: ChangeSignature,
}

fn compute_possession_digest(key: &OperatorKey) -> Hash {
    hash_parts(&[b"slotfin/operator-key-possession/v1", &key.0])
}

impl PublicOperator {
    /// The identity key of `secrets` as an operator key.
    pub fn new(secrets: &NodeSecrets) -> Self {
        let operator_key = OperatorKey(secrets.get_identity().0);
        let signature = IdentityKey::from_seed(secrets.get_identity_seed())
            .sign_root(&compute_possession_digest(&operator_key));
        Self { operator_key, proof_of_possession: ChangeSignature(signature) }
    }

    /// Whether the proof is valid.
    pub(super) fn is_proven(&self) -> bool {
        let Self { operator_key: key, proof_of_possession: proof } = self;
        // Anybody can sign for a point of small order.
        slotfin_crypto::check_account(&slotfin_types::AccountKey(key.0)).is_ok()
            && verify_identity_signature(
                &NodeIdentity(key.0),
                &compute_possession_digest(key),
                &proof.0,
            )
    }

    /// Reads the file at `path`. Fails unless its proof is valid.
    pub fn read_proven_file(path: &Path) -> anyhow::Result<Self> {
        let parse_file = || {
            let operator: Self = serde_json::from_str(&read_text_file(path, MAX_FILE_BYTES)?)?;
            let key = operator.operator_key;
            ensure!(
                operator.is_proven(),
                "proof_of_possession is not a signature of operator_key {key}"
            );
            Ok(operator)
        };
        parse_file().with_context(|| {
            format!(
                "cannot load the operator's public file {}, which `slotfin keygen operator` writes, \
                 also for an existing key with --from",
                path.display()
            )
        })
    }

    /// Creates the file. Fails if `path` exists.
    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let text = serde_json::to_string_pretty(self)? + "\n";
        write_output_file(path, &text, "absent", |_| false)
    }
}
