//! The leases of R9, on the real [`Leases`] and [`Recovery`].
//!
//! Two processes of node 0 run at once. Each peer answers whichever asks, as one does that restarts
//! at any time. All clocks agree. The invariant is that the two never sign for one slot of one epoch.

use slotfin_consensus::{DiskReport, Leases, Recovery, RecoveryAnswer, RecoveryProgress};
use slotfin_types::{Epoch, Membership, NodeIndex, Slot};
use stateright::{Model, Property};

use crate::{PROGRESS, SAFETY, build_membership};

const NODE: NodeIndex = NodeIndex(0);
const NODE_COUNT: usize = 4;

/// A part of the rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseAblation {
    /// A lease outlasts the peer's answers to the other process.
    IgnoredIds,
    /// A process that has recovered once counts every lease.
    NoConfirmation,
    /// Answers from before a lease began confirm it.
    EarlyAnswers,
    /// A repeated recovery skips no slot.
    NoSecondWait,
    /// A lease that began after a handover counts like one from before it.
    IgnoredPeerEpoch,
}

/// The bounds of the model.
#[derive(Clone, Debug)]
pub struct LeaseModel {
    membership: Membership,
    step_count: usize,
    ablation: Option<LeaseAblation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    epoch: Epoch,
    next_nonce: u64,
    leases: Leases,
    recovery: Recovery,
    recovery_count: usize,
    skipped_slot: Slot,
    reported_slots: [Slot; NODE_COUNT],
    signatures: Vec<(Epoch, Slot)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    step_count: usize,
    slot: Slot,
    peer_epoch: Epoch,
    /// By peer. The lowest bit is the index of the process that holds the lease.
    lease_ids: [u64; NODE_COUNT],
    processes: [Process; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    StartSlot,
    /// The peers enter epoch 1.
    HandOver,
    EnterEpoch {
        process: usize,
    },
    /// Every peer but `silent_peer` answers a new nonce.
    Probe {
        process: usize,
        silent_peer: usize,
    },
}

impl LeaseModel {
    /// Four equal nodes, and all schedules of `step_count` steps after the first probe of the second process.
    pub fn new(step_count: usize, ablation: Option<LeaseAblation>) -> Self {
        Self { membership: build_membership(&[1; NODE_COUNT]), step_count, ablation }
    }

    fn is_ablated(&self, ablation: LeaseAblation) -> bool {
        self.ablation == Some(ablation)
    }

    fn exchange_probes(&self, state: &mut State, index: usize, silent_peer: usize) {
        use LeaseAblation::*;
        let (process, report) = (&mut state.processes[index], DiskReport::default());
        let nonce = process.next_nonce;
        process.next_nonce += 1;
        for peer_index in (1..NODE_COUNT).filter(|peer_index| *peer_index != silent_peer) {
            let (peer, lease_id) = (NodeIndex(peer_index as u32), &mut state.lease_ids[peer_index]);
            *lease_id += u64::from(*lease_id % 2 != index as u64);
            let boot_id = if self.is_ablated(IgnoredIds) { 0 } else { *lease_id };
            let answer = RecoveryAnswer { boot_id, nonce, report };
            let next_nonce = if self.is_ablated(EarlyAnswers) { 0 } else { nonce + 1 };
            if self.is_ablated(IgnoredPeerEpoch) {
                process.leases.record_answer(peer, Epoch(0), answer, next_nonce);
            }
            process.leases.record_answer(peer, state.peer_epoch, answer, next_nonce);
            if process.epoch == state.peer_epoch {
                process.recovery.record_answer(peer, answer, nonce + 1, report.lock_round);
            }
            process.reported_slots[peer_index] = state.slot;
        }
        if self.is_ablated(NoConfirmation) {
            process.leases.confirm_through(u64::MAX);
        }
        process.leases.confirm_overlapping(&self.membership);
        let is_first = process.recovery_count == 0;
        if let (RecoveryProgress::Complete, nonce) =
            process.recovery.find_best_nonce(&self.membership, report)
            && (is_first || process.leases.has_invalid_lease_through(nonce))
        {
            process.leases.confirm_through(nonce);
            process.recovery_count += 1;
            if is_first || !self.is_ablated(NoSecondWait) {
                process.skipped_slot = state.slot;
            }
        }
    }

    /// Signs for each slot up to `last_slot` that R7 and R9 allow.
    fn sign_slots(&self, process: &mut Process, last_slot: Slot) {
        for slot in (process.skipped_slot.0 + 1..=last_slot.0).map(Slot) {
            let reporters = self.membership.iter_nodes().filter(|node| {
                *node == NODE
                    || process.leases.is_valid(*node)
                        && process.reported_slots[node.to_usize()] >= slot
            });
            let stake = reporters.map(|node| self.membership.get_node_stake(node)).sum();
            if process.recovery_count > 0
                && self.membership.is_quorum(stake)
                && !process.signatures.contains(&(process.epoch, slot))
            {
                process.signatures.push((process.epoch, slot));
            }
        }
    }
}

impl Model for LeaseModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let process = Process {
            epoch: Epoch(0),
            next_nonce: 0,
            leases: Leases::new(NODE, Epoch(0)),
            recovery: Recovery::new(&self.membership, NODE),
            recovery_count: 0,
            skipped_slot: Slot(0),
            reported_slots: Default::default(),
            signatures: Vec::new(),
        };
        let mut state = State {
            step_count: 0,
            slot: Slot(0),
            peer_epoch: Epoch(0),
            lease_ids: Default::default(),
            processes: [process.clone(), process],
        };
        for _ in 0..2 {
            self.exchange_probes(&mut state, 0, NODE.to_usize());
        }
        // The peers are equal, so any pair can be the first that answers the second process.
        self.exchange_probes(&mut state, 1, 1);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.step_count == self.step_count {
            return;
        }
        actions.push(Action::StartSlot);
        actions.extend((state.peer_epoch == Epoch(0)).then_some(Action::HandOver));
        for process in 0..state.processes.len() {
            let is_behind = state.processes[process].epoch < state.peer_epoch;
            actions.extend(is_behind.then_some(Action::EnterEpoch { process }));
            actions
                .extend((1..NODE_COUNT).map(|silent_peer| Action::Probe { process, silent_peer }));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        state.step_count += 1;
        match action {
            Action::StartSlot => state.slot = state.slot + 1,
            Action::HandOver => state.peer_epoch = Epoch(1),
            Action::EnterEpoch { process } => {
                let process = &mut state.processes[process];
                (process.epoch, process.recovery) =
                    (Epoch(1), Recovery::new(&self.membership, NODE));
                process.leases.enter_epoch(Epoch(1));
            }
            Action::Probe { process, silent_peer } => {
                self.exchange_probes(&mut state, process, silent_peer)
            }
        }
        for process in &mut state.processes {
            self.sign_slots(process, state.slot);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, State { processes: [first, second], .. }: &State| {
                first.signatures.iter().all(|signature| !second.signatures.contains(signature))
            }),
            // The first process signs again after the second one has.
            Property::sometimes(PROGRESS, |_, State { processes: [first, second], .. }: &State| {
                first.recovery_count > 1
                    && !second.signatures.is_empty()
                    && first.signatures.last() > second.signatures.last()
            }),
        ]
    }
}
