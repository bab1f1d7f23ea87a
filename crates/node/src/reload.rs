//! SIGHUP: reopens the audit log, and reloads the peer addresses, the observers and the key files.

use std::sync::Arc;

use anyhow::Context as _;
use slotfin_crypto::NodeSecrets;
use tokio::signal::unix::Signal;

use crate::{DriverContext, NetworkConfig, NodeConfig, audit_log::AuditLog};

/// Reads the configuration file again, with its overrides.
pub type ConfigLoader = Box<dyn Fn() -> anyhow::Result<NodeConfig> + Send + Sync>;

pub(crate) struct Reloader {
    pub context: DriverContext,
    pub audit_log: Option<Arc<AuditLog>>,
    /// As it was loaded, before the node derived its limits.
    pub initial_config: NodeConfig,
    pub load_config: ConfigLoader,
}

impl Reloader {
    /// Reloads after each signal of `hangup`. An error is logged, and never stops the node.
    pub async fn handle_signals(self, mut hangup: Signal) {
        let reloader = Arc::new(self);
        while hangup.recv().await.is_some() {
            let reloader = reloader.clone();
            // It fails only while the runtime shuts down.
            let _ = tokio::task::spawn_blocking(move || reloader.reload_files()).await;
        }
    }

    fn reload_files(&self) {
        if let Some(Err(error)) = self.audit_log.as_ref().map(|log| log.reopen_file()) {
            tracing::error!("kept the open audit log: {error:#}");
        }
        match self.reload_config() {
            Ok(()) => tracing::info!("reloaded the configuration"),
            Err(error) => tracing::error!("kept the previous configuration: {error:#}"),
        }
    }

    fn reload_config(&self) -> anyhow::Result<()> {
        let DriverContext { keys, network, .. } = &self.context;
        let (initial, config) = (&self.initial_config, (self.load_config)()?);
        let secrets = NodeSecrets::read_file(&config.key_file).context("cannot load key_file")?;
        let next_secrets =
            (config.next_key_file.as_deref().map(NodeSecrets::read_file).transpose())
                .context("cannot load next_key_file")?;
        network
            .set_configured_peers(config.network.list_addresses(), config.network.observers.clone())
            .context("invalid [network] table")?;
        [secrets].into_iter().chain(next_secrets).for_each(|secrets| keys.add_secrets(secrets));
        let seeds = keys.list_secrets().iter().map(|held| *held.get_identity_seed()).collect();
        network.set_identity_seeds(seeds)?;

        let fixed_values = NodeConfig {
            key_file: initial.key_file.clone(),
            next_key_file: initial.next_key_file.clone(),
            network: NetworkConfig { listen: config.network.listen, ..initial.network.clone() },
            ..config
        };
        if fixed_values != *initial {
            tracing::warn!(
                "only key_file, next_key_file, network.peers and network.observers are reloaded; \
                 the other changed values need a restart"
            );
        }
        Ok(())
    }
}
