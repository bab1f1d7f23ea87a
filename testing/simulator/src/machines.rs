//! The machines of a run. Machine `i` hosts node `i`. A scenario with a `duplicate` fault has a second
//! machine for each node, after all the first ones. Links and faults name machines, and packets name nodes.

use slotfin_testkit::scenario::{FaultKind, Scenario};
use slotfin_types::NodeIndex;

/// The index of a machine. It has the type of a node's, because fault windows hold both.
pub(crate) type MachineIndex = NodeIndex;

#[derive(Clone, Copy)]
pub(crate) struct Machines {
    pub node_count: usize,
    pub machine_count: usize,
}

impl Machines {
    pub fn new(scenario: &Scenario) -> Self {
        let node_count = scenario.get_total_node_count();
        let has_duplicates =
            scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::Duplicate { .. }));
        Self { node_count, machine_count: node_count * (1 + usize::from(has_duplicates)) }
    }

    pub fn iter_machines(self) -> impl Iterator<Item = MachineIndex> + Clone {
        (0..self.machine_count as u32).map(NodeIndex)
    }

    /// The node whose keys `machine` has.
    pub fn get_node(self, machine: MachineIndex) -> NodeIndex {
        NodeIndex(machine.0 % self.node_count as u32)
    }

    /// The other machine with the keys of `machine`.
    pub fn find_twin(self, machine: MachineIndex) -> Option<MachineIndex> {
        let index = (machine.to_usize() + self.node_count) % self.machine_count;
        (index != machine.to_usize()).then_some(NodeIndex(index as u32))
    }
}
