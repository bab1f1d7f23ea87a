//! The public file of a node: all that its operator shares to join a network.

use std::{fs::File, io::Write as _, path::Path};

use anyhow::{Context as _, ensure};
use serde::{Deserialize, Serialize};
use slotfin_crypto::NodeSecrets;
use slotfin_types::{
    BlsPublicKey, BlsSignature, Name, NodeIdentity, NodeIndex, NodeUpdate, OperatorKey,
    ValidatorEntry,
    directories::sync_parent_directory,
    text::{MAX_JSON_FILE_BYTES, read_text_file, split_address},
};

const FORMAT_VERSION: u32 = 1;
const MAX_NAME_BYTES: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PublicValidator {
    pub(crate) public_key: BlsPublicKey,
    pub(crate) proof_of_possession: BlsSignature,
}

/// A node's name, address and public keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicNode {
    format_version: u32,
    pub(crate) name: String,
    pub(crate) address: String,
    pub(crate) identity: NodeIdentity,
    pub(crate) validators: Vec<PublicValidator>,
}

/// Checks that `name` is usable in a file name and in TOML without escaping.
pub fn check_name(name: &str) -> anyhow::Result<()> {
    ensure!(
        name.len() <= MAX_NAME_BYTES
            && name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)),
        "name is {name:?}, expected 1 to {MAX_NAME_BYTES} ASCII letters, digits, '-', '_' or '.', \
         starting with a letter or a digit"
    );
    Ok(())
}

/// Divides the `stake` of the node `name` evenly among its validators.
pub fn divide_stake(
    name: &str,
    stake: u64,
    validator_count: usize,
) -> anyhow::Result<impl Iterator<Item = u64> + use<>> {
    let count = validator_count as u64;
    ensure!(
        stake >= count,
        "the stake of node {name} is {stake}, expected at least 1 for each of its {count} validators"
    );
    Ok((0..count).map(move |index| stake / count + u64::from(index < stake % count)))
}

/// Durably creates `path` with `text`. Fails if it exists.
pub(crate) fn create_file(path: &Path, text: &str) -> anyhow::Result<()> {
    File::create_new(path)
        .and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .and_then(|()| sync_parent_directory(path))
        .with_context(|| format!("cannot create {}", path.display()))
}

impl PublicNode {
    /// The public part of `secrets`, for a node that peers dial at `address`.
    pub fn new(name: &str, address: &str, secrets: &NodeSecrets) -> anyhow::Result<Self> {
        let validators =
            (secrets.compute_public_keys().into_iter()).map(|(public_key, proof_of_possession)| {
                PublicValidator { public_key, proof_of_possession }
            });
        let node = Self {
            format_version: FORMAT_VERSION,
            name: name.into(),
            address: address.into(),
            identity: secrets.get_identity(),
            validators: validators.collect(),
        };
        node.check_fields()?;
        Ok(node)
    }

    /// Reads a public file. Proofs of possession are checked by [`crate::create_network`].
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let parse_file = || {
            let node: Self = serde_json::from_str(&read_text_file(path, MAX_JSON_FILE_BYTES)?)?;
            node.check_fields().map(|()| node)
        };
        parse_file().with_context(|| format!("cannot load the public file {}", path.display()))
    }

    /// Creates a public file. Fails if `path` exists.
    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        create_file(path, &(serde_json::to_string_pretty(self)? + "\n"))
    }

    /// The entry of a change that gives these keys to `node`, with `stake` in total. Its operator
    /// key is the identity key.
    pub fn to_update(&self, node: NodeIndex, stake: u64) -> anyhow::Result<NodeUpdate> {
        let stakes = divide_stake(&self.name, stake, self.validators.len())?;
        let validators = self.validators.iter().zip(stakes).map(|(validator, stake)| {
            let &PublicValidator { public_key, proof_of_possession } = validator;
            ValidatorEntry { public_key, proof_of_possession, stake }
        });
        Ok(NodeUpdate {
            node,
            name: Name(self.name.clone()),
            identity: self.identity,
            operator_key: OperatorKey(self.identity.0),
            validators: validators.collect(),
        })
    }

    pub(crate) fn split_address(&self) -> anyhow::Result<(&str, u16)> {
        split_address(&self.address)
            .with_context(|| format!("address is {:?}, expected host:port", self.address))
    }

    fn check_fields(&self) -> anyhow::Result<()> {
        let version = self.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "format_version is {version}, expected {FORMAT_VERSION}"
        );
        ensure!(!self.validators.is_empty(), "validators is empty, expected at least one");
        self.split_address()?;
        check_name(&self.name)
    }
}
