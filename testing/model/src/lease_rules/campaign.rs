//! One part of a search. It concentrates on one signature of one node and on a few kinds of
//! steps, so that it can reach most of the states that differ for that signature.

use std::hash::{BuildHasher as _, BuildHasherDefault, DefaultHasher};

use rand::{Rng as _, rngs::StdRng, seq::IndexedRandom as _};
use slotfin_consensus::{DiskCondition, Phase, SigningIntent, StoredState};
use slotfin_types::{Epoch, NodeIndex, Slot};

use super::{
    LeaseRuleModel, TERMINAL_SLOT,
    network::{Action, GENESIS_DISK, Network, NodeMask, ProcessId, Step},
    process::Process,
};

/// A short sequence of steps.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Move {
    Challenge,
    Report,
    CoverTarget,
    Recover,
    Sign,
    RunSlot,
    DelayMessage,
    Digest,
    RaisePosition,
    Finalize,
    EnterEpoch,
    Restart,
    Wipe,
    RollBack,
    Duplicate,
}

/// Each move with its weight, and the probability that a campaign has it.
const MOVES: [(Move, usize, f64); 15] = [
    (Move::Challenge, 3, 1.0),
    (Move::Report, 2, 0.8),
    (Move::CoverTarget, 3, 1.0),
    (Move::Recover, 4, 1.0),
    (Move::Sign, 3, 1.0),
    (Move::RunSlot, 1, 0.5),
    (Move::DelayMessage, 4, 0.3),
    (Move::RaisePosition, 2, 0.3),
    (Move::Finalize, 2, 0.5),
    (Move::EnterEpoch, 3, 1.0),
    (Move::Restart, 2, 0.2),
    (Move::Wipe, 2, 0.5),
    (Move::RollBack, 3, 0.6),
    (Move::Duplicate, 2, 0.3),
    (Move::Digest, 3, 0.4),
];

pub(super) struct Campaign<'a> {
    model: &'a LeaseRuleModel,
    pub rng: StdRng,
    signer: usize,
    target: SigningIntent,
    /// The slots that all nodes finalize before the search begins.
    initial_slot_count: u64,
    /// Each move as often as its weight.
    moves: Vec<Move>,
}

fn challenge_peers(id: ProcessId, peers: NodeMask, reaches_newest: bool) -> Step {
    (id, Action::Challenge { peers, prompt: peers, reaches_newest })
}

fn cover_intent(id: ProcessId, intent: SigningIntent) -> [Step; 2] {
    let (lock_slot, open_slot) = match intent {
        // A lock opens its own slot, but only until the next anchor.
        SigningIntent::Vote { source_round, slot } if source_round.to_slot() == slot => {
            (slot, Slot(0))
        }
        SigningIntent::Vote { source_round, slot } => (source_round.to_slot(), slot),
        SigningIntent::Proposal { slot, .. } => (Slot(slot.0 - 1), Slot(0)),
    };
    [(id, Action::SaveLock(lock_slot)), (id, Action::OpenSlot(open_slot))]
}

/// `signer` takes the leases of `peers`, which then report what `intent` needs.
fn sign_intent(
    signer: ProcessId,
    intent: SigningIntent,
    peers: NodeMask,
    reaches_newest: bool,
) -> Vec<Step> {
    let challenge = challenge_peers(signer, peers, reaches_newest);
    let others = peers.iter_nodes().filter(|node| *node != signer.0);
    let ids = others.map(|node| (node, reaches_newest)).chain([signer]);
    let first_steps = [(signer, Action::WatchIntent(intent)), challenge].into_iter();
    first_steps.chain(ids.flat_map(|id| cover_intent(id, intent))).chain([challenge; 2]).collect()
}

/// All `nodes` sign the confirm vote of `slot`, and finalize it.
fn run_slot(nodes: NodeMask, is_newest: bool, slot: Slot) -> Vec<Step> {
    let challenge = Action::Challenge { peers: nodes, prompt: nodes, reaches_newest: is_newest };
    let actions = [challenge, Action::SaveLock(slot), challenge, challenge, Action::Finalize];
    let list_steps = |action| nodes.iter_nodes().map(move |node| ((node, is_newest), action));
    actions.into_iter().flat_map(list_steps).collect()
}

impl<'a> Campaign<'a> {
    pub fn new(model: &'a LeaseRuleModel, mut rng: StdRng) -> Self {
        let is_after_handover = model.has_handover() && rng.random_bool(0.8);
        let initial_slot_count =
            if is_after_handover { TERMINAL_SLOT.0 } else { rng.random_range(0..2) };
        let epoch = Epoch((is_after_handover && rng.random_bool(0.7)).into());
        let slot = Slot(initial_slot_count + 1);
        let vote = |source_slot| SigningIntent::Vote {
            source_round: epoch.get_vote_round(source_slot),
            slot,
        };
        let old_lock_slot = Slot(if epoch == Epoch(0) { initial_slot_count } else { 0 });
        let targets =
            [vote(slot), vote(slot), vote(old_lock_slot), SigningIntent::Proposal { epoch, slot }];
        let membership = model.get_membership(epoch);
        let has_stake = |node: &usize| membership.get_node_stake(NodeIndex(*node as u32)).0 > 0;
        let members: Vec<_> = (0..model.honest_count).filter(has_stake).collect();
        let mut moves = Vec::new();
        for (kind, weight, probability) in MOVES {
            if rng.random_bool(probability) && (kind != Move::EnterEpoch || model.has_handover()) {
                moves.extend(vec![kind; weight]);
            }
        }
        Self {
            model,
            signer: *members.choose(&mut rng).expect("a set has an honest member"),
            target: targets[rng.random_range(0..targets.len())],
            initial_slot_count,
            moves,
            rng,
        }
    }

    fn get_all_nodes(&self) -> NodeMask {
        NodeMask(u8::MAX >> (8 - self.model.honest_count))
    }

    /// All nodes recover, and finalize the initial slots. So that the search has less to find,
    /// the signer may then get a recovered duplicate, and may sign the target with a random quorum.
    pub fn list_initial_steps(&mut self) -> Vec<Step> {
        let peers = self.get_all_nodes();
        let challenge = Action::Challenge { peers, prompt: peers, reaches_newest: false };
        let actions = [challenge, challenge, Action::Recover { peers }, challenge, challenge];
        let list_steps = |action| peers.iter_nodes().map(move |node| ((node, false), action));
        let slots =
            (1..=self.initial_slot_count).flat_map(|slot| run_slot(peers, false, Slot(slot)));
        let mut steps: Vec<_> = actions.into_iter().flat_map(list_steps).chain(slots).collect();
        if self.moves.contains(&Move::Duplicate) && self.rng.random() {
            let start = Action::StartDuplicate(GENESIS_DISK);
            let actions = [start, challenge, challenge, Action::Recover { peers }];
            steps.extend(actions.map(|action| ((self.signer, true), action)));
        }
        if self.rng.random() {
            let quorum = self.draw_quorum();
            if self.target.get_epoch() > Epoch(0) {
                steps.extend(quorum.iter_nodes().map(|node| ((node, false), Action::EnterEpoch)));
            }
            steps.extend(sign_intent((self.signer, false), self.target, quorum, false));
        }
        steps
    }

    /// A small quorum of the target's epoch that includes the signer.
    fn draw_quorum(&mut self) -> NodeMask {
        let (epoch, mut quorum) = (self.target.get_epoch(), NodeMask(1 << self.signer));
        let membership = self.model.get_membership(epoch);
        while !membership.is_quorum(self.model.sum_stake(epoch, |node| quorum.contains(node))) {
            let node = self.rng.random_range(0..self.model.honest_count);
            quorum.0 |= u8::from(membership.get_node_stake(NodeIndex(node as u32)).0 > 0) << node;
        }
        quorum
    }

    fn draw_nodes(&mut self) -> NodeMask {
        let probability = [0.3, 0.6, 0.6, 0.8][self.rng.random_range(0..4)];
        let nodes = self.get_all_nodes().iter_nodes().filter(|_| self.rng.random_bool(probability));
        NodeMask(nodes.map(|node| 1 << node).sum())
    }

    fn draw_slot(&mut self) -> Slot {
        Slot(self.initial_slot_count + self.rng.random_range(0..3))
    }

    /// The disk of genesis, or in a quarter of the cases any other.
    fn draw_disk(&mut self, condition: DiskCondition) -> StoredState {
        if self.rng.random_bool(0.75) {
            return StoredState { condition, ..GENESIS_DISK };
        }
        let epoch = Epoch((self.model.has_handover() && self.rng.random()).into());
        let lock_slot = Slot(self.rng.random_range(0..=self.initial_slot_count));
        let lock_round = Epoch(self.rng.random_range(0..=epoch.0)).get_vote_round(lock_slot);
        StoredState { epoch, lock_round, open_slot: self.draw_slot(), condition }
    }

    /// The target, or a vote that may conflict with it.
    fn draw_intent(&mut self, network: &Network, id: ProcessId) -> SigningIntent {
        let source_round = network.get_process(id).protocol().get_position().lock_round;
        match self.rng.random_range(0..4) {
            0 => SigningIntent::Vote { source_round, slot: self.target.get_slot() + 1 },
            1 => SigningIntent::Vote { source_round, slot: self.target.get_slot() },
            _ => self.target,
        }
    }

    pub fn draw_steps(&mut self, network: &Network) -> Vec<Step> {
        let id = (self.rng.random_range(0..self.model.honest_count), self.rng.random());
        let signer_id = (self.signer, self.rng.random());
        let frequent_id = if self.rng.random() { signer_id } else { id };
        let (peers, reaches_newest) = (self.draw_nodes(), self.rng.random());
        match *self.moves.choose(&mut self.rng).expect("a campaign has moves") {
            Move::Challenge => vec![
                challenge_peers(frequent_id, peers, reaches_newest);
                self.rng.random_range(1..3)
            ],
            Move::Report => {
                vec![(id, Action::SendReport { recipient: signer_id, is_prompt: true })]
            }
            Move::CoverTarget => {
                let report = (id, Action::SendReport { recipient: signer_id, is_prompt: true });
                cover_intent(id, self.target)
                    .into_iter()
                    .chain(self.rng.random::<bool>().then_some(report))
                    .collect()
            }
            Move::Recover => {
                let is_recovering = |id: &ProcessId| network.get_process(*id).is_recovering();
                let ids = (0..self.model.honest_count).map(|node| (node, id.1));
                let id = *ids
                    .filter(is_recovering)
                    .collect::<Vec<_>>()
                    .choose(&mut self.rng)
                    .unwrap_or(&id);
                let mut steps = vec![
                    challenge_peers(id, peers, reaches_newest);
                    [0, 1, 2, 2][self.rng.random_range(0..4)]
                ];
                let peers = if self.rng.random() { peers } else { self.draw_nodes() };
                steps.push((id, Action::Recover { peers }));
                steps.extend(self.rng.random_bool(0.3).then_some((id, Action::Finalize)));
                steps
            }
            Move::Sign => {
                sign_intent(signer_id, self.draw_intent(network, signer_id), peers, reaches_newest)
            }
            Move::RunSlot => run_slot(peers, reaches_newest, self.draw_slot()),
            Move::DelayMessage => vec![match self.rng.random_range(0..4) {
                0 => (
                    frequent_id,
                    Action::Challenge { peers, prompt: self.draw_nodes(), reaches_newest },
                ),
                1 => (id, Action::SendReport { recipient: signer_id, is_prompt: false }),
                _ => (frequent_id, Action::Receive { message_age: self.rng.random_range(0..4) }),
            }],
            Move::Digest if self.rng.random() => vec![(id, Action::PublishReport)],
            Move::Digest => {
                vec![(
                    frequent_id,
                    Action::ReceiveDigest { report_age: self.rng.random_range(0..8) },
                )]
            }
            Move::RaisePosition => {
                let slot = self.draw_slot();
                vec![(
                    id,
                    if self.rng.random() { Action::OpenSlot(slot) } else { Action::SaveLock(slot) },
                )]
            }
            Move::Finalize => vec![(frequent_id, Action::Finalize)],
            Move::EnterEpoch => {
                let anchor = self.rng.random_bool(0.8).then_some((id, Action::SaveLock(Slot(0))));
                [(id, Action::EnterEpoch)].into_iter().chain(anchor).collect()
            }
            Move::Restart => vec![(id, Action::Restart)],
            Move::Wipe => {
                vec![(frequent_id, Action::ReplaceDisk(self.draw_disk(DiskCondition::Flagged)))]
            }
            Move::RollBack => {
                vec![(frequent_id, Action::ReplaceDisk(self.draw_disk(DiskCondition::Intact)))]
            }
            Move::Duplicate if network.nodes[frequent_id.0].has_duplicate() => {
                vec![(frequent_id, Action::Stop)]
            }
            Move::Duplicate => {
                let disk = match self.rng.random_range(0..3) {
                    0 => self.draw_disk(DiskCondition::Flagged),
                    1 => self.draw_disk(DiskCondition::Intact),
                    _ => network.get_process(frequent_id).protocol().stored_state(),
                };
                vec![(frequent_id, Action::StartDuplicate(disk))]
            }
        }
    }

    /// What `process` of node `index` means for the target, and what the signer knows of it.
    fn classify_process(
        &self,
        network: &Network,
        index: usize,
        process: &Process,
    ) -> impl std::hash::Hash + use<> {
        let (protocol, is_signed) =
            (process.protocol(), network.nodes[self.signer].has_signed(self.target));
        let signer = network.get_process((self.signer, true));
        let is_counted =
            |signer: &Process| signer.get_signer().list_reporters(self.target).contains(index);
        let is_lease_current =
            signer.protocol().holds_lease(NodeIndex(index as u32), process.boot_id);
        (
            (process.get_epoch(), process.is_recovering(), protocol.is_intact()),
            self.model.has_handover() && matches!(protocol.phase(), Phase::Ready { .. }),
            self.model.has_handover() && process.has_ever_recovered,
            self.target.is_covered_by(protocol.get_position()),
            self.has_low_answer(signer, index),
            (!is_signed && is_counted(signer)).then_some(is_lease_current),
        )
    }

    /// States of one class are nearly the same for the target. Nodes of equal stake are
    /// interchangeable.
    pub fn classify_state(&self, network: &Network) -> u64 {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let classify_node = |index: usize| {
            let node = &network.nodes[index];
            let stakes = self.model.memberships.iter().fold(0, |digits, membership| {
                10 * digits + membership.get_node_stake(NodeIndex(index as u32)).0
            });
            let processes =
                node.processes.iter().map(|process| self.classify_process(network, index, process));
            let classes: Vec<_> = processes.collect();
            hasher.hash_one((index == self.signer, stakes, node.is_faulty(), classes))
        };
        let signer = &network.nodes[self.signer];
        let classify_signer = |process: &std::rc::Rc<Process>| {
            let membership = self.model.get_membership(process.get_epoch());
            let has_signed = signer.signatures.contains(&(process.boot_id, self.target));
            (has_signed, process.get_signer().request_permit(membership, self.target).err())
        };
        let signers: Vec<_> = signer.processes.iter().map(classify_signer).collect();
        let nodes = (0..self.model.honest_count).map(classify_node).fold(0, u64::wrapping_add);
        let is_terminal_repeated =
            self.model.has_handover() && network.is_finalized(Epoch(0), TERMINAL_SLOT + 1);
        hasher.hash_one((nodes, signers, signer.has_signed(self.target), is_terminal_repeated))
    }

    /// How close a state is to a recovery below the signed target: the stake that could answer
    /// from below it or has done so, in which nodes outside the fault budget count twice.
    pub fn compute_risk(&self, network: &Network) -> u64 {
        if !network.nodes[self.signer].has_signed(self.target) {
            return 0;
        }
        let signer = network.get_process((self.signer, true));
        let is_below = |index: usize| {
            let protocol = network.get_process((index, true)).protocol();
            protocol.is_intact() && !self.target.is_covered_by(protocol.get_position())
        };
        let sum_stake = |predicate: &dyn Fn(usize) -> bool| {
            self.model.sum_stake(self.target.get_epoch(), predicate).0
        };
        sum_stake(&|index| is_below(index) || self.has_low_answer(signer, index))
            + sum_stake(&|index| is_below(index) && !network.nodes[index].is_faulty())
    }

    /// Whether `signer` is recovering, and has an intact answer of node `index` below the target.
    fn has_low_answer(&self, signer: &Process, index: usize) -> bool {
        let answer = signer.last_answers[index].filter(|answer| answer.is_intact);
        signer.is_recovering()
            && answer.is_some_and(|answer| !self.target.is_covered_by(answer.report.position))
    }
}
