//! Drives a replica whose peers answer every probe and repeat its pre-votes. Tests play
//! the chain and the verifiers, and the signer except for its saving of open slots.

use std::sync::Arc;

use slotfin_consensus::{Generation, Lease, Position, PreVoteList, Report, rank_proposers};
use slotfin_types::*;
use ssz::Decode as _;

use crate::{
    Replica, ReplicaInput, ReplicaOutput, ReplicaSetup,
    message::{
        Answer, ControlMessage, Digest, DigestSection, PreVoteMessage, Probe, SignedReport, Status,
    },
    tests::fixtures::{TestKeys, compute_test_signature},
};

/// The slot that a test examines. The replica has recovered before it.
pub const SLOT: Slot = Slot(2);
pub const SLOT_MS: u64 = Timing::DEFAULT.slot_ms();
pub const SLOT_START_MS: UnixMs = SLOT.0 * SLOT_MS;
pub const NODE_COUNT: usize = 4;

pub struct Harness {
    pub replica: Replica,
    /// The proposer ranking of `SLOT`.
    pub ranking: Vec<NodeIndex>,
    pub outputs: Vec<ReplicaOutput>,
    /// The peers' clock minus the replica's.
    pub peer_offset_ms: u64,
    /// What the peers answer, with the slot of their clock as open; `None` while they are silent.
    pub peer_status: Option<Status>,
    /// The lease that they grant.
    pub peer_lease: Option<Lease>,
    /// Whether an open slot is saved when the replica asks.
    pub is_disk_working: bool,
    pub are_peers_pre_voting: bool,
}

impl Harness {
    /// The replica with `rank` in `SLOT`, one second before that slot.
    pub fn new(rank: usize) -> Self {
        let mut harness = Self::start(rank);
        harness.run_until(SLOT_START_MS - 1_000);
        harness
    }

    /// The same replica one slot before `SLOT`, before its first input.
    pub fn start(rank: usize) -> Self {
        Self::start_in_network(NODE_COUNT, rank)
    }

    /// [`Harness::start`] in a network of `node_count` nodes.
    pub fn start_in_network(node_count: usize, rank: usize) -> Self {
        Self::start_on_disk(node_count, rank, Watermarks::from_open_slot(Slot(0)), None)
    }

    /// [`Harness::start_in_network`] on a disk with `watermarks` and the flag `data_loss`.
    pub fn start_on_disk(
        node_count: usize,
        rank: usize,
        watermarks: Watermarks,
        data_loss: Option<DataLoss>,
    ) -> Self {
        let validators = (0..node_count as u32).map(|index| (NodeIndex(index), 1));
        let spec = Arc::new(ChainSpec::new(Genesis::without_keys(node_count, validators)).unwrap());
        let ranking = rank_proposers(&spec, SLOT);
        let setup = ReplicaSetup {
            restored: RestoredChain {
                data_loss,
                finalized_header: spec.genesis_header,
                finality: None,
                lock: None,
                unfinalized_headers: Vec::new(),
            },
            spec,
            config: Default::default(),
            core_count: 2,
            node: ranking[rank],
            boot_id: 1,
            watermarks,
            report_keys: Arc::new(TestKeys),
        };
        let replica = Replica::new(setup, SLOT_START_MS - SLOT_MS);
        Self {
            replica,
            ranking,
            outputs: Vec::new(),
            peer_offset_ms: 0,
            are_peers_pre_voting: true,
            peer_status: Some(Status::default()),
            peer_lease: Some(Lease { generation: Generation(0), floor: Position::default() }),
            is_disk_working: true,
        }
    }

    pub fn run_until(&mut self, end_ms: UnixMs) {
        while self.replica.context.now() < end_ms {
            self.replica.handle_input(self.replica.context.now() + 10, ReplicaInput::Tick);
            self.drain_outputs();
        }
    }

    pub fn pass_input(&mut self, input: ReplicaInput) {
        self.replica.handle_input(self.replica.context.now(), input);
        self.drain_outputs();
    }

    /// The status of the peers at the current time.
    pub fn get_peer_status(&self) -> Option<Status> {
        let context = &self.replica.context;
        let open_slot = context.spec().clock.get_slot(context.now() + self.peer_offset_ms);
        Some(Status { open_slot, ..self.peer_status? })
    }

    /// Has all peers answer two nonces, of which the first shows their generations, so that the next
    /// signature needs no challenge of L3.
    pub fn exchange_nonces(&mut self) {
        let peers = self.replica.detector.reachable_peers().clone();
        for _ in 0..2 {
            self.replica.send_probe(&peers, crate::control_plane::Urgency::Routine);
            self.drain_outputs();
        }
    }

    /// A probe that the replica may have sent just now.
    pub fn create_probe(&mut self) -> Probe {
        Probe {
            challenge: self.replica.leases.create_challenge(),
            sent_at: self.replica.context.now(),
        }
    }

    pub fn create_answer(&self, probe: Probe, status: Status) -> Answer {
        let (clock, lease) = (self.replica.context.now() + self.peer_offset_ms, self.peer_lease);
        Answer {
            probe,
            clock,
            is_intact: status.data_loss.is_none() || lease.is_some(),
            lease,
            status,
        }
    }

    /// The statements of `signers` for `round`, each with `list` and `report`.
    pub fn sign_digest(
        &self,
        round: Round,
        list: PreVoteList,
        signers: &[NodeIndex],
        report: Report,
    ) -> Digest {
        let spec = self.replica.context.spec();
        let sign_report = |signer: &NodeIndex| {
            let signed = SignedReport { signer: *signer, report, signature: [0; 64] };
            let root = signed.compute_signing_root(&spec.chain_id, round, &list);
            let identity = spec.set.get_member(*signer).unwrap().identity;
            SignedReport { signature: compute_test_signature(&identity, &root), ..signed }
        };
        let reports = signers.iter().map(sign_report).collect();
        Digest { round, sections: vec![DigestSection { list, reports }] }
    }

    fn create_reply(&self, packet: &Packet) -> Option<Packet> {
        let status = self.get_peer_status()?;
        let reply = match ControlMessage::from_ssz_bytes(&packet.body).ok()? {
            ControlMessage::Probe(probe) => {
                ControlMessage::Answer(self.create_answer(probe, status))
            }
            ControlMessage::PreVote(message) if self.are_peers_pre_voting => {
                ControlMessage::PreVote(PreVoteMessage { report: status.get_report(), ..message })
            }
            ControlMessage::Digest(Digest { round, sections })
                if self.are_peers_pre_voting && !round.is_confirm() =>
            {
                let hosts = Vec::from_iter(self.replica.context.membership().iter_nodes());
                let list = sections[0].list.clone();
                ControlMessage::Digest(self.sign_digest(round, list, &hosts, status.get_report()))
            }
            _ => return None,
        };
        Some(Packet { epoch: packet.epoch, ..Packet::new(Topic::Control, packet.slot, &reply) })
    }

    fn drain_outputs(&mut self) {
        while let Some(output) = self.replica.poll_output() {
            if let ReplicaOutput::Send(Outgoing { recipients, packet }) = &output
                && let Some(reply) = self.create_reply(packet)
            {
                let now = self.replica.context.now();
                for peer in recipients {
                    self.replica.handle_input(now, ReplicaInput::Packet(*peer, reply.clone()));
                }
            }
            if let ReplicaOutput::SaveWatermarks(Watermarks { open_slot: Some(slot), .. }) = output
                && self.is_disk_working
            {
                let now = self.replica.context.now();
                self.replica.handle_input(now, ReplicaInput::OpenSlotSaved(slot));
            }
            if let ReplicaOutput::Plan(task) = &output {
                let now = self.replica.context.now();
                self.replica.handle_input(now, ReplicaInput::Planned(task.clone().run()));
            }
            self.outputs.push(output);
        }
    }

    pub fn count_raw_votes(&mut self, vote: Vote) {
        let validator_count = self.replica.context.membership().validator_count();
        self.replica.count_partial(Verified::assume_verified(PartialCertificate {
            vote,
            signers: (0..validator_count).collect(),
            signatures: Signatures::Raw(vec![BlsSignature::default(); validator_count]),
        }));
    }

    /// Counts a vote of all validators for the genesis block, and plays the chain's part.
    pub fn certify_round(&mut self, source_round: u64, target_round: u64) {
        let header = self.replica.context.spec().genesis_header;
        let [source, target] = [source_round, target_round]
            .map(|round| Checkpoint { round: Round(round), root: header.compute_root() });
        self.count_raw_votes(Vote { source, target });
        let outputs: Vec<_> = std::iter::from_fn(|| self.replica.poll_output()).collect();
        for output in outputs {
            let event = match output {
                ReplicaOutput::Chain(ChainCommand::SaveLock { checkpoint, .. }) => {
                    ChainEvent::LockSaved(checkpoint)
                }
                ReplicaOutput::Chain(ChainCommand::Finalize { checkpoint, proof, .. }) => {
                    ChainEvent::Finalized { checkpoint, header, proof }
                }
                ReplicaOutput::SaveWatermarks(Watermarks { open_slot: Some(slot), .. }) => {
                    self.pass_input(ReplicaInput::OpenSlotSaved(slot));
                    continue;
                }
                _ => continue,
            };
            self.pass_input(ReplicaInput::Chain(event));
        }
    }

    /// A child of genesis for `SLOT`, from the node with `rank`.
    pub fn create_proposal(&self, rank: usize) -> SignedProposal {
        let root = self.replica.context.spec().genesis_header.compute_root();
        let header = BlockHeader {
            slot: SLOT,
            height: Height(1),
            parent_root: root,
            proposer: self.ranking[rank],
            ..BlockHeader::default()
        };
        let proposal = Proposal {
            header,
            lock: Checkpoint { round: Round(0), root },
            roster: Roster {
                hop_ms: 10,
                job_time_percents: vec![100; NODE_COUNT],
                ..Roster::default()
            },
            manifest: Vec::new(),
        };
        SignedProposal { proposal, signature: BlsSignature::default() }
    }

    pub fn pass_verified_proposal(&mut self, signed: SignedProposal) {
        self.pass_input(ReplicaInput::ProposalVerified(Verified::assume_verified(signed).into()));
    }
}
