//! The follower processes of a scenario.

use std::{
    path::PathBuf,
    process::{Child, Command},
};

use anyhow::Context as _;

use super::{Layout, ReservedPort, processes::spawn_process, reserve_ports};
use crate::{files::replace_file, scenario::FollowerSettings};

const CHECKPOINT_FILE: &str = "checkpoint.json";

/// Dropping it kills the processes.
pub(crate) struct FollowerProcesses {
    pub(crate) urls: Vec<String>,
    /// Each with its log file.
    children: Vec<(Child, PathBuf)>,
    _ports: Vec<ReservedPort>,
}

impl FollowerProcesses {
    /// Starts each of `settings`. `node_urls` are in index order.
    pub(crate) fn start(
        layout: &Layout,
        settings: &[FollowerSettings],
        node_urls: &[String],
    ) -> anyhow::Result<Self> {
        let ports = reserve_ports(None, settings.len())?;
        let addresses = Vec::from_iter(ports.iter().map(|port| format!("127.0.0.1:{}", port.port)));
        let urls = addresses.iter().map(|address| format!("http://{address}")).collect();
        let mut processes = Self { urls, children: Vec::new(), _ports: ports };
        for (index, FollowerSettings { nodes, followers }) in settings.iter().enumerate() {
            replace_file(&layout.resolve_path(CHECKPOINT_FILE), "[]")?;
            let mut command = Command::new(std::env::current_exe()?);
            command.current_dir(layout.get_root()).arg("follow");
            command.args(nodes.iter().map(|node| &node_urls[*node]));
            command.args(followers.iter().map(|follower| &processes.urls[*follower]));
            command.args([
                "--genesis-file",
                Layout::GENESIS_FILE,
                "--accounts-file",
                Layout::ACCOUNTS_FILE,
            ]);
            command.args(["--checkpoint-file", CHECKPOINT_FILE, "--api-listen", &addresses[index]]);
            command.args(["--data-dir", &format!("{}/follower-{index}", Layout::DATA_DIRECTORY)]);
            let log_path = layout.resolve_path(format!("logs/follower-{index}.log"));
            let child = spawn_process(command, &log_path);
            processes
                .children
                .push((child.with_context(|| format!("cannot start follower {index}"))?, log_path));
        }
        Ok(processes)
    }

    /// Describes each follower that has exited.
    pub(crate) fn list_exit_messages(&mut self) -> Vec<String> {
        let messages =
            self.children.iter_mut().enumerate().filter_map(|(index, (child, log_path))| {
                let status = child.try_wait().ok()??;
                Some(format!("follower {index} exited ({status}); see {}", log_path.display()))
            });
        messages.collect()
    }
}

impl Drop for FollowerProcesses {
    fn drop(&mut self) {
        for (child, _) in &mut self.children {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
