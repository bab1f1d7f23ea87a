//! R1 to R5 on four nodes of equal stake, with two conflicting children of genesis and arbitrary
//! delay: a node may learn of any certificate at any time, and may skip any slot.
//!
//! A vote depends only on votes with lower target rounds, so every execution can be reordered by
//! target round. The model explores that order, and keeps only the certificates of past rounds.

use std::collections::BTreeSet;

use slotfin_consensus::SigningGuard;
use slotfin_types::{Checkpoint, Epoch, Hash, Membership, Round, Slot, Stake, Vote, Watermarks};
use stateright::{Model, Property};

use crate::{PROGRESS, SAFETY, build_membership};

const NODE_COUNT: usize = 4;
const GENESIS: Checkpoint = Checkpoint { round: Round(0), root: Hash([0; 32]) };
const FORKS: [Hash; 2] = [Hash([1; 32]), Hash([2; 32])];

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VotingAblation {
    /// A node may return to an older source (R5).
    NoSourceMonotonicity,
    /// A quorum for target round `2s + 4` finalizes the source of round `2s` (R4).
    DistantSuccessor,
    /// A wiped node may come back below a lock that it signed from: the effect of every
    /// [`crate::LockTransferAblation`].
    ForgottenLock,
    /// Recovery does not raise the watermarks (L4).
    NoSkippedSlots,
}

/// The bounds of the model.
#[derive(Clone, Debug)]
pub struct VotingModel {
    membership: Membership,
    last_slot: Slot,
    /// A Byzantine node signs every vote.
    byzantine_count: usize,
    max_wipes: u8,
    ablation: Option<VotingAblation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    lock: Checkpoint,
    guard: SigningGuard,
    /// The node's votes in the current round.
    votes: BTreeSet<Vote>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    round: Round,
    justified: BTreeSet<Checkpoint>,
    finalized_roots: BTreeSet<Hash>,
    /// The honest nodes, sorted because they are interchangeable.
    nodes: Vec<Node>,
    wipe_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Saves the vote's source as the lock, then signs.
    Sign(usize, Vote),
    /// Loses the disk, and recovers with this lock.
    Wipe(usize, Checkpoint),
    EndRound,
}

impl VotingModel {
    /// Slots 1 to `last_slot`.
    pub fn new(
        last_slot: u64,
        byzantine_count: usize,
        max_wipes: u8,
        ablation: Option<VotingAblation>,
    ) -> Self {
        Self {
            membership: build_membership(&[1; NODE_COUNT]),
            last_slot: Slot(last_slot),
            byzantine_count,
            max_wipes,
            ablation,
        }
    }

    fn has_quorum(&self, state: &State, matches: impl Fn(&Vote) -> bool) -> bool {
        let honest_count =
            state.nodes.iter().filter(|node| node.votes.iter().any(&matches)).count();
        self.membership.is_quorum(Stake((honest_count + self.byzantine_count) as u64))
    }

    /// R3 and R4.
    fn end_round(&self, state: &mut State) {
        let accepts_distant = self.ablation == Some(VotingAblation::DistantSuccessor);
        let votes: BTreeSet<Vote> =
            state.nodes.iter().flat_map(|node| node.votes.clone()).collect();
        for vote in votes {
            if self.has_quorum(state, |other| other.target == vote.target) {
                state.justified.insert(Checkpoint {
                    round: vote.get_slot().to_vote_round(),
                    root: vote.target.root,
                });
            }
            let is_successor = vote.is_finalizing()
                || (accepts_distant && vote.target.round == vote.source.round + 4);
            if is_successor && self.has_quorum(state, |other| *other == vote) {
                state.finalized_roots.insert(vote.source.root);
            }
        }
        state.nodes.iter_mut().for_each(|node| node.votes.clear());
        state.round = state.round + 1;
    }
}

impl Model for VotingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let node = Node {
            lock: GENESIS,
            guard: SigningGuard::new(Watermarks::default()),
            votes: BTreeSet::new(),
        };
        vec![State {
            round: Slot(1).to_vote_round(),
            justified: BTreeSet::from([GENESIS]),
            finalized_roots: BTreeSet::from([GENESIS.root]),
            nodes: vec![node; NODE_COUNT - self.byzantine_count],
            wipe_count: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.round.to_slot() > self.last_slot {
            return;
        }
        actions.push(Action::EndRound);
        for &source in &state.justified {
            for (index, node) in state.nodes.iter().enumerate() {
                let is_allowed =
                    |ablation| source.round >= node.lock.round || self.ablation == Some(ablation);
                if is_allowed(VotingAblation::NoSourceMonotonicity) {
                    // R1: the source's block or a descendant. The guard enforces the form of R2.
                    let roots = FORKS
                        .into_iter()
                        .filter(|_| source.root == GENESIS.root)
                        .chain([source.root]);
                    actions.extend(roots.map(|root| {
                        Action::Sign(
                            index,
                            Vote { source, target: Checkpoint { round: state.round, root } },
                        )
                    }));
                }
                if is_allowed(VotingAblation::ForgottenLock) && state.wipe_count < self.max_wipes {
                    actions.push(Action::Wipe(index, source));
                }
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Sign(index, vote) => {
                let node = &mut state.nodes[index];
                let watermarks = node.guard.approve_vote(&vote).ok()?;
                if self.ablation == Some(VotingAblation::NoSourceMonotonicity) {
                    node.guard =
                        SigningGuard::new(Watermarks { source_round: Round(0), ..watermarks });
                }
                node.lock = vote.source;
                node.votes.insert(vote);
            }
            Action::Wipe(index, lock) => {
                state.wipe_count += 1;
                let node = &mut state.nodes[index];
                // By R9, recovery skips at least through the slot of the last vote.
                let last_vote_slot = node.guard.get_watermarks().target_round.to_slot();
                (node.lock, node.guard) = (lock, SigningGuard::new(Watermarks::default()));
                if self.ablation != Some(VotingAblation::NoSkippedSlots) {
                    node.guard.skip_through(Epoch(0), last_vote_slot);
                }
            }
            Action::EndRound => self.end_round(&mut state),
        }
        state.nodes.sort_by_key(|node| {
            (node.lock, node.votes.first().copied(), node.guard.get_watermarks().target_round)
        });
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                !FORKS.iter().all(|root| state.finalized_roots.contains(root))
            }),
            Property::sometimes(PROGRESS, |_, state: &State| {
                state.finalized_roots.contains(&FORKS[0])
            }),
        ]
    }
}
