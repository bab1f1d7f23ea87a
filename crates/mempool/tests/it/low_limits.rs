//! A block that would be small under the default limit is not made smaller under a low one.

use slotfin_types::Slot;

use crate::fixture::{SLOT_MS, create_payment};
use crate::network::TestNetwork;

fn create_network_with_full_block() -> TestNetwork {
    let mut network = TestNetwork::new(4, 1_000);
    network.nodes[0].submit_payments(0, (0..1_000).map(|sender| create_payment(sender, 1, 5, 0)));
    network.advance_clock(SLOT_MS);
    network
}

#[test]
fn a_backup_proposer_fills_a_small_block() {
    let mut node = create_network_with_full_block().nodes.remove(1);
    let parent_root = node.get_tip_root();
    let built = node.port.build_block(SLOT_MS + 900, &mut node.ledger, Slot(1), parent_root);
    assert_eq!(built.unwrap().0.ids.len(), 1_000);
}

#[test]
fn a_small_block_that_is_finalized_late_does_not_lower_the_limit() {
    let mut node = create_network_with_full_block().nodes.remove(1);
    let (block, _) = node.build_on_tip(1);
    node.handle_tick(3 * SLOT_MS);
    node.finalize_block(&block);
    assert_eq!(node.pool.get_stats().block_limit, 1_000);
}

#[test]
fn copies_at_every_member_leave_memory_for_a_whole_block() {
    let mut network = TestNetwork::new(14, 1_200);
    for reference in 0..12 {
        let payments = (100 * (reference % 10)..).take(100);
        let payments =
            Vec::from_iter(payments.map(|sender| create_payment(sender, 1, 5, reference)));
        for node in &network.nodes {
            node.submit_payments(network.now, payments.clone());
        }
        network.advance_clock(network.now + 200);
    }
    assert_eq!(network.run_slot(1).0.ids.len(), 1_200);
}
