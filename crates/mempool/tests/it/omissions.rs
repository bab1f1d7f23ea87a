//! The omissions that voters tolerate, in networks with and without sampled reports.

use slotfin_ledger::prepare_payments;
use slotfin_mempool::PoolInput;
use slotfin_types::{NodeIndex, Payment, Slot, Topic};

use crate::blocks::omits_payments;
use crate::fixture::{SLOT_MS, create_payment};
use crate::network::TestNetwork;

const MAX_BLOCK_PAYMENTS: usize = 2_048;
/// The node count and the reachable nodes of each network. The last has a bare quorum.
const NETWORK_SIZES: [(usize, usize); 3] = [(16, 16), (40, 40), (40, 28)];

/// Returns a network, and one payment of each reachable origin that all of those hold.
fn start_network((node_count, reachable_count): (usize, usize)) -> (TestNetwork, Vec<Payment>) {
    let mut network = TestNetwork::new(node_count as u32, MAX_BLOCK_PAYMENTS as u32);
    network.isolated_nodes = (reachable_count..node_count).collect();
    let payments = Vec::from_iter((0..reachable_count).map(|node| {
        let payment = create_payment(node as u64, 999, 5, 0);
        network.nodes[node]
            .pass_input(0, PoolInput::ReachablePeers((0..reachable_count).collect()));
        network.submit_payment(node, payment);
        payment
    }));
    network.advance_clock(1_000);
    (network, payments)
}

fn create_dust(count: usize, reference: u64) -> Vec<Payment> {
    Vec::from_iter(
        (0..count as u64).map(|index| create_payment(100 + index % 800, 0, 1, reference + index)),
    )
}

/// Node 1's verdict on a block of `slot` that holds `payments`. Earlier slots have empty blocks.
fn detects_omission(network: &mut TestNetwork, slot: u64, payments: &[Payment]) -> bool {
    let mut proposer = network.chain.start_node(0, 1);
    for earlier_slot in 1..slot {
        network.advance_clock(earlier_slot * SLOT_MS);
        let empty = proposer.build_on_tip(earlier_slot);
        proposer.finalize_block(&empty.0);
        network.import_proposal(1, &empty);
        network.nodes[1].finalize_block(&empty.0);
    }
    network.advance_clock(slot * SLOT_MS);
    let state = proposer.ledger.get_reader();
    let prepared = prepare_payments(&network.chain.spec.chain_id, &state, payments);
    let parent_root = proposer.get_tip_root();
    let (block, _) = (proposer.ledger)
        .build_block(Slot(slot), NodeIndex(0), parent_root, payments.len(), |_| vec![&prepared])
        .unwrap();
    assert_eq!(block.ids.len(), payments.len());
    omits_payments(network, &block)
}

#[test]
fn a_block_may_omit_few_payments_and_none_for_a_second_slot() {
    for size in NETWORK_SIZES {
        for (slot, omitted_count, is_expected) in
            [(1, 1, false), (1, size.1 / 4, true), (2, 0, false), (2, 1, true)]
        {
            let (mut network, payments) = start_network(size);
            let is_detected = detects_omission(&mut network, slot, &payments[omitted_count..]);
            assert_eq!(is_detected, is_expected, "{omitted_count} in slot {slot} of {size:?}");
        }
    }
}

#[test]
fn a_block_may_omit_a_batch_that_most_reporters_but_no_quorum_hold() {
    let (mut network, payments) = start_network((40, 28));
    network.is_delivered = Box::new(|packet, node| {
        packet.topic != Topic::Payments || (1..=25).contains(&node.to_usize())
    });
    network.nodes[4].submit_payments(network.now, create_dust(100, 0));
    assert!(!detects_omission(&mut network, 1, &payments));
}

#[test]
fn a_proposer_that_is_a_second_behind_is_tolerated() {
    for size in NETWORK_SIZES {
        for (last_arrival_ms, is_expected) in [(2_000, false), (1_000, true)] {
            let (mut network, mut payments) = start_network(size);
            for time_ms in (1_000..3_400).step_by(200) {
                network.advance_clock(time_ms);
                for node in 0..size.1 {
                    let payment = create_payment(node as u64, 999, 5, time_ms);
                    network.submit_payment(node, payment);
                    payments.extend((time_ms <= last_arrival_ms).then_some(payment));
                }
            }
            let is_detected = detects_omission(&mut network, 1, &payments);
            assert_eq!(is_detected, is_expected, "{last_arrival_ms} ms in {size:?}");
        }
    }
}

#[test]
fn dust_excuses_no_omission() {
    let full_count = MAX_BLOCK_PAYMENTS * 5 / 8;
    for size in NETWORK_SIZES {
        for (dust_count, is_broadcast) in [(400, true), (full_count, false), (full_count, true)] {
            for (slot, omitted_count) in [(1, size.1 / 4), (3, 1)] {
                let (mut network, payments) = start_network(size);
                let dust = create_dust(dust_count, 0);
                if is_broadcast {
                    network.nodes[size.1 - 1].submit_payments(network.now, dust.iter().copied());
                }
                assert!(
                    detects_omission(
                        &mut network,
                        slot,
                        &[&payments[omitted_count..], &dust].concat()
                    ),
                    "{dust_count} payments of dust in slot {slot} of {size:?}, {is_broadcast}"
                );
            }
        }
    }
}

/// Some origins flood, and the proposer also has batches that the voter does not expect yet.
#[test]
fn the_full_blocks_of_a_backlog_omit_nothing() {
    for size in NETWORK_SIZES {
        let (mut network, _) = start_network(size);
        for slot in 1..=4 {
            for (offset_ms, origin, count) in [(1_000, 2, 1_500), (2_000, 3, 700), (3_800, 4, 700)]
            {
                network.advance_clock((slot - 1) * SLOT_MS + offset_ms);
                let dust = create_dust(count, 100_000 * slot + 10_000 * origin as u64);
                network.nodes[origin].submit_payments(network.now, dust);
                network.submit_payment(origin + 5, create_payment(origin as u64, 998, 5, slot));
            }
            network.advance_clock(slot * SLOT_MS);
            let proposal = network.nodes[0].build_on_tip(slot);
            assert!(proposal.0.ids.len() > MAX_BLOCK_PAYMENTS / 2, "slot {slot} of {size:?}");
            assert!(!omits_payments(&mut network, &proposal.0), "slot {slot} of {size:?}");
            for index in 0..size.1 {
                network.import_proposal(index, &proposal);
                network.nodes[index].finalize_block(&proposal.0);
            }
        }
    }
}
