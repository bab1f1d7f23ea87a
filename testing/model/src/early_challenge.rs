//! R6 message by message, for a node that starts the exchange before it holds the lock itself.
//! Whenever its `Witness` accepts the lock, a quorum must have held that lock at one instant.

use std::collections::BTreeSet;

use slotfin_consensus::Witness;
use slotfin_types::{Bitfield, Membership, NodeIndex, Round};
use stateright::{Model, Property};

use crate::{PROGRESS, SAFETY, build_membership};

const SIGNER: NodeIndex = NodeIndex(0);
const LOCK_ROUND: Round = Round(2);

/// The bounds of the model.
#[derive(Clone, Debug)]
pub struct EarlyChallengeModel {
    membership: Membership,
    max_wipes: u64,
    counts_own_stake: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    witness: Witness,
    boot_ids: Vec<u64>,
    lock_holders: Bitfield,
    has_quorum_held_lock: bool,
    is_challenge_open: bool,
    /// The senders and boot ids of all reports of the lock. Each may be delivered at any time.
    reports: BTreeSet<(NodeIndex, u64)>,
    /// Likewise for the answers to the challenge.
    answers: BTreeSet<(NodeIndex, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    SaveLock(NodeIndex),
    Wipe(NodeIndex),
    DeliverReport((NodeIndex, u64)),
    OpenChallenge,
    AnswerChallenge(NodeIndex),
    DeliverAnswer((NodeIndex, u64)),
}

impl EarlyChallengeModel {
    /// Nodes with `stakes`, whose peers lose `max_wipes` disks at any time. `counts_own_stake` is
    /// the faulty variant in which the signer counts itself before it holds the lock.
    pub fn new(stakes: &[u64], max_wipes: u64, counts_own_stake: bool) -> Self {
        Self { membership: build_membership(stakes), max_wipes, counts_own_stake }
    }
}

impl State {
    fn can_release(&self) -> bool {
        self.lock_holders.contains(SIGNER.to_usize()) && self.witness.is_witnessed()
    }
}

impl Model for EarlyChallengeModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut witness = Witness::new(&self.membership, SIGNER);
        witness.expect_lock(&self.membership, LOCK_ROUND);
        if self.counts_own_stake {
            witness.raise_lock(&self.membership, LOCK_ROUND);
        }
        vec![State {
            witness,
            boot_ids: vec![0; self.membership.node_count()],
            lock_holders: Bitfield::default(),
            has_quorum_held_lock: false,
            is_challenge_open: false,
            reports: BTreeSet::new(),
            answers: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let peers = || self.membership.iter_nodes().filter(|node| *node != SIGNER);
        actions.extend(self.membership.iter_nodes().map(Action::SaveLock));
        actions.extend(state.reports.iter().copied().map(Action::DeliverReport));
        actions.extend(state.answers.iter().copied().map(Action::DeliverAnswer));
        if state.boot_ids.iter().sum::<u64>() < self.max_wipes {
            actions.extend(peers().map(Action::Wipe));
        }
        if state.is_challenge_open {
            actions.extend(peers().map(Action::AnswerChallenge));
        } else if state.witness.needs_challenge(&self.membership) {
            actions.push(Action::OpenChallenge);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let (mut state, membership) = (previous.clone(), &self.membership);
        match action {
            Action::SaveLock(node) => {
                state.lock_holders.insert(node.to_usize());
                if node == SIGNER {
                    state.witness.raise_lock(membership, LOCK_ROUND);
                }
                state.has_quorum_held_lock |=
                    membership.is_quorum(membership.sum_node_stake(&state.lock_holders));
                state.reports.insert((node, state.boot_ids[node.to_usize()]));
            }
            Action::Wipe(node) => {
                state.lock_holders.remove(node.to_usize());
                state.boot_ids[node.to_usize()] += 1;
            }
            Action::DeliverReport((sender, boot_id)) => {
                state.witness.record_report(membership, sender, boot_id, LOCK_ROUND);
            }
            Action::OpenChallenge => {
                state.is_challenge_open = true;
                state.witness.open_challenge(membership, 1);
            }
            Action::AnswerChallenge(node) => {
                state.answers.insert((node, state.boot_ids[node.to_usize()]));
            }
            Action::DeliverAnswer((sender, boot_id)) => {
                state.witness.record_answer(membership, sender, boot_id, 1);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                !state.can_release() || state.has_quorum_held_lock
            }),
            Property::sometimes(PROGRESS, |_, state: &State| state.can_release()),
        ]
    }
}
