//! The life of a follower's process: the chain and the API of a node, without an identity, a pool
//! or a replica. As in a node, every check of the files precedes the first write to `data_dir`.

mod config;
mod driver;
mod polling;
mod readiness;
mod status;
mod upstream;

use std::{
    sync::{Arc, OnceLock},
    time::Instant,
};

use anyhow::{Context as _, ensure};
use slotfin_api::TlsCertificate;
use slotfin_chain::OpenedChain;
use slotfin_client::redact_url;
use slotfin_core::{LockedDirectory, restore_chain};
use slotfin_crypto::EpochKeys;
use slotfin_mempool::BatchKeys;
use slotfin_storage::{DataDirectory, RealDisk};
use slotfin_types::{Hash, NodeIdentity, NodeIndex};
use tokio::signal::unix::{Signal, SignalKind, signal};

pub use self::config::FollowerConfig;
pub(crate) use self::status::FollowerStatus;
use self::{
    driver::Follower,
    upstream::{SOCKETS_PER_UPSTREAM, Upstream},
};
use crate::{
    Clock,
    accounts_file::{AccountsCheck, load_genesis_state},
    backend::{self, BackendContext, LoadedState, Role},
    chain_driver,
    descriptors::fit_connection_limits,
    key_cache::load_validator_keys,
    membership::load_sets,
    read_genesis,
    reload::FileReader,
    replica_driver::read_stored_status,
    scrub::start_scrub,
    signals::StartupSignals,
    startup::bind_api_listeners,
    threads::ThreadCounts,
};

/// A proof of a small network has about one piece for each node.
const MAX_VERIFIER_COUNT: u32 = 16;

/// The keys of the chain's pool, which stays empty.
struct NoBatchKeys;

impl BatchKeys for NoBatchKeys {
    fn sign_batch(&self, _: &Hash) -> [u8; 64] {
        unreachable!("a follower admits no payments")
    }

    fn verify_batch(&self, _: &NodeIdentity, _: &Hash, _: &[u8; 64]) -> bool {
        false
    }
}

/// Runs a follower until SIGTERM or SIGINT. The process must then exit, because its threads never end.
pub fn run_follower(mut config: FollowerConfig) -> anyhow::Result<()> {
    let signals = StartupSignals::install_handlers()?;
    let thread_counts = ThreadCounts::from_available_cores();
    let runtime = thread_counts.start_shared_pools()?;
    let hangup = runtime.block_on(async { signal(SignalKind::hangup()) })?;
    let urls = config.normalize_upstreams()?;
    let upstreams = urls.iter().cloned().map(Upstream::new).collect::<Result<Vec<_>, _>>()?;
    let spec = Arc::new(read_genesis(&config.genesis_file)?);
    ensure!(
        config.checkpoint_file.try_exists().unwrap_or(true),
        "checkpoint_file {} does not exist; save /v1/handovers of a node that you trust in it, even \
         if that list is empty",
        config.checkpoint_file.display()
    );
    config.memory.resolve_budget()?;
    // The API also gets the memory of a node's pool.
    let budget = config.memory.divide_budget();
    config.api.memory_bytes = budget.http_bytes + budget.pool_bytes;
    fit_connection_limits(&mut config.api, urls.len(), urls.len() * SOCKETS_PER_UPSTREAM)?;
    let disk = Arc::new(RealDisk::new(&config.data_dir));
    let accounts_check = AccountsCheck::start_check(&config.accounts_file, &spec, &*disk)?;
    let listeners = bind_api_listeners(&config.api)?;
    let certificate = listeners.tls.as_ref().map(|(_, certificate)| certificate.clone());
    let locked = LockedDirectory::open(disk, &spec)?;
    // No earlier process of this directory answers any longer.
    let start_time = Instant::now();
    let sets = load_sets(&spec, Some(&config.checkpoint_file), &locked)?;
    locked.bind_to_follower()?;
    locked.check_layout()?;
    let (version, epoch) = (crate::PROGRAM_VERSION, sets.get_latest().epoch);
    tracing::info!(version, chain_id = %spec.chain_id, %epoch, "starting a follower");

    let directory = DataDirectory::clone(&*locked.initialize_files(None)?);
    let locations = urls.iter().map(|url| redact_url(url));
    let status = Arc::new(FollowerStatus::new(read_stored_status(&directory)?, locations));
    let (clock, loaded) = (Clock::with_advance(config.clock_advance_ms), Arc::new(OnceLock::new()));
    let context = BackendContext {
        spec: spec.clone(),
        sets: sets.clone(),
        node: NodeIndex::OBSERVER,
        clock: clock.clone(),
        data_directory: config.data_dir.clone(),
        api: config.api.clone(),
        chain: config.chain.clone(),
    };
    // The API starts before the slow steps, so that `/v1/status` is answered during them.
    let role = Role::Follower(status.clone());
    let api_server = backend::start_api(context.clone(), role, listeners, loaded.clone())?;
    let keys = load_validator_keys(&sets.get_latest(), &directory)?;
    let mut setup = chain_driver::build_chain_setup(
        &config.chain,
        &directory,
        &config.data_dir,
        Arc::new(EpochKeys::new(sets, keys)),
        NodeIndex::OBSERVER,
        Arc::new(NoBatchKeys),
        budget.pool_bytes,
    );
    // A block counts only with its finality proof, which covers its signatures as it does in a sync.
    setup.verify_payments = Arc::new(|payments| vec![true; payments.len()]);
    let (seed, prover) = (setup.seed, setup.prover.clone());
    let OpenedChain { chain, executor, view, pool, .. } =
        restore_chain(setup, || load_genesis_state(&config.accounts_file, &spec, seed))?;
    if let Err(error) = directory.reserve_space() {
        tracing::warn!(%error, "cannot reserve disk space for the next start");
    }
    accounts_check.finish_check(&directory)?;
    start_scrub(view.get_reader().clone())?;
    let inputs = crossbeam_channel::unbounded();
    let (sender, pool) = (inputs.0.clone(), pool.get_view());
    let send_input = move |input| drop(sender.send(input));
    loaded.get_or_init(|| {
        LoadedState::new(&context, view.clone(), &executor, pool, None, send_input)
    });
    let follower = Follower {
        spec,
        clock,
        start_time,
        directory,
        view,
        executor,
        prover,
        status,
        upstreams,
        verifiers: rayon::ThreadPoolBuilder::new()
            .num_threads(thread_counts.count_verifiers(MAX_VERIFIER_COUNT))
            .thread_name(|_| "verifier".into())
            .build()?,
        verification_turn: Default::default(),
        runtime: runtime.handle().clone(),
        inputs,
    };
    follower.start(chain);
    tracing::info!(api = %config.api.listen, "started");
    runtime.spawn(reload_certificate(hangup, certificate, config));
    let result = runtime.block_on(signals.wait_for_stop());
    drop(api_server);
    tracing::info!("stopped");
    runtime.shutdown_background();
    result.context("cannot wait for signals")
}

async fn reload_certificate(
    mut hangup: Signal,
    certificate: Option<TlsCertificate>,
    config: FollowerConfig,
) {
    let reader = FileReader::new("the files of api.tls");
    while hangup.recv().await.is_some() {
        match reader.reload_certificate(certificate.as_ref(), config.api.tls.clone()).await {
            Ok(()) => tracing::info!("reloaded the files of api.tls; other changes need a restart"),
            Err(error) => tracing::error!("kept the loaded TLS certificate: {error:#}"),
        }
    }
}
