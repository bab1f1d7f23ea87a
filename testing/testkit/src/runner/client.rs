//! `slotfin scenario run --hosts`: sends the load to the nodes of `slotfin scenario host`, collects
//! the hosts' results, and checks the run.

use std::time::Duration;

use anyhow::{Context as _, ensure};
use futures_util::future::{join_all, try_join_all};
use slotfin_types::UnixMs;

use super::{
    RunOptions, add_injection_record, check_records, create_layout,
    host_interface::{
        DESCRIPTION_PATH, HostDescription, HostGroup, HostResults, RESULTS_PATH, RunPlan,
        get_audit_path,
    },
    injector::InjectionRecord,
    validate_scenario,
};
use crate::{
    analysis::{RunReport, remove_reports},
    cluster::{ChainSettings, Layout, NodeAddresses},
    conditions::FaultWindow,
    files::{create_directory, write_json},
    load::{NodeSet, create_client, prepare_run, record_run},
    records::{RECORDS_DIRECTORY, Recorder, RunDescription},
    runtime::{read_clock_ms, run_until_signal},
    scenario::Scenario,
};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// Above the audit log of a week with 256 validators.
const MAX_RESPONSE_BYTES: u64 = 1 << 30;
/// Fault times are on the hosts' clocks, and the observations on the client's.
const MAX_CLOCK_OFFSET_MS: u64 = 250;
/// The drain phase leaves this long for the final reads and the results before the hosts stop.
const COLLECTION_MS: u64 = 10_000;

/// Runs and checks a scenario whose nodes and faults [`super::run_host`] provides on each host of
/// `group`. The hosts' own arguments take the place of `overrides` and `keeps_data`.
pub fn run_client(options: &RunOptions, group: &HostGroup) -> anyhow::Result<RunReport> {
    let RunOptions { scenario, output_directory, .. } = options;
    validate_scenario(scenario)?;
    group.validate(scenario.get_total_node_count())?;
    let layout = create_layout(output_directory)?;
    remove_reports(output_directory)?;
    let settings = ChainSettings { seed: scenario.seed, network: scenario.network.clone() };
    write_json(&layout.resolve_path(Layout::SETTINGS_FILE), &settings)?;
    create_directory(&layout.resolve_path(Layout::AUDIT_DIRECTORY))?;
    check_records(run_until_signal(execute_run(options, group, &layout))?, output_directory)
}

async fn execute_run(
    options: &RunOptions,
    group: &HostGroup,
    layout: &Layout,
) -> anyhow::Result<RunDescription> {
    let (scenario, start_ms) = (&options.scenario, group.start_time_ms);
    let client = create_client()?;
    let host_indexes = 0..group.hosts.len().min(scenario.get_total_node_count());
    let hosts = Vec::from_iter(host_indexes.map(|index| Host { client: &client, group, index }));
    eprintln!("waiting for {} hosts", hosts.len());
    // Nodes are sampled only after this, so no answer of an earlier run's node is recorded.
    let plans = try_join_all(hosts.iter().map(Host::wait_for_plan)).await?;
    let plan = find_common_plan(&plans, scenario)?;

    let addresses = group.list_addresses(scenario.get_total_node_count(), None)?;
    let urls: Vec<_> = addresses.iter().map(NodeAddresses::get_api_url).collect();
    let recorder = Recorder::create(&options.output_directory.join(RECORDS_DIRECTORY))?;
    let nodes = NodeSet::start(&urls, scenario.network.nodes, recorder)?;
    let readiness = nodes.wait_until_ready(start_ms.saturating_sub(read_clock_ms())).await;
    readiness.context("not every node was ready at time 0; choose a later --start-time-ms")?;
    eprintln!("{:.1} s remain until time 0", start_ms.saturating_sub(read_clock_ms()) as f64 / 1e3);
    let run = prepare_run(&nodes, scenario.clone(), options.capacity_tps, Some(start_ms)).await?;
    let (actual, expected) = (run.chain_id, plan.chain_id);
    ensure!(actual == expected, "the nodes have chain id {actual}, but their hosts {expected}");

    let drain_deadline_ms = plan.stop_time_ms.saturating_sub(COLLECTION_MS);
    let run = record_run(nodes, run, Some(drain_deadline_ms)).await?;
    Ok(collect_results(&hosts, plan, layout, run).await)
}

/// Fails unless every one of `plans`, which is not empty, is the same plan for `scenario`.
fn find_common_plan<'a>(plans: &'a [RunPlan], scenario: &Scenario) -> anyhow::Result<&'a RunPlan> {
    // Parsing JSON can change the last bit of a float, so both sides are parsed.
    let scenario: Scenario = serde_json::from_str(&serde_json::to_string(scenario)?)?;
    let first = &plans[0];
    for (index, plan) in plans.iter().enumerate() {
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
    hosts: &[Host<'_>],
    plan: &RunPlan,
    layout: &Layout,
    mut run: RunDescription,
) -> RunDescription {
    if read_clock_ms() + MAX_CLOCK_OFFSET_MS >= plan.stop_time_ms {
        let message =
            "the nodes stopped during the final reads; the hosts need a larger --linger-s";
        run.exit_messages.push(message.to_owned());
    }
    let downloads = hosts
        .iter()
        .map(|host| retry_until(plan.stop_time_ms, || host.download_results(plan, layout)));
    let mut records = Vec::new();
    for (host, result) in hosts.iter().zip(join_all(downloads).await) {
        let (record, messages) = result.unwrap_or_else(|error| {
            let message = format!("host {} delivered no complete results: {error:#}", host.index);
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

/// Returns the first success of `attempt`, or its last error before `deadline_ms`.
async fn retry_until<T, F: Future<Output = anyhow::Result<T>>>(
    deadline_ms: UnixMs,
    attempt: impl Fn() -> F,
) -> anyhow::Result<T> {
    loop {
        match attempt().await {
            Err(_) if read_clock_ms() < deadline_ms => tokio::time::sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

/// A host, as the client sees it.
struct Host<'a> {
    client: &'a reqwest::Client,
    group: &'a HostGroup,
    index: usize,
}

impl Host<'_> {
    async fn fetch_resource(&self, path: &str) -> anyhow::Result<reqwest::Response> {
        let (name, port) = (&self.group.hosts[self.index], self.group.get_results_port(self.index));
        let url = format!("http://{}:{port}{path}", name.trim());
        let request = self.client.get(&url).timeout(RESPONSE_TIMEOUT);
        let response = request.send().await?.error_for_status()?;
        ensure!(
            response.content_length().is_some_and(|length| length <= MAX_RESPONSE_BYTES),
            "{url} has no Content-Length of at most {MAX_RESPONSE_BYTES}"
        );
        Ok(response)
    }

    async fn wait_for_plan(&self) -> anyhow::Result<RunPlan> {
        let plan = retry_until(self.group.start_time_ms, || self.fetch_plan()).await;
        plan.with_context(|| format!("host {} was not ready at time 0", self.index))
    }

    async fn fetch_plan(&self) -> anyhow::Result<RunPlan> {
        let request_ms = read_clock_ms();
        let HostDescription { time_ms, plan } =
            self.fetch_resource(DESCRIPTION_PATH).await?.json().await?;
        ensure!(plan.group == *self.group, "it runs {:?}, expected {:?}", plan.group, self.group);
        let offset_ms =
            request_ms.saturating_sub(time_ms).max(time_ms.saturating_sub(read_clock_ms()));
        ensure!(
            offset_ms <= MAX_CLOCK_OFFSET_MS,
            "its clock differs from the client's by {offset_ms} ms, limit {MAX_CLOCK_OFFSET_MS}"
        );
        Ok(plan)
    }

    /// Writes the host's audit logs into `layout`. Returns its record and its exit messages.
    async fn download_results(
        &self,
        plan: &RunPlan,
        layout: &Layout,
    ) -> anyhow::Result<(InjectionRecord, Vec<String>)> {
        for index in self.group.iter_node_indexes(self.index, plan.scenario.get_total_node_count())
        {
            let log = self.fetch_resource(&get_audit_path(index)).await?.bytes().await?;
            let path = layout.resolve_path(Layout::get_audit_file(index));
            let result = tokio::fs::write(&path, log).await;
            result.with_context(|| format!("cannot write {}", path.display()))?;
        }
        let results: HostResults = self.fetch_resource(RESULTS_PATH).await?.json().await?;
        Ok((results.injection.context("its faults have not ended")?, results.exit_messages))
    }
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
