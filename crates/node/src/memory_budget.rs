//! Divides one memory budget between the payment pool, the network queues and the HTTP server.
//! Each has a fixed part, so that clients cannot take the memory that votes and blocks need.

use std::path::Path;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

const MIB: usize = 1 << 20;
/// The send queues' part of the least budget holds two packets of the largest size.
const MIN_BUDGET_MIB: u32 = 128;
/// Longer queues would only hold packets until they are stale.
const MAX_NETWORK_BYTES: usize = 256 * MIB;

/// The `[memory]` table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Default)]
#[serde(default, deny_unknown_fields)]
pub struct MemoryConfig {
    /// The memory for all buffers. The default is a third of the cgroup's limit or of the machine's
    /// memory, which leaves the rest for the state and for blocks.
    pub budget_mib: Option<u32>,
}

/// The parts of the budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct MemoryBudget {
    pub pool_bytes: usize,
    pub network_bytes: usize,
    pub http_bytes: usize,
}

impl MemoryConfig {
    /// Checks `budget_mib`, and sets it if it is absent.
    pub(crate) fn resolve_budget(&mut self) -> anyhow::Result<()> {
        let compute_default = || (((read_memory_limit() / 3) >> 20) as u32).max(MIN_BUDGET_MIB);
        let budget_mib = *self.budget_mib.get_or_insert_with(compute_default);
        ensure!(
            budget_mib >= MIN_BUDGET_MIB,
            "memory.budget_mib is {budget_mib}, expected at least {MIN_BUDGET_MIB}"
        );
        tracing::info!(budget_mib, "set the memory budget");
        Ok(())
    }

    pub(crate) fn divide_budget(self) -> MemoryBudget {
        let eighth_bytes = self.budget_mib.unwrap_or(MIN_BUDGET_MIB) as usize * MIB / 8;
        MemoryBudget {
            pool_bytes: 3 * eighth_bytes,
            network_bytes: (2 * eighth_bytes).min(MAX_NETWORK_BYTES),
            http_bytes: 3 * eighth_bytes,
        }
    }
}

pub(crate) fn read_memory_limit() -> u64 {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup_bytes = read_cgroup_limit(Path::new("/sys/fs/cgroup"), &cgroups);
    system.total_memory().min(cgroup_bytes.unwrap_or(u64::MAX))
}

/// The lowest limit of the process's `cgroups` and their ancestors. `sysinfo` reads only the root
/// cgroup, which misses the `MemoryMax` of a systemd service.
fn read_cgroup_limit(mount_point: &Path, cgroups: &str) -> Option<u64> {
    let read_limit = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let file_name = if controllers.is_empty() { "memory.max" } else { "memory.limit_in_bytes" };
        let limits = Path::new(path).ancestors().filter_map(|cgroup| {
            let path = mount_point.join(controllers).join(cgroup).join(file_name);
            std::fs::read_to_string(path).ok()?.trim().parse::<u64>().ok()
        });
        limits.min()
    };
    cgroups.lines().filter_map(read_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_a_cgroup_and_its_ancestors_applies() {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("system.slice/node.service/memory.max", "max\n"),
            ("system.slice/memory.max", "1000\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ] {
            let path = directory.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let limits =
            ["0::/system.slice/node.service", "4:memory:/docker/1\n0::/", "0::/user.slice"]
                .map(|cgroups| read_cgroup_limit(directory.path(), cgroups));
        assert_eq!(limits, [Some(1_000), Some(2_000), None]);
    }

    #[test]
    fn a_budget_below_the_minimum_is_refused() {
        let error = MemoryConfig { budget_mib: Some(127) }.resolve_budget().unwrap_err();
        assert_eq!(error.to_string(), "memory.budget_mib is 127, expected at least 128");
    }
}
