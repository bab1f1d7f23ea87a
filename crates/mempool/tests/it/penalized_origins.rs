//! What an honest process of node 0 acknowledges while its peers penalize an earlier one.

use std::collections::BTreeSet;

use slotfin_mempool::wire::BatchStream;
use slotfin_types::{NodeIndex, Outgoing, Payment, PaymentId, Slot};

use crate::fixture::create_payment;
use crate::intake::TestIntake;
use crate::network::TestNetwork;

/// Sends the first batch of a stream that the pool of node 0 does not know.
fn send_first_batch(network: &TestNetwork, recipients: &[u32], payment: Payment) {
    let batch = BatchStream::new(network.chain.spec.chain_id, NodeIndex(0), 0)
        .seal_batch(&network.chain.get_keys(0), vec![payment]);
    let recipients = recipients.iter().copied().map(NodeIndex).collect();
    let outgoing = Outgoing { recipients, packet: batch.to_packet(Slot(0)) };
    network.deliver_packets(NodeIndex(0), vec![outgoing]);
}

fn send_conflicting_batches(network: &TestNetwork) {
    for (recipients, reference) in [(&[1, 2][..], 0), (&[3], 1)] {
        let payment = Payment { expiry_slot: 2, ..create_payment(999, 1, 1, reference) };
        send_first_batch(network, recipients, payment);
    }
}

fn send_unfunded_batch(network: &TestNetwork) {
    let payment = Payment { expiry_slot: 2, ..create_payment(5_000, 1, 1, 0) };
    send_first_batch(network, &[1, 2], payment);
}

/// Node 3 stops after `cause_penalty`. Node 0 then gets three requests, which exceed the share of
/// a restricted origin, so its peers lack the last batch of its reports.
fn run_requests(cause_penalty: fn(&TestNetwork)) -> (TestNetwork, BTreeSet<PaymentId>) {
    let mut network = TestNetwork::new(4, 1_000);
    network.advance_clock(3_500);
    cause_penalty(&network);
    (0..3).for_each(|_| _ = network.run_slot(3));
    network.isolated_nodes = [3].into();
    network.advance_clock(network.now + 500);
    let (mut test, mut acknowledged_ids) = (TestIntake { network }, BTreeSet::new());
    for reference in 0..3 {
        let payments = (0..100).map(|sender| create_payment(sender, 1, 1, reference));
        let admissions = test.send_request(payments).0.into_iter().flatten().flatten();
        acknowledged_ids.extend(admissions.map(|admission| admission.id));
    }
    (test.network, acknowledged_ids)
}

fn count_omitted(network: &mut TestNetwork, mut ids: BTreeSet<PaymentId>) -> usize {
    for proposer in [1, 2, 1, 2] {
        network.run_slot(proposer).0.ids.iter().for_each(|id| _ = ids.remove(id));
    }
    ids.len()
}

#[test]
fn an_origin_without_conflicting_batches_acknowledges_and_its_payments_are_proposed() {
    let cases: [(fn(&TestNetwork), _); 2] = [(|_| {}, 0), (send_unfunded_batch, 1)];
    for (cause_penalty, penalized_count) in cases {
        let (mut network, acknowledged_ids) = run_requests(cause_penalty);
        assert_eq!(network.nodes[1].pool.get_stats().penalized_origins, penalized_count);
        assert!(acknowledged_ids.len() >= 100);
        assert_eq!(count_omitted(&mut network, acknowledged_ids), 0);
    }
}

#[test]
fn an_origin_of_conflicting_batches_acknowledges_nothing_that_proposers_omit() {
    let (mut network, mut expected_ids) = run_requests(send_conflicting_batches);
    assert_eq!(network.nodes[1].pool.get_stats().penalized_origins, 1);
    // A client repeats an undecided payment at another node.
    expected_ids.insert(network.submit_payment(1, create_payment(0, 1, 1, 0)));
    assert_eq!(count_omitted(&mut network, expected_ids), 0);
}
