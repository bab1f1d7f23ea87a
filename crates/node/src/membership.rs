//! Derives the node's index from its keys and the validator sets that it knows.

use std::{os::unix::process::CommandExt as _, path::Path, process::Command, sync::Arc};

use anyhow::Context as _;
use slotfin_crypto::{KeyRing, NodeSecrets};
use slotfin_storage::{DataDirectory, EpochStore};
use slotfin_types::{
    ChainSpec, Handover, NodeIdentity, NodeIndex, PeerSet, ValidatorSets,
    text::{MAX_JSON_FILE_BYTES, read_text_file},
};

use crate::NodeConfig;

/// Who a process is.
pub(crate) struct LocalNode {
    pub sets: ValidatorSets,
    pub keys: Arc<KeyRing>,
    pub node: NodeIndex,
}

/// Extends the epoch 0 of `spec` by the trusted checkpoint at `path`: a JSON array of handovers.
pub fn read_checkpoint(spec: Arc<ChainSpec>, path: &Path) -> anyhow::Result<ValidatorSets> {
    let handovers: Vec<Handover> =
        serde_json::from_str(&read_text_file(path, MAX_JSON_FILE_BYTES)?)?;
    let sets = ValidatorSets::from(spec);
    for (index, handover) in handovers.into_iter().enumerate() {
        let next = sets.get_latest().apply_handover(Arc::new(handover));
        sets.append_spec(Arc::new(next.with_context(|| format!("handover {index} is invalid"))?));
    }
    Ok(sets)
}

fn list_identities(keys: &KeyRing) -> Vec<NodeIdentity> {
    keys.list_secrets().iter().map(|secrets| secrets.get_identity()).collect()
}

impl LocalNode {
    /// `secrets` are those of `key_file`. Binds `directory` to the node.
    pub fn load(
        config: &NodeConfig,
        spec: &Arc<ChainSpec>,
        secrets: &NodeSecrets,
        directory: &DataDirectory,
    ) -> anyhow::Result<Self> {
        let keys = Arc::new(KeyRing::new(secrets.clone()));
        if let Some(path) = &config.next_key_file {
            keys.add_secrets(NodeSecrets::read_file(path).context("cannot load next_key_file")?);
        }
        let sets = match &config.checkpoint_file {
            Some(path) => read_checkpoint(spec.clone(), path)
                .with_context(|| format!("cannot load checkpoint_file {}", path.display()))?,
            None => spec.clone().into(),
        };
        let store = EpochStore::new(directory);
        store.load_handovers(&sets)?;
        let (latest, identities) = (sets.get_latest(), list_identities(&keys));
        let member = identities.iter().find_map(|identity| latest.set.find_node(identity));
        if let Some(node) = member.filter(|node| !keys.holds_keys(&latest.set, *node)) {
            secrets.check_validators(&latest, node).map_err(anyhow::Error::msg).with_context(
                || {
                    format!(
                        "key_file {} (node {node}) does not match the validator set of epoch {}",
                        config.key_file.display(),
                        latest.epoch
                    )
                },
            )?;
        }
        let pending =
            store.read_pending_change()?.filter(|signed| signed.change.epoch == latest.epoch);
        let mut updates = pending.iter().flat_map(|signed| &signed.change.nodes);
        let joiner =
            updates.rfind(|update| identities.contains(&update.identity)).map(|update| update.node);
        let known_indexes = sets.map_identities();
        let former_member =
            identities.iter().find_map(|identity| known_indexes.get(identity).copied());

        let node = member.or(joiner).or(former_member).unwrap_or(NodeIndex::OBSERVER);
        if node == NodeIndex::OBSERVER && secrets.check_validators(&latest, node).is_err() {
            let own_address = config.network.listen.to_string();
            anyhow::ensure!(
                config.network.peers.iter().any(|peer| peer.address != own_address),
                "identity {} of key_file is not in genesis, and network.peers has no other node that could admit it",
                identities[0]
            );
            tracing::warn!(identity = %identities[0], "key_file has validator keys, but its identity is in no known validator set; the node is an observer until a change admits it");
        } else {
            directory.bind_to_node(Some(node).filter(|node| *node != NodeIndex::OBSERVER))?;
        }
        Ok(Self { sets, keys, node })
    }
}

/// A process keeps one index. If `peer_set` gives another to one of `keys`, the program starts over
/// under the same process id, and reads the index from the saved change or handover.
pub(crate) fn restart_if_renumbered(
    keys: &KeyRing,
    node: NodeIndex,
    peer_set: &PeerSet,
) -> anyhow::Result<()> {
    let identities = list_identities(keys);
    let is_own = |identity: &Option<NodeIdentity>| {
        identity.is_some_and(|identity| identities.contains(&identity))
    };
    if is_own(&peer_set.get_identity(node)) || !peer_set.identities.iter().any(is_own) {
        return Ok(());
    }
    let error = Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec();
    Err(error).context("a change gave this node an index, and the program cannot restart itself")
}
