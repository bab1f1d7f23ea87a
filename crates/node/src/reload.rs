//! SIGHUP: reopens the audit log, and reloads the `[network]` table except `listen`, the key files and
//! the TLS certificate.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{Context as _, anyhow};
use slotfin_api::{ApiConfig, TlsCertificate, TlsConfig};
use tokio::{
    signal::unix::Signal,
    sync::{Semaphore, oneshot},
};

use crate::{
    DriverContext, NetworkConfig, NodeConfig,
    audit_log::AuditLog,
    key_source::{COMMAND_TIMEOUT, KeySource, SETTING_NAMES},
};

const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// For each kind of file. A read that has timed out keeps its thread until it returns.
const MAX_BLOCKED_READS: usize = 16;

/// Reads the configuration file again, with its overrides.
pub type ConfigLoader = Box<dyn Fn() -> anyhow::Result<NodeConfig> + Send + Sync>;

/// Reads one kind of file with a timeout. A pipe without a writer, or a hung mount, blocks for ever.
pub(crate) struct FileReader {
    description: &'static str,
    timeout: Duration,
    threads: Arc<Semaphore>,
}

impl FileReader {
    pub fn new(description: &'static str) -> Self {
        Self {
            description,
            timeout: READ_TIMEOUT,
            threads: Arc::new(Semaphore::new(MAX_BLOCKED_READS)),
        }
    }

    /// The result of a read that ends after the timeout is dropped.
    async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let wait_for_result = async {
            let permit = self.threads.clone().try_acquire_owned().map_err(|_| {
                anyhow!("{MAX_BLOCKED_READS} earlier reads are still blocked; restart the node")
            })?;
            let (sender, receiver) = oneshot::channel();
            let thread = std::thread::Builder::new().name("reload".into());
            thread.spawn(move || drop((sender.send(read()), permit)))?;
            tokio::time::timeout(self.timeout, receiver).await.map_err(|_| {
                anyhow!(
                    "the read is blocked after {:?}, as on a pipe or a hung mount",
                    self.timeout
                )
            })??
        };
        wait_for_result.await.with_context(|| format!("cannot load {}", self.description))
    }

    /// Replaces `certificate` by the files of `config`, if there are both.
    pub async fn reload_certificate(
        &self,
        certificate: Option<&TlsCertificate>,
        config: Option<TlsConfig>,
    ) -> anyhow::Result<()> {
        if let Some((certificate, config)) = certificate.zip(config) {
            let read = move || Ok(TlsCertificate::read_files(&config)?);
            certificate.replace_with(&self.run_read(read).await?);
        }
        Ok(())
    }
}

pub(crate) struct Reloader {
    pub context: DriverContext,
    pub audit_log: Option<Arc<AuditLog>>,
    pub certificate: Option<TlsCertificate>,
    /// As it was loaded, before the node derived its limits.
    pub initial_config: NodeConfig,
    pub load_config: ConfigLoader,
}

impl Reloader {
    /// Reloads after each signal of `hangup`. An error is logged, and neither stops the node nor
    /// prevents the reload of an independent file.
    pub async fn handle_signals(self, mut hangup: Signal) {
        let reloader = Arc::new(self);
        let [audit_reader, config_reader] = ["audit_log", "the configuration"].map(FileReader::new);
        let key_readers =
            HashMap::<_, _>::from_iter(SETTING_NAMES.into_iter().flat_map(|[file, command]| {
                let timeout = COMMAND_TIMEOUT + READ_TIMEOUT;
                [
                    (file, FileReader::new(file)),
                    (command, FileReader { timeout, ..FileReader::new(command) }),
                ]
            }));
        let certificate_reader = FileReader::new("the files of api.tls");
        while hangup.recv().await.is_some() {
            if let Some(log) = reloader.audit_log.clone()
                && let Err(error) = audit_reader.run_read(move || log.reopen_file()).await
            {
                tracing::error!("kept the open audit log: {error:#}");
            }
            let loader = reloader.clone();
            let config = config_reader.run_read(move || (loader.load_config)()).await;
            let config = match config.and_then(|config| reloader.apply_config(config)) {
                Ok(config) => config,
                Err(error) => {
                    tracing::error!("kept the previous configuration: {error:#}");
                    continue;
                }
            };
            let mut is_complete = true;
            let certificate = reloader.certificate.as_ref();
            if let Err(error) =
                certificate_reader.reload_certificate(certificate, config.api.tls.clone()).await
            {
                tracing::error!("kept the loaded TLS certificate: {error:#}");
                is_complete = false;
            }
            // Last, because a command may take long.
            for (name, source) in config.list_key_sources() {
                if let Err(error) = reloader.load_keys(&key_readers[name], source).await {
                    tracing::error!("reloaded the peers, but kept the loaded keys: {error:#}");
                    is_complete = false;
                }
            }
            if is_complete {
                tracing::info!("reloaded the configuration");
            }
        }
    }

    async fn load_keys(&self, reader: &FileReader, source: KeySource) -> anyhow::Result<()> {
        let DriverContext { keys, network, .. } = &self.context;
        keys.add_secrets(reader.run_read(move || source.read_secrets()).await?);
        let seeds = keys.list_secrets().iter().map(|held| *held.get_identity_seed()).collect();
        Ok(network.set_identity_seeds(seeds)?)
    }

    /// Applies the `[network]` table of `config`, and returns it.
    fn apply_config(&self, config: NodeConfig) -> anyhow::Result<NodeConfig> {
        (self.context.network)
            .set_configured_peers(config.network.list_addresses(), config.network.observers.clone())
            .and_then(|()| {
                self.context.network.set_address_settings(config.network.get_address_settings())
            })
            .context("invalid [network] table")?;
        let initial = &self.initial_config;
        let mut tls = config.api.tls.clone();
        if let Some((tls, initial)) = tls.as_mut().zip(initial.api.tls.as_ref()) {
            *tls = TlsConfig { listen: tls.listen, ..initial.clone() };
        }
        let fixed_values = NodeConfig {
            key_file: initial.key_file.clone(),
            key_command: initial.key_command.clone(),
            next_key_file: initial.next_key_file.clone(),
            next_key_command: initial.next_key_command.clone(),
            network: NetworkConfig { listen: config.network.listen, ..initial.network.clone() },
            api: ApiConfig { tls, ..config.api.clone() },
            ..config.clone()
        };
        if fixed_values != *initial {
            tracing::warn!(
                "only the keys, [network] except listen, and the files of api.tls \
                 are reloaded; the other changed values need a restart"
            );
        }
        Ok(config)
    }
}
