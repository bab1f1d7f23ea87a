//! L1 to L6 on the [`LeaseProtocol`](slotfin_consensus::LeaseProtocol) that the node runs: no two
//! processes of a node get permits for conflicting signatures.
//!
//! Messages are delayed, repeated and reordered, and digests bring any signed report to any process
//! at any later time. Processes restart, lose their disks and run twice,
//! as often as the fault model allows. These abstractions only add executions:
//!
//! - There are no clocks, so a process may open any slot.
//! - Every slot has a certificate, so a process may take any lock.
//! - A process signs everything for which it has a permit, whatever its watermarks are.
//! - A liar counts for every quorum.
//!
//! Nonces and generations make the states unbounded, so the search is seeded and not exhaustive.

mod ablation;
mod campaign;
mod network;
mod node;
mod process;
mod search;

use slotfin_types::{Epoch, Membership, NodeIndex, Slot, Stake};

pub use self::{ablation::LeaseRuleAblation, search::LeaseSearchResult};

const LAST_SLOT: Slot = Slot(5);
/// With a handover, the locks of epoch 0 from this slot on are of the terminal block.
const TERMINAL_SLOT: Slot = Slot(2);

/// The validator sets of a search, and the rule that it leaves out.
#[derive(Clone, Debug)]
pub struct LeaseRuleModel {
    /// By epoch. The last node stands for all liars.
    memberships: Vec<Membership>,
    honest_count: usize,
    ablation: Option<LeaseRuleAblation>,
}

impl LeaseRuleModel {
    /// From 2 to 7 nodes, with uneven stake, liars and handovers.
    pub const STANDARD_SETS: [&str; 12] = [
        "11+0",
        "111+0",
        "1111+0",
        "111+1",
        "11122+0",
        "1111111+0",
        "111111+1",
        "111223+1",
        "1111+0/1111+0",
        "111+1/111+1",
        "11100+0/10011+0",
        "111100+0/100112+1",
    ];

    /// `sets` has one digit for the stake of each honest node, then `+` and the liars' stake. A
    /// second set after `/` adds a handover: `11100+0/10011+1`.
    ///
    /// # Panics
    ///
    /// If `sets` does not have that form.
    pub fn new(sets: &str, ablation: Option<LeaseRuleAblation>) -> Self {
        let honest_count = sets.find('+').expect("a set has `+` before the liars' stake");
        let parse_set = |set: &str| {
            let digits = set.chars().filter(|character| *character != '+');
            let stakes: Vec<_> = digits.map_while(|digit| digit.to_digit(10)).collect();
            assert_eq!(stakes.len(), honest_count + 1, "{set} needs one digit for each node");
            let hosts = (0..).map(NodeIndex).zip(stakes).filter(|(_, stake)| *stake > 0);
            let validators = hosts.map(|(node, stake)| (node, u64::from(stake)));
            Membership::from_hosts(honest_count + 1, validators)
        };
        Self { memberships: sets.split('/').map(parse_set).collect(), honest_count, ablation }
    }

    fn get_membership(&self, epoch: Epoch) -> &Membership {
        &self.memberships[epoch.0 as usize]
    }

    fn get_liar(&self) -> NodeIndex {
        NodeIndex(self.honest_count as u32)
    }

    fn has_handover(&self) -> bool {
        self.memberships.len() > 1
    }

    fn is_terminal(&self, epoch: Epoch, slot: Slot) -> bool {
        self.has_handover() && epoch == Epoch(0) && slot >= TERMINAL_SLOT
    }

    fn has_ablation(&self, ablation: LeaseRuleAblation) -> bool {
        self.ablation == Some(ablation)
    }

    /// The stake of the liars, and of the honest nodes whose index matches `predicate`.
    fn sum_stake(&self, epoch: Epoch, predicate: impl Fn(usize) -> bool) -> Stake {
        let nodes =
            (0..=self.honest_count).filter(|node| *node == self.honest_count || predicate(*node));
        self.get_membership(epoch).sum_node_stake(&nodes.collect())
    }
}
