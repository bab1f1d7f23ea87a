//! The state of all nodes, and the steps that change it.

use std::rc::Rc;

use slotfin_consensus::{
    BootId, Challenge, ChallengeAnswer, DiskCondition, Position, Report, SigningIntent, StoredState,
};
use slotfin_types::{Epoch, NodeIndex, Round, Slot};

use super::{
    LAST_SLOT, LeaseRuleAblation as Ablation, LeaseRuleModel, TERMINAL_SLOT, node::Node,
    process::Process,
};

/// Older delayed messages are lost.
pub(super) const MAX_DELAYED_MESSAGES: usize = 12;

pub(super) const GENESIS_DISK: StoredState = StoredState {
    epoch: Epoch(0),
    lock_round: Round(0),
    open_slot: Slot(0),
    condition: DiskCondition::Intact,
};

/// A node's index, and whether its newest process is meant instead of its oldest.
pub(super) type ProcessId = (usize, bool);

/// Bit `i` selects node `i`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct NodeMask(pub u8);

impl NodeMask {
    pub fn contains(self, node: usize) -> bool {
        self.0 >> node & 1 == 1
    }

    pub fn iter_nodes(self) -> impl Iterator<Item = usize> {
        (0..8).filter(move |node| self.contains(*node))
    }
}

impl std::fmt::Debug for NodeMask {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter_nodes()).finish()
    }
}

/// What one process does. An action that is not enabled has no effect.
#[derive(Clone, Copy, Debug)]
pub(super) enum Action {
    /// Sends one nonce. The other `peers` than those in `prompt` get it or answer it with a delay.
    Challenge {
        peers: NodeMask,
        prompt: NodeMask,
        reaches_newest: bool,
    },
    SendReport {
        recipient: ProcessId,
        is_prompt: bool,
    },
    /// Signs its report, which any node can then pass on to any process, at any time.
    PublishReport,
    /// Receives a published report of another node in a digest. The newest has age 0.
    ReceiveDigest {
        report_age: usize,
    },
    /// Receives a delayed message for its node, which can arrive again. The newest has age 0.
    Receive {
        message_age: usize,
    },
    OpenSlot(Slot),
    /// In the process's epoch. Slot 0 is the anchor.
    SaveLock(Slot),
    Recover {
        peers: NodeMask,
    },
    /// Finalizes the first checkpoint that makes it ready, or that ends the fault of a duplicate.
    Finalize,
    EnterEpoch,
    WatchIntent(SigningIntent),
    Restart,
    /// Restarts on this disk. Without the flag, that counts against the fault budget.
    ReplaceDisk(StoredState),
    StartDuplicate(StoredState),
    Stop,
}

pub(super) type Step = (ProcessId, Action);

#[derive(Clone, Copy)]
enum Message {
    Challenge(Challenge),
    Answer(ChallengeAnswer),
    Report(Report),
}

#[derive(Clone)]
pub(super) struct Network<'a> {
    model: &'a LeaseRuleModel,
    pub nodes: Vec<Node>,
    /// Each with its sender and its recipient, the oldest first.
    delayed_messages: Rc<Vec<(usize, usize, Message)>>,
    /// Each with its signer, the oldest first.
    published_reports: Rc<Vec<(usize, Report)>>,
    next_boot_id: BootId,
    pub conflict: Option<String>,
}

impl<'a> Network<'a> {
    /// Every node has accepted genesis, and its first process is recovering.
    pub fn new(model: &'a LeaseRuleModel) -> Self {
        let mut network = Self {
            model,
            nodes: vec![Node::default(); model.honest_count],
            delayed_messages: Rc::default(),
            published_reports: Rc::default(),
            next_boot_id: BootId(0),
            conflict: None,
        };
        (0..model.honest_count).for_each(|node| network.start_process(node, GENESIS_DISK));
        network
    }

    fn get_process_index(&self, (node, is_newest): ProcessId) -> usize {
        if is_newest { self.nodes[node].processes.len() - 1 } else { 0 }
    }

    pub fn get_process(&self, id: ProcessId) -> &Process {
        &self.nodes[id.0].processes[self.get_process_index(id)]
    }

    fn get_process_mut(&mut self, id: ProcessId) -> &mut Process {
        let index = self.get_process_index(id);
        Rc::make_mut(&mut self.nodes[id.0].processes[index])
    }

    /// R4: a quorum has signed from the lock of `slot`, in that slot or the next.
    pub fn is_finalized(&self, epoch: Epoch, slot: Slot) -> bool {
        [slot, slot + 1].into_iter().any(|target_slot| {
            let vote =
                SigningIntent::Vote { source_round: epoch.get_vote_round(slot), slot: target_slot };
            let stake = self.model.sum_stake(epoch, |node| self.nodes[node].has_signed(vote));
            self.model.get_membership(epoch).is_quorum(stake)
        })
    }

    pub fn get_current_epoch(&self) -> Epoch {
        let mut slots = (TERMINAL_SLOT.0..=LAST_SLOT.0).map(Slot);
        Epoch(
            (self.model.has_handover() && slots.any(|slot| self.is_finalized(Epoch(0), slot)))
                .into(),
        )
    }

    /// Whether the faulty stake stays below a third of each set if `new_node` becomes faulty.
    fn is_budget_available(&self, new_node: usize) -> bool {
        (0..).map(Epoch).zip(&self.model.memberships).all(|(epoch, membership)| {
            let stake = self
                .model
                .sum_stake(epoch, |node| node == new_node || self.nodes[node].is_faulty());
            match self.model.has_ablation(Ablation::FullThird) {
                true => stake.0 <= membership.total_stake().0.div_ceil(3),
                false => 3 * stake.0 < membership.total_stake().0,
            }
        })
    }

    fn start_process(&mut self, node: usize, disk: StoredState) {
        let process = Process::new(self.model, node, self.next_boot_id, disk);
        self.next_boot_id.0 += 1;
        self.nodes[node].processes.push(Rc::new(process));
    }

    fn stop_process(&mut self, id: ProcessId) {
        let index = self.get_process_index(id);
        let node = &mut self.nodes[id.0];
        let open_slot = node.processes.remove(index).protocol().get_position().open_slot;
        if !node.processes.is_empty() {
            node.overlapped_slot = node.overlapped_slot.max(open_slot);
            node.first_single_boot_id = self.next_boot_id;
        }
    }

    fn replace_process(&mut self, id: ProcessId, disk: StoredState) {
        self.stop_process(id);
        self.start_process(id.0, disk);
    }

    fn delay_message(&mut self, sender: usize, recipient: usize, message: Message) {
        let messages = Rc::make_mut(&mut self.delayed_messages);
        if messages.len() == MAX_DELAYED_MESSAGES {
            messages.remove(0);
        }
        messages.push((sender, recipient, message));
    }

    /// Returns the answer to a challenge.
    fn deliver_message(
        &mut self,
        sender: usize,
        id: ProcessId,
        message: Message,
    ) -> Option<Message> {
        let (model, peer, process) =
            (self.model, NodeIndex(sender as u32), self.get_process_mut(id));
        match message {
            Message::Challenge(challenge) => {
                return Some(Message::Answer(process.answer_challenge(model, peer, challenge)));
            }
            Message::Answer(answer) => process.record_answer(model, peer, answer),
            Message::Report(report) => process.record_report(model, peer, report),
        }
        self.record_signatures(id);
        None
    }

    fn send_challenge(
        &mut self,
        id: ProcessId,
        peers: NodeMask,
        prompt: NodeMask,
        reaches_newest: bool,
    ) {
        let model = self.model;
        let challenge = self.get_process_mut(id).create_challenge(model);
        for peer in peers.iter_nodes().filter(|peer| *peer != id.0) {
            let message = Message::Challenge(challenge);
            if !prompt.contains(peer) && (challenge.nonce.0 as usize + peer).is_multiple_of(2) {
                self.delay_message(id.0, peer, message);
            } else if let Some(answer) = self.deliver_message(id.0, (peer, reaches_newest), message)
            {
                match prompt.contains(peer) {
                    true => drop(self.deliver_message(peer, id, answer)),
                    false => self.delay_message(peer, id.0, answer),
                }
            }
        }
    }

    fn receive_delayed_message(&mut self, id: ProcessId, message_age: usize) {
        let mut messages = self.delayed_messages.iter().rev().filter(|entry| entry.1 == id.0);
        if let Some(&(sender, _, message)) = messages.nth(message_age)
            && let Some(answer) = self.deliver_message(sender, id, message)
        {
            self.delay_message(id.0, sender, answer);
        }
    }

    fn receive_digest(&mut self, id: ProcessId, report_age: usize) {
        let reports = self.published_reports.iter().rev().filter(|entry| entry.0 != id.0);
        let Some(&(signer, mut report)) = reports.cycle().nth(report_age) else { return };
        if self.model.has_ablation(Ablation::UnsignedDigests) {
            let lock_round = report.position.get_epoch().get_vote_round(LAST_SLOT);
            report.position = Position { lock_round, open_slot: LAST_SLOT };
        }
        self.deliver_message(signer, id, Message::Report(report));
    }

    fn record_signatures(&mut self, id: ProcessId) {
        let (process, node) = (self.get_process(id), &self.nodes[id.0]);
        let boot_id = process.boot_id;
        let is_known = |intent| node.signatures.contains(&(boot_id, intent));
        for intent in process.list_permits(self.model, is_known) {
            if let Some(other) = self.nodes[id.0].record_signature(boot_id, intent) {
                self.conflict = Some(format!("node {} signs {other:?} and {intent:?}", id.0));
            }
        }
    }

    /// Whether `id` is its node's only process, and has recovered in the current epoch.
    fn can_end_fault(&self, id: ProcessId) -> bool {
        let process = self.get_process(id);
        !self.nodes[id.0].has_duplicate()
            && !process.is_recovering()
            && process.get_epoch() == self.get_current_epoch()
    }

    fn recover_process(&mut self, id: ProcessId, peers: NodeMask) {
        let model = self.model;
        if self.get_process_mut(id).complete_recovery(model, |node| peers.contains(node))
            && self.can_end_fault(id)
        {
            let boot_id = self.get_process(id).boot_id;
            let node = &mut self.nodes[id.0];
            node.is_rolled_back = false;
            node.has_overlapped &= boot_id < node.first_single_boot_id;
        }
    }

    fn finalize_checkpoint(&mut self, id: ProcessId) {
        let (model, process) = (self.model, self.get_process(id));
        let (epoch, Some(floor)) = (process.get_epoch(), process.protocol().phase().get_floor())
        else {
            return;
        };
        let node = &self.nodes[id.0];
        let ends_fault = node.has_overlapped && self.can_end_fault(id);
        let last_slot = if ends_fault { node.overlapped_slot } else { floor.open_slot };
        let skips_finality = model.has_ablation(Ablation::ReadyWithoutFinality) && !ends_fault;
        let mut slots = (last_slot.0 + 1..=LAST_SLOT.0).map(Slot);
        let Some(slot) = slots.find(|slot| skips_finality || self.is_finalized(epoch, *slot))
        else {
            return;
        };
        let (round, is_terminal) = (epoch.get_vote_round(slot), model.is_terminal(epoch, slot));
        let accepts_terminal = skips_finality || model.has_ablation(Ablation::ReadyByTerminalBlock);
        self.get_process_mut(id).update(|protocol| {
            protocol.record_lock(round);
            protocol.become_ready(round, is_terminal && !accepts_terminal);
        });
        if ends_fault && !is_terminal {
            (self.nodes[id.0].has_overlapped, self.nodes[id.0].is_rolled_back) = (false, false);
        }
    }

    fn apply_fault(&mut self, id: ProcessId, action: Action) {
        let (model, node) = (self.model, id.0);
        let mut own_disk = self.get_process(id).protocol().stored_state();
        match action {
            Action::Restart => {
                if model.has_ablation(Ablation::VolatileOpenSlot) {
                    own_disk.open_slot = Slot(0);
                }
                self.replace_process(id, own_disk);
            }
            Action::ReplaceDisk(disk) | Action::StartDuplicate(disk)
                if disk.epoch > self.get_current_epoch() => {}
            Action::ReplaceDisk(disk) if disk.condition == DiskCondition::Flagged => {
                self.replace_process(id, disk);
            }
            Action::ReplaceDisk(disk) if model.has_ablation(Ablation::UnflaggedDirectories) => {
                self.replace_process(id, disk);
            }
            Action::ReplaceDisk(disk) if self.is_budget_available(node) => {
                self.nodes[node].is_rolled_back = true;
                self.replace_process(id, disk);
            }
            Action::StartDuplicate(disk)
                if !self.nodes[node].has_duplicate() && self.is_budget_available(node) =>
            {
                self.nodes[node].has_overlapped = true;
                self.nodes[node].is_rolled_back |= disk.condition != DiskCondition::Flagged;
                self.start_process(node, disk);
            }
            Action::Stop if self.nodes[node].has_duplicate() => {
                self.stop_process(id);
                if model.has_ablation(Ablation::FaultEndsWithDuplicate) && self.can_end_fault(id) {
                    (self.nodes[node].has_overlapped, self.nodes[node].is_rolled_back) =
                        (false, false);
                }
            }
            _ => {}
        }
    }

    pub fn apply_step(&mut self, (id, action): Step) {
        let (model, epoch) = (self.model, self.get_process(id).get_epoch());
        match action {
            Action::Challenge { peers, prompt, reaches_newest } => {
                self.send_challenge(id, peers, prompt, reaches_newest);
            }
            Action::SendReport { recipient, is_prompt } => {
                let message = Message::Report(self.get_process(id).protocol().get_report());
                match is_prompt {
                    true => drop(self.deliver_message(id.0, recipient, message)),
                    false => self.delay_message(id.0, recipient.0, message),
                }
            }
            Action::PublishReport => {
                let report = self.get_process(id).protocol().get_report();
                Rc::make_mut(&mut self.published_reports).push((id.0, report));
            }
            Action::ReceiveDigest { report_age } => self.receive_digest(id, report_age),
            Action::Receive { message_age } => self.receive_delayed_message(id, message_age),
            Action::OpenSlot(slot) => {
                self.get_process_mut(id).update(|protocol| protocol.open_slot(slot))
            }
            Action::SaveLock(slot) => {
                self.get_process_mut(id)
                    .update(|protocol| protocol.record_lock(epoch.get_vote_round(slot)));
            }
            Action::Recover { peers } => self.recover_process(id, peers),
            Action::Finalize => self.finalize_checkpoint(id),
            Action::EnterEpoch => {
                let current_epoch = self.get_current_epoch();
                self.get_process_mut(id).update(|protocol| protocol.enter_epoch(current_epoch));
            }
            Action::WatchIntent(intent) => {
                let membership = model.get_membership(epoch);
                self.get_process_mut(id)
                    .update(|protocol| protocol.watch_intent(membership, intent));
            }
            Action::Restart | Action::ReplaceDisk(_) | Action::StartDuplicate(_) | Action::Stop => {
                return self.apply_fault(id, action);
            }
        }
        self.record_signatures(id);
    }
}
