//! Repeated attempts to resolve the manifest of a proposal whose batches are incomplete.

use slotfin_ledger::ExecutedBlock;
use slotfin_mempool::{ManifestResolver, Resolution};
use slotfin_types::{NodeIndex, UnixMs};

use crate::fixture::{SLOT_MS, TestNode, create_payment, create_resolver};
use crate::network::TestNetwork;

const ORIGIN_COUNT: usize = 20;

/// Node 1 proposes one batch of each origin. Node 0 lacks those of the first `missing_count` origins.
fn create_proposal(missing_count: usize) -> (TestNetwork, (ExecutedBlock, Vec<u8>)) {
    let mut network = TestNetwork::new(ORIGIN_COUNT as u32 + 1, 1_000);
    for origin in (1..=ORIGIN_COUNT).rev() {
        if origin == missing_count {
            network.isolated_nodes = [0].into();
        }
        network.submit_payment(origin, create_payment(origin as u64, 0, 5, 0));
        network.advance_clock(network.now + 150);
    }
    network.advance_clock(SLOT_MS);
    let proposal = network.nodes[1].build_on_tip(1);
    assert_eq!(proposal.0.ids.len(), ORIGIN_COUNT);
    (network, proposal)
}

/// Makes one attempt as the chain does, and returns whether `node` holds all batches.
fn attempt_import(
    now: UnixMs,
    node: &mut TestNode,
    block: &ExecutedBlock,
    resolver: &mut ManifestResolver,
) -> bool {
    let header = &block.block.header;
    if let Resolution::Ready(candidates) = node.port.resolve_manifest(now, header, resolver) {
        node.ledger.import_candidates(header, &candidates.to_groups()).unwrap();
        return true;
    }
    node.port.request_batches(now, header, resolver);
    node.pass_events();
    false
}

fn get_request_count(node: &TestNode) -> u64 {
    node.pool.get_stats().counters.requested_batches
}

#[test]
fn a_repeated_attempt_looks_up_only_the_missing_ranges() {
    let (mut network, proposal) = create_proposal(2);
    let resolver = &mut create_resolver(&proposal);
    assert!(!attempt_import(SLOT_MS, &mut network.nodes[0], &proposal.0, resolver));
    let first_count = resolver.get_lookup_count();
    for _ in 0..100 {
        assert!(!attempt_import(SLOT_MS, &mut network.nodes[0], &proposal.0, resolver));
    }
    // One lookup shows that the proposal is incomplete, and two more list its missing ranges.
    assert_eq!(resolver.get_lookup_count() - first_count, 300);
    assert_eq!(get_request_count(&network.nodes[0]), 2);

    network.isolated_nodes.clear();
    network.deliver_packets(NodeIndex(0), network.nodes[0].take_packets());
    assert!(attempt_import(SLOT_MS, &mut network.nodes[0], &proposal.0, resolver));
}

#[test]
fn attempts_within_the_pass_period_do_not_reach_the_pool() {
    let (mut network, proposal) = create_proposal(ORIGIN_COUNT);
    let (resolver, port) = (&mut create_resolver(&proposal), &mut network.nodes[0].port);
    let header = &proposal.0.block.header;
    // 20 missing batches give a period of 1 ms. A step back of the clock ends it too.
    let has_event = [SLOT_MS, SLOT_MS, SLOT_MS + 1, SLOT_MS + 1, SLOT_MS].map(|now| {
        assert!(matches!(port.resolve_manifest(now, header, resolver), Resolution::Missing { .. }));
        port.request_batches(now, header, resolver);
        port.poll_event().is_some()
    });
    assert_eq!(has_event, [true, false, true, false, true]);
}

#[test]
fn a_batch_that_leaves_the_pool_between_two_attempts_is_requested() {
    let (mut network, proposal) = create_proposal(2);
    let (resolver, voter) = (&mut create_resolver(&proposal), &mut network.nodes[0]);
    assert!(!attempt_import(SLOT_MS, voter, &proposal.0, resolver));
    assert_eq!(get_request_count(voter), 2);

    let (competing_block, _) = voter.build_on_tip(1);
    voter.finalize_block(&competing_block);
    assert_eq!(voter.pool.get_stats().batch_count, 0);
    assert!(!attempt_import(SLOT_MS, voter, &proposal.0, resolver));
    assert_eq!(get_request_count(voter), ORIGIN_COUNT as u64);
}
