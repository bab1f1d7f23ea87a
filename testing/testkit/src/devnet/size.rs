//! Chooses the default size of a devnet from the machine's cores and memory.

use crate::{runtime::count_cores, scenario::NetworkSettings};

/// A default size, and what it needs. Each node has a prover lane that burns real CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Size {
    min_cores: usize,
    min_memory_gib: u64,
    nodes: usize,
    validators: usize,
    wallets: u64,
    pub(super) tps: u32,
}

/// The customer's size first.
const SIZES: [Size; 3] = [
    Size {
        min_cores: 16,
        min_memory_gib: 20,
        nodes: 16,
        validators: 4_096,
        wallets: 2_000_000,
        tps: 3_000,
    },
    Size {
        min_cores: 8,
        min_memory_gib: 6,
        nodes: 7,
        validators: 1_024,
        wallets: 200_000,
        tps: 1_000,
    },
    Size { min_cores: 0, min_memory_gib: 0, nodes: 4, validators: 64, wallets: 20_000, tps: 200 },
];

/// The resources that this process may use.
#[derive(Clone, Copy, Debug)]
pub(super) struct Machine {
    core_count: usize,
    memory_gib: u64,
}

impl Machine {
    pub(super) fn detect() -> Self {
        let mut system = sysinfo::System::new();
        system.refresh_memory();
        let limit_bytes = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
        Self {
            core_count: count_cores(),
            memory_gib: system.available_memory().min(limit_bytes) >> 30,
        }
    }

    pub(super) fn choose_size(self) -> Size {
        let fits = |size: &Size| {
            self.core_count >= size.min_cores && self.memory_gib >= size.min_memory_gib
        };
        SIZES.into_iter().find(fits).expect("the last size needs nothing")
    }

    /// Says which size [`Machine::choose_size`] returns, and why.
    pub(super) fn describe_choice(self) -> String {
        let Size { min_cores, min_memory_gib, .. } = SIZES[0];
        let name =
            if self.choose_size() == SIZES[0] { "the full size" } else { "a smaller network" };
        format!(
            "running {name}: this machine has {} cores and {} GiB available, and the full \
             (customer's) size needs {min_cores} cores and {min_memory_gib} GiB",
            self.core_count, self.memory_gib
        )
    }
}

impl Size {
    pub(super) fn to_network(self) -> NetworkSettings {
        let Self { nodes, validators, wallets, .. } = self;
        NetworkSettings { nodes, validators, wallets, ..NetworkSettings::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_scarcer_resource_sets_the_size() {
        for (core_count, memory_gib, expected) in
            [(32, 100, 16), (32, 8, 7), (2, 100, 4), (1, 0, 4)]
        {
            assert_eq!(Machine { core_count, memory_gib }.choose_size().nodes, expected);
        }
        assert_eq!(SIZES[0].to_network(), NetworkSettings::default());
    }
}
