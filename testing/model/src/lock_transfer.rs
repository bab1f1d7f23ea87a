//! R6 and R7 message by message, with delayed, lost and stale messages.
//!
//! The exchanges of different signers and lock rounds only read their peers' locks, so one signer
//! (node 0) and one lock round stand for all of them. Delaying an answer to a recovering node
//! only delays its recovery, so that delay is modelled by making completion a step of its own.
//! Both exchanges of R7 are one step here; `recovery.rs` separates them.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_consensus::{
    DiskReport, Recovery, RecoveryAnswer, RecoveryProgress, SigningGuard, Witness,
};
use slotfin_types::{
    Checkpoint, Hash, Membership, NodeIndex, Round, Slot, Stake, Vote, Watermarks,
};
use stateright::{Model, Property};

use crate::{PROGRESS, SAFETY, build_membership};

const SIGNER: NodeIndex = NodeIndex(0);
const LOCK_ROUND: Round = Round(2);

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockTransferAblation {
    /// The signer does not wait for a witness (R6).
    NoWitness,
    /// Reports count without the second exchange (R6).
    PlainReports,
    /// A restarted node's answer counts for the report of its predecessor (R6).
    NoBootIds,
    /// Recovery counts statuses without adopting their locks (R7).
    NoLockTransfer,
    /// Recovery counts statuses that are not bound to a nonce (R7).
    StaleStatuses,
}

/// The bounds of the model.
#[derive(Clone, Debug)]
pub struct LockTransferModel {
    membership: Membership,
    /// A node that confirms the lock to R6, and denies it to R7.
    liar: Option<NodeIndex>,
    max_wipes: u64,
    ablation: Option<LockTransferAblation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    boot_id: u64,
    lock_round: Round,
    recovery: Option<Recovery>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Status {
    sender: NodeIndex,
    boot_id: u64,
    lock_round: Round,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    nodes: Vec<Node>,
    witness: Witness,
    guard: SigningGuard,
    /// The nonce of the signer's challenge; 0 before it.
    nonce: u64,
    /// The source rounds that the signer released, in order.
    signed_sources: Vec<Round>,
    /// Every report of the lock. Each may be delivered at any time, and repeatedly.
    reports: BTreeSet<Status>,
    /// The answers to the challenge that are in flight, by sender.
    answers: BTreeMap<NodeIndex, Status>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    SaveLock(NodeIndex),
    Wipe(NodeIndex),
    DeliverReport(Status),
    OpenChallenge,
    AnswerChallenge(NodeIndex),
    DeliverAnswer(NodeIndex),
    AnswerRecovery { asker: NodeIndex, sender: NodeIndex },
    CompleteRecovery(NodeIndex),
    Sign,
}

impl LockTransferModel {
    /// Nodes with `stakes`, of which `max_wipes` lose their disk in turn.
    pub fn new(
        stakes: &[u64],
        liar: Option<NodeIndex>,
        max_wipes: u64,
        ablation: Option<LockTransferAblation>,
    ) -> Self {
        Self { membership: build_membership(stakes), liar, max_wipes, ablation }
    }

    /// The fault model: lying stake and stake recovering from disk loss stay below a third.
    fn can_wipe(&self, state: &State, node: NodeIndex) -> bool {
        let is_sound = |other: &NodeIndex| {
            *other != node
                && Some(*other) != self.liar
                && state.nodes[other.to_usize()].recovery.is_none()
        };
        let sound_stake: Stake = self
            .membership
            .iter_nodes()
            .filter(is_sound)
            .map(|other| self.membership.get_node_stake(other))
            .sum();
        3 * sound_stake.0 > 2 * self.membership.total_stake().0
            && state.nodes.iter().map(|node| node.boot_id).sum::<u64>() < self.max_wipes
    }

    fn is_source_witnessed(&self, state: &State) -> bool {
        state.witness.is_witnessed()
            || match self.ablation {
                Some(LockTransferAblation::NoWitness) => true,
                Some(LockTransferAblation::PlainReports) => {
                    state.witness.needs_challenge(&self.membership)
                }
                _ => false,
            }
    }

    fn get_status(&self, state: &State, sender: NodeIndex) -> Status {
        let Node { boot_id, lock_round, .. } = state.nodes[sender.to_usize()];
        let boot_id =
            if self.ablation == Some(LockTransferAblation::NoBootIds) { 0 } else { boot_id };
        Status { sender, boot_id, lock_round }
    }

    fn wipe_node(&self, state: &mut State, index: NodeIndex) {
        let node = &mut state.nodes[index.to_usize()];
        *node = Node {
            boot_id: node.boot_id + 1,
            lock_round: Round(0),
            recovery: Some(Recovery::new(&self.membership, index)),
        };
        if index == SIGNER {
            state.guard = SigningGuard::new(Watermarks::default());
            self.reset_witness(state);
        }
    }

    fn reset_witness(&self, state: &mut State) {
        state.witness = Witness::new(&self.membership, SIGNER);
        state.nonce = 0;
        state.answers.clear();
    }

    /// Delivers `status` as the answer to the signer's probe `nonce`.
    fn deliver_status(&self, state: &mut State, status: Status, nonce: u64) {
        state.witness.record_report(
            &self.membership,
            status.sender,
            status.boot_id,
            status.lock_round,
        );
        state.witness.record_answer(&self.membership, status.sender, status.boot_id, nonce);
    }
}

impl Model for LockTransferModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            nodes: vec![
                Node { boot_id: 0, lock_round: Round(0), recovery: None };
                self.membership.node_count()
            ],
            witness: Witness::new(&self.membership, SIGNER),
            guard: SigningGuard::new(Watermarks::default()),
            nonce: 0,
            signed_sources: Vec::new(),
            reports: BTreeSet::new(),
            answers: BTreeMap::new(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // Once the signer has used the lock, only its recoveries can affect the invariant.
        let is_witnessing = state.signed_sources.is_empty();
        for (index, node) in self.membership.iter_nodes().zip(&state.nodes) {
            actions.extend((node.lock_round < LOCK_ROUND).then_some(Action::SaveLock(index)));
            actions.extend(
                (Some(index) != self.liar && self.can_wipe(state, index))
                    .then_some(Action::Wipe(index)),
            );
            actions.extend(
                (index != SIGNER && state.nonce > 0).then_some(Action::AnswerChallenge(index)),
            );
            if node.recovery.is_some() {
                actions.extend(
                    self.membership
                        .iter_nodes()
                        .map(|sender| Action::AnswerRecovery { asker: index, sender }),
                );
                actions.push(Action::CompleteRecovery(index));
            }
        }
        actions.extend(state.answers.keys().copied().map(Action::DeliverAnswer));
        if is_witnessing {
            actions.extend(state.reports.iter().copied().map(Action::DeliverReport));
            actions.extend(
                (state.nonce == 0 && state.witness.needs_challenge(&self.membership))
                    .then_some(Action::OpenChallenge),
            );
        }
        let signer = &state.nodes[SIGNER.to_usize()];
        let is_new_source = *state.signed_sources.last().unwrap_or(&Round(0)) != signer.lock_round;
        actions.extend(
            (is_new_source && signer.recovery.is_none() && self.is_source_witnessed(state))
                .then_some(Action::Sign),
        );
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::SaveLock(index) => {
                state.nodes[index.to_usize()].lock_round = LOCK_ROUND;
                if index == SIGNER {
                    state.witness.raise_lock(&self.membership, LOCK_ROUND);
                } else {
                    state.reports.insert(self.get_status(&state, index));
                }
            }
            Action::Wipe(index) => self.wipe_node(&mut state, index),
            Action::DeliverReport(status) => self.deliver_status(&mut state, status, 0),
            Action::OpenChallenge => {
                state.nonce += 1;
                state.witness.open_challenge(&self.membership, state.nonce);
            }
            Action::AnswerChallenge(sender) => {
                state.answers.insert(sender, self.get_status(&state, sender));
            }
            Action::DeliverAnswer(sender) => {
                let status = state.answers.remove(&sender)?;
                self.deliver_status(&mut state, status, previous.nonce);
            }
            Action::AnswerRecovery { asker, sender } => {
                let is_denied = Some(sender) == self.liar
                    || self.ablation == Some(LockTransferAblation::StaleStatuses);
                let lock_round =
                    if is_denied { Round(0) } else { state.nodes[sender.to_usize()].lock_round };
                let recovery = state.nodes[asker.to_usize()].recovery.as_mut()?;
                let report = DiskReport { lock_round, data_loss: None };
                for nonce in [0, 1, 1] {
                    let answer = RecoveryAnswer { boot_id: 0, nonce, report };
                    recovery.record_answer(sender, answer, nonce + 1, Round(0));
                }
            }
            Action::CompleteRecovery(index) => {
                let node = &mut state.nodes[index.to_usize()];
                let lock_round = if self.ablation == Some(LockTransferAblation::NoLockTransfer) {
                    LOCK_ROUND
                } else {
                    node.lock_round
                };
                let own_report = DiskReport { lock_round, data_loss: None };
                node.recovery.take_if(|recovery| {
                    recovery.compute_progress(&self.membership, own_report)
                        == RecoveryProgress::Complete
                })?;
            }
            Action::Sign => {
                let source_round = state.nodes[SIGNER.to_usize()].lock_round;
                let target_round = Slot(2 + state.signed_sources.len() as u64).to_vote_round();
                let [source, target] = [source_round, target_round]
                    .map(|round| Checkpoint { round, root: Hash::default() });
                state.guard.approve_vote(&Vote { source, target }).ok()?;
                state.signed_sources.push(source_round);
                self.reset_witness(&mut state);
            }
        }
        if !state.signed_sources.is_empty() {
            state.reports.clear();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // Targets increase, so a vote from a lower source surrounds the earlier one.
            Property::always(SAFETY, |_, state: &State| state.signed_sources.is_sorted()),
            Property::sometimes(PROGRESS, |_, state: &State| {
                let has_forgotten_vote = !state.signed_sources.is_empty()
                    && state.guard.get_watermarks() == Watermarks::default();
                has_forgotten_vote && state.nodes[SIGNER.to_usize()].recovery.is_none()
            }),
        ]
    }
}
