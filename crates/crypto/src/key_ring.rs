//! The key files that a node holds at once while its keys are rotated.

use std::sync::Arc;

use parking_lot::RwLock;
use slotfin_types::{BlsPublicKey, NodeIdentity, NodeIndex, ValidatorSet};

use crate::{IdentityKey, NodeSecrets};

struct Entry {
    secrets: Arc<NodeSecrets>,
    identity: NodeIdentity,
    identity_key: Arc<IdentityKey>,
    public_keys: Vec<BlsPublicKey>,
}

/// Selects a node's secret keys by what a validator set assigns to the node.
pub struct KeyRing(RwLock<Vec<Entry>>);

impl KeyRing {
    /// Starts with `secrets`, whose identity is the default one.
    pub fn new(secrets: NodeSecrets) -> Self {
        let ring = Self(RwLock::default());
        ring.add_secrets(secrets);
        ring
    }

    /// Adds `secrets`, unless the ring holds them.
    pub fn add_secrets(&self, secrets: NodeSecrets) {
        let (identity, public_keys) = (secrets.get_identity(), secrets.derive_public_keys());
        let mut entries = self.0.write();
        if !entries.iter().any(|held| held.identity == identity && held.public_keys == public_keys)
        {
            let identity_key = Arc::new(IdentityKey::from_seed(secrets.get_identity_seed()));
            entries.push(Entry { secrets: Arc::new(secrets), identity, identity_key, public_keys });
        }
    }

    /// All secrets, in the order in which they were added.
    pub fn list_secrets(&self) -> Vec<Arc<NodeSecrets>> {
        self.0.read().iter().map(|entry| entry.secrets.clone()).collect()
    }

    /// The secrets of exactly the validators that `set` assigns to `node`.
    pub fn find_validator_secrets(
        &self,
        set: &ValidatorSet,
        node: NodeIndex,
    ) -> Option<Arc<NodeSecrets>> {
        let hosted = set.validators.iter().filter(|validator| validator.node == node);
        let public_keys: Vec<_> = hosted.map(|validator| validator.public_key).collect();
        let entries = self.0.read();
        entries
            .iter()
            .find(|entry| entry.public_keys == public_keys)
            .map(|entry| entry.secrets.clone())
    }

    /// The key of `identity`, or else the default one.
    pub fn get_identity_key(&self, identity: Option<NodeIdentity>) -> Arc<IdentityKey> {
        let entries = self.0.read();
        let entry = entries.iter().find(|entry| Some(entry.identity) == identity);
        entry.unwrap_or(&entries[0]).identity_key.clone()
    }

    /// Whether the ring has the identity key and the validator keys that `set` assigns to `node`.
    pub fn holds_keys(&self, set: &ValidatorSet, node: NodeIndex) -> bool {
        let identity = set.get_member(node).map(|member| member.identity);
        let has_identity = self.0.read().iter().any(|entry| Some(entry.identity) == identity);
        has_identity && self.find_validator_secrets(set, node).is_some()
    }
}
