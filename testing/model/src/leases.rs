//! The leases of R9, on the real [`Leases`], [`Recovery`], [`RecoveryWait`] and [`Witness`].
//!
//! Two processes of node 0 run at once. Each peer answers whichever asks, as one does that restarts
//! at any time. All clocks agree, and there is one lock above that of genesis. A process signs every
//! vote that R6, R7 and R9 allow.

use slotfin_consensus::{
    DiskReport, Leases, Recovery, RecoveryAnswer, RecoveryProgress, RecoveryWait, Witness,
};
use slotfin_types::{DataLoss, Epoch, Membership, NodeIndex, Round, Slot};
use stateright::{Model, Property};

use self::LeaseAblation::*;
use crate::{PROGRESS, SAFETY, build_membership};

const NODE: NodeIndex = NodeIndex(0);
const HONEST_PEERS: [usize; 3] = [1, 2, 3];
const LIAR: usize = 4;
const SILENT_PEER_CHOICES: [Option<usize>; 4] = [Some(1), Some(2), Some(3), None];
const LOCK_ROUND: Round = Round(2);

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
    /// R6 counts the answers of invalid leases.
    UnleasedWitness,
    /// A repeated recovery ignores the reported locks.
    RenewalIgnoresLocks,
    /// The flag of a peer counts although it has recovered.
    LastingPeerFlag,
    /// R7 is repeated only if the peers with valid leases are no quorum, whichever nonces they answer.
    RenewalByReachability,
}

/// The faults that occur beside the second process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseFaults {
    /// Four equal nodes have no other fault.
    SecondProcessOnly,
    /// Four equal nodes enter epoch 1 after both processes have been `ready`.
    Handover,
    /// As `Handover`, but one process or both have not been `ready`, and repeat R7 (R19).
    HandoverBeforeReady,
    /// The second process and any peers of four equal nodes start on empty disks.
    DiskLosses,
    /// Peers restart, and a liar grants both processes a lease. It and node 0 hold a quarter of stake.
    Liar,
}

/// What the model checks in each state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseInvariant {
    /// The votes of the two processes include no double vote and no surround vote.
    NoConflictingVotes,
    /// The two processes vote in no common slot of an epoch.
    NoDoubleVotes,
    /// If the other process stops, each one votes within two waits with any recovered, honest quorum.
    SigningResumes,
}

/// The bounds of the model.
#[derive(Clone, Debug)]
pub struct LeaseModel {
    membership: Membership,
    faults: LeaseFaults,
    invariant: LeaseInvariant,
    step_count: usize,
    ablation: Option<LeaseAblation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    lock_round: Round,
    /// It is never cleared, because finality may need the votes that the model waits for.
    data_loss: Option<DataLoss>,
    is_recovering: bool,
}

impl Disk {
    const EMPTY: Self =
        Self { lock_round: Round(0), data_loss: Some(DataLoss::Empty), is_recovering: true };

    /// The report for R7, in which the flag counts only during a recovery, or if `is_flag_lasting`.
    fn build_report(self, is_flag_lasting: bool) -> DiskReport {
        let data_loss = self.data_loss.filter(|_| self.is_recovering || is_flag_lasting);
        DiskReport { lock_round: self.lock_round, data_loss }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    /// The lowest bit is the index of the process that holds the lease.
    lease_id: u64,
    disk: Disk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct SignedVote {
    epoch: Epoch,
    slot: Slot,
    source_round: Round,
}

impl SignedVote {
    fn shares_slot_with(self, other: Self) -> bool {
        (self.epoch, self.slot) == (other.epoch, other.slot)
    }

    fn conflicts_with(self, other: Self) -> bool {
        let (earlier, later) = (self.min(other), self.max(other));
        self.shares_slot_with(other)
            || earlier.epoch == later.epoch && earlier.source_round > later.source_round
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    epoch: Epoch,
    disk: Disk,
    /// Whether it is `ready` at the handover, provided that it has recovered.
    becomes_ready: bool,
    next_nonce: u64,
    leases: Leases,
    recovery: Recovery,
    /// Its times are slots.
    wait: RecoveryWait,
    witness: Witness,
    /// The nonce of a repeated recovery, which takes effect in the next slot.
    renewal_nonce: Option<u64>,
    has_renewed: bool,
    skipped_slot: Slot,
    reported_slots: [Slot; LIAR + 1],
    votes: Vec<SignedVote>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    step_count: usize,
    slot: Slot,
    peer_epoch: Epoch,
    /// By node index. The entry of `NODE` is unused.
    peers: [Peer; LIAR + 1],
    processes: [Process; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    StartSlot,
    /// The peers enter epoch 1, and its first slot starts.
    HandOver,
    /// It does not count as a step.
    EnterEpoch {
        process: usize,
    },
    /// Every peer but `silent_peer` answers: two new nonces if the model has locks, and otherwise one.
    Probe {
        process: usize,
        silent_peer: Option<usize>,
    },
    SaveLock {
        process: usize,
    },
    RestartPeer(usize),
    /// `peer` completes R7 with the answers of the first process, and of every peer but `silent_peer`.
    RecoverPeer {
        peer: usize,
        silent_peer: Option<usize>,
    },
}

impl LeaseModel {
    /// All schedules of `step_count` steps after the first probes of the second process.
    pub fn new(
        faults: LeaseFaults,
        invariant: LeaseInvariant,
        step_count: usize,
        ablation: Option<LeaseAblation>,
    ) -> Self {
        let stakes: &[u64] = if faults == LeaseFaults::Liar { &[1, 2, 2, 2, 1] } else { &[1; 4] };
        Self { membership: build_membership(stakes), faults, invariant, step_count, ablation }
    }

    fn is_ablated(&self, ablation: LeaseAblation) -> bool {
        self.ablation == Some(ablation)
    }

    /// Whether locks are saved and peers restart. To bound the state count, the other models omit that.
    fn has_locks(&self) -> bool {
        matches!(self.faults, LeaseFaults::DiskLosses | LeaseFaults::Liar)
    }

    fn has_handover(&self) -> bool {
        matches!(self.faults, LeaseFaults::Handover | LeaseFaults::HandoverBeforeReady)
    }

    /// Whether `NODE` and the peers for which `is_counted` holds are a quorum.
    fn has_quorum(&self, is_counted: impl Fn(NodeIndex) -> bool) -> bool {
        let nodes = self.membership.iter_nodes().filter(|node| *node == NODE || is_counted(*node));
        self.membership.is_quorum(nodes.map(|node| self.membership.get_node_stake(node)).sum())
    }

    /// Process `index` sends a nonce, which every peer but `silent_peer` answers.
    fn exchange_probes(&self, state: &mut State, index: usize, silent_peer: Option<usize>) {
        let process = &mut state.processes[index];
        if process.witness.needs_challenge(&self.membership) {
            process.witness.open_challenge(&self.membership, process.next_nonce);
        }
        for peer in (1..self.membership.node_count()).filter(|peer| Some(*peer) != silent_peer) {
            self.deliver_answer(state, index, peer);
        }
        let process = &mut state.processes[index];
        process.next_nonce += 1;
        if self.is_ablated(NoConfirmation) {
            process.leases.confirm_through(u64::MAX);
        }
        process.leases.confirm_overlapping(&self.membership);
        process.renewal_nonce.take_if(|nonce| !process.leases.has_invalid_lease_through(*nonce));
        self.advance_recovery(process, state.slot);
        self.sign_slots(process, state.slot);
    }

    fn deliver_answer(&self, state: &mut State, index: usize, peer_index: usize) {
        let (process, peer) = (&mut state.processes[index], &mut state.peers[peer_index]);
        let (node, nonce) = (NodeIndex(peer_index as u32), process.next_nonce);
        if peer_index == LIAR {
            peer.disk.lock_round = process.disk.lock_round;
        } else {
            peer.lease_id += u64::from(peer.lease_id % 2 != index as u64);
            peer.disk.lock_round = peer.disk.lock_round.max(process.disk.lock_round);
        }
        let boot_id = if self.is_ablated(IgnoredIds) { 0 } else { peer.lease_id };
        let mut answer = RecoveryAnswer { boot_id, nonce, report: peer.disk.build_report(true) };
        let next_nonce = if self.is_ablated(EarlyAnswers) { 0 } else { nonce + 1 };
        if self.is_ablated(IgnoredPeerEpoch) {
            process.leases.record_answer(node, Epoch(0), answer, next_nonce);
        }
        process.leases.record_answer(node, state.peer_epoch, answer, next_nonce);
        if !process.becomes_ready {
            process.wait.record_answer(state.slot.0, node, answer, nonce + 1);
        }
        process.reported_slots[peer_index] = state.slot;
        if process.epoch != state.peer_epoch {
            return;
        }
        process.witness.record_report(&self.membership, node, boot_id, peer.disk.lock_round);
        if process.leases.is_valid(node) || self.is_ablated(UnleasedWitness) {
            process.witness.record_answer(&self.membership, node, boot_id, nonce);
        }
        answer.report = peer.disk.build_report(self.is_ablated(LastingPeerFlag));
        if self.is_ablated(RenewalIgnoresLocks) && !process.disk.is_recovering {
            answer.report.lock_round = Round(0);
        }
        process.recovery.record_answer(node, answer, nonce + 1, process.disk.lock_round);
    }

    fn advance_recovery(&self, process: &mut Process, slot: Slot) {
        let own_report = process.disk.build_report(false);
        let (RecoveryProgress::Complete, nonce) =
            process.recovery.find_best_nonce(&self.membership, own_report)
        else {
            return;
        };
        if std::mem::take(&mut process.disk.is_recovering) {
            let start = process.wait.complete_recovery(slot.0, &self.membership, NODE);
            process.skipped_slot = process.skipped_slot.max(Slot(start));
            self.confirm_leases(process, nonce);
        } else if process.leases.has_invalid_lease_through(nonce)
            && !(self.is_ablated(RenewalByReachability)
                && self.has_quorum(|peer| process.leases.is_valid(peer)))
        {
            process.renewal_nonce.get_or_insert(nonce);
        }
    }

    fn confirm_leases(&self, process: &mut Process, nonce: u64) {
        process.leases.confirm_through(nonce);
        process.leases.confirm_overlapping(&self.membership);
    }

    /// Signs for each slot up to `last_slot` that R6, R7 and R9 allow. A second vote in a slot, from
    /// the higher lock, stands for the confirm vote.
    fn sign_slots(&self, process: &mut Process, last_slot: Slot) {
        if process.disk.is_recovering || !process.witness.is_witnessed() {
            return;
        }
        for slot in (process.skipped_slot.0 + 1..=last_slot.0).map(Slot) {
            let vote =
                SignedVote { epoch: process.epoch, slot, source_round: process.disk.lock_round };
            let has_reported = |peer: NodeIndex| {
                process.leases.is_valid(peer) && process.reported_slots[peer.to_usize()] >= slot
            };
            if process.votes.last() < Some(&vote) && self.has_quorum(has_reported) {
                process.votes.push(vote);
            }
        }
    }

    fn start_slot(&self, state: &mut State) {
        for process in &mut state.processes {
            let Some(nonce) = process.renewal_nonce.take() else { continue };
            if !self.is_ablated(NoSecondWait) {
                process.skipped_slot = state.slot;
            }
            process.has_renewed = true;
            self.confirm_leases(process, nonce);
            self.sign_slots(process, state.slot);
        }
        state.slot = state.slot + 1;
    }

    fn enter_epoch(&self, process: &mut Process) {
        (process.epoch, process.renewal_nonce) = (Epoch(1), None);
        process.recovery = Recovery::new(&self.membership, NODE);
        process.leases.enter_epoch(Epoch(1));
        process.disk.is_recovering |= !process.becomes_ready;
    }

    fn recover_peer(
        &self,
        state: &mut State,
        peer: usize,
        silent_peer: Option<usize>,
    ) -> Option<()> {
        let mut recovery = Recovery::new(&self.membership, NodeIndex(peer as u32));
        let mut disks = state.peers.map(|peer| peer.disk);
        disks[NODE.to_usize()] = state.processes[0].disk;
        let disk = &mut state.peers[peer].disk;
        for node in self.membership.iter_nodes().filter(|node| Some(node.to_usize()) != silent_peer)
        {
            let report = disks[node.to_usize()].build_report(false);
            disk.lock_round = disk.lock_round.max(report.lock_round);
            let answer = RecoveryAnswer { boot_id: 0, nonce: 0, report };
            recovery.record_answer(node, answer, 0, disk.lock_round);
        }
        let progress = recovery.compute_progress(&self.membership, disk.build_report(false));
        (progress == RecoveryProgress::Complete).then(|| disk.is_recovering = false)
    }

    /// Whether process `index` votes in time if `silent_peer` answers no further nonce. It holds
    /// trivially while that peer and the recovering disks exceed a third of stake.
    fn can_resume_signing(&self, state: &State, index: usize, silent_peer: usize) -> bool {
        let peer_disks = (HONEST_PEERS.into_iter().filter(|peer| *peer != silent_peer))
            .map(|peer| state.peers[peer].disk);
        let mut disks = peer_disks.chain([state.processes[index].disk]);
        if disks.any(|disk| disk.build_report(false).data_loss.is_some()) {
            return true;
        }
        let mut state = state.clone();
        if state.processes[index].epoch < state.peer_epoch {
            self.enter_epoch(&mut state.processes[index]);
        }
        self.save_lock(&mut state.processes[index]);
        for _ in 0..3 {
            self.start_slot(&mut state);
            (0..2).for_each(|_| self.exchange_probes(&mut state, index, Some(silent_peer)));
        }
        state.processes[index].votes.last().is_some_and(|vote| vote.slot == state.slot)
    }

    fn save_lock(&self, process: &mut Process) {
        process.disk.lock_round = LOCK_ROUND;
        process.witness.raise_lock(&self.membership, LOCK_ROUND);
    }

    fn check_invariant(&self, state: &State) -> bool {
        let [first, second] = &state.processes;
        let silent_peers: &[usize] =
            if self.faults == LeaseFaults::Liar { &[LIAR] } else { &HONEST_PEERS };
        match self.invariant {
            LeaseInvariant::NoConflictingVotes => (first.votes.iter())
                .all(|vote| second.votes.iter().all(|other| !vote.conflicts_with(*other))),
            LeaseInvariant::NoDoubleVotes => (first.votes.iter())
                .all(|vote| second.votes.iter().all(|other| !vote.shares_slot_with(*other))),
            LeaseInvariant::SigningResumes => (silent_peers.iter())
                .all(|peer| (0..2).all(|index| self.can_resume_signing(state, index, *peer))),
        }
    }

    /// The first process has voted in slot 1, in which the second one starts.
    fn create_state(&self, becomes_ready: [bool; 2], has_second_process_lock: bool) -> State {
        let processes = becomes_ready.map(|becomes_ready| Process {
            epoch: Epoch(0),
            disk: Disk { is_recovering: true, ..Disk::default() },
            becomes_ready,
            next_nonce: 0,
            leases: Leases::new(NODE, Epoch(0)),
            recovery: Recovery::new(&self.membership, NODE),
            wait: RecoveryWait::default(),
            witness: Witness::new(&self.membership, NODE),
            renewal_nonce: None,
            has_renewed: false,
            skipped_slot: Slot(0),
            reported_slots: Default::default(),
            votes: Vec::new(),
        });
        let (peer_epoch, peers) = (Epoch(0), Default::default());
        let mut state = State { step_count: 0, slot: Slot(0), peer_epoch, peers, processes };
        (0..2).for_each(|_| self.exchange_probes(&mut state, 0, None));
        self.start_slot(&mut state);
        self.exchange_probes(&mut state, 0, None);
        if self.faults == LeaseFaults::DiskLosses {
            state.processes[1].disk = Disk::EMPTY;
        }
        // The honest peers are equal, so any of them can be the silent one. An empty disk asks all.
        self.probe_peers(&mut state, 1, (self.faults != LeaseFaults::DiskLosses).then_some(1));
        if self.has_locks() {
            self.start_slot(&mut state);
        }
        if has_second_process_lock {
            self.save_lock(&mut state.processes[1]);
        }
        state
    }

    fn probe_peers(&self, state: &mut State, index: usize, silent_peer: Option<usize>) {
        let nonce_count = if self.has_locks() { 2 } else { 1 };
        (0..nonce_count).for_each(|_| self.exchange_probes(state, index, silent_peer));
    }
}

impl Model for LeaseModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        match self.faults {
            LeaseFaults::SecondProcessOnly | LeaseFaults::Handover => {
                vec![self.create_state([true; 2], false)]
            }
            LeaseFaults::HandoverBeforeReady => [[true, false], [false, false]]
                .map(|becomes_ready| self.create_state(becomes_ready, false))
                .to_vec(),
            _ => [false, true].map(|has_lock| self.create_state([true; 2], has_lock)).to_vec(),
        }
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.step_count == self.step_count {
            return;
        }
        let is_handover = self.has_handover();
        actions.push(Action::StartSlot);
        actions.extend((is_handover && state.peer_epoch == Epoch(0)).then_some(Action::HandOver));
        for (process, Process { epoch, disk, .. }) in state.processes.iter().enumerate() {
            actions.extend((*epoch < state.peer_epoch).then_some(Action::EnterEpoch { process }));
            let lacks_lock = self.has_locks() && disk.lock_round < LOCK_ROUND;
            actions.extend(lacks_lock.then_some(Action::SaveLock { process }));
            let silent_peers = (SILENT_PEER_CHOICES.into_iter())
                .filter(|peer| peer.is_some() || self.faults == LeaseFaults::DiskLosses);
            actions.extend(silent_peers.map(|silent_peer| Action::Probe { process, silent_peer }));
        }
        for peer in HONEST_PEERS.into_iter().filter(|_| self.has_locks()) {
            actions.push(Action::RestartPeer(peer));
            if state.peers[peer].disk.is_recovering {
                let silent_peers = SILENT_PEER_CHOICES
                    .into_iter()
                    .filter(|silent_peer| *silent_peer != Some(peer));
                actions.extend(
                    silent_peers.map(|silent_peer| Action::RecoverPeer { peer, silent_peer }),
                );
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        state.step_count += usize::from(!matches!(action, Action::EnterEpoch { .. }));
        match action {
            Action::StartSlot => self.start_slot(&mut state),
            Action::HandOver => {
                state.peer_epoch = Epoch(1);
                self.start_slot(&mut state);
            }
            Action::EnterEpoch { process } => self.enter_epoch(&mut state.processes[process]),
            Action::Probe { process, silent_peer } => {
                self.probe_peers(&mut state, process, silent_peer)
            }
            Action::SaveLock { process } => self.save_lock(&mut state.processes[process]),
            Action::RestartPeer(peer) => {
                state.peers[peer].lease_id += 2;
                if self.faults == LeaseFaults::DiskLosses {
                    state.peers[peer].disk = Disk::EMPTY;
                }
            }
            Action::RecoverPeer { peer, silent_peer } => {
                self.recover_peer(&mut state, peer, silent_peer)?
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, Self::check_invariant),
            // The first process signs again after the second one has.
            Property::sometimes(PROGRESS, |model: &Self, state: &State| {
                let [first, second] = &state.processes;
                (first.has_renewed || model.has_handover())
                    && !second.votes.is_empty()
                    && first.votes.last() > second.votes.last()
            }),
        ]
    }
}
