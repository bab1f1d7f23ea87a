//! `slotfin scenario generator`: sends one machine's share of the payments, and the client's side of
//! that. Like a host, a generator follows its arguments and its clock, and takes no commands.

use std::{
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context as _, ensure};
use axum::{Json, routing::get};
use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use slotfin_types::UnixMs;

use super::{
    client::{connect_to_nodes, find_common_plan},
    host_interface::{DESCRIPTION_PATH, HostGroup, RESULTS_PATH},
    machine::{Machine, retry_until},
    validate_for_hosts,
};
use crate::{
    check::Check,
    load::{LoadShare, SendProgress, Session, create_client},
    records::{RECORDS_DIRECTORY, Recorder, RunDescription, create_record_routes},
    runtime::{create_interval, run_on_all_cores, sleep_until},
    scenario::Scenario,
};

/// The client queries the status of a payment soon after its acknowledgement.
const COPY_INTERVAL_MS: u64 = 50;

/// The arguments of [`run_generator`].
#[derive(Clone, Debug)]
pub struct GeneratorOptions {
    /// What to run.
    pub scenario: Scenario,
    /// The hosts and time 0.
    pub group: HostGroup,
    /// This machine's part of the payments.
    pub share: LoadShare,
    /// The address that the results bind.
    pub listen_ip: IpAddr,
    /// Receives the records.
    pub directory: PathBuf,
    /// See [`crate::load::DEFAULT_CAPACITY_TPS`].
    pub capacity_tps: u32,
}

/// What a generator is going to do.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct GeneratorPlan {
    run: RunDescription,
    share: LoadShare,
}

/// The port of generator `index`. It fails for a scenario that generators cannot run.
pub(super) fn get_generator_port(
    scenario: &Scenario,
    group: &HostGroup,
    index: usize,
) -> anyhow::Result<u16> {
    ensure!(
        scenario.changes.is_empty(),
        "--generators cannot follow a [[change]]; run this scenario without them"
    );
    group.get_generator_port(scenario.get_total_node_count(), index)
}

/// Sends `options.share` of the payments, and serves their records until the hosts stop.
pub fn run_generator(options: &GeneratorOptions) -> anyhow::Result<()> {
    let &GeneratorOptions { ref scenario, ref group, share, capacity_tps, .. } = options;
    validate_for_hosts(scenario)?;
    group.validate(scenario.get_total_node_count())?;
    let LoadShare { index, count } = share;
    ensure!(index < count, "--generator-index is {index}, expected less than {count}");
    let address = SocketAddr::new(options.listen_ip, get_generator_port(scenario, group, index)?);
    let outcome = run_on_all_cores(async {
        let listener = tokio::net::TcpListener::bind(address).await.with_context(|| {
            format!("cannot listen on {address}; wait for the earlier run, or change --base-port")
        })?;
        let host = Machine::from_host(&create_client()?, group, 0);
        let plans = [host.wait_for_plan(group, 0).await?];
        let plan = find_common_plan(&plans, scenario)?;
        let recorder = Arc::new(Recorder::create(&options.directory.join(RECORDS_DIRECTORY))?);
        let router = create_record_routes(&recorder);
        let (nodes, run) = connect_to_nodes(&host, plan, scenario, capacity_tps, recorder).await?;
        let session = Session::start(nodes, run.clone(), Some(share))?;
        let router = router
            .route(DESCRIPTION_PATH, get(Json(GeneratorPlan { run, share })))
            .route(RESULTS_PATH, get(move || std::future::ready(Json(session.get_progress()))));
        tokio::spawn(axum::serve(listener, router).into_future());
        sleep_until(plan.stop_time_ms).await;
        Ok(())
    })?;
    outcome.context("the generator was interrupted by a signal")
}

/// Returns the machines `names`, once each is ready to send its share of `run`.
pub(super) async fn wait_for_generators(
    names: &[String],
    group: &HostGroup,
    run: &RunDescription,
) -> anyhow::Result<Vec<Machine>> {
    let client = &create_client()?;
    try_join_all(names.iter().enumerate().map(async |(index, name)| {
        let machine = Machine::new(client, name, get_generator_port(&run.scenario, group, index)?);
        let plan = retry_until(run.start_ms, || machine.fetch_bytes(DESCRIPTION_PATH)).await;
        let expected =
            GeneratorPlan { run: run.clone(), share: LoadShare { index, count: names.len() } };
        ensure!(
            plan.with_context(|| format!("generator {index} was not ready at time 0"))?
                == serde_json::to_vec(&expected)?,
            "generator {index} differs from the client in --generators, --clients or --capacity-tps"
        );
        Ok(machine)
    }))
    .await
}

/// Feeds the submissions of `generators` to `session` until all have finished. A generator that
/// has not by `deadline_ms` fails the run.
pub(super) async fn follow_generators(
    generators: &[Machine],
    session: &Arc<Session>,
    deadline_ms: UnixMs,
) {
    let follow_generator = async |machine: &Machine| {
        let mut interval = create_interval(COPY_INTERVAL_MS);
        loop {
            interval.tick().await;
            let progress: SendProgress = machine.fetch_json(RESULTS_PATH).await?;
            session.add_remote_submissions(&machine.copy_records(session.get_recorder()).await?);
            if progress.is_finished || crate::runtime::read_clock_ms() >= deadline_ms {
                machine.copy_all_records(session.get_recorder()).await?;
                return Ok(progress);
            }
        }
    };
    let results =
        generators.iter().map(|machine| retry_until(deadline_ms, || follow_generator(machine)));
    let mut total = SendProgress { is_finished: true, ..SendProgress::default() };
    for (index, result) in join_all(results).await.into_iter().enumerate() {
        let failure = match result {
            Ok(progress) => {
                total.add_failures(&progress);
                (!progress.is_finished).then(|| "had open payments at the end".to_owned())
            }
            Err(error) => Some(format!("delivered no complete records: {error:#}")),
        };
        if let Some(failure) = failure {
            session.report_violation(Check::Run, format!("generator {index} {failure}"));
        }
    }
    session.set_remote_progress(total);
}
