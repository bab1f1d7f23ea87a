//! The aggregator of all baselines: hosts send raw votes, and an aggregator proves them in one job
//! and broadcasts the proof. It has no age checks and no quotas, so it is for test networks only.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use slotfin_aggregation::{AggregatorInput, AggregatorOutput, Task, TaskResult};
use slotfin_types::{
    Bitfield, ChainSpec, Interval, JobShape, NodeIndex, Outgoing, Packet, PartialCertificate, Slot,
    Stake, Topic, UnixMs, Verified, Vote,
};
use ssz::{Decode as _, Encode as _};

use crate::{
    Baseline,
    lane::{FifoLane, FinishedJob, Job, LANE_TASK_ID},
    pool::VotePool,
};

/// Distinguishes a baseline's packets from the tree's. An encoded partial follows it.
pub(crate) const PACKET_PREFIX: &[u8] = b"baseline";
/// The id of every verification task.
pub(crate) const VERIFICATION_TASK_ID: u64 = LANE_TASK_ID + 1;

pub(crate) struct FlatAggregator {
    spec: Arc<ChainSpec>,
    node: NodeIndex,
    baseline: Baseline,
    live_nodes: Bitfield,
    /// Own votes, each kept until its recipient is live.
    unsent_votes: Vec<(NodeIndex, Verified<PartialCertificate>)>,
    pools: BTreeMap<Vote, VotePool>,
    lane: FifoLane,
    queued_proposal_slot: Option<Slot>,
    outputs: VecDeque<AggregatorOutput>,
}

impl FlatAggregator {
    pub fn new(spec: Arc<ChainSpec>, node: NodeIndex, baseline: Baseline) -> Self {
        Self {
            spec,
            node,
            baseline,
            live_nodes: Bitfield::default(),
            unsent_votes: Vec::new(),
            pools: BTreeMap::new(),
            lane: FifoLane::default(),
            queued_proposal_slot: None,
            outputs: VecDeque::new(),
        }
    }

    pub fn handle_input(&mut self, now: UnixMs, input: AggregatorInput) {
        match input {
            AggregatorInput::LiveNodes(live_nodes) => self.live_nodes = live_nodes,
            AggregatorInput::Proposed(slot) => self.queue_proposal_job(now, slot),
            AggregatorInput::OwnVotes(votes) if !votes.vote.target.round.is_confirm() => {
                self.handle_own_votes(&votes)
            }
            AggregatorInput::Packet(_, packet) => self.handle_packet(&packet),
            AggregatorInput::EnterEpoch(spec) => self.spec = spec,
            AggregatorInput::TaskDone(TaskResult { task_id: LANE_TASK_ID, partial }) => {
                self.handle_finished_job(now, partial)
            }
            AggregatorInput::TaskDone(TaskResult { partial: Some(partial), .. }) => {
                self.add_partial(partial)
            }
            _ => {}
        }
        self.send_votes(now);
        self.queue_due_aggregates(now);
        self.start_job(now);
    }

    pub fn poll_output(&mut self) -> Option<AggregatorOutput> {
        self.outputs.pop_front()
    }

    /// The start of the next interval.
    pub fn get_next_wakeup(&self, now: UnixMs) -> UnixMs {
        let interval_ms = self.spec.clock.timing.interval_ms();
        now + interval_ms - now.saturating_sub(self.spec.clock.genesis_time_ms) % interval_ms
    }

    /// Queues the proof of this node's block of `slot`. Returns its task if the lane was idle.
    pub fn start_proposal_job(&mut self, now: UnixMs, slot: Slot) -> Option<Task> {
        self.queue_proposal_job(now, slot);
        self.lane.start_job(now)
    }

    pub fn get_running_proposal_slot(&self) -> Option<Slot> {
        match self.lane.get_running_job()? {
            Job::Proposal(slot) => Some(*slot),
            Job::Aggregate(_) => None,
        }
    }

    /// Whether `node` gets the votes of `slot`, because it may have to prove them.
    fn is_recipient(&self, node: NodeIndex, slot: Slot) -> bool {
        match self.baseline {
            Baseline::Deadline | Baseline::Quorum => {
                slot.0 % self.spec.membership.node_count() as u64 == u64::from(node.0)
            }
            Baseline::SharedLane | Baseline::Backlog => true,
        }
    }

    fn is_standby(&self) -> bool {
        self.baseline == Baseline::Backlog && self.live_nodes.count_below(self.node.to_usize()) > 0
    }

    fn is_job_full(&self, vote_count: usize, stake: Stake) -> bool {
        match self.baseline {
            Baseline::Deadline => {
                let shape = JobShape { raw_votes: vote_count + 1, ..JobShape::default() };
                self.spec.genesis.prover_profile.estimate_job_ms(shape)
                    > self.spec.clock.timing.interval_ms() as f64
            }
            Baseline::Quorum => self.spec.membership.is_quorum(stake),
            Baseline::SharedLane | Baseline::Backlog => false,
        }
    }

    fn handle_own_votes(&mut self, votes: &Verified<PartialCertificate>) {
        for node in self.spec.membership.iter_nodes() {
            match self.is_recipient(node, votes.vote.get_slot()) {
                true if node == self.node => self.add_partial(votes.clone()),
                true => self.unsent_votes.push((node, votes.clone())),
                false => {}
            }
        }
    }

    fn handle_packet(&mut self, packet: &Packet) {
        if let Some(Ok(partial)) =
            packet.body.strip_prefix(PACKET_PREFIX).map(PartialCertificate::from_ssz_bytes)
        {
            let task = Task::Verify { task_id: VERIFICATION_TASK_ID, partial };
            self.outputs.push_back(AggregatorOutput::Run(task));
        }
    }

    /// Only proofs count toward a certificate.
    fn add_partial(&mut self, partial: Verified<PartialCertificate>) {
        match partial.get_depth() {
            Some(_) => self.outputs.push_back(AggregatorOutput::Counted(partial)),
            None => self.pools.entry(partial.vote).or_default().add_votes(partial),
        }
    }

    fn handle_finished_job(&mut self, now: UnixMs, proof: Option<Verified<PartialCertificate>>) {
        let Some(FinishedJob { wait_ms, job_ms }) = self.lane.finish_job(now) else { return };
        if let Some(proof) = proof {
            let (slot, vote_count) = (proof.vote.get_slot().0, proof.signers.len());
            tracing::info!(slot, vote_count, wait_ms, job_ms, "published an aggregate");
            let peers = self.spec.membership.iter_nodes().filter(|node| *node != self.node);
            self.send_partial(now, peers.collect(), &proof);
            self.add_partial(proof);
        }
    }

    fn send_votes(&mut self, now: UnixMs) {
        let sendable =
            self.unsent_votes.extract_if(.., |(node, _)| self.live_nodes.contains(node.to_usize()));
        for (node, votes) in sendable.collect::<Vec<_>>() {
            self.send_partial(now, vec![node], &votes);
        }
    }

    /// The packet has the current slot, so that the transport's age check (R13) does not apply.
    fn send_partial(
        &mut self,
        now: UnixMs,
        recipients: Vec<NodeIndex>,
        partial: &PartialCertificate,
    ) {
        let body = [PACKET_PREFIX, &partial.as_ssz_bytes()].concat();
        let packet = Packet::new(Topic::Partials, self.spec.clock.get_slot(now), &body)
            .pad_to(partial.get_wire_bytes());
        self.outputs.push_back(AggregatorOutput::Send(Outgoing { recipients, packet }));
    }

    fn queue_proposal_job(&mut self, now: UnixMs, slot: Slot) {
        if self.queued_proposal_slot.replace(slot) != Some(slot) {
            self.lane.push_job(now, Job::Proposal(slot));
        }
    }

    /// Queues one job for each pool that has a quorum and whose aggregate interval has opened.
    fn queue_due_aggregates(&mut self, now: UnixMs) {
        let ChainSpec { clock, membership, .. } = &*self.spec;
        let due_pools = self.pools.extract_if(.., |vote, pool| {
            let is_open = now >= clock.get_interval_start(vote.get_slot(), Interval::Aggregate);
            (is_open || self.baseline == Baseline::Quorum) && pool.has_quorum(membership)
        });
        let due_pools: Vec<_> = due_pools.collect();
        if self.is_standby() {
            return;
        }
        for (_, pool) in due_pools {
            let votes =
                pool.select_votes(membership, |count, stake| self.is_job_full(count, stake));
            self.lane.push_job(now, Job::Aggregate(votes));
        }
    }

    fn start_job(&mut self, now: UnixMs) {
        self.outputs.extend(self.lane.start_job(now).map(AggregatorOutput::Run));
    }
}
