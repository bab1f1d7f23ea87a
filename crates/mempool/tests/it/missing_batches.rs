//! The payments of a block that its voters have to fetch.

use slotfin_types::Topic;

use crate::fixture::{SLOT_MS, create_payment};
use crate::network::TestNetwork;

/// The payments of one call of `submit_without_holder`.
const GROUP_SIZE: usize = 6_000;
/// A 64th of a default block, and the batch that reaches that limit.
const MAX_MISSING_COUNT: usize = 4_096 + 1_024;

/// Submits payments that all nodes but `lagging_node` receive, and that no repair delivers.
fn submit_without_holder(network: &mut TestNetwork, lagging_node: u32) {
    network.is_delivered = Box::new(move |packet, node| {
        packet.topic != Topic::Payments || (node.0 != lagging_node && !packet.is_answer)
    });
    for offset in 0..GROUP_SIZE as u64 / 1_000 {
        let reference = 100 * u64::from(lagging_node) + offset;
        let payments = (0..1_000).map(|sender| create_payment(sender, 1, 1, reference));
        let results = network.nodes[1].submit_payments(network.now, payments);
        assert!(results.iter().all(Result::is_ok));
        network.advance_clock(network.now + 100);
    }
}

/// The size of the block that node 0 builds on genesis in `slot`, which node 1 accepts as complete.
fn count_block_payments(network: &mut TestNetwork, slot: u64) -> usize {
    network.advance_clock(slot * SLOT_MS);
    let block = network.nodes[0].build_on_tip(slot).0.block;
    let voter = &mut network.nodes[1];
    let executed = voter.ledger.import_block(block).unwrap();
    assert!(!voter.port.omits_payments(network.now, &voter.ledger, &executed));
    executed.ids.len()
}

#[test]
fn a_lagging_minority_limits_only_the_block_after_a_failed_slot() {
    let mut network = TestNetwork::new(4, 262_144);
    submit_without_holder(&mut network, 3);
    assert_eq!(count_block_payments(&mut network, 1), GROUP_SIZE);
    let payment_count = count_block_payments(&mut network, 2);
    assert!((1..=MAX_MISSING_COUNT).contains(&payment_count), "{payment_count} payments");
}

#[test]
fn batches_with_different_quorums_do_not_make_one_block() {
    let mut network = TestNetwork::new(4, 262_144);
    submit_without_holder(&mut network, 2);
    submit_without_holder(&mut network, 3);
    let payment_count = count_block_payments(&mut network, 1);
    let expected_counts = GROUP_SIZE + 1..=GROUP_SIZE + MAX_MISSING_COUNT;
    assert!(expected_counts.contains(&payment_count), "{payment_count} payments");
}
