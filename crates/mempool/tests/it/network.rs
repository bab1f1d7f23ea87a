//! Connected pools in virtual time. Links have no delay by default.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use slotfin_ledger::ExecutedBlock;
use slotfin_mempool::{PoolCounters, PoolTime, Resolution};
use slotfin_types::{NodeIndex, Outgoing, Packet, Payment, PaymentId, Topic, UnixMs};

use crate::fixture::{SLOT_MS, TestChain, TestNode, create_resolver};

type PacketFilter = dyn Fn(&Packet, NodeIndex) -> bool;

pub struct TestNetwork {
    pub chain: TestChain,
    pub nodes: Vec<TestNode>,
    pub now: UnixMs,
    /// Nodes whose pool packets are lost in both directions.
    pub isolated_nodes: BTreeSet<usize>,
    /// Whether a packet reaches its recipient, the second argument.
    pub is_delivered: Box<PacketFilter>,
    /// The sender and the topic of each delivered packet.
    pub deliveries: RefCell<Vec<(NodeIndex, Topic)>>,
    pub full_body_count: usize,
    /// The delay of the packets from each of these nodes.
    pub send_delays_ms: BTreeMap<usize, u64>,
    /// Those packets with their senders, by their arrival times.
    delayed_packets: RefCell<BTreeMap<UnixMs, Vec<(NodeIndex, Outgoing)>>>,
}

impl TestNetwork {
    pub fn new(node_count: u32, max_block_payments: u32) -> Self {
        Self::from_chain(TestChain::new(node_count, 1_000, max_block_payments))
    }

    pub fn from_chain(chain: TestChain) -> Self {
        let node_count = chain.spec.membership.node_count() as u32;
        let nodes = (0..node_count).map(|index| chain.start_node(index, 0)).collect();
        Self {
            chain,
            nodes,
            now: 0,
            isolated_nodes: BTreeSet::new(),
            is_delivered: Box::new(|_, _| true),
            deliveries: RefCell::default(),
            full_body_count: 0,
            send_delays_ms: BTreeMap::new(),
            delayed_packets: RefCell::default(),
        }
    }

    pub fn submit_payment(&self, node: usize, payment: Payment) -> PaymentId {
        self.nodes[node].submit_payments(self.now, [payment])[0].unwrap().id
    }

    /// Restarts a node that has finalized nothing, from its intake log.
    pub fn restart_node(&mut self, index: usize) {
        let restarted = self.chain.start_node(index as u32, 1);
        for write in self.nodes[index].log.take() {
            let (time, mut pool) = (PoolTime::from_clock(self.now), restarted.machine.borrow_mut());
            pool.restore_record(time, 0, &write.to_payments(), &write.encode_seals());
        }
        self.nodes[index] = restarted;
    }

    pub fn sum_counter(&self, get_counter: impl Fn(PoolCounters) -> u64) -> u64 {
        self.nodes.iter().map(|node| get_counter(node.pool.get_stats().counters)).sum()
    }

    pub fn count_holders(&self, id: &PaymentId) -> usize {
        self.nodes.iter().filter(|node| node.pool.contains_payment(id)).count()
    }

    pub fn deliver_packets(&self, sender: NodeIndex, packets: Vec<Outgoing>) {
        self.deliver_queue(self.send_packets(sender, packets));
    }

    /// Returns those of `packets` that arrive without a delay.
    fn send_packets(
        &self,
        sender: NodeIndex,
        packets: Vec<Outgoing>,
    ) -> Vec<(NodeIndex, Outgoing)> {
        let mut packets = Vec::from_iter(packets.into_iter().map(|packet| (sender, packet)));
        if let Some(delay_ms) = self.send_delays_ms.get(&sender.to_usize())
            && !packets.is_empty()
        {
            let mut delayed_packets = self.delayed_packets.borrow_mut();
            delayed_packets.entry(self.now + delay_ms).or_default().append(&mut packets);
        }
        packets
    }

    fn deliver_queue(&self, packets: Vec<(NodeIndex, Outgoing)>) {
        let mut queue = VecDeque::from(packets);
        while let Some((sender, Outgoing { recipients, packet })) = queue.pop_front() {
            for node in recipients {
                if [sender, node].iter().any(|end| self.isolated_nodes.contains(&end.to_usize()))
                    || !(self.is_delivered)(&packet, node)
                {
                    continue;
                }
                self.deliveries.borrow_mut().push((sender, packet.topic));
                if let Some(relay) = &packet.relay {
                    let recipients = relay.get_children(node);
                    queue.push_back((node, Outgoing { recipients, packet: packet.clone() }));
                }
                let answers = self.nodes[node.to_usize()].handle_packet(self.now, sender, &packet);
                queue.extend(self.send_packets(node, answers));
            }
        }
    }

    pub fn advance_clock(&mut self, end_time: UnixMs) {
        while self.now < end_time {
            for node in &self.nodes {
                self.deliver_packets(node.index, node.take_packets());
            }
            let get_wakeup = |node: &TestNode| node.machine.borrow().get_next_wakeup();
            let arrival_time = self.delayed_packets.get_mut().keys().next().copied();
            let wakeups = self.nodes.iter().map(get_wakeup).chain(arrival_time);
            self.now = wakeups.fold(end_time, u64::min).max(self.now);
            if let Some(time) = arrival_time.filter(|time| *time <= self.now) {
                let packets = self.delayed_packets.get_mut().remove(&time);
                self.deliver_queue(packets.unwrap());
            }
            for node in self
                .nodes
                .iter()
                .filter(|node| get_wakeup(node) <= self.now || self.now == end_time)
            {
                self.deliver_packets(node.index, node.handle_tick(self.now));
            }
        }
    }

    /// Advances to the next slot, in which every node finalizes the block of `proposer`.
    pub fn run_slot(&mut self, proposer: usize) -> (ExecutedBlock, Vec<u8>) {
        let slot = self.now / SLOT_MS + 1;
        self.advance_clock(slot * SLOT_MS);
        let proposal = self.nodes[proposer].build_on_tip(slot);
        for index in 0..self.nodes.len() {
            self.import_proposal(index, &proposal);
        }
        self.nodes.iter_mut().for_each(|node| node.finalize_block(&proposal.0));
        proposal
    }

    pub fn import_proposal(&mut self, index: usize, proposal: &(ExecutedBlock, Vec<u8>)) {
        let (block, node) = (&proposal.0.block, &mut self.nodes[index]);
        let resolver = &mut create_resolver(proposal);
        if let Resolution::Missing { .. } =
            node.port.resolve_manifest(self.now, &block.header, resolver)
        {
            node.port.request_batches(self.now, &block.header, resolver);
            node.pass_events();
            self.deliver_packets(self.nodes[index].index, self.nodes[index].take_packets());
        }
        let resolution = self.nodes[index].port.resolve_manifest(self.now, &block.header, resolver);
        let is_resolved = matches!(resolution, Resolution::Ready(_));
        let node = &mut self.nodes[index];
        if !is_resolved || node.import_manifest(proposal).is_err() {
            node.ledger.import_block(block.clone()).unwrap();
            self.full_body_count += 1;
        }
    }
}
