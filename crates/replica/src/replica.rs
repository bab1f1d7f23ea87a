//! The replica's state, and the dispatch of its inputs.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use slotfin_aggregation::{AggregatorInput, AggregatorOutput};
use slotfin_consensus::{ForkChoice, SigningGuard, Tally, Witness};
use slotfin_types::{
    Bitfield, BlockHeader, ChainCommand, ChainEvent, ChainSpec, NodeIndex, Outgoing, Packet, Slot,
    Stake, Topic, UnixMs,
};
use ssz::Decode;

use crate::{
    Aggregation, ProtocolConfig, ReplicaInput, ReplicaOutput, ReplicaSetup,
    aggregation::create_aggregator,
    certificates::Certificates,
    evidence::EvidenceLog,
    message::ControlMessage,
    peers::Peers,
    probes::Probes,
    proposals::{SlotState, Validity},
    pull_server::PullServer,
    pull_verification::{PULL_TASK_FLAG, PullVerifications},
    pulls::Pulls,
    readiness::Readiness,
    slot_log::SlotLog,
};

const SCAN_PERIOD_MS: u64 = 100;
/// A requested scan waits 1 ms for this many nodes, so that a burst of changes shares one.
const NODES_PER_SCAN_DELAY_MS: u64 = 32;
/// An input this long after the requested wake-up means a pause or a step of the clock (R9).
const MAX_WAKEUP_DELAY_MS: u64 = 500;
/// So does a clock that moved back by more than this.
const MAX_CLOCK_REGRESSION_MS: u64 = 20;

/// One node's protocol state. A driver calls [`Replica::handle_input`], drains
/// [`Replica::poll_output`], and sends a tick by [`Replica::get_next_wakeup`].
pub struct Replica {
    pub(crate) spec: Arc<ChainSpec>,
    pub(crate) config: ProtocolConfig,
    pub(crate) node: NodeIndex,
    pub(crate) boot_id: u64,
    pub(crate) outputs: VecDeque<ReplicaOutput>,

    /// The time of the input being handled, and its slot.
    pub(crate) now: UnixMs,
    pub(crate) slot: Slot,
    pub(crate) next_scan: UnixMs,
    next_wakeup: UnixMs,

    pub(crate) peers: Peers,
    pub(crate) probes: Probes,
    pub(crate) reachable_peers: Bitfield,
    /// The last slot in which a peer became reachable.
    pub(crate) rejoin_slot: Slot,
    pub(crate) live_nodes: Bitfield,
    pub(crate) live_stake: Stake,
    pub(crate) hop_ms: u64,

    pub(crate) readiness: Readiness,
    pub(crate) guard: SigningGuard,
    pub(crate) witness: Witness,

    pub(crate) fork_choice: ForkChoice,
    pub(crate) head: BlockHeader,
    pub(crate) is_head_stale: bool,
    /// The previous, the current and the next slot.
    pub(crate) slots: BTreeMap<Slot, SlotState>,
    pub(crate) aggregator: Box<dyn Aggregation>,
    pub(crate) tally: Tally,
    pub(crate) certificates: Certificates,
    pub(crate) pulls: Pulls,
    pub(crate) pull_verifications: PullVerifications,
    pub(crate) pull_server: PullServer,

    pub(crate) evidence: EvidenceLog,
    pub(crate) slot_log: SlotLog,
}

impl Replica {
    /// Starts the recovery that every start is (R7).
    pub fn new(setup: ReplicaSetup, now: UnixMs) -> Self {
        let aggregator = create_aggregator(&setup);
        let ReplicaSetup { spec, config, node, boot_id, watermarks, restored } = setup;
        let certificates = Certificates::restore(&spec, &restored);
        let mut witness = Witness::new(&spec.membership, node);
        witness.raise_lock(&spec.membership, certificates.lock.checkpoint.round);
        let mut fork_choice = ForkChoice::new(restored.finalized_header);
        restored.unfinalized_headers.into_iter().for_each(|header| fork_choice.add_block(header));
        let mut replica = Self {
            node,
            boot_id,
            outputs: VecDeque::new(),
            now,
            slot: spec.clock.get_slot(now),
            next_scan: now,
            next_wakeup: now,
            peers: Peers::new(&spec.membership, node),
            probes: Probes::default(),
            reachable_peers: Bitfield::default(),
            rejoin_slot: Slot(0),
            live_nodes: Bitfield::default(),
            live_stake: Stake(0),
            hop_ms: 0,
            readiness: Readiness::new(&spec, node, now),
            guard: SigningGuard::new(watermarks),
            witness,
            fork_choice,
            head: restored.finalized_header,
            is_head_stale: true,
            slots: BTreeMap::new(),
            aggregator,
            tally: Tally::default(),
            certificates,
            pulls: Pulls::default(),
            pull_verifications: PullVerifications::default(),
            pull_server: PullServer::default(),
            evidence: EvidenceLog::default(),
            slot_log: SlotLog::new(spec.clock),
            spec,
            config,
        };
        replica.enter_slot();
        replica
    }

    /// Applies `input`, then does every duty that is due at `now`.
    pub fn handle_input(&mut self, now: UnixMs, input: ReplicaInput) {
        self.advance_clock(now);
        match input {
            ReplicaInput::Tick => self.aggregator.handle_input(now, AggregatorInput::Tick),
            ReplicaInput::Packet(peer, packet) => self.handle_packet(peer, packet),
            ReplicaInput::PeerConnected(peer) => {
                self.pull_server.sent.remove(&peer);
                self.peers.get_mut(peer).request_probe();
                self.request_scan();
            }
            ReplicaInput::PeerDisconnected(peer) => {
                self.peers.get_mut(peer).is_reachable = false;
                self.request_scan();
            }
            ReplicaInput::Chain(event) => self.handle_chain_event(event),
            ReplicaInput::VotesSigned(votes) => self.handle_own_votes(votes),
            ReplicaInput::ProposalSigned(proposal) => self.handle_own_proposal(*proposal),
            ReplicaInput::ProposalVerified(proposal) => self.add_candidate(*proposal),
            ReplicaInput::TaskDone(result) if result.task_id >= PULL_TASK_FLAG => {
                self.handle_pull_task_result(result)
            }
            ReplicaInput::TaskDone(result) => {
                self.aggregator.handle_input(now, AggregatorInput::TaskDone(result))
            }
        }
        self.run_due_steps();
    }

    /// The next action for the driver.
    pub fn poll_output(&mut self) -> Option<ReplicaOutput> {
        self.outputs.pop_front()
    }

    /// When the replica needs a tick if no other input arrives.
    pub fn get_next_wakeup(&self, now: UnixMs) -> UnixMs {
        self.next_wakeup.min(self.aggregator.get_next_wakeup(now)).clamp(now, now + SCAN_PERIOD_MS)
    }

    /// Jumps to the slot of `now`. Missed slots are not replayed (R13).
    fn advance_clock(&mut self, now: UnixMs) {
        let is_discontinuous = now > self.next_wakeup + MAX_WAKEUP_DELAY_MS
            || now + MAX_CLOCK_REGRESSION_MS < self.now;
        let previous = std::mem::replace(&mut self.now, now);
        if is_discontinuous {
            tracing::warn!(
                step_ms = now.wrapping_sub(previous).cast_signed(),
                "the process was paused or the clock stepped"
            );
            self.handle_clock_discontinuity();
        }
        if self.spec.clock.get_slot(now) != self.slot {
            self.enter_slot();
        }
    }

    fn enter_slot(&mut self) {
        let slot = self.spec.clock.get_slot(self.now);
        self.slot = slot;
        self.slots.retain(|kept, _| (slot - 1..=slot + 1).contains(kept));
        self.open_slot(slot);
        self.open_slot(slot + 1);
        self.tally.retain_rounds((slot - 1).to_vote_round()..=(slot + 1).to_confirm_round());
        self.slot_log.get_record(slot);
        self.pull_server.sent.clear();
        self.expire_pending_locks();
        self.fetch_justified_blocks(None);
        self.next_scan = self.now;
    }

    fn handle_packet(&mut self, peer: NodeIndex, packet: Packet) {
        let is_relayed = packet.is_relayed_by(peer);
        match packet.topic {
            Topic::Control => match ControlMessage::from_ssz_bytes(&packet.body) {
                Ok(ControlMessage::Proposal(proposal)) => {
                    self.handle_peer_proposal(packet.get_origin(peer), proposal)
                }
                // The other messages are authenticated by their connection alone.
                _ if is_relayed => {}
                Ok(ControlMessage::Status(status)) => self.handle_status(peer, status),
                Ok(ControlMessage::Probe(probe)) => self.answer_probe(peer, probe),
                Ok(ControlMessage::Answer(answer)) => self.handle_answer(peer, answer),
                Ok(ControlMessage::Pull(held)) => self.queue_pull(peer, held),
                Err(_) => self.exclude_peer(peer),
            },
            Topic::Certificates if is_relayed => {}
            Topic::Certificates => self.handle_certificate_packet(peer, &packet),
            Topic::Partials | Topic::PartialControl => {
                self.aggregator.handle_input(self.now, AggregatorInput::Packet(peer, packet))
            }
            Topic::Payments | Topic::PaymentControl | Topic::Blocks | Topic::Sync => {}
        }
    }

    fn handle_chain_event(&mut self, event: ChainEvent) {
        match event {
            ChainEvent::BlockBuilt { header, manifest } => {
                self.handle_block_built(header, manifest)
            }
            ChainEvent::BlockImported(header) => {
                self.fork_choice.add_block(header);
                self.is_head_stale = true;
                self.set_validity(header.compute_root(), Validity::Valid);
                self.save_best_lock();
            }
            ChainEvent::BlockRejected(root) => self.set_validity(root, Validity::Invalid),
            ChainEvent::BlockEvicted(root) => {
                self.fork_choice.remove_block(&root);
                self.certificates.cancel_saving(root);
                self.is_head_stale = true;
            }
            ChainEvent::LockSaved(checkpoint) => self.handle_lock_saved(checkpoint),
            ChainEvent::Finalized { checkpoint, header, proof } => {
                self.handle_finalized(checkpoint, header, proof)
            }
        }
    }

    fn run_due_steps(&mut self) {
        self.drain_aggregator();
        if self.now >= self.next_scan {
            self.next_scan = self.now + SCAN_PERIOD_MS;
            self.scan_peers();
            self.start_due_pull();
            self.serve_due_pulls();
        }
        self.next_wakeup = self.spec.clock.get_slot_start(self.slot + 1);
        self.update_head();
        self.announce_status();
        if self.can_sign() && self.holds_finalized_block() && !self.is_awaiting_lock() {
            self.propose_if_due();
            self.challenge_reporters();
            if self.witness.is_witnessed() {
                self.confirm_if_due();
                self.vote_if_due();
            }
        }
        self.drain_aggregator();
        self.wake_at(self.next_scan);
    }

    fn drain_aggregator(&mut self) {
        while let Some(output) = self.aggregator.poll_output() {
            match output {
                AggregatorOutput::Send(outgoing) => {
                    self.outputs.push_back(ReplicaOutput::Send(outgoing))
                }
                AggregatorOutput::Run(task) => self.outputs.push_back(ReplicaOutput::Run(task)),
                AggregatorOutput::Counted(partial) => self.count_partial(partial),
                AggregatorOutput::Root(root) => self.handle_root_proof(root),
                AggregatorOutput::PeerFault(peer) => self.exclude_peer(peer),
            }
        }
    }

    fn update_head(&mut self) {
        if !std::mem::take(&mut self.is_head_stale) {
            return;
        }
        let root = self.fork_choice.find_head(
            &self.spec.membership,
            self.certificates.lock.checkpoint.root,
            Slot(u64::MAX),
        );
        if let Some(head) = self.fork_choice.get_header(&root).filter(|head| **head != self.head) {
            self.head = *head;
            self.command_chain(ChainCommand::SetHead(root));
        }
    }

    /// Whether R7 and R9 let the node sign in the current slot.
    pub(crate) fn can_sign(&self) -> bool {
        self.readiness.get_first_duty_slot().is_some_and(|first_slot| first_slot <= self.slot)
    }

    pub(crate) fn get_slot_offset_ms(&self) -> u64 {
        self.now.saturating_sub(self.spec.clock.get_slot_start(self.slot))
    }

    pub(crate) fn wake_at(&mut self, time: UnixMs) {
        self.next_wakeup = self.next_wakeup.min(time);
    }

    /// Whether `time` has come. If not, requests a wake-up for it.
    pub(crate) fn is_due(&mut self, time: UnixMs) -> bool {
        if time > self.now {
            self.wake_at(time);
        }
        time <= self.now
    }

    pub(crate) fn request_scan(&mut self) {
        let delay_ms = self.spec.membership.node_count() as u64 / NODES_PER_SCAN_DELAY_MS;
        self.next_scan = self.next_scan.min(self.now + delay_ms);
    }

    pub(crate) fn list_peers(&self) -> Vec<NodeIndex> {
        self.peers.iter().map(|(index, _)| index).collect()
    }

    pub(crate) fn command_chain(&mut self, command: ChainCommand) {
        self.outputs.push_back(ReplicaOutput::Chain(command));
    }

    pub(crate) fn send_control(&mut self, recipients: Vec<NodeIndex>, message: ControlMessage) {
        if !recipients.is_empty() {
            let packet = Packet::new(Topic::Control, self.slot, &message);
            self.outputs.push_back(ReplicaOutput::Send(Outgoing { recipients, packet }));
        }
    }
}
