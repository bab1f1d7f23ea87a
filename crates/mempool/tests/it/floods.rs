//! Node 0 floods its peers with batches, and must not close or starve their pools.

use slotfin_mempool::wire::BatchStream;
use slotfin_types::{NodeIndex, Outgoing, Slot};

use crate::changes::enter_epoch;
use crate::fixture::{SLOT_MS, create_payment};
use crate::network::TestNetwork;

struct Flood {
    network: TestNetwork,
    stream: BatchStream,
    reference: u64,
}

impl Flood {
    /// Only node 1 receives packets.
    fn new(max_block_payments: u32) -> Self {
        let mut network = TestNetwork::new(4, max_block_payments);
        network.is_delivered = Box::new(|_, node| node.0 == 1);
        let stream = BatchStream::new(network.chain.spec.chain_id, NodeIndex(0), 0);
        Self { network, stream, reference: 0 }
    }

    fn send_batches(&mut self, batch_count: usize, payment_count: usize) {
        for _ in 0..batch_count {
            let payments = Vec::from_iter((0..payment_count).map(|_| {
                self.reference += 1;
                create_payment(0, 1, 1, self.reference)
            }));
            let batch = self.stream.seal_batch(&self.network.chain.get_keys(0), payments);
            let packet = batch.to_packet(Slot(self.network.now / SLOT_MS));
            self.network
                .deliver_packets(NodeIndex(0), vec![Outgoing::to_node(NodeIndex(1), packet)]);
        }
    }
}

#[test]
fn old_batches_of_one_payment_leave_batch_indexes_to_other_origins() {
    let mut flood = Flood::new(262_144);
    flood.send_batches(40_000, 1);
    let network = &mut flood.network;
    // The clock stays, so that the flood misses two blocks and still counts as widely held.
    for slot in [1, 2] {
        let (empty, _) = network.nodes[2].build_on_tip(slot);
        network.nodes[2].finalize_block(&empty);
        let executed = network.nodes[1].ledger.import_block(empty.block).unwrap();
        network.nodes[1].finalize_block(&executed);
    }
    let id = network.submit_payment(1, create_payment(5, 1, 1, 0));
    network.advance_clock(100);
    let (block, _) = network.nodes[1].build_on_tip(3);
    assert_eq!((block.ids.len(), block.ids.contains(&id)), (32_768, true));
}

#[test]
fn denied_batches_count_against_their_origin_only_from_the_next_assessment() {
    let mut flood = Flood::new(4_096);
    flood.network.run_slot(2);
    flood.send_batches(33, 256);
    // The denials are 1,500 ms old, and were younger at the last assessment.
    flood.network.advance_clock(SLOT_MS + 1_500);
    flood.send_batches(6, 256);
    flood.network.advance_clock(SLOT_MS + 1_700);
    let stats = flood.network.nodes[1].pool.get_stats();
    assert_eq!((stats.batch_count, stats.penalized_origins), (39, 0));
}

#[test]
fn batches_from_before_a_lowered_block_limit_leave_memory_to_other_origins() {
    for is_restarted in [false, true] {
        let mut flood = Flood::new(16_384);
        flood.send_batches(20, 1_000);
        let network = &mut flood.network;
        network.advance_clock(100);
        enter_epoch(network, |set| set.parameters.max_block_payments = 1_000);
        if is_restarted {
            let mut spec = (*network.chain.spec).clone();
            spec.set.parameters.max_block_payments = 1_000;
            network.chain.spec = spec.into();
            network.restart_node(1);
        }
        let ids =
            [1, 2].map(|node| network.submit_payment(node, create_payment(5, 1, 1, node as u64)));
        flood.send_batches(1, 1_000);
        flood.network.advance_clock(300);
        let pool = &flood.network.nodes[1].pool;
        assert!(ids.iter().all(|id| pool.contains_payment(id)));
        assert_eq!(pool.get_stats().pending_payments, 20_002);
    }
}
