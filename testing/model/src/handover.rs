//! One handover with rival terminal blocks, and either unbounded disk losses or one Byzantine node.
//!
//! A quorum's votes, L2 and L4 are each one atomic step; `lease_rules` has their messages. Any
//! certificate may reach any node at any time, so stale nodes keep voting in an epoch that has ended.

use stateright::{Model, Property};

use crate::{PROGRESS, SAFETY};

const NODE_COUNT: usize = 6;
const BYZANTINE_NODE: usize = 3;

/// The two sets, and the disk losses that occur.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetChange {
    /// From nodes 0 to 3 to nodes 2 to 5. One node of a set at a time has an undetected disk loss.
    Replacement,
    /// Node 0 adds nodes 2 to 5. It may also lose its disk at any time, although it is the whole
    /// genesis set. Every loss sets the `data_loss` flag.
    Growth,
}

/// A simpler design that the model refutes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandoverDraft {
    /// A process completes L4 once, even in an epoch that has ended.
    SingleRecovery,
    /// A node leaves once a quorum of the new set reports the new epoch.
    LeavingOnReports,
    /// L2 does not apply to the anchor.
    UnwitnessedAnchor,
    /// A process skips L4 in the new epoch if the handover's slot reaches its floor.
    RecoveryByClock,
    /// A node that has left keeps its keys, on a disk that nobody maintains.
    RetainedKeys,
    /// L4 completes in the new epoch before the node holds the terminal block.
    RecoveryWithoutAnchor,
    /// L4 also completes if no node of genesis holds a lock, which was the rule of commit 6266c6c.
    StartFromEmptyDisks,
    /// A process is ready with any checkpoint after its clock's start, which was the rule of commit
    /// 353a9c9. Its clock is slow.
    ReadyWithoutFloor,
}

/// What must hold in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandoverInvariant {
    /// All finalized blocks are on one chain.
    NoFork,
    /// No node of both sets may sign from a source below one that it has signed from in epoch 1.
    NoSurroundVote,
    /// The remaining honest nodes hold what they need to finalize again.
    NoHalt,
}

/// `Ordinary` and `RivalTerminal` are children of genesis, and `Terminal` is a child of `Ordinary`.
/// `Left` and `Right` are children of the finalized terminal block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Block {
    #[default]
    Genesis,
    Ordinary,
    Terminal,
    RivalTerminal,
    Left,
    Right,
}

impl Block {
    fn is_terminal(self) -> bool {
        matches!(self, Self::Terminal | Self::RivalTerminal)
    }

    fn descends_from(self, ancestor: Self) -> bool {
        match (self, ancestor) {
            (_, Self::Genesis) | (Self::Terminal, Self::Ordinary) => true,
            (Self::Left | Self::Right, _) if ancestor < Self::Left => true,
            _ => self == ancestor,
        }
    }
}

/// An anchor has slot 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Checkpoint {
    epoch: u8,
    slot: u8,
    block: Block,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    /// 1 once the node holds the handover proof. Its lock follows when it holds the block.
    epoch: u8,
    lock: Checkpoint,
    /// The epoch of the watermarks on disk.
    watermark_epoch: u8,
    is_recovering: bool,
    has_data_loss: bool,
    /// Until the process is ready: the slot of the lock with which it recovered, or 0 before.
    floor_slot: Option<u8>,
    has_left: bool,
    /// Whether the node counts against the fault bound. The node cannot read this field or the next.
    is_faulty: bool,
    /// The highest source that the node has ever signed from in epoch 1.
    signed_source_slot: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; NODE_COUNT],
    /// The justified checkpoints in slot order, and whether each is finalized.
    certificates: Vec<(Checkpoint, bool)>,
}

impl State {
    fn iter_finalized(&self) -> impl Iterator<Item = Checkpoint> {
        self.certificates.iter().filter(|entry| entry.1).map(|entry| entry.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The epoch's set, except `absent_node`, votes for `target` in a new slot.
    Justify {
        target: Checkpoint,
        absent_node: Option<usize>,
    },
    /// The same in the confirm round of the last slot.
    Finalize {
        absent_node: Option<usize>,
    },
    /// One node votes without a quorum.
    VoteAlone(usize),
    SaveLock(usize, Checkpoint),
    /// The node receives the finality proof of a checkpoint of epoch 0.
    SaveFinalityProof(usize, Checkpoint),
    CompleteRecovery(usize),
    LoseDisk {
        node: usize,
        keeps_watermarks: bool,
    },
    Leave(usize),
}

/// The bounds and the design of one exploration.
#[derive(Clone, Debug)]
pub struct HandoverModel {
    /// The sets.
    pub change: SetChange,
    /// The number of slots with a certificate.
    pub slot_count: usize,
    /// Whether the one fault of each set is a Byzantine node, instead of disk losses.
    pub has_byzantine_node: bool,
    /// Whether epoch 0 has blocks besides `Terminal`.
    pub has_rival_blocks: bool,
    /// Replaces one rule.
    pub draft: Option<HandoverDraft>,
    /// The checked invariant.
    pub invariant: HandoverInvariant,
}

impl HandoverModel {
    fn get_set(&self, epoch: u8) -> &'static [usize] {
        match (self.change, epoch) {
            (SetChange::Replacement, 0) => &[0, 1, 2, 3],
            (SetChange::Replacement, _) => &[2, 3, 4, 5],
            (SetChange::Growth, 0) => &[0],
            (SetChange::Growth, _) => &[0, 2, 3, 4, 5],
        }
    }

    fn is_quorum(&self, epoch: u8, member_count: usize) -> bool {
        3 * member_count >= 2 * self.get_set(epoch).len()
    }

    /// Each member that a quorum can lack, or `None` if it needs all.
    fn iter_absent_nodes(&self, epoch: u8) -> impl Iterator<Item = Option<usize>> {
        let set = self.get_set(epoch);
        set.iter().map(move |index| self.is_quorum(epoch, set.len() - 1).then_some(*index))
    }

    fn is_byzantine(&self, index: usize) -> bool {
        self.has_byzantine_node && index == BYZANTINE_NODE
    }

    fn iter_honest<'a>(&self, state: &'a State) -> impl Iterator<Item = (usize, &'a Node)> {
        let nodes = state.nodes.iter().enumerate();
        nodes.filter(|(index, node)| !node.has_left && !self.is_byzantine(*index))
    }

    /// The members that are in `epoch` and satisfy `predicate`. A Byzantine node claims anything.
    fn count_members(&self, state: &State, epoch: u8, predicate: impl Fn(&Node) -> bool) -> usize {
        let is_counted = |index: &&usize| {
            let node = &state.nodes[**index];
            self.is_byzantine(**index) || (!node.has_left && node.epoch == epoch && predicate(node))
        };
        self.get_set(epoch).iter().filter(is_counted).count()
    }

    fn has_quorum(&self, state: &State, epoch: u8, predicate: impl Fn(&Node) -> bool) -> bool {
        self.is_quorum(epoch, self.count_members(state, epoch, predicate))
    }

    fn can_recover(&self, state: &State, &Node { epoch, lock, .. }: &Node) -> bool {
        let member_count = self.get_set(epoch).len();
        let answer_count = self.count_members(state, epoch, |peer| peer.lock <= lock);
        let is_intact = |peer: &Node| !(peer.has_data_loss && peer.is_recovering);
        let is_new_network = self.draft == Some(HandoverDraft::StartFromEmptyDisks)
            && (lock, answer_count) == (Checkpoint::default(), member_count);
        is_new_network || self.has_quorum(state, epoch, |peer| peer.lock <= lock && is_intact(peer))
    }

    /// The lock with which node `index` can complete L4. To bound the state count, a joining node
    /// saves none in epoch 0, and takes the lowest that suffices.
    fn find_recovery_lock(&self, state: &State, index: usize) -> Option<Checkpoint> {
        let node = state.nodes[index];
        let is_joining = node.epoch == 0 && !self.get_set(0).contains(&index);
        let joiner_locks = state
            .certificates
            .iter()
            .map(|entry| entry.0)
            .filter(|lock| is_joining && lock.epoch == 0);
        let mut locks = [node.lock].into_iter().chain(joiner_locks);
        locks.find(|&lock| self.can_recover(state, &Node { lock, ..node }))
    }

    fn can_sign(&self, state: &State, index: usize) -> bool {
        let node @ Node { epoch, lock, .. } = state.nodes[index];
        let needs_witness =
            lock.slot > 0 || (epoch == 1 && self.draft != Some(HandoverDraft::UnwitnessedAnchor));
        self.get_set(epoch).contains(&index)
            && !(node.has_left || node.is_recovering)
            && lock.epoch == epoch
            && node.watermark_epoch <= epoch
            && (!needs_witness || self.has_quorum(state, epoch, |peer| peer.lock >= lock))
    }

    /// Signs a vote from the node's lock. `None` if the rules forbid it.
    fn sign_vote(&self, state: &mut State, index: usize, target: Checkpoint) -> Option<()> {
        let lock = state.nodes[index].lock;
        let is_allowed = lock.epoch == target.epoch && target.block.descends_from(lock.block);
        (is_allowed && self.can_sign(state, index)).then(|| {
            let node = &mut state.nodes[index];
            // Only what the invariant depends on is recorded, which keeps the state space small.
            match self.invariant {
                _ if lock.epoch == 0 || !self.get_set(0).contains(&index) => {}
                HandoverInvariant::NoFork => {}
                HandoverInvariant::NoSurroundVote => node.signed_source_slot = lock.slot,
                HandoverInvariant::NoHalt => node.watermark_epoch = 1,
            }
        })
    }

    fn iter_voters(&self, epoch: u8, absent_node: Option<usize>) -> impl Iterator<Item = usize> {
        let members = self.get_set(epoch).iter().copied();
        members.filter(move |index| Some(*index) != absent_node && !self.is_byzantine(*index))
    }

    fn is_handover_held(&self, state: &State) -> bool {
        self.iter_honest(state).any(|(_, node)| node.epoch == 1)
    }

    fn check_invariant(&self, state: &State) -> bool {
        let mut honest_nodes = self.iter_honest(state);
        match self.invariant {
            HandoverInvariant::NoFork => state.iter_finalized().all(|first| {
                state.iter_finalized().all(|second| {
                    first.block.descends_from(second.block)
                        || second.block.descends_from(first.block)
                })
            }),
            HandoverInvariant::NoSurroundVote => honest_nodes.all(|(index, node)| {
                node.epoch == 0
                    || node.lock.slot >= node.signed_source_slot
                    || !self.can_sign(state, index)
            }),
            HandoverInvariant::NoHalt if self.is_handover_held(state) => {
                honest_nodes.any(|(_, node)| node.lock.block >= Block::Terminal)
            }
            HandoverInvariant::NoHalt => {
                let can_vote = |(index, node): &(usize, &Node)| {
                    self.get_set(0).contains(index) && node.watermark_epoch == 0
                };
                self.is_quorum(0, honest_nodes.filter(can_vote).count())
            }
        }
    }

    fn list_node_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let node = &state.nodes[index];
        let terminal = state.iter_finalized().find(|finalized| finalized.block.is_terminal());
        let anchor = terminal.map(|terminal| Checkpoint { epoch: 1, slot: 0, ..terminal });
        let locks = (state.certificates.iter().map(|entry| entry.0).chain(anchor))
            .filter(|lock| lock.epoch == node.epoch && *lock > node.lock)
            .filter(|lock| lock.slot == 0 || self.get_set(lock.epoch).contains(&index));
        actions.extend(locks.map(|lock| Action::SaveLock(index, lock)));
        let proofs = state.iter_finalized().filter(|finalized| finalized.epoch + node.epoch == 0);
        actions.extend(proofs.map(|finalized| Action::SaveFinalityProof(index, finalized)));
        actions.push(Action::VoteAlone(index));
        let holds_anchor = node.lock.epoch == node.epoch
            || self.draft == Some(HandoverDraft::RecoveryWithoutAnchor);
        if node.is_recovering && holds_anchor {
            actions.push(Action::CompleteRecovery(index));
        }
        let sets = [0, 1].map(|epoch| self.get_set(epoch));
        let mut peers = sets.into_iter().filter(|set| set.contains(&index)).flatten();
        let is_founder = self.change == SetChange::Growth && index == 0;
        if !self.has_byzantine_node
            && (is_founder || peers.all(|peer| *peer == index || !state.nodes[*peer].is_faulty))
        {
            actions.extend(
                [false, true]
                    .map(|keeps_watermarks| Action::LoseDisk { node: index, keeps_watermarks }),
            );
        }
        let may_leave = match self.draft {
            Some(HandoverDraft::LeavingOnReports) => self.has_quorum(state, 1, |_| true),
            _ => state.iter_finalized().any(|finalized| finalized.epoch == 1),
        };
        if may_leave && !self.get_set(1).contains(&index) {
            actions.push(Action::Leave(index));
        }
    }
}

impl Model for HandoverModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.nodes[1].has_left = self.change == SetChange::Growth;
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Block::*;
        let slot = state.certificates.len() as u8 + 1;
        if state.certificates.len() < self.slot_count {
            for (epoch, block) in
                [(0, Ordinary), (0, RivalTerminal), (0, Terminal), (1, Left), (1, Right)]
                    .into_iter()
                    .skip(if self.has_rival_blocks { 0 } else { 2 })
            {
                let target = Checkpoint { epoch, slot, block };
                actions.extend(
                    self.iter_absent_nodes(epoch)
                        .map(|absent_node| Action::Justify { target, absent_node }),
                );
            }
        }
        if let Some((last, false)) = state.certificates.last() {
            actions.extend(
                self.iter_absent_nodes(last.epoch)
                    .map(|absent_node| Action::Finalize { absent_node }),
            );
        }
        self.iter_honest(state)
            .for_each(|(index, _)| self.list_node_actions(state, index, actions));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Justify { target, absent_node } => {
                let mut voters = self.iter_voters(target.epoch, absent_node);
                voters.try_for_each(|index| self.sign_vote(&mut state, index, target))?;
                state.certificates.push((target, false));
            }
            Action::Finalize { absent_node } => {
                let (target, _) = state.certificates.pop()?;
                for index in self.iter_voters(target.epoch, absent_node) {
                    state.nodes[index].lock = target;
                }
                let mut voters = self.iter_voters(target.epoch, absent_node);
                voters.try_for_each(|index| self.sign_vote(&mut state, index, target))?;
                state.certificates.push((target, true));
            }
            Action::VoteAlone(index) => {
                self.sign_vote(&mut state, index, previous.nodes[index].lock)?
            }
            Action::SaveLock(index, lock) => state.nodes[index].lock = lock,
            Action::SaveFinalityProof(index, finalized) => {
                let (node, is_terminal) = (&mut state.nodes[index], finalized.block.is_terminal());
                if !node.is_recovering
                    && node.floor_slot <= Some(finalized.slot)
                    && (!is_terminal || self.draft == Some(HandoverDraft::RecoveryByClock))
                {
                    (node.floor_slot, node.is_faulty, node.has_data_loss) = (None, false, false);
                }
                match is_terminal {
                    true => {
                        (node.epoch, node.is_recovering) = (1, node.floor_slot.take().is_some())
                    }
                    false if self.get_set(0).contains(&index) => {
                        node.lock = node.lock.max(finalized)
                    }
                    false => {}
                }
            }
            Action::CompleteRecovery(index) => {
                let is_last = self.draft == Some(HandoverDraft::SingleRecovery);
                let lock = self.find_recovery_lock(previous, index)?;
                let node = &mut state.nodes[index];
                node.is_recovering = false;
                if self.draft != Some(HandoverDraft::ReadyWithoutFloor) {
                    node.floor_slot = node.floor_slot.and(Some(lock.slot));
                }
                node.has_data_loss &= node.epoch == 0;
                node.floor_slot.take_if(|_| is_last);
                node.is_faulty &= node.epoch == 0 && self.is_handover_held(previous) && !is_last;
            }
            Action::LoseDisk { node: index, keeps_watermarks } => {
                let Node { signed_source_slot, watermark_epoch, .. } = state.nodes[index];
                state.nodes[index] = Node {
                    watermark_epoch: if keeps_watermarks { watermark_epoch } else { 0 },
                    is_recovering: true,
                    is_faulty: true,
                    has_data_loss: self.change == SetChange::Growth,
                    floor_slot: Some(0),
                    signed_source_slot,
                    ..Node::default()
                };
            }
            Action::Leave(index) if self.draft == Some(HandoverDraft::RetainedKeys) => {
                state.nodes[index] =
                    Node { is_recovering: true, floor_slot: Some(0), ..Node::default() };
            }
            Action::Leave(index) => state.nodes[index] = Node { has_left: true, ..Node::default() },
        }
        // The two nodes of each role are interchangeable, so an index in a trace is a position in this order.
        for (index, pair) in state.nodes.chunks_mut(2).enumerate() {
            if !self.is_byzantine(2 * index + 1) && (index > 0 || self.get_set(0).contains(&1)) {
                pair.sort_unstable();
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, Self::check_invariant),
            Property::sometimes(PROGRESS, |_, state: &State| {
                state.iter_finalized().any(|finalized| finalized.epoch == 1)
            }),
        ]
    }
}
