//! Reads and writes a change file, and verifies it against the set of the epoch that it ends.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, ensure};
use serde::{Deserialize, Serialize};
use slotfin_aggregation::check_viability;
use slotfin_client::Client;
use slotfin_crypto::EpochKeys;
use slotfin_types::{
    AccountRole, ChainSpec, ChangeError, ChangeVerifier as _, NodeIndex, NodeSignature, NodeUpdate,
    Parallelism, SignedChange, ValidatorSet,
};

use super::operator_file::PublicOperator;
use crate::commands::{
    client_options::NodeOptions,
    output_file::write_output_file,
    trust_options::{TrustOptions, read_json},
};

/// A change file and the sources of its epoch's validator set.
#[derive(clap::Args)]
pub struct FileOptions {
    /// The change file
    pub file: PathBuf,
    #[command(flatten)]
    trust: TrustOptions,
    #[command(flatten)]
    pub nodes: NodeOptions,
}

/// For each accepting node that lacked some, the nodes of the next set with which it had no session.
pub type MissingSessions = BTreeMap<NodeIndex, Vec<NodeIndex>>;

/// The contents of a change file.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeFile {
    #[serde(flatten)]
    pub signed: SignedChange,
    /// Unsigned. Only `submit` reads it, and does not send it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub missing_sessions: MissingSessions,
    /// The public files of the new operator keys. `approve` checks them, and nodes do not get them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub operator_proofs: Vec<PublicOperator>,
}

/// A change to a viable set, with valid signatures and proofs of possession. It may lack a quorum.
pub struct VerifiedChange {
    pub signed: SignedChange,
    pub missing_sessions: MissingSessions,
    pub operator_proofs: Vec<PublicOperator>,
    /// The epoch that the change ends.
    pub spec: Arc<ChainSpec>,
    pub next_set: ValidatorSet,
}

impl VerifiedChange {
    pub fn new(signed: SignedChange, keys: &EpochKeys) -> anyhow::Result<Self> {
        let sets = keys.get_sets();
        let spec = sets.get_for_epoch(signed.change.epoch).unwrap_or_else(|| sets.get_latest());
        let next_set = signed.change.compute_next_set(&spec)?;
        check_viability(&spec.genesis, Some(&spec.set), &next_set)?;
        for result in
            [signed.check_approving_stake(&spec.set), signed.check_accepting_stake(&next_set)]
        {
            if let Err(error @ ChangeError::Invalid(_)) = result {
                return Err(error.into());
            }
        }
        keys.verify_change_signatures(&signed, &spec.set, &next_set, Parallelism::AllCores)?;
        let (missing_sessions, operator_proofs) = Default::default();
        Ok(Self { signed, missing_sessions, operator_proofs, spec, next_set })
    }

    /// Checks the new keys that nodes take on trust. An operator key that is its node's identity needs no
    /// proof: the nodes that do not accept with their identity hold less than a third of stake.
    pub fn check_new_keys(&self) -> anyhow::Result<()> {
        for NodeUpdate { node, identity, operator_key: key, .. } in &self.signed.change.nodes {
            let is_proof = |proof: &PublicOperator| proof.operator_key == *key && proof.is_proven();
            ensure!(
                self.spec.set.get_member(*node).is_some_and(|member| member.operator_key == *key)
                    || key.0 == identity.0
                    || self.operator_proofs.iter().any(is_proof),
                "the change gives node {node} the operator key {key}, but has no proof that anybody \
                 holds it. If release 0.2.0 wrote the file, pass that key's NAME.operator.public.json \
                 to `approve --operator-proof`; otherwise the file was edited, so propose it again"
            );
        }
        for role in [AccountRole::Issuer, AccountRole::Compliance] {
            let [current, next] =
                [&self.spec.set, &self.next_set].map(|set| role.get_account(&set.parameters));
            if let Some(account) = next.filter(|_| next != current) {
                slotfin_crypto::check_account(&account).with_context(|| {
                    format!(
                        "the new {} is no valid account; propose the change again",
                        role.get_name()
                    )
                })?;
            }
        }
        Ok(())
    }
}

impl FileOptions {
    /// Asks `client` only if the trusted files do not reach the change's epoch.
    pub async fn load_change(&self, client: &Client) -> anyhow::Result<VerifiedChange> {
        let ChangeFile { signed, missing_sessions, operator_proofs } = read_change(&self.file)?;
        let keys = self.trust.load_keys()?;
        let epoch = signed.change.epoch;
        if keys.get_sets().get_latest().epoch < epoch {
            follow_handovers(&keys, client).await.with_context(|| {
                format!("the validator set of epoch {epoch} needs --node or, offline, --checkpoint")
            })?;
        }
        VerifiedChange::new(signed, &keys)
            .map(|verified| VerifiedChange { missing_sessions, operator_proofs, ..verified })
            .with_context(|| format!("{} is invalid", self.file.display()))
    }
}

/// Extends the sets of `keys` by a node's later handovers, which it verifies.
pub async fn follow_handovers(keys: &EpochKeys, client: &Client) -> anyhow::Result<()> {
    let sets = keys.get_sets();
    for handover in client.fetch_handovers(sets.get_latest().epoch).await? {
        let spec = sets.get_latest();
        let next = (keys.verify_handover(&spec, Arc::new(handover)))
            .with_context(|| format!("the node's handover of epoch {} is invalid", spec.epoch))?;
        sets.append_spec(Arc::new(next));
    }
    Ok(())
}

/// Adds `signature` to `signatures`, which stay in ascending node order with one for each node.
pub fn insert_signature(signatures: &mut Vec<NodeSignature>, signature: NodeSignature) {
    if let Err(index) = signatures.binary_search_by_key(&signature.node, |entry| entry.node) {
        signatures.insert(index, signature);
    }
}

pub fn read_change(path: &Path) -> anyhow::Result<ChangeFile> {
    read_json(path).with_context(|| format!("cannot load the change file {}", path.display()))
}

/// Replaces the file atomically, so that a failure loses no signature.
pub fn write_change(path: &Path, verified: &VerifiedChange) -> anyhow::Result<()> {
    let VerifiedChange { signed, missing_sessions, operator_proofs, .. } = verified;
    let file = ChangeFile {
        signed: signed.clone(),
        missing_sessions: missing_sessions.clone(),
        operator_proofs: operator_proofs.clone(),
    };
    let text = serde_json::to_string_pretty(&file)? + "\n";
    write_output_file(path, &text, "this change with a subset of its signatures", |old_text| {
        serde_json::from_str(old_text).is_ok_and(|ChangeFile { signed: old, .. }| {
            old.change == signed.change
                && old.approvals.iter().all(|entry| signed.approvals.contains(entry))
                && old.acceptances.iter().all(|entry| signed.acceptances.contains(entry))
        })
    })
}
