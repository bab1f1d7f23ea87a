//! `slotfin load`: sends a scenario's traffic to running nodes, and records what they answer.

mod attempt;
mod changes;
mod diagnostics;
mod drain;
mod followers;
mod jobs;
mod merchants;
mod nodes;
mod queries;
mod sender;
mod streams;
mod tracker;
mod transactions;
mod workload;

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use anyhow::{Context as _, ensure};
use parking_lot::Mutex;
use rand::seq::IndexedRandom as _;
use slotfin_crypto::WalletKey;
use slotfin_types::{NodeIndex, PaymentId, UnixMs, api::AccountResponse};

pub use crate::records::RunDescription;
use crate::{
    analysis::remove_reports,
    check::Check,
    cluster::EpochPlan,
    fleet::Fleet,
    history::Submission,
    records::{ChangeTimes, FORMAT_VERSION, RECORDS_DIRECTORY, Recorder},
    runtime::{read_clock_ms, run_until_signal, sleep_until},
    scenario::{ClientKind, Scenario},
};
pub use attempt::{Attempt, AttemptResult};
pub(crate) use diagnostics::{SlotsResponse, start_diagnostics};
pub(crate) use followers::observe_followers;
pub use jobs::{Unit, derive_role_key, list_job_accounts};
pub(crate) use nodes::{NodeSet, REQUEST_TIMEOUT, Sampling, create_client};
pub use sender::LoadShare;
pub(crate) use sender::SendProgress;
use streams::EventFollower;
pub use workload::Workload;

/// The stated capacity. Where the offered rate is higher, refusals are reported apart instead of
/// counting as infinite latency.
pub const DEFAULT_CAPACITY_TPS: u32 = 50_000;
const READY_TIMEOUT_MS: u64 = 300_000;
pub(crate) const MAX_START_DELAY_MS: u64 = 86_400_000;
const PROGRESS_INTERVAL_MS: u64 = 20_000;
/// About the size of a batch, of which one payment becomes a target of queries.
const SUBMISSIONS_PER_SAMPLE: usize = 8;
/// The recipients, by rank, that a merchant follows with a filtered event stream.
const FOLLOWED_RANKS: [u64; 4] = [10, 20, 100, 1_000];

/// The arguments of [`run_load`].
#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// The traffic, and the network that the nodes were prepared from. Its faults, changes
    /// and followers are ignored.
    pub scenario: Scenario,
    /// The API of each node, in genesis order.
    pub node_urls: Vec<String>,
    /// Receives the `records` directory.
    pub output_directory: PathBuf,
    /// Time 0. The default is the start of the first slot after every node is ready.
    pub start_time_ms: Option<UnixMs>,
    /// A JSON array of the faults that something else injected. It is read after the run.
    pub fault_windows_file: Option<PathBuf>,
    /// See [`DEFAULT_CAPACITY_TPS`].
    pub capacity_tps: u32,
}

/// Sends and records the load, for `slotfin check`.
pub fn run_load(options: LoadOptions) -> anyhow::Result<()> {
    let (url_count, node_count) = (options.node_urls.len(), options.scenario.network.nodes);
    ensure!(
        url_count == node_count,
        "got {url_count} node URLs, but network.nodes is {node_count}"
    );
    let records_directory = options.output_directory.join(RECORDS_DIRECTORY);
    remove_reports(&options.output_directory)?;
    let run = run_until_signal(async {
        let nodes =
            NodeSet::start(&options.node_urls, node_count, Recorder::create(&records_directory)?)?;
        let LoadOptions { scenario, capacity_tps, start_time_ms, .. } = options;
        let scenario = Scenario { changes: Vec::new(), followers: Vec::new(), ..scenario };
        let run = prepare_run(&nodes, scenario, capacity_tps, start_time_ms).await?;
        record_run(nodes, run).await
    })?;
    let mut run = run.context("the load was interrupted by a signal")?;
    run.write_file(&records_directory)?;
    if let Some(path) = &options.fault_windows_file {
        run.read_fault_windows(path)
            .context("the records are complete, but `slotfin check` needs --fault-windows")?;
        run.write_file(&records_directory)?;
    }
    Ok(())
}

/// The state that the tasks of one run share.
pub(crate) struct Session {
    run: RunDescription,
    nodes: Arc<NodeSet>,
    observer_runtime: tokio::runtime::Handle,
    workload: workload::Workload,
    queue: sender::SendQueue,
    /// The state of the generators, if they send the payments instead of this process.
    remote_progress: Option<Mutex<SendProgress>>,
    merchants: Option<Arc<merchants::Merchants>>,
    tracker: Mutex<tracker::Tracker>,
    /// The transactions of this run that a later block may hold.
    open_transactions: Mutex<BTreeSet<PaymentId>>,
    query_targets: Mutex<queries::QueryTargets>,
    /// The changes that have ended; `None` for a refused one.
    changes: Mutex<Vec<Option<ChangeTimes>>>,
}

impl Session {
    /// Starts to send `share` of the payments of `run`. It is `None` if generators send them.
    pub(crate) fn start(
        nodes: Arc<NodeSet>,
        run: RunDescription,
        share: Option<LoadShare>,
    ) -> anyhow::Result<Arc<Self>> {
        let has_merchants = run.scenario.traffic.clients != ClientKind::Batches;
        let merchants = share
            .filter(|_| has_merchants)
            .map(|share| merchants::Merchants::new(&nodes, &run, share));
        let session = Arc::new(Self {
            merchants: merchants.transpose()?.map(Arc::new),
            remote_progress: share.is_none().then(Mutex::default),
            workload: workload::Workload::new(&run)?,
            run,
            nodes,
            observer_runtime: tokio::runtime::Handle::current(),
            queue: sender::SendQueue::default(),
            tracker: share
                .map_or_else(tracker::Tracker::for_generators, |_| Default::default())
                .into(),
            open_transactions: Mutex::default(),
            query_targets: Mutex::default(),
            changes: Mutex::default(),
        });
        if let Some(share) = share {
            sender::start_sending(&session, share).context("cannot start the signing threads")?;
        }
        Ok(session)
    }

    pub(crate) fn get_progress(&self) -> SendProgress {
        if let Some(progress) = &self.remote_progress {
            return progress.lock().clone();
        }
        let mut progress = self.queue.get_progress();
        progress.is_finished &=
            self.merchants.as_ref().is_none_or(|merchants| merchants.is_finished());
        progress
    }

    pub(crate) fn set_remote_progress(&self, progress: SendProgress) {
        if let Some(remote_progress) = &self.remote_progress {
            *remote_progress.lock() = progress;
        }
    }

    /// Makes the drain phase and the queries cover `submissions`, which a generator has recorded.
    pub(crate) fn add_remote_submissions(self: &Arc<Self>, submissions: &[Submission]) {
        for chunk in submissions.chunks(SUBMISSIONS_PER_SAMPLE) {
            self.tracker.lock().add_remote_submissions(chunk);
            queries::sample_submissions(self, chunk);
        }
    }

    pub(crate) fn get_recorder(&self) -> &Recorder {
        &self.nodes.recorder
    }

    pub(crate) fn report_violation(&self, check: Check, message: String) {
        self.nodes.report_violation(check, message);
    }

    /// A random one of `ready_nodes` other than `node`, or else the node after `node`.
    fn choose_other_node(&self, node: NodeIndex, ready_nodes: &[NodeIndex]) -> NodeIndex {
        let other = ready_nodes.choose_multiple(&mut rand::rng(), 2).find(|&&other| other != node);
        other.copied().unwrap_or_else(|| {
            let entry_nodes = self.nodes.get_entry_nodes();
            entry_nodes.iter().copied().find(|&other| other > node).unwrap_or(entry_nodes[0])
        })
    }

    /// Starts to record the blocks and the diagnostics of `node`.
    fn observe_node(&self, node: NodeIndex) {
        let first_slot = self.run.get_clock().get_slot(self.run.start_ms);
        EventFollower::start(&self.nodes, node, None);
        if self.nodes.sampling == Sampling::All {
            start_diagnostics(&self.nodes, node, first_slot);
        }
    }
}

/// Sends the payments of `run` in the background, and observes nothing.
pub(crate) fn start_traffic(nodes: Arc<NodeSet>, run: RunDescription) -> anyhow::Result<()> {
    Session::start(nodes, run, Some(LoadShare::WHOLE)).map(drop)
}

/// Waits until every node is ready, and then calls [`describe_run`].
pub(crate) async fn prepare_run(
    nodes: &NodeSet,
    scenario: Scenario,
    capacity_tps: u32,
    start_time_ms: Option<UnixMs>,
) -> anyhow::Result<RunDescription> {
    nodes.wait_until_ready(READY_TIMEOUT_MS).await?;
    describe_run(nodes, scenario, capacity_tps, start_time_ms).await
}

/// Checks that the answering nodes are the scenario's network, and sets time 0.
pub(crate) async fn describe_run(
    nodes: &NodeSet,
    mut scenario: Scenario,
    capacity_tps: u32,
    start_time_ms: Option<UnixMs>,
) -> anyhow::Result<RunDescription> {
    let status = nodes.iter_nodes().find_map(|node| nodes.get_status(node));
    let status = status.context("the nodes stopped answering")?;
    for (node, other) in nodes.iter_nodes().filter_map(|node| Some((node, nodes.get_status(node)?)))
    {
        ensure!(
            other.chain_id == status.chain_id && other.node_index == Some(node),
            "node URL {node} is not node {node} of chain {}; list the URLs in genesis order",
            status.chain_id
        );
    }
    let network = &scenario.network;
    let total_stake = Fleet::new(network, scenario.seed).node_stakes.iter().sum();
    let expected = (network.nodes, network.validators, total_stake);
    let actual = (status.node_count, status.validator_count, status.total_stake);
    ensure!(
        actual == expected,
        "(nodes, validators, total stake) is {actual:?} in the network but {expected:?} in the scenario"
    );
    let path =
        format!("/v1/accounts/{}", WalletKey::derive_devnet(network.wallets - 1).get_account());
    let account: Option<AccountResponse> =
        nodes.get_json(NodeIndex(0), &path, REQUEST_TIMEOUT).await;
    ensure!(
        account.is_none_or(|account| account.balance > 0),
        "network.wallets is {}, but the last of those devnet wallets is unfunded",
        network.wallets
    );

    scenario.network.profile = status.prover_profile;
    scenario.network.slot_duration_ms = status.slot_duration_ms;
    scenario.validate()?;
    let mut run = RunDescription {
        format_version: FORMAT_VERSION,
        scenario,
        capacity_tps,
        chain_id: status.chain_id,
        genesis_time_ms: status.genesis_time_ms,
        ..RunDescription::default()
    };
    let (clock, now_ms) = (run.get_clock(), read_clock_ms());
    run.start_ms = start_time_ms.unwrap_or(clock.get_slot_start(clock.get_slot(now_ms) + 1));
    ensure!(
        (now_ms..now_ms + MAX_START_DELAY_MS).contains(&run.start_ms),
        "the start time is {}, expected at most a day after {now_ms}, when every node was ready",
        run.start_ms
    );
    Ok(run)
}

/// Runs the load, the drain phase and the final reads. The caller writes the returned description.
pub(crate) async fn record_run(
    nodes: Arc<NodeSet>,
    run: RunDescription,
) -> anyhow::Result<RunDescription> {
    let run =
        observe_run(Session::start(nodes.clone(), run, Some(LoadShare::WHOLE))?, None).await?;
    nodes.recorder.finish()?;
    Ok(run)
}

/// The part of [`record_run`] that sends no payment. The caller finishes the recorder.
///
/// A drain phase that has not ended at `drain_deadline_ms` fails the run.
pub(crate) async fn observe_run(
    session: Arc<Session>,
    drain_deadline_ms: Option<UnixMs>,
) -> anyhow::Result<RunDescription> {
    let (nodes, mut run) = (session.nodes.clone(), session.run.clone());
    let first_slot = run.get_clock().get_slot(run.start_ms);
    eprintln!("time 0 is {} ms, in slot {first_slot}", run.start_ms);
    tokio::spawn(diagnostics::record_stalls(session.clone()));
    let genesis_nodes = nodes.get_entry_nodes();
    genesis_nodes.iter().for_each(|&node| session.observe_node(node));
    tokio::spawn(changes::execute_changes(session.clone(), EpochPlan::new(&run.scenario)?));
    for (&node, rank) in genesis_nodes.iter().zip(FOLLOWED_RANKS) {
        EventFollower::start(&nodes, node, Some(session.workload.get_account(rank)));
    }
    tokio::spawn(streams::list_blocks(session.clone()));
    tokio::spawn(transactions::send_jobs(session.clone()));
    tokio::spawn(queries::send_queries(session.clone()));
    tokio::spawn(print_progress(session.clone()));

    match drain_deadline_ms {
        Some(deadline_ms) => drain::drain_payments_until(&session, deadline_ms).await,
        None => drain::drain_payments(&session).await,
    }
    run.end_ms = read_clock_ms();
    run.changes = changes::collect_times(&session);
    drain::read_final_state(&session).await;
    let progress = session.get_progress();
    run.failed_attempts = progress.failures_by_result;
    run.failed_attempts_by_second = progress.failures_by_second;
    Ok(run)
}

async fn print_progress(session: Arc<Session>) {
    let Session { run, nodes, tracker, .. } = &*session;
    for elapsed_ms in (1..).map(|count| count * PROGRESS_INTERVAL_MS) {
        sleep_until(run.start_ms + elapsed_ms).await;
        let phase = if elapsed_ms < run.scenario.get_duration_ms() { "load" } else { "drain" };
        let undecided_count = tracker.lock().count_undecided();
        let height = tracker.lock().listed_height;
        eprintln!(
            "{:>6.1} s  {phase}: finalized height {height}, {undecided_count} payments undecided, \
             {} of {} nodes ready",
            elapsed_ms as f64 / 1e3,
            nodes.list_ready_nodes().len(),
            nodes.get_entry_nodes().len()
        );
    }
}
