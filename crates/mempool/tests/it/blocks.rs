//! Whether a block omits payments.

use slotfin_ledger::ExecutedBlock;
use slotfin_types::Hash;

use crate::fixture::{SLOT_MS, create_payment};
use crate::network::TestNetwork;

/// Imports `block` at node 1, and returns that node's verdict.
pub fn omits_payments(network: &mut TestNetwork, block: &ExecutedBlock) -> bool {
    let voter = &mut network.nodes[1];
    let executed = voter.ledger.import_block(block.block.clone()).unwrap();
    voter.port.omits_payments(network.now, &voter.ledger, &executed)
}

fn build_empty_block(network: &TestNetwork) -> ExecutedBlock {
    network.chain.start_node(0, 1).build_on_tip(1).0
}

#[test]
fn a_block_must_hold_what_a_quorum_reported_well_before_its_slot() {
    for node_count in [4, 100] {
        for (submission_time, is_expected) in [(2_000, true), (3_400, false)] {
            let mut network = TestNetwork::new(node_count, 1_000);
            network.advance_clock(submission_time);
            network.submit_payment(2, create_payment(0, 1, 5, 0));
            network.advance_clock(SLOT_MS);
            let (empty, complete) =
                (build_empty_block(&network), network.nodes[3].build_on_tip(1).0);
            assert!(!omits_payments(&mut network, &complete));
            assert_eq!(omits_payments(&mut network, &empty), is_expected);
        }
    }
}

#[test]
fn a_batch_that_less_than_a_quorum_holds_may_be_omitted() {
    let mut network = TestNetwork::new(4, 1_000);
    network.isolated_nodes = [0, 3].into();
    network.submit_payment(2, create_payment(0, 1, 5, 0));
    network.advance_clock(SLOT_MS);
    let empty = build_empty_block(&network);
    assert!(!omits_payments(&mut network, &empty));
}

#[test]
fn a_full_block_omits_nothing() {
    let mut network = TestNetwork::new(4, 100);
    network.nodes[2].submit_payments(0, (0..120).map(|sender| create_payment(sender, 1, 5, 0)));
    network.advance_clock(SLOT_MS);
    let full = network.nodes[3].build_on_tip(1).0;
    assert!(full.ids.len() == 100 || full.ids.len() == 95);
    assert!(!omits_payments(&mut network, &full));
}

#[test]
fn an_empty_block_on_three_unfinalized_blocks_omits_nothing() {
    let mut network = TestNetwork::new(4, 1_000);
    let mut parent_root: Hash = network.nodes[3].get_tip_root();
    for (slot, expected_count) in (1..).zip([1, 1, 1, 0]) {
        network.submit_payment(2, create_payment(0, 1, 5, slot));
        network.advance_clock(slot * SLOT_MS);
        let block = network.nodes[3].build_block(slot, parent_root).0;
        assert_eq!(block.ids.len(), expected_count);
        assert!(!omits_payments(&mut network, &block));
        parent_root = block.root;
    }
}
