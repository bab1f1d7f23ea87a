//! Aggregators on virtual time, with modelled provers and links and a minimal replica around each.

use std::{collections::BTreeMap, sync::Arc};

use slotfin_aggregation::{
    AggregationConfig, AggregationCounters, Aggregator, AggregatorInput, AggregatorOutput, Task,
    TaskResult,
};
use slotfin_types::{
    Bitfield, Certificate, ChainSpec, Checkpoint, JobShape, NodeIndex, Outgoing, Packet,
    PartialCertificate, PreparedPartial, Roster, Round, Signatures, Slot, Topic, UnixMs, Uplinks,
    Verified,
};

use crate::partials::{make_even_spec, make_vote, merge_partials, sign_votes, verify_partial};

const SLOT_MS: u64 = slotfin_types::Timing::DEFAULT.slot_ms();
/// The time from a slot's start or a certificate to signed votes.
pub const SIGNING_MS: u64 = 80;

/// The ways in which a test disturbs a node.
#[derive(Clone, Default)]
pub struct Faults {
    pub is_down: bool,
    /// Sends and relays no partials.
    pub is_withholding: bool,
    /// Discards the result of the last root job.
    pub is_withholding_root: bool,
    /// Sends no partials to this node.
    pub skipped_recipient: Option<usize>,
    pub is_not_relaying: bool,
    pub is_not_voting: bool,
    pub is_missing_rosters: bool,
    pub vote_delay_ms: u64,
    pub confirm_delay_ms: u64,
    /// Selects the block that the node votes for.
    pub fork: u8,
    pub prover_slowdown: Option<f64>,
    /// Replaces the depth of the node's merged proofs.
    pub claimed_depth: Option<u8>,
}

/// The first quorum that a node counted in a round.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Quorum {
    /// After the slot's start.
    pub time_ms: u64,
    pub partial_count: usize,
    pub min_depth: Option<u8>,
}

pub struct Node {
    pub aggregator: Aggregator,
    pub faults: Faults,
    pub counted: BTreeMap<Checkpoint, Vec<PartialCertificate>>,
    pub quorums: BTreeMap<Round, Quorum>,
    /// After the slot's start.
    pub root_times_ms: BTreeMap<Slot, u64>,
    pub blamed_peers: Bitfield,
    pub sent_bytes: usize,
    pub sent_packet_count: usize,
    upload_mbit_s: u16,
    wakeup: UnixMs,
    pub upload_end_ms: f64,
    verifier_ends: [UnixMs; 2],
}

pub struct Cluster {
    pub spec: Arc<ChainSpec>,
    pub nodes: Vec<Node>,
    pub hop_ms: u64,
    pub now: UnixMs,
    pub sent_packets: Vec<Packet>,
    /// By time and order of creation.
    events: BTreeMap<(UnixMs, u64), (usize, AggregatorInput)>,
    event_count: u64,
    live_nodes: Bitfield,
    next_slot: Slot,
}

pub fn make_cluster(validator_count: usize, node_count: usize) -> Cluster {
    Cluster::new(make_even_spec(validator_count, node_count), &AggregationConfig::default())
}

pub fn list_mergers(cluster: &Cluster) -> Vec<usize> {
    let positions = cluster.nodes[0].aggregator.get_report().vote_plan.positions;
    positions.iter().filter(|position| position.is_top).map(|top| top.node.to_usize()).collect()
}

impl Cluster {
    /// The first slot with votes is slot 1.
    pub fn new(spec: Arc<ChainSpec>, config: &AggregationConfig) -> Self {
        let nodes = spec.membership.iter_nodes().map(|node| Node {
            aggregator: Aggregator::new(spec.clone(), node, config.clone()),
            faults: Faults::default(),
            counted: BTreeMap::new(),
            quorums: BTreeMap::new(),
            root_times_ms: BTreeMap::new(),
            blamed_peers: Bitfield::default(),
            sent_bytes: 0,
            sent_packet_count: 0,
            upload_mbit_s: 1_000,
            wakeup: 0,
            upload_end_ms: 0.0,
            verifier_ends: [0; 2],
        });
        Self {
            nodes: nodes.collect(),
            live_nodes: (0..spec.membership.node_count()).collect(),
            spec,
            hop_ms: 1,
            now: 0,
            sent_packets: Vec::new(),
            events: BTreeMap::new(),
            event_count: 0,
            next_slot: Slot(1),
        }
    }

    pub fn schedule_input(&mut self, time: UnixMs, node_index: usize, input: AggregatorInput) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (node_index, input));
    }

    /// Sets the rate of each node's link, and tells all nodes.
    pub fn set_uplinks(&mut self, rates_mbit_s: &[u16]) {
        let uplinks = Uplinks::new(&self.spec.membership, rates_mbit_s);
        for (index, mbit_s) in rates_mbit_s.iter().enumerate() {
            self.nodes[index].upload_mbit_s = *mbit_s;
            self.schedule_input(self.now, index, AggregatorInput::Uplinks(uplinks.clone()));
        }
    }

    /// Stops `node_indexes` now. The others notice after `detection_ms`.
    pub fn kill_nodes(&mut self, node_indexes: &[usize], detection_ms: u64) {
        for index in node_indexes {
            self.nodes[*index].faults.is_down = true;
            self.live_nodes.remove(*index);
        }
        for index in 0..self.nodes.len() {
            let input = AggregatorInput::LiveNodes(self.live_nodes.clone());
            self.schedule_input(self.now + detection_ms, index, input);
        }
    }

    /// Runs until `offset_ms` after the start of `slot`.
    pub fn run_until(&mut self, slot: u64, offset_ms: u64) {
        let end_time = slot * SLOT_MS + offset_ms;
        loop {
            let slot_start = self.next_slot.0 * SLOT_MS;
            while let Some(event) = self.events.first_entry()
                && event.key().0 < slot_start.min(end_time)
            {
                let ((time, _), (node_index, input)) = event.remove_entry();
                self.now = time;
                self.deliver_input(node_index, input);
            }
            self.now = slot_start.min(end_time);
            if self.now == end_time {
                return;
            }
            self.start_slot();
        }
    }

    /// The worst time, size and depth among the quorums of the running nodes.
    #[track_caller]
    pub fn get_worst_quorum(&self, round: Round) -> Quorum {
        let mut worst = Quorum { time_ms: 0, partial_count: 0, min_depth: Some(u8::MAX) };
        for node in self.iter_running() {
            let Some(quorum) = node.quorums.get(&round) else { panic!("round {round}: no quorum") };
            worst.time_ms = worst.time_ms.max(quorum.time_ms);
            worst.partial_count = worst.partial_count.max(quorum.partial_count);
            worst.min_depth = worst.min_depth.min(quorum.min_depth);
        }
        worst
    }

    /// The time at which all running nodes had the root of `slot`; `u64::MAX` if one has none.
    pub fn get_root_time_ms(&self, slot: Slot) -> u64 {
        let get_time_ms = |node: &Node| *node.root_times_ms.get(&slot).unwrap_or(&u64::MAX);
        self.iter_running().map(get_time_ms).max().expect("a node runs")
    }

    pub fn sum_counter(&self, get_count: impl Fn(AggregationCounters) -> u64) -> u64 {
        self.nodes.iter().map(|node| get_count(node.aggregator.get_report().counters)).sum()
    }

    pub fn iter_running(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| !node.faults.is_down)
    }

    fn start_slot(&mut self) {
        let slot = self.next_slot;
        self.next_slot = slot + 1;
        let proposer = slot.0 as usize % self.nodes.len();
        let absent_hosts = self.nodes[proposer].aggregator.get_absent_hosts();
        let percents = self.nodes.iter().enumerate().map(|(index, node)| {
            if node.faults.is_down || absent_hosts.contains(index) {
                0
            } else {
                node.aggregator.get_job_time_percent()
            }
        });
        let roster = Roster {
            hop_ms: self.hop_ms as u16,
            job_time_percents: percents.collect(),
            upload_mbit_s: self.nodes.iter().map(|node| node.upload_mbit_s).collect(),
            ..Roster::default()
        };
        self.schedule_input(self.now + 10, proposer, AggregatorInput::Proposed(slot));
        for index in 0..self.nodes.len() {
            let faults = self.nodes[index].faults.clone();
            if !faults.is_missing_rosters {
                let input = AggregatorInput::Roster(slot, roster.clone());
                self.schedule_input(self.now + self.hop_ms, index, input);
            }
            self.schedule_votes(index, slot.to_vote_round(), faults.fork, faults.vote_delay_ms);
        }
    }

    fn schedule_votes(&mut self, node_index: usize, round: Round, fork: u8, delay_ms: u64) {
        let votes = sign_votes(&self.spec, node_index, make_vote(round, fork));
        if !self.nodes[node_index].faults.is_not_voting && !votes.signers.is_empty() {
            let time = self.now + SIGNING_MS + 2 * self.hop_ms + delay_ms;
            self.schedule_input(time, node_index, AggregatorInput::OwnVotes(votes));
        }
    }

    fn deliver_input(&mut self, index: usize, input: AggregatorInput) {
        let node = &self.nodes[index];
        let is_superseded = matches!(input, AggregatorInput::Tick) && node.wakeup != self.now;
        if node.faults.is_down || is_superseded {
            return;
        }
        if let AggregatorInput::Packet(_, packet) = &input
            && let Some(relay) = packet.relay.as_ref().filter(|_| !node.faults.is_not_relaying)
        {
            let recipients = relay.get_children(NodeIndex(index as u32));
            self.send_packet(index, &Outgoing { recipients, packet: packet.clone() });
        }
        if let AggregatorInput::OwnVotes(votes) = &input
            && let Checkpoint { round, root } = votes.vote.target
            && !round.is_confirm()
        {
            let votes = sign_votes(&self.spec, index, make_vote(round + 1, root.0[0]));
            let input = AggregatorInput::PreparedVotes(PreparedPartial::new(votes));
            self.schedule_input(self.now, index, input);
        }
        self.nodes[index].aggregator.handle_input(self.now, input);
        while let Some(output) = self.nodes[index].aggregator.poll_output() {
            let node = &mut self.nodes[index];
            match output {
                AggregatorOutput::Send(outgoing) => self.send_packet(index, &outgoing),
                AggregatorOutput::Run(task) => self.run_task(index, task),
                AggregatorOutput::Plan(task) => {
                    node.aggregator.handle_input(self.now, AggregatorInput::Planned(task.run()))
                }
                AggregatorOutput::Counted(partial) => {
                    self.count_partial(index, partial.into_inner())
                }
                AggregatorOutput::Root(root) => {
                    let slot = root.vote.get_slot();
                    node.root_times_ms.insert(slot, self.now.saturating_sub(slot.0 * SLOT_MS));
                }
                AggregatorOutput::PeerFault(peer) => _ = node.blamed_peers.insert(peer.to_usize()),
            }
        }
        let node = &mut self.nodes[index];
        let wakeup = node.aggregator.get_next_wakeup(self.now);
        assert!(wakeup > self.now, "node {index} would spin at time {}", self.now);
        if node.wakeup <= self.now || wakeup < node.wakeup {
            node.wakeup = wakeup;
            self.schedule_input(wakeup, index, AggregatorInput::Tick);
        }
    }

    fn send_packet(&mut self, sender: usize, Outgoing { recipients, packet }: &Outgoing) {
        if self.nodes[sender].faults.is_withholding && packet.topic == Topic::Partials {
            return;
        }
        self.sent_packets.push(packet.clone());
        for recipient in recipients {
            assert_ne!(recipient.to_usize(), sender);
            let node = &mut self.nodes[sender];
            if packet.topic == Topic::Partials
                && node.faults.skipped_recipient == Some(recipient.to_usize())
            {
                continue;
            }
            node.sent_packet_count += 1;
            node.sent_bytes += packet.get_wire_bytes();
            let mut sent_ms = self.now as f64;
            if packet.topic == Topic::Partials {
                sent_ms = sent_ms.max(node.upload_end_ms)
                    + Uplinks::compute_transfer_ms(packet.get_wire_bytes(), node.upload_mbit_s);
                node.upload_end_ms = sent_ms;
            }
            let input = AggregatorInput::Packet(NodeIndex(sender as u32), packet.clone());
            self.schedule_input(sent_ms as u64 + self.hop_ms, recipient.to_usize(), input);
        }
    }

    fn run_task(&mut self, index: usize, task: Task) {
        let (node, profile) = (&mut self.nodes[index], self.spec.genesis.prover_profile);
        let slowdown = node.faults.prover_slowdown.unwrap_or(1.0);
        let compute_job_end = |shape| self.now + (profile.estimate_job_ms(shape) * slowdown) as u64;
        let (task_id, partial, end_time) = match task {
            Task::Verify { task_id, partial } => {
                node.verifier_ends.sort_unstable();
                node.verifier_ends[0] = node.verifier_ends[0].max(self.now)
                    + partial.estimate_verification_ms(profile) as u64;
                (task_id, verify_partial(partial), node.verifier_ends[0])
            }
            Task::Prove { task_id, inputs } => {
                let shape = JobShape::from_inputs(inputs.iter().map(|input| &**input));
                assert!(profile.estimate_job_ms(shape) <= 800.0, "{shape:?} is too large");
                let mut partial = merge_partials(&inputs).into_inner();
                if let Signatures::Proof(proof) = &mut partial.signatures
                    && proof.depth > 0
                {
                    proof.depth = node.faults.claimed_depth.unwrap_or(proof.depth);
                }
                let membership = &self.spec.membership;
                let is_withheld = node.faults.is_withholding_root
                    && membership.is_quorum(membership.sum_validator_stake(&partial.signers));
                let partial = (!is_withheld).then(|| Verified::assume_verified(partial));
                (task_id, partial, compute_job_end(shape))
            }
            Task::ProvePrepared { task_id, votes } => {
                let shape = JobShape { raw_votes: votes.get_signer_count(), ..JobShape::default() };
                let all_votes = sign_votes(&self.spec, index, votes.get_vote());
                let proof = votes
                    .release(&all_votes)
                    .map(|votes| PreparedPartial::new(merge_partials(&[votes])));
                let input = AggregatorInput::PreparedProof(task_id, proof);
                return self.schedule_input(compute_job_end(shape), index, input);
            }
            Task::ProveProposal { task_id } => {
                (task_id, None, compute_job_end(JobShape { raw_votes: 1, ..JobShape::default() }))
            }
        };
        let result = TaskResult { task_id, partial };
        self.schedule_input(end_time, index, AggregatorInput::TaskDone(result));
    }

    fn count_partial(&mut self, index: usize, partial: PartialCertificate) {
        let (node, membership) = (&mut self.nodes[index], &self.spec.membership);
        let Checkpoint { round, root } = partial.vote.target;
        let partials = node.counted.entry(partial.vote.target).or_default();
        partials.push(partial);
        let mut signers = Bitfield::default();
        partials.iter().for_each(|partial| signers.insert_all(&partial.signers));
        if node.quorums.contains_key(&round)
            || !membership.is_quorum(membership.sum_validator_stake(&signers))
        {
            return;
        }
        let certificate = Certificate::select_quorum(membership, partials.iter());
        if certificate.get_justified(membership).is_err() {
            return;
        }
        let time_ms = self.now.saturating_sub(round.to_slot().0 * SLOT_MS);
        let min_depth = partials.iter().map(PartialCertificate::get_depth).min().flatten();
        node.quorums.insert(round, Quorum { time_ms, partial_count: partials.len(), min_depth });
        self.schedule_input(self.now, index, AggregatorInput::RoundCertified(round));
        if !round.is_confirm() {
            let delay_ms = self.nodes[index].faults.confirm_delay_ms;
            self.schedule_votes(index, round + 1, root.0[0], delay_ms);
        }
    }
}
