//! Derives the node's index from its keys and the validator sets that it knows.

use std::{
    env, io,
    os::unix::process::CommandExt as _,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

use anyhow::Context as _;
use slotfin_crypto::{KeyRing, NodeSecrets};
use slotfin_storage::{DataDirectory, EpochStore};
use slotfin_types::{
    ChainSpec, Epoch, Handover, NodeIdentity, NodeIndex, ValidatorSets,
    text::{MAX_JSON_FILE_BYTES, read_text_file},
};

use crate::{NodeConfig, own_checkpoint::OwnCheckpoint, signals::prepare_signals_for_exec};

/// Who a process is. A process keeps one index.
#[derive(Clone)]
pub(crate) struct LocalNode {
    pub sets: ValidatorSets,
    pub keys: Arc<KeyRing>,
    pub node: NodeIndex,
    directory: DataDirectory,
    own_checkpoint: OwnCheckpoint,
}

pub(crate) fn read_handovers(path: &Path) -> anyhow::Result<Vec<Handover>> {
    Ok(serde_json::from_str(&read_text_file(path, MAX_JSON_FILE_BYTES)?)?)
}

/// Extends the epoch 0 of `spec` by the trusted checkpoint at `path`: a JSON array of handovers.
pub fn read_checkpoint(spec: Arc<ChainSpec>, path: &Path) -> anyhow::Result<ValidatorSets> {
    let sets = ValidatorSets::from(spec);
    for (index, handover) in read_handovers(path)?.into_iter().enumerate() {
        let next = sets.get_latest().apply_handover(Arc::new(handover));
        sets.append_spec(Arc::new(next.with_context(|| format!("handover {index} is invalid"))?));
    }
    Ok(sets)
}

/// The sets from genesis through `checkpoint_file` and the handovers in `directory`.
pub(crate) fn load_sets(
    spec: &Arc<ChainSpec>,
    checkpoint_file: Option<&Path>,
    directory: &DataDirectory,
) -> anyhow::Result<ValidatorSets> {
    let sets = match checkpoint_file {
        Some(path) => read_checkpoint(spec.clone(), path)
            .with_context(|| format!("cannot load checkpoint_file {}", path.display()))?,
        None => spec.clone().into(),
    };
    EpochStore::new(directory).load_handovers(&sets)?;
    Ok(sets)
}

fn list_identities(keys: &KeyRing) -> Vec<NodeIdentity> {
    keys.list_secrets().iter().map(|secrets| secrets.get_identity()).collect()
}

/// Whether one of `sets` gives `node` to one of `keys`.
fn is_assigned(sets: &ValidatorSets, keys: &KeyRing, node: NodeIndex) -> bool {
    let identities = list_identities(keys);
    let mut specs =
        (0..=sets.get_latest().epoch.0).filter_map(|epoch| sets.get_for_epoch(Epoch(epoch)));
    specs.any(|spec| {
        spec.set.get_member(node).is_some_and(|member| identities.contains(&member.identity))
    })
}

/// The index of `keys` in the latest set, or else as a pending joiner, or else in an earlier set.
fn find_index(
    sets: &ValidatorSets,
    keys: &KeyRing,
    directory: &DataDirectory,
) -> anyhow::Result<NodeIndex> {
    let (latest, identities) = (sets.get_latest(), list_identities(keys));
    if let Some(node) = identities.iter().find_map(|identity| latest.set.find_node(identity)) {
        return Ok(node);
    }
    let pending = (EpochStore::new(directory).read_pending_change()?)
        .filter(|signed| signed.change.epoch == latest.epoch);
    // A rotation's index belongs to its current keys until the handover.
    let mut updates = (pending.iter().flat_map(|signed| &signed.change.nodes))
        .filter(|update| update.node.to_usize() >= latest.set.nodes.len());
    let joiner =
        updates.rfind(|update| identities.contains(&update.identity)).map(|update| update.node);
    let known_indexes = sets.map_identities();
    let former_member = identities.iter().find_map(|identity| known_indexes.get(identity).copied());
    Ok(joiner.or(former_member).unwrap_or(NodeIndex::OBSERVER))
}

/// Starts the running program over under the same process id, also if its file has been replaced.
fn restart_program() -> io::Error {
    let program = (env::current_exe().ok().filter(|path| path.exists()))
        .unwrap_or_else(|| PathBuf::from("/proc/self/exe"));
    if let Err(error) = prepare_signals_for_exec() {
        return error;
    }
    let mut arguments = env::args_os();
    Command::new(program).arg0(arguments.next().unwrap_or_default()).args(arguments).exec()
}

impl LocalNode {
    /// `held_secrets` are the current keys and any next ones. Binds `directory` to the node.
    pub fn load(
        config: &NodeConfig,
        spec: &Arc<ChainSpec>,
        held_secrets: &[NodeSecrets],
        directory: &DataDirectory,
    ) -> anyhow::Result<Self> {
        let secrets = &held_secrets[0];
        let keys = Arc::new(KeyRing::new(secrets.clone()));
        held_secrets[1..].iter().for_each(|next_secrets| keys.add_secrets(next_secrets.clone()));
        let sets = load_sets(spec, config.checkpoint_file.as_deref(), directory)?;
        let own_checkpoint = OwnCheckpoint::open(config, &sets, directory)?;
        let (latest, identities) = (sets.get_latest(), list_identities(&keys));
        let member = identities.iter().find_map(|identity| latest.set.find_node(identity));
        if let Some(node) = member.filter(|node| !keys.holds_keys(&latest.set, *node)) {
            secrets.check_validators(&latest, node).map_err(anyhow::Error::msg).with_context(
                || {
                    format!(
                        "{} (node {node}) does not match the validator set of epoch {}",
                        (config.key_file.as_ref()).map_or("key_command".into(), |path| format!(
                            "key_file {}",
                            path.display()
                        )),
                        latest.epoch
                    )
                },
            )?;
        }
        let node = find_index(&sets, &keys, directory)?;
        directory.bind_to_identities(identities.clone(), &sets)?;
        let has_validator_keys = secrets.check_validators(&latest, NodeIndex::OBSERVER).is_err();
        if node == NodeIndex::OBSERVER && has_validator_keys {
            let own_address = config.network.listen.to_string();
            anyhow::ensure!(
                config.network.peers.iter().any(|peer| peer.address != own_address),
                "identity {} of key_file is not in genesis, and network.peers has no other node that could admit it",
                identities[0]
            );
            tracing::warn!(identity = %identities[0], "key_file has validator keys, but its identity is in no known validator set; the node is an observer until a change admits it");
        } else if node == NodeIndex::OBSERVER {
            directory.bind_to_node(None)?;
        }
        let local = Self { sets, keys, node, directory: directory.clone(), own_checkpoint };
        local.bind_directory()?;
        Ok(local)
    }

    /// Records the index as the directory's owner once a validator set has assigned it: a replacement
    /// of the pending change can shift it until then.
    fn bind_directory(&self) -> anyhow::Result<()> {
        let Self { sets, keys, node, directory, .. } = self;
        if *node == NodeIndex::OBSERVER {
            return Ok(());
        }
        // The owner is an earlier index of these keys, or an index that no set has had.
        directory.clear_owner_if(|owner| {
            if is_assigned(sets, keys, owner) {
                owner != *node
            } else {
                !is_assigned(sets, keys, *node)
                    && owner.to_usize() >= sets.get_latest().set.nodes.len()
            }
        })?;
        if is_assigned(sets, keys, *node) {
            directory.bind_to_node(Some(*node))?;
        }
        Ok(directory.check_node(Some(*node)).map(drop)?)
    }

    /// Applies a new pending change or epoch. If the node's index differs now, the program starts
    /// over, and reads the index from the saved change or handover.
    pub fn apply_membership(&self) -> anyhow::Result<()> {
        self.own_checkpoint.request_update();
        // A reload may have added the next keys, and the next start may have only those.
        self.directory.bind_to_identities(list_identities(&self.keys), &self.sets)?;
        let node = find_index(&self.sets, &self.keys, &self.directory)?;
        if node == self.node {
            return self.bind_directory();
        }
        Err(restart_program()).with_context(|| {
            format!(
                "a change gave this node the index {node}, and the program cannot restart itself"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    #[cfg(target_os = "linux")]
    use rustix::process::{Signal, parent_process_death_signal, set_parent_process_death_signal};
    use signal_hook::{consts::SIGHUP, low_level::raise};

    use super::*;
    use crate::signals::StartupSignals;

    /// A child runs this test, restarts itself, and receives the signal before it has a handler.
    #[test]
    fn a_reload_during_the_restart_does_not_end_the_program() {
        match env::var_os("RESTART_MARKER").map(PathBuf::from) {
            Some(marker) if marker.exists() => {
                raise(SIGHUP).unwrap();
                #[cfg(target_os = "linux")]
                assert_eq!(parent_process_death_signal(), Ok(Some(Signal::KILL)));
                StartupSignals::install_handlers().unwrap();
            }
            Some(marker) => {
                std::fs::write(marker, "").unwrap();
                #[cfg(target_os = "linux")]
                set_parent_process_death_signal(Some(Signal::KILL)).unwrap();
                StartupSignals::install_handlers().unwrap();
                let thread = std::thread::Builder::new().stack_size(1 << 20).spawn(restart_program);
                panic!("{}", thread.unwrap().join().unwrap());
            }
            None => {
                let directory = tempfile::tempdir().unwrap();
                let marker = directory.path().join("marker");
                let mut child = Command::new(env::current_exe().unwrap());
                child
                    .args(["a_reload_during_the_restart", "--test-threads=1"])
                    .env("RESTART_MARKER", &marker);
                // The harness cannot create such a thread, so it runs the test on the main thread.
                child.env("RUST_MIN_STACK", (1u64 << 60).to_string());
                let output = child.output().unwrap();
                assert!(output.status.success() && marker.exists(), "{output:?}");
            }
        }
    }
}
