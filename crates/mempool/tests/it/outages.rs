//! Acknowledged payments across a time without a quorum.

use std::sync::Arc;

use slotfin_mempool::PoolInput;
use slotfin_types::{ChainSpec, Genesis, Regions, Uplinks};

use crate::fixture::{SLOT_MS, TestChain, create_payment};
use crate::intake::TestIntake;
use crate::network::TestNetwork;

#[test]
fn one_restarted_holder_spreads_a_full_backlog_within_five_slots() {
    let mut test = TestIntake { network: TestNetwork::new(3, 16_384) };
    test.network.isolated_nodes = [2].into();
    for reference in 0..22 {
        let payments = (0..1_000).map(|sender| create_payment(sender, 1, 1, reference));
        assert!(test.send_request(payments).0.unwrap().iter().all(Result::is_ok));
    }
    let network = &mut test.network;
    (network.now, network.isolated_nodes) = (6 * SLOT_MS, [0].into());
    (1..3).for_each(|index| network.restart_node(index));
    let block_sizes = [1, 2, 1, 2].map(|proposer| network.run_slot(proposer).0.ids.len());
    assert_eq!(block_sizes.iter().sum::<usize>(), 22_000, "{block_sizes:?}");
}

/// Nodes 0 and 1 acknowledge 1.2 blocks. Nodes 1 and 2 restart in `restart_slot` with the uplinks
/// `mbit_s`, and must finalize them within 5 slots.
fn check_restarted_holder(block_size: u32, restart_slot: u64, mbit_s: [u16; 3]) {
    let mut test = TestIntake { network: TestNetwork::new(3, block_size) };
    test.network.isolated_nodes = [2].into();
    let request_count = block_size as usize * 12 / 10_000;
    for reference in 0..request_count as u64 {
        let payments = (0..1_000).map(|sender| create_payment(sender, 1, 1, reference));
        assert!(test.send_request(payments).0.unwrap().iter().all(Result::is_ok));
    }
    let network = &mut test.network;
    (network.now, network.isolated_nodes) = (restart_slot * SLOT_MS, [0].into());
    for (index, peer) in [(1, 2), (2, 1)] {
        network.restart_node(index);
        let uplinks = Uplinks::new(&network.chain.spec.membership, &mbit_s);
        for input in [
            PoolInput::Topology { regions: Regions::default(), uplinks },
            PoolInput::ReachablePeers(Default::default()),
            PoolInput::ReachablePeers([peer].into_iter().collect()),
        ] {
            network.nodes[index].pass_input(network.now, input);
        }
    }
    let block_sizes = [1, 2, 1, 2].map(|proposer| network.run_slot(proposer).0.ids.len());
    assert_eq!(
        block_sizes.iter().sum::<usize>(),
        1_000 * request_count,
        "an acknowledged payment is finalized within 5 slots: {block_sizes:?}"
    );
}

#[test]
fn a_restarted_holder_spreads_a_backlog_of_small_blocks_over_limited_uplinks() {
    check_restarted_holder(16_384, 6, [20; 3]);
}

#[test]
fn a_restarted_holder_with_the_only_slow_uplink_spreads_its_backlog() {
    check_restarted_holder(16_384, 1, [0, 20, 0]);
}

#[test]
fn a_restarted_holder_spreads_a_backlog_of_default_blocks_over_limited_uplinks() {
    check_restarted_holder(262_144, 6, [100; 3]);
}

#[test]
fn a_holder_that_restarts_within_a_slot_spreads_its_backlog() {
    check_restarted_holder(262_144, 1, [0; 3]);
}

#[test]
fn a_restart_does_not_renew_the_allowance_that_pending_payments_have_used() {
    let mut chain = TestChain::new(1, 1_000, 16_384);
    let genesis = Genesis { max_new_accounts_per_slot: Some(1_000), ..chain.spec.genesis.clone() };
    chain.spec = Arc::new(ChainSpec::new(genesis).unwrap());
    let mut network = TestNetwork::from_chain(chain);
    let [first_count, second_count] = [1_000, 2_000].map(|first_recipient| {
        let payments =
            (first_recipient..).take(1_000).map(|recipient| create_payment(0, recipient, 1, 0));
        let results = network.nodes[0].submit_payments(network.now, payments);
        network.advance_clock(network.now + 100);
        network.restart_node(0);
        results.iter().flatten().count()
    });
    assert!(first_count > 300 && second_count == 0, "{first_count} and {second_count} accounts");
}

/// The upload of these payments alone takes 10 slots.
#[test]
#[should_panic(expected = "an acknowledged payment is finalized within 5 slots")]
fn known_issue_the_only_holder_of_a_backlog_can_be_too_slow_to_upload_it() {
    check_restarted_holder(262_144, 6, [10; 3]);
}
