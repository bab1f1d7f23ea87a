//! Preparing a vote, saving its watermarks and releasing it as three steps (R5).
//!
//! Four equal nodes have voted for block A in slot 1. In slot 2, a node that is not locked on A
//! votes for its rival B. The source test of L2 and L3 is one step here, and so is
//! L4. The nodes are symmetric, so a state keeps them sorted.
//!
//! [`EarlyChallengeModel`]: crate::EarlyChallengeModel

use slotfin_consensus::SigningGuard;
use slotfin_types::{Checkpoint, Epoch, Hash, Round, Slot, Vote, Watermarks};
use stateright::{Model, Property};

use crate::{PROGRESS, SAFETY};

const NODE_COUNT: usize = 4;
const QUORUM_COUNT: usize = 3;
const LAST_SLOT: Slot = Slot(2);
const GENESIS: Checkpoint = Checkpoint { round: Round(0), root: Hash([0; 32]) };
const BLOCK_A: Hash = Hash([0xa; 32]);
const BLOCK_B: Hash = Hash([0xb; 32]);

/// A faulty variant of the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EarlyProvingAblation {
    /// Preparing a vote raises the watermarks.
    ApprovedPreparation,
    /// A confirm vote's watermarks are saved before its lock.
    WatermarksBeforeLock,
    /// A discarded preparation becomes public.
    LeakedDiscard,
    /// A release does not wait for L2.
    ReleaseBeforeWitness,
    /// L3 is left out, so reports from different times add up.
    NoSecondExchange,
}

/// What must never happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EarlyProvingFailure {
    /// Both blocks are finalized.
    Fork,
    /// A node releases a double vote or a surround vote.
    ConflictingVotes,
    /// The watermarks keep a quorum from voting in any later slot.
    Deadlock,
}

/// The bounds of the model.
#[derive(Clone, Debug)]
pub struct EarlyProvingModel {
    /// The number of disk losses, which happen one at a time.
    pub max_wipes: usize,
    /// A faulty variant with the one failure to search for. `None` searches for every failure.
    pub ablation: Option<(EarlyProvingAblation, EarlyProvingFailure)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    lock: Checkpoint,
    /// The highest lock round that any process of the node has reported.
    reported_round: Round,
    guard: SigningGuard,
    saved_watermarks: Watermarks,
    prepared_vote: Option<Vote>,
    released_votes: Vec<Vote>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    slot: Slot,
    nodes: Vec<Node>,
    /// The highest source round that L2 allows.
    witnessed_round: Round,
    wipe_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Prepare(usize, Vote),
    SaveLock(usize, Checkpoint),
    SaveWatermarks(usize, Vote),
    Release(usize, Vote),
    Restart(usize),
    /// The node loses its disk, and recovers from all peers but one.
    Wipe {
        node: usize,
        silent_peer: usize,
    },
    EnterNextSlot,
}

fn make_confirm_vote(source: Checkpoint) -> Vote {
    Vote { source, target: Checkpoint { round: source.round + 1, ..source } }
}

impl State {
    fn iter_votes(&self) -> impl Iterator<Item = &Vote> {
        self.nodes.iter().flat_map(|node| &node.released_votes)
    }

    fn has_quorum(&self, is_match: impl Fn(&Vote) -> bool) -> bool {
        let signers = self.nodes.iter().filter(|node| node.released_votes.iter().any(&is_match));
        signers.count() >= QUORUM_COUNT
    }

    /// The justified checkpoints above genesis, in ascending order (R3).
    fn list_justified(&self) -> Vec<Checkpoint> {
        let targets = [(1, BLOCK_A), (2, BLOCK_A), (2, BLOCK_B)]
            .map(|(slot, root)| Checkpoint { round: Slot(slot).to_vote_round(), root });
        targets
            .into_iter()
            .filter(|target| self.has_quorum(|vote| vote.target == *target))
            .collect()
    }

    fn has_failure(&self, failure: EarlyProvingFailure) -> bool {
        match failure {
            EarlyProvingFailure::Fork => self.is_finalized(BLOCK_A) && self.is_finalized(BLOCK_B),
            EarlyProvingFailure::ConflictingVotes => self.nodes.iter().any(|node| {
                !node.released_votes.is_sorted_by(|earlier, later| {
                    earlier.target.round < later.target.round
                        && earlier.source.round <= later.source.round
                })
            }),
            EarlyProvingFailure::Deadlock => {
                let best_round = self.list_justified().last().map_or(Round(0), |best| best.round);
                let can_vote =
                    |node: &&Node| node.guard.get_watermarks().source_round <= best_round;
                self.nodes.iter().filter(can_vote).count() < QUORUM_COUNT
            }
        }
    }

    /// R4.
    fn is_finalized(&self, root: Hash) -> bool {
        self.iter_votes().any(|vote| {
            vote.source.root == root
                && vote.is_finalizing()
                && self.has_quorum(|other| other == vote)
        })
    }
}

impl EarlyProvingModel {
    fn has_ablation(&self, ablation: EarlyProvingAblation) -> bool {
        self.ablation.is_some_and(|(chosen, _)| chosen == ablation)
    }

    fn discard_preparation(&self, node: &mut Node) {
        let discarded = node.prepared_vote.take();
        if self.has_ablation(EarlyProvingAblation::LeakedDiscard) {
            node.released_votes.extend(discarded);
        }
    }

    /// L4 skips the slot in which a forgotten signature may exist.
    fn restart_node(&self, node: &mut Node, slot: Slot) {
        self.discard_preparation(node);
        node.guard = SigningGuard::new(node.saved_watermarks);
        node.guard.skip_through(Epoch(0), slot);
    }
}

impl Model for EarlyProvingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let target = Checkpoint { round: Slot(1).to_vote_round(), root: BLOCK_A };
        let saved_watermarks = Watermarks { target_round: target.round, ..Watermarks::default() };
        let node = Node {
            lock: GENESIS,
            reported_round: Round(0),
            guard: SigningGuard::new(saved_watermarks),
            saved_watermarks,
            prepared_vote: None,
            released_votes: vec![Vote { source: GENESIS, target }],
        };
        let nodes = vec![node; NODE_COUNT];
        vec![State { slot: Slot(1), nodes, witnessed_round: Round(0), wipe_count: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (round, justified) = (state.slot.to_vote_round(), state.list_justified());
        actions.extend((state.slot < LAST_SLOT).then_some(Action::EnterNextSlot));
        for (index, node) in state.nodes.iter().enumerate() {
            // R2 or R1.
            let vote = if node.lock.round == round {
                make_confirm_vote(node.lock)
            } else {
                let root = if node.lock == GENESIS { BLOCK_B } else { node.lock.root };
                Vote { source: node.lock, target: Checkpoint { round, root } }
            };
            let own_vote = node.released_votes.iter().find(|vote| vote.target.round == round);
            let expected_vote = own_vote.map_or(vote, |own| make_confirm_vote(own.target));
            actions.push(Action::Prepare(index, expected_vote));
            if self.has_ablation(EarlyProvingAblation::WatermarksBeforeLock) {
                actions.push(Action::SaveWatermarks(index, expected_vote));
            } else if node.lock.round == round {
                actions.push(Action::SaveWatermarks(index, vote));
            }
            if node.lock.round <= state.witnessed_round
                || self.has_ablation(EarlyProvingAblation::ReleaseBeforeWitness)
            {
                actions.push(Action::Release(index, vote));
            }
            let higher_locks = justified.iter().filter(|lock| lock.round > node.lock.round);
            actions.extend(higher_locks.map(|lock| Action::SaveLock(index, *lock)));
            // A restart only skips duties, unless the disk is ahead of the guard.
            if node.saved_watermarks.source_round > node.guard.get_watermarks().source_round {
                actions.push(Action::Restart(index));
            }
            if state.wipe_count < self.max_wipes {
                let peers = (0..NODE_COUNT).filter(|peer| *peer != index);
                actions.extend(peers.map(|silent_peer| Action::Wipe { node: index, silent_peer }));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Prepare(index, vote) => {
                let node = &mut state.nodes[index];
                let mut trial_guard = node.guard;
                trial_guard.approve_vote(&vote).ok()?;
                if self.has_ablation(EarlyProvingAblation::ApprovedPreparation) {
                    node.guard = trial_guard;
                }
                node.prepared_vote = Some(vote);
            }
            Action::SaveLock(index, lock) => {
                let node = &mut state.nodes[index];
                node.lock = lock;
                if self.has_ablation(EarlyProvingAblation::NoSecondExchange) {
                    node.reported_round = node.reported_round.max(lock.round);
                }
                let mut rounds: Vec<_> = state
                    .nodes
                    .iter()
                    .map(|node| node.lock.round.max(node.reported_round))
                    .collect();
                rounds.sort_unstable();
                state.witnessed_round =
                    state.witnessed_round.max(rounds[NODE_COUNT - QUORUM_COUNT]);
            }
            Action::SaveWatermarks(index, vote) => {
                let mut trial_guard = state.nodes[index].guard;
                state.nodes[index].saved_watermarks = trial_guard.approve_vote(&vote).ok()?;
            }
            Action::Release(index, vote) => {
                let node = &mut state.nodes[index];
                node.saved_watermarks = node.guard.approve_vote(&vote).ok()?;
                node.prepared_vote.take_if(|prepared| *prepared == vote);
                self.discard_preparation(node);
                node.released_votes.push(vote);
            }
            Action::Restart(index) => self.restart_node(&mut state.nodes[index], state.slot),
            Action::Wipe { node: index, silent_peer } => {
                let peers = (0..NODE_COUNT).filter(|peer| ![index, silent_peer].contains(peer));
                let lock =
                    peers.map(|peer| state.nodes[peer].lock).max_by_key(|lock| lock.round)?;
                let node = &mut state.nodes[index];
                (node.lock, node.saved_watermarks) = (lock, Watermarks::default());
                self.restart_node(node, state.slot);
                state.wipe_count += 1;
            }
            Action::EnterNextSlot => {
                state.slot = state.slot + 1;
                state.nodes.iter_mut().for_each(|node| self.discard_preparation(node));
            }
        }
        let get_rounds = |watermarks: Watermarks| {
            (watermarks.source_round, watermarks.target_round, watermarks.proposal_slot)
        };
        state.nodes.sort_by_cached_key(|node| {
            let watermarks = [node.guard.get_watermarks(), node.saved_watermarks].map(get_rounds);
            (node.lock, watermarks, node.prepared_vote, node.released_votes.clone())
        });
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        use EarlyProvingFailure::{ConflictingVotes, Deadlock, Fork};
        vec![
            Property::always(SAFETY, |model: &Self, state: &State| match model.ablation {
                Some((_, failure)) => !state.has_failure(failure),
                None => ![Fork, ConflictingVotes, Deadlock]
                    .into_iter()
                    .any(|failure| state.has_failure(failure)),
            }),
            Property::sometimes(PROGRESS, |model: &Self, state: &State| {
                state.wipe_count == model.max_wipes && state.is_finalized(BLOCK_B)
            }),
        ]
    }
}
