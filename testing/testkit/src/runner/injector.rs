//! Injects a scenario's faults with signals, file operations and the nodes' fault files.
//!
//! A fault only opens and closes its window. Processes and fault files are then set from all open
//! windows together, so faults may overlap in any way.

use std::{cell::RefCell, collections::BTreeSet, convert::Infallible, path::Path, sync::Arc};

use futures_util::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};
use serde_json::json;
use slotfin_types::{ChainSpec, Epoch, NodeIndex, UnixMs};

use super::{
    disk_loss::restore_directory,
    duties::{list_duty_holders, list_target_stakes},
};
use crate::{
    cluster::{Cluster, EpochPlan, Layout, ProcessState},
    conditions::{Conditions, FaultWindow, LinkConditions},
    files::{copy_directory, measure_directory_bytes, remove_directory, write_json},
    load::NodeSet,
    records::DiskSizes,
    runtime::{create_interval, read_clock_ms, sleep_until},
    scenario::{FaultKind, Scenario, Selection, Target, convert_to_ms},
};

const EXIT_POLL_INTERVAL_MS: u64 = 100;

/// How the target of a fault is resolved.
pub(super) enum TargetSource<'a> {
    /// When the fault starts, with the duties that these nodes report.
    Observed(Arc<NodeSet>),
    /// Before the run: the nodes of the window with the fault's index.
    Planned(&'a [FaultWindow]),
}

/// What an injector did and measured until the end of the load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct InjectionRecord {
    /// In the order of the scenario's faults.
    pub(super) fault_windows: Vec<FaultWindow>,
    pub(super) disk_sizes: DiskSizes,
}

/// Applies the faults to the nodes of this machine.
pub(super) struct Injector<'a> {
    targets: TargetSource<'a>,
    pub(super) local_nodes: Vec<NodeIndex>,
    pub(super) scenario: &'a Scenario,
    spec: &'a ChainSpec,
    pub(super) layout: &'a Layout,
    pub(super) cluster: RefCell<Cluster<'a>>,
    pub(super) epochs: EpochPlan,
    /// The nodes that have joined and have not left. The others are down.
    present_nodes: RefCell<BTreeSet<NodeIndex>>,
    windows: RefCell<Vec<FaultWindow>>,
    /// Serializes the faults that copy or replace data directories.
    disk_lock: tokio::sync::Mutex<()>,
}

fn build_fault_settings(
    conditions: &Conditions,
    scenario: &Scenario,
    node: NodeIndex,
) -> serde_json::Value {
    let peers =
        (0..scenario.get_total_node_count() as u32).map(NodeIndex).filter(|&peer| peer != node);
    let links = peers.filter_map(|peer| {
        let link = conditions.get_link(&scenario.network, node, peer);
        (link != LinkConditions::default()).then(|| {
            json!({
                "peer": peer,
                "blocked": link.is_blocked,
                "delay_ms": link.impairment.delay_ms,
                "jitter_ms": link.impairment.jitter_ms,
                "loss_percent": link.impairment.loss_percent,
            })
        })
    });
    let state = conditions.get_node(node);
    json!({
        "links": links.collect::<Vec<_>>(),
        "upload_mbit_s": state.get_upload_mbit_s(&scenario.network),
        "clock_skew_ms": state.clock_skew_ms,
        "prover_slowdown": state.prover_slowdown,
        "misbehavior": state.misbehavior,
    })
}

impl<'a> Injector<'a> {
    /// Applies the sites and the upload caps, and starts every local node.
    pub(super) fn start(
        cluster: Cluster<'a>,
        scenario: &'a Scenario,
        spec: &'a ChainSpec,
        targets: TargetSource<'a>,
    ) -> anyhow::Result<Self> {
        let epochs = EpochPlan::new(scenario)?;
        // Otherwise the files also suit a build without address records.
        if scenario.needs_address_records() {
            cluster.enable_address_records(scenario.network.seed_nodes)?;
        }
        let injector = Self {
            present_nodes: RefCell::new(epochs.get_members(Epoch(0)).keys().copied().collect()),
            epochs,
            targets,
            local_nodes: cluster.list_local_nodes(),
            scenario,
            spec,
            layout: cluster.layout,
            cluster: RefCell::new(cluster),
            windows: RefCell::default(),
            disk_lock: tokio::sync::Mutex::default(),
        };
        injector.apply_conditions(read_clock_ms())?;
        Ok(injector)
    }

    fn apply_conditions(&self, time_ms: UnixMs) -> anyhow::Result<()> {
        let windows = self.windows.borrow();
        let conditions = Conditions::new(&windows, time_ms);
        for &node in &self.local_nodes {
            let path = self.layout.resolve_path(Layout::get_fault_file(node.to_usize()));
            write_json(&path, &build_fault_settings(&conditions, self.scenario, node))?;
            let build = self.scenario.get_build(conditions.get_node(node).build_index);
            self.cluster.borrow_mut().set_build(node.to_usize(), build);
        }
        self.cluster.borrow_mut().set_states(|index| {
            let is_present = self.present_nodes.borrow().contains(&NodeIndex(index as u32));
            match conditions.get_node(NodeIndex(index as u32)) {
                node if node.is_down || !is_present => ProcessState::Down,
                node if node.is_paused => ProcessState::Paused,
                _ => ProcessState::Running,
            }
        })
    }

    /// Starts a joining `node`, or stops a leaving one.
    pub(super) fn set_presence(&self, node: NodeIndex, is_present: bool) -> anyhow::Result<()> {
        match is_present {
            true => self.present_nodes.borrow_mut().insert(node),
            false => self.present_nodes.borrow_mut().remove(&node),
        };
        self.apply_conditions(read_clock_ms())
    }

    pub(super) fn take_exit_messages(&self) -> Vec<String> {
        self.cluster.borrow_mut().take_exit_messages()
    }

    /// Describes the next exits that no fault caused.
    pub(super) async fn wait_for_exit(&self) -> String {
        let mut interval = create_interval(EXIT_POLL_INTERVAL_MS);
        loop {
            interval.tick().await;
            let messages = self.take_exit_messages();
            if !messages.is_empty() {
                return messages.join("\n");
            }
        }
    }

    /// Prints each exit that no fault caused, and passes its description to `handle_exit`.
    pub(super) async fn watch_exits(&self, mut handle_exit: impl FnMut(String)) -> Infallible {
        loop {
            let message = self.wait_for_exit().await;
            eprintln!("{message}");
            handle_exit(message);
        }
    }

    /// Runs every fault, with time 0 at `start_ms`, and returns what happened.
    pub(super) async fn inject_faults(&self, start_ms: UnixMs) -> anyhow::Result<InjectionRecord> {
        let indexes = 0..self.scenario.faults.len();
        let faults = try_join_all(indexes.map(|index| self.inject_fault(index, start_ms)));
        let (fault_windows, disk_sizes) = try_join(faults, self.measure_disks(start_ms)).await?;
        Ok(InjectionRecord { fault_windows, disk_sizes })
    }

    async fn measure_disks(&self, start_ms: UnixMs) -> anyhow::Result<DiskSizes> {
        let mut disk_sizes = DiskSizes::default();
        for (quarter_count, sizes) in (0..).zip(&mut disk_sizes) {
            sleep_until(start_ms + self.scenario.get_duration_ms() * quarter_count / 4).await;
            for node in &self.local_nodes {
                let path = self.layout.resolve_path(Layout::get_data_directory(node.to_usize()));
                sizes.push(
                    tokio::task::spawn_blocking(move || measure_directory_bytes(&path)).await?,
                );
            }
        }
        Ok(disk_sizes)
    }

    async fn inject_fault(
        &self,
        fault_index: usize,
        run_start_ms: UnixMs,
    ) -> anyhow::Result<FaultWindow> {
        let fault = &self.scenario.faults[fault_index];
        let span_ms = fault.get_span_ms(self.scenario);
        let backup_root = self.layout.resolve_path(format!("backup-{fault_index}"));
        if let FaultKind::Rollback { rollback_s, .. } = fault.kind {
            sleep_until(run_start_ms + span_ms.start.saturating_sub(convert_to_ms(rollback_s)))
                .await;
            let candidates = match (&self.targets, &fault.target) {
                (TargetSource::Observed(_), Target::Share(Selection::NextDuty(_), _)) => {
                    self.local_nodes.clone()
                }
                _ => self.resolve_target(fault_index).await?,
            };
            self.modify_disks(&candidates, &backup_root, copy_directory).await?;
        }

        sleep_until(run_start_ms + span_ms.start).await;
        let nodes = self.resolve_target(fault_index).await?;
        let apply_change = |verb: &str, time_ms: UnixMs| {
            let elapsed_s = time_ms.saturating_sub(run_start_ms) as f64 / 1e3;
            let (name, target) = (fault.kind.get_name(), Target::Nodes(nodes.clone()));
            eprintln!("{elapsed_s:>6.1} s  {name} of {target} {verb}");
            self.apply_conditions(time_ms)
        };
        let (start_ms, window_index) = (read_clock_ms(), self.windows.borrow().len());
        let window =
            FaultWindow { start_ms, end_ms: UnixMs::MAX, nodes: nodes.clone(), kind: fault.kind };
        self.windows.borrow_mut().push(window);
        apply_change("starts", start_ms)?;
        if let FaultKind::Move {} = fault.kind {
            for node in nodes.iter().filter(|node| self.local_nodes.contains(node)) {
                self.cluster.borrow_mut().move_node(node.to_usize())?;
            }
        }
        if fault.kind.is_disk_loss() {
            let is_detected = fault.kind.is_detected_disk_loss();
            let restore =
                move |data: &Path, backup: &Path| restore_directory(data, backup, is_detected);
            self.modify_disks(&nodes, &backup_root, restore).await?;
            remove_directory(&backup_root)?;
        }

        sleep_until(run_start_ms + span_ms.end).await;
        let end_ms = read_clock_ms().max(start_ms + 1);
        self.windows.borrow_mut()[window_index].end_ms = end_ms;
        apply_change("ends", end_ms)?;
        Ok(self.windows.borrow()[window_index].clone())
    }

    async fn resolve_target(&self, fault_index: usize) -> anyhow::Result<Vec<NodeIndex>> {
        let nodes = match &self.targets {
            TargetSource::Observed(nodes) => nodes,
            TargetSource::Planned(windows) => return Ok(windows[fault_index].nodes.clone()),
        };
        let spec =
            self.epochs.build_duty_spec(self.spec, self.scenario.get_target_epoch(fault_index));
        let duty_holders = match self.scenario.faults[fault_index].target {
            Target::Share(Selection::NextDuty(duty), _) => {
                list_duty_holders(duty, &spec, nodes).await
            }
            _ => Vec::new(),
        };
        Ok(self.scenario.resolve_target(
            fault_index,
            &list_target_stakes(self.scenario, &spec),
            |_| duty_holders,
        )?)
    }

    /// Calls `operation` with the data directory and the backup directory of each local node
    /// in `nodes`.
    async fn modify_disks(
        &self,
        nodes: &[NodeIndex],
        backup_root: &Path,
        operation: impl Fn(&Path, &Path) -> anyhow::Result<()> + Clone + Send + 'static,
    ) -> anyhow::Result<()> {
        let _guard = self.disk_lock.lock().await;
        let tasks = nodes.iter().filter(|node| self.local_nodes.contains(node)).map(|node| {
            let path = Layout::get_data_directory(node.to_usize());
            let (data, backup) = (self.layout.resolve_path(&path), backup_root.join(&path));
            let operation = operation.clone();
            tokio::task::spawn_blocking(move || operation(&data, &backup))
        });
        try_join_all(tasks).await?.into_iter().collect()
    }
}
