//! Starts, signals and reaps the node processes of this machine.

use std::{
    collections::BTreeMap,
    fs::File,
    net::Ipv4Addr,
    os::unix::process::CommandExt as _,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::Context as _;
use rustix::process::{Pid, Signal};
use slotfin_types::{ChainSpec, NodeIndex};

use super::{
    Layout, NodeAddresses, Override,
    config::advertise_addresses,
    ports::{ReservedPort, reserve_ports},
    write_node_files,
};
use crate::{files::read_text, scenario::Build};

/// A node that has not exited this long after SIGTERM gets SIGKILL.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const QUOTED_LOG_LINES: usize = 8;

/// The state in which the launcher holds a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ProcessState {
    #[default]
    Down,
    Running,
    Paused,
}

#[derive(Debug, Default)]
struct NodeProcess {
    state: ProcessState,
    /// `None` once reaped, so that a reused pid is never signalled.
    child: Option<Child>,
}

impl NodeProcess {
    fn send_signal(&self, signal: Signal) -> std::io::Result<()> {
        let Some(child) = &self.child else { return Ok(()) };
        Ok(rustix::process::kill_process(Pid::from_child(child), signal)?)
    }
}

/// This machine's processes of a network. Dropping it stops them.
///
/// On Linux a node is also killed when the thread that started it ends, so one long-lived thread
/// must own the cluster.
#[derive(Debug)]
pub(crate) struct Cluster<'a> {
    pub(crate) layout: &'a Layout,
    executable: PathBuf,
    addresses: Vec<NodeAddresses>,
    /// By node index.
    processes: BTreeMap<usize, NodeProcess>,
    /// By node index. A node without an entry runs `executable`.
    builds: BTreeMap<usize, Build>,
    exit_messages: Vec<String>,
    reserved_ports: Vec<ReservedPort>,
}

impl<'a> Cluster<'a> {
    /// Reserves loopback ports and writes each node's files. Every node is `Down`.
    pub(crate) fn new(
        layout: &'a Layout,
        spec: &ChainSpec,
        node_count: usize,
        first_api_port: Option<u16>,
        overrides: &[Override],
    ) -> anyhow::Result<Self> {
        let api_ports = reserve_ports(first_api_port, node_count)?;
        let peer_ports = reserve_ports(None, node_count)?;
        let addresses = api_ports.iter().zip(&peer_ports).map(|(api, peer)| NodeAddresses {
            host: Ipv4Addr::LOCALHOST.to_string(),
            listen_ip: Ipv4Addr::LOCALHOST.into(),
            peer_port: peer.port,
            api_port: api.port,
        });
        let mut cluster =
            Self::with_addresses(layout, spec, addresses.collect(), 0..node_count, overrides)?;
        cluster.reserved_ports.extend(api_ports.into_iter().chain(peer_ports));
        Ok(cluster)
    }

    /// Writes the files of the nodes with `local_indexes`, which are `Down`. The other nodes of
    /// `addresses` run on other machines.
    pub(crate) fn with_addresses(
        layout: &'a Layout,
        spec: &ChainSpec,
        addresses: Vec<NodeAddresses>,
        local_indexes: impl Iterator<Item = usize>,
        overrides: &[Override],
    ) -> anyhow::Result<Self> {
        let processes: BTreeMap<_, _> =
            local_indexes.map(|index| (index, NodeProcess::default())).collect();
        for &index in processes.keys() {
            write_node_files(layout, spec, &addresses, index, overrides)?;
        }
        Ok(Self {
            layout,
            executable: std::env::current_exe().context("cannot locate the slotfin executable")?,
            addresses,
            processes,
            builds: BTreeMap::new(),
            exit_messages: Vec::new(),
            reserved_ports: Vec::new(),
        })
    }

    pub(crate) fn list_local_nodes(&self) -> Vec<NodeIndex> {
        self.processes.keys().map(|&index| NodeIndex(index as u32)).collect()
    }

    pub(crate) fn list_api_urls(&self) -> Vec<String> {
        self.addresses.iter().map(NodeAddresses::get_api_url).collect()
    }

    pub(crate) fn get_pid(&self, index: usize) -> Option<u32> {
        self.processes.get(&index)?.child.as_ref().map(Child::id)
    }

    /// Sends SIGHUP to node `index`, unless it is down.
    pub(crate) fn reload_node(&self, index: usize) -> std::io::Result<()> {
        self.processes[&index].send_signal(Signal::HUP)
    }

    /// The argv that starts node `index` from any working directory.
    pub(crate) fn get_command(&self, index: usize) -> [PathBuf; 4] {
        let config_path = self.layout.resolve_path(Layout::get_config_file(index));
        [self.executable.clone(), "node".into(), "--config".into(), config_path]
    }

    /// Makes the local nodes advertise their addresses, and list only the first `seed_count` nodes.
    pub(crate) fn enable_address_records(&self, seed_count: Option<usize>) -> anyhow::Result<()> {
        self.processes.keys().try_for_each(|&index| {
            advertise_addresses(self.layout, index, &self.addresses[index], seed_count)
        })
    }

    /// Gives node `index` a new peer port from its next start. The old one stays reserved and unused.
    pub(crate) fn move_node(&mut self, index: usize) -> anyhow::Result<()> {
        let ports = reserve_ports(None, 1)?;
        self.addresses[index].peer_port = ports[0].port;
        self.reserved_ports.extend(ports);
        advertise_addresses(self.layout, index, &self.addresses[index], None)
    }

    /// Selects the program for the next starts of node `index`.
    pub(crate) fn set_build(&mut self, index: usize, build: Build) {
        self.builds.insert(index, build);
    }

    fn spawn_node(&self, index: usize) -> std::io::Result<Child> {
        let log_path = self.layout.resolve_path(Layout::get_log_file(index));
        let [executable, arguments @ ..] = self.get_command(index);
        let build = self.builds.get(&index).cloned().unwrap_or_default();
        let mut command = Command::new(build.executable.unwrap_or(executable));
        if let Some(version) = build.max_protocol_version {
            command.env("SLOTFIN_MAX_PROTOCOL_VERSION", version.to_string());
        }
        command.args(arguments);
        spawn_process(command, &log_path)
    }

    /// Moves each node to `get_state(index)`. A node that exited by itself starts again only
    /// after it has been `Down`.
    pub(crate) fn set_states(
        &mut self,
        get_state: impl Fn(usize) -> ProcessState,
    ) -> anyhow::Result<()> {
        self.reap_exited_nodes();
        for index in Vec::from_iter(self.processes.keys().copied()) {
            let (previous_state, state) = (self.processes[&index].state, get_state(index));
            if state == previous_state {
                continue;
            }
            let child = (previous_state == ProcessState::Down).then(|| self.spawn_node(index));
            let child = child.transpose().with_context(|| format!("cannot start node {index}"))?;
            let process = self.processes.entry(index).or_default();
            *process = NodeProcess { state, child: child.or(process.child.take()) };
            process.send_signal(match state {
                ProcessState::Down => Signal::KILL,
                ProcessState::Running => Signal::CONT,
                ProcessState::Paused => Signal::STOP,
            })?;
        }
        // Waiting comes last, so that the kills are simultaneous.
        for process in self.processes.values_mut().filter(|item| item.state == ProcessState::Down) {
            process.child.take().map(|mut child| child.wait()).transpose()?;
        }
        Ok(())
    }

    fn reap_exited_nodes(&mut self) {
        for (&index, process) in &mut self.processes {
            let Some(Ok(Some(status))) = process.child.as_mut().map(Child::try_wait) else {
                continue;
            };
            process.child = None;
            let log_path = self.layout.resolve_path(Layout::get_log_file(index));
            let mut message = format!("node {index} exited ({status}); see {}", log_path.display());
            if status.code().is_some_and(|code| code != 0) {
                let log = read_text(&log_path).unwrap_or_default();
                for line in log.lines().skip(log.lines().count().saturating_sub(QUOTED_LOG_LINES)) {
                    message += &format!("\n    {line}");
                }
            }
            self.exit_messages.push(message);
        }
    }

    /// Describes each exit since the last call that the launcher did not cause.
    pub(crate) fn take_exit_messages(&mut self) -> Vec<String> {
        self.reap_exited_nodes();
        std::mem::take(&mut self.exit_messages)
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        for process in self.processes.values() {
            // SIGKILL follows if either signal fails.
            let _ = process.send_signal(Signal::TERM).and(process.send_signal(Signal::CONT));
        }
        let start = Instant::now();
        for child in self.processes.values_mut().filter_map(|process| process.child.as_mut()) {
            while matches!(child.try_wait(), Ok(None)) && start.elapsed() < SHUTDOWN_TIMEOUT {
                std::thread::sleep(Duration::from_millis(10));
            }
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Starts `command` with its output appended to the file at `log_path`.
pub(super) fn spawn_process(mut command: Command, log_path: &Path) -> std::io::Result<Child> {
    let log_file = File::options().create(true).append(true).open(log_path)?;
    command.stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file);
    // A terminal's SIGINT must reach only the launcher, which then stops the nodes.
    command.process_group(0);
    #[cfg(target_os = "linux")]
    set_parent_death_signal(&mut command);
    command.spawn()
}

/// Makes the kernel kill the child when the launcher dies, even by SIGKILL.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn set_parent_death_signal(command: &mut Command) {
    let launcher = rustix::process::getpid();
    let configure_child = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if rustix::process::getppid() != Some(launcher) {
            return Err(rustix::io::Errno::SRCH.into());
        }
        Ok(())
    };
    // SAFETY: the closure makes two async-signal-safe system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(configure_child) };
}
