//! Pools connected by links without delay, in virtual time.

use std::collections::{BTreeSet, VecDeque};

use slotfin_ledger::ExecutedBlock;
use slotfin_mempool::{PoolCounters, Resolution};
use slotfin_types::{NodeIndex, Outgoing, Payment, PaymentId, UnixMs};

use crate::fixture::{SLOT_MS, TestChain, TestNode};

pub struct TestNetwork {
    pub chain: TestChain,
    pub nodes: Vec<TestNode>,
    pub now: UnixMs,
    /// Nodes whose pool packets are lost in both directions.
    pub isolated_nodes: BTreeSet<usize>,
    pub full_body_count: usize,
}

impl TestNetwork {
    pub fn new(node_count: u32, max_block_payments: u32) -> Self {
        Self::from_chain(TestChain::new(node_count, 1_000, max_block_payments))
    }

    pub fn from_chain(chain: TestChain) -> Self {
        let node_count = chain.spec.membership.node_count() as u32;
        let nodes = (0..node_count).map(|index| chain.start_node(index, 0)).collect();
        Self { chain, nodes, now: 0, isolated_nodes: BTreeSet::new(), full_body_count: 0 }
    }

    pub fn submit_payment(&self, node: usize, payment: Payment) -> PaymentId {
        self.nodes[node].submit_payments(self.now, [payment])[0].unwrap().id
    }

    /// Restarts a node that has finalized nothing, from its intake log.
    pub fn restart_node(&mut self, index: usize) {
        let restarted = self.chain.start_node(index as u32, 1);
        for write in self.nodes[index].log.take() {
            restarted.pool.restore_record(self.now, 0, &write.payments, &write.seals);
        }
        self.nodes[index] = restarted;
    }

    pub fn sum_counter(&self, get_counter: impl Fn(PoolCounters) -> u64) -> u64 {
        self.nodes.iter().map(|node| get_counter(node.pool.get_stats().counters)).sum()
    }

    pub fn count_holders(&self, id: &PaymentId) -> usize {
        self.nodes.iter().filter(|node| node.pool.is_pending(id)).count()
    }

    pub fn deliver_packets(&self, sender: NodeIndex, packets: Vec<Outgoing>) {
        let mut queue: VecDeque<_> = packets.into_iter().map(|packet| (sender, packet)).collect();
        while let Some((sender, Outgoing { recipients, packet })) = queue.pop_front() {
            for node in recipients {
                if [sender, node].iter().any(|end| self.isolated_nodes.contains(&end.to_usize())) {
                    continue;
                }
                if let Some(relay) = &packet.relay {
                    let recipients = relay.get_children(node);
                    queue.push_back((node, Outgoing { recipients, packet: packet.clone() }));
                }
                let answers = self.nodes[node.to_usize()].handle_packet(self.now, sender, &packet);
                queue.extend(answers.into_iter().map(|answer| (node, answer)));
            }
        }
    }

    pub fn advance_clock(&mut self, end_time: UnixMs) {
        while self.now < end_time {
            let wakeups = self.nodes.iter().map(|node| node.pool.get_next_wakeup(self.now));
            let write_timeouts =
                self.nodes.iter().filter_map(|node| node.pool.get_write_timeout_ms(self.now));
            self.now = wakeups
                .chain(write_timeouts.map(|timeout_ms| self.now + timeout_ms))
                .fold(end_time, u64::min);
            for node in &self.nodes {
                self.deliver_packets(node.index, node.pool.handle_tick(self.now));
                self.deliver_packets(node.index, node.run_write(self.now));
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

    fn import_proposal(&mut self, index: usize, proposal: &(ExecutedBlock, Vec<u8>)) {
        let (block, pool) = (&proposal.0.block, self.nodes[index].pool.clone());
        let resolve_manifest = || pool.resolve_manifest(self.now, &block.header, &proposal.1);
        if let Resolution::Missing { requests, .. } = resolve_manifest() {
            self.deliver_packets(self.nodes[index].index, requests);
        }
        let is_resolved = matches!(resolve_manifest(), Resolution::Ready(_));
        let node = &mut self.nodes[index];
        if !is_resolved || node.import_manifest(proposal).is_err() {
            node.ledger.import_block(block.clone()).unwrap();
            self.full_body_count += 1;
        }
    }
}
