//! `slotfin scenario run --hosts`: sends the load to the nodes of `slotfin scenario host`, collects
//! the hosts' results, and checks the run.

use std::sync::Arc;

use anyhow::{Context as _, ensure};
use futures_util::future::{join, join_all, try_join_all};

use super::{
    RunOptions, add_injection_record, check_records, create_layout,
    generator::{follow_generators, get_generator_port, wait_for_generators},
    host_interface::{HostGroup, HostResults, RESULTS_PATH, RunPlan, get_audit_path},
    injector::InjectionRecord,
    machine::{MAX_CLOCK_OFFSET_MS, Machine, retry_until},
    validate_for_hosts,
};
use crate::{
    analysis::{RunReport, remove_reports},
    cluster::{ChainSettings, Layout},
    conditions::FaultWindow,
    files::{create_directory, write_json},
    load::{LoadShare, NodeSet, Sampling, Session, create_client, describe_run, observe_run},
    records::{RECORDS_DIRECTORY, Recorder, RunDescription},
    runtime::{read_clock_ms, run_on_all_cores},
    scenario::Scenario,
};

/// The drain phase leaves this long for the final reads and the results before the hosts stop.
const COLLECTION_MS: u64 = 10_000;

/// Runs and checks a scenario whose nodes and faults [`super::run_host`] provides on each host of
/// `group`. The hosts' own arguments take the place of `overrides` and `keeps_data`.
/// The machines `generators` send the payments with [`super::run_generator`], or else this one does.
pub fn run_client(
    options: &RunOptions,
    group: &HostGroup,
    generators: &[String],
) -> anyhow::Result<RunReport> {
    let RunOptions { scenario, output_directory, .. } = options;
    validate_for_hosts(scenario)?;
    group.validate(scenario.get_total_node_count())?;
    if let Some(last_index) = generators.len().checked_sub(1) {
        get_generator_port(scenario, group, last_index)?;
    }
    let layout = create_layout(output_directory)?;
    remove_reports(output_directory)?;
    let settings = ChainSettings { seed: scenario.seed, network: scenario.network.clone() };
    write_json(&layout.resolve_path(Layout::SETTINGS_FILE), &settings)?;
    create_directory(&layout.resolve_path(Layout::AUDIT_DIRECTORY))?;
    check_records(
        run_on_all_cores(execute_run(options, group, generators, &layout))?,
        output_directory,
    )
}

async fn execute_run(
    options: &RunOptions,
    group: &HostGroup,
    generator_names: &[String],
    layout: &Layout,
) -> anyhow::Result<RunDescription> {
    let scenario = &options.scenario;
    let client = create_client()?;
    let host_indexes = 0..group.hosts.len().min(scenario.get_total_node_count());
    let hosts = Vec::from_iter(host_indexes.map(|index| Machine::from_host(&client, group, index)));
    eprintln!("waiting for {} hosts", hosts.len());
    // Nodes are sampled only after this, so no answer of an earlier run's node is recorded.
    let plans = try_join_all(
        hosts.iter().enumerate().map(|(index, host)| host.wait_for_plan(group, index)),
    )
    .await?;
    let plan = find_common_plan(&plans, scenario)?;

    let recorder = Arc::new(Recorder::create(&options.output_directory.join(RECORDS_DIRECTORY))?);
    let (nodes, run) =
        connect_to_nodes(&hosts[0], plan, scenario, options.capacity_tps, recorder.clone()).await?;
    let generators = wait_for_generators(generator_names, group, &run).await?;
    let session = Session::start(nodes, run, generators.is_empty().then_some(LoadShare::WHOLE))?;
    let drain_deadline_ms = plan.stop_time_ms.saturating_sub(COLLECTION_MS);
    let (run, ()) = join(
        observe_run(session.clone(), Some(drain_deadline_ms)),
        follow_generators(&generators, &session, drain_deadline_ms),
    )
    .await;
    let run = collect_results(&hosts, &recorder, plan, layout, run?).await;
    recorder.finish()?;
    Ok(run)
}

/// Waits until most nodes of `plan` are ready, and adopts the clock of `first_host`.
pub(super) async fn connect_to_nodes(
    first_host: &Machine,
    plan: &RunPlan,
    scenario: &Scenario,
    capacity_tps: u32,
    recorder: Arc<Recorder>,
) -> anyhow::Result<(Arc<NodeSet>, RunDescription)> {
    let (urls, start_ms) =
        (plan.group.list_api_urls(scenario.get_total_node_count())?, plan.group.start_time_ms);
    let nodes =
        NodeSet::with_sampling(&urls, scenario.network.nodes, recorder, Sampling::Delegated)?;
    nodes.wait_until_mostly_ready(start_ms).await?;
    retry_until(start_ms, || first_host.adopt_clock()).await?;
    eprintln!("{:.1} s remain until time 0", start_ms.saturating_sub(read_clock_ms()) as f64 / 1e3);
    let run = describe_run(&nodes, scenario.clone(), capacity_tps, Some(start_ms)).await?;
    let (actual, expected) = (run.chain_id, plan.chain_id);
    ensure!(actual == expected, "the nodes have chain id {actual}, but their hosts {expected}");
    Ok((nodes, run))
}

/// Fails unless every one of `plans`, which is not empty, is the same plan for `scenario`.
pub(super) fn find_common_plan<'a>(
    plans: &'a [RunPlan],
    scenario: &Scenario,
) -> anyhow::Result<&'a RunPlan> {
    // Parsing JSON can change the last bit of a float, so both sides are parsed.
    let mut scenario: Scenario = serde_json::from_str(&serde_json::to_string(scenario)?)?;
    let first = &plans[0];
    for (index, plan) in plans.iter().enumerate() {
        // It has no effect on a host.
        scenario.traffic.clients = plan.scenario.traffic.clients;
        for (is_equal, difference) in [
            (plan.scenario == scenario, "the client in its scenario file, --seed or --profile"),
            (plan.overrides == first.overrides, "host 0 in --set"),
            (plan.stop_time_ms == first.stop_time_ms, "host 0 in --linger-s"),
            (plan == first, "host 0 in its genesis or fault targets; use one version of slotfin"),
        ] {
            ensure!(is_equal, "host {index} differs from {difference}");
        }
    }
    Ok(first)
}

/// Adds the hosts' results to `run`. Each missing result becomes a message that fails the run.
async fn collect_results(
    hosts: &[Machine],
    recorder: &Recorder,
    plan: &RunPlan,
    layout: &Layout,
    mut run: RunDescription,
) -> RunDescription {
    if read_clock_ms() + MAX_CLOCK_OFFSET_MS >= plan.stop_time_ms {
        let message =
            "the nodes stopped during the final reads; the hosts need a larger --linger-s";
        run.exit_messages.push(message.to_owned());
    }
    let downloads = hosts.iter().enumerate().map(|(index, host)| {
        retry_until(plan.stop_time_ms, move || {
            download_results(host, index, plan, layout, recorder)
        })
    });
    let mut records = Vec::new();
    for (index, result) in join_all(downloads).await.into_iter().enumerate() {
        let (record, messages) = result.unwrap_or_else(|error| {
            let message = format!("host {index} delivered no complete results: {error:#}");
            (InjectionRecord::default(), vec![message])
        });
        records.push(record);
        run.exit_messages.extend(messages);
    }
    let elapsed_ms = read_clock_ms().saturating_sub(run.get_load_end_ms());
    eprintln!("the collection of results ended {:.1} s after the load", elapsed_ms as f64 / 1e3);
    run.overrides.clone_from(&plan.overrides);
    add_injection_record(run, merge_records(&plan.fault_windows, &records))
}

/// Merges the `records` of all hosts in index order. A fault lasts from its first start to its last
/// end on the hosts that apply it. If none of those delivered a record, its planned times stand.
fn merge_records(planned_windows: &[FaultWindow], records: &[InjectionRecord]) -> InjectionRecord {
    let windows = planned_windows.iter().enumerate().map(|(fault_index, planned)| {
        let applies_fault = |host_index| {
            planned.kind.affects_links()
                || planned.nodes.iter().any(|node| node.to_usize() % records.len() == host_index)
        };
        let records = records.iter().enumerate().filter(|item| applies_fault(item.0));
        let windows = records.filter_map(|(_, record)| record.fault_windows.get(fault_index));
        FaultWindow {
            start_ms: windows.clone().map(|item| item.start_ms).min().unwrap_or(planned.start_ms),
            end_ms: windows.map(|item| item.end_ms).max().unwrap_or(planned.end_ms),
            ..planned.clone()
        }
    });
    let disk_sizes = std::array::from_fn(|index| {
        records.iter().flat_map(|record| &record.disk_sizes[index]).copied().collect()
    });
    InjectionRecord { fault_windows: windows.collect(), disk_sizes }
}

/// Writes the audit logs of `host` into `layout`, and its samples into `recorder`. Returns its record
/// of the faults and its exit messages.
async fn download_results(
    host: &Machine,
    host_index: usize,
    plan: &RunPlan,
    layout: &Layout,
    recorder: &Recorder,
) -> anyhow::Result<(InjectionRecord, Vec<String>)> {
    for index in plan.group.iter_node_indexes(host_index, plan.scenario.get_total_node_count()) {
        let log = host.fetch_bytes(&get_audit_path(index)).await?;
        let path = layout.resolve_path(Layout::get_audit_file(index));
        let result = tokio::fs::write(&path, log).await;
        result.with_context(|| format!("cannot write {}", path.display()))?;
    }
    host.copy_all_records(recorder).await?;
    let results: HostResults = host.fetch_json(RESULTS_PATH).await?;
    Ok((results.injection.context("its faults have not ended")?, results.exit_messages))
}

#[cfg(test)]
mod tests {
    use slotfin_types::NodeIndex;

    use super::*;
    use crate::scenario::FaultKind;

    #[test]
    fn a_window_spans_the_times_of_the_hosts_that_apply_its_fault() {
        for (kind, node, expected_span) in [
            (FaultKind::Kill {}, 3, 101..201),
            (FaultKind::Kill {}, 1, 150..250),
            (FaultKind::Kill {}, 2, 100..200),
            (FaultKind::Partition { one_way: false }, 3, 101..250),
        ] {
            let create_windows = |start_ms| {
                vec![FaultWindow {
                    start_ms,
                    end_ms: start_ms + 100,
                    nodes: vec![NodeIndex(node)],
                    kind,
                }]
            };
            let records = [create_windows(101), create_windows(150), Vec::new()]
                .map(|fault_windows| InjectionRecord { fault_windows, ..Default::default() });
            let window = &merge_records(&create_windows(100), &records).fault_windows[0];
            assert_eq!(window.start_ms..window.end_ms, expected_span, "{kind:?} of node {node}");
        }
    }
}
