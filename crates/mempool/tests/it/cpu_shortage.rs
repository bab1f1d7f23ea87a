//! Signature checks yield to the prover and the verifiers.

use slotfin_mempool::wire::BatchStream;
use slotfin_mempool::{BlockEvent, ClientId, CoreUsage, Overload, PoolInput, PoolOutput, PoolTime};
use slotfin_types::{NodeIndex, Slot};

use crate::fixture::{TestChain, create_payment};
use crate::intake::TestIntake;
use crate::network::TestNetwork;

fn set_core_usage(network: &TestNetwork, core_count: usize, consensus_count: usize) {
    let input = PoolInput::CoreUsage(CoreUsage { core_count, consensus_count });
    network.nodes[0].pass_input(network.now, input);
}

/// Node 1 sends node 0 this many batches of 500 payments.
fn send_batches(network: &TestNetwork, batch_count: u64) {
    let mut stream = BatchStream::new(network.chain.spec.chain_id, NodeIndex(1), 0);
    for reference in 0..batch_count {
        let payments = (0..500).map(|sender| create_payment(sender, 1, 1, reference)).collect();
        let packet = stream.seal_batch(&network.chain.get_keys(1), payments).to_packet(Slot(0));
        network.nodes[0].handle_packet(network.now, NodeIndex(1), &packet);
    }
}

fn count_verified(network: &TestNetwork) -> u64 {
    network.nodes[0].pool.get_stats().counters.verified_signatures
}

#[test]
fn checks_are_limited_only_while_consensus_needs_their_core() {
    for (core_count, consensus_count, expected_counts) in [
        (1, 1, 5_000..7_500),
        (2, 2, 10_000..13_000),
        (2, 1, 20_000..20_001),
        (1, 0, 20_000..20_001),
    ] {
        let mut network = TestNetwork::new(2, 262_144);
        network.isolated_nodes = [0].into();
        set_core_usage(&network, core_count, consensus_count);
        send_batches(&network, 40);
        network.advance_clock(1_000);
        let verified_count = count_verified(&network);
        assert!(expected_counts.contains(&verified_count), "{verified_count} signatures");
        set_core_usage(&network, core_count, 0);
        assert_eq!(count_verified(&network), 20_000);
    }
}

#[test]
fn checks_are_limited_while_the_chain_catches_up() {
    let mut network = TestNetwork::new(2, 262_144);
    network.isolated_nodes = [0].into();
    set_core_usage(&network, 1, 0);
    let set_catch_up_slot = |network: &TestNetwork, slot| {
        let input = PoolInput::Block(BlockEvent::from_catch_up_slot(slot));
        network.nodes[0].pass_input(network.now, input);
    };
    set_catch_up_slot(&network, Some(Slot(0)));
    send_batches(&network, 40);
    network.advance_clock(1_000);
    let verified_count = count_verified(&network);
    assert!((5_000..7_500).contains(&verified_count), "{verified_count} signatures");
    set_catch_up_slot(&network, None);
    assert_eq!(count_verified(&network), 20_000);
}

#[test]
fn a_flood_of_excess_batches_leaves_the_rate_to_clients() {
    let mut test = TestIntake::new(4, []);
    set_core_usage(&test.network, 1, 1);
    send_batches(&test.network, 40);
    test.network.advance_clock(1_500);
    let (answer, delay_ms) = test.send_request([create_payment(0, 2, 1, 0)]);
    assert!(answer.unwrap()[0].is_ok() && delay_ms < 150, "{delay_ms} ms");
}

#[test]
fn late_confirmations_close_the_send_window_only_at_a_node_that_lacks_the_cpu() {
    for consensus_count in [0, 1] {
        let mut test = TestIntake::new(4, 1..4);
        set_core_usage(&test.network, 1, consensus_count);
        send_batches(&test.network, 4);
        let input = PoolInput::Submit(9, ClientId(0), vec![create_payment(0, 2, 1, 0)]);
        test.network.nodes[0].pass_input(test.network.now, input);
        test.network.advance_clock(2_000);
        assert!(test.network.nodes[0].machine.get_mut().poll_answer().unwrap().1.is_err());
        let answer = test.send_request([create_payment(0, 2, 1, 1)]).0;
        assert_eq!(answer == Ok(vec![Err(Overload::Replication.into())]), consensus_count == 1);
    }
}

/// Whether node 0 reports a backlog after node 1 has sent `packet_count` copies of one batch, while
/// consensus uses both of its cores.
fn has_backlog_after_copies(packet_count: usize) -> bool {
    let chain = TestChain::new(4, 1_000, 262_144);
    let (mut pool, time) = (chain.start_node(0, 0).machine.into_inner(), PoolTime::from_clock(0));
    pool.run_inline(time, PoolInput::CoreUsage(CoreUsage { core_count: 2, consensus_count: 2 }));
    let payments = (0..500).map(|sender| create_payment(sender, 1, 1, 0)).collect();
    let packet = BatchStream::new(chain.spec.chain_id, NodeIndex(1), 0)
        .seal_batch(&chain.get_keys(1), payments)
        .to_packet(Slot(0));
    let outputs = Vec::from_iter(
        (0..packet_count)
            .flat_map(|_| pool.run_inline(time, PoolInput::Packet(NodeIndex(1), packet.clone()))),
    );
    assert_eq!(pool.get_view().get_stats().pending_payments, 500);
    outputs.iter().any(|output| matches!(output, PoolOutput::VerificationBacklog(true)))
}

/// A backlog lowers the priority of clients, and makes the node drop the batches of honest members.
#[test]
#[should_panic(expected = "the copies of one member's batch count as a backlog")]
fn known_issue_one_flooding_member_causes_no_verification_backlog() {
    assert!(!has_backlog_after_copies(1), "a single batch counts as a backlog");
    assert!(!has_backlog_after_copies(140), "the copies of one member's batch count as a backlog");
}
