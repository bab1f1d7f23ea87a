//! The activation of a protocol version (R21), with the thresholds that the chain applies.
//!
//! Nodes are upgraded, rolled back, stopped and started at any time. A proposer may be faulty, so the
//! activating block exists from the start. [`crate::HandoverModel`] excludes forks, because R21 only
//! removes steps from it while no release runs on a directory whose lock it cannot import.

use slotfin_types::{Membership, Stake};
use stateright::{Model, Property};

use crate::{PROGRESS, SAFETY, build_membership};

/// Its subsets have every stake from 1 to 12, so they include a sixth and a third.
const STAKES: [u64; 5] = [1, 2, 2, 3, 4];

/// A part of R21 to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActivationAblation {
    /// The supporting stake need not exceed two thirds.
    NoSupportThreshold,
    /// Any reachable stake may lack support.
    NoSixthLimit,
    /// Only proposers apply the thresholds.
    NoPreVoteRule,
    /// A release without support votes for the block.
    ImportWithoutSupport,
    /// The data format rises when the block is imported.
    FormatAtImport,
    /// The data format rises only with the handover.
    FormatAtHandover,
    /// A release without support exits when it sees the block, without its finality proof.
    ExitWithoutProof,
}

/// The design of one exploration.
#[derive(Clone, Debug)]
pub struct ActivationModel {
    membership: Membership,
    ablation: Option<ActivationAblation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    has_support: bool,
    is_stopped: bool,
    /// It has voted for the block, and so may hold it as its lock or its finalized tip.
    has_block: bool,
    /// A release without support has exited on this directory, or refuses it.
    requires_support: bool,
    /// An operator has stopped it or rolled it back since the first vote.
    is_faulty: bool,
}

impl Node {
    fn is_running(&self) -> bool {
        !self.is_stopped && (self.has_support || !self.requires_support)
    }

    fn is_supporting(&self) -> bool {
        self.is_running() && self.has_support
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; STAKES.len()],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Upgrades the node, or rolls it back.
    ReplaceRelease(usize),
    StopOrStart(usize),
    /// The node receives the proposal of the block.
    Import(usize),
    Vote(usize),
    /// The node receives the finality proof of the block.
    Finalize(usize),
}

impl ActivationModel {
    /// Five nodes of uneven stake, all on the release without support.
    pub fn new(ablation: Option<ActivationAblation>) -> Self {
        Self { membership: build_membership(&STAKES), ablation }
    }

    fn sum_stake(&self, state: &State, predicate: impl Fn(&Node) -> bool) -> Stake {
        let nodes = (0..STAKES.len()).filter(|index| predicate(&state.nodes[*index]));
        self.membership.sum_node_stake(&nodes.collect())
    }

    fn has_quorum(&self, state: &State, predicate: impl Fn(&Node) -> bool) -> bool {
        self.membership.is_quorum(self.sum_stake(state, predicate))
    }

    /// Whether an honest proposer includes the change, and the pre-vote accepts its block.
    fn is_activation_due(&self, state: &State) -> bool {
        let supporting = match self.ablation {
            Some(ActivationAblation::NoSupportThreshold) => self.membership.total_stake(),
            _ => self.sum_stake(state, Node::is_supporting),
        };
        let lacking = match self.ablation {
            Some(ActivationAblation::NoSixthLimit) => Stake(0),
            _ => self.sum_stake(state, |node| node.is_running() && !node.has_support),
        };
        self.membership.allows_activation(supporting, lacking)
    }

    fn may_vote(&self, state: &State, node: &Node) -> bool {
        // A node also signs a block that others may have signed.
        let is_eligible = self.is_activation_due(state)
            || state.nodes.iter().any(|node| node.has_block)
            || self.ablation == Some(ActivationAblation::NoPreVoteRule);
        let can_import =
            node.has_support || self.ablation == Some(ActivationAblation::ImportWithoutSupport);
        node.is_running() && is_eligible && can_import
    }

    fn is_safe(state: &State) -> bool {
        state.nodes.iter().all(|node| node.has_support || !(node.has_block && node.is_running()))
    }

    /// Whether the next slot without delays has a quorum, if that is owed.
    fn can_progress(&self, state: &State) -> bool {
        if state.nodes.iter().any(|node| node.has_block) {
            // The block may be justified. Then only supporting nodes count, and a sixth may fail.
            let faulty_stake = self.sum_stake(state, |node| node.is_faulty);
            return 6 * faulty_stake.0 > self.membership.total_stake().0
                || self.has_quorum(state, Node::is_supporting);
        }
        // Until the first vote, any node may be rolled back, and a third may be stopped.
        let is_voter = match self.is_activation_due(state) {
            true => Node::is_supporting,
            false => Node::is_running,
        };
        !self.has_quorum(state, |node| !node.is_stopped) || self.has_quorum(state, is_voter)
    }
}

impl Model for ActivationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, node) in state.nodes.iter().enumerate() {
            actions.extend([Action::ReplaceRelease(index), Action::StopOrStart(index)]);
            actions.extend(self.may_vote(state, node).then_some(Action::Vote(index)));
            if node.is_running() {
                actions.push(Action::Import(index));
                let is_finalized = self.has_quorum(state, |node| node.has_block);
                actions.extend(is_finalized.then_some(Action::Finalize(index)));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        use ActivationAblation::{ExitWithoutProof, FormatAtHandover, FormatAtImport};
        let mut state = previous.clone();
        let (Action::ReplaceRelease(index)
        | Action::StopOrStart(index)
        | Action::Import(index)
        | Action::Vote(index)
        | Action::Finalize(index)) = action;
        let node = &mut state.nodes[index];
        match action {
            Action::ReplaceRelease(_) => node.has_support ^= true,
            Action::StopOrStart(_) => node.is_stopped ^= true,
            Action::Import(_) => {
                let ablation = if node.has_support { FormatAtImport } else { ExitWithoutProof };
                node.requires_support |= self.ablation == Some(ablation);
            }
            Action::Vote(_) => {
                node.has_block = true;
                node.requires_support |=
                    node.has_support && self.ablation != Some(FormatAtHandover);
            }
            Action::Finalize(_) => node.requires_support = true,
        }
        if state.nodes.iter().any(|node| node.has_block) {
            for (node, earlier) in state.nodes.iter_mut().zip(previous.nodes) {
                node.is_faulty |= node.is_stopped || (earlier.has_support && !node.has_support);
            }
        }
        Some(state)
    }

    /// No promise covers a state in which over a third of stake has failed.
    fn within_boundary(&self, state: &State) -> bool {
        self.has_quorum(state, |node| !(node.is_faulty || node.is_stopped))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |model: &Self, state: &State| {
                Self::is_safe(state) && model.can_progress(state)
            }),
            // The block is finalized with a sixth rolled back, and a further node without support.
            Property::sometimes(PROGRESS, |model: &Self, state: &State| {
                let is_excluded = |node: &Node| !(node.has_support || node.is_running());
                model.sum_stake(state, |node| is_excluded(node) && node.is_faulty) == Stake(2)
                    && state.nodes.iter().any(|node| is_excluded(node) && !node.has_block)
            }),
        ]
    }
}
