//! What nodes conclude from sampled reports, which networks of over 32 members use.

use slotfin_mempool::{PoolInput, Resolution};
use slotfin_types::Topic;

use crate::blocks::omits_payments;
use crate::fixture::{SLOT_MS, create_payment, create_resolver};
use crate::intake::TestIntake;
use crate::network::TestNetwork;

const NODE_COUNT: usize = 40;

/// Node 0 proposes two payments. It omits a batch of `omitted_count` payments, which
/// `holder_count` of the `reachable_count` nodes hold. Returns whether the last node objects.
fn detects_omission(reachable_count: usize, holder_count: usize, omitted_count: u64) -> bool {
    let mut network = TestNetwork::new(NODE_COUNT as u32, 1_000);
    network.isolated_nodes = (reachable_count..NODE_COUNT).collect();
    for node in &network.nodes {
        node.pass_input(0, PoolInput::ReachablePeers((0..reachable_count).collect()));
    }
    (2..4).for_each(|node| _ = network.submit_payment(node, create_payment(node as u64, 1, 5, 0)));
    network.advance_clock(500);
    network.is_delivered = Box::new(move |packet, node| {
        packet.topic != Topic::Payments || (1..=holder_count).contains(&node.to_usize())
    });
    let omitted_payments = (10..10 + omitted_count).map(|sender| create_payment(sender, 1, 5, 0));
    network.nodes[4].submit_payments(500, omitted_payments);
    network.advance_clock(SLOT_MS);
    let block = network.nodes[0].build_on_tip(1).0;
    assert_eq!(block.ids.len(), 2);
    omits_payments(&mut network, &block)
}

#[test]
fn the_omission_of_a_batch_that_a_quorum_holds_is_detected_also_beside_a_bare_quorum() {
    assert!(detects_omission(34, 33, 1));
    assert!(detects_omission(28, 27, 2));
    assert!(detects_omission(28, 27, 3));
}

/// With three active origins, one batch exceeds the tolerated fraction.
#[test]
#[should_panic(expected = "a block may omit a batch that no quorum holds")]
fn known_issue_a_quiet_network_rejects_a_block_for_a_batch_that_no_quorum_holds() {
    assert!(!detects_omission(28, 25, 2), "a block may omit a batch that no quorum holds");
}

/// Node 0 acknowledges a payment just before slot 1. With `has_losing_proposal`, all nodes except
/// node 1 resolve a proposal with it, which is not finalized. Returns whether node 1 proposes the
/// payment in slot 2.
fn is_proposed_in_next_slot(has_losing_proposal: bool) -> bool {
    let (mut test, payment) = (TestIntake::new(NODE_COUNT as u32, []), create_payment(0, 1, 5, 0));
    test.network.advance_clock(SLOT_MS - 90);
    assert!(test.is_acknowledged(payment));
    let mut network = test.network;
    network.advance_clock(SLOT_MS);
    if has_losing_proposal {
        let proposal = network.nodes[3].build_on_tip(1);
        assert_eq!(proposal.0.block.payments, [payment]);
        for node in network.nodes.iter_mut().filter(|node| node.index.0 != 1) {
            let (header, resolver) = (&proposal.0.block.header, &mut create_resolver(&proposal));
            let resolution = node.port.resolve_manifest(network.now, header, resolver);
            assert!(matches!(resolution, Resolution::Ready(_)));
            node.pass_events();
        }
    }
    // A node reports only while it has a batch to report.
    network.submit_payment(2, create_payment(2, 1, 5, 0));
    network.advance_clock(2 * SLOT_MS);
    network.nodes[1].build_on_tip(2).0.block.payments.contains(&payment)
}

#[test]
fn a_losing_proposal_does_not_keep_an_acknowledged_payment_from_the_next_block() {
    assert!(is_proposed_in_next_slot(false));
    assert!(is_proposed_in_next_slot(true));
}
