//! R7 message by message, with any number of disk losses.
//!
//! It starts where R6 ends: a quorum holds a lock. The invariant is that no recovery which starts
//! later completes without that lock. Only one recovery at a time has messages, which is enough to
//! find the first violation; the others may complete whenever they hold the lock. An answer is
//! delivered at once and names the last nonce, because a delayed one counts for fewer nonces.

use std::hash::{Hash, Hasher};

use slotfin_consensus::{DiskReport, Recovery, RecoveryAnswer, RecoveryProgress};
use slotfin_types::{DataLoss, Membership, NodeIndex, Round, Stake};
use stateright::{Model, Property};

use crate::{PROGRESS, SAFETY, build_membership};

const LOCK_ROUND: Round = Round(2);
const MAX_NONCE_COUNT: usize = 4;

/// A part of R7 to leave out. Each one falsifies the inputs of the real [`Recovery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryAblation {
    /// Every answer counts from then on, which was the rule of commit eacad40.
    OneExchange,
    /// Each peer answers twice under one boot id, but there is no common nonce.
    NoCommonNonce,
    /// An answer counts although the boot id has changed.
    IgnoredBootIds,
    /// An answer counts although its lock is higher than the node's own.
    IgnoredLocks,
    /// A peer's first answer is accepted again for a later nonce.
    ReplayedAnswers,
    /// Less than a quorum is enough: the node's own stake counts three times.
    SmallQuorum,
    /// The `data_loss` flags of the peers are ignored.
    IgnoredPeerFlags,
    /// The node's own `data_loss` flag is ignored.
    IgnoredOwnFlag,
    /// A restart clears the `data_loss` flag.
    VolatileFlag,
    /// Flagged nodes fill the quorum if the others hold over a third, which was the rule of commit 353a9c9.
    FlaggedQuorum,
}

/// Which disk losses occur.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFaults {
    /// None sets the flag. Recovering stake and the stake of `liar` stay below a third.
    Undetected {
        /// A node that confirmed the lock to R6, and denies it to R7.
        liar: Option<NodeIndex>,
    },
    /// Each sets the flag, and any number of nodes recover at once.
    Detected,
    /// Both kinds. Only those without the flag count toward the third, with the stake of `liar`.
    Mixed {
        /// As in [`DiskFaults::Undetected`].
        liar: Option<NodeIndex>,
    },
}

impl DiskFaults {
    fn get_liar(self) -> Option<NodeIndex> {
        match self {
            Self::Undetected { liar } | Self::Mixed { liar } => liar,
            Self::Detected => None,
        }
    }
}

/// The bounds of the model.
#[derive(Clone, Debug)]
pub struct RecoveryModel {
    membership: Membership,
    faults: DiskFaults,
    nonce_count: usize,
    ablation: Option<RecoveryAblation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    has_lock: bool,
    has_flag: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    stake: Stake,
    is_liar: bool,
    is_recovering: bool,
    is_asker: bool,
    disk: Disk,
    /// What the process that the asker knows has answered to each nonce.
    answers: [Option<Disk>; MAX_NONCE_COUNT],
    /// Whether another process has replaced that one.
    has_restarted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    nodes: Vec<Node>,
    nonce: usize,
    has_forgotten_lock: bool,
    /// The asker's recovery, and the boot ids that it was given. Both follow from `nodes`.
    recovery: Option<(NodeIndex, Recovery)>,
    boot_ids: Vec<u64>,
}

/// Identifies the states that differ only in the order of the nodes and the values of boot ids.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut nodes = self.nodes.clone();
        nodes.sort_unstable();
        (nodes, self.nonce, self.has_forgotten_lock).hash(hasher);
    }
}

impl State {
    fn sum_stake(&self, is_selected: impl Fn(&Node) -> bool) -> Stake {
        self.nodes.iter().filter(|node| is_selected(node)).map(|node| node.stake).sum()
    }

    fn end_exchange(&mut self) {
        (self.recovery, self.nonce) = (None, 0);
        for node in &mut self.nodes {
            (node.is_asker, node.answers, node.has_restarted) = Default::default();
        }
    }

    fn restart_node(&mut self, index: NodeIndex, disk: Disk) {
        let node = &mut self.nodes[index.to_usize()];
        (node.disk, node.is_recovering) = (disk, true);
        node.has_restarted = node.answers.iter().any(Option::is_some);
        if node.is_asker {
            self.end_exchange();
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    SaveLock(NodeIndex),
    Wipe(NodeIndex),
    RollBack(NodeIndex),
    ClearFlagByRestart(NodeIndex),
    RecoverWithLock(NodeIndex),
    StartAsking(NodeIndex),
    SendNextNonce,
    Answer(NodeIndex),
    RecoverWithoutLock,
}

impl RecoveryModel {
    /// Nodes with `stakes`, each of whose recoveries sends up to `nonce_count` nonces.
    pub fn new(
        stakes: &[u64],
        faults: DiskFaults,
        nonce_count: usize,
        ablation: Option<RecoveryAblation>,
    ) -> Self {
        assert!(nonce_count <= MAX_NONCE_COUNT, "nonce_count is above {MAX_NONCE_COUNT}");
        Self { membership: build_membership(stakes), faults, nonce_count, ablation }
    }

    fn is_ablated(&self, ablation: RecoveryAblation) -> bool {
        self.ablation == Some(ablation)
    }

    fn is_within_fault_model(&self, state: &State) -> bool {
        let faulty_stake =
            state.sum_stake(|node| node.is_liar || node.is_recovering && !node.disk.has_flag);
        self.faults == DiskFaults::Detected || 3 * faulty_stake.0 < self.membership.total_stake().0
    }

    fn deliver_answer(&self, state: &mut State, peer: NodeIndex) -> Option<()> {
        use RecoveryAblation::*;
        let node = &mut state.nodes[peer.to_usize()];
        let boot_id = &mut state.boot_ids[peer.to_usize()];
        if std::mem::take(&mut node.has_restarted) && !self.is_ablated(IgnoredBootIds) {
            (*boot_id, node.answers) = (*boot_id + 1, Default::default());
        }
        let first_answer = node.answers.iter().flatten().next().copied();
        let mut disk =
            first_answer.filter(|_| self.is_ablated(ReplayedAnswers)).unwrap_or(node.disk);
        disk.has_lock &= !self.is_ablated(IgnoredLocks);
        disk.has_flag &= !self.is_ablated(IgnoredPeerFlags);
        // A process that starts by reporting the lock reports it in every answer.
        if (disk.has_lock && first_answer.is_none()) || node.answers[state.nonce].is_some() {
            return None;
        }
        node.answers[state.nonce] = Some(disk);
        disk.has_flag &= !self.is_ablated(FlaggedQuorum);
        let nonces = match self.ablation {
            Some(OneExchange) => 0..=1,
            Some(NoCommonNonce) => 0..=u64::from(first_answer.is_some()),
            _ => state.nonce as u64..=state.nonce as u64,
        };
        let report = DiskReport {
            lock_round: if disk.has_lock { LOCK_ROUND } else { Round(0) },
            data_loss: disk.has_flag.then_some(DataLoss::Restored),
        };
        let (_, recovery) = state.recovery.as_mut()?;
        for nonce in nonces {
            let answer = RecoveryAnswer { boot_id: *boot_id, nonce, report };
            recovery.record_answer(peer, answer, nonce + 1, Round(0));
        }
        Some(())
    }

    fn recover_without_lock(&self, state: &mut State) -> Option<()> {
        let (asker, recovery) = state.recovery.take()?;
        let mut has_flag = state.nodes[asker.to_usize()].disk.has_flag
            && !self.is_ablated(RecoveryAblation::IgnoredOwnFlag);
        if self.is_ablated(RecoveryAblation::FlaggedQuorum) {
            let intact_stake = state.sum_stake(|node| {
                let disk = node.answers[state.nonce].or(node.is_asker.then_some(node.disk));
                disk.is_some_and(|disk| !disk.has_flag)
            });
            has_flag = self.membership.exceeds_one_third(intact_stake).then_some(false)?;
        }
        let own_report =
            DiskReport { lock_round: Round(0), data_loss: has_flag.then_some(DataLoss::Restored) };
        let inflated_membership = self.is_ablated(RecoveryAblation::SmallQuorum).then(|| {
            let get_stake = |node: &Node| node.stake.0 * if node.is_asker { 3 } else { 1 };
            build_membership(&Vec::from_iter(state.nodes.iter().map(get_stake)))
        });
        let membership = inflated_membership.as_ref().unwrap_or(&self.membership);
        if recovery.compute_progress(membership, own_report) < RecoveryProgress::Complete {
            return None;
        }
        let node = &mut state.nodes[asker.to_usize()];
        (node.is_recovering, node.disk.has_flag, state.has_forgotten_lock) = (false, false, true);
        state.end_exchange();
        Some(())
    }
}

impl Model for RecoveryModel {
    type State = State;
    type Action = Action;

    /// Every quorum of lock holders. The liar counts in it, but never reports the lock.
    fn init_states(&self) -> Vec<State> {
        let node_count = self.membership.node_count();
        let create_state = |holder_bits: u32| {
            let nodes = self.membership.iter_nodes().map(|index| {
                let is_liar = self.faults.get_liar() == Some(index);
                let has_lock = holder_bits >> index.0 & 1 == 1 && !is_liar;
                let stake = self.membership.get_node_stake(index);
                Node { stake, is_liar, disk: Disk { has_lock, has_flag: false }, ..Node::default() }
            });
            let (nodes, boot_ids) = (nodes.collect(), vec![0; node_count]);
            State { nodes, nonce: 0, has_forgotten_lock: false, recovery: None, boot_ids }
        };
        let is_witnessed = |state: &State| {
            self.membership.is_quorum(state.sum_stake(|node| node.is_liar || node.disk.has_lock))
        };
        (0..1 << node_count).map(create_state).filter(is_witnessed).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_asker = state.recovery.is_some();
        let has_wipes = !matches!(self.faults, DiskFaults::Undetected { .. });
        for (index, node) in self.membership.iter_nodes().zip(&state.nodes) {
            let Disk { has_lock, has_flag } = node.disk;
            let is_flag_volatile = self.is_ablated(RecoveryAblation::VolatileFlag);
            let candidates = [
                (!node.is_liar && !has_lock, Action::SaveLock(index)),
                (!node.is_liar && has_wipes, Action::Wipe(index)),
                (!node.is_liar && self.faults != DiskFaults::Detected, Action::RollBack(index)),
                (has_flag && is_flag_volatile, Action::ClearFlagByRestart(index)),
                (node.is_recovering && has_lock, Action::RecoverWithLock(index)),
                (node.is_recovering && !has_lock && !has_asker, Action::StartAsking(index)),
                (has_asker && !node.is_asker, Action::Answer(index)),
            ];
            let enabled = candidates.into_iter().filter(|(is_enabled, _)| *is_enabled);
            actions.extend(enabled.map(|(_, action)| action));
        }
        if has_asker {
            actions.extend((state.nonce + 1 < self.nonce_count).then_some(Action::SendNextNonce));
            actions.push(Action::RecoverWithoutLock);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::SaveLock(index) => {
                let node = &mut state.nodes[index.to_usize()];
                node.disk.has_lock = true;
                if node.is_asker {
                    state.end_exchange();
                }
            }
            Action::Wipe(index) | Action::RollBack(index) => {
                let has_flag = action == Action::Wipe(index);
                state.restart_node(index, Disk { has_lock: false, has_flag });
            }
            Action::ClearFlagByRestart(index) => {
                let disk = state.nodes[index.to_usize()].disk;
                state.restart_node(index, Disk { has_flag: false, ..disk });
            }
            Action::RecoverWithLock(index) => {
                let node = &mut state.nodes[index.to_usize()];
                (node.is_recovering, node.disk.has_flag) = (false, false);
            }
            Action::StartAsking(index) => {
                state.nodes[index.to_usize()].is_asker = true;
                state.recovery = Some((index, Recovery::new(&self.membership, index)));
            }
            Action::SendNextNonce => state.nonce += 1,
            Action::Answer(peer) => self.deliver_answer(&mut state, peer)?,
            Action::RecoverWithoutLock => self.recover_without_lock(&mut state)?,
        }
        self.is_within_fault_model(&state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // An ablation must go on to a fork: a quorum that signs without the lock.
            Property::always(SAFETY, |model: &Self, state: &State| {
                let stake = state.sum_stake(|node| !node.is_recovering && !node.disk.has_lock);
                let is_fork_possible = model.membership.is_quorum(stake);
                !is_fork_possible && (model.ablation.is_some() || !state.has_forgotten_lock)
            }),
            Property::sometimes(PROGRESS, |_, state: &State| {
                state.nodes.iter().any(|node| node.answers.iter().flatten().count() >= 2)
            }),
        ]
    }
}
